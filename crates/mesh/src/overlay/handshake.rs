//! The life of a link: hello, a place, accounts opened, and everything settled when it ends.

use std::net::SocketAddr;
use std::time::Duration;

use base::{COPIES, NodeId};
use ledger::Admission;
use membership::Abilities;

use super::greetings::Greeting;
use super::room::{self, Room};
use super::{Action, Context, Overlay, joining, silence};
use crate::link::{Link, Role};
use crate::machine::{LinkId, Output};
use crate::wire::frame::Frame;
use crate::wire::meeting::{Contacts, Hello, MAX_FORKS, Note, Place, Seeks, Software, Welcome};

/// Two links to one peer that start this close together, in opposite directions, are a race.
const RACE: Duration = Duration::from_secs(2);
/// The longest that a slow link with a frame under way outlasts the last word of its peer.
const SLOW_DEATH: Duration = Duration::from_secs(35);

impl Overlay {
    pub fn on_link_up(
        &mut self,
        cx: &mut Context,
        id: LinkId,
        peer: NodeId,
        reached_at: SocketAddr,
        dialed: bool,
    ) {
        let now = cx.now.instant;
        if dialed {
            self.dialer.on_connected(now, reached_at);
            self.dial_soon(now);
        }
        if !self.custody.may_greet(cx, &peer) {
            return self.close(cx, id, "its checkpoint is not yet saved");
        }
        let seeks = match dialed {
            true if self.entries.seeks_at(&peer) => Some(Seeks::Entry),
            true if self.shortcuts.wants(&peer) => Some(Seeks::Shortcut),
            _ => None,
        };
        let greeting = Greeting::new(now, peer, reached_at, dialed, seeks == Some(Seeks::Shortcut));
        match self.greetings.room_for(&greeting) {
            Room::Free if peer != self.id => {}
            Room::InPlaceOf(other) if peer != self.id => self.close(cx, other, "no hello yet"),
            _ => return self.close(cx, id, "no room to greet it"),
        }
        self.greetings.insert(id, greeting);
        let hello = Hello {
            credential: self.credential.clone(),
            introduction: cx.ledger.introduction(),
            address: self.whereabouts.address(),
            directory: cx.gossip.directory().version(),
            clock: cx.now.wall,
            checkpoint: cx.ledger.last_checkpoint(&peer),
            seeks,
            software: Software::ours(),
            forks: cx.ledger.forks(&peer).take(MAX_FORKS).collect(),
        };
        let frame = Frame::Hello(Box::new(hello));
        self.actions.push_back(Action::Output(Output::Send { link: id, frame }));
    }

    /// Takes a frame from a link that is not open.
    pub fn on_early_frame(&mut self, cx: &mut Context, id: LinkId, frame: Frame) {
        let Some(greeting) = self.greetings.get_mut(id) else { return };
        let Frame::Hello(hello) = frame else {
            if !greeting.keep(&frame) {
                self.close(cx, id, "too much before its hello");
            }
            return;
        };
        let Some((old_id, old)) = cx.links.to(&greeting.peer) else {
            let greeting = self.greetings.remove(id).expect("it was just found");
            return self.on_hello(cx, id, &greeting, *hello);
        };
        // Both ends must keep the same link: in a race, the one that the lower id dialed.
        let race = old.dialed != greeting.dialed && greeting.since - old.since < RACE;
        if old.peer != greeting.peer || (race && old.dialed == (self.id < old.peer)) {
            return self.close(cx, id, "a second link to the same peer");
        }
        self.close(cx, old_id, "replaced by a newer link");
        self.actions.push_back(Action::Replay(id, Frame::Hello(hello)));
    }

