//! Values to which a later release may add fields and variants.
//!
//! Postcard marks no ends, so only a value whose length is known can grow, and only at its end.
//! That end is the outermost list of fields, reached through any variants with one unnamed field.
//! Bytes after the known fields are skipped. A field that the bytes lack must be `#[serde(default)]`.
//!
//! A frame is such a value. `#[serde(with = "codec::extensible")]` makes a field another, for the
//! price of its length.

use bytes::Bytes;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Error, decode_prefix, encoded_len};

/// Writes the length of `value`, and then `value`.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return value.serialize(to);
    }
    (encoded_len(value), value).serialize(to)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    if from.is_human_readable() {
        return T::deserialize(from);
    }
    decode(<&[u8]>::deserialize(from)?).map_err(de::Error::custom)
}

/// Decodes the value that fills `bytes`, whichever release wrote it.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, Error> {
    T::deserialize(Reader(bytes))
}

/// Makes an enum extensible wherever it is. What does not decode becomes its variant `Unknown`.
///
/// The enum derives both traits with `#[serde(remote = "Self")]`, and has `Unknown(Unknown)`.
#[macro_export]
macro_rules! extensible_enum {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                #[derive(serde::Serialize)]
                struct Known<'a>(#[serde(with = "Derived")] &'a $name);
                type Derived = $name;
                match self {
                    Self::Unknown(it) => to.serialize_bytes(&it.0),
                    _ => $crate::codec::extensible::serialize(&Known(self), to),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                use $crate::codec::extensible::{Reader, Unknown};
                if from.is_human_readable() {
                    return $name::deserialize(from);
                }
                let bytes: &[u8] = serde::Deserialize::deserialize(from)?;
                let known = $name::deserialize(Reader(bytes));
                Ok(known.unwrap_or_else(|_| Self::Unknown(Unknown(bytes.to_vec().into()))))
            }
        }
    };
}

/// The bytes of a variant that this release cannot read. It is encoded as it came.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unknown(pub Bytes);

impl<'de> Deserialize<'de> for Unknown {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(de::Error::custom("no release sends this variant's own number"))
    }
}

/// As the last field of an extensible struct: the fields that this release does not know, kept so
/// that they can be passed on. New fields go before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rest(Box<[u8]>);

impl Rest {
    /// A struct with more unknown bytes does not decode.
    pub const MAX_BYTES: usize = 256;

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Rest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Rest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct ToTheEnd;
        impl<'de> Visitor<'de> for ToTheEnd {
            type Value = Rest;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "at most {} bytes", Rest::MAX_BYTES)
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut bytes: A) -> Result<Rest, A::Error> {
                let rest: Box<[u8]> = std::iter::from_fn(|| bytes.next_element().ok()?).collect();
                match rest.len() {
                    0..=Rest::MAX_BYTES => Ok(Rest(rest)),
                    length => Err(de::Error::invalid_length(length, &self)),
                }
            }
        }
        from.deserialize_tuple(Self::MAX_BYTES + 1, ToTheEnd)
    }
}

/// Postcard's deserializer, for a value that ends where these bytes do.
pub struct Reader<'de>(pub &'de [u8]);

macro_rules! as_postcard_does {
    ($($method:ident($($argument:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $kind,)* to: V) -> Result<V::Value, Error> {
            postcard::Deserializer::from_bytes(self.0).$method($($argument,)* to)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for Reader<'de> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: Names,
        to: V,
    ) -> Result<V::Value, Error> {
        to.visit_seq(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: Names,
        to: V,
    ) -> Result<V::Value, Error> {
        to.visit_enum(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        to: V,
    ) -> Result<V::Value, Error> {
        to.visit_newtype_struct(self)
    }

    as_postcard_does! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit()
        deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
    }
}

impl<'de> de::SeqAccess<'de> for Reader<'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let mut plain = postcard::Deserializer::from_bytes(self.0);
        let field = seed.deserialize(&mut plain)?;
        self.0 = plain.finalize()?;
        Ok(Some(field))
    }
}

impl<'de> de::EnumAccess<'de> for Reader<'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        let (number, rest) = decode_prefix::<u32>(self.0)?;
        Ok((seed.deserialize(number.into_deserializer())?, Self(rest)))
    }
}

impl<'de> de::VariantAccess<'de> for Reader<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, to: V) -> Result<V::Value, Error> {
        to.visit_seq(self)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: Names, to: V) -> Result<V::Value, Error> {
        to.visit_seq(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{self, extensible};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    enum Old {
        Unknown(Unknown),
        Ping,
        Note(OldNote),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum OldNote {
        Ask {
            #[serde(with = "extensible")]
            work: OldWork,
            id: u64,
        },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct OldWork {
        topic: u32,
        #[serde(default)]
        rest: Rest,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    enum New {
        Unknown(Unknown),
        Ping {
            #[serde(default)]
            number: u8,
        },
        Note(NewNote),
        Wave(String),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum NewNote {
        Ask {
            #[serde(with = "extensible")]
            work: NewWork,
            id: u64,
            #[serde(default)]
            is_urgent: bool,
        },
        Tell,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct NewWork {
        topic: u32,
        #[serde(default)]
        label: String,
    }

    extensible_enum!(Old);
    extensible_enum!(New);

    fn sent<T: de::DeserializeOwned>(value: &impl Serialize) -> T {
        codec::decode(&codec::encode(value)).unwrap()
    }

    fn ask(label: &str, is_urgent: bool) -> New {
        New::Note(NewNote::Ask {
            work: NewWork { topic: 300, label: label.into() },
            id: 9,
            is_urgent,
        })
    }

    #[test]
    fn a_field_that_the_sender_lacks_reads_as_its_default() {
        let work = OldWork { topic: 300, rest: Rest::default() };
        let both: (New, New) = sent(&(Old::Note(OldNote::Ask { work, id: 9 }), Old::Ping));
        assert_eq!(both, (ask("", false), New::Ping { number: 0 }));
    }

    #[test]
    fn an_unknown_field_is_skipped_unless_the_struct_keeps_its_rest() {
        let (ping, relayed): (Old, Old) = sent(&(New::Ping { number: 7 }, ask("kept", true)));
        assert_eq!((ping, sent(&relayed)), (Old::Ping, ask("kept", false)));
    }

    #[test]
    fn an_unknown_variant_at_any_depth_is_kept_whole_and_spares_the_next_value() {
        for new in [New::Wave("hi".into()), New::Note(NewNote::Tell)] {
            let (unknown, next): (Old, Old) = sent(&(&new, Old::Ping));
            assert!(matches!(unknown, Old::Unknown(_)));
            assert_eq!((sent(&unknown), next), (new, Old::Ping));
        }
    }

    #[test]
    fn a_rest_past_its_bound_is_not_taken() {
        // The label's own length takes two bytes.
        let is_taken =
            |bytes: usize| matches!(sent(&ask(&"x".repeat(bytes - 2), false)), Old::Note(_));
        assert!(is_taken(Rest::MAX_BYTES) && !is_taken(Rest::MAX_BYTES + 1));
    }

    #[test]
    fn a_value_that_lacks_a_field_without_a_default_or_is_cut_short_does_not_decode() {
        assert!(decode::<OldWork>(&[]).is_err());
        let bytes = codec::encode(&ask("label", true));
        assert!((0..bytes.len()).all(|end| codec::decode::<Old>(&bytes[..end]).is_err()));
    }
}
