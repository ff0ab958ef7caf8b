//! What neighbours say to each other about the directory.

use serde::{Deserialize, Serialize};

use super::Pack;
use crate::Record;
use crate::record::RecordId;

/// The most ids in an offer: 189 KiB.
pub const MAX_OFFER: usize = 9_216;
/// The most records in one note: about 21 KB, and under 370 KB if each is as large as can be.
pub const BATCH: usize = 64;

/// `pull` is the asker's number for an exchange, which the answers repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The sender's directory changed. `sequence` tells the latest of these.
    Version {
        sequence: u64,
        version: u64,
    },
    /// The digests of the sender's buckets, from bucket `first` to the last.
    Compare {
        pull: u32,
        first: u8,
        digests: Vec<u64>,
        /// The sender has no record, and would take `Stores` for an answer.
        #[serde(default)]
        takes_packs: bool,
    },
    /// The ids in the buckets that differ, up to bucket `rest` if they did not all fit.
    Offer {
        pull: u32,
        ids: Vec<RecordId>,
        rest: Option<u8>,
    },
    Want {
        pull: u32,
        ids: Vec<RecordId>,
    },
    /// Answers one `Want`, without the records that have been superseded since.
    Records {
        pull: u32,
        records: Vec<Record>,
    },
    /// The asker is past its rate.
    Busy {
        pull: u32,
    },
    /// So many stores can be fetched in packs. A further `Compare` then finds what those left out.
    Stores {
        pull: u32,
        count: u32,
    },
    /// For [`BATCH`] stores, by their order on the ring.
    WantPack {
        pull: u32,
        first: u32,
    },
    /// Their listings and abilities.
    Pack {
        pull: u32,
        pack: Pack,
    },
}
