//! Totals that only grow, and both sides' signatures over them.

use base::{NetworkId, NodeId, Signature};
use serde::{Deserialize, Serialize};

use crate::Price;

const TAG: &[u8] = b"ledgerpost 1 checkpoint\0";
/// No total may pass this, so that any sum or difference of them fits an `i64`.
pub(crate) const MAX_TOTAL: u64 = 1 << 59;

/// The totals that count against one side, and that only its signature can raise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub owed: Price,
    pub forgiven: u64,
}

impl Tally {
    /// The larger of each total.
    pub(crate) fn join(self, other: Self) -> Self {
        Self {
            owed: self.owed.zip(other.owed, u64::max),
            forgiven: self.forgiven.max(other.forgiven),
        }
    }

    pub(crate) fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    pub(crate) fn in_range(self) -> bool {
        self.numbers().iter().all(|&total| total <= MAX_TOTAL)
    }

    fn numbers(self) -> [u64; 4] {
        [self.owed.relay, self.owed.send, self.owed.store, self.forgiven]
    }
}

/// Totals that the higher id would sign: the lower's as far as it knows them, and its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub totals: [Tally; 2],
    /// Only the higher id can make or check it, and needs no disk for that.
    pub mac: [u8; 16],
}

/// Whether no figure of `b` is above that of `a`.
pub(crate) fn covers(a: &[Tally; 2], b: &[Tally; 2]) -> bool {
    a[0].covers(b[0]) && a[1].covers(b[1])
}

/// Both sides' totals and signatures, the lower id's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub totals: [Tally; 2],
    pub signatures: [Signature; 2],
}

impl Checkpoint {
    /// Whether no total of `other` is higher.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        covers(&self.totals, &other.totals)
    }

    /// Whether nodes `a` and `b`, given in either order, both signed this for `network`.
    pub fn verify(&self, network: NetworkId, a: NodeId, b: NodeId) -> bool {
        let bytes = signed_bytes(network, a, b, &self.totals);
        self.totals.iter().all(|tally| tally.in_range())
            && a.min(b).verify(&bytes, &self.signatures[0])
            && a.max(b).verify(&bytes, &self.signatures[1])
    }
}

/// What both sides sign: a tag, the network, the lower and the higher id, then each one's totals
/// (owed for relay, send and store, and forgiven) as big-endian 64-bit numbers.
pub fn signed_bytes(network: NetworkId, a: NodeId, b: NodeId, totals: &[Tally; 2]) -> Vec<u8> {
    let mut bytes = [TAG, &network.0, &a.min(b).0, &a.max(b).0].concat();
    bytes.extend(totals.iter().flat_map(|tally| tally.numbers()).flat_map(u64::to_be_bytes));
    bytes
}

/// The network named in the output of [`signed_bytes`].
pub(crate) fn network_of(signed: &[u8]) -> Option<NetworkId> {
    signed.strip_prefix(TAG)?.first_chunk().copied().map(NetworkId)
}
