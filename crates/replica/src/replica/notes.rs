//! What fellows tell us, ask us and answer.

use base::{COPIES, NodeId, Now, Span, Stamp};
use store::in_range;

use super::Replica;
use crate::absent::{Absence, MAX_ABSENT};
use crate::api::Action;
use crate::clock::Reading;
use crate::context::Context;
use crate::generation::Generation;
use crate::heirs;
use crate::lives::Known;
use crate::memory::{Disk, Epoch, Memory};
use crate::note::{
    Beat, Body, Health, Integrity, MAX_LIVES, MAX_PLANS, Note, Question, Reply, Role, Standing,
};
use crate::port::weigh;
use crate::share::{Share, State};

impl Replica {
    pub fn on_note(&mut self, now: Now, peer: NodeId, note: Note) {
        self.cx.now = now;
        match note.0 {
            Body::Beat(beat) => self.on_beat(peer, *beat),
            Body::Arrivals { id, named, runs } => {
                self.settling.on_arrivals(&self.cx, (peer, id), named, runs)
            }
            Body::Words { id, words } => self.settling.on_words(&self.cx, peer, id, words),
            Body::Again(all) => self.settling.on_again(&self.cx, &mut self.shares, peer, all),
            Body::Ask { id, epoch, question } => self.on_ask(peer, id, epoch, question),
            Body::Reply { id, losses, reply } => self.on_reply(peer, id, losses, reply),
        }
        self.advance();
    }

    /// Call before [`Replica::on_note`]. Records from a store that only claims to have kept their span
    /// are taken if it can `pay` for so many bytes.
    pub fn bill(&mut self, peer: &NodeId, note: &mut Note, pay: impl FnOnce(u64) -> bool) {
        if let Body::Reply { id, reply, .. } = &mut note.0
            && let Reply::Records { records, .. } = reply
            && let Some(merge) =
                self.shares.iter_mut().flat_map(Share::merges).find(|it| it.bills(peer, *id))
            && !pay(weigh(&*records) as u64)
        {
            merge.on_unpaid(peer);
            *reply = Reply::Failed;
        }
    }

    /// Takes a note from a node that is neither listed nor a member. It may be a revoked store whose
    /// listing never spread, or has been replaced. It is heard if we wait for it, or had to do without
    /// it, or once it has shown its credential and asked to hand over a span that we serve.
    pub fn on_outsiders_note(&mut self, now: Now, peer: NodeId, note: Note) {
        let is_missed = |share: &Share| share.memory.unheard.contains(&peer);
        let is_served = |epoch| self.shares.iter().any(|it| it.is_ready() && it.is_in(epoch));
        let claims = matches!(&note.0, Body::Beat(beat)
            if beat.news.statuses.iter().any(|it| it.role == Role::Former && is_served(&it.epoch)));
        if self.cx.fellows.is_wanted(&peer)
            || self.shares.iter().any(is_missed)
            || (self.cx.outcasts.contains(&peer) && (claims || self.cx.knows(&peer)))
        {
            self.on_note(now, peer, note);
        }
    }

