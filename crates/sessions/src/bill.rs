//! The bytes that the node sent and received on each day, which is what its operator pays for.
//!
//! It samples totals that the links and the connections keep anyway, and saves their growth.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use base::{Instant, Now, Stamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// In the data folder. A backup has it beside the config.
pub const FILE: &str = "bill.json";
/// A crash forgets about this much.
pub const SAVE_INTERVAL: Duration = Duration::from_secs(300);
const DAY: Duration = Duration::from_secs(86_400);
/// Enough to compare a month with the same one of last year.
const KEPT_DAYS: usize = 400;
/// So many are shown one by one.
const SHOWN_DAYS: u32 = 62;
/// The projection has the rate of today and the days before it, so that a weekend counts once.
const RATE_DAYS: u32 = 7;
/// A shorter run is mostly a start, and projects nothing.
const LEAST_RUN: Duration = Duration::from_secs(3600);
/// Of IPv4 and UDP.
const DATAGRAM_HEADERS: u64 = 28;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Bytes {
    given_to_nodes: u64,
    given_to_users: u64,
    taken_from_nodes: u64,
    taken_from_users: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Day {
    #[serde(flatten)]
    bytes: Bytes,
    /// How long the node ran.
    ran_ms: u64,
}

/// By their dates in UTC, such as `2027-01-31`.
type Days = BTreeMap<String, Day>;

#[derive(Debug, PartialEq, Serialize)]
pub struct Month {
    month: String,
    so_far: Bytes,
    /// At the month's end, if the node runs until then as it has lately.
    projected: Option<Bytes>,
}

pub struct Bill {
    /// `None` for a node that saves nothing.
    path: Option<PathBuf>,
    state: Mutex<State>,
}

struct State {
    days: Days,
    /// The totals at the last sample, and when that was.
    sampled: (Bytes, Instant),
}

impl Bytes {
    /// Since the start. `links` has the shell's counters.
    pub fn counted(links: &BTreeMap<String, u64>) -> Self {
        let count = |name: &str| links.get(name).copied().unwrap_or_default();
        Self {
            given_to_nodes: count("wire_bytes_sent") + DATAGRAM_HEADERS * count("packets_sent"),
            given_to_users: meter::sent(),
            taken_from_nodes: count("wire_bytes_received"),
            taken_from_users: meter::received(),
        }
    }

    fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            given_to_nodes: combine(self.given_to_nodes, other.given_to_nodes),
            given_to_users: combine(self.given_to_users, other.given_to_users),
            taken_from_nodes: combine(self.taken_from_nodes, other.taken_from_nodes),
            taken_from_users: combine(self.taken_from_users, other.taken_from_users),
        }
    }
}

impl Day {
    fn and(self, other: &Self) -> Self {
        let bytes = self.bytes.zip(other.bytes, u64::saturating_add);
        Self { bytes, ran_ms: self.ran_ms.saturating_add(other.ran_ms) }
    }
}

impl Bill {
    /// It counts from the totals `so_far`. A file that cannot be used is put aside, and stops no node.
    pub fn open(path: Option<PathBuf>, now: Instant, so_far: Bytes) -> Self {
        let read = |path: &PathBuf| -> anyhow::Result<Days> {
            let saved = durable::read_if_there(path)?;
            Ok(saved.map(|it| serde_json::from_slice(&it)).transpose()?.unwrap_or_default())
        };
        let days = path.as_ref().map_or_else(Days::new, |path| {
            read(path).unwrap_or_else(|error| {
                let aside = path.with_extension("damaged");
                tracing::warn!(%error, ?aside, "the bill cannot be read, and begins anew");
                _ = std::fs::rename(path, aside);
                Days::new()
            })
        });
        Self { path, state: Mutex::new(State { days, sampled: (so_far, now) }) }
    }

    /// Takes in the days of a backup's file that this bill lacks, or has less of.
    pub fn restore(&self, path: &Path) {
        let saved = durable::read_if_there(path).ok().flatten();
        let saved: Days = saved.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default();
        let days = &mut self.state.lock().days;
        for (date, day) in saved {
            if days.get(&date).is_none_or(|own| own.ran_ms < day.ran_ms) {
                days.insert(date, day);
            }
        }
    }

    /// Adds to today what the totals have gained since the last sample.
    pub fn sample(&self, read: impl FnOnce() -> (Now, Bytes)) {
        // Read under the lock, so that no sample is older than the one before it.
        let State { days, sampled } = &mut *self.state.lock();
        let (now, totals) = read();
        let (before, then) = std::mem::replace(sampled, (totals, now.instant));
        let ran_ms = (now.instant - then).as_millis() as u64;
        let today = days.entry(date(since_epoch(now.wall))).or_default();
        *today = today.and(&Day { bytes: totals.zip(before, u64::saturating_sub), ran_ms });
        while days.len() > KEPT_DAYS {
            days.pop_first();
        }
    }

