//! Dialing the links that the overlay lacks, and dialing again when they fail.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId};

use crate::core::Core;
use crate::machine::Output;
use crate::overlay::Joining;
use crate::wire::frame::{Contact, ShortId};
use crate::wire::grid::Cell;

/// With the three seconds that a dial may take, this keeps a healed link down for under five.
const REDIAL: Duration = Duration::from_secs(1);
const SLOW_REDIAL: Duration = Duration::from_secs(30);
/// How long a lost neighbour is dialed often, and how long at all.
const HOPEFUL: Duration = Duration::from_secs(30 * 60);
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);
/// Covers a dial and its hello, so that neither is made twice.
pub const DIALING: Duration = Duration::from_secs(4);
const SEEK_PAUSE: Duration = Duration::from_millis(600);
/// After these tries the pause doubles, up to 38 s. In a large grid some cells have more
/// callers than places, and a few missing links cost little, so it then goes on to ten minutes.
const QUICK_SEEKS: u32 = 4;
const DOUBLINGS: u32 = 6;
const DOUBLINGS_FOR_FEW: u32 = 10;
const CALLED_WITHIN: Duration = Duration::from_millis(1800);
/// With so few cells in line, there is room to link twice.
const FEW_CELLS: usize = 14;
/// Introductions kept for a cell where we lack nobody.
const SPARE_CONTACTS: usize = 2;
/// Gathers the changes of one burst into one round of dialing.
const SOON: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Dials {
    pub joining: Joining,
    /// When each address that was dialed lately may be dialed again.
    next: Map<SocketAddr, Instant>,
    /// For each cell where we lack a neighbour: the tries so far, and when to make another.
    seeking: Map<Cell, (u32, Instant)>,
    /// When the next round is due, if before the next tick.
    pub round: Option<Instant>,
}

impl Dials {
    pub fn on_result(&mut self, now: Instant, address: SocketAddr) {
        if let Some(next) = self.next.get_mut(&address).filter(|next| **next <= now + DIALING) {
            *next = now + REDIAL;
        }
    }
}

impl Core {
    pub(crate) fn dial_soon(&mut self) {
        self.dials.round.get_or_insert(self.now.instant + SOON);
    }

    pub(crate) fn dial_missing(&mut self) {
        let now = self.now.instant;
        self.dials.round = None;
        self.dials.next.retain(|_, next| *next > now);
        self.dials.next.shrink_to_fit();
        self.overlay.former.retain(|_, (_, lost)| now - *lost < REMEMBERED);

        let directory = self.gossip.directory().clone();
        let asked_lately = |id: &NodeId| {
            self.links.declined.get(&ShortId::from(id)).is_some_and(|&again| now < again)
        };
        let keepers = self.links.keepers.iter().copied().filter(|id| !asked_lately(id));
        let stores = keepers.chain(self.keeper_wants());
        let stores = stores.filter(|id| self.links.to(id).is_none());
        let mut wanted: Vec<_> =
            stores.filter_map(|id| Some((id, directory.store(&id)?.address, DIALING))).collect();
        for (&id, &(address, lost)) in &self.overlay.former {
            wanted.push((id, address, if now - lost < HOPEFUL { DIALING } else { SLOW_REDIAL }));
        }
        // A strained shell has room for few dials, so ledgers that may differ come first.
        wanted.sort_by_cached_key(|(id, ..)| std::cmp::Reverse(self.ledger.doubt(id)));
        for (id, address, pause) in wanted {
            self.dial(Some(id), address, pause);
        }
        self.join();
        self.seek_cells();
        self.tell_gaps();
    }

    fn seek_cells(&mut self) {
        let (now, lacking) = (self.now.instant, self.lacking_cells());
        self.dials.seeking.retain(|cell, _| lacking.contains(cell));
        self.dials.seeking.shrink_to_fit();
        for (_, contacts) in self.overlay.lines.iter_mut().filter(|it| !lacking.contains(it.0)) {
            contacts.truncate(SPARE_CONTACTS);
            contacts.shrink_to_fit();
        }
        if lacking.is_empty() || self.free_grid_links() == 0 {
            return;
        }
        let few =
            4 * lacking.len() <= self.overlay.lines.len() && self.overlay.lines.len() > FEW_CELLS;
        let doublings = if few { DOUBLINGS_FOR_FEW } else { DOUBLINGS };
        for cell in lacking {
            // Of two cells that start together one waits to be called, or all would link twice.
            let waits = !self.links.cell.calls(cell) && self.overlay.lines.len() > FEW_CELLS;
            let first = self.overlay.planned + if waits { CALLED_WITHIN } else { Duration::ZERO };
            let (tries, next) = self.dials.seeking.entry(cell).or_insert((0, first));
            if *next <= now {
                *next = now + SEEK_PAUSE * (1 << tries.saturating_sub(QUICK_SEEKS).min(doublings));
                *tries = (*tries + 1).min(64);
                let first_try = *tries == 1;
                if let Some(Contact { id, address }) = self.candidate_in(cell, first_try) {
                    self.dial(Some(id), address, DIALING);
                }
            }
        }
    }

    /// A node in `cell` that we have no link to: one that we were introduced to, or else a store.
    /// Our whole cell tries the same store first, which can then give each of us another node.
    fn candidate_in(&mut self, cell: Cell, first_try: bool) -> Option<Contact> {
        while let Some(contact) = self.overlay.lines.get_mut(&cell).and_then(Vec::pop) {
            if self.links.to(&contact.id).is_none() && self.cell_of(&contact.id) == cell {
                return Some(contact);
            }
        }
        let directory = self.gossip.directory();
        let stores = directory
            .groups_in(cell.span())
            .filter_map(|group| directory.store(group.keepers.first()?));
        let free: Vec<_> = stores
            .filter(|it| cell.span().contains(it.position) && self.links.to(&it.id).is_none())
            .collect();
        let shared = fastrand::Rng::with_seed(self.links.cell.index().into());
        let store = if first_try { { shared }.choice(free) } else { self.rng.choice(free) };
        store.map(|store| Contact { id: store.id, address: store.address })
    }

    pub(crate) fn dial(&mut self, peer: Option<NodeId>, address: SocketAddr, pause: Duration) {
        let linked = |id| {
            id == self.id
                || self.links.to(&id).is_some()
                || self.links.greeting.values().any(|it| it.peer == id)
        };
        if !peer.is_some_and(linked)
            && Some(address) != self.address
            && !self.dials.next.contains_key(&address)
        {
            self.dials.next.insert(address, self.now.instant + pause);
            self.out.push(Output::Dial { address, peer });
        }
    }
}
