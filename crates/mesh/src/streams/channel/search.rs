//! Finding a source, and finding another when it fails, within one budget for the whole node.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Map, Refusal, TopicId};
use membership::View;

use super::branch::Filled;
use super::choice::Choice;
use super::{Channel, News};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::streams::HELD_UP;
use crate::streams::host::Cx;
use crate::timers::Timers;
use crate::wire::frame::Upstream;

/// Channels that may wait for an answer at one time. A lost neighbour can move a million.
const BUDGET: usize = 1024;
/// Quiet channels that ask in one turn. Most have lost the same link, and their frames then share packets.
const COMPANY: usize = 16;
/// How long each node on the way may take to start a stream.
const START_PATIENCE: Duration = Duration::from_millis(700);
/// Tries with other sources that follow a failure at once.
const QUICK_TRIES: u8 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Pauses grow until all channels that have one make about one try in this time,
const RETRY_SPACING: Duration = Duration::from_millis(400);
/// within these bounds. Once one has succeeded, the others try at once.
const LONGEST_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// Sinks are ended when an outage has lasted this long, as they may have a better way than we do.
const SINK_PATIENCE: Duration = Duration::from_secs(2);
/// A stream that is ended for overload or debt twice within this time pauses before it rejoins.
const REBUFF_MEMORY: Duration = Duration::from_secs(10);
/// The fault may be the root's, which every source leads to. So doubt moves a channel rarely.
const LEAVE_PAUSE: Duration = Duration::from_secs(10);

/// What all channels share.
#[derive(Default)]
pub struct Agenda {
    pub news: VecDeque<News>,
    pub timers: Timers<TopicId>,
    pub polls: VecDeque<(Instant, TopicId)>,
    pub sheddings: VecDeque<(Instant, TopicId)>,
    /// Channels that wait for the budget: the urgent, and the rest.
    queues: [VecDeque<TopicId>; 2],
    /// How many more quiet ones may ask in the last turn that one took.
    company: usize,
    asking: usize,
    paused: usize,
    /// Since the last tick: the starts that were [shed](Self::on_shed), and those that went live.
    shed: usize,
    started: usize,
    /// A channel is live that had been failing for a while.
    has_recovery: bool,
    next_recovery: Instant,
    /// The number of the last stream that was asked for.
    pub streams: u64,
    /// The weight of each link's items that wait for earlier ones.
    early: Map<LinkId, usize>,
}

impl Agenda {
    pub fn next_turn(&mut self, cx: &mut Cx) -> Option<TopicId> {
        let [urgent, quiet] = &mut self.queues;
        if self.asking >= BUDGET {
            return None;
        } else if cx.budgets.urgent.has_turn(urgent.len()) {
            return urgent.pop_front();
        } else if self.company == 0 && cx.budgets.quiet.has_turn(quiet.len().div_ceil(COMPANY)) {
            cx.budgets.quiet.take_turn();
            self.company = COMPANY;
        }
        quiet.pop_front_if(|_| self.company > 0)
    }

    /// How many quiet channels could ask at once.
    pub fn quiet_turns(&self, cx: &Cx) -> usize {
        self.company + COMPANY * cx.budgets.quiet.turns()
    }

    /// Call twice a second.
    pub fn set_paces(&mut self, cx: &mut Cx) {
        cx.set_paces(std::mem::take(&mut self.started), std::mem::take(&mut self.shed));
    }

    /// A source has refused a channel for load, or kept it waiting. In calm times that is one
    /// source's trouble, unless it happens `again`.
    fn on_shed(&mut self, cx: &mut Cx, outage: &Outage, again: bool) {
        self.shed += usize::from(again || cx.budgets.urgent.is_wary());
        if outage.is_prompt() {
            cx.budgets.urgent.on_failure(1.0 / f64::from(QUICK_TRIES));
        }
        cx.budgets.quiet.on_failure(1.0 / COMPANY as f64);
    }

