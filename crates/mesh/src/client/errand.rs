//! One piece of this node's own work, across all its attempts.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Party, Refusal};
use ledger::{Evidence, Lane};
use membership::View;
use replica::PROOF_LIFE;

use super::Context;
use super::bars::Bars;
use super::publish::is_scattered;
use super::quorum::{Quorum, Whom};
use super::traces::Traces;
use crate::api::DEADLINE;
use crate::api::is_timely;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::{Failed, Kind, Leg, Legs, Order, Over, Proven, Ticket, Ways, Word};
use crate::wire::frame::{Attempt, MAX_RELAYS, Question, Read, ShortId, Work};
use crate::wire::proof::Subject;

/// Attempts that follow a failure at once. Later ones pause.
const QUICK_ATTEMPTS: u8 = 3;
pub const PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// With the longest pause, this leaves an attempt half a second.
const LAST_CALL: Duration = Duration::from_secs(1);
/// Refusals for debt or load after which trying again would only add to the trouble.
const MAX_REBUFFS: u8 = 4;
/// A keeper that was reached only this long after a relay had failed may have been down for both.
const ALIBI: Duration = Duration::from_millis(500);
/// Homes take turns at sending a page's records, but for one that is about this much slower.
const SLOWER: Duration = Duration::from_millis(50);

/// Attempts to add a fourth keeper to a [thin](Quorum::is_thin) read, each by another relay.
const MAX_CHECKS: u8 = 2;
/// How long a read that insists on a fourth keeper waits for one: about as long as a restart takes.
pub const FOURTH_PATIENCE: Duration = Duration::from_secs(4);

/// What an errand is to do.
pub struct Task {
    pub work: Work,
    pub whom: Whom,
    pub lane: Lane,
    pub deadline: Instant,
    /// It is new work, which waits at the gate.
    pub gated: bool,
    /// A stream would try it again, and no publish or page waits for it.
    pub is_for_stream: bool,
    /// It is a read that fails unless it [is sure](super::quorum::is_sure).
    pub insists: bool,
    /// It only spares its reader repeats, so it waits for no keeper to come back.
    pub is_optional: bool,
    /// It is a read that has no time to ask again for a fourth keeper.
    pub is_hurried: bool,
    /// It tests this neighbour, by asking through it first. Any one proof then ends it.
    pub probes: Option<LinkId>,
}

impl Task {
    pub fn new(work: Work, whom: Whom, lane: Lane, deadline: Instant) -> Self {
        let (gated, is_for_stream, insists, is_optional, is_hurried, probes) = Default::default();
        Self {
            work,
            whom,
            lane,
            deadline,
            gated,
            is_for_stream,
            insists,
            is_optional,
            is_hurried,
            probes,
        }
    }

    pub fn kind(&self) -> Kind {
        Kind { lane: self.lane, is_read: self.work.is_read() }
    }
}

/// What an errand waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Next {
    /// The outcomes of the attempt that is under way.
    Outcomes,
    Retry(Instant),
    End(Result<(), Refusal>),
}

pub struct Errand {
    pub task: Task,
    pub quorum: Quorum,
    /// The most links that a proof crossed.
    pub hops: u8,
    /// The longest queue that a proof met, and the next longest.
    queued: [Duration; 2],
    pub attempts: u8,
    /// When the first attempt and the latest began.
    pub started: Instant,
    attempted: Instant,
    /// The budget's tokens that it has spent.
    spent: u8,
    rebuffs: u8,
    checks: u8,
    /// The next attempt is no retry, or is paid for: the latest asked only keepers that had refused our
    /// allowance, brought a proof that was missing when another had grown too old, or lags.
    trial: bool,
    /// The latest attempt is merely late: nothing has refused it, and its links are not silent.
    is_late: bool,
    /// A new neighbour has put the latest attempt off. Such a probation ends within a few round trips.
    is_held: bool,
    /// A keeper has refused it for a change of group, or a catch-up.
    has_met_change: bool,
    /// A keeper has shed it, or it has been late on a slow link.
    pub has_met_load: bool,
    /// First hops that have let it down.
    avoid: ArrayVec<LinkId, 4>,
    /// What the latest attempt's relay has shown, if it has proven nothing.
    failure: Option<Evidence>,
    /// An earlier relay that proved nothing, though it had only the last hop to make, and when.
    suspect: Option<(LinkId, Evidence, Instant)>,
    pub traces: Traces,
}

