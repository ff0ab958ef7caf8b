//! Web Push and webhooks. `docs/notifications.md` describes them for users, and `push` sends them.
//!
//! There is no queue. A subscription is a cursor in the timeline, with at most one request under way.
//!
//! | module | job |
//! |---|---|
//! | `calls` | what users ask |
//! | `choice`, `ages` | what notifies, and for how long |
//! | `schedule` | when each subscription is served, and retried |
//! | `tables` | what is on disk |

mod ages;
mod calls;
mod choice;
mod schedule;
mod tables;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::Result;
use client::notifications::SubscriptionId;
use push::{Target, Vapid};
use rooms::{AccountId, RoomId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use users::{RateLimit, User};

use super::engine::Engine;
use ages::Ages;
use choice::Progress;
use schedule::{Schedule, State};
pub(super) use tables::ALIASES;
use tables::{FLOORS, LEVELS, PLAIN_FLOORS, PROGRESS, SUBSCRIPTIONS, VAPID_KEY};

#[derive(Default)]
pub struct Notifier {
    subscribers: HashMap<AccountId, Subscriber>,
    active: HashMap<SubscriptionId, Active>,
    vapid: Option<Arc<Vapid>>,
    pub ages: Ages,
    pub schedule: Schedule,
}

#[derive(Serialize, Deserialize)]
struct Subscription {
    account: AccountId,
    /// It has this token's limits, and ends with it.
    token_hash: String,
    target: Target,
}

/// An account that has subscriptions.
struct Subscriber {
    subscriptions: BTreeSet<SubscriptionId>,
    /// The position in each room up to which nothing notifies, though it may be unread.
    floors: BTreeMap<RoomId, u64>,
    /// The same for messages with no mention, in rooms whose level has been raised.
    plain_floors: BTreeMap<RoomId, u64>,
    rate: RateLimit,
}

/// A subscription of the running node.
struct Active {
    subscription: Subscription,
    user: Arc<User>,
    progress: Progress,
    /// The cursor that is on disk, and since when.
    saved: u64,
    saved_at: Instant,
    /// The number up to which it is being served.
    through: u64,
    state: State,
    /// Of its last try.
    problem: Option<String>,
    was_slow: bool,
    /// For the room of its next message to be read.
    waits_since: Option<Instant>,
}

impl Engine {
    pub fn load_notifications(&mut self) -> Result<()> {
        for (account, levels) in LEVELS.load(&self.registry.0)? {
            self.driver.presume_levels(account, levels);
        }
        let (registry, timeline) = (&self.registry.0, &self.timeline.database);
        let (mut progress, floors) = (PROGRESS.load(timeline)?, FLOORS.load(timeline)?);
        let key = VAPID_KEY.load(registry)?.remove(&());
        self.notifier.vapid = key
            .and_then(|it| Vapid::load(&it).map_err(|_| VAPID_KEY.note_damage(registry, &())).ok())
            .map(Arc::new);
        for (id, subscription) in SUBSCRIPTIONS.load(registry)? {
            let account = subscription.account;
            let user = self.service.users.by_hash(&subscription.token_hash);
            // `users.json` may be missing or old at this start alone.
            if user.is_none() && !self.service.users.is_revoked(&subscription.token_hash) {
                continue;
            }
            if user.as_ref().is_some_and(|it| self.unserved.contains(&it.key))
                || (subscription.target.is_push() && VAPID_KEY.is_damaged(&self.registry.0, &()))
            {
                continue;
            }
            match user.filter(|it| self.accounts.get(&it.key) == Some(&account)) {
                Some(user) => {
                    let progress = progress.remove(&id).unwrap_or_else(|| self.present(account));
                    self.activate(id, subscription, user, progress)?;
                }
                None => SUBSCRIPTIONS.remove(&self.registry.0, &id)?,
            }
        }
        progress.keys().try_for_each(|id| PROGRESS.remove(&self.timeline.database, id))?;
        for (account, floors) in floors {
            match self.notifier.subscribers.get_mut(&account) {
                Some(subscriber) => subscriber.floors = floors,
                None => FLOORS.remove(&self.timeline.database, &account)?,
            }
        }
        for (account, floors) in PLAIN_FLOORS.load(&self.timeline.database)? {
            match self.notifier.subscribers.get_mut(&account) {
                Some(subscriber) => subscriber.plain_floors = floors,
                None => PLAIN_FLOORS.remove(&self.timeline.database, &account)?,
            }
        }
        Ok(())
    }

    fn activate(
        &mut self,
        id: SubscriptionId,
        subscription: Subscription,
        user: Arc<User>,
        progress: Progress,
    ) -> Result<()> {
        PROGRESS.put(&self.timeline.database, &id, &progress)?;
        self.timeline.must_sync = true;
        let subscriber =
            self.notifier.subscribers.entry(subscription.account).or_insert_with(|| Subscriber {
                subscriptions: BTreeSet::new(),
                floors: BTreeMap::new(),
                plain_floors: BTreeMap::new(),
                rate: schedule::rate(),
            });
        subscriber.subscriptions.insert(id);
        let (saved, through, state) = (progress.cursor, progress.cursor, State::Idle);
        let was_slow = progress.failures > 0;
        let active = Active {
            subscription,
            user,
            progress,
            saved,
            saved_at: Instant::now(),
            through,
            state,
            problem: None,
            was_slow,
            waits_since: None,
        };
        self.notifier.active.insert(id, active);
        Ok(())
    }

    /// Ends those whose token has been revoked or has expired, or whose account has been replaced.
    pub fn end_orphaned_subscriptions(&mut self) -> Result<()> {
        let orphans = self.notifier.active.iter().filter(|(_, it)| self.is_orphan(it));
        let orphans: Vec<_> = orphans.map(|(id, _)| *id).collect();
        orphans.into_iter().try_for_each(|id| self.end_subscription(id))
    }

    fn is_orphan(&self, it: &Active) -> bool {
        it.user.check().is_err() || self.driver.account(it.subscription.account).is_none()
    }

    fn end_subscription(&mut self, id: SubscriptionId) -> Result<()> {
        let Some(ended) = self.notifier.active.remove(&id) else { return Ok(()) };
        if let State::Sending(task) = ended.state {
            task.abort();
        }
        let account = ended.subscription.account;
        let subscriber =
            self.notifier.subscribers.get_mut(&account).expect("it had a subscription");
        subscriber.subscriptions.remove(&id);
        if subscriber.subscriptions.is_empty() {
            self.notifier.subscribers.remove(&account);
            FLOORS.remove(&self.timeline.database, &account)?;
            PLAIN_FLOORS.remove(&self.timeline.database, &account)?;
        }
        PROGRESS.remove(&self.timeline.database, &id)?;
        SUBSCRIPTIONS.remove(&self.registry.0, &id)
    }

    /// Makes it at its first use.
    fn vapid(&mut self) -> Result<Arc<Vapid>> {
        if let Some(vapid) = &self.notifier.vapid {
            return Ok(vapid.clone());
        }
        let key = Vapid::generate()?;
        VAPID_KEY.put(&self.registry.0, &(), &key)?;
        Ok(self.notifier.vapid.insert(Vapid::load(&key)?.into()).clone())
    }
}
