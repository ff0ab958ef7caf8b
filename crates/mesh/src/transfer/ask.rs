//! One request to one neighbour: sending it, and checking and paying for its proofs.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::Evidence;

use crate::core::Core;
use crate::machine::LinkId;
use crate::transfer::backoff::Kind;
use crate::transfer::forward::{Leg, Legs, Order, Outcome, Owner, Proven, blames_keeper, slots_of};
use crate::transfer::tariff::Tariff;
use crate::wire::frame::{
    Attempt, Frame, MAX_RELAYS, Path, Queued, Reading, Request, ShortId, Target, Work,
};
use crate::wire::proof::Proof;

/// How long a proof can still earn. An honest neighbour has answered or refused long before.
const ASK_LIFE: Duration = Duration::from_secs(15);

/// A request that a neighbour has yet to answer in full.
pub struct Ask {
    owner: Owner,
    legs: Legs,
    /// The places in `legs` that are still unanswered.
    open: u8,
    proven: bool,
    tariff: Tariff,
    kind: Kind,
    sent: Instant,
    relayed: Option<(Attempt, Path, Work)>,
}

/// What is left of an [`Ask`].
pub struct Unanswered {
    pub owner: Owner,
    pub legs: Legs,
    /// What it takes to ask another relay, if this neighbour is one.
    pub relayed: Option<(Attempt, Path, Work)>,
}

impl Ask {
    pub fn unanswered(&self) -> Unanswered {
        let legs = self.legs_in(self.open).copied().collect();
        Unanswered { owner: self.owner, legs, relayed: self.relayed.clone() }
    }

    fn legs_in(&self, places: u8) -> impl Iterator<Item = &Leg> {
        self.legs.iter().zip(0..).filter(move |(_, place)| places >> place & 1 == 1).map(|it| it.0)
    }

    /// Its kind, if the neighbour is the keeper itself, so that any overload is its own.
    fn direct(&self) -> Option<Kind> {
        (self.tariff.relays() == 0).then_some(self.kind)
    }

    /// Closes `places`, and returns the owner's slots for those that were open.
    fn close(&mut self, places: u8) -> u8 {
        let closing = self.open & places;
        self.open &= !places;
        self.legs_in(closing).fold(0, |slots, leg| slots | 1 << leg.slot)
    }
}

impl Core {
    pub(crate) fn ask(&mut self, id: LinkId, order: Order, legs: &[Leg], path: Path) {
        let (now, kind) =
            (self.now.instant, Kind { lane: path.lane(), is_read: order.work.is_read() });
        if let Err(reason) = self.may_join(order.owner, id, kind.lane) {
            return self.fail(order.owner, id, slots_of(legs), reason);
        }
        let Some(link) = self.links.open.get_mut(&id).filter(|link| !link.is_full()) else {
            return self.fail(order.owner, id, slots_of(legs), Refusal::Overloaded);
        };
        // A probe that goes back the way it came is work for the neighbour, and not for us.
        if order.owner.link() != id
            && !link.arrears.may_ask(now, || self.ledger.is_saving(link.account))
        {
            link.score.failed();
            return self.fail(order.owner, id, slots_of(legs), Refusal::Overloaded);
        }
        let direct = (path.paid() == 0).then_some(kind);
        if let Some(Err(reason)) = direct.map(|kind| link.backoff.ask(kind)) {
            return self.fail(order.owner, id, slots_of(legs), reason);
        }
        let peer = ShortId::from(&link.peer);
        let target = |leg: &Leg| Target {
            keeper: Some(leg.keeper).filter(|&it| it != peer),
            lock: leg.lock,
        };
        link.score.waiting_since.get_or_insert(now);
        let tariff = Tariff::new(order.work, path.paid());
        link.asked += tariff.weight();
        let number = link.asks.push(Ask {
            owner: order.owner,
            legs: legs.iter().copied().collect(),
            open: (1 << legs.len()) - 1,
            proven: false,
            tariff,
            kind,
            sent: now,
            relayed: direct.is_none().then(|| (order.attempt, path, order.work.clone())),
        });
        self.pace.patience.on_ask();
        let (targets, work) = (legs.iter().map(target).collect(), order.work.clone());
        self.send(
            id,
            Frame::Request(Request { id: number, attempt: order.attempt, path, targets, work }),
        );
    }

