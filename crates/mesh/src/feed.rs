//! A keeper's live stream of what it stores in one topic.

use base::{Key, Record, Refusal, Stamp, TopicId};
use membership::View;
use replica::Access;

use crate::core::Core;
use crate::cursor::Marks;
use crate::delivery::Sink;
use crate::frame::Item;
use crate::machine::LinkId;

pub struct Feed {
    view: View,
    pub sinks: Vec<Sink>,
}

impl Core {
    pub(crate) fn open_feed(
        &mut self,
        link: LinkId,
        topic: TopicId,
        stream: u64,
        view: View,
    ) -> Result<(), Refusal> {
        self.keeps(Access::Read, topic, view)?;
        self.with_feed(topic, view, |core, feed| {
            if core.retire_sink(topic, &mut feed.sinks, link, stream) {
                let mut sink = core.open_sink(link, stream)?;
                let arrivals = &core.keeper.as_ref().ok_or(Refusal::StaleView)?.arrivals;
                let (through, marks) = (Key::first_at(core.now.wall), core.mark(arrivals.durable));
                core.send_item(&mut sink, Item::Started { topic, through, marks });
                feed.sinks.reserve_exact(1);
                feed.sinks.push(sink);
            }
            Ok(())
        })
    }

    pub(crate) fn close_feed(&mut self, link: LinkId, topic: TopicId, stream: u64) {
        if let Some(view) = self.view_of_feed(topic) {
            self.with_feed(topic, view, |core, feed| {
                core.retire_sink(topic, &mut feed.sinks, link, stream)
            });
        }
    }

    /// Tells subscribers of a record that is now on disk.
    pub(crate) fn feed(&mut self, record: &Record, arrived: Stamp) {
        if let Some(view) = self.view_of_feed(record.topic()) {
            let marks = self.mark(arrived);
            self.with_feed(record.topic(), view, |core, feed| {
                core.deliver(&mut feed.sinks, record, &marks)
            });
        }
    }

    /// Ends the feeds of topics that this node no longer keeps as it did.
    pub(crate) fn review_feeds(&mut self) {
        let Some(keeper) = &self.keeper else { return };
        let lapsed = |(&topic, feed): (&TopicId, &Feed)| {
            Some((topic, feed.view, self.keeps(Access::Read, topic, feed.view).err()?))
        };
        for (topic, view, reason) in keeper.feeds.iter().filter_map(lapsed).collect::<Vec<_>>() {
            self.with_feed(topic, view, |core, feed| {
                feed.sinks.drain(..).for_each(|sink| core.close_sink(topic, &sink, Some(reason)));
            });
        }
    }

    fn mark(&self, arrival: Stamp) -> Marks {
        [(self.id, arrival)].into_iter().collect()
    }

    fn view_of_feed(&self, topic: TopicId) -> Option<View> {
        Some(self.keeper.as_ref()?.feeds.get(&topic)?.view)
    }

    /// Works on a topic's feed, which exists only while it has sinks.
    fn with_feed<R>(
        &mut self,
        topic: TopicId,
        view: View,
        work: impl FnOnce(&mut Self, &mut Feed) -> R,
    ) -> R {
        let taken = self.keeper.as_mut().and_then(|keeper| keeper.feeds.swap_remove(&topic));
        let mut feed = taken.unwrap_or(Feed { view, sinks: Vec::new() });
        let result = work(self, &mut feed);
        if let Some(keeper) = self.keeper.as_mut().filter(|_| !feed.sinks.is_empty()) {
            keeper.feeds.insert(topic, feed);
        }
        result
    }
}
