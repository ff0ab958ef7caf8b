//! Stands in for this module on processors of other kinds.

use curve25519_dalek::Scalar;

pub fn times_base(_: impl FnOnce() -> Vec<Scalar>) -> Option<(Vec<Scalar>, Vec<[u8; 32]>)> {
    None
}

pub fn sum_has_small_order(_: &[Scalar], _: &[[u8; 32]]) -> Option<bool> {
    None
}
