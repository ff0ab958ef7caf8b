//! Merging from former keepers, which keep a span until that is done.
//!
//! That the new keepers are ready does not show that they have what a former one holds. It may have
//! served apart from them, with others that were restored from old disks. Nothing but its own word
//! shows that it ever kept the span, so it pays for what it brings, and can stop reads only for
//! about as long as that takes to copy.
//!
//! All that holds too for a keeper of an earlier group that is one of today's, and has come late.

use std::time::Duration;

use base::{Bucket, COPIES, Instant, Map, NodeId, OperatorId, Rate, Set};
use serde::{Deserialize, Serialize};

use crate::Action;
use crate::context::Context;
use crate::generation::Generation;
use crate::memory::Memory;
use crate::merge::{Contents, Memo, Merge, Source, Squeeze};
use crate::note::{MAX_FETCH_BYTES, Role};

/// The pause after a merge that failed. A spare also waits this long for the homes to go first.
pub(crate) const RETRY: Duration = Duration::from_secs(3);
/// How long in a day the stores of one family can have reads refused, beyond what they pay for.
const FREE_HOLD: Duration = Duration::from_secs(30);
const DAY: Duration = Duration::from_secs(86_400);
/// A former keeper may be this many times slower than our `repair_rate`, since many copy from it at once.
const SLACK: f64 = 16.0;

/// One stay of one store in an epoch. It takes no more writes for earlier groups, so one merge will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stay {
    pub process: u64,
    pub entered: Generation,
}

#[derive(Debug, Default)]
pub(crate) struct Relief {
    merged: Map<NodeId, Stay>,
    pass: Option<(Merge, Vec<(NodeId, Stay)>)>,
    /// The last pass was for revoked stores. They get no more say in what we hold, so it merges from
    /// our fellows alone. Of any three ready keepers, one has caught up since their group's time.
    for_revoked: bool,
    memo: Memo,
    due: Option<Instant>,
    /// What each store that is [ahead](Memory::ahead) held when it last answered.
    shown: Map<NodeId, Contents>,
    /// The claimants that were last found to have spent their allowance.
    unpaid: Map<NodeId, Squeeze>,
    /// The family that we refuse reads for, and up to when that is counted.
    hold: Option<(OperatorId, Instant)>,
    held: Map<OperatorId, Bucket>,
}

