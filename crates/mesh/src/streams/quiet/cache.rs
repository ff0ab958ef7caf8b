//! A feed beside a watcher is only a cache.
//!
//! If it breaks, only a topic with recent messages seeks another. Any other is quiet until its next bell.
//! So the work after a fault grows with messages, and one that a bell names waits for no feed.

use std::time::Duration;

use base::{Instant, Refusal, Set, TopicId};

use super::{Followed, MESSAGE_HEAT, Order, RETRY, State, Topics};
use crate::streams::channel::ACTIVE;
use crate::streams::host::Cx;

/// After a bell, a broken feed has so long to start again and bring what was missed. Then its followers read that.
const MENDING: Duration = Duration::from_millis(1000);
/// One that has failed is not opened again for so long.
const FEED_PAUSE: Duration = Duration::from_secs(5);
/// So many watchers for feeds are placed at once while packets wait for less than `CALM`, and else one in this time.
const MAX_BACKING: usize = 2;
const CALM: Duration = Duration::from_millis(30);
const CROWDED_PAUSE: Duration = Duration::from_secs(5);
/// Keepers repeat their bells ever more slowly, so after a longer cut only quiet topics know when they are live.
const LONG_CUT: Duration = Duration::from_secs(60);

/// What tells of a message that a topic's feed fails to bring.
#[derive(Clone, Copy, PartialEq)]
pub enum Backing {
    Bells,
    /// The same, once its watcher is placed. That rings for what has come meanwhile.
    Awaited,
    /// It cannot be watched, so its feed must be moved when it breaks.
    Tips,
}

/// The topics whose feeds wait for a watcher. No user waits for that, so it yields to any load.
#[derive(Default)]
pub struct Backers {
    pub waiting: Set<TopicId>,
    turn: usize,
    /// When the next may be placed: in calm, and otherwise.
    after_failure: Instant,
    in_a_crowd: Instant,
}

impl Backers {
    /// So many watchers are being `placed`.
    pub fn next(&mut self, cx: &Cx, placed: usize) -> Option<TopicId> {
        if self.waiting.is_empty() || placed >= MAX_BACKING || cx.now < self.after_failure {
            return None;
        }
        let is_calm = cx.budgets.backlog.max(cx.host.lateness()) < CALM && !cx.is_strained();
        let is_calm = is_calm && !cx.budgets.urgent.is_wary();
        (is_calm || cx.now >= self.in_a_crowd).then(|| self.take_one())?
    }

    /// In turns, so that one which keeps failing holds up no other.
    fn take_one(&mut self) -> Option<TopicId> {
        self.turn += 1;
        self.waiting.swap_remove_index(self.turn % self.waiting.len())
    }

    pub fn on_placing(&mut self, cx: &Cx) {
        self.in_a_crowd = cx.now + CROWDED_PAUSE;
    }

    pub fn put_off(&mut self, cx: &mut Cx, topic: TopicId) {
        self.waiting.insert(topic);
        self.pause(cx);
    }

    /// A watcher has failed, or been slow.
    pub fn pause(&mut self, cx: &mut Cx) {
        self.after_failure = cx.now + CROWDED_PAUSE.mul_f32(0.5 + cx.host.rng().f32());
    }
}

/// What follows when a feed is dropped.
#[derive(Clone, Copy, PartialEq)]
enum Sequel {
    Listen,
    Read,
    /// Its channel goes on looking for a source.
    ReadAndSeek,
}

impl Followed {
    /// Whether it has a feed that it can do without.
    fn has_cache(&self) -> bool {
        matches!(self.state, State::Fed { .. }) && self.backing == Backing::Bells
    }
}

impl Topics {
    pub fn needs_tips(&self, topic: TopicId) -> bool {
        self.all.get(&topic).is_some_and(|it| it.backing == Backing::Tips && it.has_feed())
    }

    /// It cannot be watched for now, so it has a feed with tips.
    pub(super) fn feed_unwatched(&mut self, cx: &Cx, topic: TopicId) {
        self.feed(cx, topic);
        self.back(topic, Backing::Tips);
    }

    pub(super) fn back(&mut self, topic: TopicId, backing: Backing) {
        let old = std::mem::replace(&mut self.all[&topic].backing, backing);
        if (old == Backing::Tips) != (backing == Backing::Tips) {
            self.orders.push_back(Order::Overhear(topic));
        }
    }

    /// Has bells stand behind a topic's feed, and places a watcher if that takes one.
    pub(super) fn back_with_bells(&mut self, cx: &Cx, topic: TopicId) {
        match self.watchers.backing(cx.now, topic) {
            Some(_) => {
                self.back(topic, Backing::Bells);
                self.renew_beside_feed(topic);
            }
            None => self.queue.push_back(topic),
        }
    }

    pub(super) fn renew_beside_feed(&mut self, topic: TopicId) {
        self.renewals.extend(self.watchers.end(topic).map(|at| (at, topic)));
    }

