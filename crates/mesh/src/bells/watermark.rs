//! From which arrival on a keeper rings again after a start, since its unanswered bells were only in memory.
//!
//! The arrival clock cannot tell how long ago a message came: it leaps at a cold start, and with any keeper's wall
//! clock. So the keeper saves a watermark, which passes an arrival only once that has been rung for long enough.

use std::time::Duration;

use base::{Instant, Stamp, codec};

/// A listener that has been out of reach for longer reads by itself.
const RECALLED: Duration = Duration::from_secs(600);

pub struct Watermark {
    pub since: Stamp,
    is_saved: bool,
    /// The latest arrival, and the one that was so at some earlier time.
    last: Stamp,
    next: (Stamp, Instant),
}

impl Watermark {
    /// Release 0.5.0 `saved` none.
    pub fn new(now: Instant, last: Stamp, saved: Option<&[u8]>) -> Self {
        let saved = saved.and_then(|it| codec::decode(it).ok());
        let since = (last - RECALLED).min(saved.unwrap_or(Stamp::MAX));
        Self { since, is_saved: saved == Some(since), last, next: (last, now) }
    }

    pub fn on_stored(&mut self, arrived: Stamp) {
        self.last = self.last.max(arrived);
    }

    /// Returns what to save, if that has changed. While the keeper `is_behind`, some arrivals have yet to be rung.
    pub fn tick(&mut self, now: Instant, is_behind: bool) -> Option<Vec<u8>> {
        if is_behind {
            self.next.1 = now;
        } else if now - self.next.1 >= RECALLED {
            let (since, _) = std::mem::replace(&mut self.next, (self.last, now));
            self.is_saved &= std::mem::replace(&mut self.since, since) == since;
        }
        (!std::mem::replace(&mut self.is_saved, true)).then(|| codec::encode(&self.since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_recalls_ten_to_twenty_minutes_of_running_time_and_an_idle_keeper_saves_nothing() {
        // The arrival clock leaps by an hour in each minute.
        let (minute, arrival) =
            (Duration::from_secs(60), |n: u32| Stamp(u64::from(n) * 3_600_000_000));
        let (mut mark, mut saved) = (Watermark::new(Instant(0), arrival(1), None), Vec::new());
        for n in 1..=200 {
            let last = arrival(n.min(100));
            mark.on_stored(last);
            let save = mark.tick(Instant(0) + n * minute, false);
            assert!(save.is_none() || n <= 120);
            saved = save.unwrap_or(saved);
            let since = Watermark::new(Instant(0), last, Some(&saved)).since;
            assert!(
                !(21..=100).contains(&n) || (arrival(n - 20)..=arrival(n - 10)).contains(&since)
            );
        }
    }
}
