//! Where on the ring use has fallen.
//!
//! Each store grants only its own part of the node's allowance. So users share that out too: of the
//! topics that may have the same keepers, a user may use only less than is left.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base::{COPIES, GROUP, Stamp, TopicId};
use serde::{Deserialize, Serialize};

use super::usage::{Amounts, Kind, MONTH, READ_DAYS};

/// A user's smaller entries of one count are dropped past this many.
const MAX_ENTRIES: usize = 1024;
/// Places are told apart down to about this part of a store's.
const GRAIN: u64 = 4;

/// A keeper has a topic moved once it has taken this part of the allowance there. Each topic is
/// counted only where this other part has been used, as keepers do.
const OUTGROWN: u64 = 4;
const WATCHED: u64 = 16;

/// A topic's position on the ring.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RingPosition(u32);

impl From<TopicId> for RingPosition {
    fn from(topic: TopicId) -> Self {
        Self((topic.prefix() >> 32) as u32)
    }
}

impl RingPosition {
    pub fn position(self) -> u64 {
        u64::from(self.0) << 32
    }
}

pub fn hour_of(now: Stamp) -> u64 {
    now.0 / (3600 * 1_000_000)
}

/// What an entry counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Count {
    Read,
    /// What stays with the keepers of its place.
    Publish,
    /// The part of that which is of one topic.
    Topic,
    /// Publishes of the last hour or two, wherever their topics have moved.
    Burst,
}

/// What one store grants of one kind of use.
#[derive(Clone, Copy)]
pub struct Rule {
    pub kind: Kind,
    count: Count,
    pub allowance: u64,
    /// How much of the ring falls on one store.
    width: u32,
    /// Use is entered in steps of so many hours, and counts for so many.
    step: u64,
    hours: u64,
    /// Whether a busy topic goes on at other keepers.
    moves: bool,
}

impl Rule {
    /// For a node that may use this much of all `stores`. There is none where no store can be singled out.
    pub fn all(stores: u32, allowance: Amounts) -> Vec<Self> {
        let (size, has_chapters) = (stores as usize, stores as usize >= 2 * GROUP);
        let rule = |(_, kind, count, copies, step, hours)| {
            let part = |whole: u64| whole / u64::from(stores) * copies as u64;
            let (allowance, width) = (part(allowance[kind as usize]), part(u32::MAX.into()) as u32);
            let moves = has_chapters && count == Count::Publish;
            Self { kind, count, allowance, width, step, hours, moves }
        };
        let rules = [
            (size > 0, Kind::Read, Count::Read, 1, 24, 24 * READ_DAYS),
            (size > GROUP, Kind::Publish, Count::Publish, COPIES, 24, 24 * MONTH),
            // A chapter lasts an hour or more.
            (has_chapters, Kind::Publish, Count::Burst, COPIES, 1, 1),
        ];
        rules.into_iter().filter(|(applies, ..)| *applies).map(rule).collect()
    }

    /// The stretches of the ring that a store which keeps `place` may keep, by their starts.
    pub fn stretches(&self, place: RingPosition) -> [RingPosition; 3] {
        let grain = self.cell(place).0;
        [0, self.width / 2, self.width].map(|back| RingPosition(grain.wrapping_sub(back)))
    }

    fn since(&self, hour: u64) -> u64 {
        (hour - hour % self.step).saturating_sub(self.hours)
    }

    fn cell(&self, place: RingPosition) -> RingPosition {
        RingPosition(place.0 >> self.grain_bits() << self.grain_bits())
    }

    fn grain_bits(&self) -> u32 {
        (u64::from(self.width) / GRAIN).max(1).ilog2()
    }
}

/// Bytes by what they count, place and the hour since the Unix epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(Key, u64)>", into = "Vec<(Key, u64)>")]
pub struct Focus(BTreeMap<Key, u64>);

type Key = (Count, RingPosition, u64);

impl Focus {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Enters `bytes` here, and in the use of `all` users. Fewer than none take back what has just been added.
    pub fn add(&mut self, all: &mut Self, rule: &Rule, place: RingPosition, hour: u64, bytes: i64) {
        if bytes > 0 && all.has_moved(rule, place, hour) {
            return;
        }
        let cell = rule.cell(place);
        let is_watched = rule.moves
            && all.sum(rule.count, cell.0..=cell.0, rule.since(hour)) >= rule.allowance / WATCHED;
        for (count, place) in
            is_watched.then_some((Count::Topic, place)).into_iter().chain([(rule.count, cell)])
        {
            for focus in [&mut *self, &mut *all] {
                let used = focus.0.entry((count, place, hour - hour % rule.step)).or_default();
                *used = used.saturating_add_signed(bytes);
            }
        }
    }

    /// Whether the topic at `place` has taken so much that it goes on at other keepers.
    pub fn has_moved(&self, rule: &Rule, place: RingPosition, hour: u64) -> bool {
        rule.moves && self.of_topic(rule, place, hour) > rule.allowance / OUTGROWN
    }

    /// What the topic at `place` has taken on its way to moving.
    pub fn of_topic(&self, rule: &Rule, place: RingPosition, hour: u64) -> u64 {
        if rule.moves { self.sum(Count::Topic, place.0..=place.0, rule.since(hour)) } else { 0 }
    }

    /// What counts at `hour` in the stretch that begins at `start`.
    pub fn used(&self, rule: &Rule, start: RingPosition, hour: u64) -> u64 {
        let sum = |places| self.sum(rule.count, places, rule.since(hour));
        match start.0.overflowing_add(rule.width) {
            (end, false) => sum(start.0..=end),
            (end, true) => sum(start.0..=u32::MAX) + sum(0..=end),
        }
    }

    fn sum(&self, count: Count, places: RangeInclusive<u32>, since: u64) -> u64 {
        let (first, last) = (RingPosition(*places.start()), RingPosition(*places.end()));
        let entries = self.0.range((count, first, 0)..=(count, last, u64::MAX));
        entries.filter(|(key, _)| key.2 >= since).map(|(_, bytes)| bytes).sum()
    }

    /// Dates nothing after `latest`, and drops what can no longer count at `hour`.
    pub fn roll(&mut self, hour: u64, latest: u64) {
        let longest = |count| match count {
            Count::Read => 24 * READ_DAYS,
            Count::Publish | Count::Topic => 24 * MONTH,
            Count::Burst => 1,
        };
        let mut entries = Vec::from(std::mem::take(self));
        entries.retain(|&((count, _, at), bytes)| bytes > 0 && at + longest(count) + 24 >= hour);
        entries.sort_by_key(|it| (it.0.0, std::cmp::Reverse(it.1)));
        let kept =
            entries.chunk_by(|a, b| a.0.0 == b.0.0).flat_map(|it| it.iter().take(MAX_ENTRIES));
        self.extend(
            kept.map(|&((count, place, at), bytes)| ((count, place, at.min(latest)), bytes)),
        );
    }

    /// The entries from `hour` on.
    pub fn since(&self, hour: u64) -> Self {
        Self(self.0.iter().filter(|it| it.0.2 >= hour).map(|(&key, &bytes)| (key, bytes)).collect())
    }

    /// Takes `newer` in place of its own entries from the first hour that those name.
    pub fn update(&mut self, newer: Self) {
        let first = newer.0.keys().map(|key| key.2).min().unwrap_or(u64::MAX);
        self.0.retain(|key, _| key.2 < first);
        self.0.extend(newer.0);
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