    fn on_beat(&mut self, peer: NodeId, mut beat: Beat) {
        if self.cx.directory.ever_listed(&peer).is_none() {
            self.cx.port.actions.push_back(Action::Reconcile(peer));
            // A store that a successor has replaced on its serial still has spans to hand over.
            let may_join = |it| self.cx.directory.seat_for(&peer, it).is_some();
            if !self.cx.knows(&peer)
                && !beat.news.plans.iter().take(MAX_PLANS).any(may_join)
                && beat.news.statuses.iter().all(|it| it.role != Role::Former)
            {
                return;
            }
            beat = beat.for_handover();
        }
        self.plans.on_news();
        if beat.news.health == Health::Failed {
            let Context { fellows, now, config, .. } = &mut self.cx;
            return fellows.on_failed(now.instant - config.repair_after, &peer, &beat);
        }
        // Anybody may show us a life, which is signed. Rounds are a matter for fellows.
        let (ours, is_fellow) = (beat.yours.0, self.cx.fellows.is_wanted(&peer));
        self.hear_of_us(if is_fellow { ours } else { Known { round: 0, floor: 0, ..ours } });
        let cap = self.credible(&peer);
        beat.news.given_up.iter().take(MAX_ABSENT).for_each(|it| self.hear_of_death(&peer, *it));
        let cx = &mut self.cx;
        cx.learn(peer, beat.own);
        for id in beat.lost.iter().take(MAX_ABSENT) {
            cx.fellows.doubt(cx.now.instant, id, cx.unseen());
        }
        for &(id, known) in beat.news.silent.iter().take(MAX_ABSENT) {
            // To fence a store, we must find it silent ourselves.
            let mut groups = self.shares.iter().flat_map(|share| groups_of(&share.memory));
            if groups.any(|group| group.contains(&id) && group.contains(&peer)) {
                cx.learn(id, Known { floor: 0, ..known });
            }
        }
        // This may be the first input after a long pause.
        cx.check_company();
        let earlier = beat.earlier.zip(cap).map(|(earlier, cap)| in_range(earlier).min(cap));
        cx.earlier = cx.earlier.max(earlier);
        if self.recovery.finds_loss(cx) {
            // After another start, the disk may have come as far as anyone saw.
            let unproven = self.shares.iter_mut().filter(|share| share.memory.disk != Disk::Sound);
            unproven.for_each(|share| share.memory.disk = Disk::Damaged);
            cx.saves.doubts = cx.saves.request();
        }
        let reading = cap.map(|cap| Reading { time: beat.clock.time.min(cap), ..beat.clock });
        if reading.is_some_and(|reading| self.clock.follow(cx.now.instant, reading)) {
            cx.fellows.tell_all();
        }
        if cx.fellows.beat(&peer).is_none() {
            cx.port.actions.push_back(Action::Pardon(peer));
        }
        if cx.fellows.on_beat(cx.now.instant, peer, beat, cx.lives.own()) {
            cx.saves.request();
        }
        self.shares.iter_mut().for_each(|share| share.on_beat(cx, &peer));
    }

    /// The latest time that `peer` can put our arrival clock to. A store that has departed has a say
    /// only while we need it.
    fn credible(&mut self, peer: &NodeId) -> Option<Stamp> {
        let Context { fellows, directory, now, .. } = &self.cx;
        (directory.live_store(peer).is_some() || fellows.is_wanted(peer)).then(|| {
            self.clock.credible(now.instant, fellows.confirmed_time(now.instant, directory))
        })
    }

    fn hear_of_us(&mut self, known: Known) {
        if self.cx.lives.answer(known) {
            // Once is to be expected of a start on an old disk.
            if std::mem::replace(&mut self.overtaken, true) || self.cx.caught_up {
                self.cx.port.actions.push_back(Action::Overtaken);
            }
            self.recovery.overtaken(self.cx.caught_up);
            self.distrust_disk();
        }
    }

    /// Takes a fellow's word that an operator has given a store up, for up to two of a group.
    fn hear_of_death(&mut self, peer: &NodeId, absence @ (id, _): Absence) {
        let cx = &mut self.cx;
        let groups = self.shares.iter().map(|share| &share.memory.keepers);
        let mut groups = groups.filter(|group| group.contains(&id));
        if cx.fellows.is_wanted(peer)
            && cx.is_missing(&id)
            && groups.all(|group| group.iter().filter(|it| cx.is_dead(it)).count() < COPIES - 1)
            && cx.absent.give_up(&cx.lives, absence)
        {
            cx.saves.request();
        }
    }

