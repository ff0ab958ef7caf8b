//! Signs that other nodes serve these users under a secret that this node lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{NodeId, Stamp};

use super::age::slack;

/// Siblings keep this in the topics of the own key of each that has joined, for a backup from before. No key opens it.
pub const FAREWELL: &[u8] = b"this node has joined siblings";

/// The latest of each other node's messages that a key has opened, and the latest that none has.
#[derive(Default)]
pub struct Authors(BTreeMap<NodeId, [Stamp; 2]>);

impl Authors {
    pub fn note(&mut self, node: NodeId, sent_at: Stamp, is_opened: bool) {
        let latest = &mut self.0.entry(node).or_default()[usize::from(!is_opened)];
        *latest = sent_at.max(*latest);
    }

    /// Those that have gone over to another secret. The others write under the present one whenever they do under
    /// a former one, which this node may never have had.
    pub fn parted(&self, retention: Duration) -> impl Iterator<Item = NodeId> {
        let has_parted = move |[opened, unopened]: [Stamp; 2]| unopened - opened > slack(retention);
        self.0.iter().filter(move |it| has_parted(*it.1)).map(|it| *it.0)
    }
}
