//! The life of a link: hello, accounts opened, and everything settled when it ends.

use std::net::SocketAddr;
use std::time::Duration;

use base::{NodeId, codec};
use ledger::Admission;

use crate::core::Core;
use crate::link::{Greeting, Link};
use crate::machine::{LinkId, Output};
use crate::overlay::{Claim, Role};
use crate::wire::frame::{Contacts, Frame, Hello, Welcome};

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_GREETING: usize = 1024;
/// A peer waits for our hello before it sends much, and for our welcome before it asks for work.
const MAX_EARLY_BYTES: usize = 128 << 10;
/// Two links to one peer that start this close together, in opposite directions, are a race.
const RACE: Duration = Duration::from_secs(2);

impl Core {
    pub(crate) fn on_link_up(
        &mut self,
        id: LinkId,
        peer: NodeId,
        reached_at: SocketAddr,
        dialed: bool,
    ) {
        self.dials.on_result(self.now.instant, reached_at);
        if peer == self.id || self.links.greeting.len() >= MAX_GREETING {
            return self.out.push(Output::Close { link: id });
        }
        let greeting =
            Greeting { peer, reached_at, dialed, since: self.now.instant, early: Vec::new() };
        self.links.greeting.insert(id, greeting);
        let hello = Hello {
            credential: self.credential.clone(),
            operator: self.ledger.own_name().map(Into::into),
            address: self.address,
            directory: self.gossip.directory().version(),
            clock: self.now.wall,
            checkpoint: self.ledger.last_checkpoint(&peer),
        };
        self.send(id, Frame::Hello(Box::new(hello)));
    }

    /// Takes a frame from a link that is not open yet.
    pub(crate) fn on_early_frame(&mut self, id: LinkId, frame: Frame) {
        let Some(greeting) = self.links.greeting.get_mut(&id) else { return };
        match frame {
            Frame::Hello(hello) => self.on_hello(id, *hello),
            frame if greeting.early.len() + codec::encoded_len(&frame) <= MAX_EARLY_BYTES => {
                codec::encode_into(&frame, &mut greeting.early)
            }
            _ => self.close(id, "too much before its hello"),
        }
    }

    fn on_hello(&mut self, id: LinkId, hello: Hello) {
        let Some(greeting) = self.links.greeting.swap_remove(&id) else { return };
        let (peer, now) = (greeting.peer, self.now.instant);
        if let Some((old_id, old)) = self.links.to(&peer) {
            // Both ends must keep the same link: in a race, the one that the lower id dialed.
            let race = old.dialed != greeting.dialed && greeting.since - old.since < RACE;
            if old.peer != peer || (race && old.dialed == (self.id < peer)) {
                return self.close(id, "a second link to the same peer");
            }
            self.close(old_id, "replaced by a newer link");
        }
        let agreed = hello.checkpoint == self.ledger.last_checkpoint(&peer);
        if agreed {
            self.overlay.former.shift_remove(&peer);
        }
        let needed = !agreed || self.replica_wants(&peer);
        let newcomer = hello.directory == 0 && !greeting.dialed;
        if newcomer
            && !(needed || self.links.keepers.contains(&peer) || self.gossip.admits_newcomer(now))
        {
            let referrals = self.referrals();
            return self.turn_away(id, referrals);
        }
        let directory = self.gossip.directory();
        let credential = hello.credential.filter(|it| !directory.is_revoked(it));
        let operator_seat = credential.as_ref().map(|it| it.operator_seat());
        let member =
            credential.as_ref().and_then(|it| directory.verify(&self.charter, it, &peer).ok());
        let (role, seat) = (self.role_for(&peer, member.is_some()), self.cell_of(&peer));
        let claim = match member {
            // A revoked store still hands its copies over.
            None if self.replica_wants(&peer) => Claim::Needed,
            None => Claim::Stranger,
            Some(_) if role == Role::Visitor && !needed => Claim::Visitor,
            Some(_) => Claim::Needed,
        };
        if !self.make_room(claim) {
            let contacts = if newcomer { self.referrals() } else { self.introductions(seat) };
            return self.turn_away(id, contacts);
        }
        let admission =
            member.map_or(Admission::Stranger, |it| Admission::Member { operator: it.operator });
        let account = match self.ledger.open(now, peer, admission, hello.checkpoint) {
            Ok(account) => account,
            Err(error) => return self.close(id, &error.to_string()),
        };
        let link = Link { clock: hello.clock, ..Link::new(self.now, &greeting, account) };
        self.links.insert(
            id,
            Link {
                member: member.is_some(),
                operator_seat: member.and(operator_seat),
                address: hello.address,
                role,
                seat,
                ..link
            },
        );
        if let Some(credential) = member.and(credential) {
            self.on_member(id, credential, hello.operator.as_deref());
        }
        self.out.push(Output::Rank { link: id, rank: self.ledger.standing(account).rank() });
        self.send_place(id, !greeting.dialed);
        self.gossip.link_up(now, peer, hello.directory);
        self.keeper_link_up(peer);
        let mut early = &greeting.early[..];
        while let Ok((frame, rest)) = codec::decode_prefix(early) {
            early = rest;
            self.on_frame(id, frame);
        }
    }

    fn turn_away(&mut self, id: LinkId, contacts: Contacts) {
        self.tell_place(id, Welcome::NoRoom, contacts);
        self.close(id, "no room");
    }

    pub(crate) fn close(&mut self, id: LinkId, why: &str) {
        tracing::debug!(link = id.0, why, "closing a link");
        self.out.push(Output::Close { link: id });
        self.on_link_down(id);
    }

    pub(crate) fn on_link_down(&mut self, id: LinkId) {
        self.links.greeting.swap_remove(&id);
        let Some(mut link) = self.links.remove(id) else { return };
        let now = self.now.instant;
        self.on_link_closed(id, &mut link);
        if let Some(contact) = link.contact().filter(|_| self.is_awaited(&link)) {
            // Those whose checkpoint may differ from ours are forgotten last.
            self.overlay.former.sort_by_cached_key(|peer, _| self.ledger.doubt(peer));
            self.overlay.remember(now, contact);
        }
        if !link.is_ready() && link.member {
            self.ledger.forget_if_blank(&link.peer);
        }
    }

    pub(crate) fn expire_greetings(&mut self) {
        let late = |greeting: &Greeting| self.now.instant - greeting.since > HELLO_TIMEOUT;
        let ids: Vec<_> =
            self.links.greeting.iter().filter(|(_, it)| late(it)).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.close(id, "no hello"));
        self.links.greeting.shrink_to_fit();
    }
}
