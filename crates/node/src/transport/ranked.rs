//! Links that wait for a turn: by rank, and within a rank by start-time fair queueing.
//!
//! A better rank goes first, however many links the worse ones have. Within a rank, a turn's cost
//! puts off the link's next one, so a link that asks for little goes before the others' batches.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use base::Map;

const RANKS: usize = 4;
/// Links of a better rank than this are our good neighbours.
pub const NEWCOMER: u8 = 2;
/// A rank that is kept waiting gets one part, for all its links together, for every so many that
/// better ranks take. Its peers must still be told that they are refused.
const TRICKLE: i64 = 64;

pub struct Ranked<L> {
    ranks: [Rank<L>; RANKS],
    /// Whether the last turn passed a better rank.
    out_of_turn: bool,
}

struct Rank<L> {
    /// Each link with the virtual time of its turn, and its place among equals.
    queue: BinaryHeap<Reverse<(u64, u64, L)>>,
    /// The virtual time of the turn that was taken last.
    clock: u64,
    /// When the links that have been charged may next go.
    due: Map<L, u64>,
    pushed: u64,
    /// What better ranks took while it waited, less its trickle. Above zero, it may pass them.
    passed_by: i64,
}

impl<L: Copy + Ord + Hash> Ranked<L> {
    pub fn new() -> Self {
        let rank = |_| Rank {
            queue: BinaryHeap::new(),
            clock: 0,
            due: Map::default(),
            pushed: 0,
            passed_by: 0,
        };
        Self { ranks: std::array::from_fn(rank), out_of_turn: false }
    }

    pub fn push(&mut self, link: L, rank: u8) {
        let rank = &mut self.ranks[usize::from(rank).min(RANKS - 1)];
        rank.pushed += 1;
        rank.queue.push(Reverse((rank.clock, rank.pushed, link)));
    }

    pub fn pop(&mut self) -> Option<L> {
        let mut waiting = (0..RANKS).filter(|&at| !self.ranks[at].queue.is_empty());
        let Some(best) = waiting.next() else {
            // What a link took while nobody waited is not held against it.
            self.ranks.iter_mut().for_each(|rank| rank.due.clear());
            return None;
        };
        let next = waiting.find(|&at| self.ranks[at].passed_by > 0).unwrap_or(best);
        self.out_of_turn = next != best;
        self.ranks[next].pop()
    }

    /// Says what the turn that was taken last has cost, in any one unit.
    pub fn charge(&mut self, link: L, rank: u8, cost: u64) {
        let (at, out_of_turn) = (usize::from(rank).min(RANKS - 1), self.out_of_turn);
        let (rank, worse) = self.ranks[at..].split_first_mut().expect("it is a rank");
        rank.due.insert(link, rank.clock + cost);
        rank.passed_by = rank.passed_by.min(0) - i64::from(out_of_turn) * TRICKLE * cost as i64;
        for rank in worse.iter_mut().filter(|it| !it.queue.is_empty() || it.passed_by < 0) {
            rank.passed_by += cost as i64;
        }
    }

    /// Forgets the charges that no longer put anything off.
    pub fn prune(&mut self) {
        for Rank { due, clock, .. } in &mut self.ranks {
            due.retain(|_, at| at > clock);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ranks.iter().all(|rank| rank.queue.is_empty())
    }

    pub fn has_neighbours(&self) -> bool {
        self.ranks[..NEWCOMER.into()].iter().any(|rank| !rank.queue.is_empty())
    }
}

impl<L: Copy + Ord + Hash> Rank<L> {
    fn pop(&mut self) -> Option<L> {
        loop {
            let Reverse((at, number, link)) = self.queue.pop()?;
            match self.due.swap_remove(&link).filter(|&due| due > at) {
                Some(due) => self.queue.push(Reverse((due, number, link))),
                None => {
                    self.clock = at;
                    return Some(link);
                }
            }
        }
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
    fn a_creditor_goes_before_any_number_of_others() {
        let mut links = [(1, 5); 13];
        links[0] = (0, 5);
        let [creditor, others @ ..] = shares(links, 39_000);
        assert!(creditor >= 38_400 && others.iter().all(|&share| share >= 45), "{others:?}");
    }

    #[test]
    fn no_rank_starves() {
        let [best, worse @ ..] = shares([(0, 1), (1, 1), (2, 1), (3, 1)], 6700);
        assert!(best > 6350 && worse.iter().all(|share| (99..=105).contains(share)), "{worse:?}");
    }

    #[test]
    fn large_batches_gain_nothing() {
        assert_eq!(shares([(1, 1), (1, 32)], 640), [320, 320]);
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
