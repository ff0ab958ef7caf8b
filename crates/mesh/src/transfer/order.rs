//! A piece of work on its way, and what comes back.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Refusal};
use membership::View;

use crate::link::LOCAL;
use crate::machine::{Lane, LinkId};
use crate::wire::frame::{Attempt, Reading, ShortId, Work};
use crate::wire::proof::{Lock, Proof};

/// Whom an outcome is for.
#[derive(Clone, Copy, Debug)]
pub enum Owner {
    /// A neighbour's request.
    Job { link: LinkId, number: u64, lane: Lane },
    /// This node's own work.
    Errand { number: u64, view: View },
}

impl Owner {
    /// The link that the work came by.
    pub fn link(self) -> LinkId {
        if let Self::Job { link, .. } = self { link } else { LOCAL }
    }

    /// The lane that a neighbour sent it in.
    pub fn lane(self) -> Option<Lane> {
        if let Self::Job { lane, .. } = self { Some(lane) } else { None }
    }
}

/// One keeper's part of a piece of work.
#[derive(Clone, Copy, Debug)]
pub struct Leg {
    /// The owner's name for it, below [`GROUP`].
    pub slot: u8,
    pub keeper: ShortId,
    pub lock: Lock,
}

pub type Legs = ArrayVec<Leg, GROUP>;

pub fn slots_of(legs: &[Leg]) -> u8 {
    legs.iter().fold(0, |slots, leg| slots | 1 << leg.slot)
}

/// A piece of work on its way.
#[derive(Clone, Copy)]
pub struct Order<'a> {
    pub owner: Owner,
    pub attempt: Attempt,
    pub work: &'a Work,
}

/// Which ways an order may take.
#[derive(Clone, Copy)]
pub struct Ways<'a> {
    pub lane: Lane,
    pub relays: u8,
    pub avoid: &'a [LinkId],
    /// Try a relay even for a keeper that we ought to be linked to ourselves.
    pub detour: bool,
}

pub struct Outcome {
    pub owner: Owner,
    /// The link that it came over.
    pub via: LinkId,
    pub result: Result<Proven, Failed>,
}

pub struct Proven {
    pub leg: Leg,
    pub proof: Proof,
    pub reading: Option<Box<Reading>>,
    pub asked: Instant,
    /// The longest standing queue on its path.
    pub queued: Duration,
    pub relays: u8,
}

pub struct Failed {
    pub slots: u8,
    pub reason: Refusal,
    /// It is for a debt that we believe in.
    pub believed: bool,
}

impl Failed {
    pub fn new(slots: u8, reason: Refusal) -> Self {
        Self { slots, reason, believed: false }
    }
}

/// Whether another keeper is a better remedy than another path.
pub fn blames_keeper(reason: Refusal) -> bool {
    !matches!(
        reason,
        Refusal::Throttled | Refusal::OverQuota | Refusal::Overloaded | Refusal::Invalid
    )
}

/// A downstream refusal as we pass it on: our own debts are not the asker's.
pub fn passed_on(reason: Refusal) -> Refusal {
    match reason {
        Refusal::Throttled | Refusal::OverQuota | Refusal::NotSigning | Refusal::NotServing => {
            Refusal::Overloaded
        }
        other => other,
    }
}
