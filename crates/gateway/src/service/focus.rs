//! Where on the ring use has fallen.
//!
//! Each store grants only its own part of the node's allowance. So users share that out too: of the
//! topics that may have the same keepers, a user may use only less than is left.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base::{COPIES, GROUP, Stamp, TopicId};
use serde::{Deserialize, Serialize};

use super::usage::{Amounts, Kind, MONTH, READ_DAYS};

/// A user's smaller entries are dropped past this many.
const MAX_ENTRIES: usize = 1024;
/// Places are told apart down to about this part of a store's.
const GRAIN: u64 = 4;

/// A topic's position on the ring.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place(u32);

impl From<TopicId> for Place {
    fn from(topic: TopicId) -> Self {
        Self((topic.prefix() >> 32) as u32)
    }
}

pub fn hour_of(now: Stamp) -> u64 {
    now.0 / (3600 * 1_000_000)
}

/// What one store grants of one kind of use.
#[derive(Clone, Copy)]
pub struct Rule {
    kind: Kind,
    pub allowance: u64,
    /// How much of the ring falls on one store.
    width: u32,
    /// Use is entered in steps of so many hours, and counts for so many.
    step: u64,
    hours: u64,
}

impl Rule {
    /// For a node that may use this much of all `stores`. `None` if no store can be singled out.
    pub fn new(kind: Kind, stores: u32, allowance: Amounts) -> Option<Self> {
        let (copies, step, hours) = match (kind, stores as usize) {
            (_, 0) | (Kind::Publish, ..=GROUP) => return None,
            (Kind::Read, _) => (1, 24, 24 * READ_DAYS),
            (Kind::Publish, stores) if stores < 2 * GROUP => (COPIES, 24, 24 * MONTH),
            // A busy topic moves to other keepers, for an hour or more at a time.
            (Kind::Publish, _) => (COPIES, 1, 1),
        };
        let part = |whole: u64| whole / u64::from(stores) * copies as u64;
        let (allowance, width) = (part(allowance[kind as usize]), part(u32::MAX.into()) as u32);
        Some(Self { kind, allowance, width, step, hours })
    }

    /// The stretches of the ring that a store which keeps `place` may keep, by their starts.
    pub fn stretches(&self, place: Place) -> [Place; 3] {
        let grain = self.cell(place).0;
        [0, self.width / 2, self.width].map(|back| Place(grain.wrapping_sub(back)))
    }

    fn cell(&self, place: Place) -> Place {
        Place(place.0 >> self.grain_bits() << self.grain_bits())
    }

    fn grain_bits(&self) -> u32 {
        (u64::from(self.width) / GRAIN).max(1).ilog2()
    }
}

/// Bytes by kind, place and the hour since the Unix epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(Key, u64)>", into = "Vec<(Key, u64)>")]
pub struct Focus(BTreeMap<Key, u64>);

type Key = (Kind, Place, u64);

impl Focus {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fewer than no `bytes` take back what has just been added.
    pub fn add(&mut self, rule: &Rule, place: Place, hour: u64, bytes: i64) {
        let entry = self.0.entry((rule.kind, rule.cell(place), hour - hour % rule.step));
        let used = entry.or_default();
        *used = used.saturating_add_signed(bytes);
    }

    /// What counts at `hour` in the stretch that begins at `start`.
    pub fn used(&self, rule: &Rule, start: Place, hour: u64) -> u64 {
        let since = (hour - hour % rule.step).saturating_sub(rule.hours);
        let sum = |places: RangeInclusive<u32>| -> u64 {
            let (first, last) = (Place(*places.start()), Place(*places.end()));
            let entries = self.0.range((rule.kind, first, 0)..=(rule.kind, last, u64::MAX));
            entries.filter(|(key, _)| key.2 >= since).map(|(_, bytes)| bytes).sum()
        };
        match start.0.overflowing_add(rule.width) {
            (end, false) => sum(start.0..=end),
            (end, true) => sum(start.0..=u32::MAX) + sum(0..=end),
        }
    }

    /// Dates nothing after `latest`, and drops what can no longer count at `hour`.
    pub fn roll(&mut self, hour: u64, latest: u64, rules: [Option<Rule>; 2]) {
        let longest = |kind| rules[kind as usize].map_or(24 * MONTH, |it| it.hours) + 24;
        let mut entries = Vec::from(std::mem::take(self));
        entries.retain(|&((kind, _, at), bytes)| bytes > 0 && at + longest(kind) >= hour);
        entries.sort_by_key(|it| std::cmp::Reverse(it.1));
        let kept = entries.into_iter().take(MAX_ENTRIES);
        self.extend(kept.map(|((kind, place, at), bytes)| ((kind, place, at.min(latest)), bytes)));
    }

    pub fn join(&mut self, other: &Self) {
        self.extend(other.0.iter().map(|(&key, &bytes)| (key, bytes)));
    }

    fn extend(&mut self, entries: impl Iterator<Item = (Key, u64)>) {
        entries.for_each(|(key, bytes)| *self.0.entry(key).or_default() += bytes);
    }
}

impl From<Vec<(Key, u64)>> for Focus {
    fn from(entries: Vec<(Key, u64)>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl From<Focus> for Vec<(Key, u64)> {
    fn from(focus: Focus) -> Self {
        focus.0.into_iter().collect()
    }
}
