//! One subscription's replies, put in their senders' order. No cursor skips a message that is held.

use std::num::NonZeroU64;
use std::time::Duration;

use base::{
    Bucket, Instant, Message, MessageId, Predecessor, Refusal, Set, Stamp, Standing, Topic,
};

use super::held::{Entry, Held, Number};
use super::name::{Name, Sender};
use super::numbering::Numbering;
use super::proof::{GRACE, Look, Reading, Situation};
use super::recall::Recall;
use super::{Action, Shared};
use crate::api::{Call, Command, DEADLINE, Event, Notice, Page, Reply};
use crate::wire::cursor::Cursor;

/// As a backlog begins, all senders wait so long for the read that shows a predecessor to lie before the stream.
/// It then comes in history's order.
const PAUSE: Duration = Duration::from_secs(1);
/// A stream that has held a message for so long says that it is interrupted.
const HELD_UP: Duration = Duration::from_secs(3);
/// The parts below give a message within this time, or say that they are interrupted.
pub const SILENCE: Duration = Duration::from_secs(30);
/// The weight that one stream may hold, and that which it may hold while all together have `MAX_SHARED`.
const MAX_WEIGHT: (usize, usize) = (32 << 20, 64 << 10);
const MAX_SHARED: usize = 128 << 20;

/// An error ends the stream, and is its last reply.
pub type Outcome = Result<(), Reply>;

pub struct Stream {
    call: Call,
    number: u64,
    topic: Topic,
    /// Its user has no cursors, or would only read the same backlog as fast again.
    is_endless: bool,
    /// Where the parts below have got to, and the time of the last message behind where they began.
    place: Option<Cursor>,
    outset: Stamp,
    /// The names of the last messages that its cursor had passed.
    lasts: Box<[NonZeroU64]>,
    opened: Instant,
    is_resumed: bool,
    /// A cursor that has passed something is past history's order anyway, and gets no [`PAUSE`].
    pause_ends: Instant,
    /// Its first page was.
    is_slow: bool,
    /// How far the lap covers that its cursor was within, if any. It leaves later arrivals to the next.
    lap: Option<Stamp>,
    numbering: Numbering,
    /// They have given all that was acknowledged before this, and is owed. `None` while they may have a backlog.
    whole: Option<Instant>,
    /// Why they are interrupted, and since when.
    trouble: Option<(Refusal, Instant)>,
    /// When that was last over.
    mended: Option<Instant>,
    told: Option<Refusal>,
    /// When the user last asked for a page, while its backlog lasts.
    paced: Option<Instant>,
    catch_up: Option<CatchUp>,
    reads: Bucket,
    debt: Option<Box<Debt>>,
    hold: Option<Box<Hold>>,
    timer: Instant,
}

/// What the cursor that it began with had passed.
enum Debt {
    /// With the page that looks for it, once that has been asked for. The parts below have not begun.
    Sought(Box<Recall>, Option<Call>),
    /// They have, and may give these too.
    Found { ids: Set<MessageId>, is_answered: bool },
}

/// One that the user is owed an answer to.
#[derive(Clone, Copy)]
struct CatchUp {
    deadline: Instant,
    /// How many messages had come when the parts below answered it.
    through: Option<Number>,
}

struct Hold {
    held: Held,
    reading: Reading,
    /// Nothing goes until then, or until no read is due.
    paused_until: Option<Instant>,
    /// The page that its messages are to go in.
    page: Option<Box<Page>>,
}

impl Hold {
    fn new(top: Number) -> Box<Self> {
        let (reading, paused_until, page) = Default::default();
        Box::new(Self { held: Held::new(top), reading, paused_until, page })
    }

    /// A backlog then waits, since a further page could be too much.
    fn is_heavy(&self) -> bool {
        self.held.weight > MAX_WEIGHT.0 / 2
    }
}

