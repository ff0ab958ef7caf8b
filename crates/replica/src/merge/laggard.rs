//! One slow source holds up every step of a merge. It is worth waiting for only as long as it would
//! take to copy what its word might spare us.

use std::time::Duration;

use base::{Instant, Map, NodeId};
use store::{Answer, Bucket};

use super::{Merge, Running};
use crate::note::Reply;

/// It is given this long in all, and so much more for each message that we may lack.
const GRACE: Duration = Duration::from_secs(1);
const PER_MESSAGE: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub(super) struct Delays {
    /// The source that all steps wait for, and when they were last seen to.
    holder: Option<(usize, Instant)>,
    /// How long each has been that one.
    totals: Map<usize, Duration>,
}

impl Merge {
    /// Call after each advance.
    pub(super) fn note_delay(&mut self, now: Instant) {
        let mut calls = self.running.iter().flat_map(|running| running.calls.values().copied());
        let holder = calls.next().flatten().filter(|at| calls.all(|it| it == Some(*at)));
        if let Some((at, since)) = self.delays.holder {
            *self.delays.totals.entry(at).or_default() += now - since;
        }
        self.delays.holder = holder.map(|at| (at, now));
    }

    /// A source that holds it up, and has done so for too long.
    pub fn laggard(&self) -> Option<NodeId> {
        let (at, _) = self.delays.holder?;
        let lacking = self.running.iter().map(surplus).fold(self.backlog(), u64::saturating_add);
        let patience = GRACE + PER_MESSAGE * u32::try_from(lacking).unwrap_or(u32::MAX);
        (*self.delays.totals.get(&at)? >= patience).then(|| self.sources[at].id)
    }

    /// The sources that it has gone on without.
    pub fn dropped(&self) -> impl Iterator<Item = &NodeId> {
        let gone = self.sources.iter().enumerate().filter(|(at, _)| !self.alive.contains(*at));
        gone.map(|it| &it.1.id)
    }

    pub fn has_source(&self, id: &NodeId) -> bool {
        self.alive.iter().any(|at| self.sources[at].id == *id)
    }
}

/// How many more messages than we some source has, going by a comparison's answers so far.
fn surplus(running: &Running) -> u64 {
    let count = |buckets: &[Bucket]| buckets.iter().map(|it| it.count).fold(0, u64::saturating_add);
    let theirs = running.replies.iter().filter_map(|(_, reply)| match reply {
        Reply::Buckets(buckets) => Some(count(buckets)),
        _ => None,
    });
    let ours = match &running.answer {
        Some(Answer::Buckets(buckets)) => count(buckets),
        _ => 0,
    };
    theirs.max().unwrap_or(0).saturating_sub(ours)
}
