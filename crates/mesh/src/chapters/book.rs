//! What this node knows of one topic's chapters, and which of them it may write in.

use std::time::Duration;

use base::{COPIES, Instant, Key, Map, NodeId, Now, Set, Stamp, TopicId, codec};
use store::Expired;

use super::contents::Reading;
use super::read_position::unread;
use crate::api::Page;
use crate::wire::arrival::{Came, DATE_SPREAD};
use crate::wire::chapter::{
    LONGEST_LEASE, MARGIN, Pace, Pointer, SMALL_STEP, Terms, grace, longest_lease, span,
};
use crate::wire::cursor::{Cursor, Reach};
use crate::wire::frame::Finding;

/// A publish is not begun in a chapter that has less time left.
const LAST_CALL: Duration = MARGIN.saturating_add(Duration::from_secs(1));
/// A writer looks for new chapters about eight times in a lease, within these bounds.
const FRESHEST: Duration = Duration::from_millis(300);
const STALEST: Duration = Duration::from_secs(30);
/// The contents are not read again from their start more often than this, or than once in a lease.
const RECOUNT_PAUSE: Duration = Duration::from_secs(5);
/// A topic with more is refused. Planners stop at half as many.
pub const MAX_CHAPTERS: usize = 1 << 14;
/// So is one with more that are open at once, which only a lying keeper brings about.
pub const MAX_OPEN: usize = 128;
/// A book that is refused for either is begun anew after this time.
const OVERFLOW_LIFE: Duration = Duration::from_secs(15);

pub struct Chapter {
    pub id: TopicId,
    pub terms: Terms,
    pointer: Key,
    /// Three keepers have its pointer, as if it had been acknowledged. So every reader will find it.
    is_confirmed: bool,
    /// A quorum of its keepers has passed its closing time.
    is_closed: bool,
    /// Every writer knows that it has closed, whatever it has last heard of the home.
    has_lapsed: bool,
    /// The longest [`Self::span`] that any of its pointers gives.
    longest_span: Duration,
    shunned_until: Instant,
}

impl Chapter {
    /// A time before its pointer was written, by the arrival clock. None of its messages came earlier.
    pub fn opens(&self) -> Stamp {
        self.terms.closes - self.span()
    }

    /// Covers every message that can be acknowledged in it.
    fn extent(&self) -> Expired {
        Expired::through(self.terms.closes, self.terms.last())
    }

    /// It is open for less than this. No writer counts on it for longer without word from the home.
    fn span(&self) -> Duration {
        span(self.terms.until - self.pointer.sent_at)
    }

    /// Whether it has lapsed, going by one keeper of the home.
    fn has_lapsed_at(&self, (clock, pace): (Stamp, Pace)) -> bool {
        let is_heard = pace.calm >= self.longest_span + MARGIN;
        let known = if is_heard { pace.unstepped.max(clock - SMALL_STEP) } else { pace.unstepped };
        self.terms.closes <= known.min(clock)
    }
}

pub struct Book {
    pub topic: TopicId,
    /// In the order of their closing times.
    chapters: Map<TopicId, Chapter>,
    /// The last that were struck, and when they closed.
    struck: Map<TopicId, Stamp>,
    /// How far its contents have been read.
    cursor: Cursor,
    /// Every chapter is here that closes by this time, and can hold an acknowledged message.
    read_at: Stamp,
    /// Two keepers of the home have reached this time, though they may have been too few to be sure.
    passed: Stamp,
    /// The home's arrival clock at the last whole reading, and when that was. One liar cannot move it.
    heard: (Stamp, Instant),
    reach: Option<Reach>,
    /// The furthest that the keepers of any chapter have let messages go, which may be beyond the home's.
    gone: Option<Reach>,
    /// Covers the chapters whose pointers had expired at the last reading.
    expired: Expired,
    /// Covers those that it has struck or forgotten.
    dropped: Expired,
    /// Planners have seen the chapters close that were to by this time.
    closed: Stamp,
    /// While the contents are read again from their start: the chapters that they have yet to list.
    unlisted: Option<Set<TopicId>>,
    next_recount: Instant,
    /// Since when it has had too many chapters. Their pointers may expire though they never close.
    overflowed: Option<Instant>,
    /// When it was last of use, and to how many pages, streams and planners it still is.
    pub used: Instant,
    pub readers: usize,
    /// When it was last begun to be brought up to date for writers. Never, while that goes on.
    pub updated: Instant,
}

