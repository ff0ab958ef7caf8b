//! Which step starts next, and which of several holders is asked.
//!
//! Holders take what their [lines](crate::port::Lines) have room for. One that is far slower than another
//! is not asked at all, and what it has been asked for is asked again of that one.

use std::time::Duration;

use super::plan::{Sources, Step};
use super::{Merge, Turn};
use crate::context::Context;
use crate::note::MAX_ENTRIES;
use crate::port::{LISTED_BYTES, Load};

/// Of one merge, under way at once: steps that compare, and fetches.
const MAX_COMPARING: usize = 8;
const MAX_FETCHING: usize = 64;
/// It compares ahead until so many fetches wait.
const MAX_AHEAD: usize = 32;
/// Nothing is fetched while the log has this many batches of copies to write.
const MAX_UNWRITTEN: usize = 32;
/// A holder is slow if its replies take this many times as long as another's, and so much more.
const SLOW: (u32, Duration) = (4, Duration::from_millis(100));
/// A holder's first reply is worth waiting for this long, before it is asked for more than has room.
const FIRST_REPLY: Duration = Duration::from_secs(1);

impl Merge {
    /// The first step in the queue that may start, and the holder to ask if there is a choice.
    pub(super) fn next_step(&self, cx: &Context) -> Option<(Turn, Option<usize>)> {
        let count =
            |is_kind: fn(&Step) -> bool| self.running.iter().filter(|it| is_kind(&it.step)).count();
        let fetching = count(|it| matches!(it, Step::Fetch { .. }));
        let comparing = count(|it| !matches!(it, Step::Fetch { .. } | Step::Store { .. }));
        let may_fetch = fetching < MAX_FETCHING
            && cx.port.unfinished_batches() < MAX_UNWRITTEN
            && cx.intake.is_open(cx.now.instant, self.need);
        let mut full = None;
        for (&turn, step) in self.queue.iter().take(MAX_AHEAD) {
            let holders = self.choice(step);
            let choose = || self.choose(cx, holders, bytes(cx, step), fetching + comparing == 0);
            match step {
                Step::Store { .. } => {
                    return cx.saves.has_finished(cx.saves.doubts).then_some((turn, None));
                }
                Step::Fetch { .. } if !may_fetch || full.replace(holders) == Some(holders) => {}
                Step::Fetch { .. } if holders.is_empty() => return Some((turn, None)),
                Step::Fetch { .. } => {
                    if let holder @ Some(_) = choose() {
                        return Some((turn, holder));
                    }
                }
                _ if comparing >= MAX_COMPARING => return None,
                _ if holders.is_empty() => return Some((turn, None)),
                _ => return choose().map(|holder| (turn, Some(holder))),
            }
        }
        None
    }

    /// Gives up waiting for the fetches that another holder would answer far sooner.
    pub(super) fn leave_slow_holders(&mut self, cx: &Context) {
        let mut known: Option<(Sources, Sources)> = None;
        for at in 0..self.running.len() {
            let step = &self.running[at].step;
            if matches!(step, Step::Fetch { .. }) {
                let holders = self.choice(step);
                let slow = || holders.but(self.quick(cx, holders).map(|it| it.0).collect());
                let slow = known.filter(|it| it.0 == holders).map_or_else(slow, |it| it.1);
                known = Some((holders, slow));
                self.running[at]
                    .calls
                    .retain(|_, source| !source.is_some_and(|it| slow.contains(it)));
            }
        }
    }

    /// The sources of which one is to send the bulk of the answer.
    fn choice(&self, step: &Step) -> Sources {
        match step {
            Step::Fetch { from, .. } => self.claims.to_ask(from.and(self.alive)),
            Step::List(it) => self.claims.to_ask(it.twins.and(it.from).and(self.alive)),
            _ => Sources::default(),
        }
    }

    /// A merge that `is_stalled` may ask for more than has room, or a long one would hold up all others.
    fn choose(
        &self,
        cx: &Context,
        holders: Sources,
        bytes: usize,
        is_stalled: bool,
    ) -> Option<usize> {
        let is_tried =
            |load: &Load| load.is_known || load.delay >= FIRST_REPLY || holders.len() == 1;
        let may_ask = |load: &Load| load.has_room(bytes) || is_stalled && is_tried(load);
        let open = self.quick(cx, holders).filter(|it| may_ask(&it.1));
        open.min_by(|a, b| a.1.share().total_cmp(&b.1.share())).map(|it| it.0)
    }

    /// The `holders` that are not slow.
    fn quick(&self, cx: &Context, holders: Sources) -> impl Iterator<Item = (usize, Load)> {
        let load = |at: usize| (at, cx.port.lines.load(cx.now.instant, &self.sources[at].id));
        let loads: Vec<_> = holders.iter().map(load).collect();
        let best = loads.iter().map(|it| it.1).filter(|it| it.is_known).min_by_key(|it| it.delay);
        let is_near = |time: Duration, best: Duration| time <= best * SLOW.0 + SLOW.1;
        // A queue at the best is no reason to fill a narrow line, which its lists need.
        loads.into_iter().filter(move |(_, it)| {
            best.is_none_or(|best| is_near(it.delay, best.delay) && is_near(it.least, best.least))
        })
    }
}

/// About what the holder that is chosen for `step` will send.
pub(super) fn bytes(cx: &Context, step: &Step) -> usize {
    match step {
        Step::Fetch { entries, .. } => cx.port.lines.fetch_bytes(entries.len()),
        _ => MAX_ENTRIES * LISTED_BYTES,
    }
}