    fn on_ask(&mut self, peer: NodeId, id: u64, epoch: Epoch, question: Question) {
        let (cx, asker) = (&mut self.cx, (peer, id));
        let group = cx.directory.group(epoch.span.first);
        let mut share = self.shares.iter_mut().find(|share| share.is_in(&epoch));
        let current = share.is_some() || Epoch::of(group, &cx.directory) == epoch;
        let rehearses =
            !matches!(question, Question::Standing(..)) && self.plans.admits(&peer, &epoch);
        if !(rehearses || (current && group.keepers.contains(&peer))) {
            cx.port.actions.push_back(Action::Reconcile(peer));
            self.server.reply(cx, asker, Reply::Stale);
        } else if self.server.is_busy_with(&peer) {
            self.server.reply(cx, asker, Reply::Failed);
        } else if let Question::Standing(theirs, generation) = question {
            let keepers = group.keepers.clone();
            cx.learn(peer, theirs);
            cx.reach(share.as_mut().map(|it| &mut it.memory), generation);
            let lossy = self.recovery.disk(cx.caught_up) == Disk::Damaged;
            let integrity = if lossy { Integrity::Lossy } else { Integrity::Unknown };
            let blank = Standing {
                is_saved: true,
                integrity,
                entered: Generation::default(),
                generation: cx.generation,
                settled: Generation::default(),
                history: Vec::new(),
                unheard: Vec::new(),
                forebears: <_>::default(),
                heirs: heirs::in_span(&cx.heirs, epoch.span),
                own: cx.lives.own(),
                lives: keepers.iter().map(|id| (*id, cx.lives.of(id))).collect(),
                cleared: Vec::new(),
                away: Vec::new(),
                losers: None,
                fenced: Vec::new(),
                recorded: None,
            };
            let standing = share.map_or(blank, |share| {
                cx.pledge(&mut share.memory);
                share.standing(cx)
            });
            self.server.postpone(cx, asker, standing);
        } else {
            self.server.set_disk(self.condition.max_bytes);
            self.server.enqueue(cx, asker, epoch.span, question);
        }
    }

    /// Our own memory of lives and fences may have gone back with the disk.
    fn hear_of_lives(&mut self, peer: NodeId, span: Span, standing: &Standing) {
        self.cx.learn(peer, standing.own);
        for &(id, known) in standing.lives.iter().take(MAX_LIVES) {
            if id == self.cx.me { self.hear_of_us(known) } else { self.cx.learn(id, known) }
        }
        self.cx.absent.hear(&self.cx.lives, span, &standing.cleared);
    }

    fn on_reply(&mut self, peer: NodeId, id: u64, losses: u64, mut reply: Reply) {
        self.cx.port.lines.on_reply(self.cx.now.instant, &peer, id, &reply);
        // A life that cannot be saved never serves, and must not end its store's excuse.
        if let Reply::Standing(standing) = &reply
            && standing.is_saved
            && let Some(share) = self.shares.iter().find(|share| share.awaits_standing(&peer, id))
        {
            self.hear_of_lives(peer, share.memory.epoch.span, standing);
        }
        if let Reply::Records { records, clock, .. } = &mut reply
            && let Some(cap) = self.credible(&peer)
        {
            let ages = records.iter_mut().map(|it| &mut it.age).collect();
            self.clock.adapt_ages(self.cx.now.instant, *clock, cap, ages);
        }
        let cx = &mut self.cx;
        if reply == Reply::Stale {
            cx.port.actions.push_back(Action::Reconcile(peer));
        }
        if let Some(merge) = super::homes::side_merges(&mut self.shares, &mut self.plans)
            .find(|merge| merge.awaits(id))
        {
            return merge.on_reply(cx, &peer, id, losses, reply);
        }
        for share in &mut self.shares {
            if let State::CatchingUp(catch_up) = &mut share.state
                && catch_up.awaits(&peer, id)
            {
                return catch_up.on_standing(cx, &mut share.memory, peer, losses, reply);
            }
            if share.relief.awaits(&peer, id) {
                return share.relief.on_standing(cx, peer, reply);
            }
            if share.recheck.awaits(&peer, id) {
                return share.recheck.on_standing(cx, &share.memory, losses, reply);
            }
            if let Some(merge) = share.merges().find(|merge| merge.awaits(id)) {
                return merge.on_reply(cx, &peer, id, losses, reply);
            }
        }
    }
}

/// Today's keepers, and those of each earlier group.
fn groups_of(memory: &Memory) -> impl Iterator<Item = &Vec<NodeId>> {
    memory.history.iter().map(|past| &past.keepers).chain([&memory.keepers])
}
