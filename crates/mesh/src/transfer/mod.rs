//! Requests and proofs on each link: admission, forwarding and payment.
//!
//! A *job* gets the proofs of one piece of work, for this node or for a neighbour, who then has a
//! *bill*. It makes an *ask* of each neighbour that it needs. What the ledger has reserved for a
//! link's jobs is always the sum of what their bills may still come to.

mod arrears;
mod ask;
mod bill;
mod bursts;
mod credit;
mod express;
mod heat;
mod hedge;
mod job;
mod limits;
mod order;
mod origins;
mod peer;
mod repute;
mod route;
mod tab;
mod tariff;
#[cfg(test)]
mod tests;
mod turnstile;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use base::{Budget, Fading, Instant, Map, NodeId, Refusal, Stamp, TopicId};
use ledger::{Lane, Ledger, Price};
use membership::{Charter, Credential, Directory};

use self::ask::Ask;
use self::bill::Chore;
pub use self::bursts::Bursts;
pub use self::credit::Kind;
use self::heat::Heat;
use self::hedge::Pace;
use self::job::Job;
pub use self::limits::is_within_limits;
pub use self::order::*;
use self::origins::Origins;
use self::peer::Peer;
use self::repute::Repute;
use self::tab::Writes;
use self::turnstile::Turnstile;
use crate::api::Counters;
use crate::link::{Family, Link, Links};
use crate::machine::LinkId;
use crate::timers::Timers;
use crate::wire::frame::{ExpressProof, Frame, ShortId};

/// What it needs of the rest of the node.
pub struct Net<'a> {
    pub now: Instant,
    pub links: &'a Links,
    pub directory: &'a Directory,
    pub ledger: &'a mut Ledger,
    pub counters: &'a mut Counters,
}

pub enum Action {
    Send {
        link: LinkId,
        frame: Frame,
    },
    /// Notes about checkpoints pass a page that waits. So its `fare` stays reserved, and is earned only
    /// as it leaves.
    SendPage {
        link: LinkId,
        frame: Frame,
        fare: Price,
    },
    Express {
        address: SocketAddr,
        proof: ExpressProof,
    },
    /// This node is the keeper. Answered through [`Transfer::handle_served`].
    Serve(Service),
    /// Of this node's own work.
    Outcome(Ticket, Outcome),
    /// The link has stalled for so long that streams should leave it too.
    Dead(LinkId),
    /// Work has failed for want of the link to this keeper, which we ought to have.
    Missed(ShortId),
    /// A topic is using up one operator's allowance here, and needs chapters of this size.
    Outgrown {
        topic: base::TopicId,
        size: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Job(u64),
    Stall(LinkId),
}

pub struct Transfer {
    id: NodeId,
    member: bool,
    /// As of the last tick.
    wall: Stamp,
    rng: fastrand::Rng,
    /// The links that have carried work or shown a queue.
    peers: Map<LinkId, Peer>,
    jobs: Map<u64, Job>,
    asks: Map<u64, Ask>,
    /// By job and slot.
    chores: Map<(u64, u8), Chore>,
    writes: Writes,
    reads: Turnstile,
    /// Jobs and asks so far. No number is used twice.
    numbers: u64,
    heat: Heat,
    /// Of the links whose work we relay.
    askers: Bursts,
    origins: Origins,
    repute: Repute,
    /// Keepers to ask last until they prove something, or until the time given; and what they said.
    doubted: Map<ShortId, (Instant, Option<Refusal>)>,
    pace: Pace,
    budget: Budget<Family>,
    timers: Timers<Timer>,
    actions: VecDeque<Action>,
}

impl Transfer {
    /// `member`: this node has an invitation.
    pub fn new(id: NodeId, member: bool, charter: Arc<Charter>, rng: fastrand::Rng) -> Self {
        Self {
            id,
            member,
            wall: Stamp(0),
            rng,
            peers: Map::default(),
            jobs: Map::default(),
            asks: Map::default(),
            chores: Map::default(),
            writes: Writes::default(),
            reads: Turnstile::new(),
            numbers: 0,
            heat: Heat::default(),
            askers: Bursts::default(),
            origins: Origins::new(charter),
            repute: Repute::default(),
            doubted: Map::default(),
            pace: Pace::default(),
            budget: hedge::BUDGET,
            timers: Timers::default(),
            actions: VecDeque::new(),
        }
    }

    /// Goes on from the values that an earlier run saved.
    pub fn resume(&mut self, saved: Vec<(Vec<u8>, Vec<u8>)>) {
        self.origins.replays.resume(saved);
    }

    pub fn is_save_due(&self, now: Instant) -> bool {
        self.origins.replays.is_save_due(now)
    }

    /// The values for [`Transfer::resume`] to write or remove: which requests have been served.
    pub fn saves(&mut self, now: Instant) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        self.origins.replays.saves(now)
    }

