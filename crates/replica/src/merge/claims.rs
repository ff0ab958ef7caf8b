//! Sources that have only their own word for having kept the span.
//!
//! Such a *claimant* is asked for a record only if no other source has it. No reader has had that
//! record from this group, so its copy counts as new. Nobody has paid for it here either, so the claimant does.

use base::{COPIES, NodeId, Stamp};
use store::Bucket;

use super::Merge;
use super::plan::{Sources, Step};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claims {
    pub by: Sources,
    /// If only what claimants hold is wanted: how many fellows must lack a message with us, to show
    /// that fewer than three keepers have it.
    must_lack: Option<u32>,
    /// Fellows that are not ready. They may show that three hold a message, and do nothing else.
    pub bystanders: Sources,
    /// The claimants that hold such a message.
    ahead: Sources,
    /// Those that have sent what we may not take.
    pub unpaid: Sources,
    /// If they are revoked: the time when the merge began.
    pub revoked: Option<Stamp>,
}

/// A digest of all that a store holds of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contents(u128);

impl Contents {
    pub(super) fn of(buckets: &[Bucket]) -> Self {
        Self(buckets.iter().fold(0, |sum, it| sum.wrapping_add(it.sum)))
    }
}

impl Claims {
    pub fn include(self, sources: Sources) -> bool {
        !self.by.and(sources).is_empty()
    }

    /// Whether the merge is after what these hold.
    pub fn wants(self, holders: Sources) -> bool {
        self.must_lack.is_none() || self.include(holders)
    }

    pub fn to_ask(self, holders: Sources) -> Sources {
        Some(holders.but(self.by)).filter(|others| !others.is_empty()).unwrap_or(holders)
    }

    /// Strikes from a revoked `claimant`'s records those that no stranger may publish: pointers, and
    /// unsigned messages in another node's name.
    pub fn screen(&mut self, claimant: NodeId, steps: &mut Vec<Step>) {
        let Some(now) = self.revoked else { return };
        steps.retain_mut(|step| {
            let Step::Store { records, count } = step else { return true };
            records.retain(|(_, it, _)| {
                let record = &it.record;
                let is_genuine = record.is_signed() || record.origin() == claimant;
                is_genuine && !record.topic().is_contents() && record.sent_at() <= now
            });
            if std::mem::replace(count, records.len()) > records.len() {
                self.unpaid = self.by;
            }
            !records.is_empty()
        });
    }
}

impl Merge {
    /// Takes the other sources for claimants.
    pub fn trusting(mut self, is_trusted: impl Fn(&NodeId) -> bool) -> Self {
        self.claims.by =
            self.alive.iter().filter(|at| !is_trusted(&self.sources[*at].id)).collect();
        self
    }

    /// For a ready one of so many `keepers`, which wants only what the claimants hold.
    pub fn for_relief(mut self, keepers: usize, is_claimant: impl Fn(&NodeId) -> bool) -> Self {
        self.claims.must_lack = Some(keepers.saturating_sub(COPIES) as u32);
        self.trusting(|id| !is_claimant(id))
    }

    /// Takes those of these sources that are no claimants for [bystanders](Claims::bystanders).
    pub fn beside(mut self, unready: &[NodeId]) -> Self {
        let sources = self.alive.but(self.claims.by).iter();
        self.claims.bystanders =
            sources.filter(|at| unready.contains(&self.sources[*at].id)).collect();
        self
    }

    /// Its claimants are revoked, so they are never ahead, and what they bring is [screened](Claims::screen).
    pub fn for_revoked(mut self, now: Stamp) -> Self {
        self.claims.revoked = Some(now);
        self
    }

    /// We lack a message that of the sources which are alive only `holders` have.
    pub(super) fn on_lacking(&mut self, holders: Sources) {
        let Claims { by, must_lack, bystanders, revoked, ahead, .. } = &mut self.claims;
        let others = self.alive.but(by.or(*bystanders)).but(holders).len();
        if revoked.is_none() && must_lack.is_some_and(|needed| others >= needed) {
            *ahead = ahead.or(by.and(holders));
            self.lacking.insert(by.and(holders));
        }
    }

    /// The claimants that hold each such message which has come up since the last call.
    pub fn take_lacking(&mut self) -> Vec<Vec<NodeId>> {
        let ids = |holders: Sources| holders.iter().map(|at| self.sources[at].id).collect();
        std::mem::take(&mut self.lacking).into_iter().map(ids).collect()
    }

    /// Those that it still asks.
    pub fn claimants(&self) -> impl Iterator<Item = NodeId> {
        self.claims.by.and(self.alive).iter().map(|at| self.sources[at].id)
    }

    /// The claimants that have shown a message which is on fewer than three keepers.
    pub fn ahead(&self) -> impl Iterator<Item = NodeId> {
        self.claims.ahead.iter().map(|at| self.sources[at].id)
    }

    /// What each claimant that has answered holds of the span.
    pub fn contents(&self) -> impl Iterator<Item = (NodeId, Contents)> {
        self.contents.iter().map(|(at, contents)| (self.sources[*at].id, *contents))
    }

    /// The claimants that could not pay for what they sent.
    pub fn unpaid(&self) -> impl Iterator<Item = NodeId> {
        self.claims.unpaid.iter().map(|at| self.sources[at].id)
    }

    pub fn on_unpaid(&mut self, peer: &NodeId) {
        let at = self.sources.iter().position(|source| source.id == *peer);
        self.claims.unpaid = self.claims.unpaid.or(at.into_iter().collect());
    }

    /// Whether `peer` must pay for its reply to the question `id`.
    pub fn bills(&self, peer: &NodeId, id: u64) -> bool {
        self.claims.by.iter().any(|at| self.sources[at].id == *peer) && self.awaits(id)
    }
}