impl Errand {
    pub fn new(task: Task) -> Self {
        let (quorum, hops, queued, attempts, started, attempted) = Default::default();
        let (spent, rebuffs, checks, trial, avoid, failure, suspect) = Default::default();
        Self {
            task,
            quorum,
            hops,
            queued,
            attempts,
            started,
            attempted,
            spent,
            rebuffs,
            checks,
            trial,
            is_late: false,
            is_held: false,
            has_met_change: false,
            has_met_load: false,
            avoid,
            failure,
            suspect,
            traces: Traces::default(),
        }
    }

    /// Asks the keepers that it lacks. `number` is its own, and `nonce` is new.
    pub fn attempt(
        &mut self,
        cx: &mut Context,
        bars: &Bars,
        number: u64,
        nonce: u64,
        strained: bool,
    ) -> Next {
        let group = cx.net.directory.group(self.task.work.topic().prefix());
        if let Work::Store(bundle) = &mut self.task.work
            && self.quorum.view() != Some(group.view)
            && matches!(&bundle[..], [record] if !is_timely(record.sent_at(), cx.wall))
        {
            bundle.mark_untimely();
        }
        if let Work::Store(bundle) = &mut self.task.work
            && self.quorum.view().is_none()
            && let Some(terms) = bundle.iter().find_map(|it| cx.leases.terms(it))
        {
            bundle.set_terms(terms);
        }
        let (now, Task { work, whom, .. }) = (cx.net.now, &self.task);
        if cx.net.ledger.allowances().is_spent(now) {
            return Next::End(Err(Refusal::OwnBudget));
        }
        if group.keepers.len() < COPIES {
            // The stores of a new network are listed moments after they link.
            return if cx.informed && now - cx.net.links.changed_at() >= DEADLINE / 4 {
                Next::End(Err(Refusal::TooFewStores))
            } else {
                Next::Retry(now + PAUSE)
            };
        }
        if self.quorum.view() != Some(group.view) {
            if is_scattered(cx.net.directory, work) {
                return Next::End(Err(Refusal::StaleView));
            }
            (self.quorum, self.suspect) =
                (Quorum::new(group.view, &group.keepers, work, whom), None);
            if matches!(work, Work::Store(it) if it.is_untimely()) {
                self.quorum.ask_all();
            }
            if self.task.insists {
                self.quorum.insist();
            }
            for (slot, id) in (0..).zip(&group.keepers) {
                if let Some(reason) = bars.forbids(now, id, work.is_read()) {
                    let (word, via) = (Word::FirstHand, LOCAL);
                    self.quorum.take_failure(Failed { slots: 1 << slot, reason, word, via });
                }
            }
        }
        let mut slots = self.quorum.candidates(|slot, id| {
            let unmarked = matches!(whom, Whom::Prefer(marks) if marks.get(id).is_none());
            (work.is_read() && cx.doubts(id), unmarked, usize::from(slot) >= COPIES, *id != cx.id)
        });
        let lacks_fourth = self.task.insists && self.quorum.has_majority() && !self.is_regrouping();
        if self.quorum.is_hopeless() || lacks_fourth && now - self.started >= FOURTH_PATIENCE {
            return self.give_up(strained);
        }
        let is_check = self.has_quorum();
        if is_check {
            let is_futile = slots.iter().all(|&slot| cx.doubts(&self.quorum.id(slot)));
            let is_spent = self.checks >= MAX_CHECKS - u8::from(is_futile);
            if slots.is_empty() || is_spent || self.task.is_hurried || self.quorum.is_sure() {
                return Next::End(Ok(()));
            }
            self.checks += 1;
            // A home that was only slow makes the better mark.
            slots.sort_by_key(|&slot| {
                (usize::from(slot) >= COPIES, cx.doubts(&self.quorum.id(slot)))
            });
        }
        if slots.is_empty() {
            return Next::Retry(now + self.pause(now));
        }
        let barred = |slot: &u8| bars.has(&self.quorum.id(*slot), work.is_read());
        let trial = slots.iter().take(self.quorum.lacking()).any(barred);
        if trial {
            slots = slots.iter().take(self.quorum.lacking()).copied().filter(barred).collect();
        }
        if self.attempts == 0 {
            self.started = now;
        } else if !self.trial
            && !is_check
            && let Some(next) = self.pay_for_retry(cx, strained)
        {
            return next;
        }
        self.trial = trial && self.attempts < QUICK_ATTEMPTS;
        let order =
            self.order(cx, &slots, Attempt { view: group.view, nonce: nonce.to_le_bytes() });
        (self.attempts, self.attempted) = (self.attempts.saturating_add(1), now);
        (self.failure, self.is_held) = (Some(Evidence::Dropped), false);
        self.traces.on_attempt();
        let ticket = Ticket { errand: number, view: group.view, attempt: self.attempts };
        cx.transfer.order(&mut cx.net, ticket, order);
        Next::Outcomes
    }

