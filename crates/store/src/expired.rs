//! What is remembered of expired messages. It may say more than is true, and never less.

use base::{Key, Span, Stamp};
use serde::{Deserialize, Serialize};

/// An [`Outline`] has at most this many parts, and one for its whole span.
const MAX_PARTS: usize = 64;

/// The latest arrival and the greatest key of some messages that have expired. By default, of none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired {
    pub arrived: Stamp,
    pub key: Key,
}

impl Default for Expired {
    fn default() -> Self {
        Self { arrived: Stamp(0), key: Key::MIN }
    }
}

impl Expired {
    pub const ALL: Self = Self { arrived: Stamp::MAX, key: Key::MAX };

    /// Any that had arrived, and been sent, by these times.
    pub fn up_to(arrived: Stamp, sent_at: Stamp) -> Self {
        Self { arrived, key: Key { sent_at, ..Key::MAX } }
    }

    pub fn of(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), Self::and)
    }

    pub fn and(self, other: Self) -> Self {
        Self { arrived: self.arrived.max(other.arrived), key: self.key.max(other.key) }
    }

    pub fn at_most(self, other: Self) -> Self {
        Self { arrived: self.arrived.min(other.arrived), key: self.key.min(other.key) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.and(other) == self
    }
}

/// What has expired in each part of a span. Nothing has where no part lies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(Vec<(Span, Expired)>);

impl Outline {
    /// Covers what `parts` say of `span`. If they are too many, neighbours are joined.
    pub fn new(span: Span, parts: impl IntoIterator<Item = (Span, Expired)>) -> Self {
        let offset = |place: u64| place.wrapping_sub(span.first);
        let width = offset(span.last);
        let clip = |part: Span| match (offset(part.first), offset(part.last)) {
            (first, last) if first <= last => (first, last.min(width)),
            (first, last) => (0, if first <= width { width } else { last.min(width) }),
        };
        let inside = parts.into_iter().filter(|it| it.0.overlaps(&span));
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
        let runs = parts.chunks(parts.len().div_ceil(MAX_PARTS).max(1));
        let whole = (whole != Expired::default()).then_some((span, whole));
        Self(whole.into_iter().chain(runs.map(join)).collect())
    }

    pub fn parts(&self) -> impl Iterator<Item = (Span, Expired)> {
        self.0.iter().copied()
    }

    pub fn total(&self) -> Expired {
        Expired::of(self.parts().map(|it| it.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outline_stays_short_and_in_its_span_and_covers_each_part_there() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in (0..600).map(|it| it % 200) {
            let mut any = || {
                let (first, shift) = (rng.u64(..), rng.u32(..8));
                let span = Span { first, last: first.wrapping_add(rng.u64(..) >> shift) };
                (span, Expired::up_to(Stamp(rng.u64(..)), Stamp(rng.u64(..))))
            };
            let (span, parts) = (any().0, Vec::from_iter((0..count).map(|_| any())));
            let outline = Outline::new(span, parts.clone());
            assert!(
                outline.0.len() <= MAX_PARTS + 1 && outline.parts().all(|it| span.covers(&it.0))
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
}
