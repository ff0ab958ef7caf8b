//! The engine's reads that wait for the network. Whoever has fewest goes first, so thousands of one
//! user's hold up no other's.
//!
//! A start reads all accounts and rooms. Those of users who have come meanwhile are *wanted*, and get every other turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

const MAX_UNDER_WAY: usize = 64;

/// How many its party had as it came, and its number. Among equals the latest goes first, since after a start a
/// user may be waiting for it, and nobody for the thousands before.
type Rank = (usize, Reverse<u64>);

/// Each read has a party that pays, and a subject.
pub struct Reads<P, S, R> {
    waiting: BTreeMap<Rank, (S, R)>,
    by_subject: BTreeSet<(S, Rank)>,
    /// Each with how many were wanted before it, until no read waits.
    wanted: BTreeMap<S, usize>,
    /// The reads of those, in that order.
    urgent: BTreeSet<(usize, Rank)>,
    was_urgent: bool,
    /// Of those that wait or are under way.
    parties: HashMap<u64, P>,
    counts: HashMap<P, usize>,
}

impl<P: Clone + Eq + Hash, S: Copy + Ord, R> Reads<P, S, R> {
    pub fn new() -> Self {
        let (waiting, by_subject, wanted, urgent, was_urgent, parties, counts) = Default::default();
        Self { waiting, by_subject, wanted, urgent, was_urgent, parties, counts }
    }

    pub fn add(&mut self, number: u64, party: P, subject: S, read: R) {
        let count = self.counts.entry(party.clone()).or_default();
        *count += 1;
        let rank = (*count, Reverse(number));
        self.waiting.insert(rank, (subject, read));
        self.by_subject.insert((subject, rank));
        self.urgent.extend(self.wanted.get(&subject).map(|place| (*place, rank)));
        self.parties.insert(number, party);
    }

    /// Whether any waits, and the subject is not wanted yet. It is from now on.
    pub fn want(&mut self, subject: S) -> bool {
        let is_new = !self.waiting.is_empty() && !self.wanted.contains_key(&subject);
        if is_new {
            let (place, all) =
                (self.wanted.len(), self.by_subject.range((subject, (0, Reverse(0)))..));
            self.wanted.insert(subject, place);
            self.urgent.extend(all.take_while(|it| it.0 == subject).map(|it| (place, it.1)));
        }
        is_new
    }

    pub fn start_next(&mut self) -> Option<(u64, R)> {
        if self.parties.len() - self.waiting.len() >= MAX_UNDER_WAY {
            return None;
        }
        let Some(first) = self.waiting.keys().next() else {
            self.wanted.clear();
            return None;
        };
        let urgent = self.urgent.first().filter(|_| !self.was_urgent);
        self.was_urgent = urgent.is_some();
        let rank @ (_, Reverse(number)) = urgent.map_or(*first, |it| it.1);
        let (subject, read) = self.waiting.remove(&rank).expect("it waits");
        self.by_subject.remove(&(subject, rank));
        if let Some(place) = self.wanted.get(&subject) {
            self.urgent.remove(&(*place, rank));
        }
        Some((number, read))
    }

    pub fn end(&mut self, number: u64) {
        let party = self.parties.remove(&number).expect("it was under way");
        if let Some(count @ 2..) = self.counts.remove(&party) {
            self.counts.insert(party, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_not_buried_under_anothers_earlier_or_later_ones() {
        let mut reads = Reads::new();
        (0..500).for_each(|number| reads.add(number, "eve", (), ()));
        assert_eq!(std::iter::from_fn(|| reads.start_next()).count(), MAX_UNDER_WAY);
        reads.add(500, "ada", (), ());
        (501..1000).for_each(|number| reads.add(number, "eve", (), ()));
        reads.end(0);
        assert_eq!([reads.start_next(), reads.start_next()], [Some((500, ())), None]);
    }

    #[test]
    fn wanted_subjects_get_every_other_turn_in_their_order_with_their_later_reads() {
        let mut reads = Reads::new();
        (0..500).for_each(|number| reads.add(number, "eve", number, ()));
        assert_eq!([400, 300, 400].map(|it| reads.want(it)), [true, true, false]);
        reads.add(500, "eve", 400, ());
        let all = Vec::from_iter(std::iter::from_fn(|| reads.start_next()).map(|it| it.0));
        assert_eq!(all[..7], [400, 0, 500, 1, 300, 2, 3]);
    }
}
