//! One topic's branch of the subscription tree at this node.
//!
//! Next to the keepers, a channel merges the feeds of a read quorum, which together see every
//! acknowledged message. Further out it has one source. If a source fails, the channel asks another
//! to go on from its marks, and its sinks stay. Only if that cannot be done is there a *gap*, which
//! each subscriber reads from history.

mod items;
mod sources;
mod starts;

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use base::{Instant, Key, Refusal, Stamp, TopicId};
use membership::View;

use self::items::Seen;
use crate::api::{Call, MAX_AHEAD};
use crate::core::Core;
use crate::machine::LinkId;
use crate::streams::delivery::Sink;
use crate::streams::recent::Recent;
use crate::wire::cursor::{Cursor, Marks, Name};
use crate::wire::frame::{Frame, Item, MAX_RELAYS, Print, Since, Upstream};

const MAX_CHANNELS: usize = 1 << 18;
/// The prints that are kept for a sink while it waits. Without the rest it gets repeats, or a gap.
const KEPT_PRINTS: usize = 16;
/// With so many sinks, a keeper leaves the relays of its cell to the other stores there.
const CROWD: usize = 12;

pub struct Channel {
    sources: Vec<Source>,
    /// The view of the keepers among them.
    view: View,
    /// They get each message. Before the channel has begun, only the one whose place it took over.
    sinks: Vec<Sink>,
    /// Sinks that start when the channel is live, and how far each had got.
    waiting: Vec<(Sink, Option<Box<Since>>)>,
    pub followers: Vec<Call>,
    /// How far the channel has got. Its marks stand still during an outage.
    pub cursor: Cursor,
    /// `None` while every source has started, which is to say that the channel is live.
    outage: Option<Box<Outage>>,
    /// A source has gone, and none has been asked in its place yet.
    lacking: bool,
    /// The keepers feed enough others, so another store of the cell is the better source.
    crowded: bool,
    /// It has been live.
    begun: bool,
    /// A source could not send all that was missed in this outage.
    gap: bool,
    /// The channels between this one and the keepers.
    depth: u8,
    /// Counts changes of source.
    epoch: u8,
    recent: Recent<Seen>,
    relays: u8,
    tries: u8,
    rebuffed: Option<Instant>,
    avoid: ArrayVec<LinkId, 2>,
    wake: Instant,
    may_leave: Instant,
}

struct Outage {
    began: Instant,
    /// How long it had lasted by then for the sink that opened the channel, and what that one has.
    earlier: std::time::Duration,
    have: Vec<Print>,
    /// A neighbour has refused us at our hard limit, which explains whatever else fails.
    over_quota: bool,
}

struct Source {
    link: LinkId,
    stream: u64,
    next_seq: u64,
    early: BTreeMap<u64, Item>,
    /// `None` for a relay.
    keeper: Option<Name>,
    /// How far it has got. `None` until it has started.
    mark: Option<Stamp>,
    /// Which of a message's payments is this source's. One that replaces it has the same.
    place: u8,
    /// Messages that only others have sent since its last, and when it was last asked for its mark.
    quiet: u8,
    polled: Stamp,
}

impl Outage {
    fn new(began: Instant) -> Box<Self> {
        Box::new(Self {
            began,
            earlier: std::time::Duration::ZERO,
            have: Vec::new(),
            over_quota: false,
        })
    }
}

impl Channel {
    fn new(now: Instant, topic: TopicId, relays: u8) -> Self {
        Self {
            sources: Vec::new(),
            view: View(0),
            sinks: Vec::new(),
            waiting: Vec::new(),
            followers: Vec::new(),
            cursor: Cursor::new(topic, Key::MIN, Marks::default()),
            outage: Some(Outage::new(now)),
            lacking: true,
            crowded: false,
            begun: false,
            gap: false,
            depth: 0,
            epoch: 0,
            recent: Recent::default(),
            relays,
            tries: 0,
            rebuffed: None,
            avoid: ArrayVec::new(),
            wake: Instant::MAX,
            may_leave: Instant::default(),
        }
    }

    pub fn is_live(&self) -> bool {
        self.outage.is_none()
    }

    /// Whether the channel will pass on all that follows `since`, or report a gap. A new one takes
    /// over that place, so that the keepers send what was missed.
    pub fn takes_up(&mut self, now: Instant, since: Since) -> bool {
        if self.begun || !self.is_unused() {
            return self.is_live() && self.covers(Some(&since));
        }
        let Since { marks, have, outage: earlier } = since;
        self.cursor.marks = marks;
        self.outage = Some(Box::new(Outage { began: now, earlier, have, over_quota: false }));
        true
    }

