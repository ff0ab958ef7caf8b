//! Finding the groups of this store that most keepers have long been missing from.
//!
//! Those may be acknowledging messages beyond a partition, and cannot ring. So this one rings all
//! watchers there once. Their reads then fail, and their streams say that they are held up.

use std::time::Duration;

use base::{Instant, Map, NodeId, Span};

use super::Context;

/// Every watcher of the span reads, so a brief fault must not count.
const PATIENCE: Duration = Duration::from_secs(30);

/// When each span's alarm is due. Never, once it has been raised.
#[derive(Default)]
pub struct Outages(Map<Span, Instant>);

impl Outages {
    /// Returns the spans whose alarm has come due. Only the links to `fellows` are ever tested.
    pub fn tick(&mut self, cx: &Context, fellows: &[NodeId]) -> Vec<Span> {
        let me = cx.identity.id();
        let is_there = |id: &NodeId| *id == me || cx.links.to(id).is_some();
        if fellows.iter().filter(|id| !is_there(id)).count() < 2 || cx.links.is_isolated() {
            self.0.clear();
            return Vec::new();
        }
        let lacks_quorum = |keepers: &[NodeId]| {
            keepers.iter().filter(|id| is_there(id)).count() < replica::majority(keepers.len())
        };
        // On the small side of a partition most groups do, and the listeners there find that out themselves.
        let is_on_large_side = |keepers: &[NodeId]| {
            let others = fellows.iter().filter(|id| !keepers.contains(id));
            let (there, all) = (others.clone().filter(|id| is_there(id)).count(), others.count());
            all == 0 || 2 * there > all
        };
        let out = cx
            .directory
            .groups_of(&me)
            .filter(|it| lacks_quorum(&it.keepers) && is_on_large_side(&it.keepers));
        let due = |span| self.0.get(&span).copied().unwrap_or(cx.now + PATIENCE);
        self.0 = out.map(|it| (it.span, due(it.span))).collect();
        let raised = self.0.iter_mut().filter(|it| *it.1 <= cx.now);
        raised
            .map(|(span, due)| {
                *due = Instant::MAX;
                *span
            })
            .collect()
    }
}
