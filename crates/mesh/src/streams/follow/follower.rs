//! One subscription of this node's users.

use std::time::Duration;

use base::{COPIES, Instant, Key, Message, Refusal, Stamp, Topic};

use super::suspicion::{Lack, Suspicion};
use super::sweep::{Cause, Sweep, Turn};
use super::tally::{Gap, Opened, Tally};
use super::watch::{GRACE, QUICKEST_CHECK, Verdict, WITNESS_PATIENCE, Watch, longest_interval};
use super::witnessed::{Clock, Confirmation};
use super::{Handover, Manner, Queue};
use crate::api::{Call, DEADLINE, Notice, Page, Reply};
use crate::client::Cut;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::streams::host::Cx;
use crate::streams::sighting::Sighting;
use crate::streams::{HELD_UP, Headway};
use crate::timers::Timers;
use crate::wire::arrival::ARRIVAL_SPREAD;
use crate::wire::cursor::Cursor;
use crate::wire::frame::{MAX_PRINTS, Print, Start};

/// A feed whose last report is no older counts as [caught up](crate::Command::CatchUp).
const CURRENT: Duration = Duration::from_secs(1);
/// After an interruption this long, messages may have come and expired with no report left to say so.
pub const LONG_ABSENCE: Duration = Duration::from_secs(15);
/// The same if its channel has only waited for a turn, and the retention is known to be far longer.
const LONGEST_ABSENCE: Duration = Duration::from_secs(5 * 60);
/// A backlog must get shorter over this many pages. Otherwise live messages come beside it.
const TRIAL_PAGES: u32 = 8;
/// A report seldom lists a message that was sent longer ago.
const LATELY: Duration = Duration::from_secs(60);
/// A stream that has been quiet for so long, or for a sixteenth of the retention, gets a new cursor.
const QUIET: Duration = Duration::from_secs(20 * 60);
/// One that has had none for this long may be becoming so.
const PAUSE: Duration = Duration::from_secs(4);
/// An idle source has brought a lone message so long after its tip, unless a packet was lost.
const PATIENCE: Duration = Duration::from_millis(500);
/// One that has brought others within this time gets as long, since a read would hold those up.
const FED_PATIENCE: Duration = Duration::from_secs(3);
/// Timers that are in no hurry are rounded up to this, so that those of many followers share a wake-up.
const TOGETHER_US: u64 = 500_000;

pub struct Follower {
    pub call: Call,
    pub topic: Topic,
    pub stage: Stage,
    /// `None` until a stream without a cursor has started.
    pub tally: Option<Tally>,
    pub watch: Watch,
    /// The one of its timers that counts.
    pub timer: Instant,
    pub may_repeat: bool,
    /// When the user subscribed.
    asked: Instant,
    /// The user has been told that it is subscribed.
    pub is_answered: bool,
    /// Why its channel is down, and since when.
    pub outage: Option<(Refusal, Instant)>,
    /// It has no feed, and reads when a bell rings.
    pub is_quiet: bool,
    /// Why none may reach it.
    pub deafness: Option<Refusal>,
    /// The interruption that the user last heard of, unless it is over.
    told: Option<Refusal>,
    /// Where its channel's messages come from.
    pub source: LinkId,
    /// It pays for nothing that arrived before.
    pub began: Stamp,
    /// When it last began a check.
    pub checked: Instant,
    /// When the user last got a cursor, and a message.
    moved: Instant,
    pub fed: Option<Instant>,
    pub suspicion: Option<Box<Suspicion>>,
    /// The keepers' clock, by the quickest that any word of it has come, and how far the feed has come by that.
    pub keepers_clock: Sighting,
    pub fed_through: Stamp,
    /// When it last asked the keepers for the time, and the ticket of that read.
    pub timed: Option<(Instant, u64)>,
    /// It has no feed to thank for its first cursor, so nothing from before it is still to come.
    pub began_by_reading: bool,
    /// By when it must say that it has [caught up](crate::Command::CatchUp), or else [`Instant::MAX`].
    pub awaited: Instant,
    pub clock: Clock,
    pub confirmation: Option<Box<Confirmation>>,
}

