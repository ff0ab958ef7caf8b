//! Naming topics, and sealing messages for them.

use std::cell::RefCell;

use base::{Draft, Record, Topic};
use bytes::BytesMut;
use client::Refusal;

use super::invalid;

/// A thread seals its records end to end in blocks of this size.
const BLOCK: usize = 32 << 10;

thread_local! {
    static ROOM: RefCell<BytesMut> = RefCell::new(BytesMut::with_capacity(BLOCK));
}

/// Deriving the key costs less than finding it among thousands, so none is remembered.
pub fn topic(name: &str) -> Result<Topic, Refusal> {
    Topic::new(name).map_err(invalid)
}

pub fn seal(topic: &Topic, draft: Draft<'_>) -> Result<Record, Refusal> {
    ROOM.with_borrow_mut(|room| topic.seal_in(room, draft)).map_err(invalid)
}
