//! Live messages. A subscriber gets each once, and its cursor never skips one.
//!
//! | piece | job |
//! |---|---|
//! | [`feed`] | a keeper's signed reports of what it stores |
//! | [`channel`] | the tree that carries a topic from one keeper to its subscribers |
//! | [`follow`] | a user's subscription, which checks the reports and reads what is missing |
//! | [`quiet`] | which followed topics have a channel, and which only wait for a bell |
//! | [`replay`] | what has gone by lately, for streams that move here |
//! | [`lookout`] | word that a source has died |
//! | [`tips`] | word of new messages, past a source that keeps quiet |
//! | [`budget`] | what may be done only because something is late |
//! | [`billing`], [`outbox`] | receipts, and the frames that wait for company |

mod archive;
mod billing;
mod budget;
mod channel;
mod feed;
mod follow;
mod given;
mod headway;
mod host;
mod lookout;
mod outbox;
mod quiet;
mod recent;
mod replay;
mod room;
mod sighting;
mod sink;
mod surroundings;
#[cfg(test)]
mod tests;
mod tips;

use base::{Instant, Key, Now, Record, Refusal, Stamp, TopicId};
use store::{Answer, Came, StoreError};

pub use self::archive::Archivist;
use self::channel::{Channels, Filled, News};
use self::feed::Feeds;
pub use self::follow::Handover;
use self::follow::{Followers, Manner, Wish};
pub use self::given::{Given, Novelty};
pub use self::headway::{HELD_UP, Headway};
pub use self::host::Action;
use self::host::{Host, Shared};
use self::lookout::Lookout;
use self::quiet::{Entrance, Order, Topics};
use self::sink::Sink;
pub use self::surroundings::Surroundings;
use self::tips::Tips;
use crate::api::{Call, Command};
use crate::client;
use crate::link::{LOCAL, Link};
use crate::machine::{FeedPolicy, LinkId};
use crate::wire::bell::{EVERY_TOPIC, Heed, Ring};
use crate::wire::frame::{Frame, Print, Upstream};

#[derive(Default)]
pub struct Streams {
    feeds: Feeds,
    channels: Channels,
    followers: Followers,
    topics: Topics,
    lookout: Lookout,
    tips: Tips,
    shared: Shared,
}

impl Streams {
    /// `watchers`: what [`Action::SaveWatcher`] has left.
    pub fn new(now: Now, policy: FeedPolicy, watchers: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        Self { topics: Topics::new(now, policy, watchers), ..Self::default() }
    }

    pub fn subscriptions(&self) -> usize {
        self.followers.len()
    }

    /// What a subscription knows of a message that a keeper says was last `published` then.
    pub fn recall(&self, call: Call, key: Key, published: Stamp) -> client::Memory {
        self.followers.recall(call, key, published)
    }

    /// Where a subscription began, if it is from now.
    pub fn outset(&self, call: Call) -> Option<&client::Outset> {
        self.followers.outset(call)
    }

    pub fn set_outset(&mut self, call: Call, outset: client::Outset) {
        self.followers.set_outset(call, outset);
    }

    /// The links to a topic's subscribers, if it is faster than anybody must be allowed to publish.
    /// Publishes come over many links and a subscriber has one, so a topic could outrun them all.
    pub fn pressed_links(&self, now: Instant, topic: TopicId) -> impl Iterator<Item = LinkId> {
        let is_fast = self.feeds.is_past_free_rate(now, topic);
        is_fast.then(|| self.channels.sinks(topic)).into_iter().flatten()
    }

    /// The frames that have waited for one that leaves on `link`, and go ahead of it.
    pub fn riders(&mut self, now: Instant, link: LinkId, frame: &Frame) -> Vec<Frame> {
        self.shared.out.riders(now, link, frame)
    }

    pub fn handle_command(&mut self, host: &mut dyn Host, call: Call, command: Command) {
        let cx = &mut self.shared.cx(host);
        match command {
            Command::Subscribe { topic, after } => {
                self.followers.add(cx, call, topic, Manner::Prompt(after))
            }
            Command::Resume { topic, after } => {
                self.followers.add(cx, call, topic, Manner::Paced(after))
            }
            Command::Listen { topic } => self.followers.add(cx, call, topic, Manner::Endless),
            Command::More { limit, max_bytes } => {
                self.followers.read_backlog(cx, call, (limit, max_bytes))
            }
            Command::CatchUp => self.followers.catch_up_by_feed(cx, call),
            Command::Sweep => self.followers.catch_up(cx, call),
            Command::ConfirmStart => self.followers.confirm_start(cx, call),
            Command::Confirm(through) => self.followers.confirm(cx, call, through),
            Command::Unsubscribe => self.followers.remove(call),
            _ => debug_assert!(false, "not a command for a stream"),
        }
    }

