//! Where a store is now.
//!
//! A listing holds the address at which its store joined, and another listing would make its groups
//! catch up. So a store that moves, or has several addresses, says so in an attribute.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use base::codec;
use serde::{Deserialize, Serialize};

use crate::record::{Body, Key};
use crate::{Directory, Record, Store};

pub const MAX_ADDRESSES: usize = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct Addresses {
    /// Of the listing that it amends. A later listing is a later word.
    pub incarnation: u32,
    /// The main one first.
    pub all: ArrayVec<SocketAddr, MAX_ADDRESSES>,
}

impl Addresses {
    pub const ATTRIBUTE: u8 = 1;

    pub fn key(store: &Store) -> Key {
        Key::Attribute(store.seat(), Self::ATTRIBUTE)
    }

    /// Takes the record that has that key.
    pub fn of(record: &Record, store: &Store) -> Option<Self> {
        let said: Self = match record.body() {
            Body::Attribute(it, _) if it.id == store.id => {
                codec::extensible::decode(&it.value).ok()?
            }
            _ => return None,
        };
        (said.incarnation == store.incarnation && !said.all.is_empty()).then_some(said)
    }
}

impl Directory {
    /// [`Store::address`], and then any others.
    pub fn addresses(&self, store: &Store) -> ArrayVec<SocketAddr, MAX_ADDRESSES> {
        self.table()
            .get(&Addresses::key(store))
            .and_then(|record| Addresses::of(record, store))
            .map_or_else(|| [store.address].into_iter().collect(), |it| it.all)
    }
}
