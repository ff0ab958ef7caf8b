//! This node's own work: asking a topic's keepers until enough have answered.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Refusal, Stamp, codec};
use membership::View;
use replica::{PROOF_LIFE, Terms};

use crate::client::Context;
use crate::client::bars::Bars;
use crate::client::errand::{Asked, Errand, Obstacle, Purpose, Relay, State, Whom};
use crate::client::hedge::{MAX_PAUSE, QUICK_ATTEMPTS, RETRY_PAUSE};
use crate::client::pace::Pace;
use crate::client::publish::is_scattered;
use crate::client::shed::Origin;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::timers::Timers;
use crate::transfer::{Failed, Leg, Legs, Order, Owner, Proven, Ways, slots_of};
use crate::window::Window;
use crate::wire::arrival::DATE_SPREAD;
use crate::wire::frame::{Attempt, Finding, MAX_RELAYS, Path, Question, ShortId, Work};
use crate::wire::proof::Subject;

/// Bounds the retries of a node whose keepers cannot be reached.
const MAX_ERRANDS: usize = 1 << 16;
/// A keeper that was reached only this long after a relay had failed may have been down for both.
const ALIBI: Duration = Duration::from_millis(500);

/// How many of a group of `keepers` must answer a read, so that it meets every write.
pub fn read_quorum(keepers: usize) -> usize {
    (keepers + 1).saturating_sub(COPIES).max(1)
}

/// How many keepers a scan needs, if some of its findings are incomplete. Those count for nothing,
/// but the whole group together lacks no message.
fn scan_quorum(errand: &Errand) -> usize {
    let incomplete = errand.findings.iter().filter(|(_, finding)| finding.incomplete).count();
    match &errand.work {
        Work::Read(read) if incomplete > 0 && matches!(read.question, Question::Scan { .. }) => {
            (read_quorum(errand.keepers.len()) + incomplete).min(errand.keepers.len())
        }
        _ => 0,
    }
}

/// Whether the keepers' clocks agreed on a write. If not, a cursor's mark on one would be no safe
/// start for reading another. So all are asked again, and the odd one last.
fn compare_dates(errand: &mut Errand) -> bool {
    let mut proven: ArrayVec<_, GROUP> =
        errand.keepers.iter_mut().filter(|keeper| keeper.proven.is_some()).collect();
    proven.sort_unstable_by_key(|keeper| keeper.date);
    let [first, middle, .., last] = &mut proven[..] else { return false };
    if last.date - first.date <= DATE_SPREAD {
        return true;
    }
    let odd = if middle.date - first.date > last.date - middle.date { first } else { last };
    odd.strikes = odd.strikes.saturating_add(1);
    proven.into_iter().for_each(|keeper| keeper.proven = None);
    errand.reason = Refusal::CatchingUp;
    false
}

/// Drops the answers of keepers that their fellows know to be stale. Fails if too few are left.
fn compare_terms(errand: &mut Errand) -> Result<(), Failed> {
    let terms: ArrayVec<_, GROUP> =
        errand.keepers.iter().map(|it| it.proven.and(Some(it.terms))).collect();
    let slots = Terms::disputed(&terms);
    for (_, keeper) in errand.keepers.iter_mut().enumerate().filter(|it| slots >> it.0 & 1 == 1) {
        keeper.proven = None;
        errand.findings.retain(|(id, _)| *id != keeper.id);
    }
    let enough = errand.count(|keeper| keeper.proven.is_some()) >= errand.need;
    enough.then_some(()).ok_or(Failed::new(slots, Refusal::CatchingUp))
}

/// This node's own work, from its admission to its quorum.
pub struct Errands {
    pub(super) id: NodeId,
    pub(super) rng: fastrand::Rng,
    pub(super) table: Window<Box<Errand>>,
    pub(super) timers: Timers<u64>,
    nonce: u32,
    pub(super) pace: Pace,
    pub(super) bars: Bars,
    pub(super) origin: Origin,
    pub(super) ended: VecDeque<(Errand, Result<(), Refusal>)>,
    /// Neighbours that have another view of some group.
    pub(super) stale: Vec<NodeId>,
}

impl Errands {
    pub fn new(id: NodeId, mut rng: fastrand::Rng) -> Self {
        let (table, timers, pace, bars, origin, ended, stale) = Default::default();
        Self { id, nonce: rng.u32(..), rng, table, timers, pace, bars, origin, ended, stale }
    }

