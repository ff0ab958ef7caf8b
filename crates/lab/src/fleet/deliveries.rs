//! Deliveries across machines: what was acknowledged on one had to arrive on the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::sample::{Keyed, Sample};
use checker::{Doubt, LooseEnds, Miss, Tally};

/// How the name begins of a run's file of missed deliveries, in a machine's folder.
pub const MISSED: &str = "missed-";
const MAX_LISTED: usize = 40;

#[derive(Default, Serialize, Deserialize)]
pub struct Deliveries {
    /// In order.
    unacknowledged: Sample<u32>,
    doubts: Sample<Doubt>,
}

impl Keyed for u32 {
    fn key(&self) -> u64 {
        (*self).into()
    }
}

impl Keyed for Doubt {
    fn key(&self) -> u64 {
        self.publish.key()
    }
}

impl From<LooseEnds> for Deliveries {
    fn from(LooseEnds { unacknowledged, doubts }: LooseEnds) -> Self {
        Self { unacknowledged: unacknowledged.into(), doubts: doubts.into() }
    }
}

impl Deliveries {
    pub fn fit(&mut self, bytes: usize) {
        self.unacknowledged.fit(bytes / 2);
        self.doubts.fit(bytes / 2);
    }
}

/// Adds the missed deliveries to `tally`, and some that never came to `notes`. Returns whether their
/// number is an estimate.
pub fn settle(
    parts: &BTreeMap<usize, Deliveries>,
    machines: usize,
    tally: &mut Tally,
    notes: &mut Vec<String>,
) -> bool {
    let (mut estimated, most_notes) = (false, notes.len() + MAX_LISTED);
    for Deliveries { doubts, .. } in parts.values() {
        for doubt @ &Doubt { publish, origin, subscriber, missed, miss } in &doubts.items {
            let Some(Deliveries { unacknowledged, .. }) = parts.get(&(origin as usize % machines))
            else {
                continue;
            };
            let thinness = doubts.thinness.max(unacknowledged.thinness);
            estimated |= thinness.weight() > 1;
            if thinness.keeps(doubt) && unacknowledged.items.binary_search(&publish).is_err() {
                let describe = || format!("publish {publish} from n{origin}, to n{subscriber}");
                if miss != Miss::Late && notes.len() < most_notes {
                    let machine = subscriber as usize % machines;
                    notes.push(format!(
                        "never came: {}; see {MISSED}* on machine {machine}",
                        describe()
                    ));
                }
                for _ in 0..u64::from(missed) * thinness.weight() {
                    tally.deliveries.add(None);
                    miss.report(&mut tally.violations, describe);
                }
            }
        }
    }
    estimated
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machine 1 misses 20,000 publishes of machine 0, where those that are `refused` failed.
    fn missed(bytes: usize, refused: impl Fn(&u32) -> bool) -> (u64, bool) {
        let miss = checker::Miss::Last;
        let doubt = |publish| Doubt { publish, origin: 0, subscriber: 1, missed: 1, miss };
        let origin =
            LooseEnds { unacknowledged: (0..20_000).filter(refused).collect(), doubts: vec![] };
        let other = LooseEnds { unacknowledged: vec![], doubts: (0..20_000).map(doubt).collect() };
        let mut parts = BTreeMap::from([(0, origin.into()), (1, other.into())]);
        parts.values_mut().for_each(|part: &mut Deliveries| part.fit(bytes));
        let mut tally = Tally::default();
        let estimated = settle(&parts, 2, &mut tally, &mut Vec::new());
        (tally.deliveries.count(), estimated)
    }

    #[test]
    fn thinned_lists_blame_no_refused_publish_and_estimate_the_rest() {
        assert_eq!(missed(1 << 20, |number| number % 2 == 0), (10_000, false));
        assert_eq!(missed(10_000, |_| true), (0, true));
        assert!((8000..12_000).contains(&missed(10_000, |number| number % 2 == 0).0));
    }
}
