//! A subscription to a topic that has chapters.
//!
//! It reads whole pages until it has caught up. It then follows the home, the contents and each open
//! chapter as ordinary subscriptions, its *legs*. A chapter that closes is read to its end, and dropped.

use std::time::Duration;

use base::{COPIES, Instant, Key, Map, Message, Refusal, Set, Topic, TopicId};

use super::book::{Book, MAX_OPEN};
use super::calls::{Action, Calls, Purpose};
use super::page::{Request, is_final};
use super::read_position::{ReadPosition, edge};
use crate::api::{
    Call, Command, DEADLINE, Event, MAX_PAGE, MAX_WIDE_PAGE, Notice, Page, Reply, Start,
};
use crate::client::Outset;
use crate::streams::{Given, HELD_UP, Handover, Headway, Novelty};
use crate::wire::cursor::Cursor;

/// Before what has failed, or found a chapter still open, is tried again.
const PAUSE: Duration = Duration::from_millis(500);
/// A chapter that stays open is read ever more rarely, down to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct Stream {
    call: Call,
    pub topic: Topic,
    /// `None` until one without a cursor has read the latest page.
    place: Option<ReadPosition>,
    stage: Stage,
    given: Given,
    may_repeat: bool,
    is_answered: bool,
    /// When it subscribed.
    asked: Instant,
    /// When it last began a page of the whole topic.
    page_began: Instant,
    legs: Map<TopicId, Leg>,
    /// The chapters that it has had the whole of.
    finished: Set<TopicId>,
    /// The interruption that the user last heard of, unless it is over.
    told: Option<Refusal>,
    /// When it last heard of expiry, unless it has had a message since. Each leg may bring that news.
    told_of_expiry: Option<Instant>,
    headway: Headway,
    /// No leg has brought a message since the home last gave a cursor alone.
    is_quiet: bool,
    /// Where it began in each part that was open then, if it is from now.
    outsets: Vec<(TopicId, Outset)>,
    /// Its first cursor is that of the latest page, so nothing from before it is still to come.
    began_by_reading: bool,
    /// By when it must say that it has [caught up](Command::CatchUp).
    awaited: Option<Instant>,
    /// What each leg must then show.
    demand: Demand,
}

/// The [`Command`] of that name.
#[derive(Clone, Copy, PartialEq)]
enum Demand {
    CatchUp,
    Confirm(Instant),
    Sweep,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// For the user to ask for a page of the backlog.
    Asked,
    /// For that page.
    Owed,
    /// It reads its backlog unasked, from this time on.
    Due(Instant),
    Reading,
    Live,
}

struct Leg {
    state: State,
    /// Where it last began to read.
    from: Cursor,
    /// When that was, until it is answered.
    asked: Option<Instant>,
    trouble: Option<Refusal>,
    headway: Headway,
    currency: Currency,
}

/// Whether a leg has caught up since its stream was last asked to.
#[derive(Clone, Copy, Default, PartialEq)]
enum Currency {
    #[default]
    Unknown,
    Asked,
    CaughtUp,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Due(Instant),
    Following(Call),
    Draining(Call),
}

/// An error ends the stream. The user has been told.
pub type Outcome = Result<(), Refusal>;

impl Stream {
    pub fn new(now: Instant, calls: &mut Calls, handover: Handover) -> Self {
        let Handover { call, topic, cursor, given, may_repeat, is_answered, told, .. } = handover;
        let stage = if handover.is_paced { Stage::Asked } else { Stage::Due(now) };
        let (place, (legs, finished, told_of_expiry)) =
            (cursor.map(ReadPosition::of), Default::default());
        let outsets = handover.outset.map(|it| (topic.id(), *it)).into_iter().collect();
        let mut stream = Self {
            call,
            topic,
            place,
            stage,
            given,
            may_repeat,
            is_answered,
            asked: handover.asked,
            page_began: now,
            legs,
            finished,
            told,
            told_of_expiry,
            headway: Headway::default(),
            is_quiet: true,
            outsets,
            began_by_reading: false,
            awaited: handover.awaited,
            demand: Demand::CatchUp,
        };
        if handover.owes_page {
            stream.answer(calls);
            calls.reply(call, Reply::Page(Ok(Box::new(Page::empty(stream.place().cursor())))));
        }
        stream
    }

