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
            return self.told.drain(..).map(|(link, _)| (link, self.own.clone())).collect();
        }
        let number = self.own.number;
        let untold = links.iter().filter(|(id, _)| self.told.insert(*id, number) != Some(number));
        untold.map(|(id, _)| (id, self.own.clone())).collect()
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
