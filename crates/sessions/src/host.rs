//! The node around the sessions.

use std::collections::BTreeMap;
use std::path::PathBuf;

use base::Identity;

/// What the service needs from the node around it.
pub struct Host {
    /// Signs what users publish.
    pub identity: Identity,
    pub namespace: membership::Namespace,
    /// The folder of the config file. Tokens and users are kept here.
    pub home: PathBuf,
    /// The node's data folder. Idempotency keys and what users have used are kept here.
    pub data: PathBuf,
    /// The node lasts only for this run, so its users have no past and are not saved.
    pub is_throwaway: bool,
    /// Something outside the data folder shows an earlier run.
    pub has_run_before: bool,
    /// Called from any thread when the queue of commands stops being empty.
    pub wake: Box<dyn Fn() + Send + Sync>,
    pub traffic: Traffic,
}

/// Reads the shell's totals since it started, shown among the core's in `/v1/status` and `/metrics`.
pub type Traffic = Box<dyn Fn() -> BTreeMap<String, u64> + Send + Sync>;
