//! The state machine: its local inputs, and what follows each input.

mod admission;
mod homes;
mod life;
#[cfg(test)]
mod merges;
mod notes;
mod whole;

use std::time::Duration;

use base::{COPIES, Instant, NodeId, Now, Stamp};
use membership::{Change, Directory, Heirs};
use store::{Answer, Came, Condition, Entry, StoreError};

use crate::api::{Action, Arrival, Report};
use crate::arrivals::Named;
use crate::clock::{Clock, MAX_LAG, Reading};
use crate::context::Context;
use crate::delays::PROOF_LIFE;
use crate::generation::Generation;
use crate::heart::Heart;
use crate::heirs;
use crate::memory::Damage;
use crate::note::{Health, Role};
use crate::plans::Plans;
use crate::recovery::Recovery;
use crate::repair::is_small;
use crate::report;
use crate::serve::Server;
use crate::settling::{Settling, ready_at};
use crate::share::{self, Share};
use crate::terms::recorded_round;
use crate::vote;

/// How long a failed copy makes us say that we can take no more.
const UNABLE_FOR: Duration = Duration::from_secs(30);

/// One store's part in replication. After any call that takes `&mut self`, drain [`Replica::poll`].
#[derive(Debug)]
pub struct Replica {
    cx: Context,
    shares: Vec<Share>,
    plans: Plans,
    server: Server,
    settling: Settling,
    heart: Heart,
    condition: Condition,
    recovery: Recovery,
    clock: Clock,
    unable_until: Instant,
    retiring: bool,
    /// We have met a life of our key that our disk knew nothing of.
    overtaken: bool,
    /// This process has refused reads for a [loss](crate::losses).
    was_bereft: bool,
    stopped_at: Option<Stamp>,
}

impl Replica {
    /// The stores that we need links to. Some may have departed.
    pub fn wanted(&self) -> impl Iterator<Item = NodeId> {
        self.cx.fellows.wanted()
    }

    /// Whether a fellow has found `id` silent, so that a link to it is not worth waiting for.
    pub fn is_said_to_be_silent(&self, id: &NodeId) -> bool {
        let mut beats = self.wanted().filter_map(|fellow| self.cx.fellows.beat(&fellow));
        beats.any(|beat| beat.news.silent.iter().any(|it| it.0 == *id))
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.cx.port.actions.pop_front()
    }

    pub fn set_directory(&mut self, now: Now, directory: &Directory) {
        self.cx.now = now;
        self.follow(directory);
        self.advance();
    }

    fn follow(&mut self, directory: &Directory) {
        let outline = |shares: &[Share]| -> Vec<_> {
            shares.iter().map(|share| (share.memory.epoch, share.is_kept())).collect()
        };
        let before = outline(&self.shares);
        let previous = std::mem::replace(&mut self.cx.directory, directory.clone());
        let old = std::mem::take(&mut self.shares);
        let disk = self.recovery.disk(self.cx.caught_up);
        self.shares = share::follow(&mut self.cx, &previous, old, disk);
        self.plans.on_directory(&mut self.cx, &mut self.shares);
        if outline(&self.shares) != before {
            self.cx.saves.request();
            self.cx.port.actions.push_back(Action::Changed);
            self.settling.on_regrouping(&mut self.cx, &self.shares);
        }
        self.cx.wants_changed = true;
        // A fellow may be waiting for us to learn of its epoch, in a span that is not ours.
        self.cx.fellows.tell_all();
    }

    /// Returns whether the keepers are ready for `change`, so that it should be made now. Until then, call at
    /// each tick for as long as it is meant.
    pub fn propose(&mut self, now: Now, change: &Change) -> bool {
        self.cx.now = now;
        let is_due = self.plans.propose(&mut self.cx, &self.shares, change);
        self.advance();
        is_due
    }

    /// Whether a change that we have proposed waits for keepers to copy.
    pub fn is_proposing(&self) -> bool {
        self.plans.own().next().is_some()
    }

    /// Call before the store lists itself in a directory that has never named it.
    pub fn found_unlisted(&mut self) {
        self.recovery.outset.unlisted = true;
    }

