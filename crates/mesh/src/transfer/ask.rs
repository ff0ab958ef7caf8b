//! One request to one neighbour: sending it, and checking and paying for its proofs.

use std::time::Duration;

use base::{Instant, Party, Refusal};
use ledger::{Evidence, Lane};

use super::credit::{Kind, grant_of};
use super::job::{Asker, Job};
use super::tab::wire_bytes;
use super::tariff::Tariff;
use super::{
    Action, Failed, Leg, Legs, Net, Outcome, Proven, Timer, Transfer, Word, blames_keeper,
};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Grant, MAX_FRAME, MAX_RELAYS, Path, Queued, Reading, Request};
use crate::wire::frame::{ShortId, Target};
use crate::wire::proof::Proof;

/// How long a proof can still earn. An honest neighbour has answered or refused long before.
const ASK_LIFE: Duration = Duration::from_secs(15);
/// A longer answer might not fit the frame that passes it on.
const MAX_BODY: usize = MAX_FRAME - 1024;
/// Streams are dear to move, so they leave a stalled link only after this long, and so many times its slowness.
pub const DEAD: Duration = Duration::from_millis(400);
const DEAD_TRIPS: u32 = 8;

/// A request that a neighbour has yet to answer in full.
pub struct Ask {
    pub link: LinkId,
    pub job: u64,
    pub own: bool,
    pub legs: Legs,
    /// The places in `legs` that are still unanswered.
    open: u8,
    /// The proofs that we will pay for, and have paid for.
    need: u8,
    paid: u8,
    pub tariff: Tariff,
    pub kind: Kind,
    pub sent: Instant,
}

impl Ask {
    pub fn weight(&self) -> usize {
        self.tariff.weight()
    }

    /// The job's slots for those of `places` that are open.
    fn slots(&self, places: u8) -> u8 {
        let legs = self.legs.iter().zip(0..).filter(|(_, at)| (self.open & places) >> at & 1 == 1);
        legs.fold(0, |slots, (leg, _)| slots | 1 << leg.slot)
    }

    fn is_direct(&self) -> bool {
        self.tariff.relays() == 0
    }
}

impl Transfer {
    /// Asks a neighbour for `need` of a job's `legs`, across so many relays.
    pub(super) fn ask(
        &mut self,
        net: &mut Net,
        job: u64,
        (id, relays): (LinkId, u8),
        legs: &[Leg],
        need: u8,
    ) -> Result<(), Refusal> {
        let (from, kind) = (self.jobs[&job].link(), self.jobs[&job].kind());
        self.jobs[&job].bill().map_or(Ok(()), |bill| bill.may_pass(net))?;
        let link = net.links.get(id).ok_or(Refusal::Unreachable)?;
        // Our own queue for that link.
        let busy = if from == LOCAL { kind.backlogged() } else { Refusal::RelayBusy };
        let asker = net.links.get(from).map(|link| link.account);
        let is_token = self.jobs[&job].bill().is_some_and(|it| it.is_token);
        let queue = if is_token { Duration::ZERO } else { self.delay(id, kind.lane) };
        if !net.ledger.tolerates(net.now, asker, Lane::Ordinary, queue) {
            return Err(busy);
        }
        self.blocks(id, kind).map_or(Ok(()), Err)?;
        let express = self.express_for(&self.jobs[&job], id, relays);
        let (number, peer) = (self.next_number(), self.peers.entry(id).or_default());
        // A probe that goes back the way it came is work for the neighbour, and not for us.
        if from != id {
            let allowed = peer.arrears.may_ask(net.now, || net.ledger.is_saving(link.account));
            if let Err(reason) = allowed {
                peer.failed();
                let ours = from == LOCAL && peer.arrears.is_standoff() && self.debt(net).is_some();
                return Err(if ours { Refusal::OverQuota } else { reason });
            }
        }
        let order = &self.jobs[&job].order;
        let tariff = Tariff::new(&order.work, relays);
        peer.credit.spend(kind);
        peer.asked += tariff.weight();
        let target = |leg: &Leg| Target {
            keeper: Some(leg.keeper).filter(|&it| it != ShortId::from(&link.peer)),
            lock: leg.lock,
        };
        let allowed = if relays == 0 { 0 } else { order.ways.relays };
        let mut request = Request {
            id: number,
            attempt: order.attempt,
            path: Path::new(relays, allowed).in_lane(kind.lane).yielding(order.ways.yields),
            need,
            targets: legs.iter().map(target).collect(),
            work: order.work.clone(),
            credential: None,
            express,
        };
        self.origins.introduce(net.now, (from, id), &mut request);
        // Others can cause probes at will.
        if from == LOCAL && order.ways.through.is_none() {
            net.ledger.allowances_mut().spend(net.now, wire_bytes(&order.work));
        }
        let (own, open, legs) =
            (from == LOCAL, (1 << legs.len()) - 1, legs.iter().copied().collect());
        let ask =
            Ask { link: id, job, own, legs, open, need, paid: 0, tariff, kind, sent: net.now };
        self.asks.insert(number, ask);
        if let Job { asker: Asker::Neighbour(bill), order, .. } = &mut self.jobs[&job] {
            bill.on_passed(net, &order.work);
        }
        self.send(id, Frame::Request(request));
        Ok(())
    }

