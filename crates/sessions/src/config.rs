//! The part of a node's `[api]` section that concerns sessions. `gateway::Config` describes each key.

use std::collections::BTreeSet;

use base::NodeId;
use serde::{Deserialize, Serialize};

pub struct Config {
    pub users: users::Config,
    pub max_keys: usize,
    pub blocked: Blocked,
}

impl Default for Config {
    fn default() -> Self {
        Self { users: users::Config::default(), max_keys: 4_000_000, blocked: Blocked::default() }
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
