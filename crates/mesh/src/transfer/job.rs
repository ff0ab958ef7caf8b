//! Getting an order's proofs from its keepers. An origin and a relay do this in the same way.
//!
//! The first keepers are asked. For each that refuses or is late, the next one is. Nothing is
//! cancelled, so a false alarm costs only one more copy. Keepers that we have no link to are left
//! to one relay, with all the spares, since it will be next to them and know first which is slow.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, Refusal};
use ledger::Standing;

use super::bill::Bill;
use super::credit::Kind;
use super::{Action, Failed, Leg, Legs, Net, Order, Outcome, Over, Owner, Proven, Ticket};
use super::{Served, Service, Timer, Transfer, Word, slots_of};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::wire::frame::{ShortId, Work};

/// A link that has been stalled for no longer has most likely lost a packet or two.
const HICCUP: Duration = Duration::from_millis(100);
/// A keeper is passed over if it is twice as slow as the next, and this much more. A copy on a spare
/// must be carried home, so a smaller gain is not worth it.
const FAR_SLOWER: Duration = Duration::from_millis(150);
/// No queue explains an answer that takes this long, and so many times its link's slowness. That is
/// evidence, as of a hung disk, so a spare is asked whatever the budget.
const STUCK: Duration = Duration::from_secs(1);
const STUCK_TRIPS: u32 = 8;
/// What is still unanswered after this long is refused.
const JOB_LIFE: Duration = Duration::from_secs(5);

/// An order that is under way. Each of its legs is idle, open or answered.
pub struct Job {
    pub order: Order,
    pub asker: Asker,
    idle: u8,
    open: u8,
    /// The open legs that are no longer counted on.
    late: u8,
    /// The proofs that it still needs.
    lacking: u8,
    /// Its relay, and the relays on that path.
    relay: Option<(LinkId, u8)>,
    sent: bool,
    /// Its asker has been told that no more is expected in time.
    pub over: bool,
    /// The budget has had no spare for it.
    is_patient: bool,
    since: Instant,
    /// When its timer was last started.
    timed: Instant,
    pub wake: Instant,
}

#[expect(clippy::large_enum_variant, reason = "most jobs are neighbours'")]
pub enum Asker {
    Own(Ticket),
    Neighbour(Bill),
}

impl Job {
    /// The link that it came by.
    pub fn link(&self) -> LinkId {
        self.bill().map_or(LOCAL, |bill| bill.link)
    }

    pub fn bill(&self) -> Option<&Bill> {
        if let Asker::Neighbour(bill) = &self.asker { Some(bill) } else { None }
    }

    pub fn kind(&self) -> Kind {
        Kind { lane: self.order.ways.lane, is_read: self.order.work.is_read() }
    }

    /// The link that each of these `slots` was asked over.
    fn links_of(&self, net: &Net, slots: u8) -> impl Iterator<Item = LinkId> {
        let legs = self.order.legs.iter().filter(move |leg| slots >> leg.slot & 1 == 1);
        legs.filter_map(|leg| self.relay.map(|it| it.0).or(net.links.to(leg.keeper).map(|it| it.0)))
    }

    /// Whether it waits only the usual time, however slow its keepers are known to be. That is while
    /// a spare can do as well, which for a read's sender none can.
    pub fn is_hasty(&self) -> bool {
        self.idle != 0 && self.relay.is_none() && !self.order.work.is_read() && !self.is_patient
    }

    /// How many more keepers it should ask now.
    fn short(&self) -> usize {
        usize::from(self.lacking).saturating_sub((self.open & !self.late).count_ones() as usize)
    }
}

impl Transfer {
    /// Starts this node's own work. Answered by [`Action::Outcome`]s.
    pub fn order(&mut self, net: &mut Net, ticket: Ticket, order: Order) {
        self.start(net, Asker::Own(ticket), order);
    }

    pub(super) fn start(&mut self, net: &mut Net, asker: Asker, order: Order) {
        let (number, idle, lacking) = (self.next_number(), slots_of(&order.legs), order.need);
        let (open, late, relay, sent, over, is_patient) = Default::default();
        let (since, wake) = (net.now, Instant::MAX);
        let job = Job {
            order,
            asker,
            idle,
            open,
            late,
            lacking,
            relay,
            sent,
            over,
            is_patient,
            since,
            timed: since,
            wake,
        };
        let slots = self.unlisted(net, &job);
        self.jobs.insert(number, job);
        // Our directory may be what is behind, so another way may do.
        self.close_legs(
            number,
            Failed { slots, reason: Refusal::RelayBusy, word: Word::Doubtful, via: LOCAL },
        );
        self.advance(net, number);
    }

