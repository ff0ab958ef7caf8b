//! The clocks that a stream's messages are stamped by.
//!
//! From a relay, a slow clock's message looks like a replay. Asking the keepers about each would
//! hold up the stream for as long as that clock is wrong, so it asks once for each clock.

use std::time::Duration;

use base::{Instant, Now, Stamp};

/// Clocks that are this close count as one.
const TOLERANCE: Duration = Duration::from_secs(2);
/// Other clocks that a stream remembers. The first make way.
const MAX_CLOCKS: usize = 32;

pub struct Clocks {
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

impl Clocks {
    pub fn new(now: Now) -> Self {
        Self { ours: Clock { read: now.wall, at: now.instant }, others: Vec::new() }
    }

    /// A message with this stamp has proved new.
    pub fn learn(&mut self, now: Instant, sent_at: Stamp) {
        if !self.have_shown(now, sent_at) {
            if self.others.len() == MAX_CLOCKS {
                self.others.remove(0);
            }
            self.others.push(Clock { read: sent_at, at: now });
        }
    }

    /// Whether one of them has read `stamp` since the subscriber came.
    pub fn have_shown(&self, now: Instant, stamp: Stamp) -> bool {
        self.others.iter().chain([&self.ours]).any(|clock| clock.has_shown(now, stamp))
    }
}
