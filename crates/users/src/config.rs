//! The part of a node's `[api]` section that concerns users. `gateway::Config` describes each key.

use std::num::NonZero;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Config {
    pub token: Option<Token>,
    pub token_file: PathBuf,
    pub admin_name: String,
    pub max_subscriptions: NonZero<usize>,
    pub max_in_flight: ByteSize,
    pub max_buffers: ByteSize,
    pub max_backlog: ByteSize,
    pub user_rate: NonZero<u32>,
    pub user_connections: NonZero<usize>,
    pub user_subscriptions: NonZero<usize>,
    pub user_quota: DefaultQuota,
}

impl Default for Config {
    fn default() -> Self {
        let count = |count| NonZero::new(count).expect("it is not zero");
        const USER_RATE: NonZero<u32> = NonZero::new(100).unwrap();
        Self {
            token: None,
            token_file: "admin.token".into(),
            admin_name: "admin".into(),
            max_subscriptions: count(1_000_000),
            max_in_flight: ByteSize::mib(256),
            max_buffers: ByteSize::mib(128),
            max_backlog: ByteSize::mib(32),
            user_rate: USER_RATE,
            user_connections: count(512),
            user_subscriptions: count(10_000),
            user_quota: DefaultQuota::default(),
        }
    }
}

impl Config {
    /// Takes from `new` the settings that need no restart.
    pub(crate) fn adopt(&mut self, new: &Self) {
        let Self { token, token_file, user_rate, user_quota, .. } = new.clone();
        *self = Self { token, token_file, user_rate, user_quota, ..self.clone() };
    }
}

/// The most in any 30 days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DefaultQuota {
    pub publish: ByteSize,
    pub read: ByteSize,
}

impl Default for DefaultQuota {
    fn default() -> Self {
        Self { publish: ByteSize::gib(1), read: ByteSize::gib(50) }
    }
}

impl DefaultQuota {
    pub(crate) fn amounts(self) -> [u64; 2] {
        [self.publish.as_u64(), self.read.as_u64()]
    }
}

/// A secret that stays out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(pub String);

impl Token {
    pub fn generate() -> Self {
        Self(hex::encode(random::<24>()))
    }
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system supplies randomness");
    bytes
}

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Token(..)")
    }
}
