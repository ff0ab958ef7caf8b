//! Cores of their own for a cluster's adversaries. A real flood has its own machines, so it neither
//! takes the honest nodes' CPU nor lacks any.

use anyhow::{Result, ensure};
use rustix::process::getppid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Adversaries get one core in so many, unless they are told otherwise.
const SHARE: usize = 4;

#[derive(Clone, Copy)]
pub struct Cores(CpuSet);

impl Cores {
    /// Keeps this thread, and whatever it starts, off the last `count` of its cores. Returns those, if any.
    pub fn set_aside(count: Option<usize>) -> Result<Option<Self>> {
        let (mut kept, mut aside) = (sched_getaffinity(None)?, CpuSet::new());
        let all = members(&kept);
        let count = count.unwrap_or(all.len() / SHARE);
        ensure!(count < all.len(), "{count} cores for adversaries leave none of {}", all.len());
        for &core in &all[all.len() - count..] {
            kept.unset(core);
            aside.set(core);
        }
        sched_setaffinity(None, &kept)?;
        Ok((count > 0).then_some(Self(aside)))
    }

    /// Whatever `start` starts runs on these cores.
    pub(super) fn run<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let own = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.0)?;
        let started = start();
        sched_setaffinity(None, &own)?;
        started
    }

    /// Whether this process has no core in common with the one that started it.
    pub(super) fn are_our_own() -> Result<bool> {
        let theirs = sched_getaffinity(getppid())?;
        Ok(!members(&sched_getaffinity(None)?).into_iter().any(|core| theirs.is_set(core)))
    }
}

fn members(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_starts_on_the_cores_set_aside_shares_none_with_the_rest() {
        let own = || members(&sched_getaffinity(None).unwrap());
        let all = own();
        assert!(Cores::set_aside(Some(all.len())).is_err());
        assert!(Cores::set_aside(Some(0)).unwrap().is_none());
        let aside = Cores::set_aside(Some(all.len() / 2)).unwrap();
        let started = aside.map(|it| it.run(|| Ok(std::thread::spawn(own))).unwrap());
        let theirs = started.map(|it| it.join().unwrap()).unwrap_or_default();
        assert_eq!((theirs.len(), [own(), theirs].concat()), (all.len() / 2, all));
    }
}
