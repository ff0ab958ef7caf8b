//! Which operator runs each store of a turnover trial.

use base::Map;
use membership::{Allowance, Invitation};

use crate::{Node, World};

pub(super) const OPERATOR: Allowance = Allowance { operators: 1, nodes: 32 };

/// A store's invitation, and its index there.
pub(super) type Seat = (Invitation, u32);

pub(super) struct Seats {
    /// The operators that new stores are drawn from. With none, each has its own.
    shared: Vec<Invitation>,
    taken: Map<Node, Seat>,
}

impl Seats {
    pub fn new(world: &mut World, shared: usize) -> Self {
        let shared = (0..shared).map(|_| world.founding.mint.operator_with(OPERATOR)).collect();
        Self { shared, taken: Map::default() }
    }

    pub fn are_shared(&self) -> bool {
        !self.shared.is_empty()
    }

    pub fn draw(&self, world: &mut World, rng: &mut fastrand::Rng) -> Seat {
        let shared = rng.choice(&self.shared).cloned();
        let operator = shared.unwrap_or_else(|| world.founding.mint.operator_with(OPERATOR));
        (operator, self.taken.len() as u32)
    }

    pub fn give(&mut self, world: &mut World, store: Node, (mut invitation, index): Seat) {
        let credential = invitation.admit_nth(&world.id(store), index);
        world.setup_mut(store).credential = Some(credential.expect("it has the serials"));
        self.taken.insert(store, (invitation, index));
    }

    pub fn of(&self, store: Node) -> &Seat {
        &self.taken[&store]
    }

    pub fn under(&self, operator: &Invitation) -> Vec<Node> {
        let own = self.taken.iter().filter(|(_, seat)| seat.0.chain() == operator.chain());
        own.map(|(store, _)| *store).collect()
    }
}
