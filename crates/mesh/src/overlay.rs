//! Who this node's neighbours are: the keepers of its cell, and a node in each cell in line with it.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, Set};
use membership::Directory;

use crate::core::Core;
use crate::frame::{Contact, Frame, Place, ShortId};
use crate::grid::Cell;
use crate::link::Link;
use crate::machine::LinkId;

/// The most neighbours of a relay and of a store, unless the keepers that it needs are more.
const RELAY_LINKS: usize = 64;
const STORE_LINKS: usize = 256;
const STORE_GRID_LINKS: usize = 44;
/// A store at the edge of a cell also keeps topics of the next, whose nodes get this many links.
const FOREIGN_LINKS: usize = 48;
/// Links to members that are no neighbours, and to strangers.
const MAX_VISITORS: usize = 64;
const MAX_STRANGERS: usize = 32;
/// A visitor or stranger keeps its link at least this long.
const MIN_STAY: Duration = Duration::from_secs(1);
/// An idle link between nodes that are no neighbours is closed by its dialer, or else by its host.
const VISIT: Duration = Duration::from_secs(3);
const HOSTED_VISIT: Duration = Duration::from_secs(30);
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
    pub cell: Cell,
    /// The stores that we need links to.
    pub keepers: Set<NodeId>,
    /// The cells in line with ours that hold a store, with nodes there that we have heard of.
    pub lines: Map<Cell, Vec<Contact>>,
    /// The cells whose nodes need a link to this store.
    served: Set<Cell>,
    /// Keepers that had no room for us, and when they said so.
    pub declined: Map<ShortId, Instant>,
    /// Lost neighbours, which may have a checkpoint to settle with us, and when we lost them.
    pub former: Map<NodeId, (SocketAddr, Instant)>,
    /// The set of neighbours has changed since it was saved.
    pub unsaved: bool,
    revision: u32,
}

impl Overlay {
    pub fn was_declined_by(&self, keeper: ShortId) -> bool {
        self.declined.contains_key(&keeper)
    }

    /// Links wanted in each cell: two while the grid is small, so that one can fail at no cost.
    pub fn per_cell(&self) -> usize {
        if self.lines.len() <= 14 { 2 } else { 1 }
    }

