//! This node's place in the network, which follows from the directory alone.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, Set};
use membership::Directory;

use crate::link::Role;
use crate::wire::grid::Cell;

/// About how many of its cell's stores a store tells of a new directory.
const TOLD_IN_CELL: u64 = 8;
/// Among more groups, each node lists its keepers from its own position on. In one order for all,
/// a cell that starts would dial one store at a time, and drown each in turn.
const LARGE_CELL: usize = 32;

pub struct Plan {
    id: NodeId,
    forced_cells: Option<u32>,
    cell: Cell,
    keepers: Set<NodeId>,
    far_cells: Vec<Cell>,
    /// The cells whose nodes need a link to this store.
    served: Set<Cell>,
    custodians: ArrayVec<NodeId, GROUP>,
    fellows: Set<NodeId>,
}

impl Plan {
    pub fn new(id: NodeId, forced_cells: Option<u32>) -> Self {
        let (cell, keepers, far_cells, served, custodians, fellows) = Default::default();
        Self { id, forced_cells, cell, keepers, far_cells, served, custodians, fellows }
    }

    pub fn update(&mut self, directory: &Directory) {
        let position = directory.position_of(&self.id);
        self.cell = Cell::new(position, directory.len(), self.forced_cells);
        let (far, bare): (Vec<_>, Vec<_>) =
            self.cell.others().partition(|&cell| has_store(directory, cell));
        let others = |id: &NodeId| *id != self.id;
        let own = directory.groups_of(&self.id).flat_map(|group| &group.keepers);
        self.fellows = own.copied().filter(others).collect();
        self.custodians =
            directory.group(position).keepers.iter().copied().filter(others).collect();
        let groups =
            [&self.cell].into_iter().chain(&bare).flat_map(|it| directory.groups_in(it.span()));
        let mut groups: Vec<_> = groups.collect();
        if groups.len() > LARGE_CELL {
            groups.sort_by_key(|group| group.span.last.wrapping_sub(position));
        }
        let keepers = groups.into_iter().flat_map(|group| &group.keepers);
        self.keepers = self
            .custodians
            .iter()
            .chain(&self.fellows)
            .chain(keepers)
            .copied()
            .filter(others)
            .collect();
        self.far_cells = far;
        self.served = Self::cells_served_by(directory, self.cell, &self.id);
    }

    /// Keeps only the homes of our own position, through which the rest of the cell can be reached. Returns
    /// false in a network that is too small for that to matter.
    pub fn lighten(&mut self) -> bool {
        let large = !self.far_cells.is_empty() && self.keepers.len() > 2 * GROUP;
        if large {
            self.keepers.truncate(COPIES);
        }
        large
    }

    /// The cells of `grid` whose nodes need a link to `store`.
    fn cells_served_by(directory: &Directory, grid: Cell, store: &NodeId) -> Set<Cell> {
        let kept: Set<_> =
            directory.groups_of(store).flat_map(|it| grid.covering(it.span)).collect();
        if kept.iter().all(|&cell| has_store(directory, cell)) {
            kept
        } else {
            grid.all().collect()
        }
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn cell(&self) -> Cell {
        self.cell
    }

    /// Every keeper of a topic in our cell, those past its edge too, and our own fellows.
    pub fn keepers(&self) -> &Set<NodeId> {
        &self.keepers
    }

    /// The cells where we need entries.
    pub fn far_cells(&self) -> impl Iterator<Item = Cell> {
        self.far_cells.iter().copied()
    }

    /// The keepers of our own position, which hold our deposit and tell us of new directories.
    pub fn custodians(&self) -> &[NodeId] {
        &self.custodians
    }

    /// The cell that `peer` lies in, by our own directory.
    pub fn seat_of(&self, directory: &Directory, peer: &NodeId) -> Cell {
        self.cell.at(directory.position_of(peer))
    }

    /// The role that the peer's place gives it, whether or not there is room.
    pub fn role_of(&self, directory: &Directory, peer: &NodeId) -> Role {
        match self.seat_of(directory, peer) {
            _ if self.keepers.contains(peer) => Role::Keeper,
            seat if self.served.contains(&seat) => Role::Client,
            seat if seat != self.cell => Role::Entry,
            _ => Role::Visitor,
        }
    }

    /// Whether we tell this neighbour of each new directory. Stores tell enough of each other, and
    /// every node hears from its custodians. A new network has too few of either, so all are told.
    pub fn gossips_with(&self, directory: &Directory, peer: &NodeId) -> bool {
        let stores = |id| directory.live_store(id).is_some();
        let sampled =
            (self.id.prefix() ^ peer.prefix()) % (self.keepers.len() as u64 + 1) < TOLD_IN_CELL;
        directory.len() < COPIES
            || self.custodians.contains(peer)
            || self.fellows.contains(peer)
            || directory.group(directory.position_of(peer)).keepers.contains(&self.id)
            || stores(&self.id) && stores(peer) && (sampled || !self.keepers.contains(peer))
    }
}

/// Whether a store sits in `cell`. Only a forced grid has cells without one. Nobody could introduce
/// their nodes, so all link to their keepers.
fn has_store(directory: &Directory, cell: Cell) -> bool {
    directory.stores_in(cell.span()).next().is_some()
}
