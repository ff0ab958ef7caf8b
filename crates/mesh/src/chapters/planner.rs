//! A keeper's care for one of its busy topics: naming the next chapter before it is needed.
//!
//! Any keeper of the home may plan. The author of the current chapter goes first, and the others
//! only after waiting. Two that plan at once only give readers one more chapter to look in.

use std::time::Duration;

use base::{COPIES, Draft, Instant, Map, NodeId, Now, Stamp, Topic, TopicId, codec};
use membership::Directory;

use super::book::{Book, MAX_CHAPTERS};
use super::calls::{Calls, Purpose};
use crate::keeper::Alarm;
use crate::wire::chapter::{Load, Pointer, Terms, grace};
use crate::wire::frame::{Finding, Found, Question};

/// Places that are weighed for each chapter.
const CANDIDATES: usize = 8;
/// A chapter is left no sooner than this, since writers must hear of each.
const SHORTEST: Duration = Duration::from_secs(4);
/// That is, unless it would take more than this share of its keepers' room.
const FILLS: u32 = 4;
/// A chapter is named at half the time of the one before, and at least so long before it begins.
const NOTICE: Duration = Duration::from_secs(3);
/// The time that writers get, if the topic should have moved already.
const HASTE: Duration = Duration::from_millis(500);
/// A rate is trusted for this many times as long as it was seen.
const TRUST: u32 = 4;
/// A topic that has not brought this share of a chapter's limit by half time goes back home.
const WORTHWHILE: u64 = 256;
/// One operator's allowance cuts a chapter to no less than this share of the longest lease. Or any
/// member could break a busy topic into more chapters than it may have.
const NARROWEST: u32 = 16;
/// One keeper's limit cuts a chapter to no less than this share of the next lowest.
const LEAST_SHARE: u64 = 16;
/// Each keeper leaves the one before it this long to plan, or a sixteenth of the lease.
const TURN: Duration = Duration::from_secs(2);

/// What a planner needs of its node.
pub struct Desk<'a> {
    pub now: Now,
    pub id: NodeId,
    pub directory: &'a Directory,
    pub rng: &'a mut fastrand::Rng,
    pub calls: &'a mut Calls,
    pub book: &'a mut Book,
}

pub struct Planner {
    stage: Stage,
    /// The last word that the home is taking too much, and when it came.
    alarm: (Alarm, Instant),
    /// Since when a chapter has been needed.
    needed: Option<Instant>,
    /// The last one that it named.
    own: Option<TopicId>,
    /// Its [`Load::free`] at that time.
    was_free: u16,
}

enum Stage {
    Idle(Instant),
    /// For the book to be brought up to date.
    Reading,
    /// For the current chapter's load.
    Weighing(TopicId, Terms),
    /// For the candidates' loads.
    Choosing(Map<TopicId, (Terms, Option<Option<Load>>)>),
    Posting,
    Over,
}

/// When the next chapter should begin, its size, and the bytes that have lately come in some time.
#[derive(Clone, Copy)]
struct Need {
    from: Stamp,
    limit: u64,
    bytes: u64,
    took: Duration,
}

impl Need {
    fn time_for(&self, bytes: u64) -> Duration {
        let micros = u128::from(bytes) * self.took.as_micros() / u128::from(self.bytes.max(1));
        Duration::from_micros(micros.try_into().unwrap_or(u64::MAX))
    }

    fn narrowed(self, narrow: u64, book: &Book) -> Self {
        let shortest = (book.longest_lease() / NARROWEST).as_micros();
        let least = u128::from(self.bytes) * shortest / self.took.as_micros().max(1);
        Self { limit: self.limit.min(narrow.max(least.try_into().unwrap_or(u64::MAX))), ..self }
    }
}

impl Planner {
    pub fn new(now: Instant, alarm: Alarm) -> Self {
        Self { stage: Stage::Idle(now), alarm: (alarm, now), needed: None, own: None, was_free: 0 }
    }

