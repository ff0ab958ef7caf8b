//! The hash of records, proofs and locks.

use sha2::{Digest, Sha256};

/// The first half of SHA-256. A publish hashes some forty short blocks, and on those the CPU's SHA
/// instructions beat BLAKE3, whose speed needs long inputs.
#[inline]
pub fn short_hash(bytes: &[u8]) -> [u8; 16] {
    *Sha256::digest(bytes).first_chunk().expect("a hash has 32 bytes")
}
