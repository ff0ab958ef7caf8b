//! Who this node's neighbours are: the keepers of its cell, and a node in each cell in line with it.

pub mod dial;
mod gaps;
pub mod handshake;
mod join;
mod room;
pub mod twin;

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, Set};
use membership::Directory;

pub use gaps::Gaps;
pub use join::Joining;
pub use room::Claim;

use crate::core::Core;
use crate::link::Link;
use crate::machine::{LinkId, Output};
use crate::wire::frame::{Contact, Contacts, Frame, Place, ShortId, Welcome};
use crate::wire::grid::Cell;

/// About when a keeper that had no room for us is asked a second time, and after that.
const ASK_AGAIN: Duration = Duration::from_secs(15);
const ASK_RARELY: Duration = Duration::from_secs(300);
const MAX_FORMER: usize = 64;
const MAX_CONTACTS: usize = 12;

/// What a linked peer is to us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It keeps topics of our cell.
    Keeper,
    /// We keep topics of its cell, which is ours or, if `foreign`, another.
    Client { foreign: bool },
    /// It lies in a cell of our row or column.
    Grid,
    /// No neighbour: here to join, to catch up or to settle accounts. It is given no work, so a
    /// member cannot tour the network collecting allowances.
    Visitor,
}

#[derive(Default)]
pub struct Overlay {
    pub forced_cells: Option<u32>,
    /// The cells in line with ours that hold a store, with nodes there that we have heard of.
    pub lines: Map<Cell, Vec<Contact>>,
    /// The cells whose nodes need a link to this store.
    served: Set<Cell>,
    /// Lost neighbours, which may have a checkpoint to settle with us, and when we lost them.
    pub former: Map<NodeId, (SocketAddr, Instant)>,
    /// For each cell in line, how many of its nodes we have introduced to ours.
    introduced: Map<Cell, usize>,
    /// The set of neighbours has changed since it was saved.
    pub unsaved: bool,
    /// When we came to lie in `cell`.
    pub planned: Instant,
    /// When neighbours may next be told of our gaps.
    gaps_due: Instant,
    revision: u32,
}

impl Overlay {
    pub fn remember(&mut self, now: Instant, contact: Contact) {
        if self.former.len() >= MAX_FORMER {
            self.former.shift_remove_index(0);
        }
        self.former.insert(contact.id, (contact.address, now));
    }
}

fn position_of(directory: &Directory, id: &NodeId) -> u64 {
    directory.store(id).filter(|store| store.live).map_or(id.prefix(), |store| store.position)
}

/// Whether a store sits in `cell`. If none does, the cells in line with it link to its keepers.
fn has_store(directory: &Directory, cell: Cell) -> bool {
    let next = directory.group(cell.span().first).keepers.first();
    next.is_some_and(|id| cell.span().contains(position_of(directory, id)))
}

impl Core {
    /// Works out our place again, after the directory has changed.
    pub(crate) fn plan_overlay(&mut self) {
        for id in self.links.open.keys().copied().collect::<Vec<_>>() {
            let seat = self.links.open[&id].operator_seat;
            if seat.is_some_and(|seat| self.gossip.directory().has_revoked(seat)) {
                self.close(id, "its invitation was revoked");
            }
        }
        let (directory, overlay) = (self.gossip.directory(), &mut self.overlay);
        let cell =
            Cell::new(position_of(directory, &self.id), directory.len(), overlay.forced_cells);
        self.ledger.set_stakes(directory.stakes());
        let moved = std::mem::replace(&mut self.links.cell, cell) != cell;
        if moved {
            overlay.planned = self.now.instant;
            overlay.gaps_due = self.now.instant + Duration::from_secs(1);
        }
        let (lines, bare): (Vec<_>, Vec<_>) =
            cell.lines().partition(|&line| has_store(directory, line));
        let groups = bare.iter().chain([&cell]).flat_map(|cell| directory.groups_in(cell.span()));
        let groups = groups.chain(directory.groups_of(&self.id));
        self.links.keepers = groups
            .flat_map(|group| group.keepers.iter().copied())
            .filter(|&id| id != self.id)
            .collect();
        let keepers = &self.links.keepers;
        self.links.declined.retain(|id, _| keepers.iter().any(|it| ShortId::from(it) == *id));
        let mut contacts = std::mem::take(&mut overlay.lines);
        overlay.lines = lines
            .into_iter()
            .map(|line| (line, contacts.swap_remove(&line).unwrap_or_default()))
            .collect();
        overlay.served.clear();
        overlay.introduced.retain(|cell, _| overlay.lines.contains_key(cell));
        for group in directory.groups_of(&self.id) {
            for kept in cell.covering(group.span) {
                overlay.served.insert(kept);
                overlay.served.extend(kept.lines().filter(|_| !has_store(directory, kept)));
            }
        }
        for id in self.links.open.keys().copied().collect::<Vec<_>>() {
            self.review_role(id, moved);
        }
        self.shed_links();
        self.postpone_joining();
    }

    pub(crate) fn has_neighbours(&self) -> bool {
        self.links.all().any(Link::is_ready)
    }

    /// The cell of our grid that `peer` lies in.
    pub(crate) fn cell_of(&self, peer: &NodeId) -> Cell {
        self.links.cell.at(position_of(self.gossip.directory(), peer))
    }

    /// The role that the peer's place gives it, whether or not there is room.
    pub(crate) fn natural_role(&self, peer: &NodeId, cell: Cell) -> Role {
        if self.links.keepers.contains(peer) {
            Role::Keeper
        } else if self.overlay.served.contains(&cell) {
            Role::Client { foreign: cell != self.links.cell }
        } else if self.links.cell.distance(cell.span().first) == 1 {
            Role::Grid
        } else {
            Role::Visitor
        }
    }