    pub fn handle_frame(&mut self, host: &mut dyn Host, link: LinkId, frame: Frame) {
        let cx = &mut self.shared.cx(host);
        match frame {
            Frame::Silent(store) => self.lookout.on_silent(cx, store),
            Frame::Orphaned(positions) => self.topics.on_orphaned(cx, link, &positions),
            Frame::Overhear { topic, interest } => {
                interest.feeder.into_iter().for_each(|it| self.lookout.on_watch(cx, link, it));
                let back = if interest.recalls { tips::RECALLED } else { tips::LATELY };
                let lately = self.feeds.lately(cx, topic, back);
                self.tips.on_overhear(cx, link, (topic, interest), lately);
            }
            Frame::Tip(all) => all.into_iter().for_each(|it| self.tips.on_tip(cx, link, it)),
            Frame::Enough { topic, number } => self.tips.on_enough(cx, link, (topic, number)),
            Frame::Subscribe { topic, stream, from, relayed, pleads, after } => {
                let sink = Sink::new(link, stream, (relayed, pleads), after);
                let outcome = match from {
                    Upstream::Witness { view, eager } => {
                        self.feeds.open(cx, topic, sink, (view, eager))
                    }
                    _ => self.channels.on_subscribe(cx, topic, sink, from),
                };
                if let Err(reason) = outcome {
                    cx.out.send(link, Frame::Ended { topic, stream, reason });
                }
            }
            Frame::Unsubscribe { topic, stream } => {
                self.feeds.close(link, topic, stream);
                self.channels.on_unsubscribe(cx, link, topic, stream);
            }
            Frame::Item { stream, seq, item } => {
                if link == LOCAL
                    && seq == 0
                    && let Some(newest) = self.feeds.newest(item.topic())
                {
                    self.channels.note_newest(item.topic(), newest);
                }
                self.channels.on_item(cx, link, (stream, seq), item)
            }
            Frame::Ended { topic, stream, reason } => {
                let reason = cx.host.believed(link, reason);
                self.channels.on_ended(cx, link, (topic, stream), reason)
            }
            Frame::Crowded { topic, stream, to } => {
                self.channels.on_crowded(cx, link, (topic, stream), to)
            }
            Frame::Poll { topic, stream, prompt } => {
                self.feeds.on_poll(cx, link, (topic, stream), prompt);
                if prompt {
                    self.channels.on_inquiry(cx, link, (topic, stream));
                } else if self.channels.sinks(topic).any(|sink| sink == link) {
                    self.channels.probe(cx, topic, channel::PROBE_PAUSE);
                }
            }
            Frame::Want { topic, stream, prints } => {
                self.feeds.on_want(link, topic, stream, prints)
            }
            Frame::Receipts(numbers) => {
                cx.out.on_sign_of_life(cx.now, link);
                cx.billing.on_receipts(cx.host, cx.out, link, numbers)
            }
            _ => debug_assert!(false, "not a frame of a stream"),
        }
    }

    /// This keeper has synced a record.
    pub fn handle_stored(&mut self, now: Instant, record: &Record, arrived: Stamp) {
        self.feeds.on_stored(now, record, arrived);
        if Came::of(arrived) != Came::Backdated {
            self.tips.on_stored(record.topic(), (arrived, Print::of(record.key())));
        }
    }

    pub fn handle_answer(
        &mut self,
        host: &mut dyn Host,
        ticket: u64,
        answer: Result<Answer, StoreError>,
    ) {
        let cx = &mut self.shared.cx(host);
        self.feeds.on_answer(cx, ticket, answer);
    }

    pub fn handle_page(
        &mut self,
        host: &mut dyn Host,
        call: Call,
        ticket: u64,
        page: client::Answer,
    ) {
        let cx = &mut self.shared.cx(host);
        self.followers.on_page(cx, (call, ticket), page, self.topics.linger());
        self.followers.retention.into_iter().for_each(|it| self.topics.set_retention(cx.now, it));
    }

    pub fn handle_watched(
        &mut self,
        host: &mut dyn Host,
        topic: TopicId,
        outcome: Result<(), Refusal>,
    ) {
        let cx = &mut self.shared.cx(host);
        self.topics.on_watched(cx, topic, outcome, self.followers.last_message(topic));
    }

    pub fn handle_ring(&mut self, host: &mut dyn Host, ring: Ring) {
        let (cx, Ring { topic, keeper, arrivals }) = (&mut self.shared.cx(host), ring);
        let (topics, heed) = match topic {
            EVERY_TOPIC => (self.topics.kept_by(cx, &keeper), Heed::Armed),
            _ => (vec![topic], self.topics.heed(topic)),
        };
        for topic in topics {
            self.followers.on_bell(cx, self.followers.audience(topic), (keeper.into(), &arrivals));
        }
        cx.out.push(Action::Heed(topic, keeper, heed));
    }

