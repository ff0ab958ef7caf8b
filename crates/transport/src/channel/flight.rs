//! The segments that the peer has not acknowledged: which are lost, and when to try again.

use std::collections::VecDeque;
use std::time::Duration;

use base::Instant;

use super::contents::{Ack, Chunk, Delay, LONGEST_UNANSWERED, Segment, Timing};
use super::outbox::Needs;
use super::patience::Patience;
use super::trip::Timeouts;
use super::{Broken, MAX_SPAN};

#[derive(Default)]
pub struct Flight {
    /// From segment `first` on. `None` once acknowledged.
    segments: VecDeque<Option<Sent>>,
    first: u64,
    bytes: usize,
    /// How many of the last have yet to be sent, and those that are to be sent again.
    fresh: u64,
    due: VecDeque<u64>,
    /// Whatever is unacknowledged, below this number and stamped before this time, was overtaken.
    overtaken: (u64, Instant),
    /// Until when the peer had waited for a newer packet, less the way there.
    awaited: Instant,
    timer: Option<Instant>,
    /// When the peer will find the link quiet, less the way there.
    quiet: Instant,
    /// No segment times out before this.
    not_before: Instant,
    /// Timeouts since the last news.
    timeouts: u8,
    pub patience: Patience,
}

pub struct Sent {
    chunks: Vec<Chunk>,
    pub needs: Needs,
    pub bytes: usize,
    /// `None` while it is to be sent.
    stamp: Option<Instant>,
    /// `None` until it is first sent.
    timing: Option<Timing>,
}

/// What a timer found.
#[derive(Default)]
pub struct Losses {
    pub bytes: usize,
    /// A segment has timed out, which no scattered loss explains.
    pub alarming: bool,
}

impl Flight {
    pub fn push(&mut self, chunks: Vec<Chunk>, needs: Needs, bytes: usize) {
        self.fresh += 1;
        self.bytes += bytes;
        self.segments.reserve_exact(usize::from(self.segments.capacity() == 0));
        self.segments.push_back(Some(Sent { chunks, needs, bytes, stamp: None, timing: None }));
    }

    /// How many segments there have been.
    pub fn end(&self) -> u64 {
        self.first + self.segments.len() as u64
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.segments.len() as u64 >= MAX_SPAN
    }

    pub fn has_fresh(&self) -> bool {
        self.fresh > 0
    }

    /// Whether another new segment is ready to follow the next.
    pub fn has_more(&self) -> bool {
        self.fresh > 1
    }

