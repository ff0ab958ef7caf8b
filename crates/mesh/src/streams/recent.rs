//! The messages of a topic that went by lately, which reports to come may list.

use std::time::Duration;

use base::{Map, Stamp};

use crate::wire::frame::Print;

const MAX_KEPT: usize = 1 << 18;
/// A message reaches a further keeper within this time, unless it is published again.
const SPREAD: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Recent {
    /// Each with its arrival at the first keeper that we heard of.
    arrivals: Map<Print, Stamp>,
    /// How many were left when it last forgot.
    kept: usize,
}

impl Recent {
    pub fn has(&self, print: Print) -> bool {
        self.arrivals.contains_key(&print)
    }

    /// Notes an arrival. Returns the first one, if this is not it.
    pub fn add(&mut self, print: Print, arrived: Stamp) -> Option<Stamp> {
        let first = self.arrivals.get(&print).copied();
        if first.is_none() {
            if self.arrivals.len() == MAX_KEPT {
                self.arrivals.drain(..MAX_KEPT / 4);
            }
            self.arrivals.insert(print, arrived);
        }
        first
    }

    /// Those that first arrived after `mark`, newest first.
    pub fn after(&self, mark: Stamp) -> impl Iterator<Item = Print> {
        self.arrivals.iter().rev().filter(move |it| *it.1 > mark).map(|it| *it.0)
    }

    /// May forget what no keeper can list again, now that a quorum has reported up to `covered`.
    pub fn forget(&mut self, covered: Stamp) {
        if self.arrivals.len() > self.kept + self.kept / 2 + 2 {
            self.arrivals.retain(|_, arrived| covered - *arrived <= SPREAD);
            self.kept = self.arrivals.len();
            self.arrivals.shrink_to(2 * self.kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, MessageId};

    use super::*;

    #[test]
    fn a_message_is_kept_until_a_quorum_has_left_it_behind() {
        let second = |n: u8| Stamp(u64::from(n) * 1_000_000);
        let print = |n| Print::of(Key { sent_at: Stamp(0), id: MessageId([n; 16]) });
        let mut recent = Recent::default();
        for n in 0..200 {
            assert_eq!(recent.add(print(n), second(n)), None);
            recent.forget(second(n));
            assert!((n.saturating_sub(20)..=n).all(|it| recent.has(print(it))));
            assert!(recent.arrivals.len() < 40);
        }
        assert_eq!(recent.add(print(190), second(199)), Some(second(190)));
    }
}
