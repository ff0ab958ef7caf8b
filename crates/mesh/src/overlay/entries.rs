//! Finding entries in other cells, and introducing those of ours.
//!
//! All nodes of one cell ask the same store of another. It is linked to its whole cell and names
//! those nodes in turn, so each is called about once from every cell, and calls once itself.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId};

use super::dialer::Dial;
use super::plan::Plan;
use super::{Context, vetting};
use crate::link::Link;
use crate::machine::LinkId;
use crate::wire::grid::Cell;
use crate::wire::meeting::{Contact, Contacts};

/// Entries that a member wants in each cell, so that one can fail at no cost.
pub const PER_CELL: usize = 2;
/// The wait before a store is asked again: with no entry, and with one. A second one often calls
/// by itself, or comes back.
const PAUSE: [Duration; PER_CELL] = [Duration::from_millis(300), Duration::from_secs(6)];
/// How long a lost entry is awaited while its cell has another. A new one costs two handshakes, trials,
/// a checkpoint and deposits, and the old one's return then leaves a link too many.
const AWAITED: Duration = Duration::from_secs(30);
/// After a cut of our own, no search goes on until no lost neighbour has returned for this long.
const RETURNING: Duration = Duration::from_secs(4);
/// After these visits the pause doubles, so many times.
const QUICK_VISITS: u32 = 3;
const DOUBLINGS: u32 = 6;

/// The search in one cell.
#[derive(Default)]
struct Search {
    /// Stores asked so far. They are asked in ring order.
    visits: u32,
    /// When we last dialed, or lost an entry. `None` for a new cell.
    last: Option<Instant>,
    /// Introductions, the best last. They are dropped once one has become an entry.
    contacts: Vec<Contact>,
    had: usize,
    /// Whom we want to dial, whether it is a store to ask, and whether the dial has been made.
    calling: Option<(Contact, bool, bool)>,
}

pub struct Entries {
    /// A stranger wants one entry in each cell, and takes a store without asking for another.
    member: bool,
    searches: Map<Cell, Search>,
    /// Counts introductions. A link notes the count when it is named.
    turn: u32,
    own_turn: u32,
    /// When each cell last lost an entry.
    lost: Map<Cell, Instant>,
    /// No search goes on before this.
    resumes: Instant,
}

impl Entries {
    pub fn new(member: bool) -> Self {
        let (searches, lost, resumes) = Default::default();
        Self { member, searches, turn: 0, own_turn: 0, lost, resumes }
    }

    pub fn on_lost(&mut self, now: Instant, cell: Cell) {
        self.lost.insert(cell, now);
    }

    pub fn on_heal(&mut self, now: Instant) {
        self.resumes = now + RETURNING;
    }

    pub fn on_return(&mut self, now: Instant) {
        if now < self.resumes {
            self.on_heal(now);
        }
    }