impl Relief {
    /// After a catch-up that has `merged` from these stores.
    pub fn after(merged: impl Iterator<Item = (NodeId, Stay)>, memory: &mut Memory) -> Self {
        let merged: Map<_, _> = merged.collect();
        memory.ahead.retain(|id| !merged.contains_key(id));
        Self { merged, ..Self::default() }
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|(merge, _)| merge)
    }

    /// Whether we refuse reads for the stores that are [ahead](Memory::ahead).
    pub fn is_holding(&self) -> bool {
        self.hold.is_some()
    }

    /// The former keepers that wait to hear that we have merged from them, where we have.
    pub fn relieved<'a>(
        &'a self,
        cx: &'a Context,
        memory: &'a Memory,
    ) -> impl Iterator<Item = (NodeId, Stay)> {
        formers(cx, memory).filter(|(id, stay)| self.merged.get(id) == Some(stay))
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &mut Memory, role: Role) {
        let before = memory.ahead.clone();
        self.advance_merge(cx, memory, role);
        self.advance_hold(cx, memory);
        if memory.ahead != before {
            cx.saves.request();
        }
    }

    fn advance_merge(&mut self, cx: &mut Context, memory: &mut Memory, role: Role) {
        let now = cx.now.instant;
        if self.pass.is_none() {
            let waiting = formers(cx, memory).filter(|(id, it)| self.merged.get(id) != Some(it));
            let waiting =
                waiting.filter(|it| !self.unpaid.get(&it.0).is_some_and(|it| it.holds(cx)));
            // One that a catch-up had to do without may hold what no fellow does, revoked or not.
            let is_needless =
                |id: &NodeId| cx.directory.is_revoked_store(id) && !memory.unheard.contains(id);
            let (revoked, waiting): (Vec<_>, Vec<_>) = waiting.partition(|(id, _)| is_needless(id));
            let delay = if role == Role::Spare { RETRY } else { Duration::ZERO };
            let is_idle = waiting.is_empty() && revoked.is_empty();
            self.due = (!is_idle).then(|| self.due.unwrap_or(now + delay));
            if self.due.is_some_and(|due| now >= due) {
                // They take turns, so that neither kind can hold the other up.
                self.for_revoked = !revoked.is_empty() && (waiting.is_empty() || !self.for_revoked);
                self.pass = Some(match self.for_revoked {
                    true => (merge_from(cx, memory, &[]), revoked),
                    false => {
                        let is_claimant = |id: &NodeId| waiting.iter().any(|it| it.0 == *id);
                        let merge = merge_from(cx, memory, &waiting);
                        (merge.for_relief(memory.keepers.len(), is_claimant), waiting)
                    }
                });
            }
        }
        if let Some((merge, _)) = &mut self.pass {
            // A merge for former keepers passes over what only our fellows hold.
            let blank = Memo::default();
            merge.advance(cx, if self.for_revoked { &blank } else { &self.memo });
            for id in merge.ahead() {
                if !memory.ahead.contains(&id) {
                    memory.ahead.push(id);
                }
            }
        }
        let Some((merge, asked)) = self.pass.take_if(|(merge, _)| merge.is_over()) else { return };
        self.shown.extend(merge.contents());
        for id in merge.unpaid() {
            self.unpaid.insert(id, Squeeze::after(self.unpaid.get(&id).copied(), cx));
        }
        let merged = merge.finish(cx, &mut self.memo).unwrap_or_default();
        let is_done = |id: &NodeId| match self.for_revoked {
            true => merged.len() + 1 >= COPIES,
            false => merged.contains(id),
        };
        self.merged.extend(asked.into_iter().filter(|(id, _)| is_done(id)));
        // One that was lost on the way is not needed, if another has brought the very same.
        let brought: Vec<_> = merged.iter().filter_map(|id| self.shown.get(id)).collect();
        memory.ahead.retain(|id| self.shown.get(id).is_none_or(|it| !brought.contains(&it)));
        self.shown.retain(|id, _| memory.ahead.contains(id));
        self.unpaid.retain(|id, _| !merged.contains(id) && cx.fellows.table.contains_key(id));
        self.due = Some(now + RETRY);
    }

    fn advance_hold(&mut self, cx: &mut Context, memory: &mut Memory) {
        let (now, before) = (cx.now.instant, self.hold.take());
        // Nothing is paid for until the first fetch is answered.
        let free = (FREE_HOLD + time_to_bring(cx, MAX_FETCH_BYTES)).as_secs_f64();
        let rate = Rate::new(free / DAY.as_secs_f64(), free);
        if let Some((family, since)) = before {
            let unpaid = now - since.max(cx.hold_paid_until.min(now));
            self.held.entry(family).or_default().spend(now, rate, unpaid.as_secs_f64());
        }
        self.held.retain(|_, bucket| !bucket.is_full(now, rate));
        // A hold that has ended begins again only with a second to spend.
        let least = if before.is_some() { 0.0 } else { 1.0 };
        let has_time = |it: &_| self.held.get(it).is_none_or(|it| it.left(now, rate) > least);
        let may_hold = |it: &_| now < cx.hold_paid_until || has_time(it);
        let family = |id: &_| cx.directory.ever_listed(id).map(|it| it.family).filter(may_hold);
        // Three keepers have merged from one that has handed over, so every read meets them.
        memory.ahead.retain(|id| family(id).is_some() && !cx.directory.has_handed_over(id));
        self.hold = memory.ahead.first().and_then(family).map(|family| (family, now));
        if self.hold.is_some() != before.is_some() {
            cx.port.actions.push_back(Action::Changed);
        }
    }
}

/// A former keeper has brought so many `bytes`, and paid for them.
pub(crate) fn credit(cx: &mut Context, bytes: usize) {
    cx.hold_paid_until = cx.hold_paid_until.max(cx.now.instant) + time_to_bring(cx, bytes);
}

fn time_to_bring(cx: &Context, bytes: usize) -> Duration {
    Duration::from_secs_f64(SLACK * bytes as f64 / cx.config.repair_rate.max(1) as f64)
}

/// The stores that say that they have yet to hand the span over, or to be merged from as keepers.
fn formers<'a>(cx: &'a Context, memory: &'a Memory) -> impl Iterator<Item = (NodeId, Stay)> {
    cx.fellows.table.iter().filter_map(|(id, fellow)| {
        let beat = fellow.beat.as_ref()?;
        let status = beat.news.statuses.iter().find(|it| it.epoch == memory.epoch)?;
        let claims = match memory.keepers.contains(id) {
            true => status.brings || memory.ahead.contains(id),
            false => status.role == Role::Former,
        };
        claims.then_some((*id, Stay { process: beat.own.life.process, entered: status.entered }))
    })
}

/// Our fellows take part, so that what three of them hold is not copied.
pub(crate) fn merge_from(cx: &Context, memory: &Memory, formers: &[(NodeId, Stay)]) -> Merge {
    let is_ready = |id: &&NodeId| cx.fellows.role(id, &memory.epoch).is_some_and(Role::is_ready);
    let ids = memory.keepers.iter().filter(is_ready).chain(formers.iter().map(|it| &it.0));
    let sources = ids.collect::<Set<_>>().into_iter().map(|&id| Source {
        id,
        vouches: memory.keepers.contains(&id) && cx.vouches(&id),
        losses: None,
    });
    let merge = Merge::new(cx, memory.epoch, sources);
    merge.with_fellows(&cx.me, memory, |id| is_ready(&id))
}
