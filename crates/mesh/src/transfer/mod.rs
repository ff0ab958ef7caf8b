//! Requests and proofs on each link: admission, forwarding and payment.
//!
//! A neighbour's request is a *job*, and ours to a neighbour is an *ask*. What the ledger has
//! reserved for a link's jobs is always the sum of what they may still cost.

mod arrears;
mod ask;
pub mod backoff;
mod forward;
mod heat;
mod job;
mod order;
mod origins;
mod peer;
mod repute;
mod route;
mod stall;
mod tab;
mod tariff;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Map, NodeId, Refusal, TopicId};
use ledger::{Lane, Ledger};
use membership::{Charter, Credential, Directory};

use self::ask::Ask;
pub use self::ask::Unanswered;
use self::heat::Heat;
use self::job::Job;
pub use self::order::*;
use self::origins::Origins;
use self::peer::Peer;
use self::repute::Repute;
use self::route::Doubts;
use self::stall::Patience;
use crate::api::Counters;
use crate::link::{Link, Links};
use crate::machine::LinkId;
use crate::timers::Timers;
use crate::wire::frame::{Attempt, Frame, Work};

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
    /// This node is the keeper. Answered through [`Transfer::finish`].
    Serve {
        owner: Owner,
        attempt: Attempt,
        work: Work,
        leg: Leg,
    },
    /// Of this node's own work.
    Outcome(Outcome),
    /// This node's own work waits on a link that has stalled.
    Stranded(LinkId, Unanswered),
    /// The link has stalled for so long that streams should leave it too.
    Dead(LinkId),
}

pub struct Transfer {
    id: NodeId,
    member: bool,
    rng: fastrand::Rng,
    /// The links that have carried work or shown a queue.
    peers: Map<LinkId, Peer>,
    jobs: Map<u64, Job>,
    asks: Map<u64, Ask>,
    /// Jobs and asks so far. No number is used twice.
    numbers: u64,
    heat: Heat,
    origins: Origins,
    repute: Repute,
    doubts: Doubts,
    patience: Patience,
    stalls: Timers<LinkId>,
    /// When a neighbour's link last ended.
    lost_link: Option<Instant>,
    outcomes: VecDeque<Outcome>,
    actions: VecDeque<Action>,
}

impl Transfer {
    /// `member`: this node has an invitation.
    pub fn new(id: NodeId, member: bool, charter: Arc<Charter>, rng: fastrand::Rng) -> Self {
        Self {
            id,
            member,
            rng,
            peers: Map::default(),
            jobs: Map::default(),
            asks: Map::default(),
            numbers: 0,
            heat: Heat::default(),
            origins: Origins::new(charter),
            repute: Repute::default(),
            doubts: Doubts::default(),
            patience: Patience::default(),
            stalls: Timers::default(),
            lost_link: None,
            outcomes: VecDeque::new(),
            actions: VecDeque::new(),
        }
    }

    /// After any other call, poll until there is nothing more to do.
    pub fn poll(&mut self, net: &mut Net) -> Option<Action> {
        while self.actions.is_empty() {
            let Some(outcome) = self.outcomes.pop_front() else {
                self.drop_lapsed_timers();
                break;
            };
            match outcome.owner {
                Owner::Job { number, .. } => self.answer(net, number, outcome.result),
                Owner::Errand { .. } => return Some(Action::Outcome(outcome)),
            }
        }
        self.actions.pop_front()
    }

    pub fn next_wake(&self) -> Instant {
        self.stalls.next_wake()
    }

    /// Call twice a second.
    pub fn tick(&mut self, net: &mut Net) {
        self.peers.values_mut().for_each(|peer| peer.tick(net.now));
        self.doubts.tick(net.now);
        self.patience.tick();
        self.origins.tick(net.now);
        self.expire_jobs(net);
        self.expire_asks(net.now);
        self.jobs.shrink_to(2 * self.jobs.len() + 8);
        self.asks.shrink_to(2 * self.asks.len() + 8);
        if cfg!(debug_assertions) {
            self.check(net);
        }
    }

    /// Any frame has come over the link.
    pub fn handle_heard(&mut self, link: LinkId) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.waiting_since = None;
        }
    }

    pub fn handle_delay(&mut self, net: &Net, link: LinkId, lane: Lane, delay: Duration) {
        if net.links.get(link).is_some() {
            self.peer(link).set_delay(lane, delay);
        }
    }

    /// A member has shown this valid credential in its greeting.
    pub fn handle_member_up(&mut self, peer: NodeId, credential: Credential) {
        self.origins.handle_member_up(peer, credential);
    }

    /// The link has left the table. Its account closes after this.
    pub fn handle_link_down(&mut self, net: &mut Net, id: LinkId, link: &Link) {
        self.origins.handle_link_down(&link.peer);
        if link.is_neighbour() {
            self.lost_link = Some(net.now);
        }
        let Some(peer) = self.peers.swap_remove(&id) else { return };
        self.jobs.retain(|_, job| job.link != id);
        net.ledger.release(net.now, link.account, peer.reserved, 0);
        self.abandon_asks(|ask| ask.link == id);
    }

    /// Takes the outcome of an [`Action::Serve`].
    pub fn finish(&mut self, outcome: Outcome) {
        self.outcomes.push_back(outcome);
    }

    pub fn fail(&mut self, owner: Owner, via: LinkId, slots: u8, reason: Refusal) {
        if slots != 0 {
            self.finish(Outcome { owner, via, result: Err(Failed::new(slots, reason)) });
        }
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
        self.jobs.values().for_each(|job| sums.entry(job.link).or_default().0 += job.reserved);
        self.asks.values().for_each(|ask| sums.entry(ask.link).or_default().1 += ask.weight());
        for (id, peer) in &self.peers {
            assert_eq!((peer.reserved, peer.asked), sums.swap_remove(id).unwrap_or_default());
            let link = net.links.get(*id).expect("a peer goes with its link");
            // Live deliveries reserve the rest.
            assert!(net.ledger.reserved(link.account) >= peer.reserved);
        }
        assert!(sums.is_empty());
    }
}