    /// Returns what to do instead, if it may not try again now.
    fn pay_for_retry(&mut self, cx: &mut Context, strained: bool) -> Option<Next> {
        let (now, cause) = (cx.net.now, self.quorum.cause());
        if cx.transfer.may_retry(&cx.net, self.avoid.last().copied().unwrap_or(LOCAL)) {
            self.spent = self.spent.saturating_add(1);
        } else if self.is_rebuffed(strained) {
            self.rebuffs += if cause.is_some_and(Refusal::is_for_load) { 1 } else { MAX_REBUFFS };
            let spent = self.rebuffs >= MAX_REBUFFS;
            return Some(if spent { self.give_up(strained) } else { Next::Retry(now + PAUSE) });
        } else if self.is_late && now - self.attempted < DEADLINE / 2 {
            return Some(Next::Retry(now + self.pause(now)));
        } else {
            // With no budget, the time between attempts doubles, but for one last in good time.
            let least = if strained { 4 * MAX_PAUSE } else { MAX_PAUSE };
            let left = |at: Instant| self.task.deadline - at;
            let is_last =
                !strained && left(now) <= LAST_CALL && left(self.attempted) > 2 * LAST_CALL;
            // Keepers that regroup refuse at no cost, and may be ready only until the next change.
            let most = if self.is_regrouping() && !strained { 2 * MAX_PAUSE } else { DEADLINE };
            let pause = (self.attempted - self.started).min(most).max(least);
            if now - self.attempted < pause && !is_last {
                return Some(Next::Retry(now + self.pause(now)));
            }
        }
        cx.net.counters.retries += 1;
        None
    }

    fn order(&mut self, cx: &mut Context, slots: &[u8], attempt: Attempt) -> Order {
        let (first, Task { work, lane, probes, .. }) = (self.attempts == 0, &mut self.task);
        let lacking = if probes.is_some() && !first { 1 } else { self.quorum.lacking() };
        let mut need = lacking.max(1).min(slots.len());
        // A watcher also goes to the spare that would take a failed home's messages.
        need += usize::from(
            first && need < slots.len() && !work.is_read() && work.topic().is_watchers(),
        );
        if let Work::Read(read) = work {
            let has_fourth = slots
                .get(need)
                .is_some_and(|&it| !cx.doubts(&self.quorum.id(it)) && !self.quorum.has_failed(it));
            let proven = self.quorum.copies(GROUP).count();
            need += usize::from(has_fourth && self.quorum.is_thin(proven + need));
            let fresh = proven == 0;
            // One sender will do where the keepers probably agree: a home, before any has answered.
            let homes = slots[..need].iter().filter(|&&slot| usize::from(slot) < COPIES && fresh);
            let nearest = |id: &NodeId| {
                let turn = id.prefix().wrapping_mul(u64::from_le_bytes(attempt.nonce) | 1);
                let slowness = cx.net.links.feed_to(id).map_or(0, |(link, _)| {
                    cx.transfer.slowness(cx.net.now, link).as_millis() / SLOWER.as_millis()
                });
                let is_far = cx.net.links.ready_to(id).is_none();
                (lag_at(read, id).as_secs(), *id != cx.id, is_far, slowness, turn)
            };
            let sender = homes.map(|&slot| self.quorum.id(slot)).min_by_key(nearest);
            if lacking > 0 {
                read.only = read.only.and(sender.as_ref().map(ShortId::from));
            }
        }
        let subject = Subject::of(work);
        let leg = |&slot: &u8| {
            let id = self.quorum.id(slot);
            let (keeper, key) = (ShortId::from(&id), cx.keys.get(cx.identity, &id)?);
            Some(Leg { slot, keeper, lock: key.proof(subject, keeper, attempt).lock() })
        };
        let legs: Legs = slots.iter().filter_map(leg).collect();
        // Ways that failed early get another turn, since they may be the only ones.
        if self.attempts % (QUICK_ATTEMPTS + 1) == QUICK_ATTEMPTS {
            self.avoid.retain(|link| Some(*link) == *probes);
        }
        let through = probes.filter(|_| first);
        let (relays, avoid) = (MAX_RELAYS, self.avoid.clone());
        let ways = Ways { lane: *lane, yields: false, relays, avoid, detour: !first, through };
        Order { attempt, work: work.clone(), need: need.min(legs.len()) as u8, legs, ways }
    }

