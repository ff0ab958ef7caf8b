//! Taking a source's items in order, and passing each new message on.

use base::{Instant, Key, Record, Refusal, TopicId, codec};

use super::{Channel, Seen};
use crate::core::Core;
use crate::cursor::Marks;
use crate::delivery::Bill;
use crate::frame::{Frame, Item};
use crate::machine::LinkId;

/// The weight of one link's items that may wait for earlier ones, which are still on their way.
const MAX_EARLY: usize = 8 << 20;

/// About the memory that an item takes while it waits.
fn weight(item: &Item) -> usize {
    2 * size_of::<Item>() + codec::encoded_len(item)
}

impl Core {
    pub(crate) fn on_item(&mut self, link: LinkId, stream: u64, seq: u64, item: Item) {
        let topic = item.topic();
        let wanted = self.with_channel(topic, |core, channel| {
            let at =
                channel.sources.iter().position(|it| it.link == link && it.stream == stream)?;
            let source = &mut channel.sources[at];
            if seq != source.next_seq {
                let added = weight(&item);
                let replaced = source.early.insert(seq, item);
                if core.weigh_early(link, added, replaced.iter()) > MAX_EARLY {
                    core.lose_source(channel, link, Refusal::Overloaded);
                }
                return Some(());
            }
            let mut next = Some(item);
            while let Some(item) = next {
                let source = &mut channel.sources[at];
                source.next_seq += 1;
                next = source.early.remove(&source.next_seq);
                if next.is_some() {
                    core.weigh_early(link, 0, next.iter());
                }
                let relayed = !source.keeper;
                if !core.take_item(channel, link, item) && relayed && core.doubt(channel, link) {
                    break;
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

    /// Returns false for a message that is a repeat, or that our subscribers cannot open.
    fn take_item(&mut self, channel: &mut Channel, link: LinkId, item: Item) -> bool {
        match item {
            Item::Started { .. } if channel.live => {}
            Item::Started { through, marks, .. } => {
                if channel.sources.iter().filter(|source| source.next_seq > 0).count() == 1 {
                    channel.cursor.marks = Marks::default();
                }
                channel.cursor.marks.update(&marks);
                channel.advance(self.now.wall, through);
                if channel.sources.iter().all(|source| source.next_seq > 0) {
                    self.go_live(channel);
                }
            }
            Item::Message { record, marks, number } => {
                channel.cursor.marks.update(&marks);
                let bill = Bill { link, number, bytes: record.bytes().len() as u32 };
                return self.take_message(channel, &record, bill);
            }
        }
        true
    }

    fn go_live(&mut self, channel: &mut Channel) {
        (channel.live, channel.tries, channel.wake) = (true, 0, Instant::MAX);
        channel.avoid.clear();
        channel.recent.floor = channel.recent.floor.max(channel.cursor.through);
        let started = channel.started();
        channel.sinks.iter_mut().for_each(|sink| self.send_item(sink, started.clone()));
        channel.followers.iter().for_each(|&call| self.resume_follower(call, &channel.cursor));
    }

    fn take_message(&mut self, channel: &mut Channel, record: &Record, bill: Bill) -> bool {
        let key = record.key();
        let new = channel.recent.insert(self.now.wall, &channel.cursor.marks, key, Seen::default());
        let Some(seen) = channel.recent.get_mut(key) else { return true };
        let billed =
            seen.bills.iter().all(|it| it.link != bill.link) && seen.bills.try_push(bill).is_ok();
        if billed && seen.confirmed {
            self.pay(bill);
        }
        if !new {
            return false;
        }
        channel.advance(self.now.wall, key);
        if !channel.live {
            return true;
        }
        self.deliver(&mut channel.sinks, record, &channel.cursor.marks);
        let stale = key <= channel.recent.floor;
        let opened = self.offer_to_followers(channel, record, stale);
        if opened && !stale {
            self.confirm_in(channel, key);
        }
        opened || channel.followers.is_empty()
    }

    /// Pays for a message that a subscriber further down has opened.
    pub(crate) fn confirm(&mut self, topic: TopicId, key: Key) {
        self.with_channel(topic, |core, channel| core.confirm_in(channel, key));
    }

    fn confirm_in(&mut self, channel: &mut Channel, key: Key) {
        if let Some(seen) = channel.recent.get_mut(key)
            && !std::mem::replace(&mut seen.confirmed, true)
        {
            seen.bills.iter().for_each(|&bill| self.pay(bill));
        }
    }
}
