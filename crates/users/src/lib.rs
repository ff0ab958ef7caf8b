//! A node's own users: their tokens, their limits, and the files that outlast a restart.
//!
//! | module | job |
//! |---|---|
//! | `users` | the admin, the users whom the admin creates, and their devices |
//! | `user` | one user of a running node, with all that they hold |
//! | `limits`, `usage`, `focus` | their shares of the node's memory, and of its allowance |
//! | `user_file`, `revoked_tokens` | the users and the revoked tokens on disk |
//! | `mark`, `admin_marks`, `continuity` | whether those files may have come from a backup |
//! | `metrics_token` | the token that only reads `/metrics` |
//! | `config`, [`json`] | settings, and encoding |

mod admin_marks;
mod config;
mod continuity;
mod focus;
pub mod json;
mod limits;
mod mark;
mod metrics_token;
mod revoked_tokens;
mod usage;
mod user;
mod user_file;
mod users;

pub use config::{Config, DefaultQuota, Token};
pub use continuity::{token_with_pass, vouch_for_new_key};
pub use focus::RingPosition;
pub use limits::{Lease, Pool, Pools, RateLimit, Share, bytes, files_for_silent_receivers};
pub use metrics_token::metrics_token;
pub use usage::{Kind, Quota, Usage};
pub use user::{Revocable, User};
pub use user_file::{Account, succession};
pub use users::{Device, OpenLinks, Profile, Purpose, Revoked, SignUp, Users};

/// The chat's accounts, beside the config. They may have been brought from another node.
pub const ACCOUNTS_FILE: &str = "accounts.db";
/// The idempotency keys, in the data folder. It also shows that a node has run there.
pub const KEYS_FOLDER: &str = "idempotency";
