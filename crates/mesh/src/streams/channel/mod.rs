//! This node's branches of the subscription trees: one *channel* for each topic.
//!
//! A channel takes its messages from one source, and passes them on to its *sinks* and to this
//! node's followers. At the [`root`] the source is this keeper's own log. If a source fails the
//! channel finds another, and its sinks stay. It need not know whether they missed something,
//! since the reports tell them.

mod branch;
mod choice;
mod crowd;
mod pulse;
mod root;
mod search;
mod shortcut;
mod source;

use std::time::Duration;

use base::{Instant, Map, NodeId, Refusal, TopicId};

use self::branch::Branch;
pub use self::branch::Filled;
pub use self::crowd::keepers_in_turn;
use self::pulse::Pulse;
use self::root::Root;
use self::search::{Agenda, Search};
use self::shortcut::Shortcut;
use self::source::Source;
use super::billing::Parcel;
use super::host::Cx;
use super::sink::Sink;
use super::tips::Supply;
use crate::machine::LinkId;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Frame, Item, MAX_RELAYS, Position, Report, Upstream};

/// The weight of one link's items that may wait for earlier ones, which are still on their way.
const MAX_EARLY: usize = 8 << 20;
/// The silence after which a channel is [probed](Channels::probe): if tips may have been lost or a
/// sink asks, and if a message that a tip has named is late.
pub const PROBE_PAUSE: Duration = Duration::from_secs(2);
pub const SUSPECTS_PAUSE: Duration = Duration::from_secs(8);
/// The inquiries of a channel's sinks and followers that come within this time go up as one.
const INQUIRY_PAUSE: Duration = Duration::from_millis(400);
/// About the bytes of an answer to one.
const ANSWER_BYTES: usize = 512;

#[derive(Default)]
pub struct Channels {
    channels: Map<TopicId, Box<Channel>>,
    agenda: Agenda,
}

/// Exists while it has sinks or followers.
struct Channel {
    topic: TopicId,
    /// One, or two that have yet to start, or at a root this node's log and its witnesses.
    sources: Vec<Source>,
    root: Option<Box<Root>>,
    search: Search,
    shortcut: Shortcut,
    branch: Branch,
    probed: Instant,
    /// While its source's messages follow each other closely.
    pulse: Option<Box<Pulse>>,
}

impl Channel {
    /// Has the root send fresh reports of all keepers down the whole tree.
    fn inquire(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        if self.root.is_some() {
            self.begin_round(cx, agenda);
        } else if self.search.is_over() && cx.now - self.probed >= INQUIRY_PAUSE {
            self.probed = cx.now;
            let Source { link, stream, .. } = self.sources[0];
            cx.out.send(link, Frame::Poll { topic: self.topic, stream, prompt: true });
        }
    }
}

/// What a channel tells this node's followers. Every report in it is genuine.
pub enum News {
    Started(Filled),
    Passed(TopicId, Vec<Report>, Vec<Parcel>),
    Failed(TopicId, Refusal),
}

impl Channels {
    /// Adds this node's followers to a topic's channel. Returns its start, if it is live.
    pub fn follow(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        after: Option<Box<Position>>,
    ) -> Result<Option<Filled>, Refusal> {
        let has_room = cx.host.room().has_channel_for_users(self.channels.len());
        let (channel, agenda) = self.open(cx.now, topic, MAX_RELAYS + 1, has_room)?;
        channel.hurry(agenda);
        channel.branch.is_followed = true;
        channel.branch.adopt(&after);
        Ok(channel.start_for_followers(cx, agenda, after.as_deref()))
    }

    pub fn unfollow(&mut self, cx: &mut Cx, topic: TopicId) {
        self.with(cx, topic, |_, channel, _| channel.branch.is_followed = false);
    }

    /// The keepers whose reports a channel carries, or did until it lost its source.
    pub fn keepers(&self, topic: TopicId) -> Option<Marks> {
        self.channels.get(&topic).map(|it| it.branch.marks())
    }

