//! What an origin learns from its errands: how long they take.

use std::time::Duration;

use crate::wire::frame::Work;
use crate::wire::grid::Cell;

const FIRST_HEDGE: Duration = Duration::from_millis(400);
const MIN_HEDGE: Duration = Duration::from_millis(50);
const MAX_HEDGE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Pace {
    /// For writes and reads, by the topic's distance in the grid.
    estimates: [[Option<Estimate>; 3]; 2],
    /// The seconds that any errand takes for each hop, which stand in for a missing estimate.
    hop: Option<f32>,
}

/// A running mean and mean deviation, in seconds.
#[derive(Clone, Copy)]
struct Estimate {
    mean: f32,
    deviation: f32,
}

impl Pace {
    pub fn hedge_after(&mut self, work: &Work, here: Cell) -> Duration {
        let hops = longest_path(work, here);
        let guess = self.hop.map(|hop| Estimate { mean: hops * hop, deviation: 0.0 });
        self.estimate(work, here).or(guess).map_or(FIRST_HEDGE, |Estimate { mean, deviation }| {
            Duration::from_secs_f32(mean + (4.0 * deviation).max(0.6 * mean))
                .clamp(MIN_HEDGE, MAX_HEDGE)
        })
    }

    /// An errand `took` so long to cross so many `links`.
    pub fn record(&mut self, work: &Work, here: Cell, took: Duration, links: u8) {
        let took = took.min(MAX_HEDGE).as_secs_f32();
        let each = took / f32::from(links.max(1));
        // The first may have had a short cut, which the next must not be expected to have.
        let first = took.max(each * longest_path(work, here)).min(0.25);
        self.hop = Some(self.hop.map_or(each, |hop| hop + (each.min(2.0 * hop) - hop) / 4.0));
        let estimate = self
            .estimate(work, here)
            .get_or_insert(Estimate { mean: first, deviation: first / 6.0 });
        // Errands that waited for a hedge would otherwise push the next hedge later and later.
        let error = (took - estimate.mean).min(estimate.mean / 2.0 + 0.01);
        estimate.mean += error / 16.0;
        estimate.deviation += (error.abs() - estimate.deviation) / 16.0;
    }

    fn estimate(&mut self, work: &Work, here: Cell) -> &mut Option<Estimate> {
        let distance = here.distance(work.topic().prefix());
        &mut self.estimates[usize::from(work.is_read())][usize::from(distance)]
    }
}

/// The links of a straight path that has no short cut.
fn longest_path(work: &Work, here: Cell) -> f32 {
    f32::from(here.distance(work.topic().prefix()) + 1)
}
