//! One span of the ring that this store keeps, or has yet to hand over.

use base::{COPIES, GROUP, Instant, NodeId, Set};

use crate::absent::Absence;
use crate::answering::carries_on;
use crate::catch_up::CatchUp;
use crate::context::Context;
use crate::errand::Errands;
use crate::excuse::{self, Fences};
use crate::generation::Generation;
use crate::heirs;
use crate::losers::Losers;
use crate::losses::Recheck;
use crate::memory::{Disk, Epoch, Heritage, Memory};
use crate::merge::{Memo, Merge};
use crate::note::{Health, MAX_LIVES, Role, Standing, Status, Stay};
use crate::relief::Relief;
use crate::repair::{Repair, must_stay};
use crate::terms::recorded_in_history;

#[derive(Debug)]
pub(crate) struct Share {
    pub memory: Memory,
    pub state: State,
    /// Idle unless we are ready.
    pub relief: Relief,
    errands: Errands,
    pub recheck: Recheck,
    pub fences: Fences,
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
    cx: &mut Context,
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
    let before = cx.generation.max(Generation::age_of(previous));
    let entered = before.next().max(Generation::age_of(directory));
    let heritage = Heritage {
        me: cx.me,
        memories: &memories,
        previous: (previous, before),
        directory,
        entered,
        disk,
    };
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
        let memory = Memory::inherit(group, epoch, &heritage);
        let continues = |old: &Share| old.is_ready() && old.memory.epoch.continues_as(&epoch);
        let state = if old.iter().any(continues) {
            State::Ready(Repair::new(cx.now.instant))
        } else if group.keepers.contains(&cx.me) {
            State::CatchingUp(CatchUp::new(cx.now.instant, &memory))
        } else if memory.members().any(|id| *id == cx.me) {
            State::Former
        } else {
            continue;
        };
        cx.generation = cx.generation.max(memory.generation);
        shares.push(Share::new(memory, state));
    }
    shares
}

/// What `keeper`, which may be this store, says of `epoch`.
pub(crate) fn role_in(
    cx: &Context,
    shares: &[Share],
    keeper: &NodeId,
    epoch: &Epoch,
) -> Option<Role> {
    match *keeper == cx.me {
        true => shares.iter().find(|share| share.is_in(epoch))?.role(cx),
        false => cx.fellows.role(keeper, epoch),
    }
}

impl Share {
    pub fn new(memory: Memory, state: State) -> Self {
        let (relief, errands, recheck, fences) = Default::default();
        Self { memory, state, relief, errands, recheck, fences }
    }

    pub fn is_in(&self, epoch: &Epoch) -> bool {
        self.memory.epoch == *epoch && !matches!(self.state, State::Dormant)
    }

