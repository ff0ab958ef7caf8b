//! Live messages. A subscriber gets each once, and its cursor never skips one.
//!
//! | piece | job |
//! |---|---|
//! | [`feed`] | a keeper's signed reports of what it stores |
//! | [`channel`] | the tree that carries a topic from one keeper to its subscribers |
//! | [`follow`] | a user's subscription, which checks the reports and reads what is missing |
//! | [`lookout`] | word that a source has died |
//! | [`tips`] | word of new messages, past a source that keeps quiet |
//! | [`billing`], [`outbox`] | receipts, and the frames that wait for company |

mod archive;
mod billing;
mod channel;
mod feed;
mod follow;
mod given;
mod headway;
mod host;
mod lookout;
mod outbox;
mod recent;
mod room;
mod sink;
mod surroundings;
#[cfg(test)]
mod tests;
mod tips;

use base::{Instant, Key, Record, Stamp, TopicId};
use store::{Answer, Came, StoreError};

pub use self::archive::Archivist;
use self::billing::Billing;
use self::channel::{Channels, News};
use self::feed::Feeds;
pub use self::follow::Handover;
use self::follow::{Followers, Manner, Wish};
pub use self::given::{Given, Novelty};
pub use self::headway::{HELD_UP, Headway};
pub use self::host::Action;
use self::host::Cx;
use self::host::Host;
use self::lookout::Lookout;
use self::outbox::Outbox;
use self::sink::Sink;
pub use self::surroundings::Surroundings;
use self::tips::Tips;
use crate::api::{Call, Command};
use crate::client;
use crate::link::{LOCAL, Link};
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Item, Print, Upstream};

#[derive(Default)]
pub struct Streams {
    feeds: Feeds,
    channels: Channels,
    followers: Followers,
    lookout: Lookout,
    tips: Tips,
    billing: Billing,
    out: Outbox,
}

impl Streams {
    pub fn subscriptions(&self) -> usize {
        self.followers.len()
    }

    /// Whether a subscription remembers that it has had a message.
    pub fn has_given(&self, call: Call, key: Key) -> bool {
        self.followers.has_given(call, key)
    }

    /// The links to a topic's subscribers, if it is faster than anybody must be allowed to publish.
    /// Publishes come over many links and a subscriber has one, so a topic could outrun them all.
    pub fn pressed_links(&self, now: Instant, topic: TopicId) -> impl Iterator<Item = LinkId> {
        let is_fast = self.feeds.is_past_free_rate(now, topic);
        is_fast.then(|| self.channels.sinks(topic)).into_iter().flatten()
    }

    /// The frames that have waited for one that leaves on `link`, and go ahead of it.
    pub fn riders(&mut self, now: Instant, link: LinkId, frame: &Frame) -> Vec<Frame> {
        self.out.riders(now, link, frame)
    }

    pub fn handle_command(&mut self, host: &mut dyn Host, call: Call, command: Command) {
        let (cx, _, _, followers) = &mut self.split(host);
        match command {
            Command::Subscribe { topic, after } => {
                followers.add(cx, call, topic, Manner::Prompt(after))
            }
            Command::Resume { topic, after } => {
                followers.add(cx, call, topic, Manner::Paced(after))
            }
            Command::Listen { topic } => followers.add(cx, call, topic, Manner::Endless),
            Command::More { limit, max_bytes } => {
                followers.read_backlog(cx, call, (limit, max_bytes))
            }
            Command::Unsubscribe => followers.remove(call),
            _ => debug_assert!(false, "not a command for a stream"),
        }
    }