    /// Returns whether it now has its quorum.
    pub fn on_proven(
        &mut self,
        cx: &mut Context,
        bars: &mut Bars,
        proven: Proven,
        strained: bool,
    ) -> bool {
        let (slot, asked, hops, queued) =
            (proven.leg.slot, proven.asked, proven.hops, proven.queued);
        let key = cx.keys.get(cx.identity, &self.quorum.id(slot)).expect("it made the lock");
        self.traces.on_proven();
        let (lacked, had) = (self.quorum.lacking(), self.quorum.copies(GROUP).count());
        if let Err(reason) = self.quorum.take_proof(cx.net.now, &self.task.work, &key, proven) {
            self.on_failed(
                cx,
                bars,
                Failed { slots: 1 << slot, reason, word: Word::Hearsay, via: LOCAL },
            );
            return false;
        }
        let has_outlived = lacked == 1 || lacked == self.quorum.lacking();
        self.trial |= has_outlived && cx.net.now - self.started > PROOF_LIFE;
        self.trial |= self.task.work.is_read() && self.quorum.copies(GROUP).count() <= had;
        bars.on_served(&self.quorum.id(slot), self.task.work.is_read());
        let [longest, next] = self.queued;
        self.queued = [longest.max(queued), next.max(longest.min(queued))];
        self.hops = self.hops.max(hops);
        self.failure.take_if(|_| hops > 0 && asked >= self.attempted);
        // A relay that was only slow has now brought the proof itself.
        self.suspect.take_if(|it| asked < it.2);
        // Even where three would do, a fourth is awaited, or a reader's keepers would keep changing.
        let is_thin = self.task.work.is_read()
            && !matches!(self.task.whom, Whom::Exactly(_))
            && self.quorum.is_thin(self.quorum.copies(GROUP).count());
        let done = self.quorum.lacking() == 0 && !is_thin || self.task.probes.is_some();
        // A retry that has mended a path is free. One that was overtaken only added to a queue.
        if done && asked >= self.attempted && self.queued[0].is_zero() && !strained {
            cx.transfer.refund(cx.net.now, self.spent);
        }
        if let Some((relay, evidence, failed)) = self.suspect.filter(|_| done && !strained)
            && asked - failed < ALIBI
            && let Some(link) = cx.net.links.get(relay)
        {
            let is_delayed =
                evidence != Evidence::Refused && cx.transfer.is_backed_up(cx.net.now, relay);
            let evidence = if is_delayed { Evidence::Delayed } else { evidence };
            cx.net.ledger.observe(cx.net.now, link.account, evidence);
        }
        done
    }

