//! What is known of one neighbour: its open work, its queue, and how it has answered.

use std::time::Duration;

use base::{Fading, Instant};
use ledger::Lane;

use super::arrears::Arrears;
use super::credit::Credit;

/// The most request bytes that a link has unanswered. More would only wait in its queue, in front
/// of our answers to the peer, until all were too late.
const MAX_ASKED: usize = 8 << 20;
/// The weight of the newest outcome in a link's failure rate.
const LEARNING: f32 = 0.2;
/// What is left of the failure rate after each tick: it halves in about 20 s.
const FADING: f32 = 0.983;

#[derive(Default)]
pub struct Peer {
    /// What its jobs may still cost it.
    pub reserved: u64,
    /// The weight of our asks to it.
    pub asked: usize,
    pub credit: Credit,
    pub arrears: Arrears,
    /// It has a probe to pass back to us.
    pub returns_probe: bool,
    /// Since when it has been silent, though an acknowledgement is late.
    pub stalled: Option<Instant>,
    /// When it is then taken for dead.
    pub dead_at: Instant,
    pub slowness: Fading,
    pub backlog: Fading,
    /// The standing queue at our end of its link, for ordinary and for hot work.
    delays: [Duration; 2],
    /// It steers routing, and never affects standing.
    failure_rate: f32,
    served: bool,
}

impl Peer {
    pub fn tick(&mut self, now: Instant) {
        self.failure_rate *= FADING;
        self.credit.tick(now);
        // A link that we shed everything for brings no news that its queue is gone.
        self.delays = self.delays.map(|delay| delay / 4);
    }

    pub fn delay(&self, lane: Lane) -> Duration {
        self.delays[usize::from(lane == Lane::Hot)]
    }

    pub fn set_delay(&mut self, lane: Lane, delay: Duration) {
        self.delays[usize::from(lane == Lane::Hot)] = delay;
    }

    pub fn succeeded(&mut self) {
        self.failure_rate *= 1.0 - LEARNING;
        self.served = true;
    }

    pub fn failed(&mut self) {
        self.failure_rate += (1.0 - self.failure_rate) * LEARNING;
    }

    pub fn failure_rate(&self) -> f32 {
        self.failure_rate
    }

    pub fn has_served(&self) -> bool {
        self.served
    }

    /// Whether further requests must go elsewhere, or be refused.
    pub fn is_full(&self) -> bool {
        self.asked >= MAX_ASKED
    }
}
