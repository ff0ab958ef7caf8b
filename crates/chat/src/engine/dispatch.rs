//! A call's way through the engine, and what it waits for on that.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use client::Refusal;
use rooms::crypto::Secret;
use rooms::{AccountId, Action, Done, Error, Request, RoomId};
use serde_json::{Value, json};

use super::queues::{Hold, Key, Made};
use super::steps::Step;
use super::{Engine, Errand};
use crate::asker::Asker;
use crate::call::Call;
use crate::edits::outlived_edit;
use crate::failure::Failure;
use crate::reply::{Json, Reply};
use crate::unread::Asked;
use crate::updates::Updates;
use crate::view::View;

/// What waits while a room is busy.
pub enum Held {
    Call(Box<Errand>),
    /// The driver's.
    Answer(u64, Result<Done, Error<Refusal>>),
}

/// A call that waits for the driver.
pub struct Pending {
    asker: Asker,
    call: Call,
    room: Option<RoomId>,
    /// It waits for a read, and then begins again with that.
    awaits: Option<Read>,
    /// Its account's later calls in the room wait for that too.
    hold: Option<Hold>,
    /// Those that it has waited for.
    reads: Vec<Read>,
    /// It has joined, and waits for a read of what the room had by then.
    has_joined: bool,
    asked: Asked,
    /// Of the community that it makes.
    founder: Option<Secret>,
    /// It has had its effect, and waits only for that to be [saved](Step::Save).
    answer: Option<Value>,
    reply: Reply,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Read {
    /// For what the call has named, and the node [lacks](Failure::Missing).
    Missing,
    /// The same, if that is in the call's room.
    InRoom,
    /// Of the account's list of rooms. The call may then lack something in one of those.
    Rooms,
    /// Of the log of its room, whose records have [forbidden](Failure::Denied) it.
    Denial,
    /// Of the log of a room that is [behind](Failure::Behind). It alone may come again.
    Behind,
    /// Of a room that the node follows, before a join. All that comes after it is news, which no clock could tell.
    Look(RoomId),
}

impl Pending {
    /// The room that it has looked at, if it is a join of this account's, and when.
    pub fn look_of(&self, account: AccountId) -> Option<(RoomId, Asked)> {
        let Some(&Read::Look(room)) = self.reads.last() else { return None };
        (self.asker.account == account).then_some((room, self.asked))
    }
}

impl Engine {
    pub(super) fn dispatch(
        &mut self,
        Errand { user, call, reply, .. }: Errand,
        has_waited: bool,
    ) -> anyhow::Result<()> {
        if reply.is_closed() {
            return Ok(());
        }
        match self.begin(user, &call) {
            Ok(Continue(asker))
                if !self.queues.is_empty()
                    && let Some(key) = Key::of(asker.account, &call)
                    && self.queues.is_held(&key) =>
            {
                if self.queues.is_full(&key) {
                    return self.answer(reply, Err(Error::Busy.into()));
                }
                let errand = Errand { user: Some(asker.user), call, reply, follows: false };
                self.queues.push(&key, errand);
                Ok(())
            }
            Ok(Continue(asker)) => {
                let rooms = awaited_reviews(self.view(&asker), &call);
                if has_waited || rooms.is_empty() {
                    return self.attempt(asker, call, reply, Vec::new(), &[]);
                }
                let errand = Errand { user: Some(asker.user), call, reply, follows: false };
                self.held.push((rooms, Held::Call(errand.into())));
                Ok(())
            }
            Ok(Break(value)) => self.answer(reply, Ok(value.into())),
            Err(failure) => self.answer(reply, Err(failure)),
        }
    }

    /// Takes the calls that have queued behind a read, until one of them must wait for another.
    fn resume(&mut self, key: &Key) -> anyhow::Result<()> {
        while let Some((Errand { user, call, reply, .. }, made)) = self.queues.pop(key) {
            if reply.is_closed() {
                continue;
            }
            let reads = made.iter().filter(|it| it.1.is_none()).map(|it| it.0).collect();
            match self.begin(user, &call) {
                Ok(Continue(asker)) => self.attempt(asker, call, reply, reads, &made)?,
                Ok(Break(value)) => self.answer(reply, Ok(value.into()))?,
                Err(failure) => self.answer(reply, Err(failure))?,
            }
        }
        Ok(())
    }