    /// Takes what this node's own store has made of an [`Action::Serve`].
    pub fn handle_served(&mut self, net: &mut Net, served: Served) {
        self.reads.on_served(served.owner.job, served.slot);
        self.on_served(net, served);
        self.actions.extend(self.reads.pop().map(Action::Serve));
    }

    /// Refuses the reads that have waited too long for our store.
    pub(super) fn expire_reads(&mut self, net: &mut Net) {
        for Service { owner, leg, .. } in self.reads.expire(net.now) {
            self.on_served(net, Served { owner, slot: leg.slot, result: Err(Refusal::Overloaded) });
        }
    }

    fn on_served(&mut self, net: &mut Net, Served { owner, slot, result }: Served) {
        self.end_chore((owner.job, slot), result.as_ref().ok().map(|proven| proven.leg));
        match result {
            Ok(proven) => {
                self.send_express(owner.job, &proven);
                self.on_proven(net, owner.job, proven)
            }
            Err(reason) => {
                let failed = Failed { slots: 1 << slot, reason, word: Word::FirstHand, via: LOCAL };
                self.on_failed(net, owner.job, failed)
            }
        }
    }

    pub(super) fn on_proven(&mut self, net: &mut Net, number: u64, proven: Proven) {
        self.doubted.swap_remove(&proven.leg.keeper);
        let slot = 1 << proven.leg.slot;
        let Some(job) = self.jobs.get_mut(&number).filter(|job| job.open & slot != 0) else {
            return;
        };
        (job.open, job.lacking) = (job.open & !slot, job.lacking - 1);
        if job.lacking == 0 && job.wake != Instant::MAX {
            self.budget.earn(net.now, super::hedge::worth(proven.queued));
        }
        match &mut job.asker {
            Asker::Own(ticket) => {
                self.actions.push_back(Action::Outcome(*ticket, Outcome::Proven(proven)))
            }
            Asker::Neighbour(bill) => bill.proofs.push(proven),
        }
        self.advance(net, number);
    }

    pub(super) fn on_failed(&mut self, net: &mut Net, number: u64, failed: Failed) {
        if self.jobs.contains_key(&number) {
            self.refuse(net, number, failed);
            self.advance(net, number);
        }
    }

    /// A relay has brought its proofs without these spares. They are idle again, for a job that our
    /// own store may yet fail.
    pub(super) fn on_unused(&mut self, net: &mut Net, number: u64, slots: u8) {
        if let Some(job) = self.jobs.get_mut(&number) {
            let slots = slots & job.open;
            (job.idle, job.open, job.late) =
                (job.idle | slots, job.open & !slots, job.late & !slots);
            self.advance(net, number);
        }
    }

    /// The job's timer has run out, or the link that these `slots` wait on has stalled.
    pub(super) fn on_late(&mut self, net: &mut Net, number: u64, slots: u8) {
        let Some(job) = self.jobs.get(&number) else { return };
        let late = slots & job.open & !job.late;
        if late == 0 {
            return;
        }
        if job.idle != 0 {
            let fault = job.links_of(net, late).next().unwrap_or(LOCAL);
            let queues = self.slowness(net.now, fault).max(self.hidden_queue());
            let is_stuck = net.now - job.since >= STUCK + STUCK_TRIPS * queues;
            if !self.may_retry(net, fault) && !is_stuck {
                if self.jobs[&number].is_hasty() {
                    self.jobs[&number].is_patient = true;
                    return self.set_timer(net, self.jobs[&number].timed, number);
                }
                self.send_answers(net, number);
                return self.set_timer(net, net.now, number);
            }
            net.counters.hedges += 1;
        }
        let job = &mut self.jobs[&number];
        job.late |= late;
        let legs = job.order.legs.clone();
        match job.relay {
            Some((relay, _)) => self.note_failure(net.links, relay),
            None => {
                let slow = legs.iter().filter(|leg| late >> leg.slot & 1 == 1);
                slow.for_each(|leg| self.doubt(net.now, leg.keeper, None));
            }
        }
        self.advance(net, number);
    }

