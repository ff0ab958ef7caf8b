//! How many hedges an origin may make.
//!
//! A hedge mends a dead path, and only adds to a full one. So hedges are earned by errands that
//! finish without meeting a queue: there are plenty when one node fails, and few when all are slow.

/// What an errand earns if it met no queue, and if it did.
const SMOOTH: f32 = 0.5;
const QUEUED: f32 = 0.02;
/// What is left after each tick, so that the allowance follows the last two seconds of work.
const FADING: f32 = 0.75;
/// A node with little work gets this much in each tick, up to a few hedges.
const TRICKLE: f32 = 0.5;
const FEW: f32 = 8.0;

pub struct Allowance(f32);

impl Default for Allowance {
    fn default() -> Self {
        Self(FEW)
    }
}

impl Allowance {
    /// An errand has ended. If no queue was what held it up, its `hedges` are given back.
    pub fn earn(&mut self, met_a_queue: bool, hedges: u8) {
        self.0 += if met_a_queue { QUEUED } else { SMOOTH + f32::from(hedges) };
    }

    pub fn spend(&mut self) -> bool {
        let allowed = self.0 >= 1.0;
        self.0 -= f32::from(allowed);
        allowed
    }

    pub fn tick(&mut self) {
        self.0 = (self.0 * FADING).max((self.0 + TRICKLE).min(FEW));
    }
}
