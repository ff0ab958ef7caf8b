//! The file that defines a network.

use base::{NetworkId, OperatorId, RecordError, Topic, codec};
use serde::{Deserialize, Serialize};

/// A network's name and founders. Any change to it makes another network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    pub founders: Vec<OperatorId>,
    #[serde(default, skip_serializing_if = "Topics::are_shared")]
    pub topics: Topics,
}

/// What a topic's name stands for. It places the topic on the ring, so it can never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topics {
    /// The same key as on other such networks, and a history that may hold unsigned messages.
    #[default]
    Shared,
    /// A key of this network's own, and only signed messages.
    Bound,
}

impl Topics {
    fn are_shared(&self) -> bool {
        *self == Self::Shared
    }
}

impl Charter {
    pub fn network(&self) -> NetworkId {
        let context = match self.topics {
            Topics::Shared => "ledgerpost 1 charter",
            Topics::Bound => "ledgerpost 2 charter",
        };
        NetworkId(blake3::derive_key(context, &codec::encode(&(&self.name, &self.founders))))
    }

    /// Returns what finds a topic of this network by its name.
    pub fn namespace(&self) -> Namespace {
        Namespace((self.topics == Topics::Bound).then(|| self.network()))
    }
}

/// The topics of one network. The default is that of [`Topics::Shared`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Namespace(Option<NetworkId>);

impl Namespace {
    pub fn has_unsigned(&self) -> bool {
        self.0.is_none()
    }

    /// Deriving the key costs less than finding it among thousands, so none is remembered.
    pub fn topic(&self, name: &str) -> Result<Topic, RecordError> {
        match &self.0 {
            Some(network) => Topic::bound_to(network, name),
            None => Topic::new(name),
        }
    }
}