    /// A rise in damage is taken as [`Replica::damaged`].
    pub fn set_condition(&mut self, now: Now, condition: Condition) {
        self.cx.now = now;
        // Fellows must soon learn whether we can still save.
        if condition.fault.is_some() && self.condition.fault.is_none() {
            self.cx.saves.request();
        }
        let awaited = |it: &Condition| (it.full_len, it.last_lost);
        if awaits_files(&self.cx, &self.shares) && awaited(&condition) != awaited(&self.condition) {
            self.cx.saves.request();
        }
        self.recovery.is_damage_fresh = false;
        self.heart.restorations += u32::from(condition.last_lost < self.condition.last_lost);
        if std::mem::replace(&mut self.condition, condition).damage < condition.damage {
            self.doubt();
        }
        self.advance();
    }

    /// While the disk has `failed`, fellows do without us as if we were dead.
    pub fn set_failed(&mut self, failed: bool) {
        (self.heart.failed, self.server.failed) = (failed, failed);
    }

    /// The log has lost a record. Everything is refused until we have caught up again.
    pub fn damaged(&mut self, now: Now) {
        (self.cx.now, self.recovery.is_damage_fresh) = (now, true);
        self.doubt();
        self.advance();
    }

    /// Another process serves with our key, and may acknowledge what we lack.
    pub fn displaced(&mut self, now: Now) {
        if self.cx.clock_in_use {
            (self.cx.now, self.recovery.is_behind) = (now, true);
            self.doubt();
            self.advance();
        }
    }

    /// Has the spares take our place, so that leaving pauses nobody. See [`Report::drained`].
    pub fn retire(&mut self, now: Now) {
        (self.cx.now, self.retiring) = (now, true);
        vote::review_departure(&mut self.cx, &self.shares);
        self.advance();
    }

    /// Takes the operator's word that `store` will never run again, and passes it on. Returns false
    /// unless it is a fellow that we cannot reach. Our own id gives up the messages that no fellow could
    /// give back.
    pub fn give_up(&mut self, now: Now, store: NodeId) -> bool {
        let cx = &mut self.cx;
        cx.now = now;
        if store == cx.me && self.shares.iter().any(|it| !it.memory.losers.is_empty()) {
            self.recovery.mended = Damage::of(&self.condition);
            self.shares.iter_mut().for_each(|share| share.memory.losers = <_>::default());
            cx.saves.request();
            cx.port.actions.push_back(Action::Changed);
            self.advance();
            return true;
        }
        if cx.is_missing(&store) && cx.absent.give_up_here(&cx.lives, store) {
            cx.saves.request();
            self.advance();
        }
        // Another operator's word may have ended the refusal a moment ago.
        self.cx.is_dead(&store) || (store == self.cx.me && self.was_bereft)
    }

    /// The fellows that have been given up, here or elsewhere.
    pub fn given_up(&self) -> Vec<NodeId> {
        self.wanted().filter(|id| self.cx.is_dead(id)).collect()
    }

    /// While `distrusted`, the peer's copies are not counted.
    pub fn distrust(&mut self, now: Now, peer: NodeId, distrusted: bool) {
        self.cx.now = now;
        if distrusted && self.cx.directory.ever_listed(&peer).is_some() {
            self.cx.fellows.distrusted.insert(peer);
        } else {
            self.cx.fellows.distrusted.swap_remove(&peer);
        }
        self.advance();
    }

    pub fn link_up(&mut self, now: Now, peer: NodeId) {
        // A link that replaces another has lost that one's notes.
        if self.cx.fellows.linked.contains(&peer) {
            self.link_down(now, peer);
        }
        self.cx.now = now;
        self.cx.fellows.linked.insert(peer);
        if self.cx.fellows.table.contains_key(&peer) {
            self.advance();
        }
    }

    /// Call after [`Replica::link_up`], for a peer that was admitted to the network and is no member.
    pub fn cast_out(&mut self, peer: NodeId) {
        self.cx.outcasts.insert(peer);
    }

    pub fn link_down(&mut self, now: Now, peer: NodeId) {
        self.cx.now = now;
        self.cx.outcasts.swap_remove(&peer);
        self.cx.port.lines.link_down(&peer);
        self.cx.fellows.link_down(now.instant, &peer, self.cx.unseen());
        self.settling.link_down(&self.cx, &peer);
        if self.cx.knows(&peer) {
            self.server.link_down(&peer);
            self.plans.on_news();
            homes::side_merges(&mut self.shares, &mut self.plans)
                .for_each(|merge| merge.lose(&peer));
            self.shares.iter_mut().for_each(|share| share.link_down(now.instant, &peer));
            self.advance();
        }
    }

