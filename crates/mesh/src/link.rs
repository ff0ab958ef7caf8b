//! The table of links. The overlay writes it, and every other part reads it through `&Links`.

use std::net::SocketAddr;

use base::{Instant, Map, NodeId, Now, Set, Stamp};
use ledger::AccountId;

use crate::machine::LinkId;
use crate::wire::frame::ShortId;
use crate::wire::grid::Cell;
use crate::wire::meeting::{Contact, Software};

/// Stands for this node itself, where it feeds its own subscriptions. Nothing on it is billed.
pub const LOCAL: LinkId = LinkId(0);

/// Links of one kind that are weighed for a next hop.
const SAMPLE: usize = 8;

/// Names a family of operators. Strangers are one, which is `None`.
pub type Family = Option<membership::Seat>;

/// What a linked peer is to us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It keeps topics of our cell.
    Keeper,
    /// We keep topics of its cell.
    Client,
    /// It lies in another cell, and is our way in there.
    Entry,
    /// No neighbour, but one of us is a store that feeds the other's streams.
    Shortcut,
    /// No neighbour: here to join, to catch up or to settle accounts. It is given no work.
    Visitor,
}

pub struct Link {
    pub peer: NodeId,
    pub account: AccountId,
    pub member: bool,
    /// It is no member, though it has shown a true credential: that is revoked, or its serial has too many keys.
    pub outcast: bool,
    /// That of a member.
    pub pedigree: Option<Box<membership::Pedigree>>,
    /// Where the peer says that it can be reached.
    pub address: Option<SocketAddr>,
    /// Where its packets come from.
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// What the peer's clock read then, by its hello.
    pub clock: Stamp,
    pub software: Software,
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
    /// When we last introduced it, by the count of introductions.
    pub named: u32,
    /// How often we have tried it out as an entry, and when last.
    pub trials: u8,
    pub tried_at: Instant,
    /// We have answered its `Recall`.
    pub recalled: bool,
    /// It belongs on the list that we deposit, whatever its role.
    pub deposited: bool,
}

impl Link {
    pub fn new(now: Now, peer: NodeId, account: AccountId, reached_at: SocketAddr) -> Self {
        Self {
            peer,
            account,
            member: false,
            outcast: false,
            pedigree: None,
            address: None,
            reached_at,
            dialed: false,
            since: now.instant,
            clock: now.wall,
            software: Software::default(),
            last_heard: now.instant,
            role: Role::Visitor,
            seat: Cell::default(),
            cell: Cell::default(),
            welcomed: None,
            revision_heard: 0,
            named: 0,
            trials: 0,
            tried_at: now.instant,
            recalled: false,
            deposited: false,
        }
    }

    pub fn family(&self) -> Family {
        self.pedigree.as_ref().map(|it| it.family())
    }

    pub fn contact(&self) -> Option<Contact> {
        Some(Contact { id: self.peer, address: self.address? })
    }

    /// The peer may ask us for work.
    pub fn is_neighbour(&self) -> bool {
        !matches!(self.role, Role::Visitor | Role::Shortcut)
    }

    pub fn is_shortcut(&self) -> bool {
        self.role == Role::Shortcut
    }

    /// The peer may ask us for streams.
    pub fn carries_streams(&self) -> bool {
        self.role != Role::Visitor
    }

    /// Both ends take each other as neighbours, so work may be asked over it.
    pub fn is_ready(&self) -> bool {
        self.is_neighbour() && self.welcomed == Some(true)
    }
}

#[derive(Default)]
pub struct Links {
    cell: Cell,
    keepers: Set<NodeId>,
    /// It is linked to only a few of its cell's keepers.
    light: bool,
    /// Makes nodes differ in the links that they weigh for one position.
    salt: u64,
    /// Boxed, or the spare room of the table would take more than the links.
    open: Map<LinkId, Box<Link>>,
    by_peer: Map<ShortId, LinkId>,
    by_account: Map<AccountId, LinkId>,
    by_seat: Map<Cell, Vec<LinkId>>,
    changed_at: Instant,
    last_heard: Instant,
    unanswered_losses: usize,
    /// Since when most links have been silent.
    cut_off: Option<Instant>,
}

/// What every part may ask.
impl Links {
    /// A node that loses so many neighbours, and hears from none between, is cut off itself.
    pub const ISOLATING_LOSSES: usize = 4;

    /// The cell that this node lies in.
    pub fn cell(&self) -> Cell {
        self.cell
    }

    /// Whether we ought to be linked to every keeper of `position`.
    pub fn is_beside(&self, position: u64) -> bool {
        !self.light && self.cell.distance(position) == 0
    }

