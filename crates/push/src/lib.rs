//! Sends one notification, by Web Push or to a webhook. The chat decides what is sent, and when.
//!
//! | module | job |
//! |---|---|
//! | `target` | the two protocols |
//! | `sender`, `addresses` | one request, and where it may go |
//! | `config` | what the operator allows |

mod addresses;
mod config;
mod sender;
mod target;

pub use config::Notifications;
pub use sender::resolve;
pub use target::{Delivery, MAX_AGE, Outcome, Target, Vapid, random};
