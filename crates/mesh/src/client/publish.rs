//! Gathers publishes into bundles.
//!
//! Those that come before the next wake, and have the same keepers, go as one errand. The wake is
//! asked for at once, so none waits for company.

use std::time::Duration;

use base::{Instant, Map, Record};
use ledger::Lane;
use membership::Directory;

use crate::api::{Call, DEADLINE};
use crate::transfer::Net;
use crate::wire::bundle::{Bundle, Filling};
use crate::wire::frame::Work;

/// Once so many bytes of a burst have left, each further bundle may be twice the last.
const SLOW_START: usize = 2 << 10;
/// The time whose acknowledged bytes a bundle may hold, and how many such the rate is counted over.
const MOMENT: Duration = Duration::from_millis(2);
const MOMENTS: u32 = 32;

/// A bundle, with one call for each record.
pub struct Publish {
    pub calls: Vec<Call>,
    pub bundle: Bundle,
    pub lane: Lane,
    pub deadline: Instant,
}

#[derive(Default)]
pub struct Bundler {
    /// By group, and whether they are hot: hot work is shed first, and must not take others with it.
    /// And by the seconds that they have waited, since a bundle has the least of its records' time.
    gathered: Map<(u64, bool, u64), Gathered>,
    portion: Portion,
}

/// Publishes for one group that have not left yet.
struct Gathered {
    calls: Vec<Call>,
    records: Filling,
    lane: Lane,
    deadline: Instant,
    /// The billed bytes that have left for this group since the last wake.
    gone: usize,
}

impl Gathered {
    fn finish(self) -> Publish {
        Publish {
            calls: self.calls,
            bundle: self.records.finish(),
            lane: self.lane,
            deadline: self.deadline,
        }
    }
}

impl Bundler {
    /// Returns the bundle that `record` did not fit into, which is to leave now. If it `fills`, a bundle takes all that it can.
    pub fn add(
        &mut self,
        net: &Net,
        (call, record): (Call, Record),
        (lane, deadline): (Lane, Instant),
        fills: bool,
    ) -> Option<Publish> {
        let waited = (net.now + DEADLINE - deadline).as_secs();
        let group = (group_of(net.directory, &record), lane == Lane::Hot, waited);
        let begin = |record, gone| Gathered {
            calls: vec![call],
            records: Filling::new(record),
            lane,
            deadline,
            gone,
        };
        let Some(gathered) = self.gathered.get_mut(&group) else {
            self.gathered.insert(group, begin(record, 0));
            return None;
        };
        // A large burst fills its bundles before anything is acknowledged.
        let most = self.portion.billed_bytes().max(gathered.gone.saturating_sub(SLOW_START));
        let Err(record) = gathered.records.add(record, if fills { usize::MAX } else { most })
        else {
            gathered.calls.push(call);
            gathered.deadline = gathered.deadline.min(deadline);
            return None;
        };
        let gone = gathered.gone + gathered.records.billed_bytes();
        Some(std::mem::replace(gathered, begin(record, gone)).finish())
    }

    pub fn is_empty(&self) -> bool {
        self.gathered.is_empty()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Publish> + use<> {
        std::mem::take(&mut self.gathered).into_values().map(Gathered::finish)
    }

    pub fn on_acknowledged(&mut self, now: Instant, bundle: &Bundle) {
        self.portion.on_acknowledged(now, bundle.billed_bytes());
    }
}

/// Names a record's group by where its span starts.
fn group_of(directory: &Directory, record: &Record) -> u64 {
    directory.group(record.topic().prefix()).span.first
}

/// Whether a new store has split the group that `work` was bundled for.
pub fn is_scattered(directory: &Directory, work: &Work) -> bool {
    let Work::Store(bundle) = work else { return false };
    bundle.windows(2).any(|pair| group_of(directory, &pair[0]) != group_of(directory, &pair[1]))
}

/// A keeper serves a bundle whole, while others wait. So a bundle holds no more than this node gets
/// acknowledged in a moment: a full one where keepers are fast, and one record where a flood outruns them.
#[derive(Default)]
struct Portion {
    /// Bytes acknowledged in the period that `ends` next, and in the one before it.
    current: usize,
    previous: usize,
    ends: Instant,
}

impl Portion {
    fn on_acknowledged(&mut self, now: Instant, billed_bytes: usize) {
        if now >= self.ends {
            (self.previous, self.current) = (self.current, 0);
            self.ends = now + MOMENT * MOMENTS;
        }
        self.current += billed_bytes;
    }

    fn billed_bytes(&self) -> usize {
        self.current.max(self.previous) / MOMENTS as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_holds_what_is_acknowledged_in_two_milliseconds() {
        let (mut portion, mut now) = (Portion::default(), Instant(0));
        for per_s in [100_000, 250] {
            for _ in 0..per_s {
                now = now + Duration::from_secs(1) / per_s;
                portion.on_acknowledged(now, 1024);
            }
            assert_eq!(portion.billed_bytes() / 1024, per_s as usize / 500);
        }
    }
}
