//! Routes inputs to the keeper, and what it wants done.

use base::{Instant, NodeId};
use store::Condition;

use super::Core;
use super::saved::Shelf;
use crate::keeper::lookup::Lookup;
use crate::machine::{LinkId, Output};
use crate::wire::frame::{Frame, KeeperNote};

impl Core {
    pub(super) fn keeper_step(&mut self) -> bool {
        let action = self.keeper.as_mut().and_then(|keeper| keeper.replica.poll());
        action.map(|action| self.for_replica(action)).is_some() || self.inspections_step()
    }

    pub(super) fn keeper_next_wake(&self) -> Instant {
        Instant::MAX
    }

    pub(super) fn keeper_wake(&mut self) {}

    pub(super) fn keeper_tick(&mut self) {
        self.expire_backlog();
        self.run_audits();
        self.tick_retention();
        let (now, founder) = (self.now.instant, self.is_founder());
        let Some(keeper) = &mut self.keeper else { return };
        keeper.arrivals.raise(now, keeper.replica.arrival_floor());
        keeper.replica.tick(
            self.now,
            replica::Arrival { clock: keeper.arrivals.read(now), durable: keeper.arrivals.durable },
        );
        if keeper.leaving && keeper.replica.report().drained {
            self.gossip.leave(now);
        }
        // A store announces itself once it knows the directory, which may already list it.
        if let (Some(credential), Some(address)) = (&self.credential, self.address)
            && !keeper.leaving
            && (self.gossip.is_synced() || founder)
        {
            if self.gossip.directory().store(&self.id).is_none() {
                keeper.replica.found_unlisted();
            }
            self.gossip.join(now, credential.clone(), address);
        }
    }

    fn tick_retention(&mut self) {
        let Some(keeper) = &mut self.keeper else { return };
        let asked = keeper.retention.tick(self.now, keeper.replica.wanted());
        keeper.inspections.tick(self.now.instant, keeper.retention.owed(self.now), &keeper.replica);
        self.out.push(Output::Expire(keeper.retention.expiry()));
        if let Some(value) = keeper.retention.take_save(self.now.instant) {
            self.save(Shelf::Retention, &[], Some(value));
        }
        for peer in asked {
            self.send_to(&peer, Frame::Keeper(Box::new(KeeperNote::AskTime(self.now.instant))));
        }
    }

    pub(super) fn on_keeper_note(&mut self, id: LinkId, note: KeeperNote) {
        let (Some(keeper), Some(link)) = (&mut self.keeper, self.links.get(id)) else { return };
        match note {
            _ if self.gossip.directory().store(&link.peer).is_none() => {}
            KeeperNote::AskTime(asked) => {
                let note = KeeperNote::Time(asked, keeper.retention.reckoning(self.now));
                self.send(id, Frame::Keeper(Box::new(note)));
            }
            KeeperNote::Time(asked, it) => {
                keeper.retention.on_reckoning(self.now.instant, link.peer, asked, it)
            }
            KeeperNote::Challenge { entry, nonce } => {
                let peer = link.peer;
                if keeper.replica.keepers(entry.topic.prefix()).contains(&peer)
                    && keeper.challengers.insert(peer)
                {
                    let query =
                        store::Query::Fetch { entries: vec![entry], max_bytes: base::MAX_RECORD };
                    self.query(Lookup::Challenge { peer, nonce }, query);
                }
            }
            KeeperNote::Shown(digest) => keeper.inspections.on_shown(link.peer, digest),
            KeeperNote::Inspect(record) => {
                let keepers = keeper.replica.keepers(record.topic().prefix());
                let is_home = |id| keepers.iter().take(base::COPIES).any(|it| *it == id);
                if is_home(link.peer) && !is_home(self.id) {
                    keeper.inspections.on_lead(record, &keeper.replica);
                }
            }
        }
    }

    pub(crate) fn keeper_link_up(&mut self, peer: NodeId) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.link_up(self.now, peer);
            keeper.retention.link_up(peer);
        }
    }

    pub(super) fn keeper_link_down(&mut self, peer: NodeId) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.link_down(self.now, peer);
        }
    }

    pub(super) fn keeper_on_directory(&mut self) {
        self.look_for_twin(false);
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.set_directory(self.now, self.gossip.directory());
        }
        let directory = self.gossip.directory();
        self.audits.forget(|id| directory.store(id).is_none_or(|store| !store.live));
        self.review_feeds();
    }

    /// `count` of the replica's saves are on disk.
    pub(super) fn keeper_on_saved(&mut self, count: usize) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.saved(count);
        }
    }

    /// The stores that the replica needs links to, beside its fellows.
    pub(crate) fn keeper_wants(&self) -> impl Iterator<Item = NodeId> {
        self.keeper.iter().flat_map(|keeper| keeper.replica.wanted())
    }

    pub(super) fn on_replica_note(&mut self, id: LinkId, note: replica::Note) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica.on_note(self.now, self.links.open[&id].peer, note);
            keeper.arrivals.raise(self.now.instant, keeper.replica.arrival_floor());
        }
    }

    fn for_replica(&mut self, action: replica::Action) {
        let now = self.now.instant;
        match action {
            replica::Action::Send { peer, note } => {
                self.send_to(&peer, Frame::Replica(Box::new(note)))
            }
            replica::Action::Query { ticket, query } => self.query(Lookup::Replica(ticket), query),
            replica::Action::Copy { record, age, stored_at } => {
                if let Some(keeper) = &mut self.keeper {
                    keeper.copy(self.now, record, age, stored_at, &mut self.out);
                }
            }
            replica::Action::Save(value) => self.save(Shelf::Replica, &[], Some(value)),
            replica::Action::VoteOut(store) => self.gossip.vote_out(now, store),
            replica::Action::Pardon(store) => self.gossip.pardon(now, store),
            replica::Action::Reconcile(peer) => self.gossip.reconcile(now, peer),
            replica::Action::Overtaken => self.look_for_twin(true),
            replica::Action::Changed => {
                if let Some(keeper) = &mut self.keeper {
                    keeper.changed = now;
                    keeper.arrivals.raise(now, keeper.replica.arrival_floor());
                }
                self.review_feeds();
                self.dial_soon();
            }
        }
    }

    pub(crate) fn on_condition(&mut self, condition: Condition) {
        let Some(keeper) = &mut self.keeper else { return };
        keeper.condition = condition;
        keeper.replica.set_condition(self.now, condition);
        self.ledger.set_disk_use(condition.bytes as f32 / condition.max_bytes.max(1) as f32);
    }

    pub(crate) fn leave(&mut self) {
        if let Some(keeper) = &mut self.keeper {
            keeper.leaving = true;
            keeper.replica.retire(self.now);
        }
    }
}
