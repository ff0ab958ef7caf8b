//! Payloads that name themselves, so that the checker need not keep them.
//!
//! A payload is its publish's number in eight hex digits, then a stretch of a fixed random text.
//! The number and the topic choose the stretch, so checking a payload is one comparison.

use std::sync::LazyLock;

use base::MAX_PAYLOAD;

pub const MIN_LEN: u32 = DIGITS as u32;

const DIGITS: usize = 8;
const START_BITS: u32 = 16;

static TEXT: LazyLock<String> = LazyLock::new(|| {
    let mut rng = fastrand::Rng::with_seed(0);
    (0..MAX_PAYLOAD + (1 << START_BITS)).map(|_| rng.alphanumeric()).collect()
});

/// Appends the payload, which is ASCII and needs no escaping in JSON.
pub fn write(number: u32, topic: u32, len: u32, out: &mut String) {
    let digit = |place: usize| char::from_digit(number >> (4 * place) & 15, 16);
    out.extend((0..DIGITS).rev().filter_map(digit));
    out.push_str(filler(number, topic, len));
}

/// The number that a payload claims.
pub fn number(payload: &[u8]) -> Option<u32> {
    let digits = payload.first_chunk::<DIGITS>()?;
    let mut bytes = [0; 4];
    hex::decode_to_slice(digits, &mut bytes).ok()?;
    Some(u32::from_be_bytes(bytes))
}

/// Whether a payload that claims `number` is what [`write()`] made.
pub fn is_intact(payload: &[u8], number: u32, topic: u32, len: u32) -> bool {
    payload.get(DIGITS..) == Some(filler(number, topic, len).as_bytes())
}

fn filler(number: u32, topic: u32, len: u32) -> &'static str {
    let mixed = (u64::from(topic) << 32 | u64::from(number)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    &TEXT[(mixed >> (64 - START_BITS)) as usize..][..len as usize - DIGITS]
}
