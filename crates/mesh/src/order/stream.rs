//! One subscription's replies, put in their senders' order. No cursor passes a message that is held.

use std::time::Duration;

use base::{Bucket, Instant, Message, Refusal, Stamp, Standing, Topic};

use super::held::{Entry, Held, Number, awaited};
use super::proof::{Look, Reading, Situation};
use super::{Action, Shared};
use crate::api::{Call, Command, DEADLINE, Event, Notice, Page, Reply};
use crate::wire::cursor::Cursor;

/// A predecessor that a lost packet has delayed comes within this time, which spares a read.
const GRACE: Duration = Duration::from_secs(1);
/// All senders wait so long for the read that shows a predecessor to lie before the stream. A resumed stream
/// then gives its backlog in history's order.
const PAUSE: Duration = Duration::from_secs(1);
/// A stream that has held a message for so long says that it is interrupted.
const HELD_UP: Duration = Duration::from_secs(3);
/// The parts below give a message within this time, or say that they are interrupted.
const SILENCE: Duration = Duration::from_secs(30);
/// The weight that one stream holds, and all together. Past either, the topic is outrunning its reader.
const MAX_WEIGHT: (usize, usize) = (16 << 20, 64 << 20);

pub struct Stream {
    call: Call,
    number: u64,
    topic: Topic,
    /// Where the parts below have got to, and the time of the last message behind where they began.
    place: Option<Cursor>,
    outset: Stamp,
    opened: Instant,
    /// How far the lap covers that its cursor was within, if any. It leaves later arrivals to the next.
    lap: Option<Stamp>,
    /// How many messages they have given.
    count: Number,
    /// They have given all that was acknowledged before this, and is owed. `None` while they may have a backlog.
    whole: Option<Instant>,
    /// Why they are interrupted, and since when.
    trouble: Option<(Refusal, Instant)>,
    told: Option<Refusal>,
    /// When the user last asked for a page, while its backlog lasts.
    paced: Option<Instant>,
    catch_up: Option<CatchUp>,
    reads: Bucket,
    hold: Option<Box<Hold>>,
    timer: Instant,
}

/// One that the user is owed an answer to.
#[derive(Clone, Copy)]
struct CatchUp {
    deadline: Instant,
    /// How many messages had come when the parts below answered it.
    through: Option<Number>,
}

#[derive(Default)]
struct Hold {
    held: Held,
    reading: Reading,
    /// Nothing goes until then, or until no read is due.
    paused_until: Option<Instant>,
    /// The page that its messages are to go in.
    page: Option<Box<Page>>,
}

impl Stream {
    /// The one that `command` asks for, if it subscribes.
    pub fn new(now: Instant, shared: &mut Shared, call: Call, command: &Command) -> Option<Self> {
        let (topic, after, paced) = match command {
            Command::Subscribe { topic, after } => (topic, after.as_ref(), None),
            Command::Resume { topic, after } => (topic, Some(after), Some(now)),
            Command::Listen { topic } => (topic, None, None),
            _ => return None,
        };
        shared.numbers += 1;
        Some(Self {
            call,
            number: shared.numbers,
            topic: topic.clone(),
            place: after.cloned(),
            outset: after.map_or(Stamp(0), |it| it.last_key().sent_at),
            opened: now,
            lap: after.and_then(Cursor::lap_covers),
            count: 0,
            whole: after.is_none().then_some(now),
            trouble: None,
            told: None,
            paced,
            catch_up: None,
            reads: Bucket::default(),
            hold: None,
            timer: Instant::MAX,
        })
    }

    pub fn on_command(&mut self, now: Instant, command: &Command) {
        match command {
            Command::CatchUp => {
                self.catch_up = Some(CatchUp { deadline: now + DEADLINE, through: None })
            }
            _ => self.paced = self.paced.and(Some(now)),
        }
    }

    pub fn is_ended_by(&self, reply: &Reply) -> bool {
        match reply {
            Reply::Subscribed(outcome) => outcome.is_err(),
            Reply::Page(outcome) => outcome.is_err() && self.paced.is_some(),
            _ => false,
        }
    }

