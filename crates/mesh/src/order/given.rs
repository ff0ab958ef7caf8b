//! The last two messages that each stream has given of each sender. One that is forgotten costs a read.

use std::time::Duration;

use base::{Instant, Map, Message};

use super::name::Name;

/// A sender's last message is named for so long. After that every stream has had it, or is interrupted.
pub const NAMED: Duration = Duration::from_secs(60);
/// The most entries in one generation.
const MANY: usize = 1 << 19;

/// A stream's number, and a message.
type Entry = (u64, Name);

#[derive(Default)]
pub struct Given {
    /// Two generations, the newer first. Each message has its predecessor, which a next one names if
    /// this one's publish has failed.
    all: [Map<Entry, Option<Name>>; 2],
    began: Instant,
}

impl Given {
    pub fn has(&self, stream: u64, name: Name) -> bool {
        self.all.iter().any(|it| it.contains_key(&(stream, name)))
    }

    pub fn add(&mut self, now: Instant, stream: u64, message: &Message) {
        if self.all[0].len() >= MANY {
            self.turn(now);
        }
        let newer = &mut self.all[0];
        let last = Name::before(message);
        if let Some(before) = last.and_then(|last| *newer.get(&(stream, last))?) {
            newer.swap_remove(&(stream, before));
        }
        newer.insert((stream, Name::of(message)), last);
    }

    pub fn tick(&mut self, now: Instant) {
        // A message that names one may itself be late.
        if now - self.began >= 2 * NAMED {
            self.turn(now);
        }
    }

    fn turn(&mut self, now: Instant) {
        (self.all[1], self.began) = (std::mem::take(&mut self.all[0]), now);
    }
}
