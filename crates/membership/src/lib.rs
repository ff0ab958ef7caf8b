//! The charter, invitations and the store directory. No IO.
//!
//! A [`Charter`] names a network's founders. An operator holds an [`Invitation`], with which it
//! invites other operators and gives each of its nodes a [`Credential`]. Stores list themselves
//! in signed [`Record`]s, which [`Gossip`] spreads. A [`Directory`] is a pure function of a set
//! of records, and says which [`Group`] of stores keeps each position of the ring.

mod abilities;
mod addresses;
mod change;
mod charter;
mod credential;
mod directory;
mod error;
mod eviction;
mod gossip;
mod heirs;
mod invitation;
pub mod mint;
mod placement;
mod record;
mod revoked;
mod ring;
mod seating;
mod signing;
mod sizing;
mod table;
#[cfg(test)]
mod tests;

pub use abilities::Abilities;
pub use addresses::MAX_ADDRESSES;
pub use change::Change;
pub use charter::{Charter, Namespace, Topics};
pub use credential::{Allowance, Chain, Credential, MAX_DEPTH, Member, Seat};
pub use directory::{Directory, Store};
pub use error::Error;
pub use gossip::{Action, Gossip, Note, Pack};
pub use heirs::{Heirs, MAX_HEIRS};
pub use invitation::Invitation;
pub use record::Record;
pub use revoked::{Pedigree, Revocation};
pub use ring::{Group, View, position};
