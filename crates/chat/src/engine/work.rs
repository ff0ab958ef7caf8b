//! Sorts all that comes to the engine by whose it is, and does it in turns.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use base::Instant;
use chat_store::timeline::Timeline;
use rooms::{RoomId, Scope, Subject, Ticket};
use sessions::size;

use super::waiting::Due;
use super::{Engine, Errand};
use crate::call::Call;
use crate::model::Model;

/// A turn takes up no more work after this time, or after so many bytes of messages.
const TURN: Duration = Duration::from_millis(5);
const TURN_BYTES: usize = 128 << 10;
/// No turn begins later than this in a round, whose answers wait for its end. Calls that have news get at least half as long.
const ROUND: Duration = Duration::from_millis(20);
/// A stream ends once so many bytes wait of its room, or of all, and pages bring the rest.
const MAX_BACKLOG: usize = 4 << 20;
const MAX_JOINT_BACKLOG: usize = 64 << 20;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Party {
    /// By their number. Sign-ups have none.
    User(Option<u32>),
    /// What the network brings.
    Mail(Subject),
    Lists(RoomId),
    Index,
    Sweep,
    Erase,
}

pub enum Work {
    Call(Errand),
    /// One that has waited for a busy room. Thousands may have.
    Released(Errand),
    /// With the number of its call.
    Reply(u64, mesh::Reply),
    /// This stream has ended here.
    Overrun(u64),
    /// The part of a list after this row.
    List(Ticket, RoomId, Scope, i64),
    /// Gets a room turns while it is busy.
    Busy,
    Index,
    Sweep,
    Erase,
}

impl Work {
    /// The change that has made a room busy need not wait to be answered.
    fn is_of_publish(&self) -> bool {
        matches!(self, Self::Reply(_, mesh::Reply::Tried { .. } | mesh::Reply::Published(_)))
    }
}

impl Errand {
    fn party(&self) -> Party {
        Party::User(self.user.as_ref().map(|it| it.number))
    }
}

impl Engine {
    pub fn take_errand(&mut self, errand: Errand) {
        let (Model { accounts, messages, .. }, user) = (&self.model, errand.user.as_ref());
        if let (true, Call::Updates { after: Some(after), .. }) = (errand.follows, &errand.call)
            && let Some(account) = user.and_then(|it| accounts.of_user(&it.key))
        {
            let (cursor, now) = (*after, self.model.clock().instant());
            return self.waiting.add(account, errand, cursor, messages.timeline.number(), now);
        }
        self.queue_errand(errand);
    }

    pub(super) fn queue_errand(&mut self, errand: Errand) {
        self.queue(errand.party(), Work::Call(errand), 0);
    }

    pub(super) fn queue_released(&mut self, errand: Errand) {
        self.queue(errand.party(), Work::Released(errand), 0);
    }

    /// The core's reply to what the host was [given](crate::Host::submit).
    pub fn take_reply(&mut self, number: u64, reply: mesh::Reply) {
        let Some(ticket) = self.model.uplink.ticket(number) else {
            return self.on_reply(number, reply);
        };
        let party = Party::Mail(ticket.subject());
        let (bytes, work) = match &reply {
            _ if self.model.uplink.is_cut(number) => return,
            mesh::Reply::Event(_) if self.is_overrun(&party) => {
                self.model.uplink.cut(number);
                (0, Work::Overrun(number))
            }
            mesh::Reply::Event(event) | mesh::Reply::Again { event, .. } => {
                (size(&event.message), Work::Reply(number, reply))
            }
            mesh::Reply::Page(Ok(page)) => {
                (page.messages.iter().map(size).sum(), Work::Reply(number, reply))
            }
            _ => (0, Work::Reply(number, reply)),
        };
        self.queue(party, work, bytes);
    }

    fn queue(&mut self, party: Party, work: Work, bytes: usize) {
        self.turns.push(party, work, bytes, self.model.clock().instant());
    }

    fn on_reply(&mut self, number: u64, reply: mesh::Reply) {
        let model = &mut self.model;
        let Some(reply) = model.notes.on_reply(&mut model.driver, number, reply) else { return };
        let readers = match (&reply, model.uplink.ticket(number)) {
            (mesh::Reply::Event(_), Some(ticket)) => model.followers(ticket),
            (mesh::Reply::Page(_), Some(ticket)) => model.readers(ticket).into(),
            _ => Rc::default(),
        };
        model.uplink.on_reply(&mut model.driver, number, &readers, reply);
    }

    fn is_overrun(&self, party: &Party) -> bool {
        let most = if self.turns.bytes() < MAX_JOINT_BACKLOG { MAX_BACKLOG } else { TURN_BYTES };
        self.turns.bytes_of(party) > most
    }

    pub(super) fn has_work(&self) -> bool {
        !self.turns.is_idle() || self.chores().next().is_some()
    }

