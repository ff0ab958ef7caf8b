//! One topic's branch of the subscription tree at this node.
//!
//! Next to the keepers, a channel merges the feeds of a read quorum, which together see every
//! acknowledged message. Further out it has one source. If any source fails, the channel ends its
//! sinks' streams, and each subscriber joins again and reads what it missed from history.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, Key, NodeId, Record, Refusal, Stamp, TopicId, codec};

use crate::api::{Call, MAX_AHEAD};
use crate::core::{Core, Timer};
use crate::cursor::{Cursor, Marks};
use crate::delivery::{Bill, Sink};
use crate::forward::{blames_keeper, passed_on};
use crate::frame::{Frame, Item, MAX_RELAYS, Upstream};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::quorum::read_quorum;
use crate::recent::Recent;

const MAX_CHANNELS: usize = 1 << 18;
/// The weight of one link's items that may wait for earlier ones, which are still on their way.
const MAX_EARLY: usize = 8 << 20;
/// How long each relay on the way may take to start a stream.
const START_PATIENCE: Duration = Duration::from_millis(700);
/// Tries with other sources before the sinks are told.
const QUICK_TRIES: u8 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A stream that is ended for overload or debt twice within this time pauses before it rejoins.
const REBUFF_MEMORY: Duration = Duration::from_secs(10);
/// Anyone can store junk under a topic's id, so it must not move a channel more often than this.
const LEAVE_PAUSE: Duration = Duration::from_secs(2);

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