    pub fn handle_done(
        &mut self,
        net: &mut Net,
        id: LinkId,
        (number, place): (u64, u8),
        (relays, queued, grant): (u8, Queued, Grant),
        proof: Proof,
        reading: Option<Box<Reading>>,
    ) {
        let (now, Some(link)) = (net.now, net.links.get(id)) else { return };
        let Some(ask) = self.asks.get(&number).filter(|ask| ask.link == id) else { return };
        let queued = self.queue_behind(ask, queued);
        let ask = &mut self.asks[&number];
        // A proof is paid once.
        let leg = ask.legs.get(usize::from(place)).filter(|_| ask.open >> place & 1 == 1);
        let Some(&leg) = leg else { return };
        let (peer, from_keeper) = (&mut self.peers[&id], leg.keeper == ShortId::from(&link.peer));
        let payable = |it: &Reading| {
            it.body.len() <= MAX_BODY && it.is_payable(leg.lock, leg.keeper, ask.own && from_keeper)
        };
        if proof.lock() != leg.lock
            || reading.is_some() != ask.kind.is_read
            || !reading.as_deref().is_none_or(payable)
        {
            net.ledger.observe(now, link.account, Evidence::Forged);
            return self.close_places(net, number, u8::MAX, Refusal::Invalid, Word::Doubtful);
        }
        let body = reading.as_ref().map_or(0, |it| it.body.len());
        net.ledger.owe(now, link.account, ask.tariff.price(leg.keeper, ask.paid == 0, body));
        if ask.paid == 0 {
            peer.succeeded();
            peer.arrears.on_proof();
            peer.credit.on_grant(now, ask.kind, grant, None, ask.is_direct());
            self.pace.record(ask.kind.is_read, now - ask.sent, ask.tariff.relays());
            if link.member {
                self.repute.on_admitted(now, ShortId::from(&link.peer));
            }
            net.ledger.observe(now, link.account, Evidence::Served);
        }
        (ask.open, ask.paid) = (ask.open & !(1 << place), ask.paid + 1);
        let hops = relays.min(MAX_RELAYS) + 1;
        let (job, proven) =
            (ask.job, Proven { leg, proof, reading, asked: ask.sent, queued, hops });
        let unused = (ask.paid == ask.need || ask.open == 0).then(|| ask.slots(u8::MAX));
        if unused.is_some() {
            peer.asked -= ask.weight();
            self.asks.swap_remove(&number);
        }
        self.on_proven(net, job, proven);
        if let Some(slots @ 1..) = unused {
            self.on_unused(net, job, slots);
        }
    }

    /// The longest queue that an answer has met, which says that it was so long `queued`.
    pub(super) fn queue_behind(&self, ask: &Ask, queued: Queued) -> Duration {
        queued.delay().max(self.delay(ask.link, ask.kind.lane)).max(self.pace.hidden_queue())
    }

