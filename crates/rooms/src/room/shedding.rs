//! Anybody who knows the log can sign records, so those that no right stands behind are bounded.
//!
//! The heaviest author of the heaviest node loses theirs. Deletions have a bound of their own.

use std::collections::{BTreeMap, BinaryHeap};

use super::intake::OVERHEAD;
use super::{Part, Room};
use crate::RecordId;
use crate::record::Act;

/// In bytes, of deletions and again of all other records.
const MAX_UNEARNED: usize = 64 << 20;

impl Room {
    pub(super) fn shed(&mut self) {
        if self.news.bytes < MAX_UNEARNED / 16 {
            return;
        }
        self.news.bytes = 0;
        for id in [false, true].map(|of_deletions| self.excess(of_deletions)).concat() {
            self.drop_record(id);
            self.has_skipped = true;
            self.news.unsaved.insert(Part::Head);
        }
    }

    fn excess(&self, of_deletions: bool) -> Vec<RecordId> {
        let mut loads = BTreeMap::<_, BTreeMap<_, (usize, Vec<_>)>>::new();
        for (record, carrier) in self.records.values() {
            if self.roster.rests_on(record.id)
                || matches!(record.body.act, Act::Delete(_)) != of_deletions
            {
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
