//! How the log's secret changes when a sibling is removed.
//!
//! A *handover* is a message under the old secret, with a copy of the next one for each node that stays. Whoever
//! finds its copy publishes the handover again, waits until that is stored, reads, and only then changes over.
//! So no message has the next secret before every reader can find the handover. And of a revocation through
//! the removed node, which also reads once it has stored that, either it or the handover is seen.

use std::collections::{BTreeMap, BTreeSet};

use base::{Identity, NodeId, Stamp, codec};
use serde::{Deserialize, Serialize};

use super::seal::Secret;
use super::{Id, Key};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    pub from: NodeId,
    /// The id of the next key.
    pub next: Id,
    /// Each is sealed under the X25519 secret of its node's key and that of `from`.
    copies: BTreeMap<NodeId, Vec<u8>>,
}

impl Handover {
    /// A retry makes the same one, so that it cannot cross a try that failed.
    pub fn new(from: &Identity, old: &Key, heirs: &BTreeSet<NodeId>) -> Self {
        let seed = codec::encode(&(from.seed(), old.secret, heirs));
        let next = Secret(client::Id(blake3::derive_key("ledgerpost users' next secret", &seed)));
        let copy = |node: &NodeId| Some((*node, between(from, node)?.seal(codec::encode(&next))));
        Self { from: from.id(), next: next.id(), copies: heirs.iter().filter_map(copy).collect() }
    }

    pub fn has_heir(&self, node: NodeId) -> bool {
        self.copies.contains_key(&node)
    }

    /// Whether the node that stays has no siblings any more.
    pub fn is_sole(&self) -> bool {
        self.copies.len() == 1
    }

    /// The key that follows the `old` ones, if `node` is an heir.
    pub fn open(&self, node: &Identity, old: &[Key]) -> Option<Key> {
        let bytes = between(node, &self.from)?.open(self.copies.get(&node.id())?)?;
        let key = Key {
            log: old[0].log,
            secret: codec::decode(&bytes).ok()?,
            made: Stamp(0),
            former: Vec::new(),
        };
        (key.id() == self.next && !old[0].has_had(self.next)).then(|| key.replacing(old))
    }
}

impl Key {
    /// Whether it has this id, or one that it has replaced had.
    pub(super) fn has_had(&self, id: Id) -> bool {
        self.former.iter().chain([&self.secret]).any(|it| it.id() == id)
    }
}

fn between(own: &Identity, other: &NodeId) -> Option<Secret> {
    Some(Secret(client::Id(blake3::derive_key("ledgerpost users' heir", &own.shared_key(other)?))))
}
