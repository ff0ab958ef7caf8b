//! Catch-up, handoff and repair between keepers. No IO.
//!
//! A store is *ready* in a span, or refuses all work there. The [`Replica`] keeps one invariant:
//! **each ready keeper holds every acknowledged message of its span, or has seen three other
//! keepers hold it.** A read that asks a majority therefore misses nothing.
//!
//! A store becomes ready by merging from enough of the stores that keep or kept the span. It does
//! so after a start, after damage, and when the span's group changes. Once ready, it runs the same
//! merge in the background, to keep every message on three live stores.
//! `docs/internals/replication.md` has the rules and what they assume.

mod absent;
mod answering;
mod api;
mod arrivals;
mod catch_up;
mod clock;
mod context;
mod delays;
mod errand;
mod excuse;
mod fellows;
mod forebears;
mod formats;
mod generation;
mod heart;
mod heirs;
mod lives;
mod losers;
mod losses;
mod memory;
mod merge;
mod note;
mod plans;
mod port;
mod quorum;
mod recovery;
mod rehearsal;
mod relief;
mod repair;
mod replica;
mod report;
mod retries;
mod serve;
mod settling;
mod share;
mod terms;
mod vote;
mod whole;

pub use answering::majority;
pub use api::{Access, Action, Arrival, Config, Holding, Intact, Occasion, Report, Setup};
pub use delays::PROOF_LIFE;
pub use note::Note;
pub use replica::Replica;
pub use terms::Terms;
