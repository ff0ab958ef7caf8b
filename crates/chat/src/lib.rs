//! Accounts and rooms, for every protocol. `docs/rooms.md` describes them for users.
//!
//! A protocol turns what its client says into a [`Call`], and gives that to a [`Caller`]. One thread runs the
//! [`Engine`], from the node's first account on. That is told the time and the network by its [`Host`], so the
//! simulator runs it too.
//!
//! A module names only those below it, which `tests/layers.rs` checks.
//!
//! | module | job |
//! |---|---|
//! | `front/` | what a call does outside the engine, the pieces of files, and the thread |
//! | `engine/` | whose turn it is, and what goes from one part to another |
//! | `updates` | all that is new after a cursor |
//! | `encoded` | a message as JSON, made once for all its readers |
//! | `unread/` | read marks, and the counts after them |
//! | `search` | the searches that wait and run |
//! | `notifications/` | Web Push and webhooks |
//! | `edits` | the renewal of edits that their messages would outlive |
//! | `view/` | what one account is shown |
//! | `damage` | rows that cannot be decoded, and what the operator is told |
//! | `model` | the driver and the next four, which the parts above are lent |
//! | `accounts/` | which account each user has |
//! | `messages`, `channel_marks` | the rooms' messages, and how far each channel has been read |
//! | `notes` | what siblings tell each other of marks and notifications |
//! | `uplink/` | the driver's publishes, reads and streams, and who pays for them |
//! | `call`, [`answer`], `words`, `failure`, `reply` | what users ask, and what they are told |
//! | `asker`, `attempt`, `attachment`, `names` | who asks, and parts of calls |
//! | [`lines`], [`wrapping`] | a message as short lines, each with an id |
//! | `host`, `shares`, `tables` | the world outside; an account's share of the time; small tables |

mod accounts;
pub mod answer;
mod asker;
mod attachment;
mod attempt;
mod call;
mod channel_marks;
mod damage;
mod edits;
mod encoded;
mod engine;
mod failure;
mod front;
mod host;
pub mod lines;
mod messages;
mod model;
mod names;
mod notes;
mod notifications;
mod reply;
mod search;
mod shares;
mod tables;
mod unread;
mod updates;
mod uplink;
mod view;
mod words;
pub mod wrapping;

pub use accounts::registry::check as check_accounts;
pub use attempt::Attempt;
pub use call::{Call, Login};
pub use chat_store::back_up as back_up_database;
pub use engine::{Engine, Errand, Setup};
pub use front::{Caller, Chat};
pub use host::{Host, Letter, Task};
pub use names::{find, handle};
pub use reply::{Answer, Json};
pub use words::{Labels, lines};
