//! What is remembered of expired messages. It may say more than is true, and never less.

use base::{Key, Span, Stamp};
use serde::{Deserialize, Serialize};

/// An [`Outline`] has at most this many parts, one for its whole span, and one for the rest.
const MAX_PARTS: usize = 2048;

/// The latest arrival and the greatest key of some messages that have expired. By default, of none.
///
/// It is encoded as release 0.3.0 did, and so comes back saying that all may have arrived last.
/// A format that needs more adds [`Self::others_arrived`] at its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Bounds", into = "Bounds")]
pub struct Expired {
    pub arrived: Stamp,
    pub key: Key,
    /// The latest arrival of any but the message with that key.
    others_arrived: Stamp,
}

#[derive(Serialize, Deserialize)]
struct Bounds {
    arrived: Stamp,
    key: Key,
}

impl From<Bounds> for Expired {
    fn from(Bounds { arrived, key }: Bounds) -> Self {
        Self::through(arrived, key)
    }
}

impl From<Expired> for Bounds {
    fn from(Expired { arrived, key, .. }: Expired) -> Self {
        Self { arrived, key }
    }
}

impl Default for Expired {
    fn default() -> Self {
        Self::through(Stamp(0), Key::MIN)
    }
}

impl Expired {
    pub const ALL: Self = Self::through(Stamp::MAX, Key::MAX);

    pub fn one(arrived: Stamp, key: Key) -> Self {
        Self { arrived, key, others_arrived: Stamp(0) }
    }

    /// Any that had arrived by this time, and sort up to `key`.
    pub const fn through(arrived: Stamp, key: Key) -> Self {
        Self { arrived, key, others_arrived: arrived }
    }

    /// Any that had arrived, and been sent, by these times.
    pub fn up_to(arrived: Stamp, sent_at: Stamp) -> Self {
        Self::through(arrived, Key { sent_at, ..Key::MAX })
    }

    pub fn others_arrived(self) -> Stamp {
        self.others_arrived
    }

    pub fn with_others_arrived(self, by: Stamp) -> Self {
        Self { others_arrived: by.min(self.arrived), ..self }
    }

    /// Covers all of them but the one with the greatest key.
    pub fn but_last(self) -> Self {
        Self::through(self.others_arrived, self.key)
    }

    pub fn of(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), Self::and)
    }

    pub fn and(self, other: Self) -> Self {
        let key = self.key.max(other.key);
        let others = |it: Self| if it.key == key { it.others_arrived } else { it.arrived };
        let others_arrived = others(self).max(others(other));
        Self { arrived: self.arrived.max(other.arrived), key, others_arrived }
    }

    pub fn at_most(self, most: Self) -> Self {
        let cut = Self::through(self.arrived.min(most.arrived), self.key.min(most.key));
        if most.covers(self) { self } else { cut }
    }

    pub fn covers(self, other: Self) -> bool {
        self.and(other) == self
    }
}

/// What has expired in each part of a span. Nothing has where no part lies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentOutline", into = "SentOutline")]
pub struct Outline {
    parts: Vec<(Span, Expired)>,
    /// It stands for the parts that there was no room for, and ends with the span.
    rest: Option<Box<(Span, Expired)>>,
}

/// Release 0.3.0 sends and reads only `parts`, so it must be the end of an extensible value.
#[derive(Serialize, Deserialize)]
struct SentOutline {
    parts: Vec<(Span, Expired)>,
    #[serde(default)]
    others_arrived: Vec<Stamp>,
    #[serde(default)]
    ends_with_rest: bool,
}

impl From<Outline> for SentOutline {
    fn from(outline: Outline) -> Self {
        Self {
            parts: outline.parts().collect(),
            others_arrived: outline.parts().map(|it| it.1.others_arrived).collect(),
            ends_with_rest: outline.rest.is_some(),
        }
    }
}

impl From<SentOutline> for Outline {
    fn from(SentOutline { mut parts, others_arrived, ends_with_rest }: SentOutline) -> Self {
        for ((_, expired), by) in parts.iter_mut().zip(others_arrived) {
            *expired = expired.with_others_arrived(by);
        }
        Self { rest: parts.pop_if(|_| ends_with_rest).map(Box::new), parts }
    }
}

impl Outline {
    /// Covers what `parts` say of `span`. If they are too many, the last are joined.
    pub fn new(span: Span, parts: impl IntoIterator<Item = (Span, Expired)>) -> Self {
        Self::default().with(span, parts)
    }

    /// The same, for more parts of the `span` that it was made for.
    pub fn with(&self, span: Span, parts: impl IntoIterator<Item = (Span, Expired)>) -> Self {
        self.with_at_most(MAX_PARTS, span, parts)
    }

