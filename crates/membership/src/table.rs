//! The set of records, in buckets with digests. Clones share every bucket that they agree on.

use std::sync::{Arc, OnceLock};

use crate::Seat;
use crate::record::{Key, Listing, Offer, Record, RecordId, USUAL_BYTES};
use crate::signing::digest;

pub const BUCKETS: usize = 256;

/// Zero for no records. It is long, since whoever signs records could find two that agree in 64 bits.
pub type Digest = [u8; 32];

#[derive(Clone, Default)]
pub struct Bucket {
    /// Made when it is first needed, since records come many at a time.
    digest: OnceLock<Digest>,
    /// In the order of their keys.
    pub records: Vec<Record>,
    /// Theirs, side by side, so that a search visits no record.
    pub ids: Vec<RecordId>,
}

impl Bucket {
    /// A short digest for one pull. Two buckets that pass for equal in one do not in the next.
    pub fn digest(&self, pull: u32) -> u64 {
        if self.records.is_empty() {
            return 0;
        }
        let mut salted = [0; 36];
        salted[..32].copy_from_slice(&self.whole_digest());
        salted[32..].copy_from_slice(&pull.to_le_bytes());
        u64::from_le_bytes(digest(&salted))
    }

    fn whole_digest(&self) -> Digest {
        if self.records.is_empty() {
            return Digest::default();
        }
        *self.digest.get_or_init(|| digest(self.ids.as_flattened()))
    }

    fn get(&self, key: &Key) -> Option<&Record> {
        self.search(key).ok().map(|at| &self.records[at])
    }

    fn search(&self, key: &Key) -> Result<usize, usize> {
        self.records.binary_search_by_key(key, Record::key)
    }
}

#[derive(Clone)]
pub struct Table(Arc<[Arc<Bucket>; BUCKETS]>);

impl Default for Table {
    fn default() -> Self {
        let empty = Arc::default();
        Self(Arc::new(std::array::from_fn(|_| Arc::clone(&empty))))
    }
}

impl Table {
    pub fn bucket(&self, index: u8) -> &Bucket {
        &self.0[usize::from(index)]
    }

    pub fn digests(&self, pull: u32) -> impl Iterator<Item = u64> {
        self.0.iter().map(move |bucket| bucket.digest(pull))
    }

    pub fn digest(&self) -> Digest {
        if self.records().next().is_none() {
            return Digest::default();
        }
        digest(self.0.each_ref().map(|bucket| bucket.whole_digest()).as_flattened())
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.0.iter().flat_map(|bucket| &bucket.records)
    }

    pub fn get(&self, key: &Key) -> Option<&Record> {
        self.bucket(key.bucket()).get(key)
    }

    /// The record that holds the key of `record`.
    pub fn in_place_of(&self, record: &Record) -> Option<&Record> {
        self.bucket(record.id()[0]).get(&record.key())
    }

    pub fn listing(&self, seat: Seat) -> Option<&Listing> {
        self.get(&Key::Listing(seat))?.as_listing()
    }

    pub fn offer(&self, seat: Seat) -> Option<&Offer> {
        self.get(&Key::Offer(seat))?.as_offer()
    }

    /// What the store on `seat` offers, with the sequence number that would replace it.
    pub fn next_offer(&self, seat: Seat) -> Option<Offer> {
        let Listing { id, credential, .. } = self.listing(seat)?.clone();
        let last = self.offer(seat);
        let sequence = last.map_or(Some(0), |it| it.sequence.checked_add(1))?;
        let own = last.filter(|it| it.id == id);
        let (bytes, places) =
            own.map_or((USUAL_BYTES, Vec::new()), |it| (it.bytes, it.places.clone()));
        Some(Offer { id, credential, sequence, bytes, places })
    }

    pub fn find(&self, id: &RecordId) -> Option<&Record> {
        let bucket = self.bucket(id[0]);
        bucket.ids.iter().position(|it| it == id).map(|at| &bucket.records[at])
    }

    /// Whether `record` beats, or adds to, the one that holds its key, if any does.
    pub fn is_news(&self, record: &Record) -> bool {
        record.over(self.in_place_of(record)).is_some()
    }

    /// Adds `record` if it is news, and says whether it was.
    pub fn insert(&mut self, record: Record) -> bool {
        let Some(record) = record.over(self.in_place_of(&record)) else { return false };
        let bucket = Arc::make_mut(&mut Arc::make_mut(&mut self.0)[usize::from(record.id()[0])]);
        match bucket.search(&record.key()) {
            Ok(at) => (bucket.ids[at], bucket.records[at]) = (record.id(), record),
            Err(at) => {
                bucket.ids.insert(at, record.id());
                bucket.records.insert(at, record);
            }
        }
        bucket.digest.take();
        true
    }
}
