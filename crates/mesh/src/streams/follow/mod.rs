//! The subscriptions of this node's own users: every message once, with any gap filled from history.

mod follower;
mod handover;
mod rung;
mod suspicion;
mod sweep;
mod tally;
mod watch;
mod witnessed;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use base::{Bucket, Instant, Key, Map, Now, Rate, Refusal, Stamp, Topic, TopicId};

use self::follower::{Follower, LONG_ABSENCE, Outcome, Stage};
pub use self::handover::Handover;
use self::sweep::{Cause, Sweep, Turn, Way};
use self::tally::Opened;
use self::watch::{Verdict, Watch, usual_interval};
use super::Archivist;
use super::billing::Parcel;
use super::host::{Action, Cx, Reading, Widening};
use super::quiet::Wake;
use crate::api::{self, Call, DEADLINE, MAX_PAGE, MAX_WIDE_PAGE, Page, Reply};
use crate::client::{Answer, Memory, Outset, Reader};
use crate::machine::LinkId;
use crate::timers::Timers;
use crate::wire::cursor::{Cursor, Marks};
use crate::wire::frame::{Latest, Position, Print, Report, Start};

/// Reads that fill gaps at one time. A lost relay can open thousands of gaps at once.
const MAX_SWEEPS: usize = 64;
/// The same, if users wait for them.
const MAX_AWAITED_SWEEPS: usize = 1024;
/// One that has proved large counts as this many, which keeps what they reserve within our credit.
const LARGE_SWEEP: usize = 32;
/// Under strain they would add to the queues that make them slow. One that is large goes on.
const STRAINED_SWEEPS: Rate = Rate::new(1.0, 4.0);
/// The weight of the live messages that all sweeps together hold back.
const MAX_ALL_HELD: usize = 64 << 20;

/// How a subscription starts.
pub enum Manner {
    /// From now, or with all that follows a cursor as fast as it can be read.
    Prompt(Option<Cursor>),
    /// From a cursor, a page at a time.
    Paced(Cursor),
    /// From now, and it repeats a message where another would end.
    Endless,
}

/// What followers ask of their channels.
pub enum Wish {
    Follow(TopicId, Call),
    Unfollow(TopicId),
    Doubt(TopicId),
    Hurry(TopicId),
    Probe(TopicId),
    Inquire(TopicId),
    /// One without a feed has read a page, or needs a feed.
    Wake(TopicId, Wake),
    Feed(TopicId),
    /// The node has stood still for so long.
    Absent(Duration),
}

#[derive(Default)]
pub struct Followers {
    all: Map<Call, Box<Follower>>,
    /// Those that are past their backlog.
    audiences: Map<TopicId, Vec<Call>>,
    pub wishes: VecDeque<Wish>,
    timers: Timers<Call>,
    queue: Queue,
    /// What each sweep's read counts as, by its ticket.
    reading: Map<u64, usize>,
    tickets: u64,
    archivist: Archivist,
    /// Going by the last page that a follower has read.
    pub(super) retention: Option<Duration>,
    /// When it last ran.
    awake: Option<Now>,
}

/// Sweeps that wait for their turn.
#[derive(Default)]
pub struct Queue {
    /// The urgent, and the rest.
    waiting: [VecDeque<Call>; 2],
    /// Those of them that a user waits for. Like pages, they are read however strained the node is.
    awaited: VecDeque<Call>,
    held: usize,
    strained: Bucket,
}

impl Queue {
    fn join(&mut self, call: Call, urgent: bool) -> Turn {
        self.waiting[usize::from(!urgent)].push_back(call);
        Turn::Queued { urgent }
    }

    /// A message waits for the follower's sweep.
    fn hurry(&mut self, follower: &mut Follower) {
        if let Stage::Sweeping(sweep) = &mut follower.stage
            && sweep.turn == (Turn::Queued { urgent: false })
        {
            sweep.turn = self.join(follower.call, true);
        }
    }

    fn is_full(&self) -> bool {
        self.held > MAX_ALL_HELD
    }
}

impl Followers {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn recall(&self, call: Call, key: Key, published: Stamp) -> Memory {
        let tally = self.all.get(&call).and_then(|it| it.tally.as_ref());
        tally.map_or(Memory::None, |tally| tally.recall(key, published))
    }

