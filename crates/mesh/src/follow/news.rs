//! Telling that a live message is new to a subscriber, though its key lies before the stream's start.
//!
//! After one message from a fast clock all others do, and so do all from a slow clock. Asking the
//! keepers about each would hold up the stream for as long as the clocks are wrong.

use std::time::Duration;

use base::{Key, Message, Stamp};

/// How far ahead of ours a right clock may be.
const AHEAD: Duration = Duration::from_secs(1);
/// Origins with wrong clocks that a stream remembers. The first make way.
const MAX_ORIGINS: usize = 32;

pub struct News {
    /// When the subscriber came, by our clock.
    joined: Stamp,
    /// What it has had elsewhere had arrived by then.
    mark: Stamp,
    /// For some origins, the earliest message that was new. Those after it are too.
    vouched: Vec<(u64, Key)>,
}

impl News {
    pub fn new(joined: Stamp, mark: Stamp) -> Self {
        Self { joined, mark, vouched: Vec::new() }
    }

    /// A relay can make up `arrived`, so the sealed stamp must agree.
    pub fn includes(&self, wall: Stamp, message: &Message, arrived: Stamp) -> bool {
        let follows = |&(origin, key)| origin == message.origin.prefix() && key <= message.key;
        arrived > self.mark && (self.is_fresh(wall, message) || self.vouched.iter().any(follows))
    }

    pub fn vouch(&mut self, wall: Stamp, message: &Message) {
        let origin = message.origin.prefix();
        if let Some((_, key)) = self.vouched.iter_mut().find(|it| it.0 == origin) {
            *key = message.key.min(*key); // Its clock may have been set back.
        } else if !self.is_fresh(wall, message) {
            if self.vouched.len() == MAX_ORIGINS {
                self.vouched.remove(0);
            }
            self.vouched.push((origin, message.key));
        }
    }

    fn is_fresh(&self, wall: Stamp, message: &Message) -> bool {
        (self.joined..wall + AHEAD).contains(&message.key.sent_at)
    }
}