    /// Its channel has lost its source. Unless that `is_known` to the keepers, only a read has them ring.
    /// `last_message`: when one was last given.
    pub fn on_break(
        &mut self,
        cx: &mut Cx,
        (topic, is_known): (TopicId, bool),
        last_message: Option<Instant>,
    ) {
        match self.all.get(&topic).is_some_and(Followed::has_cache) {
            true if is_active(cx, last_message) => {
                self.all[&topic].is_broken = true;
                self.orders.push_back(Order::Hurry(topic));
            }
            true => self.drop_feed(cx, topic, if is_known { Sequel::Listen } else { Sequel::Read }),
            false => {}
        }
    }

    /// A bell names a message that its followers lack. Returns whether a feed may be about to bring it.
    pub fn on_missing(&mut self, cx: &Cx, topic: TopicId) -> bool {
        let Some(followed) = self.all.get_mut(&topic) else { return false };
        match followed.state {
            State::Fed { .. } if followed.is_broken => {
                self.mending.entry(topic).or_insert(cx.now + MENDING + 8 * cx.budgets.backlog);
                self.orders.push_back(Order::Hurry(topic));
            }
            // It would be opened after the read in any case.
            State::Quiet { renewal, is_waking: false }
                if followed.is_broken
                    && cx.now >= followed.next_feed
                    && cx.now < followed.warm_until =>
            {
                self.enter(topic, State::Quiet { renewal, is_waking: true });
                self.orders.push_back(Order::OpenFeed(topic));
            }
            State::Quiet { is_waking: true, .. } if followed.is_broken => {}
            State::Fed { .. } => {}
            _ => return false,
        }
        true
    }

    /// Its channel finds no source. Returns whether that holds its followers up.
    pub fn on_failure(
        &mut self,
        cx: &mut Cx,
        (topic, reason): (TopicId, Refusal),
        last_message: Option<Instant>,
    ) -> bool {
        let Some(followed) = self.all.get_mut(&topic) else { return true };
        // A debtor hears of its hard limit only when it asks, and its reads would be refused as well.
        let is_debtor = reason.is_for_debt();
        followed.next_feed = if is_debtor { cx.now } else { cx.now + FEED_PAUSE };
        match followed.state {
            State::Quiet { renewal, .. } => {
                self.enter(topic, State::Quiet { renewal, is_waking: false });
                self.orders.push_back(Order::CloseFeed(topic));
            }
            _ if !followed.has_cache() || is_debtor => return true,
            _ if is_active(cx, last_message) => {
                followed.is_broken = true;
                return true;
            }
            _ => self.drop_feed(cx, topic, Sequel::Read),
        }
        false
    }

    /// Its followers depend on bells again.
    fn drop_feed(&mut self, cx: &mut Cx, topic: TopicId, sequel: Sequel) {
        let is_waking = sequel == Sequel::ReadAndSeek;
        // Keepers that restart would go by a watcher that says that it has a feed.
        let soon = cx.now + self.policy.linger.max(RETRY).mul_f32(1.0 + cx.host.rng().f32());
        let own = self.watchers.backing(cx.now, topic).map_or(cx.now, |at| at.min(soon));
        let renewal = self.watchers.renewal(cx.now, topic).unwrap_or(own);
        let followed = &mut self.all[&topic];
        (followed.heat, followed.warm_until) = (MESSAGE_HEAT as u8, cx.now + self.policy.linger);
        followed.is_broken = !is_waking;
        self.enter(topic, State::Quiet { renewal, is_waking });
        self.orders.extend((!is_waking).then_some(Order::CloseFeed(topic)));
        self.orders.push_back(match sequel {
            Sequel::Listen => Order::Listen(topic),
            Sequel::Read | Sequel::ReadAndSeek => Order::Read { topic, is_new: false },
        });
        self.vigil.review();
    }

    /// Call twice a second.
    pub(super) fn tend_feeds(&mut self, cx: &mut Cx) {
        let unmended: Vec<_> = self.mending.extract_if(.., |_, until| *until <= cx.now).collect();
        for (topic, _) in unmended {
            if self.all.get(&topic).is_some_and(Followed::has_cache) {
                self.drop_feed(cx, topic, Sequel::ReadAndSeek);
            }
        }
        let was_cut_off = self.cut_off;
        self.cut_off = cx.host.is_cut_off().then(|| was_cut_off.unwrap_or(cx.now));
        let is_long = self.cut_off.is_some_and(|since| cx.now - since > LONG_CUT);
        if self.cut_off == was_cut_off && !is_long {
            return;
        }
        for topic in self.fed.iter().map(|it| it.1).collect::<Vec<_>>() {
            match self.cut_off {
                Some(_) if is_long && self.all[&topic].has_cache() => {
                    self.drop_feed(cx, topic, Sequel::Read)
                }
                Some(since) => self.deafen(topic, Refusal::Unreachable, since),
                None => {
                    let since = was_cut_off.filter(|_| self.needs_tips(topic));
                    self.orders.extend(since.map(|since| Order::Return(topic, cx.now - since)));
                    self.hear_again(topic)
                }
            }
        }
    }
}

fn is_active(cx: &Cx, last_message: Option<Instant>) -> bool {
    last_message.is_some_and(|at| cx.now - at < ACTIVE)
}