impl Stream {
    /// The one that `command` asks for, if it subscribes. That becomes what the parts below are to do.
    pub fn new(
        now: Instant,
        shared: &mut Shared,
        call: Call,
        command: &mut Command,
    ) -> Option<Self> {
        let is_endless =
            matches!(command, Command::Listen { .. } | Command::Subscribe { after: Some(_), .. });
        let (topic, mut after, paced) = match command {
            Command::Subscribe { topic, after } => (topic, after.as_mut(), None),
            Command::Resume { topic, after } => (topic, Some(after), Some(now)),
            Command::Listen { topic } => (topic, None, None),
            _ => return None,
        };
        let recall = after.as_deref_mut().and_then(|it| Recall::take(it, topic, true));
        shared.numbers += 1;
        let mut stream = Self {
            call,
            number: shared.numbers,
            topic: topic.clone(),
            is_endless,
            place: None,
            outset: Stamp(0),
            lasts: Box::default(),
            opened: now,
            is_resumed: after.is_some(),
            pause_ends: if recall.is_some() { now } else { now + PAUSE },
            is_slow: false,
            lap: None,
            numbering: Numbering::default(),
            whole: after.is_none().then_some(now),
            trouble: None,
            mended: None,
            told: None,
            paced,
            catch_up: None,
            reads: Bucket::default(),
            debt: recall.map(|it| Debt::Sought(it, None).into()),
            hold: None,
            timer: Instant::MAX,
        };
        after.into_iter().for_each(|it| stream.begin_at(it.clone()));
        if stream.debt.is_some() {
            *command = Command::Unsubscribe;
            paced.is_none().then(|| stream.seek(now, shared));
        }
        Some(stream)
    }

    fn begin_at(&mut self, place: Cursor) {
        (self.outset, self.lap) = (place.last_key().sent_at, place.lap_covers());
        if self.whole.is_none() {
            self.lasts = place.last_keys().map(|it| Predecessor::name(it.id)).collect();
        }
        self.place = Some(place);
    }

    /// Looks for what its cursor has passed. Returns false if that is over, or under way.
    fn seek(&mut self, now: Instant, shared: &mut Shared) -> bool {
        let Some(Debt::Sought(recall, page @ None)) = self.debt.as_deref_mut() else {
            return false;
        };
        *page = Some(shared.read(self.call, recall.begin(now)));
        true
    }

    /// Holds what it has found, which is a backlog's first page, and has the parts below begin.
    fn on_sought(&mut self, now: Instant, shared: &mut Shared, recall: Recall) {
        let ids = recall.found.iter().flatten().map(|it| it.key.id).collect();
        let foremost = recall.foremost();
        self.is_slow = now - recall.began > PAUSE / 2;
        if let Some(found) = recall.found {
            let top = recall.ahead.span.max(found.len() as Number);
            self.hold = Some(Hold::new(top));
            self.begin_at(recall.ahead.place);
            for (number, message) in (1..).zip(found) {
                let mut entry =
                    self.entry(now, shared, (number, message), recall.behind.clone(), None);
                entry.opened = foremost.contains(&entry.message.key.id).then_some(recall.began);
                // An earlier stream had it before this one began.
                entry.settled = entry.settled - (now - recall.began);
                self.add(now, shared, entry, true);
            }
            self.on_found(None);
            (self.numbering.came, self.numbering.paged) = (top, top);
        }
        let (topic, after) = (self.topic.clone(), self.place.clone().expect("it brought one"));
        (self.debt, self.opened) = (Some(Debt::Found { ids, is_answered: false }.into()), now);
        self.answer(shared);
        let command = match self.paced {
            Some(_) => {
                self.on_page(now, shared, Box::new(Page::empty(after.clone())));
                Command::Resume { topic, after }
            }
            None => Command::Subscribe { topic, after: Some(after) },
        };
        shared.actions.push_back(Action::Command(self.call, command));
    }

    fn answer(&mut self, shared: &mut Shared) {
        self.reply(shared, Reply::Subscribed(Ok(self.cursor().into())));
    }

