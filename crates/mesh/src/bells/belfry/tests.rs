//! A belfry with very little room, over a model of the log.

use std::collections::BTreeMap;

use base::Set;

use super::*;
use crate::bells::watermark::Watermark;
use crate::wire::bell::{Bell, EVERY_TOPIC};

const SMALL: Room =
    Room { cached: 40, roster: 24, unread: 3, owed: Limits { bells: 40, listeners: 20 } };
const NONCE: [u8; 8] = [0; 8];
const STEP: Duration = Duration::from_millis(50);

fn topic(position: u8, end: u8) -> TopicId {
    TopicId([[position; 8], [end; 8]].concat().try_into().unwrap())
}

fn listener(number: u16) -> NodeId {
    NodeId(number.to_be_bytes().repeat(16).try_into().unwrap())
}

struct Rig {
    belfry: Belfry,
    now: Instant,
    log: BTreeMap<Entry, Stored>,
    clock: Stamp,
    queries: Vec<(u64, Query)>,
    bells: Vec<(NodeId, Bell)>,
}

impl Rig {
    fn new(room: Room) -> Self {
        let (now, log, queries, bells) = Default::default();
        let belfry = Belfry::with_room(room, None, 0);
        Self { belfry, now, log, clock: Stamp(1 << 40), queries, bells }
    }

    fn store(&mut self, make: impl FnOnce(Stamp) -> Record, came: Came) -> Stamp {
        self.clock.0 += 8;
        let (record, arrived) =
            (make(self.clock), Stamp(self.clock.0 + 6 * u64::from(came == Came::Copied)));
        self.belfry.on_stored((self.now, self.clock), &record, arrived);
        let entry = Entry { topic: record.topic(), key: record.key() };
        self.log.insert(entry, Stored { record, arrived, stored_at: arrived });
        self.drain();
        arrived
    }

    fn watch(&mut self, listener: NodeId, topic: TopicId, came: Came) {
        let watcher = Watcher { listener, topic, entries: [Watcher::NO_ENTRY; 2] };
        self.store(|at| watcher.record(at, 0), came);
    }

    fn publish(&mut self, topic: TopicId) -> Stamp {
        self.store(|at| Record::decoy(topic, listener(0), at, 0, &[0; 17]), Came::Published)
    }

    fn answer(&mut self, listener: NodeId, bell: &Bell, heed: Heed, nonce: [u8; 8]) {
        let answer = Answer { topic: bell.topic, number: bell.number, heed };
        self.belfry.on_answers(self.now, (listener, None), nonce, &[answer]);
        self.drain();
    }

    fn drain(&mut self) {
        self.queries.extend(std::iter::from_fn(|| self.belfry.take_query()));
        while let Some(Peal { listener, bells, .. }) = self.belfry.take_peal(self.now) {
            self.bells.extend(bells.into_iter().map(|bell| (listener, bell)));
        }
        assert!(self.belfry.is_idle());
        let Belfry { rosters, weight, .. } = &self.belfry;
        assert_eq!(*weight, rosters.values().map(|it| it.weight()).sum::<usize>());
    }

    /// Pages are short, so that a roster takes several.
    fn found(&self, query: Query) -> store::Answer {
        match query {
            Query::Page(Scan { topic, from, .. }) => {
                let all =
                    self.log.range(Entry { topic, key: Key::MIN }..Entry { topic, key: from });
                let records: Vec<_> = all.rev().take(5).map(|it| it.1.clone()).collect();
                store::Answer::Records { more: records.len() == 5, records }
            }
            Query::Arrived { since, after, limit, .. } => {
                let all = self.log.iter().filter(|it| Some(*it.0) > after && it.1.arrived >= since);
                let entries: Vec<_> = all.take(limit).map(|it| (*it.0, it.1.arrived)).collect();
                store::Answer::Entries { more: entries.len() == limit, entries }
            }
            other => unreachable!("{other:?}"),
        }
    }