    pub fn is_live(&self, topic: TopicId) -> bool {
        self.channels.get(&topic).is_some_and(|it| it.branch.is_followed && it.search.is_over())
    }

    pub fn supply(&self, cx: &Cx, topic: TopicId) -> Option<Supply> {
        self.channels.get(&topic).filter(|it| it.branch.is_followed)?.supply(cx)
    }

    pub fn sinks(&self, topic: TopicId) -> impl Iterator<Item = LinkId> {
        self.channels.get(&topic).into_iter().flat_map(|channel| channel.branch.links())
    }

    pub fn next_news(&mut self) -> Option<News> {
        self.agenda.news.pop_front()
    }

    pub fn on_subscribe(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        sink: Sink,
        from: Upstream,
    ) -> Result<(), Refusal> {
        let outcome = self.add_sink(cx, topic, sink, from);
        self.with(cx, topic, |_, _, _| {});
        outcome
    }

    fn add_sink(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        mut sink: Sink,
        from: Upstream,
    ) -> Result<(), Refusal> {
        let reach = match from {
            Upstream::Root { view } => cx.host.log(topic, view).map(|_| 0)?,
            Upstream::Spreader => MAX_RELAYS,
            Upstream::Relay(relays) => relays.clamp(1, MAX_RELAYS),
            Upstream::Witness { .. } => unreachable!("a feed takes those"),
        };
        // A relay has few pleas of its own to spend, so there all of a neighbour's streams count.
        let is_relay = matches!(from, Upstream::Relay(_));
        let pleas =
            if is_relay { cx.billing.streams(sink.link) } else { cx.billing.pleas(sink.link) };
        sink.pleads &= cx.host.room().are_few(pleas);
        let taken = if sink.pleads { pleas } else { cx.billing.streams(sink.link) };
        let has_room = cx.host.room().has_channel_for_neighbour(self.channels.len(), taken);
        let (channel, agenda) = self.open(cx.now, topic, reach, has_room)?;
        if matches!(from, Upstream::Root { .. }) {
            channel.stop_waiting(cx, agenda);
        }
        if channel.root.is_none() && channel.sources.iter().any(|it| it.link == sink.link) {
            return Err(Refusal::Unreachable); // We would be waiting for each other.
        }
        let new = channel.branch.is_unused();
        if !channel.branch.retire(cx, sink.link, sink.stream) {
            return Ok(());
        }
        channel.branch.add(cx, sink)?;
        channel.plan_shedding(cx, agenda);
        channel.search.is_spreader |= new && from == Upstream::Spreader;
        if new || channel.search.is_queued() {
            // The asker's budget has paid for it.
            channel.ask_sources(cx, agenda, false);
        } else if channel.search.is_over() {
            let start = channel.start(cx);
            channel.branch.start_waiting(cx, &start);
        }
        Ok(())
    }

    pub fn on_unsubscribe(&mut self, cx: &mut Cx, link: LinkId, topic: TopicId, stream: u64) {
        self.with(cx, topic, |cx, channel, _| _ = channel.branch.retire(cx, link, stream));
    }

    /// Our own log is about to report on `topic`, and this is its newest message.
    pub fn note_newest(&mut self, topic: TopicId, newest: base::Key) {
        let root = self.channels.get_mut(&topic).and_then(|channel| channel.root.as_mut());
        root.into_iter().for_each(|root| root.newest = Some(newest));
    }

    pub fn on_item(&mut self, cx: &mut Cx, link: LinkId, (stream, seq): (u64, u64), item: Item) {
        let topic = item.topic();
        if !self.channels.get(&topic).is_some_and(|it| it.has(link, stream)) {
            // Our own unsubscribe may have overtaken the subscribe.
            return cx.out.send_later(cx.now, link, Frame::Unsubscribe { topic, stream });
        }
        self.with(cx, topic, |cx, channel, agenda| {
            let mut came = Some((seq, item));
            while let Some(item) = channel.source(link).and_then(|it| it.next(agenda, came.take()))
            {
                if let Err(reason) = channel.take(cx, agenda, link, item) {
                    channel.lose(cx, agenda, link, reason);
                }
            }
            if agenda.early(link) > MAX_EARLY && channel.has(link, stream) {
                channel.lose(cx, agenda, link, Refusal::RelayBusy);
            }
        });
    }

