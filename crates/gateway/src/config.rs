//! The `[api]` section of a node's config file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// Relative paths start at the folder of the config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    /// The admin token. If absent, it is read from `token_file`.
    pub token: Option<Token>,
    /// Created with a fresh token if it is needed and missing.
    pub token_file: PathBuf,
    /// The sender of what the admin token publishes.
    pub admin_name: String,
    /// The most threads that serve clients. They start as connections need them.
    pub threads: NonZero<usize>,
    pub max_connections: usize,
    pub max_subscriptions: usize,
    /// Memory for unanswered requests.
    pub max_in_flight: ByteSize,
    /// A client that falls this far behind its subscriptions is disconnected.
    pub max_backlog: ByteSize,
    /// A client that reads nothing of what it is sent for this long is disconnected.
    #[serde(with = "humantime_serde")]
    pub write_timeout: Duration,
    /// The most idempotency keys remembered at once.
    pub max_keys: usize,
    /// Requests a second for a user who is created without a rate.
    pub user_rate: NonZero<u32>,
    pub tls: Option<Tls>,
}

impl Default for Config {
    fn default() -> Self {
        const THREADS: NonZero<usize> = NonZero::new(4).unwrap();
        const USER_RATE: NonZero<u32> = NonZero::new(100).unwrap();
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7700).into(),
            token: None,
            token_file: "admin.token".into(),
            admin_name: "admin".into(),
            threads: THREADS,
            max_connections: 50_000,
            max_subscriptions: 1_000_000,
            max_in_flight: ByteSize::mib(256),
            max_backlog: ByteSize::mib(32),
            write_timeout: Duration::from_secs(30),
            max_keys: 4_000_000,
            user_rate: USER_RATE,
            tls: None,
        }
    }
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The node's certificate, followed by the rest of its chain.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// A secret that stays out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(pub String);

impl Token {
    pub fn generate() -> Self {
        let mut bytes = [0; 24];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system supplies randomness");
        Self(hex::encode(bytes))
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Token(..)")
    }
}
