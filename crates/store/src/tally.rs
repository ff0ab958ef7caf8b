//! Counting messages into buckets of time.

use base::{Map, short_hash};
use serde::{Deserialize, Serialize};

use crate::Bucket;
use crate::row::{Period, Row};

/// A bucket with the times of what it counts, which tell whether it fits a later question whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tally {
    pub bucket: Bucket,
    pub sent: Period,
    pub stored: Period,
}

pub struct Tallies {
    shift: u32,
    salt: Option<u64>,
    buckets: Map<u64, Tally>,
    /// The place of the bucket that was last added to, as the next row is likely in it too.
    recent: usize,
}

impl Tallies {
    pub fn new(shift: u32) -> Self {
        Self { shift, salt: None, buckets: Map::default(), recent: 0 }
    }

    pub fn salted(self, salt: Option<u64>) -> Self {
        Self { salt, ..self }
    }

    pub fn shift(&self) -> u32 {
        self.shift
    }

    pub fn count(&mut self, row: &Row) {
        if row.has_record() {
            let (sent_at, stored_at) = (row.sent_at(), row.stored_at());
            let index = sent_at.0.checked_shr(self.shift).unwrap_or(0);
            self.add(&Tally {
                bucket: Bucket { index, count: 1, sum: self.worth(row) },
                sent: Period { first: sent_at, last: sent_at },
                stored: Period { first: stored_at, last: stored_at },
            });
        }
    }

    /// What `row` adds to its bucket's sum.
    fn worth(&self, row: &Row) -> u128 {
        // One message may be in two chapters, and logs that have one each must differ.
        let place = if row.topic().is_chapter() { row.topic().0 } else { [0; 16] };
        let Some(salt) = self.salt else {
            return u128::from_le_bytes(row.id().0) ^ u128::from_le_bytes(place);
        };
        let parts = [u128::from(salt).to_le_bytes(), place, row.id().0];
        u128::from_le_bytes(short_hash(parts.as_flattened()))
    }

    pub fn add(&mut self, new: &Tally) {
        let index = new.bucket.index;
        if self.buckets.get_index(self.recent).is_none_or(|(recent, _)| *recent != index) {
            let Some(place) = self.buckets.get_index_of(&index) else {
                self.recent = self.buckets.insert_full(index, *new).0;
                return;
            };
            self.recent = place;
        }
        let tally = &mut self.buckets[self.recent];
        tally.bucket.count += new.bucket.count;
        tally.bucket.sum = tally.bucket.sum.wrapping_add(new.bucket.sum);
        tally.sent.join(new.sent);
        tally.stored.join(new.stored);
    }

    /// In order.
    pub fn finish(mut self) -> Vec<Tally> {
        self.buckets.sort_unstable_keys();
        self.buckets.into_values().collect()
    }
}
