//! What this store's wall clock showed before its latest steps.
//!
//! A retry keeps its first try's time, and that try may lie on a disk which nobody can ask. Then it
//! can only be completed. So a keeper takes a retry whose time it would have taken before a step.

use std::time::Duration;

use base::{Instant, Now, Stamp};

use crate::api::is_timely;

/// A try can be retried for ten minutes, and its origin's clock may be put right later than ours.
const REMEMBERED: Duration = Duration::from_secs(15 * 60);
const LEAST_STEP: Duration = Duration::from_secs(60);
const MAX_STEPS: usize = 16;

/// Each reading with how much longer it counts. The last is the clock's own, when it was saved.
pub type Saved = Vec<(Stamp, Duration)>;

pub struct PastClocks {
    last: Now,
    /// The reading before each step, and until when it counts. Oldest first.
    before_steps: Vec<(Stamp, Instant)>,
}

impl PastClocks {
    /// The time between two processes counts as a step, since a reboot often sets the clock.
    pub fn resume(now: Now, mut saved: Saved) -> Self {
        let last = Now { wall: saved.pop().map_or(now.wall, |it| it.0), ..now };
        let before_steps = saved.into_iter().map(|(wall, left)| (wall, now.instant + left));
        Self { last, before_steps: before_steps.collect() }
    }

    pub fn save(&self) -> Saved {
        let earlier = self.before_steps.iter().map(|it| (it.0, it.1 - self.last.instant));
        earlier.chain([(self.last.wall, REMEMBERED)]).collect()
    }

    /// Returns whether the clock has stepped.
    pub fn tick(&mut self, now: Now) -> bool {
        let last = std::mem::replace(&mut self.last, now);
        let has_stepped = (last.wall - now.wall).max(now.wall - last.wall) > LEAST_STEP;
        self.before_steps.retain(|it| it.1 > now.instant);
        self.before_steps.extend(has_stepped.then_some((last.wall, now.instant + REMEMBERED)));
        self.before_steps.drain(..self.before_steps.len().saturating_sub(MAX_STEPS));
        has_stepped
    }

    pub fn was_timely(&self, sent_at: Stamp) -> bool {
        let mut walls = self.before_steps.iter().map(|it| it.0).chain([self.last.wall]);
        walls.any(|wall| is_timely(sent_at, wall))
    }
}
