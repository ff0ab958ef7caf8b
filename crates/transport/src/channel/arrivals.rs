//! Which of the peer's segments have come, and when to say so.

use std::ops::Range;
use std::time::Duration;

use base::Instant;

use super::contents::{Ack, Delay, LONGEST_UNANSWERED, MAX_RANGES, Timing};
use super::patience::Patience;
use super::trip::Timeouts;
use super::{Broken, MAX_SPAN, WINDOW};

/// So many segments are acknowledged at once.
const ACK_EVERY: u8 = 16;
/// A segment that follows the last by so many times its delay is unlikely to be followed in time.
pub const ALONE: u32 = 6;

#[derive(Default)]
pub struct Arrivals {
    /// Every segment below this has come, and those in `ranges`, which are in order.
    below: u64,
    ranges: Vec<Range<u64>>,
    /// How many segments the peer is known to have sent.
    known: u64,
    /// The stamp of its newest packet, and when that came.
    newest: (Instant, Instant),
    last_segment: Instant,
    /// Segments whose first acknowledgement the peer is waiting for.
    awaited: u8,
    /// When an acknowledgement must leave whatever comes, and when it must if nothing more does.
    due: Option<Instant>,
    quiet: Option<Instant>,
    /// When to point out the segments that are missing.
    chase: Option<Instant>,
    patience: Patience,
    told_read: u64,
    /// When the last acknowledgement left, unless a segment has come since.
    told: Option<Instant>,
}

impl Arrivals {
    pub fn newest(&self) -> Instant {
        self.newest.0
    }

    /// How much longer than the newest packet an older one has taken.
    pub fn overtaken_by(&self, now: Instant, stamp: Instant) -> Option<Duration> {
        (stamp < self.newest.0).then(|| (self.newest.0 - stamp) + (now - self.newest.1))
    }

    pub fn on_packet(&mut self, now: Instant, stamp: Instant) {
        if stamp > self.newest.0 {
            self.newest = (stamp, now);
            self.patience.on_heard();
        }
    }

    /// Returns whether the segment is new.
    pub fn on_segment(
        &mut self,
        now: Instant,
        number: u64,
        timing: Timing,
    ) -> Result<bool, Broken> {
        if number >= self.below + MAX_SPAN {
            return Err("a segment is too far ahead");
        }
        if !self.insert(number) {
            return Ok(false);
        }
        self.told = None;
        let quiet_for = now - std::mem::replace(&mut self.last_segment, now);
        if let Some(delay) = timing.delay() {
            self.awaited = self.awaited.saturating_add(1);
            // Where nothing is likely to share it, waiting would only cost a wake-up.
            let alone = matches!(timing, Timing::Within(_)) && quiet_for > ALONE * delay;
            match timing {
                _ if alone || self.awaited >= ACK_EVERY => self.ack_by(now),
                Timing::WhenQuiet(_) => {
                    if number + 1 >= self.known {
                        self.quiet = Some(now + delay);
                    }
                    self.ack_by(now + delay.max(LONGEST_UNANSWERED));
                }
                _ => self.ack_by(now + delay),
            }
        }
        Ok(true)
    }

    fn insert(&mut self, number: u64) -> bool {
        let at = self.ranges.partition_point(|range| range.end <= number);
        if number < self.below || self.ranges.get(at).is_some_and(|it| it.contains(&number)) {
            return false;
        }
        let mut end = number + 1;
        if self.ranges.get(at).is_some_and(|next| next.start == end) {
            end = self.ranges.remove(at).end;
        }
        match self.ranges[..at].last_mut() {
            _ if number == self.below => (self.below, self.patience) = (end, Patience::default()),
            Some(before) if before.end == number => before.end = end,
            _ => self.ranges.insert(at, number..end),
        }
        true
    }

    /// Takes the news that the peer has sent `count` segments, of which `fresh` have just come.
    pub fn on_sent(&mut self, now: Instant, count: u64, fresh: u64, timeouts: Timeouts) {
        let opens_a_gap = count > self.known.saturating_add(fresh);
        self.known = self.known.max(count);
        if self.below >= self.known {
            self.chase = None;
        } else if opens_a_gap || self.chase.is_none() {
            let at = now + timeouts.reordering / 2;
            self.chase = Some(self.chase.map_or(at, |chase| chase.min(at)));
        }
    }

    /// Takes the cost of all that has been read, which a peer that sends much must hear of.
    pub fn on_read(&mut self, now: Instant, read: u64) {
        if read - self.told_read >= WINDOW as u64 / 16 {
            self.ack_by(now);
        }
    }

    /// The peer lacks any acknowledgement that left `before` then. A later one may be on its way.
    pub fn on_asked_again(&mut self, now: Instant, before: Instant) {
        if self.told.is_none_or(|told| told < before) {
            self.ack_by(now);
        }
    }

    pub fn ack_by(&mut self, at: Instant) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    /// When the next acknowledgement leaves at the latest.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn is_ack_due(&self, now: Instant) -> bool {
        self.due.into_iter().chain(self.quiet).any(|due| due <= now)
    }

    /// Whether the peer will send again, and so ask again, unless it gets our next acknowledgement.
    pub fn is_awaited(&self) -> bool {
        self.awaited > 0
    }

    pub fn timer(&self) -> Option<Instant> {
        [self.due, self.quiet, self.chase].into_iter().flatten().min()
    }

    pub fn on_timer(&mut self, now: Instant, timeouts: Timeouts) -> Result<(), Broken> {
        if self.chase.is_some_and(|at| at <= now) {
            self.chase = Some(now + self.patience.strike(now, timeouts, Duration::ZERO)?);
            self.ack_by(now);
        }
        Ok(())
    }

    pub fn ack(&self, now: Instant, read: u64, sent: u64, backlog: Delay) -> Ack {
        let (newest, came) = self.newest;
        let age = (now - came).min(Duration::from_secs(2));
        let ranges = self.ranges.iter().take(MAX_RANGES).cloned().collect();
        Ack {
            below: self.below,
            ranges,
            newest,
            age_us: age.as_micros() as u32,
            read,
            sent,
            backlog,
        }
    }

    pub fn on_ack_sent(&mut self, now: Instant, read: u64) {
        (self.due, self.quiet, self.awaited) = (None, None, 0);
        (self.told_read, self.told) = (read, Some(now));
    }
}
