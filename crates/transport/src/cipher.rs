//! Seals one direction of a link. A packet's stamp is its nonce.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use base::Instant;

pub const TAG: usize = 16;
/// Each 2^25 µs, about half a minute, has a key of its own, which keeps far within GCM's limits.
const EPOCH_BITS: u32 = 25;

pub struct Cipher {
    /// From the handshake.
    secret: [u8; 32],
    /// The last one used, with its epoch.
    key: Option<(u64, LessSafeKey)>,
}

impl Cipher {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, key: None }
    }

    /// Seals `body` in place, and returns the tag. No stamp may be used twice.
    pub fn seal(&mut self, stamp: Instant, head: &[u8], body: &mut [u8]) -> [u8; TAG] {
        let tag = self.key(stamp).seal_in_place_separate_tag(nonce(stamp), Aad::from(head), body);
        tag.expect("a packet is short").as_ref().try_into().expect("GCM's tag has this length")
    }

    pub fn open<'a>(
        &mut self,
        stamp: Instant,
        head: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        Some(self.key(stamp).open_in_place(nonce(stamp), Aad::from(head), sealed).ok()?)
    }

    fn key(&mut self, stamp: Instant) -> &LessSafeKey {
        let epoch = stamp.0 >> EPOCH_BITS;
        self.key.take_if(|(last, _)| *last != epoch);
        let derive = || {
            let key = blake3::keyed_hash(&self.secret, &epoch.to_le_bytes());
            let key = UnboundKey::new(&AES_128_GCM, &key.as_bytes()[..AES_128_GCM.key_len()]);
            (epoch, LessSafeKey::new(key.expect("the key has the right length")))
        };
        &self.key.get_or_insert_with(derive).1
    }
}

fn nonce(stamp: Instant) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&stamp.0.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_opens_only_whole_and_under_its_own_stamp_in_any_epoch() {
        let (mut sender, mut receiver) = (Cipher::new([1; 32]), Cipher::new([1; 32]));
        for stamp in [Instant(5), Instant(9 << EPOCH_BITS), Instant(6)] {
            let mut sealed = b"hello".to_vec();
            let tag = sender.seal(stamp, b"head", &mut sealed);
            sealed.extend(tag);
            let mut open =
                |stamp, head| receiver.open(stamp, head, &mut sealed.clone()).map(Vec::from);
            assert_eq!((open(Instant(7), b"head"), open(stamp, b"haed")), (None, None));
            assert_eq!(open(stamp, b"head").unwrap(), b"hello");
        }
    }
}
