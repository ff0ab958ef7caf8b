//! When a copy is settled, by what the other keepers show of it.

use base::{COPIES, Stamp};
use store::Came;

use crate::arrivals::{Stretch, Word, most_close};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Settled,
    /// It was settled elsewhere at this later arrival, and our copy must go by that.
    Later(Stamp),
    /// No three keepers hold it with close arrivals, whatever the silent ones hold.
    Short,
    Open,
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
    use crate::arrivals::Shown;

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
