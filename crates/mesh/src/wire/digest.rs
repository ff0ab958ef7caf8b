//! A cursor's own memory of the messages that only one keeper knows it to have had.

use super::stream::Print;

/// Stands for a set of messages. Keepers never see its salt, so they cannot make up another set
/// with the same sum.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Digest {
    salt: u32,
    sum: u32,
    /// Its stream has dropped a message from it that no second keeper ever listed. This is in no text.
    pub has_lapsed: bool,
}

impl Digest {
    pub fn empty(salt: u32) -> Self {
        Self { salt, ..Self::default() }
    }

    pub fn emptied(self) -> Self {
        Self::empty(self.salt)
    }

    pub fn is_empty(&self) -> bool {
        self.sum == 0
    }

    pub fn add(&mut self, print: Print) {
        self.sum = self.sum.wrapping_add(self.hash(print));
    }

    pub fn remove(&mut self, print: Print) {
        self.sum = self.sum.wrapping_sub(self.hash(print));
    }

    pub fn without(mut self, prints: impl IntoIterator<Item = Print>) -> Self {
        prints.into_iter().for_each(|print| self.remove(print));
        self
    }

    /// Whether `print` was removed from it, and had not been in it.
    pub fn lacks_only(mut self, print: Print) -> bool {
        self.add(print);
        self.is_empty()
    }

    pub fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.salt) << 32 | u64::from(self.sum)).to_le_bytes()
    }

    /// The first number of a generator that both seed.
    fn hash(&self, print: Print) -> u32 {
        let salt = fastrand::Rng::with_seed(self.salt.into()).u64(..);
        fastrand::Rng::with_seed(salt ^ print.bits()).u32(..)
    }
}

impl From<[u8; 8]> for Digest {
    fn from(bytes: [u8; 8]) -> Self {
        let both = u64::from_le_bytes(bytes);
        Self { sum: both as u32, ..Self::empty((both >> 32) as u32) }
    }
}

impl PartialEq for Digest {
    fn eq(&self, other: &Self) -> bool {
        self.sum == other.sum && (self.is_empty() || self.salt == other.salt)
    }
}