    pub fn wake(&mut self, cx: &mut Context) {
        while let Some((at, number)) = self.timers.pop_due(cx.net.now) {
            if self.errand_wakes_at(number, at) {
                self.on_errand_timer(cx, number);
            }
        }
    }

    pub fn drop_lapsed_timers(&mut self) {
        while self.timers.peek().is_some_and(|(at, number)| !self.errand_wakes_at(number, at)) {
            self.timers.pop();
        }
    }

    pub fn next_wake(&self) -> Instant {
        self.timers.next_wake()
    }

    pub fn start(&mut self, cx: &mut Context, mut errand: Errand) {
        self.follow_view(cx, &mut errand);
        if !self.has_room_for(cx, &errand) {
            return self.ended.push_back((errand, Err(Refusal::Overloaded)));
        }
        errand.started = cx.net.now;
        let number = self.table.push(Box::new(errand));
        self.admit(cx, number);
    }

    /// Copies that cannot make a quorum are wasted, so a full link refuses before any is sent.
    fn has_room_for(&self, cx: &Context, errand: &Errand) -> bool {
        let open =
            |it: &Asked| cx.net.links.to(&it.id).is_none_or(|(id, _)| !cx.transfer.is_full(id));
        let enough = errand.keepers.iter().filter(|it| open(it)).take(errand.need).count();
        self.table.len() < MAX_ERRANDS && !self.table.is_full() && enough == errand.need
    }

    /// Asks as many more keepers as the errand lacks, and sets its timer.
    pub fn attempt(&mut self, cx: &mut Context, number: u64) {
        let Some(mut errand) = self.table.lend(number) else { return };
        if errand.attempts > 0 && is_scattered(cx.net.directory, &errand.work) {
            self.table.restore(number, errand);
            return self.end(cx, number, Err(Refusal::StaleView));
        }
        self.follow_view(cx, &mut errand);
        if errand.attempts == 0 && self.bars.rule_out(&cx.net, &mut errand) {
            let reason = errand.reason;
            self.table.restore(number, errand);
            return self.end(cx, number, Err(reason));
        }
        let mut ranks = self.choose_keepers(cx, &errand);
        self.bars.put_first(&errand, &mut ranks);
        let backs_off = |&rank: &usize| {
            cx.transfer.backs_off(cx.net.links, &errand.keepers[rank].id, errand.kind())
        };
        if let Some(reason) = ranks.iter().find_map(backs_off) {
            return self.hold_back(cx, number, errand, reason);
        }
        let mut wait = self.pace.hedge_after(&errand.work, cx.net.links.cell());
        if !ranks.is_empty() {
            self.ask_keepers(cx, number, &mut errand, &ranks);
        } else if errand.count(|keeper| keeper.state == State::Pending) == 0 {
            wait = wait.max(RETRY_PAUSE);
        }
        let backoff = (wait * u32::from(errand.attempts.max(1))).min(wait.max(MAX_PAUSE));
        (errand.attempts, errand.lost) = (errand.attempts.saturating_add(1), false);
        self.wake_errand(cx, number, &mut errand, backoff);
        self.table.restore(number, errand);
    }

    pub fn wake_errand(
        &mut self,
        cx: &mut Context,
        number: u64,
        errand: &mut Errand,
        wait: Duration,
    ) {
        errand.wake = errand.deadline.min(cx.net.now + wait);
        self.timers.set(errand.wake, number);
    }

    /// Starts afresh if the topic's group has changed: proofs count only under one view.
    fn follow_view(&self, cx: &Context, errand: &mut Errand) {
        let group = cx.net.directory.group(errand.work.topic().prefix());
        if group.keepers.len() < COPIES || (errand.view == group.view && !errand.keepers.is_empty())
        {
            return;
        }
        let wanted = |id: &NodeId| !matches!(&errand.whom, Whom::Exactly(ids) if !ids.contains(id));
        let state = |id: &NodeId| if wanted(id) { State::Idle } else { State::Out };
        let asked = |id: &NodeId| Asked {
            id: *id,
            proven: None,
            state: state(id),
            strikes: 0,
            obstacle: None,
            denied: false,
            date: Stamp(0),
            terms: Terms::default(),
        };
        errand.keepers = group.keepers.iter().map(asked).collect();
        errand.need = match (&errand.whom, &errand.work) {
            (Whom::Exactly(ids), _) => ids.len(),
            (_, Work::Store(_)) => COPIES,
            (_, Work::Read(_)) => read_quorum(group.keepers.len()),
        };
        (errand.view, errand.relay, errand.suspect) = (group.view, None, None);
        errand.findings.clear();
    }

