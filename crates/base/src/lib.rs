//! What every other crate shares: ids, time, keys, sealed records and the byte encoding.

mod attestation;
mod bucket;
mod budget;
pub mod codec;
pub mod duration;
mod fading;
mod hash;
mod ids;
mod keys;
mod predecessor;
mod ranked;
mod record;
mod refusal;
mod ring;
mod signatures;
mod signers;
mod size;
mod stakes;
mod straits;
mod time;
mod topic;

pub use bucket::{Bucket, Rate};
pub use budget::{Backoff, Budget};
pub use fading::Fading;
pub use hash::short_hash;
pub use ids::{MessageId, NetworkId, NodeId, OperatorId, Signature, TopicId};
pub use keys::Identity;
pub use predecessor::{Predecessor, Standing};
pub use ranked::Ranked;
pub use record::{Key, Record, RecordError};
pub use record::{MAX_PAYLOAD, MAX_RECORD, MAX_SENDER, MAX_TOPIC};
pub use refusal::{Party, Refusal};
pub use ring::Span;
pub use size::Size;
pub use stakes::{Lineage, Stake, Stakes, middle_of_families, usable_of};
pub use straits::{Disk, Straits};
pub use time::{Instant, Now, Stamp};
pub use topic::{Batch, Draft, Message, Topic};

/// Copies that a publish needs before it is acknowledged.
pub const COPIES: usize = 3;
/// Keepers of one topic, where the network has that many stores.
pub const GROUP: usize = 5;

/// A map whose order of iteration depends only on the calls made to it, so that a seed replays.
pub type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
/// The quick hash of [`Map`], for a table whose order nothing depends on.
pub type Hasher = foldhash::fast::RandomState;
/// The set that goes with [`Map`].
pub type Set<K> = indexmap::IndexSet<K, foldhash::fast::RandomState>;

/// What to `reserve_exact` before adding an entry to one of a node's many small tables. Growing by
/// a quarter leaves a tenth of them empty, where doubling leaves a third.
pub fn growth(len: usize, capacity: usize) -> usize {
    if len < capacity { 0 } else { len / 4 + 1 }
}
