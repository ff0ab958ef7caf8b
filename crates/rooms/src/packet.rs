//! What one publish to a room's log carries: items, back to back.
//!
//! Whoever was ever in a private room can open its log. So there most items are sealed again, under a
//! key that only today's members have.

use base::{MAX_PAYLOAD, NodeId, Stamp, codec};
use bytes::Bytes;
use membership::Credential;
use serde::{Deserialize, Serialize};

use crate::crypto::{self, Rng, Secret};
use crate::record::{Act, Change, Ids, Role, Signed, decode};
use crate::{KeyId, RecordId};

/// More than sealing adds.
const SEALING: usize = 128;
/// A longer item could not be sealed and passed on, and is not taken.
const MAX_ITEM: usize = MAX_PAYLOAD - 2 * SEALING;
/// So many ids fit in one item.
pub(crate) const A_LIST: usize = 4000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// A [`Signed`] [`Change`].
    Change(Bytes),
    Credential(NodeId, Box<Credential>),
    /// More changes and credentials.
    Sealed(KeyId, Bytes),
    /// Its sender has had these records acknowledged, in publishes of this time.
    Receipt(Stamp, Ids),
}

pub(crate) fn credential_id(credential: &Credential) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 shown credential", credential))
}

/// Leaves out those that this release cannot read.
pub fn unpack(mut packet: &[u8]) -> Vec<Item> {
    let mut items = Vec::new();
    while let Ok((item, rest)) = codec::decode_prefix::<&[u8]>(packet) {
        items.extend(
            decode(item).filter(|it| item.len() <= MAX_ITEM || matches!(it, Item::Sealed(..))),
        );
        packet = rest;
    }
    items
}

/// As few payloads as hold the `items` in order.
pub fn pack(items: &[Item]) -> Vec<Bytes> {
    pack_within(items, MAX_PAYLOAD).into_iter().map(Bytes::from).collect()
}

pub fn seal(items: &[Item], key: &Secret, rng: &mut Rng) -> Vec<Item> {
    let parts = pack_within(items, MAX_PAYLOAD - SEALING).into_iter();
    parts.map(|part| Item::Sealed(key.id(), key.seal(part, rng))).collect()
}

fn pack_within(items: &[Item], most: usize) -> Vec<Vec<u8>> {
    let mut packets: Vec<Vec<u8>> = Vec::new();
    for item in items {
        let item = codec::encode(&Bytes::from(codec::encode(item)));
        match packets.last_mut().filter(|last| last.len() + item.len() <= most) {
            Some(last) => last.extend(item),
            None => packets.push(item),
        }
    }
    packets
}

impl Signed<Change> {
    pub fn item(&self) -> Item {
        Item::Change(self.bytes.clone())
    }

    /// Whether one who leaves may publish it under a key that others who have gone still have.
    pub(crate) fn is_farewell(&self) -> bool {
        self.is_plain()
            || matches!(self.body.act, Act::Presence(_) | Act::Waiver(_) | Act::Delete(_))
    }

    /// Whether it goes unsealed. A sender must see every removal whatever keys it lacks, and be able
    /// to check it, or the removed member could have seen to it that they lack one.
    /// One who is banned has no key, and must see when that is lifted.
    pub(crate) fn is_plain(&self) -> bool {
        match &self.body.act {
            Act::Remove(_) | Act::Unban(_) | Act::List(_) | Act::Key(_) | Act::Closing { .. } => {
                true
            }
            Act::Grant { role, .. } => *role >= Role::Moderator,
            _ => false,
        }
    }
}
