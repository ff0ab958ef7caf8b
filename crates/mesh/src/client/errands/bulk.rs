//! Large publishes take turns on the node's line.
//!
//! Those that share a slow line all end together, and then too late for their proofs to count. A gate
//! does not prevent that, since it counts errands. So each also takes a *share* of a window of bytes.
//!
//! A publish may be slow for its keepers instead. Its share *lapses* once the line has had time to
//! carry it, going by another group's publish. From then on it holds up only its own group.

mod line;
mod window;

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Instant, Map};
use ledger::Lane;
use membership::View;

use self::line::{Line, Load};
use self::window::Window;
use crate::api::Call;
use crate::wire::bundle::Bundle;

/// A smaller publish takes no share. It waits only for earlier ones of its session and topic.
const LARGE: usize = 4 << 10;

#[derive(Default)]
pub struct Bulk {
    pub window: Window,
    line: Line,
    /// Nothing has changed since the line last could not move.
    is_stuck: bool,
    shares: Map<u64, Share>,
    /// The errands whose shares have yet to lapse, and their bytes.
    lapses: BTreeSet<(Instant, u64)>,
    on_line: usize,
    /// The bytes of the others.
    lapsed: Map<View, usize>,
}

struct Share {
    load: Load,
    /// What was under way before it.
    ahead: usize,
    lapses: Instant,
}

impl Bulk {
    /// Returns whether the errand has joined the line. `calls` has one for each record.
    pub fn enter(
        &mut self,
        errand: u64,
        (calls, bundle): (&[Call], &Bundle),
        lane: Lane,
        group: impl FnOnce() -> View,
    ) -> bool {
        let bytes = Some(bundle.bytes()).filter(|it| *it >= LARGE).unwrap_or(0);
        if bytes == 0 && self.line.is_empty() {
            return false;
        }
        let has_joined =
            self.line.join(errand, Load { group: group(), bytes }, lane, calls, bundle);
        self.is_stuck &= !has_joined;
        has_joined
    }

    /// Lets an errand through, if there is room.
    pub fn next(&mut self, now: Instant) -> Option<u64> {
        while let Some(&(_, errand)) = self.lapses.first().filter(|it| it.0 <= now) {
            let Load { group, bytes } = self.shares[&errand].load;
            self.lapses.pop_first();
            self.on_line -= bytes;
            *self.lapsed.entry(group).or_default() += bytes;
            self.is_stuck = false;
        }
        let first = if self.is_stuck { None } else { self.first_with_room() };
        self.is_stuck = first.is_none();
        let (errand, load) = first?;
        self.line.remove(errand);
        if load.bytes > 0 {
            let (ahead, lapses) = (self.ahead_of(load), now + self.window.time_for(load));
            self.shares.insert(errand, Share { load, ahead, lapses });
            self.lapses.insert((lapses, errand));
            self.on_line += load.bytes;
        }
        Some(errand)
    }

    pub fn next_wake(&self) -> Instant {
        self.lapses.first().filter(|_| !self.line.is_empty()).map_or(Instant::MAX, |it| it.0)
    }

    /// Gives up the errand's share or place in line. It `took` so long, unless that says nothing of the line.
    pub fn leave(&mut self, errand: u64, took: Option<Duration>) {
        self.is_stuck &= !self.line.remove(errand);
        let Some(Share { load, ahead, lapses }) = self.shares.swap_remove(&errand) else { return };
        self.is_stuck = false;
        if let Some(took) = took {
            self.window.learn(load, ahead, self.ahead_of(load).max(ahead + load.bytes), took);
        }
        if self.lapses.remove(&(lapses, errand)) {
            self.on_line -= load.bytes;
        } else if self.lapsed[&load.group] > load.bytes {
            self.lapsed[&load.group] -= load.bytes;
        } else {
            self.lapsed.swap_remove(&load.group);
        }
    }

    /// Only a group that waits for its own keepers is passed over, and then as a whole.
    fn first_with_room(&self) -> Option<(u64, Load)> {
        let mut passed = Vec::new();
        for (errand, load) in self.line.iter() {
            if passed.contains(&load.group) {
                continue;
            } else if load.bytes == 0 || self.window.has_room(self.ahead_of(load), load.bytes) {
                return Some((errand, load));
            } else if !self.lapsed.contains_key(&load.group) {
                break;
            }
            passed.push(load.group);
        }
        None
    }

    fn ahead_of(&self, load: Load) -> usize {
        self.on_line + self.lapsed.get(&load.group).unwrap_or(&0)
    }
}
