//! A keeper's side: whom to ring for an arrival.
//!
//! The log has the watchers, and memory only caches those at positions where messages arrive. So there
//! is no table to fill. All that is in memory may be lost: that costs further bells, and never fewer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use base::{Instant, Key, Map, NodeId, Record, Set, Span, Stamp, TopicId};
use hashlink::LinkedHashMap;
use store::{Came, Direction, Entry, Query, Scan, Stored};

use super::owed::{Limits, Owed, Peal};
use super::review::{Review, Search};
use super::roster::{Arrival, Roster, State};
use crate::api::DEADLINE;
use crate::wire::bell::{Answer, Heed, Watcher};
use crate::wire::frame::{MAX_ANSWER, Print, ShortId};

/// A copy rings even if it is settled, up to this age. The spares that took it may lack the watchers.
const RECENT: Duration = Duration::from_secs(3600);
/// A roster is dropped after this time, so that its expired watchers go.
const ROSTER_LIFE: Duration = Duration::from_secs(6 * 3600);
/// Rosters that the disk reads at once.
const READINGS: usize = 16;
/// Records or arrivals in one query.
const PAGE: usize = 2048;

/// What it may keep in memory.
#[derive(Clone, Copy)]
pub struct Room {
    /// The [weight](Roster::weight) of all rosters, of about 100 B each, and of one.
    pub cached: usize,
    pub roster: usize,
    /// Rosters that wait to be read.
    pub unread: usize,
    pub owed: Limits,
}

impl Room {
    const USUAL: Self = Self {
        cached: 1 << 19,
        roster: 1 << 17,
        unread: 4096,
        owed: Limits { bells: 1 << 18, listeners: 1 << 16 },
    };
}

pub struct Belfry {
    room: Room,
    /// By position. The one with the oldest arrival is first.
    rosters: LinkedHashMap<u64, Box<Roster>>,
    weight: usize,
    /// The last number of an arrival or a bell.
    number: u64,
    /// Rosters that need the disk, and those whose query has failed since the last tick.
    unread: VecDeque<u64>,
    failed: Vec<u64>,
    /// The open queries. Each reads a roster, or else is the review's.
    queries: Map<u64, Option<u64>>,
    tickets: u64,
    review: Review,
    /// Topics whose watchers wait for their turn.
    turns: BTreeSet<(Instant, TopicId)>,
    pub owed: Owed,
}

impl Belfry {
    /// It rings for all that has arrived `since` then. Its numbers follow `number`, which differs at each start.
    pub fn new(since: Option<Stamp>, number: u64) -> Self {
        Self::with_room(Room::USUAL, since, number)
    }

    fn with_room(room: Room, since: Option<Stamp>, number: u64) -> Self {
        let (rosters, weight, unread, failed, queries, tickets, turns) = Default::default();
        let (mut review, owed) = (Review::default(), Owed::new(room.owed));
        since.into_iter().for_each(|since| review.add(Search::Arrivals(since)));
        Self {
            room,
            rosters,
            weight,
            number,
            unread,
            failed,
            queries,
            tickets,
            review,
            turns,
            owed,
        }
    }

    /// The arrival clock shows `clock`.
    pub fn on_stored(&mut self, (now, clock): (Instant, Stamp), record: &Record, arrived: Stamp) {
        if let Some(watcher) = Watcher::of(record) {
            self.on_watcher(now, watcher, Came::of(arrived));
        } else if Came::of(arrived) != Came::Backdated || clock - arrived < RECENT {
            self.on_arrival(now, Entry { topic: record.topic(), key: record.key() }, arrived);
        }
    }

    /// The listener wants bells for `topic`, and reads all that has arrived so far.
    pub fn rearm(&mut self, now: Instant, listener: NodeId, topic: TopicId, nonce: [u8; 8]) {
        if let Some(debt) = self.owed.debt(&listener, topic) {
            debt.rearmed = debt.rearmed.filter(|last| follows(*last, nonce)).or(Some(nonce));
            self.owed.on_sign_of_life(now, &listener);
        }
        let roll = self.rosters.get_mut(&topic.prefix()).and_then(|it| it.rolls.get_mut(&topic));
        if let Some(roll) = roll
            && let Some(ear) = roll.ears.get_mut(&listener).filter(|it| it.state == State::Stopped)
        {
            ear.told = roll.number;
            roll.arm(listener);
        }
    }

