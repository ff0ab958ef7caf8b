//! Which failed requests a fault elsewhere does not explain.

use std::ops::Range;
use std::time::Duration;

use base::COPIES;
use serde::{Deserialize, Serialize};

use super::{Checker, Outcome, PATIENCE, Request};

/// A publish or a read of an honest user whose own node was sound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub is_read: bool,
    /// From when it was due until it ended.
    pub during_ms: Range<u32>,
    /// By node number.
    pub keepers: Vec<u32>,
}

impl Failure {
    /// Whether enough keepers were up throughout. A whole page takes all but one.
    pub fn had_quorum<'a, Outages>(&self, outages_of: impl Fn(u32) -> Outages) -> bool
    where
        Outages: Iterator<Item = &'a Range<Duration>>,
    {
        let [start, end] =
            [self.during_ms.start, self.during_ms.end].map(|it| Duration::from_millis(it.into()));
        let is_up =
            |keeper: &&u32| outages_of(**keeper).all(|it| end < it.start || it.end <= start);
        let needed = if self.is_read { COPIES.max(self.keepers.len() - 1) } else { COPIES };
        self.keepers.iter().filter(is_up).count() >= needed
    }
}

/// The report's figures, from each failure that had a quorum and how many it stands for.
pub fn failed_with_quorum<'a>(
    failures: impl IntoIterator<Item = (&'a Failure, u64)>,
) -> [(String, f64); 2] {
    let mut counts = [0; 2];
    failures.into_iter().for_each(|(it, weight)| counts[usize::from(it.is_read)] += weight);
    let [publishes, pages] = counts.map(|it| it as f64);
    [("publishes_failed_with_quorum".into(), publishes), ("pages_failed_with_quorum".into(), pages)]
}

impl Checker {
    /// The failures that the figures count, given each topic's keepers.
    pub fn failures(&self, keepers: impl Fn(u32) -> Vec<u32>) -> Vec<Failure> {
        let publishes = self.publishes.iter().filter(|it| !it.elsewhere);
        let publishes = publishes.map(|it| (&it.request, false));
        let all = publishes.chain(self.reads.iter().map(|it| (&it.request, true)));
        let counts = |it: &Request| {
            it.outcome != Outcome::Ok
                && self.plan.is_honest(it.node)
                && !self.is_excused(it.node, it, it.took())
        };
        let describe = |(it, is_read): (&Request, bool)| {
            let end = it.took().map_or(it.due() + PATIENCE, |micros| it.after(micros));
            let during_ms = it.due().as_millis() as u32..end.as_millis() as u32;
            Failure { is_read, during_ms, keepers: keepers(it.topic) }
        };
        all.filter(|it| counts(it.0)).map(describe).collect()
    }

    /// [`failed_with_quorum`], under the outages that it has been told of.
    pub fn failed_with_quorum(&self, keepers: impl Fn(u32) -> Vec<u32>) -> [(String, f64); 2] {
        let failures = self.failures(keepers);
        let needless = failures.iter().filter(|it| it.had_quorum(|node| self.outages(node)));
        failed_with_quorum(needless.map(|it| (it, 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_publish_can_spare_two_keepers_and_a_page_one() {
        let outage = Duration::from_secs(5)..Duration::from_secs(9);
        let had = |down: u32, during_ms: Range<u32>| {
            [false, true].map(|is_read| {
                let failure =
                    Failure { is_read, during_ms: during_ms.clone(), keepers: (0..5).collect() };
                failure.had_quorum(|node| (node < down).then_some(&outage).into_iter())
            })
        };
        assert_eq!([1, 2, 3].map(|it| had(it, 4000..6000)), [[true; 2], [true, false], [false; 2]]);
        assert_eq!([had(5, 0..4999), had(5, 9000..9100)], [[true; 2]; 2]);
    }
}
