//! The pace of retries at a group that is changing, while machines are short of time.
//!
//! Errands pile up for as long as its keepers catch up. If each tried again by its own timer, refusing them
//! would take the time that the keepers need. So one tries at a time, and each success lets more follow.

use std::time::Duration;

use base::{Instant, Map};
use membership::View;

use crate::api::DEADLINE;

const BETWEEN_TRIES: Duration = Duration::from_millis(400);
/// So those that go double with each round trip.
const FOR_EACH_SUCCESS: u32 = 2;

#[derive(Default)]
pub struct Regrouping(Map<View, Turns>);

#[derive(Default)]
struct Turns {
    next: Instant,
    earned: u32,
}

impl Regrouping {
    pub fn take_turn(&mut self, now: Instant, view: View) -> bool {
        let turns = self.0.entry(view).or_default();
        if turns.next <= now {
            turns.next = now + BETWEEN_TRIES;
            return true;
        }
        turns.earned.checked_sub(1).map(|left| turns.earned = left).is_some()
    }

    pub fn on_served(&mut self, view: View) {
        self.0.entry(view).and_modify(|it| it.earned = it.earned.saturating_add(FOR_EACH_SUCCESS));
    }

    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|_, turns| now - turns.next < DEADLINE);
    }
}
