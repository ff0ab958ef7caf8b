//! Remembers the time that each numbered publish was given, for as long as its client may retry it.
//!
//! A client that numbers its publishes is a *producer*, as in Kafka. With each it says which earlier ones
//! it has done with, so the table holds only what is under way, and one floor for each producer.

use std::collections::BTreeMap;

use base::{Instant, Now, Stamp, TopicId};
use client::wire::Sequence;
use client::{Code, Refusal, invalid};
use foldhash::HashMap;

use super::clock::{RETRY_WINDOW, distance};
use super::key_table::KeyId;

/// A hash of a user, and of the name that its client has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProducerId(pub [u8; 8]);

/// Names one publish, in all its tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Number(pub ProducerId, pub u64);

impl Number {
    pub fn new(user: &str, sequence: &Sequence) -> Self {
        let mut hasher = blake3::Hasher::new();
        let hash = hasher.update(&sequence.producer.to_le_bytes()).update(user.as_bytes());
        let id = *hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self(ProducerId(id), sequence.number)
    }

    pub fn salt(self) -> u32 {
        (u64::from_le_bytes(self.0.0) ^ self.1) as u32
    }
}

/// Tells a client's mistake from a retry. Only keepers acknowledge either, so it can be short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Check(pub u32);

impl Check {
    pub fn new(topic: TopicId, key: Option<KeyId>, payload: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&topic.0).update(&key.map_or([0; 8], |it| it.0)).update(payload);
        Self(u32::from_le_bytes(
            *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"),
        ))
    }
}

/// What is saved of a publish. A later row replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub number: Number,
    pub floor: u64,
    pub sent_at: Stamp,
    pub may_have_left: bool,
    /// Release 0.5.0 saved none.
    pub check: Option<Check>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub sent_at: Stamp,
    /// An earlier try may have left this node.
    pub is_retry: bool,
}

#[derive(Default)]
pub struct Producers {
    floors: HashMap<ProducerId, Floor>,
    open: BTreeMap<Number, Entry>,
    /// In the order of their claims, so that no power cut keeps a publish and loses the one that it follows.
    unsaved: Vec<Number>,
}

struct Floor {
    /// A lower number can only be a try that was delayed, of a publish whose time is forgotten.
    number: u64,
    used: Instant,
}

struct Entry {
    sent_at: Stamp,
    /// When the first try that may have left was claimed. Its client counts the time for retries from then.
    left: Instant,
    /// Those that may have left. A count that has overflowed stays.
    tries: u16,
    check: Option<Check>,
}

impl Entry {
    /// Keepers would refuse its time, or that of a message which is stamped now.
    fn is_wild(&self, now: Now) -> bool {
        distance(self.sent_at, now.wall) > mesh::MAX_AHEAD
    }
}

impl Producers {
    pub fn count(&self) -> usize {
        self.floors.len() + self.open.len()
    }

    /// Forgets what a producer has done with. Only that can free a full table, which refuses its next publish.
    pub fn make_room(&mut self, now: Instant, producer: ProducerId, floor: u64) {
        if self.floors.contains_key(&producer) {
            self.raise_floor(now, producer, floor);
        }
    }

    /// Counts a try, and returns the time of its publish. Only if no try can have left does that get a new one,
    /// from `stamp`, which is told the time to come after.
    pub fn claim(
        &mut self,
        now: Now,
        (number, check): (Number, Check),
        Sequence { floor, after, .. }: &Sequence,
        stamp: impl FnOnce(Stamp) -> Result<Stamp, Refusal>,
    ) -> Result<Claim, Refusal> {
        if *floor > number.1 || *after >= Some(number.1) {
            return Err(invalid(
                "a publish has no lower number than its floor, and follows a lower one",
            ));
        }
        let known_floor = self.floors.get(&number.0).map_or(0, |it| it.number);
        if number.1 < known_floor {
            return Err(invalid("a later publish has said that this one is done with"));
        }
        if self.open.get(&number).and_then(|it| it.check).is_some_and(|it| it != check) {
            return Err(invalid(
                "this number was used with another payload, topic or key; use a new number",
            ));
        }
        let keeps_time = self.keeps_time(now, number);
        let known = self.open.get_mut(&number).filter(|_| keeps_time);
        let claim = if let Some(entry) = known {
            let claim = Claim { sent_at: entry.sent_at, is_retry: entry.tries > 0 };
            entry.tries = entry.tries.saturating_add(1);
            if !claim.is_retry {
                entry.left = now.instant;
            }
            claim
        } else {
            let after = after.filter(|it| *it >= known_floor.max(*floor));
            let time_of = |after| {
                let earlier = self.open.get(&Number(number.0, after)).filter(|it| !it.is_wild(now));
                earlier.map(|it| it.sent_at).ok_or_else(out_of_turn)
            };
            let sent_at = stamp(after.map(time_of).transpose()?.unwrap_or_default())?;
            self.open
                .insert(number, Entry { sent_at, left: now.instant, tries: 1, check: Some(check) });
            Claim { sent_at, is_retry: false }
        };
        self.unsaved.extend((!claim.is_retry).then_some(number));
        self.raise_floor(now.instant, number.0, *floor);
        Ok(claim)
    }

