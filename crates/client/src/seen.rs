//! The messages that a subscription has given lately. A resumed stream may repeat the last seconds
//! of its topic, however many messages those were.

use std::collections::HashSet;
use std::mem;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use crate::MessageId;

/// A generation ends once it spans this much of the topic, but has a size in this range. One sender's
/// clock may be wrong, so it must also have lasted as long.
const SPAN: Duration = Duration::from_secs(60);
const SIZES: Range<usize> = 28_672..917_504;

#[derive(Default)]
pub struct Seen {
    ids: HashSet<MessageId>,
    earlier: HashSet<MessageId>,
    /// When the first of `ids` was sent, and read.
    began: Option<(SystemTime, Instant)>,
}

impl Seen {
    /// Returns whether it is new.
    pub fn add(&mut self, id: MessageId, sent_at: SystemTime, now: Instant) -> bool {
        if self.earlier.contains(&id) || !self.ids.insert(id) {
            return false;
        }
        let began = *self.began.get_or_insert((sent_at, now));
        let is_long = sent_at >= began.0 + SPAN && now >= began.1 + SPAN;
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
            let (mut seen, start) = (Seen::default(), Instant::now());
            let mut add = |number: u32| {
                let time = Duration::from_secs(1) * number / per_second;
                let ahead = 2 * SPAN * u32::from(number % 1000 == 999);
                let id = crate::Id(u128::from(number).to_le_bytes());
                seen.add(id, SystemTime::UNIX_EPOCH + time + ahead, start + time)
            };
            assert!((0..400_000).all(&mut add));
            assert_eq!((100_000..400_000).any(add), is_forgotten);
        }
    }
}
