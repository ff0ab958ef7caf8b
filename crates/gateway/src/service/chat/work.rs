//! Sorts all that comes to the engine by whose it is, and does it in turns.

use std::time::{Duration, Instant};

use anyhow::Result;
use rooms::Subject;

use super::Errand;
use super::engine::Engine;
use crate::service::mailbox::{Mail, size};

/// A turn takes up no more work after this time, or after so many bytes of messages.
const TURN: Duration = Duration::from_millis(5);
const TURN_BYTES: usize = 128 << 10;
/// No turn begins later than this in a round, whose answers wait for its end.
const ROUND: Duration = Duration::from_millis(20);
/// A stream ends once so many bytes wait of its room, or of all, and pages bring the rest.
const MAX_BACKLOG: usize = 4 << 20;
const MAX_JOINT_BACKLOG: usize = 64 << 20;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Party {
    /// By their key. Sign-ups have none.
    User(Option<String>),
    /// What the network brings.
    Mail(Subject),
    Index,
}

pub enum Work {
    Call(Errand),
    /// With the number of its call.
    Reply(u64, mesh::Reply),
    /// This stream has ended here.
    Overrun(u64),
    Index,
}

impl Engine {
    pub fn take_errand(&mut self, errand: Errand) {
        let party = Party::User(errand.user.as_ref().map(|it| it.key.clone()));
        self.turns.push(party, Work::Call(errand), 0);
    }

    pub fn take_mail(&mut self, mail: Mail) {
        for (number, reply) in mail.replies() {
            let Some(ticket) = self.uplink.ticket(number) else {
                self.on_reply(number, reply);
                continue;
            };
            let party = Party::Mail(ticket.subject());
            let (bytes, work) = match &reply {
                _ if self.uplink.is_cut(number) => continue,
                mesh::Reply::Event(_) if self.is_overrun(&party) => {
                    self.uplink.cut(number);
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
            self.turns.push(party, work, bytes);
        }
    }

    fn is_overrun(&self, party: &Party) -> bool {
        let most = if self.turns.bytes() < MAX_JOINT_BACKLOG { MAX_BACKLOG } else { TURN_BYTES };
        self.turns.bytes_of(party) > most
    }

    pub fn has_work(&self) -> bool {
        !self.turns.is_idle() || !self.timeline.unindexed.is_empty()
    }

    pub fn work_a_round(&mut self) -> Result<()> {
        if !self.timeline.unindexed.is_empty() && !self.turns.has_work(&Party::Index) {
            self.turns.push(Party::Index, Work::Index, 0);
        }
        let round = Instant::now();
        while round.elapsed() < ROUND
            && let Some(party) = self.turns.begin_turn()
        {
            let (start, mut taken) = (Instant::now(), 0);
            while let Some((work, bytes)) = self.turns.pop(&party) {
                match work {
                    Work::Call(errand) => self.dispatch(errand)?,
                    Work::Reply(number, reply) => self.on_reply(number, reply),
                    Work::Overrun(number) => self.uplink.end_cut(&mut self.driver, number),
                    Work::Index => while self.timeline.index_next()? && start.elapsed() < TURN {},
                }
                taken += bytes;
                if taken >= TURN_BYTES || start.elapsed() >= TURN {
                    break;
                }
            }
            self.drain()?;
            self.turns.end_turn(party, start.elapsed());
        }
        Ok(())
    }
}
