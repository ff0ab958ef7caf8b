//! The delays that several parts count on.

use std::time::Duration;

/// A publisher must count a keeper's proof only within this long of asking for it. A store that
/// may have lost its disk waits this long before the merge that makes it ready.
pub const PROOF_LIFE: Duration = Duration::from_secs(3);
/// How long a spare gathers its strays. Most that were only slow have reached their homes by then.
pub(crate) const GATHER: Duration = Duration::from_secs(3);
