//! The core of a node, without IO. A shell drives it through [`Machine`].
//!
//! One publish passes through these modules, and its proofs come back the same way:
//!
//! | node | modules |
//! |---|---|
//! | origin | `publish`, `quorum` (whom to ask), `hedge`, `forward` (which way), `ask` (one hop) |
//! | each relay | `relay` (admission), `forward`, `route`, `ask`, `stall` |
//! | each keeper | `relay`, `keeper` (lock, disk, proof), `feed` |
//!
//! A read starts in `history` and ends in `lookup`. A live message goes from `feed` through each
//! node's `channel` to `follow`. `overlay`, `dial` and `handshake` keep the links.
//! `shed`, `backlog`, `backoff` and `heat` decide who waits under overload.

mod api;
mod arrears;
mod arrival;
mod ask;
mod audit;
mod backlog;
mod backoff;
mod bundle;
mod cache;
mod channel;
mod core;
mod cursor;
mod delivery;
mod dial;
mod errand;
mod feed;
mod follow;
mod forward;
pub mod frame;
mod given;
mod grid;
mod handshake;
mod heat;
mod hedge;
mod history;
mod keeper;
mod late;
mod link;
mod lookup;
mod machine;
mod merge;
mod overlay;
mod pace;
mod parts;
mod probe;
pub mod proof;
mod publish;
mod quorum;
mod reading;
mod recent;
mod relay;
mod replay;
mod repute;
mod route;
mod saved;
mod shed;
mod stall;
mod status;
mod stream;
mod tariff;
mod wide;
mod window;

pub use api::*;
pub use bundle::Bundle;
pub use cursor::{Cursor, CursorError, Marks};
pub use frame::{Frame, MAX_FRAME, Urgency, Wait};
pub use given::{Given, Novelty};
pub use grid::Cell;
pub use machine::*;

pub use crate::core::Core;
