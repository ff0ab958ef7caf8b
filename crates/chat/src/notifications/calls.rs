//! The calls that set levels, and add, list and remove subscriptions.

use client::notifications::{self, SubscriptionId, Subscriptions, Webhook};
use client::{Code, Id, Refusal, invalid};
use push::{Target, random};
use rooms::{AccountId, ChannelId, Level, Request, RoomId, Silence};
use serde_json::{Value, json};
use users::Subject;

use super::{Active, Notifier, Progress, Subscription, cutoffs};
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
    /// What came while it was quieter stays quiet, and what was due then still is.
    pub fn set_level(
        &mut self,
        model: &mut Model,
        asker: &Asker,
        room: RoomId,
        channel: Option<ChannelId>,
        level: Level,
    ) -> Result<(), Failure> {
        let (me, account) = (asker.account, View::new(model, asker).account());
        let before = channel.map_or_else(|| account.level(room), |it| account.level_in(room, it));
        match channel {
            Some(channel) => model.driver.set_level_in(me, room, channel, level)?,
            None => model.driver.set_level(me, room, level)?,
        }
        let silence = match before {
            _ if level <= before => return Ok(()),
            Level::None => Silence::Muted(room, channel),
            _ => Silence::Plain(room, channel),
        };
        self.end_silence(model, me, silence, &[room])
    }

    pub fn unignore(
        &self,
        model: &mut Model,
        me: AccountId,
        whom: AccountId,
    ) -> Result<(), Failure> {
        let account = model.driver.account(me).filter(|it| it.ignored.contains(&whom));
        let rooms = account.map(|it| Vec::from_iter(it.rooms.keys().copied()));
        model.driver.ignore(me, whom, false)?;
        rooms.map_or(Ok(()), |it| self.end_silence(model, me, Silence::Ignored(whom), &it))
    }

    /// A later subscription has a later cutoff of its own.
    fn end_silence(
        &self,
        model: &mut Model,
        account: AccountId,
        silence: Silence,
        rooms: &[RoomId],
    ) -> Result<(), Failure> {
        if self.serves(account) {
            let cutoff = cutoffs::make(model, rooms, Vec::new())?;
            model.driver.set_cutoff(account, silence, cutoff);
        }
        Ok(())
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
        // A sibling may have made it quieter just now.
        let is_shared = view.notes.has_siblings();
        let heard = || view.rooms().filter(|it| account.level(*it) != Level::None);
        let read_heard = || Request::RefreshNews(heard().collect());
        match call {
            Call::Subscribe(target) if self.known(view, target).is_none() => Some(read_heard()),
            Call::Notify { room, level, channel } if self.serves(view.asker.account) => {
                let is_louder =
                    |it: &_| is_shared || channel.is_some() || *level > account.level(*it);
                let room =
                    view.find_room(room).ok().filter(|_| *level > Level::None).filter(is_louder)?;
                let is_out = matches!(
                    view.driver.room(view.asker.account, room),
                    Err(rooms::Error::NotMember)
                );
                (!is_out).then(|| Request::RefreshNews(vec![room]))
            }
            Call::Unignore { who } if self.serves(view.asker.account) => {
                let whom = view.find_account(who).ok()?;
                (is_shared || account.ignored.contains(&whom)).then(read_heard)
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
        let (rooms, invitations) =
            (Vec::from_iter(view.rooms()), view.account().unanswered().collect());
        if target.is_push() {
            self.push_key(model)?;
        }
        let cutoff = match self.active.get(&id) {
            Some(it) => it.subscription.cutoff.clone(),
            None => Some(cutoffs::make(model, &rooms, invitations)?),
        };
        let answer =
            target.secret().map_or(json!({ "id": id }), |secret| json!(Webhook { id, secret }));
        let subscription = Subscription { account: asker.account, token_hash, target, cutoff };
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