    /// Rings every armed watcher in `span`.
    pub fn raise_alarm(&mut self, span: Span) {
        self.review.add(Search::Watchers(span));
    }

    /// They have come `via` that neighbour.
    pub fn on_answers(
        &mut self,
        now: Instant,
        (listener, via): (NodeId, Option<ShortId>),
        nonce: [u8; 8],
        answers: &[Answer],
    ) {
        let mut settled = 0;
        for &Answer { topic, number, heed } in answers {
            let entries = self.owed.entries(&listener);
            let Some(debt) = self.owed.settle(&listener, topic, number) else { continue };
            settled += 1;
            let stops = heed == Heed::Stop && debt.rearmed.is_none_or(|last| follows(nonce, last));
            let roll =
                self.rosters.get_mut(&topic.prefix()).and_then(|it| it.rolls.get_mut(&topic));
            let Some(roll) = roll.filter(|it| it.ears.contains_key(&listener)) else {
                if number < debt.bell.number && !stops {
                    self.owed.add(now, listener, entries, debt.bell);
                }
                continue;
            };
            let ear = &mut roll.ears[&listener];
            if let Some(via) = via.filter(|it| *it != ear.entries[0]) {
                ear.entries = [via, ear.entries[0]];
            }
            if ear.state == State::Rung {
                // Its roster may be newer than the bell's last news.
                ear.told = if number < debt.bell.number { 0 } else { number };
                if stops {
                    ear.state = State::Stopped;
                } else {
                    roll.arm(listener);
                    self.ring(now, topic);
                }
            }
        }
        self.owed.on_answered(now, &listener, settled);
    }

    /// The answer to a query, unless that has failed. Watchers that were stored before `expired` have.
    pub fn on_found(
        &mut self,
        now: Instant,
        expired: Stamp,
        ticket: u64,
        found: Option<store::Answer>,
    ) {
        match (self.queries.swap_remove(&ticket), found) {
            (Some(Some(position)), Some(store::Answer::Records { records, more })) => {
                self.on_page(now, position, (&records, more), expired)
            }
            (Some(Some(position)), _) => self.failed.push(position),
            (Some(None), Some(store::Answer::Entries { entries, more })) => {
                self.on_reviewed(now, &entries, more)
            }
            _ => {}
        }
    }

    pub fn next_wake(&self) -> Instant {
        self.turns.first().map_or(Instant::MAX, |it| it.0).min(self.owed.next_wake())
    }

    pub fn wake(&mut self, now: Instant) {
        while let Some(&(_, topic)) = self.turns.first().filter(|it| it.0 <= now) {
            self.turns.pop_first();
            self.ring(now, topic);
        }
        self.owed.wake(now);
    }

    pub fn tick(&mut self) {
        self.unread.extend(self.failed.drain(..));
        self.review.is_waiting = self.queries.values().any(Option::is_none);
        self.owed.check();
    }

    /// Whether the log has arrivals that it has yet to ring for.
    pub fn is_behind(&self) -> bool {
        self.review.is_under_way()
    }

    pub fn is_idle(&self) -> bool {
        self.owed.is_idle()
            && self.owed.dropped.is_empty()
            && !self.may_read()
            && !self.may_review()
    }

    pub fn take_query(&mut self) -> Option<(u64, Query)> {
        let (position, query) = if self.may_read() {
            let position = self.unread.pop_front()?;
            let from = self.rosters[&position].reached.expect("it is unread");
            let topic = TopicId((u128::from(position) << 64).to_be_bytes()).watchers();
            let (direction, until, had) = (Direction::Older, Stamp::MAX, None);
            let scan =
                Scan { topic, from, direction, until, had, limit: PAGE, max_bytes: MAX_ANSWER };
            (Some(position), Query::Page(scan))
        } else if self.may_review() {
            (None, self.review.take_query(PAGE.min(self.room.unread))?)
        } else {
            return None;
        };
        self.tickets += 1;
        self.queries.insert(self.tickets, position);
        Some((self.tickets, query))
    }

