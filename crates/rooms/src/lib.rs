//! Accounts, rooms and moderation, above topics. No IO.
//!
//! An account is a key. A room is a set of records that accounts have signed, and all that it shows is
//! a function of that set. Its *log*, a topic that never moves, carries the changes. Its messages go to
//! another topic, which in a private room moves whenever somebody is removed.
//!
//! | module | job |
//! |---|---|
//! | [`record`], [`packet`] | what is signed, and what one publish carries |
//! | [`tries`] | what makes the tries of a send one message |
//! | `ids`, `places` | what names a record, and a place among a node's messages |
//! | `address` | where a room is, and links to it |
//! | `roster` | who holds which role, and which changes count |
//! | [`community`], `label` | a public room's channels and rules, and where in it a post stands |
//! | `keyring` | a private room's keys, and which one is safe to send under |
//! | `room` | one room's records, and what they show |
//! | [`text`] | the words of a message, whom it mentions, and emoji |
//! | [`file`](mod@file) | a file's pieces, and where they lie |
//! | `account`, `inbox`, `former_names` | an account's rooms, invitations and names, and its export |
//! | `backup` | the copy of those that the network keeps |
//! | `cutoff` | where an account's notifications begin |
//! | `driver` | tells a node what to publish, read, follow and save |

mod account;
mod address;
mod backup;
pub mod community;
pub mod crypto;
mod cutoff;
mod driver;
mod error;
pub mod file;
mod former_names;
mod ids;
mod inbox;
mod keyring;
mod label;
mod network;
pub mod packet;
mod places;
pub mod record;
mod room;
mod roster;
pub mod text;
pub mod tries;

pub use account::{Account, Joined, Level, MAX_POSITION, Mark, Stay};
pub use address::{Address, Kind, Link};
pub use cutoff::{Cutoff, Silence};
pub use driver::{
    Action, Blocked, Done, Driver, Entered, Extent, FRESH, Founding, Order, Output, Page, Request,
    Rules, Saved, SendKey, Standing, Subject, Ticket,
};
pub use error::{Error, UNSAVED};
pub use former_names::FormerNames;
pub use ids::{AccountId, KeyId, RecordId, RoomId};
pub use inbox::Invited;
pub use label::{ChannelId, Label};
pub use network::Network;
pub use places::{Number, Position};
pub use room::{Member, Message, Room, Scope};
pub use tries::Try;

/// The most members of a private room.
pub const MAX_MEMBERS: usize = 1000;
/// The most keys of a private room. Each removal or leave adds one, with a topic to read, for two retentions.
pub const MAX_KEYS: usize = 4096;
/// The most rooms of one account.
pub const MAX_ROOMS: usize = 1000;
/// How often one message may move on to a sibling.
pub const MAX_FAILOVERS: u8 = 16;
/// The most bytes of a message's text. The rest of a payload is for its signature and its sender.
pub const MAX_TEXT: usize = 60_000;
/// The most characters in the name of an account or of a room.
pub const MAX_NAME: usize = 64;
/// The most characters in a room's description.
pub const MAX_DESCRIPTION: usize = 1000;