    fn on_hello(&mut self, cx: &mut Context, id: LinkId, greeting: &Greeting, hello: Hello) {
        let (peer, now, directory) = (greeting.peer, cx.now.instant, cx.gossip.directory().clone());
        if hello.software.is_outdated() {
            // Anybody can say so, and only a member is worth an operator's attention.
            let is_member = |it| directory.verify(&self.charter, it, &peer).is_ok();
            if hello.credential.as_ref().is_some_and(is_member) {
                self.actions.push_back(Action::Outdated(greeting.reached_at));
            }
            self.tell_place(id, Welcome::NoRoom, Contacts::new());
            return self.close(cx, id, "its release is too old");
        }
        let mut forks = Vec::new();
        if hello.software.shares(Abilities::FORKS) {
            forks.extend(cx.ledger.forks(&peer).take(MAX_FORKS));
            forks.extend(hello.forks.iter().take(MAX_FORKS));
        }
        let agreed = hello.checkpoint == cx.ledger.last_checkpoint(&peer) && forks.is_empty();
        let wanted = self.wanted.contains(&peer);
        let newcomer = hello.directory == 0 && !greeting.dialed;
        let expected = !agreed || wanted || self.plan.keepers().contains(&peer);
        if newcomer && !(expected || cx.gossip.admits_newcomer(now)) {
            let referrals = joining::referrals(cx, &mut self.rng);
            return self.turn_away(cx, id, referrals);
        }
        let shown =
            hello.credential.filter(|it| directory.verify(&self.charter, it, &peer).is_ok());
        let was_admitted = shown.is_some();
        let credential = shown.filter(|it| {
            !directory.is_revoked(it)
                && (directory.live_store(&peer).is_some() || room::has_serial_for(cx, it))
        });
        let member = credential.is_some();
        let seat = self.plan.seat_of(&directory, &peer);
        let shortcut = greeting.shortcut
            || hello.seeks == Some(Seeks::Shortcut) && directory.ever_listed(&self.id).is_some();
        let place = match self.plan.role_of(&directory, &peer) {
            Role::Entry if shortcut && member => Role::Shortcut,
            Role::Entry if greeting.dialed && room::has_plenty(cx, seat) => Role::Visitor,
            place => place,
        };
        if hello.seeks == Some(Seeks::Entry) && place == Role::Entry && !expected {
            let contacts = self.entries.introduce(cx, greeting.reached_at, member, &mut self.rng);
            if !contacts.is_empty() {
                return self.turn_away(cx, id, contacts);
            }
        }
        let role = if member { room::granted(cx, place, seat) } else { place };
        if !member || role == Role::Visitor {
            // A revoked store is a stranger, but still hands its copies over.
            let needed = wanted || member && !agreed;
            match room::for_guest(cx, greeting.reached_at, member, needed, &self.wanted) {
                Room::Free => {}
                Room::InPlaceOf(other) => self.close(cx, other, "its place is needed"),
                Room::None if newcomer => {
                    let referrals = joining::referrals(cx, &mut self.rng);
                    return self.turn_away(cx, id, referrals);
                }
                Room::None => return self.turn_away(cx, id, Contacts::new()),
            }
        }
        let admission = credential
            .as_ref()
            .map_or(Admission::Stranger, |it| Admission::Member { operator: it.member().operator });
        let account =
            match cx.ledger.open_with_forks(now, peer, admission, hello.checkpoint, &forks) {
                Ok(account) => account,
                Err(error) => return self.close(cx, id, &error.to_string()),
            };
        match &credential {
            Some(it) => cx.ledger.identify(account, it.lineage().family, &hello.introduction),
            None => cx.ledger.locate(account, room::site(greeting.reached_at)),
        }
        if self.absent.contains(&peer) {
            self.on_partner_back(cx);
        }
        if agreed {
            self.absent.on_met(&peer);
        }
        let link = Link {
            member,
            outcast: was_admitted && !member,
            pedigree: credential.as_ref().map(|it| Box::new(it.pedigree())),
            address: hello.address,
            dialed: greeting.dialed,
            since: greeting.since,
            clock: hello.clock,
            software: hello.software,
            role,
            seat,
            ..Link::new(cx.now, peer, account, greeting.reached_at)
        };
        self.unsaved |= member && (link.is_neighbour() || !agreed);
        cx.links.insert(now, id, link);
        let rank = cx.ledger.standing(account).rank();
        self.actions.push_back(Action::Output(Output::Rank { link: id, rank }));
        self.tell_place(id, role.into(), Contacts::new());
        cx.gossip.link_up(now, peer, hello.directory);
        self.actions.push_back(Action::Opened(peer, credential.map(Box::new)));
        self.actions.extend(greeting.kept().map(|frame| Action::Replay(id, frame)));
    }

    fn turn_away(&mut self, cx: &mut Context, id: LinkId, contacts: Contacts) {
        self.tell_place(id, Welcome::NoRoom, contacts);
        self.close(cx, id, "no room");
    }

    fn tell_place(&mut self, id: LinkId, welcome: Welcome, contacts: Contacts) {
        self.revision += 1;
        let (revision, cell) = (self.revision, self.plan.cell());
        let frame = Frame::Place(Box::new(Place { revision, cell, welcome, contacts }));
        self.actions.push_back(Action::Output(Output::Send { link: id, frame }));
    }

    pub fn on_place(&mut self, cx: &mut Context, id: LinkId, place: Place) {
        let (now, welcome) = (cx.now.instant, place.welcome == Welcome::Neighbour);
        let Link { peer, account, seat, dialed, member, welcomed, .. } = cx.links[id];
        if !cx.links.set_welcome(id, place.revision, place.cell, welcome) {
            return;
        }
        let (first, stays) = (welcomed.is_none(), place.welcome != Welcome::NoRoom);
        if first && dialed && member {
            self.entries.on_introduced(seat, stays, &place.contacts);
            match cx.gossip.directory().len() < COPIES {
                true if stays => self.joining.on_admitted(now),
                true if cx.links.len() == 1 => self.joining.on_referred(now, &place.contacts),
                _ => {}
            }
        }
        self.dial_soon(now);
        if !stays {
            return self.close(cx, id, "it has no room for us");
        }
        if first {
            self.absent.on_met(&peer);
            self.dialer.on_met(now);
        }
        if first && !member {
            // In a flood it has only a second to show that it is worth its place.
            self.actions.push_back(Action::Probe(id));
        } else if cx.links[id].is_ready() {
            cx.ledger.introduce(now, account);
        } else if welcome && dialed && cx.links[id].is_shortcut() {
            self.actions.push_back(Action::Shortcut(id));
        }
        self.put_to_use(cx, id);
    }

