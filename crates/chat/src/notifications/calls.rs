//! The calls that set levels, and add, list and remove subscriptions.

use std::time::Duration;

use anyhow::Result;
use client::notifications::{self, SubscriptionId, Subscriptions, Webhook};
use client::{Code, Id, Refusal, invalid};
use push::{Target, random};
use rooms::{Action, Level, Request, RoomId};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use users::Subject;

use super::tables::{FLOORS, PLAIN_FLOORS};
use super::{Active, Subscriber, Subscription};
use crate::dispatch::{Asker, Failure};
use crate::engine::Engine;
use crate::{Call, Caller, find};

/// An account's, and those of one token that has limits.
const MAX_SUBSCRIPTIONS: usize = 32;
const MAX_LIMITED: usize = 4;
/// Names are looked up for so many calls at once, and for so long.
static LOOKUPS: Semaphore = Semaphore::const_new(8);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

impl Caller {
    /// Each try judges the address. This only tells the user at once, so nobody's slow names keep others out.
    pub(crate) async fn subscribe(&self, target: Target) -> Result<Value, Refusal> {
        let (url, config) = (target.url.clone(), self.chat.notifications.clone());
        if !config.enabled {
            return Err(turned_off());
        }
        target.check_contact(&config)?;
        let lookup = async {
            let turn = LOOKUPS.acquire().await;
            tokio::task::spawn_blocking(move || {
                (push::resolve(&url, &config.allowed_networks), turn)
            })
            .await
        };
        if let Ok(Ok((addresses, _))) = tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await {
            addresses?;
        }
        self.ask(Call::Subscribe(target)).await
    }
}

fn turned_off() -> Refusal {
    Refusal::new(Code::Forbidden, "this node's operator has turned notifications off")
}

impl Engine {
    pub fn set_level(&mut self, asker: &Asker, room: RoomId, level: Level) -> Result<(), Failure> {
        // What came while the room was quieter stays quiet, and what was due then still is.
        let before = self.account(asker).level(room);
        if level > before
            && let Some(subscriber) = self.notifier.subscribers.get_mut(&asker.account)
        {
            let end = self.timeline.room(room).end;
            let Subscriber { floors, plain_floors, .. } = subscriber;
            if before == Level::None {
                floors.entry(room).and_modify(|floor| *floor = end.max(*floor));
                FLOORS.put(&self.timeline.database, &asker.account, floors)?;
            } else {
                plain_floors.insert(room, end);
                plain_floors.retain(|room, _| floors.contains_key(room));
                PLAIN_FLOORS.put(&self.timeline.database, &asker.account, plain_floors)?;
            }
        }
        Ok(self.driver.set_level(asker.account, room, level)?)
    }

    pub fn push_key(&mut self) -> Result<String, Failure> {
        self.chat.notifications.enabled.then_some(()).ok_or_else(turned_off)?;
        if super::tables::VAPID_KEY.is_damaged(&self.registry.0, &()) {
            return Err(rooms::Error::Damaged.into());
        }
        Ok(self.vapid()?.public_key())
    }

    /// What the node must read before a call that makes more notify. No clock could tell what was there before it.
    pub fn read_before(&self, asker: &Asker, call: &Call) -> Option<Request> {
        let account = self.account(asker);
        match call {
            Call::Subscribe(target) if self.known(asker, target).is_none() => {
                let heard = self.rooms_of(asker).filter(|it| account.level(*it) != Level::None);
                Some(Request::RefreshNews(heard.collect()))
            }
            Call::Notify { room, level }
                if self.notifier.subscribers.contains_key(&asker.account) =>
            {
                let room =
                    self.find_room(asker, room).ok().filter(|it| *level > account.level(*it))?;
                let is_out =
                    matches!(self.driver.room(asker.account, room), Err(rooms::Error::NotMember));
                (!is_out).then_some(Request::In(room, Action::Refresh))
            }
            _ => None,
        }
    }

    /// A token has one subscription of each kind for a URL, so that the call can be repeated.
    fn known(&self, asker: &Asker, target: &Target) -> Option<SubscriptionId> {
        let is_same = |(_, Active { subscription: it, .. }): &(_, &Active)| {
            (&it.token_hash, &it.target.url, it.target.is_push())
                == (&asker.user.token_hash, &target.url, target.is_push())
        };
        self.subscriptions_of(asker).find(is_same).map(|it| it.0)
    }

    pub fn subscribe(&mut self, asker: &Asker, target: Target) -> Result<Value, Failure> {
        let (token_hash, known) = (asker.user.token_hash, self.known(asker, &target));
        let id = known.unwrap_or_else(|| Id(random()));
        let target = match self.notifier.active.get(&id) {
            Some(it) if !target.is_push() => it.subscription.target.clone(),
            Some(_) => target,
            None => self.check_room_for_one(asker).map(|()| target)?,
        };
        if target.is_push() {
            self.push_key()?;
        }
        let answer =
            target.secret().map_or(json!({ "id": id }), |secret| json!(Webhook { id, secret }));
        let subscription = Subscription { account: asker.account, token_hash, target };
        let value = super::encode(id, &subscription);
        self.service.users.set(
            Some(&asker.user),
            Subject::Subscription,
            super::log_id(id),
            value,
        )?;
        match self.notifier.active.get_mut(&id) {
            Some(it) => it.subscription = subscription,
            None => {
                self.activate(id, subscription, asker.user.clone(), self.present(asker.account))?;
                self.set_floors(asker.account)?;
            }
        }
        Ok(answer)
    }

    fn check_room_for_one(&self, asker: &Asker) -> Result<(), Refusal> {
        let (who, most) = if self.live_subscriptions(asker).count() >= MAX_SUBSCRIPTIONS {
            ("an account", MAX_SUBSCRIPTIONS)
        } else if asker.is_limited() && self.subscriptions_of(asker).count() >= MAX_LIMITED {
            ("a token with limits", MAX_LIMITED)
        } else {
            return Ok(());
        };
        Err(invalid(format!(
            "{who} has at most {most} webhooks and push subscriptions; remove one"
        )))
    }

    pub fn subscriptions(&self, asker: &Asker) -> Subscriptions {
        let describe = |(id, it): (_, &Active)| notifications::Subscription {
            id,
            kind: if it.subscription.target.is_push() { "push" } else { "webhook" }.into(),
            url: it.subscription.target.url.to_string(),
            device: it.user.device.as_ref().map(|it| it.name.clone()),
            problem: it.problem.clone(),
        };
        Subscriptions { subscriptions: self.subscriptions_of(asker).map(describe).collect() }
    }

    pub fn remove_subscription(&mut self, asker: &Asker, name: &str) -> Result<(), Failure> {
        let id = find("subscription", name, self.subscriptions_of(asker).map(|it| it.0))?;
        Ok(self.end_subscriptions(vec![id])?)
    }

    /// A URL may be a secret, so a token with limits has only its own.
    fn subscriptions_of(&self, asker: &Asker) -> impl Iterator<Item = (SubscriptionId, &Active)> {
        self.live_subscriptions(asker)
            .filter(|(_, it)| !asker.is_limited() || it.user.token_hash == asker.user.token_hash)
    }

    fn live_subscriptions(&self, asker: &Asker) -> impl Iterator<Item = (SubscriptionId, &Active)> {
        let ids = self
            .notifier
            .subscribers
            .get(&asker.account)
            .into_iter()
            .flat_map(|it| &it.subscriptions);
        ids.map(|id| (*id, &self.notifier.active[id])).filter(|(_, it)| !self.is_orphan(it))
    }
}
