//! Neighbours' requests: admitted against their limits, answered in full, and charged by proof.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::{Lane, Payer};

use super::tab::Tab;
use super::tariff::Tariff;
use super::{Failed, Leg, Legs, Net, Order, Owner, Proven, Transfer, Ways, passed_on, slots_of};
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Queued, Request, ShortId, Work};

/// A request that is still unanswered after this long is refused.
const JOB_LIFE: Duration = Duration::from_secs(5);
/// What an admitted request that proves nothing counts against the asker's limit.
const FAILED_ATTEMPT: u64 = 1;
const MAX_JOBS: usize = 1 << 20;

/// An admitted request.
pub struct Job {
    pub link: LinkId,
    /// The asker's name for it.
    id: u64,
    /// The slots that are still unanswered.
    pub open: u8,
    proven: bool,
    lane: Lane,
    tariff: Tariff,
    tab: Tab,
    /// What is left of its reservation.
    pub reserved: u64,
    since: Instant,
}

impl Transfer {
    pub fn handle_request(&mut self, net: &mut Net, from: LinkId, mut request: Request) {
        let (now, me) = (net.now, ShortId::from(&self.id));
        let Some(link) = net.links.get(from) else { return };
        let (neighbour, first_hand) =
            (net.ledger.lineage(link.account), request.work.origin() == link.peer);
        let origin = match first_hand {
            true => Some(neighbour),
            false => self.origins.identify(from, &mut request, net.directory),
        };
        let Request { id, attempt, path, targets, work, .. } = request;
        let peer = self.peers.entry(from).or_default();
        let legs: Legs = (0..)
            .zip(targets)
            .map(|(slot, target)| Leg {
                slot,
                keeper: target.keeper.unwrap_or(me),
                lock: target.lock,
            })
            .collect();
        let tariff = Tariff::new(&work, path.paid());
        let ceiling = tariff.ceiling(legs.iter().map(|leg| leg.keeper));
        // Hot work is shed early only if it came among the ordinary, where it holds up others.
        let (heat, lane) = (self.heat.note_all(&work), path.lane());
        let haste = if lane == Lane::Hot { Lane::Ordinary } else { heat };
        let others = legs.iter().filter(|leg| leg.keeper != me).count();
        let (for_us, payer) =
            (others == 0, origin.map_or(Payer::Through(neighbour), Payer::Operator));
        let tab = Tab::new(payer, first_hand, &work, others < legs.len(), others);
        let admitted = if legs.is_empty() || (path.paid() == 0 && !for_us) {
            Err(Refusal::Invalid)
        } else if !link.is_neighbour() {
            // It has yet to hear that it is no longer our neighbour. That is no debt of its own.
            Err(Refusal::Unreachable)
        } else if matches!(&work, Work::Read(read) if read.origin == self.id) && !for_us {
            // It has gone in a circle. A keeper would answer us unsigned, which no hop can pay for.
            Err(Refusal::Unreachable)
        } else if self.jobs.len() >= MAX_JOBS {
            Err(Refusal::Overloaded)
        } else if origin.is_none() && !for_us {
            // Keepers would charge it to us.
            Err(Refusal::RelayBusy)
        } else if peer.returns_probe && work.origin() == self.id && for_us {
            peer.returns_probe = false;
            net.ledger.admit_own(link.account, ceiling);
            Ok(())
        } else {
            (net.ledger.allows(now, link.account, payer, tab.expected))
                .and_then(|()| net.ledger.bears(now, Some(link.account), haste, peer.delay(lane)))
                .and_then(|()| net.ledger.admit(now, link.account, ceiling))
        };
        let (open, reserved) = (slots_of(&legs), ceiling.total());
        if let Err(reason) = admitted {
            net.counters.refusals_sent += 1;
            peer.arrears.on_answered(false);
            return self.send(from, Frame::Refused { id, slots: open, reason });
        }
        peer.reserved += reserved;
        tab.open(now, net.ledger);
        let number = self.next_number();
        let job =
            Job { link: from, id, open, proven: false, lane, tariff, tab, reserved, since: now };
        self.jobs.insert(number, job);
        net.counters.requests_relayed += u64::from(path.paid() > 0);
        // Only a probe names its own sender as a keeper, and then the way back is the right one.
        let back = legs.iter().any(|leg| leg.keeper == ShortId::from(&link.peer));
        let avoid = if back { &[][..] } else { &[from] };
        let ways =
            Ways { lane: heat, relays: path.allowed().saturating_sub(1), avoid, detour: false };
        let owner = Owner::Job { link: from, number, lane };
        self.dispatch(net, Order { owner, attempt, work: &work }, &legs, ways);
    }

    /// Passes an outcome back to the neighbour that asked.
    pub(super) fn answer(
        &mut self,
        net: &mut Net,
        number: u64,
        mut result: Result<Proven, Failed>,
    ) {
        // A neighbour that reaches the keepers itself would take "unreachable" for a refusal to serve.
        if let Err(Failed { reason: reason @ Refusal::Unreachable, .. }) = &mut result
            && self.is_relinking(net)
        {
            *reason = Refusal::CatchingUp;
        }
        let Some(job) = self.jobs.get_mut(&number) else { return };
        let (to, peer) = (job.link, &mut self.peers[&job.link]);
        let account = net.links.get(to).expect("a job goes with its link").account;
        // Work that went round a stalled link can have two outcomes.
        let slots = result.as_ref().map_or_else(|failed| failed.slots, |it| 1 << it.leg.slot);
        if slots & job.open == 0 {
            return;
        }
        let frame = match result {
            Ok(Proven { leg, proof, reading, queued, relays, .. }) => {
                let body = reading.as_ref().map_or(0, |it| it.body.len());
                let price = job.tariff.price(leg.keeper, !job.proven, body);
                net.ledger.earn(net.now, account, price);
                job.tab.on_proof(net.now, net.ledger, leg.keeper == ShortId::from(&self.id), body);
                job.reserved -= price.total();
                peer.reserved -= price.total();
                job.proven = true;
                job.open &= !(1 << leg.slot);
                let queued = Queued::new(queued.max(peer.delay(job.lane)), job.lane);
                let (id, slot, more) = (job.id, leg.slot, job.open != 0);
                Frame::Done { id, slot, relays, queued, proof, reading, more }
            }
            Err(Failed { slots, reason, .. }) => {
                let slots = slots & job.open;
                job.open &= !slots;
                Frame::Refused { id: job.id, slots, reason: passed_on(reason) }
            }
        };
        if job.open == 0 {
            let wasted = if job.proven { 0 } else { FAILED_ATTEMPT };
            if job.reserved > 0 {
                net.ledger.release(net.now, account, job.reserved, wasted);
            }
            peer.reserved -= job.reserved;
            job.tab.close(net.now, net.ledger, account, job.proven);
            peer.arrears.on_answered(job.proven);
            self.jobs.swap_remove(&number);
        }
        self.send(to, frame);
    }

    pub(super) fn expire_jobs(&mut self, net: &mut Net) {
        let old = self.jobs.iter().filter(|(_, job)| net.now - job.since > JOB_LIFE);
        for number in old.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.answer(net, number, Err(Failed::new(u8::MAX, Refusal::Unreachable)));
        }
    }
}