    pub fn is_kept(&self) -> bool {
        matches!(self.state, State::CatchingUp(_) | State::Ready(_))
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.state, State::Ready(_))
    }

    pub fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        let own = match &mut self.state {
            State::CatchingUp(catch_up) => catch_up.merge(),
            State::Ready(repair) => repair.merge(),
            State::Dormant | State::Former => None,
        };
        [own, self.relief.merge(), self.errands.merge(), self.recheck.merge()].into_iter().flatten()
    }

    /// See [`News::relieved`](crate::note::News::relieved).
    pub fn relieved<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (Epoch, NodeId, Stay)> {
        let done =
            self.relief.relieved(cx, &self.memory).chain(self.errands.done(cx, &self.memory));
        done.map(|(id, stay)| (self.memory.epoch, id, stay))
    }

    pub fn backlog(&self) -> u64 {
        match &self.state {
            State::CatchingUp(catch_up) => catch_up.backlog(),
            State::Ready(repair) => repair.backlog(),
            State::Dormant | State::Former => 0,
        }
    }

    pub fn role(&self, cx: &Context) -> Option<Role> {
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
        Some(Status {
            epoch,
            entered: self.memory.entered,
            role,
            integrity,
            brings: self.memory.brings,
            errand: if let State::CatchingUp(it) = &self.state { it.errand() } else { None },
            without: self.without(),
            floors: self.fences.floors(cx, &self.memory),
        })
    }

    fn without(&self) -> Option<Absence> {
        if let State::Ready(repair) = &self.state { repair.without() } else { None }
    }

    pub fn standing(&self, cx: &Context) -> Standing {
        let members: Set<_> = self.memory.members().copied().collect();
        let cleared = cx.absent.cleared().iter();
        Standing {
            is_saved: true,
            own: cx.lives.own(),
            lives: members.into_iter().map(|id| (id, cx.lives.of(&id))).take(MAX_LIVES).collect(),
            cleared: cleared.filter(|it| it.0.overlaps(&self.memory.epoch.span)).copied().collect(),
            integrity: cx.integrity(&self.memory),
            entered: self.memory.entered,
            generation: self.memory.generation,
            settled: self.memory.settled,
            history: self.memory.history.clone(),
            unheard: self.memory.unheard.clone(),
            forebears: self.memory.forebears.clone(),
            heirs: heirs::in_span(&cx.heirs, self.memory.epoch.span),
            away: Vec::new(),
            losers: Some(Losers::known(cx, &self.memory)),
            fenced: cx.absent.fenced_in(self.memory.epoch.span),
            recorded: Some(recorded_in_history(cx, &self.memory)),
        }
    }

    /// Whether we need an answer that `id` may have refused, and will give only at a beat.
    pub fn awaits(&self, id: &NodeId) -> bool {
        match &self.state {
            State::CatchingUp(catch_up) => catch_up.candidates().contains(id),
            State::Former => self.memory.keepers.contains(id),
            State::Dormant | State::Ready(_) => false,
        }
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

    /// Offers what a [rehearsal](crate::rehearsal) has left. Returns whether it was taken.
    pub fn go_on_from(&mut self, memo: &Memo) -> bool {
        let State::CatchingUp(catch_up) = &mut self.state else { return false };
        catch_up.go_on_from(memo)
    }

    /// Takes up where a crash left off, if we were ready then.
    pub fn carry_on(&mut self, now: Instant) {
        if self.is_kept() && carries_on(&self.memory) {
            self.state = State::Ready(Repair::new(now));
        }
    }

    /// See [`CatchUp::is_confirmed`].
    pub fn is_resuming(&self) -> bool {
        self.memory.resuming && self.memory.disk != Disk::Damaged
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
        self.merges().for_each(|merge| merge.lose(peer));
        self.recheck.link_down(peer);
        match &mut self.state {
            State::CatchingUp(catch_up) => catch_up.link_down(peer),
            State::Ready(repair) if self.memory.keepers.contains(peer) => repair.compare_soon(now),
            _ => {}
        }
    }

    pub fn damaged(&mut self, cx: &Context) {
        (self.memory.disk, self.relief) = (Disk::Damaged, Relief::default());
        (self.errands, self.recheck, self.fences) = Default::default();
        if self.is_kept() {
            self.state = State::CatchingUp(CatchUp::new(cx.now.instant, &self.memory));
        }
    }

    /// Returns whether the share has become ready, or knows of fewer losers.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        if matches!(self.state, State::Former) {
            return Recheck::advance_former(cx, &mut self.memory);
        }
        let was_ready = self.is_ready();
        if let State::CatchingUp(catch_up) = &self.state
            && self.is_resuming()
            && catch_up.is_confirmed(cx, &self.memory)
        {
            // We go on as after a pause, with no merge unless the group has changed.
            (self.memory.disk, self.memory.resuming) = (Disk::Sound, false);
            cx.saves.request();
            self.carry_on(cx.now.instant);
        }
        if let State::CatchingUp(catch_up) = &mut self.state {
            if !catch_up.advance(cx, &mut self.memory) {
                return false;
            }
            catch_up.learn_forebears(&mut self.memory);
            self.memory.settle(catch_up.generation(), catch_up.unheard(cx, &self.memory));
            self.relief = Relief::after(catch_up.merged(), catch_up.rehearsed(), &mut self.memory);
            self.state = State::Ready(Repair::new(cx.now.instant));
        }
        let State::Ready(repair) = &mut self.state else { return false };
        let silent = excuse::silent_to_all(cx, &self.memory);
        if silent.is_some_and(|(id, _)| cx.lives.fence(id)) {
            cx.saves.request();
        }
        silent.inspect(|(id, _)| cx.absent.note_fence(self.memory.epoch.span, *id));
        self.fences.follow(cx, &self.memory, silent.map(|it| it.0));
        let fenced = silent.and_then(|(id, term)| Some((id, term?)));
        repair.advance(cx, &self.memory, fenced);
        self.relief.advance(cx, &mut self.memory, repair.role());
        self.errands.advance(cx, &self.memory, repair.role());
        if let Some(absence) = fenced
            && excuse::is_made_good(cx, &self.memory, absence, repair.without().is_some())
            && cx.absent.clear(&cx.lives, self.memory.epoch.span, absence)
        {
            cx.saves.request();
        }
        if self.memory.brings && self.is_merged_by_fellows(cx) {
            self.memory.brings = false;
            cx.saves.request();
        }
        self.recheck.advance(cx, &mut self.memory) || !was_ready
    }

    /// Whether each fellow that is ready has merged from us. The others will as they catch up.
    fn is_merged_by_fellows(&self, cx: &Context) -> bool {
        let fellows = || self.memory.keepers.iter().filter(|id| **id != cx.me && !cx.is_silent(id));
        let is_done = |id: &NodeId| {
            let role = cx.fellows.role(id, &self.memory.epoch);
            role.is_some_and(|role| !role.is_ready() || self.is_merged_by(cx, id))
        };
        fellows().count() + 1 >= COPIES && fellows().all(is_done)
    }

    fn is_merged_by(&self, cx: &Context, id: &NodeId) -> bool {
        let Memory { epoch, entered, .. } = self.memory;
        let own = (epoch, cx.me, Stay { process: cx.lives.own().life.process, entered });
        cx.fellows.beat(id).is_some_and(|it| it.news.relieved.contains(&own))
    }

    /// The stores whose messages we must copy before we answer any read.
    pub fn awaited(&self) -> Option<&[NodeId]> {
        self.relief.is_holding().then_some(&self.memory.ahead)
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
    /// its place, only its leaving can bring in others. Those that retire then go in the order of
    /// their ids, since each must know that the network is still large enough.
    pub fn is_drained(&self, cx: &Context) -> bool {
        let stays = |id: &&NodeId| **id != cx.me && cx.vouches(id) && !cx.is_silent(id);
        let staying = self.memory.keepers.iter().filter(stays).count();
        let goes_first = |id: &NodeId| {
            *id < cx.me && cx.fellows.health(id) == Health::Retiring && !cx.is_silent(id)
        };
        let is_next = cx.directory.len() > GROUP && !self.memory.keepers.iter().any(goes_first);
        let stops_nothing = cx.may_depart || !self.memory.keepers.iter().any(|id| cx.is_silent(id));
        let is_spared = self.is_safe_without(cx, &cx.me) && !must_stay(cx, &self.memory, &cx.me);
        is_spared || (staying < COPIES && is_next && stops_nothing)
    }

    /// Whether we were a keeper, three of today's have merged from us, and no live one still needs us.
    pub fn is_handed_over(&self, cx: &Context) -> bool {
        let Memory { epoch, keepers, .. } = &self.memory;
        let merged = |id: &NodeId| self.is_merged_by(cx, id);
        let ready = |id: &NodeId| cx.fellows.role(id, epoch).is_some_and(Role::is_ready);
        matches!(self.state, State::Former)
            && keepers.iter().filter(|id| merged(id)).count() >= COPIES
            && keepers.iter().all(|id| ready(id) || cx.is_silent(id))
    }
}
