//! Links that wait for a turn, by rank.

use std::collections::VecDeque;

use mesh::LinkId;

const RANKS: usize = 4;
/// Links of a better rank than this are our good neighbours.
pub const NEWCOMER: u8 = 2;

/// Each rank gets eight turns for each of the next. The last is never starved outright, because its
/// peers must still be told that they are refused.
#[derive(Default)]
pub struct Ranked {
    queues: [VecDeque<LinkId>; RANKS],
    turns: u32,
}

impl Ranked {
    pub fn push(&mut self, link: LinkId, rank: u8) {
        self.queues[usize::from(rank).min(RANKS - 1)].push_back(link);
    }

    pub fn pop(&mut self) -> Option<LinkId> {
        let mut waiting = self.queues.iter_mut().filter(|queue| !queue.is_empty());
        let best = waiting.next()?;
        self.turns = self.turns.wrapping_add(1);
        let skipped = self.turns.trailing_zeros() as usize / 3;
        waiting.take(skipped).last().unwrap_or(best).pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn has_neighbours(&self) -> bool {
        self.queues[..NEWCOMER.into()].iter().any(|queue| !queue.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn better_ranks_get_most_turns_and_none_starves() {
        let mut ranked = Ranked::default();
        (0..4).for_each(|rank| ranked.push(LinkId(rank), rank as u8));
        let mut turns = [0; RANKS];
        for _ in 0..512 {
            let link = ranked.pop().unwrap();
            turns[link.0 as usize] += 1;
            ranked.push(link, link.0 as u8);
        }
        assert_eq!(turns, [448, 56, 7, 1]);
    }
}
