//! A merge that is after [retries](crate::retries), and what other merges notice of them.

use base::Stamp;

use super::list::Listing;
use super::plan::{Listed, Step};
use super::{Merge, Source};
use crate::context::Context;
use crate::memory::Epoch;
use crate::retries::{Doubt, is_retry};

impl Merge {
    pub fn of_retries(
        cx: &Context,
        epoch: Epoch,
        sources: impl IntoIterator<Item = Source>,
        Doubt { sent, since }: Doubt,
    ) -> Self {
        let mut merge = Self { review: Some(since), ..Self::idle(cx, epoch, sources) };
        merge.push(Step::List(Listing { sent: vec![sent], from: merge.alive, ..<_>::default() }));
        merge
    }

    /// Whether to fetch a message that was listed, given its latest arrival here.
    pub(super) fn is_needed(&mut self, (entry, theirs): Listed, ours: Option<Stamp>) -> bool {
        let Some(ours) = ours else { return self.review.is_none() };
        let theirs = theirs.arrived;
        if self.review.is_none() && is_retry(theirs, ours) {
            Doubt::of(entry.key.sent_at, theirs).add_to(&mut self.doubt);
        }
        self.review.is_some() && is_retry(theirs, ours)
    }
}
