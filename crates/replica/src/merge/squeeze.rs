//! Not fetching again and again what there is no room for, in the log or in a claimant's allowance.

use std::time::Duration;

use base::Instant;

use crate::context::Context;

const FIRST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// Records have been fetched, and refused.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Squeeze {
    /// What room the log had left.
    room: u64,
    since: Instant,
    wait: Duration,
}

impl Squeeze {
    pub fn after(last: Option<Self>, cx: &Context) -> Self {
        let wait = last.map_or(FIRST_WAIT, |last| LONGEST_WAIT.min(2 * last.wait));
        Self { room: cx.room, since: cx.now.instant, wait }
    }

    /// Whether a fetch would be in vain. One is tried now and then all the same, as less may be missing.
    pub fn holds(&self, cx: &Context) -> bool {
        cx.room <= self.room && cx.now.instant - self.since < self.wait
    }
}
