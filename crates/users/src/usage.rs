//! The bytes that each user has published and read lately, and their quotas.
//!
//! All of a node's users draw on the one allowance that the network gives its operator. Unless the
//! admin has set their quota, a user may go on only while they have used less than is left of that,
//! in all and at [each place](super::focus). The node's own traffic is shared in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base::{COPIES, Stamp, Straits};
use bytesize::ByteSize;
use client::{Code, Refusal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::focus::{Focus, RingPosition, Rule, hour_of};

pub const MONTH: u64 = 30;
/// The network spreads a month's reads out, so that a fifth is all there is for this many days.
pub const READ_DAYS: u64 = MONTH / 5;
/// Whatever others have used, a user may use this part of the allowance.
const LEAST_PART: u64 = 100;
const NONE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Publish,
    Read,
}

/// Bytes by [`Kind`].
pub type Amounts = [u64; 2];
/// By days since the Unix epoch.
pub type Days = BTreeMap<u64, Day>;

/// After those of each [`Kind`], the meter of reads that cost the node nothing,
const SHARED: usize = 2;
/// and that of requests which store nothing new, and so cost only its own traffic.
const REQUESTS: usize = 3;
const METERS: usize = 4;

/// By meter. Files from before the last two were counted lack them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Day(u64, u64, #[serde(default)] u64, #[serde(default)] u64);

impl Day {
    fn add(&mut self, more: [u64; METERS]) {
        *self = Self(self.0 + more[0], self.1 + more[1], self.2 + more[2], self.3 + more[3]);
    }

    fn amounts(self) -> [u64; METERS] {
        [self.0, self.1, self.2, self.3]
    }
}

/// Bytes in 30 days. What is left out is the node's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub publish: Option<u64>,
    pub read: Option<u64>,
}

/// What all users but the admin share.
#[derive(Default)]
pub struct Commons {
    kinds: [Common; 2],
    /// The bytes of publishes that the node's own traffic budget has room for in all, and by now.
    sendable: Mutex<Option<(u64, u64)>>,
    /// What one store grants, and where all users together have used it.
    places: Mutex<(Vec<Rule>, Focus)>,
    straits: Mutex<Arc<Straits>>,
    /// The last time that this node's neighbours gave.
    confirmed: Mutex<Option<Stamp>>,
    /// Use lapses as if it were no later than this day, whatever the node's own clock says.
    latest_day: Mutex<Option<u64>>,
}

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
        self.kinds
            .iter()
            .zip(amounts)
            .for_each(|(it, bytes)| it.default_quota.store(bytes, Relaxed));
    }

    /// What was entered under a later day than `now` came from a wrong clock.
    pub fn confirm_time(&self, now: Stamp) {
        *self.confirmed.lock() = Some(now);
    }

    /// Lets use lapse no further than it would at `time`. Returns whether that is another day than before.
    pub fn limit_lapse(&self, time: Stamp) -> bool {
        let day = hour_of(time) / 24;
        self.latest_day.lock().replace(day) != Some(day)
    }

    /// For a node that starts, and has yet to hear whether any time has passed since it `saved` these.
    pub fn resume_from<'a>(&self, saved: impl Iterator<Item = &'a Days>) {
        *self.latest_day.lock() = saved.filter_map(|days| days.keys().next_back()).max().copied();
    }

    /// Adds up anew where these users' use has fallen, without what has lapsed.
    pub fn gather<'a>(&self, users: impl Iterator<Item = &'a Usage>) {
        let mut all = Focus::default();
        users.for_each(|user| all.join(&user.focus.lock()));
        self.places.lock().1 = all;
    }

    /// The node may send `budget` bytes in [`READ_DAYS`], and has `used` so many for any work.
    pub fn set_traffic(&self, ledger::Spent { budget, used }: ledger::Spent) {
        *self.sendable.lock() = Some((budget / COPIES as u64, used / COPIES as u64));
    }

    pub fn set_straits(&self, straits: Arc<Straits>) {
        *self.straits.lock() = straits;
    }

    /// Fewer than no `bytes` take some back. The core's next figure puts all right.
    fn on_sent(&self, bytes: i64) {
        if let Some((_, used)) = &mut *self.sendable.lock() {
            *used = used.saturating_add_signed(bytes);
        }
    }

    /// Whether a user who has `sent` so much must stop after so many `more` bytes.
    fn is_part_sent(&self, sent: u64, more: u64) -> bool {
        self.sendable
            .lock()
            .is_some_and(|(budget, used)| sent + more >= left_of(budget, used.saturating_add(more)))
    }

    /// What the node may publish and read in 30 days, of so many `stores`.
    pub fn set_allowance(&self, [publish, read]: Amounts, stores: u32) {
        let amounts = [publish, read / MONTH * READ_DAYS];
        self.places.lock().0 = Rule::all(stores, amounts);
        self.kinds.iter().zip(amounts).for_each(|(it, bytes)| it.allowance.store(bytes, Relaxed));
    }
}

