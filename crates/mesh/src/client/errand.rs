//! The state of one piece of this node's own work, across all its attempts.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, NodeId, Refusal, Stamp};
use ledger::Evidence;
use membership::View;

use crate::api::Call;
use crate::client::history::Paging;
use crate::link::LOCAL;
use crate::machine::{Lane, LinkId};
use crate::transfer::backoff::Kind;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Finding, Work};

/// Refusals for debt or overload after which trying again would only add to the trouble.
const MAX_REBUFFS: u8 = 6;

/// Who waits for an errand.
pub enum Purpose {
    /// One call for each record.
    Publish(Vec<Call>),
    History(Box<Paging>),
    /// Tests this neighbour by asking through it first.
    Probe(LinkId),
    /// A read for another part, with its ticket.
    Inquiry(u64),
}

impl Purpose {
    /// The first call that waits, if it is a user's.
    pub fn call(&self) -> Option<Call> {
        match self {
            Self::Publish(calls) => calls.first().copied(),
            Self::History(paging) => paging.call(),
            Self::Probe(_) | Self::Inquiry(_) => None,
        }
    }
}

/// Which keepers to ask.
#[derive(Default)]
pub enum Whom {
    /// Any quorum, homes first.
    #[default]
    Any,
    /// Any quorum, starting with the keepers that have a mark.
    Prefer(Box<Marks>),
    /// All of these, and no others.
    Exactly(Vec<NodeId>),
}

pub struct Errand {
    pub purpose: Purpose,
    pub work: Work,
    pub lane: Lane,
    pub whom: Whom,
    pub view: View,
    /// The group, in rank order. A keeper's rank is its slot.
    pub keepers: ArrayVec<Asked, GROUP>,
    pub findings: Vec<(NodeId, Finding)>,
    /// Links crossed by the newest proof.
    pub hops: u8,
    /// The longest queue that a proof met.
    pub queued: Duration,
    pub passage: Passage,
    pub need: usize,
    pub attempts: u8,
    /// Those that the allowance paid for.
    pub hedges: u8,
    /// The last attempt's relay has shown nothing of several keepers.
    pub lost: bool,
    pub rebuffs: u8,
    /// The most telling refusal so far, other than for debt.
    pub reason: Refusal,
    /// The gravest for a debt that we believe in.
    debt: Option<Refusal>,
    /// First hops that have let this errand down.
    pub avoid: ArrayVec<LinkId, 4>,
    /// The relay of the latest attempt.
    pub relay: Option<Relay>,
    /// That relay, once it has brought a proof.
    pub half_way: Option<Relay>,
    /// An earlier relay that proved nothing, though it had only the last hop to make, and when it failed.
    pub suspect: Option<(Relay, Instant)>,
    /// Proofs that were asked for before this time no longer count.
    pub floor: Instant,
    pub started: Instant,
    pub deadline: Instant,
    pub wake: Instant,
}

/// Where an errand stands with the gate that admits new work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Passage {
    Exempt,
    Waiting,
    Counted(Kind),
    Uncounted(Kind),
}

#[derive(Clone, Copy)]
pub struct Relay {
    pub link: LinkId,
    pub slots: u8,
    /// What it will be known for if the work succeeds another way.
    pub failure: Evidence,
}

impl Relay {
    pub fn new((link, slots): (LinkId, u8)) -> Self {
        Self { link, slots, failure: Evidence::Dropped }
    }
}

#[derive(Clone, Copy)]
pub struct Asked {
    pub id: NodeId,
    /// When the attempt that it proved was made.
    pub proven: Option<Instant>,
    pub state: State,
    /// How often it has failed this errand.
    pub strikes: u8,
    /// What first stood in the way to it.
    pub obstacle: Option<Obstacle>,
    /// It is said to have no room, or to refuse our clock.
    pub denied: bool,
    /// When a write last reached it, by its arrival clock.
    pub date: Stamp,
    pub terms: replica::Terms,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Obstacle {
    Debt,
    NoLink,
    NotReady,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Idle,
    Pending,
    /// Still pending, but no longer counted on.
    Slow,
    /// Asking it again would not help.
    Out,
}

impl Errand {
    pub fn new(purpose: Purpose, work: Work, whom: Whom, deadline: Instant) -> Self {
        Self {
            purpose,
            work,
            lane: Lane::Ordinary,
            whom,
            view: View(0),
            keepers: ArrayVec::new(),
            findings: Vec::new(),
            hops: 0,
            queued: Duration::ZERO,
            passage: Passage::Exempt,
            need: 0,
            attempts: 0,
            hedges: 0,
            lost: false,
            rebuffs: 0,
            reason: Refusal::Unreachable,
            debt: None,
            avoid: ArrayVec::new(),
            relay: None,
            half_way: None,
            suspect: None,
            floor: Instant::default(),
            started: Instant::default(),
            deadline,
            wake: Instant::default(),
        }
    }

    pub fn kind(&self) -> Kind {
        Kind { lane: self.lane, is_read: self.work.is_read() }
    }

    pub fn count(&self, test: impl Fn(&Asked) -> bool) -> usize {
        self.keepers.iter().filter(|keeper| test(keeper)).count()
    }

    pub fn in_slots(&mut self, slots: u8) -> impl Iterator<Item = &mut Asked> {
        self.keepers
            .iter_mut()
            .enumerate()
            .filter(move |(rank, _)| slots >> rank & 1 == 1)
            .map(|it| it.1)
    }

    pub fn shun(&mut self, link: LinkId) {
        if link != LOCAL && !self.avoid.contains(&link) {
            if self.avoid.is_full() {
                self.avoid.remove(0);
            }
            self.avoid.push(link);
        }
    }

    pub fn bar(&mut self, slots: u8, debt: Refusal) {
        self.debt = self.debt.filter(|&it| it == Refusal::OverQuota).or(Some(debt));
        self.meet(slots, Obstacle::Debt);
    }

    /// Notes a refusal for our allowance or our budget, unless it has met a graver one.
    pub fn exceed(&mut self, reason: Refusal) {
        if self.reason != Refusal::OverAllowance {
            self.reason = reason;
        }
    }

    pub fn meet(&mut self, slots: u8, obstacle: Obstacle) {
        self.in_slots(slots).for_each(|it| it.obstacle = it.obstacle.or(Some(obstacle)));
    }

    /// Why it failed. Debt is the cause only if a quorum was to be had without it.
    pub fn cause(&self) -> Refusal {
        let willing = self.count(|it| {
            let barred = it.obstacle == Some(Obstacle::Debt) && it.state != State::Out;
            let expected = it.state == State::Pending && it.obstacle.is_none();
            it.proven.is_some() || barred || expected
        });
        self.debt.filter(|_| willing >= self.need).unwrap_or(self.reason)
    }

    pub fn is_hopeless(&self) -> bool {
        let possible = self.count(|keeper| keeper.state != State::Out);
        self.rebuffs >= MAX_REBUFFS || (!self.keepers.is_empty() && possible < self.need)
    }
}