/// About the memory that an item takes while it waits.
fn weight(item: &Item) -> usize {
    2 * size_of::<Item>() + codec::encoded_len(item)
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

    fn connect(&mut self, channel: &mut Channel) {
        let topic = channel.topic();
        let sources = self.choose_sources(channel);
        if sources.is_empty() {
            channel.tries = channel.tries.max(QUICK_TRIES);
            return self.break_channel(channel, Refusal::Unreachable);
        }
        // Sweeps read the new sources, so what only the old ones had must count as new again.
        channel.recent = Recent::new(channel.recent.floor);
        channel.sources.reserve_exact(sources.len());
        for (id, from) in sources {
            self.streams += 1;
            let (stream, keeper) = (self.streams, matches!(from, Upstream::Keeper(_)));
            channel.sources.push(Source {
                link: id,
                stream,
                next_seq: 0,
                early: BTreeMap::new(),
                keeper,
            });
            self.links.open.get_mut(&id).into_iter().for_each(|link| link.sourced = true);
            self.send(id, Frame::Subscribe { topic, stream, from });
        }
        let hops = u32::from(self.overlay.cell.distance(topic.prefix())) + 2;
        self.wake_channel(channel, START_PATIENCE * hops);
    }

    fn choose_sources(&mut self, channel: &Channel) -> ArrayVec<(LinkId, Upstream), COPIES> {
        let position = channel.topic().prefix();
        let group = self.gossip.directory().group(position);
        let link_to = |keeper: &NodeId| {
            if *keeper == self.id { Some(LOCAL) } else { Some(self.links.ready_to(keeper)?.0) }
        };
        let linked = group.keepers.iter().enumerate().filter_map(|(rank, keeper)| {
            let link = link_to(keeper)?;
            Some((
                (
                    channel.avoid.contains(&link),
                    self.doubts(keeper),
                    self.keeper_order(rank, keeper),
                ),
                link,
            ))
        });
        let mut linked: ArrayVec<_, GROUP> = linked.collect();
        let (need, here) =
            (read_quorum(group.keepers.len()), self.overlay.cell.distance(position) == 0);
        if group.keepers.len() >= COPIES && linked.len() >= need {
            linked.sort_unstable();
            return linked[..need]
                .iter()
                .map(|&(_, link)| (link, Upstream::Keeper(group.view)))
                .collect();
        }
        let avoid: Vec<_> =
            channel.sinks.iter().map(|sink| sink.link).chain(channel.avoid.clone()).collect();
        let fellow = self.fellow_hop(&group.keepers, &avoid).filter(|_| here && channel.relays > 0);
        let hop = fellow.or_else(|| self.next_hop(position, channel.relays, &avoid));
        hop.map(|(link, _)| (link, Upstream::Relay(channel.relays))).into_iter().collect()
    }

    fn wake_channel(&mut self, channel: &mut Channel, wait: Duration) {
        channel.wake = self.now.instant + wait;
        self.timers.set(channel.wake, Timer::Channel(channel.topic()));
    }

    pub(crate) fn channel_wakes_at(&self, topic: TopicId, at: Instant) -> bool {
        self.channels.get(&topic).is_some_and(|channel| channel.wake == at)
    }

    /// Either a pause is over, or a source has been too slow to start.
    pub(crate) fn on_channel_timer(&mut self, topic: TopicId) {
        self.with_channel(topic, |core, channel| {
            match channel.sources.iter().min_by_key(|it| it.next_seq) {
                Some(slow) => core.lose_source(channel, slow.link, Refusal::Unreachable),
                None => core.connect(channel),
            }
        });
    }

    pub(crate) fn on_ended(&mut self, link: LinkId, topic: TopicId, stream: u64, reason: Refusal) {
        self.with_channel(topic, |core, channel| {
            if channel.sources.iter().any(|source| source.link == link && source.stream == stream) {
                core.lose_source(channel, link, reason);
            }
        });
    }

    /// Moves every channel that depends on a link that is gone or no longer trusted.
    pub(crate) fn drop_sources_of(&mut self, link: LinkId) {
        for topic in
            self.channels_where(|channel| channel.sources.iter().any(|source| source.link == link))
        {
            self.with_channel(topic, |core, channel| {
                core.lose_source(channel, link, Refusal::Unreachable)
            });
        }
    }

    fn lose_source(&mut self, channel: &mut Channel, link: LinkId, reason: Refusal) {
        // A relay that ends a stream which it had started is mending its own branch.
        let at_fault =
            channel.sources.iter().any(|it| it.link == link && (it.keeper || it.next_seq == 0));
        if at_fault {
            channel.shun(link);
        }
        self.break_channel(channel, reason);
    }

    /// A relay has sent a repeat or junk, perhaps in a real message's place. Subscribers ask the
    /// keepers what they missed. Returns whether the channel has also left that relay.
    fn doubt(&mut self, channel: &mut Channel, link: LinkId) -> bool {
        if self.now.instant < channel.may_leave {
            channel
                .followers
                .iter()
                .for_each(|&call| self.begin_sweep(call, &channel.cursor.marks));
            return false;
        }
        channel.may_leave = self.now.instant + LEAVE_PAUSE;
        channel.shun(link);
        self.break_channel(channel, Refusal::Unreachable);
        true
    }

    fn break_channel(&mut self, channel: &mut Channel, reason: Refusal) {
        self.drop_sources(channel);
        channel.tries = channel.tries.saturating_add(1);
        // Each new start makes every subscriber below read history, which adds to the overload.
        if channel.live
            && !blames_keeper(reason)
            && let Some(last) = channel.rebuffed.replace(self.now.instant)
            && self.now.instant - last < REBUFF_MEMORY
        {
            channel.tries = 2 * QUICK_TRIES;
        }
        let quick = channel.tries < QUICK_TRIES;
        if std::mem::take(&mut channel.live) || !quick {
            for sink in std::mem::take(&mut channel.sinks) {
                self.close_sink(channel.topic(), &sink, Some(passed_on(reason)));
            }
            self.interrupt_followers(channel, reason);
        }
        if channel.sinks.is_empty() && channel.followers.is_empty() {
            return;
        }
        if quick {
            return self.connect(channel);
        }
        channel.avoid.clear();
        let pause = RETRY_PAUSE * u32::from(channel.tries - QUICK_TRIES + 1).min(8);
        let pause = pause.mul_f32(0.5 + self.rng.f32());
        self.wake_channel(channel, pause);
    }

    fn drop_sources(&mut self, channel: &mut Channel) {
        for Source { link, stream, early, .. } in std::mem::take(&mut channel.sources) {
            self.weigh_early(link, 0, early.values());
            self.send(link, Frame::Unsubscribe { topic: channel.topic(), stream });
        }
    }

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
    fn weigh_early<'a>(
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
