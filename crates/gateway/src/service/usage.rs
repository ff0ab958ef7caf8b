//! The bytes that each user has published and read lately, and their quotas.
//!
//! All of a node's users draw on the one allowance that the network gives its operator. Unless the
//! admin has set their quota, a user may go on only while they have used less than is left of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base::Stamp;
use bytesize::ByteSize;
use client::{Code, Refusal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const MONTH: u64 = 30;
/// The network spreads a month's reads out, so that a fifth is all there is for this many days.
const READ_DAYS: u64 = MONTH / 5;
/// Whatever others have used, a user may use this part of the allowance.
const LEAST_PART: u64 = 100;
const NONE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Publish,
    Read,
}

/// Bytes by [`Kind`].
pub type Amounts = [u64; 2];
/// By days since the Unix epoch.
pub type Days = BTreeMap<u64, Day>;

/// What was published and read at the node's cost, and then what was read at none. Files from before
/// the third was counted lack it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Day(u64, u64, #[serde(default)] u64);

/// Bytes in 30 days. What is left out is the node's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub publish: Option<u64>,
    pub read: Option<u64>,
}

/// What all users but the admin share.
#[derive(Default)]
pub struct Commons([Common; 2]);

struct Common {
    default_quota: AtomicU64,
    /// Both over the days that the network looks back.
    allowance: AtomicU64,
    used: AtomicU64,
}

impl Default for Common {
    fn default() -> Self {
        Self { default_quota: NONE.into(), allowance: NONE.into(), used: 0.into() }
    }
}

impl Commons {
    pub fn set_default_quota(&self, amounts: Amounts) {
        self.0.iter().zip(amounts).for_each(|(it, bytes)| it.default_quota.store(bytes, Relaxed));
    }

    /// What the node may publish and read in 30 days.
    pub fn set_allowance(&self, [publish, read]: Amounts) {
        let amounts = [publish, read / MONTH * READ_DAYS];
        self.0.iter().zip(amounts).for_each(|(it, bytes)| it.allowance.store(bytes, Relaxed));
    }
}

pub struct Usage {
    /// `None` for the admin, who is only counted.
    commons: Option<Arc<Commons>>,
    /// By [`Kind`], and then for reads that cost the node nothing.
    meters: [Meter; 3],
    days: Mutex<Days>,
}

#[derive(Default)]
struct Meter {
    quota: AtomicU64,
    /// Not yet entered under a day.
    fresh: AtomicU64,
    /// Entered in the last 30 days, and in those that the network looks back.
    month: AtomicU64,
    lately: AtomicU64,
}

impl Usage {
    pub fn new(commons: Option<Arc<Commons>>, quota: Quota, days: Days) -> Arc<Self> {
        let usage = Self { commons, meters: Default::default(), days: Mutex::new(days) };
        usage.set_quota(quota);
        Arc::new(usage)
    }

    pub fn set_quota(&self, Quota { publish, read }: Quota) {
        let quotas = [publish, read].map(|quota| quota.map_or(NONE, |it| it.min(NONE - 1)));
        self.meters.iter().zip(quotas).for_each(|(meter, it)| meter.quota.store(it, Relaxed));
    }

    pub fn add(&self, kind: Kind, bytes: usize) {
        self.meters[kind as usize].fresh.fetch_add(bytes as u64, Relaxed);
        if let Some(commons) = &self.commons {
            commons.0[kind as usize].used.fetch_add(bytes as u64, Relaxed);
        }
    }

    /// A live message counts whole in the quota of each of its `listeners`, and once in the allowance.
    pub fn add_shared(&self, bytes: usize, listeners: usize) {
        let part = bytes.div_ceil(listeners);
        self.add(Kind::Read, part);
        self.meters[2].fresh.fetch_add((bytes - part) as u64, Relaxed);
    }

    /// Gives back what a refused publish was charged.
    pub fn refund(&self, bytes: usize) {
        let (meter, mut days) = (&self.meters[Kind::Publish as usize], self.days.lock());
        let less = |total: &AtomicU64, bytes: u64| {
            total.update(Relaxed, Relaxed, |it| it.saturating_sub(bytes)).min(bytes)
        };
        let entered = bytes as u64 - less(&meter.fresh, bytes as u64);
        if let Some(Day(published, ..)) = days.values_mut().next_back() {
            *published = published.saturating_sub(entered);
        }
        less(&meter.month, entered);
        less(&meter.lately, entered);
        self.commons
            .iter()
            .for_each(|it| _ = less(&it.0[Kind::Publish as usize].used, bytes as u64));
    }

    /// In the last 30 days.
    pub fn used(&self) -> Amounts {
        let [published, read, shared] =
            self.meters.each_ref().map(|it| it.month.load(Relaxed) + it.fresh.load(Relaxed));
        [published, read + shared]
    }

    /// The most that may be used in 30 days, whatever the node's allowance. `None` for the admin.
    pub fn quota(&self) -> Option<Amounts> {
        let commons = self.commons.as_ref()?;
        Some([0, 1].map(|kind| match self.meters[kind].quota.load(Relaxed) {
            NONE => commons.0[kind].default_quota.load(Relaxed),
            quota => quota,
        }))
    }

