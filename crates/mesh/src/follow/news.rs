//! Telling that a live message is new to a subscriber, though its key lies before the stream's start.
//!
//! After one message from a fast clock all others do, and so do all from a slow clock. Asking the
//! keepers about each would hold up the stream for as long as the clocks are wrong. So it asks once
//! for each clock.

use std::time::Duration;

use base::{Instant, Now, Stamp};

/// Clocks that are this close count as one.
const TOLERANCE: Duration = Duration::from_secs(2);
/// Other clocks that a stream remembers. The first make way.
const MAX_CLOCKS: usize = 32;

pub struct News {
    /// What the subscriber has had elsewhere had arrived by then.
    mark: Stamp,
    ours: Clock,
    others: Vec<Clock>,
}

/// What a clock read at a time when the subscriber was here.
struct Clock {
    read: Stamp,
    at: Instant,
}

impl Clock {
    fn has_shown(&self, now: Instant, stamp: Stamp) -> bool {
        (self.read..self.read + (now - self.at) + TOLERANCE).contains(&stamp)
    }
}

impl News {
    pub fn new(now: Now, mark: Stamp) -> Self {
        Self { mark, ours: Clock { read: now.wall, at: now.instant }, others: Vec::new() }
    }

    /// A relay can make up `arrived`, so the sealed stamp must agree.
    pub fn includes(&self, now: Instant, sent_at: Stamp, arrived: Stamp) -> bool {
        arrived > self.mark && self.knows(now, sent_at)
    }

    /// A message with this stamp has proved new.
    pub fn learn(&mut self, now: Instant, sent_at: Stamp) {
        if !self.knows(now, sent_at) {
            if self.others.len() == MAX_CLOCKS {
                self.others.remove(0);
            }
            self.others.push(Clock { read: sent_at, at: now });
        }
    }

    fn knows(&self, now: Instant, stamp: Stamp) -> bool {
        self.others.iter().chain([&self.ours]).any(|clock| clock.has_shown(now, stamp))
    }
}
