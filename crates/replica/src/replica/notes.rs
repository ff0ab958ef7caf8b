//! What fellows tell us, ask us and answer.

use base::{NodeId, Now};

use super::Replica;
use crate::Action;
use crate::clock::Reading;
use crate::memory::{Disk, Epoch};
use crate::note::{Beat, Body, Integrity, Note, Question, Reply, Standing};
use crate::share::State;

impl Replica {
    pub fn on_note(&mut self, now: Now, peer: NodeId, note: Note) {
        self.cx.now = now;
        match note.0 {
            Body::Beat(beat) => self.on_beat(peer, beat),
            Body::Ask { id, epoch, question } => self.on_ask(peer, id, epoch, question),
            Body::Reply { id, losses, reply } => self.on_reply(peer, id, losses, reply),
        }
        self.advance();
    }

    fn on_beat(&mut self, peer: NodeId, beat: Beat) {
        let cx = &mut self.cx;
        if cx.directory.store(&peer).is_none() {
            return cx.port.actions.push_back(Action::Reconcile(peer));
        }
        // This may be the first input after a long pause.
        cx.check_company();
        let cap = cx.fellows.credible(cx.now.instant, &peer);
        let earlier = beat.earlier.map(|earlier| earlier.min(cap));
        cx.earlier = cx.earlier.max(earlier);
        if self.recovery.finds_loss(cx) {
            // After another start, the disk may have come as far as anyone saw.
            let unproven = self.shares.iter_mut().filter(|share| share.memory.disk != Disk::Sound);
            unproven.for_each(|share| share.memory.disk = Disk::Damaged);
            cx.saves.doubts = cx.saves.request();
        }
        let time = beat.clock.time.min(cap);
        if self.clock.follow(cx.now.instant, Reading { time, ..beat.clock }) {
            cx.fellows.tell_all();
        }
        if cx.fellows.beat(&peer).is_none() {
            cx.port.actions.push_back(Action::Pardon(peer));
        }
        if cx.fellows.on_beat(cx.now.instant, peer, beat) {
            cx.saves.request();
        }
        self.shares.iter_mut().for_each(|share| share.on_beat(cx, &peer));
    }

    fn on_ask(&mut self, peer: NodeId, id: u64, epoch: Epoch, question: Question) {
        let (cx, asker) = (&mut self.cx, (peer, id));
        let group = cx.directory.group(epoch.span.first);
        let share = self.shares.iter_mut().find(|share| share.is_in(&epoch));
        let current = share.is_some() || Epoch::of(group, &cx.directory) == epoch;
        if !current || !group.keepers.contains(&peer) {
            cx.port.actions.push_back(Action::Reconcile(peer));
            self.server.reply(cx, asker, Reply::Stale);
        } else if self.server.is_busy_with(&peer) {
            self.server.reply(cx, asker, Reply::Failed);
        } else if question == Question::Standing {
            let lossy = self.recovery.disk(cx.caught_up) == Disk::Damaged;
            let integrity = if lossy { Integrity::Lossy } else { Integrity::Unknown };
            let blank =
                Standing { integrity, settled: false, history: Vec::new(), outlived: Vec::new() };
            let standing = share.map_or(blank, |share| {
                cx.pledge(&mut share.memory);
                share.standing(cx)
            });
            self.server.hold(cx, asker, standing);
        } else {
            self.server.enqueue(cx, asker, epoch.span, question);
        }
    }

    fn on_reply(&mut self, peer: NodeId, id: u64, losses: u64, mut reply: Reply) {
        let cx = &mut self.cx;
        if let Reply::Records { records, clock, .. } = &mut reply
            && cx.directory.store(&peer).is_some()
        {
            let ages = records.iter_mut().map(|it| &mut it.age).collect();
            let cap = cx.fellows.credible(cx.now.instant, &peer);
            self.clock.adapt_ages(cx.now.instant, *clock, cap, ages);
        }
        if reply == Reply::Stale {
            cx.port.actions.push_back(Action::Reconcile(peer));
        }
        for share in &mut self.shares {
            if let State::CatchingUp(catch_up) = &mut share.state
                && catch_up.awaits(&peer, id)
            {
                return catch_up.on_standing(cx, &mut share.memory, peer, losses, reply);
            }
            if let Some(merge) = share.merge().filter(|merge| merge.awaits(id)) {
                return merge.on_reply(cx, &peer, id, losses, reply);
            }
        }
    }
}
