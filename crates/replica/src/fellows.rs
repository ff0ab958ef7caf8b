//! The stores that this one works with: who is alive, and what each last said.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Set, Stamp};
use membership::Directory;

use crate::clock::Basis;
use crate::lives::{Known, Term};
use crate::memory::{Epoch, Seen};
use crate::note::{Beat, Health, Role, Status};

/// About how long a link outlasts its peer while it is in use.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Fellow {
    pub wanted: bool,
    /// The latest on the current link.
    pub beat: Option<Beat>,
    /// The highest number of any beat on that link.
    number: u64,
    heard_at: Instant,
    /// Since when its silence counts: it has no link, or was asked for a beat.
    pub owes_since: Option<Instant>,
    /// When another store last reported losing it.
    doubted_at: Option<Instant>,
    /// From its latest beat on any link.
    pub horizon: Stamp,
    /// The latest term of ours that it has saved.
    pub recorded: Term,
    /// The least that its arrival clock showed at some moment, however slow its beats were.
    clock: (Stamp, Instant),
    /// When we last sent it a beat. `None` if one is due now.
    pub told_at: Option<Instant>,
    /// What that beat said of its own life, and of ours.
    pub told: Option<((Known, bool), Term)>,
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
}

impl Fellows {
    fn entry(&mut self, now: Instant, id: NodeId) -> &mut Fellow {
        self.table.entry(id).or_insert(Fellow {
            wanted: false,
            beat: None,
            number: 0,
            heard_at: now,
            owes_since: None,
            doubted_at: None,
            horizon: Stamp(0),
            recorded: Term::default(),
            clock: (Stamp(0), now),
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
                (fellow.owes_since, fellow.told_at) = (fellow.wanted.then_some(now), None);
            }
            fellow.wanted || fellow.beat.as_ref().is_some_and(|beat| beat.wants)
        });
        changed
    }

    /// When any was last heard.
    pub fn last_heard(&self) -> Instant {
        let linked = self.table.values().filter(|fellow| fellow.beat.is_some());
        linked.map(|fellow| fellow.heard_at).max().unwrap_or_default()
    }

    /// Makes a beat due to every fellow.
    pub fn tell_all(&mut self) {
        self.table.values_mut().for_each(|fellow| fellow.told_at = None);
    }

    /// A fellow that we have only found gone by trying may have died up to `unseen` before.
    pub fn link_down(&mut self, now: Instant, peer: &NodeId, unseen: Duration) {
        self.linked.swap_remove(peer);
        let Some(fellow) = self.table.get_mut(peer) else { return };
        let lately = |at: &Instant| now - *at <= 2 * unseen;
        let tried =
            fellow.doubted_at.filter(lately).or(fellow.told_at.filter(lately).and(Some(now)));
        let since = tried.map_or(now - TIMEOUT, |at| at - unseen).max(fellow.heard_at);
        fellow.owes_since = Some(fellow.owes_since.map_or(since, |owed| owed.min(since)));
        (fellow.told_at, fellow.number) = (None, 0);
        if fellow.beat.take().is_some() && fellow.wanted {
            self.tell_all();
        }
    }

    /// Another store has lost its link to `id`, so we try ours.
    pub fn doubt(&mut self, now: Instant, id: &NodeId, unseen: Duration) {
        let Some(fellow) = self.table.get_mut(id) else { return };
        if fellow.doubted_at.is_none_or(|at| now - at > unseen) {
            (fellow.doubted_at, fellow.told_at) = (Some(now), None);
        }
    }

    /// Whether we have heard `id` in this life, and have no link to it now.
    pub fn is_lost(&self, id: &NodeId) -> bool {
        !self.linked.contains(id) && self.table.get(id).is_some_and(|it| it.horizon > Stamp(0))
    }

    /// Returns whether the beat shows a life that we did not know.
    pub fn on_beat(&mut self, now: Instant, peer: NodeId, beat: Beat, own: Known) -> bool {
        let Beat { number, arrival, yours: (ours, saved), .. } = beat;
        let life = beat.own.life.process;
        let caught_up = beat.news.caught_up();
        let fellow = self.entry(now, peer);
        if fellow.beat.is_none() && fellow.number > number {
            return false;
        }
        (fellow.heard_at, fellow.owes_since) = (now, None);
        // Before its first beat it may have missed ours, which could not say what we saw of it.
        if beat.asks || fellow.beat.is_none() {
            fellow.told_at = None;
        }
        if fellow.beat.is_some() && fellow.number >= number {
            return false;
        }
        fellow.number = number;
        if saved && ours.life == own.life {
            fellow.recorded = ours.term().min(own.term());
        }
        let known = fellow.beat.as_ref().map(|_| fellow.clock(now));
        let told = (beat.clock.basis == Basis::InUse).then_some(beat.clock.time);
        fellow.clock = (known.max(told).unwrap_or_default(), now);
        (fellow.horizon, fellow.beat) = (beat.horizon, Some(beat));

        let old = self.seen.get(&peer).copied();
        let latest = old.filter(|_| !caught_up).map_or(arrival, |old| old.latest.max(arrival));
        let earlier =
            old.and_then(|old| if old.life == life { old.earlier } else { Some(old.latest) });
        self.seen.insert(peer, Seen { life, latest, earlier });
        old.is_none_or(|old| old.life != life)
    }

    /// Takes a beat that says [`Health::Failed`]. Its sender counts as silent `since` then.
    pub fn on_failed(&mut self, since: Instant, peer: &NodeId, beat: &Beat) {
        let Some(fellow) = self.table.get_mut(peer).filter(|it| it.number < beat.number) else {
            return;
        };
        (fellow.number, fellow.beat) = (beat.number, None);
        fellow.owes_since = Some(fellow.owes_since.map_or(since, |owed| owed.min(since)));
        fellow.told_at.take_if(|_| beat.asks);
    }

    /// Whether `id` is linked, and has not been silent for `limit` all the same. Its disk may have
    /// failed, or it may run on as a relay.
    pub fn is_in_reach(&self, now: Instant, id: &NodeId, limit: Duration) -> bool {
        self.linked.contains(id) && self.silence(now, id) < limit
    }

    /// What `peer` should be told of its earlier lives. `None` if we knew none.
    pub fn earlier(&self, peer: &NodeId) -> Option<Stamp> {
        // Before its first beat on this link, we cannot tell which life it is in.
        self.beat(peer).and(self.seen.get(peer)?.earlier)
    }

    /// The time that the arrival clocks of three operators' live fellows have reached. In a network of
    /// three stores, that of both.
    pub fn confirmed_time(&self, now: Instant, directory: &Directory) -> Stamp {
        let mut times = Map::<_, Stamp>::default();
        for (id, fellow) in self.table.iter().filter(|(_, fellow)| fellow.wanted) {
            if let Some(store) = directory.live_store(id) {
                let time = times.entry(store.operator_seat()).or_default();
                *time = fellow.clock(now).max(*time);
            }
        }
        let needed = if directory.len() > COPIES { COPIES } else { COPIES - 1 };
        times.sort_unstable_by(|_, a, _, b| b.cmp(a));
        times.get_index(needed - 1).map_or(Stamp(0), |(_, time)| *time)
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
        self.table.get(id).and_then(|it| it.owes_since).map_or(Duration::ZERO, |since| now - since)
    }
}
