//! Which of the topics that this node's users follow have a feed, and which are *quiet*.
//!
//! A quiet topic has only a watcher at its keepers, and its followers' cursors. It costs nothing until a
//! bell rings, whatever fails, and then one read. A feed is opened for a topic that is rung again soon, or
//! that cannot be watched, and is closed once its messages have stopped.

mod orphans;
mod vigil;
mod watchers;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use base::{Instant, Map, NodeId, Now, Refusal, TopicId};

use self::orphans::Orphans;
use self::vigil::Vigil;
use self::watchers::Watchers;
use super::host::{Action, Cx};
use crate::api::RETENTION;
use crate::bells;
use crate::machine::{FeedPolicy, LinkId};
use crate::timers::Timers;
use crate::wire::bell::Heed;

/// Watchers that are placed at one time: if users wait for them, and otherwise.
const MAX_PLACING: usize = 256;
const MAX_UPKEEP: usize = 16;
/// After so long, a new follower reads without its watcher, so as to be answered in time.
const PATIENCE: Duration = Duration::from_secs(2);
/// A watcher that may yet be taken is tried so often, after pauses that double from this.
const TRIES: u8 = 5;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// A topic that could not be watched keeps its feed for at least this long.
const RETRY: Duration = Duration::from_secs(10);
/// A topic's heat rises by one for a read in vain, as after a false bell, and by this for a message.
const MESSAGE_HEAT: usize = 4;
const FEED_HEAT: usize = 2 * MESSAGE_HEAT;
/// Keepers repeat a bell within seconds for so long, and later after this share of the time that it has waited.
const QUICK_REPEATS: Duration = Duration::from_secs(100);
const REPEAT_SHARE: u32 = 16;
/// A topic that has been out of earshot for longer is watched and read anew.
const LONG_DEAFNESS: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub struct Topics {
    policy: FeedPolicy,
    all: Map<TopicId, Followed>,
    /// Those with a feed, by when to see whether it is still of use.
    fed: BTreeSet<(Instant, TopicId)>,
    /// Those that depend on a watcher, by when that must be renewed.
    watched: BTreeSet<(Instant, TopicId)>,
    watchers: Watchers,
    /// After how long that is, as far as the retention is known.
    term: Duration,
    /// Those that wait to place one.
    queue: VecDeque<TopicId>,
    pauses: Timers<TopicId>,
    /// Those that are doing so, and until when their followers wait for that.
    placing: Map<TopicId, Instant>,
    vigil: Vigil,
    orphans: Orphans,
    /// Since when this node has been. Its feeds' links are then not tried, so none of them counts as live.
    cut_off: Option<Instant>,
    pub orders: VecDeque<Order>,
}

struct Followed {
    state: State,
    /// A message that comes before then adds to its `heat`.
    warm_until: Instant,
    heat: u8,
    /// Of its watcher, in a row.
    failures: u8,
    deafness: Option<Box<Deafness>>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It depends on its channel, and needs no bell.
    Fed { review: Instant },
    /// It waits for a watcher, and its followers then read.
    Watching { has_feed: bool },
    /// If it `is_waking`, a channel is being opened, which is dropped if that fails.
    Quiet { renewal: Instant, is_waking: bool },
}

/// A time in which bells may not have come through.
struct Deafness {
    cause: Refusal,
    since: Instant,
    /// When that was over.
    ended: Option<Instant>,
}

/// What a topic's channel and followers are to do.
pub enum Order {
    OpenFeed(TopicId),
    CloseFeed(TopicId),
    /// They depend on bells from now on, and read what came before. Unless the watcher `is_new`, only
    /// a forward read makes sure that it rings.
    Read {
        topic: TopicId,
        is_new: bool,
    },
    /// This node has been cut off for so long, and is no longer.
    Return(Duration),
    /// They are held up for this reason, or no longer.
    Deafen(TopicId, Option<Refusal>),
}

