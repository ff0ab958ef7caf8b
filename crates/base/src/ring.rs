//! The key space: a ring of 64-bit positions.

use serde::{Deserialize, Serialize};

/// The positions from `first` to `last`, both included. It wraps past zero if `last < first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    #[inline]
    pub fn contains(&self, position: u64) -> bool {
        position.wrapping_sub(self.first) <= self.last.wrapping_sub(self.first)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(other.first) || other.contains(self.first)
    }

    pub fn covers(&self, other: &Self) -> bool {
        let distance = |position: u64| position.wrapping_sub(self.first);
        distance(other.first) <= distance(other.last) && self.contains(other.last)
    }

    /// Maps any number into the span, evenly.
    pub fn pick(&self, random: u64) -> u64 {
        let width = u128::from(self.last.wrapping_sub(self.first)) + 1;
        self.first.wrapping_add(((u128::from(random) * width) >> 64) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_may_wrap() {
        let span = Span { first: u64::MAX - 1, last: 1 };
        assert!(span.contains(u64::MAX) && span.contains(1) && !span.contains(2));
        assert!(span.overlaps(&Span { first: 1, last: 9 }));
        assert!(!span.overlaps(&Span { first: 2, last: 9 }));
        assert_eq!((span.pick(0), span.pick(u64::MAX)), (span.first, span.last));
    }
}