pub enum Stage {
    /// Reading history at the user's pace, with no channel yet.
    Backlog {
        ticket: Option<u64>,
        pages: u32,
        lag: Duration,
        headway: Box<Headway>,
    },
    /// For its channel to start. With a `gap` it has a cursor that is not at history's end.
    Waiting {
        gap: bool,
    },
    /// With no feed and no cursor, it reads the latest page. Once it `is_rung`, that may be too early.
    Opening {
        ticket: Option<u64>,
        is_rung: bool,
    },
    Sweeping(Box<Sweep>),
    Live,
}

/// An error ends the follower.
pub type Outcome = Result<(), Refusal>;

impl Follower {
    pub fn new(cx: &mut Cx, call: Call, topic: Topic, manner: Manner, watch: Watch) -> Box<Self> {
        let may_repeat = matches!(manner, Manner::Endless);
        let (stage, after) = match manner {
            Manner::Endless => (Stage::Waiting { gap: false }, None),
            Manner::Prompt(after) => (Stage::Waiting { gap: after.is_some() }, after),
            Manner::Paced(after) => {
                let (ticket, pages, headway) = Default::default();
                (Stage::Backlog { ticket, pages, lag: Duration::MAX, headway }, Some(after))
            }
        };
        let tally = after.map(|cursor| Tally::resume(cursor, cx.host.rng().u32(..), may_repeat));
        let (is_answered, outage, told, began) = Default::default();
        Box::new(Self {
            call,
            topic,
            stage,
            tally,
            watch,
            timer: Instant::MAX,
            may_repeat,
            asked: cx.now,
            is_answered,
            outage,
            is_quiet: false,
            deafness: None,
            told,
            source: LOCAL,
            began,
            checked: cx.now,
            moved: cx.now,
            fed: None,
            suspicion: None,
            keepers_clock: Sighting::default(),
            fed_through: Stamp(0),
            timed: None,
            began_by_reading: false,
            awaited: Instant::MAX,
            clock: Clock::default(),
            confirmation: None,
        })
    }

    pub fn cursor(&self) -> Option<&Cursor> {
        self.tally.as_ref().map(|tally| &tally.cursor)
    }

    /// Takes out what it needs to go on elsewhere. In its backlog, that is as a page comes.
    pub fn hand_over(&mut self) -> Handover {
        let fresh = Handover {
            outset: self.tally.as_mut().and_then(|it| it.outset.take()),
            awaited: (Some(self.awaited).filter(|it| *it < Instant::MAX))
                .or(self.confirmation.as_ref().map(|it| it.deadline)),
            ..Handover::new(self.asked, self.call, self.topic.clone(), self.cursor().cloned())
        };
        let mut given =
            self.tally.as_mut().map(|it| std::mem::take(&mut it.given)).unwrap_or_default();
        given.join();
        let is_paced = matches!(self.stage, Stage::Backlog { .. });
        let Self { may_repeat, is_answered, told, .. } = *self;
        Handover { given, may_repeat, is_answered, told, is_paced, owes_page: is_paced, ..fresh }
    }

    /// Whether it has asked for the page with this ticket.
    pub fn awaits(&self, ticket: u64) -> bool {
        match &self.stage {
            Stage::Backlog { ticket: asked, .. } | Stage::Opening { ticket: asked, .. } => {
                *asked == Some(ticket)
            }
            Stage::Sweeping(sweep) => sweep.turn == Turn::Reading(ticket),
            _ => false,
        }
    }

    pub fn held_weight(&self) -> usize {
        if let Stage::Sweeping(sweep) = &self.stage { sweep.weight } else { 0 }
    }