    pub fn given_mut(&mut self) -> &mut Given {
        &mut self.given
    }

    pub fn outset(&self, part: TopicId) -> Option<&Outset> {
        self.outsets.iter().find(|it| it.0 == part).map(|it| &it.1)
    }

    /// Its legs are asked as it [advances](Self::advance).
    pub fn catch_up(&mut self, now: Instant, calls: &mut Calls, command: &Command) {
        self.demand = match (self.awaited, command) {
            (None, Command::ConfirmStart) if self.began_by_reading => {
                return calls.reply(self.call, Reply::CaughtUp(Ok(())));
            }
            (None, Command::Confirm(through)) => Demand::Confirm(*through),
            (None, Command::CatchUp) => Demand::CatchUp,
            // One answer must do for both.
            _ => Demand::Sweep,
        };
        self.awaited = Some(now + DEADLINE);
        self.legs.values_mut().for_each(|leg| leg.currency = Currency::Unknown);
    }

    fn end_wait(&mut self, calls: &mut Calls, outcome: Outcome) {
        if self.awaited.take().is_some() {
            calls.reply(self.call, Reply::CaughtUp(outcome));
        }
    }

    pub fn end(self, calls: &mut Calls) {
        if self.stage == Stage::Owed {
            calls.reply(self.call, Reply::Page(Err(Refusal::Invalid)));
        }
        self.legs.into_values().for_each(|leg| leg.stop(calls));
    }

    /// The user is ready for the next page of its backlog. `None` if it has none.
    pub fn more(&mut self, now: Instant, (limit, max_bytes): (usize, usize)) -> Option<Request> {
        (self.stage == Stage::Asked).then(|| {
            self.stage = Stage::Owed;
            self.request(now, limit, max_bytes)
        })
    }

    /// Starts what is due. Returns a page of the whole topic that it needs, if any.
    pub fn advance(
        &mut self,
        now: Instant,
        calls: &mut Calls,
        book: &mut Book,
    ) -> Result<Option<Request>, Refusal> {
        if self.awaited.is_some_and(|until| until <= now) {
            self.end_wait(calls, Err(self.told.unwrap_or(Refusal::Unreachable)));
        }
        match self.stage {
            Stage::Due(at) if at <= now => {
                self.stage = Stage::Reading;
                let limit = if self.place.is_some() { MAX_WIDE_PAGE } else { 1 };
                return Ok(Some(self.request(now, limit, usize::MAX)));
            }
            Stage::Reading | Stage::Owed if self.is_answered && self.is_held_up(now) => {
                self.tell(calls, self.told.or(Some(Refusal::Unreachable)))
            }
            Stage::Live => {
                self.tend_legs(now, calls, book)?;
                self.tell_of_legs(now, calls);
            }
            _ => {}
        }
        Ok(None)
    }