    /// A wild time is given up if no try has left with it, unless a later publish has left with its own and
    /// would be passed. Even then it is, if no keeper would take it.
    fn keeps_time(&self, now: Now, number: Number) -> bool {
        let Some(entry) = self.open.get(&number) else { return false };
        let mut later = self.open.range(number..=Number(number.0, u64::MAX)).map(|it| it.1);
        entry.tries > 0
            || !entry.is_wild(now)
            || mesh::is_timely(entry.sent_at, now.wall)
                && later.any(|it| it.tries > 0 && it.is_wild(now))
    }

    /// A try was refused before it left this node.
    pub fn take_back(&mut self, number: Number, sent_at: Stamp) {
        let is_counted =
            |it: &&mut Entry| it.sent_at == sent_at && (1..u16::MAX).contains(&it.tries);
        if let Some(entry) = self.open.get_mut(&number).filter(is_counted) {
            entry.tries -= 1;
            self.unsaved.extend((entry.tries == 0).then_some(number));
        }
    }

    /// What must be on the disk before any try that has been claimed may leave.
    pub fn take_unsaved(&mut self) -> Vec<Row> {
        let row = |number: Number| {
            let (entry, floor) = (self.open.get(&number)?, self.floors.get(&number.0)?.number);
            let Entry { sent_at, tries, check, .. } = *entry;
            Some(Row { number, floor, sent_at, may_have_left: tries > 0, check })
        };
        self.unsaved.drain(..).filter_map(row).collect()
    }

    /// They could not be saved.
    pub fn put_back(&mut self, rows: &[Row]) {
        self.unsaved.splice(..0, rows.iter().map(|it| it.number));
    }

    pub fn load(
        &mut self,
        now: Instant,
        Row { number, floor, sent_at, may_have_left, check }: Row,
    ) {
        self.open.insert(number, Entry { sent_at, left: now, tries: may_have_left.into(), check });
        self.raise_floor(now, number.0, floor);
    }

    pub fn expire(&mut self, now: Instant) {
        self.open.retain(|_, it| now - it.left <= RETRY_WINDOW);
        self.floors.retain(|_, it| now - it.used <= RETRY_WINDOW);
        self.floors.shrink_to(2 * self.floors.len());
    }

    fn raise_floor(&mut self, now: Instant, producer: ProducerId, number: u64) {
        let floor = self.floors.entry(producer).or_insert(Floor { number: 0, used: now });
        if number > floor.number {
            let passed = Number(producer, floor.number)..Number(producer, number);
            self.open.extract_if(passed, |_, _| true).for_each(drop);
        }
        *floor = Floor { number: number.max(floor.number), used: now };
    }
}

