//! Links that wait for a turn: start-time fair queueing, weighted by rank.
//!
//! A turn's cost puts off the link's next one, so a link that asks for little goes first, however
//! large the others' batches are.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use base::Map;

const LAST_RANK: u8 = 3;
/// Links of a better rank than this are our good neighbours.
pub const NEWCOMER: u8 = 2;

/// Each rank has eight times the share of the next. The last is never starved outright, because its
/// peers must still be told that they are refused.
pub struct Ranked<L> {
    queue: BinaryHeap<Reverse<Turn<L>>>,
    /// The virtual time of the turn that was taken last.
    clock: u64,
    /// When the links that have been charged may next go.
    due: Map<L, u64>,
    pushed: u64,
    neighbours: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Turn<L> {
    at: u64,
    rank: u8,
    number: u64,
    link: L,
}

impl<L: Copy + Ord + Hash> Ranked<L> {
    pub fn new() -> Self {
        Self { queue: BinaryHeap::new(), clock: 0, due: Map::default(), pushed: 0, neighbours: 0 }
    }

    pub fn push(&mut self, link: L, rank: u8) {
        self.pushed += 1;
        self.neighbours += usize::from(rank < NEWCOMER);
        self.queue.push(Reverse(Turn { at: self.clock, rank, number: self.pushed, link }));
    }

    pub fn pop(&mut self) -> Option<L> {
        while let Some(Reverse(turn)) = self.queue.pop() {
            if let Some(at) = self.due.swap_remove(&turn.link).filter(|&at| at > turn.at) {
                self.queue.push(Reverse(Turn { at, ..turn }));
                continue;
            }
            self.clock = turn.at;
            self.neighbours -= usize::from(turn.rank < NEWCOMER);
            return Some(turn.link);
        }
        // What a link took while nobody waited is not held against it.
        self.clock = 0;
        self.due.clear();
        None
    }

    /// Says what the turn that was taken last has cost, in any one unit.
    pub fn charge(&mut self, link: L, rank: u8, cost: u64) {
        self.due.insert(link, self.clock + (cost << (3 * rank.min(LAST_RANK))));
    }

    /// Forgets the charges that no longer put anything off.
    pub fn prune(&mut self) {
        self.due.retain(|_, at| *at > self.clock);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_neighbours(&self) -> bool {
        self.neighbours > 0
    }
}

#[cfg(test)]
mod tests {
    use mesh::LinkId;

    use super::*;

    /// What links that always have work get, given each one's rank and the cost of its turns.
    fn shares<const N: usize>(links: [(u8, u64); N], total: u64) -> [u64; N] {
        let (mut ranked, mut shares) = (Ranked::new(), [0; N]);
        (0..).zip(links).for_each(|(link, (rank, _))| ranked.push(LinkId(link), rank));
        while shares.iter().sum::<u64>() < total {
            let link = ranked.pop().unwrap();
            let (rank, cost) = links[link.0 as usize];
            shares[link.0 as usize] += cost;
            ranked.push(link, rank);
            ranked.charge(link, rank, cost);
        }
        shares
    }

    #[test]
    fn better_ranks_get_most_and_none_starves() {
        assert_eq!(shares([(0, 1), (1, 1), (2, 1), (3, 1)], 585), [512, 64, 8, 1]);
    }

    #[test]
    fn large_batches_gain_nothing() {
        assert_eq!(shares([(1, 1), (1, 32), (0, 1)], 640), [64, 64, 512]);
    }

    #[test]
    fn a_quiet_link_goes_before_busy_ones() {
        let mut ranked = Ranked::new();
        (1..=9).for_each(|link| ranked.push(LinkId(link), 1));
        for _ in 0..100 {
            let busy = ranked.pop().unwrap();
            ranked.push(busy, 1);
            ranked.charge(busy, 1, 50);
            ranked.push(LinkId(0), 0);
            assert_eq!(ranked.pop(), Some(LinkId(0)));
        }
    }
}