impl Book {
    pub fn new(now: Instant, topic: TopicId) -> Self {
        let (chapters, read_at, heard, reach, closed, readers, updated) = Default::default();
        let cursor = unread(topic.contents());
        let (unlisted, overflowed, next_recount, used) = (None, None, now, now);
        Self {
            topic,
            chapters,
            struck: Map::default(),
            cursor,
            read_at,
            passed: Stamp(0),
            heard,
            reach,
            gone: None,
            expired: Expired::ALL,
            dropped: Expired::default(),
            closed,
            unlisted,
            next_recount,
            overflowed,
            used,
            readers,
            updated,
        }
    }

    pub fn chapters(&self) -> impl DoubleEndedIterator<Item = &Chapter> + ExactSizeIterator {
        self.chapters.values()
    }

    pub fn get(&self, id: TopicId) -> Option<&Chapter> {
        self.chapters.get(&id)
    }

    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    pub fn read_at(&self) -> Stamp {
        self.read_at
    }

    /// A time that the home's arrival clock has surely reached.
    pub fn passed(&self) -> Stamp {
        self.passed.max(self.read_at)
    }

    /// The least that the arrival clock showed at `sent_at`, by the terms of any chapter that had begun. Each
    /// ties its planner's wall clock to that one, which can only have stepped forwards since. Zero without any.
    pub fn clock_at(&self, sent_at: Stamp) -> Stamp {
        let begun = self.chapters().map(|it| it.terms).filter(|it| it.from <= sent_at);
        let by = |Terms { from, until, closes, .. }| {
            closes + (sent_at - from) - (until - from) - grace(until - from)
        };
        begun.map(by).min().unwrap_or_default()
    }

    /// A guess at the arrival clock.
    pub fn clock(&self, now: Instant) -> Stamp {
        self.heard.0 + (now - self.heard.1)
    }

    /// What may have expired, in any part.
    pub fn reach(&self) -> Option<Reach> {
        further(self.reach, self.gone)
    }

    /// Covers the messages of every chapter that it no longer lists, or never did.
    pub fn expired(&self) -> Expired {
        self.expired.and(self.dropped)
    }

    pub fn on_reach(&mut self, chapter: Option<Reach>) {
        self.gone = further(self.gone, chapter);
    }

    pub fn longest_lease(&self) -> Duration {
        self.reach.map_or(Duration::ZERO, |reach| longest_lease(reach.age))
    }

    /// Returns false if there is no room for it.
    pub fn add(&mut self, pointer: Key, payload: &[u8]) -> bool {
        let Ok(Pointer { terms, closed }) = codec::decode(payload) else { return true };
        let id = terms.id(self.topic);
        let is_usable = terms.from < terms.until && terms.until - pointer.sent_at <= LONGEST_LEASE;
        let (is_confirmed, is_closed, has_lapsed, longest_span, shunned_until) = Default::default();
        let mut chapter = Chapter {
            id,
            terms,
            pointer,
            is_confirmed,
            is_closed,
            has_lapsed,
            longest_span,
            shunned_until,
        };
        chapter.longest_span = chapter.span();
        if !is_usable {
            return true;
        } else if let Some(known) = self.chapters.get_mut(&id) {
            known.longest_span = known.longest_span.max(chapter.longest_span);
            return true;
        } else if self.chapters.len() >= MAX_CHAPTERS {
            return false;
        }
        self.closed = self.closed.max(closed);
        let at = self.chapters.partition_point(|_, it| it.terms.closes <= terms.closes);
        self.chapters.shift_insert(at, id, chapter);
        true
    }

    /// Takes a page of its contents. Returns false if they list too many chapters.
    pub fn take_page(&mut self, now: Instant, reading: Reading, page: &Page) -> bool {
        self.expired = page.signs.expired.filter(|_| reading.is_whole).unwrap_or(Expired::ALL);
        let has_room = self.take_pointers(now, reading, page);
        self.overflowed = (!has_room).then(|| self.overflowed.unwrap_or(now));
        has_room
    }

    /// Whether a new book may find fewer chapters than the too many of this one.
    pub fn is_spoilt(&self, now: Instant) -> bool {
        self.overflowed.is_some_and(|since| now - since > OVERFLOW_LIFE)
    }