    pub fn outset(&self, call: Call) -> Option<&Outset> {
        self.all.get(&call)?.tally.as_ref()?.outset.as_deref()
    }

    pub fn set_outset(&mut self, call: Call, outset: Outset) {
        if let Some(tally) = self.all.get_mut(&call).and_then(|it| it.tally.as_mut()) {
            tally.outset = Some(Box::new(outset));
        }
    }

    /// Where one stands that has read its backlog.
    pub fn position(&self, call: Call) -> Option<Box<Position>> {
        let follower = self.all.get(&call)?;
        let is_at_end = matches!(follower.stage, Stage::Waiting { gap: false })
            || follower.is_quiet && matches!(follower.stage, Stage::Live);
        follower.tally.as_ref().filter(|_| is_at_end).map(|tally| tally.position())
    }

    pub fn add(&mut self, cx: &mut Cx, call: Call, topic: Topic, manner: Manner) {
        self.remove(call);
        let usual = usual_interval(self.all.len() + 1, false);
        let wait = usual.mul_f32(0.5 + cx.host.rng().f32() / 2.0);
        let (id, is_paced) = (topic.id(), matches!(manner, Manner::Paced(_)));
        let mut watch = Watch::default();
        watch.due = cx.now + wait;
        self.retention.into_iter().for_each(|retention| watch.outrun(cx.now, retention));
        let mut follower = Follower::new(cx, call, topic, manner, watch);
        follower.set_timer(&mut self.timers);
        self.all.insert(call, follower);
        if !is_paced {
            self.join(id, call);
        }
    }

    pub fn remove(&mut self, call: Call) {
        let Some(follower) = self.all.swap_remove(&call) else { return };
        self.queue.held -= follower.held_weight();
        let topic = follower.topic.id();
        if let Some(audience) = self.audiences.get_mut(&topic) {
            audience.retain(|&other| other != call);
            if audience.is_empty() {
                self.audiences.swap_remove(&topic);
                self.wishes.push_back(Wish::Unfollow(topic));
            }
        }
        debug_assert!(!self.all.is_empty() || self.queue.held == 0 && self.audiences.is_empty());
    }

    pub fn end(&mut self, cx: &mut Cx, call: Call, reason: Refusal) {
        let reason = self.all.get(&call).map_or(reason, |it| it.cause(cx, reason));
        self.remove(call);
        cx.out.reply(call, Reply::Subscribed(Err(reason)));
    }

    pub fn catch_up(&mut self, cx: &mut Cx, call: Call) {
        self.wishes.extend(self.all.get(&call).map(|it| Wish::Hurry(it.topic.id())));
        self.update(cx, call, |cx, follower, queue| {
            follower.catch_up(cx, queue);
            Ok(())
        });
    }

    /// A read would fetch again what a busy feed is bringing, and hold that up meanwhile.
    pub fn catch_up_by_feed(&mut self, cx: &mut Cx, call: Call) {
        let Some(follower) = self.all.get_mut(&call).filter(|it| !it.owes_answer()) else {
            return self.catch_up(cx, call);
        };
        let Some(mark) = follower.mark_for_joining(cx.now) else {
            self.wishes.push_back(Wish::Hurry(follower.topic.id()));
            return self.update(cx, call, |cx, follower, queue| {
                follower.catch_up_in_silence(cx, queue);
                Ok(())
            });
        };
        if mark > follower.fed_through && follower.timed.is_none_or(|it| cx.now - it.0 > DEADLINE) {
            self.tickets += 1;
            self.reading.insert(self.tickets, 1);
            follower.timed = Some((cx.now, self.tickets));
            read(cx, follower, self.tickets, Way::Latest);
        }
        self.update(cx, call, |cx, follower, _| {
            follower.await_feed(cx.now, mark, cx.now + DEADLINE);
            Ok(())
        });
    }

    pub fn confirm_start(&mut self, cx: &mut Cx, call: Call) {
        match self.all.get(&call).filter(|it| it.began_by_reading && !it.owes_answer()) {
            Some(_) => cx.out.reply(call, Reply::CaughtUp(Ok(()))),
            None => self.catch_up(cx, call),
        }
    }

