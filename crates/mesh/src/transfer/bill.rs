//! A neighbour's request: admitted against its limits, answered once, and charged by proof.
//!
//! It never pays for more proofs than it said it needs. A relay that gets more bears their cost.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Refusal, Stamp, codec};
use ledger::{AccountId, Lane, Ledger, Payer, Standing};

use super::credit::grant;
use super::express::return_address;
use super::job::{Asker, Job};
use super::limits::is_within_limits;
use super::origins::Serial;
use super::tab::{Tab, Write, is_catching_up};
use super::tariff::Tariff;
use super::{Action, Leg, Legs, Net, Order, Proven, Transfer, Ways, Wrote, slots_of};
use crate::link::Link;
use crate::machine::LinkId;
use crate::wire::frame::{Frame, MAX_FRAME, Queued, Request, ReturnAddress, ShortId, Target, Work};

/// What an admitted request that proves nothing counts against the asker's limit.
const FAILED_ATTEMPT: u64 = 1;
const MAX_JOBS: usize = 1 << 20;
/// It leaves room for all that a relay adds, which is mostly the longest credential.
const MAX_WORK: usize = MAX_FRAME - (16 << 10);

/// The asker's side of a job.
pub struct Bill {
    pub link: LinkId,
    /// Links can close together, and the first one's failures then end jobs of the rest.
    account: AccountId,
    /// The asker's name for the job.
    id: u64,
    pub lane: Lane,
    tariff: Tariff,
    tab: Tab,
    /// Of a request that another member has made of this store, if a relay has brought it.
    serial: Option<Serial>,
    /// What is left of its reservation.
    pub reserved: u64,
    /// It is a member's token of service, which one queue on its way onward must let through as well.
    pub is_token: bool,
    pub return_address: Option<Box<ReturnAddress>>,
    /// The proofs that it has asked for, and has been sent.
    need: u8,
    paid: u8,
    /// Answers wait here until the job is over, so that they leave in one packet.
    pub proofs: Vec<Proven>,
    refusals: ArrayVec<(Refusal, u8), GROUP>,
}

/// A leg of a neighbour's request that our own store has been given. It outlives its job.
pub struct Chore {
    serial: Option<Serial>,
    write: Option<Write>,
}

impl Bill {
    /// Whether its work may be sent to one more neighbour.
    pub fn may_pass(&self, net: &mut Net) -> Result<(), Refusal> {
        self.tab.check_passing(net.now, net.ledger, self.account)
    }

    /// Its `work` has been sent to one more neighbour.
    pub fn on_passed(&mut self, net: &mut Net, work: &Work) {
        self.is_token = false;
        self.tab.on_passed(net.now, net.ledger, self.account, work);
    }

    pub fn refuse(&mut self, slots: u8, reason: Refusal) {
        match self.refusals.iter_mut().find(|it| it.0 == reason) {
            Some((_, all)) => *all |= slots,
            None => self.refusals.push((reason, slots)),
        }
    }
}

