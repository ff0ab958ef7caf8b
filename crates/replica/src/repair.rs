//! Keeping three live copies: the acting homes of a span pull what they lack from their fellows.

use std::time::Duration;

use base::{COPIES, Instant, NodeId, Stamp};

use crate::absent::Absence;
use crate::context::Context;
use crate::memory::Memory;
use crate::merge::{Memo, Merge, Source};
use crate::note::{Health, Role, SHIFTS};

/// The time between passes while fellows are taking writes.
const PERIOD: Duration = Duration::from_secs(3);
/// The time between comparisons of everything.
const FULL_PERIOD: Duration = Duration::from_secs(600);
/// Messages newer than this may still be on their way to their keepers.
const IN_FLIGHT: Duration = Duration::from_secs(4);
/// Homes compare only messages older than this with one another. By then each has collected what
/// went to a spare in its place, so they agree, and only the spares' few were ever listed.
const COLLECTED: Duration = Duration::from_secs(12);
/// A message is within reach of every pass by this long after it was written.
const REACHED: Duration = Duration::from_secs(18);
/// How far back a slow clock may put a new message.
const RECENT: Duration = Duration::from_secs(25 * 3600);
/// After a pause or a partition the links return one by one, and a spare that acted on the first
/// would copy everything.
const STEADY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Repair {
    /// Empty unless we are an acting home.
    basis: Vec<Footing>,
    /// A keeper that all the others have fenced.
    fenced: Option<Absence>,
    /// The basis or that has changed since everything was last compared.
    behind: bool,
    pass: Option<Pass>,
    memo: Memo,
    next_pass: Instant,
    next_full: Instant,
    /// The last pass was among the spares alone.
    collected: bool,
    /// When the last complete pass among all fellows started.
    compared_at: Instant,
}

/// A keeper that is not silent: its id, its life, and whether its copies count.
type Footing = (NodeId, Option<u64>, bool);

#[derive(Debug)]
struct Pass {
    merge: Merge,
    started: Instant,
    /// It compares everything, and neither the basis nor a fence has changed since it began.
    full: bool,
}

impl Repair {
    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.pass.as_mut().map(|pass| &mut pass.merge)
    }

    pub fn backlog(&self) -> u64 {
        self.pass.as_ref().map_or(0, |pass| pass.merge.backlog())
    }

    pub fn role(&self) -> Role {
        match (self.basis.is_empty(), self.behind) {
            (true, _) => Role::Spare,
            (false, true) => Role::Repairing,
            (false, false) => Role::Home,
        }
    }

    /// The fenced keeper, once we have compared everything without it.
    pub fn without(&self) -> Option<Absence> {
        self.fenced.filter(|_| !self.behind)
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &Memory, fenced: Option<Absence>) {
        if !acting_homes(cx, memory).any(|id| *id == cx.me) {
            *self = Self::default();
            return;
        }
        let live = memory.keepers.iter().filter(|id| !cx.is_silent(id));
        let basis = live.map(|id| (*id, cx.fellows.life(id), cx.vouches(id)));
        let moved = !basis.clone().eq(self.basis.iter().copied());
        if moved || fenced != self.fenced {
            let steady = cx.now.instant + STEADY;
            self.next_pass = if moved { steady } else { self.next_pass.min(steady) };
            (self.basis, self.fenced, self.behind) = (basis.collect(), fenced, true);
            self.pass.iter_mut().for_each(|pass| pass.full = false);
        }
        if self.pass.is_none() && cx.now.instant >= self.next_pass {
            self.start(cx, memory);
        }
        if let Some(pass) = &mut self.pass {
            pass.merge.advance(cx, &self.memo);
        }
        if let Some(pass) = self.pass.take_if(|pass| pass.merge.is_over()) {
            self.conclude(cx, pass);
        }
    }

    fn start(&mut self, cx: &mut Context, memory: &Memory) {
        let Context { now, fellows, .. } = &*cx;
        let full = self.behind || now.instant >= self.next_full;
        let fellow_keepers = memory.keepers.iter().filter_map(|id| fellows.table.get(id));
        let changed_at = fellow_keepers.map(|fellow| fellow.changed_at).max().unwrap_or_default();
        if !full && changed_at + REACHED < self.compared_at {
            return;
        }
        // The homes hold everything, so that they agree and comparing them is cheap. A spare
        // stands in only for what three others do not hold, which may change at any time.
        let standing_in = !memory.keepers[..COPIES].contains(&cx.me);
        if standing_in && full {
            self.memo = Memo::default();
        }
        self.collected = !self.collected && !full && !standing_in;
        let homes: Vec<_> = acting_homes(cx, memory).collect();
        let sources = (memory.keepers.iter())
            .filter(|id| fellows.role(id, &memory.epoch).is_some() && !cx.is_silent(id))
            .filter(|id| !self.collected || !homes.contains(id))
            .map(|&id| Source { id, vouches: standing_in && cx.vouches(&id), losses: None });

        let floor = |stamp: Stamp, shift: u32| Stamp(stamp.0 >> shift << shift);
        let start = if full { Stamp(0) } else { floor(now.wall - RECENT, SHIFTS[0]) };
        let counted = self.basis.iter().filter(|(.., vouches)| *vouches).count();
        let end = if self.behind && (standing_in || counted < memory.keepers.len()) {
            Stamp::MAX
        } else {
            floor(now.wall - if self.collected { IN_FLIGHT } else { COLLECTED }, SHIFTS[1])
        };
        let (merge, started) = (Merge::new(cx, memory.epoch, start..end, sources), now.instant);
        self.next_pass = started + PERIOD;
        self.pass = Some(Pass { merge, started, full });
    }

    fn conclude(&mut self, cx: &Context, pass: Pass) {
        let Ok(merged) = pass.merge.finish(&mut self.memo) else { return };
        let everyone = self.basis.iter().all(|(id, ..)| *id == cx.me || merged.contains(id));
        if everyone && !self.collected {
            self.compared_at = pass.started;
            if pass.full {
                (self.behind, self.next_full) = (false, pass.started + FULL_PERIOD);
            }
        }
    }
}

/// The first three keepers that are fit to hold everything. Those that a topic of this span crowds
/// come last, or they would copy from their fellows all that they have refused.
fn acting_homes<'a>(cx: &'a Context, memory: &'a Memory) -> impl Iterator<Item = &'a NodeId> {
    let crowded = move |id: &NodeId| {
        let answers = || {
            !cx.is_silent(id)
                && cx.vouches(id)
                && cx.fellows.role(id, &memory.epoch) != Some(Role::Stuck)
        };
        match if *id == cx.me { cx.health } else { answers().then(|| cx.fellows.health(id))? } {
            Health::Able => Some(false),
            Health::Crowded(position) => Some(memory.epoch.span.contains(position)),
            Health::Unable | Health::Retiring => None,
        }
    };
    let fit = move |last| memory.keepers.iter().filter(move |id| crowded(id) == Some(last));
    fit(false).chain(fit(true)).take(COPIES)
}
