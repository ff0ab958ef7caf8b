//! Anybody who knows the log can sign records, so those that no right stands behind are bounded.
//!
//! The heaviest author of the heaviest node loses theirs. Deletions have bounds of their own, and what
//! one that is shed says goes on the disk, where a message that comes later finds it.

use std::collections::{BTreeMap, BinaryHeap};

use base::Stamp;

use super::intake::OVERHEAD;
use super::{Part, Room};
use crate::record::{Act, Change, Ids, Signed};
use crate::{AccountId, RecordId};

/// In bytes, of each class.
const MAX_UNEARNED: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Class {
    /// A deletion of something that this node has, which members renew.
    Needed,
    /// Any other deletion.
    Idle,
    Other,
}

/// A deletion that was shed, with the time of its latest copy.
pub(crate) type Shed = (AccountId, Ids, Stamp);

impl Room {
    pub(super) fn shed(&mut self, deletions: &mut Vec<Shed>) {
        if self.news.bytes < MAX_UNEARNED / 16 {
            return;
        }
        self.news.bytes = 0;
        for id in [Class::Needed, Class::Idle, Class::Other].map(|it| self.excess(it)).concat() {
            let (Signed { author, body, .. }, carrier) = &self.records[&id];
            if let Act::Delete(messages) = &body.act {
                deletions.push((*author, messages.clone(), carrier.sent_at));
            }
            self.drop_record(id);
            self.has_skipped = true;
            self.news.unsaved.insert(Part::Head);
        }
    }

    fn class(&self, record: &Signed<Change>) -> Class {
        match record.body.act {
            Act::Delete(_) if self.hits(record).is_empty() => Class::Idle,
            Act::Delete(_) => Class::Needed,
            _ => Class::Other,
        }
    }

    fn excess(&self, class: Class) -> Vec<RecordId> {
        let mut loads = BTreeMap::<_, BTreeMap<_, (usize, Vec<_>)>>::new();
        for (record, carrier) in self.records.values() {
            if self.roster.rests_on(record.id) || self.class(record) != class {
                continue;
            }
            // A flooder can carry others' records, but cannot say that they are on his node.
            let node = self.presences(record.author).next().map_or(carrier.origin, |it| it.1.node);
            // Uninvited nodes cost nothing to make, and so count as one.
            let authors = loads.entry(self.invited.get(&node)).or_default();
            let (bytes, ids) = authors.entry(record.author).or_default();
            *bytes += record.bytes.len() + OVERHEAD;
            ids.push(record.id);
        }
        let nodes = loads.into_values().map(|authors| BinaryHeap::from_iter(authors.into_values()));
        let mut nodes: Vec<(usize, _)> =
            nodes.map(|authors| (authors.iter().map(|it| it.0).sum(), authors)).collect();
        let mut excess = Vec::new();
        while nodes.iter().map(|it| it.0).sum::<usize>() > MAX_UNEARNED
            && let Some((load, authors)) = nodes.iter_mut().max_by_key(|it| it.0)
            && let Some((bytes, ids)) = authors.pop()
        {
            *load -= bytes;
            excess.extend(ids);
        }
        excess
    }
}