    pub fn on_start(
        &mut self,
        cx: &mut Cx,
        queue: &mut Queue,
        (start, missed): (&Start, &Opened),
        source: LinkId,
        retention: Option<Duration>,
    ) {
        self.source = source;
        start.reports.iter().for_each(|report| self.clock.on_mark(cx.now, report.to));
        let was_quiet = std::mem::take(&mut self.is_quiet);
        if matches!(self.stage, Stage::Opening { .. }) {
            self.stage = Stage::Waiting { gap: false };
        }
        // A check may be waiting for the very keeper whose death has moved the channel.
        let was_checking = self.drop_check();
        let begin = || {
            let mut tally = Tally::begin(start, cx.host.rng().u32(..), self.may_repeat);
            tally.on_live(start.clock, cx.host.now().wall);
            tally
        };
        let tally = self.tally.get_or_insert_with(begin);
        tally.regroup(cx.host.group(start.topic));
        self.keepers_clock.note(cx.now, start.clock);
        let outage = self.outage.take();
        let retention = retention.filter(|_| matches!(outage, Some((Refusal::Backlogged, _))));
        let long = (retention.unwrap_or_default() / 16).clamp(LONG_ABSENCE, LONGEST_ABSENCE);
        let was_absent = outage.is_some_and(|(_, since)| cx.now - since > long);
        let cursor = tally.cursor.clone();
        let gap = match self.stage {
            Stage::Waiting { gap: true } => Some((Cause::Absence, true)),
            _ if was_absent && self.is_answered => Some((Cause::Absence, false)),
            Stage::Sweeping(_) => Some((Cause::Move, !missed.messages.is_empty())),
            _ if tally.is_foreign_to(cx.host.group(start.topic)) => Some((Cause::Move, true)),
            _ => {
                let gap = tally.fill(cx.now, &tally.screen(missed)).err();
                gap.map(|gap| (Cause::Move, gap == Gap::Certain))
            }
        };
        // The source will not send these, and the keepers that are read now may have yet to get them.
        let (arrived, due) = (Stamp::MAX, cx.now + ARRIVAL_SPREAD);
        let mut must_read = was_checking || self.awaited < Instant::MAX || tally.needs_vetting();
        for &(print, _) in &start.passed {
            must_read |= self.suspect(Lack { print: Some(print), arrived, due, is_certain: true });
        }
        let gap = gap.or(must_read.then_some((Cause::Move, true)));
        if was_quiet || matches!(self.stage, Stage::Waiting { .. }) {
            self.began = start.reports.iter().map(|report| report.to).min().unwrap_or_default();
        }
        if matches!(self.stage, Stage::Waiting { .. }) {
            self.stage = Stage::Live;
        }
        self.answer(cx, cursor);
        self.watch.on_start(cx.now);
        self.watch.on_live(cx.now);
        match gap {
            Some((cause, urgent)) => self.sweep(cx.now, queue, cause, urgent),
            None => self.tell(cx, None),
        }
        if let Stage::Sweeping(sweep) = &mut self.stage {
            outage.into_iter().for_each(|(reason, _)| sweep.on_refusal(reason));
            if sweep.cause == Cause::Move {
                sweep.listed.clone_from(&start.reports);
            }
        }
    }

    pub fn on_batch(&mut self, cx: &mut Cx, queue: &mut Queue, batch: &Opened) -> Outcome {
        if let Stage::Sweeping(sweep) = &self.stage
            && sweep.is_answered_by(batch)
            && let is_for_silence = sweep.is_for_silence
            && self.drop_check()
            && is_for_silence
        {
            self.await_feed_again(cx.now);
        }
        let Some(tally) = self.tally.as_mut().filter(|_| !self.is_quiet) else { return Ok(()) };
        self.watch.on_batch(batch);
        batch.reports.iter().for_each(|report| self.clock.on_mark(cx.now, report.to));
        let batch = &*tally.screen(batch);
        if matches!(self.stage, Stage::Live) {
            if let Some(arrived) = tally.next_arrival(batch) {
                tally.on_live(arrived, cx.host.now().wall);
            }
            if tally.take(cx.now, batch, false).is_ok() {
                self.fed_through =
                    batch.reports.iter().map(|it| it.to).fold(self.fed_through, Stamp::max);
                self.keepers_clock.note(cx.now, self.fed_through);
                if self.watch.lacks_witnesses(cx.now, &tally.cursor.marks) {
                    let (arrived, due) = (Stamp::MAX, cx.now);
                    self.suspect(Lack { print: None, arrived, due, is_certain: false });
                }
                return self.give(cx);
            }
            self.sweep(cx.now, queue, Cause::Skip, true);
        }
        if let (Stage::Sweeping(sweep), Some(tally)) = (&mut self.stage, &mut self.tally) {
            sweep.postpone(cx.host.now(), tally, batch.clone(), queue.is_full());
            if sweep.turn == (Turn::Queued { urgent: false }) {
                sweep.turn = queue.join(self.call, true);
            }
        }
        self.give(cx)
    }

