//! Countersigned accounts between neighbours, and who is served. No IO.
//!
//! A node has one [`Ledger`]. It [opens](Ledger::open) an account for each link,
//! [admits](Ledger::admit) each request against it, and records the work that was proven in either
//! direction. The ledger answers with [`Action`]s: notes to send, records to save, peers to probe.
//! `docs/internals/ledger.md` gives the rules and their reasons.

mod account;
mod allowance;
mod api;
mod book;
mod check;
mod checkpoint;
mod config;
mod dunning;
mod exchange;
mod gift;
mod insistence;
mod ledger;
mod limits;
mod newcomers;
mod overload;
mod own;
mod price;
mod report;
mod roster;
mod share;
mod terms;

pub use allowance::{
    Allowance, Allowances, Budgets, Leftover, Limited, MeterSave, OperatorReport, Operators,
};
pub use allowance::{Payer, Spent, Unpaid, Usage, Use};
pub use api::{AccountId, Action, Admission, Counters, Debt, Evidence, Lane, Note, Standing};
pub use api::{Introduction, OpenError, Violation};
pub use check::false_conviction_rate;
pub use checkpoint::{Checkpoint, Offer, Tally, signed_bytes};
pub use config::{Config, is_name};
pub use insistence::LULL;
pub use ledger::{Ledger, Restoring, Sealed, Unsealed};
pub use own::{OwnStanding, Service};
pub use price::Price;
pub use report::{CheckpointReport, LiveTotals, PeerReport, Work};