    pub fn on_ended(&mut self, cx: &mut Cx, link: LinkId, id: (TopicId, u64), reason: Refusal) {
        self.with(cx, id.0, |cx, channel, agenda| {
            if let Some(source) = channel.source(link).filter(|it| it.stream == id.1) {
                source.has_ended = true;
                channel.lose(cx, agenda, link, reason);
            }
        });
    }

    pub fn on_crowded(&mut self, cx: &mut Cx, link: LinkId, id: (TopicId, u64), to: NodeId) {
        if let Some(channel) = self.channels.get_mut(&id.0).filter(|it| it.has(link, id.1)) {
            channel.give_way(cx, &mut self.agenda, link, to);
        }
    }

    pub fn on_shortcut(&mut self, cx: &mut Cx, store: &NodeId) {
        for channel in self.channels.values_mut().filter(|it| it.shortcut.feeder == Some(*store)) {
            channel.cut_short(cx, &mut self.agenda);
        }
    }

    /// A follower has read a message from history that the source did not bring.
    pub fn doubt(&mut self, cx: &mut Cx, topic: TopicId) {
        self.with(cx, topic, |cx, channel, agenda| channel.doubt(cx, agenda));
    }

    /// A message or a user waits for the channel, so it must not stay in line with the quiet ones.
    pub fn hurry(&mut self, topic: TopicId) {
        self.channels.get_mut(&topic).into_iter().for_each(|it| it.hurry(&mut self.agenda));
    }

    /// Tries every link up to the root, as each node passes the poll on. One that leads to a dead
    /// node then ends. Does nothing within `pause` of the last message or probe.
    pub fn probe(&mut self, cx: &mut Cx, topic: TopicId, pause: Duration) {
        if let Some(channel) = self.channels.get_mut(&topic)
            && channel.root.is_none()
            && channel.search.is_over()
            && cx.now - channel.probed.max(channel.branch.last_message.unwrap_or_default()) > pause
        {
            channel.probed = cx.now;
            let Source { link, stream, .. } = channel.sources[0];
            cx.out.send(link, Frame::Poll { topic, stream, prompt: false });
        }
    }

    /// A follower wants fresh reports.
    pub fn inquire(&mut self, cx: &mut Cx, topic: TopicId) {
        self.channels.get_mut(&topic).into_iter().for_each(|it| it.inquire(cx, &mut self.agenda));
    }

    /// A sink wants fresh reports, which nobody pays for.
    pub fn on_inquiry(&mut self, cx: &mut Cx, link: LinkId, (topic, stream): (TopicId, u64)) {
        if let Some(channel) = self.channels.get_mut(&topic)
            && let Some(relayed) = channel.branch.sink(link, stream).map(|it| it.relayed)
            && cx.host.passes_on(link, ANSWER_BYTES, relayed)
        {
            channel.inquire(cx, &mut self.agenda);
        }
    }

    /// Moves every channel whose source is `lost`.
    pub fn leave(&mut self, cx: &mut Cx, lost: LinkId) {
        self.for_each(cx, |cx, channel, agenda| {
            if channel.source(lost).is_some() {
                channel.lose(cx, agenda, lost, Refusal::Unreachable);
            }
        });
    }

    /// The same for a source that may only be slow. Quiet channels that would have to wait for another
    /// stay with it, until its link ends.
    pub fn leave_stalled(&mut self, cx: &mut Cx, link: LinkId) {
        let mut turns = 0..self.agenda.quiet_turns(cx);
        self.for_each(cx, |cx, channel, agenda| {
            if channel.source(link).is_some()
                && (channel.is_needed(cx.now) || turns.next().is_some())
            {
                channel.lose(cx, agenda, link, Refusal::Unreachable);
            }
        });
    }