    pub fn handle_frame(&mut self, host: &mut dyn Host, link: LinkId, frame: Frame) {
        // What a spare sends must not overtake what this keeper has held back for a batch.
        if let Frame::Item { item: Item::Batch(batch), .. } = &frame
            && link != LOCAL
            && let (cx, feeds, ..) = &mut self.split(host)
            && feeds.hurry(cx, batch.topic)
        {
            while let Some(own) = self.out.pop_local() {
                self.handle_frame(host, LOCAL, own);
            }
        }
        let (cx, lookout) = &mut self.lookout(host);
        match frame {
            Frame::Watch(store) => return lookout.on_watch(cx, link, store),
            Frame::Silent(store) => return lookout.on_silent(cx, store),
            Frame::Item { item: Item::Started(ref start), .. } => {
                lookout.on_source(cx, link, start.topic)
            }
            _ => {}
        }
        let (cx, tips, feeds) = &mut self.tips(host);
        match frame {
            Frame::Overhear { topic, interest } => {
                let lately = feeds.lately(cx, topic, interest.lookback());
                return tips.on_overhear(cx, link, (topic, interest), lately);
            }
            Frame::Tip { topic, number, prints } => {
                return tips.on_tip(cx, link, (topic, number), prints);
            }
            Frame::Enough { topic, number } => return tips.on_enough(cx, link, (topic, number)),
            _ => {}
        }
        let (cx, feeds, channels, _) = &mut self.split(host);
        match frame {
            Frame::Subscribe {
                topic,
                stream,
                from: Upstream::Witness { view, eager },
                relayed,
                pleads,
            } => {
                if let Err(reason) =
                    feeds.open(cx, topic, Sink::new(link, stream, (relayed, pleads)), (view, eager))
                {
                    cx.out.send(link, Frame::Ended { topic, stream, reason });
                }
            }
            Frame::Subscribe { topic, stream, from, relayed, pleads } => {
                channels.on_subscribe(cx, topic, Sink::new(link, stream, (relayed, pleads)), from)
            }
            Frame::Unsubscribe { topic, stream } => {
                feeds.close(link, topic, stream);
                channels.on_unsubscribe(cx, link, topic, stream);
            }
            Frame::Item { stream, seq, item } => {
                if link == LOCAL
                    && seq == 0
                    && let Some(newest) = feeds.newest(item.topic())
                {
                    channels.note_newest(item.topic(), newest);
                }
                channels.on_item(cx, link, (stream, seq), item)
            }
            Frame::Ended { topic, stream, reason } => {
                let reason = cx.host.believed(link, reason);
                channels.on_ended(cx, link, (topic, stream), reason)
            }
            Frame::Crowded { topic, stream, to } => {
                channels.on_crowded(cx, link, (topic, stream), to)
            }
            Frame::Poll { topic, stream, prompt } => {
                feeds.on_poll(cx, link, (topic, stream), prompt)
            }
            Frame::Want { topic, stream, prints } => feeds.on_want(link, topic, stream, prints),
            Frame::Receipts(numbers) => cx.billing.on_receipts(cx.host, cx.out, link, numbers),
            _ => debug_assert!(false, "not a frame of a stream"),
        }
    }

    /// This keeper has synced a record.
    pub fn handle_stored(&mut self, now: Instant, record: &Record, arrived: Stamp) {
        let topic = record.topic();
        self.feeds.on_stored(now, topic, (record, arrived), || self.channels.is_crowded(topic));
        if Came::of(arrived) != Came::Backdated {
            self.tips.on_stored(now, topic, Print::of(record.key()));
        }
    }

    pub fn handle_answer(
        &mut self,
        host: &mut dyn Host,
        ticket: u64,
        answer: Result<Answer, StoreError>,
    ) {
        let (cx, feeds, ..) = &mut self.split(host);
        feeds.on_answer(cx, ticket, answer);
    }

    pub fn handle_page(
        &mut self,
        host: &mut dyn Host,
        call: Call,
        ticket: u64,
        page: client::Answer,
    ) {
        let (cx, _, _, followers) = &mut self.split(host);
        followers.on_page(cx, call, ticket, page);
    }

    /// The directory has changed, or what this keeper has caught up on.
    pub fn handle_regrouping(&mut self, host: &mut dyn Host) {
        let (cx, feeds, channels, _) = &mut self.split(host);
        feeds.review(cx);
        channels.review(cx);
        self.tips.review(host.now().instant);
    }

    /// A shortcut is up.
    pub fn handle_shortcut(&mut self, host: &mut dyn Host, link: LinkId) {
        let (cx, _, channels, _) = &mut self.split(host);
        cx.host.peer(link).into_iter().for_each(|store| channels.on_shortcut(cx, &store));
    }

    /// The neighbour seems dead. Under strain it is more likely slow, and moving its streams would
    /// add to that.
    pub fn handle_stall(&mut self, host: &mut dyn Host, link: LinkId) {
        if !host.is_strained() {
            self.handle_distrust(host, link);
            let (cx, lookout) = &mut self.lookout(host);
            cx.host.peer(link).into_iter().for_each(|peer| lookout.on_dead(cx, peer));
            cx.out.alarm(cx.now);
        }
    }

    pub fn handle_distrust(&mut self, host: &mut dyn Host, link: LinkId) {
        let (cx, _, channels, _) = &mut self.split(host);
        if cx.out.has_sources(link) {
            channels.leave(cx, |source| source == link);
        }
    }