    pub fn answered(&mut self, now: Now, ticket: u64, result: Result<Answer, StoreError>) {
        self.cx.now = now;
        if result == Err(StoreError::Damaged) {
            self.recovery.is_damage_fresh = true;
            self.doubt();
        }
        if self.server.awaits(ticket) {
            let clock = self.clock.read(now.instant).time;
            let is_settled = |entry: &_, arrived| self.settling.is_settled(entry, arrived);
            self.server.answered(&mut self.cx, clock, ticket, result, is_settled);
        } else {
            self.on_local(ticket, result.map(Some));
        }
        self.advance();
    }

    /// A publish or a copy has given a message a new arrival, which is on disk. Call it in their order.
    pub fn stored(&mut self, now: Now, entry: Entry, arrived: Stamp) {
        self.cx.now = now;
        let cx = &self.cx;
        // A small home takes its own publishes, and the spare that stands in needs no fourth copy.
        let is_stray = Came::of(arrived) == Came::Published
            && ready_at(&mut self.shares, &entry).is_some_and(|(memory, repair)| {
                repair.role() == Role::Spare
                    && !(memory.keepers[..COPIES].contains(&cx.me)
                        && cx.health == Health::Able
                        && is_small(cx, memory, &cx.me))
            });
        self.settling.on_stored(&mut self.cx, &self.shares, Named { entry, arrived, is_stray });
    }

    /// Has the homes fetch a message that `arrived` here, and that they may have refused.
    pub fn spread(&mut self, now: Now, entry: Entry, arrived: Stamp) {
        self.cx.now = now;
        let stray = Named { entry, arrived, is_stray: true };
        self.settling.on_stored(&mut self.cx, &self.shares, stray);
    }

    /// The oldest `count` unfinished copies are synced to disk, or have all failed.
    pub fn copied(&mut self, now: Now, count: usize, result: Result<(), StoreError>) {
        self.cx.now = now;
        if result.is_err() {
            self.unable_until = now.instant + UNABLE_FOR;
        }
        for (id, result) in self.cx.port.copied(count, &result) {
            self.on_local(id, result.map(|()| None));
        }
        self.advance();
    }

    /// The oldest `count` unfinished saves are synced to disk.
    pub fn saved(&mut self, count: usize) {
        self.cx.saves.finished += count as u64;
        if self.clock.saved(count) {
            self.cx.fellows.tell_all();
        }
        self.advance();
    }

    /// Call about twice a second.
    pub fn tick(&mut self, now: Now, arrival: Arrival) {
        self.cx.now = now;
        let reading = Reading { time: arrival.clock, ..self.clock.read(now.instant) };
        self.clock.follow(now.instant, reading);
        self.heart.reached(arrival.durable);
        let (heard, unseen) = (self.cx.fellows.last_heard(), self.cx.unseen());
        self.cx.outages.tick(arrival.clock, heard, unseen, &self.condition);
        // This also forgets the stores that no longer want us.
        self.cx.wants_changed = true;
        let kept = self.shares.iter().filter(|share| share.is_kept());
        let sure = kept.map(|share| recorded_round(&self.cx, &share.memory.keepers)).min();
        if let Some(sure) = sure.filter(|sure| *sure > self.cx.lives.sure_round) {
            self.cx.lives.sure_round = sure;
            self.cx.saves.request();
        }
        self.settling.tick(&mut self.cx, &self.shares);
        self.plans.on_news();
        vote::cast(&mut self.cx, &self.shares, &mut self.plans);
        if self.retiring {
            vote::review_departure(&mut self.cx, &self.shares);
        }
        self.advance();
    }

    pub fn report(&self) -> Report {
        let report = report::of(&self.cx, &self.shares);
        Report { backlog: report.backlog.saturating_add(self.plans.backlog()), ..report }
    }

    /// What keeps us from leaving, if we retire and time alone will not end it.
    pub fn hindrance(&self) -> Option<String> {
        self.retiring.then(|| report::undrained(&self.cx, &self.shares))?
    }

    /// The groups that we have handed over to, the latest last.
    pub fn heirs(&self) -> &[Heirs] {
        &self.cx.heirs
    }

    /// We may have proved a record that we have now lost.
    fn doubt(&mut self) {
        self.cx.hold_until = self.cx.now.instant + PROOF_LIFE;
        self.distrust_disk();
    }