    fn take_pointers(&mut self, now: Instant, reading: Reading, page: &Page) -> bool {
        if !page.messages.iter().all(|message| self.add(message.key, &message.payload)) {
            return false;
        }
        let mut marks: Vec<_> = page.newer.front().1.iter().map(|it| it.1).collect();
        marks.sort_unstable();
        self.passed = marks.into_iter().nth_back(1).unwrap_or_default().max(self.passed);
        for chapter in self.chapters.values_mut().filter(|it| !it.has_lapsed) {
            let words = page.signs.paces.iter().filter(|it| chapter.has_lapsed_at(**it));
            chapter.has_lapsed = words.count() > 1;
        }
        if reading.is_whole {
            self.cursor.clone_from(&page.newer);
        }
        if reading.is_whole && !page.more {
            self.read_at = self.read_at.max(page.newer.marks.covered());
            (self.heard, self.reach) = ((page.signs.clock, now), page.signs.reach);
            return self.open(now).nth(MAX_OPEN).is_none();
        }
        true
    }

    /// Returns whether the contents are to be read again, since some pointer should have expired.
    /// Clocks and settings can only suggest that.
    pub fn begin_recount(&mut self, now: Instant) -> bool {
        let (Some(reach), lease) = (self.reach, self.longest_lease()) else { return false };
        let is_old = |it: &Chapter| it.terms.closes < reach.arrived - 3 * lease;
        let is_due = now >= self.next_recount && self.chapters().next().is_some_and(is_old);
        if !is_due || self.unlisted.is_some() {
            return false;
        }
        // Any other may be missed because its pointer is still on its way to the keepers.
        let past = self.chapters().take_while(|it| it.terms.closes <= self.read_at);
        self.unlisted = Some(past.map(|it| it.id).collect());
        self.next_recount = now + lease.max(RECOUNT_PAUSE);
        true
    }

    pub fn take_recounted(&mut self, page: &Page) {
        let Some(unlisted) = &mut self.unlisted else { return };
        for Pointer { terms, .. } in page.messages.iter().flat_map(|it| codec::decode(&it.payload))
        {
            unlisted.swap_remove(&terms.id(self.topic));
        }
    }

    /// If the recount `is_whole`, forgets the chapters that no new reader would find.
    pub fn end_recount(&mut self, is_whole: bool) {
        if let Some(gone) = self.unlisted.take().filter(|_| is_whole) {
            let gone = self.chapters.extract_if(.., |id, _| gone.contains(id));
            self.dropped = self.dropped.and(Expired::of(gone.map(|it| it.1.extent())));
        }
    }

    /// A planner's word may be false, so it counts only once no writer would use the chapter anyway.
    pub fn is_closed(&self, chapter: &Chapter) -> bool {
        chapter.is_closed || chapter.has_lapsed && chapter.terms.closes <= self.closed
    }

    /// Whether readers may by now take that word of the chapter `id`, which `closes` then.
    pub fn may_have_lapsed(&self, now: Instant, id: TopicId, closes: Stamp) -> bool {
        self.clock(now) >= closes || self.get(id).is_some_and(|it| now - self.heard.1 > it.span())
    }

    /// A quorum of a chapter's keepers has just shown an arrival clock of at least `clock`.
    pub fn on_clock(&mut self, id: TopicId, clock: Stamp) {
        if let Some(chapter) = self.chapters.get_mut(&id) {
            chapter.is_closed |= clock >= chapter.terms.closes;
        }
    }

    /// The chapter has closed with no message, so nobody need read it again.
    pub fn strike(&mut self, id: TopicId) {
        self.dropped = self.dropped.and(Expired::of(self.get(id).map(Chapter::extent)));
        self.struck.extend(self.chapters.shift_remove(&id).map(|it| (id, it.terms.closes)));
        self.struck.drain(..self.struck.len().saturating_sub(MAX_OPEN));
    }

    /// When a chapter closes, though it may have been struck lately.
    pub fn closes(&self, id: TopicId) -> Option<Stamp> {
        self.get(id).map(|it| it.terms.closes).or(self.struck.get(&id).copied())
    }

    /// A time by which all that were to close have.
    pub fn closed_through(&self) -> Stamp {
        let open = self.chapters().find(|it| !self.is_closed(it));
        open.map_or(Stamp::MAX, |it| it.terms.closes - Duration::from_micros(1)).min(self.read_at)
    }

    /// The pointers that a writer may come to need, and has yet to confirm.
    pub fn unconfirmed(&self, now: Instant) -> impl Iterator<Item = Key> {
        self.open(now).filter(|it| !it.is_confirmed).map(|it| it.pointer)
    }