pub struct Usage {
    /// `None` for the admin, who is only counted.
    commons: Option<Arc<Commons>>,
    meters: [Meter; METERS],
    /// What was entered as published in the last [`READ_DAYS`].
    sent: AtomicU64,
    days: Mutex<Days>,
    pub(super) focus: Mutex<Focus>,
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

impl Meter {
    fn lately(&self) -> u64 {
        self.lately.load(Relaxed) + self.fresh.load(Relaxed)
    }
}

impl Usage {
    pub fn new(commons: Option<Arc<Commons>>, quota: Quota, days: Days) -> Arc<Self> {
        let (meters, sent, focus) = Default::default();
        let usage = Self { commons, meters, sent, days: Mutex::new(days), focus };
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
            commons.kinds[kind as usize].used.fetch_add(bytes as u64, Relaxed);
            if kind == Kind::Publish {
                commons.on_sent(bytes as i64);
            }
        }
    }

    /// Counts a request that stores nothing new, as a publish of so many `bytes` would be sent.
    pub fn add_request(&self, bytes: usize) {
        self.meters[REQUESTS].fresh.fetch_add(bytes as u64, Relaxed);
        self.commons.iter().for_each(|commons| commons.on_sent(bytes as i64));
    }

    /// Whether the user may ask for a page or a stream. What they have published does not count.
    pub fn check_request(&self) -> Result<(), Refusal> {
        let has_no_quota = self.meters[Kind::Read as usize].quota.load(Relaxed) == NONE;
        let Some(commons) = self.commons.as_ref().filter(|_| has_no_quota) else { return Ok(()) };
        let is_within = !commons.is_part_sent(self.meters[REQUESTS].lately(), 0);
        is_within.then_some(()).ok_or_else(|| traffic_refusal("requests"))
    }

    /// Notes that `bytes` of what was added fell on the keepers of `place`, or if negative did not.
    pub fn add_at(&self, now: Stamp, kind: Kind, place: RingPosition, bytes: i64) {
        let Some(commons) = &self.commons else { return };
        let bytes = match kind {
            Kind::Publish => {
                (bytes as f64 * commons.straits.lock().weight(place.position())) as i64
            }
            Kind::Read => bytes,
        };
        let (rules, all) = &mut *commons.places.lock();
        for rule in rules.iter().filter(|it| it.kind == kind) {
            self.focus.lock().add(all, rule, place, hour_of(now), bytes);
        }
    }

    /// Whether the user may go on at the keepers of `place`.
    pub fn check_at(&self, now: Stamp, kind: Kind, place: RingPosition) -> Result<(), Refusal> {
        let has_no_quota = self.meters[kind as usize].quota.load(Relaxed) == NONE;
        let Some(commons) = self.commons.as_ref().filter(|_| has_no_quota) else { return Ok(()) };
        let (rules, all) = &*commons.places.lock();
        let (own, hour) = (self.focus.lock(), hour_of(now));
        let is_within = |rule: &Rule| {
            // A topic that is on its way to moving is not held up by its own use.
            let spared = own.of_topic(rule, place, hour);
            all.has_moved(rule, place, hour)
                || rule.stretches(place).into_iter().all(|start| {
                    let used = own.used(rule, start, hour).saturating_sub(spared);
                    used == 0 || used < left_of(rule.allowance, all.used(rule, start, hour))
                })
        };
        let message = "this user has had their part of what this topic's keepers allow this node; \
                       wait for older use to lapse, or ask the operator for a quota";
        let within = rules.iter().filter(|it| it.kind == kind).all(is_within);
        within.then_some(()).ok_or_else(|| Refusal::new(Code::OverQuota, message))
    }