    fn distrust_disk(&mut self) {
        self.server.losses += 1;
        self.plans.forget_rehearsals();
        self.recovery.outset.lossy = true;
        self.cx.saves.doubts = self.cx.saves.request();
        self.shares.iter_mut().for_each(|share| share.damaged(&self.cx));
        self.cx.port.actions.push_back(Action::Changed);
    }

    fn on_local(&mut self, id: u64, result: Result<Option<Answer>, StoreError>) {
        if self.settling.awaits(id) {
            let clock = self.clock.read(self.cx.now.instant).time;
            return self.settling.on_local(&mut self.cx, clock, id, result.ok().flatten());
        }
        if let Some(merge) =
            self.shares.iter_mut().flat_map(Share::merges).find(|merge| merge.awaits(id))
        {
            return merge.on_local(id, result);
        }
        if let Some(merge) =
            homes::side_merges(&mut self.shares, &mut self.plans).find(|merge| merge.awaits(id))
        {
            merge.on_local(id, result);
        }
    }

    /// Does whatever the last input has made possible.
    fn advance(&mut self) {
        self.cx.health = match self.retiring && self.cx.departure_awaits.is_empty() {
            true => Health::Retiring,
            false => report::health(&self.cx, &self.condition, self.unable_until),
        };
        let (cx, Condition { bytes, max_bytes, fault, .. }) = (&mut self.cx, self.condition);
        cx.room = if fault.is_some() { 0 } else { max_bytes.saturating_sub(bytes) };
        cx.bytes = bytes.checked_next_power_of_two().unwrap_or(bytes);
        cx.has_unreadable = self.condition.unreadable > 0;
        cx.is_unmended = self.recovery.is_unmended(&self.condition);
        for share in &mut self.shares {
            self.recovery.note_uncounted_loss(cx, &mut share.memory);
        }
        cx.check_company();
        cx.clock_in_use = self.clock.is_in_use();
        let clock = self.clock.read(cx.now.instant).time;
        cx.ceiling = Generation::ceiling(clock);
        self.settling.advance(cx, &mut self.shares);
        let mut changed = false;
        self.shares.retain_mut(|share| {
            let over = share.is_handed_over(cx);
            if over {
                heirs::add(&mut cx.heirs, &share.memory);
            }
            changed |= share.advance(cx) || over;
            self.was_bereft |= !share.memory.losers.is_empty();
            whole::follow(cx, share, clock);
            !over
        });
        if changed {
            cx.saves.request();
            if self.recovery.fork.open {
                self.recovery.fork.marks_until = self.clock.read(cx.now.instant).time + MAX_LAG;
            }
            let mut kept = self.shares.iter().filter(|share| share.is_kept()).peekable();
            if kept.peek().is_some() && kept.all(Share::is_ready) {
                cx.caught_up = true;
                self.recovery.complete(&self.condition, awaits_files(cx, &self.shares));
            }
        }
        self.plans.advance(cx, &self.shares);
        if std::mem::take(&mut cx.wants_changed) || changed {
            let mut wanted = cx.consulted.clone();
            self.shares.iter().for_each(|share| share.want(&mut wanted));
            wanted
                .extend(self.plans.partners(cx).filter(|id| cx.directory.live_store(id).is_some()));
            wanted.swap_remove(&cx.me);
            changed |= cx.fellows.want(cx.now.instant, &wanted);
        }
        if changed {
            cx.port.actions.push_back(Action::Changed);
        }
        if cx.absent.prune(&cx.lives, |id| cx.fellows.beat(id).is_none()) {
            cx.saves.request();
        }
        self.server.advance(cx);
        if self.shares.iter_mut().any(|share| share.is_ready() || share.merges().next().is_some()) {
            self.clock.start_using();
        }
        self.heart.advance(cx, (&self.shares, &self.plans), &self.clock, self.recovery.can_vouch);
        if cx.saves.due || self.clock.needs_saving(cx.now) {
            self.save();
        }
        let (time, ready) = (self.arrival_floor(), || self.shares.iter().any(Share::is_ready));
        if self.clock.needs_noting(self.cx.now.instant, time, ready) {
            self.cx.port.actions.push_back(Action::NoteClock(time));
        }
    }
}

/// Whether a [loss](crate::losses) lasts only until our log's files are back.
fn awaits_files(cx: &Context, shares: &[Share]) -> bool {
    shares.iter().any(|share| share.memory.losers.awaits_files_of(&cx.me))
}
