//! What a process has used, from Linux's `/proc`.

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu_s: f64,
    pub rss_mb: f64,
    pub peak_rss_mb: f64,
}

impl Usage {
    /// `None` if the process has ended.
    pub fn of(pid: u32) -> Option<Self> {
        let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let (stat, status) = (read("stat")?, read("status")?);
        // After the command, which may hold spaces, `utime` and `stime` are fields 12 and 13.
        let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks: f64 = times.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
        let megabytes = |name| {
            let kib = status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(kib.trim_end_matches("kB").trim().parse::<f64>().ok()? * 1024.0 / 1e6)
        };
        let cpu_s = ticks / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { cpu_s, rss_mb: megabytes("VmRSS:")?, peak_rss_mb: megabytes("VmHWM:")? })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn memory_that_was_touched_counts_after_it_is_freed() {
        drop(std::hint::black_box(vec![1_u8; 200_000_000]));
        assert!(Usage::of(std::process::id()).unwrap().peak_rss_mb >= 190.0);
    }
}
