//! When a copy is settled, by what the other keepers show of it.

use std::time::Duration;

use base::{COPIES, Stamp};
use serde::{Deserialize, Serialize};
use store::Came;

/// Three arrivals must lie this close. A copy that is dated back lies further after any of them, and a
/// reader looks back further still.
pub(crate) const CLOSE: Duration = Duration::from_secs(10);

/// What a keeper says of its own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shown {
    /// Its latest arrival, or the one that it was dated back by.
    pub arrived: Stamp,
    pub is_settled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Word {
    /// It has not said, or is not ready to.
    #[default]
    Unknown,
    Lacks,
    Holds(Shown),
    /// It holds it unsettled, with an arrival in this time.
    Within(Stretch),
}

/// Two times and all between, in few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: Stamp,
    micros: u64,
}

impl Stretch {
    pub fn at(first: Stamp) -> Self {
        Self { first, micros: 0 }
    }

    pub fn of(times: impl Iterator<Item = Stamp> + Clone) -> Self {
        let first = times.clone().min().unwrap_or_default();
        Self { first, micros: times.max().unwrap_or_default().0 - first.0 }
    }

    pub fn last(self) -> Stamp {
        Stamp(self.first.0.saturating_add(self.micros))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Settled,
    /// It was settled elsewhere at this later arrival, and our copy must go by that.
    Later(Stamp),
    /// No three keepers hold it with close arrivals, whatever the silent ones hold.
    Short,
    Open,
}

impl Word {
    pub fn shown(&self) -> Option<Shown> {
        if let Self::Holds(shown) = self { Some(*shown) } else { None }
    }

    pub fn arrived(&self) -> Option<Stretch> {
        match self {
            Self::Unknown | Self::Lacks => None,
            Self::Holds(shown) => Some(Stretch::at(shown.arrived)),
            Self::Within(stretch) => Some(*stretch),
        }
    }
}

/// The most of these `arrivals` that are surely close to one another, and to `own` if that is given.
pub(crate) fn most_close(
    arrivals: impl Iterator<Item = Stretch> + Clone,
    own: Option<Stamp>,
) -> usize {
    let fits = |start: Stamp, it: Stretch| it.first >= start && it.last() - start <= CLOSE;
    let starts = arrivals.clone().map(|it| it.first);
    let starts = starts.filter(|start| own.is_none_or(|own| fits(*start, Stretch::at(own))));
    starts.map(|start| arrivals.clone().filter(|it| fits(start, *it)).count()).max().unwrap_or(0)
}

/// Judges a copy with our `own` arrival by the `words` of all other keepers.
pub(super) fn judge(own: Stamp, words: &[Word]) -> Verdict {
    let shown = words.iter().filter_map(Word::shown);
    let arrivals = words.iter().filter_map(Word::arrived).chain([Stretch::at(own)]);
    let settled = shown.filter(|it| it.is_settled).map(|it| it.arrived);
    let silent = words.iter().filter(|it| **it == Word::Unknown).count();
    // Of two that have settled it, one is honest.
    if most_close(arrivals.clone(), Some(own)) >= COPIES
        || settled.clone().filter(|at| *at <= own).count() >= 2
    {
        Verdict::Settled
    } else if settled.clone().count() >= 2 {
        Verdict::Later(settled.fold(own, Stamp::max))
    } else if most_close(arrivals, None) + silent < COPIES {
        Verdict::Short
    } else {
        Verdict::Open
    }
}

/// How many keepers can have had from its origin a message that we had from there.
pub(super) fn most_publishes(words: &[Word]) -> usize {
    let may_have = |word: &&Word| match word {
        Word::Unknown | Word::Within(_) => true,
        Word::Lacks => false,
        Word::Holds(it) => Came::of(it.arrived) == Came::Published,
    };
    1 + words.iter().filter(may_have).count()
}

#[cfg(test)]
mod tests {
    use super::Word::{Lacks, Unknown};
    use super::*;

    fn at(second: u64) -> Stamp {
        Stamp(second * 1_000_000)
    }

    fn holds(second: u64, is_settled: bool) -> Word {
        Word::Holds(Shown { arrived: at(second), is_settled })
    }

    #[test]
    fn three_arrivals_settle_a_copy_only_if_all_are_close() {
        let verdict = |a, b| judge(at(50), &[holds(a, false), holds(b, false), Lacks, Lacks]);
        assert_eq!([verdict(45, 55), verdict(40, 41), verdict(60, 60)], [Verdict::Settled; 3]);
        assert_eq!([verdict(44, 55), verdict(50, 61), verdict(90, 90)], [Verdict::Short; 3]);
    }

    #[test]
    fn one_keepers_mark_settles_nothing_and_two_later_ones_date_the_copy_anew() {
        let verdict = |a, b| judge(at(50), &[a, b, Lacks, Lacks]);
        assert_eq!(verdict(holds(5, true), Lacks), Verdict::Short);
        assert_eq!(verdict(holds(5, true), holds(6, true)), Verdict::Settled);
        assert_eq!(verdict(holds(5, true), holds(90, true)), Verdict::Later(at(90)));
    }

    #[test]
    fn silence_makes_no_copy_short() {
        assert_eq!(judge(at(50), &[holds(50, false), Unknown, Lacks, Lacks]), Verdict::Open);
        assert_eq!(judge(at(50), &[Lacks, Lacks, Unknown, Unknown]), Verdict::Open);
        assert_eq!(judge(at(50), &[Lacks, Lacks, Lacks, Unknown]), Verdict::Short);
    }
}
