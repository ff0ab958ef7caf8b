//! Messages that a [tip](crate::streams::tips) has named, and that a follower lacks.

use std::time::Duration;

use base::Instant;

use crate::streams::tips::MAX_PRINTS;
use crate::wire::frame::Print;

/// An honest source has brought a lone message by then, unless a packet was lost.
const PATIENCE: Duration = Duration::from_millis(500);
/// One that has brought others within this time gets as long, since a read would hold those up.
const BUSY_PATIENCE: Duration = Duration::from_secs(3);
/// A tip may be false. So each read for one doubles the pause before the next, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

#[derive(Default)]
pub struct Suspicion {
    lacking: Vec<Print>,
    /// Those that were named while it waited for the others.
    later: Vec<Print>,
    /// When it last read for a tip, and how long it then paused.
    read: Option<(Instant, Duration)>,
}

impl Suspicion {
    /// Returns when to [look again](Self::take_lacking), unless that is planned already. The
    /// follower last had a message when it was `fed`.
    pub fn add(
        &mut self,
        now: Instant,
        fed: Option<Instant>,
        prints: Vec<Print>,
    ) -> Option<Instant> {
        self.later.extend(prints);
        self.later.drain(..self.later.len().saturating_sub(MAX_PRINTS));
        if !self.lacking.is_empty() || self.later.is_empty() {
            return None;
        }
        self.lacking = std::mem::take(&mut self.later);
        let patience =
            if fed.is_some_and(|at| now - at < BUSY_PATIENCE) { BUSY_PATIENCE } else { PATIENCE };
        Some(self.read.map_or(now, |(at, pause)| at + pause).max(now + patience))
    }

    /// What the follower is to read history for, given what it `has` by now.
    pub fn take_lacking(&mut self, now: Instant, has: impl Fn(Print) -> bool) -> Vec<Print> {
        self.later.retain(|it| !has(*it));
        self.lacking.retain(|it| !has(*it));
        if !self.lacking.is_empty() {
            let last = self.read.filter(|(at, _)| now - *at < 2 * LONGEST_PAUSE);
            let pause = last.map_or(SHORTEST_PAUSE, |it| (2 * it.1).min(LONGEST_PAUSE));
            self.read = Some((now, pause));
            self.lacking.append(&mut self.later);
        }
        std::mem::take(&mut self.lacking)
    }
}

#[cfg(test)]
mod tests {
    use base::Key;

    use super::*;

    #[test]
    fn false_tips_without_end_cost_two_reads_a_minute() {
        let (mut suspicion, mut due, mut reads) = (Suspicion::default(), None, 0);
        for now in (0..6000).map(|tenth| Instant(tenth * 100_000)) {
            due = due.or(suspicion.add(now, None, vec![Print::of(Key::MIN)]));
            if due.take_if(|at| *at <= now).is_some() {
                reads += usize::from(!suspicion.take_lacking(now, |_| false).is_empty());
            }
        }
        assert!((18..25).contains(&reads), "{reads}");
    }
}
