//! Becoming ready in a span: fence enough stores, then merge from them.

mod laggards;
mod room;
mod switch;

use std::time::Duration;

use base::{GROUP, Instant, Map, NodeId, Set};
use membership::{Heirs, MAX_HEIRS};
use store::StoreError;

use self::room::Aim;
use crate::answering::{Readiness, Room, confirmers};
use crate::api::{Access, Action};
use crate::context::Context;
use crate::generation::Generation;
use crate::heirs;
use crate::losers::{Losers, Unread};
use crate::memory::{Disk, MAX_HISTORY, Memory};
use crate::merge::{Memo, Merge, Source};
use crate::note::{MAX_LIVES, Question, Reply, Role, Standing, Status, Stay};
use crate::quorum::{Quorum, has_lost_data};

/// How long a merge waits for keepers that it could do without. With three fellows that agree, a
/// spare has nothing to copy; with two, it must copy everything.
const GRACE: Duration = Duration::from_secs(1);
/// How long a store that was stopped listens for a running clock, before it puts its own to use.
const LISTENING: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_secs(1);
const RAISING: Duration = Duration::from_secs(2);
/// How often to look again at who is missing, when nothing has prompted it.
const REVIEW: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct CatchUp {
    since: Instant,
    /// The stores that we should ask.
    candidates: Set<NodeId>,
    probes: Map<NodeId, Probe>,
    review_at: Instant,
    /// With the time at which it started.
    merge: Option<(Merge, Instant)>,
    /// What that merge or the next is after, and a memo for each such aim.
    aim: Aim,
    memos: Box<[Memo; 3]>,
    /// What a [rehearsal](crate::rehearsal) left.
    rehearsed: Option<Box<Memo>>,
    next_merge: Instant,
    /// When a merge last went well.
    progress_at: Instant,
    /// Why the last merge failed.
    trouble: Option<StoreError>,
    /// We have merged from enough sources, and wait only to fence an earlier group.
    readable: bool,
    room: Room,
    /// The sources on whose word we became [`Room::Cramped`].
    holders: Vec<NodeId>,
    /// Only room keeps us from being ready. So we take the writes that still fit, as a pointer to a chapter does.
    writable: bool,
    /// What names our [errand](crate::errand), and the fellows that had run it before the last merge began.
    errand: Option<u64>,
    runners: Vec<NodeId>,
    /// All the stores that we wait for are gone.
    stranded: bool,
    /// The highest that we or a source entered the epoch with. We become ready at this one.
    generation: Generation,
    /// When a source may next raise it. Each time the others must be asked again, so a liar must pause.
    next_raise: Instant,
}

/// Our question about one store's standing.
#[derive(Debug, Default)]
struct Probe {
    pending: Option<u64>,
    /// What the store's beats said of the epoch at the time.
    status: Option<Status>,
    /// Its answer may be different now.
    outdated: bool,
    /// With the store's count of losses.
    standing: Option<(Standing, u64)>,
}

impl CatchUp {
    pub fn new(now: Instant, memory: &Memory) -> Self {
        Self {
            since: now,
            candidates: Set::default(),
            probes: Map::default(),
            review_at: now,
            merge: None,
            aim: Aim::All,
            memos: Default::default(),
            rehearsed: None,
            next_merge: now,
            progress_at: now,
            trouble: None,
            readable: false,
            room: Room::Untried,
            holders: Vec::new(),
            writable: false,
            errand: None,
            runners: Vec::new(),
            stranded: false,
            generation: memory.entered,
            next_raise: now,
        }
    }

    /// Has it compare only what has changed since a rehearsal, unless it has begun to compare.
    pub fn go_on_from(&mut self, memo: &Memo) -> bool {
        let is_taken = self.merge.is_none() && self.rehearsed.is_none();
        if is_taken {
            (self.memos[Aim::All as usize], self.rehearsed) =
                (memo.clone(), Some(memo.clone().into()));
        }
        is_taken
    }

