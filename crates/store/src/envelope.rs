//! The wrapping of the log's small structures: a checksum, a format, a length, then postcard.

use base::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// It stands for the whole log, records included, so that no release cuts off what it cannot read.
/// The structures themselves are the same in formats 1 and 2.
pub const FORMAT: u8 = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    /// Whole, but written in this other format.
    Format(u8),
}

pub fn wrap<T: Serialize>(value: &T) -> Vec<u8> {
    let body = codec::encode(value);
    let checked = [&[FORMAT][..], &(body.len() as u32).to_le_bytes(), &body].concat();
    [&crc32fast::hash(&checked).to_le_bytes()[..], &checked].concat()
}

/// Ignores whatever follows the envelope.
pub fn unwrap<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    match split(bytes).ok_or(Unreadable::Damaged)? {
        (1..=FORMAT, body, _) => codec::decode(body).map_err(|_| Unreadable::Damaged),
        (format, ..) => Err(Unreadable::Format(format)),
    }
}

/// Whether these bytes are a whole envelope that an earlier release would open.
pub fn is_outdated(bytes: &[u8]) -> bool {
    split(bytes).is_some_and(|(format, ..)| format < FORMAT)
}

/// What follows a whole envelope.
pub fn after(bytes: &[u8]) -> &[u8] {
    split(bytes).map_or(&[], |(.., rest)| rest)
}

fn split(bytes: &[u8]) -> Option<(u8, &[u8], &[u8])> {
    let (checksum, checked) = bytes.split_first_chunk()?;
    let (format, rest) = checked.split_first()?;
    let (len, rest) = rest.split_first_chunk()?;
    let (body, padding) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let actual = crc32fast::hash(&checked[..checked.len() - padding.len()]);
    (actual == u32::from_le_bytes(*checksum)).then_some((*format, body, padding))
}