    /// Gives a link the role that the plan now has for it.
    pub(super) fn review(&mut self, cx: &mut Context, id: LinkId, moved: bool) {
        let (Link { peer, member, role: old, .. }, directory) =
            (&cx.links[id], cx.gossip.directory());
        let (old, seat) = (*old, self.plan.seat_of(directory, peer));
        let place = match self.plan.role_of(directory, peer) {
            Role::Entry if old == Role::Shortcut => old,
            place => place,
        };
        let role = if place == old || !member { place } else { room::granted(cx, place, seat) };
        cx.links.set_role(id, role, seat);
        if role != old || moved {
            self.unsaved = true;
            self.tell_place(id, role.into(), Contacts::new());
        }
        self.put_to_use(cx, id);
    }

    fn put_to_use(&mut self, cx: &mut Context, id: LinkId) {
        let link = &cx.links[id];
        let (peer, regular) = (link.peer, link.is_ready() && link.member && self.is_member(cx));
        let told = !link.is_shortcut()
            && (!regular || self.plan.gossips_with(cx.gossip.directory(), &peer));
        cx.gossip.set_told(&peer, told);
        if regular && self.plan.custodians().contains(&peer) {
            if self.depositor.asks(peer) {
                self.send(id, Note::Recall);
            }
            self.compare_copies(cx, id);
        }
    }

    pub fn close(&mut self, cx: &mut Context, id: LinkId, why: &str) {
        tracing::debug!(link = id.0, why, "closing a link");
        self.actions.push_back(Action::Output(Output::Close { link: id }));
        self.remove(cx, id);
    }

    /// Leaves every link to a [twin](super::twin). That will sign and deposit in our place, so we come back
    /// as from a start on an old disk.
    pub fn stand_by(&mut self, cx: &mut Context) {
        for contact in Vec::from_iter(self.partners(cx)) {
            self.absent.resume(cx.now.instant, contact, false);
        }
        self.depositor.start_over();
        self.unsaved = true;
        let ids: Vec<_> = self.greetings.ids().chain(cx.links.ids()).collect();
        ids.into_iter().for_each(|id| self.close(cx, id, "another process has our key"));
    }

    /// The peer has closed the link, or did not answer.
    pub fn on_link_down(&mut self, cx: &mut Context, id: LinkId) {
        let was_ready = cx.links.get(id).is_some_and(Link::is_ready);
        // It meant to stay, so it has died, and we may hold its only copy of a checkpoint.
        let died = |it: &&Link| it.member && it.welcomed == Some(true) && !it.is_shortcut();
        if let Some(contact) = cx.links.get(id).filter(died).and_then(Link::contact)
            && cx.ledger.last_checkpoint(&contact.id).is_some()
        {
            self.absent.miss(cx.now.instant, contact, false);
        }
        if let Some(link) = cx.links.get(id).filter(died)
            && let Some(address) = link.address
        {
            self.dialer.on_lost(cx.now.instant, address);
            self.entries.on_lost(cx.now.instant, link.seat);
        }
        self.on_silent(cx, id);
        self.remove(cx, id);
        if was_ready {
            cx.links.count_loss();
            silence::after_loss(cx, &mut self.rng)
                .into_iter()
                .for_each(|id| self.send(id, Note::Ping));
        }
    }

    fn remove(&mut self, cx: &mut Context, id: LinkId) {
        self.greetings.remove(id);
        if let Some(link) = cx.links.remove(cx.now.instant, id) {
            self.actions.push_front(Action::Closed(id, link));
        }
        self.dial_soon(cx.now.instant);
    }

    /// Follows [`Action::Closed`], once the other parts have let go of the link.
    pub fn on_closed(&mut self, cx: &mut Context, link: &Link) {
        let (now, peer) = (cx.now.instant, link.peer);
        cx.ledger.close(now, link.account);
        cx.gossip.link_down(peer);
        silence::to_warn(cx, &self.id, &peer)
            .into_iter()
            .for_each(|id| self.send(id, Note::Stranded));
        self.depositor.on_link_down(&peer);
        self.custody_on_closed(cx, &peer);
        let Some(contact) = link.contact().filter(|_| link.member) else { return };
        let died = if now - link.last_heard < SLOW_DEATH { link.last_heard } else { now };
        let pressing = cx.ledger.doubt(&peer) > 0 || cx.ledger.may_be_ahead(&peer, died);
        // A link that ends before the peer's word may have been a neighbour's.
        let hopeful = link.is_neighbour() && link.welcomed != Some(false);
        if pressing || hopeful {
            self.absent.miss(now, contact, pressing);
        } else if cx.ledger.last_checkpoint(&peer).is_some() {
            self.absent.part(contact);
        }
        link.pedigree.iter().for_each(|it| self.absent.count_against(it.seat(), peer));
        if !link.is_ready() {
            cx.ledger.forget_if_blank(&peer);
        }
    }
}

impl From<Role> for Welcome {
    fn from(role: Role) -> Self {
        if role == Role::Visitor { Self::Visitor } else { Self::Neighbour }
    }
}