    pub fn drop_sinks_of(&mut self, cx: &mut Cx, link: LinkId) {
        self.for_each(cx, |cx, channel, _| _ = channel.branch.retire(cx, link, u64::MAX));
    }

    /// Moves every channel whose topic has other keepers now.
    pub fn review(&mut self, cx: &mut Cx) {
        self.for_each(cx, |cx, channel, agenda| {
            if let Some(source) = channel.sources.first()
                && channel.search.view != cx.host.group(channel.topic).view
            {
                channel.lose(cx, agenda, source.link, Refusal::StaleView);
            }
        });
    }

    /// Lets the next channel that waits for the budget ask for a source. Returns whether one did.
    pub fn step(&mut self, cx: &mut Cx) -> bool {
        let Some(topic) = self.agenda.next_turn(cx) else { return false };
        self.with(cx, topic, |cx, channel, agenda| channel.take_turn(cx, agenda));
        true
    }

    pub fn next_wake(&self) -> Instant {
        self.agenda.timers.next_wake()
    }

    pub fn wake(&mut self, cx: &mut Cx) {
        while let Some((at, topic)) = self.agenda.timers.pop_due(cx.now) {
            self.with(cx, topic, |cx, channel, agenda| {
                channel.on_timer(cx, agenda, at);
                channel.on_pulse_timer(cx, agenda, at);
                channel.on_round_timer(cx, agenda, at);
            });
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        while let Some((_, topic)) = self.agenda.polls.pop_front_if(|it| it.0 <= cx.now) {
            self.with(cx, topic, |cx, channel, agenda| channel.on_poll_due(cx, agenda));
        }
        while let Some((_, topic)) = self.agenda.sheddings.pop_front_if(|it| it.0 <= cx.now) {
            self.channels.get_mut(&topic).into_iter().for_each(|channel| channel.shed(cx));
        }
        if self.agenda.take_recovery(cx.now) {
            self.channels.values_mut().for_each(|it| it.end_pause(cx.now, &mut self.agenda));
        }
        self.agenda.set_paces(cx);
        self.agenda.shrink();
    }

    /// `reach`: how many further nodes it may go through, the root included.
    fn open(
        &mut self,
        now: Instant,
        topic: TopicId,
        reach: u8,
        has_room: bool,
    ) -> Result<(&mut Channel, &mut Agenda), Refusal> {
        if !has_room && !self.channels.contains_key(&topic) {
            return Err(Refusal::RelayBusy);
        }
        let channel = self.channels.entry(topic).or_insert_with(|| {
            let (sources, root, shortcut, branch, pulse) = Default::default();
            let search = Search::new(now);
            Box::new(Channel { topic, sources, root, search, shortcut, branch, probed: now, pulse })
        });
        channel.search.reach = channel.search.reach.max(reach);
        Ok((channel, &mut self.agenda))
    }

    fn for_each(&mut self, cx: &mut Cx, mut work: impl FnMut(&mut Cx, &mut Channel, &mut Agenda)) {
        self.channels.retain(|_, channel| {
            work(cx, channel, &mut self.agenda);
            !channel.close_if_unused(cx, &mut self.agenda)
        });
    }

    /// Does `work` on a topic's channel, if there is one, and closes it if it is then unused.
    fn with(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        work: impl FnOnce(&mut Cx, &mut Channel, &mut Agenda),
    ) {
        let Some(channel) = self.channels.get_mut(&topic) else { return };
        work(cx, channel, &mut self.agenda);
        if channel.close_if_unused(cx, &mut self.agenda) {
            self.channels.swap_remove(&topic);
        }
        debug_assert!(!self.channels.is_empty() || self.agenda.is_settled());
    }
}