    /// The stores that we need links to.
    pub fn keepers(&self) -> &Set<NodeId> {
        &self.keepers
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn get(&self, id: LinkId) -> Option<&Link> {
        self.open.get(&id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.open.iter().map(|(&id, link)| (id, &**link))
    }

    pub fn all(&self) -> impl Iterator<Item = &Link> {
        self.open.values().map(Box::as_ref)
    }

    pub fn to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        let id = *self.by_peer.get(&peer.into())?;
        Some((id, &self[id]))
    }

    pub fn ready_to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        // No other way leads to our own keepers, which may be on our side of a cut.
        let is_usable = |link: &Link| link.role == Role::Keeper || !self.is_spared(link);
        self.to(peer).filter(|(_, link)| link.is_ready() && is_usable(link))
    }

    /// The link over which `store` may be asked for streams: a ready one, or a shortcut.
    pub fn feed_to(&self, store: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        self.to(store).filter(|(_, link)| link.carries_streams() && link.welcomed == Some(true))
    }

    pub fn of_account(&self, account: AccountId) -> Option<LinkId> {
        self.by_account.get(&account).copied()
    }

    /// When a member last became our neighbour, or ceased to be one.
    pub fn changed_at(&self) -> Instant {
        self.changed_at
    }

    /// Whether all links have been silent for so long that only using one would tell if they work.
    pub fn is_unheard(&self, now: Instant) -> bool {
        now - self.last_heard > std::time::Duration::from_secs(10)
    }

    /// Whether no other node can be reached. Links that have not been used may still look open.
    pub fn is_isolated(&self) -> bool {
        // The nodes of one machine are lost in the same instant.
        let is_silent = self.changed_at - self.last_heard >= std::time::Duration::from_secs(1);
        self.open.is_empty() || is_silent && self.unanswered_losses >= Self::ISOLATING_LOSSES
    }

    /// Whether most neighbours are out of reach, though a few may not be.
    pub fn is_cut_off(&self) -> bool {
        self.cut_off.is_some()
    }

    /// Whether using `link` would likely only lose it, since it has not been heard during a cut.
    pub fn is_spared(&self, link: &Link) -> bool {
        self.cut_off.is_some_and(|since| link.last_heard <= since)
    }

    /// The best ready neighbour through which `position` is within `relays` relays, and the number
    /// of relays on that path: an entry in its cell, or else any neighbour, which has entries too.
    /// `penalty` says, in hops, how much worse a link is than its place suggests, or rules it out.
    pub fn next_hop(
        &self,
        position: u64,
        relays: u8,
        mut penalty: impl FnMut(LinkId, &Link) -> Option<f32>,
    ) -> Option<(LinkId, u8)> {
        let mut weigh = |id: LinkId| {
            let link = &self[id];
            let needed = link.cell.distance(position) + 1;
            let usable = needed <= relays && link.is_ready() && !self.is_spared(link);
            Some((f32::from(needed) + usable.then(|| penalty(id, link))??, id, needed))
        };
        let cheaper = |a: &(f32, LinkId, u8), b: &(f32, LinkId, u8)| a.0.total_cmp(&b.0);
        let turns = |len: usize| {
            let first = (position ^ self.salt) as usize % len.max(1);
            (first..len).chain(0..first)
        };
        let near = self.by_seat.get(&self.cell.at(position)).map_or(&[][..], Vec::as_slice);
        let mut best =
            turns(near.len()).filter_map(|at| weigh(near[at])).take(SAMPLE).min_by(cheaper);
        if best.is_none_or(|(cost, ..)| cost > 2.0) {
            let any = turns(self.len()).filter_map(|at| weigh(*self.open.get_index(at)?.0));
            best = best.into_iter().chain(any.take(SAMPLE)).min_by(cheaper);
        }
        best.map(|(_, id, needed)| (id, needed))
    }
}

impl std::ops::Index<LinkId> for Links {
    type Output = Link;

    fn index(&self, id: LinkId) -> &Link {
        &self.open[&id]
    }
}

/// The overlay's own.
impl Links {
    pub fn ids(&self) -> Vec<LinkId> {
        self.open.keys().copied().collect()
    }

    pub fn seated_in(&self, cell: Cell) -> impl Iterator<Item = (LinkId, &Link)> {
        self.by_seat.get(&cell).into_iter().flatten().map(|&id| (id, &self[id]))
    }

    /// Whether the peer has said hello, but not yet whether we are welcome.
    pub fn is_greeting(&self, peer: &NodeId) -> bool {
        self.to(peer).is_some_and(|(_, link)| link.welcomed.is_none())
    }

    pub fn last_heard(&self) -> Instant {
        self.last_heard
    }

    pub fn unanswered_losses(&self) -> usize {
        self.unanswered_losses
    }