    /// Takes the keepers' answers on where those are.
    pub fn confirm(&mut self, now: Instant, findings: &[(NodeId, Finding)]) {
        let (longest, clock) = (self.longest_lease(), self.clock(now));
        for chapter in self.chapters.values_mut().rev().take_while(|it| it.terms.closes > clock) {
            let Chapter { terms, pointer, .. } = *chapter;
            let arrivals = findings.iter().filter_map(|it| arrival(&it.1, pointer));
            let mut arrivals: Vec<_> = arrivals.filter(|at| is_timely(*at, terms.closes)).collect();
            arrivals.sort_unstable();
            let together = arrivals.windows(COPIES).any(|it| it[COPIES - 1] - it[0] <= DATE_SPREAD);
            chapter.is_confirmed |= together && terms.until - pointer.sent_at <= longest;
        }
    }

    /// Those that may be written in, now or later.
    pub fn usable(&self, now: Instant) -> impl Iterator<Item = &Chapter> {
        self.open(now).filter(move |it| it.is_confirmed && it.shunned_until <= now)
    }

    /// Where a message should go. Of two, the later has taken over.
    pub fn choose(&self, now: Instant, sent_at: Stamp) -> Option<&Chapter> {
        let fitting = self.usable(now).filter(|it| it.terms.covers(sent_at));
        fitting.max_by_key(|it| (it.terms.from, it.id))
    }

    pub fn shun(&mut self, id: TopicId, until: Instant) {
        if let Some(chapter) = self.chapters.get_mut(&id) {
            chapter.shunned_until = until;
        }
    }

    /// How often it is worth looking for news.
    pub fn pace(&self, now: Now) -> Duration {
        let lease = match (self.choose(now.instant, now.wall), self.chapters().next_back()) {
            (Some(current), _) => current.terms.until - current.terms.from,
            (None, Some(last)) => self.clock(now.instant) - last.terms.closes,
            (None, None) => Duration::ZERO,
        };
        (lease / 8).clamp(FRESHEST, STALEST)
    }

    fn open(&self, now: Instant) -> impl Iterator<Item = &Chapter> {
        let soon = self.clock(now) + LAST_CALL;
        self.chapters()
            .rev()
            .take_while(move |it| it.terms.closes > soon)
            .filter(|it| !it.is_closed)
    }
}

/// When a keeper says that a record came, which it was asked to locate.
pub fn arrival(finding: &Finding, key: Key) -> Option<Stamp> {
    finding.late.iter().find(|it| it.0 == key).map(|it| it.1)
}

/// Whether a record was on its keeper's disk well before a chapter `closes`.
pub fn is_timely(arrived: Stamp, closes: Stamp) -> bool {
    Came::of(arrived) != Came::Backdated && arrived + MARGIN <= closes
}

fn further(a: Option<Reach>, b: Option<Reach>) -> Option<Reach> {
    let both = |a: Reach, b: Reach| Reach {
        sent: a.sent.max(b.sent),
        arrived: a.arrived.max(b.arrived),
        age: a.age.min(b.age),
    };
    a.into_iter().chain(b).reduce(both)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn a_time_is_dated_by_the_chapters_before_it_and_not_by_a_later_step_of_the_clock() {
        let (day, mut book) =
            (|count| Stamp(0) + count * DAY, Book::new(Instant(0), TopicId([1; 16])));
        for (from, stepped) in [(10, 100), (20, 101), (30, 105)] {
            let closes = day(from + 1 + stepped) + grace(DAY);
            let terms = Terms { from: day(from), until: day(from + 1), closes, salt: 0 };
            book.add(
                Key::first_at(terms.from),
                &codec::encode(&Pointer { terms, closed: Stamp(0) }),
            );
        }
        assert_eq!([9, 15, 35].map(|it| book.clock_at(day(it))), [0, 115, 135].map(day));
    }

    #[test]
    fn a_chapter_from_clocks_that_were_weeks_behind_is_kept_for_a_retention() {
        let (now, mut book) = (Stamp(0) + 1000 * DAY, Book::new(Instant(0), TopicId([1; 16])));
        let from = now - 40 * DAY;
        let terms = Terms { from, until: from + DAY / 24, closes: now, salt: 0 };
        book.add(Key::first_at(from), &codec::encode(&Pointer { terms, closed: Stamp(0) }));
        let mut kept_after = |(days, is_whole)| {
            let (clock, oldest) = (now + days * DAY, now + days * DAY - 30 * DAY);
            (book.heard.0, book.read_at) = (clock, clock);
            book.reach = Some(Reach { sent: oldest, arrived: oldest, age: 30 * DAY });
            book.begin_recount(Instant(0) + days * DAY);
            book.end_recount(is_whole);
            book.chapters().len()
        };
        let recounts = [(0, true), (30, true), (39, false), (40, true)];
        assert_eq!(recounts.map(&mut kept_after), [1, 1, 1, 0]);
    }
}
