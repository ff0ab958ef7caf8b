//! How a life begins, and what it leaves for the next.

use base::{NodeId, Now, Span, Stamp};
use membership::Directory;

use super::Replica;
use crate::answering::{broken_by, carries_on, keeps_life};
use crate::api::{Action, Intact, Setup};
use crate::clock::Clock;
use crate::context::Context;
use crate::delays::PROOF_LIFE;
use crate::fellows::Fellows;
use crate::generation::Generation;
use crate::heart::Heart;
use crate::lives::Lives;
use crate::memory::{Disk, Roll, Saved};
use crate::note::Health;
use crate::port::{Port, Saves, Throttle};
use crate::recovery::Recovery;
use crate::retries::Outages;
use crate::serve::Server;
use crate::settling::Settling;
use crate::share::{Share, State};

impl Replica {
    pub fn new(setup: Setup, directory: &Directory, now: Now) -> Self {
        let Setup { config, identity, condition, saved, intact, seed } = setup;
        let saved = saved.filter(|it| !Self::is_foreign(&identity.id(), it));
        let saved = saved.as_deref().and_then(|it| Saved::decode(it, directory));
        // A state that cannot be ours counts as a lost one.
        let saved = saved.filter(|it| broken_by(it).is_none());
        let same_life = saved.as_ref().is_some_and(|it| keeps_life(intact, it));
        let carried = if let Intact::ByMemory { clock } = intact { clock } else { None };
        let carried = carried.filter(|_| same_life);
        let recovery = Recovery::new(&condition, saved.as_ref(), intact, same_life);
        let awaited = saved.as_ref().and_then(|it| it.awaited);
        let is_other_log = awaited.is_some_and(|it| recovery.is_other_log(&condition, it));
        let Saved { memories, seen, anchor, roll, generation, seals, heirs, watermark, .. } =
            saved.unwrap_or_default();
        let intact =
            matches!(intact, Intact::ByMarker | Intact::ByMemory { .. }) && roll.life.number > 0;
        let ((life, waits), sure_round) = match same_life {
            true => ((roll.life, true), roll.sure_round),
            false => (roll.life.next(seed, intact && !roll.resuming.is_empty()), 0),
        };
        let stopped_at = roll.stopped_at.filter(|_| intact);
        let left_off = stopped_at.max(carried);
        let shares = memories.into_iter().map(|mut memory| {
            // A carried clock has also run while the process was down.
            memory.whole.resume(stopped_at.unwrap_or(condition.last_arrival));
            let waited = waits && roll.resuming.contains(&memory.epoch);
            let was_sound = intact && (memory.disk == Disk::Sound || waited);
            if !same_life || recovery.outset.lossy {
                memory.disk = memory.disk.min(recovery.disk(false));
            }
            memory.resuming = was_sound && memory.disk != Disk::Sound;
            if is_other_log && memory.losers.has(&identity.id()) {
                memory.losers.on_uncounted_loss(identity.id());
            }
            Share::new(memory, State::Dormant)
        });
        let mut clock = Clock::new(now, condition.last_arrival, anchor);
        carried.inspect(|time| clock.carry_on(condition.last_arrival.max(*time)));
        let mut saves = Saves::default();
        saves.doubts = saves.request();
        let mut replica = Self {
            shares: shares.collect(),
            server: Server::new(config.repair_rate, seed),
            settling: Settling::new(&watermark, condition.last_arrival),
            heart: Heart::new(condition.last_arrival),
            plans: <_>::default(),
            condition,
            recovery,
            clock,
            unable_until: now.instant,
            retiring: false,
            overtaken: false,
            was_bereft: false,
            stopped_at: None,
            cx: Context {
                intake: Throttle::new(config.repair_rate),
                config,
                me: identity.id(),
                lives: Lives::new(identity, life, sure_round, roll.others, seals),
                absent: roll.absent,
                outages: Outages::new(now.instant, &condition),
                generation,
                heirs,
                ceiling: Generation::default(),
                now,
                directory: Directory::default(),
                fellows: Fellows { seen: seen.into_iter().collect(), ..Fellows::default() },
                outcasts: <_>::default(),
                port: Port::default(),
                saves,
                hold_paid_until: now.instant,
                health: Health::Able,
                room: 0,
                bytes: 0,
                wants_changed: false,
                hold_until: now.instant + PROOF_LIFE,
                earlier: None,
                caught_up: same_life && roll.caught_up,
                is_unmended: false,
                has_unreadable: false,
                clock_in_use: false,
                left_off,
                consulted: <_>::default(),
                may_depart: false,
                departure_awaits: <_>::default(),
                alone_at: now.instant,
            },
        };
        let fenced = replica.cx.lives.others().into_iter().filter(|(_, (.., floor))| *floor > 0);
        fenced.for_each(|(id, _)| replica.cx.absent.note_fence(Span::ALL, id));
        replica.follow(directory);
        replica.settling.resume(&replica.cx, watermark);
        replica.shares.iter_mut().for_each(|share| share.carry_on(now.instant));
        replica.advance();
        replica
    }

    /// Whether another store than `me` wrote `saved`. It then says nothing of what `me` has lost.
    pub fn is_foreign(me: &NodeId, saved: &[u8]) -> bool {
        Saved::decode(saved, &Directory::default())
            .is_some_and(|saved| saved.roll.life.is_foreign_to(me))
    }

    /// The process is ending, with its arrival clock at `clock`. No other call may follow.
    pub fn stop(&mut self, now: Now, clock: Stamp) {
        (self.cx.now, self.stopped_at) = (now, Some(clock));
        self.save();
    }

    pub(super) fn save(&mut self) {
        let Context {
            fellows, lives, absent, saves, port, now, caught_up, generation, heirs, ..
        } = &mut self.cx;
        // While the directory may be incomplete, so may the list of our fellows.
        if !self.shares.is_empty() && self.shares.iter().all(Share::is_ready) {
            fellows.seen.retain(|id, _| fellows.table.contains_key(id));
            lives.retain(|id| fellows.table.contains_key(id));
            absent.prune(lives, |id| fellows.table.contains_key(id));
        }
        let resuming = self.shares.iter().filter(|share| share.is_resuming());
        let saved = Saved {
            memories: self.shares.iter().map(|share| share.memory.clone()).collect(),
            seen: fellows.seen.iter().map(|(id, seen)| (*id, *seen)).collect(),
            can_vouch: self.recovery.can_vouch,
            mended: self.recovery.mended,
            awaited: self.recovery.is_unmended(&self.condition).then_some(self.condition.full_len),
            generation: *generation,
            seals: lives.seals(),
            heirs: heirs.clone(),
            watermark: self.settling.watermark(),
            away: Vec::new(),
            anchor: self.clock.anchor(*now),
            roll: Roll {
                life: lives.own().life,
                sure_round: lives.sure_round,
                outset: self.recovery.outset,
                caught_up: *caught_up,
                resuming: resuming.map(|share| share.memory.epoch).collect(),
                others: lives.others(),
                absent: absent.clone(),
                fork: self.recovery.fork,
                stopped_at: self.stopped_at,
            },
        };
        assert_eq!(broken_by(&saved), None);
        let mut ready = self.shares.iter().filter(|share| share.is_ready());
        assert!(ready.all(|share| carries_on(&share.memory)), "a ready keeper doubts its disk");
        port.actions.push_back(Action::Save(saved.encode()));
        saves.started += 1;
        saves.due = false;
    }
}