    /// Whether to end all pauses, since what they wait for seems to be over.
    pub fn take_recovery(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_recovery && std::mem::take(&mut self.has_recovery);
        if is_due {
            self.next_recovery = now + 2 * LONGEST_PAUSE.0;
        }
        is_due && self.paused > 0
    }

    pub fn early(&self, link: LinkId) -> usize {
        self.early.get(&link).copied().unwrap_or(0)
    }

    pub fn weigh(&mut self, link: LinkId, before: usize, after: usize) {
        if before != after {
            match self.early(link) + after - before {
                0 => self.early.swap_remove(&link),
                weight => self.early.insert(link, weight),
            };
        }
    }

    /// Whether all that channels took has been given back.
    pub fn is_settled(&self) -> bool {
        self.asking == 0 && self.paused == 0 && self.early.is_empty()
    }

    pub fn shrink(&mut self) {
        self.queues.iter_mut().filter(|it| it.is_empty()).for_each(VecDeque::shrink_to_fit);
    }
}

pub struct Search {
    /// The keepers that its sources were asked under.
    pub view: View,
    /// How many further nodes it may go through, the root included.
    pub reach: u8,
    /// It has a place in a crowd's tree.
    pub is_spreader: bool,
    /// How often it has been sent on since it last lost a source.
    pub moves: u8,
    /// `None` while it is live.
    outage: Option<Box<Outage>>,
    rebuffed: Option<Instant>,
    may_leave: Instant,
}

struct Outage {
    began: Instant,
    phase: Phase,
    tries: u8,
    /// Those that regrouping keepers refused at once, which says nothing of how slow the next will be.
    regroupings: u8,
    avoid: ArrayVec<LinkId, { GROUP + 1 }>,
    /// A neighbour has refused us at our hard limit, which explains whatever else fails.
    over_quota: Option<Refusal>,
    /// One has throttled us.
    is_throttled: bool,
    /// One may have refused us for want of room.
    lacks_room: bool,
    /// A user, a neighbour or a message waits for its end.
    is_urgent: bool,
    /// When it last took a turn of the urgent ones.
    took_turn: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Begun,
    Queued,
    /// Until `deadline`. It is `budgeted` unless it asks for a sink whose own budget has paid.
    Asking {
        deadline: Instant,
        budgeted: bool,
    },
    Paused(Instant),
}

impl Search {
    pub fn new(now: Instant) -> Self {
        let (outage, may_leave) = (Some(Outage::new(now)), now);
        Self {
            view: View(0),
            reach: 0,
            is_spreader: false,
            moves: 0,
            outage,
            rebuffed: None,
            may_leave,
        }
    }

    pub fn is_over(&self) -> bool {
        self.outage.is_none()
    }

    pub fn is_queued(&self) -> bool {
        self.outage.as_ref().is_some_and(|outage| outage.phase == Phase::Queued)
    }

    /// The ways that have failed in this outage.
    pub fn failed(&self) -> &[LinkId] {
        self.outage.as_ref().map_or(&[], |outage| &outage.avoid)
    }

    pub fn lacks_room(&self) -> bool {
        self.outage.as_ref().is_some_and(|outage| outage.lacks_room)
    }

    /// Whether it has asked for all the sources that it lacks.
    pub fn may_end(&self) -> bool {
        self.outage.as_ref().is_none_or(|it| matches!(it.phase, Phase::Asking { .. }))
    }

    fn enter(&mut self, agenda: &mut Agenda, phase: Phase) {
        let Some(outage) = &mut self.outage else { return };
        let cost = |phase| usize::from(matches!(phase, Phase::Asking { budgeted: true, .. }));
        agenda.asking = agenda.asking + cost(phase) - cost(outage.phase);
        let pauses = |phase| usize::from(matches!(phase, Phase::Paused(_)));
        agenda.paused = agenda.paused + pauses(phase) - pauses(outage.phase);
        outage.phase = phase;
    }

