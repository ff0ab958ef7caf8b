//! What all of a store's spans have in common.

use std::time::Duration;

use base::{COPIES, Instant, NodeId, Now, Set, Stamp};
use membership::{Directory, Heirs};

use crate::absent::Absent;
use crate::api::Config;
use crate::fellows::Fellows;
use crate::generation::Generation;
use crate::lives::{Known, Lives};
use crate::memory::{Disk, Memory, Stage};
use crate::note::{Health, Integrity};
use crate::port::{Port, Saves, Throttle};
use crate::retries::Outages;

/// A former keeper may be this many times slower than our `repair_rate`, since many copy from it at once.
const SLACK: f64 = 16.0;

#[derive(Debug)]
pub(crate) struct Context {
    pub config: Config,
    pub me: NodeId,
    pub now: Now,
    pub directory: Directory,
    pub fellows: Fellows,
    /// The linked peers that were admitted to the network, and are no members.
    pub outcasts: Set<NodeId>,
    pub lives: Lives,
    pub absent: Absent,
    pub outages: Outages,
    /// The highest that we have had in any span.
    pub generation: Generation,
    /// The groups that we have handed over to, the latest last. See [`heirs`](crate::heirs).
    pub heirs: Vec<Heirs>,
    /// See [`Generation::ceiling`].
    pub ceiling: Generation,
    pub port: Port,
    pub saves: Saves,
    pub intake: Throttle,
    /// Until when former keepers have paid for us to refuse reads. See [`relief`](crate::relief).
    pub hold_paid_until: Instant,
    pub health: Health,
    /// The bytes that the log could still take.
    pub room: u64,
    /// Those that it holds, rounded up to a power of two.
    pub bytes: u64,
    /// The stores that we need links to may be different now.
    pub wants_changed: bool,
    /// A merge makes us ready only if it starts at this time or later.
    pub hold_until: Instant,
    /// The highest arrival that any fellow saw in our earlier lives, if one knew such a life.
    pub earlier: Option<Stamp>,
    /// At some time in this life, every span that we kept was ready.
    pub caught_up: bool,
    /// Our log has lost messages, and no catch-up has made that good.
    pub is_unmended: bool,
    /// See [`store::Condition::unreadable`].
    pub has_unreadable: bool,
    /// We have the clock that the keepers share.
    pub clock_in_use: bool,
    /// Where the arrival clock of our last life ended, if we know.
    pub left_off: Option<Stamp>,
    /// The keepers of other spans whose word a vote of ours depends on.
    pub consulted: Set<NodeId>,
    /// We are retiring beside silent fellows, and our departure would stop no span that is served.
    pub may_depart: bool,
    /// We are to leave, and put off retiring for these stores. See [`review_departure`](crate::vote::review_departure).
    pub departure_awaits: Set<NodeId>,
    /// When we last had no fellow in reach.
    pub alone_at: Instant,
}

impl Context {
    pub fn silence(&self, id: &NodeId) -> Duration {
        self.fellows.silence(self.now.instant, id)
    }

    /// How long a store can be dead before its watcher knows.
    pub fn unseen(&self) -> Duration {
        self.config.repair_after / 2
    }

    pub fn is_silent(&self, id: &NodeId) -> bool {
        self.silence(id) >= self.config.repair_after
    }

    /// Whether the copies of `id` count towards three.
    pub fn vouches(&self, id: &NodeId) -> bool {
        !self.fellows.distrusted.contains(id)
            && self.fellows.health(id) != Health::Retiring
            && self.lives.of(id).fenced().is_none()
    }

    /// Whether we take copies that no catch-up needs.
    pub fn can_copy(&self) -> bool {
        matches!(self.health, Health::Able | Health::Crowded(_))
    }

    pub fn is_in_reach(&self, id: &NodeId) -> bool {
        self.fellows.is_in_reach(self.now.instant, id, self.config.repair_after)
    }

    /// Whether we want to hear from `id`, and cannot.
    pub fn is_missing(&self, id: &NodeId) -> bool {
        self.fellows.is_wanted(id) && !self.is_in_reach(id)
    }

    /// Whether `id` is or was a store. A successor on its serial takes its listing away, so the
    /// directory alone cannot say.
    pub fn knows(&self, id: &NodeId) -> bool {
        self.directory.ever_listed(id).is_some() || self.fellows.table.contains_key(id)
    }

    /// Whether `id` is a revoked store. Only its link shows that, if a successor has replaced its listing.
    pub fn is_revoked(&self, id: &NodeId) -> bool {
        self.directory.is_revoked_store(id) || self.is_unlisted_outcast(id)
    }

    pub fn is_unlisted_outcast(&self, id: &NodeId) -> bool {
        self.outcasts.contains(id) && self.directory.ever_listed(id).is_none()
    }

    pub fn check_company(&mut self) {
        if self.fellows.wanted().all(|id| self.fellows.beat(&id).is_none() || self.is_silent(&id)) {
            self.alone_at = self.now.instant;
        }
    }

