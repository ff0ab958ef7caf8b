//! The core of a node, without IO. A shell drives it through [`Machine`].
//!
//! Each folder is one part. `docs/internals/architecture.md` follows a message through them.

mod api;
mod bells;
mod calls;
mod chapters;
mod client;
mod clocks;
mod core;
mod health;
mod keeper;
mod lines;
mod link;
mod machine;
mod order;
mod overlay;
mod refusals;
mod slots;
mod standstill;
mod streams;
mod timers;
mod transfer;
mod wire;

pub use api::*;
pub use health::mismatch;
pub use keeper::chapter_limit;
pub use machine::*;
pub use overlay::{Tunnel, is_private};
pub use refusals::{Causes, Refusals};
pub use wire::bundle::Bundle;
pub use wire::cursor::{Cursor, CursorError, Marks};
pub use wire::frame::{Frame, MAX_FRAME, Urgency, Wait};
pub use wire::grid::Cell;
pub use wire::{bell, frame, keeping, meeting, proof};

pub use crate::core::{Core, is_anothers, is_foreign};