    pub fn confirm(&mut self, cx: &mut Cx, call: Call, through: Instant) {
        self.wishes.extend(self.all.get(&call).map(|it| Wish::Hurry(it.topic.id())));
        self.update(cx, call, |cx, follower, queue| {
            follower.confirm(cx, queue, through);
            Ok(())
        });
    }

    /// The user is ready for the next page of its backlog.
    pub fn read_backlog(&mut self, cx: &mut Cx, call: Call, (limit, max_bytes): (usize, usize)) {
        if let Some(follower) = self.all.get_mut(&call)
            && let Stage::Backlog { ticket: ticket @ None, .. } = &mut follower.stage
        {
            self.tickets += 1;
            *ticket = Some(self.tickets);
            return read(cx, follower, self.tickets, Way::Any { limit, max_bytes });
        }
        cx.out.reply(call, Reply::Page(Err(Refusal::Invalid)));
    }

    /// The channel is live from `start`, which is news to all its followers or `only` to one.
    pub fn on_start(
        &mut self,
        cx: &mut Cx,
        (start, parcels): (&Start, &[Parcel]),
        source: LinkId,
        only: Option<Call>,
    ) {
        let Some(gap) = self.open(cx, start.topic, start.reports.clone(), parcels) else { return };
        let retention = self.retention;
        for call in only.map_or_else(|| self.audience(start.topic), |call| vec![call]) {
            self.update(cx, call, |cx, follower, queue| {
                follower.on_start(cx, queue, (start, &gap), source, retention);
                follower.give(cx)
            });
        }
    }

    pub fn on_failure(&mut self, cx: &mut Cx, topic: TopicId, reason: Refusal) {
        for call in self.audience(topic) {
            self.update(cx, call, |cx, follower, _| follower.on_failure(cx, reason));
        }
    }

    pub fn on_batch(&mut self, cx: &mut Cx, id: TopicId, reports: Vec<Report>, parcels: &[Parcel]) {
        let Some(batch) = self.open(cx, id, reports, parcels) else { return };
        cx.add_load(1);
        for call in self.audience(id) {
            self.update(cx, call, |cx, follower, queue| follower.on_batch(cx, queue, &batch));
        }
    }

    /// Opens what a channel has brought, if it has followers, and pays for what is of use to one.
    fn open(
        &mut self,
        cx: &mut Cx,
        id: TopicId,
        reports: Vec<Report>,
        parcels: &[Parcel],
    ) -> Option<Opened> {
        self.notice_absence(cx);
        self.heed(cx, id, &reports);
        let audience = self.audiences.get(&id)?;
        let opener = &self.all[&audience[0]].topic;
        let opened = opener.open_all(parcels.iter().map(|it| &it.record));
        let prints = parcels.iter().map(|it| Print::of(it.record.key()));
        let batch = Opened { reports, messages: prints.zip(opened).collect() };
        let bills: Map<_, _> =
            parcels.iter().filter_map(|it| Some((Print::of(it.record.key()), it.bill?))).collect();
        for (arrived, print) in batch.reports.iter().flat_map(|report| &report.arrivals) {
            let Some(Some(message)) = batch.messages.get(print) else { continue };
            cx.out.push(Action::Cache(id, message.clone()));
            let values = |it: &Follower| {
                *arrived > it.began && it.tally.as_ref().is_some_and(|tally| tally.values(message))
            };
            if let Some(&bill) = bills.get(print)
                && audience.iter().any(|call| values(&self.all[call]))
            {
                cx.billing.pay(cx.host, cx.out, bill);
            }
        }
        Some(batch)
    }

    pub fn on_tip(&mut self, cx: &mut Cx, latest: &Latest) {
        self.wishes.push_back(Wish::Hurry(latest.topic));
        for call in self.audience(latest.topic) {
            self.update(cx, call, |cx, follower, queue| {
                follower.on_tip(cx, &latest.arrivals);
                queue.hurry(follower);
                Ok(())
            });
        }
    }

    pub fn next_wake(&self) -> Instant {
        self.timers.next_wake()
    }