    pub fn save(&self) {
        let Some(path) = &self.path else { return };
        let text = serde_json::to_vec(&self.state.lock().days).expect("dates and numbers");
        if let Err(error) = durable::write_private(path, &text) {
            tracing::warn!(%error, ?path, "cannot save the bill");
        }
    }

    /// The latest days on which the node ran.
    pub fn days(&self, now: Stamp) -> Days {
        let dates = last_days(since_epoch(now), SHOWN_DAYS);
        self.state.lock().days.range(dates).map(|(date, day)| (date.clone(), *day)).collect()
    }

    pub fn month(&self, now: Stamp) -> Month {
        let (now, days) = (since_epoch(now), &self.state.lock().days);
        let sum = |dates| days.range(dates).fold(Day::default(), |sum, (_, day)| sum.and(day));
        let month = date(now)[..7].to_owned();
        let so_far = sum(format!("{month}-01")..=format!("{month}-31")).bytes;
        let days_left = (1..=31).take_while(|&it| date(now + it * DAY).starts_with(&month)).count();
        let left_s = (days_left as u64 + 1) * DAY.as_secs() - now.as_secs() % DAY.as_secs();
        let Day { bytes: lately, ran_ms } = sum(last_days(now, RATE_DAYS));
        let to_come = |bytes: u64| (bytes as f64 * left_s as f64 * 1e3 / ran_ms as f64) as u64;
        let projected = (Duration::from_millis(ran_ms) >= LEAST_RUN)
            .then(|| so_far.zip(lately, |so_far, lately| so_far.saturating_add(to_come(lately))));
        Month { month, so_far, projected }
    }
}

fn since_epoch(time: Stamp) -> Duration {
    Duration::from_micros(time.0)
}

fn date(since_epoch: Duration) -> String {
    /// The format ends with the year 9999.
    const LAST: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since_epoch.min(LAST)).to_string()[..10].into()
}

/// Today is the last of them.
fn last_days(now: Duration, count: u32) -> std::ops::RangeInclusive<String> {
    date(now.saturating_sub((count - 1) * DAY))..=date(now)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn at(time: &str) -> Stamp {
        let time = humantime::parse_rfc3339_weak(time).unwrap();
        Stamp(time.duration_since(UNIX_EPOCH).unwrap().as_micros() as u64)
    }

    fn given(given_to_users: u64) -> Bytes {
        Bytes { given_to_users, ..Bytes::default() }
    }

    /// A run that begins at `from`, gives so much in each hour, and is sampled within each.
    fn run(path: &std::path::Path, from: &str, hours: u32, hourly: u64) -> Bill {
        let bill = Bill::open(Some(path.into()), Instant(0), given(0));
        for hour in 1..=hours {
            let wall = Stamp(at(from).0 + (hour * HOUR).as_micros() as u64 - 1);
            let now = Now { instant: Instant(0) + hour * HOUR, wall };
            bill.sample(|| (now, given(u64::from(hour) * hourly)));
        }
        bill.save();
        bill
    }

    #[test]
    fn a_month_adds_up_its_runs_and_projects_the_rate_at_which_the_node_lately_ran() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        run(&path, "2028-01-31 00:00:00", 48, 1000);
        let bill = run(&path, "2028-02-19 00:00:00", 12, 10);
        // It is a leap year, so ten days and a half are left.
        let projected = Some(given(24_120 + 10 * (10 * 24 + 12)));
        let february = Month { month: "2028-02".into(), so_far: given(24_120), projected };
        assert_eq!(bill.month(at("2028-02-19 12:00:00")), february);
        let days = bill.days(at("2028-02-19 12:00:00")).into_keys();
        assert_eq!(Vec::from_iter(days), ["2028-01-31", "2028-02-01", "2028-02-19"]);
        let march = Month { month: "2028-03".into(), so_far: given(0), projected: None };
        assert_eq!(bill.month(at("2028-03-01 00:00:00")), march);
    }

    #[test]
    fn a_wrong_clock_erases_no_day_and_old_days_are_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        run(&path, "2027-01-01 00:00:00", 24 * 500, 1);
        run(&path, "1970-01-01 00:00:00", 1, 1);
        let bill = run(&path, "2099-01-01 00:00:00", 1, 1);
        assert_eq!(bill.state.lock().days.len(), KEPT_DAYS);
        assert_eq!(bill.month(at("2028-04-30 00:00:00")).so_far, given(30 * 24));
        assert!(bill.month(Stamp(u64::MAX)).projected.is_none());
    }

    #[test]
    fn a_damaged_file_is_kept_aside() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        std::fs::write(&path, "{").unwrap();
        let bill = run(&path, "2027-01-01 00:00:00", 1, 7);
        assert_eq!(bill.month(at("2027-01-01 01:00:00")).so_far, given(7));
        assert_eq!(std::fs::read(folder.path().join("bill.damaged")).unwrap(), b"{");
    }
}