    pub(super) fn expire_jobs(&mut self, net: &mut Net) {
        let old = self.jobs.iter().filter(|(_, job)| net.now - job.since > JOB_LIFE);
        for number in old.map(|(&number, _)| number).collect::<Vec<_>>() {
            let (reason, word) = (Refusal::Unreachable, Word::Doubtful);
            self.on_failed(net, number, Failed { slots: u8::MAX, reason, word, via: LOCAL });
        }
    }

    /// Asks as many more keepers as the job is short of, and tells its asker once it is over.
    fn advance(&mut self, net: &mut Net, number: u64) {
        let mut asked = false;
        while let job = &self.jobs[&number]
            && job.short() > 0
            && job.idle != 0
        {
            self.ask_more(net, number);
            asked = true;
        }
        let stalled = self.waits_on_a_stall(net, number);
        let job = &mut self.jobs[&number];
        debug_assert!(job.idle & job.open == 0);
        if job.lacking > 0 && job.open & !job.late != 0 {
            // A keeper has nobody to turn to.
            if asked && (job.link() == LOCAL || job.order.legs.len() > 1 || job.sent) {
                self.set_timer(net, net.now, number);
            }
            return;
        }
        let (first, done) =
            (!std::mem::replace(&mut job.over, true), job.lacking == 0 || job.open == 0);
        job.wake = Instant::MAX;
        if let (Asker::Own(ticket), true) = (&job.asker, first) {
            let late = if done { 0 } else { job.open };
            let over = Over { late, stalled, relay: job.relay.map(|it| it.0), sent: job.sent };
            self.actions.push_back(Action::Outcome(*ticket, Outcome::Over(over)));
        } else if let (Asker::Own(ticket), true) = (&job.asker, done && job.open != 0) {
            self.actions.push_back(Action::Outcome(*ticket, Outcome::Dropped(job.open)));
        }
        self.send_answers(net, number);
        if done
            && let Some(Job { asker: Asker::Neighbour(bill), .. }) = self.jobs.swap_remove(&number)
        {
            self.close_bill(net, bill);
        }
    }

    fn waits_on_a_stall(&self, net: &Net, number: u64) -> bool {
        let job = &self.jobs[&number];
        job.links_of(net, job.open & job.late).any(|link| self.is_stalled(link))
    }

