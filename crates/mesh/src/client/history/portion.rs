//! How many bytes of records a page asks for at once: what has been seen to come before it gives up.

use std::time::Duration;

use base::MAX_RECORD;

use crate::wire::frame::{Finding, Found};

/// Neighbours count what is reserved against our limits.
const MOST: usize = 4 << 20;

#[derive(Clone, Copy)]
pub struct Portion(usize);

impl Portion {
    pub const FULL: Self = Self(MOST);

    pub fn bytes(self) -> usize {
        self.0
    }

    /// Whether only more time would help.
    pub fn is_least(self) -> bool {
        self.0 == MAX_RECORD
    }

    /// A round `took` so long of its `patience`. With those beside it, it had `asked` for so many bytes.
    pub fn on_round<'a>(
        &mut self,
        asked: usize,
        (took, patience): (Duration, Duration),
        findings: impl Iterator<Item = &'a Finding>,
    ) {
        if took >= patience && asked > MAX_RECORD {
            self.0 = self.0.min(asked / 4).max(MAX_RECORD);
        } else if took < patience / 2 && self.0 < MOST {
            self.0 = MOST.min(self.0 + findings.map(record_bytes).max().unwrap_or(0));
        }
    }
}

fn record_bytes(finding: &Finding) -> usize {
    match &finding.found {
        Found::Page { records, .. } => records.iter().map(|it| it.bytes().len()).sum(),
        Found::Fetched(records) => records.iter().map(|it| it.0.bytes().len()).sum(),
        _ => 0,
    }
}
