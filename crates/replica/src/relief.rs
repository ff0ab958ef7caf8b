//! Merging from former keepers, which keep a span until that is done.
//!
//! That the new keepers are ready does not show that they have what a former one holds. It may have
//! served apart from them, with others that were restored from old disks. Nothing but its own word
//! shows that it ever kept the span, so it pays for what it brings, and its [`Hold`] on reads is limited.
//!
//! All that holds too for a keeper of an earlier group that is one of today's, and has come late.
//! A store that is revoked holds no reads up, and brings only what a stranger could have published.

mod hold;
mod lost;

use std::time::Duration;

use base::{Instant, Map, NodeId, Set};

pub(crate) use self::hold::independent_holders;
use self::hold::{Hold, Party, party};
use self::lost::Showings;
use crate::context::Context;
use crate::memory::Memory;
use crate::merge::{Memo, Merge, Source, Squeeze};
use crate::note::{Reply, Role, Stay};

/// The pause after a merge that failed. A spare also waits this long for the homes to go first.
pub(crate) const RETRY: Duration = Duration::from_secs(3);
/// How long a revoked store can keep us busy at a time.
const REVOKED_TURN: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Relief {
    merged: Map<NodeId, Stay>,
    pass: Option<Pass>,
    /// Revoked stores and the others take turns, so that neither kind can hold the other up.
    revoked_first: bool,
    /// The parties that have had a pass begun again for them, since one was last finished.
    latecomers: Set<Party>,
    memo: Memo,
    /// That is a rehearsal's, so a former keeper that was a moment late has only seconds to compare.
    is_rehearsed: bool,
    due: Option<Instant>,
    /// The claimants that could last not pay for all that they brought, or were revoked and did not finish.
    unpaid: Map<NodeId, Squeeze>,
    showings: Showings,
    hold: Hold,
}

#[derive(Debug)]
struct Pass {
    merge: Merge,
    claimants: Map<NodeId, Stay>,
    /// Set if the one claimant is revoked.
    ends: Option<Instant>,
}

impl Relief {
    /// After a catch-up that has `merged` from these stores.
    pub fn after(
        merged: impl Iterator<Item = (NodeId, Stay)>,
        rehearsed: Option<Memo>,
        memory: &mut Memory,
    ) -> Self {
        let merged: Map<_, _> = merged.collect();
        memory.ahead.retain(|id| !merged.contains_key(id));
        Self {
            merged,
            is_rehearsed: rehearsed.is_some(),
            memo: rehearsed.unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|pass| &mut pass.merge)
    }

    /// Whether we refuse reads for the stores that are [ahead](Memory::ahead).
    pub fn is_holding(&self) -> bool {
        self.hold.is_on()
    }

    pub fn awaits(&self, peer: &NodeId, id: u64) -> bool {
        self.showings.awaits(peer, id)
    }

    /// Takes the reply that [`Relief::awaits`].
    pub fn on_standing(&mut self, cx: &Context, peer: NodeId, reply: Reply) {
        self.showings.on_reply(cx, peer, reply);
    }

