//! One span of the ring that this store keeps, or has yet to hand over.

use base::{COPIES, GROUP, Instant, NodeId, Set};

use crate::absent::{self, Absence};
use crate::catch_up::CatchUp;
use crate::context::Context;
use crate::memory::{Disk, Epoch, Memory, Stage};
use crate::merge::Merge;
use crate::note::{MAX_LIVES, Role, Standing, Status};
use crate::repair::Repair;

#[derive(Debug)]
pub(crate) struct Share {
    pub memory: Memory,
    pub state: State,
}

#[derive(Debug)]
pub(crate) enum State {
    /// The directory has too few stores for a group. The memory waits for a better one.
    Dormant,
    Former,
    CatchingUp(CatchUp),
    Ready(Repair),
}

/// Turns the shares of the `previous` directory into those of the context's. A span that is new to
/// us starts with `disk`.
pub(crate) fn follow(
    cx: &Context,
    previous: &membership::Directory,
    mut old: Vec<Share>,
    disk: Disk,
) -> Vec<Share> {
    let directory = &cx.directory;
    if directory.len() < COPIES {
        old.iter_mut().for_each(|share| share.state = State::Dormant);
        return old;
    }
    let memories: Vec<_> = old.iter().map(|share| share.memory.clone()).collect();
    let overlapped = memories.iter().flat_map(|memory| directory.groups_in(memory.epoch.span));
    let mut spans = Set::default();
    let groups = directory.groups_of(&cx.me).chain(overlapped);
    let mut shares = Vec::new();
    for group in groups.filter(|group| spans.insert(group.span)) {
        let epoch = Epoch::of(group, directory);
        if let Some(at) = old.iter().position(|share| share.is_in(&epoch)) {
            shares.push(old.swap_remove(at));
            continue;
        }
        let memory = Memory::inherit(group, epoch, &memories, previous, &cx.me, disk);
        let continues = |old: &Share| old.is_ready() && old.memory.epoch.continues_as(&epoch);
        let state = if old.iter().any(continues) {
            State::Ready(Repair::new(cx.now.instant))
        } else if group.keepers.contains(&cx.me) {
            State::CatchingUp(CatchUp::new(cx.now.instant))
        } else if memory.members().any(|id| *id == cx.me) {
            State::Former
        } else {
            continue;
        };
        shares.push(Share { memory, state });
    }
    shares
}

impl Share {
    pub fn is_in(&self, epoch: &Epoch) -> bool {
        self.memory.epoch == *epoch && !matches!(self.state, State::Dormant)
    }

