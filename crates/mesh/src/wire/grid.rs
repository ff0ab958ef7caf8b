//! The key space, cut into a grid of cells. Nodes need not agree on how fine it is.

use base::Span;
use serde::{Deserialize, Serialize};

const STORES_PER_CELL: f64 = 24.0;
const MAX_BITS: u8 = 12;

/// One of `2^bits` equal parts of the ring. The index's high half is its row, the rest its column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u32)", into = "(u8, u32)")]
pub struct Cell {
    bits: u8,
    index: u32,
}

impl Cell {
    /// The cell at `position`, in the grid that suits `stores` unless `cells` forces another.
    pub fn new(position: u64, stores: usize, cells: Option<u32>) -> Self {
        let cells = cells.map_or(stores as f64 / STORES_PER_CELL, f64::from);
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

    /// False for a grid that was forced to be finer than `stores` call for.
    pub fn suits(self, stores: usize) -> bool {
        self.bits <= Self::new(0, stores, None).bits
    }

    pub fn span(self) -> Span {
        let first = u64::from(self.index).unbounded_shl(64 - u32::from(self.bits));
        Span { first, last: first | u64::MAX >> self.bits }
    }

    /// Hops from this cell to the one at `position`: 0, 1 or 2.
    pub fn distance(self, position: u64) -> u8 {
        let differing = self.index ^ self.at(position).index;
        let column_bits = self.bits / 2;
        u8::from(differing >> column_bits != 0)
            + u8::from(differing & ((1 << column_bits) - 1) != 0)
    }

    /// A number below 64 for a cell in line with this one. No two share one, up to 1,024 cells.
    pub fn line_number(self, line: Self) -> u32 {
        let column_bits = self.bits / 2;
        match line.index >> column_bits {
            row if row != self.index >> column_bits => 32 + row % 32,
            row => (line.index - (row << column_bits)) % 32,
        }
    }

    /// True for exactly one of two cells, and for about half of those in line with this one.
    pub fn calls(self, other: Self) -> bool {
        (self.index < other.index) == (self.index ^ other.index).count_ones().is_multiple_of(2)
    }

    /// The cells of this grid that `span` touches.
    pub fn covering(self, span: Span) -> impl Iterator<Item = Self> {
        self.all().filter(move |cell| cell.span().overlaps(&span))
    }

    fn all(self) -> impl Iterator<Item = Self> {
        (0..self.count()).map(move |index| Self { index, ..self })
    }

    /// The other cells of this one's row and column.
    pub fn lines(self) -> impl Iterator<Item = Self> {
        self.all().filter(move |other| self.distance(other.span().first) == 1)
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
        let counts = [0, 3, 33, 48, 6000].map(|stores| Cell::new(0, stores, None).count());
        assert_eq!(counts, [1, 1, 1, 2, 256]);
        assert_eq!(Cell::new(9, 3, None).span(), Span::ALL);
        assert_eq!(Cell::new(0, 6000, None).lines().count(), 30);
    }

    #[test]
    fn some_cell_in_line_is_always_nearer() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let (from, to) = (Cell::new(rng.u64(..), 0, Some(1 << rng.u8(..9))), rng.u64(..));
            match from.distance(to) {
                0 => assert!(from.span().contains(to)),
                far => assert!(from.lines().any(|next| next.distance(to) == far - 1)),
            }
        }
    }
}