    pub(crate) fn on_done(
        &mut self,
        id: LinkId,
        number: u64,
        place: u8,
        (relays, queued): (u8, Queued),
        proof: Proof,
        reading: Option<Box<Reading>>,
    ) {
        let now = self.now.instant;
        let Some(link) = self.links.open.get_mut(&id) else { return };
        let Some(ask) = link.asks.get_mut(number) else { return };
        let Some(&leg) = ask.legs.get(usize::from(place)) else { return };
        if ask.close(1 << place) == 0 {
            return; // A proof is paid once.
        }
        if let Some(kind) = ask.direct() {
            link.backoff.on_answer(now, kind, Ok(()));
        }
        let (owner, asked, tariff, lane) = (ask.owner, ask.sent, ask.tariff, ask.kind.lane);
        let first_hand =
            matches!(owner, Owner::Errand { .. }) && leg.keeper == ShortId::from(&link.peer);
        let valid = proof.lock() == leg.lock
            && reading.is_some() == tariff.is_read()
            && reading.as_ref().is_none_or(|it| it.is_payable(leg.lock, leg.keeper, first_hand));
        let first = !ask.proven;
        ask.proven |= valid;
        if ask.open == 0 {
            link.asked -= tariff.weight();
            link.asks.remove(number);
        }
        if !valid {
            link.score.failed();
            self.ledger.observe(now, link.account, Evidence::Forged);
            return self.fail(owner, id, 1 << leg.slot, Refusal::Invalid);
        }
        let body = reading.as_ref().map_or(0, |it| it.body.len());
        self.ledger.owe(now, link.account, tariff.price(leg.keeper, first, body));
        if first {
            link.score.succeeded();
            link.arrears.on_proof();
            if link.member {
                self.repute.on_admitted(now, ShortId::from(&link.peer));
            }
            self.ledger.observe(now, link.account, Evidence::Served);
        }
        let queued = queued.delay().max(link.delay_in(lane));
        let relays = relays.min(MAX_RELAYS) + u8::from(leg.keeper != ShortId::from(&link.peer));
        let proven = Proven { leg, proof, reading, asked, queued, relays };
        self.outcomes.push_back(Outcome { owner, via: id, result: Ok(proven) });
    }

    pub(crate) fn on_refused(&mut self, id: LinkId, number: u64, places: u8, reason: Refusal) {
        let Some(link) = self.links.open.get_mut(&id) else { return };
        let Some(ask) = link.asks.get_mut(number) else { return };
        let (owner, slots) = (ask.owner, ask.close(places));
        let saving = self.ledger.is_saving(link.account);
        let reason = link.arrears.on_refused(self.now.instant, reason, saving);
        if ask.open == 0 {
            if let Some(kind) = ask.direct() {
                link.backoff.on_answer(self.now.instant, kind, Err(reason));
            }
            // A keeper's own trouble says nothing of it as a relay. A relay's excuse may be false.
            if !ask.proven && (ask.tariff.relays() > 0 || !blames_keeper(reason)) {
                link.score.failed();
            }
            link.asked -= ask.tariff.weight();
            link.asks.remove(number);
        }
        if self.hear_refusal(id, reason)
            && let Owner::Errand { number, view } = owner
            && let Some(errand) = self.errands.get_mut(number).filter(|it| it.view == view)
        {
            errand.bar(slots, reason);
        }
        self.fail(owner, id, slots, reason);
    }

    /// Gives up on an ask whose link is gone or has taken too long.
    pub(crate) fn abandon(&mut self, id: LinkId, mut ask: Ask) {
        let slots = ask.close(u8::MAX);
        self.fail(ask.owner, id, slots, Refusal::Unreachable);
    }

    pub(crate) fn expire_asks(&mut self, id: LinkId) {
        let now = self.now.instant;
        while let Some(link) = self.links.open.get_mut(&id)
            && let Some(ask) = link.asks.pop_if(|ask| now - ask.sent > ASK_LIFE)
        {
            link.score.failed();
            link.asked -= ask.tariff.weight();
            self.abandon(id, ask);
        }
    }
}
