//! How long the node has had each message. Wall clocks have no part, since any of them may be days off.

use std::collections::VecDeque;
use std::time::Duration;

use base::Instant;
use push::MAX_AGE;
use rooms::Number;

const INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Ages {
    /// The timeline's number at each interval of the last day.
    numbers: VecDeque<(Instant, Number)>,
    /// The number up to which all is too old.
    pub(super) stale: Number,
}

impl Ages {
    pub fn note(&mut self, now: Instant, number: Number) {
        if self.numbers.back().is_none_or(|(at, _)| now - *at >= INTERVAL) {
            self.numbers.push_back((now, number));
        }
        while let Some((_, number)) = self.numbers.pop_front_if(|(at, _)| now - *at >= MAX_AGE) {
            self.stale = number;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_stale_once_the_node_has_had_it_for_a_day() {
        let mut ages = Ages::default();
        for minute in 0..3 * 1440 {
            ages.note(Instant(0) + Duration::from_secs(60 * minute), Number(minute));
            assert_eq!(ages.stale.0, minute.saturating_sub(1440) / 10 * 10);
        }
    }
}