    /// How far its feed must come for one who joins now, if that is bringing messages.
    pub fn mark_for_joining(&self, now: Instant) -> Option<Stamp> {
        let is_flowing = self.is_live() && !self.is_quiet && now < self.silent_at();
        let present = self.keepers_clock.reading(now);
        is_flowing
            .then(|| if present - self.fed_through < CURRENT { self.fed_through } else { present })
    }

    /// When its feed counts as silent, unless it brings more.
    pub fn silent_at(&self) -> Instant {
        self.fed.map_or(Instant(0), |at| at + CURRENT)
    }

    /// A source may be cut off or behind, so only a read shows that nothing is missing.
    pub fn catch_up(&mut self, cx: &mut Cx, queue: &mut Queue) {
        // Its answer is that to a confirmation too.
        (self.confirmation, self.awaited) = (None, cx.now + DEADLINE);
        self.sweep(cx.now, queue, Cause::Check, true);
        if let Stage::Sweeping(sweep) = &mut self.stage {
            sweep.prolong();
            queue.awaited.push_back(self.call);
        }
    }

    /// The same for a newcomer, whom a feed that has only paused can still serve.
    pub fn catch_up_in_silence(&mut self, cx: &mut Cx, queue: &mut Queue) {
        let was_live = self.is_live();
        self.catch_up(cx, queue);
        if let Stage::Sweeping(sweep) = &mut self.stage {
            sweep.is_for_silence = was_live;
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited < Instant::MAX
    }

    pub fn owes_answer(&self) -> bool {
        self.is_awaited() || self.confirmation.is_some()
    }

    fn end_wait(&mut self, cx: &mut Cx, outcome: Outcome) {
        if std::mem::replace(&mut self.awaited, Instant::MAX) < Instant::MAX {
            cx.out.reply(self.call, Reply::CaughtUp(outcome.map_err(|it| self.cause(cx, it))));
        }
    }

    /// Returns whether it does lack that.
    fn suspect(&mut self, lack: Lack) -> bool {
        let is_lacking = self.tally.as_ref().is_some_and(|tally| !tally.has_made_up(&lack));
        if is_lacking {
            self.suspicion.get_or_insert_default().add(lack);
        }
        is_lacking
    }

    pub fn on_tip(&mut self, cx: &Cx, arrivals: &[(Stamp, Print)]) {
        let is_fed = self.fed.is_some_and(|at| cx.now - at < FED_PATIENCE);
        let due = cx.now + cx.patience(self.source, if is_fed { FED_PATIENCE } else { PATIENCE });
        for &(arrived, print) in arrivals {
            self.suspect(Lack { print: Some(print), arrived, due, is_certain: false });
        }
        // A full tip may have left messages out, on which the witnesses then have to report.
        if let Some(arrived) = arrivals.iter().map(|it| it.0).min()
            && arrivals.len() == MAX_PRINTS
        {
            let due = due.max(self.fed.unwrap_or(cx.now) + WITNESS_PATIENCE);
            self.suspect(Lack { print: None, arrived, due, is_certain: false });
        }
    }

    pub fn set_timer(&mut self, timers: &mut Timers<Call>) {
        let routine = self.watch.due.min(self.deadline()).min(self.awaited);
        let routine = Instant(routine.0.next_multiple_of(TOGETHER_US));
        let mut due = self.suspicion.as_ref().map_or(routine, |it| it.due().min(routine));
        if let Stage::Sweeping(sweep) = &self.stage {
            due = due.min(sweep.due());
        }
        due = self.confirmation.as_ref().map_or(due, |it| it.due.min(it.deadline).min(due));
        if due < self.timer {
            self.timer = due;
            timers.set(due, self.call);
        }
    }

    /// By when the user must have an answer.
    fn deadline(&self) -> Instant {
        let is_owed = !self.is_answered && !matches!(self.stage, Stage::Backlog { .. });
        if is_owed { self.asked + DEADLINE } else { Instant::MAX }
    }

    pub fn on_timer(&mut self, cx: &mut Cx, queue: &mut Queue) -> Outcome {
        let cause = self.hindrance().or(self.told);
        if self.deadline() <= cx.now {
            // Keepers that are out of reach fail a channel sooner than this. Under strain, so do slow ones.
            let is_silence = |it: &Refusal| matches!(it, Refusal::Unreachable | Refusal::Relinking);
            let cause = cause.filter(|it| !(is_silence(it) && cx.is_strained()));
            return Err(cause.unwrap_or(Refusal::Overloaded));
        } else if self.awaited <= cx.now {
            self.end_wait(cx, Err(self.delay()));
        }
        let Stage::Sweeping(sweep) = &mut self.stage else { return Ok(()) };
        if matches!(sweep.turn, Turn::Failed(until) if until <= cx.now) {
            sweep.turn = queue.join(self.call, sweep.weight > 0);
        }
        if sweep.overdue <= cx.now {
            sweep.overdue = cx.now + HELD_UP;
            if sweep.cause != Cause::Check || sweep.weight > 0 {
                self.tell_of_delay(cx);
            }
        }
        Ok(())
    }

    /// Its [`Watch`] is due. Neither strain nor a spent budget may let its cursor outlast the `retention`.
    pub fn check(
        &mut self,
        cx: &mut Cx,
        queue: &mut Queue,
        usual: Duration,
        retention: Option<Duration>,
    ) -> Verdict {
        let is_routine = self.watch.interval.is_none() && !cx.is_strained();
        let verdict = self.watch.on_due(cx.now, cx.patience(self.source, QUICKEST_CHECK), usual);
        let is_wanted = verdict != Verdict::Nothing && self.is_live();
        let is_overdue = retention.is_some_and(|it| cx.now - self.checked >= longest_interval(it));
        if is_wanted && (is_routine || is_overdue || cx.may_check(self.source)) {
            self.checked = cx.now;
            self.sweep(cx.now, queue, Cause::Check, false);
        }
        verdict
    }

    pub fn is_live(&self) -> bool {
        matches!(self.stage, Stage::Live) && self.outage.is_none()
    }

    /// Returns whether a message that it has heard of is overdue, so that a node above it may be dead.
    pub fn on_suspicion(&mut self, cx: &mut Cx, queue: &mut Queue) -> bool {
        // A sweep that is under way may have begun too early.
        let is_live = self.is_live();
        let (Some(suspicion), Some(tally)) = (&mut self.suspicion, &self.tally) else {
            return false;
        };
        let lacks = suspicion.overdue(cx.now, |lack| tally.has_made_up(lack));
        let is_certain = lacks.iter().any(|lack| lack.is_certain);
        if lacks.is_empty() {
            return false;
        }
        if !is_live || !is_certain && !cx.may_check(self.source) {
            suspicion.put_off(cx.now);
            return true;
        }
        suspicion.on_read(cx.now);
        self.sweep(cx.now, queue, if is_certain { Cause::Move } else { Cause::Check }, !is_certain);
        if let (Stage::Sweeping(sweep), false) = (&mut self.stage, is_certain) {
            sweep.sought = lacks;
        }
        true
    }

    /// The channel has no source. One that has had no answer waits only for the keepers.
    pub fn on_failure(&mut self, cx: &mut Cx, reason: Refusal) -> Outcome {
        self.outage = Some((reason, self.outage.map_or(cx.now, |(_, since)| since)));
        if self.is_answered {
            self.tell(cx, Some(reason));
        } else if reason.is_for_debt() || reason.is_for_load() {
            return Err(reason);
        }
        Ok(())
    }

    pub fn sweep(&mut self, now: Instant, queue: &mut Queue, cause: Cause, urgent: bool) {
        match &mut self.stage {
            Stage::Live => self.stage = Stage::Sweeping(Sweep::new(now, cause, self.cursor())),
            Stage::Sweeping(sweep) if cause != Cause::Check => sweep.restart(cause),
            _ => return,
        }
        if let Stage::Sweeping(sweep) = &mut self.stage
            && matches!(sweep.turn, Turn::Parked | Turn::Failed(_))
        {
            sweep.turn = queue.join(self.call, urgent);
        }
    }

    pub fn on_swept(
        &mut self,
        cx: &mut Cx,
        queue: &mut Queue,
        page: Result<(Page, Option<Cut>), Refusal>,
    ) -> Outcome {
        if let Some(cursor) = self.cursor().filter(|_| !self.is_answered).cloned() {
            self.answer(cx, cursor);
            self.tell(cx, page.as_ref().err().copied());
        }
        let (Stage::Sweeping(sweep), Some(tally)) = (&mut self.stage, &mut self.tally) else {
            return Ok(());
        };
        let cause = sweep.cause;
        if let Some((page, _)) = page.as_ref().ok().filter(|it| it.0.signs.clock > Stamp(0)) {
            self.clock.on_read(sweep.asked, page.signs.clock, self.topic.is_part());
        }
        // Without a feed, no report has shown that nothing came meanwhile.
        let is_behind = cause == Cause::Absence || sweep.large || self.is_quiet;
        // History can repeat what is long forgotten, which is no reason to end a sound stream. But
        // the first whole page after unsure ones may bring what a liar hid, and one that is dropped
        // proves nothing to those who wait.
        let is_clear = |page: &Page| {
            self.watch.is_unsure && page.complete
                || self.awaited < Instant::MAX
                || !page.messages.iter().any(|message| tally.is_unsure(message))
        };
        if page.as_ref().map_or(sweep.failures > 0, |(page, _)| !is_clear(page))
            && let Some(cursor) = sweep.before.take()
        {
            tally.cursor = cursor;
            let (sought, due) = (std::mem::take(&mut sweep.sought), cx.now);
            sought.into_iter().for_each(|lack| _ = self.suspect(Lack { due, ..lack }));
            self.go_live(cx, queue)?;
            page.err().into_iter().for_each(|reason| self.end_wait(cx, Err(reason)));
            return Ok(());
        }
        let (page, is_last) = match page {
            Ok((page, cut)) => {
                let is_last = sweep.on_page(cx.host.now(), tally, page.more, cut);
                (page, is_last)
            }
            Err(reason) => {
                sweep.on_failure(cx.now, reason);
                if sweep.failures > 2 || reason.is_over_quota() {
                    self.tell(cx, Some(reason));
                }
                return Ok(());
            }
        };
        let mut unheard = page.messages.iter().filter(|it| !tally.given.has(it.key));
        if matches!(cause, Cause::Skip | Cause::Check)
            && !self.is_quiet
            && let Some(print) = unheard.next().map(|it| Print::of(it.key))
            && !sweep.holds(print)
        {
            self.watch.await_message(cx.now + cx.patience(self.source, GRACE), print);
        }
        let has_news = page.messages.iter().any(|it| !tally.given.has(it.key));
        let is_hampered = sweep.headway.is_hampered(cx.now, &page);
        if page.more && sweep.headway.is_stuck(page.newer.front().0, has_news) {
            sweep.on_failure(cx.now, Refusal::Overloaded);
            self.tell(cx, Some(Refusal::Overloaded));
        } else if !is_last {
            sweep.turn = queue.join(self.call, true);
        }
        if is_hampered {
            self.tell_of_delay(cx);
        }
        let reach = page.signs.reach.filter(|_| page.complete);
        let is_spent = page.renewal().is_some();
        self.take_page(cx, page, is_behind);
        if !is_last {
            return self.give(cx);
        }
        self.go_live(cx, queue)?;
        self.end_wait(cx, Ok(()));
        reach.into_iter().for_each(|reach| self.renew_cursor(cx, reach.age, is_spent));
        Ok(())
    }

    /// Whether messages have stopped renewing its user's cursor.
    pub fn has_paused(&self, now: Instant) -> bool {
        now - self.moved >= PAUSE
    }

    /// It has just read history to its end. On a quiet topic, the user's last cursor would expire.
    /// One that `is_spent` has done so.
    fn renew_cursor(&mut self, cx: &mut Cx, retention: Duration, is_spent: bool) {
        self.watch.outrun(cx.now, retention);
        let is_quiet = cx.now - self.moved >= QUIET.min(retention / 16);
        if let (Stage::Live, None, Some(tally)) = (&self.stage, self.told, &mut self.tally)
            && (is_quiet || is_spent)
        {
            if cx.now - std::mem::replace(&mut self.moved, cx.now) >= QUIET {
                tally.forget_recent();
            }
            cx.out.reply(self.call, Reply::Subscribed(Ok(Box::new(tally.cursor.clone()))));
        }
    }

    /// Gives a page of the backlog, less its repeats. Returns whether the backlog goes on.
    pub fn on_backlog(&mut self, cx: &mut Cx, mut page: Page) -> Result<bool, Refusal> {
        let Stage::Backlog { ticket, pages, lag, headway } = &mut self.stage else {
            return Ok(false);
        };
        (*ticket, *pages) = (None, *pages + 1);
        let last = page.messages.last().filter(|_| pages.is_multiple_of(TRIAL_PAGES));
        let behind = last.map(|message| cx.host.now().wall - message.key.sent_at);
        let is_outrun = behind.is_some_and(|behind| behind >= std::mem::replace(lag, behind));
        let is_new = |it: &Message| self.tally.as_ref().is_some_and(|tally| !tally.has(it.key));
        // A sweep goes on from there, which can pause.
        let is_outrun =
            is_outrun || headway.is_stuck(page.newer.front().0, page.messages.iter().any(is_new));
        let is_hampered = headway.is_hampered(cx.now, &page);
        if !page.more || is_outrun {
            self.stage = Stage::Waiting { gap: page.more };
        }
        let mut cursor = self.cursor().expect("a backlog has a cursor").clone();
        // On a quiet topic it gets no other cursor, and this one must not grow old.
        if page.finds_nothing_unread() {
            cursor.unread_since = cursor.unread_since.max(page.newer.caught_up());
        }
        self.answer(cx, cursor);
        let renewed = page.renewal();
        if is_hampered {
            self.tell_of_delay(cx);
        }
        let (messages, cursors) = (page.messages.split_off(0), page.cursors.split_off(0));
        self.take_page(cx, Page { messages, cursors, ..page.clone() }, true);
        let first_time = |reply| match reply {
            Reply::Event(event) => Some((event.message, event.cursor)),
            _ => None,
        };
        let (events, outcome) = self.tally.as_mut().expect("as above").take_events();
        (page.messages, page.cursors) = events.into_iter().filter_map(first_time).unzip();
        // The notice has said that.
        (page.more, page.expired) = (page.more && !is_outrun, false);
        let goes_on = page.more;
        cx.out.reply(self.call, Reply::Page(Ok(Box::new(page))));
        renewed.into_iter().for_each(|reply| cx.out.reply(self.call, reply));
        outcome.map(|()| goes_on)
    }

    /// Its backlog must wait for keepers. A sweep goes on from there, which can pause.
    pub fn leave_backlog(&mut self, cx: &mut Cx, reason: Refusal) {
        let cursor = self.cursor().expect("a backlog has a cursor").clone();
        self.stage = Stage::Waiting { gap: true };
        self.answer(cx, cursor.clone());
        self.tell(cx, Some(reason));
        cx.out.reply(self.call, Reply::Page(Ok(Box::new(Page::held_up(cursor)))));
    }

    /// Leaves a check that holds nothing back, without its answer. Returns whether it did.
    fn drop_check(&mut self) -> bool {
        let (Stage::Sweeping(sweep), Some(tally)) = (&mut self.stage, &mut self.tally) else {
            return false;
        };
        let is_idle = sweep.weight == 0 && self.told.is_none();
        let Some(cursor) = is_idle.then(|| sweep.before.take()).flatten() else { return false };
        tally.cursor = cursor;
        self.stage = Stage::Live;
        true
    }

    fn take_page(&mut self, cx: &mut Cx, page: Page, is_behind: bool) {
        self.clock.on_mark(cx.now, page.signs.clock);
        let was_held_up = is_behind || self.told.is_some();
        if page.expired && was_held_up {
            cx.out.reply(self.call, Reply::Notice(Notice::Expired));
        }
        self.watch.is_unsure = !page.complete || self.watch.is_unsure && page.more;
        let lately = if page.more { Key::first_at(cx.host.now().wall - LATELY) } else { Key::MIN };
        let read = page.messages.into_iter().zip(page.cursors);
        self.tally.as_mut().expect("it has read").take_page(cx.now, read, (page.newer, lately));
    }

    fn go_live(&mut self, cx: &mut Cx, queue: &mut Queue) -> Outcome {
        if let (Stage::Sweeping(sweep), Some(tally)) =
            (std::mem::replace(&mut self.stage, Stage::Live), &mut self.tally)
        {
            let is_rung = self.is_quiet && !sweep.owed.is_met_by(tally);
            let is_short = sweep.finish(cx.now, tally);
            if self.is_quiet {
                tally.forget_covered();
            }
            if is_short || is_rung {
                self.sweep(cx.now, queue, if is_short { Cause::Skip } else { Cause::Bell }, true);
            }
        }
        self.watch.on_live(cx.now);
        self.tell(cx, self.hindrance());
        self.give(cx)
    }

    pub fn give(&mut self, cx: &mut Cx) -> Outcome {
        let Some((events, outcome)) = self.tally.as_mut().map(Tally::take_events) else {
            return Ok(());
        };
        if events.iter().any(|it| matches!(it, Reply::Event(_))) {
            (self.moved, self.fed) = (cx.now, Some(cx.now));
        }
        events.into_iter().for_each(|event| cx.out.reply(self.call, event));
        outcome
    }

    /// What holds it up, besides its own reading.
    pub fn hindrance(&self) -> Option<Refusal> {
        self.outage.map(|(reason, _)| reason).or(self.deafness)
    }

    /// Why it has not caught up in time.
    pub fn delay(&self) -> Refusal {
        self.hindrance().or(self.told).unwrap_or(Refusal::Unreachable)
    }

    /// What to tell a user who is refused. A timeout looks the same for slow keepers as for absent ones, and a
    /// crowd that waits for absent ones fills queues. This node's own links to them show which it is.
    pub fn cause(&self, cx: &Cx, reason: Refusal) -> Refusal {
        let (keepers, host) = (&cx.host.group(self.topic.id()).keepers, &*cx.host);
        let since = self.asked.max(cx.now - DEADLINE);
        let is_alive = |link| host.last_heard(link) > since || cx.is_loaded(link);
        let is_heard = |id: &&_| **id == host.id() || host.link_to(id).is_some_and(is_alive);
        let is_lost = |id: &&_| **id != host.id() && host.is_near(id) && host.link_to(id).is_none();
        let heard = keepers.iter().filter(is_heard).count();
        let lost = keepers.iter().filter(is_lost).count();
        match reason {
            Refusal::Unreachable | Refusal::Relinking if heard >= COPIES => Refusal::Overloaded,
            _ if reason.is_for_load() && lost >= COPIES => Refusal::Unreachable,
            _ => reason,
        }
    }

    pub fn answer(&mut self, cx: &mut Cx, cursor: Cursor) {
        if !std::mem::replace(&mut self.is_answered, true) {
            cx.out.reply(self.call, Reply::Subscribed(Ok(Box::new(cursor))));
        }
    }

    fn tell_of_delay(&mut self, cx: &mut Cx) {
        self.tell(cx, self.told.or(Some(Refusal::Unreachable)));
    }

    /// Tells the user of an interruption, or that there is none, if that is news.
    pub fn tell(&mut self, cx: &mut Cx, interruption: Option<Refusal>) {
        if self.is_answered && std::mem::replace(&mut self.told, interruption) != interruption {
            let notice = interruption.map_or(Notice::Live, Notice::Interrupted);
            cx.out.reply(self.call, Reply::Notice(notice));
        }
    }
}
