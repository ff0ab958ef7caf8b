//! How fast a node makes links: as fast as its CPU has time to spare.
//!
//! A node that returns has hundreds to make, and each of those neighbours wants its own too. All at once
//! they would finish too late and be made again, while the links that the node has went unserved.

use std::time::Duration;

use base::Instant;

use crate::packet::Need;

/// A node that is always behind must still get its links.
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// A node that has just started knows nothing of its CPU. It assumes this backlog, shared among its links.
pub const FIRST_GAP: Duration = Duration::from_millis(100);
/// A shorter gap counts as none.
const SHORTEST_GAP: Duration = Duration::from_millis(4);
/// Knocks in a row, so that a flood of them keeps no neighbour out.
const MOST_IGNORED: u8 = 19;

pub struct Pace {
    /// Between the starts of two handshakes.
    gap: Duration,
    last_began: Option<Instant>,
    ignored_knocks: u8,
}

impl Pace {
    pub fn new() -> Self {
        Self { gap: FIRST_GAP, last_began: None, ignored_knocks: 0 }
    }

    /// Takes how long packets wait for the CPU. Returns the gap if that has changed it.
    pub fn update(&mut self, backlog: Duration, links: usize) -> Option<Duration> {
        let gap = backlog.clamp(FIRST_GAP / (1 + links as u32), LONGEST_GAP);
        let gap = if gap < SHORTEST_GAP { Duration::ZERO } else { gap };
        (gap.abs_diff(self.gap) > self.gap / 3).then(|| {
            self.gap = gap;
            gap
        })
    }

    pub fn on_dial(&mut self, now: Instant) {
        self.last_began = Some(now);
    }

    /// Whether to answer a knock, which invites a dial.
    pub fn invites(&mut self, now: Instant, backlog: Duration, need: Need) -> bool {
        let gap = backlog.min(LONGEST_GAP) * if need == Need::CanWait { mesh::LEISURE } else { 1 };
        let is_due = backlog < SHORTEST_GAP
            || need == Need::Pressing
            || self.ignored_knocks >= MOST_IGNORED
            || self.last_began.is_none_or(|it| now - it >= gap);
        match is_due {
            true => (self.last_began, self.ignored_knocks) = (Some(now), 0),
            false => self.ignored_knocks += 1,
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_behind_answers_fewer_knocks_but_at_least_one_in_twenty() {
        let answered = [0, 20, 900].map(|backlog| {
            let (mut pace, backlog) = (Pace::new(), Duration::from_millis(backlog));
            (0..100).filter(|it| pace.invites(Instant(it * 10_000), backlog, Need::Usual)).count()
        });
        assert_eq!(answered, [100, 50, 5]);
    }

    #[test]
    fn a_busy_node_answers_every_pressing_knock_and_few_that_can_wait() {
        let answered = [Need::Pressing, Need::CanWait].map(|need| {
            let (mut pace, backlog) = (Pace::new(), Duration::from_millis(20));
            (0..100).filter(|it| pace.invites(Instant(it * 10_000), backlog, need)).count()
        });
        assert_eq!(answered, [100, 7]);
    }
}