    /// Opens or refuses at least one idle leg.
    fn ask_more(&mut self, net: &mut Net, number: u64) {
        let (job, me) = (&self.jobs[&number], ShortId::from(&self.id));
        let (short, kind, ways) = (job.short(), job.kind(), job.order.ways.clone());
        let link_to = |leg: &Leg| {
            net.links.ready_to(leg.keeper).map(|it| it.0).filter(|id| !ways.avoid.contains(id))
        };
        let blocked = |leg: &Leg| self.blocks(link_to(leg)?, kind);
        let mut idle: Legs =
            job.order.legs.iter().copied().filter(|it| job.idle >> it.slot & 1 == 1).collect();
        if idle.len() > short && ways.through.is_none() {
            // A relay knows its links better than the origin does.
            let pardoned = if kind.is_read { 0 } else { self.pardoned(net, &idle[..short]) };
            let slowest = self.far_slowest(net, &idle, short, &job.order.work);
            idle.sort_by_key(|leg| {
                let doubted = self.doubts(net.links, net.ledger, leg.keeper);
                let is_slow = Some(leg.slot) == slowest;
                let is_swamped = link_to(leg).is_some_and(|it| self.is_swamped(net.now, it));
                let shunned = doubted && pardoned >> leg.slot & 1 == 0;
                (blocked(leg).is_some(), shunned, is_swamped, is_slow)
            });
        }
        let chosen = &idle[..short.min(idle.len())];
        let far = chosen.iter().any(|leg| leg.keeper != me && link_to(leg).is_none());
        let blocked: ArrayVec<_, GROUP> = idle.iter().map(blocked).collect();
        // A dead link lasts for seconds, in which a neighbour's probes would all fail.
        let is_severed = || {
            chosen.iter().all(|leg| link_to(leg).is_some_and(|it| self.is_stalled(it)))
                && self.reaches_no_keeper(net, job)
        };

        let relay = if job.relay.is_none() && (far || is_severed()) {
            self.relay_for(net, number, chosen, &ways)
        } else {
            None
        };
        if let Some(relay) = ways.through.map(|link| (link, 1)).or(relay) {
            let own = chosen.iter().find(|leg| leg.keeper == me && ways.through.is_none());
            let legs: Legs = idle
                .iter()
                .copied()
                .filter(|leg| own.is_none_or(|it| it.slot != leg.slot))
                .collect();
            let need = chosen.len() - usize::from(own.is_some());
            own.into_iter().for_each(|&leg| self.serve(net, number, leg));
            self.jobs[&number].relay = Some(relay);
            return self.open(net, number, relay, &legs, need as u8);
        }
        if let Some(leg) = chosen.iter().find(|leg| leg.keeper != me && link_to(leg).is_none()) {
            let (reason, word) = self.why_no_way(net, number, leg.keeper);
            if (reason, word) == (Refusal::Unreachable, Word::FirstHand) {
                self.actions.push_back(Action::Missed(leg.keeper));
            }
            return self.refuse(
                net,
                number,
                Failed { slots: 1 << leg.slot, reason, word, via: LOCAL },
            );
        }
        if blocked[..chosen.len()].iter().any(Option::is_some) {
            // Copies that cannot make a quorum would be wasted, so none is asked for. But three
            // answers to a read make a partial page, or show its user that one would do. And any
            // proof passes a probe, without which a busy keeper would shed us as a newcomer for good.
            let has_majority =
                kind.is_read && blocked.iter().filter(|it| it.is_none()).count() >= COPIES;
            let is_probe = idle.iter().any(|leg| link_to(leg) == Some(self.jobs[&number].link()));
            let is_futile = !has_majority && !is_probe;
            for (leg, blocked) in idle.iter().zip(blocked).filter(|it| it.1.is_some() || is_futile)
            {
                let said = blocked.or(self.doubted.get(&leg.keeper).and_then(|it| it.1));
                let (reason, word) =
                    said.map_or((Refusal::RelayBusy, Word::Doubtful), |it| (it, Word::FirstHand));
                self.refuse(net, number, Failed { slots: 1 << leg.slot, reason, word, via: LOCAL });
            }
            return;
        }
        for &leg in chosen {
            match link_to(&leg) {
                Some(link) => self.open(net, number, (link, 0), &[leg], 1),
                None => self.serve(net, number, leg),
            }
        }
    }

    /// The slot of the slowest among the `first` few legs, if the next leg is far quicker.
    fn far_slowest(&self, net: &Net, legs: &[Leg], first: usize, work: &Work) -> Option<u8> {
        let slowness = |leg: &Leg| {
            net.links.to(leg.keeper).map_or(Duration::ZERO, |it| self.slowness(net.now, it.0))
        };
        let sender = if let Work::Read(read) = work { read.only } else { None };
        let others = legs[..first].iter().filter(|leg| Some(leg.keeper) != sender);
        let slowest = others.max_by_key(|leg| slowness(leg))?;
        (slowness(slowest) > 2 * slowness(&legs[first]) + FAR_SLOWER).then_some(slowest.slot)
    }

    /// Those of a write's first choices that are asked although they are doubted. One that was merely
    /// late is not passed over beside another, or a single home would hold the message.
    fn pardoned(&self, net: &Net, first: &[Leg]) -> u8 {
        let stalled = |id| self.peers.get(&id).and_then(|peer| peer.stalled);
        let is_unfit = |leg: &Leg| {
            self.doubted.get(&leg.keeper).is_some_and(|it| it.1.is_some())
                || net.links.ready_to(leg.keeper).is_none_or(|(id, link)| {
                    stalled(id).is_some_and(|since| net.now - since > HICCUP)
                        || !net.ledger.trusted(link.account)
                })
        };
        let doubted = first.iter().filter(|leg| self.doubts(net.links, net.ledger, leg.keeper));
        let (unfit, late): (Legs, Legs) = doubted.copied().partition(is_unfit);
        slots_of(&late[usize::from(unfit.is_empty()).min(late.len())..])
    }

