//! How many streams a node holds, and for whom.
//!
//! Subscribing is free, so whoever comes first could take all. Each table therefore keeps room for
//! those that hold little.

/// Every limit is a multiple of this number of topics.
#[derive(Clone, Copy)]
pub struct Room(pub usize);

impl Room {
    pub const USUAL: Self = Self(1 << 18);

    /// The streams that one neighbour may take.
    pub fn streams_of(self, is_member: bool) -> usize {
        if is_member { 4 * self.0 } else { self.0 / 256 }
    }

    /// The size of a full table: as many topics as the API's users may follow, and some to relay.
    fn full(self) -> usize {
        5 * self.0
    }

    /// Whether a neighbour that takes `streams` may add a channel to the node's `channels`. A full
    /// table has a reserve, of which each may hold a small part of what is left.
    pub fn has_channel_for_neighbour(self, channels: usize, streams: usize) -> bool {
        let left = (self.full() + self.0).saturating_sub(channels);
        channels < self.full() || streams < left.div_ceil(256)
    }

    /// The same for this node's users, who have room beyond all that neighbours can take.
    pub fn has_channel_for_users(self, channels: usize) -> bool {
        channels < 2 * self.full()
    }

    /// Whether so many streams of one neighbour are few enough for it to plead for one more.
    pub fn are_few(self, streams: usize) -> bool {
        streams < self.0 / 256
    }

    /// The feeds that one fellow may take of a keeper that has `feeds` in all. A witness cannot see for
    /// whom a root asks, so it keeps a reserve for those that the root `pleads` for.
    pub fn feeds_of_fellow(self, feeds: usize, pleads: bool) -> usize {
        match pleads {
            true if feeds < self.full() + self.0 => 2 * self.0 + self.0 / 4,
            false if feeds < self.full() => 2 * self.0,
            _ => self.0 / 16,
        }
    }
}