    /// A live message counts whole in the quota of each of its `listeners`, and once in the allowance.
    pub fn add_shared(&self, bytes: usize, listeners: usize) {
        let part = bytes.div_ceil(listeners);
        self.add(Kind::Read, part);
        self.meters[SHARED].fresh.fetch_add((bytes - part) as u64, Relaxed);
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
        less(&self.sent, entered);
        if let Some(commons) = &self.commons {
            less(&commons.kinds[Kind::Publish as usize].used, bytes as u64);
            commons.on_sent(-(bytes as i64));
        }
    }

    /// In the last 30 days.
    pub fn used(&self) -> Amounts {
        let [published, read, shared, _] =
            self.meters.each_ref().map(|it| it.month.load(Relaxed) + it.fresh.load(Relaxed));
        [published, read + shared]
    }

    /// The most that may be used in 30 days, whatever the node's allowance. `None` for the admin.
    pub fn quota(&self) -> Option<Amounts> {
        let commons = self.commons.as_ref()?;
        Some([0, 1].map(|kind| match self.meters[kind].quota.load(Relaxed) {
            NONE => commons.kinds[kind].default_quota.load(Relaxed),
            quota => quota,
        }))
    }

    pub fn check(&self, kind: Kind) -> Result<(), Refusal> {
        self.check_more(kind, 0)
    }

    /// Whether the user could still go on after so many `more` bytes.
    pub fn check_more(&self, kind: Kind, more: u64) -> Result<(), Refusal> {
        let (Some(commons), Some(quota)) = (&self.commons, self.quota()) else { return Ok(()) };
        let (common, meter) = (&commons.kinds[kind as usize], &self.meters[kind as usize]);
        let left =
            left_of(common.allowance.load(Relaxed), common.used.load(Relaxed).saturating_add(more));
        let used = self.used()[kind as usize];
        let is_shared = meter.quota.load(Relaxed) == NONE;
        let sent =
            self.sent.load(Relaxed) + meter.fresh.load(Relaxed) + self.meters[REQUESTS].lately();
        let limit = if used + more >= quota[kind as usize] {
            "their quota"
        } else if is_shared && meter.lately() + more >= left {
            "their part of what the network allows this node"
        } else if is_shared && kind == Kind::Publish && commons.is_part_sent(sent, more) {
            return Err(traffic_refusal("publishes, retries and other requests"));
        } else {
            return Ok(());
        };
        let verb = if kind == Kind::Publish { "published" } else { "read" };
        let used = ByteSize(used).display().si();
        let which = match more {
            0 => "which is".into(),
            _ => format!("so {} more do not fit in", ByteSize(more).display().si()),
        };
        let message = format!(
            "this user has {verb} {used} in 30 days, {which} {limit}; \
             wait for older use to lapse, or ask the operator for more"
        );
        Err(Refusal::new(Code::OverQuota, message))
    }

    /// Enters fresh use under today, and lets old use lapse. Returns whether there is news to save.
    ///
    /// A day is dropped only for a newer one, so a clock that is wrong for a moment forgets nothing.
    pub fn roll(&self, now: Stamp) -> bool {
        let confirmed = self.commons.as_ref().and_then(|it| *it.confirmed.lock());
        let latest = confirmed.map_or(u64::MAX, |at| hour_of(at.max(now)));
        self.focus.lock().roll(hour_of(confirmed.map_or(Stamp(0), |at| at.min(now))), latest);
        let (today, mut days) = (hour_of(now) / 24, self.days.lock());
        let ahead = days.split_off(&(latest / 24 + 1));
        for day in ahead.values() {
            days.entry(latest / 24).or_default().add(day.amounts());
        }
        let fresh = self.meters.each_ref().map(|meter| meter.fresh.swap(0, Relaxed));
        if fresh != [0; METERS] {
            days.entry(today).or_default().add(fresh);
        }
        while days.len() > MONTH as usize + 1 {
            days.pop_first();
        }
        self.count(now, &days, fresh);
        fresh != [0; METERS] || !ahead.is_empty()
    }

