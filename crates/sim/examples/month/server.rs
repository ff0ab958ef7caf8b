//! One node's real allowances, and what it has served and refused.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Refusal};
use ledger::{Allowances, Config, Payer, Usage};

/// What a record takes on disk beside itself.
pub const DISK_OVERHEAD: f64 = 64.0;

/// Bytes, by operator.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub disk: f64,
    pub answers: f64,
    pub links: f64,
    /// Refused for the operator's allowance, and when that last happened.
    pub throttled: f64,
    pub last_throttled: Option<Instant>,
}

pub struct Server {
    pub allowances: Allowances,
    pub now: Instant,
    pub size: u64,
    pub used: u64,
    /// With what has been placed here in this step.
    pub expected: u64,
    held: VecDeque<(Instant, u64)>,
    pub took: base::Map<usize, Tally>,
    /// It has refused an honest write for room, and has no more of that since.
    pub is_full: bool,
    /// Bytes refused for the traffic budget.
    pub over_budget: f64,
    /// Streams that it would not feed to a relay, so that they must take another.
    pub rerouted: f64,
}

impl Server {
    pub fn new(config: &Config, size: u64) -> Self {
        let (allowances, now) = (Allowances::new(config, Instant(0)), Instant(0));
        let (held, took) = Default::default();
        let (used, expected, is_full, over_budget, rerouted) = Default::default();
        Self { allowances, now, size, used, expected, held, took, is_full, over_budget, rerouted }
    }

    pub fn advance(&mut self, now: Instant, retention: Duration) {
        while let Some((_, bytes)) = self.held.pop_front_if(|it| now - it.0 >= retention) {
            self.used -= bytes;
            self.is_full &= bytes == 0;
        }
        self.held.push_back((now, 0));
        (self.now, self.expected) = (now, self.used);
        self.allowances.set_disk(self.size, self.used);
        self.allowances.tick(now);
        while self.allowances.poll_save().is_some() {}
    }

    /// Asks for a whole step's work of one kind at once, which is harsher than asking by message.
    pub fn ask(&mut self, operator: usize, payer: Payer, usage: Usage) -> bool {
        let bytes = (usage.disk + usage.answers + usage.links) as f64;
        let tally = self.took.entry(operator).or_default();
        match (self.allowances.check(self.now, payer, usage), payer) {
            (Ok(()), _) => {
                self.allowances.charge(self.now, payer, usage);
                if self.now - Instant(0) < 30 * crate::DAY {
                    tally.disk += usage.disk as f64;
                    tally.answers += usage.answers as f64;
                    tally.links += usage.links as f64;
                }
                self.used += usage.disk;
                self.held.back_mut().expect("a step has begun").1 += usage.disk;
                return true;
            }
            (Err(refusal), _) if refusal.is_for_allowance() => {
                (tally.throttled, tally.last_throttled) = (tally.throttled + bytes, Some(self.now));
            }
            (Err(Refusal::Full), _) => self.is_full = true,
            (Err(_), Payer::Through(_)) => self.rerouted += bytes,
            (Err(_), _) => self.over_budget += bytes,
        }
        false
    }

    /// Takes all that it can, up to `most` bytes.
    pub fn flood(&mut self, operator: usize, payer: Payer, piece: Usage, most: f64) {
        let before = (self.is_full, self.over_budget, self.rerouted);
        let pieces = most / (piece.disk + piece.answers + piece.links) as f64;
        (0..pieces.ceil() as u64).all(|_| self.ask(operator, payer, piece));
        (self.is_full, self.over_budget, self.rerouted) = before;
    }
}
