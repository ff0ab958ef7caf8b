//! The `[impairment]` table of a node's config.

use std::path::PathBuf;
use std::time::Duration;

use base::Size;
use serde::{Deserialize, Serialize};

use crate::Rate;

/// A bad network, or a slow machine, for tests. It acts on the UDP packets that this node sends and
/// receives, so both ends of a link need the same table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Impairment {
    /// The round trip of each link. Each end adds half.
    #[serde(with = "base::duration")]
    pub rtt: Duration,
    /// A random extra of up to this much on the round trip. It reorders packets.
    #[serde(with = "base::duration")]
    pub jitter: Duration,
    /// Of packets, each way.
    pub loss_percent: f64,
    /// If not zero, that loss comes as outages of this length.
    #[serde(with = "base::duration")]
    pub burst: Duration,
    /// A slow line that all the node's packets share, unknown to the node.
    pub bottleneck: Option<Rate>,
    /// The longest that a packet waits for that line before it is dropped.
    #[serde(with = "base::duration")]
    pub queue: Duration,
    /// A file of peers that are cut off, which may change at any time or be absent. Each line is
    /// `ADDRESS` for both ways, `to ADDRESS` or `from ADDRESS`.
    pub blocked: Option<PathBuf>,
    pub seed: Option<u64>,
    /// A slow CPU: how long the event loop takes over each publish or read of a peer.
    #[serde(with = "base::duration")]
    pub request_time: Duration,
    /// A slow disk: how fast the log takes records.
    pub disk: Option<Rate>,
    /// Topics move after this much, though the log has room.
    pub largest_chapter: Option<Size>,
}

impl Impairment {
    /// How stale a node's list of [blocked](Self::blocked) peers may be.
    pub const REREAD: Duration = Duration::from_millis(50);

    /// Whether it does more than block peers.
    pub(crate) fn shapes_packets(&self) -> bool {
        !(self.rtt + self.jitter).is_zero() || self.loss_percent > 0.0 || self.bottleneck.is_some()
    }
}