    fn attempt(
        &mut self,
        mut asker: Asker,
        call: Call,
        reply: Reply,
        mut reads: Vec<Read>,
        made: &[Made],
    ) -> anyhow::Result<()> {
        let has_asked = reads.contains(&Read::Missing);
        let before = (!has_asked).then(|| self.notifier.read_before(self.view(&asker), &call));
        let step = match before.flatten() {
            Some(request) => Ok(Step::Read(request)),
            None => self.step(&asker, call.clone()),
        };
        let mut answer = None;
        let (request, awaits) = match step {
            Ok(Step::Save(account, value)) => {
                (asker.account, answer) = (account, Some(value));
                (Request::BackUp, None)
            }
            Ok(Step::Read(request)) => (request, Some(Read::Missing)),
            // The driver has the last word. But if it refused this before the read, later sends would pass it.
            Ok(Step::Ask(Request::In(room, Action::Send { ref content, ref label, .. })))
                if let Err(failure) = self.view(&asker).check_post(room, content, label)
                    && let Some((request, read)) =
                        self.read_against(&failure, &asker, &call, &reads) =>
            {
                (request, Some(read))
            }
            Ok(Step::Ask(request)) => {
                match self.model.driver.shared_room(asker.account, &request) {
                    Some(room) if reads.last() != Some(&Read::Look(room.id())) => {
                        (Request::Look(room), Some(Read::Look(room.id())))
                    }
                    Some(_) => (request, None),
                    None => {
                        // A look that finds the node's members removed has lacked the room's key.
                        reads.retain(|it| !matches!(it, Read::Look(_)));
                        (request, None)
                    }
                }
            }
            // It may confirm a mark that an earlier call has moved.
            Ok(Step::Answer(value)) if matches!(call, Call::MarkRead { .. }) => {
                self.answers_to_marks.push((asker.account, reply, value.into()));
                return Ok(());
            }
            Ok(Step::Answer(value)) => return self.answer(reply, Ok(value.into())),
            Ok(Step::Updates(updates)) => return self.tell(asker, &call, reply, &updates),
            Ok(Step::Search(plan)) => {
                self.searches.add(asker, plan, reply, self.model.clock().instant());
                return Ok(());
            }
            Err(failure) => match self.read_against(&failure, &asker, &call, &reads) {
                Some((request, read)) => (request, Some(read)),
                None => return self.answer(reply, Err(failure)),
            },
        };
        // That read has just failed for the call before it in its queue.
        if let Some((_, Some(error))) = made.iter().find(|it| Some(it.0) == awaits) {
            return self.answer(reply, Err(error.clone().into()));
        }
        // A public message leaves before the read that it takes could be refused.
        if let Request::In(room, Action::Send { .. }) = request
            && self
                .model
                .driver
                .room(asker.account, room)
                .is_ok_and(|it| it.address.kind.is_public())
            && let Err(refusal) = asker.may_read()
        {
            return self.answer(reply, Err(refusal.into()));
        }
        // A node that is cut off would otherwise take a read's whole deadline to refuse each message.
        if let Request::In(room, Action::Send { .. }) = request
            && self.model.uplink.hold_up(room).is_some()
            && self.model.driver.room(asker.account, room).is_ok()
            && let Some(refusal) = self.model.driver.probe(asker.account, room)
        {
            return self.answer(reply, Err(refusal.into()));
        }
        if let Request::In(room, Action::Send { .. }) = request
            && let Some(last) = self.view(&asker).last_in_slow_mode(room)?
        {
            self.model.driver.on_last_message(room, &last.message);
        }
        let room = match request {
            Request::In(room, _) => Some(room),
            Request::Look(address) => Some(address.id()),
            _ => None,
        };
        let asked = Asked {
            time: self.model.clock().wall(),
            number: self.model.messages.timeline.number(),
        };
        let (has_joined, hold) = (false, None);
        let founder = if let Request::Found(it) = &request { Some(it.founder) } else { None };
        self.request(
            request,
            Pending {
                asker,
                call,
                room,
                awaits,
                hold,
                reads,
                has_joined,
                asked,
                founder,
                answer,
                reply,
            },
        );
        Ok(())
    }

    /// The read that may yet show the `failure` to be wrong, unless the call has had it. So no lasting refusal comes
    /// from a node that is merely behind.
    fn read_against(
        &self,
        failure: &Failure,
        asker: &Asker,
        call: &Call,
        reads: &[Read],
    ) -> Option<(Request, Read)> {
        let unless_made = |request, read| (!reads.contains(&read)).then_some((request, read));
        // The account may have joined the room through a sibling just now.
        let rooms = || {
            unless_made(Request::RefreshBackup, Read::Rooms)
                .filter(|_| self.model.notes.has_siblings())
        };
        match failure {
            Failure::Behind(room) => Some((Request::FreshenLog(*room), Read::Behind)),
            Failure::Missing(request, _) => {
                let is_in_room = matches!(**request, Request::In(..));
                unless_made(
                    Request::clone(request),
                    if is_in_room { Read::InRoom } else { Read::Missing },
                )
            }
            Failure::Refused(it) if it.code == client::Code::NotFound && reads.is_empty() => {
                rooms()
            }
            Failure::Denied(_) => {
                let room = self.view(asker).find_room(call.room()?).ok()?;
                let is_out = self.model.driver.room(asker.account, room).is_err();
                rooms()
                    .filter(|_| is_out)
                    .or_else(|| unless_made(Request::RefreshLog(room), Read::Denial))
            }
            Failure::Refused(_) | Failure::Disk(_) => None,
        }
    }