    /// Returns the units that were reserved on the link.
    pub fn handle_link_down(&mut self, host: &mut dyn Host, link: LinkId, old: &Link) -> u64 {
        let (cx, feeds, channels, _) = &mut self.split(host);
        let was_fed = feeds.on_link_down(link) || cx.billing.has_streams(link);
        let may_wait = cx.billing.may_wait(link);
        if cx.billing.has_streams(link) {
            channels.drop_sinks_of(cx, link);
        }
        // A keeper can be its own read quorum, and must not look live when it is cut off.
        if cx.host.is_isolated() {
            channels.leave(cx, |source| source == LOCAL);
        }
        if cx.out.has_sources(link) {
            cx.out.alarm(cx.now);
        }
        self.handle_distrust(host, link);
        let (cx, lookout) = &mut self.lookout(host);
        lookout.on_link_down(link);
        // A busy machine reports no stall before a link ends.
        if was_fed && !cx.host.is_strained() {
            lookout.on_dead(cx, old.peer);
        }
        self.tips.on_link_down(host.now().instant, link);
        self.out.remove(link);
        let reserved = self.billing.remove(link);
        // It may not know that the link has ended, and wait on it for the next message.
        if let Some(contact) = old.contact().filter(|_| (may_wait || reserved > 0) && old.member) {
            self.out.push(Action::Call(contact));
        }
        reserved
    }

    pub fn next_wake(&self) -> Instant {
        self.channels.next_wake().min(self.feeds.next_wake()).min(self.followers.next_wake())
    }

    pub fn wake(&mut self, host: &mut dyn Host) {
        let (cx, feeds, channels, followers) = &mut self.split(host);
        feeds.wake(cx.now);
        followers.wake(cx);
        channels.wake(cx);
    }

    /// Twice a second.
    pub fn tick(&mut self, host: &mut dyn Host) {
        let (cx, feeds, channels, followers) = &mut self.split(host);
        feeds.tick(cx);
        channels.tick(cx);
        followers.tick(cx);
        cx.billing.tick(cx.host);
        cx.out.tick(cx.now);
        let (cx, lookout) = &mut self.lookout(host);
        lookout.tick(cx);
        let (cx, tips, ..) = &mut self.tips(host);
        tips.tick(cx);
    }

    /// The next thing to do. Call it until there is none, after each input.
    pub fn poll(&mut self, host: &mut dyn Host) -> Option<Action> {
        loop {
            if let Some(action) = self.out.pop() {
                // Only a link that feeds us gets beats and receipts, so it is still of use.
                if let Action::Send(link, Frame::Receipts(_)) = action
                    && let Some(store) = host.shortcut_peer(link)
                {
                    self.out.push(Action::Shortcut(store));
                }
                return Some(action);
            }
            if !self.step(host) && !self.out.send_prompt_receipts() {
                let frame = self.out.pop_local()?;
                self.handle_frame(host, LOCAL, frame);
            }
        }
    }

    /// Passes one thing from piece to piece. Returns whether there was any.
    fn step(&mut self, host: &mut dyn Host) -> bool {
        let Self { feeds, channels, followers, tips, billing, out, .. } = self;
        let cx = &mut Cx { now: host.now().instant, host, out, billing };
        if let Some(news) = channels.news().pop_front() {
            match news {
                News::Started(start) => {
                    tips.follow(cx, start.topic, channels.supply(cx, start.topic));
                    followers.on_start(cx, &start, None)
                }
                News::Passed(topic, reports, parcels) => {
                    followers.on_batch(cx, topic, reports, &parcels)
                }
                News::Failed(topic, reason) => followers.on_failure(cx, topic, reason),
            }
        } else if let Some(wish) = followers.next_wish() {
            match wish {
                Wish::Follow(topic, call) => match channels.follow(cx, topic) {
                    Ok(Some(start)) => {
                        tips.follow(cx, topic, channels.supply(cx, topic));
                        followers.on_start(cx, &start, Some(call))
                    }
                    Ok(None) => {}
                    Err(reason) => followers.end(cx, call, reason),
                },
                Wish::Unfollow(topic) => {
                    tips.follow(cx, topic, None);
                    channels.unfollow(cx, topic)
                }
                Wish::Doubt(topic) => channels.doubt(cx, topic),
            }
        } else if let Some((topic, prints)) = tips.next_news() {
            followers.on_tip(cx.now, topic, &prints);
        } else {
            return feeds.step(cx)
                || channels.step(cx)
                || tips.step(cx)
                || followers.step(cx, |topic| channels.keepers(topic));
        }
        true
    }

    fn lookout<'a>(&'a mut self, host: &'a mut dyn Host) -> (Cx<'a>, &'a mut Lookout) {
        let Self { lookout, billing, out, .. } = self;
        (Cx { now: host.now().instant, host, out, billing }, lookout)
    }

    fn tips<'a>(&'a mut self, host: &'a mut dyn Host) -> (Cx<'a>, &'a mut Tips, &'a Feeds) {
        let Self { tips, feeds, billing, out, .. } = self;
        (Cx { now: host.now().instant, host, out, billing }, tips, feeds)
    }

    fn split<'a>(
        &'a mut self,
        host: &'a mut dyn Host,
    ) -> (Cx<'a>, &'a mut Feeds, &'a mut Channels, &'a mut Followers) {
        let Self { feeds, channels, followers, billing, out, .. } = self;
        (Cx { now: host.now().instant, host, out, billing }, feeds, channels, followers)
    }
}
