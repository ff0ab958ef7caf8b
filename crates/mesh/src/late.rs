//! Late messages: those that reach a keeper after a cursor has passed their place in history.
//!
//! Each keeper lists its arrivals since its mark. A listed message is new to the reader unless
//! some keeper held it by its own mark, which a second round finds out.

use std::collections::{BTreeMap, BTreeSet};

use base::{Key, NodeId, Record, Stamp};
use replica::Life;

use crate::arrival::{ARRIVAL_SPREAD, Came};
use crate::cursor::{Cursor, LOOK_BACK, Marks};
use crate::frame::{Finding, Found};

/// What the keepers listed, and how much of it has been dealt with.
pub struct Late {
    /// The cursor's marks.
    marks: Marks,
    /// All of the topic's keepers.
    group: Vec<NodeId>,
    lists: Vec<List>,
    /// The earliest listed arrival of each message.
    listed: BTreeMap<Key, Stamp>,
    settled: BTreeSet<Key>,
}

struct List {
    keeper: NodeId,
    life: Life,
    since: Stamp,
    arrivals: Vec<(Key, Stamp)>,
    /// The arrival up to which the list is whole.
    end: Stamp,
    /// A limit cut it short.
    cut: bool,
}

impl Late {
    pub fn new(cursor: &Cursor, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Self {
        let list = |(keeper, finding): &(NodeId, Finding)| {
            let (life, cut) = (finding.life, finding.more_late);
            let since = cursor.marks.since_in(keeper, Some(life));
            let end =
                if cut { finding.late.last().map_or(since, |it| it.1) } else { finding.position };
            let arrivals =
                finding.late.iter().copied().filter(|it| it.0 <= cursor.through).collect();
            List { keeper: *keeper, life, since, arrivals, end, cut }
        };
        let lists: Vec<_> = findings.iter().map(list).collect();
        let mut listed = BTreeMap::new();
        for &(key, arrived) in lists.iter().flat_map(|list| &list.arrivals) {
            listed.entry(key).and_modify(|first| *first = arrived.min(*first)).or_insert(arrived);
        }
        // A cursor's own key is that of a message already read, or of none.
        Self {
            marks: cursor.marks.clone(),
            group: group.to_vec(),
            lists,
            listed,
            settled: BTreeSet::from([cursor.through]),
        }
    }

    pub fn keepers(&self) -> Vec<NodeId> {
        self.lists.iter().map(|list| list.keeper).collect()
    }

    /// Keys to be dealt with now, earliest arrival first. They end where the first list was cut,
    /// since no mark can pass that point yet.
    pub fn unsettled(&self) -> Vec<Key> {
        let cut = self.lists.iter().filter(|list| list.cut).map(|list| list.end).min();
        let due = |(key, arrived): &(&Key, &Stamp)| {
            !self.settled.contains(key) && cut.is_none_or(|cut| **arrived <= cut)
        };
        let mut keys: Vec<_> = self.listed.iter().filter(due).collect();
        keys.sort_by_key(|(_, arrived)| **arrived);
        keys.into_iter().map(|(key, _)| *key).collect()
    }

    /// Whether nothing late remains at any keeper.
    pub fn is_done(&self) -> bool {
        self.lists.iter().all(|list| self.unfinished_from(list).is_none())
    }

    pub fn is_settled(&self, key: &Key) -> bool {
        self.settled.contains(key)
    }

    pub fn settle(&mut self, key: Key) {
        self.settled.insert(key);
    }

    /// The earliest arrival at this keeper that may still have to be dealt with.
    fn unfinished_from(&self, list: &List) -> Option<Stamp> {
        let waiting = list.arrivals.iter().find(|(key, _)| !self.settled.contains(key));
        waiting.map(|it| it.1).or(list.cut.then_some(Stamp(list.end.0.saturating_add(1))))
    }

    /// For each keeper, the arrival up to which everything is dealt with.
    pub fn marks(&self) -> Marks {
        let Some(first) = self.lists.iter().filter_map(|list| self.unfinished_from(list)).min()
        else {
            return self.lists.iter().map(|list| (list.keeper, list.end)).collect();
        };
        // The boundary has not moved, so other keepers' marks still hold. No mark passes a message
        // that waits at another keeper: a copy of it could be dated back behind that mark.
        let mut marks = self.marks.clone();
        for list in &self.lists {
            let own =
                self.unfinished_from(list).map_or(list.end, |at| Stamp(at.0.saturating_sub(1)));
            marks.set_partway(&self.group, &list.keeper, list.life, own.min(first).max(list.since));
        }
        marks
    }

    /// Whether the reader has had `key`, given that `keeper` has held it since `arrived`. An
    /// arrival long before a listed publish shows nothing: it may be from a publish that failed,
    /// which no reader needed to see until it was tried again.
    fn was_read(&self, key: Key, keeper: &NodeId, arrived: Stamp) -> bool {
        let together = |&listed: &Stamp| match Came::of(listed) {
            Came::Published => listed - arrived <= ARRIVAL_SPREAD,
            // A mark may have skipped what is older, while its copies were still to be listed.
            Came::Copied => listed - arrived <= LOOK_BACK,
            Came::Backdated => true,
        };
        self.marks.get(keeper).is_some_and(|mark| arrived <= mark)
            && Came::of(arrived) != Came::Backdated
            && self.listed.get(&key).is_some_and(together)
    }

    /// Settles what the keepers' arrivals show to have been read.
    pub fn locate(&mut self, located: &[(NodeId, Finding)]) {
        for (keeper, finding) in located {
            for &(key, arrived) in &finding.late {
                if self.was_read(key, keeper, arrived) {
                    self.settle(key);
                }
            }
        }
    }

    /// Reads a round in which every keeper was asked for the records of `keys`. Settles those that
    /// have been read or are gone, and returns up to `limit` new ones, in history's order.
    pub fn sift(
        &mut self,
        keys: &[Key],
        fetched: &[(NodeId, Finding)],
        limit: usize,
    ) -> Vec<Record> {
        let mut fresh = Vec::new();
        let mut answers: Vec<_> = fetched
            .iter()
            .map(|(keeper, it)| (keeper, copies_in(it).iter().peekable(), it.more))
            .collect();
        for &key in keys {
            // Past the point where a limit cut a keeper's answer, its silence means nothing.
            if fresh.len() == limit
                || answers.iter_mut().any(|(_, copies, more)| *more && copies.peek().is_none())
            {
                break;
            }
            let held: Vec<_> = (answers.iter_mut())
                .filter_map(|(keeper, copies, _)| {
                    Some((*keeper, copies.next_if(|it| it.0.key() == key)?))
                })
                .collect();
            let read =
                held.iter().any(|(keeper, (_, arrived))| self.was_read(key, keeper, *arrived));
            match held.first() {
                Some((_, (record, _))) if !read => fresh.push(record.clone()),
                _ => self.settle(key),
            }
        }
        fresh.sort_by_key(Record::key);
        fresh
    }
}

pub fn copies_in(finding: &Finding) -> &[(Record, Stamp)] {
    match &finding.found {
        Found::Fetched(copies) => copies,
        _ => &[],
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_arrival_long_before_a_listed_copy_does_not_show_that_it_was_read() {
        let (keeper, key, arrived) = (NodeId([1; 32]), Key::first_at(Stamp(1)), Stamp(1 << 40));
        for (seconds, read) in [(5, true), (16, false)] {
            let copied = Stamp((arrived + Duration::from_secs(seconds)).0 | 6);
            assert_eq!(Came::of(copied), Came::Copied);
            let late = Late {
                marks: [(keeper, copied)].into_iter().collect(),
                group: Vec::new(),
                lists: Vec::new(),
                listed: [(key, copied)].into(),
                settled: BTreeSet::new(),
            };
            assert_eq!(late.was_read(key, &keeper, arrived), read);
        }
    }
}
