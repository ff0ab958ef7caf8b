//! Turns a real value into a wrong one that still decodes.

use base::codec;
use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::twists::extreme;

/// Most changes give no value of the type, so each is tried this often.
const TRIES: usize = 8;
/// Around the limits on pages, fetches and offers.
const LENGTHS: [usize; 7] = [2, 5, 64, 257, 501, 2049, 12_289];
/// About the most numbers and names in a list that was made longer.
const MAX_LEAVES: usize = 50_000;

/// A changed `value`, which may borrow parts of `other`.
pub fn mangle<T: Serialize + DeserializeOwned>(rng: &mut Rng, value: &T, other: &T) -> Option<T> {
    // A value with a 128-bit number has no tree.
    let trees = (rng.u8(..4) > 0).then(|| [value, other].map(serde_json::to_value));
    let Some([Ok(tree), Ok(mut other)]) = trees else {
        let (bytes, other) = (codec::encode(value), codec::encode(other));
        return (0..TRIES).find_map(|_| {
            let bytes = in_bytes(rng, bytes.clone(), &other);
            codec::decode_prefix(&bytes).ok().map(|(value, _)| value)
        });
    };
    (0..TRIES).find_map(|_| {
        let mut tree = tree.clone();
        for _ in 0..rng.usize(1..=2) {
            in_tree(rng, &mut tree, &mut other);
        }
        serde_json::from_value(tree).ok()
    })
}

fn in_bytes(rng: &mut Rng, mut bytes: Vec<u8>, other: &[u8]) -> Vec<u8> {
    // The structure of a frame is mostly at its start.
    let reach = if rng.bool() { bytes.len() } else { bytes.len().min(48) };
    let at = rng.usize(..reach);
    match rng.u8(..4) {
        0 => bytes[at] ^= 1 << rng.u8(..8),
        1 => bytes[at] = rng.u8(..16),
        2 => drop(bytes.splice(at..=at, codec::encode(&extreme(rng, 0)))),
        _ => drop(bytes.splice(at.., other[rng.usize(..other.len())..].iter().copied())),
    }
    bytes.extend([0; 64]);
    bytes
}

fn in_tree(rng: &mut Rng, tree: &mut Value, other: &mut Value) {
    match pick(rng, tree) {
        part if rng.u8(..8) == 0 => *part = pick(rng, other).clone(),
        Value::Bool(flag) => *flag = !*flag,
        Value::Number(number) => *number = extreme(rng, number.as_u64().unwrap_or(0)).into(),
        Value::Array(list) if !list.is_empty() => match rng.u8(..4) {
            0 => list.clear(),
            1 => list.truncate(rng.usize(..list.len())),
            2 => rng.shuffle(list),
            _ => {
                let length = LENGTHS[rng.usize(..LENGTHS.len())].min(MAX_LEAVES / leaves(&list[0]));
                *list = list.iter().cycle().take(length).cloned().collect();
            }
        },
        // Ids, keys and signatures are hex.
        Value::String(text) => *text = ["0", "f"][rng.usize(..2)].repeat(text.len()),
        part => *part = Value::Null,
    }
}

/// Walks down at random, so that a long list is no likelier than the field beside it.
fn pick<'a>(rng: &mut Rng, tree: &'a mut Value) -> &'a mut Value {
    let width = match tree {
        Value::Object(fields) => fields.len(),
        Value::Array(list) if rng.bool() => list.len(),
        _ => 0,
    };
    if width == 0 || rng.u8(..16) == 0 {
        return tree;
    }
    let at = rng.usize(..width);
    match tree {
        Value::Object(fields) => pick(rng, fields.values_mut().nth(at).unwrap()),
        list => pick(rng, &mut list[at]),
    }
}

fn leaves(tree: &Value) -> usize {
    match tree {
        Value::Object(fields) => 1 + fields.values().map(leaves).sum::<usize>(),
        Value::Array(list) => 1 + list.iter().map(leaves).sum::<usize>(),
        _ => 1,
    }
}