    /// The cells in line with ours where we have too few good neighbours.
    pub(crate) fn lacking_cells(&self) -> Vec<Cell> {
        self.cells_with_fewer(self.per_cell())
    }

    fn cells_with_fewer(&self, wanted: usize) -> Vec<Cell> {
        let mut have = vec![0; self.overlay.lines.len()];
        for link in
            self.links.all().filter(|it| it.role != Role::Visitor && it.welcomed != Some(false))
        {
            if let Some(at) = self.overlay.lines.get_index_of(&link.seat)
                && link.member
                && self.ledger.trusted(link.account)
            {
                have[at] += 1;
            }
        }
        let lines = self.overlay.lines.keys().zip(have);
        lines.filter(|(_, have)| *have < wanted).map(|(&cell, _)| cell).collect()
    }

    fn review_role(&mut self, id: LinkId, moved: bool) {
        let link = &self.links.open[&id];
        let seat = self.cell_of(&link.peer);
        let stays = link.role == self.natural_role(&link.peer, seat);
        let role = if stays { link.role } else { self.role_for(&link.peer, link.member) };
        let link = &mut self.links.open[&id];
        let changed = (link.role == Role::Visitor) != (role == Role::Visitor);
        (link.role, link.seat) = (role, seat);
        if changed || moved {
            self.send_place(id, false);
        }
    }

    /// Whether the peer is to be dialed if its link is lost.
    pub(crate) fn is_awaited(&self, link: &Link) -> bool {
        link.member && (link.is_ready() || self.ledger.may_be_behind(&link.peer))
            || self.is_partner(link)
    }

    /// Tells the peer where we are and whether it is welcome.
    pub(crate) fn send_place(&mut self, id: LinkId, introduce: bool) {
        let Link { role, seat, .. } = *self.links.open[&id];
        let contacts = if introduce { self.introductions(seat) } else { Contacts::new() };
        let welcome = if role == Role::Visitor { Welcome::Visitor } else { Welcome::Neighbour };
        self.tell_place(id, welcome, contacts);
    }

    pub(crate) fn tell_place(&mut self, id: LinkId, welcome: Welcome, contacts: Contacts) {
        self.overlay.revision += 1;
        let (revision, cell) = (self.overlay.revision, self.links.cell);
        let frame = Frame::Place(Box::new(Place { revision, cell, welcome, contacts }));
        self.out.push(Output::Send { link: id, frame });
    }

    /// Nodes of our cell for a caller from `seat`, which tries the last one first. A store knows its
    /// whole cell, and names in turn those that lack the caller's, so that callers do not compete.
    pub(crate) fn introductions(&mut self, seat: Cell) -> Contacts {
        if !self.overlay.lines.contains_key(&seat) {
            return Contacts::new();
        }
        let here =
            |it: &&Link| it.seat == self.links.cell && it.member && self.ledger.trusted(it.account);
        let lacks = |it: &&Link| it.gaps.has(self.links.cell, seat);
        let any_lacks = self.links.all().filter(here).any(|it| lacks(&it));
        let known = self.links.all().filter(here).filter(|it| lacks(it) == any_lacks);
        let known: Vec<_> = known.filter_map(Link::contact).collect();
        let mut contacts = Contacts::new();
        if !known.is_empty() {
            let turn = self.overlay.introduced.entry(seat).or_default();
            let others = (1..contacts.capacity()).filter_map(|_| self.rng.choice(&known));
            contacts.extend(others.chain([&known[*turn % known.len()]]).copied());
            *turn += 1;
        }
        contacts
    }

    pub(crate) fn on_place(&mut self, id: LinkId, place: Place) {
        let Some(link) =
            self.links.open.get_mut(&id).filter(|it| it.revision_heard < place.revision)
        else {
            return;
        };
        let (greeted, welcome) = (link.welcomed.is_none(), place.welcome == Welcome::Neighbour);
        (link.revision_heard, link.cell, link.welcomed) =
            (place.revision, place.cell, Some(welcome));
        let link = &self.links.open[&id];
        self.overlay.unsaved |= self.is_awaited(link);
        let Link { peer, account, role, seat, dialed, member, .. } = **link;
        let (overlay, stays) = (&mut self.overlay, place.welcome != Welcome::NoRoom);
        let settles = stays && overlay.former.shift_remove(&peer).is_some();
        // A store that has yet to get the directory does not know whom to welcome.
        let informed = self.gossip.is_informed(&peer);
        // Strangers' places change hands all the time, so a stranger keeps trying.
        if role == Role::Keeper && !welcome && informed && self.credential.is_some() {
            let keeper = ShortId::from(&peer);
            let pause = if self.links.was_declined_by(keeper) { ASK_RARELY } else { ASK_AGAIN };
            self.links
                .declined
                .insert(keeper, self.now.instant + pause.mul_f32(0.5 + self.rng.f32()));
        } else {
            self.links.declined.swap_remove(&ShortId::from(&peer));
        }
        if greeted && dialed && member {
            self.on_referral(stays, &place.contacts);
            if let Some(contacts) = self.overlay.lines.get_mut(&seat) {
                contacts.extend(place.contacts);
                contacts.drain(..contacts.len().saturating_sub(MAX_CONTACTS));
            }
        }
        // We came for a neighbour, and the place is needed for the next one that we try.
        let in_vain = greeted && dialed && role == Role::Grid && !welcome && informed && !settles;
        if !stays || (in_vain && self.has_neighbours() && !self.replica_wants(&peer)) {
            self.dismiss(id, "it has no room for us");
        } else if greeted && !member {
            // In a flood it has only a second to show that it is worth its place.
            self.probe(id);
        } else if welcome && role != Role::Visitor {
            self.ledger.introduce(self.now.instant, account);
        }
        self.dial_soon();
    }
}
