//! Copies of checkpoints, kept by a node's custodians for the day that both ends have lost theirs.
//!
//! Each end sends a new checkpoint to one custodian at once, so that four disks have it. Its other two get
//! it within a minute. A node and a custodian compare what they have on each new link.
//! Only the owner can tell whether one checkpoint covers another. So the custodian then returns each copy that
//! differs, and is sent no other in its place until the owner's disk has as much.
//! A node that reaches no custodian entrusts the copy to the peer that signed it, which takes it there.

mod errands;
mod holders;
mod safe;

use base::{Map, NodeId, Set};
use ledger::{Restoring, Sealed, Unsealed};

use self::errands::Errands;
use self::holders::Holders;
use self::safe::{MAX_OF_AN_OWNER, Safe, Slot};
use super::dialer::Dial;
use super::{Action, Context, Overlay};
use crate::link::Link;
use crate::machine::LinkId;
use crate::wire::frame::ShortId;
use crate::wire::meeting::{Contact, Custody as Word, Note};

const COPIES_A_FRAME: usize = 256;

pub struct Custody {
    holders: Holders,
    /// The peers that have signed while no custodian was linked.
    unkept: Set<NodeId>,
    /// Copies that have come back, and are not yet on our disk. With whether their peer lacks one too.
    returned: Map<NodeId, (Vec<Unsealed>, bool)>,
    errands: Errands,
    safe: Safe,
    /// The owners that have compared on their present links.
    compared: Set<NodeId>,
}

impl Custody {
    /// `saved` is the last [`Action::SaveCopy`] of each key.
    pub fn new(saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let (holders, unkept, returned, errands, compared) = Default::default();
        Self { holders, unkept, returned, errands, safe: Safe::open(saved), compared }
    }

    pub fn is_restoring(&self, peer: &NodeId) -> bool {
        self.returned.contains_key(peer)
    }

    /// Whether a link to `peer` may begin now. One that lacks a checkpoint can learn it only from our hello.
    pub fn may_greet(&self, cx: &mut Context, peer: &NodeId) -> bool {
        let must_wait = self.returned.get(peer).is_some_and(|(copies, is_lacking)| {
            *is_lacking && restore(cx, copies) != Restoring::Done
        });
        if !must_wait {
            cx.ledger.abandon_restoring(peer);
        }
        !must_wait
    }

    pub fn dials(&self, cx: &Context) -> Vec<Dial> {
        let stores = self.errands.awaited(cx.gossip.directory());
        let dial = |it| Dial { knock: true, ..Dial::to(it) };
        stores.filter(|it| cx.links.to(&it.id).is_none()).map(dial).collect()
    }
}

impl Overlay {
    /// The link to one of our custodians is ready.
    pub(super) fn compare_copies(&mut self, cx: &Context, id: LinkId) {
        if self.custody.holders.asks(cx.links[id].peer) {
            let copies =
                cx.ledger.sealable().filter_map(|it| self.seal(cx, it)).take(MAX_OF_AN_OWNER);
            let (versions, marks) =
                copies.map(|it| ((ShortId::from(&it.peer), it.version), it.mark())).unzip();
            self.tell(id, Word::Compare(versions, marks));
        }
    }

    /// New checkpoints with these `peers` are on our disk.
    pub fn on_signed(&mut self, cx: &mut Context, peers: Set<NodeId>) {
        let (now, directory) = (cx.now.instant, cx.gossip.directory());
        for peer in peers {
            self.custody.holders.on_signed(now, peer);
            if !cx.links.to(&peer).is_some_and(|it| it.1.member) {
                continue;
            }
            // The lower id takes its first custodian, and the higher another.
            let theirs = &directory.group(directory.position_of(&peer)).keepers;
            let taken = theirs.iter().find(|it| peer < self.id && ![peer, self.id].contains(it));
            self.custody.holders.hasten(self.plan.custodians(), &peer, taken);
            if !self.reaches_a_custodian(cx) {
                self.custody.unkept.insert(peer);
            }
        }
        self.send_copies(cx);
    }

    pub(super) fn on_custody(&mut self, cx: &mut Context, id: LinkId, word: Word) {
        let (&Link { peer, member, .. }, now) = (&cx.links[id], cx.now.instant);
        let family = cx.links[id].family();
        let Custody { holders, errands, safe, compared, .. } = &mut self.custody;
        match word {
            _ if !member => {}
            Word::Compare(versions, marks) if compared.insert(peer) => {
                let (others, lacking) = safe.compare(&peer, versions, &marks);
                self.tell_copies(id, &others, Word::Return);
                self.tell(id, Word::Lacking(lacking, others.len() as u32));
            }
            Word::Lacking(lacking, returned) if holders.is_asked(&peer) => {
                let lacking: Set<_> = lacking.into_iter().collect();
                let peers = cx.ledger.sealable().filter(|it| lacking.contains(&ShortId::from(it)));
                holders.on_answer(now, &peer, peers, returned as usize);
                self.send_copies(cx);
            }
            Word::Keep(copies) => {
                copies.into_iter().for_each(|copy| safe.keep(peer, false, family, copy))
            }
            Word::Return(copies) if holders.contains(&peer) => {
                holders.on_returned(&peer, copies.len());
                self.on_returned(cx, copies);
                self.send_copies(cx);
            }
            Word::Entrust(copy)
                if copy.peer == self.id && cx.ledger.last_checkpoint(&peer).is_some() =>
            {
                errands.add(now, peer, *copy);
                self.dial_soon(now);
            }
            Word::Leave(owner, copy) if [copy.peer, owner].contains(&peer) => {
                safe.keep(owner, true, family, *copy)
            }
            _ => {}
        }
    }

