//! Trying entries out, so that no user's request is the one to find that an entry serves nobody.
//!
//! Each cell soon has one entry that has served. The others are tried at leisure, and one that fails
//! every trial no longer counts, so that another is sought.

use std::time::Duration;

use base::Instant;

use super::Context;
use super::plan::Plan;
use crate::link::Link;
use crate::machine::LinkId;

/// Keepers that started with this node serve nothing sooner.
const SETTLING: Duration = Duration::from_secs(4);
/// Cells whose first entry is tried in one tick.
const PER_TICK: usize = 2;
/// The time between trials in cells that have a good entry already: so long for each cell, and at least.
/// In a large network most such entries wait for hours before they are needed.
const LEISURE: Duration = Duration::from_secs(1);
const LEAST_LEISURE: Duration = Duration::from_secs(5);
/// One can fail through a keeper's fault.
const TRIALS: u8 = 3;
/// An answer takes less. Each further trial waits this much longer.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Vetting {
    begins: Instant,
    next_at_leisure: Instant,
    /// Every entry has served or failed.
    done: bool,
    /// None of the others is near its last trial. In a large network, trying all takes an hour.
    is_calm: bool,
    /// Some cell has yet to find its first good entry.
    is_pressed: bool,
}

impl Vetting {
    pub fn new(now: Instant) -> Self {
        let (done, is_calm, is_pressed) = Default::default();
        Self { begins: now + SETTLING, next_at_leisure: now, done, is_calm, is_pressed }
    }

    /// Whether an entry may have failed since the last choice.
    pub fn is_open(&self) -> bool {
        !self.is_calm
    }

    /// There may be new entries.
    pub fn resume(&mut self) {
        (self.done, self.is_calm) = (false, false);
    }

    /// Call at each tick. Returns the links to probe.
    pub fn choose(&mut self, cx: &Context, plan: &Plan) -> Vec<LinkId> {
        let now = cx.now.instant;
        let rests = self.is_calm && !self.is_pressed && now < self.next_at_leisure;
        if self.done || rests || now < self.begins {
            return Vec::new();
        }
        let (mut first, mut second) = (Vec::new(), None);
        (self.done, self.is_calm, self.is_pressed) = (true, true, false);
        for cell in plan.far_cells() {
            let entries = || cx.links.seated_in(cell).filter(|(_, it)| it.is_ready() && it.member);
            let served = entries().filter(|(_, it)| cx.ledger.has_served(it.account)).count();
            let open = || entries().filter(|(_, it)| is_undecided(cx, it));
            if served >= super::entries::PER_CELL || open().next().is_none() {
                continue;
            }
            self.done = false;
            self.is_pressed |= served == 0;
            self.is_calm &= open().all(|(_, it)| it.trials + 1 < TRIALS);
            let next = open().min_by_key(|(_, it)| it.trials).map(|(id, _)| id);
            match next.filter(|_| open().all(|(_, it)| !is_on_trial(now, it))) {
                Some(id) if served == 0 => first.push(id),
                next => second = second.or(next),
            }
        }
        first.sort_by_key(|&id| cx.links[id].trials);
        first.truncate(PER_TICK);
        if first.is_empty() && second.is_some() && self.next_at_leisure <= now {
            self.next_at_leisure =
                now + LEAST_LEISURE.max(LEISURE * plan.far_cells().count() as u32);
            // This trial may be its last.
            self.is_calm &= second.is_some_and(|id| cx.links[id].trials + 2 < TRIALS);
            first.extend(second);
        }
        first
    }
}

fn is_on_trial(now: Instant, link: &Link) -> bool {
    now - link.tried_at < PATIENCE * link.trials.into()
}

fn is_undecided(cx: &Context, link: &Link) -> bool {
    !cx.ledger.has_served(link.account) && cx.ledger.trusted(link.account) && !has_failed(cx, link)
}

pub fn has_failed(cx: &Context, link: &Link) -> bool {
    link.trials >= TRIALS
        && !is_on_trial(cx.now.instant, link)
        && !cx.ledger.has_served(link.account)
}
