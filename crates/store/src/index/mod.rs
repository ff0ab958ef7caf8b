//! A segment's rows, by topic and then key: in memory while it is young, then in a file.

mod file;
mod filter;
mod memory;
mod stretch;

pub use file::{Blocks, FileIndex, TALLY_SHIFT};
pub use filter::Filter;
pub use memory::MemoryIndex;

use std::ops::ControlFlow;

use crate::Direction;

/// Visits `items` in `direction` until `visit` breaks off.
fn visit_toward<T, B>(
    direction: Direction,
    mut items: impl DoubleEndedIterator<Item = T>,
    visit: impl FnMut(T) -> ControlFlow<B>,
) -> ControlFlow<B> {
    match direction {
        Direction::Newer => items.try_for_each(visit),
        Direction::Older => items.rev().try_for_each(visit),
    }
}