    pub fn wake(&mut self, cx: &mut Cx) {
        let usual = [false, true].map(|is_quiet| self.usual_interval(is_quiet));
        while let Some((at, call)) = self.timers.pop_due(cx.now) {
            let Some(follower) = self.all.get_mut(&call).filter(|it| it.timer == at) else {
                continue;
            };
            follower.timer = Instant::MAX;
            if follower.watch.due <= cx.now {
                let usual = usual[usize::from(follower.is_quiet)];
                if follower.check(cx, &mut self.queue, usual, self.retention) == Verdict::Withheld {
                    cx.budgets.busy_checks.earn(cx.now, 1.0);
                    self.wishes.push_back(Wish::Doubt(follower.topic.id()));
                }
                // That check may be skipped, or fail.
                self.retention.into_iter().for_each(|it| follower.watch.outrun(cx.now, it));
            }
            if follower.on_suspicion(cx, &mut self.queue) {
                self.queue.hurry(follower);
                self.wishes.push_back(Wish::Probe(follower.topic.id()));
            }
            self.update(cx, call, |cx, follower, queue| follower.on_timer(cx, queue));
        }
    }

    /// Starts the next waiting sweep, if there is room. Returns whether the queue moved.
    pub fn step(&mut self, cx: &mut Cx, keepers: impl Fn(TopicId) -> Option<Marks>) -> bool {
        let is_awaited = !self.queue.awaited.is_empty();
        let is_quiet = !is_awaited && self.queue.waiting[0].is_empty();
        let mut queues = std::iter::once(&mut self.queue.awaited).chain(&mut self.queue.waiting);
        let Some(waiting) = queues.find(|it| !it.is_empty()) else { return false };
        let is_due = self.queue.strained.left(cx.now, STRAINED_SWEEPS) >= 1.0;
        // A path's jitter strains the gate too, and a stream without a feed gets nothing but by reading.
        let lacks_feed =
            waiting.front().and_then(|it| self.all.get(it)).is_some_and(|it| it.is_quiet);
        let room = match cx.is_strained() && (!lacks_feed || cx.budgets.sweeps.is_wary()) {
            _ if is_awaited => MAX_AWAITED_SWEEPS,
            true => LARGE_SWEEP * usize::from(is_due),
            false => MAX_SWEEPS,
        };
        let has_room = self.reading.values().sum::<usize>() < room;
        let has_turn = has_room && (!is_quiet || cx.budgets.sweeps.has_turn(waiting.len()));
        let Some(call) = waiting.pop_front_if(|_| has_turn) else { return false };
        if let Some(follower) = self.all.get_mut(&call)
            && let Stage::Opening { ticket: ticket @ None, .. } = &mut follower.stage
        {
            self.tickets += 1;
            self.reading.insert(*ticket.insert(self.tickets), 1);
            read(cx, follower, self.tickets, Way::Latest);
        } else if let Some(follower) = self.all.get_mut(&call)
            && let (Stage::Sweeping(sweep), Some(tally)) =
                (&mut follower.stage, &mut follower.tally)
            && matches!(sweep.turn, Turn::Queued { .. })
        {
            let is_retry = sweep.failures > 0 && !sweep.large && !is_awaited;
            if is_retry && !is_quiet && cx.budgets.sweeps.is_wary() {
                self.queue.waiting[1].push_front(call);
                return true;
            }
            sweep.turn = Turn::Parked;
            // It does not wait for a source to start, since one that withholds may never do so.
            let keepers = keepers(follower.topic.id()).filter(|_| !follower.is_quiet);
            if follower.outage.is_none() && (keepers.is_some() || follower.is_quiet) {
                self.queue.strained.take(cx.now, STRAINED_SWEEPS, (!sweep.large).into());
                if is_quiet {
                    cx.budgets.sweeps.take_turn();
                }
                self.tickets += 1;
                self.reading.insert(self.tickets, if sweep.large { LARGE_SWEEP } else { 1 });
                (sweep.turn, sweep.asked) = (Turn::Reading(self.tickets), cx.now);
                let way = sweep.way(tally, keepers);
                read(cx, follower, self.tickets, way);
            }
        }
        true
    }

