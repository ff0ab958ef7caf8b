//! The key space, cut into a row of cells. Nodes need not agree on how fine it is.

use base::Span;
use serde::{Deserialize, Serialize};

/// A small network is one cell, in which every node is linked to every store.
const LEAST_STORES_PER_CELL: f64 = 24.0;
const MAX_BITS: u8 = 12;

/// One of `2^bits` equal parts of the ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u32)", into = "(u8, u32)")]
pub struct Cell {
    bits: u8,
    index: u32,
}

impl Cell {
    /// The cell at `position`, in the grid that suits `stores` unless `cells` forces another.
    pub fn new(position: u64, stores: usize, cells: Option<u32>) -> Self {
        // A relay has `stores / cells` keepers and `2 * cells` entries. The root makes that least.
        let stores = stores as f64;
        let best = (stores / 2.0).sqrt().min(stores / LEAST_STORES_PER_CELL);
        let cells = cells.map_or(best, f64::from);
        let bits = (cells.log2().round() as u8).min(MAX_BITS);
        Self { bits, index: 0 }.at(position)
    }

    /// The cell of the same grid at `position`.
    pub fn at(self, position: u64) -> Self {
        Self { index: position.unbounded_shr(64 - u32::from(self.bits)) as u32, ..self }
    }

    pub fn index(self) -> u32 {
        self.index
    }

    /// The number of cells in the grid.
    pub fn count(self) -> u32 {
        1 << self.bits
    }

    pub fn span(self) -> Span {
        let first = u64::from(self.index).unbounded_shl(64 - u32::from(self.bits));
        Span { first, last: first | u64::MAX >> self.bits }
    }

    /// Hops from this cell to the one at `position`: 0 or 1.
    pub fn distance(self, position: u64) -> u8 {
        u8::from(self.at(position) != self)
    }

    /// The cells of this grid that `span` touches.
    pub fn covering(self, span: Span) -> impl Iterator<Item = Self> {
        self.all().filter(move |cell| cell.span().overlaps(&span))
    }

    pub fn all(self) -> impl Iterator<Item = Self> {
        (0..self.count()).map(move |index| Self { index, ..self })
    }

    pub fn others(self) -> impl Iterator<Item = Self> {
        self.all().filter(move |&other| other != self)
    }
}

impl TryFrom<(u8, u32)> for Cell {
    type Error = &'static str;

    fn try_from((bits, index): (u8, u32)) -> Result<Self, Self::Error> {
        (bits <= MAX_BITS && index >> bits == 0)
            .then_some(Self { bits, index })
            .ok_or("no such cell")
    }
}

impl From<Cell> for (u8, u32) {
    fn from(cell: Cell) -> Self {
        (cell.bits, cell.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grid_grows_with_the_stores() {
        let counts = [0, 3, 33, 48, 600, 6000].map(|stores| Cell::new(0, stores, None).count());
        assert_eq!(counts, [1, 1, 1, 2, 16, 64]);
        assert_eq!(Cell::new(9, 3, None).span(), Span::ALL);
    }

    #[test]
    fn each_position_lies_in_one_cell() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let position = rng.u64(..);
            let cell = Cell::new(position, 0, Some(1 << rng.u8(..9)));
            assert!(cell.span().contains(position) && cell.distance(position) == 0);
            assert!(cell.others().all(|other| !other.span().contains(position)));
        }
    }
}
