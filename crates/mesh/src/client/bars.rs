//! The keepers that refuse this node's own work for its operator's allowance.
//!
//! A refusal costs a keeper traffic, so one that has just refused is not asked. After that it is
//! asked before the others: or they would store copies that make no quorum, which repair would then
//! hand to the keeper that refused.

use std::time::Duration;

use base::{Instant, Map, NodeId, Refusal};

use crate::wire::frame::ShortId;

const PAUSE: Duration = Duration::from_millis(500);
/// Clears away keepers that have left.
const MEMORY: Duration = Duration::from_secs(7 * 24 * 3600);

/// By keeper, and whether for reads: its refusal, and when that came.
#[derive(Default)]
pub struct Bars(Map<(ShortId, bool), (Refusal, Instant)>);

impl Bars {
    pub fn on_refused(&mut self, now: Instant, keeper: &NodeId, is_read: bool, reason: Refusal) {
        if self.0.insert((keeper.into(), is_read), (reason, now)).is_none() {
            self.0.retain(|_, it| now - it.1 < MEMORY);
        }
    }

    pub fn on_served(&mut self, keeper: &NodeId, is_read: bool) {
        self.0.swap_remove(&(ShortId::from(keeper), is_read));
    }

    /// The refusal of a keeper that is not to be asked yet.
    pub fn forbids(&self, now: Instant, keeper: &NodeId, is_read: bool) -> Option<Refusal> {
        let &(reason, at) = self.0.get(&(ShortId::from(keeper), is_read))?;
        (now - at < PAUSE).then_some(reason)
    }

    /// Whether a keeper refused the last time.
    pub fn has(&self, keeper: &NodeId, is_read: bool) -> bool {
        self.0.contains_key(&(ShortId::from(keeper), is_read))
    }
}