    /// Takes the page that [`Self::more`] or [`Self::advance`] asked for.
    pub fn on_page(
        &mut self,
        now: Instant,
        calls: &mut Calls,
        page: Result<Page, Refusal>,
    ) -> Outcome {
        let is_owed = std::mem::replace(&mut self.stage, Stage::Reading) == Stage::Owed;
        let mut page = match page {
            Ok(page) => page,
            // Its cursor must wait for keepers. It goes on unasked, since only then can it pause.
            Err(reason @ Refusal::Unconfirmed) if self.place.is_some() => {
                self.stage = Stage::Due(now + PAUSE);
                self.answer(calls);
                self.tell(calls, Some(reason));
                if is_owed {
                    let page = Page::held_up(self.place().cursor());
                    calls.reply(self.call, Reply::Page(Ok(Box::new(page))));
                }
                return Ok(());
            }
            Err(reason) if is_owed => {
                calls.reply(self.call, Reply::Page(Err(reason)));
                return Err(reason);
            }
            Err(reason) if !self.is_answered => return self.refuse(calls, reason),
            Err(reason) => {
                self.stage = Stage::Due(now + PAUSE);
                self.tell(calls, Some(reason));
                return Ok(());
            }
        };
        if self.place.is_none() {
            return self.begin(now, calls, page);
        }
        // On a quiet topic it gets no other cursor, and this one must not grow old.
        if page.finds_nothing_unread() {
            self.place().catch_up(page.newer.unread_since);
        }
        self.answer(calls);
        self.place = Some(ReadPosition::of(page.newer.clone()));
        let (front, has_news) = (self.place().through(), self.has_news(&page));
        let is_stuck = page.more && self.headway.is_stuck(front, has_news);
        // A slow page ends before the part that it has waited for.
        let is_slow = self.headway.is_outrun(now, &page, now - self.page_began)
            || page.more && self.is_held_up(now);
        let trouble = is_stuck.then_some(Refusal::Overloaded);
        self.tell(calls, trouble.or(is_slow.then_some(Refusal::Unreachable)));
        let renewal = page.renewal();
        if std::mem::take(&mut page.expired) {
            self.tell_of_expiry(now, calls);
        }
        self.stage = match (page.more, is_owed) {
            _ if is_stuck => Stage::Due(now + PAUSE),
            (false, _) => Stage::Live,
            (true, true) => Stage::Asked,
            (true, false) => Stage::Due(now),
        };
        // It goes on unasked, since only then can it pause.
        page.more &= !is_stuck;
        let mut outcome = Ok(());
        for (message, cursor) in
            page.messages.split_off(0).into_iter().zip(page.cursors.split_off(0))
        {
            match self.admit(now, &message) {
                Ok(Novelty::Repeat) if is_owed => {}
                Ok(_) if is_owed => {
                    page.messages.push(message);
                    page.cursors.push(cursor);
                }
                Ok(novelty) => self.pass_on(calls, novelty, Event { message, cursor }),
                Err(reason) => {
                    outcome = Err(reason);
                    break;
                }
            }
        }
        match outcome {
            // What the page would have brought comes again when the user resumes.
            Err(reason) if is_owed => calls.reply(self.call, Reply::Page(Err(reason))),
            Err(reason) => return self.refuse(calls, reason),
            Ok(()) if is_owed => calls.reply(self.call, Reply::Page(Ok(Box::new(page)))),
            Ok(()) => {}
        }
        renewal.into_iter().for_each(|reply| calls.reply(self.call, reply));
        outcome
    }

    /// Begins after the latest page, unless too few keepers of some part have said where that ends.
    fn begin(&mut self, now: Instant, calls: &mut Calls, page: Page) -> Outcome {
        if page.signs.is_early && now + 2 * PAUSE >= self.asked + DEADLINE {
            return self.refuse(calls, Refusal::Unreachable);
        } else if page.signs.is_early {
            self.stage = Stage::Due(now + PAUSE);
            return Ok(());
        }
        let place = ReadPosition::of(page.newer).without_rewind();
        let read = place.parts().filter(|it| it.marks.len() >= COPIES);
        self.outsets = read.map(|it| (it.topic, Outset::at(it))).collect();
        (self.place, self.stage, self.began_by_reading) = (Some(place), Stage::Live, true);
        self.answer(calls);
        Ok(())
    }

