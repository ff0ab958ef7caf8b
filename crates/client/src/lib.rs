//! A client for a Ledgerpost node.
//!
//! - [`Client`] publishes, reads history and subscribes. It retries, reconnects and resumes.
//! - [`connection`] pipelines raw operations, with no retries, for the highest rates.
//! - [`Endpoint`] says where a node is, and makes the operator's calls.
//!
//! ```no_run
#![doc = include_str!("../examples/bot.rs")]
//! ```

mod admin;
mod backoff;
mod chat;
mod client;
pub mod connection;
mod endpoint;
mod error;
mod failover;
mod id;
mod link;
mod message;
pub mod notifications;
mod outbox;
mod place;
mod route;
mod seen;
mod siblings;
mod subscription;
mod updates;
pub mod wire;

pub use admin::{
    Account, Accounts, AddressStatus, Amounts, Checkpoint, Disclosure, Peer, REVOCATIONS_OWED,
    Reset, RoomAccount, SECRET_CHANGED, SHARED_URL, Status, UNSTORED, USERS_RESTORED, User,
};
pub use client::Client;
pub use endpoint::Endpoint;
pub use error::{Code, Error, Refusal, invalid};
pub use id::{Id, MessageId, NodeId};
pub use message::{Message, Page};
pub use place::{TOKEN_HEADER, system_trust};
pub use route::SIBLINGS_HEADER;
pub use siblings::{Sibling, Siblings};
pub use subscription::{Event, Subscription};
pub use wire::{Notice, Receipt, Start};
