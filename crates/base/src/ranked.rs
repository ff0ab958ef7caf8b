//! The fair queue of every resource: by rank, and within a rank by start-time fair queueing.
//!
//! A better rank goes first, however many flows the worse ones have. Within a rank, a turn's cost
//! puts off the flow's next one. A flow that has taken less than its share may catch up in one
//! *burst*, so it hardly notices a flood beside it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use crate::Map;

const RANKS: usize = 4;
/// A rank that is kept waiting gets one part, for all its flows together, for every so many that
/// better ranks take. Its peers must still be told that they are refused.
const TRICKLE: i64 = 64;

pub struct Ranked<L> {
    ranks: [Rank<L>; RANKS],
    /// Whether the last turn passed a better rank.
    out_of_turn: bool,
    burst: u64,
}

struct Rank<L> {
    /// Each flow with the virtual time of its turn, and its place among equals.
    queue: BinaryHeap<Reverse<(u64, u64, L)>>,
    /// The virtual time at which a rested flow starts: a burst before the latest turn so far.
    clock: u64,
    /// That of the turn that was taken last.
    turn: u64,
    /// When the flows that have been charged may next go.
    due: Map<L, u64>,
    pushed: u64,
    /// What better ranks took while it waited, less its trickle. Above zero, it may pass them.
    passed_by: i64,
}

impl<L: Copy + Ord + Hash> Ranked<L> {
    /// `burst` is in the unit of [`Self::charge`].
    pub fn new(burst: u64) -> Self {
        let rank = |_| Rank {
            queue: BinaryHeap::new(),
            clock: 0,
            turn: 0,
            due: Map::default(),
            pushed: 0,
            passed_by: 0,
        };
        Self { ranks: std::array::from_fn(rank), out_of_turn: false, burst }
    }

    pub fn push(&mut self, flow: L, rank: u8) {
        let rank = &mut self.ranks[usize::from(rank).min(RANKS - 1)];
        rank.pushed += 1;
        rank.queue.push(Reverse((rank.clock, rank.pushed, flow)));
    }

    pub fn pop(&mut self) -> Option<L> {
        let mut waiting = (0..RANKS).filter(|&at| !self.ranks[at].queue.is_empty());
        let Some(best) = waiting.next() else {
            // What a flow took while nobody waited is not held against it.
            self.ranks.iter_mut().for_each(|rank| rank.due.clear());
            return None;
        };
        let next = waiting.find(|&at| self.ranks[at].passed_by > 0).unwrap_or(best);
        self.out_of_turn = next != best;
        self.ranks[next].pop(self.burst)
    }

    /// Says what the turn that was taken last has cost, in any one unit.
    pub fn charge(&mut self, flow: L, rank: u8, cost: u64) {
        let (at, out_of_turn) = (usize::from(rank).min(RANKS - 1), self.out_of_turn);
        let (rank, worse) = self.ranks[at..].split_first_mut().expect("it is a rank");
        rank.due.insert(flow, rank.turn + cost);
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

    /// Whether any flow of a better rank than `rank` waits.
    pub fn has_better_than(&self, rank: u8) -> bool {
        self.ranks[..rank.into()].iter().any(|rank| !rank.queue.is_empty())
    }
}

impl<L: Copy + Ord + Hash> Rank<L> {
    fn pop(&mut self, burst: u64) -> Option<L> {
        loop {
            let Reverse((at, number, flow)) = self.queue.pop()?;
            match self.due.swap_remove(&flow).filter(|&due| due > at) {
                Some(due) => self.queue.push(Reverse((due, number, flow))),
                None => {
                    (self.clock, self.turn) = (self.clock.max(at.saturating_sub(burst)), at);
                    return Some(flow);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What flows that always have work get, given each one's rank and the cost of its turns.
    fn shares<const N: usize>(flows: [(u8, u64); N], total: u64) -> [u64; N] {
        let (mut ranked, mut shares) = (Ranked::new(0), [0; N]);
        (0..).zip(flows).for_each(|(flow, (rank, _))| ranked.push(flow, rank));
        while shares.iter().sum::<u64>() < total {
            let flow = ranked.pop().unwrap();
            let (rank, cost) = flows[flow];
            shares[flow] += cost;
            ranked.push(flow, rank);
            ranked.charge(flow, rank, cost);
        }
        shares
    }

    #[test]
    fn a_creditor_goes_before_any_number_of_others() {
        let mut flows = [(1, 5); 13];
        flows[0] = (0, 5);
        let [creditor, others @ ..] = shares(flows, 39_000);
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
    fn a_quiet_flow_goes_before_busy_ones() {
        let mut ranked = Ranked::new(0);
        (1..=9).for_each(|flow| ranked.push(flow, 1));
        for _ in 0..100 {
            let busy = ranked.pop().unwrap();
            ranked.push(busy, 1);
            ranked.charge(busy, 1, 50);
            ranked.push(0, 0);
            assert_eq!(ranked.pop(), Some(0));
        }
    }

    #[test]
    fn a_rested_flow_has_one_burst_and_then_takes_turns() {
        let mut ranked = Ranked::new(30);
        let mut serve = |joins: Option<char>, turns| {
            joins.into_iter().for_each(|flow| ranked.push(flow, 1));
            let turn = |_| {
                let flow = ranked.pop().unwrap();
                ranked.push(flow, 1);
                ranked.charge(flow, 1, 10);
                flow
            };
            (0..turns).map(turn).collect::<String>()
        };
        serve(Some('F'), 20);
        assert_eq!(serve(Some('q'), 8), "qqqqFqFq");
    }
}
