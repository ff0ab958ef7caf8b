//! This node's own work: asking a topic's keepers until enough have answered.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, Refusal, Stamp, codec};
use membership::View;
use replica::PROOF_LIFE;

use crate::client::errand::{Asked, Errand, Obstacle, Purpose, Relay, State, Whom};
use crate::client::hedge::{MAX_PAUSE, QUICK_ATTEMPTS, RETRY_PAUSE};
use crate::core::Core;
use crate::keeper::arrival::DATE_SPREAD;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::forward::{Failed, Leg, Legs, Order, Owner, Proven, Ways, slots_of};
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

impl Core {
    pub(crate) fn start(&mut self, mut errand: Errand) {
        self.follow_view(&mut errand);
        if !self.has_room_for(&errand) {
            return self.conclude(errand, Err(Refusal::Overloaded));
        }
        errand.started = self.now.instant;
        let number = self.errands.push(Box::new(errand));
        self.admit(number);
    }

    /// Copies that cannot make a quorum are wasted, so a full link refuses before any is sent.
    fn has_room_for(&self, errand: &Errand) -> bool {
        let open = |it: &Asked| self.links.to(&it.id).is_none_or(|(_, link)| !link.is_full());
        let enough = errand.keepers.iter().filter(|it| open(it)).take(errand.need).count();
        self.errands.len() < MAX_ERRANDS && !self.errands.is_full() && enough == errand.need
    }

    /// Asks as many more keepers as the errand lacks, and sets its timer.
    pub(crate) fn attempt(&mut self, number: u64) {
        let Some(mut errand) = self.errands.lend(number) else { return };
        if errand.attempts > 0 && self.is_scattered(&errand.work) {
            self.errands.restore(number, errand);
            return self.end(number, Err(Refusal::StaleView));
        }
        self.follow_view(&mut errand);
        let ranks = self.choose_keepers(&errand);
        let backs_off = |&rank: &usize| self.backs_off(&errand.keepers[rank].id, errand.kind());
        if let Some(reason) = ranks.iter().find_map(backs_off) {
            return self.hold_back(number, errand, reason);
        }
        let mut wait = self.pace.hedge_after(&errand.work, self.links.cell());
        if !ranks.is_empty() {
            self.ask_keepers(number, &mut errand, &ranks);
        } else if errand.count(|keeper| keeper.state == State::Pending) == 0 {
            wait = wait.max(RETRY_PAUSE);
        }
        let backoff = (wait * u32::from(errand.attempts.max(1))).min(wait.max(MAX_PAUSE));
        (errand.attempts, errand.lost) = (errand.attempts.saturating_add(1), false);
        self.wake_errand(number, &mut errand, backoff);
        self.errands.restore(number, errand);
    }

    pub(crate) fn wake_errand(&mut self, number: u64, errand: &mut Errand, wait: Duration) {
        errand.wake = errand.deadline.min(self.now.instant + wait);
        self.errand_timers.set(errand.wake, number);
    }

