//! A deletion lasts as long as its messages, whatever clock or store has dated those.
//!
//! Anybody can sign one, so members renew only those that they know to delete something.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Stamp;
use serde::{Deserialize, Serialize};

use super::{Part, Room};
use crate::record::{Act, Change, Signed};
use crate::{AccountId, RecordId};

/// A deletion is renewed if it has at most so many bytes, and so many more for each thing that it deletes.
const BASE_BYTES: usize = 128;
const BYTES_EACH: usize = 128;
/// One round of upkeep renews about so many bytes of them, so that a small quota still covers the round.
const MAX_RENEWED: usize = 32 << 10;

/// What is known of a deleted message that this node has.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Tombstone {
    author: AccountId,
    /// The time of its latest copy.
    published: Stamp,
    /// Its author has deleted it, which nothing undoes. So that holds even if the record is shed.
    pub is_retracted: bool,
}

impl Room {
    /// The node has a copy of this message from that time.
    pub(crate) fn note_copy(&mut self, id: RecordId, author: AccountId, published: Stamp) {
        self.latest = self.latest.max(published);
        if !self.has_deleted(id, author) {
            return;
        }
        let old = self.tombstones.get(&id).copied();
        let new = Tombstone {
            author,
            published: old.map_or(published, |it| it.published.max(published)),
            is_retracted: self.is_retracted(id, author),
        };
        self.tombstones.insert(id, new);
        self.news.unsaved.extend((old != Some(new)).then_some(Part::Tombstone(id)));
    }

    /// The same for one that its author has deleted, by a record that was shed.
    pub(crate) fn note_retracted(&mut self, id: RecordId, author: AccountId, published: Stamp) {
        let new = Tombstone { author, published, is_retracted: true };
        self.tombstones.entry(id).or_insert(new).is_retracted = true;
        self.news.unsaved.insert(Part::Tombstone(id));
        self.note_copy(id, author, published);
    }

    pub(crate) fn has_deleted(&self, id: RecordId, author: AccountId) -> bool {
        self.roster.deleted.contains(&id) || self.is_retracted(id, author)
    }

    pub(crate) fn is_retracted(&self, id: RecordId, author: AccountId) -> bool {
        self.retracted.contains(&(author, id))
            || self.tombstones.get(&id).is_some_and(|it| it.is_retracted)
    }

    /// Those that have had no copy stored since `due`, and are still needed. That is until a copy is a
    /// `retention` younger than its messages, since a store may date one anew for as long as it holds it.
    pub(crate) fn fading_deletions(&self, due: Stamp, retention: Duration) -> Vec<&Signed<Change>> {
        let mut all =
            Vec::from_iter(self.records().filter(|it| matches!(it.body.act, Act::Delete(_))));
        all.sort_by_key(|it| it.bytes.len());
        let (mut covered, mut fading, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
        for record in all {
            let hits = self.hits(record);
            let latest =
                hits.into_iter().filter(|(id, _)| covered.insert(*id)).map(|it| it.1).max();
            if let Some(latest) = latest.filter(|it| *it >= self.expired)
                && !self.is_stored_since(record.id, due.min(latest + retention))
                && bytes < MAX_RENEWED
            {
                bytes += record.bytes.len();
                fading.push(record);
            }
        }
        fading
    }

    pub(super) fn expire_tombstones(&mut self) {
        let Self { tombstones, retracted, roster, expired, news, .. } = self;
        let is_over = |id: &RecordId, it: &mut Tombstone| {
            it.published < *expired
                && !roster.deleted.contains(id)
                && !retracted.contains(&(it.author, *id))
        };
        news.unsaved.extend(tombstones.extract_if(.., is_over).map(|(id, _)| Part::Tombstone(id)));
    }

    /// What it is known to delete, each with the time of its latest copy. Nothing, if it is padded.
    pub(super) fn hits(&self, deletion: &Signed<Change>) -> Vec<(RecordId, Stamp)> {
        let Act::Delete(ids) = &deletion.body.act else { unreachable!("it is a deletion") };
        let hits =
            Vec::from_iter(ids.iter().filter_map(|id| Some((*id, self.hit(deletion, *id)?))));
        if deletion.bytes.len() > BASE_BYTES + BYTES_EACH * hits.len() { Vec::new() } else { hits }
    }

    /// The time of the latest copy of a message or a presence, if `deletion` counts for that.
    fn hit(&self, deletion: &Signed<Change>, id: RecordId) -> Option<Stamp> {
        if let Some((record, carrier)) = self.records.get(&id) {
            let is_presence = matches!(record.body.act, Act::Presence(_));
            return (is_presence && record.author == deletion.author).then_some(carrier.sent_at);
        }
        self.tombstones
            .get(&id)
            .filter(|it| self.can_delete(deletion, it.author))
            .map(|it| it.published)
    }

    pub(super) fn can_delete(&self, deletion: &Signed<Change>, author: AccountId) -> bool {
        deletion.author == author || self.roster.valid.contains(&deletion.id)
    }
}
