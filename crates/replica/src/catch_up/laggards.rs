//! Going on without sources that hold a merge up.

use std::time::Duration;

use base::{COPIES, NodeId};

use super::CatchUp;
use crate::api::Access;
use crate::context::Context;
use crate::forebears::Forebears;
use crate::memory::Memory;
use crate::merge::Merge;
use crate::quorum::Quorum;
use crate::relief::independent_holders;

/// How long a merge waits for revoked stores or slow claimants that it could do without.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// How long a merge that can no longer make us ready goes on, in case it is about to end.
const LEAST_TURN: Duration = Duration::from_secs(2);

impl CatchUp {
    /// A keeper that holds the merge up, and that we can do without. A store that is short of room
    /// needs the word of all.
    pub(super) fn laggard(&self, cx: &Context, memory: &Memory) -> Option<NodeId> {
        let (merge, _) = self.merge.as_ref().filter(|_| self.trouble.is_none())?;
        let laggard = merge.laggard().filter(|id| memory.keepers.contains(id))?;
        let rest = self.without(cx, memory, merge, &[laggard]);
        rest.awaited(Access::Write).is_none().then_some(laggard)
    }

    /// Whether the merge has lost its link to a source that we need, and that is back. Another must then
    /// follow anyway, and those that are left may be far slower.
    fn should_begin_again(&self, cx: &Context, memory: &Memory) -> bool {
        let Some((merge, began)) = &self.merge else { return false };
        let is_back = |id| !self.probes.contains_key(id) && cx.fellows.linked.contains(id);
        cx.now.instant - *began >= LEAST_TURN
            && merge.dropped().any(is_back)
            && merge.backlog() > 0
            && self.without(cx, memory, merge, &[]).awaited(Access::Read).is_some()
    }

    /// All sources, if the merge should begin again. Otherwise the revoked sources and
    /// [slow claimants](Self::slow_claimants) that have had their turn, and that we can do without. They are left to
    /// [`relief`](crate::relief), as if they had come once we were ready.
    pub(super) fn overdue(&self, cx: &Context, memory: &Memory) -> Vec<NodeId> {
        if self.should_begin_again(cx, memory) {
            return self.standings().map(|it| it.0).collect();
        }
        let is_due = |it: &&(Merge, _)| cx.now.instant - it.1 >= LONGEST_TURN;
        let Some((merge, _)) = self.merge.as_ref().filter(is_due) else { return Vec::new() };
        let mut revoked: Vec<_> = self.standings().map(|it| it.0).collect();
        revoked.retain(|id| merge.has_source(id) && cx.is_revoked(id));
        // A merge that has lost a source which we need must end, so that another can begin.
        let is_in_vain = || self.without(cx, memory, merge, &[]).awaited(Access::Read).is_some();
        let both = [&revoked[..], &self.slow_claimants(cx, memory, merge)].concat();
        if both.is_empty() || is_in_vain() {
            return both;
        }
        let is_spare = |gone: &&[NodeId]| {
            let rest = self.without(cx, memory, merge, gone);
            let told = rest.sources.iter().flat_map(|it| &it.1.unheard);
            told.chain(&memory.unheard).all(|id| !gone.contains(id))
                && rest.has_been_ready()
                && rest.awaited(Access::Write).is_none()
        };
        // Each may name a group that needs the others.
        let mut choices = [&both[..], &revoked].into_iter().chain(revoked.chunks(1));
        // A keeper whose answer came too late for this merge, or too early to count, may replace them in the next.
        let counted = self.without(cx, memory, merge, &[]).sources;
        let is_left_out =
            |id| cx.fellows.linked.contains(id) && counted.iter().all(|it| it.0 != *id);
        let may_be_replaced = memory.keepers.iter().any(is_left_out);
        choices.find(is_spare).or(may_be_replaced.then_some(&revoked)).unwrap_or_default().to_vec()
    }

    /// The sources that have only their own word for having kept the span, if a ready keeper would no
    /// longer hold reads up for them. Otherwise one member could stop a topic, by making its keepers catch up.
    fn slow_claimants(&self, cx: &Context, memory: &Memory, merge: &Merge) -> Vec<NodeId> {
        let claimants: Vec<_> = merge.claimants().collect();
        // We may be too new to know the span's forebears ourselves.
        let has_served = |it: &Forebears| it.together(claimants.iter()) > 0;
        let is_known = has_served(&memory.forebears)
            || self
                .standings()
                .any(|(id, it)| memory.keepers.contains(&id) && has_served(&it.forebears));
        let is_slow = cx.now.instant - cx.hold_paid_until >= LONGEST_TURN;
        match is_slow && !is_known && independent_holders(cx, memory, claimants.iter()) < COPIES {
            true => claimants,
            false => Vec::new(),
        }
    }

    /// The sources of `merge` that are not `gone`.
    fn without<'a>(
        &'a self,
        cx: &'a Context,
        memory: &'a Memory,
        merge: &Merge,
        gone: &[NodeId],
    ) -> Quorum<'a> {
        let mut rest = self.quorum(cx, memory);
        rest.sources.retain(|(id, _)| !gone.contains(id) && merge.has_source(id));
        rest
    }
}