    /// Takes a command to catch up, or [`Command::More`], and gives it back if it is for the parts below.
    pub fn on_command(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        command: Command,
    ) -> Option<Command> {
        if let Command::CatchUp | Command::ConfirmStart = command {
            self.catch_up = Some(CatchUp { deadline: now + DEADLINE, through: None });
            if let Some(Hold { held, .. }) = self.hold.as_deref_mut() {
                held.update(|it| it.due = it.due.min(it.settled));
            }
            // One answer must do for its own read too.
            let is_sweeping = self.hold.as_ref().is_some_and(|it| it.reading.is_sweeping());
            return Some(if is_sweeping { Command::Sweep } else { command });
        }
        self.paced = self.paced.and(Some(now));
        // Where no read can end that wait, it goes on: to what it lacks, or else to its limit.
        let waits = |it: &mut Hold| it.is_heavy() && !std::mem::take(&mut it.reading.needs_backlog);
        if self.paced.is_some() && self.hold.as_deref_mut().is_some_and(waits) {
            self.on_page(now, shared, Box::new(Page::empty(self.place.clone()?)));
            self.advance(now, shared);
            return None;
        }
        (!self.seek(now, shared)).then_some(command)
    }

    /// What it holds is still owed by every cursor that it has given.
    pub fn end(mut self, shared: &mut Shared) {
        if let Some(mut page) = self.hold.as_mut().and_then(|it| it.page.take()) {
            page.newer = self.cursor();
            self.reply(shared, Reply::Page(Ok(page)));
        } else if let (Some(Debt::Sought(_, Some(_))), Some(_)) = (self.debt.as_deref(), self.paced)
        {
            self.reply(shared, Reply::Page(Err(Refusal::Invalid)));
        }
        if let Some(hold) = self.hold {
            shared.weight -= hold.held.weight;
            shared.reads -= usize::from(hold.reading.is_under_way());
        }
    }

    pub fn on_reply(&mut self, now: Instant, shared: &mut Shared, reply: Reply) -> Outcome {
        match reply {
            Reply::Event(event) => {
                if let Some(event) = self.take(now, shared, *event) {
                    self.reply(shared, Reply::Event(event.into()));
                    return Ok(());
                }
            }
            Reply::Again { event, since } => self.on_again(shared, *event, since),
            Reply::Page(Ok(page)) => self.on_page(now, shared, page),
            Reply::Page(Err(_)) if self.paced.is_some() => return Err(reply),
            Reply::Subscribed(Ok(cursor)) => {
                self.is_slow |= self.numbering.came == 0 && now - self.opened > PAUSE / 2;
                self.on_subscribed(shared, *cursor)
            }
            // Its user has been told that it is live.
            Reply::Subscribed(Err(_))
                if let Some(Debt::Found { is_answered: false, .. }) = self.debt.as_deref() =>
            {
                return Err(Reply::Subscribed(Err(Refusal::TooLate)));
            }
            Reply::Subscribed(Err(_)) => return Err(reply),
            Reply::CaughtUp(outcome) => self.on_caught_up(now, shared, outcome),
            Reply::Notice(Notice::Interrupted(reason)) => {
                self.trouble = Some((reason, self.trouble.map_or(now, |it| it.1)))
            }
            Reply::Notice(Notice::Live) => {
                (self.trouble, self.mended) = (None, Some(now));
                if let Some(Hold { held, .. }) = self.hold.as_deref_mut() {
                    held.update(|it| it.is_proven |= follows_none_within(&it.message, SILENCE));
                }
            }
            other => self.reply(shared, other),
        }
        self.advance(now, shared);
        self.keep_within_limits(now, shared)
    }

    fn on_subscribed(&mut self, shared: &mut Shared, cursor: Cursor) {
        match &mut self.place {
            Some(place) => *place = cursor,
            None => self.begin_at(cursor),
        }
        let is_news = match self.debt.as_deref_mut() {
            Some(Debt::Found { is_answered, .. }) => std::mem::replace(is_answered, true),
            _ => true,
        };
        if is_news && self.hold.as_ref().is_none_or(|it| it.held.first().is_none()) {
            self.answer(shared);
        }
    }