    /// The former keepers that wait to hear that we have merged from them, where we have. A [loser](crate::losses)
    /// that stays in the network must remember the span, so that it can tell us when its files are back.
    pub fn relieved<'a>(
        &'a self,
        cx: &'a Context,
        memory: &'a Memory,
    ) -> impl Iterator<Item = (NodeId, Stay)> {
        let is_needed = |id: &NodeId| {
            memory.losers.has(id)
                && !memory.keepers.contains(id)
                && cx.directory.live_store(id).is_some()
        };
        formers(cx, memory)
            .filter(move |(id, stay)| self.merged.get(id) == Some(stay) && !is_needed(id))
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &mut Memory, role: Role) {
        let before = memory.ahead.clone();
        self.begin_pass(cx, memory, role);
        self.advance_pass(cx, memory);
        memory.ahead.retain(|id| !is_cast_out(cx, &memory.unheard, id));
        let is_there = |id: &&NodeId| cx.fellows.status(id, &memory.epoch).is_some();
        self.hold.on_owing(cx, memory, self.unpaid.keys().filter(is_there));
        self.hold.advance(cx, memory);
        if memory.ahead != before {
            cx.saves.request();
        }
    }

    fn begin_pass(&mut self, cx: &mut Context, memory: &Memory, role: Role) {
        let now = cx.now.instant;
        let waiting = formers(cx, memory).filter(|(id, it)| self.merged.get(id) != Some(it));
        let waiting = waiting.filter(|it| !self.unpaid.get(&it.0).is_some_and(|it| it.holds(cx)));
        let (mut revoked, members): (Map<_, _>, Map<_, _>) =
            waiting.partition(|(id, _)| is_cast_out(cx, &memory.unheard, id));
        let for_revoked = if let Some(pass) = &self.pass {
            // This one may take long, and only one merge from all of them shows what three hold.
            let is_long = pass.ends.is_some() || !memory.ahead.is_empty();
            let late = members.keys().filter(|id| is_long && !pass.claimants.contains_key(*id));
            let known = self.latecomers.len();
            self.latecomers.extend(late.filter_map(|id| party(cx, memory, id)));
            if self.latecomers.len() == known {
                return;
            }
            self.showings.note(&pass.merge);
            false
        } else {
            let lets_homes_go_first = role == Role::Spare && memory.ahead.is_empty();
            let delay = if lets_homes_go_first { RETRY } else { Duration::ZERO };
            let is_idle = members.is_empty() && revoked.is_empty();
            self.due = (!is_idle).then(|| self.due.unwrap_or(now + delay));
            if self.due.is_none_or(|due| now < due) {
                return;
            }
            !revoked.is_empty() && (members.is_empty() || self.revoked_first)
        };
        revoked.truncate(1);
        let claimants = if for_revoked { revoked } else { members };
        let ids: Vec<_> = claimants.keys().copied().collect();
        // What our catch-up has passed over, since three of them hold it, must not seem new now.
        let is_unready =
            |id: &NodeId| cx.fellows.role(id, &memory.epoch).is_some_and(|it| !it.is_ready());
        let unready: Vec<_> = memory.keepers.iter().copied().filter(is_unready).collect();
        let mut merge = merge_from(cx, memory, &[&ids[..], &unready].concat())
            .for_relief(memory.keepers.len(), |id| ids.contains(id))
            .beside(&unready);
        if self.is_rehearsed {
            merge = merge.incremental();
        }
        match for_revoked {
            true => merge = merge.for_revoked(cx.now.wall),
            false => self.showings.ask(cx, memory, &ids),
        }
        self.revoked_first = !for_revoked;
        let ends = for_revoked.then(|| now + REVOKED_TURN);
        self.pass = Some(Pass { merge, claimants, ends });
    }

    fn advance_pass(&mut self, cx: &mut Context, memory: &mut Memory) {
        let Some(Pass { merge, claimants, ends, .. }) = &mut self.pass else { return };
        let now = cx.now.instant;
        let is_over = |id: &&NodeId| {
            ends.map_or_else(|| is_cast_out(cx, &memory.unheard, id), |ends| now >= ends)
        };
        claimants.keys().filter(is_over).for_each(|id| merge.lose(id));
        merge.advance(cx, &self.memo);
        merge.take_lacking().iter().for_each(|holders| self.hold.on_lacking(cx, memory, holders));
        for id in merge.ahead() {
            if !memory.ahead.contains(&id) {
                memory.ahead.push(id);
            }
        }
        let Some(Pass { merge, claimants, ends }) = self.pass.take_if(|it| it.merge.is_over())
        else {
            return;
        };
        self.showings.note(&merge);
        let unpaid: Vec<_> = merge.unpaid().collect();
        let merged = merge.finish(cx, &mut self.memo).unwrap_or_default();
        for (id, stay) in claimants {
            if merged.contains(&id) {
                self.merged.insert(id, stay);
                self.unpaid.swap_remove(&id);
            } else if unpaid.contains(&id) || ends.is_some() {
                self.unpaid.insert(id, Squeeze::after(self.unpaid.get(&id).copied(), cx));
            }
        }
        self.showings.on_merged(cx, memory, &merged);
        self.unpaid
            .retain(|id, _| cx.fellows.table.contains_key(id) || cx.directory.is_revoked_store(id));
        self.merged.retain(|id, _| cx.knows(id));
        self.latecomers.clear();
        self.due = Some(now + RETRY);
    }
}

/// Whether `id` is revoked. One that a catch-up had to do without counts as a member until it is heard.
fn is_cast_out(cx: &Context, unheard: &[NodeId], id: &NodeId) -> bool {
    cx.is_revoked(id) && !unheard.contains(id)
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
pub(crate) fn merge_from(cx: &Context, memory: &Memory, others: &[NodeId]) -> Merge {
    let is_ready = |id: &&NodeId| cx.fellows.role(id, &memory.epoch).is_some_and(Role::is_ready);
    let ids = memory.keepers.iter().filter(is_ready).chain(others);
    let sources = ids.collect::<Set<_>>().into_iter().map(|&id| Source {
        id,
        vouches: memory.keepers.contains(&id) && cx.vouches(&id),
        losses: None,
    });
    let merge = Merge::new(cx, memory.epoch, sources).with_expired();
    merge.with_fellows(&cx.me, memory, |id| is_ready(&id))
}
