//! The few peers with which a signature may be under way.
//!
//! Only their checkpoints can differ from ours after a power cut. So they are noted on disk, and
//! dialed ahead of the hundreds of other partners after the next start.

use std::time::Duration;

use base::{Instant, Map, NodeId};
use ledger::Ledger;

/// By then a countersignature has been read, or its link has ended.
const LATELY: Duration = Duration::from_secs(15);

/// When each one's account was last saved.
#[derive(Default)]
pub struct Signers(Map<NodeId, Instant>);

impl Signers {
    /// Returns whether `peer` is new among them.
    pub fn on_save(&mut self, now: Instant, peer: NodeId) -> bool {
        self.0.insert(peer, now).is_none()
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Keeps those that are `linked` for as long as we wait for their signature.
    pub fn sweep(&mut self, now: Instant, ledger: &Ledger, linked: impl Fn(&NodeId) -> bool) {
        self.0.retain(|peer, at| now - *at < LATELY || linked(peer) && ledger.may_be_behind(peer));
        self.0.shrink_to_fit();
    }
}