    pub fn handle_refused(
        &mut self,
        net: &mut Net,
        id: LinkId,
        (number, places): (u64, u8),
        reason: Refusal,
    ) {
        let reason = reason.as_heard();
        let Some(link) = net.links.get(id) else { return };
        let Some(ask) = self.asks.get(&number).filter(|ask| ask.link == id) else { return };
        let is_hold = matches!(reason, Refusal::NotSigning | Refusal::NotServing);
        let may_pass = is_hold && self.debt(net).is_none();
        let (peer, direct) = (&mut self.peers[&id], ask.is_direct());
        // On a long link it may be waiting for work that is on its way.
        let is_serving = peer.reserved > 0 || peer.arrears.has_served_since(ask.sent);
        let passes = reason == Refusal::NotServing && is_serving
            || may_pass && peer.arrears.is_in_grace(net.now, ask.sent);
        let reason = if passes { Refusal::Unsettled } else { reason };
        let saving = net.ledger.is_saving(link.account);
        let reason = peer.arrears.on_refused((net.now, ask.sent), reason, saving);
        if ask.paid == 0 && ask.open & !places == 0 {
            // Only what it refuses outright is for its own queue.
            let own = direct
                || reason == Refusal::RelayBusy && ask.open.count_ones() as usize == ask.legs.len();
            let grant = if own { grant_of(reason) } else { Grant::OPEN };
            peer.credit.on_grant(net.now, ask.kind, grant, Some(reason), direct);
        }
        if direct && (reason.is_unready() || reason == Refusal::DiskFailing) {
            self.doubt(net.now, ShortId::from(&link.peer), Some(reason));
        }
        let (own, believed) = (self.asks[&number].own, self.hear_refusal(net, id, reason));
        // An allowance may be the keeper's to refuse, and not the relay's.
        if believed.is_some() || own && direct && reason.is_for_allowance() {
            net.ledger.on_refused_by(net.now, link.account, reason);
        }
        let (reason, word) = match (believed, reason.party()) {
            (Some(debt), _) => (debt, if direct { Word::FirstHand } else { Word::Believed }),
            (None, Party::Asker) if reason.is_for_debt() => (Refusal::Unsettled, Word::Doubtful),
            (None, Party::Relay) => (reason, Word::Doubtful),
            _ if direct => (reason, Word::FirstHand),
            (None, Party::Asker) => (reason, Word::Doubtful),
            _ if link.member && net.ledger.trusted(link.account) => (reason, Word::Hearsay),
            _ => (reason, Word::Doubtful),
        };
        self.close_places(net, number, places, reason, word);
    }

    /// The peer has fallen silent, so that its work need not wait for its timers, or is heard again.
    pub fn handle_overdue(&mut self, net: &mut Net, id: LinkId, overdue: bool) {
        if net.links.get(id).is_none() {
            return;
        }
        self.peer(id).stalled = overdue.then_some(net.now);
        if overdue {
            let dead_at = net.now + DEAD + DEAD_TRIPS * self.slowness(net.now, id);
            self.peer(id).dead_at = dead_at;
            self.timers.set(dead_at, Timer::Stall(id));
            let asks = self.asks.values().filter(|ask| ask.link == id);
            for (job, slots) in asks.map(|ask| (ask.job, ask.slots(u8::MAX))).collect::<Vec<_>>() {
                self.on_late(net, job, slots);
            }
        }
    }

    /// The peer is slow to take publishes. A spare can stand in for a keeper, and this node's own may be
    /// worth sending by another relay too.
    pub fn handle_lagging(&mut self, net: &mut Net, id: LinkId) {
        let held =
            self.asks.values().filter(|it| it.link == id && !it.kind.is_read && it.paid == 0);
        let held = held.map(|ask| (ask.job, ask.slots(u8::MAX), ask.is_direct()));
        for (number, slots, is_direct) in held.collect::<Vec<_>>() {
            match self.jobs.get(&number) {
                Some(job) if is_direct && job.is_hasty() => self.on_late(net, number, slots),
                Some(Job { asker: Asker::Own(ticket), over: false, .. }) if !is_direct => {
                    let lagging = Outcome::Lagging { relay: id, slots };
                    self.actions.push_back(Action::Outcome(*ticket, lagging));
                }
                _ => {}
            }
        }
    }

    /// Gives up on the asks whose link is gone, or that have taken too long.
    pub(super) fn abandon_asks(&mut self, net: &mut Net, gone: Option<LinkId>) {
        let lost = |ask: &Ask| Some(ask.link) == gone || net.now - ask.sent > ASK_LIFE;
        let lost = self
            .asks
            .iter()
            .filter(|it| lost(it.1))
            .map(|(&number, ask)| (number, ask.is_direct()));
        for (number, direct) in lost.collect::<Vec<_>>() {
            let word = if direct { Word::FirstHand } else { Word::Doubtful };
            self.close_places(net, number, u8::MAX, Refusal::Unreachable, word);
        }
    }

    fn close_places(
        &mut self,
        net: &mut Net,
        number: u64,
        places: u8,
        reason: Refusal,
        word: Word,
    ) {
        let ask = &mut self.asks[&number];
        let (job, failed) =
            (ask.job, Failed { slots: ask.slots(places), reason, word, via: ask.link });
        ask.open &= !places;
        if ask.open == 0 {
            if let Some(peer) = self.peers.get_mut(&ask.link) {
                // A keeper's own trouble says nothing of it as a relay. A relay's excuse may be false.
                let excused = ask.is_direct() && blames_keeper(reason)
                    || !ask.own && reason.is_for_allowance();
                if ask.paid == 0 && !excused {
                    peer.failed();
                }
                peer.asked -= ask.weight();
            }
            self.asks.swap_remove(&number);
        }
        self.on_failed(net, job, failed);
    }
}