    fn choose_keepers(&self, cx: &Context, errand: &Errand) -> ArrayVec<usize, GROUP> {
        let counted =
            errand.count(|keeper| keeper.proven.is_some() || keeper.state == State::Pending);
        let idle = |&rank: &usize| {
            errand.keepers[rank].state == State::Idle && errand.keepers[rank].proven.is_none()
        };
        let mut ranks: ArrayVec<_, GROUP> = (0..errand.keepers.len()).filter(idle).collect();
        let lacking = errand.need.saturating_sub(counted);
        if ranks.len() > lacking {
            ranks.sort_by_cached_key(|&rank| {
                let Asked { id, strikes, .. } = &errand.keepers[rank];
                let unmarked =
                    matches!(&errand.whom, Whom::Prefer(marks) if marks.get(id).is_none());
                let busy = cx.transfer.backs_off(cx.net.links, id, errand.kind()).is_some();
                (busy, *strikes, cx.doubts(id), unmarked, (rank >= COPIES, *id != self.id, rank))
            });
            // The relay that swallowed a write may be one of its keepers too, so a spare goes along.
            let spare = errand.lost
                && !errand.work.is_read()
                && cx
                    .transfer
                    .backs_off(cx.net.links, &errand.keepers[ranks[lacking]].id, errand.kind())
                    .is_none();
            ranks.truncate(lacking + usize::from(spare));
        }
        ranks
    }

    fn ask_keepers(&mut self, cx: &mut Context, number: u64, errand: &mut Errand, ranks: &[usize]) {
        let first = errand.attempts == 0;
        if let Work::Read(read) = &mut errand.work {
            // One sender will do where the keepers probably agree: on a first attempt, and a home.
            let homes: ArrayVec<_, GROUP> = ranks
                .iter()
                .filter(|&&rank| rank < COPIES)
                .map(|&it| errand.keepers[it].id)
                .collect();
            let sender =
                homes.iter().find(|&&id| id == self.id).or_else(|| self.rng.choice(&homes));
            read.only = read.only.and(sender.filter(|_| first).map(ShortId::from));
        }
        self.nonce = self.nonce.wrapping_add(1);
        let attempt = Attempt { view: errand.view, nonce: self.nonce.to_le_bytes() };
        let subject = Subject::of(&errand.work);
        let mut legs = Legs::new();
        for &rank in ranks {
            let asked = &mut errand.keepers[rank];
            let keeper = ShortId::from(&asked.id);
            let key = cx.keys.get(cx.identity, &asked.id);
            asked.state = if key.is_some() { State::Pending } else { State::Out };
            legs.extend(key.map(|key| Leg {
                slot: rank as u8,
                keeper,
                lock: key.proof(subject, keeper, attempt).lock(),
            }));
        }
        let order = Order {
            owner: Owner::Errand { number, view: errand.view },
            attempt,
            work: &errand.work,
        };
        let relay = match errand.purpose {
            Purpose::Probe(link) if first => {
                cx.transfer.ask(&mut cx.net, link, order, &legs, Path::new(1, 2));
                Some((link, slots_of(&legs)))
            }
            _ => {
                // Ways that failed early get another turn, since they may be the only ones.
                let avoid = if errand.attempts > QUICK_ATTEMPTS && self.rng.bool() {
                    &[][..]
                } else {
                    &errand.avoid
                };
                cx.transfer.dispatch(
                    &mut cx.net,
                    order,
                    &legs,
                    Ways {
                        lane: errand.lane,
                        relays: MAX_RELAYS,
                        avoid,
                        detour: errand.attempts > 0,
                    },
                )
            }
        };
        errand.relay = relay.map(Relay::new);
    }

    pub fn on_errand_outcome(
        &mut self,
        cx: &mut Context,
        number: u64,
        view: View,
        via: LinkId,
        result: Result<Proven, Failed>,
    ) {
        result.iter().for_each(|proven| cx.transfer.hear_from(proven.leg.keeper));
        let errand = self.table.get_mut(number).filter(|errand| errand.view == view);
        let Some((need, is_read)) = errand.map(|it| (it.need, it.work.is_read())) else { return };
        let lifted = result.as_ref().is_ok_and(|it| self.bars.lift(it.leg.keeper, is_read));
        match result.and_then(|proven| self.take_proof(cx, number, via, proven)) {
            Ok(true) => self.end(cx, number, Ok(())),
            Ok(false) if lifted || self.table.get_mut(number).is_some_and(|it| it.need > need) => {
                self.attempt(cx, number)
            }
            Ok(false) => {}
            Err(failed) => self.take_refusal(cx, number, via, failed),
        }
    }

