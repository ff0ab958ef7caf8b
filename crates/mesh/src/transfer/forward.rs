//! Sending work towards its keepers: which way each keeper's part takes, and what comes back.
//! An origin and a relay do this in the same way.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{GROUP, Instant, Refusal};
use membership::View;

use crate::core::Core;
use crate::link::LOCAL;
use crate::machine::{Lane, LinkId};
use crate::wire::frame::{Attempt, Path, Reading, ShortId, Work};
use crate::wire::proof::{Lock, Proof};

/// Whom an outcome is for.
#[derive(Clone, Copy, Debug)]
pub enum Owner {
    /// A neighbour's request.
    Job { link: LinkId, number: u64 },
    /// This node's own work.
    Errand { number: u64, view: View },
}

impl Owner {
    /// The link that the work came by.
    pub fn link(self) -> LinkId {
        if let Self::Job { link, .. } = self { link } else { LOCAL }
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
}

impl Core {
    /// Starts each leg: on our own disk, over a link to its keeper, or with the rest through a
    /// relay or two. Returns the relay that has most, and its slots.
    /// Every leg later gets an [`Outcome`].
    pub(crate) fn dispatch(
        &mut self,
        order: Order,
        legs: &[Leg],
        ways: Ways,
    ) -> Option<(LinkId, u8)> {
        let mut far = Legs::new();
        for &leg in legs {
            if leg.keeper == ShortId::from(&self.id) {
                self.serve(order, leg);
                continue;
            }
            match self.links.ready_to(leg.keeper).filter(|(id, _)| !ways.avoid.contains(id)) {
                // An origin asks a stalled keeper only for want of others. A relay tells it so.
                Some((_, link)) if link.score.is_stalled() && order.owner.link() != LOCAL => {
                    self.fail(order.owner, LOCAL, 1 << leg.slot, Refusal::Unreachable)
                }
                Some((id, _)) => self.ask(id, order, &[leg], Path::DIRECT.in_lane(ways.lane)),
                None => far.push(leg),
            }
        }
        let position = order.work.topic().prefix();
        let Some((beyond, seat)) = self.beyond_the_cell(position, &far) else {
            return self.pass_on(order, &far, position, ways);
        };
        far.retain(|leg| slots_of(&beyond) >> leg.slot & 1 == 0);
        let relays =
            [self.pass_on(order, &beyond, seat, ways), self.pass_on(order, &far, position, ways)];
        relays.into_iter().flatten().max_by_key(|(_, slots)| slots.count_ones())
    }

    /// Sends `legs` towards `position` through one relay.
    fn pass_on(
        &mut self,
        order: Order,
        legs: &[Leg],
        position: u64,
        ways: Ways,
    ) -> Option<(LinkId, u8)> {
        if legs.is_empty() {
            return None;
        }
        let Some((id, relays)) = self.relay_for(position, legs, ways) else {
            self.fail(order.owner, LOCAL, slots_of(legs), Refusal::Unreachable);
            return None;
        };
        self.ask(id, order, legs, Path::new(relays, ways.relays).in_lane(ways.lane));
        Some((id, slots_of(legs)))
    }

    /// The legs whose keepers sit in the cell after the topic's, and a position there. Such a keeper
    /// has room for few nodes of the topic's cell, so the way through its own is a hop shorter.
    fn beyond_the_cell(&self, position: u64, legs: &[Leg]) -> Option<(Legs, u64)> {
        let (directory, cell) = (self.gossip.directory(), self.links.cell().at(position));
        if legs.is_empty() || cell == self.links.cell() || !cell.suits(directory.len()) {
            return None;
        }
        let (mut beyond, mut seat) = (Legs::new(), None);
        for keeper in &directory.group(position).keepers {
            if let Some(&leg) = legs.iter().find(|leg| leg.keeper == ShortId::from(keeper))
                && let Some(store) = directory.store(keeper)
                && cell.distance(store.position) > 0
                && cell.at(*seat.get_or_insert(store.position)).distance(store.position) == 0
            {
                beyond.push(leg);
            }
        }
        Some((beyond, seat?))
    }

    fn relay_for(&mut self, position: u64, legs: &[Leg], ways: Ways) -> Option<(LinkId, u8)> {
        if self.links.cell().distance(position) > 0 {
            return self.next_hop(position, ways.relays, ways.avoid);
        }
        // In the topic's cell, a keeper without a link is down, unless it had no room for us.
        let full = legs.iter().any(|leg| self.links.was_declined_by(leg.keeper));
        if ways.relays == 0 || !(full || ways.detour) {
            return None;
        }
        let fellow = self.fellow_hop(&self.gossip.directory().group(position).keepers, ways.avoid);
        fellow.or_else(|| self.next_hop(position, ways.relays, ways.avoid))
    }

    pub(crate) fn fail(&mut self, owner: Owner, via: LinkId, slots: u8, reason: Refusal) {
        if slots != 0 {
            self.outcomes.push_back(Outcome { owner, via, result: Err(Failed { slots, reason }) });
        }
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
