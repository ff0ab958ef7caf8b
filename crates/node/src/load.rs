//! Measures standing queues. As in CoDel, a wait counts only if it lasted through a whole interval,
//! so neither a burst nor one slow sync looks like overload.

use std::time::{Duration, Instant};

use mesh::Load;

const INTERVAL: Duration = Duration::from_millis(150);
/// Shorter waits are not worth telling the core.
const BUSY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct LoadMeter {
    /// When the interval began, and the least of each wait since.
    interval: Option<(Instant, Load)>,
    busy: bool,
}

impl LoadMeter {
    /// Takes the waits of one turn, and returns a report if one is due.
    pub fn observe(&mut self, now: Instant, waits: Load) -> Option<Load> {
        let (start, least) = self.interval.get_or_insert((now, waits));
        least.cpu = least.cpu.min(waits.cpu);
        least.uplink = least.uplink.min(waits.uplink);
        least.disk = least.disk.min(waits.disk);
        if now - *start < INTERVAL {
            return None;
        }
        let (_, load) = self.interval.take()?;
        let was_busy =
            std::mem::replace(&mut self.busy, load.cpu.max(load.uplink).max(load.disk) >= BUSY);
        if self.busy { Some(load) } else { was_busy.then(Load::default) }
    }

    /// A node that was reported as busy must not sleep past the report that it no longer is.
    pub fn next_turn(&self, now: Instant) -> Option<Instant> {
        self.busy.then(|| self.interval.map_or(now, |(start, _)| start + INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_wait_is_reported_and_its_end_once() {
        let (mut meter, start) = (LoadMeter::default(), Instant::now());
        let waiting = |ms| Load { disk: Duration::from_millis(ms), ..Load::default() };
        let wait_at = |ms| if ms == 50 || (470..640).contains(&ms) { 80 } else { 0 };
        let reports: Vec<_> = (0..2000)
            .step_by(10)
            .filter_map(|ms| meter.observe(start + Duration::from_millis(ms), waiting(wait_at(ms))))
            .collect();
        assert_eq!(reports, [waiting(80), waiting(0)]);
    }
}