    /// An [`Action::SaveCopy`] has reached the disk.
    pub fn on_copy_saved(&mut self) {
        self.custody.safe.on_saved();
    }

    /// The account of `peer` has just been closed.
    pub(super) fn custody_on_closed(&mut self, cx: &mut Context, peer: &NodeId) {
        self.custody.compared.swap_remove(peer);
        self.custody.holders.on_link_down(peer);
        if let Some((copies, _)) =
            self.custody.returned.get(peer).filter(|_| !self.greetings.has(peer))
        {
            restore(cx, copies);
        }
    }

    pub(super) fn custody_tick(&mut self, cx: &mut Context) {
        self.restore_returned(cx);
        self.send_copies(cx);
        for peer in std::mem::take(&mut self.custody.unkept) {
            let is_needed = self.is_member(cx) && !self.reaches_a_custodian(cx);
            let link = cx.links.to(&peer).filter(|_| is_needed);
            if let Some(((id, _), copy)) = link.zip(self.seal(cx, peer)) {
                self.tell(id, Word::Entrust(Box::new(copy)));
            }
        }
        let is_reached = |id: &NodeId| {
            *id == self.id || cx.links.to(id).is_some_and(|it| it.1.welcomed.is_some())
        };
        let due = self.custody.errands.take_due(cx.now.instant, cx.gossip.directory(), is_reached);
        for (custodian, owner, copy) in due {
            match cx.links.to(&custodian) {
                Some((id, _)) => self.tell(id, Word::Leave(owner, Box::new(copy))),
                None => {
                    let family = self.credential.as_ref().map(|it| it.pedigree().family());
                    self.custody.safe.keep(owner, true, family, copy);
                }
            }
        }
        for slot @ Slot { owner, is_left, .. } in self.custody.safe.take_unsaved() {
            let (key, value) = self.custody.safe.encode(&slot);
            self.actions.push_back(Action::SaveCopy { key, value });
            // The process that has compared may not be the one that sealed it.
            let link =
                cx.links.to(&owner).filter(|_| is_left && self.custody.compared.contains(&owner));
            if let Some(((id, _), copy)) = link.zip(self.custody.safe.get(&slot)) {
                self.tell(id, Word::Return(vec![copy.clone()]));
            }
        }
    }

    fn on_returned(&mut self, cx: &mut Context, copies: Vec<Sealed>) {
        for copy in copies.into_iter().filter_map(|it| cx.ledger.unseal(it)) {
            let (held, _) = self.custody.returned.entry(copy.peer).or_default();
            if !held.iter().any(|it| it.covers(&copy)) {
                held.retain(|it| !copy.covers(it));
                held.push(copy);
            }
            let address = self.absent.address_of(&copy.peer).or(copy.address);
            if let Some(address) = address.filter(|_| cx.links.to(&copy.peer).is_none()) {
                self.absent.resume(cx.now.instant, Contact { id: copy.peer, address }, false);
                self.unsaved = true;
            }
        }
        self.restore_returned(cx);
        self.dial_soon(cx.now.instant);
    }

    fn restore_returned(&mut self, cx: &mut Context) {
        let mut blocked = Vec::new();
        self.custody.returned.retain(|peer, (copies, is_lacking)| {
            let is_greeting = self.greetings.has(peer);
            let state = (!is_greeting).then(|| restore(cx, copies));
            if state == Some(Restoring::Blocked) {
                *is_lacking = true;
                blocked.extend(cx.links.to(peer).map(|it| it.0));
            }
            state != Some(Restoring::Done)
        });
        self.custody.returned.shrink_to_fit();
        blocked.into_iter().for_each(|id| self.close(cx, id, "both ends lack a checkpoint"));
    }

    fn send_copies(&mut self, cx: &Context) {
        for (custodian, peers) in
            self.custody.holders.take_due(cx.now.instant, self.plan.custodians())
        {
            let (early, due): (Vec<_>, _) =
                peers.into_iter().partition(|it| self.custody.is_restoring(it));
            early.into_iter().for_each(|it| self.custody.holders.on_signed(cx.now.instant, it));
            let copies = due.into_iter().filter_map(|it| self.seal(cx, it));
            let (strangers, members): (Vec<_>, _) =
                copies.partition(|it| cx.ledger.is_stranger(&it.peer));
            if let Some((id, _)) = cx.links.to(&custodian) {
                self.tell_copies(id, &members, Word::Keep);
                strangers
                    .into_iter()
                    .for_each(|it| self.tell(id, Word::Leave(self.id, Box::new(it))));
            }
        }
    }

    fn reaches_a_custodian(&self, cx: &Context) -> bool {
        self.plan.custodians().iter().any(|id| cx.links.ready_to(id).is_some())
    }

    fn seal(&self, cx: &Context, peer: NodeId) -> Option<Sealed> {
        let linked = cx.links.to(&peer).and_then(|it| it.1.address);
        cx.ledger.seal(peer, linked.or_else(|| self.absent.address_of(&peer)))
    }

    fn tell_copies(&mut self, id: LinkId, copies: &[Sealed], word: fn(Vec<Sealed>) -> Word) {
        copies.chunks(COPIES_A_FRAME).for_each(|copies| self.tell(id, word(copies.to_vec())));
    }

    fn tell(&mut self, id: LinkId, word: Word) {
        self.send(id, Note::Custody(word));
    }
}

/// Restores each of one peer's `copies`, and tells of the one that is least far.
fn restore(cx: &mut Context, copies: &[Unsealed]) -> Restoring {
    let states = copies.iter().map(|it| cx.ledger.restore(cx.now.instant, it));
    states.max().unwrap_or(Restoring::Done)
}
