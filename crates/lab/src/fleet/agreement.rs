//! Promise 3 across machines. Each notes how far its nodes' checkpoints have got, at a heal and
//! 10 s later, and the merge sets the two ends of each link against each other.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::bench::observer::Observer;
use crate::sample::{Keyed, Sample};
use checker::{AGREE_WITHIN, Violation, Violations};

/// One end of a link, and the sum of its checkpoint's totals, which only grows.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    /// The holder's place among its machine's nodes.
    place: usize,
    peer: usize,
    at_heal: u64,
    /// By 10 s later.
    growth: i64,
    #[serde(skip)]
    holder: usize,
}

impl Keyed for End {
    fn key(&self) -> u64 {
        (self.holder.min(self.peer) as u64) << 32 | self.holder.max(self.peer) as u64
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Agreement(Sample<End>);

/// Holder, peer and height.
type Heights = Vec<(usize, usize, u64)>;

impl Agreement {
    /// Also describes the nodes that did not answer.
    pub async fn observe(
        observer: &Observer,
        nodes: impl Iterator<Item = usize> + Clone,
        machines: usize,
        heal: Instant,
    ) -> (Self, Vec<String>) {
        let mut failures = Vec::new();
        let mut read = async |at: Instant| {
            tokio::time::sleep_until(at.into()).await;
            failures.extend(observer.audit(nodes.clone()).await);
            observer.heights()
        };
        let (at_heal, later) = (read(heal).await, read(heal + AGREE_WITHIN).await);
        (Self::new(at_heal, later, machines), failures)
    }

    pub fn new(at_heal: Heights, later: Heights, machines: usize) -> Self {
        let mut ends = BTreeMap::<_, [u64; 2]>::new();
        for (when, heights) in [at_heal, later].into_iter().enumerate() {
            heights.into_iter().for_each(|(a, b, at)| ends.entry((a, b)).or_default()[when] = at);
        }
        let end = |((holder, peer), [at_heal, later]): (_, [u64; 2])| {
            let growth = later.wrapping_sub(at_heal).cast_signed();
            End { place: holder / machines, peer, at_heal, growth, holder }
        };
        Self(Vec::from_iter(ends.into_iter().map(end)).into())
    }

    pub fn fit(&mut self, bytes: usize) {
        self.0.fit(bytes);
    }
}

/// Checks the ends whose peer's machine has a part. Returns how many it could compare, and about
/// how many more were thinned out.
pub fn check(
    parts: &BTreeMap<usize, Agreement>,
    machines: usize,
    violations: &mut Violations,
) -> (u64, u64) {
    let mut ends = BTreeMap::new();
    for (machine, Agreement(sample)) in parts {
        for &end in &sample.items {
            let holder = end.place * machines + machine;
            ends.insert((holder, end.peer), End { holder, ..end });
        }
    }
    let (mut compared, mut skipped) = (0, 0);
    for (&(a, b), end) in ends.iter().filter(|(_, end)| end.at_heal > 0) {
        let Some(other) = parts.get(&(b % machines)) else { continue };
        let thinness = other.0.thinness.max(parts[&(a % machines)].0.thinness);
        if !thinness.keeps(end) {
            continue;
        }
        (compared, skipped) = (compared + 1, skipped + thinness.weight() - 1);
        let later = ends.get(&(b, a)).map_or(0, |it| it.at_heal.wrapping_add_signed(it.growth));
        if later < end.at_heal {
            let describe = || format!("n{b} is behind n{a} 10 s after the heal");
            violations.add(Violation::Disagreement, describe);
        }
    }
    (compared, skipped)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_must_reach_what_the_other_held_at_the_heal() {
        let check = |own: u64, other: Heights| {
            let mut violations = Violations::default();
            let first = Agreement::new(vec![(0, 1, 5), (0, 2, 5)], vec![(0, 1, own)], 3);
            let parts = BTreeMap::from([(0, first), (1, Agreement::new(vec![], other, 3))]);
            assert_eq!(check(&parts, 3, &mut violations), (1, 0));
            violations.kinds()
        };
        assert_eq!(check(9, vec![(1, 0, 5)]), []);
        assert_eq!(check(5, vec![(1, 0, 4)]), [Violation::Disagreement]);
        assert_eq!(check(5, vec![]), [Violation::Disagreement]);
    }

    #[test]
    fn two_ends_that_agree_are_thinned_out_together() {
        let part = |machine: usize, bytes| {
            let pairs = (0..40).flat_map(|a| (0..200).map(move |b| (2 * a, 2 * b + 1)));
            let ends = pairs.map(|(a, b)| if machine == 0 { (a, b, 7) } else { (b, a, 7) });
            let mut part = Agreement::new(ends.clone().collect(), ends.collect(), 2);
            part.fit(bytes);
            (machine, part)
        };
        let mut violations = Violations::default();
        let (compared, skipped) =
            check(&[part(0, 4000), part(1, 15_000)].into(), 2, &mut violations);
        assert!(compared > 500 && (14_000..18_000).contains(&(compared + skipped)));
        assert_eq!(violations.kinds(), []);
    }
}
