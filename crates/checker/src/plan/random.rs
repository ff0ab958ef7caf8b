//! The distributions of a workload.

use fastrand::Rng;

use crate::workload::{PayloadBytes, SubscriberNodes};

/// The 99th percentile of the standard normal distribution.
const Z_99: f64 = 2.326_347_874;

/// A weighted choice among numbered items.
pub struct Weighted {
    cumulative: Vec<f64>,
}

impl Weighted {
    /// Zipf's law over `ranks`, which count from zero.
    pub fn zipf(ranks: impl Iterator<Item = u32>, skew: f64) -> Self {
        let add = |sum: &mut f64, rank: u32| {
            *sum += f64::from(rank + 1).powf(-skew);
            Some(*sum)
        };
        Self { cumulative: ranks.scan(0.0, add).collect() }
    }

    pub fn total(&self) -> f64 {
        self.cumulative.last().copied().unwrap_or(0.0)
    }

    pub fn shares(&self) -> impl Iterator<Item = f64> {
        let before = [&0.0].into_iter().chain(&self.cumulative);
        self.cumulative.iter().zip(before).map(|(sum, before)| (sum - before) / self.total())
    }

    pub fn pick(&self, rng: &mut Rng) -> u32 {
        let point = rng.f64() * self.total();
        self.cumulative.partition_point(|&sum| sum < point) as u32
    }

    /// `count` items, in order. A pick that is taken passes to the next that is free.
    pub fn pick_distinct(&self, count: usize, rng: &mut Rng) -> impl Iterator<Item = u32> {
        let mut picks: Vec<_> = (0..count).map(|_| self.pick(rng)).collect();
        picks.sort_unstable();
        let highest = (self.cumulative.len() - count) as u32..;
        picks.into_iter().zip(highest).scan(0, |free, (pick, highest)| {
            let item = pick.clamp(*free, highest);
            *free = item + 1;
            Some(item)
        })
    }
}

/// Seconds until the next event of a Poisson process.
pub fn gap(rate: f64, rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln() / rate
}

/// Log-normal, cut at the largest size and at the smallest that can name itself.
pub fn payload_len(sizes: PayloadBytes, rng: &mut Rng) -> u32 {
    let mut len = f64::from(sizes.median);
    if sizes.p99 > sizes.median {
        let normal = (2.0 * gap(1.0, rng)).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
        len *= (f64::from(sizes.p99) / len).powf(normal / Z_99);
    }
    (len.round() as u32).clamp(crate::payload::MIN_LEN, sizes.max)
}

/// A power law of the topic's rank: `max` for the busiest topic, `median` for the middle one.
pub fn subscriber_count(counts: SubscriberNodes, rank: u32, topics: u32) -> u32 {
    if counts.max == 0 {
        return 0;
    }
    // A median of none is the largest number that rounds to zero.
    let (median, max) = (f64::from(counts.median).max(0.49), f64::from(counts.max));
    let exponent = (max / median).ln() / (f64::from(topics) / 2.0).max(2.0).ln();
    (max * f64::from(rank + 1).powf(-exponent)).round() as u32
}
