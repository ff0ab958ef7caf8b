//! Many Ed25519 signatures, checked together.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::signers::Signer;
use crate::{Map, NodeId, Signature};

/// RFC 8032's k.
pub fn challenge(commitment: &[u8], signer: &NodeId, text: &[u8]) -> Scalar {
    let hash = Sha512::new().chain_update(commitment).chain_update(signer.0).chain_update(text);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// Whether each passes RFC 8032's equation with the cofactor.
///
/// The equations are added up, each times a weight of 128 bits that follows from all of them, so that
/// no errors can be made to cancel. A key's terms merge into one.
pub fn all_hold<const N: usize>(signed: &[(NodeId, [u8; N], Signature)]) -> bool {
    let mut hasher = blake3::Hasher::new_derive_key("ledgerpost 3 weights of a batch");
    for (signer, text, signature) in signed {
        hasher.update(&signer.0).update(text).update(&signature.0);
    }
    let mut weights = vec![[0; 16]; signed.len()];
    hasher.finalize_xof().fill(weights.as_flattened_mut());

    let (mut scalars, mut points) = (Vec::new(), Vec::new());
    let (mut of_keys, mut of_base) = (Map::<NodeId, Scalar>::default(), Scalar::ZERO);
    for ((signer, text, signature), weight) in signed.iter().zip(weights) {
        let (&[commitment, response], []) = signature.0.as_chunks::<32>() else {
            unreachable!("a signature has two halves")
        };
        let response = Scalar::from_canonical_bytes(response).into_option();
        let Some(response) = response.filter(|_| !signer.is_weak()) else { return false };
        let weight = Scalar::from(u128::from_le_bytes(weight));
        of_base -= weight * response;
        *of_keys.entry(*signer).or_default() += weight * challenge(&commitment, signer, text);
        scalars.push(weight);
        points.push(commitment);
    }
    scalars.extend(of_keys.values().chain([&of_base]));
    let decode = |bytes: &[u8; 32]| CompressedEdwardsY(*bytes).decompress();
    let key = |id| Signer::if_frequent(id).map(|it| it.key.to_edwards()).or_else(|| decode(&id.0));
    let points = points.iter().map(decode).chain(of_keys.keys().map(key));
    EdwardsPoint::optional_multiscalar_mul(scalars, points.chain([Some(ED25519_BASEPOINT_POINT)]))
        .is_some_and(|sum| sum.is_small_order())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[test]
    fn one_changed_bit_fails_a_batch_of_any_size() {
        for count in [3, 7, 20] {
            let sign = |number| {
                let (signer, text) = (Identity::from_seed([number % 5; 32]), [number; 32]);
                (signer.id(), text, signer.sign(&text))
            };
            let sound: Vec<_> = (0..count as u8).map(sign).collect();
            assert!(all_hold(&sound));
            for bit in 0..1024 {
                let mut batch = sound.clone();
                let (signer, text, signature) = &mut batch[bit % count];
                let mut bytes = signer.0.iter_mut().chain(text).chain(&mut signature.0);
                *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
                assert!(!all_hold(&batch), "bit {bit} among {count}");
            }
        }
    }

    #[test]
    fn a_weak_key_fails_a_batch() {
        let mut anybodys = Signature([0; 64]);
        anybodys.0[0] = 1;
        let weak = NodeId(*anybodys.0.first_chunk().unwrap());
        assert!(!all_hold(&[(weak, [0], anybodys); 8]));
    }
}
