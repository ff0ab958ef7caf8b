//! Sending a stream's items to a neighbour, and paying for live messages.
//!
//! A relay cannot tell a real sealed message from a forged one. So a delivery is owed for only
//! once a subscriber has opened it, and receipts pass that news back up the tree.

use std::time::Duration;

use base::{Instant, Key, Record, Refusal, TopicId};
use ledger::{Lane, Price};

use crate::core::Core;
use crate::link::{LOCAL, Link};
use crate::machine::LinkId;
use crate::overlay::Role;
use crate::wire::frame::{Delivery, Frame, Item};

/// A delivery without a receipt by then counts as a failed attempt.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(20);
/// A delivery bears this many times the queue that a request does. Shedding one ends its stream,
/// and reading the gap from history costs far more than delivering would have.
const DELIVERY_PATIENCE: u32 = 10;
/// Receipts go out once this many wait, or the first has waited this long.
const RECEIPT_WAIT: Duration = Duration::from_secs(3);
const RECEIPT_BATCH: usize = 128;
/// The most streams that one member may take from us, and one stranger.
const MAX_SINKS: usize = 1 << 16;
const MAX_STRANGER_SINKS: usize = 1 << 10;

/// The receiving end of a stream, as its sender sees it.
pub struct Sink {
    pub link: LinkId,
    pub stream: u64,
    next_seq: u64,
}

/// A delivery that we made, with its price reserved.
pub struct Unconfirmed {
    topic: TopicId,
    key: Key,
    bytes: u32,
    since: Instant,
}

impl Unconfirmed {
    pub fn price(&self) -> Price {
        Price::send(self.bytes as usize)
    }
}

/// A delivery that we received.
#[derive(Clone, Copy)]
pub struct Bill {
    pub link: LinkId,
    pub number: u64,
    pub bytes: u32,
}

impl Core {
    /// A new sink, if the neighbour may have one.
    pub(crate) fn open_sink(&mut self, id: LinkId, stream: u64) -> Result<Sink, Refusal> {
        if let Some(link) = self.links.open.get_mut(&id) {
            if link.role == Role::Visitor {
                return Err(Refusal::Unreachable);
            }
            if link.sinks >= if link.member { MAX_SINKS } else { MAX_STRANGER_SINKS } {
                return Err(Refusal::Overloaded);
            }
            // Subscribing is free, but not for a peer that could not pay for one message.
            self.ledger.bears(
                self.now.instant,
                Some(link.account),
                Lane::Ordinary,
                self.transfer.delay(id, Lane::Ordinary),
            )?;
            self.ledger.admit(self.now.instant, link.account, Price::send(0))?;
            self.ledger.release(self.now.instant, link.account, Price::send(0).total(), 0);
            link.sinks += 1;
        }
        Ok(Sink { link: id, stream, next_seq: 0 })
    }

    /// Ends a stream, and tells its receiver if there is a `reason` to.
    pub(crate) fn close_sink(&mut self, topic: TopicId, sink: &Sink, reason: Option<Refusal>) {
        if let Some(link) = self.links.open.get_mut(&sink.link) {
            link.sinks -= 1;
        }
        if let Some(reason) = reason {
            self.send(sink.link, Frame::Ended { topic, stream: sink.stream, reason });
        }
    }

    pub(crate) fn send_item(&mut self, sink: &mut Sink, item: Item) {
        self.send(sink.link, Frame::Item { stream: sink.stream, seq: sink.next_seq, item });
        sink.next_seq += 1;
    }

    /// Sends a message to every sink, and drops those whose streams that ends.
    pub(crate) fn deliver(&mut self, sinks: &mut Vec<Sink>, delivery: &Delivery, billed: bool) {
        sinks.retain_mut(|sink| self.deliver_to(sink, delivery.clone(), billed));
    }

    /// Returns false if the sink cannot pay, which ends its stream.
    pub(crate) fn deliver_to(&mut self, sink: &mut Sink, delivery: Delivery, billed: bool) -> bool {
        match billed.then(|| self.reserve_delivery(sink.link, &delivery.record)).transpose() {
            Ok(number) => {
                self.send_item(sink, Item::Message(Delivery { number, ..delivery }));
                true
            }
            Err(reason) => {
                self.counters.refusals_sent += 1;
                self.close_sink(delivery.record.topic(), sink, Some(reason));
                false
            }
        }
    }

    fn reserve_delivery(&mut self, id: LinkId, record: &Record) -> Result<u64, Refusal> {
        if id == LOCAL {
            return Ok(0);
        }
        let link = self
            .links
            .open
            .get_mut(&id)
            .filter(|link| !link.unconfirmed.is_full())
            .ok_or(Refusal::Overloaded)?;
        let (topic, key, bytes) = (record.topic(), record.key(), record.bytes().len() as u32);
        let delivery = Unconfirmed { topic, key, bytes, since: self.now.instant };
        let delay = self.transfer.delay(id, Lane::Ordinary) / DELIVERY_PATIENCE;
        self.ledger.bears(self.now.instant, Some(link.account), Lane::Ordinary, delay)?;
        self.ledger.admit_delivery(self.now.instant, link.account, delivery.price())?;
        self.counters.deliveries_sent += 1;
        Ok(link.unconfirmed.push(delivery))
    }

    pub(crate) fn on_receipts(&mut self, id: LinkId, numbers: Vec<u64>) {
        for number in numbers {
            if let Some(link) = self.links.open.get_mut(&id)
                && let Some(delivery) = link.unconfirmed.remove(number)
            {
                self.ledger.earn(self.now.instant, link.account, delivery.price());
                self.confirm(delivery.topic, delivery.key);
            }
        }
    }

    pub(crate) fn pay(&mut self, bill: Bill) {
        let Some(link) = self.links.open.get_mut(&bill.link) else { return };
        self.ledger.owe(self.now.instant, link.account, Price::send(bill.bytes as usize));
        if link.receipts.is_empty() {
            link.receipts_due = self.now.instant + RECEIPT_WAIT;
        }
        link.receipts.push(bill.number);
        self.send_receipts(bill.link);
    }

    /// Sends a link's receipts, if they have waited long enough.
    pub(crate) fn send_receipts(&mut self, id: LinkId) {
        let due = |link: &Link| {
            link.receipts.len() >= RECEIPT_BATCH || link.receipts_due <= self.now.instant
        };
        if self.links.open.get(&id).is_some_and(|link| due(link)) {
            self.flush_receipts(id);
        }
    }

    pub(crate) fn flush_receipts(&mut self, id: LinkId) {
        if let Some(link) = self.links.open.get_mut(&id).filter(|link| !link.receipts.is_empty()) {
            if link.member {
                self.transfer.note_admitted(self.now.instant, (&link.peer).into());
            }
            let frame = Frame::Receipts(std::mem::take(&mut link.receipts));
            self.send(id, frame);
        }
    }

    pub(crate) fn expire_deliveries(&mut self, id: LinkId) {
        let now = self.now.instant;
        let Some(link) = self.links.open.get_mut(&id) else { return };
        while let Some(delivery) = link.unconfirmed.pop_if(|it| now - it.since > RECEIPT_PATIENCE) {
            let units = delivery.price().total();
            self.ledger.release(now, link.account, units, units);
        }
    }

    pub(crate) fn drop_sinks_of(&mut self, id: LinkId) {
        self.feeds.retain(|_, feed| {
            feed.sinks.retain(|sink| sink.link != id);
            !feed.sinks.is_empty()
        });
        self.drop_channel_sinks_of(id);
    }
}