    fn read(&mut self, fails: bool) {
        if let Some((ticket, query)) = self.queries.pop() {
            let found = (!fails).then(|| self.found(query));
            self.belfry.on_found(self.now, Stamp(0), ticket, found);
            self.drain();
        }
    }

    fn pass(&mut self, time: Duration) {
        self.now = self.now + time;
        self.belfry.wake(self.now);
        self.belfry.tick();
        self.drain();
    }

    /// The bells that leave at once.
    fn settle(&mut self) -> Vec<(NodeId, Bell)> {
        while !self.queries.is_empty() {
            self.read(false);
        }
        std::mem::take(&mut self.bells)
    }
}

/// Listeners read only for a bell that names an arrival past their mark, or none.
#[test]
fn no_arrival_goes_unrung_whatever_is_lost_evicted_or_restarted() {
    let topics: Vec<_> = (1..7).flat_map(|at| [topic(at, 1), topic(at, 2)]).collect();
    let mut merged = 0;
    for seed in 0..300 {
        let (mut rng, mut rig) = (fastrand::Rng::with_seed(seed), Rig::new(SMALL));
        let (mut marks, mut last) = (Map::<_, Stamp>::default(), Map::<_, Stamp>::default());
        let (mut stopped, mut requests) = (Set::default(), 0_u64);
        let mut answers = Vec::new();
        for step in 0..6000 {
            let (is_calm, who) = (step >= 1500, listener(rng.u16(1..16)));
            let topic = topics[rng.usize(..topics.len()).min(rng.usize(..topics.len()))];
            match rng.u8(..100) {
                0..8 if !is_calm => {
                    requests += 1;
                    rig.belfry.rearm(rig.now, who, topic, requests.to_le_bytes());
                    stopped.swap_remove(&(who, topic));
                    marks.insert((who, topic), rig.clock + Duration::from_micros(7));
                    rig.watch(who, topic, Came::Published);
                }
                8..25 if !is_calm => _ = last.insert(topic, rig.publish(topic)),
                25 if !is_calm && rng.u8(..4) == 0 => {
                    rig.belfry = Belfry::with_room(
                        SMALL,
                        Some(Watermark::new(Instant(0), rig.clock, None).since),
                        rng.u64(..1 << 62),
                    );
                    rig.queries.clear();
                }
                26..50 => rig.read(!is_calm && rng.u8(..10) == 0),
                50..60 => rig.pass(STEP * if is_calm { 10 } else { 1 }),
                _ if answers.is_empty() => {}
                _ => {
                    let (who, bell, heed, nonce) = answers.swap_remove(rng.usize(..answers.len()));
                    rig.answer(who, &bell, heed, nonce);
                }
            }
            for (who, bell) in std::mem::take(&mut rig.bells) {
                if !is_calm && rng.bool() {
                    continue;
                }
                merged += usize::from(bell.topic == EVERY_TOPIC);
                let is_meant = |it: &(NodeId, TopicId)| {
                    it.0 == who && [it.1, EVERY_TOPIC].contains(&bell.topic)
                };
                for (_, mark) in marks.iter_mut().filter(|it| is_meant(it.0)) {
                    if bell.arrivals.last().is_none_or(|it| it.0 > *mark) {
                        *mark = rig.clock + Duration::from_micros(7);
                    }
                }
                stopped.extend((rng.u8(..10) == 0).then_some((who, bell.topic)));
                let heed =
                    if stopped.contains(&(who, bell.topic)) { Heed::Stop } else { Heed::Armed };
                answers.push((who, bell, heed, requests.to_le_bytes()));
            }
        }
        for (key, mark) in marks.iter().filter(|it| !stopped.contains(it.0)) {
            assert!(last.get(&key.1).is_none_or(|it| it <= mark), "seed {seed}: {key:?}");
        }
        assert_eq!(rig.belfry.next_wake(), Instant::MAX, "seed {seed}: it never falls silent");
        assert!(rig.belfry.weight <= SMALL.cached);
    }
    assert!(merged > 0);
}