    /// Starts afresh if the topic's group has changed: proofs count only under one view.
    fn follow_view(&self, errand: &mut Errand) {
        let group = self.gossip.directory().group(errand.work.topic().prefix());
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

    fn choose_keepers(&self, errand: &Errand) -> ArrayVec<usize, GROUP> {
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
                let busy = self.backs_off(id, errand.kind()).is_some();
                (busy, *strikes, self.doubts(id), unmarked, self.keeper_order(rank, id))
            });
            // The relay that swallowed a write may be one of its keepers too, so a spare goes along.
            let spare = errand.lost
                && !errand.work.is_read()
                && self.backs_off(&errand.keepers[ranks[lacking]].id, errand.kind()).is_none();
            ranks.truncate(lacking + usize::from(spare));
        }
        ranks
    }

    fn ask_keepers(&mut self, number: u64, errand: &mut Errand, ranks: &[usize]) {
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
            let key = self.keys.get(&self.identity, &asked.id);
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
                self.ask(link, order, &legs, Path::new(1, 2));
                Some((link, slots_of(&legs)))
            }
            _ => {
                // Ways that failed early get another turn, since they may be the only ones.
                let avoid = if errand.attempts > QUICK_ATTEMPTS && self.rng.bool() {
                    &[][..]
                } else {
                    &errand.avoid
                };
                self.dispatch(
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

    pub(crate) fn on_errand_outcome(
        &mut self,
        number: u64,
        view: View,
        via: LinkId,
        result: Result<Proven, Failed>,
    ) {
        result.iter().for_each(|proven| self.pace.hear_from(proven.leg.keeper));
        let errand = self.errands.get_mut(number).filter(|errand| errand.view == view);
        let Some(need) = errand.map(|errand| errand.need) else { return };
        match result.and_then(|proven| self.take_proof(number, via, proven)) {
            Ok(true) => self.end(number, Ok(())),
            Ok(false) if self.errands.get_mut(number).is_some_and(|it| it.need > need) => {
                self.attempt(number)
            }
            Ok(false) => {}
            Err(failed) => self.take_refusal(number, via, failed),
        }
    }

    /// Returns whether the errand now has its quorum.
    fn take_proof(&mut self, number: u64, via: LinkId, proven: Proven) -> Result<bool, Failed> {
        let now = self.now.instant;
        let Some(errand) = self.errands.get_mut(number) else { return Ok(false) };
        let (rank, slots) = (usize::from(proven.leg.slot), 1 << proven.leg.slot);
        let id = errand.keepers[rank].id;
        if let Some(reading) = proven.reading {
            let key = self.keys.get(&self.identity, &id);
            let genuine = key.is_some_and(|key| reading.is_genuine(proven.leg.lock, &key));
            let finding = codec::decode::<Finding>(&reading.body).ok().filter(|_| genuine);
            let finding = finding.ok_or(Failed { slots, reason: Refusal::Invalid })?;
            // A keeper that catches up skips what three others hold by then. An answer that one of
            // them gave earlier may lack it, and with this keeper's would make a quorum with a hole.
            let ready_for = Duration::from_millis(100 * u64::from(finding.ready_for));
            if now - ready_for > proven.asked {
                // It could say so every time, so it is its own answer that does not count.
                return Err(Failed { slots, reason: Refusal::CatchingUp });
            }
            errand.floor = errand.floor.max(now - ready_for);
            errand.findings.retain(|(keeper, _)| *keeper != id);
            errand.findings.push((id, finding));
            errand.need = errand.need.max(scan_quorum(errand));
        } else {
            let date = self.keys.get(&self.identity, &id).and_then(|key| key.date_of(proven.proof));
            let date = date.ok_or(Failed { slots, reason: Refusal::Invalid })?;
            errand.keepers[rank].date = errand.keepers[rank].date.max(date);
        }
        let keeper = &mut errand.keepers[rank];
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
        Ok(enough && (errand.work.is_read() || compare_dates(errand)))
    }

    pub(crate) fn end(&mut self, number: u64, result: Result<(), Refusal>) {
        let Some(mut errand) = self.errands.remove(number) else { return };
        let result = match result {
            Err(Refusal::Overloaded) if self.lacks_keepers(&errand) => Err(Refusal::Unreachable),
            other => other,
        };
        self.report(&mut errand, result);
        if result.is_ok() {
            let now = self.now.instant;
            self.pace.record(&errand.work, self.links.cell(), now - errand.started, errand.hops);
            if let Some((relay, failed)) = errand.suspect
                && !self.is_strained()
                && errand
                    .in_slots(relay.slots)
                    .any(|keeper| keeper.proven.is_some_and(|asked| asked - failed < ALIBI))
                && let Some(link) = self.links.open.get(&relay.link)
            {
                self.ledger.observe(now, link.account, relay.failure);
            }
        }
        self.conclude(*errand, result);
    }

    /// Whether too many keepers are not ready, or have lost their link to us, whatever the others say.
    pub(crate) fn lacks_keepers(&self, errand: &Errand) -> bool {
        let is_gone = |id: &NodeId| {
            self.links.keepers().contains(id)
                && self.links.to(id).is_none()
                && !self.links.was_declined_by(id.into())
        };
        let missing = errand.count(|it| {
            it.proven.is_none() && (it.obstacle == Some(Obstacle::NotReady) || is_gone(&it.id))
        });
        missing + errand.need > errand.keepers.len()
    }

    fn conclude(&mut self, errand: Errand, result: Result<(), Refusal>) {
        match errand.purpose {
            Purpose::Publish(ref calls) => self.on_published(calls, &errand, result),
            Purpose::History(paging) => self.on_findings(paging, errand.findings, result),
            Purpose::Audit(audit) => self.on_audited(*audit, errand.findings),
            Purpose::Probe(_) => {}
        }
    }
}