impl Transfer {
    pub fn handle_request(&mut self, net: &mut Net, from: LinkId, mut request: Request) {
        let Some(link) = net.links.get(from) else { return };
        let neighbour = net.ledger.lineage(link.account);
        let first_hand = request.work.origin() == link.peer;
        let origin = match first_hand {
            true => Some(neighbour),
            false => self.origins.identify(from, &mut request, net.directory),
        };
        let return_address = return_address(link, &request);
        let Request { id, attempt, path, need, targets, work, .. } = request;
        let me = ShortId::from(&self.id);
        let leg = |(slot, target): (u8, Target)| Leg {
            slot,
            keeper: target.keeper.unwrap_or(me),
            lock: target.lock,
        };
        let legs: Legs = (0..).zip(targets).map(leg).collect();
        // Only a probe names its own sender as a keeper, and then the way back is the right one.
        let back = legs.iter().any(|leg| leg.keeper == ShortId::from(&link.peer));
        let ways = Ways {
            lane: self.heat.note_all(&work),
            yields: path.yields(),
            relays: path.allowed().saturating_sub(1),
            avoid: (!back).then_some(from).into_iter().collect(),
            detour: false,
            through: None,
        };
        let (lane, tariff) = (path.lane(), Tariff::new(&work, path.paid()));
        let others = legs.iter().filter(|leg| leg.keeper != me).count();
        let payer = origin.map_or(Payer::Through(neighbour), Payer::Operator);
        let kept = others < legs.len();
        // Work that names no member gets only the smaller allowance.
        let is_members = origin.is_some_and(|it| it != Payer::STRANGERS);
        let charged = (&work, is_members && is_catching_up(&work, self.wall));
        let tab =
            Tab::new((payer, neighbour), first_hand, charged, (kept, others.min(need.into())));
        let serial = origin.filter(|_| kept && !first_hand);
        let serial = serial.map(|_| Serial::new(&work.origin(), attempt));
        let (proofs, refusals) = Default::default();
        let mut bill = Bill {
            link: from,
            account: link.account,
            id,
            lane,
            tariff,
            tab,
            serial,
            reserved: 0,
            is_token: false,
            return_address,
            need,
            paid: 0,
            proofs,
            refusals,
        };
        let mut order = Order { attempt, work, legs, need, ways };
        if let Err(reason) = self.admit(net, link, &mut bill, &order) {
            self.peer(from).arrears.on_turned_down(reason);
            return self.send(from, Frame::Refused { id, slots: slots_of(&order.legs), reason });
        }
        if path.paid() > 0 {
            self.askers.on_request(net.now, from.0);
        }
        // The next node sees only our standing. So the work of lower classes, and a flood that is not
        // a creditor's, keeps out of the way of the rest.
        order.ways.yields |= match net.ledger.standing(link.account) {
            Standing::InCredit => false,
            Standing::Contributor => self.askers.is_busy(net.now, from.0),
            _ => true,
        };
        if order.ways.yields && self.meets_a_queue(net, &order) {
            order.ways.lane = Lane::Hot;
        }
        self.peer(from).reserved += bill.reserved;
        net.counters.requests_relayed += u64::from(path.paid() > 0);
        self.start(net, Asker::Neighbour(bill), order);
    }

    /// Whether a link that it may take has a standing queue, at either end.
    fn meets_a_queue(&self, net: &Net, Order { work, legs, ways, .. }: &Order) -> bool {
        let has_queue = |id: LinkId| {
            !self.longest_delay(id).is_zero()
                || self.peers.get(&id).is_some_and(|it| it.credit.is_pressed(work.is_read()))
        };
        let to_a_relay = || {
            let queued = |id, _: &Link| (has_queue(id) && !ways.avoid.contains(&id)).then_some(0.0);
            net.links.next_hop(work.topic().prefix(), ways.relays, queued).is_some()
        };
        legs.iter().filter_map(|leg| net.links.to(leg.keeper)).any(|it| has_queue(it.0))
            || !net.links.is_beside(work.topic().prefix()) && to_a_relay()
    }

