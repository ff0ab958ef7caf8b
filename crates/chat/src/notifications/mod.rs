//! Web Push and webhooks. `docs/notifications.md` describes them for users, and `push` sends them.
//!
//! There is no queue. A subscription is a cursor in the timeline, with at most one request under way.
//!
//! | module | job |
//! |---|---|
//! | `calls` | what users ask |
//! | `choice`, `ages` | what notifies, and for how long |
//! | `cutoffs` | from where it does, after a user has asked for more |
//! | `schedule` | when each subscription is served, and retried |
//! | `siblings` | which of several nodes sends it |
//! | `tables` | what is on disk |

mod ages;
mod calls;
mod choice;
mod cutoffs;
mod doubts;
mod schedule;
mod siblings;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use base::Instant;
use client::Refusal;
use client::notifications::SubscriptionId;
use push::{Notifications, Target, Vapid};
use rooms::{AccountId, Cutoff, Number, Position, RoomId};
use serde::{Deserialize, Serialize};
use users::{Id, RateLimit, Subject, User, hash};

pub use calls::turned_off;

use crate::failure::Failure;
use crate::host::Driver;
use crate::model::Model;
use ages::Ages;
use choice::Progress;
use schedule::{Schedule, State};
use tables::{FLOORS, LEVELS, PROGRESS, SUBSCRIPTIONS, VAPID_KEY};

pub struct Notifier {
    config: Notifications,
    subscribers: BTreeMap<AccountId, Subscriber>,
    active: BTreeMap<SubscriptionId, Active>,
    vapid: Option<Arc<Vapid>>,
    ages: Ages,
    pub doubts: doubts::Doubts,
    schedule: Schedule,
}

#[derive(Serialize, Deserialize)]
struct Subscription {
    account: AccountId,
    /// It has this token's limits, and ends with it.
    token_hash: Id,
    target: Target,
    /// Releases before 0.6.0 made none.
    #[serde(default)]
    cutoff: Option<Cutoff>,
}

/// An account that has subscriptions.
struct Subscriber {
    subscriptions: BTreeSet<SubscriptionId>,
    /// The position in each room up to which nothing notifies, though it may be unread.
    floors: BTreeMap<RoomId, Position>,
    rate: RateLimit,
}

/// A subscription of the running node.
struct Active {
    subscription: Subscription,
    user: Arc<User>,
    progress: Progress,
    /// The cursor that is on disk, and since when.
    saved: Number,
    saved_at: Instant,
    /// The number up to which it is being served.
    through: Number,
    /// When it took that on, or came to try again, and when its next request was due.
    taken_at: Instant,
    due_at: Instant,
    state: State,
    /// Of its last try.
    problem: Option<String>,
    was_slow: bool,
    /// For the room of its next message to be read.
    waits_since: Option<Instant>,
    /// The same for what its siblings have stored.
    asks_since: Option<Instant>,
}

impl Active {
    fn is_orphan(&self, driver: &Driver) -> bool {
        self.user.check().is_err() || driver.account(self.subscription.account).is_none()
    }
}

impl Notifier {
    pub fn open(model: &mut Model, config: Notifications) -> Result<Self> {
        for (account, levels) in LEVELS.load(&model.accounts.registry.0)? {
            model.driver.presume_levels(account, levels);
        }
        let (subscribers, active, vapid, ages, doubts, schedule) = Default::default();
        let mut notifier = Self { config, subscribers, active, vapid, ages, doubts, schedule };
        notifier.follow_subscriptions(model)?;
        Ok(notifier)
    }

    /// Moves the subscriptions of an earlier release into the users' log. It does so once, so that none that was
    /// removed comes back with an older file.
    pub fn inherit_subscriptions(model: &Model) -> Result<(), Failure> {
        let (users, registry) = (model.host.users(), &model.accounts.registry.0);
        if !SUBSCRIPTIONS.exists(registry)? {
            return Ok(());
        }
        let (subscriptions, key) =
            (SUBSCRIPTIONS.load(registry)?, VAPID_KEY.load(registry)?.remove(&()));
        let key = key
            .filter(|it| Vapid::load(it).map_err(|_| VAPID_KEY.note_damage(registry, &())).is_ok());
        // A backup may have what is damaged.
        let is_whole = registry.damage().is_empty();
        if users.setting(Subject::SubscriptionsMigrated, own()).is_none() {
            let has_key = !VAPID_KEY.is_damaged(registry, &());
            let subscriptions =
                subscriptions.iter().filter(|(_, it)| has_key || !it.target.is_push());
            let settings = subscriptions
                .map(|(id, it)| (Subject::Subscription, log_id(*id), encode(*id, it)))
                .chain(key.map(|it| (Subject::PushKey, own(), it)))
                .chain(is_whole.then(|| (Subject::SubscriptionsMigrated, own(), Vec::new())));
            users.inherit_settings(settings.collect())?;
        }
        if is_whole {
            SUBSCRIPTIONS.discard(registry)?;
            VAPID_KEY.discard(registry)?;
        }
        Ok(())
    }

