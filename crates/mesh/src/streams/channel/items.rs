//! Taking a source's items in order, and passing each new message on.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, Key, Refusal, Stamp, TopicId, codec};

use super::Channel;
use crate::core::Core;
use crate::machine::LinkId;
use crate::streams::delivery::Bill;
use crate::streams::follow::Age;
use crate::wire::frame::{Delivery, Frame, Item};

/// The weight of one link's items that may wait for earlier ones, which are still on their way.
const MAX_EARLY: usize = 8 << 20;
/// A keeper that has had none of this many messages, over this time, is asked for its mark. An
/// old mark would have the next keeper, or a resumed stream, go through all that came since.
const QUIET_MESSAGES: u8 = 16;
const QUIET_TIME: Duration = Duration::from_secs(2);

/// What a channel remembers of a message.
#[derive(Default)]
pub struct Seen {
    /// The channel's epoch when it was last passed on.
    epoch: Option<u8>,
    /// A subscriber has opened it, so its deliveries to us are paid.
    confirmed: bool,
    /// The places in `sources` that it has come from. Each is paid once.
    billed: u8,
    unpaid: Option<Box<ArrayVec<Bill, COPIES>>>,
}

/// About the memory that an item takes while it waits.
fn weight(item: &Item) -> usize {
    2 * size_of::<Item>() + codec::encoded_len(item)
}

impl Core {
    pub(crate) fn on_item(&mut self, link: LinkId, stream: u64, seq: u64, item: Item) {
        let topic = item.topic();
        let wanted = self.with_channel(topic, |core, channel| {
            let source = channel.source(link, stream)?;
            if seq != source.next_seq {
                let added = weight(&item);
                let replaced = source.early.insert(seq, item);
                if core.weigh_early(link, added, replaced.iter()) > MAX_EARLY {
                    core.lose_source(channel, link, Refusal::Overloaded);
                }
                return Some(());
            }
            let mut next = Some(item);
            while let Some(item) = next
                && let Some(source) = channel.source(link, stream)
            {
                source.next_seq += 1;
                next = source.early.remove(&source.next_seq);
                if source.early.is_empty() {
                    source.early = BTreeMap::new(); // An emptied one keeps a node of 2 KB.
                }
                if next.is_some() {
                    core.weigh_early(link, 0, next.iter());
                }
                match item {
                    Item::Started(start) => core.take_start(channel, link, start),
                    Item::Message(delivery) => core.take_message(channel, link, delivery),
                }
            }
            Some(())
        });
        if wanted.flatten().is_none() {
            // Our own unsubscribe may have overtaken the subscribe.
            self.send(link, Frame::Unsubscribe { topic, stream });
        }
    }

    /// Keeps count of what waits from one link, and returns the count.
    pub(super) fn weigh_early<'a>(
        &mut self,
        id: LinkId,
        added: usize,
        gone: impl Iterator<Item = &'a Item>,
    ) -> usize {
        let Some(link) = self.links.open.get_mut(&id) else { return 0 };
        link.early = link.early + added - gone.map(weight).sum::<usize>();
        link.early
    }

    fn take_message(&mut self, channel: &mut Channel, link: LinkId, delivery: Delivery) {
        let Delivery { record, arrived, marks, number } = delivery;
        let Some(source) = channel.sources.iter_mut().find(|it| it.link == link) else { return };
        let (key, place, keeper) = (record.key(), 1 << source.place, source.keeper);
        source.quiet = 0;
        match (keeper, &mut source.mark) {
            (Some(keeper), Some(mark)) => {
                *mark = arrived.max(*mark);
                if channel.outage.is_none() {
                    channel.cursor.marks.set(keeper, *mark);
                }
            }
            (None, Some(_)) => channel.cursor.marks = marks,
            (_, None) => {}
        }
        channel.recent.forget(self.now.wall, channel.cursor.marks.oldest());
        let stale = key <= channel.recent.floor;
        let (first, seen) = channel.recent.entry(key, arrived, Seen::default());
        let anew = arrived - *first > store::REARRIVAL;
        if anew {
            *first = arrived;
        }
        let last = seen.epoch.replace(channel.epoch);
        let bill = number.filter(|_| seen.billed & place == 0).map(|number| {
            seen.billed |= place;
            Bill { link, number, bytes: record.bytes().len() as u32 }
        });
        // A subscriber that joined since it was last passed on may have read only keepers that
        // lacked it then. So a repeat is passed on once more, for free, after a change of source
        // or if it has arrived anew.
        let free = number.is_none() && keeper.is_none();
        let repeat = last == Some(channel.epoch) && !free && !(anew && keeper.is_some());
        let mut opened = None;
        if !repeat {
            channel.advance(self.now.wall, key);
            let marks = channel.cursor.marks.clone();
            let delivery = Delivery { record, arrived, marks, number: None };
            self.deliver(&mut channel.sinks, &delivery, last.is_none() && !free && !stale);
            let age =
                if stale && keeper.is_none() { Age::Old { billed: !free } } else { Age::Current };
            opened = self.offer_to_followers(channel, &delivery, age);
            self.poll_quiet_keepers(channel, arrived);
        }
        self.settle(channel, key, bill, opened == Some(true) && !stale);
        if keeper.is_none() && (repeat || opened == Some(false)) {
            self.doubt(channel, link);
        }
    }

    fn poll_quiet_keepers(&mut self, channel: &mut Channel, arrived: Stamp) {
        let (topic, reached) = (channel.topic(), arrived);
        for source in channel.sources.iter_mut().filter(|it| it.keeper.and(it.mark).is_some()) {
            source.quiet = source.quiet.saturating_add(1);
            if source.quiet > QUIET_MESSAGES && arrived - source.polled > QUIET_TIME {
                (source.quiet, source.polled) = (0, arrived);
                self.send(source.link, Frame::Poll { topic, stream: source.stream, reached });
            }
        }
    }

    /// Pays for a message that a subscriber further down has opened.
    pub(crate) fn confirm(&mut self, topic: TopicId, key: Key) {
        self.with_channel(topic, |core, channel| core.settle(channel, key, None, true));
    }

    /// Pays a message's bills if it is or has been `confirmed`, and else keeps them until it is.
    fn settle(&mut self, channel: &mut Channel, key: Key, bill: Option<Bill>, confirmed: bool) {
        let Some(seen) = channel.recent.get_mut(key) else { return };
        seen.confirmed |= confirmed;
        if seen.confirmed {
            let earlier = seen.unpaid.take().into_iter().flat_map(|bills| *bills);
            earlier.chain(bill).for_each(|bill| self.pay(bill));
        } else if let Some(bill) = bill {
            seen.unpaid.get_or_insert_default().push(bill);
        }
    }
}
