//! Fencing a silent keeper, and clearing it once others hold what it does. See [`absent`](crate::absent).

use base::{COPIES, NodeId};

use crate::absent::Absence;
use crate::context::Context;
use crate::lives::Term;
use crate::memory::Memory;
use crate::terms::recorded_round;

/// The keeper of a group of four or five that is silent to all others, and whether all have fenced it.
pub(crate) fn silent_to_all(cx: &Context, memory: &Memory) -> Option<(NodeId, Option<Term>)> {
    let mut silent = memory.keepers.iter().filter(|id| cx.is_silent(id));
    let (&id, None) = (silent.next()?, silent.next()) else { return None };
    let (mut fenced, mut agreeing) = (cx.lives.of(&id).fenced(), 1);
    for beat in memory.keepers.iter().filter_map(|fellow| cx.fellows.beat(fellow)) {
        if let Some((_, theirs)) = beat.news.silent.iter().find(|(store, _)| *store == id) {
            fenced = fenced.filter(|term| theirs.fenced() == Some(*term));
            agreeing += 1;
        }
    }
    // If we were fenced ourselves and too few know of our return, each of us two could be excused
    // to somebody.
    let is_back = recorded_round(cx, &memory.keepers) == cx.lives.own().round;
    (agreeing >= COPIES.max(memory.keepers.len() - 1)).then_some((id, fenced.filter(|_| is_back)))
}

/// Whether three homes have compared everything since `absence` was fenced. `own` says that we have.
pub(crate) fn is_made_good(cx: &Context, memory: &Memory, absence: Absence, own: bool) -> bool {
    let statuses = memory.keepers.iter().filter_map(|id| cx.fellows.status(id, &memory.epoch));
    statuses.filter(|it| it.without == Some(absence)).count() + usize::from(own) >= COPIES
}