    /// Serves the subscriptions that the users' log has, and no others.
    pub fn follow_subscriptions(&mut self, model: &mut Model) -> Result<()> {
        let (host, is_trusted) = (model.host.clone(), model.accounts.is_log_trusted());
        let key = host.users().setting(Subject::PushKey, own());
        self.vapid = key.and_then(|it| Vapid::load(&it).ok()).map(Arc::new);
        let all = host.users().settings(Subject::Subscription).into_iter();
        let all: BTreeMap<_, Subscription> =
            all.filter_map(|it| serde_json::from_slice(&it).ok()).collect();
        let gone = self.active.keys().filter(|id| !all.contains_key(*id)).copied();
        self.end_subscriptions(model, gone.collect())?;

        let timeline = &model.messages.timeline.database;
        let (mut progress, floors) = (PROGRESS.load(timeline)?, FLOORS.load(timeline)?);
        let (known, mut ended) =
            (BTreeSet::from_iter(self.subscribers.keys().copied()), Vec::new());
        for (id, subscription) in all {
            let account = subscription.account;
            let Some(user) = host.users().by_hash(subscription.token_hash) else {
                ended.extend(host.users().has_ended(subscription.token_hash).then_some(id));
                continue;
            };
            let saved = progress.remove(&id);
            match (self.active.get_mut(&id), model.accounts.of_user(&user.key)) {
                (Some(active), _) => active.subscription = subscription,
                (None, Some(own)) if own == account => {
                    let progress =
                        saved.map_or_else(|| Progress::first(model, &subscription), Ok)?;
                    self.activate(model, id, subscription, user, progress)?
                }
                (None, own) => ended.extend((own.is_some() && is_trusted).then_some(id)),
            }
        }
        self.end_subscriptions(model, ended)?;
        for (account, subscriber) in self.subscribers.iter_mut().filter(|it| !known.contains(it.0))
        {
            subscriber.floors = floors.get(account).cloned().unwrap_or_default();
        }
        // Until then the log may yet bring their subscriptions.
        if is_trusted {
            let new = self.subscribers.keys().filter(|it| !known.contains(it)).copied();
            Vec::from_iter(new).into_iter().try_for_each(|it| self.set_floors(model, it))?;
            let timeline = &model.messages.timeline.database;
            progress.keys().try_for_each(|id| PROGRESS.remove(timeline, id))?;
            let mut gone = floors.keys().filter(|it| !self.subscribers.contains_key(it));
            gone.try_for_each(|account| FLOORS.remove(timeline, account))?;
        }
        Ok(())
    }

    fn activate(
        &mut self,
        model: &mut Model,
        id: SubscriptionId,
        subscription: Subscription,
        user: Arc<User>,
        progress: Progress,
    ) -> Result<()> {
        PROGRESS.put(&model.messages.timeline.database, &id, &progress)?;
        model.messages.timeline.must_sync = true;
        let subscriber =
            self.subscribers.entry(subscription.account).or_insert_with(|| Subscriber {
                subscriptions: BTreeSet::new(),
                floors: BTreeMap::new(),
                rate: schedule::rate(),
            });
        subscriber.subscriptions.insert(id);
        let (saved, through, state) = (progress.cursor, progress.cursor, State::Idle);
        let (was_slow, now) = (progress.failures > 0, model.clock().instant());
        let active = Active {
            subscription,
            user,
            progress,
            saved,
            saved_at: now,
            through,
            taken_at: now,
            due_at: now,
            state,
            problem: None,
            was_slow,
            waits_since: None,
            asks_since: None,
        };
        self.active.insert(id, active);
        // Its account's news may all have come already.
        self.go_on(model, id);
        Ok(())
    }

    pub fn serves(&self, account: AccountId) -> bool {
        self.subscribers.contains_key(&account)
    }

    /// Ends those whose token has been revoked or has expired, or whose account has been replaced.
    pub fn tick(&mut self, model: &Model) -> Result<()> {
        self.ages.note(model.clock().instant(), model.messages.timeline.number());
        let orphans = self.active.iter().filter(|(_, it)| it.is_orphan(&model.driver));
        self.end_subscriptions(model, orphans.map(|(id, _)| *id).collect())
    }

    fn end_subscriptions(&mut self, model: &Model, ids: Vec<SubscriptionId>) -> Result<()> {
        if !ids.is_empty() {
            model.host.users().end_settings(ids.iter().copied().map(log_id).collect());
        }
        ids.into_iter().try_for_each(|id| self.deactivate(model, id))
    }

    fn deactivate(&mut self, model: &Model, id: SubscriptionId) -> Result<()> {
        let Some(ended) = self.active.remove(&id) else { return Ok(()) };
        if let State::Sending(task) = ended.state {
            task.abort();
        }
        let account = ended.subscription.account;
        let subscriber = self.subscribers.get_mut(&account).expect("it had a subscription");
        subscriber.subscriptions.remove(&id);
        if subscriber.subscriptions.is_empty() {
            self.subscribers.remove(&account);
            FLOORS.remove(&model.messages.timeline.database, &account)?;
        }
        PROGRESS.remove(&model.messages.timeline.database, &id)
    }

    /// Makes it at its first use.
    fn vapid(&mut self, model: &Model) -> Result<Arc<Vapid>, Failure> {
        if let Some(vapid) = &self.vapid {
            return Ok(vapid.clone());
        }
        if !model.accounts.is_log_trusted() {
            return Err(Refusal::from(users::Doubt::Unread).into());
        }
        let seed = model.host.users().shared_push_seed();
        let key = seed.as_ref().map_or_else(Vapid::generate, Vapid::derive)?;
        model.host.users().set(None, Subject::PushKey, own(), key.clone())?;
        Ok(self.vapid.insert(Vapid::load(&key)?.into()).clone())
    }
}

/// In the users' log, that of a setting of which a node has one.
fn own() -> Id {
    hash("notifications")
}

fn log_id(id: SubscriptionId) -> Id {
    hash(format!("subscription {id}"))
}

fn encode(id: SubscriptionId, subscription: &Subscription) -> Vec<u8> {
    users::json::encode(&(id, subscription)).into_bytes()
}
