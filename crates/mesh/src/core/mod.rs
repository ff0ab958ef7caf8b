//! Routes each input to its part, and each part's actions onward. It decides nothing.
//!
//! A part has one file here. `*_step` carries out one of its actions, `*_wake` runs its timers that
//! are due, and `*_tick` comes twice a second.

mod auditor;
mod bells;
mod chapters;
mod client;
mod clock;
mod frames;
mod gossip;
mod keeper;
mod ledger;
mod lines;
mod order;
mod overlay;
mod saved;
mod status;
mod streams;
mod transfer;
mod twin;

use std::sync::Arc;
use std::time::Duration;

use ::ledger::Ledger;
use base::{Identity, Instant, NodeId, Now};
use membership::{Credential, Gossip};

use self::saved::{Saved, Saving, Shelf};
pub use self::saved::{is_anothers, is_foreign};
use crate::api::{Call, Command, Counters, Reply};
use crate::bells::Bells;
use crate::calls::OpenCalls;
use crate::chapters::Chapters;
use crate::client::Client;
use crate::clocks::Clocks;
use crate::health::{Mismatch, Mismatches};
use crate::keeper::Keeper;
use crate::keeper::auditor::Auditor;
use crate::lines::Lines;
use crate::link::Links;
use crate::machine::{Input, LinkId, Machine, Output, Setup};
use crate::order::Order;
use crate::overlay::Overlay;
use crate::overlay::twin::Twin;
use crate::standstill::Standstill;
use crate::streams::Streams;
use crate::transfer::Transfer;
use crate::wire::frame::Frame;
use crate::wire::proof::KeyCache;

const TICK: Duration = Duration::from_millis(500);

/// Every decision of one node.
pub struct Core {
    id: NodeId,
    identity: Arc<Identity>,
    credential: Option<Credential>,
    started: Instant,
    rng: fastrand::Rng,
    counters: Counters,

    ledger: Ledger,
    gossip: Gossip,
    saving: Saving,
    save_fault: Option<store::DiskFault>,
    next_tick: Instant,

    links: Links,
    overlay: Overlay,
    twin: Twin,
    clocks: Clocks,
    standstill: Standstill,
    mismatches: Mismatches,
    transfer: Transfer,
    keeper: Option<Box<Keeper>>,
    auditor: Auditor,
    client: Client,
    keys: KeyCache,
    bells: Bells,
    streams: Streams,
    chapters: Chapters,
    order: Order,
    calls: OpenCalls,
    lines: Lines,

    // What one call of `handle` works with. Queues keep modules from calling back into each other.
    now: Now,
    out: Vec<Output>,
}

impl Machine for Core {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        self.now = now;
        // What the start has saved. Each later save would be confirmed in the place of one of those.
        out.append(&mut self.out);
        std::mem::swap(&mut self.out, out);
        self.clocks.handle_time(now);
        if let Some(input) = self.twin.screen_input(now.instant, input) {
            self.route(input);
        }
        while self.step() {}
        self.twin.screen_outputs(&mut self.out);
        while self.twin_step() {}
        std::mem::swap(&mut self.out, out);
    }

    fn next_wake(&self) -> Instant {
        (self.next_tick)
            .min(self.overlay.next_wake())
            .min(self.transfer_next_wake())
            .min(self.lines.next_wake(self.now.instant))
            .min(self.client.next_wake(self.now.instant))
            .min(self.bells.next_wake())
            .min(self.streams_next_wake())
            .min(self.order.next_wake())
    }
}

