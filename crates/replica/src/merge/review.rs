//! A merge that is after [retries](crate::retries), and what other merges notice of them.

use std::time::Duration;

use base::Stamp;

use super::plan::{Listed, Step};
use super::{Merge, Source};
use crate::context::Context;
use crate::memory::Epoch;
use crate::retries::{Doubt, is_retry};

/// A copy that is a little older than this is dated back, unless it is known to be new to readers.
const FRESH: Duration = Duration::from_secs(10);

impl Merge {
    pub fn of_retries(
        cx: &Context,
        epoch: Epoch,
        sources: impl IntoIterator<Item = Source>,
        Doubt { sent, since }: Doubt,
    ) -> Self {
        let mut merge = Self { review: Some(since), ..Self::idle(cx, epoch, sources) };
        merge.push(Step::List { sent, after: None, from: merge.alive, bare: false, missing: 0 });
        merge
    }

    /// For strays, which were published just before a spare named them.
    pub fn named_at(self, clock: Stamp) -> Self {
        Self { named_at: Stamp(clock.0 / 8 * 8), ..self }
    }

    /// A stray may be from a publish that failed, which only a [jury](super::jury) can tell. So once
    /// strays are no longer fresh, none of the `next` steps for them is taken.
    pub(super) fn leave_overdue(&mut self, next: &mut Vec<Step>) {
        let is_overdue = |step: &Step| matches!(step, Step::Store { records, .. } if records.iter().any(|it| it.1.age > FRESH));
        if self.named_at > Stamp(0) && next.iter().any(is_overdue) {
            self.has_overdue = true;
            self.queue.retain(|_, step| matches!(step, Step::Store { .. }));
            next.clear();
        }
    }

    /// Whether to fetch a message that was listed, given its latest arrival here.
    pub(super) fn is_needed(&mut self, (entry, theirs): Listed, ours: Option<Stamp>) -> bool {
        let Some(ours) = ours else { return self.review.is_none() };
        let theirs = theirs.max(self.named_at);
        if self.review.is_none() && is_retry(theirs, ours) {
            Doubt::of(entry.key.sent_at, theirs).add_to(&mut self.doubt);
        }
        self.review.is_some() && is_retry(theirs, ours)
    }
}
