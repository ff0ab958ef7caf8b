//! Seeded changes to valid input. The property tests of several crates include this file.

#![allow(dead_code, reason = "each crate uses a part")]

use std::ops::Range;

use base::codec;
use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What parsers of numbers, times, names, searches and URLs may stumble over, between spaces.
const ODD: &str = "0 -0 -1 1 +1 0.5 1e308 1e-400 NaN inf 255 256 65536 2147483648 4294967295 4294967296 \
    9007199254740992 9223372036854775807 9223372036854775808 18446744073709551615 18446744073709551616 \
    -9223372036854775808 null true [] {} * ** : :: @ # & | ! = . .. , - -- % %00 %ff %2F \\ \\u0000 \\ud800 \" ' \
    \u{0} \u{1} \u{1}ACTION \u{7f} é İ ß ﷺ 李雷 \u{301} \u{200d} \u{feff} ＠a “ 🦀 ① ١ AND NEAR( ^a a* a:b \
    1ns 10000years 9999999999999999999ns 0.0000000000000000001s 9999-12-31T23:59:60.999999999Z \
    0000-00-00T00:00:00Z 1970-01-01T00:00:00.Z 2024-02-30T24:00:00+00:00 2024-01-01T00:00:0éZ";

/// So many, unless `SEEDS` or `FIRST` say otherwise.
pub fn seeds(usual: u64) -> Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    number("FIRST", 0)..number("FIRST", 0) + number("SEEDS", usual)
}

/// A number at or beside `old`, zero, or the end of some integer type.
pub fn extreme(rng: &mut Rng, old: u64) -> u64 {
    let edges =
        [old, old, 0, 7, 0xff, 0xffff, u32::MAX.into(), i64::MAX as u64, u64::MAX, u64::MAX];
    edges[rng.usize(..edges.len())].saturating_add_signed(rng.i64(-1..=1))
}

/// The same, or one that is any power of two away, as a time may be.
pub fn number(rng: &mut Rng, old: u64) -> u64 {
    match rng.u8(..4) {
        0 => old.saturating_add(1 << rng.u8(..64)),
        1 => old.saturating_sub(1 << rng.u8(..40)),
        _ => extreme(rng, old),
    }
}

pub fn pick<T: Clone>(rng: &mut Rng, all: &[T]) -> T {
    all[rng.usize(..all.len())].clone()
}

/// Mostly changes one number of an encoded value, and leaves the rest in step.
pub fn bytes(rng: &mut Rng, old: &[u8]) -> Vec<u8> {
    let at = rng.usize(..=old.len());
    let start = old[..at].iter().rposition(|it| *it < 0x80).map_or(0, |it| it + 1);
    let rest = |length: usize| old.get(at + length..).unwrap_or_default();
    match (rng.u8(..12), codec::decode_prefix::<u64>(&old[start..])) {
        (0, _) => old[..at].into(),
        (1, _) => [&old[..at], &old[rng.usize(..=old.len())..]].concat(),
        (2, _) => [&old[..at], &extreme(rng, 0).to_le_bytes(), rest(8)].concat(),
        (3, _) => [&old[..at], &[rng.u8(..8)], rest(1)].concat(),
        (4, _) | (_, Err(_)) => [&old[..at], &[rng.u8(..)], rest(1)].concat(),
        (_, Ok((it, rest))) => [&old[..start], &codec::encode(&number(rng, it)), rest].concat(),
    }
}

/// Up to three changes, after each of which it still decodes.
pub fn value<T: Serialize + DeserializeOwned>(rng: &mut Rng, old: T) -> T {
    (0..rng.u8(1..=3)).fold(old, |old, _| {
        let encoded = codec::encode(&old);
        (0..16).find_map(|_| codec::decode(&bytes(rng, &encoded)).ok()).unwrap_or(old)
    })
}

/// Changes one word or number, and mostly leaves the punctuation around it.
pub fn text(rng: &mut Rng, old: &str) -> String {
    let is_joint = |it: char| " \r\n\"{}[],:=/?&".contains(it);
    let mut parts: Vec<String> = old.split_inclusive(is_joint).map(Into::into).collect();
    let words = Vec::from_iter((0..parts.len()).filter(|at| !parts[*at].starts_with(is_joint)));
    let (Some(&at), Some(&other)) = (rng.choice(&words), rng.choice(&words)) else {
        return old.into();
    };
    let (word, joint) = parts[at].split_at(parts[at].trim_end_matches(is_joint).len());
    let (head, tail) = word.split_at(word.floor_char_boundary(rng.usize(..=word.len())));
    let odd = pick(rng, &Vec::from_iter(ODD.split(' ')));
    let word = match rng.u8(..10) {
        0 => head.into(),
        1 => [head, odd, tail].concat(),
        2 => [head, odd].concat(),
        3 => odd.repeat(pick(rng, &[0, 8, 32, 64, 199, 256, 400, 20_000]) / odd.len()),
        4 => parts[other].trim_end_matches(is_joint).into(),
        5..8 if let Ok(it) = word.parse() => number(rng, it).to_string(),
        _ => odd.into(),
    };
    parts[at] = word + joint;
    parts.concat()
}
