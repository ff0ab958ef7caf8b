//! Choosing where a channel's messages come from, and choosing again when a source fails.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Refusal, TopicId};

use super::{Channel, Source};
use crate::core::{Core, Timer};
use crate::forward::{blames_keeper, passed_on};
use crate::frame::{Frame, Upstream};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::quorum::read_quorum;
use crate::recent::Recent;

/// How long each relay on the way may take to start a stream.
const START_PATIENCE: Duration = Duration::from_millis(700);
/// Tries with other sources before the sinks are told.
const QUICK_TRIES: u8 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A stream that is ended for overload or debt twice within this time pauses before it rejoins.
const REBUFF_MEMORY: Duration = Duration::from_secs(10);
/// Anyone can store junk under a topic's id, so it must not move a channel more often than this.
const LEAVE_PAUSE: Duration = Duration::from_secs(2);

impl Core {
    pub(super) fn connect(&mut self, channel: &mut Channel) {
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

    pub(super) fn lose_source(&mut self, channel: &mut Channel, link: LinkId, reason: Refusal) {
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
    pub(super) fn doubt(&mut self, channel: &mut Channel, link: LinkId) -> bool {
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

    pub(super) fn drop_sources(&mut self, channel: &mut Channel) {
        for Source { link, stream, early, .. } in std::mem::take(&mut channel.sources) {
            self.weigh_early(link, 0, early.values());
            self.send(link, Frame::Unsubscribe { topic: channel.topic(), stream });
        }
    }
}