    pub fn is_kept(&self) -> bool {
        matches!(self.state, State::CatchingUp(_) | State::Ready(_))
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.state, State::Ready(_))
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        match &mut self.state {
            State::CatchingUp(catch_up) => catch_up.merge(),
            State::Ready(repair) => repair.merge(),
            State::Dormant | State::Former => None,
        }
    }

    pub fn backlog(&self) -> u64 {
        match &self.state {
            State::CatchingUp(catch_up) => catch_up.backlog(),
            State::Ready(repair) => repair.backlog(),
            State::Dormant | State::Former => 0,
        }
    }

    fn role(&self, cx: &Context) -> Option<Role> {
        match &self.state {
            State::Dormant => None,
            State::Former => Some(Role::Former),
            State::CatchingUp(catch_up) => Some(catch_up.role(cx)),
            State::Ready(repair) => Some(repair.role()),
        }
    }

    pub fn status(&self, cx: &Context) -> Option<Status> {
        let role = self.role(cx)?;
        let (epoch, integrity) = (self.memory.epoch, cx.integrity(&self.memory));
        Some(Status { epoch, role, integrity, without: self.without() })
    }

    fn without(&self) -> Option<Absence> {
        if let State::Ready(repair) = &self.state { repair.without() } else { None }
    }

    pub fn standing(&self, cx: &Context) -> Standing {
        let members: Set<_> = self.memory.members().copied().collect();
        let cleared = cx.absent.cleared().iter();
        Standing {
            own: cx.lives.own(),
            lives: members.into_iter().map(|id| (id, cx.lives.of(&id))).take(MAX_LIVES).collect(),
            cleared: cleared.filter(|it| it.0.overlaps(&self.memory.epoch.span)).copied().collect(),
            integrity: cx.integrity(&self.memory),
            settled: self.memory.stage == Stage::Settled,
            history: self.memory.history.clone(),
            outlived: self.memory.outlived.clone(),
        }
    }

    /// Whether we are catching up, and might ask `id`. A refused question is asked again at its beat.
    pub fn awaits(&self, id: &NodeId) -> bool {
        matches!(&self.state, State::CatchingUp(catch_up) if catch_up.candidates().contains(id))
    }

    /// Whether `id` is the first keeper, and we are the next that is in reach.
    pub fn watches(&self, cx: &Context, id: &NodeId) -> bool {
        let [first, rest @ ..] = &self.memory.keepers[..] else { return false };
        first == id
            && rest.iter().find(|it| **it == cx.me || cx.fellows.beat(it).is_some()) == Some(&cx.me)
    }

    /// Adds the stores that this share needs links to.
    pub fn want(&self, wanted: &mut Set<NodeId>) {
        match &self.state {
            State::Dormant => {}
            State::CatchingUp(catch_up) => wanted.extend(catch_up.candidates()),
            State::Former => wanted.extend(self.memory.members()),
            State::Ready(_) => wanted.extend(&self.memory.keepers),
        }
    }

    /// Takes up where a crash left off.
    pub fn carry_on(&mut self, now: Instant) {
        if self.is_kept() {
            self.state = State::Ready(Repair::new(now));
        }
    }

    /// See [`CatchUp::may_resume`].
    pub fn resume(&mut self) {
        if let State::CatchingUp(catch_up) = &mut self.state {
            catch_up.resume();
        }
    }

    pub fn is_resuming(&self) -> bool {
        matches!(&self.state, State::CatchingUp(catch_up) if catch_up.is_resuming(&self.memory))
    }

    pub fn awaits_standing(&self, peer: &NodeId, id: u64) -> bool {
        matches!(&self.state, State::CatchingUp(catch_up) if catch_up.awaits(peer, id))
    }

    pub fn on_beat(&mut self, cx: &Context, peer: &NodeId) {
        if let State::CatchingUp(catch_up) = &mut self.state {
            catch_up.on_beat(cx, &self.memory, peer);
        }
    }

    pub fn link_down(&mut self, now: Instant, peer: &NodeId) {
        if let Some(merge) = self.merge() {
            merge.lose(peer);
        }
        match &mut self.state {
            State::CatchingUp(catch_up) => catch_up.link_down(peer),
            State::Ready(repair) if self.memory.keepers.contains(peer) => repair.compare_soon(now),
            _ => {}
        }
    }

    pub fn damaged(&mut self, cx: &Context) {
        self.memory.disk = Disk::Damaged;
        if self.is_kept() {
            self.state = State::CatchingUp(CatchUp::new(cx.now.instant));
        }
    }

    /// Returns whether the share has become ready.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        let was_ready = self.is_ready();
        if let State::CatchingUp(catch_up) = &mut self.state {
            if catch_up.may_resume(cx, &self.memory) {
                self.memory.disk = Disk::Sound;
            } else if catch_up.advance(cx, &self.memory) {
                self.memory.settle(&cx.directory);
            } else {
                return false;
            }
            self.state = State::Ready(Repair::new(cx.now.instant));
        }
        let State::Ready(repair) = &mut self.state else { return false };
        let silent = absent::silent_to_all(cx, &self.memory);
        if silent.is_some_and(|(id, _)| cx.lives.fence(id)) {
            cx.saves.request();
        }
        let fenced = silent.and_then(|(id, term)| Some((id, term?)));
        repair.advance(cx, &self.memory, fenced);
        if let Some(absence) = fenced
            && absent::is_made_good(cx, &self.memory, absence, repair.without().is_some())
            && cx.absent.clear(&cx.lives, self.memory.epoch.span, absence)
        {
            cx.saves.request();
        }
        !was_ready
    }

    /// Whether three keepers other than `id` are acting homes that lack nothing.
    pub fn is_safe_without(&self, cx: &Context, id: &NodeId) -> bool {
        let role = |keeper: &NodeId| match *keeper == cx.me {
            true => self.role(cx),
            false => cx.fellows.role(keeper, &self.memory.epoch),
        };
        let others = self.memory.keepers.iter().filter(|keeper| *keeper != id);
        others.filter(|keeper| role(keeper) == Some(Role::Home)).count() >= COPIES
    }

    /// Whether a store that retires has nothing more to wait for. If too few keepers stay to take
    /// its place, only its leaving can bring in others.
    pub fn is_drained(&self, cx: &Context) -> bool {
        let stays = |id: &&NodeId| **id != cx.me && cx.vouches(id) && !cx.is_silent(id);
        let staying = self.memory.keepers.iter().filter(stays).count();
        self.is_safe_without(cx, &cx.me) || (staying < COPIES && cx.directory.len() > GROUP)
    }

    /// Whether we were a keeper, and no live keeper of today still needs us.
    pub fn is_handed_over(&self, cx: &Context) -> bool {
        let Memory { epoch, keepers, .. } = &self.memory;
        let ready = |id: &NodeId| cx.fellows.role(id, epoch).is_some_and(Role::is_ready);
        matches!(self.state, State::Former)
            && keepers.iter().filter(|id| ready(id)).count() >= COPIES
            && keepers.iter().all(|id| ready(id) || cx.is_silent(id))
    }
}
