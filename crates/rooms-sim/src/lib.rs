//! Runs the chat's real engine, with its real databases, on the nodes of a simulated [`World`](sim::World).
//!
//! ```
//! use rooms_sim::Town;
//!
//! Town::run(sim::Settings::default(), async |town| {
//!     let (ada, bob, room) = town.pair("private").await;
//!     town.kill(bob.node);
//!     ada.say(&room, "hello").await;
//!     town.start(bob.node);
//!     assert_eq!(bob.texts(&room).await, ["hello"]);
//! });
//! ```
//!
//! | module | job |
//! |---|---|
//! | `town` | the world, the passing of time for scripts, and faults |
//! | `machine`, `host` | one node's engine with its files, and what that is told |
//! | `person` | a user's calls |
//! | [`trial`] | people and faults that a seed picks, and the rules for what they saw |

mod host;
mod machine;
mod person;
mod town;
pub mod trial;

pub use machine::{Failure, File, Snapshot, Work};
pub use person::{Person, code, each, text};
pub use town::Town;