/// How a further follower of a topic begins.
pub enum Entrance {
    Feed,
    Read,
    /// By the next [`Order`].
    Wait,
}

/// What a quiet follower has found in one page.
pub struct Wake {
    /// Those that are new, and recent.
    pub messages: usize,
    pub was_rung: bool,
    /// A routine check has found one, of which a bell should have told.
    pub is_surprised: bool,
    /// Reading alone may not catch up with the topic.
    pub is_behind: bool,
}

impl Topics {
    pub fn new(now: Now, policy: FeedPolicy, saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let term = bells::renewal(RETENTION);
        Self { policy, watchers: Watchers::load(now, term, saved), term, ..Self::default() }
    }

    pub fn linger(&self) -> Duration {
        self.policy.linger
    }

    pub fn follow(&mut self, cx: &Cx, topic: TopicId) -> Entrance {
        if !self.all.contains_key(&topic) {
            let (state, warm_until) = (State::Watching { has_feed: false }, cx.now);
            let (heat, failures, deafness) = Default::default();
            self.all.insert(topic, Followed { state, warm_until, heat, failures, deafness });
            match self.watchers.renewal(cx.now, topic) {
                _ if self.has_spare_feeds() || !cx.host.can_ring(topic) => {
                    self.enter(topic, State::Fed { review: cx.now })
                }
                Some(renewal) => self.enter(topic, State::Quiet { renewal, is_waking: false }),
                None => self.queue.push_back(topic),
            }
        }
        let Followed { state, deafness, .. } = &self.all[&topic];
        self.orders.extend(deafness.as_ref().map(|it| Order::Deafen(topic, Some(it.cause))));
        match state {
            State::Fed { .. } | State::Watching { has_feed: true } => Entrance::Feed,
            State::Quiet { .. } => Entrance::Read,
            State::Watching { .. } if self.placing.get(&topic) == Some(&Instant::MAX) => {
                Entrance::Read
            }
            State::Watching { .. } => Entrance::Wait,
        }
    }

    /// Its watcher stays until it next rings.
    pub fn unfollow(&mut self, topic: TopicId) {
        self.enter(topic, State::Watching { has_feed: false });
        self.all.swap_remove(&topic);
    }

    /// The topics without a feed that `keeper` keeps.
    pub fn kept_by(&self, cx: &Cx, keeper: &NodeId) -> Vec<TopicId> {
        let is_kept = |topic: &TopicId| cx.host.group(*topic).keepers.contains(keeper);
        self.all.keys().copied().filter(|it| self.heed(*it) == Heed::Armed && is_kept(it)).collect()
    }

    pub fn heed(&self, topic: TopicId) -> Heed {
        match self.all.get(&topic).map(|it| it.state) {
            None | Some(State::Fed { .. }) => Heed::Stop,
            Some(State::Watching { .. } | State::Quiet { .. }) => Heed::Armed,
        }
    }

    pub fn on_wake(&mut self, cx: &Cx, topic: TopicId, wake: Wake) {
        let has_spare_feeds = self.has_spare_feeds();
        let Some(followed) = self.all.get_mut(&topic) else { return };
        let added = (MESSAGE_HEAT * wake.messages).max(wake.was_rung.into());
        let heat = added + usize::from(followed.heat) * usize::from(cx.now < followed.warm_until);
        if added > 0 {
            followed.heat = heat.min(FEED_HEAT) as u8;
            followed.warm_until = cx.now + self.policy.linger;
        }
        let wants_feed = wake.is_behind || added > 0 && (heat >= FEED_HEAT || has_spare_feeds);
        match followed.state {
            State::Quiet { renewal, is_waking: false } if wants_feed => {
                followed.heat = 0;
                self.enter(topic, State::Quiet { renewal, is_waking: true });
                self.orders.push_back(Order::OpenFeed(topic));
            }
            State::Watching { has_feed: false } if wake.is_behind => self.feed(cx, topic),
            // Its watcher may have been lost.
            State::Quiet { is_waking: false, .. } if wake.is_surprised => self.watch(topic),
            _ => {}
        }
    }