    /// After any other call, poll until there is nothing more to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front().or_else(|| {
            while self.timers.peek().is_some_and(|(at, timer)| !self.is_set(at, timer)) {
                self.timers.pop();
            }
            None
        })
    }

    pub fn next_wake(&self) -> Instant {
        self.timers.next_wake()
    }

    pub fn wake(&mut self, net: &mut Net) {
        while let Some((at, timer)) = self.timers.pop_due(net.now) {
            match timer {
                _ if !self.is_set(at, timer) => {}
                Timer::Job(number) => self.on_timer(net, number),
                Timer::Stall(link) => self.actions.push_back(Action::Dead(link)),
            }
        }
    }

    /// Call twice a second.
    pub fn tick(&mut self, net: &mut Net, wall: Stamp) {
        self.wall = wall;
        self.peers.values_mut().for_each(|peer| peer.tick(net.now));
        self.origins.tick(net.now);
        self.doubted.retain(|_, (until, _)| *until > net.now);
        self.expire_reads(net);
        self.expire_jobs(net);
        self.abandon_asks(net, None);
        self.jobs.shrink_to(2 * self.jobs.len() + 8);
        self.asks.shrink_to(2 * self.asks.len() + 8);
        self.chores.shrink_to(2 * self.chores.len() + 8);
        if cfg!(debug_assertions) {
            self.check(net);
        }
    }

    pub fn handle_delay(&mut self, net: &Net, link: LinkId, lane: Lane, delay: Duration) {
        if net.links.get(link).is_some() {
            self.peer(link).set_delay(lane, delay);
        }
    }

    /// The ledger has sent the neighbour our part of a checkpoint.
    pub fn note_signing(&mut self, now: Instant, link: LinkId) {
        self.peer(link).arrears.signed_at = now;
    }

    pub fn handle_slow(&mut self, net: &Net, link: LinkId, delay: Duration) {
        if net.links.get(link).is_some() {
            self.peer(link).slowness = Fading::new(net.now, delay);
        }
    }

    /// How much longer than its shortest a round trip on the link may now take. Mostly it is zero.
    pub fn slowness(&self, now: Instant, link: LinkId) -> Duration {
        self.peers.get(&link).map_or(Duration::ZERO, |peer| peer.slowness.at(now))
    }

    pub fn handle_backlog(&mut self, net: &Net, link: LinkId, delay: Duration) {
        if net.links.get(link).is_some() {
            self.peer(link).backlog = Fading::new(net.now, delay);
        }
    }

    /// How long a round trip on the link may now wait for the CPUs at its ends.
    pub fn backlog(&self, now: Instant, link: LinkId) -> Duration {
        self.peers.get(&link).map_or(Duration::ZERO, |peer| peer.backlog.at(now))
    }

    /// A member has shown this valid credential in its greeting.
    pub fn handle_member_up(&mut self, peer: NodeId, credential: Credential) {
        self.repute.on_greeted(&peer);
        self.origins.handle_member_up(peer, credential);
    }

    pub fn handle_lateness(&mut self, delay: Duration) {
        self.pace.set_lateness(delay);
    }

    /// The queue that all this node's packets meet.
    pub fn hidden_queue(&self) -> Duration {
        self.pace.hidden_queue()
    }

    /// The link has left the table. Its account closes after this.
    pub fn handle_link_down(&mut self, net: &mut Net, id: LinkId, link: &Link) {
        self.origins.handle_link_down(id, &link.peer);
        let Some(peer) = self.peers.swap_remove(&id) else { return };
        self.drop_jobs(net, id);
        net.ledger.release(net.now, link.account, peer.reserved, 0);
        self.abandon_asks(net, Some(id));
    }

    /// Takes a token of the budget for asking again, if the family of the link at `fault` has one.
    pub fn may_retry(&mut self, net: &Net, fault: LinkId) -> bool {
        let family = net.links.get(fault).and_then(Link::family);
        self.budget.spend(net.now, family)
            || net.links.all().all(|link| link.family() == family)
                && self.budget.spend_unshared(net.now)
    }

    /// Gives back tokens that cost nobody anything, or that mended a path with no queue on it.
    pub fn refund(&mut self, now: Instant, tokens: u8) {
        self.budget.refund(now, tokens.into());
    }

    /// The standing queue at our end of a link.
    pub fn delay(&self, link: LinkId, lane: Lane) -> Duration {
        self.peers.get(&link).map_or(Duration::ZERO, |peer| peer.delay(lane))
    }

    pub fn longest_delay(&self, link: LinkId) -> Duration {
        self.delay(link, Lane::Ordinary).max(self.delay(link, Lane::Hot))
    }

    /// Counts a request of this node's own users.
    pub fn note(&mut self, topic: TopicId) {
        self.heat.note(topic);
    }

    pub fn lane(&self, topic: TopicId) -> Lane {
        self.heat.lane(topic)
    }

    /// Whether the next probe that comes back over `link` is taken whatever the peer's limits.
    pub fn expect_probe(&mut self, link: LinkId, expected: bool) {
        self.peer(link).returns_probe = expected;
    }

    fn is_set(&self, at: Instant, timer: Timer) -> bool {
        match timer {
            Timer::Job(number) => self.jobs.get(&number).is_some_and(|job| job.wake == at),
            Timer::Stall(link) => {
                self.peers.get(&link).is_some_and(|it| it.stalled.is_some() && it.dead_at == at)
            }
        }
    }

    fn peer(&mut self, link: LinkId) -> &mut Peer {
        self.peers.entry(link).or_default()
    }

    fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    fn send(&mut self, link: LinkId, frame: Frame) {
        self.actions.push_back(Action::Send { link, frame });
    }

    /// Each link's totals are the sums of its work, and the ledger holds its reservation.
    fn check(&self, net: &Net) {
        let mut sums = Map::<LinkId, (u64, usize)>::default();
        let bills = self.jobs.values().filter_map(Job::bill);
        bills.for_each(|bill| sums.entry(bill.link).or_default().0 += bill.reserved);
        self.asks.values().for_each(|ask| sums.entry(ask.link).or_default().1 += ask.weight());
        for (id, peer) in &self.peers {
            assert_eq!((peer.reserved, peer.asked), sums.swap_remove(id).unwrap_or_default());
            let link = net.links.get(*id).expect("a peer goes with its link");
            // Live deliveries and pages that wait reserve the rest.
            assert!(net.ledger.reserved(link.account) >= peer.reserved);
        }
        assert!(sums.is_empty());
    }
}
