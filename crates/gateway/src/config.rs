//! The `[api]` section of a node's config file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use door::{Acme, Tls};
use push::Notifications;
use serde::{Deserialize, Serialize};
use sessions::Blocked;
use users::{DefaultQuota, Token};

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
    pub max_connections: NonZero<usize>,
    pub max_subscriptions: NonZero<usize>,
    /// Memory for unanswered requests and unread pages.
    pub max_in_flight: ByteSize,
    /// Memory for large messages on their way in from, or out to, users other than the admin.
    pub max_buffers: ByteSize,
    /// A client that falls this far behind its subscriptions is disconnected. So is the one that is
    /// furthest behind, when all together hold twice this.
    pub max_backlog: ByteSize,
    /// A client that reads nothing of what it is sent for this long is disconnected.
    #[serde(with = "base::duration")]
    pub write_timeout: Duration,
    /// The most idempotency keys remembered at once.
    pub max_keys: usize,
    /// Requests a second for a user who is created without a rate.
    pub user_rate: NonZero<u32>,
    /// The most that one user has at once, unless their rate is higher. The admin has no such limits.
    pub user_connections: NonZero<usize>,
    pub user_subscriptions: NonZero<usize>,
    /// For a user who has none of their own.
    pub user_quota: DefaultQuota,
    // Off by default. It keeps abuse from this node's users; the gain was not measured. It is off
    // because only the operator can say what is abuse. Turn it on for a topic or a spammer that you
    // will not serve. No journal entry chose it; journal/irc-history-that-ended-early.md has its
    // effect on pages.
    pub blocked: Blocked,
    // Off by default. It hides tokens, topics' names and messages between a user and this node;
    // neither gain nor cost was measured. It is off because it needs a certificate, and the API
    // listens on loopback. Turn it on if `listen` is a public address with no proxy in front. No
    // journal entry chose it; journal/reading-the-libraries.md has how it is closed.
    pub tls: Option<Tls>,
    // Off by default. It does what `tls` does, with no files to renew. It is off because it needs a
    // public name, and the operator's consent to an authority's terms. Turn it on in place of `tls`
    // if port 443 of that name leads to `listen`. See journal/certificates-and-metrics.md.
    pub acme: Option<Acme>,
    #[serde(skip_serializing_if = "Notifications::is_default")]
    pub notifications: Notifications,
}

impl Default for Config {
    fn default() -> Self {
        let count = |count| NonZero::new(count).expect("it is not zero");
        let sessions::Config { users, max_keys, blocked } = sessions::Config::default();
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7700).into(),
            token: users.token,
            token_file: users.token_file,
            admin_name: users.admin_name,
            threads: count(4),
            max_connections: count(50_000),
            max_subscriptions: users.max_subscriptions,
            max_in_flight: users.max_in_flight,
            max_buffers: users.max_buffers,
            max_backlog: users.max_backlog,
            write_timeout: Duration::from_secs(30),
            max_keys,
            user_rate: users.user_rate,
            user_connections: users.user_connections,
            user_subscriptions: users.user_subscriptions,
            user_quota: users.user_quota,
            blocked,
            tls: None,
            acme: None,
            notifications: Notifications::default(),
        }
    }
}

impl Config {
    /// The admin token, from the config or its file. Creates that file if it is missing.
    pub fn admin_token(&self, home: &Path) -> anyhow::Result<Token> {
        self.sessions().users.admin_token(home)
    }

    /// See [`users::set_admin_token`].
    pub fn set_admin_token(
        &self,
        (home, data): (&Path, &Path),
        identity: &base::Identity,
        keep: bool,
    ) -> anyhow::Result<bool> {
        users::set_admin_token(&self.sessions().users, (home, data), identity, keep)
    }

    /// The keys that the layers below read.
    pub(crate) fn sessions(&self) -> sessions::Config {
        let users = users::Config {
            token: self.token.clone(),
            token_file: self.token_file.clone(),
            admin_name: self.admin_name.clone(),
            max_subscriptions: self.max_subscriptions,
            max_in_flight: self.max_in_flight,
            max_buffers: self.max_buffers,
            max_backlog: self.max_backlog,
            user_rate: self.user_rate,
            user_connections: self.user_connections,
            user_subscriptions: self.user_subscriptions,
            user_quota: self.user_quota,
        };
        sessions::Config { users, max_keys: self.max_keys, blocked: self.blocked.clone() }
    }

    /// An error starts with the key whose value cannot work.
    pub fn validate(&self) -> Result<(), String> {
        self.notifications.validate()?;
        let amounts = [
            ("max_in_flight", self.max_in_flight.as_u64()),
            ("max_buffers", self.max_buffers.as_u64()),
            ("max_backlog", self.max_backlog.as_u64()),
            ("write_timeout", self.write_timeout.as_millis() as u64),
        ];
        match amounts.into_iter().find(|&(_, amount)| amount == 0) {
            Some((key, _)) => Err(format!("api.{key} must be above zero")),
            None if self.tls.is_some() && self.acme.is_some() => {
                Err("api.tls or api.acme may be set, but not both".into())
            }
            None => self.acme.as_ref().map_or(Ok(()), Acme::validate),
        }
    }
}