    /// The directory has changed, or what this keeper has caught up on.
    pub fn handle_regrouping(&mut self, host: &mut dyn Host) {
        let cx = &mut self.shared.cx(host);
        self.feeds.review(cx);
        self.channels.review(cx);
        self.tips.review(cx.now);
        self.topics.review(cx);
    }

    /// A shortcut is up.
    pub fn handle_shortcut(&mut self, host: &mut dyn Host, link: LinkId) {
        let cx = &mut self.shared.cx(host);
        cx.host.peer(link).into_iter().for_each(|store| self.channels.on_shortcut(cx, &store));
    }

    /// The neighbour has been silent for much longer than it takes to answer. If the budget has no
    /// room for that guess, its streams move when its link ends.
    pub fn handle_stall(&mut self, host: &mut dyn Host, link: LinkId) {
        let cx = &mut self.shared.cx(host);
        if cx.may_move(link) {
            cx.host.peer(link).into_iter().for_each(|peer| self.lookout.on_dead(cx, peer));
            if cx.out.has_sources(link) {
                self.channels.leave_stalled(cx, link);
            }
        }
    }

    pub fn handle_distrust(&mut self, host: &mut dyn Host, link: LinkId) {
        let cx = &mut self.shared.cx(host);
        if cx.out.has_sources(link) {
            self.channels.leave(cx, link);
        }
    }

    /// Returns the units that were reserved on the link.
    pub fn handle_link_down(&mut self, host: &mut dyn Host, link: LinkId, old: &Link) -> u64 {
        let cx = &mut self.shared.cx(host);
        let (has_sinks, may_wait) = (cx.billing.streams(link) > 0, cx.billing.may_wait(link));
        let was_fed = self.feeds.on_link_down(link) || has_sinks;
        if has_sinks {
            self.channels.drop_sinks_of(cx, link);
        }
        // A keeper can be its own read quorum, and must not look live when it is cut off.
        if cx.host.is_isolated() {
            self.channels.leave(cx, LOCAL);
        }
        if cx.out.has_sources(link) {
            self.channels.leave(cx, link);
        }
        self.lookout.on_link_down(link);
        // A busy machine reports no stall before a link ends.
        if was_fed && !cx.is_strained() {
            self.lookout.on_dead(cx, old.peer);
        }
        self.tips.on_link_down(cx.now, link);
        self.topics.on_link_down(cx, link);
        cx.out.remove(link);
        let reserved = cx.billing.remove(link);
        // It may not know that the link has ended, and wait on it for the next message.
        if let Some(contact) = old.contact().filter(|_| (may_wait || reserved > 0) && old.member) {
            cx.out.push(Action::Call(contact));
        }
        reserved
    }

    pub fn next_wake(&self) -> Instant {
        self.channels.next_wake().min(self.followers.next_wake())
    }

    pub fn wake(&mut self, host: &mut dyn Host) {
        let cx = &mut self.shared.cx(host);
        self.followers.wake(cx);
        self.channels.wake(cx);
    }

    /// Twice a second.
    pub fn tick(&mut self, host: &mut dyn Host) {
        let cx = &mut self.shared.cx(host);
        self.feeds.tick(cx);
        self.channels.tick(cx);
        self.followers.tick(cx);
        self.topics.tick(cx);
        cx.billing.tick(cx.host);
        cx.out.release(|link| cx.host.is_spared(link));
        cx.out.tick(cx.now);
        cx.replay.trim(cx.now);
        self.tips.tick(cx);
    }

    /// The next thing to do. Call it until there is none, after each input.
    pub fn poll(&mut self, host: &mut dyn Host) -> Option<Action> {
        loop {
            if let Some(action) = self.shared.out.pop() {
                let action = match action {
                    Action::Send(link, frame) if host.is_spared(link) => {
                        let silence = host.now().instant - host.last_heard(link);
                        let Some(frame) = self.shared.out.spare(link, frame, silence) else {
                            continue;
                        };
                        Action::Send(link, frame)
                    }
                    other => other,
                };
                // Only a link that feeds us gets beats and receipts, so it is still of use.
                if let Action::Send(link, Frame::Receipts(_)) = action
                    && let Some(store) = host.shortcut_peer(link)
                {
                    self.shared.out.push(Action::Shortcut(store));
                }
                return Some(action);
            }
            if !self.step(host) && !self.shared.out.send_prompt_receipts() {
                let Some(frame) = self.shared.out.to_self.pop_front() else {
                    debug_assert!(self.followers.are_tended(|topic| self.channels.is_live(topic)));
                    return None;
                };
                self.handle_frame(host, LOCAL, frame);
            }
        }
    }

