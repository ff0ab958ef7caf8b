//! Finds the session whose burst would hold up this node's other users. Its work goes as hot.

use std::time::Duration;

use base::{Instant, Map};

/// So many unanswered requests are no burst.
const FEW: usize = 12;
/// A session holds up nobody if it has been the only one for this long.
const ALONE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Sessions {
    unanswered: Map<u64, usize>,
    total: usize,
    latest: Option<(u64, Instant)>,
    shared_until: Instant,
}

impl Sessions {
    pub fn on_request(&mut self, now: Instant, session: u64) {
        *self.unanswered.entry(session).or_default() += 1;
        self.total += 1;
        if let Some((_, at)) = self.latest.replace((session, now)).filter(|it| it.0 != session) {
            self.shared_until = at + ALONE;
        }
    }

    pub fn on_answer(&mut self, session: u64) {
        let Some(count) = self.unanswered.get_mut(&session) else { return };
        (*count, self.total) = (*count - 1, self.total - 1);
        if *count == 0 {
            self.unanswered.swap_remove(&session);
        }
    }

    /// Whether it has over two thirds of what is unanswered, on a node that others use too.
    pub fn is_busy(&self, now: Instant, session: u64) -> bool {
        let most = |&count: &usize| count > FEW && 3 * count > 2 * self.total;
        now < self.shared_until && self.unanswered.get(&session).is_some_and(most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_busy_only_beside_others_and_until_it_is_answered() {
        let (mut sessions, now) = (Sessions::default(), Instant(1));
        (0..50).for_each(|_| sessions.on_request(now, 1));
        assert!(!sessions.is_busy(now, 1));
        sessions.on_request(now, 2);
        assert_eq!([1, 2].map(|session| sessions.is_busy(now, session)), [true, false]);
        assert!(!sessions.is_busy(now + ALONE, 1));
        (0..45).for_each(|_| sessions.on_answer(1));
        assert!(!sessions.is_busy(now, 1));
    }
}