#[test]
fn a_stop_lasts_until_a_later_read_and_an_overtaken_one_does_not_count() {
    let (mut rig, who, topic) = (Rig::new(Room::USUAL), listener(1), topic(1, 1));
    let rings = |rig: &mut Rig| {
        rig.pass(STEP);
        rig.publish(topic);
        rig.settle().pop().map(|it| it.1)
    };
    rig.watch(who, topic, Came::Published);
    let bell = rings(&mut rig).unwrap();
    rig.belfry.rearm(rig.now, who, topic, 2_u64.to_le_bytes());
    rig.answer(who, &bell, Heed::Stop, 1_u64.to_le_bytes());
    let bell = rings(&mut rig).unwrap();
    rig.belfry.rearm(rig.now, who, topic, 3_u64.to_le_bytes());
    rig.answer(who, &bell, Heed::Stop, 3_u64.to_le_bytes());
    assert_eq!(rings(&mut rig), None);
    rig.belfry.rearm(rig.now, who, topic, 4_u64.to_le_bytes());
    assert!(rig.settle().is_empty() && rings(&mut rig).is_some());
}

#[test]
fn a_watcher_that_repair_brings_after_a_message_is_rung_for_it() {
    let (mut rig, topic) = (Rig::new(Room::USUAL), topic(1, 1));
    let arrived = rig.publish(topic);
    rig.settle();
    rig.pass(Duration::from_secs(60));
    rig.watch(listener(1), topic, Came::Published);
    rig.watch(listener(2), topic, Came::Copied);
    let rung: Vec<_> = rig.settle().into_iter().map(|it| (it.0, it.1.arrivals[0].0)).collect();
    assert_eq!(rung, [(listener(2), arrived)]);
}

#[test]
fn a_pointer_rings_its_topic_and_a_made_up_id_beside_it_rings_nobody() {
    let (mut rig, home) = (Rig::new(Room::USUAL), topic(1, 1));
    rig.watch(listener(1), home, Came::Published);
    rig.publish(home);
    let (who, bell) = rig.settle().remove(0);
    rig.answer(who, &bell, Heed::Armed, NONCE);
    rig.pass(STEP);
    rig.publish(topic(1, 2));
    assert_eq!(rig.settle(), []);
    let arrived = rig.publish(home.contents());
    let (_, bell) = rig.settle().remove(0);
    assert_eq!((bell.topic, bell.arrivals.last().unwrap().0), (home, arrived));
}

#[test]
fn a_crowd_is_rung_at_two_thousand_a_second_and_once_however_busy_its_topic() {
    let (mut rig, topic) = (Rig::new(Room::USUAL), topic(1, 1));
    (1..=5000).for_each(|it| rig.watch(listener(it), topic, Came::Published));
    let mut rung = Set::default();
    for millisecond in 0..2600 {
        rig.publish(topic);
        for (who, bell) in rig.settle() {
            assert!(rung.insert(who));
            rig.answer(who, &bell, Heed::Stop, NONCE);
        }
        assert!(rung.len() <= 128 + 2 * millisecond);
        rig.pass(Duration::from_millis(1));
    }
    assert_eq!(rung.len(), 5000);
}

#[test]
fn a_silent_listener_is_tried_every_eight_seconds_at_first_and_left_after_a_day() {
    let (mut rig, topic) = (Rig::new(Room::USUAL), topic(1, 1));
    rig.watch(listener(1), topic, Came::Published);
    rig.publish(topic);
    let mut times = Vec::new();
    while rig.belfry.next_wake() < Instant::MAX || !rig.queries.is_empty() {
        times.extend(rig.settle().iter().map(|_| (rig.now - Instant(0)).as_secs()));
        rig.pass(rig.belfry.next_wake() - rig.now);
    }
    assert!(times.windows(2).all(|it| it[1] - it[0] <= (it[0] / 16 + 1).max(8)));
    assert!(times.len() < 240 && times.last() > Some(&(23 * 3600)), "{times:?}");
}
