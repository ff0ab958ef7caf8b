//! The operators that revocations cover.

use base::OperatorId;

use crate::Revocation;
use crate::credential::{Seat, Serials};

/// Everyone below an invitation has a serial from its range, so ranges say it all.
/// They are in order, and do not overlap.
#[derive(Default)]
pub(crate) struct Revoked(Vec<(OperatorId, Serials)>);

impl Revoked {
    pub fn new<'a>(revocations: impl Iterator<Item = &'a Revocation>) -> Self {
        let chains = revocations.map(Revocation::chain);
        let mut ranges: Vec<_> = chains.map(|it| (it.founder(), it.grant().operators)).collect();
        ranges.sort_by_key(|(founder, serials)| (*founder, serials.start));
        ranges.dedup_by(|(founder, next), (kept_founder, kept)| {
            let overlaps = founder == kept_founder && next.start < kept.end;
            if overlaps {
                kept.end = kept.end.max(next.end);
            }
            overlaps
        });
        Self(ranges)
    }

    pub fn covers(&self, Seat { founder, serial }: Seat) -> bool {
        let after =
            self.0.partition_point(|(it, serials)| (*it, serials.start) <= (founder, serial));
        self.0[..after].last().is_some_and(|(it, serials)| *it == founder && serial < serials.end)
    }
}
