//! One topic's branch of the subscription tree at this node.
//!
//! Next to the keepers, a channel merges the feeds of a read quorum, which together see every
//! acknowledged message. Further out it has one source. If any source fails, the channel ends its
//! sinks' streams, and each subscriber joins again and reads what it missed from history.

mod items;
mod sources;

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use base::{COPIES, Instant, Key, Refusal, Stamp, TopicId};

use crate::api::{Call, MAX_AHEAD};
use crate::core::Core;
use crate::cursor::{Cursor, Marks};
use crate::delivery::{Bill, Sink};
use crate::frame::{Frame, Item, MAX_RELAYS, Upstream};
use crate::machine::LinkId;
use crate::recent::Recent;

const MAX_CHANNELS: usize = 1 << 18;

pub struct Channel {
    sources: Vec<Source>,
    pub sinks: Vec<Sink>,
    pub followers: Vec<Call>,
    /// How far the channel has got. Meaningful once it has been live.
    pub cursor: Cursor,
    pub live: bool,
    recent: Recent<Seen>,
    relays: u8,
    tries: u8,
    rebuffed: Option<Instant>,
    avoid: ArrayVec<LinkId, 2>,
    wake: Instant,
    may_leave: Instant,
}

struct Source {
    link: LinkId,
    stream: u64,
    next_seq: u64,
    early: BTreeMap<u64, Item>,
    keeper: bool,
}

#[derive(Default)]
struct Seen {
    /// A subscriber has opened it, so its deliveries to us are paid.
    confirmed: bool,
    bills: ArrayVec<Bill, COPIES>,
}

impl Channel {
    fn new(topic: TopicId, relays: u8) -> Self {
        Self {
            sources: Vec::new(),
            sinks: Vec::new(),
            followers: Vec::new(),
            cursor: Cursor { topic, through: Key::MIN, marks: Marks::default() },
            live: false,
            recent: Recent::new(Key::MIN),
            relays,
            tries: 0,
            rebuffed: None,
            avoid: ArrayVec::new(),
            wake: Instant::MAX,
            may_leave: Instant::default(),
        }
    }

    fn topic(&self) -> TopicId {
        self.cursor.topic
    }

    /// No real message is stamped far ahead, and a source that says so must not make all that
    /// follow look old.
    fn advance(&mut self, wall: Stamp, key: Key) {
        self.cursor.through = self.cursor.through.max(key.min(Key::first_at(wall + MAX_AHEAD)));
    }

    fn shun(&mut self, link: LinkId) {
        if !self.avoid.contains(&link) {
            if self.avoid.is_full() {
                self.avoid.remove(0);
            }
            self.avoid.push(link);
        }
    }

    fn started(&self) -> Item {
        let Cursor { topic, through, marks } = self.cursor.clone();
        Item::Started { topic, through, marks }
    }
}

impl Core {
    /// Works on a topic's channel, which exists only while it has sinks or followers.
    pub(crate) fn with_channel<R>(
        &mut self,
        topic: TopicId,
        work: impl FnOnce(&mut Self, &mut Channel) -> R,
    ) -> Option<R> {
        let mut channel = self.channels.swap_remove(&topic)?;
        let result = work(self, &mut channel);
        if channel.sinks.is_empty() && channel.followers.is_empty() {
            self.drop_sources(&mut channel);
        } else {
            self.channels.insert(topic, channel);
        }
        Some(result)
    }

    pub(crate) fn channels_where(&self, test: impl Fn(&Channel) -> bool) -> Vec<TopicId> {
        self.channels.iter().filter(|(_, channel)| test(channel)).map(|(&topic, _)| topic).collect()
    }

    /// Lets `join` add a sink or a follower to a topic's channel, which is opened if need be.
    pub(crate) fn join_channel(
        &mut self,
        topic: TopicId,
        relays: u8,
        join: impl FnOnce(&mut Self, &mut Channel) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        if self.channels.len() < MAX_CHANNELS {
            self.channels.entry(topic).or_insert_with(|| Box::new(Channel::new(topic, relays)));
        }
        let joined = self.with_channel(topic, |core, channel| {
            join(core, channel)?;
            channel.relays = channel.relays.max(relays);
            if channel.sources.is_empty() {
                core.connect(channel);
            }
            Ok(())
        });
        joined.unwrap_or(Err(Refusal::Overloaded))
    }

    pub(crate) fn on_subscribe(
        &mut self,
        link: LinkId,
        topic: TopicId,
        stream: u64,
        from: Upstream,
    ) {
        let opened = match from {
            Upstream::Keeper(view) => self.open_feed(link, topic, stream, view),
            Upstream::Relay(relays) => {
                self.join_channel(topic, relays.clamp(1, MAX_RELAYS) - 1, |core, channel| {
                    if channel.sources.iter().any(|source| source.link == link && !source.keeper) {
                        return Err(Refusal::Unreachable); // We would be waiting for each other.
                    }
                    if core.retire_sink(topic, &mut channel.sinks, link, stream) {
                        let mut sink = core.open_sink(link, stream)?;
                        if channel.live {
                            core.send_item(&mut sink, channel.started());
                        }
                        channel.sinks.reserve_exact(1);
                        channel.sinks.push(sink);
                    }
                    Ok(())
                })
            }
        };
        if let Err(reason) = opened {
            self.send(link, Frame::Ended { topic, stream, reason });
        }
    }

    pub(crate) fn on_unsubscribe(&mut self, link: LinkId, topic: TopicId, stream: u64) {
        self.close_feed(link, topic, stream);
        self.with_channel(topic, |core, channel| {
            core.retire_sink(topic, &mut channel.sinks, link, stream)
        });
    }
}
