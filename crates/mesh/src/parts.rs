//! Connects the ledger, the directory's gossip and the replica to links and the disk.

use base::NodeId;
use store::Condition;

use crate::core::Core;
use crate::keeper::lookup::Lookup;
use crate::machine::{LinkId, Output};
use crate::saved::Shelf;
use crate::wire::frame::Frame;

impl Core {
    pub(crate) fn tick_parts(&mut self) {
        let now = self.now.instant;
        self.ledger.tick(now);
        self.gossip.tick(now);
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
            && (self.gossip.is_synced() || self.dials.joining.bootstrap.is_empty())
        {
            if self.gossip.directory().store(&self.id).is_none() {
                keeper.replica.found_unlisted();
            }
            self.gossip.join(now, credential.clone(), address);
        }
    }

    /// Carries out one thing that a part wants done. Returns whether there was any.
    pub(crate) fn carry_out_an_action(&mut self) -> bool {
        if let Some(action) = self.gossip.poll() {
            self.for_gossip(action);
        } else if let Some(action) = self.keeper.as_mut().and_then(|keeper| keeper.replica.poll()) {
            self.for_replica(action);
        } else if let Some(action) = self.ledger.poll() {
            self.for_ledger(action);
        } else {
            return false;
        }
        true
    }

    fn for_gossip(&mut self, action: membership::Action) {
        match action {
            membership::Action::Send { peer, note } => {
                self.send_to(&peer, Frame::Gossip(Box::new(note)))
            }
            membership::Action::Save { key, value } => self.save(Shelf::Directory, &key, value),
            membership::Action::Changed => {
                if let Some(keeper) = &mut self.keeper {
                    keeper.replica.set_directory(self.now, self.gossip.directory());
                }
                self.review_feeds();
                self.plan_overlay();
                self.dial_soon();
            }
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

    fn for_ledger(&mut self, action: ledger::Action) {
        match action {
            ledger::Action::Save { peer, value } => self.save(Shelf::Ledger, &peer.0, value),
            ledger::Action::Send { account, note } => {
                if let Some(link) = self.links.of_account(account) {
                    // Receipts go first, so that the peer has earned what we are about to sign for.
                    self.flush_receipts(link);
                    self.send(link, Frame::Ledger(Box::new(note)));
                }
            }
            ledger::Action::Probe { account } => {
                self.links.of_account(account).into_iter().for_each(|link| self.probe(link))
            }
            ledger::Action::Changed { account } => {
                let Some(id) = self.links.of_account(account) else { return };
                self.out
                    .push(Output::Rank { link: id, rank: self.ledger.standing(account).rank() });
                if !self.ledger.trusted(account)
                    && std::mem::take(&mut self.links.open[&id].sourced)
                {
                    self.drop_sources_of(id);
                }
            }
        }
    }

    pub(crate) fn on_ledger_note(&mut self, id: LinkId, note: ledger::Note) {
        if let Err(violation) =
            self.ledger.on_note(self.now.instant, self.links.open[&id].account, note)
        {
            self.close(id, &violation.to_string());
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

    fn send_to(&mut self, peer: &NodeId, frame: Frame) {
        if let Some((link, _)) = self.links.to(peer) {
            self.send(link, frame);
        }
    }
}
