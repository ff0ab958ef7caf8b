//! One request to one neighbour: sending it, and checking and paying for its proofs.

use std::time::Duration;

use base::{Instant, Refusal};
use ledger::{Evidence, Lane};

use super::backoff::Kind;
use super::tariff::Tariff;
use super::{Failed, Leg, Legs, Net, Order, Outcome, Owner, Proven, Transfer};
use super::{blames_keeper, slots_of};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::wire::frame::{
    Attempt, Frame, MAX_RELAYS, Path, Queued, Reading, Request, ShortId, Target, Work,
};
use crate::wire::proof::Proof;

/// How long a proof can still earn. An honest neighbour has answered or refused long before.
const ASK_LIFE: Duration = Duration::from_secs(15);

/// A request that a neighbour has yet to answer in full.
pub struct Ask {
    pub link: LinkId,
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
    pub fn weight(&self) -> usize {
        self.tariff.weight()
    }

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

impl Transfer {
    pub fn ask(&mut self, net: &mut Net, id: LinkId, order: Order, legs: &[Leg], path: Path) {
        let kind = Kind { lane: path.lane(), is_read: order.work.is_read() };
        let peer = match self.clear_to_ask(net, id, order.owner, kind, path) {
            Ok(peer) => peer,
            Err(reason) => return self.fail(order.owner, id, slots_of(legs), reason),
        };
        let target = |leg: &Leg| Target {
            keeper: Some(leg.keeper).filter(|&it| it != peer),
            lock: leg.lock,
        };
        let ask = Ask {
            link: id,
            owner: order.owner,
            legs: legs.iter().copied().collect(),
            open: (1 << legs.len()) - 1,
            proven: false,
            tariff: Tariff::new(order.work, path.paid()),
            kind,
            sent: net.now,
            relayed: (path.paid() > 0).then(|| (order.attempt, path, order.work.clone())),
        };
        let (number, peer) = (self.next_number(), self.peer(id));
        peer.waiting_since.get_or_insert(net.now);
        peer.asked += ask.weight();
        self.asks.insert(number, ask);
        self.patience.on_ask();
        let (targets, work) = (legs.iter().map(target).collect(), order.work.clone());
        let mut request =
            Request { id: number, attempt: order.attempt, path, targets, work, credential: None };
        self.origins.introduce(net.now, id, &mut request);
        self.send(id, Frame::Request(request));
    }

    /// Whether `owner`'s work may go over a link. Returns the peer.
    fn clear_to_ask(
        &mut self,
        net: &mut Net,
        id: LinkId,
        owner: Owner,
        kind: Kind,
        path: Path,
    ) -> Result<ShortId, Refusal> {
        let asker = net.links.get(owner.link()).map(|link| link.account);
        net.ledger.bears(net.now, asker, Lane::Ordinary, self.delay(id, kind.lane))?;
        let link = net.links.get(id).filter(|_| !self.is_full(id)).ok_or(Refusal::Overloaded)?;
        let peer = self.peer(id);
        // A probe that goes back the way it came is work for the neighbour, and not for us.
        if owner.link() != id
            && !peer.arrears.may_ask(net.now, || net.ledger.is_saving(link.account))
        {
            peer.failed();
            return Err(Refusal::Overloaded);
        }
        if path.paid() == 0 {
            peer.backoff.ask(kind)?;
        }
        Ok(ShortId::from(&link.peer))
    }

    pub fn handle_done(
        &mut self,
        net: &mut Net,
        id: LinkId,
        (number, place): (u64, u8),
        (relays, queued): (u8, Queued),
        proof: Proof,
        reading: Option<Box<Reading>>,
    ) {
        let (now, Some(link)) = (net.now, net.links.get(id)) else { return };
        let Some(ask) = self.asks.get_mut(&number).filter(|ask| ask.link == id) else { return };
        let Some(&leg) = ask.legs.get(usize::from(place)) else { return };
        if ask.close(1 << place) == 0 {
            return; // A proof is paid once.
        }
        let peer = &mut self.peers[&id];
        if let Some(kind) = ask.direct() {
            peer.backoff.on_answer(now, kind, Ok(()));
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
            peer.asked -= tariff.weight();
            self.asks.swap_remove(&number);
        }
        if !valid {
            peer.failed();
            net.ledger.observe(now, link.account, Evidence::Forged);
            return self.fail(owner, id, 1 << leg.slot, Refusal::Invalid);
        }
        let body = reading.as_ref().map_or(0, |it| it.body.len());
        net.ledger.owe(now, link.account, tariff.price(leg.keeper, first, body));
        if first {
            peer.succeeded();
            peer.arrears.on_proof();
            if link.member {
                self.repute.on_admitted(now, ShortId::from(&link.peer));
            }
            net.ledger.observe(now, link.account, Evidence::Served);
        }
        let queued = queued.delay().max(peer.delay(lane));
        let relays = relays.min(MAX_RELAYS) + u8::from(leg.keeper != ShortId::from(&link.peer));
        let proven = Proven { leg, proof, reading, asked, queued, relays };
        self.finish(Outcome { owner, via: id, result: Ok(proven) });
    }

    pub fn handle_refused(
        &mut self,
        net: &mut Net,
        id: LinkId,
        (number, places): (u64, u8),
        reason: Refusal,
    ) {
        let Some(link) = net.links.get(id) else { return };
        let Some(ask) = self.asks.get_mut(&number).filter(|ask| ask.link == id) else { return };
        let (owner, slots, peer) = (ask.owner, ask.close(places), &mut self.peers[&id]);
        let direct = ask.direct().is_some() && reason.is_for_allowance();
        let reason = peer.arrears.on_refused(net.now, reason, net.ledger.is_saving(link.account));
        if ask.open == 0 {
            if let Some(kind) = ask.direct() {
                peer.backoff.on_answer(net.now, kind, Err(reason));
            }
            // A keeper's own trouble says nothing of it as a relay. A relay's excuse may be false.
            let its_own = ask.tariff.relays() > 0 || !blames_keeper(reason);
            if !ask.proven && its_own && (owner.link() == LOCAL || !reason.is_for_allowance()) {
                peer.failed();
            }
            peer.asked -= ask.weight();
            self.asks.swap_remove(&number);
        }
        let believed = self.hear_refusal(net, id, reason);
        // An allowance may be the keeper's to refuse, and not the relay's.
        if believed || owner.link() == LOCAL && direct {
            net.ledger.on_refused_by(net.now, link.account, reason);
        }
        if slots != 0 {
            self.finish(Outcome {
                owner,
                via: id,
                result: Err(Failed { slots, reason, believed }),
            });
        }
    }

    /// Gives up on the asks whose link is gone, or that have taken too long.
    pub(super) fn abandon_asks(&mut self, lost: impl Fn(&Ask) -> bool) {
        let lost: Vec<_> = self.asks.extract_if(.., |_, ask| lost(ask)).collect();
        for (_, mut ask) in lost {
            if let Some(peer) = self.peers.get_mut(&ask.link) {
                peer.failed();
                peer.asked -= ask.weight();
            }
            self.fail(ask.owner, ask.link, ask.close(u8::MAX), Refusal::Unreachable);
        }
    }

    pub(super) fn expire_asks(&mut self, now: Instant) {
        self.abandon_asks(|ask| now - ask.sent > ASK_LIFE);
    }
}
