//! The log's settings.

/// A segment takes at most this share of the cap and of the retention, which bounds the room
/// that expired messages hold on to.
pub(crate) const MIN_SEGMENTS: u32 = 16;
/// The share of the cap that only copies may use, so that a full store can still be repaired.
const COPY_RESERVE: u64 = 20;
/// The last part in this many is for pointers alone.
const POINTER_RESERVE: u64 = 128;
/// Keeps offsets within 32 bits.
pub(crate) const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// The numbers to draw [`Config::first_segment`] from.
pub const SECRET_NUMBERS: std::ops::RangeFrom<u32> = 1 << 28..;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// The most that the log's files may hold. Appends past it are refused.
    pub max_bytes: u64,
    /// The size at which a segment is closed, unless `max_bytes` calls for a smaller one.
    pub segment_bytes: u64,
    /// About how much one step of the scrub reads to look for damage.
    pub scrub_bytes: u64,
    /// Past this percentage of `max_bytes`, the log drops what its store has handed over.
    pub shed_above: u8,
    /// Where the numbers of segments go on, in a log that has yet to reach [`SECRET_NUMBERS`]. Each
    /// checksum depends on its segment's, so a sender who knew that could plant a frame in a record.
    pub first_segment: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            max_bytes: 20_000_000_000,
            segment_bytes: 64 << 20,
            scrub_bytes: 4 << 20,
            shed_above: 80,
            first_segment: 0,
        }
    }
}

impl Config {
    /// Whether this segment is from before the log moved to [`SECRET_NUMBERS`].
    pub(crate) fn is_guessable(&self, number: u64) -> bool {
        number < SECRET_NUMBERS.start.into() && SECRET_NUMBERS.contains(&self.first_segment)
    }

    pub(crate) fn segment_limit(&self) -> u64 {
        self.segment_bytes.min(self.max_bytes / u64::from(MIN_SEGMENTS)).min(MAX_SEGMENT_BYTES)
    }

    pub(crate) fn shed_limit(&self) -> u64 {
        (self.max_bytes / 100).saturating_mul(self.shed_above.into())
    }

    /// Copies leave a little, so that a pointer to a chapter still fits.
    pub(crate) fn copy_limit(&self) -> u64 {
        self.max_bytes - self.max_bytes / POINTER_RESERVE
    }

    pub(crate) fn publish_limit(&self) -> u64 {
        self.max_bytes - self.max_bytes / COPY_RESERVE
    }
}