    /// A sender that outruns it ends it, and its user resumes. One who cannot gets that sender's as they are.
    fn keep_within_limits(&mut self, now: Instant, shared: &mut Shared) -> Outcome {
        let is_over = |hold: &Hold, shared: &Shared| {
            hold.held.weight > if shared.weight > MAX_SHARED { MAX_WEIGHT.1 } else { MAX_WEIGHT.0 }
        };
        while let Some(hold) = self.hold.as_deref_mut().filter(|it| is_over(it, shared)) {
            if hold.paused_until.take().is_some() {
            } else if self.is_endless {
                hold.held.give_up_heaviest();
            } else {
                shared.actions.push_back(Action::Command(self.call, Command::Unsubscribe));
                return Err(Reply::Subscribed(Err(Refusal::Overfull)));
            }
            self.advance(now, shared);
        }
        Ok(())
    }

    /// Gives `event` back if it can go at once.
    fn take(&mut self, now: Instant, shared: &mut Shared, event: Event) -> Option<Event> {
        let (Event { message, cursor }, number) = (event, self.numbering.on_come());
        let before = self.place.replace(cursor.clone()).expect("it has a cursor before a message");
        if self.hold.as_mut().is_some_and(|it| it.held.renumber(&message, number))
            || matches!(self.debt.as_deref(), Some(Debt::Found { ids, .. }) if ids.contains(&message.key.id))
        {
            return None;
        }
        let is_backlog = self.paced.is_some() || self.whole.is_none() && !cursor.is_at_end();
        let mut entry = self.entry(now, shared, (number, message), before, Some(&cursor));
        if self.hold.is_none() && entry.is_proven {
            shared.given.add(now, self.number, &entry.message);
            self.numbering.on_gone(number);
            return Some(Event { message: entry.message, cursor });
        }
        entry.is_accounted = cursor.accounts_for_step(&entry.before);
        self.add(now, shared, entry, is_backlog);
        None
    }

    /// The parts below have given all that is older than this, when they give a message with this `cursor`.
    fn lag(&self, now: Instant, cursor: Option<&Cursor>) -> Duration {
        match cursor.is_some_and(is_sure) {
            true => SILENCE + self.trouble.map_or(Duration::ZERO, |it| now - it.1),
            false => Duration::MAX,
        }
    }

    /// What is known of a message as it comes. It has a `cursor` if that is from the parts below.
    fn entry(
        &self,
        now: Instant,
        shared: &Shared,
        (latest, message): (Number, Message),
        before: Cursor,
        cursor: Option<&Cursor>,
    ) -> Entry {
        // A backlog comes in history's order.
        let is_in_order = cursor.is_some_and(|it| is_sure(it) && !it.has_broken_lap());
        let opened = Some(self.opened).filter(|_| is_in_order && self.lap.is_none());
        let lap = self.lap.filter(|_| is_in_order);
        let settled = match standing_of(&message) {
            Standing::Answered(ago) => now - ago,
            Standing::Open(_) => {
                now + DEADLINE - message.predecessor.map_or(Duration::ZERO, |it| it.waited())
            }
        };
        let is_proven = Name::before(&message).is_some_and(|it| shared.given.has(self.number, it))
            || matches!(message.predecessor, Some(Predecessor { id: Some(id), standing: Standing::Answered(_), .. }) if self.lasts.contains(&id))
            || follows_none_within(&message, self.lag(now, cursor))
            || Some(settled) <= self.whole.max(opened);
        let (came, due, looks, is_accounted) = (now, now, Look::LATER, true);
        Entry {
            message,
            before,
            is_accounted,
            latest,
            came,
            opened,
            lap,
            settled,
            due,
            looks,
            is_proven,
        }
    }