    /// A message that was sent within `linger` shows that its topic is not quiet.
    pub fn on_page(
        &mut self,
        cx: &mut Cx,
        (call, ticket): (Call, u64),
        page: Answer,
        linger: Duration,
    ) {
        let is_for_sweep = self.reading.swap_remove(&ticket).is_some();
        if is_for_sweep && page.is_err() {
            cx.budgets.sweeps.on_failure(1.0);
        }
        if let Ok((page, _)) = &page
            && let Some(reach) = page.signs.reach.filter(|_| page.complete)
            && self.retention.replace(reach.age).is_none_or(|old| reach.age < old / 2)
        {
            self.outrun(cx.now, reach.age, 0..self.all.len());
        }
        if let Some((asked, _)) =
            self.all.get(&call).and_then(|it| it.timed).filter(|it| it.1 == ticket)
            && let Ok((Page { complete: true, signs, .. }, _)) = &page
        {
            self.update(cx, call, |cx, follower, _| {
                follower.on_timed(cx.now, asked, signs.clock);
                Ok(())
            });
        }
        match (self.all.get_mut(&call).filter(|it| it.awaits(ticket)), page) {
            (None, _) if is_for_sweep => {}
            (Some(it), Ok((page, _))) if page.signs.has_chapters && !it.topic.is_part() => {
                self.hand_over(cx, call)
            }
            (Some(it), page) if it.is_quiet => self.on_quiet_page(cx, call, page, linger),
            (Some(_), page) if is_for_sweep => {
                self.update(cx, call, |cx, follower, queue| follower.on_swept(cx, queue, page))
            }
            (Some(follower), Ok((page, _))) => {
                let topic = follower.topic.id();
                match follower.on_backlog(cx, page) {
                    Ok(true) => {}
                    Ok(false) => self.join(topic, call),
                    Err(reason) => self.end(cx, call, reason),
                }
            }
            (Some(follower), Err(reason @ Refusal::Unconfirmed)) => {
                let topic = follower.topic.id();
                follower.leave_backlog(cx, reason);
                self.join(topic, call);
            }
            (Some(follower), Err(reason)) => {
                let reason = follower.cause(cx, reason);
                self.remove(call);
                cx.out.reply(call, Reply::Page(Err(reason)));
            }
            (None, _) => cx.out.reply(call, Reply::Page(Err(Refusal::Invalid))),
        }
    }

