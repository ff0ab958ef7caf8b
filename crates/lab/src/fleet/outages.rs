//! Machines that were broken during a run, and which of the others' failures that explains.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use checker::{Failure, failed_with_quorum};

use crate::sample::{Keyed, Sample};

/// A machine that was down, cut off or not yet ready.
#[derive(Clone, Debug)]
pub struct Outage {
    pub machine: usize,
    /// From the start of the traffic.
    pub during: Range<Duration>,
}

impl FromStr for Outage {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (machine, times) = text.split_once(':')?;
            let seconds = |it: &str| Duration::try_from_secs_f64(it.parse().ok()?).ok();
            let (from, to) = times.split_once('-')?;
            let during = Some(seconds(from)?..seconds(to)?).filter(|it| !it.is_empty())?;
            Some(Self { machine: machine.parse().ok()?, during })
        };
        parse().context("it must be a machine and its seconds, as in 4:5-20")
    }
}

impl Keyed for Failure {
    fn key(&self) -> u64 {
        u64::from(self.during_ms.start) << 32 | u64::from(self.keepers[0])
    }
}

/// The report's figures on the failures whose group had a quorum.
pub fn needless(
    failures: &[Sample<Failure>],
    outages: &[Outage],
    machines: usize,
) -> [(String, f64); 2] {
    let outages_of = |node: u32| {
        outages.iter().filter(move |it| it.machine == node as usize % machines).map(|it| &it.during)
    };
    let all = failures.iter().flat_map(|it| it.items.iter().map(|one| (one, it.thinness.weight())));
    failed_with_quorum(all.filter(|it| it.0.had_quorum(outages_of)))
}