    /// Whether `id` has been silent for `vote_out_after`. That counts from when we last heard nobody
    /// at all, when the fault was likely ours.
    pub fn is_long_gone(&self, id: &NodeId) -> bool {
        self.silence(id).min(self.now.instant - self.alone_at) >= self.config.vote_out_after
    }

    /// Whether an operator is said to have given `id` up for good. It then stands for an empty disk.
    pub fn is_dead(&self, id: &NodeId) -> bool {
        (self.config.dead.contains(id) || self.absent.is_given_up(id)) && !self.is_in_reach(id)
    }

    /// Whether our own operator has, or those of two fellows say so themselves.
    pub fn is_surely_dead(&self, id: &NodeId) -> bool {
        let says_so = |fellow: &NodeId| {
            self.fellows.beat(fellow).is_some_and(|it| it.news.given_up_here.contains(id))
        };
        let operators = || {
            let stores = self.fellows.wanted().filter(says_so);
            stores.filter_map(|it| Some(self.directory.live_store(&it)?.operator))
        };
        self.is_dead(id)
            && (self.config.dead.contains(id)
                || self.absent.here.contains(id)
                || operators().min() != operators().max())
    }

    /// Those of `stores` that stand for empty disks. A fellow that lies counts as one lost disk, so its
    /// word may stand for no more than one.
    pub fn written_off(&self, stores: &[NodeId]) -> Vec<NodeId> {
        let mut hearsay = self.absent.given_up().iter().map(|it| it.0);
        let taken =
            hearsay.find(|id| stores.contains(id) && self.is_dead(id) && !self.is_surely_dead(id));
        stores.iter().copied().filter(|id| self.is_surely_dead(id)).chain(taken).collect()
    }

    /// A former keeper has brought so many `bytes`, and paid for them.
    pub fn credit_hold(&mut self, bytes: usize) {
        self.hold_paid_until =
            self.hold_paid_until.max(self.now.instant) + self.time_to_bring(bytes);
    }

    pub fn time_to_bring(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(SLACK * bytes as f64 / self.config.repair_rate.max(1) as f64)
    }

    /// Takes what somebody knows of another store. See [`Saves::pledges`].
    pub fn learn(&mut self, id: NodeId, known: Known) {
        if id != self.me && self.knows(&id) && self.lives.learn(id, known) {
            self.absent.on_life(&self.lives, id);
            self.saves.pledges = self.saves.request();
        }
    }

    /// Whether a fellow knows of more than a disk that started at `mark`. An empty one is whole
    /// only in a store's first life.
    pub fn refutes(&self, mark: Stamp) -> bool {
        self.earlier.is_some_and(|earlier| mark == Stamp(0) || mark < earlier)
    }

    /// Fellows hear of a write only after it is acknowledged, so their word cannot show that a disk
    /// lacks none. It makes a disk whole only in a span where we can have taken no writes.
    pub fn integrity(&self, memory: &Memory) -> Integrity {
        match memory.disk {
            _ if memory.losers.has(&self.me) => Integrity::Lossy,
            Disk::Sound => Integrity::Whole,
            Disk::Damaged => Integrity::Lossy,
            Disk::Unused(mark) if self.is_attested(memory, mark) => Integrity::Whole,
            Disk::Unproven(_) | Disk::Unused(_) => Integrity::Unknown,
        }
    }

    /// Whether fellows confirm that our disk, which started at `mark`, has come as far as they saw.
    fn is_attested(&self, memory: &Memory, mark: Stamp) -> bool {
        let vouching = self.fellows.table.iter().filter_map(|(id, fellow)| {
            let beat = fellow.beat.as_ref()?;
            (beat.news.can_vouch && memory.members().any(|member| member == id)).then_some(beat)
        });
        // Of two that vouch, one may have lost its disk together with us.
        let needed = if memory.keepers.len() > COPIES { 2 } else { 1 };
        let confirming = vouching.filter(|beat| mark == Stamp(0) || beat.earlier.is_some());
        // A mark from before an earlier start is also refuted by what we copied after it.
        confirming.count() >= needed && !self.refutes(mark)
    }

    /// Goes on to a generation that another store has named, in the span of `memory` if we have
    /// one. Returns as much of it as we believe. See [`Saves::pledges`].
    pub fn reach(&mut self, memory: Option<&mut Memory>, told: Generation) -> Generation {
        let believed = told.min(self.ceiling);
        for own in memory.map(|it| &mut it.generation).into_iter().chain([&mut self.generation]) {
            if *own < believed {
                *own = believed;
                self.saves.pledges = self.saves.request();
            }
        }
        believed
    }

    /// Notes that another store shares the epoch. See [`Saves::pledges`].
    pub fn pledge(&mut self, memory: &mut Memory) {
        if memory.stage == Stage::Unheard {
            memory.stage = Stage::Pledged;
            self.saves.pledges = self.saves.request();
        }
    }
}
