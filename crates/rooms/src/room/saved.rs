//! A room as the rows that a node saves.
//!
//! That of a record or a credential ends with the time of its latest stored copy, if one is known.

use std::collections::BTreeSet;
use std::mem;

use base::{NodeId, Stamp, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Carrier, Room};
use crate::crypto::Secret;
use crate::packet::credential_id;
use crate::record::{Change, Signed, decode};
use crate::{KeyId, RecordId, RoomId};

/// Names a row. The head sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Part {
    Head,
    Record(RecordId),
    Credential(NodeId, RecordId),
    Secret(KeyId),
    Checked,
    /// The nodes that counted as invited when its messages were last reviewed.
    Invited,
    Tombstone(RecordId),
}

impl Room {
    pub(crate) fn take_unsaved(&mut self) -> BTreeSet<Part> {
        mem::take(&mut self.news.unsaved)
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> {
        let records = self.records.keys().copied().map(Part::Record);
        let credentials = self.credentials.keys().map(|(node, id)| Part::Credential(*node, *id));
        let secrets = self.secrets.keys().copied().map(Part::Secret);
        let tombstones = self.tombstones.keys().copied().map(Part::Tombstone);
        let rest = credentials.chain(secrets).chain(tombstones);
        records.chain(rest).chain([Part::Head, Part::Checked, Part::Invited])
    }

    /// `None` if it is gone.
    pub(crate) fn save(&self, part: Part) -> Option<Vec<u8>> {
        match part {
            Part::Head => {
                Some(codec::encode(&(self.address, self.has_skipped || !self.unopened.is_empty())))
            }
            Part::Record(id) => self.records.get(&id).map(|it| self.row(id, &(&it.0.bytes, it.1))),
            Part::Credential(node, id) => {
                self.credentials.get(&(node, id)).map(|it| self.row(id, it))
            }
            Part::Secret(id) => self.secrets.get(&id).map(codec::encode),
            Part::Tombstone(id) => self.tombstones.get(&id).map(codec::encode),
            Part::Invited => Some(codec::encode(&self.invited)),
            Part::Checked => Some(codec::encode(&self.keyring.checked)),
        }
    }

    pub(crate) fn load_head(value: &[u8]) -> Option<Self> {
        let (address, has_skipped) = decode(value)?;
        Some(Self { has_skipped, has_shed: has_skipped, ..Self::new(address) })
    }

    /// `None` if it is damaged.
    pub(crate) fn load(&mut self, part: Part, value: &[u8]) -> Option<()> {
        match part {
            Part::Head => return None,
            Part::Record(id) => {
                let (bytes, carrier) = self.load_row(id, value)?;
                self.hold(Signed::trust(bytes, &self.id).filter(|it| it.id == id)?, carrier);
            }
            Part::Credential(node, id) => {
                let credential = self.load_row(id, value)?;
                self.credentials.insert((node, id), credential);
                self.news.nodes = true;
            }
            Part::Secret(id) => _ = self.secrets.insert(id, decode(value)?),
            Part::Tombstone(id) => _ = self.tombstones.insert(id, decode(value)?),
            Part::Invited => (self.invited, self.news.nodes) = (decode(value)?, true),
            Part::Checked => self.keyring.checked = decode(value)?,
        }
        Some(())
    }

    /// Whether the row of a record, a credential or a key is what its name says.
    pub(crate) fn is_sound(room: RoomId, part: Part, value: &[u8]) -> bool {
        match part {
            Part::Record(id) => {
                codec::decode_prefix(value).is_ok_and(|((bytes, Carrier { .. }), _)| {
                    Signed::<Change>::trust(bytes, &room).is_some_and(|it| it.id == id)
                })
            }
            Part::Credential(_, id) => codec::decode_prefix(value)
                .is_ok_and(|((it, Stamp(_)), _)| credential_id(&it) == id),
            Part::Secret(id) => decode::<(Secret, Stamp)>(value).is_some_and(|it| it.0.id() == id),
            _ => false,
        }
    }

    fn row(&self, id: RecordId, value: &impl Serialize) -> Vec<u8> {
        [codec::encode(value), self.stored.get(&id).map(codec::encode).unwrap_or_default()].concat()
    }

    fn load_row<T: DeserializeOwned>(&mut self, id: RecordId, row: &[u8]) -> Option<T> {
        let (value, rest) = codec::decode_prefix(row).ok()?;
        self.stored.extend(decode::<Stamp>(rest).map(|sent_at| (id, sent_at)));
        Some(value)
    }
}