    /// What it holds lies ahead of every cursor that it has given.
    pub fn end(mut self, shared: &mut Shared) {
        if let Some(mut page) = self.hold.as_mut().and_then(|it| it.page.take()) {
            page.newer = self.cursor();
            self.reply(shared, Reply::Page(Ok(page)));
        }
        if let Some(hold) = self.hold {
            shared.weight -= hold.held.weight;
            shared.reads -= usize::from(hold.reading.is_under_way());
        }
    }

    pub fn on_reply(&mut self, now: Instant, shared: &mut Shared, reply: Reply) {
        match reply {
            Reply::Event(event) => {
                if let Some(event) = self.take(now, shared, *event) {
                    return self.reply(shared, Reply::Event(event.into()));
                }
            }
            Reply::Again { event, since } => self.on_again(shared, *event, since),
            Reply::Page(Ok(page)) => self.on_page(now, shared, page),
            Reply::Subscribed(Ok(cursor)) => {
                if self.place.replace((*cursor).clone()).is_none() {
                    self.outset = cursor.last_key().sent_at;
                }
                if self.hold.as_ref().is_none_or(|it| it.held.first().is_none()) {
                    self.reply(shared, Reply::Subscribed(Ok(cursor)));
                }
            }
            Reply::CaughtUp(outcome) => self.on_caught_up(now, shared, outcome),
            Reply::Notice(Notice::Interrupted(reason)) => {
                self.trouble = Some((reason, self.trouble.map_or(now, |it| it.1)))
            }
            Reply::Notice(Notice::Live) => {
                self.trouble = None;
                if let Some(Hold { held, .. }) = self.hold.as_deref_mut() {
                    held.update(|it| it.is_proven |= follows_none_within(&it.message, SILENCE));
                }
            }
            other => self.reply(shared, other),
        }
        self.advance(now, shared);
    }

    /// Gives `event` back if it can go at once.
    fn take(&mut self, now: Instant, shared: &mut Shared, event: Event) -> Option<Event> {
        let Event { message, cursor } = event;
        self.count += 1;
        let is_doubted = cursor.bookmark.as_ref().is_some_and(|it| it.doubted.is_some());
        // The parts below have given all that is older than this.
        let lag = match is_doubted {
            true => Duration::MAX,
            false => SILENCE + self.trouble.map_or(Duration::ZERO, |it| now - it.1),
        };
        // A backlog comes in history's order.
        let is_in_order = !is_doubted && !cursor.has_broken_lap();
        let opened = Some(self.opened).filter(|_| is_in_order && self.lap.is_none());
        let lap = self.lap.filter(|_| is_in_order);
        let standing = standing_of(&message);
        let (settled, span) = match standing {
            Standing::Answered(ago) => (now - ago, ago.saturating_add(GRACE)),
            Standing::Open(earlier) => (now + DEADLINE, earlier),
        };
        let is_proven = awaited(&message).is_some_and(|id| shared.given.has(self.number, id))
            || follows_none_within(&message, lag)
            || Some(settled) <= self.whole.max(opened);
        if self.hold.is_none() && is_proven {
            shared.given.add(now, self.number, &message);
            self.place = Some(cursor.clone());
            return Some(Event { message, cursor });
        }
        let before = self.place.replace(cursor).expect("a stream has a cursor before a message");
        let hold = self.hold.get_or_insert_default();
        if hold.held.has(message.key.id) {
            return None;
        }
        // Stamps only choose when to read.
        let is_at_outset = message.key.sent_at - span <= self.outset;
        let (due, looks) = match (awaited(&message), standing) {
            (Some(_), Standing::Open(_)) if is_at_outset && self.whole.is_some() => {
                (now + GRACE, Look::AT_OUTSET)
            }
            (Some(id), _) if is_at_outset => {
                if !is_proven && !hold.held.has(id) {
                    hold.paused_until.get_or_insert(now + PAUSE);
                }
                (now, if settled > now { Look::AT_OUTSET } else { Look::LATER })
            }
            _ if self.paced.is_some() => (now, Look::LATER),
            (None, Standing::Answered(_)) => (now, Look::LATER),
            _ => (now + GRACE, Look::LATER),
        };
        let entry =
            Entry { message, before, came: now, opened, lap, settled, due, looks, is_proven };
        shared.weight -= hold.held.weight;
        hold.held.add(self.count, entry);
        shared.weight += hold.held.weight;
        None
    }

