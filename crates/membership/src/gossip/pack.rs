//! Many records in few bytes, for the wire and the disk.

use base::{Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Record;
use crate::record::{Attribute, Body};

/// A first directory of so many stores is sent in packs, and one of so many records is saved so.
pub const WORTH_PACKING: usize = 1024;

/// An attribute that follows its store's listing takes a fifth of its own length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pack(Vec<Packed>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Packed {
    Whole(Record),
    /// With the id and the credential of the last whole record, which is a listing.
    Attribute {
        kind: u8,
        sequence: u32,
        value: Vec<u8>,
        signature: Signature,
    },
}

impl Pack {
    /// Returns the bytes that this adds.
    pub(super) fn push(&mut self, record: &Record) -> usize {
        let last = self.0.iter().rev().find_map(Packed::whole).and_then(Record::as_listing);
        let packed = match record.body() {
            Body::Attribute(Attribute { id, credential, kind, sequence, value }, signature)
                if last.is_some_and(|it| (&it.id, &it.credential) == (id, credential)) =>
            {
                let (kind, sequence, signature) = (*kind, *sequence, *signature);
                Packed::Attribute { kind, sequence, value: value.clone(), signature }
            }
            _ => Packed::Whole(record.clone()),
        };
        let length = codec::encoded_len(&packed);
        self.0.push(packed);
        length
    }

    /// Unchecked, and up to any that lacks its listing.
    pub fn into_records(self) -> impl Iterator<Item = Record> {
        self.0.into_iter().scan(None::<Record>, |last, packed| match packed {
            Packed::Whole(record) => Some(last.insert(record).clone()),
            Packed::Attribute { kind, sequence, value, signature } => {
                let listing = last.as_ref()?.as_listing()?;
                let (id, credential) = (listing.id, listing.credential.clone());
                let attribute = Attribute { id, credential, kind, sequence, value };
                Some(Record::new(Body::Attribute(attribute, signature)))
            }
        })
    }
}

impl Packed {
    fn whole(&self) -> Option<&Record> {
        if let Self::Whole(record) = self { Some(record) } else { None }
    }
}
