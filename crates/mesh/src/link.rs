//! The table of links. The overlay writes it, and every other part reads it through `&Links`.

use std::net::SocketAddr;

use base::{Instant, Map, NodeId, Now, Set, Stamp};
use ledger::AccountId;

use crate::machine::LinkId;
use crate::overlay::{Gaps, Role};
use crate::wire::frame::{Contact, ShortId};
use crate::wire::grid::Cell;

/// Stands for this node itself, where it feeds its own subscriptions. Nothing on it is billed.
pub const LOCAL: LinkId = LinkId(0);

/// A link whose peer has not said hello yet.
pub struct Greeting {
    pub peer: NodeId,
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// Frames that overtook the hello. They wait encoded, as decoding can make them far larger.
    pub early: Vec<u8>,
}

pub struct Link {
    pub peer: NodeId,
    pub account: AccountId,
    pub member: bool,
    /// That of a member's operator.
    pub operator_seat: Option<membership::Seat>,
    /// Where the peer says that it can be reached.
    pub address: Option<SocketAddr>,
    /// Where its packets come from.
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// What the peer's clock read then, by its hello.
    pub clock: Stamp,
    pub last_heard: Instant,
    /// What the peer is to us.
    pub role: Role,
    /// The peer's place in our grid.
    pub seat: Cell,
    /// The peer's place in its own grid.
    pub cell: Cell,
    /// Whether the peer takes us as a neighbour. `None` until it says.
    pub welcomed: Option<bool>,
    pub revision_heard: u32,
    /// The peer's gaps, and ours as it last heard them.
    pub gaps: Gaps,
    pub told: Gaps,
}

impl Link {
    pub fn new(now: Now, greeting: &Greeting, account: AccountId) -> Self {
        Self {
            peer: greeting.peer,
            account,
            member: false,
            operator_seat: None,
            address: None,
            reached_at: greeting.reached_at,
            dialed: greeting.dialed,
            since: greeting.since,
            clock: now.wall,
            last_heard: now.instant,
            role: Role::Visitor,
            seat: Cell::default(),
            cell: Cell::default(),
            welcomed: None,
            revision_heard: 0,
            gaps: Gaps::default(),
            told: Gaps::default(),
        }
    }

    pub fn contact(&self) -> Option<Contact> {
        Some(Contact { id: self.peer, address: self.address? })
    }

    /// The peer may ask us for work.
    pub fn is_neighbour(&self) -> bool {
        self.role != Role::Visitor
    }

    /// Both ends take each other as neighbours, so work may be asked over it.
    pub fn is_ready(&self) -> bool {
        self.is_neighbour() && self.welcomed == Some(true)
    }
}

#[derive(Default)]
pub struct Links {
    pub cell: Cell,
    pub keepers: Set<NodeId>,
    /// Keepers that had no room for us, and when to ask again.
    pub declined: Map<ShortId, Instant>,
    pub greeting: Map<LinkId, Greeting>,
    /// Boxed, or the spare room of the table would take more than the links.
    pub open: Map<LinkId, Box<Link>>,
    by_peer: Map<ShortId, LinkId>,
    by_account: Map<AccountId, LinkId>,
}

impl Links {
    /// The cell that this node lies in.
    pub fn cell(&self) -> Cell {
        self.cell
    }

    /// The stores that we need links to.
    pub fn keepers(&self) -> &Set<NodeId> {
        &self.keepers
    }

    pub fn was_declined_by(&self, keeper: ShortId) -> bool {
        self.declined.contains_key(&keeper)
    }

    pub fn get(&self, id: LinkId) -> Option<&Link> {
        self.open.get(&id).map(Box::as_ref)
    }

    /// The best ready neighbour through which `position` is within `relays` relays, and the number
    /// of relays on that path. `penalty` says, in hops, how much worse a link is than its place
    /// suggests, or rules it out.
    pub fn next_hop(
        &self,
        position: u64,
        relays: u8,
        mut penalty: impl FnMut(LinkId, &Link) -> Option<f32>,
    ) -> Option<(LinkId, u8)> {
        let (mut best, mut least) = (None, f32::MAX);
        for (&id, link) in &self.open {
            let needed = link.cell.distance(position) + 1;
            if f32::from(needed) < least
                && needed <= relays
                && link.is_ready()
                && let Some(penalty) = penalty(id, link)
            {
                let detour = needed == 2 && link.gaps.has(link.cell, link.cell.at(position));
                let cost = f32::from(needed + u8::from(detour)) + penalty;
                if cost < least {
                    (best, least) = (Some((id, needed)), cost);
                }
            }
        }
        best
    }

    pub fn all(&self) -> impl Iterator<Item = &Link> {
        self.open.values().map(Box::as_ref)
    }

    pub fn insert(&mut self, id: LinkId, link: Link) {
        self.by_peer.reserve_exact(base::growth(self.by_peer.len(), self.by_peer.capacity()));
        self.by_peer.insert(ShortId::from(&link.peer), id);
        self.by_account
            .reserve_exact(base::growth(self.by_account.len(), self.by_account.capacity()));
        self.by_account.insert(link.account, id);
        self.open.reserve_exact(base::growth(self.open.len(), self.open.capacity()));
        self.open.insert(id, Box::new(link));
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Link> {
        let link = self.open.swap_remove(&id)?;
        self.by_peer.swap_remove(&ShortId::from(&link.peer));
        self.by_account.swap_remove(&link.account);
        Some(*link)
    }

    pub fn to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        let id = *self.by_peer.get(&peer.into())?;
        Some((id, &self.open[&id]))
    }

    pub fn ready_to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        self.to(peer).filter(|(_, link)| link.is_ready())
    }

    pub fn of_account(&self, account: AccountId) -> Option<LinkId> {
        self.by_account.get(&account).copied()
    }
}

#[cfg(test)]
#[allow(dead_code)]
impl Links {
    /// The table of a node in `cell`, for the tests of other parts.
    pub fn in_cell(cell: Cell) -> Self {
        Self { cell, ..Self::default() }
    }

    /// Adds a ready link to a member in `cell`.
    pub fn add_neighbour(&mut self, id: LinkId, peer: NodeId, account: AccountId, cell: Cell) {
        let (now, reached_at) = (Now::default(), ([127, 0, 0, 1], 1).into());
        let greeting =
            Greeting { peer, reached_at, dialed: true, since: now.instant, early: Vec::new() };
        let mut link = Link::new(now, &greeting, account);
        (link.member, link.role, link.welcomed) = (true, Role::Grid, Some(true));
        (link.seat, link.cell) = (cell, cell);
        self.insert(id, link);
    }
}