    /// Holds `entry`, and chooses when to read for it. Stamps decide no more than that.
    fn add(&mut self, now: Instant, shared: &mut Shared, mut entry: Entry, is_backlog: bool) {
        // Anybody can make a message seem old, or from the outset. That must not have a crowd look.
        let is_young = now - self.opened < 2 * DEADLINE;
        let was_held_up = self.trouble.is_some() || self.mended.is_some_and(|at| now - at < GRACE);
        let may_be_old = (!self.is_live(now) || is_young || was_held_up && !shared.is_strained)
            && shared.wall - entry.message.key.sent_at >= DEADLINE / 2;
        let hold = self.hold.get_or_insert_with(|| Hold::new(entry.latest - 1));
        let standing = standing_of(&entry.message);
        let span = match standing {
            Standing::Answered(ago) => ago.saturating_add(GRACE),
            Standing::Open(earlier) => earlier,
        };
        let is_at_outset =
            entry.message.key.sent_at - span <= self.outset && standing != Standing::UNTOLD;
        (entry.due, entry.looks) = match (Name::before(&entry.message), standing) {
            (Some(_), Standing::Open(_)) if is_at_outset && is_young && !is_backlog => {
                (now + GRACE, Look::AT_OUTSET)
            }
            (Some(name), _) if is_at_outset && is_backlog => {
                if now < self.pause_ends && !entry.is_proven && !hold.held.has(name) {
                    hold.paused_until = Some(self.pause_ends);
                }
                (now, if entry.settled > now { Look::AT_OUTSET } else { Look::LATER })
            }
            _ if is_backlog => (now, Look::LATER),
            (None, Standing::Answered(_)) => (now, Look::LATER),
            // Those that left with it settle a moment later, and one proof is to serve all.
            (_, Standing::Open(_)) if !may_be_old => (entry.settled + GRACE / 4, &[][..]),
            _ => (now + GRACE, Look::LATER),
        };
        let sent_at = entry.message.key.sent_at;
        if is_backlog && (shared.wall - sent_at).max(sent_at - shared.wall) > DEADLINE {
            entry.looks = Look::OLD;
        }
        shared.weight -= hold.held.weight;
        let (sender, named) = (Sender::of(&entry.message), entry.message.predecessor);
        hold.held.add(entry.latest, entry);
        shared.weight += hold.held.weight;
        if let Some(amendment) = named.and_then(|it| it.amendment) {
            hold.held.amend(sender, amendment.get(), |it| shared.given.has(self.number, it));
        }
    }