    /// Takes a reply to the leg for `part`.
    pub fn on_leg(
        &mut self,
        now: Instant,
        calls: &mut Calls,
        book: &mut Book,
        part: TopicId,
        reply: Reply,
    ) -> Outcome {
        let reply = match reply {
            Reply::Again { .. } if part.is_contents() => return Ok(()),
            Reply::Again { event, .. } => Reply::Event(event),
            other => other,
        };
        let has_news = matches!(&reply, Reply::Page(Ok(page)) if self.has_news(page));
        let Some(leg) = self.legs.get_mut(&part) else { return Ok(()) };
        let is_first = leg.asked.take_if(|_| !matches!(reply, Reply::CaughtUp(_))).is_some();
        match reply {
            Reply::CaughtUp(Ok(())) => leg.currency = Currency::CaughtUp,
            Reply::CaughtUp(Err(reason)) => self.end_wait(calls, Err(reason)),
            Reply::Event(event) if part.is_contents() => {
                if !book.add(event.message.key, &event.message.payload) {
                    return self.refuse(calls, Refusal::Overloaded);
                }
                return self.tend_legs(now, calls, book);
            }
            Reply::Event(event) => return self.give(now, calls, book, *event),
            // The home says so too, if it is true of any message.
            Reply::Notice(Notice::Expired) if part.is_contents() => {}
            Reply::Notice(Notice::Expired) => self.tell_of_expiry(now, calls),
            Reply::Notice(Notice::Interrupted(reason)) => leg.trouble = Some(reason),
            Reply::Notice(Notice::Live) => leg.trouble = None,
            Reply::Subscribed(Ok(_)) if is_first => leg.trouble = None,
            Reply::Subscribed(Ok(cursor)) if part == self.topic.id() => {
                self.on_quiet(calls, *cursor)
            }
            Reply::Subscribed(Ok(cursor)) if part.is_chapter() => self.place().set(*cursor),
            Reply::Subscribed(Err(reason)) | Reply::Page(Err(reason)) => {
                let trouble = Some(reason).filter(|it| *it != Refusal::TooLate);
                (leg.state, leg.trouble) = (State::Due(now + PAUSE), trouble);
            }
            Reply::Page(Ok(mut page)) => {
                let overdue = book.get(part).map_or(PAUSE, |it| book.clock(now) - it.terms.closes);
                let pause = (overdue / 16).clamp(PAUSE, LONGEST_PAUSE);
                let is_stuck = page.more && leg.headway.is_stuck(page.newer.front().0, has_news);
                leg.state = State::Due(if page.more && !is_stuck { now } else { now + pause });
                // So few keepers may all lack what the others have acknowledged.
                let is_blind = !page.complete && page.newer.front().1.len() < COPIES;
                let trouble = is_stuck.then_some(Refusal::Overloaded);
                leg.trouble = trouble.or(is_blind.then_some(Refusal::Unreachable));
                if leg.currency == Currency::Asked && !page.more && !is_blind {
                    leg.currency = Currency::CaughtUp;
                }
                // Its cursor lacks the others' marks, and they would list what came before the stream.
                if is_blind && page.messages.is_empty() && !page.more {
                    page.newer.clone_from(&leg.from);
                }
                self.on_drained(now, calls, book, *page)?;
            }
            _ => {}
        }
        self.tell_of_legs(now, calls);
        Ok(())
    }

    fn tell_of_legs(&mut self, now: Instant, calls: &mut Calls) {
        let troubles = self.legs.values().filter_map(|leg| leg.trouble(now));
        self.tell(calls, troubles.max_by_key(|it| it.is_over_quota()));
        if self.legs.values().all(|leg| leg.currency == Currency::CaughtUp) {
            self.end_wait(calls, Ok(()));
        }
    }

    fn on_drained(
        &mut self,
        now: Instant,
        calls: &mut Calls,
        book: &mut Book,
        page: Page,
    ) -> Outcome {
        if page.expired {
            self.tell_of_expiry(now, calls);
        }
        let id = page.newer.topic;
        let is_over = !page.more && book.get(id).is_none_or(|chapter| is_final(chapter, &page));
        for (message, cursor) in page.messages.into_iter().zip(page.cursors) {
            self.give(now, calls, book, Event { message, cursor })?;
        }
        self.place().set(if is_over { Cursor::at(id, Key::MAX) } else { page.newer });
        if is_over {
            self.legs.swap_remove(&id);
            self.finished.retain(|id| book.get(*id).is_some());
            self.finished.insert(id);
            calls.update(self.call, book.topic);
            *self.place() = self.place().restated(book);
        }
        self.tend_legs(now, calls, book)
    }

