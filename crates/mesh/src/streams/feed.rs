//! A keeper's live stream of what it stores in one topic.

use std::time::Duration;

use base::{Instant, Key, Record, Refusal, Stamp, TopicId};
use membership::View;
use store::Stored;

use crate::core::Core;
use crate::machine::LinkId;
use crate::streams::delivery::Sink;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Delivery, Item, Since, Start};

/// The bytes a second that a topic may take however slow its subscribers are, since anybody can
/// subscribe. A link with round trips of 40 ms carries nearly twice as much.
const FREE_RATE: u64 = 8 << 20;
/// How far a topic may get ahead of that rate, in time at that rate.
const FREE_BURST: Duration = Duration::from_millis(125);
/// What a delivery takes beside its record, about.
const DELIVERY_BYTES: u64 = 32;

pub struct Feed {
    view: View,
    pub sinks: Vec<Sink>,
    /// When its messages so far would have been sent, at the free rate.
    due: Instant,
}

fn delivery(record: Record, arrived: Stamp) -> Delivery {
    Delivery { record, arrived, marks: Marks::default(), number: None }
}

impl Core {
    pub(crate) fn open_feed(
        &mut self,
        link: LinkId,
        topic: TopicId,
        stream: u64,
        view: View,
        since: Option<Box<Since>>,
    ) -> Result<(), Refusal> {
        self.keeper.as_ref().ok_or(Refusal::StaleView)?.log(self.now.instant, topic, view)?;
        let opened = self.with_feed(topic, view, |core, feed| {
            let newest = core.retire_sink(topic, feed, link, stream);
            if newest {
                feed.sinks.reserve_exact(1);
                feed.sinks.push(core.open_sink(link, stream)?);
            }
            Ok(newest)
        })?;
        match since {
            _ if !opened => {}
            Some(since) => self.replay(link, topic, stream, *since),
            None => self.start_sink(link, topic, stream, true),
        }
        Ok(())
    }

    /// Tells a sink that it has been sent every arrival so far, or else that there is a gap.
    pub(crate) fn start_sink(&mut self, link: LinkId, topic: TopicId, stream: u64, whole: bool) {
        if let Some(mark) = self.keeper.as_ref().map(|keeper| keeper.durable()) {
            self.send_start(link, topic, stream, mark, whole);
        }
    }

    pub(crate) fn on_poll(&mut self, link: LinkId, topic: TopicId, stream: u64, reached: Stamp) {
        let Some(keeper) = &self.keeper else { return };
        self.send_start(link, topic, stream, keeper.settled(self.now.instant, reached), true);
    }

    fn send_start(&mut self, link: LinkId, topic: TopicId, stream: u64, mark: Stamp, whole: bool) {
        let marks = [(self.id, mark)].into_iter().collect();
        let start = Start { topic, through: Key::first_at(self.now.wall), marks, depth: 0, whole };
        self.with_sink(link, topic, stream, |core, sink| {
            core.send_item(sink, Item::Started(start));
            true
        });
    }

    pub(crate) fn feed_sink(
        &mut self,
        link: LinkId,
        topic: TopicId,
        stream: u64,
        records: Vec<Stored>,
    ) {
        self.with_sink(link, topic, stream, |core, sink| {
            let mut records = records.into_iter();
            records.all(|it| core.deliver_to(sink, delivery(it.record, it.arrived), true))
        });
    }

    pub(crate) fn close_feed(&mut self, link: LinkId, topic: TopicId, stream: u64) {
        if let Some(view) = self.view_of_feed(topic) {
            self.with_feed(topic, view, |core, feed| core.retire_sink(topic, feed, link, stream));
        }
    }

    /// Removes the sink of `link` if it is no newer than `stream`. Returns false if a newer stays.
    fn retire_sink(&mut self, topic: TopicId, feed: &mut Feed, link: LinkId, stream: u64) -> bool {
        let Some(at) = feed.sinks.iter().position(|sink| sink.link == link) else { return true };
        let retired = feed.sinks[at].stream <= stream;
        if retired {
            self.close_sink(topic, &feed.sinks.swap_remove(at), None);
        }
        retired
    }

    /// Tells subscribers of a record that is now on disk.
    pub(crate) fn feed(&mut self, topic: TopicId, record: &Record, arrived: Stamp) {
        if let Some(view) = self.view_of_feed(topic) {
            self.with_feed(topic, view, |core, feed| {
                let (now, bytes) = (core.now.instant, record.bytes().len() as u64 + DELIVERY_BYTES);
                let takes = Duration::from_micros(bytes * 1_000_000 / FREE_RATE);
                feed.due = (feed.due.max(now) + takes).min(now + 2 * FREE_BURST);
                core.deliver(&mut feed.sinks, &delivery(record.clone(), arrived), true)
            });
        }
    }

    /// The longest queue on the way to a topic's subscribers, if it is past the free rate. Publishes
    /// come over many links and a subscriber has one, so a topic could outrun any subscriber.
    pub(crate) fn feed_queue(&self, topic: TopicId) -> Duration {
        let feed = self.feeds.get(&topic);
        let fast = feed.filter(|feed| feed.due - self.now.instant > FREE_BURST);
        let links = fast.iter().flat_map(|it| &it.sinks).map(|it| it.link);
        links.map(|link| self.transfer.longest_delay(link)).max().unwrap_or_default()
    }

    /// Ends the feeds of topics that this node no longer keeps as it did.
    pub(crate) fn review_feeds(&mut self) {
        let Some(keeper) = &self.keeper else { return };
        let lapsed = |(&topic, feed): (&TopicId, &Feed)| {
            Some((topic, feed.view, keeper.log(self.now.instant, topic, feed.view).err()?))
        };
        for (topic, view, reason) in self.feeds.iter().filter_map(lapsed).collect::<Vec<_>>() {
            self.with_feed(topic, view, |core, feed| {
                feed.sinks.drain(..).for_each(|sink| core.close_sink(topic, &sink, Some(reason)));
            });
        }
    }

    /// Works on one sink, if it is still there. It stays if `work` returns true.
    fn with_sink(
        &mut self,
        link: LinkId,
        topic: TopicId,
        stream: u64,
        work: impl FnOnce(&mut Self, &mut Sink) -> bool,
    ) {
        let Some(view) = self.view_of_feed(topic) else { return };
        self.with_feed(topic, view, |core, feed| {
            let at = feed.sinks.iter().position(|it| it.link == link && it.stream == stream);
            if let Some(at) = at.filter(|&at| !work(core, &mut feed.sinks[at])) {
                feed.sinks.swap_remove(at);
            }
        });
    }

    fn view_of_feed(&self, topic: TopicId) -> Option<View> {
        Some(self.feeds.get(&topic)?.view)
    }

    /// Works on a topic's feed, which exists only while it has sinks.
    fn with_feed<R>(
        &mut self,
        topic: TopicId,
        view: View,
        work: impl FnOnce(&mut Self, &mut Feed) -> R,
    ) -> R {
        let taken = self.feeds.swap_remove(&topic);
        let mut feed = taken.unwrap_or(Feed { view, sinks: Vec::new(), due: Instant::default() });
        let result = work(self, &mut feed);
        if !feed.sinks.is_empty() {
            self.feeds.insert(topic, feed);
        }
        result
    }
}