    /// It is news only to those who have joined since its first try went, so its place is of no account.
    fn on_again(&mut self, shared: &mut Shared, Event { message, cursor }: Event, since: u32) {
        let since = self.numbering.gone_since(message.key.id, since);
        let number = self.numbering.on_come();
        self.place = Some(cursor);
        if let Some(Hold { held, page, .. }) = self.hold.as_deref_mut()
            && (held.renumber(&message, number) || page.is_some())
        {
            return;
        }
        self.numbering.on_gone(number);
        let event = Event { message, cursor: self.cursor() }.into();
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
        (self.place, self.numbering.paged) = (Some(page.newer.clone()), self.numbering.came);
        let asked = if page.more { self.paced } else { self.paced.take() };
        let Some(hold) = &mut self.hold else { return self.reply(shared, Reply::Page(Ok(page))) };
        let until = if hold.is_heavy() { now + PAUSE } else { self.pause_ends };
        hold.paused_until = asked.map(|at| (at + DEADLINE).min(until));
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
            (Some(CatchUp { through: through @ None, .. }), Ok(())) => {
                *through = Some(self.numbering.came)
            }
            (Some(CatchUp { through: None, .. }), Err(_)) => self.end_catch_up(shared, outcome),
            _ => {}
        }
    }

    fn end_catch_up(&mut self, shared: &mut Shared, outcome: Result<(), Refusal>) {
        self.catch_up = None;
        self.reply(shared, Reply::CaughtUp(outcome));
    }

    /// Takes the answer to a page that it has asked for itself.
    pub fn on_read(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        call: Call,
        page: Result<Box<Page>, Refusal>,
    ) -> Outcome {
        let is_awaited = |it: &mut Box<_>| matches!(**it, Debt::Sought(_, it) if it == Some(call));
        if let Some(Debt::Sought(mut recall, _)) = self.debt.take_if(is_awaited).map(|it| *it) {
            match recall.on_page(now, page) {
                Ok(Some(read)) => {
                    self.debt =
                        Some(Debt::Sought(recall, Some(shared.read(self.call, read))).into())
                }
                // For that reason, the parts below wait.
                Ok(None) | Err(Refusal::Unconfirmed) => self.on_sought(now, shared, *recall),
                Err(reason) if self.paced.is_some() => return Err(Reply::Page(Err(reason))),
                Err(reason) => return Err(Reply::Subscribed(Err(reason))),
            }
        } else if let Some(hold) = self.hold.as_deref_mut().filter(|it| it.reading.awaits(call)) {
            shared.reads -= 1;
            let whole =
                hold.reading.on_page((now, shared.wall), &mut hold.held, page.ok().as_deref());
            self.on_found(whole);
        }
        self.advance(now, shared);
        Ok(())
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
        let is_live = self.is_live(now);
        if let (Some(hold), Some(place)) = (self.hold.as_deref_mut(), &self.place) {
            let situation = Situation {
                call: self.call,
                topic: &self.topic,
                place,
                is_paced: self.paced.is_some(),
                is_slow: self.is_slow,
                is_live,
                may_be_behind: self.whole.is_none() || self.trouble.is_some(),
            };
            hold.held.review();
            hold.reading.begin(now, shared, &mut self.reads, &hold.held, situation);
        }
        self.advance(now, shared);
    }

    /// Whether it has long had its backlog, and nobody waits to join it. One that has just resumed holds
    /// what no other does, and must be level soon if readers are to share it. So it reads.
    fn is_live(&self, now: Instant) -> bool {
        let is_at_end = self.place.as_ref().is_some_and(Cursor::is_at_end);
        self.paced.is_none()
            && self.catch_up.is_none()
            && (self.whole.is_some() || is_at_end)
            && (!self.is_resumed || now - self.opened > SILENCE)
    }

    /// Gives what may go, and says what has changed.
    fn advance(&mut self, now: Instant, shared: &mut Shared) {
        self.release(now, shared);
        let first = self.hold.as_ref().and_then(|it| it.held.first());
        // One sender's wait for its own publish is no trouble of the stream's.
        let since = |it: &Entry| match standing_of(&it.message) {
            Standing::UNTOLD => it.came,
            _ if self.is_live(now) => it.came.max(it.settled),
            _ => it.came,
        };
        let held_up = first.map_or(Instant::MAX, |it| since(it.1) + HELD_UP);
        let first = first.map(|it| it.0);
        let trouble = self.trouble.map(|it| it.0);
        let trouble = trouble.or((held_up <= now).then_some(Refusal::Unreachable));
        if std::mem::replace(&mut self.told, trouble) != trouble {
            self.reply(shared, Reply::Notice(trouble.map_or(Notice::Live, Notice::Interrupted)));
        }
        let mut next = Some(held_up).filter(|at| *at > now).unwrap_or(Instant::MAX);
        if let Some(CatchUp { deadline, through: Some(through) }) = self.catch_up {
            match first.filter(|it| *it <= through) {
                None => self.end_catch_up(shared, Ok(())),
                Some(_) if deadline <= now => self.end_catch_up(shared, Err(Refusal::Unreachable)),
                Some(_) => next = next.min(deadline),
            }
        }
        self.hold.take_if(|it| first.is_none() && it.page.is_none() && !it.reading.is_under_way());
        if let Some(hold) = &self.hold {
            next = next.min(hold.reading.due(&hold.held));
            next = next.min(hold.paused_until.unwrap_or(Instant::MAX));
        }
        if next.max(now) < self.timer {
            self.timer = next.max(now);
            shared.timers.set(self.timer, self.call);
        }
        // What it holds has a read under way or due, unless it only waits for its user to ask for a page.
        debug_assert!(first.is_none() || self.timer <= now + 2 * DEADLINE || self.paced.is_some());
    }

    fn release(&mut self, now: Instant, shared: &mut Shared) {
        let Some(hold) = self.hold.as_deref_mut() else { return };
        let is_reading = hold.reading.is_under_way() || hold.reading.due(&hold.held) <= now;
        let is_worth_it = is_reading || hold.is_heavy();
        hold.paused_until.take_if(|until| *until <= now || !is_worth_it);
        // In a backlog, messages go only in pages.
        if hold.paused_until.is_some() || self.paced.is_some() && hold.page.is_none() {
            return;
        }
        let (mut page, weight) = (hold.page.take(), hold.held.weight);
        while let Some(entry) = self.hold.as_mut().and_then(|it| it.held.pop()) {
            let (Entry { message, latest, is_accounted, .. }, mut cursor) = (entry, self.cursor());
            shared.given.add(now, self.number, &message);
            self.numbering.on_gone(latest);
            cursor.lone.has_lapsed |= !is_accounted;
            match &mut page {
                Some(page) => {
                    page.messages.push(message);
                    page.cursors.push(cursor);
                }
                None => {
                    self.numbering.on_event(message.key.id);
                    self.reply(shared, Reply::Event(Event { message, cursor }.into()));
                }
            }
        }
        shared.weight -= weight - self.hold.as_ref().map_or(0, |it| it.held.weight);
        if let Some(mut page) = page {
            page.newer = self.cursor();
            self.reply(shared, Reply::Page(Ok(page)));
        }
    }

    /// That of a user who has had all that it has given.
    fn cursor(&self) -> Cursor {
        let place = self.place.as_ref().expect("it has been answered, or brought a cursor");
        self.hold.as_ref().map_or_else(|| place.clone(), |it| it.held.cursor(place))
    }

    fn reply(&self, shared: &mut Shared, reply: Reply) {
        shared.actions.push_back(Action::Reply(self.call, reply));
    }
}

