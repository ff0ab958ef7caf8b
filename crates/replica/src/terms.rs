//! What each answer says of the keepers' lives, so that an origin can tell a stale keeper.
//!
//! A store that was fenced, or whose key has started again elsewhere, may not know it and go on
//! answering. Enough of its fellows do know that every quorum holds one of them. So each answer
//! carries what its keeper knows of all five, and a quorum counts only if nobody in it is behind
//! what another knows. These are the crash vectors of Michael, Ports, Sharma and Szekeres.

use base::{GROUP, NodeId};
use serde::{Deserialize, Serialize};

use crate::answering;
use crate::api::Access;
use crate::context::Context;
use crate::lives::Floors;
use crate::lives::Term;
use crate::memory::Memory;
use crate::note::Beat;

/// By rank in the group: the answering keeper's own term, and the least that it accepts of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms(pub(crate) [Term; GROUP]);

impl Terms {
    /// A fence ends only writes, so a read's terms have no rounds.
    pub(crate) fn of(cx: &Context, keepers: &[NodeId], floors: Floors, access: Access) -> Self {
        let mut terms = Self::default();
        for ((term, id), floor) in terms.0.iter_mut().zip(keepers).zip(floors) {
            let known = if *id == cx.me { cx.lives.own() } else { cx.lives.of(id) };
            let round = match access {
                Access::Write if *id == cx.me => recorded_round(cx, keepers),
                Access::Write => floor,
                Access::Read | Access::Incomplete => 0,
            };
            *term = Term { life: known.life.number, round };
        }
        terms
    }

    /// Which of these answers, by rank, must not count together with the rest: one bit for each.
    ///
    /// As few as possible are named, so one that lies about all the others is named alone. Where
    /// it is one keeper's word against another's, both are.
    pub fn disputed(answers: &[Option<Self>]) -> u8 {
        let given = || (0..GROUP).zip(answers).filter_map(|(rank, it)| Some((rank, it.as_ref()?)));
        let agrees = |left_out: &u8| {
            let kept = || given().filter(|(rank, _)| left_out >> rank & 1 == 0);
            kept().all(|(rank, own)| kept().all(|(_, other)| other.0[rank] <= own.0[rank]))
        };
        if agrees(&0) {
            return 0;
        }
        let choices = || (0..1 << GROUP).filter(agrees);
        let fewest = choices().map(u8::count_ones).min();
        choices().filter(|it| Some(it.count_ones()) == fewest).fold(0, |all, it| all | it)
    }

    pub fn to_bytes(self) -> [u8; 8 * GROUP] {
        let words = self.0.map(|term| [term.life.to_le_bytes(), term.round.to_le_bytes()]);
        words.as_flattened().as_flattened().try_into().expect("two words for each keeper")
    }
}

/// Our latest round that [enough](answering::savers) fellows have saved.
pub(crate) fn recorded_round(cx: &Context, keepers: &[NodeId]) -> u32 {
    let (life, mut rounds) = (cx.lives.own().life.number, [0; GROUP]);
    for (round, id) in rounds.iter_mut().zip(keepers) {
        let recorded = cx.fellows.table.get(id).map(|fellow| fellow.recorded);
        *round = recorded.filter(|term| term.life == life).map_or(0, |term| term.round);
    }
    rounds.sort_unstable();
    rounds[GROUP - savers(cx, keepers)].max(cx.lives.sure_round)
}

/// The least of those in the earlier groups of `memory` that we were in.
pub(crate) fn recorded_in_history(cx: &Context, memory: &Memory) -> u32 {
    let ours = memory.history.iter().filter(|past| past.keepers.contains(&cx.me));
    ours.map(|past| recorded_round(cx, &past.keepers)).min().unwrap_or(u32::MAX)
}

fn savers(cx: &Context, keepers: &[NodeId]) -> usize {
    answering::savers(keepers.len(), keepers.iter().any(|id| cx.is_dead(id)))
}

/// Whether a fellow has fenced us in this span, and too few keepers are left to save our return.
pub(crate) fn is_stranded(cx: &Context, Memory { epoch, keepers, .. }: &Memory) -> bool {
    let own = cx.lives.own();
    if own.round == cx.lives.sure_round {
        return false;
    }
    let recorded = recorded_round(cx, keepers);
    let rank = keepers.iter().position(|id| *id == cx.me);
    let fences = |beat: &Beat| {
        let ours = beat.yours.0;
        ours.life == own.life && beat.floor_in(epoch, rank, ours) > recorded
    };
    let left = keepers.iter().filter(|id| **id != cx.me && !cx.is_silent(id) && !cx.is_dead(id));
    keepers.iter().filter_map(|id| cx.fellows.beat(id)).any(fences)
        && left.count() < savers(cx, keepers)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn knowing(lives: [u32; GROUP]) -> Option<Terms> {
        Some(Terms(lives.map(|life| Term { life, round: 0 })))
    }

    #[test]
    fn the_stale_keeper_or_the_liar_is_named() {
        let (old, new) = (knowing([1, 1, 1, 1, 1]), knowing([2, 1, 1, 1, 1]));
        assert_eq!(Terms::disputed(&[new, old, old]), 0, "a fellow may be behind");
        assert_eq!(Terms::disputed(&[None, new, old, old]), 0, "so may one that was not asked");
        assert_eq!(Terms::disputed(&[old, new, new]), 0b001);
        assert_eq!(Terms::disputed(&[old, new, old]), 0b011);
        assert_eq!(Terms::disputed(&[old, knowing([9; GROUP]), None, old, old]), 0b010);
    }
}