impl Core {
    pub fn new(setup: Setup, now: Now) -> Self {
        let Setup { identity, charter, .. } = setup;
        let (id, mut saved) = (identity.id(), Saved(setup.saved));
        let mut ledger = Ledger::new(
            setup.ledger,
            identity.clone(),
            charter.network(),
            saved.accounts(),
            now.instant,
        );
        ledger.allowances_mut().resume(now, saved.take(Shelf::Meters));
        let gossip = Gossip::new(
            charter.clone(),
            identity.clone(),
            setup.directory,
            saved.take(Shelf::Directory),
        );
        let last_arrival = setup.store.as_ref().map(|store| store.condition.last_arrival);
        let bells = Bells::new(last_arrival, fastrand::Rng::with_seed(setup.seed.swap_bytes()));
        let keeper = setup.store.map(|store| {
            ledger.allowances_mut().set_disk(store.condition.max_bytes, store.condition.bytes);
            let saved = crate::keeper::Saved {
                replica: saved.take_one(Shelf::Replica),
                count: saved.take_one(Shelf::Retention),
                lineage: saved.take_one(Shelf::Lineage),
                floors: saved.take(Shelf::Floors),
            };
            Box::new(Keeper::new(
                now,
                store,
                identity.clone(),
                gossip.directory(),
                saved,
                setup.seed,
            ))
        });
        let twin = Twin::new(now, id, keeper.is_some(), setup.address, setup.seed);
        let mut rng = fastrand::Rng::with_seed(setup.seed);
        let mut transfer =
            Transfer::new(id, setup.credential.is_some(), charter.clone(), rng.fork());
        transfer.resume(saved.take(Shelf::Replays));
        let client = Client::new(rng.fork());
        let auditor = Auditor::new(rng.fork());
        let config = crate::overlay::Config {
            id,
            charter,
            credential: setup.credential.clone(),
            address: setup.address,
            stores: keeper.is_some(),
            secret: blake3::keyed_hash(&identity.seed(), &setup.seed.to_le_bytes()).into(),
            bootstrap: setup.bootstrap,
            cells: setup.cells,
            seed: rng.u64(..),
            partners: saved.take_one(Shelf::Partners),
            signers: saved.take_one(Shelf::Signers),
            deposits: saved.take(Shelf::Deposits),
            copies: saved.take(Shelf::Copies),
        };
        let overlay = Overlay::new(config, now.instant);
        let mut core = Self {
            id,
            identity,
            credential: setup.credential,
            started: now.instant,
            rng,
            counters: Counters::default(),
            ledger,
            gossip,
            saving: Saving::default(),
            save_fault: None,
            next_tick: now.instant,

            links: Links::default(),
            overlay,
            twin,
            transfer,
            keeper,
            auditor,
            client,
            clocks: Clocks::new(now),
            mismatches: Mismatches::default(),
            standstill: Standstill::default(),
            keys: KeyCache::default(),
            bells,
            streams: Streams::new(now, setup.feeds, saved.take(Shelf::Watchers)),
            chapters: Chapters::new(fastrand::Rng::with_seed(!setup.seed))
                .with_strays(now.instant, saved.take(Shelf::Strays).into_iter().map(|it| it.1)),
            order: Order::default(),
            calls: OpenCalls::default(),
            lines: Lines::new(now.instant, !setup.is_new),

            now,
            out: Vec::new(),
        };
        for shelf in [Shelf::Voided, Shelf::Senders] {
            saved.take(shelf).iter().for_each(|it| core.save(shelf, &it.0, None));
        }
        core.overlay(Overlay::on_directory);
        core.twin.handle_start(now.instant, core.gossip.directory());
        core
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    fn send(&mut self, link: LinkId, frame: Frame) {
        if self.links.get(link).is_some() {
            let riders = self.streams.riders(self.now.instant, link, &frame).into_iter();
            riders.chain([frame]).for_each(|frame| self.dispatch(link, frame));
        }
    }

    fn send_to(&mut self, peer: &NodeId, frame: Frame) {
        if let Some((link, _)) = self.links.to(peer) {
            self.send(link, frame);
        }
    }

    fn route(&mut self, input: Input) {
        let now = self.now.instant;
        match input {
            Input::Wake => self.on_wake(),
            Input::Stop => {
                self.ledger.allowances_mut().save_all(now);
                self.keeper.iter_mut().for_each(|keeper| keeper.stop(self.now));
            }
            Input::LinkUp { link, peer, address, dialed } => {
                self.overlay(|overlay, cx| overlay.on_link_up(cx, link, peer, address, dialed))
            }
            Input::LinkDown { link } => self.overlay(|overlay, cx| overlay.on_link_down(cx, link)),
            Input::Lagging { link } => self.on_lagging(link),
            Input::Overdue { link, overdue } => {
                self.on_overdue(link, overdue);
                self.overlay(|overlay, cx| match overdue {
                    true => overlay.on_silent(cx, link),
                    false => overlay.on_heard_again(cx, link),
                })
            }
            Input::OtherVersion { address, protocol } => {
                self.mismatches.note(self.now.instant, address, Mismatch::Protocol(protocol))
            }
            Input::DialFailed { address } => self.on_dial_failed(address),
            Input::KnockAnswered { address } => self.overlay.on_knock_answered(now, address),
            Input::DialGap(gap) => self.overlay.set_dial_gap(gap),
            Input::CalledBack { token } => self.overlay.on_called_back(token),
            Input::Express(proof) => self.on_express(proof),
            Input::Addresses(all) => self.overlay(|overlay, cx| overlay.on_addresses(cx, *all)),
            Input::Frame { link, frame } => self.on_frame(link, frame),
            Input::Command { call, command } => self.on_user_command(call, command),
            Input::Appended { count, result } => self.on_appended(count, result),
            Input::Answered { ticket, result } => self.on_answered(ticket, result),
            Input::SpareCores(count) => self.client.set_spare_cores(count),
            Input::Opened { ticket, messages } => self.on_opened(ticket, messages),
            Input::Saved { count } => self.on_saved(count),
            Input::SaveFault(fault) => self.on_save_fault(fault),
            Input::Condition(condition) => self.on_condition(condition),
            Input::Copied { bytes } => self.ledger.allowances_mut().on_copied(now, bytes),
            Input::Sent { bytes } => self.ledger.allowances_mut().on_sent(now, bytes),
            Input::Leaving { link, fare } => self.on_leaving(link, fare),
            Input::Slow { link, delay } => self.on_slow(link, delay),
            Input::Backlog { link, delay } => self.on_backlog(link, delay),
            Input::Lateness { delay } => self.transfer.handle_lateness(delay),
            Input::Delay { link, lane, delay } => self.on_delay(link, lane, delay),
        }
    }

    fn on_frame(&mut self, id: LinkId, frame: Frame) {
        if !self.links.on_heard(self.now.instant, id) {
            return self.overlay(|overlay, cx| overlay.on_early_frame(cx, id, frame));
        }
        if !self.admits(id, &frame) {
            return;
        }
        match frame {
            Frame::Request(_) | Frame::Done { .. } | Frame::Refused { .. } => {
                self.transfer_on_frame(id, frame)
            }
            Frame::Subscribe { .. }
            | Frame::Item { .. }
            | Frame::Poll { .. }
            | Frame::Want { .. }
            | Frame::Crowded { .. }
            | Frame::Overhear { .. }
            | Frame::Tip { .. }
            | Frame::Enough { .. }
            | Frame::Orphaned(_)
            | Frame::Silent(_)
            | Frame::Ended { .. }
            | Frame::Unsubscribe { .. }
            | Frame::Receipts(_) => self.on_stream_frame(id, frame),
            Frame::Bell(parcel) => self.on_parcel(id, parcel),
            Frame::Unknown(_) => {}
            Frame::Hello(_) => self.close(id, "a second hello"),
            Frame::Twin(_) => self.close(id, "a claim to our key"),
            Frame::Clock(step) => self.clocks.handle_step(self.now, id, step),
            Frame::Standstill(word) => self.standstill.handle_word(id, *word),
            Frame::Place(place) => self.overlay(|overlay, cx| overlay.on_place(cx, id, *place)),
            Frame::Overlay(note) => self.overlay(|overlay, cx| overlay.on_note(cx, id, *note)),
            Frame::Ledger(note) => self.on_ledger_note(id, *note),
            Frame::Gossip(note) => {
                self.gossip.on_note(self.now.instant, self.links[id].peer, *note)
            }
            Frame::Replica(note) => self.on_replica_note(id, *note),
            Frame::Keeper(note) => self.on_keeper_note(id, *note),
        }
    }

    fn on_command(&mut self, call: Call, command: Command) {
        match command {
            Command::Publish(_) | Command::PublishAs(..) | Command::Retry(_) => {
                unreachable!("publishes go by their lines")
            }
            Command::History { topic, start, limit, max_bytes, partial } => {
                self.on_history(call, topic, (start, limit, max_bytes), partial)
            }
            Command::Subscribe { .. }
            | Command::Resume { .. }
            | Command::More { .. }
            | Command::Listen { .. }
            | Command::CatchUp
            | Command::Sweep
            | Command::Confirm(_)
            | Command::Unsubscribe => self.on_stream_command(call, command),
            Command::Status => self.reply(call, Reply::Status(Box::new(self.status()))),
            Command::Peers => self.reply(call, Reply::Peers(self.peers())),
            Command::Work => self.reply(call, Reply::Work(self.ledger.work())),
            Command::Operators => self.reply(call, Reply::Operators(Box::new(self.operators()))),
            Command::Membership => {
                let membership = crate::api::Membership {
                    charter: self.gossip.charter().clone(),
                    credential: self.credential.clone(),
                    directory: self.gossip.directory().clone(),
                };
                self.reply(call, Reply::Membership(Box::new(membership)))
            }
            Command::Leave => self.leave(),
            Command::TestAddress => self.overlay.test_address(self.now.instant),
            Command::Ping => self.overlay(Overlay::ping),
            Command::GiveUp(store) => self.give_up(call, store),
            Command::Revoke(revocation) => self.revoke(call, *revocation),
            Command::Import(records) => {
                let (chapters, cx) = self.chapters();
                chapters.import(&cx, call, records)
            }
        }
    }

    /// Does one piece of the work that an input left behind. Returns whether there was any.
    fn step(&mut self) -> bool {
        // No part may run before it has heard of a closed link. The directory comes next: a change
        // of view must end feeds before they say more.
        self.overlay_step()
            || self.gossip_step()
            || self.twin_step()
            || self.keeper_step()
            || self.auditor_step()
            || self.ledger_step()
            || self.transfer_step()
            || self.client_step()
            || self.streams_step()
            || self.clocks_step()
            || self.chapters_step()
            || self.bells_step()
    }

    fn on_wake(&mut self) {
        self.order_wake();
        self.lines_wake();
        self.client_wake();
        self.streams_wake();
        self.bells.wake(self.now.instant);
        self.transfer_wake();
        self.overlay(Overlay::wake);
        if self.next_tick <= self.now.instant {
            self.next_tick = self.now.instant + TICK;
            self.transfer_tick();
            self.client_tick();
            self.ledger_tick();
            if !self.twin.stands_by() {
                self.gossip.declare(self.now.instant, membership::Abilities::OURS);
            }
            self.gossip.tick(self.now.instant);
            self.auditor(Auditor::tick);
            self.saves_tick();
            self.keeper_tick();
            self.streams_tick();
            self.bells_tick();
            let (chapters, cx) = self.chapters();
            chapters.tick(&cx);
            self.order_tick();
            self.lines.tick(self.now.instant);
            self.calls_tick();
            self.overlay_tick();
            self.twin.tick(self.now.instant);
            self.clocks.tick(self.now, &self.links);
            self.standstill_tick();
        }
    }
}
