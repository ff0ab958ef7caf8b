//! Anybody who knows the log can sign records, so those that no right stands behind are bounded.
//!
//! The heaviest author of the heaviest node loses theirs. Deletions have bounds of their own, and what
//! one that is shed says goes on the disk, where a message that comes later finds it.
//!
//! No verdict rests on a private room's keys either. Their bound grows with the departures that call for them.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use base::Stamp;

use super::intake::OVERHEAD;
use super::{Part, Room};
use crate::crypto::Secret;
use crate::record::{Act, Change, Ids, Signed};
use crate::{AccountId, Kind, MAX_KEYS, MAX_MEMBERS, RecordId};

/// In bytes, of each class.
const MAX_UNEARNED: usize = 64 << 20;
/// More than the bytes of one copy of a key.
const A_COPY: usize = 128;

#[derive(Clone, Copy, PartialEq)]
enum Class {
    /// A deletion of something that this node has, which members renew.
    Needed,
    /// Any other deletion.
    Idle,
    /// A private room's keys, by one who has had a grant.
    Keys,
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
        let classes = [Class::Needed, Class::Idle, Class::Keys, Class::Other];
        for id in classes.map(|it| self.excess(it)).concat() {
            let (Signed { author, body, .. }, carrier) = &self.records[&id];
            if let Act::Delete(messages) = &body.act {
                deletions.push((*author, messages.clone(), carrier.sent_at));
            }
            self.drop_record(id);
            (self.has_skipped, self.has_shed) = (true, true);
            self.news.unsaved.insert(Part::Head);
        }
    }

    fn class(&self, record: &Signed<Change>) -> Class {
        match record.body.act {
            Act::Delete(_) if self.hits(record).is_empty() => Class::Idle,
            Act::Delete(_) => Class::Needed,
            Act::Key(_) | Act::OldKeys { .. }
                if self.address.kind == Kind::Private
                    && self.roster.person(record.author).has_had_grant() =>
            {
                Class::Keys
            }
            _ => Class::Other,
        }
    }

    fn allowance(&self, class: Class) -> usize {
        let moves = if class == Class::Keys { self.roster.departures().min(MAX_KEYS) } else { 0 };
        MAX_UNEARNED + moves * self.roster.people.len().min(2 * MAX_MEMBERS) * A_COPY
    }

    /// Each move lists all the older keys again, so the lists together would grow with the square of the keys. Those
    /// go that say nothing beyond their author's latest. Another's would not do, since his word may cease to count.
    pub(super) fn drop_repeated_lists(&mut self) {
        let mut by_author = BTreeMap::<_, Vec<_>>::new();
        for (Signed { id, author, body, .. }, carrier) in self.records.values() {
            if let Act::OldKeys { under, keys } = &body.act
                && self.roster.is_in_good_standing(*author)
                && self.keyring.flooder.is_none()
            {
                by_author.entry(author).or_default().push((carrier.sent_at, *id, *under, keys));
            }
        }
        let (current, mut repeated) = (self.keyring.current.map(|it| it.id()), Vec::new());
        for lists in by_author.values() {
            let stored = lists.iter().filter(|(_, id, ..)| self.stored.contains_key(id));
            let Some(&(.., latest, _)) = stored.clone().max_by_key(|it| it.0) else { continue };
            let named = stored.filter(|it| it.2 == latest).flat_map(|it| it.3);
            let named = BTreeSet::from_iter(named.map(|(secret, _)| secret.0));
            // One that the node does not hold has had its time.
            let is_news =
                |it: &Secret| !named.contains(&it.0) && self.secrets.contains_key(&it.id());
            for (_, id, under, keys) in lists {
                let is_old = *under != latest && Some(*under) != current;
                repeated.extend((is_old && !keys.iter().any(|it| is_news(&it.0))).then_some(*id));
            }
        }
        repeated.into_iter().for_each(|id| self.drop_record(id));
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
        while nodes.iter().map(|it| it.0).sum::<usize>() > self.allowance(class)
            && let Some((load, authors)) = nodes.iter_mut().max_by_key(|it| it.0)
            && let Some((bytes, ids)) = authors.pop()
        {
            *load -= bytes;
            excess.extend(ids);
        }
        excess
    }
}
