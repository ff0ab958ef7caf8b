//! Carries what the driver asks to the parts that it concerns.

use std::collections::BTreeSet;

use anyhow::Result;
use base::Topic;
use bytes::Bytes;
use client::{Code, Refusal};
use rooms::{AccountId, Done, Entered, Output, RecordId, RoomId, Scope, Ticket};

use super::Engine;
use crate::model::Model;

impl Engine {
    pub(super) fn drain(&mut self) -> Result<()> {
        loop {
            let Model { host, driver, uplink, .. } = &mut self.model;
            let mut outputs = driver.poll(host.clock().now());
            outputs.extend(uplink.changed.drain(..).map(Output::RoomChanged));
            if outputs.is_empty() {
                break;
            }
            let changed =
                |it: &_| if let Output::AccountChanged(id) = it { Some(*id) } else { None };
            let changed = Vec::from_iter(outputs.iter().filter_map(changed));
            if !changed.is_empty() {
                self.unread.forget_bounds();
                self.model.messages.forget_joins();
                self.model.forget_followers(None);
            }
            let is_plain = is_plain(&outputs);
            outputs.into_iter().try_for_each(|output| self.carry_out(output, is_plain))?;
            self.model.accounts.give_up_moved(&mut self.model.driver, changed.into_iter())?;
        }
        let ready = self.model.messages.placeable(&self.model.driver);
        ready.into_iter().try_for_each(|room| self.place(room))?;
        self.unread.follow_backlogs(&mut self.model);
        Ok(())
    }

    pub(super) fn place(&mut self, room: RoomId) -> Result<()> {
        let placed = self.model.messages.place(room)?;
        placed.map_or(Ok(()), |it| self.unread.correct_marks(&mut self.model, room, it))
    }

    fn carry_out(&mut self, output: Output<Refusal>, is_plain: bool) -> Result<()> {
        let model = &mut self.model;
        match output {
            Output::Publish { ticket, payer, topic, payload, keyed } => {
                publish(model, ticket, payer, topic, payload, keyed)?
            }
            Output::Read { ticket, topic, after, extent, until } => {
                let (readers, span) = (model.readers(ticket), (after.as_deref(), until.as_deref()));
                if let Err(refusal) = model.uplink.read(ticket, &readers, topic, span, extent) {
                    model.driver.on_unpaid(ticket, refusal);
                }
            }
            Output::Follow { ticket, topic, after } => {
                if model.uplink.follow(ticket, &model.readers(ticket), topic, &after).is_err() {
                    model.driver.on_stream_end(ticket);
                }
            }
            Output::Unfollow(ticket) => model.uplink.unfollow(ticket),
            Output::Save(row) if row.is_of_account => model.accounts.registry.save(row)?,
            Output::Save(row) => model.messages.save(row)?,
            Output::Retract { room, author, messages, until } => {
                model.messages.timeline.retract(room, author, &messages, until)?
            }
            Output::Keep(room, message) => {
                if let Some(placed) =
                    model.messages.keep(&mut model.driver, room, *message, is_plain)?
                {
                    self.unread.correct_marks(model, room, placed)?
                }
            }
            Output::HasRead(room, entered) => self.on_read(room, entered)?,
            Output::Review(room, scope) => {
                if matches!(scope, Scope::Node(_))
                    && model.messages.timeline.may_have_outlived(room)?
                {
                    self.edits.watch(room);
                }
                model.messages.review(&mut model.driver, room, scope)?
            }
            Output::List(ticket, room, scope) => self.list(ticket, room, scope, 0)?,
            Output::Expire { room, before, except } => {
                model.messages.timeline.expire(room, before, &except)?
            }
            Output::Forget(room) => {
                self.unread.forget_room(room);
                self.notifier.doubts.forget(room);
                model.messages.forget(room)?
            }
            Output::RoomChanged(room) => {
                model.messages.note_room_change(room);
                model.forget_followers(Some(room));
                self.unread.follow_roster(model, room)?;
            }
            Output::AccountChanged(account) => self.on_account_change(account)?,
            Output::Answer(call, _) if self.edits.end_renewal(call) => {}
            Output::Answer(call, result) if self.notifier.doubts.end_read(call, result.is_ok()) => {
            }
            Output::Answer(call, result) => self.conclude(call, result)?,
        }
        Ok(())
    }

    /// The node has read the room to its end.
    fn on_read(&mut self, room: RoomId, entered: Option<Entered>) -> Result<()> {
        self.model.messages.note_read(room);
        if self.model.messages.timeline.may_have_outlived(room)? {
            self.edits.watch(room);
        }
        let history = self.unread.end_history(&mut self.model, room, entered)?;
        for &(account, end) in &history.ends {
            self.notifier.lower_floor(&self.model, account, room, end)?;
        }
        self.place(room)?;
        self.unread.arrive_after(&mut self.model, room, history)
    }

    fn on_account_change(&mut self, account: AccountId) -> Result<()> {
        let Self { model, unread, notifier, pending, .. } = self;
        unread.counts.forget(account);
        model.messages.note_account_change(account);
        model.accounts.note_news([account]);
        model.accounts.follow_names(&model.driver, &model.messages.timeline, account)?;
        // Before a join is answered, or a message that follows it could lie below its floor.
        notifier.set_floors(model, account)?;
        unread.hand_over_requests(model, account)?;
        unread.arrive_in_all(model, account)?;
        for (room, asked) in
            BTreeSet::from_iter(pending.values().filter_map(|it| it.look_of(account)))
        {
            if let Some(end) = unread.arrive_at_look(model, account, room, asked)? {
                notifier.notify_from(model, account, room, asked.number, end)?;
            }
        }
        Ok(())
    }
}

/// Whether these only send messages, and bring each room's in the order of their times.
fn is_plain(outputs: &[Output<Refusal>]) -> bool {
    let mut last = None;
    outputs.iter().all(|output| match output {
        Output::Keep(room, it) => {
            let place = (*room, it.sent_at, it.post.id);
            last.replace(place) <= Some(place)
        }
        Output::Publish { .. } | Output::Read { .. } | Output::Save(_) | Output::List(..) => true,
        Output::Answer(_, done) => matches!(done, Ok(Done::Sent(_))),
        _ => false,
    })
}

/// A message that is `keyed` keeps the time of its first try.
fn publish(
    Model { driver, accounts, messages, uplink, .. }: &mut Model,
    ticket: Ticket,
    payer: AccountId,
    topic: Topic,
    payload: Bytes,
    keyed: Option<RecordId>,
) -> Result<()> {
    let (timeline, keyed) = (&mut messages.timeline, ticket.room().zip(keyed));
    let tried = keyed.map_or(Ok(None), |(room, id)| timeline.first_try(room, id))?;
    let (first_try, is_stored) = (tried.map(|it| it.0), tried.is_some_and(|it| it.1));
    let gone = || Refusal::new(Code::Unauthorized, "the account's user has been revoked");
    let publish =
        |user| uplink.publish(ticket, (payer, user), topic, payload, first_try, is_stored);
    match (accounts.user(payer).ok_or_else(gone).and_then(publish), keyed, first_try) {
        (Ok(at), Some((room, id)), None) => timeline.note_try(room, id, at)?,
        (Ok(_), ..) => {}
        // No try at this message has left.
        (Err(refusal), Some(_), None) => driver.on_published(ticket, Err(refusal.unsent())),
        (Err(refusal), ..) => driver.on_published(ticket, Err(refusal)),
    }
    Ok(())
}
