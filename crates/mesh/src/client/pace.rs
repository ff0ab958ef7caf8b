//! What an origin learns from its errands: how long they take, and which keepers to ask last.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId};

use crate::core::Core;
use crate::transfer::stall::Patience;
use crate::wire::frame::{ShortId, Work};
use crate::wire::grid::Cell;

const FIRST_HEDGE: Duration = Duration::from_millis(400);
const MIN_HEDGE: Duration = Duration::from_millis(50);
const MAX_HEDGE: Duration = Duration::from_millis(1500);
/// How long a keeper that failed is asked last.
const DOUBT: Duration = Duration::from_secs(2);
const MAX_DOUBTED: usize = 256;

#[derive(Default)]
pub struct Pace {
    /// For writes and reads, by the topic's distance in the grid.
    estimates: [[Option<Estimate>; 3]; 2],
    /// The seconds that any errand takes for each hop, which stand in for a missing estimate.
    hop: Option<f32>,
    doubted: Map<NodeId, Instant>,
    /// Keepers that kept an errand waiting, and have proven nothing since.
    overdue: Map<ShortId, Instant>,
    pub patience: Patience,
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

    pub fn doubt(&mut self, now: Instant, keeper: NodeId) {
        if self.doubted.len() < MAX_DOUBTED {
            self.doubted.insert(keeper, now + DOUBT);
        }
    }

    pub fn miss(&mut self, now: Instant, keeper: &NodeId) {
        if self.overdue.len() < MAX_DOUBTED {
            self.overdue.insert(keeper.into(), now + DOUBT);
        }
    }

    pub fn hear_from(&mut self, keeper: ShortId) {
        self.overdue.swap_remove(&keeper);
    }

    pub fn tick(&mut self, now: Instant) {
        self.patience.tick();
        self.overdue.retain(|_, until| *until > now);
        self.doubted.retain(|_, until| *until > now);
    }
}

/// The links of a straight path that has no short cut.
fn longest_path(work: &Work, here: Cell) -> f32 {
    f32::from(here.distance(work.topic().prefix()) + 1)
}

impl Core {
    /// Whether `keeper` has failed lately, seems frozen, has all it can take, or has lost our trust.
    pub(crate) fn doubts(&self, keeper: &NodeId) -> bool {
        self.pace.doubted.contains_key(keeper)
            || self.pace.overdue.contains_key(&ShortId::from(keeper))
            || self.links.to(keeper).is_some_and(|(_, link)| {
                link.is_full()
                    || link.score.is_stalled()
                    || link.score.is_silent(self.now.instant)
                    || !self.ledger.trusted(link.account)
            })
    }

    /// Sorts a group: homes before spares, and among them this node first.
    pub(crate) fn keeper_order(&self, rank: usize, keeper: &NodeId) -> (bool, bool, usize) {
        (rank >= COPIES, *keeper != self.id, rank)
    }
}
