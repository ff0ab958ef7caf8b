//! What the keeper asks before it stores or answers.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Refusal, Stamp};
use membership::View;
use store::in_range;

use super::Replica;
use crate::answering::{self, Readiness};
use crate::api::Access;
use crate::clock::{Basis, COPY_MARGIN, HORIZON, MAX_LAG};
use crate::share::{Share, State};
use crate::terms::{Terms, is_stranded};

impl Replica {
    /// No keeper dates a publish further beyond a time that three have been heard to reach.
    pub const HORIZON: Duration = HORIZON;

    /// Whether to take a write or answer a read at `position`. Ask before the work, and again
    /// before releasing its result: that second check is what a fence relies on.
    pub fn admits(&self, access: Access, position: u64, view: View) -> Result<(), Refusal> {
        let share = self.share_at(position).filter(|it| it.memory.epoch.view == view);
        let share = share.ok_or(Refusal::StaleView)?;
        if access != Access::Write && share.is_kept() && share.memory.losers.affect(position) {
            return Err(Refusal::Stranded);
        }
        let readiness = match &share.state {
            State::Ready(_) => Readiness::Ready {
                is_stranded: is_stranded(&self.cx, &share.memory),
                is_holding: share.awaited().is_some(),
            },
            State::CatchingUp(catch_up) => catch_up.readiness(),
            State::Dormant | State::Former => return Err(Refusal::StaleView),
        };
        answering::admits(readiness, access)
    }

    /// Since when `position` has been ready without a break.
    pub fn ready_since(&self, position: u64) -> Option<Instant> {
        let State::Ready(repair) = &self.share_at(position)?.state else { return None };
        Some(repair.since)
    }

    /// Since when `position` has surely had five keepers, by the arrival clock.
    pub fn five_since(&self, position: u64) -> Option<Stamp> {
        self.share_at(position)?.memory.whole.five_since()
    }

    /// Whether a publish at `position` may be stamped `arrival`. It may not once we have heard too
    /// few fellows for minutes, nor after a step in the clock until they have followed.
    pub fn may_stamp(&self, now: Instant, position: u64, arrival: Stamp) -> bool {
        let agrees = |id: &&NodeId| match self.cx.fellows.table.get(*id) {
            Some(fellow) => {
                fellow.recorded.life == self.cx.lives.own().life.number
                    && fellow.horizon >= arrival + COPY_MARGIN
                    && arrival - fellow.clock(now) <= MAX_LAG
            }
            None => **id == self.cx.me && self.clock.horizon >= arrival + COPY_MARGIN,
        };
        self.keepers_at(position).iter().filter(agrees).nth(COPIES - 1).is_some()
    }

    /// The latest horizon that three keepers of `position` are known to have saved.
    pub fn horizon(&self, position: u64) -> Stamp {
        let of = |id: &NodeId| match *id == self.cx.me {
            true => Some(self.clock.horizon),
            false => self.cx.fellows.table.get(id).map(|fellow| fellow.horizon),
        };
        let mut all: ArrayVec<_, GROUP> = self.keepers_at(position).iter().filter_map(of).collect();
        all.sort_unstable();
        all.into_iter().nth_back(COPIES - 1).unwrap_or_default()
    }

    /// What to send with a proof for `position`. Ask as the proof is released.
    pub fn terms(&self, access: Access, position: u64) -> Terms {
        let Some(Share { memory, fences, .. }) = self.share_at(position) else {
            return Terms::default();
        };
        Terms::of(&self.cx, &memory.keepers, fences.floors(&self.cx, memory), access)
    }

    /// The keepers of `position` that are fenced, and whose messages three others hold: a bit for
    /// each, by rank. A read can do without one of them.
    pub fn excused(&self, position: u64) -> u8 {
        let Some(share) = self.share_at(position) else { return 0 };
        let spans = [share.memory.epoch.span; 2];
        let is_cleared = |id| self.cx.absent.is_cleared(&self.cx.lives, id, spans);
        (0..).zip(&share.memory.keepers).map(|(rank, id)| u8::from(is_cleared(id)) << rank).sum()
    }

    /// The keepers of `position` that a read need never wait for, in the same form.
    pub fn given_up_at(&self, position: u64) -> u8 {
        let Some(Share { memory, state, .. }) = self.share_at(position) else { return 0 };
        let mut dead = self.cx.written_off(&memory.keepers);
        dead.retain(|id| !matches!(state, State::CatchingUp(it) if it.relies_on(memory, id)));
        (0..).zip(&memory.keepers).map(|(rank, id)| u8::from(dead.contains(id)) << rank).sum()
    }

    /// Whether our arrival clock is that of our fellows. Until we are ready somewhere, it may be far behind.
    pub fn shares_clock(&self) -> bool {
        self.shares.iter().any(Share::is_ready)
    }

    /// New arrivals must be later than this: the keepers' shared clock, and the highest arrival
    /// that a fellow saw before our start.
    pub fn arrival_floor(&self) -> Stamp {
        let clock = self.clock.read(self.cx.now.instant);
        let shared = (clock.basis == Basis::InUse).then_some(clock.time);
        self.cx.earlier.max(self.cx.left_off.map(in_range)).max(shared).unwrap_or_default()
    }

    /// A cursor's mark for this store says nothing of our arrivals unless it is later than this.
    pub fn foreign_marks(&self) -> Stamp {
        in_range(self.recovery.fork.marks_until)
    }

    fn share_at(&self, position: u64) -> Option<&Share> {
        self.shares.iter().find(|share| share.memory.epoch.span.contains(position))
    }

    fn keepers_at(&self, position: u64) -> &[NodeId] {
        self.share_at(position).map_or(&[], |share| &share.memory.keepers)
    }
}
