//! Choosing where a channel's messages come from, and choosing again when a source fails.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, Refusal, Stamp, TopicId};

use super::{Channel, KEPT_PRINTS, Outage, Source, keep_few};
use crate::client::read_quorum;
use crate::core::Core;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::transfer::{blames_keeper, passed_on};
use crate::wire::cursor::Name;
use crate::wire::frame::{Frame, MAX_HAVE, Print, Since, Upstream};

/// How long each relay on the way may take to start a stream.
const START_PATIENCE: Duration = Duration::from_millis(700);
const STRAINED_SLOWNESS: u32 = 6;
/// Tries with other sources that follow a failure at once.
const QUICK_TRIES: u8 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Sinks are ended when an outage has lasted this long, as they may have a better way than we do.
const SINK_PATIENCE: Duration = Duration::from_secs(2);
/// A stream that is ended for overload or debt twice within this time pauses before it rejoins.
const REBUFF_MEMORY: Duration = Duration::from_secs(10);
/// Anyone can store junk under a topic's id, so it must not move a channel more often than this.
const LEAVE_PAUSE: Duration = Duration::from_secs(2);
/// The arrivals of one message at its keepers are seldom further apart.
const USUAL_SPREAD: Duration = Duration::from_secs(1);

/// Two homes and a spare meet every write like any other quorum. They send most messages twice,
/// which is the least for which no one keeper can hold a message up or back.
const HOMES: usize = 2;
/// A topic with more recent messages than this is busy.
const BUSY: usize = 4096;

/// Keepers, in the order in which they are wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Home,
    Spare,
    FurtherHome,
}

type Chosen = ArrayVec<(LinkId, Option<NodeId>), COPIES>;

impl Core {
    /// Asks for the sources that the channel lacks.
    pub(super) fn connect(&mut self, channel: &mut Channel) {
        let topic = channel.topic();
        let view = self.gossip.directory().group(topic.prefix()).view;
        if std::mem::replace(&mut channel.view, view) != view {
            self.drop_sources(channel, |_| true);
        }
        let mut chosen = self.choose_sources(channel);
        if chosen.is_empty() {
            channel.tries = channel.tries.max(QUICK_TRIES);
            return self.try_again(channel, Refusal::Unreachable);
        }
        self.drop_sources(channel, |it| chosen.iter().all(|to| to.0 != it.link || to.1.is_none()));
        chosen.retain(|(link, _)| channel.sources.iter().all(|source| source.link != *link));
        channel.epoch = channel.epoch.wrapping_add(1);
        channel.sources.reserve_exact(chosen.len());
        for (link, keeper) in chosen {
            self.add_source(channel, link, keeper);
        }
        channel.lacking = false;
        channel.outage.iter_mut().for_each(|outage| keep_few(&mut outage.have));
        // A source that is only slow has done most of the work, and the next would be as slow.
        let hops = u32::from(self.links.cell().distance(topic.prefix())) + 2;
        let slowness = 1 + u32::from(channel.tries.saturating_sub(1).min(3));
        let slowness = if self.is_strained() { STRAINED_SLOWNESS } else { slowness };
        self.wake_channel(channel, START_PATIENCE * hops * slowness);
    }

    fn add_source(&mut self, channel: &mut Channel, link: LinkId, keeper: Option<NodeId>) {
        self.streams += 1;
        let (topic, stream) = (channel.topic(), self.streams);
        let place = (0..).find(|&place| channel.sources.iter().all(|it| it.place != place));
        channel.sources.push(Source {
            link,
            stream,
            next_seq: 0,
            early: BTreeMap::new(),
            keeper: keeper.as_ref().map(Name::from),
            mark: None,
            place: place.expect("there are few sources"),
            quiet: 0,
            polled: Stamp(0),
        });
        self.links.open.get_mut(&link).into_iter().for_each(|link| link.sourced = true);
        let from = match keeper {
            None => Upstream::Relay(channel.relays),
            Some(_) if self.may_give_way(channel) => Upstream::UncrowdedKeeper(channel.view),
            Some(_) => Upstream::Keeper(channel.view),
        };
        let since = self.since(channel, keeper);
        self.send(link, Frame::Subscribe { topic, stream, from, since });
    }

    /// Whether the channel would leave crowded keepers alone. Stores do not, so they are the last
    /// step. Nor does a stream that is being mended, since only keepers can send what it missed.
    fn may_give_way(&self, channel: &Channel) -> bool {
        !channel.crowded
            && channel.cursor.marks.is_empty()
            && channel.relays > 0
            && self.keeper.is_none()
            && self.links.cell().distance(channel.topic().prefix()) == 0
    }