    pub fn rehearsed(&self) -> Option<Memo> {
        self.rehearsed.as_deref().cloned()
    }

    pub fn errand(&self) -> Option<u64> {
        self.errand
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Whether the disk that our last life left is our latest. It is unless a later life used
    /// another, which three fellows of its group would have on record, and we would have heard.
    pub fn is_confirmed(&self, cx: &Context, memory: &Memory) -> bool {
        let heard = |id: &&NodeId| {
            let standing = self.probes.get(*id).and_then(|it| it.standing.as_ref());
            standing.is_some_and(|it| it.0.is_saved && is_current(cx, id, &it.0))
                && cx.fellows.beat(id).is_some()
        };
        let confirms = |group: &Vec<NodeId>| {
            let needed = confirmers(group.len());
            !group.contains(&cx.me) || group.iter().filter(heard).count() >= needed
        };
        // Our last life may have given marks that the fellows' clocks take a moment to pass.
        let has_listened = cx.now.instant >= self.since + LISTENING
            || cx.fellows.wanted().all(|id| cx.fellows.beat(&id).is_some());
        let timed = cx.left_off.is_some() && (cx.clock_in_use || has_listened);
        (timed || cx.now.instant >= cx.hold_until)
            && confirms(&memory.keepers)
            && memory.history.iter().all(|past| confirms(&past.keepers))
            && self.quorum(cx, memory).earlier_groups().iter().all(|past| confirms(&past.keepers))
    }

    /// The stores that the merge which made us ready has merged from.
    pub fn merged(&self) -> impl Iterator<Item = (NodeId, Stay)> {
        self.standings()
            .map(|(id, it)| (id, Stay { process: it.own.life.process, entered: it.entered }))
    }

    /// See [`Memory::unheard`]. A source that stands for earlier groups hands its own on.
    pub fn unheard(&self, cx: &Context, memory: &Memory) -> Vec<NodeId> {
        let told = self.standings().flat_map(|(_, it)| it.unheard.iter().take(MAX_LIVES));
        let told = told.filter(|id| cx.directory.ever_listed(id).is_some());
        let mut all = self.quorum(cx, memory).unheard();
        all.extend(memory.unheard.iter().chain(told));
        let is_merged = |id: &NodeId| *id == cx.me || self.standings().any(|it| it.0 == *id);
        all.into_iter().filter(|id| !is_merged(id) && !cx.directory.has_handed_over(id)).collect()
    }

    /// Those that are left after a merge from all that we have a standing of.
    fn losers(&self, cx: &Context, memory: &Memory, unread: &[Unread]) -> Losers {
        let sources: Vec<_> = self.standings().collect();
        Losers::after_merge(cx, memory, has_lost_data(cx, memory), &sources, unread)
    }

    /// Forgets the sources that were not `merged`, and returns the losers. A keeper that gave all but
    /// some `unread` records stays, if we are going to refuse their topics anyway.
    fn keep_merged(
        &mut self,
        cx: &Context,
        memory: &Memory,
        merged: &[NodeId],
        mut unread: Vec<Unread>,
    ) -> Losers {
        unread.retain(|it| memory.keepers.contains(&it.0));
        self.probes.retain(|id, _| merged.contains(id) || unread.iter().any(|it| it.0 == *id));
        let losers = self.losers(cx, memory, &unread);
        match unread.iter().all(|it| losers.affect(it.1)) {
            true => losers,
            false => self.keep_merged(cx, memory, merged, Vec::new()),
        }
    }

    /// Takes them from the sources that we know ourselves to keep the span, or to have kept it.
    pub fn learn_forebears(&self, memory: &mut Memory) {
        let members: Set<_> = memory.members().copied().collect();
        let told = self.standings().filter(|it| members.contains(&it.0));
        memory.forebears.learn(told.map(|it| &it.1.forebears));
    }

    fn standings(&self) -> impl Iterator<Item = (NodeId, &Standing)> {
        self.probes.iter().filter_map(|(id, probe)| Some((*id, &probe.standing.as_ref()?.0)))
    }

    pub fn merge(&mut self) -> Option<&mut Merge> {
        self.merge.as_mut().map(|(merge, _)| merge)
    }

    pub fn readiness(&self) -> Readiness {
        Readiness::CatchingUp {
            is_readable: self.readable,
            is_writable: self.writable,
            is_full: self.trouble == Some(StoreError::Full),
            room: self.room,
            is_stranded: self.stranded,
        }
    }

    pub fn backlog(&self) -> u64 {
        self.merge.as_ref().map_or(0, |(merge, _)| merge.backlog())
    }

    pub fn role(&self, cx: &Context) -> Role {
        let waited = cx.now.instant - self.progress_at;
        let stuck = self.merge.is_none() && waited >= cx.config.repair_after;
        if stuck { Role::Stuck } else { Role::CatchingUp }
    }

    pub fn candidates(&self) -> &Set<NodeId> {
        &self.candidates
    }

    pub fn reason(&self, cx: &Context, memory: &Memory) -> String {
        let reason = match (&self.trouble, self.awaited(cx, memory)) {
            (Some(error), _) => format!("cannot catch up: {error}"),
            (None, Some(awaited)) => {
                let gone: Vec<_> = awaited.iter().filter(|id| is_gone(cx, id)).collect();
                let refusing = if self.readable { "refusing writes while " } else { "" };
                match gone.is_empty() {
                    true => format!("{refusing}waiting for the stores {awaited:?} to answer"),
                    false => format!(
                        "{refusing}waiting for the stores {gone:?}, which cannot be reached or \
                         cannot write to their disks; start them, or mend the link or the disk, with \
                         an empty data folder if a disk is lost; if one will never run again, run `ledgerpost give-up`"
                    ),
                }
            }
            (None, None) => "catching up with the other keepers".to_owned(),
        };
        match memory.disk {
            Disk::Damaged => format!("{reason} (this store's disk is empty, old or damaged)"),
            _ => reason,
        }
    }

    pub fn awaits(&self, peer: &NodeId, id: u64) -> bool {
        self.probes.get(peer).is_some_and(|probe| probe.pending == Some(id))
    }

    /// Takes the reply that [`CatchUp::awaits`].
    pub fn on_standing(
        &mut self,
        cx: &mut Context,
        memory: &mut Memory,
        peer: NodeId,
        losses: u64,
        reply: Reply,
    ) {
        self.review_at = cx.now.instant;
        let probe = &mut self.probes[&peer];
        if self.merge.is_some() {
            // It says nothing of the answers that the merge already has. Ask again afterwards.
            (probe.pending, probe.outdated) = (None, true);
            return;
        }
        (probe.pending, probe.standing) = (None, None);
        if let Reply::Standing(standing) = reply
            && standing.history.len() <= MAX_HISTORY
            && standing.heirs.len() <= MAX_HEIRS
            && standing
                .history
                .iter()
                .all(|past| past.keepers.len().max(past.left_behind.len()) <= GROUP)
        {
            if !names_only_listed(cx, &standing) {
                cx.port.actions.push_back(Action::Reconcile(peer));
            }
            cx.pledge(memory);
            let now = cx.now.instant;
            if standing.entered > self.generation && now >= self.next_raise {
                self.generation = self.generation.max(cx.reach(Some(memory), standing.entered));
                self.next_raise = if now < self.since + GRACE { now } else { now + RAISING };
            }
            probe.standing = Some((*standing, losses));
        }
    }

    pub fn on_beat(&mut self, cx: &Context, memory: &Memory, peer: &NodeId) {
        let status = cx.fellows.status(peer, &memory.epoch);
        let prompts = match self.probes.get_mut(peer) {
            Some(probe) => {
                // A store that refused us beats when its directory changes, and one that could not
                // save when it can.
                let current = |(it, _): &(Standing, _)| it.is_saved && is_current(cx, peer, it);
                probe.outdated |=
                    probe.status != status || !probe.standing.as_ref().is_some_and(current);
                probe.outdated
            }
            None => status.is_some() || self.candidates.contains(peer),
        };
        if prompts {
            self.review_at = cx.now.instant;
        }
    }

    pub fn link_down(&mut self, peer: &NodeId) {
        self.probes.swap_remove(peer);
    }

    /// Returns whether we are now ready.
    pub fn advance(&mut self, cx: &mut Context, memory: &mut Memory) -> bool {
        self.serve_while_copying(cx, memory);
        let slow = self.laggard(cx, memory).map_or_else(|| self.overdue(cx, memory), |it| vec![it]);
        let needless: Vec<_> = self.needless(cx, memory).chain(slow).collect();
        if let Some((merge, _)) = &mut self.merge {
            needless.iter().for_each(|id| merge.lose(id));
            merge.advance(cx, &self.memos[self.aim as usize]);
            if !merge.is_over() || !cx.saves.has_finished(cx.saves.pledges) {
                return false;
            }
            if self.conclude(cx, memory) {
                return true;
            }
        } else if cx.now.instant < self.review_at {
            return false;
        }
        let waits = self.next_merge > cx.now.instant;
        self.review_at =
            (cx.now.instant + REVIEW).min(if waits { self.next_merge } else { Instant::MAX });
        self.probe(cx, memory);
        self.follow_errand(cx, memory);
        self.stranded = self.candidates.iter().any(|id| is_gone(cx, id))
            && (self.awaited(cx, memory))
                .is_some_and(|awaited| awaited.iter().all(|id| is_gone(cx, id)));
        if self.may_merge(cx, memory) {
            self.review_steady_keepers(cx, memory);
            let sources = self.probes.iter().filter_map(|(&id, probe)| {
                let (standing, losses) = probe.standing.as_ref()?;
                let vouches = standing.is_saved && memory.keepers.contains(&id) && cx.vouches(&id);
                (!self.needless(cx, memory).any(|it| it == id)).then_some(Source {
                    id,
                    vouches,
                    losses: Some(*losses),
                })
            });
            let named = self.named(cx, memory);
            let merge = Merge::new(cx, memory.epoch, sources).trusting(|id| named.contains(id));
            let merge = self.quorum(cx, memory).empanel(merge.with_expired().for_catch_up());
            let mut merge = match self.aim {
                Aim::All if has_lost_data(cx, memory) => merge.after_loss(),
                Aim::All if self.rehearsed.is_some() => merge.incremental(),
                Aim::All => merge,
                Aim::Acknowledged => merge.for_acknowledged(self.groups(memory)),
                Aim::WholeReads => merge.for_whole_reads(),
            };
            merge.advance(cx, &self.memos[self.aim as usize]);
            self.merge = Some((merge, cx.now.instant));
        }
        false
    }

    /// It begins only once no proof from the disk that we lost can count.
    fn follow_errand(&mut self, cx: &Context, memory: &Memory) {
        if has_lost_data(cx, memory)
            && cx.now.instant >= cx.hold_until
            && memory.keepers.iter().any(|id| is_gone(cx, id))
        {
            self.errand.get_or_insert_with(|| cx.lives.secret(self.since.0));
        }
        let Some(process) = self.errand else { return };
        let own = (memory.epoch, cx.me, Stay { process, entered: memory.entered });
        let has_run =
            |id: &NodeId| cx.fellows.beat(id).is_some_and(|it| it.news.relieved.contains(&own));
        self.runners = memory.keepers.iter().copied().filter(has_run).collect();
    }

    /// The keepers, those that they remember as earlier ones or as heirs, and so on. Other sources have
    /// only their own word.
    fn named(&self, cx: &Context, memory: &Memory) -> Set<NodeId> {
        let earlier = self.quorum(cx, memory).earlier_groups();
        let is_needed = |it: &&Heirs| earlier.iter().any(|past| past.keepers[..] == it.keepers[..]);
        let (mut named, mut asked) = (memory.members().copied().collect::<Set<_>>(), 0);
        while let Some(&id) = named.get_index(asked) {
            let standing = self.probes.get(&id).and_then(|probe| probe.standing.as_ref());
            named.extend(standing.iter().flat_map(|it| &it.0.history).flat_map(|it| &it.keepers));
            let heirs = heirs::told_by(cx, &id, standing.map(|it| &it.0));
            named.extend(heirs.iter().filter(is_needed).flat_map(|it| &it.keepers));
            asked += 1;
        }
        named
    }

    /// The stores that cannot save, and that we can do without.
    fn needless(&self, cx: &Context, memory: &Memory) -> impl Iterator<Item = NodeId> {
        let unsaved = self.standings().filter(|it| !it.1.is_saved).map(|it| it.0);
        unsaved.filter(|id| self.quorum(cx, memory).sources.iter().all(|it| it.0 != *id))
    }

    /// The stores to name as those that we wait for. One that cannot save may never be read either.
    fn awaited(&self, cx: &Context, memory: &Memory) -> Option<Vec<NodeId>> {
        match self.backlog() == 0 {
            true => self.quorum_among(cx, memory, |it| it.is_saved).awaited(Access::Write),
            false => self.quorum(cx, memory).awaited(Access::Write),
        }
    }

    /// A store whose disk has failed may be slow to read too, so it is a source only if that ends the wait.
    fn quorum<'a>(&'a self, cx: &'a Context, memory: &'a Memory) -> Quorum<'a> {
        let saved = self.quorum_among(cx, memory, |it| it.is_saved);
        if self.standings().all(|it| it.1.is_saved) || saved.awaited(Access::Write).is_none() {
            return saved;
        }
        let all = self.quorum_among(cx, memory, |_| true);
        if all.awaited(Access::Write).is_none() { all } else { saved }
    }

    fn quorum_among<'a>(
        &'a self,
        cx: &'a Context,
        memory: &'a Memory,
        is_taken: fn(&Standing) -> bool,
    ) -> Quorum<'a> {
        let counted = |(id, it): &(NodeId, &Standing)| {
            is_taken(it) && is_current(cx, id, it) && it.backs(self.generation)
        };
        let all = Quorum {
            cx,
            memory,
            sources: self.standings().filter(counted).collect(),
            runners: &self.runners,
        };
        // A store that we do not list may have been replaced on its serial, or made up by a liar.
        // So we do without a source that names one, if we can.
        let sources = all.sources.iter().copied().filter(|(_, it)| names_only_listed(cx, it));
        let plain = Quorum { sources: sources.collect(), ..all };
        match plain.sources.len() < all.sources.len() && plain.awaited(Access::Write).is_none() {
            true => plain,
            false => all,
        }
    }

    fn probe(&mut self, cx: &mut Context, memory: &Memory) {
        let earlier = self.quorum(cx, memory).earlier_groups();
        let earlier = earlier.iter().flat_map(|past| &past.keepers);
        // A former keeper speaks up, in case every keeper is too new to know of it.
        let former = cx.fellows.table.keys().filter(|id| !cx.is_unlisted_outcast(id));
        let former = former.filter(|id| cx.fellows.role(id, &memory.epoch) == Some(Role::Former));
        let candidates: Set<_> =
            memory.keepers.iter().chain(earlier).chain(former).copied().collect();
        cx.wants_changed |= candidates != self.candidates;
        self.candidates = candidates;

        for &id in &self.candidates {
            let known = self.probes.get(&id);
            let is_behind = |it: &(Standing, _)| !it.0.backs(self.generation);
            let due = known.is_none_or(|probe| {
                probe.pending.is_none()
                    && (probe.outdated || probe.standing.as_ref().is_some_and(is_behind))
            });
            if due && id != cx.me && cx.fellows.linked.contains(&id) {
                let probe = self.probes.entry(id).or_default();
                let question = Question::Standing(cx.lives.own(), self.generation);
                probe.pending = Some(cx.port.ask(id, memory.epoch, question));
                (probe.status, probe.outdated) = (cx.fellows.status(&id, &memory.epoch), false);
            }
        }
    }

    fn may_merge(&self, cx: &Context, memory: &Memory) -> bool {
        let now = cx.now.instant;
        let answered = |id: &NodeId| {
            *id == cx.me || self.probes.get(id).is_some_and(|probe| probe.standing.is_some())
        };
        // Just after a start, a keeper with no link may be about to have one.
        let absent = |id: &NodeId| now >= cx.hold_until && !cx.is_in_reach(id);
        let gathered = now >= cx.hold_until.max(self.since + GRACE)
            || memory.keepers.iter().all(|id| answered(id) || absent(id));
        // A merge puts our own clock to use, and all others would step up to it.
        let is_heard = |id: &NodeId| cx.fellows.beat(id).is_some() || cx.is_silent(id);
        let timed = cx.clock_in_use || (now >= cx.hold_until && self.probes.keys().all(is_heard));
        let for_reads = !self.readable && now >= self.since + GRACE;
        let access = if for_reads { Access::Read } else { Access::Write };
        now >= self.next_merge
            && (now >= cx.hold_until || !memory.resuming)
            && gathered
            && timed
            && self.quorum(cx, memory).awaited(access).is_none()
    }

    /// Ends the merge, and returns whether it has made us ready.
    fn conclude(&mut self, cx: &mut Context, memory: &mut Memory) -> bool {
        let Some((merge, started)) = self.merge.take() else { return false };
        let now = cx.now.instant;
        let in_time = started >= cx.hold_until;
        self.next_merge = if in_time { now + RETRY } else { cx.hold_until };
        let aim = std::mem::replace(&mut self.aim, Aim::All);
        let unread = merge.unread();
        let result = merge.finish(cx, &mut self.memos[aim as usize]);
        let result = result.map(|merged| self.keep_merged(cx, memory, &merged, unread));
        // Even a merge that does not make us ready may let us answer reads.
        result.iter().for_each(|losers| memory.losers.extend(losers));
        match result {
            Ok(_) if aim == Aim::Acknowledged && !self.is_unharmed(cx, memory) => false,
            Ok(_) if aim == Aim::WholeReads => {
                if self.quorum(cx, memory).awaited(Access::Write).is_none() {
                    self.leave_to_keepers(cx);
                }
                false
            }
            Ok(losers) => {
                (self.progress_at, self.trouble) = (now, None);
                if self.room == Room::Lacking {
                    self.room = Room::Untried;
                }
                let quorum = self.quorum(cx, memory);
                let [readable, ready] = [Access::Read, Access::Write]
                    .map(|access| in_time && quorum.awaited(access).is_none());
                if readable && !ready && !std::mem::replace(&mut self.readable, true) {
                    cx.port.actions.push_back(Action::Changed);
                }
                if ready {
                    memory.losers = losers;
                }
                ready
            }
            Err(error) => {
                if error == StoreError::Full && in_time {
                    self.on_full(cx, memory, aim);
                }
                self.trouble = Some(error);
                false
            }
        }
    }
}

fn is_gone(cx: &Context, id: &NodeId) -> bool {
    cx.is_missing(id) && cx.is_silent(id)
}

fn names_only_listed(cx: &Context, standing: &Standing) -> bool {
    let mut named = standing.history.iter().flat_map(|past| &past.keepers);
    named.all(|id| cx.directory.ever_listed(id).is_some())
}

/// Whether `standing` comes from the latest life of `id` that we know of.
fn is_current(cx: &Context, id: &NodeId, standing: &Standing) -> bool {
    let (told, known) = (standing.own.life, cx.lives.of(id).life);
    told == known || (!standing.is_saved && told.number > known.number)
}
