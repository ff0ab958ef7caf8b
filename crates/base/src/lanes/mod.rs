//! Ed25519's curve arithmetic for eight signatures at once, on processors that have AVX-512 IFMA.
//!
//! The results are the libraries', bit for bit. See journal/eight-signatures-at-once.md.
#![expect(unsafe_code, reason = "code for a processor's feature cannot be called safely")]

mod field;
mod multiply;
mod point;

use curve25519_dalek::Scalar;

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512ifma")
}

/// The encoded multiples of the base point, in constant time. `None` on other processors.
pub fn times_base(scalars: impl FnOnce() -> Vec<Scalar>) -> Option<(Vec<Scalar>, Vec<[u8; 32]>)> {
    let scalars = is_supported().then(scalars)?;
    // SAFETY: the processor has the feature.
    let points = unsafe { multiply::times_base(&scalars) };
    Some((scalars, points))
}

/// Whether all `points` are on the curve, and the sum of their multiples has a small order.
/// `None` on other processors.
pub fn sum_has_small_order(scalars: &[Scalar], points: &[[u8; 32]]) -> Option<bool> {
    assert_eq!(scalars.len(), points.len());
    // SAFETY: the processor has the feature.
    is_supported().then(|| unsafe { multiply::sum_has_small_order(scalars, points) })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;

    use super::*;

    fn noise(number: usize) -> [u8; 32] {
        blake3::hash(&number.to_le_bytes()).into()
    }

    fn scalar(number: usize) -> Scalar {
        Scalar::from_bytes_mod_order(noise(number))
    }

    #[test]
    fn extreme_limbs_act_as_their_reduced_forms() {
        if is_supported() {
            // SAFETY: the processor has the feature.
            unsafe { field::assert_extreme_limbs_act_as_their_reduced_forms() }
        }
    }

    #[test]
    fn multiples_of_the_base_are_the_librarys() {
        let patterns = (0..=255).map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        let ends = (0..70u8).flat_map(|it| [Scalar::from(it), -Scalar::from(it)]);
        let all = || patterns.chain(ends).chain((0..5001).map(scalar)).collect();
        let Some((scalars, points)) = times_base(all) else { return };
        assert!(scalars.iter().map(|it| EdwardsPoint::mul_base(it).compress().0).eq(points));
    }

    #[test]
    fn the_same_bytes_are_points_as_for_the_library() {
        let ends = (0..=255).flat_map(|low| {
            [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(middle, top)| {
                let mut bytes = [middle; 32];
                (bytes[0], bytes[31]) = (low, top);
                bytes
            })
        });
        for bytes in ends.chain((0..200).map(noise)) {
            let point = CompressedEdwardsY(bytes).decompress();
            assert_ne!(sum_has_small_order(&[Scalar::ZERO], &[bytes]), Some(point.is_none()));
            if let Some(point) = point {
                let both = [bytes, (-point).compress().0];
                assert_ne!(sum_has_small_order(&[Scalar::ONE; 2], &both), Some(false));
            }
        }
    }

    #[test]
    fn a_sum_vanishes_but_for_torsion_and_not_if_any_term_is_off() {
        for count in 1..20 {
            let mut scalars: Vec<_> = (0..count).map(|it| scalar(100 * count + it)).collect();
            let mut logs: Vec<_> = (0..count).map(scalar).collect();
            logs.push(-scalars.iter().zip(&logs).map(|(a, b)| a * b).sum::<Scalar>());
            scalars.push(Scalar::ONE);
            let twisted = logs.iter().zip(EIGHT_TORSION.iter().cycle());
            let points: Vec<_> =
                twisted.map(|(log, by)| (EdwardsPoint::mul_base(log) + by).compress().0).collect();
            assert_ne!(sum_has_small_order(&scalars, &points), Some(false));
            for at in 0..=count {
                let mut scalars = scalars.clone();
                scalars[at] += Scalar::ONE;
                assert_ne!(sum_has_small_order(&scalars, &points), Some(true), "term {at}");
            }
        }
    }
}
