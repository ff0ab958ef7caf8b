//! Finds the session whose burst would hold up this node's other users. Its work goes as hot.
//!
//! Only the pace of requests counts. Counting the unanswered would also catch a steady user whose
//! keepers are slow, and make it slower.

use std::time::Duration;

use base::Instant;

/// A session's lead grows by this with each of its requests, and shrinks with time.
const REQUEST: Duration = Duration::from_millis(2);
/// The lead of a burst, and the most that is remembered.
const BURST: Duration = Duration::from_millis(16);
const LONGEST: Duration = Duration::from_millis(100);
/// A session holds up nobody if it has been the only one for this long.
const ALONE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Sessions {
    leader: u64,
    /// When its lead runs out.
    leads_until: Instant,
    latest: Option<(u64, Instant)>,
    shared_until: Instant,
}

impl Sessions {
    /// Others' requests shorten the lead twice as fast, so only one with two thirds of all keeps it.
    pub fn on_request(&mut self, now: Instant, session: u64) {
        if self.leads_until <= now {
            (self.leader, self.leads_until) = (session, now);
        }
        self.leads_until = match session == self.leader {
            true => (self.leads_until + REQUEST).min(now + LONGEST),
            false => self.leads_until - 2 * REQUEST,
        };
        if let Some((_, at)) = self.latest.replace((session, now)).filter(|it| it.0 != session) {
            self.shared_until = at + ALONE;
        }
    }

    pub fn is_busy(&self, now: Instant, session: u64) -> bool {
        session == self.leader && self.leads_until - now > BURST && now < self.shared_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_busy_only_beside_others_and_only_while_it_lasts() {
        let (mut sessions, now) = (Sessions::default(), Instant(1));
        (0..50).for_each(|_| sessions.on_request(now, 1));
        assert!(!sessions.is_busy(now, 1));
        sessions.on_request(now, 2);
        assert_eq!([1, 2].map(|session| sessions.is_busy(now, session)), [true, false]);
        for later in (1..100).map(|step| now + LONGEST + step * 2 * REQUEST) {
            sessions.on_request(later, 1);
            assert!(!sessions.is_busy(later, 1));
        }
    }
}
