//! How busy the machine's cores are, from Linux's `/proc/stat`.
//!
//! A node's own waits do not show that. The kernel runs a light process at once, even on a machine
//! that its many neighbours have nearly filled.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use base::Instant;
use rustix::thread::{CpuSet, sched_getaffinity};

/// A reading costs about as much as a packet.
const READ_EVERY: Duration = Duration::from_secs(2);

/// The cores that this process may run on.
pub struct Cores {
    ours: CpuSet,
    /// Whether this process has a low priority. If not, work that has one is not in its way.
    is_nice: bool,
    last: (Instant, Ticks),
    load: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    busy: u64,
    all: u64,
}

impl Cores {
    pub fn new(now: Instant) -> Self {
        let ours = sched_getaffinity(None).unwrap_or_default();
        let is_nice = rustix::process::getpriority_process(None).is_ok_and(|it| it > 0);
        let cores = Self { ours, is_nice, last: Default::default(), load: 0.0 };
        Self { last: (now, cores.read()), ..cores }
    }

    /// The share of their time that was lately busy, or taken by the host. Zero if it is unknown.
    pub fn load(&mut self, now: Instant) -> f32 {
        let (at, before) = self.last;
        if now - at >= READ_EVERY {
            let ticks = self.read();
            let all = ticks.all.saturating_sub(before.all).max(1);
            self.load = ticks.busy.saturating_sub(before.busy) as f32 / all as f32;
            self.last = (now, ticks);
        }
        self.load
    }

    fn read(&self) -> Ticks {
        File::open("/proc/stat").map(|it| self.count(BufReader::new(it))).unwrap_or_default()
    }

    fn count(&self, stat: impl BufRead) -> Ticks {
        let lines = stat.lines().map_while(Result::ok).take_while(|it| it.starts_with("cpu"));
        let of_core = |line: String| {
            let (name, fields) = line.split_once(' ')?;
            let core = name.strip_prefix("cpu")?.parse().ok()?;
            let fields = fields.split(' ').take(8).map(|it| it.parse().ok());
            let fields: Vec<u64> = fields.collect::<Option<_>>()?;
            let [_user, nice, _system, idle, iowait, ..] = fields[..] else { return None };
            let (all, free) = (fields.iter().sum(), idle + iowait);
            let busy = all - free - if self.is_nice { 0 } else { nice };
            (core < CpuSet::MAX_CPU && self.ours.is_set(core)).then_some(Ticks { busy, all })
        };
        let add = |a: Ticks, b: Ticks| Ticks { busy: a.busy + b.busy, all: a.all + b.all };
        lines.filter_map(of_core).fold(Ticks::default(), add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_cores_count_and_stolen_time_is_busy() {
        let stat = "cpu  999 9 9 9 9 9 9 9 0 0\ncpu0 900 0 0 0 0 0 0 0 0 0\n\
                    cpu1 10 20 5 40 3 1 2 19 7 0\ncpu70000 1 1 1 1 1 1 1 1\ncpu1 x\nintr 5\n";
        let mut ours = CpuSet::new();
        ours.set(1);
        for (is_nice, busy) in [(false, 37), (true, 57)] {
            let cores = Cores { ours, is_nice, ..Cores::new(Instant(0)) };
            assert_eq!(cores.count(stat.as_bytes()), Ticks { busy, all: 100 });
        }
    }

    #[test]
    fn this_machines_cores_can_be_read() {
        let (_, Ticks { busy, all }) = Cores::new(Instant(0)).last;
        assert!(0 < busy && busy < all);
    }
}