    fn topic(&self) -> TopicId {
        self.cursor.topic
    }

    fn is_unused(&self) -> bool {
        self.sinks.is_empty() && self.waiting.is_empty() && self.followers.is_empty()
    }

    fn source(&mut self, link: LinkId, stream: u64) -> Option<&mut Source> {
        self.sources.iter_mut().find(|source| source.link == link && source.stream == stream)
    }

    fn all_sinks(&self) -> impl Iterator<Item = &Sink> {
        self.sinks.iter().chain(self.waiting.iter().map(|(sink, _)| sink))
    }

    fn take_sink(&mut self, link: LinkId) -> Option<Sink> {
        let started = self.sinks.extract_if(.., |sink| sink.link == link).next();
        started.or_else(|| Some(self.waiting.extract_if(.., |it| it.0.link == link).next()?.0))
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
        if channel.is_unused() {
            self.drop_sources(&mut channel, |_| true);
        } else {
            self.channels.insert(topic, channel);
        }
        Some(result)
    }

    fn channels_where(&self, test: impl Fn(&Channel) -> bool) -> Vec<TopicId> {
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
            let new = || Box::new(Channel::new(self.now.instant, topic, relays));
            self.channels.entry(topic).or_insert_with(new);
        }
        let joined = self.with_channel(topic, |core, channel| {
            let new = channel.is_unused();
            join(core, channel)?;
            channel.relays = channel.relays.max(relays);
            if new {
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
        since: Option<Box<Since>>,
    ) {
        let opened = match from {
            Upstream::UncrowdedKeeper(_) if self.feeds_a_crowd(topic) => Err(Refusal::Overloaded),
            Upstream::Keeper(view) | Upstream::UncrowdedKeeper(view) => {
                self.open_feed(link, topic, stream, view, since)
            }
            Upstream::Relay(relays) => {
                self.join_channel(topic, relays.clamp(1, MAX_RELAYS) - 1, |core, channel| {
                    core.add_sink(channel, link, stream, since)
                })
            }
        };
        if let Err(reason) = opened {
            self.send(link, Frame::Ended { topic, stream, reason });
        }
    }

    fn feeds_a_crowd(&self, topic: TopicId) -> bool {
        let feed = self.feeds.get(&topic);
        feed.is_some_and(|feed| feed.sinks.len() >= CROWD)
    }

    fn add_sink(
        &mut self,
        channel: &mut Channel,
        link: LinkId,
        stream: u64,
        mut since: Option<Box<Since>>,
    ) -> Result<(), Refusal> {
        if channel.sources.iter().any(|source| source.link == link && source.keeper.is_none()) {
            return Err(Refusal::Unreachable); // We would be waiting for each other.
        }
        let new = channel.is_unused();
        if !self.retire_channel_sink(channel, link, stream) {
            return Ok(());
        }
        let mut sink = self.open_sink(link, stream)?;
        if channel.is_live() {
            self.send_item(&mut sink, channel.start(channel.covers(since.as_deref())));
        } else if let Some(since) = since.take_if(|_| new) {
            channel.takes_up(self.now.instant, *since);
        } else {
            since.iter_mut().for_each(|since| keep_few(&mut since.have));
            channel.waiting.push((sink, since));
            return Ok(());
        }
        channel.sinks.reserve_exact(1);
        channel.sinks.push(sink);
        Ok(())
    }

    /// Removes the sink of `link` if it is no newer than `stream`. Returns false if a newer stays.
    fn retire_channel_sink(&mut self, channel: &mut Channel, link: LinkId, stream: u64) -> bool {
        let newer = channel.all_sinks().any(|sink| sink.link == link && sink.stream > stream);
        if !newer && let Some(sink) = channel.take_sink(link) {
            self.close_sink(channel.topic(), &sink, None);
        }
        !newer
    }

    pub(crate) fn on_unsubscribe(&mut self, link: LinkId, topic: TopicId, stream: u64) {
        self.close_feed(link, topic, stream);
        self.with_channel(topic, |core, channel| core.retire_channel_sink(channel, link, stream));
    }

    pub(crate) fn drop_channel_sinks_of(&mut self, link: LinkId) {
        for topic in self.channels_where(|it| it.all_sinks().any(|sink| sink.link == link)) {
            self.with_channel(topic, |_, channel| channel.take_sink(link));
        }
    }
}

fn keep_few(have: &mut Vec<Print>) {
    have.drain(..have.len().saturating_sub(KEPT_PRINTS));
    have.shrink_to_fit();
}