    /// A store of the topic's cell that does not keep it, and has not failed us.
    fn spreader(&mut self, channel: &Channel) -> Option<LinkId> {
        let position = channel.topic().prefix();
        let keepers = self.gossip.directory().group(position).keepers.iter();
        let keepers = keepers.filter_map(|keeper| Some(self.links.to(keeper)?.0));
        let sinks = channel.all_sinks().map(|sink| sink.link);
        let avoid: Vec<_> = keepers.chain(sinks).chain(channel.avoid.clone()).collect();
        Some(self.next_hop(position, 1, &avoid)?.0)
    }

    /// Where a new source is to go on from, and which of the messages since then we have.
    fn since(&self, channel: &mut Channel, keeper: Option<NodeId>) -> Option<Box<Since>> {
        let marks = &channel.cursor.marks;
        let outage = channel.outage.as_ref().filter(|_| !marks.is_empty() && !channel.gap)?;
        let from = keeper.map_or(marks.oldest(), |keeper| marks.since(keeper)) - USUAL_SPREAD;
        let own = channel.recent.arrived_after(from).map(Print::of);
        let have: Vec<_> = outage.have.iter().copied().chain(own).take(MAX_HAVE + 1).collect();
        channel.gap = have.len() > MAX_HAVE;
        let outage = outage.earlier.saturating_add(self.now.instant - outage.began);
        (!channel.gap).then(|| Box::new(Since { marks: marks.clone(), have, outage }))
    }

    fn choose_sources(&mut self, channel: &Channel) -> Chosen {
        if channel.crowded
            && channel.cursor.marks.is_empty()
            && channel.tries < QUICK_TRIES
            && let Some(link) = self.spreader(channel)
        {
            return [(link, None)].into_iter().collect();
        }
        let position = channel.topic().prefix();
        let group = self.gossip.directory().group(position);
        let link_to = |keeper: &NodeId| {
            if *keeper == self.id { Some(LOCAL) } else { Some(self.links.ready_to(keeper)?.0) }
        };
        // A home without a mark is read from 13 s back, which is too much of a busy topic.
        let inherited = channel.outage.as_ref().map_or(0, |outage| outage.have.len());
        let busy = channel.recent.len() > BUSY || inherited > KEPT_PRINTS;
        let linked = group.keepers.iter().enumerate().filter_map(|(rank, keeper)| {
            let (link, unmarked) = (link_to(keeper)?, channel.cursor.marks.get(keeper).is_none());
            let new = channel.sources.iter().all(|source| source.link != link);
            let risk = (new, channel.avoid.contains(&link), self.doubts(keeper));
            let kind = match rank < COPIES {
                true if busy && unmarked => Kind::FurtherHome,
                true => Kind::Home,
                false => Kind::Spare,
            };
            let turn = (rank + usize::from(channel.topic().0[15])) % COPIES;
            Some((risk, kind, (unmarked, link != LOCAL, turn), link, *keeper))
        });
        let mut linked: ArrayVec<_, GROUP> = linked.collect();
        linked.sort_unstable();
        let homes = linked.iter_mut().filter(|it| it.1 == Kind::Home);
        homes.skip(HOMES).for_each(|it| it.1 = Kind::FurtherHome);
        let (need, here) =
            (read_quorum(group.keepers.len()), self.links.cell().distance(position) == 0);
        linked.sort_unstable();
        let quorum = linked.get(..need).filter(|_| group.keepers.len() >= COPIES).unwrap_or(&[]);
        let direct: Chosen =
            quorum.iter().map(|&(.., link, keeper)| (link, Some(keeper))).collect();
        // A keeper that has just failed us is asked again only if no relay can be.
        if !direct.is_empty() && quorum.iter().all(|&((new, failed, _), ..)| !(new && failed)) {
            return direct;
        }
        let avoid: Vec<_> =
            channel.all_sinks().map(|sink| sink.link).chain(channel.avoid.clone()).collect();
        let fellow = self.fellow_hop(&group.keepers, &avoid).filter(|_| here && channel.relays > 0);
        let hop = fellow.or_else(|| self.next_hop(position, channel.relays, &avoid));
        hop.map_or(direct, |(link, _)| [(link, None)].into_iter().collect())
    }

    fn wake_channel(&mut self, channel: &mut Channel, wait: Duration) {
        channel.wake = self.now.instant + wait;
        self.channel_timers.set(channel.wake, channel.topic());
    }

    pub(crate) fn channel_wakes_at(&self, topic: TopicId, at: base::Instant) -> bool {
        self.channels.get(&topic).is_some_and(|channel| channel.wake == at)
    }