    pub fn on_link_down(&mut self, now: Instant, link: &Link) {
        if let Some(contact) = link.contact().filter(|_| link.is_ready() && link.member.is_some()) {
            self.remember(now, contact);
        }
    }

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
        let (directory, overlay) = (self.gossip.directory(), &mut self.overlay);
        let cell =
            Cell::new(position_of(directory, &self.id), directory.len(), overlay.forced_cells);
        let moved = std::mem::replace(&mut overlay.cell, cell) != cell;
        let (lines, bare): (Vec<_>, Vec<_>) =
            cell.lines().partition(|&line| has_store(directory, line));
        let groups = bare.iter().chain([&cell]).flat_map(|cell| directory.groups_in(cell.span()));
        let groups = groups.chain(directory.groups_of(&self.id));
        overlay.keepers = groups
            .flat_map(|group| group.keepers.iter().copied())
            .filter(|&id| id != self.id)
            .collect();
        let mut contacts = std::mem::take(&mut overlay.lines);
        overlay.lines = lines
            .into_iter()
            .map(|line| (line, contacts.swap_remove(&line).unwrap_or_default()))
            .collect();
        overlay.served.clear();
        for group in directory.groups_of(&self.id) {
            for kept in cell.covering(group.span) {
                overlay.served.insert(kept);
                overlay.served.extend(kept.lines().filter(|_| !has_store(directory, kept)));
            }
        }
        for id in self.links.open.keys().copied().collect::<Vec<_>>() {
            self.review_role(id, moved);
        }
    }

    /// The cell of our grid that `peer` lies in.
    pub(crate) fn cell_of(&self, peer: &NodeId) -> Cell {
        self.overlay.cell.at(position_of(self.gossip.directory(), peer))
    }

    /// The role that the peer's place gives it, whether or not there is room.
    fn natural_role(&self, peer: &NodeId, cell: Cell) -> Role {
        if self.overlay.keepers.contains(peer) {
            Role::Keeper
        } else if self.overlay.served.contains(&cell) {
            Role::Client { foreign: cell != self.overlay.cell }
        } else if self.overlay.cell.distance(cell.span().first) == 1 {
            Role::Grid
        } else {
            Role::Visitor
        }
    }

    /// The role for a peer that has none yet. Strangers have their own bounded places.
    pub(crate) fn role_for(&self, peer: &NodeId, member: bool) -> Role {
        let cell = self.cell_of(peer);
        let role = self.natural_role(peer, cell);
        let count = |test: &dyn Fn(&Link) -> bool| {
            self.links.all().filter(|it| it.member.is_some() && test(it)).count()
        };
        let has_room = match role {
            _ if !member => true,
            Role::Keeper | Role::Visitor => true,
            Role::Client { foreign } => {
                let clients =
                    STORE_LINKS.saturating_sub(self.grid_links() + self.overlay.keepers.len());
                count(&|it| matches!(it.role, Role::Client { .. })) < clients
                    && (!foreign || count(&|it| it.role == role) < FOREIGN_LINKS)
            }
            Role::Grid => {
                let (lacking, taken) = (self.lacking_cells(), count(&|it| it.role == role));
                if lacking.contains(&cell) {
                    taken < self.grid_links()
                } else {
                    // Some of the spare places wait for neighbours that turn out useless.
                    let wanted = self.overlay.lines.len() * self.overlay.per_cell();
                    let reserve = self.grid_links().saturating_sub(wanted).div_ceil(4);
                    taken + lacking.len() + reserve < self.grid_links()
                }
            }
        };
        if has_room { role } else { Role::Visitor }
    }

    /// The most neighbours in the cells of our row and column.
    fn grid_links(&self) -> usize {
        let left = match self.keeper {
            Some(_) => STORE_GRID_LINKS,
            None => RELAY_LINKS.saturating_sub(self.overlay.keepers.len()),
        };
        left.max(self.overlay.lines.len() * self.overlay.per_cell())
    }

    /// The cells in line with ours where we have too few good neighbours.
    pub(crate) fn lacking_cells(&self) -> Vec<Cell> {
        let mut have = vec![0; self.overlay.lines.len()];
        for link in
            self.links.all().filter(|it| it.role != Role::Visitor && it.welcomed != Some(false))
        {
            if let Some(at) = self.overlay.lines.get_index_of(&link.seat)
                && link.member.is_some()
                && self.ledger.trusted(link.account)
            {
                have[at] += 1;
            }
        }
        let lines = self.overlay.lines.keys().zip(have);
        lines.filter(|(_, have)| *have < self.overlay.per_cell()).map(|(&cell, _)| cell).collect()
    }

    fn review_role(&mut self, id: LinkId, moved: bool) {
        let link = &self.links.open[&id];
        let seat = self.cell_of(&link.peer);
        let role = match link.role {
            Role::Visitor => self.role_for(&link.peer, link.member.is_some()),
            _ => self.natural_role(&link.peer, seat),
        };
        let link = &mut self.links.open[&id];
        let changed = (link.role == Role::Visitor) != (role == Role::Visitor);
        (link.role, link.seat) = (role, seat);
        if changed || moved {
            self.send_place(id, false);
        }
    }

    /// Tells the peer where we are and whether it is welcome. A store knows its whole cell, so it
    /// can `introduce` a caller from another cell to some of it.
    pub(crate) fn send_place(&mut self, id: LinkId, introduce: bool) {
        let link = &self.links.open[&id];
        let here = |it: &&Link| {
            it.seat == self.overlay.cell && it.member.is_some() && self.ledger.trusted(it.account)
        };
        let known = self.links.all().filter(here).filter_map(Link::contact);
        let wanted = if introduce && link.seat != self.overlay.cell { 6 } else { 0 };
        let contacts = self.rng.choose_multiple(known, wanted).into_iter().collect();
        self.overlay.revision += 1;
        let (revision, cell, welcome) =
            (self.overlay.revision, self.overlay.cell, link.role != Role::Visitor);
        self.send(id, Frame::Place(Box::new(Place { revision, cell, welcome, contacts })));
    }

    pub(crate) fn on_place(&mut self, id: LinkId, place: Place) {
        let Some(link) =
            self.links.open.get_mut(&id).filter(|it| it.revision_heard < place.revision)
        else {
            return;
        };
        let greeted = link.welcomed.is_none();
        (link.revision_heard, link.cell, link.welcomed) =
            (place.revision, place.cell, Some(place.welcome));
        let overlay = &mut self.overlay;
        overlay.former.shift_remove(&link.peer);
        overlay.unsaved |= link.is_ready() && link.member.is_some();
        if link.role == Role::Keeper && !place.welcome {
            overlay.declined.insert(ShortId::from(&link.peer), self.now.instant);
        } else {
            overlay.declined.swap_remove(&ShortId::from(&link.peer));
        }
        if let Some(contacts) =
            overlay.lines.get_mut(&link.seat).filter(|_| link.dialed && link.member.is_some())
        {
            contacts.extend(place.contacts);
            contacts.drain(..contacts.len().saturating_sub(MAX_CONTACTS));
        }
        if greeted && link.member.is_none() {
            // In a flood it has only a second to show that it is worth its place.
            self.probe(id);
        }
        self.dial_soon();
    }

    /// Frees a place for a new visitor or stranger, at the cost of the one that has given least.
    pub(crate) fn make_room(&mut self, member: bool, role: Role) -> bool {
        if member && role != Role::Visitor {
            return true;
        }
        let rivals = || {
            self.links
                .open
                .iter()
                .filter(|(_, it)| it.member.is_some() == member && !(member && it.is_ready()))
        };
        if rivals().count() < if member { MAX_VISITORS } else { MAX_STRANGERS } {
            return true;
        }
        let may_go = |it: &Link| {
            self.now.instant - it.since >= MIN_STAY
                && !self.ledger.proven(it.account)
                && !self.replica_wants(&it.peer)
        };
        let leaving =
            rivals().filter(|(_, it)| may_go(it)).min_by_key(|(_, it)| (it.score.served, it.since));
        leaving.map(|(&id, _)| id).map(|id| self.close(id, "its place is needed")).is_some()
    }

    pub(crate) fn end_visits(&mut self) {
        let over = |link: &Link| {
            let stay = if link.dialed { VISIT } else { HOSTED_VISIT };
            !link.is_ready()
                && self.now.instant - link.last_heard > stay
                && !self.replica_wants(&link.peer)
        };
        // A lone node holds on to whoever it has.
        let settled = self.links.all().any(Link::is_ready);
        let ids: Vec<_> = self
            .links
            .open
            .iter()
            .filter(|(_, it)| over(it) && (settled || !it.dialed))
            .map(|(&id, _)| id)
            .collect();
        ids.into_iter().for_each(|id| self.close(id, "the visit is over"));
    }

    fn replica_wants(&self, peer: &NodeId) -> bool {
        self.keeper.as_ref().is_some_and(|keeper| keeper.replica.wanted().any(|id| id == *peer))
    }
}