    fn with_at_most(
        &self,
        most: usize,
        span: Span,
        parts: impl IntoIterator<Item = (Span, Expired)>,
    ) -> Self {
        let offset = |place: u64| place.wrapping_sub(span.first);
        let width = offset(span.last);
        let clip = |part: Span| match (offset(part.first), offset(part.last)) {
            (first, last) if first <= last => (first, last.min(width)),
            (first, last) => (0, if first <= width { width } else { last.min(width) }),
        };
        let inside = self.parts().chain(parts).filter(|it| it.0.overlaps(&span));
        let mut parts: Vec<_> = inside.map(|it| (clip(it.0), it.1)).collect();
        let whole = Expired::of(parts.iter().filter(|it| it.0 == (0, width)).map(|it| it.1));
        parts.retain(|it| !whole.covers(it.1));
        parts.sort_by_key(|it| it.0);
        parts.dedup();
        let join = |run: &[((u64, u64), Expired)]| {
            let ends = [run[0].0.0, run.iter().map(|it| it.0.1).fold(0, u64::max)];
            let [first, last] = ends.map(|it| span.first.wrapping_add(it));
            (Span { first, last }, Expired::of(run.iter().map(|it| it.1)))
        };
        let old_cut = self.rest.as_ref().map(|it| offset(it.0.first));
        let cut = old_cut.into_iter().chain(parts.get(most).map(|it| it.0.0)).min();
        let kept = parts.partition_point(|it| cut.is_none_or(|cut| it.0.0 < cut));
        let (kept, rest) = parts.split_at(kept);
        let rest = (!rest.is_empty()).then(|| join(rest));
        let whole = (whole != Expired::default()).then_some((span, whole));
        Self {
            parts: whole.into_iter().chain(kept.chunks(1).map(join)).collect(),
            rest: rest.map(|it| Box::new((Span { last: span.last, ..it.0 }, it.1))),
        }
    }

    pub fn parts(&self) -> impl Iterator<Item = (Span, Expired)> {
        self.parts.iter().chain(self.rest.as_deref()).copied()
    }

    /// Leaves out the part that joins many. Returns the place from which another outline must go on.
    pub fn take_rest(&mut self) -> Option<u64> {
        self.rest.take().map(|it| it.0.first)
    }

    pub fn total(&self) -> Expired {
        Expired::of(self.parts().map(|it| it.1))
    }
}

#[cfg(test)]
mod tests {
    use base::codec;

    use super::*;

    #[test]
    fn an_outline_covers_no_less_on_its_way_to_release_0_3_0_and_back() {
        type Released = Vec<(Span, (Stamp, Key))>;
        let note = |at| (Span { first: at, last: at }, Expired::one(Stamp(at), Key::MAX));
        let outline = Outline::new(Span::ALL, (1..2 * MAX_PARTS as u64).map(note));
        let there: Released = codec::extensible::decode(&codec::encode(&outline)).unwrap();
        let mut back: Outline = codec::extensible::decode(&codec::encode(&there)).unwrap();
        assert_eq!(back.take_rest(), None);
        let bounds = outline.parts().map(|(span, it)| (span, Expired::through(it.arrived, it.key)));
        assert!(back.parts().eq(bounds));
    }

    #[test]
    fn an_outline_stays_short_and_in_its_span_and_covers_each_part_there() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (count, most) in
            (0..600).map(|it| (it % 200, 64)).chain([(3 * MAX_PARTS, MAX_PARTS); 2])
        {
            let mut any = || {
                let (first, shift) = (rng.u64(..), rng.u32(..8));
                let span = Span { first, last: first.wrapping_add(rng.u64(..) >> shift) };
                (span, Expired::up_to(Stamp(rng.u64(..)), Stamp(rng.u64(..))))
            };
            let (span, parts) = (any().0, Vec::from_iter((0..count).map(|_| any())));
            let outline = Outline::default().with_at_most(most, span, parts.clone());
            assert!(
                outline.parts.len() <= most + 1 && outline.parts().all(|it| span.covers(&it.0))
            );
            for (part, expired) in parts {
                for place in [part.first, part.last, span.first, span.last] {
                    let there = outline.parts().filter(|it| it.0.contains(place)).map(|it| it.1);
                    let is_owed = span.contains(place) && part.contains(place);
                    assert!(!is_owed || Expired::of(there).covers(expired));
                }
            }
        }
    }

    #[test]
    fn outlines_that_go_on_from_each_other_give_every_note_exactly() {
        let mut rng = fastrand::Rng::with_seed(2);
        let mut span = Span { first: 3 << 62, last: 1 << 62 };
        let mut any = |_| {
            let place = span.pick(rng.u64(..));
            (Span { first: place, last: place }, Expired::one(Stamp(rng.u64(..)), Key::MAX))
        };
        let (mut notes, mut given) = (Vec::from_iter((0..5 * MAX_PARTS).map(&mut any)), Vec::new());
        loop {
            let (some, more) = notes.split_at(4 * MAX_PARTS);
            let sent = codec::encode(&Outline::new(span, some.to_vec()).with(span, more.to_vec()));
            let mut outline: Outline = codec::extensible::decode(&sent).unwrap();
            let next = outline.take_rest();
            given.extend(outline.parts());
            let Some(first) = next else { break };
            span.first = first;
        }
        [&mut notes, &mut given].into_iter().for_each(|all| all.sort_by_key(|it| it.0.first));
        assert!(given == notes);
    }

    #[test]
    fn a_note_without_its_last_message_covers_each_other_one_in_any_order() {
        let mut rng = fastrand::Rng::with_seed(3);
        for count in (0..600).map(|it| it % 6) {
            let any = |_| Expired::one(Stamp(rng.u64(1..9)), Key::first_at(Stamp(rng.u64(1..4))));
            let all = Vec::from_iter((0..count).map(any));
            let note = Expired::of(all.chunks(2).map(|it| Expired::of(it.to_vec())));
            let others = all.iter().filter(|it| it.key != note.key).map(|it| it.arrived);
            assert_eq!(note.but_last().arrived, others.max().unwrap_or_default());
        }
    }
}
