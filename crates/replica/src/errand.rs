//! Merging on behalf of a fellow that has lost data, from a keeper that it cannot reach.
//!
//! Such a store must hear every keeper, since any may hold the last honest copy. It can do without one
//! once two homes have merged from all the others: one of them is honest, and has what that one had.

use base::{Instant, Map, NodeId};

use crate::context::Context;
use crate::memory::Memory;
use crate::merge::{Memo, Merge};
use crate::note::{Role, Stay};
use crate::relief::{RETRY, merge_from};

#[derive(Debug, Default)]
pub(crate) struct Errands {
    done: Map<NodeId, Stay>,
    pass: Option<(Merge, (NodeId, Stay))>,
    memo: Memo,
    earliest: Instant,
}

impl Errands {
    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|(merge, _)| merge)
    }

    /// The fellows that wait to hear that we have run theirs, where we have.
    pub fn done<'a>(
        &'a self,
        cx: &'a Context,
        memory: &'a Memory,
    ) -> impl Iterator<Item = (NodeId, Stay)> {
        requests(cx, memory).filter(|(id, stay)| self.done.get(id) == Some(stay))
    }

    /// A spare runs none, or it would make a fourth copy of all that the fellow has lost.
    pub fn advance(&mut self, cx: &mut Context, memory: &Memory, role: Role) {
        let others = |asker: NodeId, me: NodeId| {
            memory.keepers.iter().filter(move |id| ![asker, me].contains(id))
        };
        if self.pass.is_none() && role != Role::Spare && cx.now.instant >= self.earliest {
            let is_ready = |id| cx.fellows.role(id, &memory.epoch).is_some_and(Role::is_ready);
            let mut open = requests(cx, memory).filter(|(id, it)| self.done.get(id) != Some(it));
            let next = open.find(|(id, _)| others(*id, cx.me).all(is_ready));
            self.pass = next.map(|request| (merge_from(cx, memory, &[]), request));
        }
        self.pass.iter_mut().for_each(|(merge, _)| merge.advance(cx, &self.memo));
        let Some((merge, (id, stay))) = self.pass.take_if(|it| it.0.is_over()) else { return };
        let merged = merge.finish(cx, &mut self.memo).unwrap_or_default();
        if others(id, cx.me).all(|it| merged.contains(it)) {
            self.done.insert(id, stay);
        }
        self.earliest = cx.now.instant + RETRY;
    }
}

fn requests<'a>(cx: &'a Context, memory: &'a Memory) -> impl Iterator<Item = (NodeId, Stay)> {
    memory.keepers.iter().filter_map(|id| {
        let status = cx.fellows.status(id, &memory.epoch)?;
        Some((*id, Stay { process: status.errand?, entered: status.entered }))
    })
}
