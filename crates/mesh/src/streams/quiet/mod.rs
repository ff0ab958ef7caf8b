//! Which of the topics that this node's users follow have a feed, and which are *quiet*.
//!
//! A quiet topic has only a watcher at its keepers, and its followers' cursors. It costs nothing until a
//! bell rings, whatever fails, and then one read. A feed is opened for a topic that is rung again soon, or
//! that cannot be watched, and is closed once its messages have stopped.

mod cache;
mod orphans;
mod vigil;
mod watchers;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use base::{Instant, Map, NodeId, Now, Refusal, TopicId};

use self::cache::{Backers, Backing};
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
    backers: Backers,
    /// Those that have had a feed beside a watcher, by when that must be renewed.
    renewals: BTreeSet<(Instant, TopicId)>,
    placing: Map<TopicId, Placing>,
    /// Those whose feed has broken, and until when it may start again.
    mending: Map<TopicId, Instant>,
    vigil: Vigil,
    orphans: Orphans,
    /// Since when this node has been. Its feeds' links are then not tried, so none of them counts as live.
    cut_off: Option<Instant>,
    pub orders: VecDeque<Order>,
}

struct Placing {
    has_feed: bool,
    /// Until when its followers wait for it, if they still do.
    patience: Option<Instant>,
}

struct Followed {
    state: State,
    backing: Backing,
    /// Its last watcher was, so the next has its time.
    is_refused: bool,
    /// Its feed has failed, and none has started since.
    is_broken: bool,
    next_feed: Instant,
    /// A message that comes before then adds to its `heat`.
    warm_until: Instant,
    heat: u8,
    /// Of its watcher, in a row.
    failures: u8,
    deafness: Option<Box<Deafness>>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Its messages come through its channel.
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
    Hurry(TopicId),
    /// Whether it [needs tips](Topics::needs_tips) has changed.
    Overhear(TopicId),
    /// They depend on bells from now on, and read what came before. Unless the watcher `is_new`, only
    /// a forward read makes sure that it rings.
    Read {
        topic: TopicId,
        is_new: bool,
    },
    /// The same, where the keepers will ring for whatever the feed has not brought.
    Listen(TopicId),
    /// This node has been cut off for so long, and no bell will tell what the feed has missed.
    Return(TopicId, Duration),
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

impl Followed {
    fn has_feed(&self) -> bool {
        matches!(self.state, State::Fed { .. } | State::Watching { has_feed: true })
    }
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
            let (heat, failures, deafness, is_refused, is_broken, next_feed) = Default::default();
            let backing = if self.can_ring(cx, topic) { Backing::Awaited } else { Backing::Tips };
            let followed = Followed {
                state,
                backing,
                is_refused,
                is_broken,
                next_feed,
                warm_until,
                heat,
                failures,
                deafness,
            };
            self.all.insert(topic, followed);
            match self.watchers.renewal(cx.now, topic) {
                _ if self.has_spare_feeds() || backing == Backing::Tips => {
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
            State::Watching { .. }
                if self.placing.get(&topic).is_some_and(|it| it.patience.is_none()) =>
            {
                Entrance::Read
            }
            State::Watching { .. } => Entrance::Wait,
        }
    }

    /// Its watcher stays until it next rings.
    pub fn unfollow(&mut self, topic: TopicId) {
        self.enter(topic, State::Watching { has_feed: false });
        self.all.swap_remove(&topic);
        self.watchers.end(topic).inspect(|&at| _ = self.renewals.remove(&(at, topic)));
    }

    /// The watched topics that `keeper` keeps.
    pub fn kept_by(&self, cx: &Cx, keeper: &NodeId) -> Vec<TopicId> {
        let is_kept = |topic: &TopicId| cx.host.group(*topic).keepers.contains(keeper);
        self.all.keys().copied().filter(|it| self.heed(*it) != Heed::Stop && is_kept(it)).collect()
    }

    /// Returns the answer.
    pub fn on_bell(&mut self, topic: TopicId) -> Heed {
        let heed = self.heed(topic);
        if heed == Heed::Stop {
            self.watchers.set_stopped(topic, true);
        }
        heed
    }

