//! The errands that are under way: their gates, their timers, and who waits for each.

mod bulk;
mod regrouping;
mod restraint;

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, GROUP, Instant, Map, Refusal};
use ledger::Lane;
use membership::View;
use replica::PROOF_LIFE;

use self::bulk::Bulk;
use self::regrouping::Regrouping;
use self::restraint::Restraint;
use super::Context;
use super::bars::Bars;
use super::errand::{Errand, FOURTH_PATIENCE, Next, PAUSE, Task};
use super::gate::{Gate, PATIENCE, TARGET, Turn};
use super::quorum::Whom;
use crate::api::{Call, DEADLINE};
use crate::timers::Timers;
use crate::transfer::{Kind, Outcome, Over, Ticket};
use crate::wire::frame::Work;

/// Bounds the work of a node whose keepers cannot be reached.
const MAX_ERRANDS: usize = 1 << 16;
/// An outage is forgotten this long after its last refusal.
const OUTAGE: Duration = Duration::from_secs(60);
const MAX_OUTAGES: usize = 1024;

/// Each errand is for some purpose `P`, which gets it back once, with its result.
pub struct Errands<P> {
    table: Map<u64, Box<Entry<P>>>,
    numbers: u64,
    nonce: u64,
    timers: Timers<u64>,
    /// One for each [`Kind`] of work.
    gates: [Gate; 4],
    /// Large publishes pass this before their gate.
    bulk: Bulk,
    pub spares_line: bool,
    /// Groups that have failed an errand for all its time, and have served none of its kind since.
    outages: Map<Need, Instant>,
    regrouping: Regrouping,
    restraint: Restraint,
    bars: Bars,
    ended: VecDeque<Ended<P>>,
    /// Those that have just been left [waiting for a fourth keeper](Errand::awaits_fourth).
    unsure: VecDeque<u64>,
}

pub trait Publishers {
    /// One call for each record, if the errand is users' publishes.
    fn calls(&self) -> Option<&[Call]>;
}

/// A group, and whether it is asked for a read, and for one that is sure.
type Need = (View, bool, bool);

type Ended<P> = (Box<Entry<P>>, Result<(), Refusal>);

struct Entry<P> {
    purpose: P,
    errand: Errand,
    stage: Stage,
    /// When its wait in line began to count.
    since: Instant,
    wake: Instant,
    /// It makes no more attempts, and only waits for answers that are on their way.
    is_spent: bool,
    /// What its [`Restraint`] has taken in advance.
    stake: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    InLine,
    /// It takes up room at its gate, until it is refused or meets a stalled link. So those for a
    /// dead group hold up no others, and those that wait in a queue do.
    Counted,
    /// It has been late in a queue, and takes up that room until it ends.
    Queued,
    Free,
}

impl Stage {
    fn takes_room(self) -> bool {
        matches!(self, Self::Counted | Self::Queued)
    }
}

impl<P: Publishers> Errands<P> {
    pub fn new(life: u32) -> Self {
        let nonce = u64::from(life) << 32;
        let (table, numbers, timers, outages, bars, ended, unsure) = Default::default();
        let (gates, bulk) = (std::array::from_fn(|_| Gate::new()), Bulk::default());
        Self {
            table,
            numbers,
            nonce,
            timers,
            gates,
            bulk,
            spares_line: true,
            outages,
            regrouping: Regrouping::default(),
            restraint: Restraint::default(),
            bars,
            ended,
            unsure,
        }
    }

    pub fn start(&mut self, cx: &mut Context, purpose: P, task: Task) {
        self.numbers += 1;
        let (now, number) = (cx.net.now, self.numbers);
        let (kind, gated, is_full) = (task.kind(), task.gated, self.table.len() >= MAX_ERRANDS);
        let stake = if task.is_for_stream && gated { self.restraint.admit(now) } else { Some(0.0) };
        let (is_full, stake) = (is_full || stake.is_none(), stake.unwrap_or_default());
        let stage = if gated { Stage::InLine } else { Stage::Free };
        let (errand, wake) = (Errand::new(task), Instant::MAX);
        let entry = Entry { purpose, errand, stage, since: now, wake, is_spent: false, stake };
        self.table.insert(number, Box::new(entry));
        if is_full {
            return self.go(cx, number, Next::End(Err(kind.backlogged())));
        } else if !gated {
            return self.attempt(cx, number);
        }
        let Entry { purpose, errand, .. } = &*self.table[&number];
        let group = || cx.net.directory.group(errand.task.work.topic().prefix()).view;
        if let (Some(calls), Work::Store(bundle)) = (purpose.calls(), &errand.task.work)
            && self.spares_line
            && self.bulk.enter(number, (calls, bundle), kind.lane, group)
        {
            self.go(cx, number, Next::Retry(now + PATIENCE));
            return self.bulk.next(now).into_iter().for_each(|it| self.enter_gate(cx, it));
        }
        self.enter_gate(cx, number);
    }