    /// Reserves the most that the order can cost.
    fn admit(
        &mut self,
        net: &mut Net,
        link: &Link,
        bill: &mut Bill,
        order: &Order,
    ) -> Result<(), Refusal> {
        let Order { work, legs, need, ways, .. } = order;
        let for_us = legs.iter().all(|leg| leg.keeper == ShortId::from(&self.id));
        let busy = if for_us { Refusal::Overloaded } else { Refusal::RelayBusy };
        if !(1..=legs.len()).contains(&usize::from(*need))
            || (bill.tariff.relays() == 0 && !for_us)
            || codec::encoded_len(work) > MAX_WORK
            || matches!(work, Work::Read(read) if !is_within_limits(read))
        {
            return Err(Refusal::Invalid);
        }
        // It has yet to hear that it is no longer our neighbour. Or its read has gone in a circle,
        // and a keeper would answer us unsigned, which no hop can pay for.
        let circled = matches!(work, Work::Read(read) if read.origin == self.id) && !for_us;
        if !link.is_neighbour() || circled {
            return Err(Refusal::Unreachable);
        }
        // Keepers would charge us for work whose operator we cannot name.
        let nameless = matches!(bill.tab.payer, Payer::Through(_)) && !for_us;
        if nameless || self.jobs.len() >= MAX_JOBS {
            return Err(busy);
        }
        let mut own = legs.iter().filter(|leg| leg.keeper == ShortId::from(&self.id));
        if let Some(serial) = bill.serial
            && !own.all(|leg| self.origins.replays.admit(net.now, serial, leg.lock))
        {
            return Err(Refusal::Invalid);
        }
        let ceiling = bill.tariff.ceiling(legs.iter().map(|leg| leg.keeper), *need);
        let peer = self.peers.entry(bill.link).or_default();
        if peer.returns_probe && work.origin() == self.id && for_us {
            peer.returns_probe = false;
            net.ledger.admit_own(link.account, ceiling);
        } else {
            bill.tab.check(net.now, net.ledger, link.account, &self.writes)?;
            // Hot work is shed early only if it came among the ordinary, where it holds up others.
            let haste = if bill.lane == Lane::Hot { Lane::Ordinary } else { ways.lane };
            let borne = net.ledger.bears(net.now, Some(link.account), haste, peer.delay(bill.lane));
            borne.map_err(|reason| reason.shed_as(busy))?;
            bill.is_token = peer.delay(bill.lane) > net.ledger.patience(link.account);
            let admitted = net.ledger.admit(net.now, link.account, ceiling);
            admitted.map_err(|reason| reason.shed_as(Refusal::Unsettled))?;
        }
        bill.reserved = ceiling.total();
        Ok(())
    }

    /// Our own store is about to get `leg` of a job. A `late` one has waited since its admission.
    pub(super) fn begin_chore(
        &mut self,
        net: &mut Net,
        number: u64,
        leg: Leg,
        late: bool,
    ) -> Result<(), Refusal> {
        let job = &self.jobs[&number];
        let Some(bill) = job.bill() else { return Ok(()) };
        if late {
            bill.tab.check_disk(net.now, net.ledger, &self.writes)?;
        }
        let chore = Chore { serial: bill.serial, write: bill.tab.write() };
        chore.write.iter().for_each(|write| self.writes.begin(write));
        self.chores.insert((number, leg.slot), chore);
        Ok(())
    }

    /// The store has refused it, or has `proven` it.
    pub(super) fn end_chore(&mut self, key: (u64, u8), proven: Option<Leg>) {
        let Some(Chore { serial, write }) = self.chores.swap_remove(&key) else { return };
        write.iter().for_each(|write| self.writes.end(write));
        let Some(leg) = proven else { return };
        serial.inspect(|&it| self.origins.replays.on_opened(it, leg.lock));
    }

    /// Charges for what a record has added to our disk, which for a retry is little or nothing.
    pub fn handle_wrote(&mut self, net: &mut Net, wrote: Wrote) {
        let Some(chore) = self.chores.get(&(wrote.owner.job, wrote.slot)) else {
            return net.ledger.allowances_mut().on_own_write(net.now, wrote.disk().unwrap_or(0));
        };
        let Some(write) = &chore.write else { return };
        let outgrown = self.writes.charge(net.now, net.ledger, write, wrote);
        self.actions.extend(outgrown.map(|(topic, size)| Action::Outgrown { topic, size }));
    }

    /// The record that `arrived` then was handed to only so many keepers, so they charge for all three `copies`.
    pub fn handle_underpaid(
        &self,
        now: Instant,
        ledger: &mut Ledger,
        arrived: Stamp,
        copies: usize,
    ) {
        self.writes.charge_for_repair(now, ledger, arrived, copies);
    }

