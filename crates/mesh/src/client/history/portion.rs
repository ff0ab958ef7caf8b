//! How many bytes of records a page asks for at once: what has been seen to come before it gives up.

use std::time::Duration;

use base::{MAX_RECORD, NodeId};

use crate::wire::frame::{Finding, Found};

/// Neighbours count what is reserved against our limits.
const MOST: usize = 4 << 20;
/// How much longer than the quickest a round takes that is late, and at most one that is quick.
const LATE: Duration = Duration::from_millis(800);
const QUICK: Duration = Duration::from_millis(400);
/// Paths change, so the quickest rises by this with each round.
const DRIFT: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub struct Portion {
    bytes: usize,
    /// A large round has been late, and no records have come quickly since. One alone may have met a fault.
    was_late: bool,
    quickest: Duration,
}

impl Portion {
    pub const FULL: Self = Self { bytes: MOST, was_late: false, quickest: Duration::from_secs(1) };

    pub fn bytes(self) -> usize {
        self.bytes
    }

    /// Whether only more time would help.
    pub fn is_least(self) -> bool {
        self.bytes == MAX_RECORD
    }

    pub fn is_quick(self, took: Duration) -> bool {
        took < self.quickest + QUICK
    }

    /// A round `took` so long. With those beside it, it had `asked` for so many bytes.
    pub fn on_round(&mut self, asked: usize, took: Duration, findings: &[(NodeId, Finding)]) {
        if findings.len() > 1 {
            self.quickest = took.min(self.quickest + DRIFT);
        }
        if took >= self.quickest + LATE && asked > MAX_RECORD {
            if std::mem::replace(&mut self.was_late, true) {
                self.bytes = self.bytes.min(asked / 4).max(MAX_RECORD);
            }
        } else if self.is_quick(took) {
            let came = findings.iter().map(|it| record_bytes(&it.1)).max().unwrap_or(0);
            self.bytes = MOST.min(self.bytes + came);
            self.was_late &= came < MAX_RECORD / 2;
        }
    }
}

pub fn record_bytes(finding: &Finding) -> usize {
    match &finding.found {
        Found::Page { records, .. } => records.iter().map(|it| it.bytes().len()).sum(),
        Found::Fetched(records) => records.iter().map(|it| it.0.bytes().len()).sum(),
        _ => 0,
    }
}
