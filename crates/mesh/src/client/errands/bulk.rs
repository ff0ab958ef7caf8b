//! How many bytes of large publishes may be under way: what the line has been seen to carry in a moment.
//!
//! Those that share a slow line all end together, and then too late for their proofs to count. A gate
//! does not prevent that, since it counts errands.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Lane;

/// A smaller publish is left to its gate alone, so chat never waits behind files.
pub const LARGE: usize = 4 << 10;
const FIRST_WINDOW: usize = 16 << 10;
/// What a lone publish is taken to take, until one has been timed.
const LONG_PATH: Duration = Duration::from_secs(1);
/// The time that a burst after a lone publish may take, should the line prove to be all its delay.
const RISKED: Duration = Duration::from_millis(2500);
/// How much longer than one alone a publish may take for sharing the line.
const QUEUEING: Duration = Duration::from_millis(400);

pub struct Bulk {
    under_way: usize,
    window: usize,
    /// What the last took that had the line to itself, or any quicker one since.
    alone: Duration,
    /// So much of that is known to be the path's, and not the line's.
    pub trip: Duration,
    /// Some have been seen to slow each other.
    has_queued: bool,
    /// Errands with their bytes: the ordinary, and the hot.
    lines: [VecDeque<(u64, usize)>; 2],
}

/// One errand's part of the window.
pub struct Share {
    bytes: usize,
    /// What was under way before it.
    ahead: usize,
}

impl Bulk {
    pub fn new() -> Self {
        let (under_way, trip, has_queued, lines) = Default::default();
        Self { under_way, window: FIRST_WINDOW, alone: LONG_PATH, trip, has_queued, lines }
    }

    /// Without a share, the errand has joined the line.
    pub fn enter(&mut self, errand: u64, bytes: usize, lane: Lane) -> Option<Share> {
        let at = usize::from(lane == Lane::Hot);
        let is_first = self.lines[..=at].iter().all(VecDeque::is_empty);
        let share = is_first.then(|| self.admit(bytes)).flatten();
        self.lines[at].extend(share.is_none().then_some((errand, bytes)));
        share
    }

    /// Lets the first errand that is still `in_line` through, if there is room.
    pub fn next(&mut self, in_line: impl Fn(u64) -> bool) -> Option<(u64, Share)> {
        for line in &mut self.lines {
            while line.pop_front_if(|it| !in_line(it.0)).is_some() {}
        }
        let at = self.lines.iter().position(|line| !line.is_empty())?;
        let share = self.admit(self.lines[at][0].1)?;
        Some((self.lines[at].pop_front()?.0, share))
    }

    /// It `took` so long, unless that says nothing of the line.
    pub fn leave(&mut self, Share { bytes, ahead }: Share, took: Option<Duration>) {
        let together = self.under_way.max(ahead + bytes);
        self.under_way -= bytes;
        let Some(took) = took else { return };
        let (is_alone, is_usual) = (together == bytes, took.abs_diff(self.alone) < QUEUEING / 8);
        self.alone = if is_alone { took } else { self.alone.min(took) };
        let on_line = |time: Duration| time - self.trip.min(self.alone * 63 / 64);
        let carried =
            |time| (together as f64 * on_line(time).div_duration_f64(on_line(took))) as usize;
        let (queued, fits) = (took - self.alone, carried(self.alone + QUEUEING));
        self.has_queued |= queued > QUEUEING;
        let trial = if self.has_queued { bytes / 64 } else { 2 * bytes };
        self.window = fits.max(match () {
            _ if queued > QUEUEING => 0,
            // Its time may have been the path's and not the line's, which only a second beside it can show.
            _ if is_alone => self.window.saturating_add(trial).min(carried(RISKED.max(took))),
            _ if is_usual => self.window.max(3 * (ahead + bytes)),
            _ => self.window,
        });
    }

    fn admit(&mut self, bytes: usize) -> Option<Share> {
        let ahead = self.under_way;
        (ahead == 0 || ahead + bytes <= self.window).then(|| {
            self.under_way += bytes;
            Share { bytes, ahead }
        })
    }
}
