//! Neighbours' requests: admitted against their limits, answered in full, and charged by proof.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Lane;

use crate::core::Core;
use crate::machine::LinkId;
use crate::overlay::Role;
use crate::transfer::forward::{
    Failed, Leg, Legs, Order, Owner, Proven, Ways, passed_on, slots_of,
};
use crate::transfer::tariff::Tariff;
use crate::wire::frame::{Frame, Queued, Request, ShortId, Work};

/// A request that is still unanswered after this long is refused.
const JOB_LIFE: Duration = Duration::from_secs(5);
/// What an admitted request that proves nothing counts against the asker's limit.
const FAILED_ATTEMPT: u64 = 1;

/// An admitted request.
pub struct Job {
    /// The asker's name for it.
    id: u64,
    /// The slots that are still unanswered.
    pub open: u8,
    proven: bool,
    pub lane: Lane,
    tariff: Tariff,
    /// What is left of its reservation.
    pub reserved: u64,
    since: Instant,
}

impl Core {
    pub(crate) fn on_request(&mut self, from: LinkId, request: Request) {
        let Request { id, attempt, path, targets, work } = request;
        let (now, me) = (self.now.instant, ShortId::from(&self.id));
        let Some(link) = self.links.open.get_mut(&from) else { return };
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
        let for_us = legs.iter().all(|leg| leg.keeper == me);
        let admitted = if legs.is_empty() || (path.paid() == 0 && !for_us) {
            Err(Refusal::Invalid)
        } else if link.role == Role::Visitor {
            // It has yet to hear that it is no longer our neighbour. That is no debt of its own.
            Err(Refusal::Unreachable)
        } else if matches!(&work, Work::Read(read) if read.origin == self.id) && !for_us {
            // It has gone in a circle. A keeper would answer us unsigned, which no hop can pay for.
            Err(Refusal::Unreachable)
        } else if link.jobs.is_full() {
            Err(Refusal::Overloaded)
        } else if link.returns_probe && work.origin() == self.id && for_us {
            link.returns_probe = false;
            self.ledger.admit_own(link.account, ceiling);
            Ok(())
        } else {
            self.ledger
                .bears(now, Some(link.account), haste, link.delay_in(lane))
                .and_then(|()| self.ledger.admit(now, link.account, ceiling))
        };
        let open = slots_of(&legs);
        if let Err(reason) = admitted {
            self.counters.refusals_sent += 1;
            link.arrears.on_answered(false);
            return self.send(from, Frame::Refused { id, slots: open, reason });
        }
        let job =
            Job { id, open, proven: false, lane, tariff, reserved: ceiling.total(), since: now };
        let owner = Owner::Job { link: from, number: link.jobs.push(job) };
        self.counters.requests_relayed += u64::from(path.paid() > 0);
        // Only a probe names its own sender as a keeper, and then the way back is the right one.
        let back = legs.iter().any(|leg| leg.keeper == ShortId::from(&link.peer));
        let avoid = if back { &[][..] } else { &[from] };
        let ways =
            Ways { lane: heat, relays: path.allowed().saturating_sub(1), avoid, detour: false };
        self.dispatch(Order { owner, attempt, work: &work }, &legs, ways);
    }

    /// Passes an outcome back to the neighbour that asked.
    pub(crate) fn on_job_outcome(
        &mut self,
        to: LinkId,
        number: u64,
        mut result: Result<Proven, Failed>,
    ) {
        let now = self.now.instant;
        // A neighbour that reaches the keepers itself would take "unreachable" for a refusal to serve.
        if let Err(Failed { reason: reason @ Refusal::Unreachable, .. }) = &mut result
            && self.is_relinking()
        {
            *reason = Refusal::CatchingUp;
        }
        let Some(link) = self.links.open.get_mut(&to) else { return };
        let Some(lane) = link.jobs.get_mut(number).map(|job| job.lane) else { return };
        let delay = link.delay_in(lane);
        let Some(job) = link.jobs.get_mut(number) else { return };
        // Work that went round a stalled link can have two outcomes.
        let slots = result.as_ref().map_or_else(|failed| failed.slots, |it| 1 << it.leg.slot);
        if slots & job.open == 0 {
            return;
        }
        let frame = match result {
            Ok(Proven { leg, proof, reading, queued, relays, .. }) => {
                let body = reading.as_ref().map_or(0, |it| it.body.len());
                let price = job.tariff.price(leg.keeper, !job.proven, body);
                self.ledger.earn(now, link.account, price);
                job.reserved -= price.total();
                job.proven = true;
                job.open &= !(1 << leg.slot);
                let queued = Queued::new(queued.max(delay), lane);
                Frame::Done {
                    id: job.id,
                    slot: leg.slot,
                    relays,
                    queued,
                    proof,
                    reading,
                    more: job.open != 0,
                }
            }
            Err(Failed { slots, reason }) => {
                let slots = slots & job.open;
                job.open &= !slots;
                Frame::Refused { id: job.id, slots, reason: passed_on(reason) }
            }
        };
        if job.open == 0 {
            let wasted = if job.proven { 0 } else { FAILED_ATTEMPT };
            if job.reserved > 0 {
                self.ledger.release(now, link.account, job.reserved, wasted);
            }
            link.arrears.on_answered(job.proven);
            link.jobs.remove(number);
        }
        self.send(to, frame);
    }

    pub(crate) fn expire_jobs(&mut self, id: LinkId) {
        while let Some((number, job)) = self.links.open.get(&id).and_then(|link| link.jobs.oldest())
            && self.now.instant - job.since > JOB_LIFE
        {
            self.on_job_outcome(
                id,
                number,
                Err(Failed { slots: u8::MAX, reason: Refusal::Unreachable }),
            );
        }
    }
}
