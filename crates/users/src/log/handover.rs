//! How the log's secret changes when a sibling is removed.
//!
//! A *handover* is a message under the old secret, with a copy of the next one for each node that stays. Whoever
//! finds its copy publishes the handover again, waits until that is stored, reads, and only then changes over.
//! So no message has the next secret before every reader can find the handover. And of a revocation through
//! the removed node, which also reads once it has stored that, either it or the handover is seen.
//!
//! The log keeps each handover, and nodes publish it again for good. So a folder from before finds it, however old.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::aead::NONCE_LEN;
use base::{Identity, NodeId, Stamp, codec};
use serde::{Deserialize, Serialize};

use super::seal::{Content, Secret};
use super::{Id, Key, Log, Record, Subject};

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

    /// Whether it says only that the secret has changed.
    pub fn is_bare(&self) -> bool {
        self.copies.is_empty()
    }

    /// What the log keeps of it, if it was under the key with the id `old`.
    pub fn record(&self, old: Id) -> Record {
        let value = codec::encode(&(old, self));
        Record::Setting { subject: Subject::Handover, id: self.next, version: Stamp(0), value }
    }

    /// The one that the `log` keeps for the key with this id, and the id of the key before.
    pub fn leading_to(next: Id, log: &Log) -> Option<(Id, Self)> {
        codec::decode(log.setting(Subject::Handover, next)?.1).ok()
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
    /// A message for each secret that it has replaced, with the handover that leads on from there. That is a
    /// [bare](Handover::is_bare) one if the `log` has none. One under this key goes with them.
    pub(super) fn handovers(&self, log: &Log, from: NodeId) -> Vec<Vec<u8>> {
        let (mut chain, mut next) = (BTreeMap::new(), self.id());
        while let Some((old, handover)) = Handover::leading_to(next, log)
            && chain.insert(old, handover).is_none()
        {
            next = old;
        }
        let message = |secret: &Secret| {
            let content = |it| codec::encode(&Content { handover: Some(it), ..Content::default() });
            let bare = Handover { from, next: self.id(), copies: BTreeMap::new() };
            match chain.remove(&secret.id()) {
                Some(handover) => secret.seal(content(handover)),
                None => secret.seal_with(bare_nonce(&self.secret, from), content(bare)),
            }
        };
        let present = self.former.first().map(|_| self.seal(&Content::default()));
        present.into_iter().chain(self.former.iter().map(message)).collect()
    }

    /// Whether this `message` is a bare handover that leads here, though from a secret that this key may not know.
    pub(super) fn is_led_to_by(&self, message: &[u8], from: NodeId) -> bool {
        self.former
            .iter()
            .chain([&self.secret])
            .any(|it| message.starts_with(&bare_nonce(it, from)))
    }

    /// Whether it has this id, or one that it has replaced had.
    pub(super) fn has_had(&self, id: Id) -> bool {
        self.former.iter().chain([&self.secret]).any(|it| it.id() == id)
    }
}

/// It follows from all that such a handover says, and holders of the `next` secret know it.
fn bare_nonce(next: &Secret, from: NodeId) -> [u8; NONCE_LEN] {
    next.nonce("ledgerpost users' bare handover", &from.0)
}

fn between(own: &Identity, other: &NodeId) -> Option<Secret> {
    Some(Secret(client::Id(blake3::derive_key("ledgerpost users' heir", &own.shared_key(other)?))))
}
