//! The segments that the peer has not acknowledged: which are lost, and when to try again.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use base::Instant;

use super::contents::{Ack, Chunk, Delay, LONGEST_UNANSWERED, Segment, Timing};
use super::outbox::Needs;
use super::patience::Patience;
use super::trip::Timeouts;
use super::{Broken, MAX_SPAN};

/// A countersignature or a hello is sent again at least this often, however slow its link has been.
/// Two ledgers must agree within ten seconds of a heal, which nothing but a packet can show.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Flight {
    /// From segment `first` on. `None` once acknowledged.
    segments: VecDeque<Option<Sent>>,
    first: u64,
    bytes: usize,
    /// The part of those that holds only this node's own publishes.
    upload_bytes: usize,
    /// How many of the last have yet to be sent, and those that are to be sent again.
    fresh: u64,
    due: BinaryHeap<Reverse<(Precedence, u64)>>,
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
    pub last_resends: u8, pub cause: &'static str,
}

/// The order in which lost segments are sent again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    First,
    Ordinary,
    Upload,
}

pub struct Sent {
    chunks: Vec<Chunk>,
    pub needs: Needs,
    pub bytes: usize,
    /// `None` while it is to be sent.
    stamp: Option<Instant>,
    /// `None` until it is first sent.
    timing: Option<Timing>,
    pub resends: u8,
}

impl Sent {
    /// When it is sent again at the latest.
    fn last_call(&self) -> Option<Instant> {
        self.stamp.filter(|_| self.needs.is_first).map(|stamp| stamp + FIRST_TIMEOUT)
    }

    /// Returns its place among those that are to be sent again.
    fn make_due(&mut self, number: u64) -> Reverse<(Precedence, u64)> {
        self.stamp = None;
        let precedence = match self.needs {
            Needs { is_first: true, .. } => Precedence::First,
            Needs { is_upload: true, .. } => Precedence::Upload,
            _ => Precedence::Ordinary,
        };
        Reverse((precedence, number))
    }

    fn upload_bytes(&self) -> usize {
        if self.needs.is_upload { self.bytes } else { 0 }
    }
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
        let sent = Sent { chunks, needs, bytes, stamp: None, timing: None, resends: 0 };
        self.upload_bytes += sent.upload_bytes();
        self.segments.push_back(Some(sent));
    }

    /// How many segments there have been.
    pub fn end(&self) -> u64 {
        self.first + self.segments.len() as u64
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn upload_bytes(&self) -> usize {
        self.upload_bytes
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

    /// Whether a lost segment can leave now, on a link that may be waiting for its pace.
    pub fn may_resend(&self, is_paced: bool) -> bool {
        self.due.peek().is_some_and(|Reverse((it, _))| !is_paced || *it == Precedence::First)
    }

    pub fn timer(&self) -> Option<Instant> {
        self.timer
    }

    /// The next segment to send, in a packet with this `stamp`. A new one gets the `timing` chosen.
    pub fn send(
        &mut self,
        stamp: Instant,
        timeouts: Timeouts,
        is_paced: bool,
        timing: impl FnOnce(&mut Needs) -> Timing,
    ) -> Option<(Segment, Needs)> {
        let lost = if self.may_resend(is_paced) { self.due.pop() } else { None };
        let number = lost.map(|Reverse((_, number))| number).or_else(|| {
            self.fresh = self.fresh.checked_sub(1)?;
            Some(self.end() - self.fresh - 1)
        })?;
        if self.due.is_empty() {
            self.due.shrink_to(32);
        }
        let sent = self.segments[(number - self.first) as usize].as_mut().expect("it is due");
        sent.resends = sent.resends.saturating_add(sent.timing.is_some().into());
        self.last_resends = sent.resends;
        let timing = if sent.timing.is_some() { Timing::Overdue } else { timing(&mut sent.needs) };
        (sent.stamp, sent.timing) = (Some(stamp), Some(timing));
        if let Timing::WhenQuiet(delay) = timing {
            self.quiet = stamp + delay.into();
        }
        let deadline = timing.delay().map(|it| (stamp + timeouts.ack + it).max(self.not_before));
        self.timer = self.timer.into_iter().chain(deadline).chain(sent.last_call()).min();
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
                self.upload_bytes -= sent.upload_bytes();
                arrived(&sent);
            }
        }
        self.due.retain(|Reverse((_, number))| self.segments[(number - first) as usize].is_some());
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
            if sent.stamp.is_some_and(|stamp| stamp < before) { self.cause = "asked";
                self.due.push(sent.make_due(number));
            }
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
        let (mut expired_first, mut last_call) = (None, Instant::MAX);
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
            let deadline = sent.last_call().map_or(deadline, |at| deadline.min(at));
            if deadline > now {
                timer = Some(timer.map_or(deadline, |timer| timer.min(deadline)));
                last_call = last_call.min(sent.last_call().unwrap_or(Instant::MAX));
            } else if overtaken { self.cause = "overtaken";
                losses.bytes += sent.bytes;
                self.due.push(sent.make_due(number));
                if number == self.first {
                    self.patience.strike(now, timeouts, Duration::ZERO)?;
                }
            } else {
                expired = Some(number);
                expired_first = expired.filter(|_| sent.needs.is_first).or(expired_first);
            }
        }
        // The answer to one shows the fate of all that left before it.
        if let Some(number) = expired_first.or(expired) { self.cause = "timeout";
            let sent = self.segments[(number - self.first) as usize].as_mut().expect("it expired");
            self.timeouts = self.timeouts.saturating_add(1);
            losses.bytes += sent.bytes;
            losses.alarming = sent.needs.copy || self.timeouts > 1;
            self.due.push(sent.make_due(number));
            let delay =
                if sent.needs.is_patient() { sent.needs.ack_within } else { Delay::default() };
            self.not_before = now + self.patience.strike(now, timeouts, delay.into())?;
            timer = Some(self.not_before.min(last_call));
        }
        self.timer = timer;
        Ok(losses)
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeouts > 0
    }
}