    /// Returns whether the errand now has its quorum.
    fn take_proof(
        &mut self,
        cx: &mut Context,
        number: u64,
        via: LinkId,
        proven: Proven,
    ) -> Result<bool, Failed> {
        let now = cx.net.now;
        let Some(errand) = self.table.get_mut(number) else { return Ok(false) };
        let (rank, slots) = (usize::from(proven.leg.slot), 1 << proven.leg.slot);
        let id = errand.keepers[rank].id;
        let dated = cx.keys.get(cx.identity, &id).and_then(|key| key.date_of(proven.proof));
        let (date, terms) = dated.ok_or(Failed::new(slots, Refusal::Invalid))?;
        if let Some(reading) = proven.reading {
            let key = cx.keys.get(cx.identity, &id);
            let genuine = key.is_some_and(|key| reading.is_genuine(proven.leg.lock, &key));
            let finding = codec::decode::<Finding>(&reading.body).ok().filter(|_| genuine);
            let finding = finding.ok_or(Failed::new(slots, Refusal::Invalid))?;
            // A keeper that catches up skips what three others hold by then. An answer that one of
            // them gave earlier may lack it, and with this keeper's would make a quorum with a hole.
            let ready_for = Duration::from_millis(100 * u64::from(finding.ready_for));
            if now - ready_for > proven.asked {
                // It could say so every time, so it is its own answer that does not count.
                return Err(Failed::new(slots, Refusal::CatchingUp));
            }
            errand.floor = errand.floor.max(now - ready_for);
            errand.findings.retain(|(keeper, _)| *keeper != id);
            errand.findings.push((id, finding));
            errand.need = errand.need.max(scan_quorum(errand));
        }
        let keeper = &mut errand.keepers[rank];
        (keeper.date, keeper.terms) = (keeper.date.max(date), terms);
        (keeper.proven, keeper.state) = (keeper.proven.max(Some(proven.asked)), State::Idle);
        errand.hops = errand.hops.max(proven.relays + u8::from(via != LOCAL));
        errand.queued = errand.queued.max(proven.queued);
        errand.half_way = errand.relay.take_if(|relay| relay.link == via).or(errand.half_way);
        errand.suspect.take_if(|(relay, _)| relay.link == via);
        if let Work::Store(_) = errand.work {
            errand.floor = now - PROOF_LIFE;
        }
        for keeper in &mut errand.keepers {
            keeper.proven.take_if(|asked| *asked < errand.floor);
        }
        let enough = errand.count(|keeper| keeper.proven.is_some()) >= errand.need;
        if enough {
            compare_terms(errand)?;
        }
        Ok(enough && (errand.work.is_read() || compare_dates(errand)))
    }

    pub fn end(&mut self, cx: &mut Context, number: u64, result: Result<(), Refusal>) {
        let Some(mut errand) = self.table.remove(number) else { return };
        let result = match result {
            Err(Refusal::Overloaded) if self.lacks_keepers(cx, &errand) => {
                Err(Refusal::Unreachable)
            }
            other => other,
        };
        self.report(cx, &mut errand, result);
        if result.is_ok() {
            let now = cx.net.now;
            self.pace.record(&errand.work, cx.net.links.cell(), now - errand.started, errand.hops);
            if let Some((relay, failed)) = errand.suspect
                && !self.is_strained(cx.net.now)
                && errand
                    .in_slots(relay.slots)
                    .any(|keeper| keeper.proven.is_some_and(|asked| asked - failed < ALIBI))
                && let Some(link) = cx.net.links.get(relay.link)
            {
                cx.net.ledger.observe(now, link.account, relay.failure);
            }
        }
        self.ended.push_back((*errand, result));
    }

    /// Whether too many keepers are not ready, or have lost their link to us, whatever the others say.
    pub fn lacks_keepers(&self, cx: &Context, errand: &Errand) -> bool {
        let is_gone =
            |id: &NodeId| cx.net.links.keepers().contains(id) && cx.net.links.to(id).is_none();
        let missing = errand.count(|it| {
            it.proven.is_none() && (it.obstacle == Some(Obstacle::NotReady) || is_gone(&it.id))
        });
        missing + errand.need > errand.keepers.len()
    }
}
