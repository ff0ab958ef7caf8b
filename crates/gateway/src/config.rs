//! The `[api]` section of a node's config file.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use base::NodeId;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::pki_types::DnsName;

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
        const USER_RATE: NonZero<u32> = NonZero::new(100).unwrap();
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7700).into(),
            token: None,
            token_file: "admin.token".into(),
            admin_name: "admin".into(),
            threads: count(4),
            max_connections: count(50_000),
            max_subscriptions: count(1_000_000),
            max_in_flight: ByteSize::mib(256),
            max_buffers: ByteSize::mib(128),
            max_backlog: ByteSize::mib(32),
            write_timeout: Duration::from_secs(30),
            max_keys: 4_000_000,
            user_rate: USER_RATE,
            user_connections: count(512),
            user_subscriptions: count(10_000),
            user_quota: DefaultQuota::default(),
            blocked: Blocked::default(),
            tls: None,
            acme: None,
            notifications: Notifications::default(),
        }
    }
}

impl Config {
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

/// What this node does not serve to its own users. It still relays and stores it for others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Blocked {
    pub topics: BTreeSet<String>,
    /// Nodes whose messages are left out.
    pub origins: BTreeSet<NodeId>,
    /// Accounts and single messages that are left out of rooms.
    pub accounts: BTreeSet<rooms::AccountId>,
    pub messages: BTreeSet<rooms::RecordId>,
}

/// Web Push and webhooks, for which the node calls addresses that its users name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Notifications {
    pub enabled: bool,
    // Empty by default. It lets webhooks reach a bot on the node's own network, over plain HTTP too. It
    // is empty because every user could then post to every port there. List only addresses where that
    // does no harm. See journal/notifications.md.
    pub allowed_networks: Vec<ipnet::IpNet>,
    /// How push services reach the operator. Without it they are given the chat page's site.
    pub contact: Option<String>,
}

impl Default for Notifications {
    fn default() -> Self {
        Self { enabled: true, allowed_networks: Vec::new(), contact: None }
    }
}

impl Notifications {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn validate(&self) -> Result<(), String> {
        match &self.contact {
            Some(it) if !it.starts_with("mailto:") && !it.starts_with("https://") => {
                Err("api.notifications.contact must be a mailto: or an https:// URL".into())
            }
            _ => Ok(()),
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

/// Where to order a certificate. Setting it accepts that authority's terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acme {
    pub domains: Vec<String>,
    /// The authority's URL. It has no default, so that a node calls nobody whom its operator has not named.
    pub directory: String,
    pub email: Option<String>,
}

impl Acme {
    fn validate(&self) -> Result<(), String> {
        if self.domains.is_empty()
            || self.domains.iter().any(|it| DnsName::try_from(&**it).is_err())
        {
            Err("api.acme.domains must list host names, such as chat.example.org".into())
        } else if !self.directory.starts_with("https://") {
            Err("api.acme.directory must be an https:// URL".into())
        } else {
            Ok(())
        }
    }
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
