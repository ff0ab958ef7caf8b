//! Pins what released bytes mean. Adding to the wire passes, and changing it fails.
//!
//! Each release has a folder, in whose files a line is an encoding in hex and its value in JSON.
//! At a release, `PIN=COMMIT cargo test --workspace released_` writes the next folder. It is never
//! changed again, which `tools/check/releases.py` checks against git's history. To rename a field,
//! keep its old name with `#[serde(rename)]`. The two files beside the folders are those that 0.3.0 came with.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use base::codec;
use serde::Serialize;
use serde_json::Value;

const DRAWS: usize = 6_000_000;
/// The variants whose only field has become one of several, and where that now is.
const GROWN: &[(&str, &str)] = &[("Expired", "/parts"), ("Compare", "/0"), ("Lacking", "/0")];

/// A value that was decoded, and what this build encodes it as.
pub struct Decoded {
    pub tree: Value,
    pub bytes: Vec<u8>,
}

impl Decoded {
    pub fn new(value: impl Serialize) -> Self {
        Self { tree: json(&value), bytes: codec::encode(&value) }
    }
}

fn json(value: &impl Serialize) -> Value {
    // By way of text, since a tree holds no 128-bit number.
    serde_json::from_str(&serde_json::to_string(value).unwrap()).unwrap()
}

/// Whether `now` is `then`, but for further fields.
fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => then.iter().all(|(name, then)| {
            let mut places = GROWN.iter().filter(|it| it.0 == name).map(|it| it.1).chain([""]);
            let at = |place| now.get(name)?.pointer(place);
            places.any(|place| at(place).is_some_and(|now| covers(now, then)))
        }),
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

/// Decodes seeded noise, keeps each value that shows something new, and varies those that it has
/// kept. So there is no list of samples to keep up with the types.
fn samples(words: &[Vec<u8>], decode: impl Fn(&[u8]) -> Option<Decoded>) -> String {
    let (mut rng, mut noise) = (fastrand::Rng::with_seed(1), Vec::new());
    while noise.len() < 1 << 24 {
        match rng.usize(..300) {
            word if word < words.len() => noise.extend(&words[word]),
            0..40 => noise.push(rng.u8(..12)),
            40..45 => noise.push(rng.u8(..64)),
            _ => noise.push(rng.u8(..2)),
        }
    }
    // Long structs decode only from bytes that suit any field.
    noise.extend(std::iter::repeat_with(|| rng.u8(..2)).take(1 << 22));
    noise.extend(std::iter::repeat_n(0, 1 << 22));
    let (mut seen, mut lines, mut kept) = (BTreeSet::new(), Vec::new(), words.to_vec());
    for _ in 0..DRAWS {
        let start = &kept[rng.usize(..kept.len())];
        let variant = [rng.u8(..48)];
        let middle = rng.choice(words).filter(|_| rng.u8(..8) == 0).map_or(&variant[..], |it| it);
        let end = &noise[rng.usize(..noise.len() - 2048)..][..2048];
        let cut = rng.usize(..=start.len());
        let cut = [cut, cut % 8, start.len() - cut % 8][rng.usize(..3)];
        let rest = start.get(cut + 1..).filter(|_| rng.u8(..8) == 0).unwrap_or_default();
        let drawn = [&start[..cut], middle, rest, end].concat();
        let Some(Decoded { tree, bytes }) = decode(&drawn) else { continue };
        let before = seen.len();
        add_paths(&tree, "", &mut seen);
        if seen.len() > before {
            kept.push(drawn[..drawn.len().min(bytes.len())].to_vec());
            let hex: String = bytes.iter().map(|it| format!("{it:02x}")).collect();
            lines.push((tree.to_string(), hex));
        }
    }
    lines.retain(|(tree, _)| !tree.contains("\"Unknown\":"));
    lines.sort();
    lines.iter().map(|(tree, hex)| format!("{hex} {tree}\n")).collect()
}

/// Checks `file` of every release. `words` and `draw` only serve to write a new release's.
pub fn check(
    file: &str,
    words: &[Vec<u8>],
    draw: impl Fn(&[u8]) -> Option<Decoded>,
    decode: impl Fn(&[u8]) -> Option<Decoded>,
) {
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sim/tests/golden");
    if let Some(folder) = std::env::var_os("PIN").map(|it| releases.join(it)) {
        fs::create_dir_all(&folder).unwrap();
        let mut new = File::create_new(folder.join(file)).expect("a release is pinned once");
        new.write_all(samples(words, draw).as_bytes()).unwrap();
    }
    let folders = releases.read_dir().unwrap().map(|it| it.unwrap().path());
    let files = folders.filter(|it| it.is_dir()).map(|it| fs::read_to_string(it.join(file)));
    let own = fs::read_to_string(releases.join(file)).ok();
    let pinned: String = files.map(Result::unwrap).chain(own).collect();
    assert!(!pinned.is_empty());
    for (hex, then) in pinned.lines().map(|it| it.split_once(' ').unwrap()) {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let value = decode(&Vec::from_iter((0..hex.len()).step_by(2).map(byte)));
        let again = value.as_ref().and_then(|it| decode(&it.bytes));
        for now in [value, again].map(|it| it.map_or(Value::Null, |it| it.tree)) {
            assert!(
                covers(&now, &serde_json::from_str(then).unwrap()),
                "{hex}\nwas {then}\nis  {now}"
            );
        }
    }
}