    /// The neighbours have given another day.
    pub fn recount(&self, now: Stamp) {
        self.count(now, &self.days.lock(), [0; METERS]);
    }

    /// Adds up the `days` that have not lapsed. So much `fresh` use has just been entered there.
    fn count(&self, now: Stamp, days: &Days, fresh: [u64; METERS]) {
        let latest = self.commons.as_ref().and_then(|it| *it.latest_day.lock());
        let today = (hour_of(now) / 24).min(latest.unwrap_or(u64::MAX));
        for (kind, span) in [MONTH, READ_DAYS, READ_DAYS, READ_DAYS].into_iter().enumerate() {
            let sum = |span| {
                days.range(today.saturating_sub(span)..).map(|(_, it)| it.amounts()[kind]).sum()
            };
            self.meters[kind].month.store(sum(MONTH), Relaxed);
            let counted = self.meters[kind].lately.swap(sum(span), Relaxed) + fresh[kind];
            if let Some(common) = self.commons.as_ref().and_then(|it| it.kinds.get(kind)) {
                common.used.fetch_add(sum(span).wrapping_sub(counted), Relaxed);
            }
        }
        let sent = days.range(today.saturating_sub(READ_DAYS)..).map(|(_, it)| it.0).sum();
        self.sent.store(sent, Relaxed);
    }

    pub fn days_from(&self, first: u64) -> Days {
        self.days.lock().range(first..).map(|(day, used)| (*day, *used)).collect()
    }
}

fn traffic_refusal(what: &str) -> Refusal {
    let message = format!(
        "this user's {what} have had their part of this node's own traffic; \
         wait for older use to lapse, or ask the operator for a quota"
    );
    Refusal::new(Code::OverQuota, message)
}

fn left_of(allowance: u64, used: u64) -> u64 {
    allowance.saturating_sub(used).max(allowance / LEAST_PART).max(1)
}