    /// Gives each part that it lacks anything of a leg that is at work, and a name in its place.
    fn tend_legs(&mut self, now: Instant, calls: &mut Calls, book: &Book) -> Outcome {
        let place = self.place.as_mut().expect("a live stream has a place");
        let unfinished =
            book.chapters().filter(|it| !place.is_past(it) && !self.finished.contains(&it.id));
        let cursors = unfinished.map(|chapter| (chapter, place.in_chapter(chapter)));
        let lacking =
            cursors.filter(|(it, at)| self.legs.contains_key(&it.id) || edge(it, at).is_some());
        let mut cursors: Vec<_> = lacking.map(|(_, cursor)| cursor).collect();
        if cursors.len() > MAX_OPEN {
            return self.refuse(calls, Refusal::Overloaded);
        }
        cursors.iter().for_each(|cursor| place.set(cursor.clone()));
        cursors.extend([place.home().clone(), book.cursor().clone()]);
        let mut has_lost = false;
        for (_, leg) in self.legs.extract_if(.., |id, _| cursors.iter().all(|it| it.topic != *id)) {
            // Another reader may have found its chapter empty since all of that has expired.
            let from = place.start(book, leg.from.clone());
            has_lost |= book.reach().is_some_and(|reach| from.is_beyond(reach));
            leg.stop(calls);
        }
        for after in cursors.into_iter().map(|it| place.start(book, it)) {
            let id = after.topic;
            let leg = self.legs.entry(id).or_insert_with(|| Leg::new(now, after.clone()));
            let is_past = book.get(id).is_some_and(|it| it.terms.closes <= book.clock(now));
            let is_wanted = self.awaited.is_some() && leg.currency == Currency::Unknown;
            match leg.state {
                State::Due(at) if at <= now || is_wanted => {}
                State::Following(call) if is_past => calls.cancel(call),
                State::Following(_) if is_wanted => {
                    leg.catch_up(calls, self.demand);
                    continue;
                }
                _ => continue,
            }
            let topic = if id.is_contents() { Topic::contents(id) } else { self.topic.part(id) };
            let purpose = Purpose::Leg { stream: self.call, part: id };
            leg.from.clone_from(&after);
            leg.asked.get_or_insert(now);
            leg.state = if is_past {
                let (start, limit, max_bytes) = (Start::After(after), MAX_PAGE, usize::MAX);
                let read = Command::History { topic, start, limit, max_bytes, partial: true };
                State::Draining(calls.ask(self.call, purpose, read))
            } else {
                let subscribe = Command::Subscribe { topic, after: Some(after) };
                let call = calls.ask(self.call, purpose, subscribe);
                let outset = self.outsets.iter().filter(|it| it.0 == id);
                outset.for_each(|it| calls.push(Action::Outset(call, it.1.clone())));
                State::Following(call)
            };
            if self.awaited.is_some() && leg.currency != Currency::CaughtUp {
                leg.catch_up(calls, self.demand);
            }
        }
        if has_lost {
            self.tell_of_expiry(now, calls);
        }
        Ok(())
    }

    fn give(&mut self, now: Instant, calls: &mut Calls, book: &Book, event: Event) -> Outcome {
        let Event { message, cursor } = event;
        let belongs = book.get(cursor.topic).is_none_or(|it| it.terms.covers(message.key.sent_at));
        self.is_quiet = false;
        if self.are_legs_live() {
            self.place().catch_up(cursor.unread_since);
        }
        self.place().set(cursor);
        match belongs.then(|| self.admit(now, &message)) {
            Some(Ok(novelty)) => {
                self.place().pass(message.key);
                let event = Event { message, cursor: self.place().cursor() };
                self.pass_on(calls, novelty, event);
            }
            Some(Err(reason)) => return self.refuse(calls, reason),
            None => {}
        }
        Ok(())
    }

    /// The home has long had no message, and gives a new cursor.
    fn on_quiet(&mut self, calls: &mut Calls, home: Cursor) {
        let is_live = self.are_legs_live() && self.told.is_none();
        if std::mem::replace(&mut self.is_quiet, true) && is_live {
            self.place().catch_up(home.caught_up());
            self.place().set(home);
            calls.reply(self.call, Reply::Subscribed(Ok(Box::new(self.place().cursor()))));
        }
    }

