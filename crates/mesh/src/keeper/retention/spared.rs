//! The spans where less has expired than a store's fellows have let go elsewhere.
//!
//! A new store must assume that it lacks whatever two fellows do, though they may keep other spans
//! for a shorter time. Only the keepers of a span can show that it does not.

use std::time::Duration;

use base::{COPIES, Span};
use serde::{Deserialize, Serialize};

/// No more of a fellow's are heeded.
const MAX_TOLD: usize = 256;

/// Each with how far back nothing is gone there. As an age, that stays true while messages expire.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spared(Vec<(Span, Duration)>);

impl Spared {
    pub fn heard(mut told: Vec<(Span, Duration)>) -> Self {
        told.truncate(MAX_TOLD);
        Self(told)
    }

    /// For a fellow. Nothing is gone `anywhere` for so long back, nor is any span spared for over `most`.
    pub fn tell(&self, anywhere: Duration, most: Duration) -> Vec<(Span, Duration)> {
        let each = self.0.iter().map(|it| (it.0, it.1.min(most)));
        [(Span::ALL, anywhere)].into_iter().chain(each).collect()
    }

    /// How far back nothing of `span` is gone. Zero if that is not known.
    pub fn age(&self, span: Span) -> Duration {
        let covering = self.0.iter().filter(|it| it.0 == Span::ALL || it.0.covers(&span));
        covering.map(|it| it.1).max().unwrap_or_default()
    }

    /// Takes the ages that the span's other keepers tell, if they go back further than `least`. It
    /// needs all but one of them, and two. Returns whether it had none for the span.
    pub fn learn(&mut self, span: Span, mut ages: Vec<Duration>, least: Duration) -> bool {
        ages.sort_unstable();
        let (age, old) = (ages.get(usize::from(ages.len() >= COPIES)), self.age(span));
        let Some(&age) = age.filter(|age| ages.len() > 1 && **age > old.max(least)) else {
            return false;
        };
        self.0.retain(|it| !span.covers(&it.0) || it.1 > age);
        self.0.push((span, age));
        old.is_zero()
    }

    /// Forgets those that the store no longer `keeps`, and spares none for over `most`.
    pub fn limit(&mut self, keeps: impl Fn(&Span) -> bool, most: Duration) {
        self.0.retain(|it| keeps(&it.0));
        self.0.iter_mut().for_each(|it| it.1 = it.1.min(most));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_keeper_alone_can_spare_no_span_nor_keep_four_from_sparing_one() {
        let span = Span { first: 10, last: 20 };
        let learnt = |ages: &[u64]| {
            let (mut spared, ages) = (Spared::default(), ages.iter());
            spared.learn(span, ages.map(|it| Duration::from_secs(*it)).collect(), Duration::ZERO);
            assert_eq!(spared.age(Span { first: 10, last: 21 }), Duration::ZERO);
            spared.age(span).as_secs()
        };
        let told: [&[u64]; 5] = [&[99], &[99, 1], &[99, 1, 1], &[9, 99, 1, 1], &[9, 99, 0, 9]];
        assert_eq!(told.map(learnt), [0, 1, 1, 1, 9]);
    }
}