    fn end(&mut self, agenda: &mut Agenda) {
        self.enter(agenda, Phase::Queued);
        self.outage = None;
    }

    fn outage(&mut self, now: Instant) -> &mut Outage {
        self.outage.get_or_insert_with(|| Outage::new(now))
    }
}

impl Outage {
    fn new(began: Instant) -> Box<Self> {
        let (phase, avoid) = (Phase::Begun, ArrayVec::new());
        Box::new(Self {
            began,
            phase,
            tries: 0,
            regroupings: 0,
            avoid,
            over_quota: None,
            is_throttled: false,
            lacks_room: false,
            is_urgent: false,
            took_turn: None,
        })
    }

    /// One that keeps failing goes at the pace of the quiet ones, though ahead of them.
    fn is_prompt(&self) -> bool {
        self.is_urgent && self.tries.saturating_sub(self.regroupings) < QUICK_TRIES
    }

    /// Whether it has waited so long for a turn, without yet failing, that its users must hear of it.
    fn is_held_up(&self, now: Instant) -> bool {
        !self.is_urgent && self.tries < QUICK_TRIES && now - self.began >= HELD_UP
    }

    fn shun(&mut self, link: LinkId) {
        if !self.avoid.contains(&link) {
            if self.avoid.is_full() {
                self.avoid.remove(0);
            }
            self.avoid.push(link);
        }
    }
}

impl Channel {
    /// Joins a queue of those that need a source. Its first turn in either counts.
    pub(super) fn seek(&mut self, agenda: &mut Agenda, urgent: bool) {
        if let Some(outage) = &mut self.search.outage {
            outage.is_urgent |= urgent;
            let [prompt, paced] = &mut agenda.queues;
            if outage.is_prompt() {
                prompt.push_back(self.topic);
            } else if outage.is_urgent {
                paced.push_front(self.topic);
            } else {
                paced.push_back(self.topic);
                agenda.timers.set(outage.began + HELD_UP, self.topic);
            }
            self.search.enter(agenda, Phase::Queued);
        }
    }

    /// Somebody now waits for it.
    pub(super) fn hurry(&mut self, agenda: &mut Agenda) {
        if let Some(outage) = &mut self.search.outage
            && !std::mem::replace(&mut outage.is_urgent, true)
            && matches!(outage.phase, Phase::Begun | Phase::Queued)
        {
            self.seek(agenda, true);
        }
    }

    /// Whether it has lately had a message, or has yet to start.
    pub(super) fn is_needed(&self, now: Instant) -> bool {
        self.branch.is_active(now)
            || self.search.outage.as_ref().is_some_and(|it| it.is_urgent)
            || self.branch.is_awaited()
    }

    fn seek_again(&mut self, now: Instant, agenda: &mut Agenda) {
        // A root's turn mostly asks nobody, and its sinks have no other way while it waits.
        self.seek(agenda, self.root.is_some() || self.is_needed(now));
    }

    pub(super) fn end_pause(&mut self, now: Instant, agenda: &mut Agenda) {
        // A pause for debt, load or a late source is not for want of a way.
        let is_due = |it: &Outage| matches!(it.phase, Phase::Paused(_)) && it.over_quota.is_none();
        if self.search.outage.as_deref().is_some_and(is_due)
            && self.unstarted().next().is_none()
            && self.search.rebuffed.is_none_or(|at| now - at > REBUFF_MEMORY)
        {
            self.seek_again(now, agenda);
        }
    }

    pub(super) fn take_turn(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let Some(outage) = self.search.outage.as_mut().filter(|it| it.phase == Phase::Queued)
        else {
            return;
        };
        let (is_prompt, asked) = (outage.is_prompt(), agenda.streams);
        outage.took_turn = is_prompt.then_some(cx.now);
        self.ask_sources(cx, agenda, true);
        match agenda.streams > asked {
            true if is_prompt => cx.budgets.urgent.take_turn(),
            true => agenda.company = agenda.company.saturating_sub(1),
            false => {}
        }
    }