    fn serve(&mut self, net: &mut Net, number: u64, leg: Leg) {
        if let Err(reason) = self.hand_to_store(net, number, leg) {
            self.end_chore((number, leg.slot), None);
            let failed = Failed { slots: 1 << leg.slot, reason, word: Word::FirstHand, via: LOCAL };
            return self.refuse(net, number, failed);
        }
        let job = &mut self.jobs[&number];
        (job.idle, job.open) = (job.idle & !(1 << leg.slot), job.open | 1 << leg.slot);
    }

    fn hand_to_store(&mut self, net: &mut Net, number: u64, leg: Leg) -> Result<(), Refusal> {
        self.begin_chore(net, number, leg, net.now > self.jobs[&number].since)?;
        let job = &self.jobs[&number];
        let owner = Owner { job: number, link: job.link(), lane: job.bill().map(|it| it.lane) };
        let service =
            Service { owner, attempt: job.order.attempt, work: job.order.work.clone(), leg };
        if !service.work.is_read() {
            self.actions.push_back(Action::Serve(service));
            return Ok(());
        }
        let standing = net.links.get(owner.link).map(|link| net.ledger.standing(link.account));
        self.reads.push(net.now, standing.unwrap_or(Standing::Contributor).rank(), service)?;
        self.actions.extend(self.reads.pop().map(Action::Serve));
        Ok(())
    }

    /// Asks a neighbour for `need` of `legs`, across so many relays.
    fn open(&mut self, net: &mut Net, number: u64, way: (LinkId, u8), legs: &[Leg], need: u8) {
        let slots = slots_of(legs);
        if let Err(reason) = self.ask(net, number, way, legs, need) {
            let word = if way.1 == 0 { Word::FirstHand } else { Word::Doubtful };
            return self.refuse(net, number, Failed { slots, reason, word, via: way.0 });
        }
        let job = &mut self.jobs[&number];
        (job.idle, job.open, job.sent) = (job.idle & !slots, job.open | slots, true);
    }

    /// Closes those of the legs that are unanswered.
    fn refuse(&mut self, net: &Net, number: u64, mut failed: Failed) {
        let job = &self.jobs[&number];
        failed.slots &= job.idle | job.open;
        // The asker would take "unreachable" for a refusal to serve, if it reached them itself.
        if failed.reason == Refusal::Unreachable && job.link() != LOCAL {
            failed.reason = Refusal::Relinking;
        }
        let link = net.links.get(failed.via).map(|_| failed.via);
        let unheard =
            matches!(failed.reason, Refusal::Unreachable | Refusal::Relinking | Refusal::Isolated)
                && link.is_none_or(|link| failed.word < Word::FirstHand && self.is_excuse(link));
        if unheard
            && job.link() == LOCAL
            && let Some((reason, slots)) = self.explain_silence(net, &job.order.legs.clone())
        {
            let slots = slots & failed.slots;
            failed.slots &= !slots;
            let via = link.unwrap_or(LOCAL);
            self.close_legs(number, Failed { slots, reason, word: Word::Believed, via });
        }
        self.close_legs(number, failed);
    }

    fn close_legs(&mut self, number: u64, failed: Failed) {
        let job = &mut self.jobs[&number];
        (job.idle, job.open) = (job.idle & !failed.slots, job.open & !failed.slots);
        match &mut job.asker {
            _ if failed.slots == 0 => {}
            Asker::Own(ticket) => {
                self.actions.push_back(Action::Outcome(*ticket, Outcome::Failed(failed)))
            }
            Asker::Neighbour(bill) => bill.refuse(failed.slots, failed.reason.passed_on()),
        }
    }

    /// Round trips may have grown since the timer was set.
    pub(super) fn on_timer(&mut self, net: &mut Net, number: u64) {
        self.set_timer(net, self.jobs[&number].timed, number);
        if self.jobs[&number].wake <= net.now {
            self.on_late(net, number, u8::MAX);
        }
    }

    fn set_timer(&mut self, net: &Net, from: Instant, number: u64) {
        let job = &self.jobs[&number];
        let links = job.links_of(net, job.open & !job.late).filter(|_| !job.is_hasty());
        let slowness = links.map(|link| self.slowness(net.now, link)).max().unwrap_or_default();
        let job = &mut self.jobs[&number];
        job.timed = from;
        let relays = job.relay.map_or(0, |it| it.1);
        job.wake = from + slowness + self.pace.hedge_after(job.order.work.is_read(), relays);
        self.timers.set(job.wake, Timer::Job(number));
    }
}
