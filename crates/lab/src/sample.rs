//! Lists that can be thinned to fit a file. Every machine drops the same items, so what one keeps
//! can still be compared with what another kept.

use serde::{Deserialize, Serialize};

/// An item that is kept or dropped together with all others of its key.
pub trait Keyed {
    fn key(&self) -> u64;
}

/// How often a list has been halved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Thinness(u8);

impl Thinness {
    pub fn keeps(self, item: &impl Keyed) -> bool {
        let hash = base::short_hash(&item.key().to_le_bytes());
        u128::from_le_bytes(hash).trailing_zeros() >= self.0.into()
    }

    /// How many items each one that is kept stands for.
    pub fn weight(self) -> u64 {
        1 << self.0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample<T> {
    pub items: Vec<T>,
    pub thinness: Thinness,
}

impl<T> From<Vec<T>> for Sample<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items, thinness: Thinness::default() }
    }
}

impl<T> Default for Sample<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Keyed + Serialize> Sample<T> {
    /// Halves the list until its encoding takes at most `bytes`.
    pub fn fit(&mut self, bytes: usize) {
        while base::codec::encoded_len(&self.items) > bytes && !self.items.is_empty() {
            self.thinness.0 += 1;
            self.items.retain(|item| self.thinness.keeps(item));
        }
    }
}
