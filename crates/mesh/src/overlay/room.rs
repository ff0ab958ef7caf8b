//! How many links a node holds, and who gives way.
//!
//! Neighbours come first. *Guests*, which are visitors and strangers, share whatever they leave.

use std::time::Duration;

use base::NodeId;

use crate::core::Core;
use crate::link::Link;
use crate::machine::LinkId;
use crate::overlay::Role;
use crate::wire::frame::{Contacts, Welcome};

/// The most links of any kind, and how many of them no neighbour may take.
const RELAY_LINKS: usize = 64;
const RELAY_GUESTS: usize = 2;
const STORE_LINKS: usize = 256;
const STORE_GUESTS: usize = 4;
const STORE_GRID_LINKS: usize = 44;
/// A store at the edge of a cell also keeps topics of the next, whose nodes get this many links.
const FOREIGN_LINKS: usize = 48;
const MAX_VISITORS: usize = 64;
const MAX_STRANGERS: usize = 32;
/// A guest keeps its link against other guests at least this long, and a busy visitor longer.
const MIN_STAY: Duration = Duration::from_secs(1);
const BUSY_STAY: Duration = Duration::from_secs(10);
/// An idle link between nodes that are no neighbours is closed by its dialer, or else by its host.
const VISIT: Duration = Duration::from_secs(3);
const HOSTED_VISIT: Duration = Duration::from_secs(30);
/// Idle links that stay open to former neighbours. One that loses its disk forgets us, and only
/// the end of the link tells us to bring it our checkpoint.
const MAX_PARTNERS: usize = 16;

/// A new link's claim to a place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    /// A neighbour, or a member with a checkpoint to settle or a copy to make.
    Needed,
    Visitor,
    Stranger,
}

fn is_visitor(link: &Link) -> bool {
    link.member && (link.role == Role::Visitor || link.welcomed == Some(false))
}

impl Core {
    /// The role for a peer that has none yet. Strangers have their own bounded places.
    pub(crate) fn role_for(&self, peer: &NodeId, member: bool) -> Role {
        let cell = self.cell_of(peer);
        let role = self.natural_role(peer, cell);
        let has_room = match role {
            _ if !member => true,
            Role::Keeper | Role::Visitor => true,
            Role::Client { foreign } => {
                let others = STORE_GUESTS + self.grid_links() + self.links.keepers.len();
                let own = self.members(|it| it == Role::Client { foreign: false });
                // Nodes of our own cell take the places of foreign ones.
                let foreigners = if foreign { self.members(|it| it == role) } else { 0 };
                own + foreigners + others < STORE_LINKS && foreigners < FOREIGN_LINKS
            }
            Role::Grid => {
                let (lacking, free) = (self.lacking_cells(), self.free_grid_links());
                // Some of the spare places wait for neighbours that turn out useless.
                let wanted = self.overlay.lines.len() * self.per_cell();
                let reserve = self.grid_links().saturating_sub(wanted).div_ceil(4);
                free > if lacking.contains(&cell) { 0 } else { lacking.len() + reserve }
            }
        };
        if has_room { role } else { Role::Visitor }
    }

    fn members(&self, test: impl Fn(Role) -> bool) -> usize {
        self.links.all().filter(|it| it.member && test(it.role)).count()
    }

    /// The keepers that need a place. One that changes its mind takes another neighbour's.
    fn keeper_links(&self) -> usize {
        self.links.keepers.len().saturating_sub(self.links.declined.len())
    }

    /// The most neighbours in the cells of our row and column.
    fn grid_links(&self) -> usize {
        let left = match self.keeper {
            Some(_) => STORE_GRID_LINKS,
            None => RELAY_LINKS.saturating_sub(RELAY_GUESTS + self.keeper_links()),
        };
        let lines = self.overlay.lines.len();
        left.max(lines - lines / 4)
    }

    pub(crate) fn free_grid_links(&self) -> usize {
        self.grid_links().saturating_sub(self.members(|it| it == Role::Grid))
    }

    /// Links wanted in each cell: two while there is room, so that one can fail at no cost.
    pub(crate) fn per_cell(&self) -> usize {
        if 2 * self.overlay.lines.len() <= self.grid_links().min(28) { 2 } else { 1 }
    }

    fn guest_links(&self) -> usize {
        if self.keeper.is_some() { STORE_GUESTS } else { RELAY_GUESTS }
    }

    /// It passes the usual limit only where the grid is far too coarse or too large.
    fn most_links(&self) -> usize {
        let usual = if self.keeper.is_some() { STORE_LINKS } else { RELAY_LINKS };
        usual.max(self.keeper_links() + self.grid_links() + self.guest_links())
    }

