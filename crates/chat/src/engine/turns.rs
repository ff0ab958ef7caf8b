//! Work that waits for the one thread. Whoever has had least of its time goes next, and each one's
//! work keeps its order.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use base::Instant;

pub struct Turns<P, W> {
    lanes: HashMap<P, Lane<W>, base::Hasher>,
    /// All that have a lane but the one whose turn it is, by the time that they have had.
    order: BTreeMap<(Duration, u64), P>,
    count: u64,
    /// What the last to get a turn had had. A newcomer starts there, so nobody saves up.
    clock: Duration,
    bytes: usize,
}

struct Lane<W> {
    /// Each with its bytes, and when it came.
    work: VecDeque<(W, usize, Instant)>,
    bytes: usize,
    last_turn: Duration,
}

impl<P: Clone + Eq + Hash, W> Turns<P, W> {
    pub fn new() -> Self {
        let (lanes, order, count, clock, bytes) = Default::default();
        Self { lanes, order, count, clock, bytes }
    }

    pub fn push(&mut self, party: P, work: W, bytes: usize, now: Instant) {
        if !self.lanes.contains_key(&party) {
            self.end_turn(party.clone(), Duration::ZERO);
        }
        let new = || Lane { work: VecDeque::with_capacity(1), bytes: 0, last_turn: Duration::ZERO };
        let lane = self.lanes.entry(party).or_insert_with(new);
        lane.work.push_back((work, bytes, now));
        lane.bytes += bytes;
        self.bytes += bytes;
    }

    /// Gives the turn to one who has work. It must be [ended](Self::end_turn).
    pub fn begin_turn(&mut self) -> Option<P> {
        loop {
            let ((had, _), party) = self.order.pop_first()?;
            if self.has_work(&party) {
                self.clock = had;
                return Some(party);
            }
            self.lanes.remove(&party);
        }
    }

    pub fn pop(&mut self, party: &P) -> Option<(W, usize)> {
        self.pop_if(party, |_| true)
    }

    /// The first that `is_meant`, which so overtakes the rest.
    pub fn pop_if(&mut self, party: &P, is_meant: impl Fn(&W) -> bool) -> Option<(W, usize)> {
        let lane = self.lanes.get_mut(party)?;
        let (work, bytes, _) =
            lane.work.remove(lane.work.iter().position(|it| is_meant(&it.0))?)?;
        lane.bytes -= bytes;
        self.bytes -= bytes;
        Some((work, bytes))
    }

    pub fn end_turn(&mut self, party: P, taken: Duration) {
        self.lanes.get_mut(&party).into_iter().for_each(|lane| lane.last_turn = taken);
        self.count += 1;
        self.order.insert((self.clock + taken, self.count), party);
    }

    /// Zero after a pause.
    pub fn last_turn(&self, party: &P) -> Duration {
        self.lanes.get(party).map_or(Duration::ZERO, |lane| lane.last_turn)
    }

    pub fn has_work(&self, party: &P) -> bool {
        self.lanes.get(party).is_some_and(|lane| !lane.work.is_empty())
    }

    pub fn has_work_from_before(&self, party: &P, time: Instant) -> bool {
        self.lanes.get(party).and_then(|lane| lane.work.front()).is_some_and(|it| it.2 <= time)
    }

    pub fn is_idle(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_of(&self, party: &P) -> usize {
        self.lanes.get(party).map_or(0, |lane| lane.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_shared_evenly_however_long_the_work_and_however_much_of_it_waits() {
        let (mut turns, mut done) = (Turns::new(), [0, 0]);
        (0..2000).for_each(|it| turns.push(it / 1000, it % 1000, 1, Instant(0)));
        for _ in 0..410 {
            let party = turns.begin_turn().unwrap();
            assert_eq!(turns.pop(&party), Some((done[party], 1)));
            done[party] += 1;
            turns.end_turn(party, Duration::from_millis([40, 1][party]));
        }
        assert_eq!((done, turns.bytes(), turns.bytes_of(&0)), ([10, 400], 1590, 990));
    }
}
