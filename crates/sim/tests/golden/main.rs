//! Pins what the bytes of a released frame mean. Adding to the wire passes, and changing it fails.
//!
//! Each line of a `.txt` file here is an encoding in hex, and its value in JSON. At a release,
//! `PIN=1 cargo test -p ledgerpost-sim --test golden` writes them anew, with what has been added.

use std::collections::BTreeSet;

use base::{NodeId, Record, Refusal, Stamp, TopicId, codec};
use membership::mint::{self, Mint};
use mesh::Frame;
use mesh::frame::{Finding, Work};
use serde::Serialize;
use serde_json::Value;

const DRAWS: usize = 1_000_000;

fn json(value: &impl Serialize) -> Value {
    // By way of text, since a tree holds no 128-bit number.
    serde_json::from_str(&serde_json::to_string(value).unwrap()).unwrap()
}

/// Whether `now` is `then`, but for further fields.
fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(name, then)| now.get(name).is_some_and(|now| covers(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        (Value::Object(now), Value::String(variant)) => now.contains_key(variant),
        _ => now == then,
    }
}

/// Adds the path to each field and variant, with whether its value is zero.
fn add_paths(value: &Value, path: &str, seen: &mut BTreeSet<String>) {
    match value {
        Value::Object(all) => {
            all.iter().for_each(|(name, it)| add_paths(it, &format!("{path}.{name}"), seen))
        }
        Value::Array(all) => all.iter().for_each(|it| add_paths(it, path, seen)),
        Value::String(it)
            if !it.starts_with(char::is_uppercase) || it.contains(char::is_control) =>
        {
            _ = seen.insert(path.into())
        }
        Value::Number(it) => _ = seen.insert(format!("{path}={}", it.as_u64() != Some(0))),
        it => _ = seen.insert(format!("{path}={it}")),
    }
}

/// Pieces that noise would never hit on.
fn words() -> [Vec<u8>; 5] {
    let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), Stamp(3), 4, &[5; 17]);
    let credential = Mint::new("golden", 1, 1).credential(&mint::identity(1, "node", 0).id());
    // Its variant and length, an origin, a topic, and the length of a question.
    let start_of_read = (1_u8, 600_usize, record.origin(), record.topic(), 400_usize);
    [
        codec::encode(&record),
        codec::encode(&credential),
        codec::encode(&start_of_read),
        codec::encode(&1000_usize),
        codec::encode(&Work::Store(record.into())),
    ]
}

/// Decodes seeded noise, keeps each value that shows something new, and varies those that it has
/// kept. So there is no list of samples to keep up with the types.
fn samples<T: Serialize>(decode: impl Fn(&[u8]) -> Option<T>) -> String {
    let (mut rng, words, mut noise) = (fastrand::Rng::with_seed(1), words(), Vec::new());
    while noise.len() < 1 << 24 {
        match rng.usize(..300) {
            word @ ..5 => noise.extend(&words[word]),
            5..40 => noise.push(rng.u8(..12)),
            40..45 => noise.push(rng.u8(..64)),
            _ => noise.push(rng.u8(..2)),
        }
    }
    let (mut seen, mut lines, mut kept) = (BTreeSet::new(), Vec::new(), vec![Vec::new()]);
    for _ in 0..DRAWS {
        let variants = [rng.u8(..48), rng.u8(..16)];
        let start = if rng.bool() { &variants[..] } else { &kept[rng.usize(..kept.len())] };
        let end = &noise[rng.usize(..noise.len() - 2048)..][..2048];
        let bytes = [&start[..rng.usize(..=start.len())], end].concat();
        let Some(value) = decode(&bytes) else { continue };
        let (tree, before) = (json(&value), seen.len());
        add_paths(&tree, "", &mut seen);
        if seen.len() > before && !tree.to_string().contains("\"Unknown\":") {
            let hex: String = codec::encode(&value).iter().map(|it| format!("{it:02x}")).collect();
            kept.push(bytes[..bytes.len().min(hex.len() / 2)].to_vec());
            lines.push((tree.to_string(), hex));
        }
    }
    lines.sort();
    lines.iter().map(|(tree, hex)| format!("{hex} {tree}\n")).collect()
}

fn check<T: Serialize>(
    file: &str,
    draw: impl Fn(&[u8]) -> Option<T>,
    decode: impl Fn(&[u8]) -> Option<T>,
) {
    let path = format!("{}/tests/golden/{file}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("PIN").is_some() {
        std::fs::write(&path, samples(draw)).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    assert!(!pinned.is_empty());
    for (hex, then) in pinned.lines().map(|it| it.split_once(' ').unwrap()) {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let bytes: Vec<_> = (0..hex.len()).step_by(2).map(byte).collect();
        let value = decode(&bytes);
        let again = value.as_ref().and_then(|it| decode(&codec::encode(it)));
        for now in [json(&value), json(&again)] {
            assert!(
                covers(&now, &serde_json::from_str(then).unwrap()),
                "{hex}\nwas {then}\nis  {now}"
            );
        }
    }
}

/// The frame of these bytes, which lack its length.
fn framed(bytes: &[u8]) -> Frame {
    codec::decode(&codec::encode(&codec::extensible::Unknown(bytes.to_vec().into()))).unwrap()
}

#[test]
fn released_frames_keep_their_meaning() {
    let draw = |bytes: &[u8]| Some(framed(bytes)).filter(|it| !matches!(it, Frame::Unknown(_)));
    check("frames.txt", draw, |bytes| codec::decode(bytes).ok());
}

#[test]
fn released_answers_to_reads_keep_their_meaning() {
    let decode = |bytes: &[u8]| codec::extensible::decode::<Finding>(bytes).ok();
    check("findings.txt", decode, decode);
}

#[test]
fn a_refusal_for_an_unknown_cause_is_still_a_refusal() {
    let mut bytes = codec::encode(&Frame::Refused { id: 7, slots: 1, reason: Refusal::Full });
    *bytes.last_mut().unwrap() = 127;
    assert!(matches!(
        framed(&bytes[1..]),
        Frame::Refused { id: 7, reason: Refusal::RelayBusy, .. }
    ));
}
