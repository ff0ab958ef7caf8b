//! Eight points of Ed25519's curve, with the formulas of RFC 8032, section 5.1.

use std::arch::x86_64::*;
use std::sync::OnceLock;

use super::field::{Encoded, Field, LANES, Mask, splat};

/// It stands for (x/z, y/z), and t is xy/z.
#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// What an addition needs of its second point, but for z.
#[derive(Clone, Copy)]
pub struct Addend {
    sum: Field,
    difference: Field,
    t2d: Field,
}

struct Constants {
    d: Field,
    root_of_minus_one: Field,
}

#[target_feature(enable = "avx512ifma")]
fn constants() -> &'static Constants {
    static CONSTANTS: OnceLock<Constants> = OnceLock::new();
    CONSTANTS.get_or_init(|| Constants {
        d: Field::small(121_666).invert().mul(&Field::small(121_665)).negate(Mask::MAX),
        root_of_minus_one: Field::small(2).power_for_roots().square().mul(&Field::small(2)),
    })
}

impl Point {
    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Self {
        let (zero, one) = (Field::small(0), Field::small(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// `None` unless all are on the curve. Like the curve library, it takes a y that is not reduced.
    #[target_feature(enable = "avx512ifma")]
    pub fn decode(points: &Encoded) -> Option<Self> {
        let Constants { d, root_of_minus_one } = constants();
        let (y, one) = (Field::decode(points), Field::small(1));
        let (u, v) = (y.square().sub(&one), y.square().mul(d).add(&one));
        let x = u.mul(&v).power_for_roots().mul(&u);
        let found = x.square().mul(&v);
        let is_opposite = found.equals(&u.negate(Mask::MAX));
        if found.equals(&u) | is_opposite != Mask::MAX {
            return None;
        }
        let x = x.replace(is_opposite, &x.mul(root_of_minus_one));
        let signs = points.iter().rfold(0, |signs, bytes| signs << 1 | bytes[31] >> 7);
        let x = x.negate(x.is_odd() ^ signs);
        Some(Self { x, y, z: one, t: x.mul(&y) })
    }

    /// They share one inversion.
    ///
    /// # Panics
    /// If a fault has put one off the curve. A signature with such a point could give its key away.
    #[target_feature(enable = "avx512ifma")]
    pub fn encode_all(points: &[Self]) -> Vec<Encoded> {
        let one = Field::small(1);
        let mut products = vec![one; points.len() + 1];
        for (at, point) in points.iter().enumerate() {
            products[at + 1] = products[at].mul(&point.z);
        }
        let mut inverse = products[points.len()].invert();
        let mut out = vec![Encoded::default(); points.len()];
        for (at, point) in points.iter().enumerate().rev() {
            let own = inverse.mul(&products[at]);
            inverse = inverse.mul(&point.z);
            let (x, y) = (point.x.mul(&own), point.y.mul(&own));
            let (xx, yy) = (x.square(), y.square());
            let is_sound = yy.sub(&xx).equals(&xx.mul(&yy).mul(&constants().d).add(&one));
            assert_eq!(is_sound, Mask::MAX, "a point has left the curve");
            let signs = x.is_odd();
            out[at] = y.encode();
            (0..LANES).for_each(|lane| out[at][lane][31] |= signs >> lane << 7);
        }
        out
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn addend(&self) -> (Addend, Field) {
        let t2d = self.t.add(&self.t).mul(&constants().d);
        (Addend { sum: self.y.add(&self.x), difference: self.y.sub(&self.x), t2d }, self.z)
    }

    /// `z` is the other point's, unless that is 1.
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Addend, z: Option<&Field>) -> Self {
        let a = self.y.sub(&self.x).mul(&other.difference);
        let b = self.y.add(&self.x).mul(&other.sum);
        let c = self.t.mul(&other.t2d);
        let mut d = self.z.add(&self.z);
        if let Some(z) = z {
            d = d.mul(z);
        }
        Self::complete(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn doubled(mut self, times: usize) -> Self {
        for _ in 0..times {
            let (a, b, zz) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a.sub(&b), a.add(&b));
            let e = h.sub(&self.x.add(&self.y).square());
            self = Self::complete(&e, &zz.add(&zz).add(&g), &g, &h);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn complete(e: &Field, f: &Field, g: &Field, h: &Field) -> Self {
        Self { x: e.mul(f), y: g.mul(h), z: f.mul(g), t: e.mul(h) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn sum_has_small_order(mut self) -> bool {
        for distance in [1, 2, 4] {
            let places =
                _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), splat(distance));
            let (own, z) = self.addend();
            self = self.add(&Addend::pick(&[own; 2], places), Some(&Field::pick(&z, &z, places)));
        }
        let Self { x, y, z, .. } = self.doubled(3);
        let zero = Field::small(0);
        x.equals(&zero) & y.equals(&z) & !z.equals(&zero) == Mask::MAX
    }
}

impl Addend {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Self {
        Self { sum: Field::small(1), difference: Field::small(1), t2d: Field::small(0) }
    }

    /// See [`Field::pick`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn pick([first, second]: &[Self; 2], places: __m512i) -> Self {
        Self {
            sum: Field::pick(&first.sum, &second.sum, places),
            difference: Field::pick(&first.difference, &second.difference, places),
            t2d: Field::pick(&first.t2d, &second.t2d, places),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn replace(&self, mask: Mask, other: &Self) -> Self {
        Self {
            sum: self.sum.replace(mask, &other.sum),
            difference: self.difference.replace(mask, &other.difference),
            t2d: self.t2d.replace(mask, &other.t2d),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self, mask: Mask) -> Self {
        let t2d = self.t2d.negate(Mask::MAX);
        self.replace(mask, &Self { sum: self.difference, difference: self.sum, t2d })
    }
}