    /// Either a pause is over, or a source has been too slow to start.
    pub(crate) fn on_channel_timer(&mut self, topic: TopicId) {
        self.with_channel(topic, |core, channel| {
            let slow = channel.sources.iter().filter(|source| source.mark.is_none());
            let slow: ArrayVec<_, COPIES> = slow.map(|source| source.link).collect();
            if slow.is_empty() {
                return core.connect(channel);
            }
            slow.into_iter().for_each(|link| channel.shun(link));
            core.drop_sources(channel, |source| source.mark.is_none());
            core.try_again(channel, Refusal::Unreachable);
        });
    }

    pub(crate) fn on_ended(&mut self, link: LinkId, topic: TopicId, stream: u64, reason: Refusal) {
        self.with_channel(topic, |core, channel| {
            let Some(source) = channel.source(link, stream) else { return };
            let declined = source.keeper.is_some() && reason == Refusal::Overloaded;
            // A channel shuns only two links, and could go round three that refuse for ever.
            if source.keeper.is_none()
                && reason == Refusal::Unreachable
                && channel.tries >= QUICK_TRIES
            {
                core.transfer.note_failure(&core.links, link);
            }
            if declined && core.may_give_way(channel) {
                channel.crowded = true;
                core.drop_sources(channel, |_| true);
                core.connect(channel);
            } else {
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

    pub(super) fn lose_source(&mut self, channel: &mut Channel, link: LinkId, reason: Refusal) {
        let (now, was_live) = (self.now.instant, channel.is_live());
        // When the group changes, the other feeds are ending too, and no keeper is at fault.
        let regrouping = was_live && reason == Refusal::StaleView;
        if !regrouping {
            channel.shun(link);
        }
        self.drop_sources(channel, |source| source.link == link || regrouping);
        channel.outage.get_or_insert_with(|| Outage::new(now)).over_quota |=
            reason == Refusal::OverQuota;
        if was_live
            && !blames_keeper(reason)
            && channel.rebuffed.replace(now).is_some_and(|last| now - last < REBUFF_MEMORY)
        {
            channel.tries = 2 * QUICK_TRIES - 1;
        }
        self.try_again(channel, reason);
    }

    /// A relay has sent a repeat or junk, perhaps in a real message's place. Subscribers ask the
    /// keepers what they missed, and the channel leaves that relay unless it has just left one.
    pub(super) fn doubt(&mut self, channel: &mut Channel, link: LinkId) {
        channel.followers.iter().for_each(|&call| self.begin_sweep(call));
        if self.now.instant >= channel.may_leave {
            (channel.may_leave, channel.gap) = (self.now.instant + LEAVE_PAUSE, true);
            self.lose_source(channel, link, Refusal::Unreachable);
        }
    }

    fn try_again(&mut self, channel: &mut Channel, reason: Refusal) {
        channel.tries = channel.tries.saturating_add(1);
        if channel.tries < QUICK_TRIES {
            return self.connect(channel);
        }
        let mut ended: Vec<_> = channel.waiting.drain(..).map(|(sink, _)| sink).collect();
        let long = |outage: &Outage| self.now.instant - outage.began >= SINK_PATIENCE;
        if !channel.begun || channel.outage.as_deref().is_some_and(long) {
            ended.append(&mut channel.sinks);
        }
        ended.iter().for_each(|it| self.close_sink(channel.topic(), it, Some(passed_on(reason))));
        let over_quota = channel.outage.as_ref().is_some_and(|outage| outage.over_quota);
        self.refuse_new_followers(channel, if over_quota { Refusal::OverQuota } else { reason });
        // The keepers that still feed us go on doing so, but a source that has yet to start goes.
        self.drop_sources(channel, |source| source.mark.is_none());
        // Ways that failed get another turn, but not every turn, or the others would get none.
        if self.rng.bool() {
            channel.avoid.clear();
        }
        let pause = RETRY_PAUSE * u32::from(channel.tries - QUICK_TRIES + 1).min(8);
        let pause = pause.mul_f32(0.5 + self.rng.f32());
        self.wake_channel(channel, pause);
    }

    pub(super) fn drop_sources(&mut self, channel: &mut Channel, test: impl Fn(&Source) -> bool) {
        let topic = channel.topic();
        for Source { link, stream, early, .. } in channel.sources.extract_if(.., |it| test(it)) {
            channel.lacking = true;
            self.weigh_early(link, 0, early.values());
            self.send(link, Frame::Unsubscribe { topic, stream });
        }
    }
}
