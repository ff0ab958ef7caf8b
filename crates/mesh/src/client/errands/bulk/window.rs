//! How many bytes of large publishes may be under way: what the line has been seen to carry in a moment.

use std::time::Duration;

use super::line::Load;

const FIRST_WINDOW: usize = 16 << 10;
/// What a lone publish is taken to take, until one has been timed.
const LONG_PATH: Duration = Duration::from_secs(1);
/// The time that a burst after a lone publish may take, should the line prove to be all its delay.
const RISKED: Duration = Duration::from_millis(2500);
/// How much longer than one alone a publish may take for sharing the line.
const QUEUEING: Duration = Duration::from_millis(400);

pub struct Window {
    size: usize,
    /// What the last took that had the line to itself, or any quicker one since.
    alone: Duration,
    /// So much of that is known to be the path's, and not the line's.
    pub trip: Duration,
    /// Some have been seen to slow each other.
    has_queued: bool,
    /// The last publish and the last to another group, with what each took.
    latest: [Option<(Load, Duration)>; 2],
}

impl Default for Window {
    fn default() -> Self {
        let (trip, has_queued, latest) = Default::default();
        Self { size: FIRST_WINDOW, alone: LONG_PATH, trip, has_queued, latest }
    }
}

impl Window {
    pub fn has_room(&self, ahead: usize, bytes: usize) -> bool {
        ahead == 0 || ahead + bytes <= self.size
    }

    /// The longest that the line explains. Its own group cannot tell, since that may be what is slow.
    pub fn time_for(&self, load: Load) -> Duration {
        let other = self.latest.iter().flatten().find(|it| it.0.group != load.group);
        let Some(&(other, took)) = other else { return RISKED };
        let larger = load.bytes.saturating_sub(other.bytes) as f64 / other.bytes as f64;
        let expected = took + took.saturating_sub(self.trip).mul_f64(larger);
        (2 * expected).min(RISKED.max(2 * took))
    }

    /// A publish `took` so long. So many bytes were `ahead` of it, and under way `together` with its own.
    pub fn learn(&mut self, load: Load, ahead: usize, together: usize, took: Duration) {
        let last = self.latest[0].replace((load, took));
        self.latest[1] = last.filter(|it| it.0.group != load.group).or(self.latest[1]);
        let bytes = load.bytes;
        let (is_alone, is_usual) = (together == bytes, took.abs_diff(self.alone) < QUEUEING / 8);
        self.alone = if is_alone { took } else { self.alone.min(took) };
        let on_line = |time: Duration| time - self.trip.min(self.alone * 63 / 64);
        let carried =
            |time| (together as f64 * on_line(time).div_duration_f64(on_line(took))) as usize;
        let (queued, fits) = (took - self.alone, carried(self.alone + QUEUEING));
        self.has_queued |= queued > QUEUEING;
        let trial = if self.has_queued { bytes / 64 } else { 2 * bytes };
        self.size = fits.max(match () {
            _ if queued > QUEUEING => 0,
            // Its time may have been the path's and not the line's, which only a second beside it can show.
            _ if is_alone => self.size.saturating_add(trial).min(carried(RISKED.max(took))),
            _ if is_usual => self.size.max(3 * (ahead + bytes)),
            _ => self.size,
        });
    }
}
