//! The messages that a subscription has given lately. A resumed stream may repeat the last seconds
//! of its topic, however many messages those were.

use std::collections::HashSet;
use std::mem;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use crate::MessageId;

/// A generation ends once it spans this much of the topic, but has a size in this range.
const SPAN: Duration = Duration::from_secs(60);
const SIZES: Range<usize> = 28_672..917_504;

#[derive(Default)]
pub struct Seen {
    ids: HashSet<MessageId>,
    earlier: HashSet<MessageId>,
    /// The time of the first of `ids`.
    began: Option<SystemTime>,
}

impl Seen {
    /// Returns whether it is new.
    pub fn add(&mut self, id: MessageId, sent_at: SystemTime) -> bool {
        if self.earlier.contains(&id) || !self.ids.insert(id) {
            return false;
        }
        let is_long = sent_at >= *self.began.get_or_insert(sent_at) + SPAN;
        if self.ids.len() >= if is_long { SIZES.start } else { SIZES.end } {
            (self.earlier, self.began) = (mem::take(&mut self.ids), None);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_topics_last_minute_is_remembered_and_a_quiet_ones_past_is_not() {
        for (per_second, is_forgotten) in [(5000, false), (100, true)] {
            let mut seen = Seen::default();
            let mut add = |number: u32| {
                let sent_at = SystemTime::UNIX_EPOCH + Duration::from_secs(1) * number / per_second;
                seen.add(crate::Id(u128::from(number).to_le_bytes()), sent_at)
            };
            assert!((0..400_000).all(&mut add));
            assert_eq!((100_000..400_000).any(add), is_forgotten);
        }
    }
}