    /// A call that waits for updates is answered only with some.
    fn tell(
        &mut self,
        asker: Asker,
        call: &Call,
        reply: Reply,
        updates: &Updates,
    ) -> anyhow::Result<()> {
        let Updates { cursor, more, .. } = *updates;
        let Some(call) = updates.is_empty().then(|| call.wait_after(cursor)).flatten() else {
            return self
                .answer(reply, Ok(Json { cursor: Some((cursor, more)), ..Json::new(updates) }));
        };
        let errand = Errand { user: Some(asker.user), call, reply, follows: false };
        match more && cursor < self.model.messages.timeline.number() {
            true => self.queue_errand(errand),
            false => {
                let now = self.model.clock().instant();
                self.waiting.add(asker.account, errand, cursor, cursor, now)
            }
        }
        Ok(())
    }

    fn request(&mut self, request: Request, mut pending: Pending) -> u64 {
        let key = pending.awaits.and_then(|_| Key::of(pending.asker.account, &pending.call));
        pending.hold = key.map(|key| self.queues.hold(key));
        let number = self.model.request(pending.asker.account, request);
        self.pending.insert(number, pending);
        number
    }

    /// Takes the driver's answer.
    pub(super) fn conclude(
        &mut self,
        number: u64,
        done: Result<Done, Error<Refusal>>,
    ) -> anyhow::Result<()> {
        let Pending { awaits, hold, .. } = &self.pending[&number];
        let hold = hold
            .clone()
            .zip(*awaits)
            .map(|(hold, read)| (hold, (read, done.as_ref().err().cloned())));
        self.go_on(number, done)?;
        let Some((hold, read)) = hold.filter(|_| !self.pending.contains_key(&number)) else {
            return Ok(());
        };
        self.queues.end(&hold, read);
        self.resume(&hold.key)
    }

    /// The call gets its answer, or takes its next step, unless that must wait for a busy room.
    fn go_on(&mut self, number: u64, done: Result<Done, Error<Refusal>>) -> anyhow::Result<()> {
        let Pending { asker, call, room, awaits, has_joined, .. } = &self.pending[&number];
        let is_read = *has_joined
            || matches!(
                call,
                Call::Messages(_)
                    | Call::Refresh { .. }
                    | Call::Download { .. }
                    | Call::Preview { .. }
            );
        let shows_room = done
            .as_ref()
            .is_ok_and(|it| is_read || awaits.is_some() || matches!(it, Done::Sent(_)));
        let is_for_more =
            matches!(call, Call::Subscribe(_) | Call::Notify { .. } | Call::Unignore { .. });
        let mut rooms = BTreeSet::from_iter(room.filter(|_| shows_room));
        if is_for_more && shows_room && self.model.driver.account(asker.account).is_some() {
            rooms.extend(self.view(asker).rooms());
        }
        let may_be_early = is_for_more || matches!(done, Ok(Done::Sent(_)));
        for &room in &rooms {
            if !(self.model.messages.is_busy(room)
                || may_be_early && self.model.driver.is_catching_up(room))
            {
                self.place(room)?;
            }
        }
        rooms.retain(|room| self.model.messages.is_busy(*room));
        if !rooms.is_empty() {
            self.held.push((rooms, Held::Answer(number, done)));
            return Ok(());
        }
        let pending = self.pending.remove(&number).expect("it was asked");
        let Pending { asker: Asker { account, .. }, room, asked, .. } = pending;
        if let Some(room) = room.filter(|_| pending.has_joined) {
            self.unread.end_entry(&self.model, account, room, number);
            return self.answer(pending.reply, Ok(json!({ "room": room }).into()));
        }
        // A lasting refusal would say that nothing was published before its user was revoked.
        let done = self.model.driver.account(account).ok_or(Error::Unconfirmed).and(done);
        if let (Ok(_), Some(read)) = (&done, pending.awaits) {
            let Pending { asker, call, reply, mut reads, .. } = pending;
            if read == Read::Behind && reply.is_closed() {
                return Ok(());
            }
            reads.push(read);
            return self.attempt(asker, call, reply, reads, &[]);
        }
        let done = done.map_err(Failure::from);
        if let Err(denial @ Failure::Denied(_)) = &done
            && let Some((request, read)) =
                self.read_against(denial, &pending.asker, &pending.call, &pending.reads)
        {
            self.request(request, Pending { room: None, awaits: Some(read), ..pending });
            return Ok(());
        }
        if let (Ok(Done::Sent(id)), Some(room)) = (&done, room)
            && let Some(edit) = outlived_edit(&self.model.messages.timeline, room, *id)?
        {
            self.request(Request::In(room, edit), pending);
            return Ok(());
        }
        if let Ok(Done::Joined(room)) = done
            && self.unread.on_join(
                &mut self.model,
                account,
                room,
                asked,
                pending.reads.last() == Some(&Read::Look(room)),
            )?
        {
            let pending = Pending { room: Some(room), has_joined: true, ..pending };
            let read = self.request(Request::In(room, Action::Refresh), pending);
            self.unread.begin_entry(account, room, read);
            return Ok(());
        }
        let Pending { asker, call, founder, answer, reply, .. } = pending;
        let result = done.and_then(|done| {
            Ok(Json::from(match (done, call, room) {
                (_, Call::Messages(query), Some(room)) => {
                    self.timed(&asker, |view, _| view.page(room, &query))?
                }
                (_, Call::Download { message, piece, .. }, Some(room)) => {
                    json!(self.view(&asker).find_piece(room, &message, Some(piece))?)
                }
                (_, Call::Preview { message, .. }, Some(room)) => {
                    json!(self.view(&asker).find_piece(room, &message, None)?)
                }
                (Done::Sent(id), _, Some(room)) => {
                    let placed = self.model.messages.place_alone(room, id)?;
                    self.unread.correct_marks(&mut self.model, room, placed)?;
                    return Ok(Json::new(&self.view(&asker).posted(room, id)?));
                }
                (Done::Joined(room), ..) if let Some(founder) = founder => {
                    super::community::founded(&self.model, room, founder)
                }
                (_, Call::SetRules { recent: Some(recent), .. }, Some(room))
                    if let Some(note) = self.view(&asker).unsilenced(room, recent)? =>
                {
                    json!({ "warning": note })
                }
                (Done::Warning(warning), ..) => json!({ "warning": warning }),
                (Done::Channel(id), ..) => json!({ "channel": id }),
                (Done::Joined(room), ..) => json!({ "room": room }),
                (Done::Link(link), ..) => json!({ "link": link.to_string() }),
                _ => answer.unwrap_or(json!({})),
            }))
        });
        self.answer(reply, result)
    }

