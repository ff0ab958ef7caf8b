//! Routes inputs to the keeper, and what it wants done.

use std::time::Duration;

use base::{Identity, NodeId, Refusal, TopicId};
use ledger::{Lane, Ledger, Payer, Standing, Usage};
use membership::Directory;
use store::{Answer, Condition, DiskFault, Query, StoreError, Synced};

use super::Core;
use super::saved::Shelf;
use crate::api::{Call, Reply};
use crate::keeper::{Action, Caller, Host};
use crate::link::Links;
use crate::machine::{LinkId, Output};
use crate::transfer::{Served, Service, Transfer};
use crate::wire::frame::{Frame, KeeperNote, Work};
use crate::wire::proof::{KeyCache, SharedKey};

/// The rest of the node, as the keeper sees it.
struct Surroundings<'a> {
    identity: &'a Identity,
    keys: &'a mut KeyCache,
    links: &'a Links,
    ledger: &'a Ledger,
    transfer: &'a Transfer,
    directory: &'a Directory,
}

impl Host for Surroundings<'_> {
    fn shared_key(&mut self, origin: &NodeId) -> Option<SharedKey> {
        self.keys.get(self.identity, origin)
    }

    fn peer(&self, link: LinkId) -> Option<NodeId> {
        Some(self.links.get(link)?.peer)
    }

    fn standing(&self, link: LinkId) -> Option<Standing> {
        Some(self.ledger.standing(self.links.get(link)?.account))
    }

    fn lane(&self, topic: TopicId) -> Lane {
        self.transfer.lane(topic)
    }

    fn is_store(&self, node: &NodeId) -> bool {
        self.directory.live_store(node).is_some()
    }

    fn is_keeper(&self, node: &NodeId, topic: TopicId) -> bool {
        self.directory.group(topic.prefix()).keepers.contains(node)
    }
}

impl Core {
    pub(super) fn keeper_step(&mut self) -> bool {
        let Some(action) = self.keeper.as_mut().and_then(|it| it.poll(self.now)) else {
            return false;
        };
        match action {
            Action::Append(append) => {
                let closes = self.keeper.as_ref().and_then(|it| it.closes(append.record.topic()));
                let note = self.chapters.handle_append(self.now, &append, closes);
                self.append_after(note, append)
            }
            Action::Query { ticket, query } => {
                self.out.push(Output::Query { ticket, query: *query })
            }
            Action::Expire(expiry) => {
                self.ledger.allowances_mut().set_retention(expiry.retention);
                self.out.push(Output::Expire(expiry))
            }
            Action::Spans(spans) => self.out.push(Output::Spans(spans)),
            Action::SaveCount(value) => self.save(Shelf::Retention, &[], Some(value)),
            Action::SaveLineage(value) => self.save(Shelf::Lineage, &[], Some(value)),
            Action::SaveFloors((key, value)) => self.save(Shelf::Floors, &key, value),
            Action::Send(peer, note) => self.send_to(&peer, Frame::Keeper(Box::new(note))),
            Action::Served(served) => self.on_served(served),
            Action::Wrote(wrote) => self.on_wrote(wrote),
            Action::Stored { record, arrived } => {
                self.counters.copies_stored += 1;
                self.streams.handle_stored(self.now.instant, &record, arrived);
                self.bells_on_stored(&record, arrived);
            }
            Action::Alarm(alarm) => {
                let (chapters, cx) = self.chapters();
                chapters.handle_alarm(&cx, alarm)
            }
            Action::FirstPointer => self.streams_on_regrouping(),
            Action::Answered { caller, result } => match caller {
                Caller::Streams(ticket) => self.streams_on_answer(ticket, result),
                Caller::Bells(ticket) => self.bells_on_answer(ticket, result),
            },
            Action::Verdict { home, blame } => {
                self.auditor(|auditor, cx| auditor.handle_inspected(cx, home, blame))
            }
            Action::Replica(action) => self.for_replica(*action),
        }
        true
    }

    fn for_replica(&mut self, action: replica::Action) {
        let now = self.now.instant;
        match action {
            replica::Action::Send { peer, note } => {
                self.send_to(&peer, Frame::Replica(Box::new(note)))
            }
            replica::Action::Save(value) => self.save(Shelf::Replica, &[], Some(value)),
            replica::Action::NoteClock(clock) => self.out.push(Output::NoteClock(clock)),
            replica::Action::NoteUnsaved(it) => self.out.push(Output::NoteUnsaved(it)),
            replica::Action::Underpaid { arrived, copies } => {
                self.transfer.handle_underpaid(now, &mut self.ledger, arrived, copies)
            }
            replica::Action::VoteOut(store) => self.gossip.vote_out(now, store),
            replica::Action::Pardon(store) => self.gossip.pardon(now, store),
            replica::Action::Reconcile(peer) => self.gossip.reconcile(now, peer),
            replica::Action::Overtaken => self.twin.handle_overtaken(now),
            replica::Action::Changed => {
                self.streams_on_regrouping();
                self.dial_soon();
            }
            replica::Action::Query { .. }
            | replica::Action::Copy { .. }
            | replica::Action::Expired(..) => {
                unreachable!("the keeper carries these out")
            }
        }
    }

    pub(super) fn keeper_tick(&mut self) {
        let (now, informed) = (self.now.instant, self.is_informed());
        let Some(keeper) = &mut self.keeper else { return };
        keeper.tick(self.now);
        keeper.note_groups(self.now.instant, self.gossip.directory());
        let listing = self
            .credential
            .as_ref()
            .zip(Some(self.overlay.whereabouts().listing()))
            .filter(|_| informed && !self.twin.stands_by());
        let disk = self.ledger.allowances().budgets(now).disk.map(|disk| disk.budget);
        keeper.announce(self.now, &mut self.gossip, listing, disk);
        if let Some(credential) = &self.credential
            && self.gossip.owes_farewell(now, credential)
            && keeper.replica().report().handed_over
        {
            self.gossip.bid_farewell(now, credential, keeper.replica().heirs());
        }
    }

