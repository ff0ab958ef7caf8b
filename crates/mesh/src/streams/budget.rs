//! Lateness may only delay or merge work. Only evidence, or one of these budgets, may add any.
//!
//! Evidence is a dead link, a refusal, or a report that shows a gap. A source that is merely late is
//! most likely short of CPU, and so are those that would take its work. See
//! `journal/streams-and-lateness.md`.

mod pace;

use std::time::Duration;

use base::{Bucket, Budget, Rate};

use self::pace::Pace;
use super::host::Cx;
use crate::link::Family;
use crate::machine::LinkId;

/// Leaving a source that is late. Each stream that starts in time pays for one more.
const MOVES: Budget<Family> = Budget::new(Rate::new(0.25, 8.0), 1.0);
/// The same where the link or this node is slow, which most likely is all that is wrong.
const SLOW_MOVES: Budget<Family> = Budget::new(Rate::new(0.05, 2.0), 0.0);
const SLOW: Duration = Duration::from_millis(100);
/// Reading history for what a source may be withholding.
const CHECKS: Budget<Family> = Budget::new(Rate::new(0.5, 12.0), 0.0);
/// The same for a busy node, where that is seldom the cause. Each that proves it pays for two more.
const BUSY_CHECKS: Budget<Family> = Budget::new(Rate::new(0.05, 3.0), 2.0);
/// A node is *idle* while it has no more tips and batches to handle than this.
const IDLE: Rate = Rate::new(4.0, 16.0);
/// A busy node's tips come in lumps, so it stays busy for up to this many seconds.
const BUSY_MEMORY: f64 = 20.0;
/// How long a busy node waits for a message that it knows of.
const BUSY_PATIENCE: Duration = Duration::from_secs(8);
/// Starts that a user or a message waits for. They slow down only while most fail for load.
const URGENT: Pace = Pace::new(1.0, f64::INFINITY, 32.0);
/// Those of streams that are not known to have missed anything, or keep failing. A turn starts several.
const QUIET: Pace = Pace::new(1.0 / 16.0, 4.0, 2.0);
/// The same for sweeps.
const SWEEPS: Pace = Pace::new(1.0 / 16.0, 32.0, 2.0);
/// The usual backlog from which those go slower, and from which the node counts as strained. Slowness
/// would not do, since no pace lessens a path's jitter.
const CROWDED: Duration = Duration::from_millis(150);
const BEHIND: Duration = Duration::from_millis(300);

pub struct Budgets {
    pub moves: Budget<Family>,
    slow_moves: Budget<Family>,
    checks: Budget<Family>,
    pub busy_checks: Budget<Family>,
    pub urgent: Pace,
    pub quiet: Pace,
    pub sweeps: Pace,
    pub is_behind: bool,
    load: Bucket,
}

impl Default for Budgets {
    fn default() -> Self {
        let (moves, slow_moves, checks, busy_checks) = (MOVES, SLOW_MOVES, CHECKS, BUSY_CHECKS);
        let (urgent, quiet, sweeps) = (URGENT, QUIET, SWEEPS);
        let (is_behind, load) = Default::default();
        Self { moves, slow_moves, checks, busy_checks, urgent, quiet, sweeps, is_behind, load }
    }
}

impl Cx<'_> {
    /// Whether a stream may leave the source on `link` for being late. If so, that is paid for.
    pub fn may_move(&mut self, link: LinkId) -> bool {
        let moves =
            if self.is_slow(link) { &mut self.budgets.slow_moves } else { &mut self.budgets.moves };
        moves.spend(self.now, self.host.family(link))
    }

    /// The same for reading history past it.
    pub fn may_check(&mut self, link: LinkId) -> bool {
        let is_strained = self.is_strained();
        let checks = if self.is_calm(link) {
            &mut self.budgets.checks
        } else {
            &mut self.budgets.busy_checks
        };
        !is_strained && checks.spend(self.now, self.host.family(link))
    }

    /// A node with few requests of its own learns of an overload only from its links.
    pub fn is_strained(&self) -> bool {
        self.host.is_strained() || self.budgets.is_behind
    }

    /// Call twice a second, with the starts that have since succeeded, and failed for load.
    pub fn set_paces(&mut self, started: usize, shed: usize) {
        let is_shed = shed > started;
        let backlog = self.host.usual_backlog();
        self.budgets.is_behind = backlog > BEHIND;
        self.budgets.sweeps.tick(is_shed || backlog > CROWDED, true);
        // Failures take seconds to show, so their absence is no reason to go faster.
        self.budgets.urgent.tick(is_shed, started > 0);
        self.budgets.quiet.tick(is_shed || backlog > CROWDED, true);
    }

    /// Whether a source that is late on `link` may be so for load, and not for want of a way.
    pub fn is_loaded(&self, link: LinkId) -> bool {
        self.host.backlog(link) > SLOW
    }

    /// The same for most of the links that were heard last.
    pub fn are_links_loaded(&self) -> bool {
        self.host.usual_backlog() > SLOW
    }

    fn is_calm(&self, link: LinkId) -> bool {
        self.is_idle() && !self.is_slow(link)
    }

    fn is_slow(&self, link: LinkId) -> bool {
        self.is_strained() || self.host.slowness(link) > SLOW
    }

    pub fn is_idle(&self) -> bool {
        self.budgets.load.left(self.now, IDLE) > 0.0
    }

    /// Counts so many tips or batches, heard or sent.
    pub fn add_load(&mut self, count: usize) {
        let room = self.budgets.load.left(self.now, IDLE) + BUSY_MEMORY * IDLE.per_second;
        self.budgets.load.spend(self.now, IDLE, room.min(count as f64));
    }

    /// How long to wait for a message from the source on `link`, if an idle node would for `least`.
    pub fn patience(&self, link: LinkId, least: Duration) -> Duration {
        self.host.slowness(link) + if self.is_calm(link) { least } else { BUSY_PATIENCE }
    }
}
