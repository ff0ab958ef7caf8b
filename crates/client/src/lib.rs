//! A client for a Ledgerpost node.
//!
//! - [`connection`] pipelines raw operations, with no retries, for the highest rates.
//! - [`Endpoint`] says where a node is, and asks for its health, status and peers.

mod admin;
pub mod connection;
mod endpoint;
mod error;
mod id;
pub mod wire;

pub use admin::{Checkpoint, Peer, Status};
pub use endpoint::Endpoint;
pub use error::{Code, Error, Refusal};
pub use id::{Id, MessageId, NodeId};
