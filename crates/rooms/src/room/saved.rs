//! A room as the rows that a node saves.

use std::collections::BTreeSet;
use std::mem;

use base::{NodeId, codec};
use serde::{Deserialize, Serialize};

use super::Room;
use crate::record::{Signed, decode};
use crate::{KeyId, RecordId};

/// Names a row. The head sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Part {
    Head,
    Record(RecordId),
    Credential(NodeId, RecordId),
    Secret(KeyId),
    Checked,
}

impl Room {
    pub(crate) fn take_unsaved(&mut self) -> BTreeSet<Part> {
        mem::take(&mut self.news.unsaved)
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = Part> {
        let records = self.records.keys().copied().map(Part::Record);
        let credentials = self.credentials.keys().map(|(node, id)| Part::Credential(*node, *id));
        let secrets = self.secrets.keys().copied().map(Part::Secret);
        records.chain(credentials).chain(secrets).chain([Part::Head, Part::Checked])
    }

    /// `None` if it is gone.
    pub(crate) fn save(&self, part: Part) -> Option<Vec<u8>> {
        match part {
            Part::Head => {
                Some(codec::encode(&(self.address, self.has_skipped || !self.unopened.is_empty())))
            }
            Part::Record(id) => self.records.get(&id).map(|it| codec::encode(&(&it.0.bytes, it.1))),
            Part::Credential(node, id) => self.credentials.get(&(node, id)).map(codec::encode),
            Part::Secret(id) => self.secrets.get(&id).map(codec::encode),
            Part::Checked => Some(codec::encode(&self.keyring.checked)),
        }
    }

    pub(crate) fn load_head(value: &[u8]) -> Option<Self> {
        let (address, has_skipped) = decode(value)?;
        Some(Self { has_skipped, ..Self::new(address) })
    }

    /// `None` if it is damaged.
    pub(crate) fn load(&mut self, part: Part, value: &[u8]) -> Option<()> {
        match part {
            Part::Head => return None,
            Part::Record(_) => {
                let (bytes, carrier) = decode(value)?;
                self.hold(Signed::trust(bytes, &self.id)?, carrier);
            }
            Part::Credential(node, id) => {
                self.credentials.insert((node, id), decode(value)?);
                self.news.nodes = true;
            }
            Part::Secret(id) => _ = self.secrets.insert(id, decode(value)?),
            Part::Checked => self.keyring.checked = decode(value)?,
        }
        Some(())
    }
}
