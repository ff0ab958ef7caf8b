//! Naming topics, and signing and sealing messages for them.

use std::cell::RefCell;
use std::hash::{BuildHasher, RandomState};

use base::{Batch, Draft, Identity, Record, Stamp, Topic};
use bytes::BytesMut;
use client::Refusal;
use membership::Namespace;

use super::invalid;

/// A thread seals its records end to end in blocks of this size.
const BLOCK: usize = 32 << 10;

thread_local! {
    static ROOM: RefCell<BytesMut> = RefCell::new(BytesMut::with_capacity(BLOCK));
}

pub struct Topics {
    namespace: Namespace,
    identity: Identity,
    salts: RandomState,
}

impl Topics {
    pub fn new(namespace: Namespace, identity: Identity) -> Self {
        Self { namespace, identity, salts: RandomState::new() }
    }

    pub fn named(&self, name: &str) -> Result<Topic, Refusal> {
        self.namespace.topic(name).map_err(invalid)
    }

    /// A salt that no user can foresee, and so search for two payloads with one hash.
    pub fn salt(&self, sent_at: Stamp) -> u32 {
        self.salts.hash_one(sent_at) as u32
    }

    /// The same draft always gives the same record.
    pub fn seal_alone(&self, topic: Topic, draft: Draft<'_>) -> Result<Record, Refusal> {
        let mut batch = Batch::default();
        batch.add(topic, draft).map_err(invalid)?;
        Ok(self.seal(&mut batch).next().expect("the batch has one draft"))
    }

    pub fn seal(&self, batch: &mut Batch) -> impl Iterator<Item = Record> + use<> {
        ROOM.with_borrow_mut(|room| batch.seal(&self.identity, room)).into_iter()
    }
}