    pub(super) fn ask_sources(&mut self, cx: &mut Cx, agenda: &mut Agenda, budgeted: bool) {
        let view = cx.host.group(self.topic).view;
        if std::mem::replace(&mut self.search.view, view) != view {
            self.drop_sources(cx, agenda, |_| true);
            self.branch.disown();
        }
        match self.choose(cx.host) {
            Some(Choice::One(link, role)) => {
                // One that is late to start stays beside the next, and the first to start is taken.
                let late = self.unstarted().next().filter(|_| self.root.is_none());
                let is_second = self.sources.len() == 1 && late.is_some_and(|late| late != link);
                if is_second && !cx.is_strained() {
                    self.ask(cx, agenda, link, role);
                } else if late.is_none_or(|late| cx.may_move(late)) {
                    self.drop_sources(cx, agenda, |_| true);
                    self.ask(cx, agenda, link, role);
                }
            }
            Some(Choice::Root(witnesses)) => {
                if self.root.is_none() {
                    self.drop_sources(cx, agenda, |_| true);
                    self.branch.disown();
                }
                for (link, name, eager) in witnesses {
                    self.root.get_or_insert_default().enrol(link, name);
                    self.ask(cx, agenda, link, Upstream::Witness { view, eager });
                }
            }
            None => {
                let outage = self.search.outage(cx.now);
                outage.avoid.clear();
                outage.tries = outage.tries.max(QUICK_TRIES);
                let reason = cx.host.log(self.topic, view).err().filter(|_| self.search.reach == 0);
                // A root's sinks must hear that its witnesses had no room, in order to plead.
                let is_crowded_out = self.search.lacks_room() && self.root.is_some();
                let reason = reason.or(is_crowded_out.then_some(Refusal::Overloaded));
                return self.try_again(cx, agenda, reason.unwrap_or(Refusal::Unreachable));
            }
        }
        self.await_start(cx, agenda, budgeted);
        if self.root.is_some() {
            self.settle(cx, agenda);
        }
    }

    /// It is asked as the root, and becomes one if it can. A source that it asked while it could not
    /// may lead back here, and then each would wait for the other.
    pub(super) fn stop_waiting(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        if self.root.is_none() && self.unstarted().next().is_some() {
            // One that has failed as a source may still do as a witness.
            let failed = std::mem::take(&mut self.search.outage(cx.now).avoid);
            match self.choose(cx.host) {
                Some(Choice::Root(_)) => self.ask_sources(cx, agenda, false),
                _ => self.search.outage(cx.now).avoid = failed,
            }
        }
    }

    /// Leaves a sound source for a better one.
    pub(super) fn move_to(
        &mut self,
        cx: &mut Cx,
        agenda: &mut Agenda,
        link: LinkId,
        role: Upstream,
    ) {
        // First, or the store might close its channel between the two.
        self.ask(cx, agenda, link, role);
        self.drop_sources(cx, agenda, |source| source.started);
        self.await_start(cx, agenda, true);
    }

    fn await_start(&mut self, cx: &mut Cx, agenda: &mut Agenda, budgeted: bool) {
        // A source that is only slow has done most of the work, and the next would be as slow.
        let hops =
            if self.root.is_some() { 2 } else { u32::from(cx.host.distance(self.topic)) + 3 };
        let Outage { tries, regroupings, .. } = *self.search.outage(cx.now);
        let tries = u32::from(tries.saturating_sub(regroupings).clamp(1, 4));
        let slowness =
            self.unstarted().map(|link| cx.host.slowness(link).min(START_PATIENCE)).max();
        let deadline = cx.now + (START_PATIENCE * tries + slowness.unwrap_or_default()) * hops;
        self.search.enter(agenda, Phase::Asking { deadline, budgeted });
        agenda.timers.set(deadline, self.topic);
    }

