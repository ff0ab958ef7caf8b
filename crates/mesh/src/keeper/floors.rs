//! What may have expired in a span without leaving a note in this store's log: whatever its sources had
//! let go when it caught up, and whatever went before stores kept notes.

use std::collections::{BTreeMap, BTreeSet};

use base::{Span, codec};
use store::{Expired, MAX_NOTES, Outline, notes_within};

/// Past so many, the lowest comes to stand for the whole ring.
const MAX_FLOORS: usize = 512;

/// A key, and its new value if it is to have one.
pub type Save = (Vec<u8>, Option<Vec<u8>>);

pub struct Floors {
    each: Vec<(Span, Expired)>,
    is_unsaved: bool,
    /// The sources' notes, by place. Each is saved under its place, and the floors under an empty key.
    notes: BTreeMap<u64, Expired>,
    unsaved: BTreeSet<u64>,
    /// Covers all those notes.
    greatest: Expired,
}

impl Floors {
    /// `saved` is what [`Self::take_save`] has left. Without floors, all that is `unnoted` may have expired.
    pub fn new(saved: &[(Vec<u8>, Vec<u8>)], unnoted: Expired) -> Self {
        let floors = saved.iter().find(|it| it.0.is_empty());
        let floors = floors.and_then(|it| codec::decode(&it.1).ok());
        let note = |(place, value): &(Vec<u8>, Vec<u8>)| {
            let (note, by): (Expired, _) = codec::decode(value).ok()?;
            Some((codec::decode(place).ok()?, note.with_others_arrived(by)))
        };
        let notes: BTreeMap<u64, Expired> = saved.iter().filter_map(note).collect();
        Self {
            is_unsaved: floors.is_none(),
            each: floors.unwrap_or(vec![(Span::ALL, unnoted)]),
            unsaved: BTreeSet::new(),
            greatest: Expired::of(notes.values().copied()),
            notes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.within(Span::ALL).all(|it| it.1 == Expired::default())
    }

    /// What the log's outline of `span` lacks.
    pub fn within(&self, span: Span) -> impl Iterator<Item = (Span, Expired)> {
        let floors = self.each.iter().copied().filter(move |it| it.0.overlaps(&span));
        floors.chain(notes_within(&self.notes, span))
    }

    /// Takes what a source has `told` of `span`, which may be too long or lie outside it.
    pub fn learn(&mut self, span: Span, told: &Outline) {
        for (part, expired) in Outline::new(span, told.parts()).parts() {
            let old = self.notes.get(&part.first).copied().unwrap_or_default();
            if part.first != part.last {
                self.raise(part, expired);
            } else if !old.covers(expired) {
                self.notes.insert(part.first, old.and(expired));
                self.unsaved.insert(part.first);
                self.greatest = self.greatest.and(expired);
            }
        }
        if let excess @ 1.. = self.notes.len().saturating_sub(MAX_NOTES as usize) {
            // Only this span's make way, so that a source's lie reaches no other.
            let mut oldest: Vec<_> = notes_within(&self.notes, span).collect();
            oldest.sort_unstable_by_key(|it| it.1.arrived);
            oldest.truncate(excess);
            oldest.iter().for_each(|it| _ = self.notes.remove(&it.0.first));
            self.unsaved.extend(oldest.iter().map(|it| it.0.first));
            self.raise(span, Expired::of(oldest.iter().map(|it| it.1)));
        }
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
        if !most.covers(self.greatest) {
            self.greatest = most;
            for (place, note) in self.notes.iter_mut().filter(|it| !most.covers(*it.1)) {
                *note = note.at_most(most);
                self.unsaved.insert(*place);
            }
        }
    }

    /// They must reach the disk in this order, and before the replica's word that it has caught up.
    pub fn take_save(&mut self) -> Option<Save> {
        if std::mem::take(&mut self.is_unsaved) {
            return Some((Vec::new(), Some(codec::encode(&self.each))));
        }
        let place = self.unsaved.pop_first()?;
        let note = self.notes.get(&place).map(|it| codec::encode(&(it, it.others_arrived())));
        Some((codec::encode(&place), note))
    }
}

#[cfg(test)]
mod tests {
    use base::Stamp;

    use super::*;

    fn restarted(mut floors: Floors) -> Floors {
        let saves: BTreeMap<_, _> = std::iter::from_fn(|| floors.take_save()).collect();
        let saved: Vec<_> = saves.into_iter().filter_map(|it| Some((it.0, it.1?))).collect();
        Floors::new(&saved, Expired::ALL)
    }

    fn at(floors: &Floors, place: u64) -> Expired {
        Expired::of(floors.within(Span { first: place, last: place }).map(|it| it.1))
    }

    #[test]
    fn a_flood_of_notes_raises_the_floor_of_its_own_span_alone_and_only_to_the_present() {
        let note = |place| Expired::one(Stamp(place + 1), base::Key::first_at(Stamp(place)));
        let (quiet, flooded) = (Span { first: 0, last: 9 }, Span { first: 10, last: u64::MAX });
        let mut floors = Floors::new(&[], Expired::default());
        let pages = (0..70).map(|page| (flooded, 10 + 1000 * page..1010 + 1000 * page));
        for (span, places) in [(quiet, 0..5)].into_iter().chain(pages) {
            let parts = places.map(|it| (Span { first: it, last: it }, note(it)));
            floors.learn(span, &Outline::new(span, parts));
        }
        let present = Expired::up_to(Stamp(70_000), Stamp(70_000));
        floors.limit(present);
        let floors = restarted(floors);
        assert_eq!(floors.notes.len() as u64, MAX_NOTES);
        assert!((0..5).chain(10..70_000).all(|place| at(&floors, place).covers(note(place))));
        assert_eq!([4, 5].map(|place| at(&floors, place)), [note(4), Expired::default()]);
        assert!(present.covers(at(&floors, 70_009)));
    }

    #[test]
    fn floors_stay_few_and_cover_all_that_they_were_raised_to_across_a_restart() {
        let (mut rng, mut floors) = (fastrand::Rng::with_seed(1), Floors::new(&[], <_>::default()));
        let mut raised = Vec::new();
        for time in 1..2000 {
            let first = rng.u64(..);
            let span = Span { first, last: first.wrapping_add(rng.u64(..1 << 54)) };
            let floor = Expired::up_to(Stamp(time + rng.u64(..99)), Stamp(time + rng.u64(..99)));
            floors.raise(span, floor);
            raised.push((span.pick(rng.u64(..)), floor));
        }
        let floors = restarted(floors);
        assert!(floors.each.len() <= MAX_FLOORS);
        for (place, floor) in raised {
            assert!(at(&floors, place).covers(floor) && at(&floors, place) != Expired::ALL);
        }
    }
}
