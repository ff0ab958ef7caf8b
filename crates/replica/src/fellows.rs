//! The stores that this one works with: who is alive, and what each last said.

use std::time::Duration;

use base::{Instant, Map, NodeId, Set, Stamp};
use serde::{Deserialize, Serialize};

use crate::clock::{Basis, CEILING};
use crate::lives::Known;
use crate::memory::Epoch;
use crate::note::{Beat, Health, Role, Status};
use crate::terms::Term;

/// How far a fellow's disk is known to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    life: u64,
    latest: Stamp,
    /// What `latest` was when the fellow last restarted.
    pub earlier: Option<Stamp>,
}

#[derive(Debug)]
pub(crate) struct Fellow {
    pub wanted: bool,
    /// The latest on the current link.
    pub beat: Option<Beat>,
    pub heard_at: Instant,
    /// From its latest beat on any link.
    pub horizon: Stamp,
    /// The latest term of ours that it has saved.
    pub recorded: Term,
    /// The least that its arrival clock showed at some moment, however slow its beats were.
    clock: (Stamp, Instant),
    /// When its beats last showed new messages.
    pub changed_at: Instant,
    /// When we last sent it a beat. `None` if one is due now.
    pub told_at: Option<Instant>,
    /// What that beat said of its own life, and of ours.
    pub told: Option<((Known, bool), Known)>,
    pub voted_at: Option<Instant>,
}

impl Fellow {
    /// The least that its arrival clock shows.
    pub fn clock(&self, now: Instant) -> Stamp {
        self.clock.0 + (now - self.clock.1)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Fellows {
    /// Those that we want, and those that want us.
    pub table: Map<NodeId, Fellow>,
    /// Every linked peer: any of them may yet turn out to be a store.
    pub linked: Set<NodeId>,
    pub distrusted: Set<NodeId>,
    pub seen: Map<NodeId, Seen>,
    /// `seen` has changed since it was saved.
    pub unsaved: bool,
}

impl Fellows {
    fn entry(&mut self, now: Instant, id: NodeId) -> &mut Fellow {
        self.table.entry(id).or_insert(Fellow {
            wanted: false,
            beat: None,
            heard_at: now,
            horizon: Stamp(0),
            recorded: Term::default(),
            clock: (Stamp(0), now),
            changed_at: now,
            told_at: None,
            told: None,
            voted_at: None,
        })
    }

    pub fn wanted(&self) -> impl Iterator<Item = NodeId> {
        self.table.iter().filter(|(_, fellow)| fellow.wanted).map(|(id, _)| *id)
    }

    pub fn is_wanted(&self, id: &NodeId) -> bool {
        self.table.get(id).is_some_and(|fellow| fellow.wanted)
    }

    /// Returns whether that changed anything.
    pub fn want(&mut self, now: Instant, wanted: &Set<NodeId>) -> bool {
        let mut changed = false;
        for id in wanted {
            self.entry(now, *id);
        }
        self.table.retain(|id, fellow| {
            if fellow.wanted != wanted.contains(id) {
                changed = true;
                fellow.wanted = !fellow.wanted;
                // Its silence counts from the time that we begin to listen.
                (fellow.heard_at, fellow.told_at) = (now, None);
            }
            fellow.wanted || fellow.beat.as_ref().is_some_and(|beat| beat.wants)
        });
        changed
    }

    /// Makes a beat due to every fellow.
    pub fn tell_all(&mut self) {
        self.table.values_mut().for_each(|fellow| fellow.told_at = None);
    }

    pub fn link_down(&mut self, peer: &NodeId) {
        self.linked.swap_remove(peer);
        if let Some(fellow) = self.table.get_mut(peer) {
            (fellow.beat, fellow.told_at) = (None, None);
        }
    }

    /// Returns whether the beat shows a life that we did not know.
    pub fn on_beat(&mut self, now: Instant, peer: NodeId, beat: Beat, own: Known) -> bool {
        let Beat { number, arrival, copies, yours: (ours, saved), .. } = beat;
        let life = beat.own.life.process;
        let caught_up = beat.news.caught_up();
        let fellow = self.entry(now, peer);
        match &fellow.beat {
            Some(last) if last.number >= number => return false,
            Some(last) if (last.arrival, last.copies) == (arrival, copies) => {}
            Some(_) => fellow.changed_at = now,
            // It may have missed ours, and ours could not yet say what we saw of it.
            None => (fellow.changed_at, fellow.told_at) = (now, None),
        }
        if saved && ours.life == own.life {
            fellow.recorded = ours.term().min(own.term());
        }
        let known = fellow.beat.as_ref().map(|_| fellow.clock(now));
        let told = (beat.clock.basis == Basis::InUse).then_some(beat.clock.time);
        fellow.clock = (known.max(told).unwrap_or_default(), now);
        (fellow.heard_at, fellow.horizon, fellow.beat) = (now, beat.horizon, Some(beat));

        let old = self.seen.get(&peer).copied();
        let latest = old.filter(|_| !caught_up).map_or(arrival, |old| old.latest.max(arrival));
        let earlier =
            old.and_then(|old| if old.life == life { old.earlier } else { Some(old.latest) });
        let seen = Seen { life, latest, earlier };
        self.unsaved |= self.seen.insert(peer, seen) != Some(seen);
        old.is_none_or(|old| old.life != life)
    }

    /// What `peer` should be told of its earlier lives. `None` if we knew none.
    pub fn earlier(&self, peer: &NodeId) -> Option<Stamp> {
        // Before its first beat on this link, we cannot tell which life it is in.
        self.beat(peer).and(self.seen.get(peer)?.earlier)
    }

    /// The latest time that `peer`'s word can put our arrival clock to.
    pub fn credible(&self, now: Instant, peer: &NodeId) -> Stamp {
        let others = self.table.iter().filter(|(id, _)| *id != peer);
        others.map(|(_, fellow)| fellow.clock(now)).fold(CEILING, Stamp::max)
    }

    pub fn life(&self, id: &NodeId) -> Option<u64> {
        self.seen.get(id).map(|seen| seen.life)
    }

    pub fn beat(&self, id: &NodeId) -> Option<&Beat> {
        self.table.get(id)?.beat.as_ref()
    }

    /// `None` unless `id` is linked and in `epoch`.
    pub fn status(&self, id: &NodeId, epoch: &Epoch) -> Option<Status> {
        self.beat(id)?.news.statuses.iter().find(|status| status.epoch == *epoch).copied()
    }

    pub fn role(&self, id: &NodeId, epoch: &Epoch) -> Option<Role> {
        self.status(id, epoch).map(|status| status.role)
    }

    pub fn health(&self, id: &NodeId) -> Health {
        self.beat(id).map_or(Health::Able, |beat| beat.news.health)
    }

    pub fn silence(&self, now: Instant, id: &NodeId) -> Duration {
        self.table.get(id).map_or(Duration::ZERO, |fellow| now - fellow.heard_at)
    }
}