    pub(super) fn serve(&mut self, service: Service) {
        self.bells.handle_service(self.now.instant, &service);
        let queued = match service.work {
            Work::Store(_) => self.feed_queue(service.work.topic()),
            Work::Read(_) => Duration::ZERO,
        };
        let Self { keeper, now, identity, keys, links, ledger, transfer, .. } = self;
        let Some(keeper) = keeper else {
            let (owner, slot) = (service.owner, service.leg.slot);
            return self.on_served(Served { owner, slot, result: Err(Refusal::StaleView) });
        };
        let directory = self.gossip.directory();
        let mut host = Surroundings { identity, keys, links, ledger, transfer, directory };
        keeper.serve(*now, &mut host, &service, queued);
    }

    /// Reads the log for another part.
    pub(super) fn query(&mut self, caller: Caller, query: Query) {
        if let Some(keeper) = &mut self.keeper {
            keeper.query(caller, query);
        }
    }

    pub(super) fn on_appended(&mut self, count: usize, result: Result<Synced, StoreError>) {
        if let Some(keeper) = &mut self.keeper {
            keeper.handle_appended(self.now.instant, count, result);
        }
    }

    pub(super) fn on_answered(&mut self, ticket: u64, result: Result<Answer, StoreError>) {
        if let Some(keeper) = &mut self.keeper {
            keeper.handle_answer(self.now, ticket, result);
        }
    }

    pub(super) fn on_condition(&mut self, condition: Condition) {
        let Some(keeper) = &mut self.keeper else { return };
        keeper.handle_condition(self.now, condition);
        self.ledger.allowances_mut().set_disk(condition.max_bytes, condition.bytes);
    }

    /// `None` once a save has succeeded.
    pub(super) fn on_save_fault(&mut self, fault: Option<DiskFault>) {
        self.save_fault = fault;
        if let Some(keeper) = &mut self.keeper {
            keeper.handle_save_fault(fault);
        }
    }

    pub(super) fn on_keeper_note(&mut self, id: LinkId, note: KeeperNote) {
        let (Some(keeper), Some(link)) = (&mut self.keeper, self.links.get(id)) else { return };
        // A store dates copies before it lists itself.
        let is_open = link.member && matches!(note, KeeperNote::AskTime(_));
        if is_open || self.gossip.directory().ever_listed(&link.peer).is_some() {
            keeper.handle_note(self.now, link.peer, note);
        }
    }

    pub(super) fn on_replica_note(&mut self, id: LinkId, mut note: replica::Note) {
        let Self { keeper: Some(keeper), links, ledger, gossip, now, .. } = self else { return };
        let Some(link) = links.get(id) else { return };
        note.screen(|it| link.member && link.pedigree.as_deref() == Some(&it.pedigree()));
        keeper.replica_mut().bill(&link.peer, &mut note, |disk| {
            let payer = Payer::Operator(ledger.lineage(link.account));
            let (allowances, usage) = (ledger.allowances_mut(), Usage { disk, ..Usage::default() });
            let allowed = allowances.check(now.instant, payer, usage);
            allowed.inspect(|()| allowances.charge(now.instant, payer, usage)).is_ok()
        });
        if link.member || gossip.directory().ever_listed(&link.peer).is_some() {
            keeper.handle_replica_note(*now, link.peer, note);
        } else {
            keeper.replica_mut().on_outsiders_note(*now, link.peer, note);
        }
    }

    pub(super) fn keeper_link_up(&mut self, peer: NodeId) {
        if let Some(keeper) = &mut self.keeper {
            keeper.handle_link_up(self.now, peer);
            if self.links.to(&peer).is_some_and(|(_, link)| link.outcast) {
                keeper.replica_mut().cast_out(peer);
            }
        }
    }

    pub(super) fn keeper_link_down(&mut self, peer: NodeId) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica_mut().link_down(self.now, peer);
        }
    }

    pub(super) fn keeper_on_directory(&mut self) {
        let directory = self.gossip.directory();
        self.twin.handle_directory(self.now.instant, directory);
        if let Some(keeper) = &mut self.keeper {
            keeper.replica_mut().set_directory(self.now, directory);
            keeper.note_groups(self.now.instant, directory);
        }
        self.auditor.handle_directory(directory);
        self.streams_on_regrouping();
    }

    /// `count` of the replica's saves are on disk.
    pub(super) fn keeper_on_saved(&mut self, count: usize) {
        if let Some(keeper) = &mut self.keeper {
            keeper.replica_mut().saved(count);
        }
    }

    /// The stores that the replica needs links to, beside its fellows.
    pub(super) fn keeper_wants(&self) -> impl Iterator<Item = NodeId> {
        self.keeper.iter().flat_map(|keeper| keeper.replica().wanted())
    }

    pub(super) fn give_up(&mut self, call: Call, store: NodeId) {
        let done = self.keeper.as_mut().is_some_and(|it| it.replica_mut().give_up(self.now, store));
        if let Some(keeper) = self.keeper.as_ref().filter(|_| done) {
            self.gossip.give_up(self.now.instant, &keeper.replica().given_up());
        }
        self.reply(call, Reply::GivenUp(done));
    }

    pub(super) fn leave(&mut self) {
        if let Some(keeper) = &mut self.keeper {
            keeper.leave(self.now);
        }
    }
}
