//! A piece of work on its way, and what comes back.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Party, Refusal};
use membership::View;

use crate::machine::{Lane, LinkId};
use crate::wire::frame::{Attempt, Reading, ShortId, Work};
use crate::wire::proof::{Lock, Proof};

/// One keeper's part of a piece of work.
#[derive(Clone, Copy, Debug)]
pub struct Leg {
    /// The asker's name for it, below [`GROUP`].
    pub slot: u8,
    pub keeper: ShortId,
    pub lock: Lock,
}

pub type Legs = ArrayVec<Leg, GROUP>;

pub fn slots_of(legs: &[Leg]) -> u8 {
    legs.iter().fold(0, |slots, leg| slots | 1 << leg.slot)
}

/// Work that `need` keepers must prove. The legs are in order of choice, so the last are spares.
pub struct Order {
    pub attempt: Attempt,
    pub work: Work,
    pub legs: Legs,
    pub need: u8,
    pub ways: Ways,
}

/// Which ways an order may take.
#[derive(Clone)]
pub struct Ways {
    pub lane: Lane,
    /// Each relay on its path sends it as hot, where it meets a queue.
    pub yields: bool,
    pub relays: u8,
    pub avoid: ArrayVec<LinkId, 4>,
    /// Try a relay even for a keeper that we ought to be linked to ourselves.
    pub detour: bool,
    /// The relay to take, whatever else is better.
    pub through: Option<LinkId>,
}

/// Names this node's own order to its sender.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ticket {
    pub errand: u64,
    pub view: View,
    /// Which of the errand's attempts it is.
    pub attempt: u8,
}

/// The leg of a job that names this node's own store.
pub struct Service {
    pub owner: Owner,
    pub attempt: Attempt,
    pub work: Work,
    pub leg: Leg,
}

/// What the store has made of it.
pub struct Served {
    pub owner: Owner,
    pub slot: u8,
    pub result: Result<Proven, Refusal>,
}

/// Our store's disk has taken one record of a leg. It stays there whatever becomes of the leg.
pub struct Wrote {
    pub owner: Owner,
    pub slot: u8,
    pub topic: base::TopicId,
    pub bytes: usize,
    pub added: store::Added,
    pub arrived: base::Stamp,
}

/// Names that job.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    pub(super) job: u64,
    pub(super) link: LinkId,
    pub(super) lane: Option<Lane>,
}

impl Owner {
    #[cfg(test)]
    pub const OWN: Self = Self { job: 0, link: crate::link::LOCAL, lane: None };

    /// The link that the work came by.
    pub fn link(self) -> LinkId {
        self.link
    }

    /// The lane that a neighbour sent it in.
    pub fn lane(self) -> Option<Lane> {
        self.lane
    }
}

/// What becomes of an own order. Late legs are still reported after it is over.
pub enum Outcome {
    Proven(Proven),
    Failed(Failed),
    /// The relay that has these slots is slow to take them. The order goes on.
    Lagging {
        relay: LinkId,
        slots: u8,
    },
    /// Once for each order: it has its proofs, or no more are expected in time.
    Over(Over),
    /// Its late legs have brought the proofs that it lacked, so those in these slots will not be reported.
    Dropped(u8),
}

pub struct Proven {
    pub leg: Leg,
    pub proof: Proof,
    pub reading: Option<Box<Reading>>,
    pub asked: Instant,
    /// The longest standing queue on its path.
    pub queued: Duration,
    /// The links between this node and the keeper.
    pub hops: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Failed {
    pub slots: u8,
    pub reason: Refusal,
    pub word: Word,
    /// The link that it came over.
    pub via: LinkId,
}

/// How far a refusal can be taken for the cause, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    /// It is of one way only, or comes from a relay that we do not trust.
    Doubtful,
    /// A relay says it of the keeper.
    Hearsay,
    /// A relay refuses us for a debt that we believe in.
    Believed,
    /// The keeper said it, or we know it of our own link to the keeper.
    FirstHand,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Over {
    /// The slots that were asked for, and are still unanswered.
    pub late: u8,
    /// A link that they wait on has stalled, so no queue need be what holds them up.
    pub stalled: bool,
    pub relay: Option<LinkId>,
    /// Whether anybody was asked.
    pub sent: bool,
}

/// Whether another keeper is a better remedy than another path.
pub fn blames_keeper(reason: Refusal) -> bool {
    matches!(reason.party(), Party::Keeper | Party::Origin) && !reason.is_for_load()
}