    /// It is news only to those who have joined since its first try went, so its place is of no account.
    fn on_again(&mut self, shared: &mut Shared, event: Event, mut since: u32) {
        let first = self.count.saturating_sub(since.into());
        self.count += 1;
        self.place = Some(event.cursor);
        if let Some(Hold { held, page, .. }) = self.hold.as_deref() {
            if held.has(event.message.key.id) || page.is_some() {
                return;
            }
            since -= held.count_after(first) as u32;
        }
        let event = Event { message: event.message, cursor: self.cursor() }.into();
        self.reply(shared, Reply::Again { event, since });
    }

    fn on_page(&mut self, now: Instant, shared: &mut Shared, mut page: Box<Page>) {
        let read = std::mem::take(&mut page.messages).into_iter();
        for (message, cursor) in read.zip(std::mem::take(&mut page.cursors)) {
            if let Some(event) = self.take(now, shared, Event { message, cursor }) {
                page.messages.push(event.message);
                page.cursors.push(event.cursor);
            }
        }
        self.place = Some(page.newer.clone());
        let asked = if page.more { self.paced } else { self.paced.take() };
        let Some(hold) = &mut self.hold else { return self.reply(shared, Reply::Page(Ok(page))) };
        hold.paused_until = asked.map(|at| (at + DEADLINE).min(now + PAUSE));
        hold.page = Some(page);
    }

    fn on_caught_up(&mut self, now: Instant, shared: &mut Shared, outcome: Result<(), Refusal>) {
        if let Some(Hold { reading, .. }) = self.hold.as_deref_mut()
            && reading.is_sweeping()
        {
            shared.reads -= 1;
            let whole = reading.on_swept(now, outcome.is_ok());
            self.on_found(whole);
        }
        match (&mut self.catch_up, outcome) {
            (Some(CatchUp { through: through @ None, .. }), Ok(())) => *through = Some(self.count),
            (Some(CatchUp { through: None, .. }), Err(_)) => self.end_catch_up(shared, outcome),
            _ => {}
        }
    }

    fn end_catch_up(&mut self, shared: &mut Shared, outcome: Result<(), Refusal>) {
        self.catch_up = None;
        self.reply(shared, Reply::CaughtUp(outcome));
    }

    /// Takes the answer to a page that it has asked for itself.
    pub fn on_read(&mut self, now: Instant, shared: &mut Shared, call: Call, page: Option<&Page>) {
        let Some(hold) = self.hold.as_deref_mut().filter(|it| it.reading.awaits(call)) else {
            return;
        };
        shared.reads -= 1;
        let whole = hold.reading.on_page(now, &mut hold.held, page);
        self.on_found(whole);
        self.advance(now, shared);
    }

    /// Takes what a read has found: nothing is unread that was acknowledged before it was `whole`.
    fn on_found(&mut self, whole: Option<Instant>) {
        self.whole = self.whole.max(whole);
        if let Some(hold) = &mut self.hold {
            hold.held.update(|it| it.is_proven |= Some(it.settled) <= self.whole.max(it.opened));
        }
    }

    pub fn on_timer(&mut self, now: Instant, shared: &mut Shared, at: Instant) {
        if at != self.timer {
            return;
        }
        self.timer = Instant::MAX;
        if let (Some(hold), Some(place)) = (self.hold.as_deref_mut(), &self.place) {
            let situation = Situation {
                call: self.call,
                topic: &self.topic,
                place,
                is_paced: self.paced.is_some(),
                may_be_behind: self.whole.is_none() || self.trouble.is_some(),
            };
            hold.reading.begin(now, shared, &mut self.reads, &hold.held, situation);
        }
        self.advance(now, shared);
    }

