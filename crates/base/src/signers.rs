//! Checks the signatures of keys that sign often, in two thirds of the usual time.
//!
//! Most of a check is doubling points, once for each bit of the challenge. With the key's 2^128-fold at
//! hand, the challenge splits into two halves that share their doublings. See journal/half-the-doublings.md.

use std::cell::RefCell;

use curve25519_dalek::scalar::HalfWidthScalar;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use hashlink::LruCache;

use crate::signatures::challenge;
use crate::{NodeId, Signature};

/// About 2 MB, if all of them sign often.
const KEPT: usize = 4096;
/// Preparing a key costs what two checks save, so it must have been met this often.
const OFTEN: u8 = 2;

thread_local! {
    static MET: RefCell<LruCache<NodeId, Met>> = RefCell::new(LruCache::new(KEPT));
}

enum Met {
    Times(u8),
    Often(Box<Signer>),
}

#[derive(Clone, Copy)]
pub struct Signer {
    pub key: VerifyingKey,
    /// The key's point, times -2^128.
    shifted: EdwardsPoint,
}

impl Signer {
    /// Counts a use of `id`, which must not be weak. `None` while those are few, or if it is no key.
    pub fn if_frequent(id: &NodeId) -> Option<Self> {
        MET.with_borrow_mut(|all| {
            let Some(met) = all.get_mut(id) else {
                all.insert(*id, Met::Times(1));
                return None;
            };
            match met {
                Met::Often(signer) => Some(**signer),
                Met::Times(times @ ..OFTEN) => {
                    *times += 1;
                    None
                }
                Met::Times(_) => Self::new(id).inspect(|it| *met = Met::Often(Box::new(*it))),
            }
        })
    }

    fn new(id: &NodeId) -> Option<Self> {
        let key = VerifyingKey::from_bytes(&id.0).ok()?;
        let (half, point) = (HalfWidthScalar::from(1u128 << 127), -key.to_edwards());
        let shifted = EdwardsPoint::vartime_triple_scalar_mul_basepoint(
            &half,
            &point,
            &half,
            &point,
            &Scalar::ZERO,
        );
        Some(Self { key, shifted })
    }

    /// RFC 8032's equation without the cofactor, as for any other key.
    pub fn verify(&self, bytes: &[u8], signature: &Signature) -> bool {
        let ([commitment, response], []) = signature.0.as_chunks::<32>() else {
            unreachable!("a signature has two halves")
        };
        let Some(response) = Scalar::from_canonical_bytes(*response).into_option() else {
            return false;
        };
        let challenge = challenge(commitment, &NodeId(self.key.to_bytes()), bytes);
        let halves = challenge.as_bytes().as_chunks().0;
        let [low, high] = [0, 1].map(|at| HalfWidthScalar::from(u128::from_le_bytes(halves[at])));
        let point = -self.key.to_edwards();
        let found = EdwardsPoint::vartime_triple_scalar_mul_basepoint(
            &low,
            &point,
            &high,
            &self.shifted,
            &response,
        );
        found.compress().0 == *commitment
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::Identity;

    /// The verdict on a key that is met for the first time, and on one that is frequent.
    fn verdicts(id: NodeId, bytes: &[u8], signature: &Signature) -> [bool; 2] {
        MET.with_borrow_mut(LruCache::clear);
        let first = id.verify(bytes, signature);
        (0..OFTEN).for_each(|_| _ = Signer::if_frequent(&id));
        assert!(Signer::if_frequent(&id).is_some());
        [first, id.verify(bytes, signature)]
    }

    #[test]
    fn a_frequent_signer_passes_with_its_own_signature_and_with_no_other_bit() {
        for bit in 0..512 {
            let (signer, bytes) = (Identity::from_seed([bit as u8; 32]), vec![1; bit]);
            let mut signature = signer.sign(&bytes);
            assert_eq!(verdicts(signer.id(), &bytes, &signature), [true; 2]);
            assert_eq!(verdicts(signer.id(), b"other", &signature), [false; 2]);
            signature.0[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(verdicts(signer.id(), &bytes, &signature), [false; 2], "bit {bit}");
        }
    }

    /// Otherwise two nodes, or one at two times, would disagree on what a signer has signed.
    #[test]
    fn points_of_small_order_are_judged_the_same_for_a_frequent_signer() {
        let mut passed = 0;
        for number in 0..512_usize {
            let [secret, nonce] = [7, number as u64 + 9].map(Scalar::from);
            let twisted =
                |it, by: usize| (EdwardsPoint::mul_base(it) + EIGHT_TORSION[by % 8]).compress().0;
            let (key, point) = (twisted(&secret, number), twisted(&nonce, number / 8));
            let hash = Sha512::digest([point, key].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature = Signature([point, response.to_bytes()].concat().try_into().unwrap());
            let [first, frequent] = verdicts(NodeId(key), b"", &signature);
            assert_eq!(first, frequent, "{number}");
            passed += usize::from(first);
        }
        assert!((32..128).contains(&passed), "about one in eight pass, not {passed} of 512");
    }
}