    pub fn has_lost(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn timer(&self) -> Option<Instant> {
        self.timer
    }

    /// The next segment to send, in a packet with this `stamp`. A new one gets the `timing` chosen,
    /// and a lost one goes only if it `may_resend`.
    pub fn send(
        &mut self,
        stamp: Instant,
        timeouts: Timeouts,
        may_resend: bool,
        timing: impl FnOnce(&mut Needs) -> Timing,
    ) -> Option<(Segment, Needs)> {
        let number = self.due.pop_front_if(|_| may_resend).or_else(|| {
            self.fresh = self.fresh.checked_sub(1)?;
            Some(self.end() - self.fresh - 1)
        })?;
        super::release_spare(&mut self.due);
        let sent = self.segments[(number - self.first) as usize].as_mut().expect("it is due");
        let timing = if sent.timing.is_some() { Timing::Overdue } else { timing(&mut sent.needs) };
        (sent.stamp, sent.timing) = (Some(stamp), Some(timing));
        if let Timing::WhenQuiet(delay) = timing {
            self.quiet = stamp + delay.into();
        }
        let deadline = timing.delay().map(|it| (stamp + timeouts.ack + it).max(self.not_before));
        self.timer = self.timer.into_iter().chain(deadline).min();
        Some((Segment { number, timing, chunks: sent.chunks.clone() }, sent.needs))
    }

    /// Calls `arrived` for each segment that the acknowledgement is the first to name.
    pub fn on_ack(&mut self, ack: &Ack, mut arrived: impl FnMut(&Sent)) -> Result<(), Broken> {
        let (first, mut named) = (self.first, 0);
        for range in std::iter::once(&(0..ack.below)).chain(&ack.ranges) {
            if range.start < named || range.end < range.start || range.end > self.end() - self.fresh
            {
                return Err("an acknowledgement names what was never sent");
            }
            named = range.end;
            let places = range.start.saturating_sub(first) as usize
                ..range.end.saturating_sub(first) as usize;
            for sent in self.segments.range_mut(places).filter_map(Option::take) {
                self.bytes -= sent.bytes;
                arrived(&sent);
            }
        }
        let is_open = |number: &u64| self.segments[(number - first) as usize].is_some();
        self.due.retain(is_open);
        while self.segments.pop_front_if(|it| it.is_none()).is_some() {
            (self.first, self.patience) = (self.first + 1, Patience::default());
        }
        super::release_spare(&mut self.segments);
        if ack.newest > self.overtaken.1 {
            self.overtaken = (if ack.ranges.is_full() { named } else { u64::MAX }, ack.newest);
            self.timeouts = 0;
            self.awaited = ack.newest + Duration::from_micros(ack.age_us.into());
        }
        Ok(())
    }

    /// Waits at least until `at` for what is not overtaken, since the peer is making progress.
    pub fn wait_until(&mut self, at: Instant) {
        self.not_before = at;
    }

    /// The peer lacks our acknowledgement, and so also whatever left with it before `before`.
    pub fn on_asked_again(&mut self, before: Instant) {
        for (number, sent) in (self.first..).zip(&mut self.segments) {
            let Some(sent) = sent.as_mut().filter(|it| it.timing == Some(Timing::Never)) else {
                continue;
            };
            self.due.extend(sent.stamp.take_if(|stamp| *stamp < before).map(|_| number));
        }
    }

    /// Makes due what is lost, and sets the timer. `trip` is the latest round trip.
    pub fn review(
        &mut self,
        now: Instant,
        trip: Duration,
        timeouts: Timeouts,
    ) -> Result<Losses, Broken> {
        let (mut losses, mut expired, mut timer) = (Losses::default(), None, None::<Instant>);
        for (number, sent) in (self.first..).zip(&mut self.segments) {
            let Some(sent @ &mut Sent { stamp: Some(stamp), .. }) = sent.as_mut() else { continue };
            let is_missed = matches!(sent.timing, Some(Timing::WhenQuiet(_)))
                && stamp + (timeouts.missed() - timeouts.reordering) < self.awaited;
            let overtaken = number < self.overtaken.0 && (stamp < self.overtaken.1 || is_missed);
            let deadline = match sent.timing.and_then(Timing::delay) {
                _ if overtaken => stamp + trip + timeouts.reordering,
                Some(delay) if matches!(sent.timing, Some(Timing::WhenQuiet(_))) => {
                    let due =
                        self.quiet.clamp(stamp + delay, stamp + delay.max(LONGEST_UNANSWERED));
                    (due + timeouts.ack).max(self.not_before)
                }
                Some(delay) => (stamp + timeouts.ack + delay).max(self.not_before),
                None => continue,
            };
            if deadline > now {
                timer = Some(timer.map_or(deadline, |timer| timer.min(deadline)));
            } else if overtaken {
                losses.bytes += sent.bytes;
                sent.stamp = None;
                self.due.push_back(number);
                if number == self.first {
                    self.patience.strike(now, timeouts, Duration::ZERO)?;
                }
            } else {
                expired = Some(number);
            }
        }
        // The answer to the last one shows the fate of all before it.
        if let Some(number) = expired {
            let sent = self.segments[(number - self.first) as usize].as_mut().expect("it expired");
            self.timeouts = self.timeouts.saturating_add(1);
            losses.bytes += sent.bytes;
            losses.alarming = sent.needs.copy || self.timeouts > 1;
            sent.stamp = None;
            self.due.push_back(number);
            let delay =
                if sent.needs.is_patient() { sent.needs.ack_within } else { Delay::default() };
            self.not_before = now + self.patience.strike(now, timeouts, delay.into())?;
            timer = Some(self.not_before);
        }
        self.timer = timer;
        Ok(losses)
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeouts > 0
    }
}
