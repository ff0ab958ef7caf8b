//! Promise 3 across machines. Each notes how far its nodes' checkpoints have got, at a heal and
//! 10 s later, and the merge sets the two ends of each link against each other.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::bench::observer::{AGREE_WITHIN, Observer};
use crate::checker::{Violation, Violations};

/// Holder, peer and the sum of their checkpoint's totals, which only grows.
type Heights = Vec<(usize, usize, u64)>;

#[derive(Default, Serialize, Deserialize)]
pub struct Agreement {
    at_heal: Heights,
    later: Heights,
}

impl Agreement {
    /// Also describes the nodes that did not answer.
    pub async fn observe(
        observer: &Observer,
        nodes: impl Iterator<Item = usize> + Clone,
        heal: Instant,
    ) -> (Self, Vec<String>) {
        let mut failures = Vec::new();
        let mut read = async |at: Instant| {
            tokio::time::sleep_until(at.into()).await;
            failures.extend(observer.audit(nodes.clone()).await);
            observer.heights()
        };
        let (at_heal, later) = (read(heal).await, read(heal + AGREE_WITHIN).await);
        (Self { at_heal, later }, failures)
    }

    pub fn merge(&mut self, other: Self) {
        self.at_heal.extend(other.at_heal);
        self.later.extend(other.later);
    }

    /// Checks the ends whose node was `heard` from, and returns how many those are.
    pub fn check(self, heard: impl Fn(usize) -> bool, violations: &mut Violations) -> usize {
        let later: BTreeMap<_, _> = self.later.into_iter().map(|(a, b, at)| ((a, b), at)).collect();
        let wanted: Heights = self.at_heal.into_iter().filter(|&(_, b, _)| heard(b)).collect();
        for &(a, b, height) in &wanted {
            if later.get(&(b, a)).is_none_or(|&shown| shown < height) {
                let describe = || format!("n{b} is behind n{a} 10 s after the heal");
                violations.add(Violation::Disagreement, describe);
            }
        }
        wanted.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_must_reach_what_the_other_held_at_the_heal() {
        let check = |later: Heights| {
            let mut violations = Violations::default();
            let agreement = Agreement { at_heal: vec![(0, 1, 5), (0, 2, 5)], later };
            assert_eq!(agreement.check(|node| node != 2, &mut violations), 1);
            violations.kinds()
        };
        assert_eq!(check(vec![(0, 1, 9), (1, 0, 5)]), []);
        assert_eq!(check(vec![(0, 1, 5), (1, 0, 4)]), [Violation::Disagreement]);
        assert_eq!(check(vec![(0, 1, 5)]), [Violation::Disagreement]);
    }
}