    /// Finds a place for a new link, if need be at the cost of the one that is needed least.
    pub(crate) fn make_room(&mut self, claim: Claim) -> bool {
        let (now, free) =
            (self.now.instant, self.most_links().saturating_sub(self.links.open.len()));
        let count = |test: fn(&Link) -> bool| self.links.all().filter(|it| test(it)).count();
        let may_go = |it: &Link| {
            let quiet = !it.member || now - it.last_heard >= MIN_STAY / 2;
            now - it.since >= if quiet { MIN_STAY } else { BUSY_STAY }
                && !self.replica_wants(&it.peer)
                && (it.member || !self.ledger.proven(it.account))
        };
        let leaving = match claim {
            Claim::Needed if free > 0 => return true,
            Claim::Needed => self.least_needed(|_| true),
            Claim::Visitor if count(is_visitor) >= MAX_VISITORS => {
                self.least_needed(|it| is_visitor(it) && may_go(it))
            }
            Claim::Visitor if free > 0 => return true,
            Claim::Visitor => self.least_needed(|it| (is_visitor(it) || !it.member) && may_go(it)),
            // A proven stranger stays for good, so the last place is left to visitors.
            Claim::Stranger if free > 1 && count(|it| !it.member) < MAX_STRANGERS => {
                return true;
            }
            Claim::Stranger => self.least_needed(|it| !it.member && may_go(it)),
        };
        leaving.map(|id| self.dismiss(id, "its place is needed")).is_some()
    }

    /// A new directory, or a keeper that finds room, can make too many neighbours.
    pub(crate) fn shed_links(&mut self) {
        let is_neighbour = |it: &Link| it.member && it.role != Role::Visitor;
        while self.members(|it| it != Role::Visitor) + self.guest_links() > self.most_links()
            && let Some(id) = self.least_needed(is_neighbour)
        {
            self.dismiss(id, "its place is needed");
        }
        while self.links.open.len() > self.most_links()
            && let Some(id) = self.least_needed(|_| true)
        {
            self.close(id, "its place is needed");
        }
    }

    fn least_needed(&self, among: impl Fn(&Link) -> bool) -> Option<LinkId> {
        let need = |it: &Link| match it.role {
            _ if self.replica_wants(&it.peer) => 5,
            _ if !it.member => u8::from(self.ledger.proven(it.account)),
            _ if is_visitor(it) => 0,
            Role::Client { foreign } => 3 - u8::from(foreign),
            Role::Grid | Role::Visitor => 4,
            Role::Keeper => 5,
        };
        let links = self.links.open.iter().filter(|(_, it)| among(it));
        links
            .min_by_key(|&(&id, it)| (need(it), self.transfer.has_served(id), it.since))
            .map(|(&id, _)| id)
    }

    pub(crate) fn end_visits(&mut self) {
        self.shed_links();
        let over = |link: &Link| {
            let stay = if link.dialed { VISIT } else { HOSTED_VISIT };
            !link.is_ready()
                && self.now.instant - link.last_heard > stay
                && !self.replica_wants(&link.peer)
        };
        // A lone node holds on to whoever it has.
        let settled = self.has_neighbours();
        let idle = self.links.open.iter().filter(|(_, it)| over(it) && (settled || !it.dialed));
        let mut idle: Vec<_> =
            idle.map(|(&id, it)| (self.is_partner(it), it.last_heard, id)).collect();
        idle.sort_unstable();
        let partners = idle.iter().filter(|it| it.0).count().min(MAX_PARTNERS);
        for &(.., id) in &idle[..idle.len() - partners] {
            self.dismiss(id, "the visit is over");
        }
    }

    /// Whether the peer is a member that we hold a checkpoint with.
    pub(crate) fn is_partner(&self, link: &Link) -> bool {
        link.member && self.ledger.last_checkpoint(&link.peer).is_some()
    }

    /// Closes a link on purpose. A former neighbour is told, or it would dial again; but in the
    /// middle of signing, both should.
    pub(crate) fn dismiss(&mut self, id: LinkId, why: &str) {
        let link = &self.links.open[&id];
        let settled = self.is_partner(link) && !self.ledger.may_be_behind(&link.peer);
        let parting = (!link.is_ready() && settled).then_some(link.peer);
        if parting.is_some() {
            self.tell_place(id, Welcome::NoRoom, Contacts::new());
        }
        self.close(id, why);
        parting.map(|peer| self.overlay.former.shift_remove(&peer));
    }

    pub(crate) fn replica_wants(&self, peer: &NodeId) -> bool {
        self.keeper_wants().any(|id| id == *peer)
    }
}
