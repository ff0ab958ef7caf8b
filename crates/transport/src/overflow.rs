//! A queue before the socket that overflows, as that of a full tunnel, router or network card does.
//!
//! No wait shows it, and links that carry a packet a second have no window to cut. Each would try
//! its segments up to nine times and then end, which keeps the queue full. So a node whose segments
//! mostly need several tries counts that as a backlog, and both ends of all its links slow down.
//! See `journal/a-machine-that-drops-packets.md`.

use std::time::Duration;

use base::{Fading, Instant};

/// The mean resends of a segment that mean nothing: a line that loses 18% each way needs so many.
const SCATTERED: f32 = 0.5;
/// The backlog for each further one.
const STEP: Duration = Duration::from_millis(400);
/// No segment counts for more.
const MOST_RESENDS: u8 = 4;
/// A mean is of at least so many acknowledgements, and so long.
const PERIOD: (u32, Duration) = (6, Duration::from_millis(400));

#[derive(Default)]
pub struct Overflow {
    /// Of this period.
    began: Instant,
    acknowledged: u32,
    resends: u32,
    /// The last one's mean. What a pause or a short cut has held up comes within one.
    last: f32,
    backlog: Fading,
}

impl Overflow {
    /// Takes an acknowledgement of a segment that had so many `resends`.
    pub fn on_acknowledged(&mut self, now: Instant, resends: u8) {
        if self.acknowledged == 0 {
            self.began = now;
        }
        self.acknowledged += 1;
        self.resends += u32::from(resends.min(MOST_RESENDS));
        if self.acknowledged >= PERIOD.0 && now - self.began >= PERIOD.1 {
            let mean = self.resends as f32 / self.acknowledged as f32;
            let knob = |name: &str, d: f32| std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(d);
            let old = self.backlog(now);
            let floor = Duration::from_secs_f32(knob("K_FIRST", 0.25));
            let backlog = if mean.min(self.last) > knob("K_ON", 1.0) || old >= floor / 2 && mean > knob("K_OFF", 0.5) {
                (2 * old).max(floor).min(Duration::from_secs_f32(knob("K_MAX", 3.0)))
            } else { old.mul_f32(knob("K_DOWN", 0.5)) };
            if let (Ok(f), true) = (std::env::var("OTRACE"), backlog > Duration::from_millis(20) || mean > 0.5) {
                use std::io::Write;
                let _ = std::fs::OpenOptions::new().append(true).create(true).open(f).unwrap().write_all(format!("{} {} {} {mean} {}\n", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs(), std::env::var("SLOW_STATE").unwrap().rsplit('-').next().unwrap(), std::process::id(), backlog.as_millis()).as_bytes());
            }
            let backlog = Fading::new(now, backlog);
            *self = Self { last: mean, backlog, ..Self::default() };
        }
    }

    pub fn backlog(&self, now: Instant) -> Duration {
        self.backlog.at(now)
    }
}