fn out_of_turn() -> Refusal {
    Refusal::new(Code::Overloaded, "the publish before this one was not taken; retry that first")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const START: Now = Now { instant: Instant(0), wall: Stamp(1 << 50) };

    fn sequence(number: u64, floor: u64, after: Option<u64>) -> Sequence {
        Sequence { producer: 1, number, floor, after, first_run: None }
    }

    fn claim(table: &mut Producers, wall: Stamp, it: Sequence) -> Result<Claim, Code> {
        let stamp = |after: Stamp| Ok(wall.max(Stamp(after.0 + 1)));
        let claim =
            table.claim(Now { wall, ..START }, (Number::new("ada", &it), Check(0)), &it, stamp);
        claim.map_err(|it| it.code)
    }

    fn restarted(saved: &[Row]) -> Producers {
        let mut table = Producers::default();
        saved.iter().for_each(|row| table.load(START.instant, *row));
        table
    }

    /// A client pipelines, and its tries are lost, delayed and repeated. Saves fail, and the node crashes.
    #[test]
    fn each_publish_leaves_with_one_time_and_those_are_in_the_order_of_the_numbers() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut table, mut disk) = (Producers::default(), Vec::new());
            let (mut unanswered, mut next, mut left) = (Vec::new(), 0, BTreeMap::new());
            let (mut on_the_way, mut claimed) = (Vec::new(), Vec::new());
            for _ in 0..500 {
                match rng.u8(..20) {
                    0..3 => (unanswered, next) = ([unanswered, vec![next]].concat(), next + 1),
                    3..10 if !unanswered.is_empty() => {
                        let at = rng.usize(..unanswered.len().min(3));
                        let after = at.checked_sub(1).map(|it| unanswered[it]);
                        on_the_way.push(sequence(unanswered[at], unanswered[0], after));
                    }
                    10..16 if !on_the_way.is_empty() => {
                        let it = on_the_way.swap_remove(rng.usize(..on_the_way.len()));
                        let wall = Stamp(START.wall.0 + 1000 * next + rng.u64(..1000));
                        claimed.extend(claim(&mut table, wall, it).map(|got| (it, got.sent_at)));
                    }
                    16 => {
                        let rows = table.take_unsaved();
                        table.put_back(&rows);
                        claimed.clear();
                    }
                    17 => (table, claimed) = (restarted(&disk), Vec::new()),
                    _ => {
                        disk.extend(table.take_unsaved());
                        for (it, sent_at) in claimed.drain(..) {
                            assert_eq!(*left.entry(it.number).or_insert(sent_at), sent_at);
                            unanswered.retain(|number| *number != it.number || rng.bool());
                        }
                    }
                }
                assert!(
                    table.open.len() as u64
                        <= next - table.floors.values().map(|it| it.number).sum::<u64>()
                );
            }
            assert!(left.len() > 3, "seed {seed}");
            // Only those that were under way together are ordered by more than the clock.
            let times: Vec<_> = left.values().map(|it| (it.0 - START.wall.0) / 1000).collect();
            assert!(times.is_sorted(), "seed {seed}");
        }
    }

    #[test]
    fn a_publish_follows_its_predecessor_though_the_clock_does_not() {
        let mut table = Producers::default();
        let second = sequence(2, 1, Some(1));
        assert_eq!(claim(&mut table, START.wall, second), Err(Code::Overloaded));
        let first = claim(&mut table, START.wall + HOUR / 60, sequence(1, 1, None)).unwrap();
        let mut table = restarted(&table.take_unsaved());
        assert!(claim(&mut table, START.wall, second).unwrap().sent_at > first.sent_at);
    }

    #[test]
    fn a_number_is_refused_for_another_payload_topic_or_key_after_a_restart_too() {
        let (mut table, it) = (Producers::default(), sequence(1, 1, None));
        let claim = |table: &mut Producers, (topic, key, payload)| {
            let tried =
                (Number::new("ada", &it), Check::new(TopicId([topic; 16]), key, &[payload]));
            table.claim(START, tried, &it, |_| Ok(START.wall)).is_ok()
        };
        assert!(claim(&mut table, (1, None, 1)));
        for mut table in [restarted(&table.take_unsaved()), table] {
            let tries = [(1, None, 2), (2, None, 1), (1, Some(KeyId([1; 8])), 1), (1, None, 1)];
            assert_eq!(tries.map(|it| claim(&mut table, it)), [false, false, false, true]);
        }
    }

    #[test]
    fn a_wild_time_is_given_up_only_if_no_try_has_left() {
        let (first, wild) = (sequence(1, 1, None), START.wall + HOUR);
        for (taken_back, expected) in [(1, wild), (2, START.wall)] {
            let mut table = Producers::default();
            (0..2).for_each(|_| _ = claim(&mut table, wild, first).unwrap());
            (0..taken_back).for_each(|_| table.take_back(Number::new("ada", &first), wild));
            for mut table in [restarted(&table.take_unsaved()), table] {
                let second = claim(&mut table, START.wall, sequence(2, 1, Some(1)));
                assert_eq!(second, Err(Code::Overloaded));
                assert_eq!(claim(&mut table, START.wall, first).unwrap().sent_at, expected);
            }
        }
    }

    #[test]
    fn a_publish_that_never_left_does_not_pass_its_successor_when_the_clock_steps_forward() {
        let (mut table, first) = (Producers::default(), sequence(1, 1, None));
        let unsent = claim(&mut table, START.wall, first).unwrap().sent_at;
        let second = claim(&mut table, START.wall, sequence(2, 1, Some(1))).unwrap().sent_at;
        table.take_back(Number::new("ada", &first), unsent);
        for mut table in [restarted(&table.take_unsaved()), table] {
            assert!(claim(&mut table, START.wall + HOUR, first).unwrap().sent_at < second);
        }
    }

    #[test]
    fn the_time_for_retries_counts_from_the_first_try_that_left() {
        let (mut table, first) = (Producers::default(), sequence(1, 1, None));
        let (number, late) = (Number::new("ada", &first), RETRY_WINDOW - HOUR / 3600);
        let claim_after = |table: &mut Producers, time: Duration| {
            let now = Now { instant: START.instant + time, wall: START.wall + time };
            table.expire(now.instant);
            table.claim(now, (number, Check(0)), &first, |_| Ok(now.wall)).unwrap().sent_at
        };
        let unsent = claim_after(&mut table, Duration::ZERO);
        table.take_back(number, unsent);
        assert_eq!(claim_after(&mut table, late), claim_after(&mut table, 2 * late));
    }

    #[test]
    fn a_producer_holds_only_what_is_under_way_and_is_forgotten_in_time() {
        let mut table = Producers::default();
        for number in 0..1000 {
            claim(&mut table, START.wall, sequence(number, number, None)).unwrap();
        }
        assert_eq!(claim(&mut table, START.wall, sequence(5, 5, None)), Err(Code::Invalid));
        table.expire(START.instant + RETRY_WINDOW);
        assert_eq!(table.count(), 2);
        table.expire(START.instant + HOUR);
        assert_eq!(table.count(), 0);
    }
}
