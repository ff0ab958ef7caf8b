//! The spans that neighbouring stores have long refused to serve, though they run.
//!
//! A store says so itself, since a node that asks it for nothing cannot tell. The word goes only into health.

use std::time::Duration;

use base::{Backoff, Instant, Map, Set};

use crate::link::Links;
use crate::machine::LinkId;
use crate::wire::frame::{Halt, Halts};

/// A start or a change of group is over by then.
const PATIENCE: Duration = Duration::from_secs(10);
/// A slow start ends its halts one by one. Word of them waits longer each time, within these bounds.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// Links that are told in one tick. A store has hundreds, and is mostly halted for want of CPU.
const TOLD_AT_ONCE: usize = 16;
/// Both kinds, for all spans of a store with the most places.
const MAX_HALTS: usize = 512;

#[derive(Default)]
pub struct Standstill {
    since: Map<Halt, Instant>,
    own: Halts,
    backoff: Backoff,
    next_word: Instant,
    /// The links that were last told of some halt, and the number of that word.
    told: Map<LinkId, u32>,
    heard: Map<LinkId, Halts>,
}

impl Standstill {
    /// Takes what this store refuses now. Returns what to tell whom.
    pub fn tick(&mut self, now: Instant, halts: Set<Halt>, links: &Links) -> Vec<(LinkId, Halts)> {
        self.since.retain(|halt, _| halts.contains(halt));
        halts.into_iter().for_each(|halt| _ = self.since.entry(halt).or_insert(now));
        let long = self.since.iter().filter(|(_, since)| now - **since >= PATIENCE);
        let all: Vec<_> = long.map(|(halt, _)| *halt).take(MAX_HALTS).collect();
        if all != self.own.all && (all.is_empty() || self.next_word <= now) {
            self.next_word = now + self.backoff.next(PAUSES[0], PAUSES[1]);
            self.own = Halts { number: self.own.number + 1, all };
        }
        if self.own.all.is_empty() {
            self.backoff.ease();
            let first = ..self.told.len().min(TOLD_AT_ONCE);
            return self.told.drain(first).map(|(link, _)| (link, self.own.clone())).collect();
        }
        let number = self.own.number;
        let mut untold = links.ids();
        untold.retain(|id| self.told.get(id) != Some(&number));
        untold.sort_by_key(|id| self.told.get(id).copied());
        untold.truncate(TOLD_AT_ONCE);
        self.told.extend(untold.iter().map(|&id| (id, number)));
        untold.into_iter().map(|id| (id, self.own.clone())).collect()
    }

    pub fn handle_word(&mut self, link: LinkId, word: Halts) {
        let is_newer = self.heard.get(&link).is_none_or(|known| known.number < word.number);
        if is_newer && word.all.len() <= MAX_HALTS {
            self.heard.insert(link, word);
        }
    }

    pub fn handle_link_down(&mut self, link: LinkId) {
        self.told.swap_remove(&link);
        self.heard.swap_remove(&link);
    }

    pub fn of(&self, link: LinkId) -> &[Halt] {
        self.heard.get(&link).map_or(&[], |word| &word.all)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use base::{Identity, NetworkId, NodeId};
    use ledger::{Admission, Ledger};

    use super::*;

    #[test]
    fn many_neighbours_are_told_of_a_halt_and_its_end_a_few_at_a_time() {
        let (identity, start) = (Arc::new(Identity::from_seed([0; 32])), Instant(0));
        let mut ledger =
            Ledger::new(<_>::default(), identity, NetworkId([0; 32]), Vec::new(), start);
        let (mut links, mut standstill) = (Links::default(), Standstill::default());
        for number in 1..=20 {
            let peer = NodeId([number; 32]);
            let account = ledger.open(start, peer, Admission::Stranger, None).unwrap();
            links.add_neighbour(LinkId(number.into()), peer, account, <_>::default());
        }
        let told = [0, 10, 11, 12, 20, 21, 22].map(|second| {
            let halts = (second < 20).then_some(Halt::Reads(0)).into_iter().collect();
            standstill.tick(Instant(second * 1_000_000), halts, &links).len()
        });
        assert_eq!(told, [0, 16, 4, 0, 16, 4, 0]);
    }
}