    fn heed(&self, topic: TopicId) -> Heed {
        match self.all.get(&topic).map(|it| (it.state, it.backing)) {
            Some((State::Fed { .. }, Backing::Tips)) if !self.placing.contains_key(&topic) => {
                Heed::Stop
            }
            Some((State::Fed { .. }, _)) => Heed::Fed,
            Some((State::Watching { .. } | State::Quiet { .. }, _)) => Heed::Armed,
            None => Heed::Stop,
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
            State::Quiet { renewal, is_waking: false }
                if wants_feed && cx.now >= followed.next_feed =>
            {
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
        if !followed.has_feed() {
            self.orders.push_back(Order::OpenFeed(topic));
            self.back(
                topic,
                if self.can_ring(cx, topic) { Backing::Awaited } else { Backing::Tips },
            );
        }
        self.enter(topic, State::Fed { review: cx.now + self.policy.linger.max(RETRY) });
    }

    fn can_ring(&self, cx: &Cx, topic: TopicId) -> bool {
        self.policy.watches && cx.host.can_ring(topic)
    }

    /// Its channel is live. Its last message came so long ago, if it has had any.
    pub fn on_start(&mut self, cx: &Cx, topic: TopicId, silence: Option<Duration>) {
        let Some(followed) = self.all.get_mut(&topic) else { return };
        let left = silence.map(|it| self.policy.linger.saturating_sub(it)).unwrap_or_default();
        (followed.warm_until, followed.is_broken) = (followed.warm_until.max(cx.now + left), false);
        let Followed { state, backing, warm_until: review, .. } = *followed;
        self.mending.swap_remove(&topic);
        if let State::Quiet { .. } = state {
            self.enter(topic, State::Fed { review });
            // Its followers have read forwards.
            self.watchers.set_stopped(topic, false);
            self.back(topic, Backing::Bells);
            self.renew_beside_feed(topic);
        } else if backing == Backing::Awaited {
            self.back_with_bells(cx, topic);
        }
    }

    /// `last_message`: when one was last given.
    pub fn on_watched(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        outcome: Result<(), Refusal>,
        last_message: Option<Instant>,
    ) {
        let says_fed = self.placing.swap_remove(&topic).is_some_and(|it| it.has_feed);
        let renewal = outcome.map(|()| self.watchers.add(cx, (topic, says_fed), self.term));
        let can_ring = self.can_ring(cx, topic);
        let Some(followed) = self.all.get_mut(&topic) else { return };
        followed.is_refused = outcome.is_err() && can_ring;
        let (state, has_feed) = (followed.state, followed.has_feed());
        let (is_fed, failures) =
            (matches!(state, State::Fed { .. }), std::mem::take(&mut followed.failures) + 1);
        match renewal {
            _ if !can_ring => self.feed_unwatched(cx, topic),
            // It was placed for a feed that has gone since.
            Ok(_) if says_fed && matches!(state, State::Watching { .. }) => {
                self.queue.push_back(topic)
            }
            _ if matches!(state, State::Quiet { .. }) => {}
            // A feed or tips would fail too, and at a higher cost.
            Err(reason) if is_passing(reason) && is_fed => self.backers.put_off(cx, topic),
            Err(reason) if is_passing(reason) && !has_feed && failures < TRIES => {
                followed.failures = failures;
                let pause = (FIRST_PAUSE * (1 << failures)).mul_f32(cx.host.rng().f32() + 0.5) / 2;
                self.pauses.set(cx.now + pause, topic);
                self.deafen(topic, reason, cx.now);
            }
            Err(_) => {
                self.feed_unwatched(cx, topic);
                self.pauses.set(cx.now + self.policy.linger.max(RETRY), topic);
            }
            Ok(_) if is_fed || has_feed && self.keeps_warm(cx.now, topic, last_message) => {
                self.back_with_bells(cx, topic)
            }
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
        self.queue.extend(self.fed.iter().map(|it| it.1));
        self.watched_topics().into_iter().for_each(|topic| self.watch(topic));
    }

    fn watched_topics(&self) -> Vec<TopicId> {
        self.watched.iter().map(|it| it.1).collect()
    }

    /// Topics may have other keepers now.
    pub fn review(&mut self, cx: &Cx) {
        for topic in self.watched.iter().chain(&self.fed).map(|it| it.1).collect::<Vec<_>>() {
            match (self.needs_tips(topic), self.can_ring(cx, topic)) {
                (false, false) => self.feed_unwatched(cx, topic),
                (true, true) if !self.all[&topic].is_refused => self.queue.push_back(topic),
                _ => {}
            }
        }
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
        for (&topic, placing) in &mut self.placing {
            let Some(_) = placing.patience.take_if(|until| *until <= cx.now) else { continue };
            self.backers.pause(cx);
            let state = self.all.get(&topic).map(|it| it.state);
            let is_awaited = state == Some(State::Watching { has_feed: false });
            self.orders.extend(is_awaited.then_some(Order::Read { topic, is_new: true }));
        }
        self.queue.extend(std::iter::from_fn(|| self.pauses.pop_due(cx.now)).map(|it| it.1));
        while let Some(&(_, topic)) = self.renewals.first().filter(|it| it.0 <= cx.now) {
            self.renewals.pop_first();
            self.queue.push_back(topic);
        }
        self.watchers.tick(cx, |topic| self.all.contains_key(topic));
        self.queue.shrink_to(2 * self.queue.len());
        self.tend_feeds(cx);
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
            match self.all.get(&topic).map(|it| it.state) {
                Some(State::Watching { .. }) => self.place(cx, topic, false),
                Some(State::Fed { .. }) => _ = self.backers.waiting.insert(topic),
                _ => {}
            }
        } else if let Some(topic) = self.backers.next(cx, self.placing.len()) {
            let is_fed =
                self.all.get(&topic).is_some_and(|it| matches!(it.state, State::Fed { .. }));
            let is_placed =
                !self.needs_tips(topic) && self.watchers.backing(cx.now, topic).is_some();
            if is_fed && !is_placed && self.can_ring(cx, topic) {
                self.backers.on_placing(cx);
                self.place(cx, topic, true);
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
            if !self.can_ring(cx, topic) {
                self.feed_unwatched(cx, topic);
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

    fn place(&mut self, cx: &mut Cx, topic: TopicId, has_feed: bool) {
        if !self.placing.contains_key(&topic) {
            self.placing.insert(topic, Placing { has_feed, patience: Some(cx.now + PATIENCE) });
            cx.out.push(Action::Watch { topic, has_feed });
        }
    }

    /// A node that has had many topics will soon have them again.
    fn has_spare_feeds(&self) -> bool {
        self.all.len().max(self.watchers.quiet()) <= self.policy.spare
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
            // Its channel speaks for it from now on.
            State::Fed { review } => {
                self.fed.insert((review, topic));
                match self.cut_off {
                    Some(since) => self.deafen(topic, Refusal::Unreachable, since),
                    None => self.hear_again(topic),
                }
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
