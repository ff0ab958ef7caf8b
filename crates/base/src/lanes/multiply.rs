//! Points times scalars, eight at a time.

use std::arch::x86_64::*;
use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED as BASE;

use super::field::{Field, LANES, splat};
use super::point::{Addend, Point};

/// The bits of a digit for the base point, whose multiples are kept, and for any other.
const BASE_WIDTH: usize = 5;
const WIDTH: usize = 4;
const BASE_DIGITS: usize = 51;
const DIGITS: usize = 64;

/// Neither the steps nor the addresses read depend on the scalars.
#[target_feature(enable = "avx512ifma")]
pub fn times_base(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    let mut points = Vec::with_capacity(scalars.len().div_ceil(LANES));
    for scalars in scalars.chunks(LANES) {
        let mut sum = Point::identity();
        let digits = digits::<BASE_WIDTH, BASE_DIGITS>(scalars);
        for (&digit, multiples) in digits.iter().zip(base_multiples()) {
            let place = _mm512_sub_epi64(_mm512_abs_epi64(digit), splat(1));
            let addend = Addend::pick(multiples, place)
                .replace(_mm512_cmpeq_epi64_mask(digit, splat(0)), &Addend::identity())
                .negate(_mm512_cmplt_epi64_mask(digit, splat(0)));
            sum = sum.add(&addend, None);
        }
        points.push(sum);
    }
    let mut encoded = Point::encode_all(&points).into_flattened();
    encoded.truncate(scalars.len());
    encoded
}

/// For each digit, 1 to 16 times its weight times the base point. They take 96 KiB.
#[target_feature(enable = "avx512ifma")]
fn base_multiples() -> &'static [[Addend; 2]] {
    static MULTIPLES: OnceLock<Vec<Addend>> = OnceLock::new();
    let multiples = MULTIPLES.get_or_init(|| {
        let decode = |points| Point::decode(points).expect("they are on the curve");
        let first = (1..=16u8).map(|it| curve25519_dalek::EdwardsPoint::mul_base(&it.into()));
        let first: Vec<_> = first.map(|it| it.compress().0).collect();
        let mut points: Vec<_> = first.as_chunks().0.iter().map(decode).collect();
        for at in 0..2 * (BASE_DIGITS - 1) {
            points.push(points[at].doubled(BASE_WIDTH));
        }
        // This makes each z 1.
        let encoded = Point::encode_all(&points);
        encoded.iter().map(|points| decode(points).addend().0).collect()
    });
    multiples.as_chunks().0
}

/// For public values only. It is quicker if short scalars lie together.
#[target_feature(enable = "avx512ifma")]
pub fn sum_has_small_order(scalars: &[Scalar], points: &[[u8; 32]]) -> bool {
    // Each digit's place has its own sum, so that all terms share one round of doublings.
    let mut sums = vec![Point::identity(); DIGITS];
    for (scalars, points) in scalars.chunks(LANES).zip(points.chunks(LANES)) {
        let mut padded = [BASE.0; LANES];
        padded[..points.len()].copy_from_slice(points);
        let Some(mut point) = Point::decode(&padded) else { return false };
        let mut multiples = [point.addend(); 1 << (WIDTH - 1)];
        for at in 1..multiples.len() {
            point = point.add(&multiples[0].0, None);
            multiples[at] = point.addend();
        }
        for (sum, &digit) in sums.iter_mut().zip(&digits::<WIDTH, DIGITS>(scalars)) {
            if _mm512_test_epi64_mask(digit, digit) == 0 {
                continue;
            }
            let (mut addend, mut z) = (Addend::identity(), Field::small(1));
            for (times, multiple) in (1..).zip(&multiples) {
                let mask = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(digit), splat(times));
                (addend, z) = (addend.replace(mask, &multiple.0), z.replace(mask, &multiple.1));
            }
            *sum = sum.add(&addend.negate(_mm512_cmplt_epi64_mask(digit, splat(0))), Some(&z));
        }
    }
    let mut total = Point::identity();
    for sum in sums.iter().rev() {
        let (addend, z) = sum.addend();
        total = total.doubled(WIDTH).add(&addend, Some(&z));
    }
    total.sum_has_small_order()
}

/// Signed digits of `BITS` bits, the lowest first. A scalar has 253 bits, so the last carries nothing.
#[target_feature(enable = "avx512ifma")]
fn digits<const BITS: usize, const COUNT: usize>(scalars: &[Scalar]) -> [__m512i; COUNT] {
    let mut words = [splat(0); 5];
    for (at, word) in words[..4].iter_mut().enumerate() {
        let [a, b, c, d, e, f, g, h] = std::array::from_fn(|lane| {
            scalars.get(lane).map_or(0, |it| i64::from_le_bytes(it.as_bytes().as_chunks().0[at]))
        });
        *word = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
    }
    let (mut digits, mut carry, bits) = ([splat(0); COUNT], splat(0), splat(BITS as u64));
    for (at, digit) in digits.iter_mut().enumerate() {
        let (word, shift) = (at * BITS / 64, (at * BITS % 64) as u64);
        let low = _mm512_srlv_epi64(words[word], splat(shift));
        let high = _mm512_sllv_epi64(words[word + 1], splat(64 - shift));
        let plain = _mm512_and_si512(_mm512_or_si512(low, high), splat((1 << BITS) - 1));
        let plain = _mm512_add_epi64(plain, carry);
        carry = _mm512_srlv_epi64(_mm512_add_epi64(plain, splat(1 << (BITS - 1))), bits);
        *digit = _mm512_sub_epi64(plain, _mm512_sllv_epi64(carry, bits));
    }
    digits
}