    fn unstarted(&self) -> impl Iterator<Item = LinkId> {
        self.sources.iter().filter(|it| !it.started).map(|it| it.link)
    }

    /// A root that went live with few witnesses takes more when it can.
    pub(super) fn add_witnesses(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        if self.search.is_over()
            && matches!(self.choose(cx.host), Some(Choice::Root(more)) if !more.is_empty())
        {
            self.search.outage(cx.now);
            self.seek(agenda, true);
        }
    }

    /// `filled`: what its sinks have just started again from.
    pub(super) fn go_live(&mut self, cx: &mut Cx, agenda: &mut Agenda, filled: Option<Filled>) {
        if let Some(outage) = &self.search.outage {
            agenda.has_recovery |= outage.tries >= QUICK_TRIES && !outage.lacks_room;
            agenda.started += 1;
            if outage.took_turn.is_some_and(|at| cx.now - at < START_PATIENCE)
                && outage.tries == 0
                && !self.sources.iter().any(|it| cx.is_loaded(it.link))
            {
                cx.budgets.urgent.on_ease();
            }
            cx.budgets.moves.earn(cx.now, (outage.tries < QUICK_TRIES).into());
        }
        self.search.end(agenda);
        if self.branch.is_awaited() || self.branch.is_followed {
            let start = self.start(cx);
            self.branch.start_waiting(cx, &start);
            let filled = filled.unwrap_or((start, Vec::new()));
            agenda.news.extend(self.branch.is_followed.then_some(News::Started(filled)));
        }
    }

    /// Either a pause is over, or a source has been too slow to start.
    pub(super) fn on_timer(&mut self, cx: &mut Cx, agenda: &mut Agenda, at: Instant) {
        let has_quorum = self.has_quorum(cx);
        let Some(outage) = &mut self.search.outage else { return };
        match outage.phase {
            Phase::Paused(until) if until == at => self.seek_again(cx.now, agenda),
            Phase::Queued if outage.is_held_up(at) => {
                self.fail(cx, agenda, Refusal::Backlogged, true)
            }
            Phase::Asking { deadline, .. } if deadline == at && has_quorum => {
                self.begin(cx, agenda)
            }
            Phase::Asking { deadline, .. } if deadline == at => {
                self.sources.iter().filter(|it| !it.started).for_each(|it| outage.shun(it.link));
                if self.sources.iter().any(|it| !it.started && cx.is_loaded(it.link)) {
                    agenda.on_shed(cx, outage, outage.tries > outage.regroupings);
                }
                let is_own = self.source(LOCAL).is_some_and(|source| !source.started);
                self.drop_sources(cx, agenda, |_| is_own);
                self.try_again(cx, agenda, Refusal::Unreachable);
            }
            _ => {}
        }
    }

    pub(super) fn doubt(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        if self.root.is_none()
            && self.search.is_over()
            && cx.now >= self.search.may_leave
            && cx.may_move(self.sources[0].link)
        {
            self.search.may_leave = cx.now + LEAVE_PAUSE;
            self.lose(cx, agenda, self.sources[0].link, Refusal::Unreachable);
        }
    }