    /// Passes one thing from piece to piece. Returns whether there was any.
    fn step(&mut self, host: &mut dyn Host) -> bool {
        if let Some(news) = self.channels.next_news() {
            self.on_news(host, news);
        } else if let Some(order) = self.topics.orders.pop_front() {
            self.obey(host, order);
        } else if let Some(wish) = self.followers.wishes.pop_front() {
            self.grant(host, wish);
        } else if let Some(latest) = self.tips.news.pop_front() {
            let cx = &mut self.shared.cx(host);
            match latest.arrivals.is_empty() {
                true => self.channels.probe(cx, latest.topic, channel::PROBE_PAUSE),
                false => self.followers.on_tip(cx, &latest),
            }
        } else {
            let cx = &mut self.shared.cx(host);
            return self.feeds.step(cx)
                || self.channels.step(cx)
                || self.tips.step(cx)
                || self.followers.step(cx, |topic| self.channels.keepers(topic))
                || self.topics.step(cx, |topic| self.followers.last_message(topic));
        }
        true
    }

    fn on_news(&mut self, host: &mut dyn Host, news: News) {
        let cx = &mut self.shared.cx(host);
        match news {
            News::Started(start) => self.on_start(host, start, None),
            News::Passed(topic, reports, parcels) => {
                self.followers.on_batch(cx, topic, reports, &parcels)
            }
            News::Failed(topic, reason) if self.topics.on_failure(topic) => {
                self.followers.on_failure(cx, topic, reason)
            }
            News::Failed(..) => {}
        }
    }

    fn obey(&mut self, host: &mut dyn Host, order: Order) {
        let cx = &mut self.shared.cx(host);
        match order {
            Order::OpenFeed(topic) => self.open_feed(host, topic, None),
            Order::CloseFeed(topic) => self.close_feed(host, topic),
            Order::Read { topic, is_new } => {
                self.followers.read(cx, self.followers.audience(topic), !is_new)
            }
            Order::Return(absence) => self.followers.on_return(cx.now, absence),
            Order::Deafen(topic, cause) => {
                self.followers.deafen(cx, self.followers.audience(topic), cause)
            }
        }
    }

    fn grant(&mut self, host: &mut dyn Host, wish: Wish) {
        let cx = &mut self.shared.cx(host);
        match wish {
            Wish::Follow(topic, call) => match self.topics.follow(cx, topic) {
                Entrance::Feed => self.open_feed(host, topic, Some(call)),
                Entrance::Read => self.followers.read(cx, vec![call], true),
                Entrance::Wait => {}
            },
            Wish::Unfollow(topic) => {
                self.topics.unfollow(topic);
                self.close_feed(host, topic)
            }
            Wish::Hurry(topic) => self.channels.hurry(topic),
            Wish::Inquire(topic) => self.channels.inquire(cx, topic),
            Wish::Doubt(topic) => self.channels.doubt(cx, topic),
            Wish::Probe(topic) => self.channels.probe(cx, topic, channel::SUSPECTS_PAUSE),
            Wish::Wake(topic, wake) => self.topics.on_wake(cx, topic, wake),
            Wish::Feed(topic) => self.topics.feed(cx, topic),
            Wish::Absent(absence) => self.topics.on_absence(cx, absence),
        }
    }

    /// Has a topic's followers, or `only` one, join its channel.
    fn open_feed(&mut self, host: &mut dyn Host, topic: TopicId, only: Option<Call>) {
        let cx = &mut self.shared.cx(host);
        let calls = only.map_or_else(|| self.followers.audience(topic), |call| vec![call]);
        let Some(&first) = calls.first() else { return };
        match self.channels.follow(cx, topic, self.followers.position(first)) {
            Ok(Some(start)) => self.on_start(host, start, only),
            Err(reason) if self.topics.on_failure(topic) => {
                calls.into_iter().for_each(|call| self.followers.end(cx, call, reason))
            }
            _ => {}
        }
    }

    fn close_feed(&mut self, host: &mut dyn Host, topic: TopicId) {
        let cx = &mut self.shared.cx(host);
        self.tips.follow(cx, topic, None);
        self.channels.unfollow(cx, topic)
    }

    fn on_start(&mut self, host: &mut dyn Host, (start, parcels): Filled, only: Option<Call>) {
        let cx = &mut self.shared.cx(host);
        let last = start.reports.iter().filter_map(|it| Some(it.arrivals.last()?.0)).max();
        self.topics.on_start(cx, start.topic, last.map(|arrived| start.clock - arrived));
        let supply = self.channels.supply(cx, start.topic);
        self.tips.follow(cx, start.topic, supply);
        let source = supply.map_or(LOCAL, |it| it.source);
        self.followers.on_start(cx, (&start, &parcels), source, only);
    }
}
