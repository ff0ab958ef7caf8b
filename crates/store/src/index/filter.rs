//! A Bloom filter of 16-byte ids that costs one memory access. Its hash is part of the disk format.

use serde::{Deserialize, Serialize};

/// With `PROBES`, about 1% of absent ids pass.
const BITS_PER_ID: usize = 12;
const PROBES: u32 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter(Vec<u64>);

impl Filter {
    pub fn with_capacity(ids: usize) -> Self {
        Self(vec![0; (ids * BITS_PER_ID).div_ceil(64)])
    }

    /// One that every id passes.
    pub fn full() -> Self {
        Self(vec![u64::MAX])
    }

    pub fn capacity(&self) -> usize {
        self.0.len() * 64 / BITS_PER_ID
    }

    pub fn extend(&mut self, ids: impl Iterator<Item = [u8; 16]>) {
        for id in ids {
            let (word, bits) = self.place(id);
            self.0[word] |= bits;
        }
    }

    pub fn may_hold(&self, id: [u8; 16]) -> bool {
        let (word, bits) = self.place(id);
        self.0.get(word).is_some_and(|word| word & bits == bits)
    }

    fn place(&self, id: [u8; 16]) -> (usize, u64) {
        // Ids are hashes already, but a store's topics share their first bits.
        let id = u128::from_le_bytes(id);
        let hash = (id as u64 ^ (id >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (0..PROBES).fold(0, |bits, probe| bits | 1 << (hash >> (6 * probe) & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, bits)
    }
}