    fn enter_gate(&mut self, cx: &mut Context, number: u64) {
        let (now, kind) = (cx.net.now, self.table[&number].errand.task.kind());
        match self.gates[gate_of(kind)].enter(now, number) {
            Turn::Pass => self.pass(cx, number),
            Turn::Wait => self.go(cx, number, Next::Retry(now + PATIENCE)),
            Turn::Refuse => self.go(cx, number, Next::End(Err(kind.backlogged()))),
        }
    }

    fn pass(&mut self, cx: &mut Context, number: u64) {
        self.table[&number].stage = Stage::Counted;
        self.attempt(cx, number);
    }

    pub fn nonce(&self) -> [u8; 8] {
        self.nonce.to_le_bytes()
    }

    pub fn handle_outcome(&mut self, cx: &mut Context, ticket: Ticket, outcome: Outcome) {
        let strained = self.is_strained(cx.net.now);
        let Some(entry) = self.table.get_mut(&ticket.errand) else { return };
        let errand = &mut entry.errand;
        let next = match outcome {
            _ if errand.quorum.view() != Some(ticket.view) => return,
            Outcome::Proven(proven) => match errand.on_proven(cx, &mut self.bars, proven, strained)
            {
                true => Next::End(Ok(())),
                false => return self.review(cx, ticket.errand),
            },
            Outcome::Failed(failed) => {
                errand.on_failed(cx, &mut self.bars, failed);
                return self.review(cx, ticket.errand);
            }
            Outcome::Dropped(slots) => {
                errand.quorum.stop_waiting(slots);
                return self.review(cx, ticket.errand);
            }
            // Another has been made beside it.
            Outcome::Lagging { .. } | Outcome::Over(_) if ticket.attempt != errand.attempts => {
                return;
            }
            Outcome::Lagging { relay, slots } => {
                if strained || !errand.on_lagging(cx, relay, slots) {
                    return;
                }
                Next::Retry(cx.net.now)
            }
            Outcome::Over(over) => {
                let gate = &mut self.gates[gate_of(errand.task.kind())];
                let slowness = slowness(cx, errand, over);
                errand.has_met_load |= slowness > TARGET;
                let is_queued = slowness > TARGET && !hangs_on_one_keeper(errand);
                if is_queued && entry.stage.takes_room() {
                    entry.stage = Stage::Queued;
                    gate.on_late(cx.net.now, slowness);
                } else if (over.late == 0 || over.stalled) && entry.stage == Stage::Counted {
                    entry.stage = Stage::Free;
                    gate.leave();
                }
                let next = errand.on_over(cx, over, strained);
                let is_off_line =
                    over.stalled || over.late == 0 && !errand.quorum.may_be_completed();
                if is_off_line {
                    let took = cx.net.now - errand.started;
                    self.bulk.leave(ticket.errand, (took > PROOF_LIFE).then_some(took));
                }
                self.unsure.extend(errand.awaits_fourth().then_some(ticket.errand));
                // A known outage gets a try and a detour, and its users then hear of it at once.
                // So does a read that leaves a keeper out, since it can go back to that one.
                let known = matches!(errand.task.whom, Whom::Without(_))
                    || self.outages.contains_key(&need(ticket.view, &errand.task))
                    || cx.net.now - cx.net.links.changed_at() >= DEADLINE
                        && errand.quorum.lacks_links(cx.net.links);
                let lost =
                    matches!(errand.quorum.cause(), Some(Refusal::Unreachable | Refusal::Isolated));
                let is_cheap = errand.task.gated || errand.quorum.has_majority();
                // With a majority the cause is another, and tells its user that a partial page would do.
                let awaits =
                    over.late != 0 || errand.task.insists && errand.quorum.awaits_majority();
                let is_vain = known && lost && is_cheap || errand.task.is_optional;
                let futile = is_vain && !awaits && errand.attempts >= 2;
                let group = cx.net.directory.group(errand.task.work.topic().prefix());
                match if futile { errand.give_up(strained) } else { next } {
                    // What the earlier keepers said is no answer for today's.
                    Next::End(Err(_)) if group.view != ticket.view => Next::Retry(cx.net.now),
                    next => next,
                }
            }
        };
        self.go(cx, ticket.errand, next);
    }

