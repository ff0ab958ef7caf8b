//! The file that defines a network.

use base::{NetworkId, OperatorId, codec};
use serde::{Deserialize, Serialize};

/// A network's name and founders. Any change to it makes another network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    pub founders: Vec<OperatorId>,
}

impl Charter {
    pub fn network(&self) -> NetworkId {
        NetworkId(blake3::derive_key("ledgerpost 1 charter", &codec::encode(self)))
    }
}
