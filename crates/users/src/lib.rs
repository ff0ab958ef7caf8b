//! A node's own users: their tokens, their limits, and the log that outlasts a disk.
//!
//! | module | job |
//! |---|---|
//! | `users` | the admin, the users whom the admin creates, and their devices |
//! | `trust` | how long a node with siblings may go on without reading the log |
//! | `user` | one user of a running node, with all that they hold |
//! | `limits`, `usage`, `focus` | their shares of the node's memory, and of its allowance |
//! | `log` | the records from which all of those follow, and their exchange with the network |
//! | `store`, `legacy` | the log on disk, and what earlier releases kept there |
//! | `pass` | what only somebody on the node's machine can show |
//! | `metrics_token` | the token that only reads `/metrics` |
//! | `config`, [`json`] | settings, and encoding |

mod config;
mod focus;
pub mod json;
mod legacy;
mod limits;
mod log;
mod metrics_token;
mod pass;
mod store;
mod trust;
mod usage;
mod user;
mod users;

pub use config::{Config, DefaultQuota, Token, random};
pub use focus::RingPosition;
pub use legacy::revocations_topic;
pub use limits::{Lease, Pool, Pools, RateLimit, Share, bytes, files_for_silent_receivers};
pub use log::{Account, Device, Doubt, FAREWELL, Id, Key, Replica, Sibling, Subject, TOPICS, hash};
pub use metrics_token::metrics_token;
pub use pass::{Prover, token_with_pass, vouch_for_new_key};
pub use store::{USERS_FILE, USERS_KEY_FILE, create_key, read_secret};
pub use usage::{Kind, Quota, Usage};
pub use user::{Revocable, User};
pub use users::{
    Claim, FormerLink, Place, Profile, Progress, Siblings, Users, set_admin_token, spent_link,
};

/// The chat's accounts, beside the config. They may have been brought from another node.
pub const ACCOUNTS_FILE: &str = "accounts.db";
/// The idempotency keys, in the data folder. It also shows that a node has run there.
pub const KEYS_FOLDER: &str = "idempotency";