    /// Whether most of this node's ordinary work has lately met long queues.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.gates[..2].iter().any(|gate| gate.is_strained(now))
    }

    pub fn next_wake(&self) -> Instant {
        self.timers.next_wake().min(self.bulk.next_wake())
    }

    pub fn wake(&mut self, cx: &mut Context) {
        // Time alone makes room at a gate, and nobody may be refused while there is some.
        while self.start_waiting(cx) {}
        let now = cx.net.now;
        while let Some((at, number)) = self.timers.pop_due(now) {
            let strained = self.is_strained(now);
            let Some(entry) = self.table.get_mut(&number).filter(|it| it.wake == at) else {
                continue;
            };
            let (errand, in_line) = (&entry.errand, entry.stage == Stage::InLine);
            let (gate, timely) =
                (&self.gates[gate_of(errand.task.kind())], now < errand.task.deadline);
            // The line cannot move before the node knows the stores.
            let knows_stores = cx.net.directory.len() >= COPIES;
            if !knows_stores {
                entry.since = now;
            }
            // One that left the line with little time would blame its keepers for that.
            let weary = !timely || now - entry.since >= DEADLINE / 2;
            let next = if in_line && knows_stores && (gate.is_strained(now) || weary) {
                Next::End(Err(errand.task.kind().backlogged()))
            } else if timely {
                // A line that no queue explains may soon move.
                Next::Retry(if in_line { now + PATIENCE } else { now })
            } else if errand.attempts > 0 {
                errand.give_up(strained)
            } else {
                let linked = cx.informed && !cx.net.links.is_isolated();
                Next::End(Err(if linked { Refusal::TooFewStores } else { Refusal::Isolated }))
            };
            self.go(cx, number, next);
        }
    }

    /// Call twice a second.
    pub fn tick(&mut self, now: Instant, hidden: Duration, trip: Duration) {
        self.bulk.window.trip = trip;
        self.gates.iter_mut().for_each(|gate| gate.tick(now, hidden));
        self.outages.retain(|_, refused| now - *refused < OUTAGE);
        self.regrouping.tick(now);
        self.table.shrink_to(2 * self.table.len() + 8);
        let counted = || self.table.values().filter(|it| it.stage.takes_room()).count();
        debug_assert_eq!(self.gates.iter().map(Gate::under_way).sum::<usize>(), counted());
    }

    /// Starts an errand that waits at a gate with room. Returns whether there was one.
    pub fn start_waiting(&mut self, cx: &mut Context) -> bool {
        let in_line = |number| self.table.get(&number).is_some_and(|it| it.stage == Stage::InLine);
        if let Some(number) = self.bulk.next(cx.net.now) {
            self.enter_gate(cx, number);
            return true;
        }
        let Some(number) = self.gates.iter_mut().find_map(|gate| gate.next(cx.net.now, in_line))
        else {
            let is_set = |(at, number)| self.table.get(&number).is_some_and(|it| it.wake == at);
            while self.timers.peek().is_some_and(|timer| !is_set(timer)) {
                self.timers.pop();
            }
            return false;
        };
        self.pass(cx, number);
        true
    }

    pub fn poll(&mut self) -> Option<(P, Errand, Result<(), Refusal>)> {
        let (entry, result) = self.ended.pop_front()?;
        Some((entry.purpose, entry.errand, result))
    }

    /// Who waits for a read that is held up by two keepers.
    pub fn poll_unsure(&mut self) -> Option<&mut P> {
        let number = std::iter::from_fn(|| self.unsure.pop_front())
            .find(|it| self.table.contains_key(it))?;
        Some(&mut self.table[&number].purpose)
    }

    fn attempt(&mut self, cx: &mut Context, number: u64) {
        let now = cx.net.now;
        if let Some(view) = self.table[&number].errand.awaited_group(cx)
            && self.gates[..2].iter().any(|gate| gate.was_strained(now, DEADLINE))
            && !self.regrouping.take_turn(now, view)
        {
            return self.go(cx, number, Next::Retry(now + PAUSE));
        }
        self.nonce = self.nonce.wrapping_add(1);
        let strained = self.is_strained(cx.net.now);
        let next = self.table[&number].errand.attempt(cx, &self.bars, number, self.nonce, strained);
        self.go(cx, number, next);
    }

    /// Ends an errand that is spent, once the answers that it awaits would be too few.
    fn review(&mut self, cx: &mut Context, number: u64) {
        let Entry { errand, is_spent, .. } = &*self.table[&number];
        if *is_spent {
            self.go(cx, number, errand.give_up(self.is_strained(cx.net.now)));
        }
    }

    fn go(&mut self, cx: &mut Context, number: u64, next: Next) {
        let (now, entry) = (cx.net.now, &mut self.table[&number]);
        let deadline = entry.errand.task.deadline;
        entry.wake = match next {
            // A keeper that is only late is not out of reach. Under strain it counts as overloaded.
            Next::End(Err(Refusal::Unreachable)) if now < deadline && entry.errand.may_gain() => {
                entry.is_spent = true;
                deadline
            }
            Next::End(result) => return self.end(cx, number, result),
            Next::Retry(at) if at <= now && now < deadline => return self.attempt(cx, number),
            Next::Retry(at) => at.min(deadline),
            Next::Outcomes => deadline,
        };
        self.timers.set(entry.wake, number);
    }

    fn end(&mut self, cx: &Context, number: u64, mut result: Result<(), Refusal>) {
        let entry = self.table.swap_remove(&number).expect("it is under way");
        let (now, errand) = (cx.net.now, &entry.errand);
        let is_timed = result.is_ok() || errand.is_unanswered();
        self.bulk.leave(number, is_timed.then(|| now - errand.started));
        // Under overload such a node is served last, so even its refusals may not come in time.
        let unheard = result.is_err_and(|it| it.is_for_load() || errand.is_unanswered());
        if let Some(debt) = cx.transfer.debt(&cx.net).filter(|_| unheard) {
            result = Err(debt);
        }
        if errand.task.is_for_stream {
            let (attempts, queued) = (errand.attempts, errand.longest_queue());
            let has_met_load = errand.has_met_load || queued > TARGET || self.is_strained(now);
            let outcome = restraint::Outcome { result, attempts, queued, has_met_load };
            self.restraint.settle(now, entry.stake, outcome);
        }
        let gate = &mut self.gates[gate_of(errand.task.kind())];
        if entry.stage.takes_room() {
            gate.leave();
        }
        match result {
            _ if !errand.task.gated || errand.attempts == 0 => {}
            Ok(()) => gate.on_served(now, now - errand.started, errand.queue(cx)),
            Err(Refusal::Overloaded) if hangs_on_one_keeper(errand) => {}
            Err(Refusal::Unreachable) if entry.stage == Stage::Queued => gate.on_shed(now),
            Err(Refusal::Overloaded | Refusal::RelayBusy) => gate.on_shed(now),
            // The queue is at our own end of its links, so no proof reports it.
            Err(Refusal::Backlogged) => gate.on_shed(now),
            // Or a gate that has closed would stay so, and hide the true cause from users.
            Err(_) => gate.on_refused(now),
        }
        if let Some(group) = errand.quorum.view().map(|it| need(it, &errand.task)) {
            let all_its_time =
                if errand.task.insists { FOURTH_PATIENCE } else { DEADLINE - PATIENCE };
            let new = now - errand.started >= all_its_time && self.outages.len() < MAX_OUTAGES;
            match result {
                Ok(()) => {
                    self.outages.swap_remove(&group);
                    self.regrouping.on_served(group.0);
                }
                Err(Refusal::Unreachable | Refusal::Isolated)
                    if new || self.outages.contains_key(&group) =>
                {
                    self.outages.insert(group, now);
                }
                Err(_) => {}
            }
        }
        self.ended.push_back((entry, result));
    }
}

/// That of the slowest link on which an attempt is late. A peer's death adds none.
fn slowness(cx: &Context, errand: &Errand, over: Over) -> Duration {
    let link_to = |slot| over.relay.or_else(|| Some(cx.net.links.to(&errand.quorum.id(slot))?.0));
    let links = (0..GROUP as u8).filter(|slot| over.late >> slot & 1 == 1).filter_map(link_to);
    links.map(|link| cx.transfer.slowness(cx.net.now, link)).max().unwrap_or_default()
}

/// Whether an overload that holds it up may be one keeper's alone: one that it names, or a read's fourth.
fn hangs_on_one_keeper(errand: &Errand) -> bool {
    matches!(errand.task.whom, Whom::Exactly(_)) || errand.quorum.has_majority()
}

fn need(view: View, task: &Task) -> Need {
    (view, task.work.is_read(), task.insists)
}

fn gate_of(kind: Kind) -> usize {
    2 * usize::from(kind.lane == Lane::Hot) + usize::from(kind.is_read)
}