    /// Bells will not do for it, so it has a feed for a while.
    pub fn feed(&mut self, cx: &Cx, topic: TopicId) {
        let Some(followed) = self.all.get(&topic) else { return };
        if !matches!(followed.state, State::Fed { .. } | State::Watching { has_feed: true }) {
            self.orders.push_back(Order::OpenFeed(topic));
        }
        self.enter(topic, State::Fed { review: cx.now + self.policy.linger.max(RETRY) });
    }

    /// Its channel is live. Its last message came so long ago, if it has had any.
    pub fn on_start(&mut self, cx: &Cx, topic: TopicId, silence: Option<Duration>) {
        let Some(followed) = self.all.get_mut(&topic) else { return };
        let left = silence.map(|it| self.policy.linger.saturating_sub(it)).unwrap_or_default();
        followed.warm_until = followed.warm_until.max(cx.now + left);
        if let Followed { state: State::Quiet { .. }, warm_until: review, .. } = *followed {
            self.enter(topic, State::Fed { review });
        }
    }

    /// Its channel has no source. Returns whether that holds its followers up.
    pub fn on_failure(&mut self, topic: TopicId) -> bool {
        let Some(Followed { state: State::Quiet { renewal, .. }, .. }) = self.all.get(&topic)
        else {
            return true;
        };
        self.enter(topic, State::Quiet { renewal: *renewal, is_waking: false });
        self.orders.push_back(Order::CloseFeed(topic));
        false
    }

    /// `last_message`: when one was last given.
    pub fn on_watched(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        outcome: Result<(), Refusal>,
        last_message: Option<Instant>,
    ) {
        self.placing.swap_remove(&topic);
        let renewal = outcome.map(|()| self.watchers.add(cx, topic, self.term));
        let Some(followed) = self.all.get_mut(&topic) else { return };
        let State::Watching { has_feed } = followed.state else { return };
        let failures = std::mem::take(&mut followed.failures) + 1;
        match renewal {
            _ if !cx.host.can_ring(topic) => self.feed(cx, topic),
            // A feed would fail too, and at a higher cost.
            Err(reason) if is_passing(reason) && !has_feed && failures < TRIES => {
                followed.failures = failures;
                let pause = (FIRST_PAUSE * (1 << failures)).mul_f32(cx.host.rng().f32() + 0.5) / 2;
                self.pauses.set(cx.now + pause, topic);
                self.deafen(topic, reason, cx.now);
            }
            Err(_) => self.feed(cx, topic),
            Ok(_) if has_feed && self.keeps_warm(cx.now, topic, last_message) => {}
            Ok(renewal) => self.quieten(topic, renewal, (has_feed, true)),
        }
    }

    fn quieten(&mut self, topic: TopicId, renewal: Instant, (has_feed, is_new): (bool, bool)) {
        self.enter(topic, State::Quiet { renewal, is_waking: false });
        self.orders.extend(has_feed.then_some(Order::CloseFeed(topic)));
        self.orders.push_back(Order::Read { topic, is_new });
        self.hear_again(topic);
    }

    /// The keepers hold messages for so long, and no watcher for longer.
    pub fn set_retention(&mut self, now: Instant, retention: Duration) {
        let term = bells::renewal(retention);
        if term < self.term / 2 {
            self.renew_all(now);
        }
        if term < self.term / 2 || term > self.term {
            self.term = term;
        }
    }

    fn renew_all(&mut self, now: Instant) {
        self.watchers.lapse(now);
        self.watched_topics().into_iter().for_each(|topic| self.watch(topic));
    }

    fn watched_topics(&self) -> Vec<TopicId> {
        self.watched.iter().map(|it| it.1).collect()
    }

