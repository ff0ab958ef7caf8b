//! Fencing a silent keeper, and clearing it once others hold what it does. See [`absent`](crate::absent).

use base::{COPIES, GROUP, NodeId};

use crate::absent::Absence;
use crate::context::Context;
use crate::lives::{Floors, Term};
use crate::memory::Memory;
use crate::terms::recorded_round;

/// The fences that hold in one span, by rank. A keeper that was fenced for another span writes on
/// in this one, where it cannot have been cleared without our word.
///
/// `None` unless we are ready. We cannot tell then what word we have given, so all fences hold.
#[derive(Debug, Default)]
pub(crate) struct Fences(Option<[Term; GROUP]>);

impl Fences {
    pub fn floors(&self, cx: &Context, memory: &Memory) -> Floors {
        let all = all_fences(cx, memory);
        let held = self.0.unwrap_or(all);
        std::array::from_fn(
            |rank| if held[rank].life == all[rank].life { held[rank].round } else { 0 },
        )
    }

    /// We are ready, and have fenced the keeper that is `silent` to all.
    pub fn follow(&mut self, cx: &Context, memory: &Memory, silent: Option<NodeId>) {
        let held = self.0.get_or_insert_with(|| all_fences(cx, memory));
        if let Some(rank) = memory.keepers.iter().position(|id| Some(*id) == silent) {
            held[rank] = all_fences(cx, memory)[rank];
        }
    }
}

/// The first term in which each keeper's writes count everywhere.
fn all_fences(cx: &Context, memory: &Memory) -> [Term; GROUP] {
    std::array::from_fn(|rank| {
        let known = memory.keepers.get(rank).map(|id| cx.lives.of(id)).unwrap_or_default();
        Term { life: known.life.number, round: known.floor }
    })
}

/// The keeper of a group of four or five that is silent to all others, and whether all have fenced it here.
pub(crate) fn silent_to_all(cx: &Context, memory: &Memory) -> Option<(NodeId, Option<Term>)> {
    let mut silent = memory.keepers.iter().filter(|id| cx.is_silent(id));
    let (&id, None) = (silent.next()?, silent.next()) else { return None };
    let (mut fenced, mut agreeing) = (cx.lives.of(&id).fenced(), 1);
    let rank = memory.keepers.iter().position(|it| *it == id);
    for beat in memory.keepers.iter().filter_map(|fellow| cx.fellows.beat(fellow)) {
        if let Some((_, theirs)) = beat.news.silent.iter().find(|(store, _)| *store == id) {
            let floor = beat.floor_in(&memory.epoch, rank, *theirs);
            fenced = fenced.filter(|term| theirs.fenced() == Some(*term) && floor > term.round);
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
