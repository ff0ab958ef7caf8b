//! What rooms need to know of the network.

use std::time::Duration;

use base::{NetworkId, NodeId, Topic};
use membership::{Charter, Credential, Directory};
use serde::Serialize;

use crate::crypto;

#[derive(Clone)]
pub struct Network {
    pub node: NodeId,
    pub charter: Charter,
    /// `None` if this node is uninvited.
    pub credential: Option<Credential>,
    /// It has the revocations.
    pub directory: Directory,
    /// How long stores keep a message, unless a room's keepers say otherwise.
    pub retention: Duration,
}

impl Network {
    /// Whether `credential` was ever given to `node`.
    pub(crate) fn is_genuine(&self, node: &NodeId, credential: &Credential) -> bool {
        self.directory.verify(&self.charter, credential, node).is_ok()
    }

    pub(crate) fn is_invited(&self) -> bool {
        self.credential.as_ref().is_some_and(|it| !self.directory.is_revoked(it))
    }

    /// Rooms have a namespace of their own, which no name in the API for topics can reach.
    pub fn topic(&self, seed: &impl Serialize) -> Topic {
        let space = crypto::derive("ledgerpost 3 room topic", &(self.charter.network(), seed));
        Topic::bound_to(&NetworkId(space), "room").expect("the name is short")
    }
}
