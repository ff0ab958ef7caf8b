//! What a whole machine spent, from Linux's `/proc`. That includes its kernel and its network.

use std::time::Instant;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Of the time of all its cores, that which its host took included.
    pub busy_percent: f64,
    /// What its host took.
    pub stolen_percent: f64,
    pub packets_per_s: f64,
}

pub struct Meter {
    since: Instant,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    ticks: f64,
    idle_ticks: f64,
    stolen_ticks: f64,
}

impl Meter {
    pub fn start() -> Self {
        Self { since: Instant::now(), totals: totals().unwrap_or_default() }
    }

    /// Takes the `packets` that the machine's nodes have sent since the start.
    pub fn read(&self, packets: f64) -> Load {
        let now = totals().unwrap_or_default();
        let percent = |ticks| 100.0 * ticks / (now.ticks - self.totals.ticks).max(1.0);
        Load {
            busy_percent: 100.0 - percent(now.idle_ticks - self.totals.idle_ticks),
            stolen_percent: percent(now.stolen_ticks - self.totals.stolen_ticks),
            packets_per_s: packets / self.since.elapsed().as_secs_f64(),
        }
    }
}

fn totals() -> Option<Totals> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    // user, nice, system, idle, iowait, irq, softirq, steal
    let fields = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
    let ticks: Vec<f64> = fields.collect::<Option<_>>()?;
    let idle_ticks = ticks.get(3)? + ticks.get(4)?;
    Some(Totals { ticks: ticks.iter().sum(), idle_ticks, stolen_ticks: *ticks.get(7)? })
}
