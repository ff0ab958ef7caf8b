//! Which neighbours are stores that run, and have long taken no publish for any topic.
//!
//! A store says so itself, since a node that asks it for nothing cannot tell. The word goes only into health.

use std::time::Duration;

use base::{Instant, Map, Set};

use crate::link::Links;
use crate::machine::LinkId;

/// A start or a change of group is over by then.
const PATIENCE: Duration = Duration::from_secs(10);

/// How often a store has come to a standstill or out of one. Frames may overtake each other, and the highest counts.
pub type Turns = u32;

#[derive(Default)]
pub struct Standstill {
    refusing_since: Option<Instant>,
    own: Turns,
    told: Set<LinkId>,
    heard: Map<LinkId, Turns>,
}

fn stands_still(turns: Turns) -> bool {
    turns % 2 == 1
}

impl Standstill {
    /// Returns what to tell whom.
    pub fn tick(&mut self, now: Instant, is_refusing: bool, links: &Links) -> Vec<(LinkId, Turns)> {
        self.refusing_since = is_refusing.then(|| self.refusing_since.unwrap_or(now));
        let is_still = self.refusing_since.is_some_and(|since| now - since >= PATIENCE);
        self.own += Turns::from(is_still != stands_still(self.own));
        if !is_still {
            return self.told.drain(..).map(|link| (link, self.own)).collect();
        }
        let untold = links.iter().filter(|(id, _)| self.told.insert(*id));
        untold.map(|(id, _)| (id, self.own)).collect()
    }

    pub fn handle_word(&mut self, link: LinkId, turns: Turns) {
        let known = self.heard.entry(link).or_default();
        *known = turns.max(*known);
    }

    pub fn handle_link_down(&mut self, link: LinkId) {
        self.told.swap_remove(&link);
        self.heard.swap_remove(&link);
    }

    pub fn holds_for(&self, link: LinkId) -> bool {
        self.heard.get(&link).copied().is_some_and(stands_still)
    }
}