    pub(super) fn answer(
        &mut self,
        reply: Reply,
        result: Result<Json, Failure>,
    ) -> anyhow::Result<()> {
        let result = match result {
            Ok(value) => Ok(value),
            Err(
                Failure::Refused(refusal) | Failure::Missing(_, refusal) | Failure::Denied(refusal),
            ) => Err(refusal),
            Err(Failure::Behind(_)) => return self.answer(reply, Err(Error::Unread.into())),
            Err(Failure::Disk(error)) => return Err(error),
        };
        self.answers.push((reply, result));
        Ok(())
    }

    /// The room is no longer busy, or else its review is overdue.
    pub(super) fn release(&mut self, room: RoomId) -> anyhow::Result<()> {
        let is_over = !self.model.messages.is_busy(room);
        let free = self.held.extract_if(.., |(rooms, held)| {
            (is_over || matches!(held, Held::Call(it) if shows_all_rooms(&it.call)))
                && rooms.remove(&room)
                && rooms.is_empty()
        });
        for (_, held) in Vec::from_iter(free) {
            match held {
                Held::Call(errand) => self.queue_released(*errand),
                Held::Answer(number, done) => self.conclude(number, done)?,
            }
        }
        Ok(())
    }
}

fn shows_all_rooms(call: &Call) -> bool {
    matches!(call, Call::Me {} | Call::Updates { .. } | Call::LiveUpdates { .. })
}

/// The rooms whose reviews `call` must wait for. One that begins later is of a change that came
/// after the call, and to wait for those too could last for ever.
fn awaited_reviews(view: View, call: &Call) -> BTreeSet<RoomId> {
    let name = match call {
        _ if shows_all_rooms(call) => None,
        Call::Search(search) => search.room.as_ref(),
        Call::Messages(query) => Some(&query.room),
        Call::MarkRead { room, .. } | Call::Reports { room, .. } => Some(room),
        _ => return BTreeSet::new(),
    };
    let is_shown = |room: &RoomId| {
        view.driver.room(view.asker.account, *room).is_ok()
            && !(shows_all_rooms(call) && view.messages.is_overdue(*room))
            && name.is_none_or(|it| view.find_room(it).ok() == Some(*room))
    };
    view.timeline.unreviewed.iter().copied().filter(is_shown).collect()
}