    pub fn on_failed(&mut self, cx: &mut Context, bars: &mut Bars, mut failed: Failed) {
        self.traces.on_failed(failed);
        self.is_late = false;
        if let Some(evidence) = self.failure.as_mut().filter(|_| failed.via != LOCAL) {
            let flat = failed.reason == Refusal::Unreachable && *evidence != Evidence::Busy;
            *evidence = if flat { Evidence::Refused } else { Evidence::Busy };
        }
        if failed.reason == Refusal::Relinking {
            failed.reason = Refusal::Unreachable;
        }
        let is_held = failed.reason == Refusal::Unsettled
            && cx.net.links.get(failed.via).is_some_and(|it| cx.net.now - it.since < DEADLINE);
        self.is_held |= is_held;
        self.has_met_load |= failed.reason == Refusal::Overloaded;
        self.has_met_change |= matches!(failed.reason, Refusal::CatchingUp | Refusal::StaleView);
        // A keeper's hold is mostly over before a detour would be, and relays hold a new member too.
        let is_passing = is_held && failed.word == Word::FirstHand;
        // A detour to an overloaded keeper would only spend the relay's standing with it.
        if is_of_the_way(failed.reason) && !is_passing {
            self.shun(failed.via);
        }
        if failed.reason.is_unready() && failed.slots.is_power_of_two() {
            let keeper = self.quorum.id(failed.slots.trailing_zeros() as u8);
            cx.transfer.doubt(cx.net.now, ShortId::from(&keeper), Some(failed.reason));
        }
        self.quorum.take_failure(failed);
        if failed.reason.is_for_allowance() {
            self.failure = None;
            for slot in
                (0..GROUP as u8).filter(|&it| failed.slots >> it & 1 == 1 && self.quorum.is_out(it))
            {
                bars.on_refused(
                    cx.net.now,
                    &self.quorum.id(slot),
                    self.task.work.is_read(),
                    failed.reason,
                );
            }
        }
    }

    /// The attempt's `relay` is slow to take its `slots`. Returns whether to make another beside it.
    /// That holds nothing against the relay, whose proofs still count.
    pub fn on_lagging(&mut self, cx: &mut Context, relay: LinkId, slots: u8) -> bool {
        let (position, avoid) = (self.task.work.topic().prefix(), [&self.avoid[..], &[relay]]);
        let is_useful =
            self.task.probes.is_none() && cx.transfer.has_entry(&cx.net, position, &avoid.concat());
        if !is_useful || !cx.transfer.may_retry(&cx.net, relay) {
            return false;
        }
        cx.net.counters.hedges += 1;
        self.traces.on_over(Over { late: slots, stalled: false, relay: Some(relay), sent: true });
        self.shun(relay);
        (self.spent, self.trial) = (self.spent.saturating_add(1), true);
        true
    }

    /// The attempt has ended without a quorum.
    pub fn on_over(&mut self, cx: &mut Context, over: Over, strained: bool) -> Next {
        let now = cx.net.now;
        self.traces.on_over(over);
        self.is_late = over.late != 0 && !over.stalled && !self.is_held;
        self.quorum.take_late(over.late, over.relay.is_none());
        if !over.sent && self.spent > 0 && self.attempts > 1 {
            self.spent -= 1;
            cx.transfer.refund(now, 1);
        }
        if let Some(relay) = over.relay {
            self.shun(relay);
            let position = self.task.work.topic().prefix();
            let last_hop =
                cx.net.links.get(relay).is_some_and(|it| it.cell.distance(position) == 0);
            // One keeper that fails may be at fault itself.
            if let Some(evidence) =
                self.failure.filter(|_| last_hop && over.sent && self.quorum.lacking() > 1)
            {
                self.suspect.get_or_insert((relay, evidence, now));
            }
        }
        if self.has_quorum() {
            self.quorum.stop_waiting(u8::MAX);
            return Next::Retry(now);
        }
        let awaits = over.late != 0 && self.quorum.debt().is_none();
        let rebuffed = !awaits && self.is_rebuffed(strained);
        self.rebuffs += u8::from(rebuffed) << u8::from(strained);
        if self.quorum.is_hopeless() || self.rebuffs >= MAX_REBUFFS {
            return self.give_up(strained);
        }
        let renews = self.quorum.take_lapse() && !rebuffed;
        let quick = awaits || renews || self.attempts < QUICK_ATTEMPTS && (over.sent || !rebuffed);
        Next::Retry(if quick { now } else { now + self.pause(now) })
    }

    /// Keepers that have said nothing are taken for overloaded if most others are.
    pub fn give_up(&self, strained: bool) -> Next {
        if self.quorum.is_refused_by_all() {
            return Next::End(Err(Refusal::WrongTime));
        }
        if self.has_quorum() {
            return Next::End(Ok(()));
        }
        let silence = if strained { Refusal::Overloaded } else { Refusal::Unreachable };
        Next::End(Err(self.quorum.cause_if_silence_is(silence).unwrap_or(silence)))
    }

