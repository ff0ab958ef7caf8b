//! The calls that set levels, and add, list and remove subscriptions.

use client::notifications::{self, SubscriptionId, Subscriptions, Webhook};
use client::{Code, Id, Refusal, invalid};
use push::{Target, random};
use rooms::{Action, Level, Request, RoomId};
use serde_json::{Value, json};
use users::Subject;

use super::tables::{FLOORS, PLAIN_FLOORS};
use super::{Active, Notifier, Progress, Subscriber, Subscription};
use crate::asker::Asker;
use crate::call::Call;
use crate::failure::Failure;
use crate::model::Model;
use crate::names::find;
use crate::view::View;

/// An account's, and those of one token that has limits.
const MAX_SUBSCRIPTIONS: usize = 32;
const MAX_LIMITED: usize = 4;

pub fn turned_off() -> Refusal {
    Refusal::new(Code::Forbidden, "this node's operator has turned notifications off")
}

impl Notifier {
    pub fn set_level(
        &mut self,
        model: &mut Model,
        asker: &Asker,
        room: RoomId,
        level: Level,
    ) -> Result<(), Failure> {
        // What came while the room was quieter stays quiet, and what was due then still is.
        let before = View::new(model, asker).account().level(room);
        if level > before
            && let Some(subscriber) = self.subscribers.get_mut(&asker.account)
        {
            let end = model.messages.timeline.room(room).end;
            let Subscriber { floors, plain_floors, .. } = subscriber;
            if before == Level::None {
                floors.entry(room).and_modify(|floor| *floor = end.max(*floor));
                FLOORS.put(&model.messages.timeline.database, &asker.account, floors)?;
            } else {
                plain_floors.insert(room, end);
                plain_floors.retain(|room, _| floors.contains_key(room));
                PLAIN_FLOORS.put(
                    &model.messages.timeline.database,
                    &asker.account,
                    plain_floors,
                )?;
            }
        }
        Ok(model.driver.set_level(asker.account, room, level)?)
    }

    pub fn push_key(&mut self, model: &Model) -> Result<String, Failure> {
        self.config.enabled.then_some(()).ok_or_else(turned_off)?;
        if super::tables::VAPID_KEY.is_damaged(&model.accounts.registry.0, &()) {
            return Err(rooms::Error::Damaged.into());
        }
        Ok(self.vapid(model)?.public_key())
    }

    /// What the node must read before a call that makes more notify. No clock could tell what was there before it.
    pub fn read_before(&self, view: View, call: &Call) -> Option<Request> {
        let account = view.account();
        match call {
            Call::Subscribe(target) if self.known(view, target).is_none() => {
                let heard = view.rooms().filter(|it| account.level(*it) != Level::None);
                Some(Request::RefreshNews(heard.collect()))
            }
            Call::Notify { room, level, channel }
                if self.subscribers.contains_key(&view.asker.account) =>
            {
                let is_louder = |it: &_| channel.is_some() || *level > account.level(*it);
                let room = view.find_room(room).ok().filter(is_louder)?;
                let is_out = matches!(
                    view.driver.room(view.asker.account, room),
                    Err(rooms::Error::NotMember)
                );
                (!is_out).then_some(Request::In(room, Action::Refresh))
            }
            _ => None,
        }
    }

    /// A token has one subscription of each kind for a URL, so that the call can be repeated.
    fn known(&self, view: View, target: &Target) -> Option<SubscriptionId> {
        let is_same = |(_, Active { subscription: it, .. }): &(_, &Active)| {
            (&it.token_hash, &it.target.url, it.target.is_push())
                == (&view.asker.user.token_hash, &target.url, target.is_push())
        };
        self.subscriptions_of(view).find(is_same).map(|it| it.0)
    }

    pub fn subscribe(
        &mut self,
        model: &mut Model,
        asker: &Asker,
        target: Target,
    ) -> Result<Value, Failure> {
        let view = View::new(model, asker);
        let (token_hash, known) = (asker.user.token_hash, self.known(view, &target));
        let id = known.unwrap_or_else(|| Id(random()));
        let target = match self.active.get(&id) {
            Some(it) if !target.is_push() => it.subscription.target.clone(),
            Some(_) => target,
            None => self.check_room_for_one(view).map(|()| target)?,
        };
        if target.is_push() {
            self.push_key(model)?;
        }
        let answer =
            target.secret().map_or(json!({ "id": id }), |secret| json!(Webhook { id, secret }));
        let subscription = Subscription { account: asker.account, token_hash, target };
        let value = super::encode(id, &subscription);
        model.host.users().set(
            Some(&asker.user),
            Subject::Subscription,
            super::log_id(id),
            value,
        )?;
        match self.active.get_mut(&id) {
            Some(it) => it.subscription = subscription,
            None => {
                let progress = Progress::present(model, asker.account);
                self.activate(model, id, subscription, asker.user.clone(), progress)?;
                self.set_floors(model, asker.account)?;
            }
        }
        Ok(answer)
    }

    fn check_room_for_one(&self, view: View) -> Result<(), Refusal> {
        let (who, most) = if self.live_subscriptions(view).count() >= MAX_SUBSCRIPTIONS {
            ("an account", MAX_SUBSCRIPTIONS)
        } else if view.asker.is_limited() && self.subscriptions_of(view).count() >= MAX_LIMITED {
            ("a token with limits", MAX_LIMITED)
        } else {
            return Ok(());
        };
        Err(invalid(format!(
            "{who} has at most {most} webhooks and push subscriptions; remove one"
        )))
    }

    pub fn subscriptions(&self, view: View) -> Subscriptions {
        let describe = |(id, it): (_, &Active)| notifications::Subscription {
            id,
            kind: if it.subscription.target.is_push() { "push" } else { "webhook" }.into(),
            url: it.subscription.target.url.to_string(),
            device: it.user.device.as_ref().map(|it| it.name.clone()),
            problem: it.problem.clone(),
        };
        Subscriptions { subscriptions: self.subscriptions_of(view).map(describe).collect() }
    }

    pub fn remove_subscription(
        &mut self,
        model: &Model,
        asker: &Asker,
        name: &str,
    ) -> Result<(), Failure> {
        let id = find(
            "subscription",
            name,
            self.subscriptions_of(View::new(model, asker)).map(|it| it.0),
        )?;
        Ok(self.end_subscriptions(model, vec![id])?)
    }

    /// A URL may be a secret, so a token with limits has only its own.
    fn subscriptions_of(&self, view: View) -> impl Iterator<Item = (SubscriptionId, &Active)> {
        self.live_subscriptions(view).filter(move |(_, it)| {
            !view.asker.is_limited() || it.user.token_hash == view.asker.user.token_hash
        })
    }

    fn live_subscriptions(&self, view: View) -> impl Iterator<Item = (SubscriptionId, &Active)> {
        let ids =
            self.subscribers.get(&view.asker.account).into_iter().flat_map(|it| &it.subscriptions);
        ids.map(|id| (*id, &self.active[id])).filter(|(_, it)| !it.is_orphan(view.driver))
    }
}