    /// Has the followers at these `places` check before their cursors could outlast the `retention`.
    fn outrun(&mut self, now: Instant, retention: Duration, places: Range<usize>) {
        for follower in self.all[places].values_mut() {
            follower.watch.outrun(now, retention);
            follower.set_timer(&mut self.timers);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        self.notice_absence(cx);
        // Only a read tells it, and it may be ever so short.
        if self.retention.is_none()
            && let Some(at) = self.all.values().position(|it| it.has_paused(cx.now))
        {
            self.outrun(cx.now, Duration::ZERO, at..at + 1);
        }
        for at in self.archivist.tick(self.all.len()) {
            if let Some(tally) = &mut self.all[at].tally {
                self.archivist.visit(cx.now, &mut tally.given);
            }
        }
    }

    /// Whether each of the first few followers that knows of a gap is reading, or waits for something that will come:
    /// its turn, a timer, or the start of a channel that is not `live`.
    pub fn are_tended(&self, is_live: impl Fn(TopicId) -> bool) -> bool {
        let Queue { waiting: [urgent, rest], awaited, .. } = &self.queue;
        self.all.values().take(16).all(|it| {
            let is_tended = |sweep: &Sweep| match sweep.turn {
                Turn::Queued { .. } => {
                    [urgent, rest, awaited].iter().any(|all| all.contains(&it.call))
                }
                Turn::Reading(ticket) => self.reading.contains_key(&ticket),
                Turn::Failed(until) => it.timer <= until,
                Turn::Parked => it.outage.is_some() || !it.is_quiet && !is_live(it.topic.id()),
            };
            it.suspicion.as_ref().is_none_or(|suspicion| it.timer <= suspicion.due())
                && if let Stage::Sweeping(sweep) = &it.stage { is_tended(sweep) } else { true }
        })
    }

    #[cfg(test)]
    pub fn given(&mut self, call: Call) -> &mut super::Given {
        &mut self.all[&call].tally.as_mut().expect("it has begun").given
    }

    /// A process that has stood still may find new sources before it has missed the old. If its machine
    /// has slept, only the wall clock shows that.
    fn notice_absence(&mut self, cx: &Cx) {
        let now = cx.host.now();
        let last = self.awake.replace(now).unwrap_or(now);
        let absence = (now.instant - last.instant).max(now.wall - last.wall);
        if absence > LONG_ABSENCE {
            self.wishes.push_back(Wish::Absent(absence));
            self.on_return(cx.now, absence);
        }
    }

    /// No feed has been heard, or tried, for so long.
    pub fn on_return(&mut self, now: Instant, absence: Duration) {
        for follower in self.all.values_mut().filter(|it| !it.is_quiet && absence > LONG_ABSENCE) {
            follower.sweep(now, &mut self.queue, Cause::Absence, false);
            follower.set_timer(&mut self.timers);
        }
    }

    /// Hands over those that follow the whole of a topic, if a report says that it has chapters.
    fn heed(&mut self, cx: &mut Cx, topic: TopicId, reports: &[Report]) {
        if reports.iter().any(|report| report.has_chapters) {
            self.audience(topic).into_iter().for_each(|call| self.hand_over(cx, call));
        }
    }

    fn hand_over(&mut self, cx: &mut Cx, call: Call) {
        if let Some(follower) = self.all.get_mut(&call).filter(|it| !it.topic.is_part()) {
            cx.out.push(Action::Handover(Box::new(follower.hand_over())));
            self.remove(call);
        }
    }

    fn join(&mut self, topic: TopicId, call: Call) {
        let audience = self.audiences.entry(topic).or_default();
        audience.reserve_exact(base::growth(audience.len(), audience.capacity()));
        audience.push(call);
        self.wishes.push_back(Wish::Follow(topic, call));
    }

    pub fn audience(&self, topic: TopicId) -> Vec<Call> {
        self.audiences.get(&topic).cloned().unwrap_or_default()
    }

    /// When one of a topic's followers was last given a message.
    pub fn last_message(&self, topic: TopicId) -> Option<Instant> {
        self.audiences.get(&topic)?.iter().filter_map(|call| self.all[call].fed).max()
    }

    fn usual_interval(&self, is_quiet: bool) -> Duration {
        usual_interval(self.all.len(), is_quiet)
    }

    /// Lets a follower act, keeps the totals and its timer right, and ends it if it must.
    fn update(
        &mut self,
        cx: &mut Cx,
        call: Call,
        act: impl FnOnce(&mut Cx, &mut Follower, &mut Queue) -> Outcome,
    ) {
        let Some(follower) = self.all.get_mut(&call) else { return };
        let held = follower.held_weight();
        let outcome = act(cx, follower, &mut self.queue);
        if outcome.is_ok() && follower.pursue(cx, &mut self.queue) {
            self.wishes.push_back(Wish::Inquire(follower.topic.id()));
        }
        self.queue.held = self.queue.held + follower.held_weight() - held;
        follower.set_timer(&mut self.timers);
        if let Err(reason) = outcome {
            self.end(cx, call, reason);
        }
    }
}

fn read(cx: &mut Cx, follower: &Follower, ticket: u64, way: Way) {
    let (call, topic) = (follower.call, follower.topic.clone());
    let after = || follower.cursor().expect("only one with a cursor reads on").clone();
    let user = Reader::User { call, partial: false, ticket: Some(ticket), due: None };
    let sweep = |large| Reader::Sweep { call, sweep: ticket, large };
    let (reader, limit, max_bytes, keepers) = match way {
        Way::Any { limit, max_bytes } => (user, limit, max_bytes, Marks::default()),
        Way::Latest => {
            let (extent, keepers) = ((api::Start::Latest, 1, usize::MAX), Marks::default());
            let reading = Reading { reader: user, topic, extent, keepers };
            return cx.out.push(Action::Read(Box::new(reading)));
        }
        Way::From { keepers, large } => {
            (sweep(large), if large { MAX_WIDE_PAGE } else { MAX_PAGE }, usize::MAX, keepers)
        }
        Way::Wide(cut) => {
            let (reader, page) = (sweep(true), Page::empty(after()));
            return cx.out.push(Action::Widen(Box::new(Widening { reader, topic, page, cut })));
        }
    };
    let extent = (api::Start::After(after()), limit, max_bytes);
    cx.out.push(Action::Read(Box::new(Reading { reader, topic, extent, keepers })));
}
