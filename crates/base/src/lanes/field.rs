//! Eight numbers modulo 2^255 - 19, one in each lane. No step depends on their values.

use std::arch::x86_64::*;

pub const LANES: usize = 8;
/// A bit for each lane.
pub type Mask = u8;
pub type Encoded = [[u8; 32]; LANES];

const LOW: u64 = (1 << 51) - 1;

/// Five limbs of 51 bits. Every result has been [carried](Self::carry), so that each limb fits the 52 bits
/// that the multiplier reads.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

#[expect(clippy::needless_range_loop, reason = "an iterator's closure may not be inlined here")]
impl Field {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn small(number: u32) -> Self {
        let zero = splat(0);
        Self([splat(number.into()), zero, zero, zero, zero])
    }

    /// Little-endian, without the top bit.
    #[target_feature(enable = "avx512ifma")]
    pub fn decode(numbers: &Encoded) -> Self {
        let mut out = Self::small(0);
        for i in 0..5 {
            let start = (51 * i / 8).min(24);
            let [a, b, c, d, e, f, g, h] = numbers.each_ref().map(|bytes| {
                let word = u64::from_le_bytes(*bytes[start..].first_chunk().expect("it fits"));
                (word >> (51 * i - 8 * start) & LOW) as i64
            });
            out.0[i] = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
        }
        out
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn encode(&self) -> Encoded {
        let (limbs, mut out) = (self.reduced(), Encoded::default());
        for lane in 0..LANES {
            let mut own = [0; 5];
            for i in 0..5 {
                let first = _mm512_permutexvar_epi64(splat(lane as u64), limbs[i]);
                own[i] = _mm_cvtsi128_si64(_mm512_castsi512_si128(first)) as u64;
            }
            for i in 0..4 {
                let word = own[i] >> (13 * i) | own[i + 1] << (51 - 13 * i);
                out[lane][8 * i..][..8].copy_from_slice(&word.to_le_bytes());
            }
        }
        out
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_odd(&self) -> Mask {
        _mm512_test_epi64_mask(self.reduced()[0], splat(1))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn equals(&self, other: &Self) -> Mask {
        let mut same = Mask::MAX;
        for limb in self.sub(other).reduced() {
            same &= _mm512_cmpeq_epi64_mask(limb, splat(0));
        }
        same
    }

    /// The limbs of the one form that is below the prime.
    #[target_feature(enable = "avx512ifma")]
    fn reduced(&self) -> [__m512i; 5] {
        // It is below twice the prime, and is past the prime if 19 more would pass 2^255.
        let (mut limbs, mut carry) = (self.0, splat(19));
        for limb in limbs {
            carry = _mm512_srli_epi64::<51>(add(limb, carry));
        }
        carry = times_19(carry);
        for limb in &mut limbs {
            let sum = add(*limb, carry);
            (*limb, carry) = (_mm512_and_si512(sum, splat(LOW)), _mm512_srli_epi64::<51>(sum));
        }
        limbs
    }

    /// Any limbs become less than 2^51 + 2^18.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(limbs: [__m512i; 5]) -> Self {
        let mut out = limbs;
        for i in 0..5 {
            let low = _mm512_and_si512(limbs[i], splat(LOW));
            let carry = _mm512_srli_epi64::<51>(limbs[(i + 4) % 5]);
            out[i] =
                if i == 0 { _mm512_madd52lo_epu64(low, carry, splat(19)) } else { add(low, carry) };
        }
        Self(out)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let mut sum = self.0;
        for i in 0..5 {
            sum[i] = add(sum[i], other.0[i]);
        }
        Self::carry(sum)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(&self, other: &Self) -> Self {
        let mut rest = self.0;
        for i in 0..5 {
            let twice_the_prime = splat(2 * if i == 0 { LOW - 18 } else { LOW });
            rest[i] = _mm512_sub_epi64(add(rest[i], twice_the_prime), other.0[i]);
        }
        Self::carry(rest)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        Self::of_columns(&low, &high)
    }

    /// A product's high half starts at bit 52, so it counts twice. Each column stays below 2^56.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn of_columns(low: &[__m512i; 10], high: &[__m512i; 10]) -> Self {
        let mut limbs = [splat(0); 5];
        for i in 0..5 {
            let column = add(low[i], add(high[i], high[i]));
            let wrapped = add(low[i + 5], add(high[i + 5], high[i + 5]));
            limbs[i] = add(column, times_19(wrapped));
        }
        Self::carry(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                if i < j {
                    low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], self.0[j]);
                    high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], self.0[j]);
                }
            }
        }
        for i in 0..10 {
            (low[i], high[i]) = (add(low[i], low[i]), add(high[i], high[i]));
        }
        for i in 0..5 {
            low[2 * i] = _mm512_madd52lo_epu64(low[2 * i], self.0[i], self.0[i]);
            high[2 * i + 1] = _mm512_madd52hi_epu64(high[2 * i + 1], self.0[i], self.0[i]);
        }
        Self::of_columns(&low, &high)
    }

    #[target_feature(enable = "avx512ifma")]
    fn squared(mut self, times: u32) -> Self {
        for _ in 0..times {
            self = self.square();
        }
        self
    }

    /// To the power of (p - 5) / 8, which is 2^252 - 3.
    #[target_feature(enable = "avx512ifma")]
    pub fn power_for_roots(&self) -> Self {
        // The exponent so far is a run of so many ones.
        let (mut power, mut ones) = (*self, 1);
        for bit in (0..7).rev() {
            (power, ones) = (power.squared(ones).mul(&power), 250 >> bit);
            if ones % 2 == 1 {
                power = power.square().mul(self);
            }
        }
        power.squared(2).mul(self)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn invert(&self) -> Self {
        self.power_for_roots().squared(3).mul(&self.square().mul(self))
    }

    /// With `other`'s numbers in the lanes of `mask`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn replace(mut self, mask: Mask, other: &Self) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self, mask: Mask) -> Self {
        self.replace(mask, &Self::small(0).sub(self))
    }

    /// Gives each lane the one of sixteen numbers that it asks for. All of them are read.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn pick(first: &Self, second: &Self, places: __m512i) -> Self {
        let mut out = *first;
        for i in 0..5 {
            out.0[i] = _mm512_permutex2var_epi64(first.0[i], places, second.0[i]);
        }
        out
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn splat(number: u64) -> __m512i {
    _mm512_set1_epi64(number as i64)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn add(one: __m512i, other: __m512i) -> __m512i {
    _mm512_add_epi64(one, other)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn times_19(number: __m512i) -> __m512i {
    // A rotation, as a shift would be compiled to a slow multiplication. The top bits are clear.
    add(add(number, _mm512_rol_epi64::<1>(number)), _mm512_rol_epi64::<4>(number))
}

#[cfg(test)]
#[target_feature(enable = "avx512ifma")]
pub fn assert_extreme_limbs_act_as_their_reduced_forms() {
    const EDGES: [u64; 5] = [0, LOW - 18, LOW, LOW + 1, LOW + (1 << 18)];
    let numbers = (0..5usize.pow(5))
        .map(|n| Field([0, 1, 2, 3, 4].map(|limb| splat(EDGES[n / 5usize.pow(limb) % 5]))));
    for (a, b) in numbers.clone().zip(numbers.rev()).flat_map(|(a, b)| [(a, a), (a, b)]) {
        let [c, d] = [a, b].map(|it| Field::decode(&it.encode()));
        assert_eq!(a.mul(&b).encode(), c.mul(&d).encode());
        assert_eq!(a.square().encode(), c.mul(&c).encode());
        assert_eq!(a.add(&b).sub(&d).encode(), c.encode());
        assert_eq!(a.sub(&b).add(&d).encode(), c.encode());
    }
}
