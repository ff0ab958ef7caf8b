//! Files. Each piece is the one message of a secret topic, and a room's message lists the pieces.
//!
//! So whoever is shown the message can read the file, and nobody else can find or open any of it.

use std::{fmt, str::FromStr};

use base::{Key, MessageId, NetworkId, Topic};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::address::{from_text, to_text};
use crate::crypto;

pub const MAX_SIZE: u64 = 25_000_000;
pub const MAX_PIECE: usize = 64_000;
/// The longest list of pieces and the longest caption fit one message together.
pub const MAX_PIECES: usize = 400;
pub const MAX_CAPTION: usize = 40_000;
/// In bytes.
pub const MAX_FILE_NAME: usize = 255;
const SALT: usize = 16;
const RECEIPT: &str = "piece1.";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    pub pieces: Vec<Piece>,
    /// A small picture, which the sender has made.
    pub preview: Option<Piece>,
}

/// All that it takes to read a piece. As text, it is the receipt for an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub hash: Hash,
    /// Its place in its topic, so that no reader can bury it under other messages.
    pub key: Key,
    pub size: u16,
}

/// That of a piece's payload, which has a random salt. So equal files have nothing in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hash(MessageId);

impl File {
    pub fn size(&self) -> u64 {
        self.pieces.iter().map(|it| u64::from(it.size)).sum()
    }

    pub fn is_small_enough(&self) -> bool {
        self.pieces.len() <= MAX_PIECES && self.size() <= MAX_SIZE
    }

    pub fn has_plain_name(&self) -> bool {
        Self::is_plain_name(&self.name)
    }

    /// It is no path, and cannot hide its ending by turning the direction of text.
    pub fn is_plain_name(name: &str) -> bool {
        let is_special = |it: char| {
            it.is_control()
                || matches!(it, '/' | '\\' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        !matches!(name.trim(), "" | "." | "..")
            && name.len() <= MAX_FILE_NAME
            && !name.contains(is_special)
    }
}

impl Hash {
    pub fn of(payload: &[u8]) -> Self {
        Self(crypto::hash("ledgerpost 3 piece", blake3::hash(payload).as_bytes()))
    }

    pub fn topic(&self) -> Topic {
        let space = NetworkId(crypto::derive("ledgerpost 3 piece topic", self));
        Topic::bound_to(&space, "piece").expect("the name is short")
    }
}

impl Piece {
    pub fn payload(salt: [u8; SALT], data: &[u8]) -> Vec<u8> {
        [&salt, data].concat()
    }

    /// Its data, if `payload` is this piece.
    pub fn open(&self, payload: &Bytes) -> Option<Bytes> {
        let is_it =
            payload.len() == SALT + usize::from(self.size) && Hash::of(payload) == self.hash;
        is_it.then(|| payload.slice(SALT..))
    }
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_text(RECEIPT, self))
    }
}

impl FromStr for Piece {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        from_text(RECEIPT, text).ok_or("give each piece as `upload` answered it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_opens_only_with_the_bytes_and_the_size_that_its_message_names() {
        let [payload, other] =
            [b"seeds", b"weeds"].map(|it| Bytes::from(Piece::payload([1; SALT], it)));
        let piece = Piece { hash: Hash::of(&payload), key: Key::MIN, size: 5 };
        assert_eq!(piece.open(&payload).unwrap(), "seeds");
        assert_eq!([piece.open(&other), Piece { size: 1, ..piece }.open(&payload)], [None, None]);
    }
}