    /// Topics may have other keepers now.
    pub fn review(&mut self, cx: &Cx) {
        let unrung = self.watched.iter().map(|it| it.1).filter(|it| !cx.host.can_ring(*it));
        unrung.collect::<Vec<_>>().into_iter().for_each(|topic| self.feed(cx, topic));
        self.vigil.review();
    }

    pub fn on_link_down(&mut self, cx: &mut Cx, link: LinkId) {
        self.vigil.on_link_down(cx, link);
    }

    pub fn on_orphaned(&mut self, cx: &mut Cx, link: LinkId, positions: &[u64]) {
        let doubted = self.orphans.on_word(cx, link, positions);
        let topics = self.watched.iter().take_while(|_| !doubted.is_empty()).map(|it| it.1);
        let topics = topics.filter(|it| doubted.contains(&cx.host.group(*it).span.first));
        self.orders.extend(topics.map(|topic| Order::Read { topic, is_new: false }));
    }

    fn notice_cut(&mut self, cx: &Cx) {
        let before = self.cut_off;
        self.cut_off = cx.host.is_cut_off().then(|| before.unwrap_or(cx.now));
        if self.cut_off == before {
            return;
        }
        self.orders.extend(before.map(|since| Order::Return(cx.now - since)));
        for topic in self.fed.iter().map(|it| it.1).collect::<Vec<_>>() {
            self.hear_feed(topic);
        }
    }

    /// Its channel speaks for it, unless this node is cut off.
    fn hear_feed(&mut self, topic: TopicId) {
        match self.cut_off {
            Some(since) => self.deafen(topic, Refusal::Unreachable, since),
            None => self.hear_again(topic),
        }
    }

    /// This node has stood still for so long.
    pub fn on_absence(&mut self, cx: &Cx, absence: Duration) {
        for topic in self.watched_topics().into_iter().filter(|_| absence >= QUICK_REPEATS) {
            self.deafen(topic, Refusal::Unreachable, cx.now - absence);
        }
        // Its own clock may have stood still as well.
        if absence >= LONG_DEAFNESS.min(self.term / 4) {
            self.renew_all(cx.now);
        }
        self.vigil.review();
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        for (&topic, until) in self.placing.iter_mut().filter(|it| *it.1 <= cx.now) {
            *until = Instant::MAX;
            let state = self.all.get(&topic).map(|it| it.state);
            let is_awaited = state == Some(State::Watching { has_feed: false });
            self.orders.extend(is_awaited.then_some(Order::Read { topic, is_new: true }));
        }
        self.queue.extend(std::iter::from_fn(|| self.pauses.pop_due(cx.now)).map(|it| it.1));
        self.watchers.tick(cx, |topic| self.all.contains_key(topic));
        self.queue.shrink_to(2 * self.queue.len());
        self.notice_cut(cx);
        self.orphans.tick(cx);
        if self.watched.is_empty() {
            return;
        }
        let Some(earshot) = self.vigil.tick(cx) else { return };
        for topic in self.watched_topics() {
            match earshot.hindrance(cx.host, topic) {
                Some(cause) => self.deafen(topic, cause, cx.now),
                None => self.recover(cx.now, topic),
            }
        }
    }

    /// Places the next watcher, if there is room. Returns whether anything has changed.
    pub fn step(&mut self, cx: &mut Cx, last_message: impl Fn(TopicId) -> Option<Instant>) -> bool {
        if let Some(topic) = self.queue.pop_front_if(|_| self.placing.len() < MAX_PLACING) {
            let state = self.all.get(&topic).map(|it| it.state);
            if matches!(state, Some(State::Watching { .. })) && !self.placing.contains_key(&topic) {
                self.placing.insert(topic, cx.now + PATIENCE);
                cx.out.push(Action::Watch(topic));
            }
        } else if let Some(&(renewal, topic)) = self.watched.first()
            && renewal <= cx.now
            && self.placing.len() < MAX_UPKEEP
        {
            self.watch(topic);
        } else if let Some(&(review, topic)) = self.fed.first()
            && review <= cx.now
            && !self.has_spare_feeds()
            && self.placing.len() < MAX_UPKEEP
            && !cx.is_strained()
        {
            if !cx.host.can_ring(topic) {
                self.feed(cx, topic);
            } else if !self.keeps_warm(cx.now, topic, last_message(topic)) {
                match self.watchers.renewal(cx.now, topic) {
                    Some(renewal) => self.quieten(topic, renewal, (true, false)),
                    None => self.watch(topic),
                }
            }
        } else {
            return false;
        }
        true
    }