/// A revoked user no longer narrows the others' parts.
impl Drop for Usage {
    fn drop(&mut self) {
        for (common, meter) in self.commons.iter().flat_map(|it| it.kinds.iter().zip(&self.meters))
        {
            common.used.fetch_sub(meter.lately(), Relaxed);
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
            let saved = serde_json::to_string(&user.days_from(0)).unwrap();
            assert_eq!((user.used(), &*saved), ([1, 1010], r#"{"20000":[1,260,750,0]}"#));
        }
        assert_eq!(commons.kinds[Kind::Read as usize].used.load(Relaxed), 1040);
    }

    #[test]
    fn use_from_a_clock_that_was_ahead_lapses_once_the_neighbours_agree_on_the_time() {
        let commons = Arc::new(Commons::default());
        let user = Usage::new(Some(commons.clone()), Quota::default(), Days::new());
        user.add(Kind::Publish, 100);
        user.roll(day(4000));
        // It may be this clock that is behind.
        user.roll(day(0));
        user.roll(day(31));
        assert_eq!(user.used(), [100, 0]);
        commons.confirm_time(day(31));
        assert!(user.roll(day(31)));
        for (today, used) in [(61, 100), (62, 0)] {
            user.roll(day(today));
            assert_eq!(user.used(), [used, 0]);
        }
    }

    #[test]
    fn use_lapses_after_a_start_only_as_far_as_the_neighbours_say() {
        let (commons, days) =
            (Arc::new(Commons::default()), Days::from([(20_000, Day(100, 0, 0, 0))]));
        commons.resume_from([&days].into_iter());
        let user = Usage::new(Some(commons.clone()), Quota::default(), days);
        user.roll(day(40));
        assert_eq!(user.used(), [100, 0]);
        for (theirs, used) in [(1, 100), (40, 0)] {
            assert!(commons.limit_lapse(day(theirs)));
            user.recount(day(40));
            assert_eq!(user.used(), [used, 0]);
        }
    }

    #[test]
    fn no_choice_of_topics_gets_one_user_all_that_a_store_grants() {
        for (kind, stores, copies) in
            [(Kind::Read, 9, 1), (Kind::Publish, 9, 3), (Kind::Publish, 600, 3)]
        {
            let (commons, mut rng) = (Arc::new(Commons::default()), fastrand::Rng::with_seed(1));
            commons.set_allowance([u64::from(stores) * 1000 / 3, u64::from(stores) * 5000], stores);
            let user = Usage::new(Some(commons), Quota::default(), Days::new());
            let (span, mut taken) = (u64::MAX / u64::from(stores) * copies, 0);
            // The store's span lies across the ring's end.
            for _ in 0..50 {
                let position = rng.u64(..span).wrapping_sub(span / 3);
                let place = base::TopicId((u128::from(position) << 64).to_be_bytes()).into();
                while user.check_at(day(0), kind, place).is_ok() {
                    user.add_at(day(0), kind, place, 1);
                    taken += 1;
                }
            }
            assert!((490..1000).contains(&taken), "{taken} of 1000");
        }
    }

    /// None of the topics takes enough to be moved to other keepers.
    #[test]
    fn a_patient_user_with_many_small_topics_gets_less_than_a_store_grants() {
        let commons = Arc::new(Commons::default());
        commons.set_allowance([200_000, 0], 600);
        let user = Usage::new(Some(commons), Quota::default(), Days::new());
        for today in 0..10 {
            let place = base::TopicId((u128::from(today) << 96).to_be_bytes()).into();
            if user.check_at(day(today), Kind::Publish, place).is_err() {
                return;
            }
            user.add_at(day(today), Kind::Publish, place, 100);
        }
        panic!("the user has filled the store");
    }

    #[test]
    fn a_topic_that_moves_is_not_held_to_its_homes_allowance_and_leaves_room_there() {
        let commons = Arc::new(Commons::default());
        commons.set_allowance([200_000, 0], 600);
        let users =
            [(); 4].map(|()| Usage::new(Some(commons.clone()), <_>::default(), Days::new()));
        let [busy, beside] = [0, 1].map(|it: u128| base::TopicId((it << 96).to_be_bytes()).into());
        for today in 0..90 {
            commons.confirm_time(day(today));
            for user in &users {
                for place in [busy; 10].into_iter().chain([beside]) {
                    user.check_at(day(today), Kind::Publish, place).unwrap();
                    user.add_at(
                        day(today),
                        Kind::Publish,
                        place,
                        if place == busy { 10 } else { 1 },
                    );
                }
                user.roll(day(today));
            }
            commons.gather(users.iter().map(|it| &**it));
        }
    }

    #[test]
    fn a_users_part_of_the_nodes_traffic_comes_back_in_six_days() {
        let commons = Arc::new(Commons::default());
        let user = Usage::new(Some(commons.clone()), Quota::default(), Days::new());
        for (today, used, taken) in [(0, 0, 500), (6, 1500, 0), (7, 600, 400)] {
            commons.set_traffic(ledger::Spent { budget: 3000, used });
            user.roll(day(today));
            assert_eq!(gorge(&user, Kind::Publish), taken);
            user.roll(day(today));
        }
    }

    #[test]
    fn a_user_whose_retries_took_the_traffic_is_not_told_that_they_published_it() {
        let commons = Arc::new(Commons::default());
        commons.set_traffic(ledger::Spent { budget: 3000, used: 0 });
        let user = Usage::new(Some(commons), Quota::default(), Days::new());
        user.add_request(500);
        let told = user.check(Kind::Publish).unwrap_err().message;
        assert!(told.contains("retries") && !told.contains("has published"), "{told}");
    }

    #[test]
    fn each_greedy_user_leaves_as_much_as_they_took_until_their_use_lapses() {
        let commons = Arc::new(Commons::default());
        commons.set_allowance([1600, 6000], 0);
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
        assert_eq!(commons.kinds.each_ref().map(|it| it.used.load(Relaxed)), [0, 0]);
    }
}