    pub fn longest_queue(&self) -> Duration {
        self.queued[0]
    }

    /// The queue that its gate should heed. That of a lone slow keeper is left to the keeper's credit,
    /// unless there is no spare, or a hot topic's flood must keep to the pace of its subscribers.
    pub fn queue(&self, cx: &Context) -> Duration {
        let group = cx.net.directory.group(self.task.work.topic().prefix());
        let bundled = matches!(&self.task.work, Work::Store(bundle) if bundle.len() > 1);
        let avoidable = !(bundled && self.task.lane == Lane::Hot) && group.keepers.len() > COPIES;
        let [longest, next] = self.queued;
        if avoidable && next.is_zero() { next } else { longest }
    }

    /// Whether it has been refused in a way that waiting a few seconds would not cure. A keeper that
    /// is overloaded is no worse than a dead one: others that may yet come back are waited for. And
    /// a neighbour that is busy, or says that all keepers are, says nothing of the other ways, until
    /// some of those have been tried.
    fn is_rebuffed(&self, strained: bool) -> bool {
        let avoidable = |cause: Refusal| {
            let has_other_ways = (is_of_the_way(cause) || self.quorum.is_all_hearsay())
                && self.attempts <= QUICK_ATTEMPTS;
            let has_others = has_other_ways || self.quorum.could_do_without(is_rebuff);
            cause.is_for_load() && !strained && (has_others || self.is_held)
        };
        self.quorum.cause().is_some_and(|cause| is_rebuff(cause) && !avoidable(cause))
    }

    /// Whether the answers that are on their way would be of use. Any one is, to an optional read.
    pub fn may_gain(&self) -> bool {
        self.quorum.may_be_completed() || self.task.is_optional && self.quorum.waiting() > 0
    }

    /// Whether it is a read that a majority has answered, and that waits for one of two which have failed it.
    pub fn awaits_fourth(&self) -> bool {
        self.task.insists && self.quorum.has_majority() && self.quorum.have_the_rest_failed()
    }

    /// Whether it lacks only keepers that are up, and expect to be ready soon.
    fn is_regrouping(&self) -> bool {
        matches!(self.quorum.cause(), Some(Refusal::CatchingUp | Refusal::StaleView))
    }

    /// The group that it has found changing, if it has time to wait for its turn there.
    pub fn awaited_group(&self, cx: &Context) -> Option<View> {
        let may_wait = self.has_met_change
            && !self.has_quorum()
            && self.task.deadline - cx.net.now > 2 * LAST_CALL;
        let today = || cx.net.directory.group(self.task.work.topic().prefix()).view;
        self.quorum.view().filter(|view| may_wait && *view == today())
    }

    /// Whether it is silence, and no refusal, that has cost it its quorum.
    pub fn is_unanswered(&self) -> bool {
        self.attempts > 0 && self.give_up(true) == Next::End(Err(Refusal::Overloaded))
    }

    /// Whether it goes on only because its read is thin.
    fn has_quorum(&self) -> bool {
        self.quorum.view().is_some() && self.quorum.lacking() == 0
    }

    fn pause(&self, now: Instant) -> Duration {
        ((now - self.started) / 4).clamp(PAUSE, MAX_PAUSE)
    }

    fn shun(&mut self, link: LinkId) {
        if link != LOCAL && !self.avoid.contains(&link) {
            if self.avoid.is_full() {
                self.avoid.remove(0);
            }
            self.avoid.push(link);
        }
    }
}

/// How far a reader's mark for `keeper` is behind its newest. It has had what arrived between.
fn lag_at(read: &Read, keeper: &NodeId) -> Duration {
    let Question::Scan { late: Some(place), .. } = &read.question else { return Duration::ZERO };
    place.marks.newest() - place.marks.since(keeper)
}

/// Whether another first hop may not meet it.
fn is_of_the_way(reason: Refusal) -> bool {
    matches!(reason.party(), Party::Asker | Party::Relay)
}

/// Whether waiting a few seconds would not cure it.
fn is_rebuff(reason: Refusal) -> bool {
    reason.is_for_debt() || reason.is_for_load() || reason.is_lasting()
}
