//! Late messages: those that reach a keeper after a cursor has passed their place in history.
//!
//! Each keeper lists its arrivals since its mark. A listed message is new to the reader unless
//! some keeper held it by its own mark, which a second round finds out.

use std::collections::BTreeSet;

use base::{Key, NodeId, Record, Stamp};

use crate::cursor::{ARRIVAL_SPREAD, Cursor, Marks, USUAL_SKEW};
use crate::frame::{Finding, Found};
use crate::lookup::MAX_LATE;

/// What the keepers listed, and how much of it has been dealt with.
pub struct Late {
    lists: Vec<List>,
    settled: BTreeSet<Key>,
}

struct List {
    keeper: NodeId,
    since: Stamp,
    arrivals: Vec<(Key, Stamp)>,
    /// The keeper's position, if the list reaches it.
    end: Option<Stamp>,
}

impl Late {
    pub fn new(cursor: &Cursor, findings: &[(NodeId, Finding)]) -> Self {
        let list = |(keeper, finding): &(NodeId, Finding)| List {
            keeper: *keeper,
            since: cursor.marks.since(keeper),
            arrivals: finding.late.iter().copied().filter(|it| it.0 <= cursor.through).collect(),
            end: (!finding.more_late).then_some(finding.position),
        };
        // A cursor's own key is that of a message already read, or of none.
        Self {
            lists: findings.iter().map(list).collect(),
            settled: BTreeSet::from([cursor.through]),
        }
    }

    pub fn keepers(&self) -> Vec<NodeId> {
        self.lists.iter().map(|list| list.keeper).collect()
    }

    /// Keys still to be dealt with, earliest arrival first.
    pub fn unsettled(&self) -> Vec<Key> {
        let mut arrivals: Vec<_> = self.lists.iter().flat_map(|list| &list.arrivals).collect();
        arrivals.sort_by_key(|(_, arrived)| *arrived);
        let mut seen = self.settled.clone();
        arrivals
            .iter()
            .map(|(key, _)| *key)
            .filter(|key| seen.insert(*key))
            .take(MAX_LATE)
            .collect()
    }

    /// Whether nothing late remains at any keeper.
    pub fn is_done(&self) -> bool {
        self.lists.iter().all(|list| self.is_finished(list))
    }

    fn is_finished(&self, list: &List) -> bool {
        list.end.is_some() && self.settled_prefix(list) == list.arrivals.len()
    }

    pub fn settle(&mut self, key: Key) {
        self.settled.insert(key);
    }

    /// For each keeper, the arrival up to which everything is dealt with.
    pub fn marks(&self) -> Marks {
        let mark = |list: &List| {
            let done = self.settled_prefix(list);
            match list.arrivals.get(done) {
                Some(&(_, waiting)) => Stamp(waiting.0.saturating_sub(1)),
                None => list.end.or(list.arrivals.last().map(|it| it.1)).unwrap_or(list.since),
            }
        };
        // No mark passes a message that still waits at another keeper: a copy of it could be
        // dated back behind that mark, and would then count as read.
        let unfinished = self.lists.iter().filter(|list| !self.is_finished(list));
        let waiting = unfinished.map(|list| Stamp(mark(list).0.saturating_add(1))).min();
        let capped = |list: &List| mark(list).min(waiting.unwrap_or(Stamp::MAX).max(list.since));
        self.lists.iter().map(|list| (list.keeper, capped(list))).collect()
    }

    fn settled_prefix(&self, list: &List) -> usize {
        list.arrivals.iter().take_while(|(key, _)| self.settled.contains(key)).count()
    }

    /// Reads the second round, in which every keeper was asked for `keys`. Settles those that are
    /// old to the reader or gone, and returns up to `limit` new ones, in history's order.
    pub fn sift(
        &mut self,
        marks: &Marks,
        keys: &[Key],
        fetched: &[(NodeId, Finding)],
        limit: usize,
    ) -> Vec<Record> {
        let copies = |finding: &'_ Finding| match &finding.found {
            Found::Fetched(copies) => copies.clone(),
            _ => Vec::new(),
        };
        let answers: Vec<_> =
            fetched.iter().map(|(keeper, it)| (marks.get(keeper), copies(it), it.more)).collect();
        let mut fresh = Vec::new();
        for &key in keys {
            let held = || {
                answers.iter().filter_map(|(mark, copies, _)| {
                    Some((mark, copies.iter().find(|it| it.0.key() == key)?))
                })
            };
            if held().any(|(mark, (_, arrived))| mark.is_some_and(|mark| *arrived <= mark)) {
                self.settle(key);
            } else if let Some((_, (record, _))) = held().next() {
                fresh.push(record.clone());
            } else {
                self.settle(key);
            }
            // Past the point where a limit cut a keeper's answer, its silence means nothing.
            let cut = answers
                .iter()
                .any(|(_, copies, more)| *more && copies.last().is_none_or(|it| it.0.key() == key));
            if cut || fresh.len() == limit {
                break;
            }
        }
        fresh.sort_by_key(Record::key);
        fresh
    }
}

/// Gives a mark to any keeper that was read from too recent a start because its clock is slow.
/// Returns whether it did, in which case the round must be repeated.
pub fn correct_for_skew(marks: &mut Marks, findings: &[(NodeId, Finding)]) -> bool {
    let ages =
        findings.iter().filter_map(|(keeper, finding)| Some(finding.clock - marks.get(keeper)?));
    let Some(age) = ages.max() else { return false };
    let asked_from = marks.clone();
    let mut corrected = false;
    for (keeper, finding) in findings.iter().filter(|(keeper, _)| asked_from.get(keeper).is_none())
    {
        let needed = finding.clock - age - ARRIVAL_SPREAD;
        if asked_from.since(keeper) > needed {
            marks.set(keeper, needed - USUAL_SKEW);
            corrected = true;
        }
    }
    corrected
}
