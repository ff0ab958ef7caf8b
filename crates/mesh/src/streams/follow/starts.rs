//! Lets only so many of the users' streams start at once.
//!
//! A start costs several signatures at each end. A crowd's would stand in the links' queues for so long
//! that publishes are refused. See `journal/resuming-in-crowds.md`.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, TopicId};

use crate::api::Call;

const LEAST: usize = 128;
const MOST: usize = 1024;
/// The limit grows while starts take less. It is half of the queue that a publish bears.
const QUICK: Duration = Duration::from_millis(200);
/// So many quick starts make room for one more, and a slow one takes that back.
const GROWTH: usize = 4;
/// One that takes longer waits for a late or dead node, and holds up no others.
const STUCK: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Starts {
    began: Map<TopicId, Instant>,
    quick: usize,
    pub waiting: VecDeque<Call>,
    /// Reads of backlogs, with their limits. They would only lengthen the line, so they wait until it
    /// has gone, or until the next tick.
    pub reads: Vec<(Call, (usize, usize))>,
}

impl Starts {
    pub fn has_room(&self) -> bool {
        self.began.len() < LEAST + self.quick / GROWTH
    }

    pub fn begin(&mut self, now: Instant, topic: TopicId) {
        self.began.insert(topic, now);
    }

    pub fn on_started(&mut self, now: Instant, topic: TopicId) {
        let Some(began) = self.began.swap_remove(&topic) else { return };
        self.quick = match now - began < QUICK {
            true => (self.quick + 1).min(GROWTH * (MOST - LEAST)),
            false => self.quick.saturating_sub(GROWTH),
        };
    }

    pub fn give_up(&mut self, topic: TopicId) {
        self.began.swap_remove(&topic);
    }

    pub fn tick(&mut self, now: Instant) {
        self.began.retain(|_, began| now - *began < STUCK);
        // A limit that is not used must not stay, or it would not hold the next crowd.
        self.quick = self.quick.min(2 * GROWTH * self.began.len());
        self.began.shrink_to(2 * self.began.len());
        self.waiting.shrink_to(2 * self.waiting.len());
    }
}
