//! The two ends of a stream on one link. Frames arrive in any order, so its items are numbered.

use std::collections::BTreeMap;

use base::{Refusal, TopicId, codec};

use super::billing::Parcel;
use super::host::Cx;
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Item, MAX_HAD, Position, Start};

/// The receiving end, as the sender sees it.
pub struct Sink {
    pub link: LinkId,
    pub stream: u64,
    /// The neighbour takes it for others.
    pub relayed: bool,
    /// It may have the room that is kept for those who take few streams.
    pub pleads: bool,
    /// It has been told to go elsewhere.
    pub is_leaving: bool,
    /// Where it stands, until it starts.
    pub after: Option<Box<Position>>,
    next_seq: u64,
}

impl Sink {
    pub fn new(
        link: LinkId,
        stream: u64,
        (relayed, pleads): (bool, bool),
        after: Option<Box<Position>>,
    ) -> Self {
        // It is kept and passed on, and a frame that is too long would end our own link.
        let after = after.filter(|it| it.had.len() <= MAX_HAD);
        Self { link, stream, relayed, pleads, is_leaving: false, after, next_seq: 0 }
    }

    /// One that cannot pay for its whole gap at once reads it from history, in pages that it can.
    pub fn start(&mut self, cx: &mut Cx, start: Start, parcels: &[Parcel]) {
        let deliveries = cx.billing.charge(cx.host, self, parcels).unwrap_or_default();
        self.send(cx, Item::Started(Start { deliveries, ..start }));
    }

    pub fn send(&mut self, cx: &mut Cx, item: Item) {
        let frame = self.frame(item);
        cx.out.send(self.link, frame);
    }

    /// For an item that holds no message, and can wait for company.
    pub fn send_later(&mut self, cx: &mut Cx, item: Item) {
        let frame = self.frame(item);
        cx.out.send_later(cx.now, self.link, frame);
    }

    pub fn end(&self, cx: &mut Cx, topic: TopicId, reason: Refusal) {
        cx.out.send(self.link, Frame::Ended { topic, stream: self.stream, reason });
    }

    fn frame(&mut self, item: Item) -> Frame {
        self.next_seq += 1;
        Frame::Item { stream: self.stream, seq: self.next_seq - 1, item }
    }
}

/// Puts a stream's items back in order.
#[derive(Default)]
pub struct Inbox {
    next_seq: u64,
    early: BTreeMap<u64, Item>,
    pub weight: usize,
}

/// About the memory that an item takes while it waits.
pub fn weight(item: &Item) -> usize {
    4 * size_of::<Item>() + 2 * codec::encoded_len(item)
}

impl Inbox {
    /// Returns `item` if it is the next, and otherwise keeps it.
    pub fn put(&mut self, seq: u64, item: Item) -> Option<Item> {
        if seq == self.next_seq {
            self.next_seq += 1;
            return Some(item);
        }
        self.weight += weight(&item);
        self.weight -= self.early.insert(seq, item).as_ref().map_or(0, weight);
        None
    }

    /// The next item, if it came early.
    pub fn take(&mut self) -> Option<Item> {
        let item = self.early.remove(&self.next_seq)?;
        (self.next_seq, self.weight) = (self.next_seq + 1, self.weight - weight(&item));
        if self.early.is_empty() {
            self.early = BTreeMap::new(); // An emptied one keeps a node of 2 KB.
        }
        Some(item)
    }
}
