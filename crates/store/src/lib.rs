//! The message log: append-only segments with a topic index each, behind one disk trait.

mod ops;

pub use ops::*;
