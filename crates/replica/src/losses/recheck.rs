//! Merging again from a loser that calls itself whole, while we go on taking writes.

use base::{Instant, NodeId};

use crate::context::Context;
use crate::generation::Generation;
use crate::memory::{Disk, Memory};
use crate::merge::{Memo, Merge};
use crate::note::{Integrity, Question, Reply};
use crate::relief::{RETRY, merge_from};

#[derive(Debug, Default)]
pub(crate) struct Recheck {
    /// Our question about its standing. A beat may be older than the loss.
    asked: Option<(NodeId, u64)>,
    pass: Option<(NodeId, Merge)>,
    memo: Memo,
    earliest: Instant,
    turn: usize,
}

impl Recheck {
    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|(_, merge)| merge)
    }

    pub fn awaits(&self, peer: &NodeId, id: u64) -> bool {
        self.asked == Some((*peer, id))
    }

    /// Takes the reply that [`Recheck::awaits`].
    pub fn on_standing(&mut self, cx: &Context, memory: &Memory, losses: u64, reply: Reply) {
        if let (Some((id, _)), Reply::Standing(standing)) = (self.asked.take(), reply)
            && memory.losers.is_restored(memory.epoch.span, &id, &standing)
        {
            self.pass = Some((id, merge_from(cx, memory, &[id]).with_losses(&id, losses)));
        }
    }

    pub fn link_down(&mut self, peer: &NodeId) {
        self.asked.take_if(|it| it.0 == *peer);
    }

    /// Returns whether a loser has dropped out.
    pub fn advance(&mut self, cx: &mut Context, memory: &mut Memory) -> bool {
        let restored =
            if has_files_back(cx, memory) { Some(cx.me) } else { self.advance_pass(cx, memory) };
        restored.inspect(|id| memory.losers.on_restored(id)).is_some()
    }

    /// The same for a span that we no longer keep. No catch-up ends our doubt there, so those of the others must.
    pub fn advance_former(cx: &Context, memory: &mut Memory) -> bool {
        let is_restored = cx.caught_up && has_files_back(cx, memory);
        if is_restored {
            memory.losers.on_restored(&cx.me);
            memory.disk = Disk::Sound;
        }
        is_restored
    }

    fn advance_pass(&mut self, cx: &mut Context, memory: &Memory) -> Option<NodeId> {
        if !memory.losers.is_empty()
            && self.asked.is_none()
            && self.pass.is_none()
            && cx.now.instant >= self.earliest
        {
            self.ask(cx, memory);
        }
        self.pass.iter_mut().for_each(|(_, merge)| merge.advance(cx, &self.memo));
        let (id, merge) = self.pass.take_if(|it| it.1.is_over())?;
        merge.finish(cx, &mut self.memo).ok()?.contains(&id).then_some(id)
    }

    fn ask(&mut self, cx: &mut Context, memory: &Memory) {
        let mut hopeful = memory.losers.stores();
        hopeful.retain(|id| {
            let status = cx.fellows.status(id, &memory.epoch);
            status.is_some_and(|it| it.integrity == Integrity::Whole) && memory.losers.believes(id)
        });
        let Some(next) = self.turn.checked_rem(hopeful.len()).map(|at| hopeful[at]) else { return };
        let question = Question::Standing(cx.lives.own(), Generation::default());
        self.asked = Some((next, cx.port.ask(next, memory.epoch, question)));
        (self.turn, self.earliest) = (self.turn + 1, cx.now.instant + RETRY);
    }
}

fn has_files_back(cx: &Context, memory: &Memory) -> bool {
    !cx.is_unmended && memory.losers.awaits_files_of(&cx.me)
}