    /// What the timeline has left for later.
    fn chores(&self) -> impl Iterator<Item = (Party, Work)> {
        let Timeline { unindexed, forgotten, .. } = &self.model.messages.timeline;
        self.model
            .messages
            .busy_rooms()
            .map(|room| (Party::Mail(Subject::Room(room)), Work::Busy))
            .chain((!unindexed.is_empty()).then_some((Party::Index, Work::Index)))
            .chain((!forgotten.is_empty()).then_some((Party::Sweep, Work::Sweep)))
            .chain(
                self.model.messages.timeline.has_to_erase().then_some((Party::Erase, Work::Erase)),
            )
    }

    pub(super) fn list(
        &mut self,
        ticket: Ticket,
        room: RoomId,
        scope: Scope,
        after: i64,
    ) -> Result<()> {
        let (posts, rest) = self.model.messages.timeline.list(room, scope, after)?;
        self.model.driver.on_listed(ticket, posts.into_iter().map(|it| it.post), rest.is_none());
        if let Some(after) = rest {
            self.queue(Party::Lists(room), Work::List(ticket, room, scope, after), 0);
        }
        Ok(())
    }

    pub(super) fn work_a_round(&mut self) -> Result<()> {
        for (party, work) in Vec::from_iter(self.chores()) {
            if !self.turns.has_work(&party) {
                self.queue(party, work, 0);
            }
        }
        let round = self.model.clock().instant();
        self.take_turns(round)?;
        self.spread_news();
        let mut now = self.model.clock().instant();
        let end = (round + ROUND).max(now + ROUND / 2);
        while now < end
            && let Some(Due { errand, is_quick, .. }) = self.waiting.take_due(now)
        {
            match is_quick {
                true => self.dispatch(errand, false)?,
                false => self.queue_errand(errand),
            }
            now = self.model.clock().instant();
        }
        self.drain()?;
        self.take_turns(round)
    }

    fn take_turns(&mut self, round: Instant) -> Result<()> {
        while self.model.clock().since(round) < ROUND
            && let Some(party) = self.turns.begin_turn()
        {
            let start = self.model.clock().instant();
            self.work_a_turn(&party, start)?;
            self.drain()?;
            self.turns.end_turn(party, self.model.clock().since(start));
        }
        Ok(())
    }

    fn work_a_turn(&mut self, party: &Party, start: Instant) -> Result<()> {
        // A room may be judged whole after each turn, so a long log must come in large parts.
        let (mut taken, mut time, for_log) = (0, TURN, TURN.max(self.turns.last_turn(party) / 3));
        while taken < TURN_BYTES && self.model.clock().since(start) < time {
            let next = match *party {
                Party::Mail(Subject::Room(room)) if self.model.messages.is_busy(room) => {
                    let Some(next) = self.turns.pop_if(party, Work::is_of_publish) else {
                        self.work_off(room)?;
                        continue;
                    };
                    Some(next)
                }
                _ => self.turns.pop(party),
            };
            let Some((work, bytes)) = next else { break };
            let is_of_log = matches!(&work, Work::Reply(number, mesh::Reply::Event(_))
                if self.model.uplink.ticket(*number).is_some_and(|it| it.is_of_log()));
            (taken, time) = if is_of_log { (taken, for_log) } else { (taken + bytes, TURN) };
            match work {
                Work::Call(errand) => self.dispatch(errand, false)?,
                Work::Released(errand) => self.dispatch(errand, true)?,
                Work::Reply(number, reply) => self.on_reply(number, reply),
                Work::Overrun(number) => self.model.uplink.end_cut(&mut self.model.driver, number),
                Work::List(ticket, room, scope, after) => self.list(ticket, room, scope, after)?,
                Work::Busy => {}
                Work::Sweep => self.repeat(start, |it| it.messages.timeline.sweep())?,
                Work::Erase => self.repeat(start, |it| it.messages.erase_next(&it.driver))?,
                Work::Index => self.repeat(start, |it| it.messages.timeline.index_next())?,
            }
        }
        Ok(())
    }

    /// For as long as there is more, and the turn that had this `start` lasts.
    fn repeat(&mut self, start: Instant, step: fn(&mut Model) -> Result<bool>) -> Result<()> {
        while step(&mut self.model)? && self.model.clock().since(start) < TURN {}
        Ok(())
    }

    /// Does a small part of what keeps the room busy.
    fn work_off(&mut self, room: RoomId) -> Result<()> {
        let Self { model, unread, .. } = self;
        if model.messages.timeline.unreviewed.contains(&room) {
            model.messages.review_next(&model.driver, room)?;
        } else {
            if let Some(placed) = model.messages.place_next(room)? {
                unread.correct_marks(model, room, placed)?;
            }
            unread.adopt_marks(model, room)?;
        }
        if !self.model.messages.is_busy(room) {
            self.drain()?;
        }
        if self.model.messages.is_busy(room) { Ok(()) } else { self.release(room) }
    }
}