    pub(super) fn lose(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId, reason: Refusal) {
        let (now, was_live) = (cx.now, self.search.is_over());
        let has_given_up = self.source(link).is_some_and(|it| it.started && it.has_ended)
            && matches!(reason, Refusal::Unreachable | Refusal::Relinking);
        // When the group changes, the other sources are ending too, and nobody is at fault.
        let regrouping = self.search.view != cx.host.group(self.topic).view;
        self.drop_sources(cx, agenda, |source| source.link == link || link == LOCAL || regrouping);
        self.search.moves = 0;
        if self.root.is_none() && matches!(reason, Refusal::Invalid | Refusal::StaleView) {
            self.branch.disown();
        }
        self.shortcut.redirect(None);
        let is_rebuff = reason.is_for_debt() || reason.is_for_load() || reason == Refusal::Invalid;
        let again = |last| now - last < REBUFF_MEMORY;
        let pauses = was_live && is_rebuff && self.search.rebuffed.replace(now).is_some_and(again);
        let outage = self.search.outage(now);
        outage.over_quota = outage.over_quota.or(Some(reason).filter(|it| it.is_over_quota()));
        outage.is_throttled |= reason == Refusal::Throttled;
        // Its sinks have waited along with that source, and a deep tree must not wait at each level.
        if was_live && has_given_up {
            outage.began = now - SINK_PATIENCE;
        }
        if !was_live && reason == Refusal::Overloaded {
            agenda.on_shed(cx, outage, outage.lacks_room);
        }
        outage.lacks_room |= !was_live && reason.is_for_load();
        if matches!(reason, Refusal::CatchingUp | Refusal::StaleView) {
            outage.regroupings = outage.regroupings.saturating_add(1).min(u8::MAX / 2);
        }
        if pauses {
            // A debtor's pause is shorter, as it hears of its hard limit only when it asks.
            outage.tries = if reason.is_for_debt() { QUICK_TRIES } else { 2 * QUICK_TRIES - 1 };
        }
        if !regrouping {
            outage.shun(link);
        }
        // A queued channel has yet to try anything.
        if outage.phase != Phase::Queued {
            self.try_again(cx, agenda, reason);
        }
    }

    fn try_again(&mut self, cx: &mut Cx, agenda: &mut Agenda, reason: Refusal) {
        let outage = self.search.outage(cx.now);
        outage.tries = outage.tries.saturating_add(1);
        let Outage { began, tries, over_quota, is_throttled, .. } = *outage;
        if tries < QUICK_TRIES {
            return self.seek_again(cx.now, agenda);
        }
        // Ways that failed get another turn, but not every turn, or the others would get none.
        if cx.host.rng().u8(..4) == 0 {
            outage.avoid.clear();
        }
        let is_unheard = matches!(reason, Refusal::Unreachable | Refusal::Relinking);
        let reason = match cx.host.debt().filter(|debt| is_unheard || debt.is_over_quota()) {
            Some(debt) => over_quota.unwrap_or(debt),
            None if cx.host.is_isolated() => Refusal::Isolated,
            None => over_quota.unwrap_or(reason),
        };
        self.fail(cx, agenda, reason, cx.now - began >= SINK_PATIENCE);
        // One that is throttled has its messages, or hears of its hard limit, only when it asks.
        // A busy relay in between changes nothing of that.
        let is_throttled = reason == Refusal::Throttled || is_throttled && reason.is_for_load();
        let least = if is_throttled { RETRY_SPACING } else { LONGEST_PAUSE.0 };
        let longest = (RETRY_SPACING * agenda.paused as u32).clamp(least, LONGEST_PAUSE.1);
        let pause = (RETRY_PAUSE * (1 << (tries - QUICK_TRIES).min(8))).min(longest);
        let until = cx.now + pause.mul_f32(0.5 + cx.host.rng().f32());
        self.search.enter(agenda, Phase::Paused(until));
        agenda.timers.set(until, self.topic);
    }

    /// Tells its followers, and ends the sinks that have yet to start, or `all`.
    fn fail(&mut self, cx: &mut Cx, agenda: &mut Agenda, reason: Refusal, all: bool) {
        self.branch.end(cx, self.topic, reason, all);
        agenda.news.extend(self.branch.is_followed.then_some(News::Failed(self.topic, reason)));
    }

    pub(super) fn close_if_unused(&mut self, cx: &mut Cx, agenda: &mut Agenda) -> bool {
        debug_assert!(self.root.is_some() || self.sources.len() <= 2);
        debug_assert!(!self.search.is_over() || self.sources.iter().any(|source| source.started));
        if self.branch.is_unused() {
            self.drop_sources(cx, agenda, |_| true);
            self.search.end(agenda);
        }
        self.branch.is_unused()
    }
}