fn is_sure(cursor: &Cursor) -> bool {
    cursor.bookmark.as_ref().is_none_or(|it| it.doubted.is_none())
}

fn standing_of(message: &Message) -> Standing {
    message.predecessor.map_or(Standing::Answered(Duration::MAX), |it| it.standing)
}

/// Whether it names no predecessor, and its sender had none acknowledged for so long before it.
fn follows_none_within(message: &Message, span: Duration) -> bool {
    Name::before(message).is_none()
        && matches!(standing_of(message), Standing::Answered(ago) if ago >= span)
}

#[cfg(test)]
mod tests {
    use base::{Key, NodeId};

    use super::*;

    #[test]
    fn a_stream_that_holds_too_much_says_so() {
        let (now, shared) = (Instant(0) + DEADLINE, &mut Shared::default());
        let topic = Topic::new("t").expect("it is short");
        let cursor = Cursor::at(topic.id(), Key::MIN);
        let mut command = Command::Subscribe { topic, after: None };
        let mut stream = Stream::new(now, shared, Call::NOBODY, &mut command).unwrap();
        stream.on_reply(now, shared, Reply::Subscribed(Ok(cursor.clone().into()))).unwrap();
        let id = |number: u64| MessageId(u128::from(number * 0x1_0001_0001).to_le_bytes());
        // The first never comes.
        let ending = (2..1000).find_map(|number| {
            let standing = Standing::Open(Duration::ZERO);
            let message = Message {
                key: Key { sent_at: Stamp(number), id: id(number) },
                origin: NodeId([1; 32]),
                sender: String::new(),
                payload: vec![0; 60_000].into(),
                verified: true,
                predecessor: Some(Predecessor::new(Some(id(number - 1)), standing)),
            };
            let event = Event { message, cursor: cursor.clone() };
            stream.on_reply(now, shared, Reply::Event(event.into())).err()
        });
        assert!(matches!(ending, Some(Reply::Subscribed(Err(Refusal::Overfull)))), "{ending:?}");
    }
}
