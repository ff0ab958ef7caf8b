//! The engine's reads that wait for the network. Whoever has fewest goes first, so thousands of one
//! user's hold up no other's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

const MAX_UNDER_WAY: usize = 64;

pub struct Reads<P, R> {
    /// By how many its party had as it came. Among equals the latest goes first, since after a start a
    /// user may be waiting for it, and nobody for the thousands before.
    waiting: BTreeMap<(usize, Reverse<u64>), R>,
    /// Of those that wait or are under way.
    parties: HashMap<u64, P>,
    counts: HashMap<P, usize>,
}

impl<P: Clone + Eq + Hash, R> Reads<P, R> {
    pub fn new() -> Self {
        Self { waiting: BTreeMap::new(), parties: HashMap::new(), counts: HashMap::new() }
    }

    pub fn add(&mut self, number: u64, party: P, read: R) {
        let count = self.counts.entry(party.clone()).or_default();
        *count += 1;
        self.waiting.insert((*count, Reverse(number)), read);
        self.parties.insert(number, party);
    }

    pub fn start_next(&mut self) -> Option<(u64, R)> {
        let has_room = self.parties.len() - self.waiting.len() < MAX_UNDER_WAY;
        let ((_, Reverse(number)), read) = has_room.then(|| self.waiting.pop_first())??;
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
        (0..500).for_each(|number| reads.add(number, "eve", ()));
        assert_eq!(std::iter::from_fn(|| reads.start_next()).count(), MAX_UNDER_WAY);
        reads.add(500, "ada", ());
        (501..1000).for_each(|number| reads.add(number, "eve", ()));
        reads.end(0);
        assert_eq!([reads.start_next(), reads.start_next()], [Some((500, ())), None]);
    }
}
