//! What may have expired in a span without leaving a note in this store's log: whatever its sources had
//! let go when it caught up, and whatever went before stores kept notes.

use base::{Span, codec};
use store::{Expired, Outline};

/// Past so many, the lowest comes to stand for the whole ring.
const MAX_FLOORS: usize = 512;

pub struct Floors {
    each: Vec<(Span, Expired)>,
    is_unsaved: bool,
}

impl Floors {
    /// `saved` is the last value of [`Self::take_save`]. Without one, all that is `unnoted` may have expired.
    pub fn new(saved: Option<&[u8]>, unnoted: Expired) -> Self {
        let saved = saved.and_then(|bytes| codec::decode(bytes).ok());
        Self { is_unsaved: saved.is_none(), each: saved.unwrap_or(vec![(Span::ALL, unnoted)]) }
    }

    /// Completes the log's `outline` of `span`.
    pub fn add_to(&self, span: Span, outline: &mut Outline) {
        *outline = Outline::new(span, outline.parts().chain(self.each.iter().copied()));
    }

    /// Takes what a source has `told` of `span`, which may be too long or lie outside it.
    pub fn learn(&mut self, span: Span, told: &Outline) {
        Outline::new(span, told.parts()).parts().for_each(|it| self.raise(it.0, it.1));
    }

    fn raise(&mut self, span: Span, floor: Expired) {
        let covers = |outer: Span, inner| outer == Span::ALL || outer.covers(&inner);
        let around = self.each.iter().filter(|it| covers(it.0, span));
        let old = Expired::of(around.map(|it| it.1));
        if old.covers(floor) {
            return;
        }
        let floor = old.and(floor);
        self.each.retain(|it| !(covers(span, it.0) && floor.covers(it.1)));
        self.each.push((span, floor));
        self.is_unsaved = true;
        if self.each.len() > MAX_FLOORS {
            self.each.sort_by_key(|it| it.1.arrived);
            let lowest = self.each.remove(0).1;
            self.each[0] = (Span::ALL, self.each[0].1.and(lowest));
        }
    }

    /// No more than `most` can have expired yet. So a source's lie ends with the cursors of its day.
    pub fn limit(&mut self, most: Expired) {
        for (_, floor) in self.each.iter_mut().filter(|it| !most.covers(it.1)) {
            (*floor, self.is_unsaved) = (floor.at_most(most), true);
        }
    }

    /// It must reach the disk before the replica's word that it has caught up.
    pub fn take_save(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_unsaved).then(|| codec::encode(&self.each))
    }
}

#[cfg(test)]
mod tests {
    use base::Stamp;

    use super::*;

    #[test]
    fn floors_stay_few_and_cover_all_that_they_were_raised_to_across_a_restart() {
        let (mut rng, mut floors) =
            (fastrand::Rng::with_seed(1), Floors::new(None, <_>::default()));
        let mut raised = Vec::new();
        for time in 1..2000 {
            let first = rng.u64(..);
            let span = Span { first, last: first.wrapping_add(rng.u64(..1 << 54)) };
            let floor = Expired::up_to(Stamp(time + rng.u64(..99)), Stamp(time + rng.u64(..99)));
            floors.raise(span, floor);
            raised.push((span.pick(rng.u64(..)), floor));
        }
        let floors = Floors::new(floors.take_save().as_deref(), Expired::ALL);
        assert!(floors.each.len() <= MAX_FLOORS);
        for (place, floor) in raised {
            let mut outline = Outline::default();
            floors.add_to(Span { first: place, last: place }, &mut outline);
            assert!(outline.total().covers(floor) && outline.total() != Expired::ALL);
        }
    }
}
