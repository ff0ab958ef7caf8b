//! Finds the user, or the neighbour, whose burst would hold up the others. Its work goes as hot.
//!
//! Only the pace of requests counts. Counting the unanswered would also catch a steady user whose
//! keepers are slow, and make it slower.

use std::time::Duration;

use base::Instant;

/// An asker's lead grows by this with each of its requests, and shrinks with time.
const REQUEST: Duration = Duration::from_millis(2);
/// The lead of a burst, and the most that is remembered.
const BURST: Duration = Duration::from_millis(16);
const LONGEST: Duration = Duration::from_millis(100);
/// An asker holds up nobody if it has been the only one for this long.
const ALONE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Bursts {
    leader: u64,
    /// When its lead runs out.
    leads_until: Instant,
    latest: Option<(u64, Instant)>,
    shared_until: Instant,
}

impl Bursts {
    /// Others' requests shorten the lead twice as fast, so only one with two thirds of all keeps it.
    pub fn on_request(&mut self, now: Instant, asker: u64) {
        if self.leads_until <= now {
            (self.leader, self.leads_until) = (asker, now);
        }
        self.leads_until = match asker == self.leader {
            true => (self.leads_until + REQUEST).min(now + LONGEST),
            false => self.leads_until - 2 * REQUEST,
        };
        if let Some((_, at)) = self.latest.replace((asker, now)).filter(|it| it.0 != asker) {
            self.shared_until = at + ALONE;
        }
    }

    pub fn is_busy(&self, now: Instant, asker: u64) -> bool {
        asker == self.leader && self.leads_until - now > BURST && now < self.shared_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_busy_only_beside_others_and_only_while_it_lasts() {
        let (mut bursts, now) = (Bursts::default(), Instant(1));
        (0..50).for_each(|_| bursts.on_request(now, 1));
        assert!(!bursts.is_busy(now, 1));
        bursts.on_request(now, 2);
        assert_eq!([1, 2].map(|asker| bursts.is_busy(now, asker)), [true, false]);
        for later in (1..100).map(|step| now + LONGEST + step * 2 * REQUEST) {
            bursts.on_request(later, 1);
            assert!(!bursts.is_busy(later, 1));
        }
    }
}
