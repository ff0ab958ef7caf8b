//! What a whole machine's cores did, from Linux's `/proc`. That includes its kernel and its network.

use std::fmt;
use std::fs::{read_dir, read_to_string};
use std::path::Path;
use std::time::Instant;

use serde::{Deserialize, Serialize};

/// A node's threads that read and write its files.
const DISK_THREADS: [&str; 5] = ["append", "save", "upkeep", "read", "survey"];

/// The first six are percent of the time of all cores, and add up to 100.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The honest nodes' own code.
    pub computing: f32,
    /// The kernel's work for them, which is mostly to send, receive and wake, and its interrupts.
    pub sending: f32,
    /// Their threads for the disk, and cores that were idle while one waited for it.
    pub disk: f32,
    /// All other processes, such as the driver, adversaries and a tunnel.
    pub others: f32,
    /// What its host took.
    pub stolen: f32,
    pub idle: f32,
    /// How long a node's thread waited for a core each time that it could run, on average.
    pub queued_ms: f32,
}

impl Load {
    pub fn busy(&self) -> f32 {
        100.0 - self.idle
    }

    pub fn mean(loads: impl Iterator<Item = Self> + Clone) -> Self {
        let count = loads.clone().count().max(1) as f32;
        let of = |part: fn(Self) -> f32| loads.clone().map(part).sum::<f32>() / count;
        Self {
            computing: of(|it| it.computing),
            sending: of(|it| it.sending),
            disk: of(|it| it.disk),
            others: of(|it| it.others),
            stolen: of(|it| it.stolen),
            idle: of(|it| it.idle),
            queued_ms: of(|it| it.queued_ms),
        }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { computing, sending, disk, others, stolen, idle, queued_ms } = self;
        write!(
            f,
            "{computing:.0}% computing, {sending:.0}% sending, {disk:.0}% disk, {others:.0}% others, \
             {stolen:.0}% stolen, {idle:.0}% idle; {queued_ms:.1} ms in the queue for a core"
        )
    }
}

/// The totals at one moment, in clock ticks.
pub struct Meter {
    pub since: Instant,
    cores: Cores,
    nodes: Nodes,
}

#[derive(Clone, Copy, Default)]
pub struct Cores {
    all: f64,
    idle: f64,
    awaiting_disk: f64,
    interrupts: f64,
    stolen: f64,
}

#[derive(Default)]
struct Nodes {
    user: f64,
    system: f64,
    disk: f64,
    queued_ns: f64,
    turns: f64,
}

impl Meter {
    /// `pids` are the honest nodes' processes.
    pub fn start(pids: impl IntoIterator<Item = u32>) -> Self {
        let (since, cores, mut nodes) = (Instant::now(), Cores::now(), Nodes::default());
        // One that has ended is a failure, which the run reports.
        pids.into_iter().for_each(|pid| _ = nodes.add(pid));
        Self { since, cores, nodes }
    }

    /// The load since the last call, or the start.
    pub fn lap(&mut self, pids: impl IntoIterator<Item = u32>) -> Load {
        let then = std::mem::replace(self, Self::start(pids));
        let ticks = (self.cores.all - then.cores.all).max(1.0);
        let percent = |of: fn(&Self) -> f64| (100.0 * (of(self) - of(&then)) / ticks) as f32;
        let turns = (self.nodes.turns - then.nodes.turns).max(1.0);
        let computing = percent(|it| it.nodes.user);
        let sending = percent(|it| it.nodes.system + it.cores.interrupts);
        let disk = percent(|it| it.nodes.disk + it.cores.awaiting_disk);
        let (stolen, idle) = (percent(|it| it.cores.stolen), percent(|it| it.cores.idle));
        let others = 100.0 - computing - sending - disk - stolen - idle;
        let queued_ms = ((self.nodes.queued_ns - then.nodes.queued_ns) / turns / 1e6) as f32;
        Load { computing, sending, disk, others, stolen, idle, queued_ms }
    }
}

impl Cores {
    /// All zero where there is no `/proc`.
    pub fn now() -> Self {
        let stat = read_to_string("/proc/stat").unwrap_or_default();
        let Some(ticks) = numbers(stat.split_whitespace().skip(1)) else { return Self::default() };
        let [_user, _nice, _system, idle, awaiting_disk, hard, soft, stolen] = ticks;
        Self { all: ticks.iter().sum(), idle, awaiting_disk, interrupts: hard + soft, stolen }
    }

    pub fn busy_percent_since(self, then: Self) -> f64 {
        100.0 - 100.0 * (self.idle - then.idle) / (self.all - then.all).max(1.0)
    }
}

impl Nodes {
    fn add(&mut self, pid: u32) -> Option<()> {
        let process = Path::new("/proc").join(pid.to_string());
        // These include the threads that have ended.
        let (_, [user, system]) = times(&process)?;
        (self.user, self.system) = (self.user + user, self.system + system);
        for thread in read_dir(process.join("task")).ok()?.flatten().map(|it| it.path()) {
            let Some((name, [user, system])) = times(&thread) else { continue };
            if DISK_THREADS.contains(&name.as_str()) {
                (self.user, self.system) = (self.user - user, self.system - system);
                self.disk += user + system;
            }
            let waits = read_to_string(thread.join("schedstat")).unwrap_or_default();
            let [_ran, queued, turns] = numbers(waits.split_whitespace()).unwrap_or_default();
            (self.queued_ns, self.turns) = (self.queued_ns + queued, self.turns + turns);
        }
        Some(())
    }
}

/// A process's or a thread's name, and its user and system time.
fn times(task: &Path) -> Option<(String, [f64; 2])> {
    let stat = read_to_string(task.join("stat")).ok()?;
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
    Some((name.to_owned(), numbers(rest.split(' ').skip(11))?))
}

fn numbers<'a, const N: usize>(fields: impl Iterator<Item = &'a str>) -> Option<[f64; N]> {
    let numbers: Vec<_> = fields.take(N).map_while(|it| it.parse().ok()).collect();
    numbers.try_into().ok()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_work_of_a_thread_for_the_disk_is_not_computing() {
        let own = [std::process::id()];
        let mut meter = Meter::start(own);
        let ((done, is_done), (end, has_ended)) = (channel(), channel::<()>());
        let work = move || {
            while times(Path::new("/proc/thread-self")).unwrap().1.iter().sum::<f64>() < 20.0 {}
            done.send(()).unwrap();
            _ = has_ended.recv();
        };
        std::thread::Builder::new().name("append".into()).spawn(work).unwrap();
        is_done.recv_timeout(Duration::from_secs(60)).unwrap();
        let load = meter.lap(own);
        drop(end);
        assert!(meter.nodes.disk >= 20.0 && load.disk > 0.0, "{load}");
    }
}
