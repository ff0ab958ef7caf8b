//! The watchers at one position of the ring, as far as they are in memory.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{Instant, Key, Map, NodeId, Stamp, TopicId};

use crate::wire::bell::{Bell, MAX_NAMED, Watcher};
use crate::wire::frame::{Print, ShortId};

/// A topic's watchers are rung so many at a time. That is 2,000 a second, and each then reads.
const TURN: usize = 64;
const TURN_GAP: Duration = Duration::from_millis(32);

pub type Arrival = (Stamp, Print, TopicId);

/// A topic shares its position with its contents, and with whatever id somebody makes up.
pub struct Roster {
    pub rolls: Map<TopicId, Roll>,
    /// How many watchers those have.
    pub len: usize,
    pub news: News,
    pub made: Instant,
    /// While it is read from the log: the key that the reading has reached, from the newest down.
    pub reached: Option<Key>,
    /// It had too many watchers to keep. Those that it lacks were rung for the news up to this number.
    pub shed: Option<u64>,
}

/// What has arrived at a position since its roster was made.
#[derive(Default)]
pub struct News {
    /// That of the last arrival, and when that came.
    pub number: u64,
    pub at: Instant,
    /// Oldest first.
    latest: ArrayVec<Arrival, MAX_NAMED>,
    /// The last arrival that has made way there.
    forgotten: Stamp,
}

/// One topic's watchers.
#[derive(Default)]
pub struct Roll {
    pub ears: Map<NodeId, Ear>,
    /// Those that are armed. The ones that have news come first.
    armed: VecDeque<NodeId>,
    /// That of the topic's last arrival.
    pub number: u64,
    /// None is rung before this.
    next_turn: Instant,
}

pub struct Ear {
    pub entries: [ShortId; 2],
    pub state: State,
    /// It needs no bell for the arrivals up to this number.
    pub told: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Armed,
    /// It is owed a bell.
    Rung,
    Stopped,
}

impl Roster {
    pub fn new(made: Instant) -> Self {
        let (rolls, len, news, shed) = Default::default();
        Self { rolls, len, news, made, reached: Some(Key::MAX), shed }
    }

    /// What it counts for in the cache.
    pub fn weight(&self) -> usize {
        2 + self.len + 2 * self.rolls.len()
    }

    /// Adds a watcher that is not there yet. Unless it `has_read`, all news so far is for it too.
    pub fn add(&mut self, watcher: Watcher, has_read: bool) {
        let number = self.news.number;
        let roll =
            self.rolls.entry(watcher.topic).or_insert_with(|| Roll { number, ..<_>::default() });
        if !roll.ears.contains_key(&watcher.listener) {
            let told = if has_read { number } else { 0 };
            roll.ears.insert(
                watcher.listener,
                Ear { entries: watcher.entries, state: State::Rung, told },
            );
            roll.arm(watcher.listener);
            self.len += 1;
        }
    }

    /// The topics that an arrival in `topic` is news for. A pointer is that for every one, since later
    /// messages may go to its chapter. So is an alarm.
    pub fn concerned(&self, topic: Option<TopicId>) -> Vec<TopicId> {
        match topic.filter(|it| !it.is_contents()) {
            Some(topic) => self.rolls.contains_key(&topic).then_some(topic).into_iter().collect(),
            None => self.rolls.keys().copied().collect(),
        }
    }
}

impl News {
    /// Without an `arrival`, bells name none until the next.
    pub fn note(&mut self, (number, at): (u64, Instant), arrival: Option<Arrival>) {
        (self.number, self.at) = (number, at);
        let Some(arrival) = arrival else {
            return self.forgotten =
                self.latest.drain(..).fold(self.forgotten, |last, it| last.max(it.0));
        };
        if self.latest.is_full() {
            self.forgotten = self.forgotten.max(self.latest.remove(0).0);
        }
        self.latest.insert(self.latest.partition_point(|it| it.0 <= arrival.0), arrival);
    }

    /// If it names any arrival, it names the topic's last.
    pub fn bell(&self, topic: TopicId, number: u64) -> Bell {
        let is_ours = |it: &TopicId| *it == topic || it.is_contents();
        let latest = self.latest.iter().filter(|it| it.0 > self.forgotten && is_ours(&it.2));
        Bell { topic, number, arrivals: latest.map(|it| (it.0, it.1)).collect() }
    }
}

impl Roll {
    pub fn arm(&mut self, listener: NodeId) {
        let ear = &mut self.ears[&listener];
        match std::mem::replace(&mut ear.state, State::Armed) {
            State::Armed => {}
            _ if ear.told < self.number => self.armed.push_front(listener),
            _ => self.armed.push_back(listener),
        }
    }

    /// When some watcher that has news may be rung.
    pub fn next_turn(&self) -> Option<Instant> {
        self.armed.front().filter(|it| self.ears[*it].told < self.number).map(|_| self.next_turn)
    }

    /// Those that are to be rung now.
    pub fn take_turn(&mut self, now: Instant) -> Vec<(NodeId, [ShortId; 2])> {
        let mut turn = Vec::new();
        while turn.len() < TURN && self.next_turn().is_some_and(|at| at <= now) {
            let listener = self.armed.pop_front().expect("one has news");
            let ear = &mut self.ears[&listener];
            (ear.state, ear.told) = (State::Rung, self.number);
            turn.push((listener, ear.entries));
        }
        self.next_turn = self.next_turn.max(now + TURN_GAP * turn.len() as u32 / TURN as u32);
        turn
    }

    /// All that have news which they have not been sent.
    pub fn untold(&self) -> impl Iterator<Item = (NodeId, [ShortId; 2])> {
        let has_news = |ear: &Ear| ear.state != State::Stopped && ear.told < self.number;
        self.ears.iter().filter(move |it| has_news(it.1)).map(|(id, ear)| (*id, ear.entries))
    }
}