    pub fn on_plan(&mut self, plan: &Plan, moved: bool) {
        self.searches.retain(|cell, _| !moved && plan.far_cells().any(|it| it == *cell));
        if moved {
            self.searches.extend(plan.far_cells().map(|cell| (cell, Search::default())));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.searches.is_empty()
    }

    /// Whether we dialed `peer` to be introduced.
    pub fn seeks_at(&self, peer: &NodeId) -> bool {
        self.searches
            .values()
            .any(|it| it.calling.is_some_and(|(to, asks, _)| asks && to.id == *peer))
    }

    /// Whom to dial, and the links on which to ask. A call goes on while it is `busy`.
    pub fn dials(
        &mut self,
        cx: &Context,
        plan: &Plan,
        busy: impl Fn(&Contact) -> bool,
    ) -> (Vec<Dial>, Vec<LinkId>) {
        let (now, mut dials, mut asked) = (cx.now.instant, Vec::new(), Vec::new());
        self.lost.retain(|_, at| now - *at < AWAITED);
        let is_paused = cx.links.is_cut_off() || now < self.resumes;
        for cell in plan.far_cells() {
            let have = count(cx, cell);
            if have >= if self.member { PER_CELL } else { 1 } {
                self.searches.swap_remove(&cell);
                continue;
            }
            let lost = || Search { last: (have > 0).then_some(now), ..Search::default() };
            let search = self.searches.entry(cell).or_insert_with(lost);
            search
                .calling
                .take_if(|(to, _, made)| !busy(to) && (*made || cx.links.to(&to.id).is_some()));
            let waits = is_paused || have > 0 && self.lost.contains_key(&cell);
            if search.calling.is_none() && !waits {
                let next = search.next(cx, plan, cell, have, self.member);
                match next.and_then(|(to, _)| cx.links.to(&to.id)) {
                    Some((link, _)) => asked.push(link),
                    None => search.calling = next.map(|(to, asks)| (to, asks, false)),
                }
            }
            dials.extend(search.calling.filter(|it| !it.2).map(|it| Dial::to(it.0)));
        }
        if self.searches.is_empty() {
            self.searches.shrink_to_fit();
            self.lost = Map::default();
        }
        (dials, asked)
    }

    pub fn on_dialed(&mut self, now: Instant, address: SocketAddr) {
        for search in self.searches.values_mut() {
            if let Some((to, _, made)) = &mut search.calling
                && to.address == address
            {
                (*made, search.last) = (true, Some(now));
            }
        }
    }

    /// A store in `cell` has named `contacts`, and has become our entry itself if it let us `stay`.
    pub fn on_introduced(&mut self, cell: Cell, stay: bool, contacts: &[Contact]) {
        if let Some(search) = self.searches.get_mut(&cell).filter(|_| !stay) {
            search.contacts = contacts.to_vec();
        }
    }

    /// Nodes of our cell for a caller at `from`, the best last. None if it is our own turn.
    pub fn introduce(
        &mut self,
        cx: &mut Context,
        from: SocketAddr,
        member: bool,
        rng: &mut fastrand::Rng,
    ) -> Contacts {
        let fit = |it: &Link| {
            it.is_ready()
                && it.member
                && it
                    .address
                    .is_some_and(|address| address.is_ipv4() == from.ip().to_canonical().is_ipv4())
                && cx.ledger.trusted(it.account)
        };
        let known: Vec<_> = cx.links.seated_in(cx.links.cell()).filter(|it| fit(it.1)).collect();
        // Strangers come and go, and would upset the turns.
        let next = match member {
            true => {
                known.iter().min_by_key(|it| it.1.named).filter(|it| it.1.named < self.own_turn)
            }
            false => known.get(rng.usize(..=known.len())),
        };
        self.turn += u32::from(member);
        let Some(&(id, best)) = next else {
            self.own_turn = if member { self.turn } else { self.own_turn };
            return Contacts::new();
        };
        let spares = (0..2).filter_map(|_| rng.choice(&known)).map(|it| it.1);
        let contacts = spares.chain([best]).filter_map(Link::contact).collect();
        if member {
            cx.links.set_named(id, self.turn);
        }
        contacts
    }
}

impl Search {
    /// Whom to call next, if it is time, and whether that is a store to ask.
    fn next(
        &mut self,
        cx: &Context,
        plan: &Plan,
        cell: Cell,
        have: usize,
        member: bool,
    ) -> Option<(Contact, bool)> {
        let directory = cx.gossip.directory();
        if have > std::mem::replace(&mut self.had, have) && self.contacts.len() < 3 {
            self.contacts = Vec::new();
        }
        while let Some(contact) = self.contacts.pop() {
            if cx.links.to(&contact.id).is_none() && plan.seat_of(directory, &contact.id) == cell {
                return Some((contact, false));
            }
        }
        let pause = PAUSE[have] * (1 << self.visits.saturating_sub(QUICK_VISITS).min(DOUBLINGS));
        if self.last.is_some_and(|last| cx.now.instant - last < pause) {
            return None;
        }
        let stores: Vec<_> = directory.stores_in(cell.span()).collect();
        // A store that has answered is asked again, since only it knows whose turn it is.
        let skipped = if have > 0 { self.visits / 2 } else { self.visits };
        let start = if member { plan.cell().index() } else { plan.id().prefix() as u32 / 2 };
        let first = (start + skipped) as usize % stores.len().max(1);
        (self.visits, self.last) = (self.visits + 1, Some(cx.now.instant));
        let mut in_turn = stores[first..].iter().chain(&stores[..first]);
        let store = in_turn.find(|it| member || cx.links.to(&it.id).is_none())?;
        Some((Contact { id: store.id, address: store.address }, member))
    }
}

/// Our good entries in `cell`.
pub fn count(cx: &Context, cell: Cell) -> usize {
    let entries =
        || cx.links.seated_in(cell).map(|it| it.1).filter(|it| it.is_ready() && it.member);
    let trusted = || entries().filter(|it| cx.ledger.trusted(it.account));
    let failed = trusted().filter(|it| vetting::has_failed(cx, it)).count();
    // If more than two fail, the fault is likely their keepers'.
    (trusted().count() - failed.min(PER_CELL)).min(PER_CELL)
}
