//! The work that this node lately gave and took, so that the console's chart is there on opening.
//!
//! It is the growth of the links' checkpoints, sampled. The core keeps no history for it.

use std::collections::VecDeque;
use std::time::Duration;

use base::NodeId;
use foldhash::HashMap;
use ledger::Work;
use serde::Serialize;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Seconds in a bucket, and buckets kept: ten minutes, an hour and a day.
const SCALES: [(u64, usize); 3] = [(SAMPLE_INTERVAL.as_secs(), 60), (60, 60), (1200, 72)];

#[derive(Serialize)]
pub struct Activity {
    series: [Series; SCALES.len()],
    /// Each link's totals at the last sample. `None` before the first.
    #[serde(skip)]
    totals: Option<HashMap<NodeId, Work>>,
}

#[derive(Serialize)]
struct Series {
    step_s: u64,
    capacity: usize,
    /// Oldest first.
    buckets: VecDeque<Bucket>,
}

#[derive(Serialize)]
struct Bucket {
    /// Seconds since the Unix epoch, and a multiple of the step.
    start_s: u64,
    #[serde(flatten)]
    work: Work,
}

impl Default for Activity {
    fn default() -> Self {
        let series = |(step_s, capacity)| Series { step_s, capacity, buckets: VecDeque::new() };
        Self { series: SCALES.map(series), totals: None }
    }
}

impl Activity {
    /// Counts what each link's totals have gained since the last sample.
    pub fn sample(&mut self, now_s: u64, totals: HashMap<NodeId, Work>) {
        // The first sample holds the work of earlier runs.
        let before = self.totals.as_ref().unwrap_or(&totals);
        let gained = totals.iter().fold(Work::default(), |sum, (peer, total)| {
            let before = before.get(peer).copied().unwrap_or_default();
            zip(sum, zip(*total, before, u64::saturating_sub), u64::saturating_add)
        });
        self.series.iter_mut().for_each(|series| series.add(now_s, gained));
        self.totals = Some(totals);
    }
}

impl Series {
    fn add(&mut self, now_s: u64, mut work: Work) {
        let start_s = now_s - now_s % self.step_s;
        // What was counted while the clock was ahead moves to the present.
        while let Some(ahead) = self.buckets.pop_back_if(|last| last.start_s > start_s) {
            work = zip(work, ahead.work, u64::saturating_add);
        }
        match self.buckets.back_mut() {
            Some(last) if last.start_s == start_s => {
                last.work = zip(last.work, work, u64::saturating_add);
            }
            _ => self.buckets.push_back(Bucket { start_s, work }),
        }
        if self.buckets.len() > self.capacity {
            self.buckets.pop_front();
        }
    }
}

fn zip(one: Work, other: Work, combine: fn(u64, u64) -> u64) -> Work {
    Work {
        gave: one.gave.zip(other.gave, combine),
        took: one.took.zip(other.took, combine),
        refused: combine(one.refused, other.refused),
    }
}

#[cfg(test)]
mod tests {
    use ledger::Price;

    use super::*;

    fn sample(activity: &mut Activity, now_s: u64, stored: &[(u8, u64)]) {
        let work = |store| Work { gave: Price { store, ..Price::default() }, ..Work::default() };
        let totals = stored.iter().map(|&(peer, units)| (NodeId([peer; 32]), work(units)));
        activity.sample(now_s, totals.collect());
    }

    fn stored(series: &Series) -> Vec<(u64, u64)> {
        series.buckets.iter().map(|bucket| (bucket.start_s, bucket.work.gave.store)).collect()
    }

    #[test]
    fn only_growth_counts_as_peers_come_and_go() {
        let mut activity = Activity::default();
        sample(&mut activity, 41, &[(1, 1000)]);
        sample(&mut activity, 51, &[(1, 1004), (2, 8)]);
        sample(&mut activity, 61, &[(2, 9)]);
        sample(&mut activity, 3671, &[(2, 10)]);
        sample(&mut activity, 69, &[(2, 11)]);
        assert_eq!(stored(&activity.series[0]), [(40, 0), (50, 12), (60, 3)]);
        assert_eq!(stored(&activity.series[1]), [(0, 12), (60, 3)]);
    }

    #[test]
    fn old_buckets_are_dropped() {
        let mut activity = Activity::default();
        (0..20_000).for_each(|tick| sample(&mut activity, 10 * tick, &[(1, tick)]));
        assert!(activity.series.iter().all(|series| series.buckets.len() == series.capacity));
        assert_eq!(stored(&activity.series[0]).last(), Some(&(199_990, 1)));
    }
}