    pub fn take_peal(&mut self, now: Instant) -> Option<Peal> {
        while let Some((listener, topic)) = self.owed.dropped.pop() {
            let roll =
                self.rosters.get_mut(&topic.prefix()).and_then(|it| it.rolls.get_mut(&topic));
            if let Some(roll) = roll
                && roll.ears.get(&listener).is_some_and(|it| it.state == State::Rung)
            {
                roll.arm(listener);
                self.ring(now, topic);
            }
        }
        let Self { rosters, owed, number, .. } = self;
        owed.take_peal(|listener, bell| {
            let Some(roster) = rosters.get_mut(&bell.topic.prefix()) else { return };
            let Some(roll) = roster.rolls.get_mut(&bell.topic) else { return };
            if let Some(ear) = roll.ears.get_mut(listener).filter(|it| it.state == State::Rung)
                && std::mem::replace(&mut ear.told, roll.number) < roll.number
            {
                *number += 1;
                *bell = roster.news.bell(bell.topic, *number);
            }
        })
    }

    fn may_read(&self) -> bool {
        !self.unread.is_empty() && self.queries.len() < READINGS
    }

    fn may_review(&self) -> bool {
        self.review.has_query() && self.unread.is_empty() && self.failed.is_empty()
    }

    fn on_watcher(&mut self, now: Instant, watcher: Watcher, came: Came) {
        let Watcher { listener, topic, entries } = watcher;
        let Some(roster) = self.rosters.get_mut(&topic.prefix()) else { return };
        // Its listener reads once its publish has ended, which a copy may follow by any time.
        let has_read = came == Came::Published && now - roster.news.at > DEADLINE;
        self.weight -= roster.weight();
        roster.add(watcher, has_read);
        self.weight += roster.weight();
        let roll = &mut roster.rolls[&topic];
        let ear = &mut roll.ears[&listener];
        if came == Came::Published {
            ear.entries = entries;
        } else if ear.state == State::Stopped {
            roll.arm(listener);
        } else if let Some(debt) = self.owed.debt(&listener, topic) {
            debt.rearmed = Some(UNKNOWN_NONCE);
        }
        self.ring(now, topic);
        self.make_room(now, topic.prefix());
    }

    fn on_arrival(&mut self, now: Instant, Entry { topic, key }: Entry, arrived: Stamp) {
        if !topic.is_watchers()
            && !self.on_news(now, topic.prefix(), Some((arrived, Print::of(key), topic)))
        {
            self.review.add(Search::Arrivals(arrived));
        }
    }

    /// With no `arrival`, it is for all watchers at `position`. Returns false if there is no room to find them.
    fn on_news(&mut self, now: Instant, position: u64, arrival: Option<Arrival>) -> bool {
        let is_old = |it: &Roster| now - it.made > ROSTER_LIFE || it.shed.is_some();
        if self.rosters.get(&position).is_some_and(|it| it.reached.is_none() && is_old(it)) {
            self.evict(now, position);
        }
        let roster = match self.rosters.to_back(&position) {
            Some(roster) => roster,
            None if self.unread.len() + self.failed.len() >= self.room.unread => return false,
            None => {
                let roster = Roster::new(now);
                self.weight += roster.weight();
                self.unread.push_back(position);
                self.rosters.entry(position).or_insert(roster.into())
            }
        };
        self.number += 1;
        roster.news.note((self.number, now), arrival);
        let concerned = roster.concerned(arrival.map(|it| it.2));
        concerned.iter().for_each(|it| roster.rolls[it].number = self.number);
        concerned.into_iter().for_each(|it| self.ring(now, it));
        true
    }