    fn are_legs_live(&self) -> bool {
        self.legs
            .values()
            .all(|leg| leg.trouble.is_none() && matches!(leg.state, State::Following(_)))
    }

    fn pass_on(&mut self, calls: &mut Calls, novelty: Novelty, event: Event) {
        self.given.reply(novelty, event).into_iter().for_each(|it| calls.reply(self.call, it));
    }

    /// A retry may have put a message in two parts.
    fn admit(&mut self, now: Instant, message: &Message) -> Result<Novelty, Refusal> {
        self.told_of_expiry = None;
        match self.given.admit(now, message) {
            Novelty::Unsure if !self.may_repeat => Err(Refusal::TooLate),
            novelty => Ok(novelty),
        }
    }

    fn has_news(&self, page: &Page) -> bool {
        page.messages.iter().any(|message| !self.given.has(message.key))
    }

    fn place(&mut self) -> &mut ReadPosition {
        self.place.as_mut().expect("it has a cursor by now")
    }

    fn is_held_up(&self, now: Instant) -> bool {
        now - self.page_began > HELD_UP
    }

    fn request(&mut self, now: Instant, limit: usize, max_bytes: usize) -> Request {
        self.page_began = now;
        let start = self.place.as_ref().map_or(Start::Latest, |it| Start::After(it.cursor()));
        let is_waited_for = !self.is_answered && self.stage != Stage::Owed;
        let deadline = if is_waited_for { self.asked } else { now } + DEADLINE;
        let topic = self.topic.clone();
        // A stream goes on where no page can be sure. Its legs come back for what one lacked.
        Request { topic, start, limit, max_bytes, partial: true, deadline, wall: None }
    }

    fn refuse(&self, calls: &mut Calls, reason: Refusal) -> Outcome {
        calls.reply(self.call, Reply::Subscribed(Err(reason)));
        Err(reason)
    }

    fn answer(&mut self, calls: &mut Calls) {
        if !std::mem::replace(&mut self.is_answered, true) {
            let cursor = Box::new(self.place().cursor());
            calls.reply(self.call, Reply::Subscribed(Ok(cursor)));
        }
    }

    /// Tells the user of an interruption, or that there is none, if that is news.
    fn tell(&mut self, calls: &mut Calls, interruption: Option<Refusal>) {
        if std::mem::replace(&mut self.told, interruption) != interruption {
            let notice = interruption.map_or(Notice::Live, Notice::Interrupted);
            calls.reply(self.call, Reply::Notice(notice));
        }
    }

    fn tell_of_expiry(&mut self, now: Instant, calls: &mut Calls) {
        if self.told_of_expiry.is_none_or(|at| now - at > PAUSE) {
            self.told_of_expiry = Some(now);
            calls.reply(self.call, Reply::Notice(Notice::Expired));
        }
    }
}

impl Leg {
    fn new(now: Instant, from: Cursor) -> Self {
        let (asked, trouble, headway, currency) = Default::default();
        let state = State::Due(now);
        Self { state, from, asked, trouble, headway, currency }
    }

    /// One that drains must only just have asked for its page.
    fn catch_up(&mut self, calls: &mut Calls, demand: Demand) {
        self.currency = Currency::Asked;
        if let State::Following(call) = self.state {
            let command = match demand {
                Demand::CatchUp => Command::CatchUp,
                Demand::Confirm(through) => Command::Confirm(through),
                Demand::Sweep => Command::Sweep,
            };
            calls.push(Action::Command(call, command));
        }
    }

    fn trouble(&self, now: Instant) -> Option<Refusal> {
        let is_held_up = self.asked.is_some_and(|at| now - at > HELD_UP);
        self.trouble.or(is_held_up.then_some(Refusal::Unreachable))
    }

    fn stop(self, calls: &mut Calls) {
        if let State::Following(call) | State::Draining(call) = self.state {
            calls.cancel(call);
        }
    }
}
