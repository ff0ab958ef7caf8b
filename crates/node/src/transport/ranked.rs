//! The ranks that the core gives to links.

/// Links of a better rank than this are our good neighbours.
pub const NEWCOMER: u8 = 2;