    fn on_page(
        &mut self,
        now: Instant,
        position: u64,
        (page, more): (&[Stored], bool),
        expired: Stamp,
    ) {
        let roster = &mut self.rosters[&position];
        self.weight -= roster.weight();
        let live = page.iter().filter(|it| it.stored_at >= expired);
        let watchers: Vec<_> = live.filter_map(|it| Watcher::of(&it.record)).collect();
        watchers.iter().for_each(|it| roster.add(*it, false));
        self.weight += roster.weight();
        roster.reached = page.last().filter(|_| more).map(|it| it.record.key());
        if roster.reached.is_none() && roster.shed.is_some_and(|it| it < roster.news.number) {
            // Those that were shed have missed an arrival.
            (roster.reached, roster.shed) = (Some(Key::MAX), None);
        }
        self.unread.extend(roster.reached.map(|_| position));
        watchers.iter().for_each(|it| self.ring(now, it.topic));
        self.make_room(now, position);
    }

    fn on_reviewed(&mut self, now: Instant, entries: &[(Entry, Stamp)], more: bool) {
        let last = entries.last().filter(|_| more).map(|it| it.0);
        let reached = last.map(|it| it.topic.prefix());
        if let Some(Search::Watchers(_)) = self.review.search() {
            let watched = entries.iter().map(|it| it.0.topic).filter(|it| it.is_watchers());
            let positions: Set<_> = watched.map(|it| it.prefix()).chain(reached).collect();
            positions.into_iter().for_each(|it| _ = self.on_news(now, it, None));
            return self.review.go_on(last, true);
        }
        entries.iter().for_each(|&(entry, arrived)| self.on_arrival(now, entry, arrived));
        let is_unwatched = |it: &Roster| it.reached.is_none() && it.shed.is_none() && it.len == 0;
        let roster = reached.and_then(|it| self.rosters.get(&it));
        self.review.go_on(last, roster.is_some_and(|it| is_unwatched(it)));
    }

    /// Rings those of the topic's watchers that have news, as far as it is their turn.
    fn ring(&mut self, now: Instant, topic: TopicId) {
        let Some(roster) = self.rosters.get_mut(&topic.prefix()) else { return };
        let Some(roll) = roster.rolls.get_mut(&topic) else { return };
        for (listener, entries) in roll.take_turn(now) {
            self.number += 1;
            self.owed.add(now, listener, entries, roster.news.bell(topic, self.number));
        }
        self.turns.extend(roll.next_turn().map(|at| (at, topic)));
    }

    /// The roster at `position` has grown.
    fn make_room(&mut self, now: Instant, position: u64) {
        if self.rosters[&position].weight() > self.room.roster {
            self.shed(now, position);
        }
        let mut spared = 0;
        while self.weight > self.room.cached && spared < self.rosters.len() {
            let (&oldest, roster) = self.rosters.front().expect("they have weight");
            if roster.reached.is_none() {
                self.evict(now, oldest);
            } else {
                self.shed(now, oldest);
                self.rosters.to_back(&oldest);
                spared += 1;
            }
        }
    }

    fn evict(&mut self, now: Instant, position: u64) {
        self.shed(now, position);
        self.weight -= self.rosters.remove(&position).expect("it is cached").weight();
    }

    /// Forgets a roster's watchers, once all that have news are owed a bell.
    fn shed(&mut self, now: Instant, position: u64) {
        let roster = &mut self.rosters[&position];
        if roster.len == 0 {
            return;
        }
        self.weight -= roster.weight();
        for (topic, roll) in std::mem::take(&mut roster.rolls) {
            for (listener, entries) in roll.untold() {
                self.number += 1;
                self.owed.add(now, listener, entries, roster.news.bell(topic, self.number));
            }
        }
        roster.len = 0;
        roster.shed.get_or_insert(roster.news.number);
        self.weight += roster.weight();
    }
}

/// No node's requests follow it.
const UNKNOWN_NONCE: [u8; 8] = [0xff; 8];

/// Whether a node has used `nonce` no earlier than `other`. Those of different lives have no order.
fn follows(nonce: [u8; 8], other: [u8; 8]) -> bool {
    let [nonce, other] = [nonce, other].map(u64::from_le_bytes);
    nonce >> 32 == other >> 32 && nonce >= other
}

#[cfg(test)]
mod tests;