    /// A node that has had many topics will soon have them again.
    fn has_spare_feeds(&self) -> bool {
        self.all.len().max(self.watchers.len()) <= self.policy.spare
    }

    /// Lets a topic keep its feed if it has lately had a message. Returns whether it has.
    fn keeps_warm(&mut self, now: Instant, topic: TopicId, last_message: Option<Instant>) -> bool {
        let by_message = last_message.map(|at| at + self.policy.linger).unwrap_or_default();
        let review = self.all[&topic].warm_until.max(by_message);
        if review > now {
            self.enter(topic, State::Fed { review });
        }
        review > now
    }

    fn watch(&mut self, topic: TopicId) {
        let state = self.all[&topic].state;
        let is_waking = matches!(state, State::Quiet { is_waking: true, .. });
        self.orders.extend(is_waking.then_some(Order::CloseFeed(topic)));
        self.enter(topic, State::Watching { has_feed: matches!(state, State::Fed { .. }) });
        self.queue.push_back(topic);
    }

    fn enter(&mut self, topic: TopicId, state: State) {
        let Some(followed) = self.all.get_mut(&topic) else { return };
        match std::mem::replace(&mut followed.state, state) {
            State::Fed { review } => _ = self.fed.remove(&(review, topic)),
            State::Quiet { renewal, .. } => _ = self.watched.remove(&(renewal, topic)),
            State::Watching { .. } => {}
        }
        match state {
            State::Fed { review } => {
                self.fed.insert((review, topic));
                self.hear_feed(topic);
            }
            State::Quiet { renewal, .. } => _ = self.watched.insert((renewal, topic)),
            State::Watching { .. } => {}
        }
    }

    fn deafen(&mut self, topic: TopicId, cause: Refusal, since: Instant) {
        let deafness = &mut self.all.get_mut(&topic).expect("it is followed").deafness;
        let old = deafness.take();
        let since = old.as_ref().map_or(since, |old| old.since.min(since));
        *deafness = Some(Box::new(Deafness { cause, since, ended: None }));
        if old.is_none_or(|old| old.cause != cause) {
            self.orders.push_back(Order::Deafen(topic, Some(cause)));
        }
    }

    /// Bells can come through. It is live once any that it has missed must have been repeated.
    fn recover(&mut self, now: Instant, topic: TopicId) {
        let followed = self.all.get_mut(&topic).expect("it is watched");
        let Some(Deafness { since, ended, .. }) = followed.deafness.as_deref_mut() else { return };
        let ended = *ended.get_or_insert(now);
        match ended - *since {
            lasted if lasted >= LONG_DEAFNESS => self.watch(topic),
            lasted if lasted >= QUICK_REPEATS && now - ended < (now - *since) / REPEAT_SHARE => {
                self.vigil.review()
            }
            _ => self.hear_again(topic),
        }
    }

    fn hear_again(&mut self, topic: TopicId) {
        if self.all.get_mut(&topic).is_some_and(|it| it.deafness.take().is_some()) {
            self.orders.push_back(Order::Deafen(topic, None));
        }
    }
}

/// Whether the network is out of reach or short of time, and has nothing against a watcher.
fn is_passing(reason: Refusal) -> bool {
    use Refusal::*;
    matches!(reason, Backlogged | RelayBusy | Overloaded | Unsettled | CatchingUp | StaleView)
        || matches!(reason, Isolated | Unreachable | Relinking)
}
