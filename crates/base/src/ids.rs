//! Fixed-size identifiers: hex in text formats, raw bytes in binary ones.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::{fmt, str::FromStr};

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! byte_id {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub struct $name(pub [u8; $len]);

        /// The order of the bytes, found without a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                words(&self.0).cmp(words(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl Hash for $name {
            #[inline]
            fn hash<H: Hasher>(&self, state: &mut H) {
                words(&self.0).for_each(|word| state.write_u128(word));
            }
        }

        impl $name {
            /// The first eight bytes, as a big-endian number.
            #[inline]
            pub fn prefix(&self) -> u64 {
                u64::from_be_bytes(*self.0.first_chunk().expect("ids have eight bytes or more"))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut text = [0; 2 * $len];
                hex::encode_to_slice(self.0, &mut text).expect("two digits a byte");
                f.write_str(str::from_utf8(&text).expect("hex is ASCII"))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:08x}", self.prefix() >> 32)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| format!("expected {} hex digits", 2 * $len))?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                let mut tuple = serializer.serialize_tuple($len)?;
                self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
                tuple.end()
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
                }
                deserializer.deserialize_tuple($len, Raw).map(Self)
            }
        }
    };
}

#[inline]
fn words<const N: usize>(bytes: &[u8; N]) -> impl Iterator<Item = u128> {
    const { assert!(N.is_multiple_of(16)) };
    bytes.as_chunks().0.iter().map(|word| u128::from_be_bytes(*word))
}

byte_id!(
    /// A node's Ed25519 public key.
    NodeId, 32
);
byte_id!(
    /// An operator's Ed25519 public key. Founders are operators too.
    OperatorId, 32
);
byte_id!(
    /// The hash of a network's charter.
    NetworkId, 32
);
byte_id!(
    /// Derived from a topic's name. Its [prefix](TopicId::prefix) is its place on the ring.
    TopicId, 16
);
byte_id!(
    /// The hash of a whole sealed record.
    MessageId, 16
);
byte_id!(
    /// A plain Ed25519 signature.
    Signature, 64
);

/// How the ids of chapters and of lists of chapters end. Others do so only by chance.
const CHAPTER: &[u8] = b"chap";
const CONTENTS: &[u8] = b"contents";
const WATCHERS: &[u8] = b"watchers";

impl TopicId {
    /// The id of the chapter with these `terms`, anywhere on the ring.
    pub fn chapter(self, terms: &[u8]) -> Self {
        Self(crate::short_hash(&[&self.0, terms].concat())).ending(CHAPTER)
    }

    /// The id of the list of its chapters, which has the same keepers as the topic.
    #[inline]
    pub fn contents(self) -> Self {
        self.ending(CONTENTS)
    }

    /// The id under which the same keepers hold who waits for its messages.
    pub fn watchers(self) -> Self {
        self.ending(WATCHERS)
    }

    #[inline]
    pub fn is_watchers(self) -> bool {
        self.0.ends_with(WATCHERS)
    }

    #[inline]
    pub fn is_chapter(self) -> bool {
        self.0.ends_with(CHAPTER)
    }

    #[inline]
    pub fn is_contents(self) -> bool {
        self.0.ends_with(CONTENTS)
    }

    #[inline]
    fn ending(mut self, end: &[u8]) -> Self {
        self.0[16 - end.len()..].copy_from_slice(end);
        self
    }
}

struct Raw<const N: usize>;

impl<'de, const N: usize> Visitor<'de> for Raw<N> {
    type Value = [u8; N];

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{N} bytes")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for (index, byte) in bytes.iter_mut().enumerate() {
            *byte = seq.next_element()?.ok_or_else(|| de::Error::invalid_length(index, &self))?;
        }
        Ok(bytes)
    }
}