    /// Gives what may go, and says what has changed.
    fn advance(&mut self, now: Instant, shared: &mut Shared) {
        self.release(now, shared);
        let first = self.hold.as_ref().and_then(|it| it.held.first()).map(|it| (it.0, it.1.came));
        let held_up = first.map_or(Instant::MAX, |(_, came)| came + HELD_UP);
        let trouble = self.trouble.map(|it| it.0);
        let trouble = trouble.or((held_up <= now).then_some(Refusal::Unreachable));
        if std::mem::replace(&mut self.told, trouble) != trouble {
            self.reply(shared, Reply::Notice(trouble.map_or(Notice::Live, Notice::Interrupted)));
        }
        let mut next = Some(held_up).filter(|at| *at > now).unwrap_or(Instant::MAX);
        if let Some(CatchUp { deadline, through: Some(through) }) = self.catch_up {
            match first.filter(|it| it.0 <= through) {
                None => self.end_catch_up(shared, Ok(())),
                Some(_) if deadline <= now => self.end_catch_up(shared, Err(Refusal::Unreachable)),
                Some(_) => next = next.min(deadline),
            }
        }
        self.hold.take_if(|it| first.is_none() && !it.reading.is_under_way());
        if let Some(hold) = &self.hold {
            next = next.min(hold.reading.due(&hold.held));
            next = next.min(hold.paused_until.unwrap_or(Instant::MAX));
        }
        if next.max(now) < self.timer {
            self.timer = next.max(now);
            shared.timers.set(self.timer, self.call);
        }
    }

    fn release(&mut self, now: Instant, shared: &mut Shared) {
        let Some(hold) = self.hold.as_deref_mut() else { return };
        if hold.held.weight > MAX_WEIGHT.0 || shared.weight > MAX_WEIGHT.1 {
            hold.held.update(|it| it.is_proven = true);
        }
        let is_reading = || hold.reading.is_under_way() || hold.reading.due(&hold.held) <= now;
        hold.paused_until.take_if(|until| *until <= now || !is_reading());
        // In a backlog, messages go only in pages.
        if hold.paused_until.is_some() || self.paced.is_some() && hold.page.is_none() {
            return;
        }
        let (mut page, weight) = (hold.page.take(), hold.held.weight);
        while let Some(message) = self.hold.as_mut().and_then(|it| it.held.pop()) {
            shared.given.add(now, self.number, &message);
            let cursor = self.cursor();
            match &mut page {
                Some(page) => {
                    page.messages.push(message);
                    page.cursors.push(cursor);
                }
                None => self.reply(shared, Reply::Event(Event { message, cursor }.into())),
            }
        }
        shared.weight -= weight - self.hold.as_ref().map_or(0, |it| it.held.weight);
        if let Some(mut page) = page {
            page.newer = self.cursor();
            self.reply(shared, Reply::Page(Ok(page)));
        }
    }

    /// The furthest place that lies before all that it holds.
    fn cursor(&self) -> Cursor {
        let held = self.hold.as_ref().and_then(|it| it.held.first()).map(|it| &it.1.before);
        held.or(self.place.as_ref()).expect("it has had a message or a page").clone()
    }

    fn reply(&self, shared: &mut Shared, reply: Reply) {
        shared.actions.push_back(Action::Reply(self.call, reply));
    }
}

fn standing_of(message: &Message) -> Standing {
    message.predecessor.map_or(Standing::Answered(Duration::MAX), |it| it.standing)
}

/// Whether it names no predecessor, and its sender had none acknowledged for so long before it.
fn follows_none_within(message: &Message, span: Duration) -> bool {
    awaited(message).is_none()
        && matches!(standing_of(message), Standing::Answered(ago) if ago >= span)
}
