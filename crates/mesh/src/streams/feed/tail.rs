//! The last arrivals of one topic at this keeper.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Key, Stamp};

use crate::wire::frame::{MAX_ARRIVALS, Print};

/// A tail goes this far back, which is further than a subscriber's marks lag.
pub const REACH: Duration = Duration::from_secs(40);
/// And holds this many at least, so that the subscriber of an idle topic can go on from it.
pub const FEWEST: usize = 3;
const MOST: usize = 1 << 18;

/// Every arrival after `floor`, oldest first.
pub struct Tail {
    pub floor: Stamp,
    arrivals: VecDeque<(Stamp, Key)>,
}

/// What a report says.
pub type Stretch = ((Stamp, Stamp), Vec<(Stamp, Print)>);

impl Tail {
    pub fn new(floor: Stamp) -> Self {
        Self { floor, arrivals: VecDeque::new() }
    }

    pub fn last(&self) -> Stamp {
        self.arrivals.back().map_or(self.floor, |last| last.0)
    }

    pub fn push(&mut self, arrived: Stamp, key: Key) {
        debug_assert!(arrived > self.last());
        self.arrivals.reserve_exact(base::growth(self.arrivals.len(), self.arrivals.capacity()));
        self.arrivals.push_back((arrived, key));
    }

    /// Reaches back to `floor`, given all that arrived between that and the present one.
    pub fn extend_back(&mut self, floor: Stamp, mut earlier: Vec<(Stamp, Key)>) {
        earlier.sort_unstable();
        self.arrivals.reserve_exact(earlier.len());
        earlier.into_iter().rev().for_each(|arrival| self.arrivals.push_front(arrival));
        self.floor = floor;
    }

    pub fn trim(&mut self, now: Stamp) {
        while let Some(&(oldest, _)) = self.arrivals.front()
            && (self.arrivals.len() > MOST || self.arrivals.len() > FEWEST && now - oldest > REACH)
        {
            self.floor = oldest;
            self.arrivals.pop_front();
        }
        if self.arrivals.capacity() > 4 * (self.arrivals.len() + 1) {
            self.arrivals.shrink_to(2 * self.arrivals.len());
        }
    }

    /// What came after `mark`, up to `to` or as much of it as one report holds. It starts as early
    /// as it can, so that it also joins up with older marks.
    pub fn after(&self, mark: Stamp, to: Stamp) -> Stretch {
        let (first, end) = (self.count(mark), self.count(to.max(mark)));
        let last = end.min(first + MAX_ARRIVALS);
        self.stretch(first, last, if last < end { self.arrivals[last - 1].0 } else { to.max(mark) })
    }

    /// As much as one report holds, up to `to`.
    pub fn latest(&self, to: Stamp) -> Stretch {
        let end = self.count(to);
        self.stretch(end.saturating_sub(MAX_ARRIVALS), end, to.max(self.floor))
    }

    pub fn has_between(&self, mark: Stamp, to: Stamp) -> bool {
        self.count(to) > self.count(mark)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = (Stamp, Key)> {
        self.arrivals.iter().rev().copied()
    }

    /// How many had arrived by `mark`.
    fn count(&self, mark: Stamp) -> usize {
        self.arrivals.partition_point(|arrival| arrival.0 <= mark)
    }

    fn stretch(&self, first: usize, end: usize, to: Stamp) -> Stretch {
        let from = first.checked_sub(1).map_or(self.floor, |before| self.arrivals[before].0);
        let listed = self.arrivals.range(first..end).map(|&(at, key)| (at, Print::of(key)));
        ((from, to), listed.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stretch_lists_just_what_arrived_within_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut tail, mut all, mut now) = (Tail::new(Stamp(0)), Vec::new(), 0);
        for _ in 0..6000 {
            now += 1 + if rng.u16(..2000) == 0 { rng.u64(..60_000_000) } else { rng.u64(..9000) };
            tail.push(Stamp(now), Key::MIN);
            all.push(Stamp(now));
            tail.trim(Stamp(now));
            let (mark, to) = (Stamp(rng.u64(..now)), Stamp(now - rng.u64(..now.min(20_000))));
            for ((from, to), listed) in [tail.after(mark, to), tail.latest(to)] {
                let within = all.iter().copied().filter(|&at| from < at && at <= to);
                assert!(listed.len() <= MAX_ARRIVALS && within.eq(listed.iter().map(|it| it.0)));
            }
            assert!(tail.after(mark, to).0.0 <= mark.max(tail.floor));
        }
    }
}