    /// The slots of a neighbour's job that name no store. Paying one would buy a copy that nobody keeps.
    pub(super) fn unlisted(&self, net: &Net, job: &Job) -> u8 {
        let Some(asker) = net.links.get(job.link()).filter(|_| !net.directory.is_empty()) else {
            return 0;
        };
        let Order { work, legs, .. } = &job.order;
        // A probe names its own sender, which we may not know for a store yet.
        let prober = (work.origin() == asker.peer).then_some(&asker.peer);
        let group = &net.directory.group(work.topic().prefix()).keepers;
        let is_store = |keeper: ShortId| {
            group.iter().chain([&self.id]).chain(prober).any(|id| ShortId::from(id) == keeper)
                || net
                    .links
                    .to(keeper)
                    .is_some_and(|it| net.directory.live_store(&it.1.peer).is_some())
        };
        slots_of(&legs.iter().copied().filter(|leg| !is_store(leg.keeper)).collect::<Legs>())
    }

    /// The asker's link has ended, and with it what was reserved there.
    pub(super) fn drop_jobs(&mut self, net: &mut Net, link: LinkId) {
        for (_, job) in self.jobs.extract_if(.., |_, job| job.link() == link) {
            job.bill().inspect(|bill| bill.tab.close(net.now, net.ledger, bill.account, false));
        }
    }

    /// The longest that a neighbour's work has waited here, apart from its store.
    pub(super) fn queue_of(&self, bill: &Bill) -> Duration {
        self.delay(bill.link, bill.lane).max(self.pace.hidden_queue())
    }

    /// Sends a neighbour the answers that its job holds.
    pub(super) fn send_answers(&mut self, net: &mut Net, number: u64) {
        let queue = self.jobs[&number].bill().map(|bill| self.queue_of(bill)).unwrap_or_default();
        let Job { asker: Asker::Neighbour(bill), .. } = &mut self.jobs[&number] else {
            return;
        };
        let (link, id, peer) = (bill.link, bill.id, &mut self.peers[&bill.link]);
        let account = bill.account;
        let delay = peer.delay(bill.lane);
        for Proven { leg, proof, reading, queued, hops, .. } in bill.proofs.drain(..) {
            let body = reading.as_ref().map_or(0, |it| it.body.len());
            let price = bill.tariff.price(leg.keeper, bill.paid == 0, body);
            let is_page = reading.is_some();
            if !is_page {
                net.ledger.earn(net.now, account, price);
            }
            bill.tab.on_proof(net.now, net.ledger, hops == 0, body);
            bill.paid += 1;
            bill.reserved -= price.total();
            peer.reserved -= price.total();
            let queued = Queued::new(queued.max(queue), bill.lane);
            let grant = grant(delay, || net.ledger.patience(account));
            let (slot, has_express) = (leg.slot, bill.return_address.is_some());
            let frame =
                Frame::Done { id, slot, relays: hops, queued, grant, proof, reading, has_express };
            self.actions.push_back(match is_page {
                true => Action::SendPage { link, frame, fare: price },
                false => Action::Send { link, frame },
            });
        }
        for (reason, slots) in bill.refusals.drain(..).filter(|_| bill.paid < bill.need) {
            self.actions
                .push_back(Action::Send { link, frame: Frame::Refused { id, slots, reason } });
        }
    }

    pub(super) fn close_bill(&mut self, net: &mut Net, bill: Bill) {
        let peer = &mut self.peers[&bill.link];
        peer.reserved -= bill.reserved;
        peer.arrears.on_answered(net.now, bill.paid > 0);
        let account = bill.account;
        bill.tab.close(net.now, net.ledger, account, bill.paid > 0);
        if bill.reserved > 0 {
            let wasted = if bill.paid > 0 { 0 } else { FAILED_ATTEMPT };
            net.ledger.release(net.now, account, bill.reserved, wasted);
        }
    }
}
