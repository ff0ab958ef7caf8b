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
//! The rest, by subject:
//!
//! | subject | modules |
//! |---|---|
//! | the boundary | `machine`, `api`, `core` (every input), `status`, `saved`, `parts` (the other crates) |
//! | the wire | `frame`, `reading`, `stream`, `bundle`, `proof` |
//! | this node's own work | `errand`, `pace`, `probe`, `audit`; the table that numbers it, `window` |
//! | reading history | `history`, `merge`, `late`, `wide`, `cache`, `cursor`; at a keeper, `lookup`, `arrival` |
//! | live messages | `feed` and `replay` at a keeper, `channel` and `delivery` on each hop, `follow`; repeats: `recent`, `given` |
//! | links | `grid`, `overlay`, `dial`, `handshake`, `link` |
//! | prices and debt | `tariff`, `arrears`, `repute` |
//! | overload | `shed`, `backlog`, `backoff`, `heat`, `shortage` |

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
mod shortage;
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