    pub fn check(&self, kind: Kind) -> Result<(), Refusal> {
        let (Some(commons), Some(quota)) = (&self.commons, self.quota()) else { return Ok(()) };
        let (common, meter) = (&commons.0[kind as usize], &self.meters[kind as usize]);
        let allowance = common.allowance.load(Relaxed);
        let left = allowance.saturating_sub(common.used.load(Relaxed)).max(allowance / LEAST_PART);
        let lately = meter.lately.load(Relaxed) + meter.fresh.load(Relaxed);
        let used = self.used()[kind as usize];
        let limit = if used >= quota[kind as usize] {
            "their quota"
        } else if meter.quota.load(Relaxed) == NONE && lately >= left.max(1) {
            "their part of what the network allows this node"
        } else {
            return Ok(());
        };
        let verb = if kind == Kind::Publish { "published" } else { "read" };
        let used = ByteSize(used).display().si();
        let message = format!(
            "this user has {verb} {used} in 30 days, which is {limit}; \
             wait for older use to lapse, or ask the operator for more"
        );
        Err(Refusal::new(Code::OverQuota, message))
    }

    /// Enters fresh use under today, and lets old use lapse. Returns whether there was any fresh.
    ///
    /// A day is dropped only for a newer one, so a clock that is wrong for a moment forgets nothing.
    pub fn roll(&self, now: Stamp) -> bool {
        let (today, mut days) = (now.0 / (24 * 3600 * 1_000_000), self.days.lock());
        let fresh = self.meters.each_ref().map(|meter| meter.fresh.swap(0, Relaxed));
        if fresh != [0; 3] {
            let day = days.entry(today).or_default();
            *day = Day(day.0 + fresh[0], day.1 + fresh[1], day.2 + fresh[2]);
        }
        while days.len() > MONTH as usize + 1 {
            days.pop_first();
        }
        for (kind, span) in [MONTH, READ_DAYS, READ_DAYS].into_iter().enumerate() {
            let sum = |span| {
                days.range(today.saturating_sub(span)..)
                    .map(|(_, it)| [it.0, it.1, it.2][kind])
                    .sum()
            };
            self.meters[kind].month.store(sum(MONTH), Relaxed);
            let counted = self.meters[kind].lately.swap(sum(span), Relaxed) + fresh[kind];
            if let Some(common) = self.commons.as_ref().and_then(|it| it.0.get(kind)) {
                common.used.fetch_add(sum(span).wrapping_sub(counted), Relaxed);
            }
        }
        fresh != [0; 3]
    }

    pub fn days(&self) -> Days {
        self.days.lock().clone()
    }
}

/// A revoked user no longer narrows the others' parts.
impl Drop for Usage {
    fn drop(&mut self) {
        for (common, meter) in self.commons.iter().flat_map(|it| it.0.iter().zip(&self.meters)) {
            common.used.fetch_sub(meter.lately.load(Relaxed) + meter.fresh.load(Relaxed), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(number: u64) -> Stamp {
        Stamp((20_000 + number) * 24 * 3600 * 1_000_000)
    }

    fn gorge(usage: &Usage, kind: Kind) -> usize {
        (0..).take_while(|_| usage.check(kind).is_ok()).map(|_| usage.add(kind, 1)).count()
    }

    #[test]
    fn a_shared_message_counts_whole_in_each_quota_and_once_in_the_allowance() {
        let commons = Arc::new(Commons::default());
        let old = || serde_json::from_str(r#"{"20000": [1, 10]}"#).unwrap();
        let users = [(); 4].map(|()| Usage::new(Some(commons.clone()), Quota::default(), old()));
        for user in &users {
            user.add_shared(1000, users.len());
            user.roll(day(0));
            let saved = serde_json::to_string(&user.days()).unwrap();
            assert_eq!((user.used(), &*saved), ([1, 1010], r#"{"20000":[1,260,750]}"#));
        }
        assert_eq!(commons.0[Kind::Read as usize].used.load(Relaxed), 1040);
    }

    #[test]
    fn each_greedy_user_leaves_as_much_as_they_took_until_their_use_lapses() {
        let commons = Arc::new(Commons::default());
        commons.set_allowance([1600, 6000]);
        let user = |quota| Usage::new(Some(commons.clone()), quota, Days::new());
        let users = [(); 2].map(|()| user(Quota::default()));
        let round = |today| {
            users.iter().for_each(|user| _ = user.roll(day(today)));
            let taken =
                [Kind::Publish, Kind::Read].map(|kind| users.each_ref().map(|it| gorge(it, kind)));
            users.iter().for_each(|user| _ = user.roll(day(today)));
            taken
        };
        assert_eq!(round(0), [[800, 400], [600, 300]]);
        // The clock is ahead for a moment.
        users.iter().for_each(|user| _ = user.roll(day(40)));
        assert_eq!(round(6), [[0, 0], [0, 0]]);
        assert_eq!(round(7), [[0, 0], [600, 300]]);
        assert_eq!(round(31), [[800, 400], [600, 300]]);
        users[0].refund(200);
        assert_eq!(gorge(&users[0], Kind::Publish), 0);
        assert_eq!(gorge(&users[1], Kind::Publish), 100);
        assert_eq!(gorge(&user(Quota { publish: Some(5000), read: None }), Kind::Publish), 5000);
        drop(users);
        assert_eq!(commons.0.each_ref().map(|it| it.used.load(Relaxed)), [0, 0]);
    }
}