    pub fn on_alarm(&mut self, now: Instant, alarm: Alarm) {
        // The home takes too little now to show whose allowance the topic lives on.
        self.alarm = (Alarm { narrow: alarm.narrow.min(self.alarm.0.narrow), ..alarm }, now);
        match &mut self.stage {
            Stage::Idle(due) => *due = (now + TURN).min(*due),
            Stage::Over => self.stage = Stage::Idle(now),
            _ => {}
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    /// Returns whether it now waits for its book to be brought up to date.
    pub fn tick(&mut self, now: Instant) -> bool {
        let is_due = matches!(self.stage, Stage::Idle(due) if due <= now);
        if is_due {
            self.stage = Stage::Reading;
        }
        is_due
    }

    pub fn on_updated(&mut self, desk: &mut Desk, is_fresh: bool) {
        let (Stage::Reading, now, book) = (&self.stage, desk.now, &*desk.book) else { return };
        let topic = book.topic;
        if !desk.directory.group(topic.prefix()).keepers.contains(&desk.id) {
            return self.stage = Stage::Over;
        } else if !is_fresh {
            return self.stage = Stage::Idle(now.instant + TURN);
        }
        let mut weigh = |chapter| weigh(desk.calls, desk.id, topic, chapter);
        // Pointers pass on which chapters have closed, so that readers need not ask them all.
        let unclosed = book.chapters().filter(|it| !book.is_closed(it));
        let past = unclosed.take_while(|it| it.terms.closes <= book.read_at());
        past.take(2).for_each(|it| weigh(it.id));
        match book.choose(now.instant, now.wall) {
            Some(current) => {
                weigh(current.id);
                self.stage = Stage::Weighing(current.id, current.terms);
            }
            None => match self.need_at_home(now, book, 8 * TURN) {
                None if book.choose(now.instant, now.wall + NOTICE).is_none() => {
                    self.stage = Stage::Over
                }
                need => self.consider(desk, None, need),
            },
        }
    }

    /// Takes the answers of a chapter's keepers. There are none unless a quorum has answered.
    pub fn on_weighed(&mut self, desk: &mut Desk, id: TopicId, findings: &[(NodeId, Finding)]) {
        desk.book.on_clock(id, findings.iter().map(|it| it.1.position).min().unwrap_or_default());
        // Only these would take its messages. How full a spare is says nothing of the place.
        let keepers = desk.directory.group(id.prefix()).keepers.iter();
        let takers = keepers.filter_map(|id| findings.iter().find(|it| it.0 == *id)).take(COPIES);
        let loads = takers.filter_map(|(_, finding)| match finding.found {
            Found::Load(load) => Some(load),
            _ => None,
        });
        let load = joint(&loads.collect::<Vec<_>>());
        match &mut self.stage {
            &mut Stage::Weighing(current, terms) if current == id => {
                let need = self.need_after(desk.now, desk.book, (id, terms), load);
                self.consider(desk, Some((id, terms)), need);
            }
            Stage::Choosing(candidates) if candidates.contains_key(&id) => {
                candidates[&id].1 = Some(load);
                if candidates.values().all(|it| it.1.is_some()) {
                    let answered = candidates.values().filter_map(|it| Some((it.0, it.1??)));
                    let (directory, topic) = (desk.directory, desk.book.topic);
                    let relief = |terms: &Terms| new_homes(directory, topic, terms.id(topic));
                    match answered.max_by_key(|(terms, load)| (load.free, relief(terms))) {
                        Some((terms, load)) => self.post(desk, terms, load.free),
                        None => self.stage = Stage::Idle(desk.now.instant + TURN),
                    }
                }
            }
            _ => {}
        }
    }

    pub fn on_posted(&mut self, now: Instant) {
        self.stage = Stage::Idle(now + HASTE);
    }

    /// The chapter that would relieve the home, if there has been an alarm so `lately`.
    fn need_at_home(&self, now: Now, book: &Book, lately: Duration) -> Option<Need> {
        let (Alarm { limit, narrow, bytes, took, .. }, at) = self.alarm;
        let need = Need { from: now.wall, limit, bytes, took };
        (now.instant - at <= lately).then(|| need.narrowed(narrow, book))
    }

    /// The chapter to follow one with this `load`, once it is time to name it.
    fn need_after(
        &self,
        now: Now,
        book: &Book,
        (id, terms): (TopicId, Terms),
        load: Option<Load>,
    ) -> Option<Need> {
        // If writers cannot reach its keepers either, they come home.
        let Some(Load { bytes, limit, free }) = load else {
            return self.need_at_home(now, book, 2 * TURN);
        };
        let need = Need { from: now.wall, limit, bytes, took: now.wall - terms.from };
        let need @ Need { limit, .. } = need.narrowed(self.alarm.0.narrow, book);
        let full = now.wall + need.time_for(limit.saturating_sub(bytes));
        let used = self.was_free.saturating_sub(free);
        let shortest = match self.own == Some(id) && used > 0 {
            true => SHORTEST.min(need.took * self.was_free.into() / (FILLS * u32::from(used))),
            false => SHORTEST,
        };
        let from = full.max(terms.from + shortest).min(terms.until);
        let is_time = from - now.wall <= ((from - terms.from) / 2).max(NOTICE);
        (is_time && bytes >= limit / WORTHWHILE).then_some(Need { from, ..need })
    }

    fn consider(&mut self, desk: &mut Desk, current: Option<(TopicId, Terms)>, need: Option<Need>) {
        let (now, book) = (desk.now, &*desk.book);
        let lease = current.map_or(Duration::ZERO, |(_, it)| it.until - it.from);
        let began = current.map_or(now.wall, |(_, it)| it.from);
        // One that was named at another rate will do, unless it is much too late.
        let is_named = |need: &Need| {
            let latest = need.from + ((need.from - began) / 4).max(NOTICE);
            book.usable(now.instant).any(|it| began < it.terms.from && it.terms.from <= latest)
        };
        let need = need.filter(|it| !is_named(it) && book.chapters().len() < MAX_CHAPTERS / 2);
        self.needed = need.map(|_| self.needed.unwrap_or(now.instant));

        let keepers = &desk.directory.group(book.topic.prefix()).keepers;
        let rank = keepers.iter().position(|id| *id == desk.id).unwrap_or(0) as u32;
        let turns = match current {
            Some((id, _)) if Some(id) == self.own => 0,
            Some(_) => rank + 1,
            None => rank,
        };
        let is_turn = |since| now.instant - since >= turns * TURN.max(lease / 16).min(8 * TURN);
        match need.filter(|_| self.needed.is_some_and(is_turn)) {
            Some(need) => self.choose(desk, current.map(|it| it.0), need),
            None => {
                let pace = book.pace(now) * if turns == 0 || need.is_some() { 1 } else { 2 };
                self.stage = Stage::Idle(now.instant + pace / 2);
            }
        }
    }

    /// Weighs some places whose keepers are not those that bear the topic already.
    fn choose(&mut self, desk: &mut Desk, current: Option<TopicId>, need: Need) {
        let (now, book, topic) = (desk.now, &*desk.book, desk.book.topic);
        // It ends somewhat after it should be full, so that writers who hear late still have it.
        let lease = need.time_for(need.limit).min(TRUST * need.took).max(SHORTEST) * 3 / 2;
        let from = need.from.max(now.wall + HASTE);
        let until = (from + lease).min(now.wall + book.longest_lease() * 7 / 8);
        let ends = book.clock(now.instant) + (until - now.wall);
        let closes = ends + grace(until - from);

        let group = |id: TopicId| desk.directory.group(id.prefix()).span;
        let mut spans: Vec<_> = current.into_iter().chain([topic]).map(group).collect();
        let mut candidates = Map::default();
        for _ in 0..4 * CANDIDATES {
            let terms = Terms { from, until, closes, salt: desk.rng.u32(..) };
            let chapter = terms.id(topic);
            if from < until && candidates.len() < CANDIDATES && !spans.contains(&group(chapter)) {
                spans.push(group(chapter));
                candidates.insert(chapter, (terms, None));
                weigh(desk.calls, desk.id, topic, chapter);
            }
        }
        self.stage = match candidates.is_empty() {
            true => Stage::Idle(now.instant + TURN),
            false => Stage::Choosing(candidates),
        };
    }

    fn post(&mut self, desk: &mut Desk, terms: Terms, free: u16) {
        self.was_free = free;
        let (topic, origin, sent_at) = (desk.book.topic, desk.id, desk.now.wall);
        let payload = &codec::encode(&Pointer { terms, closed: desk.book.closed_through() });
        let draft = Draft { origin, sent_at, salt: terms.salt, sender: "", payload };
        let pointer = Topic::contents(topic).seal_unsigned(draft).expect("a pointer is short");
        desk.calls.post(Purpose::Post(topic), pointer);
        (self.stage, self.needed, self.own) = (Stage::Posting, None, Some(terms.id(topic)));
    }
}

fn weigh(calls: &mut Calls, me: NodeId, topic: TopicId, chapter: TopicId) {
    calls.consult(Purpose::Weigh { topic, chapter }, (me, chapter, Question::Load), false);
}

/// How many of a chapter's homes are not its topic's too.
fn new_homes(directory: &Directory, topic: TopicId, chapter: TopicId) -> usize {
    let homes = |id: TopicId| directory.group(id.prefix()).keepers.iter().take(COPIES);
    homes(chapter).filter(|id| homes(topic).all(|home| home != *id)).count()
}

/// The load of a chapter, by its keepers' answers. No one of them can have it left at once.
fn joint(loads: &[Load]) -> Option<Load> {
    let sorted = |of: fn(&Load) -> u64| {
        let mut all: Vec<_> = loads.iter().map(of).collect();
        all.sort_unstable();
        all
    };
    let (bytes, limits) = (sorted(|it| it.bytes), sorted(|it| it.limit));
    Some(Load {
        bytes: *bytes.get(bytes.len().saturating_sub(2))?,
        limit: limits[0].max(limits.get(1).map_or(0, |next| next / LEAST_SHARE)),
        free: loads.iter().map(|it| it.free).min()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_keeper_cannot_say_that_a_chapter_is_full_and_a_small_one_is_heeded() {
        let honest = Load { bytes: 1000, limit: 160_000, free: 900 };
        let with = |other| joint(&[honest, other, honest]).map(|it| (it.bytes, it.limit));
        assert_eq!(with(Load { bytes: u64::MAX, limit: 0, free: 900 }), Some((1000, 10_000)));
        assert_eq!(with(Load { limit: 40_000, ..honest }), Some((1000, 40_000)));
        assert_eq!(joint(&[]), None);
    }
}