    pub fn set_cut_off(&mut self, since: Option<Instant>) {
        self.cut_off = since;
    }

    pub fn count_loss(&mut self) {
        self.unanswered_losses += 1;
    }

    /// A frame has come. Returns whether its link is open.
    pub fn on_heard(&mut self, now: Instant, id: LinkId) -> bool {
        let Some(link) = self.open.get_mut(&id) else { return false };
        (link.last_heard, self.last_heard, self.unanswered_losses) = (now, now, 0);
        true
    }

    pub fn set_place(&mut self, id: NodeId, cell: Cell, keepers: Set<NodeId>, light: bool) {
        (self.salt, self.cell, self.keepers, self.light) = (id.prefix(), cell, keepers, light);
    }

    pub fn insert(&mut self, now: Instant, id: LinkId, link: Link) {
        self.note_change(now, &link);
        self.by_peer.reserve_exact(base::growth(self.by_peer.len(), self.by_peer.capacity()));
        self.by_peer.insert(ShortId::from(&link.peer), id);
        self.by_account
            .reserve_exact(base::growth(self.by_account.len(), self.by_account.capacity()));
        self.by_account.insert(link.account, id);
        self.by_seat.entry(link.seat).or_default().push(id);
        self.open.reserve_exact(base::growth(self.open.len(), self.open.capacity()));
        self.open.insert(id, Box::new(link));
    }

    pub fn remove(&mut self, now: Instant, id: LinkId) -> Option<Box<Link>> {
        let link = self.open.swap_remove(&id)?;
        self.note_change(now, &link);
        self.by_peer.swap_remove(&ShortId::from(&link.peer));
        self.by_account.swap_remove(&link.account);
        self.by_seat[&link.seat].retain(|&it| it != id);
        Some(link)
    }

    pub fn set_role(&mut self, id: LinkId, role: Role, seat: Cell) {
        let link = &mut self.open[&id];
        if link.seat != seat {
            self.by_seat[&link.seat].retain(|&it| it != id);
            self.by_seat.entry(seat).or_default().push(id);
        }
        (link.role, link.seat) = (role, seat);
    }

    /// Takes the peer's word on its place, unless it has given a later one.
    pub fn set_welcome(&mut self, id: LinkId, revision: u32, cell: Cell, welcome: bool) -> bool {
        let link = &mut self.open[&id];
        let later = link.revision_heard < revision;
        if later {
            (link.revision_heard, link.cell, link.welcomed) = (revision, cell, Some(welcome));
        }
        later
    }

    /// Returns whether that is news.
    pub fn set_address(&mut self, id: LinkId, address: Option<SocketAddr>) -> bool {
        std::mem::replace(&mut self.open[&id].address, address) != address
    }

    pub fn set_named(&mut self, id: LinkId, turn: u32) {
        self.open[&id].named = turn;
    }

    pub fn count_trial(&mut self, now: Instant, id: LinkId) {
        let link = &mut self.open[&id];
        (link.trials, link.tried_at) = (link.trials + 1, now);
    }

    /// Whether this is the peer's first `Recall` on the link.
    pub fn recall(&mut self, id: LinkId) -> bool {
        !std::mem::replace(&mut self.open[&id].recalled, true)
    }

    /// Returns whether that is news. All neighbours are then marked too, to share the deposit.
    pub fn mark_for_deposit(&mut self, id: LinkId) -> bool {
        let news = !std::mem::replace(&mut self.open[&id].deposited, true);
        if news {
            self.open.values_mut().for_each(|link| link.deposited |= link.is_neighbour());
        }
        news
    }

    /// Each link is in each index once.
    pub fn check(&self) {
        debug_assert_eq!((self.by_peer.len(), self.by_account.len()), (self.len(), self.len()));
        debug_assert_eq!(self.by_seat.values().map(Vec::len).sum::<usize>(), self.len());
    }

    fn note_change(&mut self, now: Instant, link: &Link) {
        if link.member && link.is_neighbour() && link.welcomed != Some(false) {
            self.changed_at = now;
        }
    }
}

#[cfg(test)]
impl Links {
    /// The table of a node in `cell`, for the tests of other parts.
    pub fn in_cell(cell: Cell) -> Self {
        Self { cell, ..Self::default() }
    }

    /// Adds a ready link to a member in `cell`.
    pub fn add_neighbour(&mut self, id: LinkId, peer: NodeId, account: AccountId, cell: Cell) {
        let mut link = Link::new(Now::default(), peer, account, ([127, 0, 0, 1], 1).into());
        (link.member, link.role, link.welcomed) = (true, Role::Entry, Some(true));
        (link.seat, link.cell) = (cell, cell);
        self.insert(Instant(0), id, link);
    }
}
