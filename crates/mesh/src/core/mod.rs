//! The core's state, and the way from each input to the module that handles it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant, Map, NodeId, Now, TopicId};
use ledger::Ledger;
use membership::{Charter, Credential, Gossip};
use replica::Replica;

use crate::api::{Call, Command, Counters, Reply};
use crate::client::cache::Cache;
use crate::client::errand::Errand;
use crate::client::history::Reader;
use crate::client::pace::Pace;
use crate::client::publish::Gathered;
use crate::client::shed::Origin;
use crate::client::wide::Wide;
use crate::keeper::Keeper;
use crate::keeper::audit::Audits;
use crate::link::{LOCAL, Links};
use crate::machine::{Input, LinkId, Machine, Output, Setup};
use crate::overlay::Overlay;
use crate::overlay::dial::Dials;
use crate::saved::{Saved, Saving, Shelf};
use crate::streams::channel::Channel;
use crate::streams::follow::Followers;
use crate::streams::replay::Replays;
use crate::transfer::forward::{Outcome, Owner};
use crate::transfer::heat::Heat;
use crate::transfer::repute::Repute;
use crate::transfer::shortage::Shortage;
use crate::window::Window;
use crate::wire::cursor::Marks;
use crate::wire::frame::Frame;
use crate::wire::proof::KeyCache;

const TICK: Duration = Duration::from_millis(500);

/// Every decision of one node.
pub struct Core {
    pub(crate) id: NodeId,
    pub(crate) identity: Arc<Identity>,
    pub(crate) charter: Arc<Charter>,
    pub(crate) credential: Option<Credential>,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) started: Instant,
    pub(crate) rng: fastrand::Rng,
    pub(crate) counters: Counters,

    pub(crate) ledger: Ledger,
    pub(crate) repute: Repute,
    pub(crate) gossip: Gossip,
    pub(crate) keeper: Option<Box<Keeper>>,
    pub(crate) saving: Saving,

    pub(crate) links: Links,
    pub(crate) overlay: Overlay,
    pub(crate) dials: Dials,

    /// By group, and whether their topics are hot.
    pub(crate) gathered: Map<(u64, bool), Gathered>,
    pub(crate) errands: Window<Box<Errand>>,
    pub(crate) keys: KeyCache,
    pub(crate) nonce: u32,
    pub(crate) pace: Pace,
    pub(crate) origin: Origin,
    pub(crate) shortage: Shortage,
    pub(crate) heat: Heat,
    /// The standing queue of our own users' commands.
    pub(crate) users_delay: Duration,
    pub(crate) audits: Audits,

    pub(crate) channels: Map<TopicId, Box<Channel>>,
    pub(crate) followers: Followers,
    pub(crate) cache: Cache,
    pub(crate) wides: Window<Wide>,
    /// Streams asked for so far.
    pub(crate) streams: u64,
    pub(crate) replays: Replays,

    pub(crate) timers: Timers,
    next_tick: Instant,

    // What one call of `handle` works with. Queues keep modules from calling back into each other.
    pub(crate) now: Now,
    pub(crate) out: Vec<Output>,
    pub(crate) outcomes: VecDeque<Outcome>,
    to_self: VecDeque<Frame>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Errand(u64),
    Channel(TopicId),
    Stall(LinkId),
    Dial,
}

/// Timers are never cancelled. Their owner says whether one still counts.
#[derive(Default)]
pub struct Timers(BinaryHeap<Reverse<(Instant, Timer)>>);

impl Timers {
    pub fn set(&mut self, at: Instant, timer: Timer) {
        self.0.push(Reverse((at, timer)));
    }
}

impl Machine for Core {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        self.now = now;
        std::mem::swap(&mut self.out, out);
        self.on_input(input);
        while self.step() {}
        std::mem::swap(&mut self.out, out);
    }

    fn next_wake(&self) -> Instant {
        if !self.gathered.is_empty() {
            return self.now.instant;
        }
        self.timers.0.peek().map_or(self.next_tick, |timer| self.next_tick.min(timer.0.0))
    }
}

impl Core {
    pub fn new(setup: Setup, now: Now) -> Self {
        let Setup { identity, charter, .. } = setup;
        let (id, mut saved) = (identity.id(), Saved(setup.saved));
        let ledger = Ledger::new(
            setup.ledger,
            identity.clone(),
            charter.network(),
            saved.accounts(),
            now.instant,
        );
        let gossip = Gossip::new(
            charter.clone(),
            identity.clone(),
            setup.directory,
            saved.take(Shelf::Directory),
            now.instant,
        );
        let keeper = setup.store.map(|store| {
            let state = saved.take_one(Shelf::Replica);
            let replica = Replica::new(
                store.replica,
                id,
                gossip.directory(),
                store.condition,
                store.retention,
                state,
                now,
            );
            Box::new(Keeper::new(now, replica, store.condition))
        });
        let mut rng = fastrand::Rng::with_seed(setup.seed);
        let mut core = Self {
            id,
            identity,
            charter,
            credential: setup.credential,
            address: setup.address,
            started: now.instant,
            nonce: rng.u32(..),
            rng,
            counters: Counters::default(),
            ledger,
            repute: Repute::default(),
            gossip,
            keeper,
            saving: Saving::new(),
            links: Links::default(),
            overlay: Overlay::default(),
            dials: Dials::default(),
            gathered: Map::default(),
            errands: Window::default(),
            keys: KeyCache::default(),
            pace: Pace::default(),
            origin: Origin::default(),
            shortage: Shortage::default(),
            heat: Heat::default(),
            users_delay: Duration::ZERO,
            audits: Audits::default(),
            channels: Map::default(),
            followers: Followers::default(),
            cache: Cache::default(),
            wides: Window::default(),
            streams: 0,
            replays: Replays::default(),
            timers: Timers::default(),
            next_tick: now.instant,
            now,
            out: Vec::new(),
            outcomes: VecDeque::new(),
            to_self: VecDeque::new(),
        };
        (core.overlay.forced_cells, core.dials.joining.bootstrap) = (setup.cells, setup.bootstrap);
        saved
            .neighbours()
            .into_iter()
            .for_each(|contact| core.overlay.remember(now.instant, contact));
        core.plan_overlay();
        core
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub(crate) fn send(&mut self, link: LinkId, frame: Frame) {
        if link == LOCAL {
            self.to_self.push_back(frame);
        } else if self.links.open.contains_key(&link) || self.links.greeting.contains_key(&link) {
            self.out.push(Output::Send { link, frame });
        }
    }

    pub(crate) fn reply(&mut self, call: Call, reply: Reply) {
        self.out.push(Output::Reply { call, reply });
    }

    fn on_input(&mut self, input: Input) {
        let now = self.now.instant;
        match input {
            Input::Wake => self.on_wake(),
            Input::LinkUp { link, peer, address, dialed } => {
                self.on_link_up(link, peer, address, dialed)
            }
            Input::LinkDown { link } => self.on_link_down(link),
            Input::Shortage { trip } => self.on_shortage(trip),
            Input::Overdue { link, overdue } => self.on_overdue(link, overdue),
            Input::DialFailed { address } => self.dials.on_result(now, address),
            Input::Frame { link, frame } => self.on_frame(link, frame),
            Input::Command { call, command } => self.on_command(call, command),
            Input::Appended { count, result } => self.on_appended(count, result),
            Input::Answered { ticket, result } => self.on_answered(ticket, result),
            Input::Saved { count } => self.on_saved(count),
            Input::Condition(condition) => self.on_condition(condition),
            Input::Delay { link, lane, delay } => self.on_delay(link, lane, delay),
        }
    }

    pub(crate) fn on_frame(&mut self, id: LinkId, frame: Frame) {
        match self.links.open.get_mut(&id) {
            Some(link) => (link.last_heard, link.score.waiting_since) = (self.now.instant, None),
            None if id == LOCAL => {}
            None => return self.on_early_frame(id, frame),
        }
        match frame {
            Frame::Request(request) => self.on_request(id, request),
            Frame::Done { id: number, slot, relays, queued, proof, reading, .. } => {
                self.on_done(id, number, slot, (relays, queued), proof, reading)
            }
            Frame::Refused { id: number, slots, reason } => {
                self.on_refused(id, number, slots, reason)
            }
            Frame::Subscribe { topic, stream, from, since } => {
                self.on_subscribe(id, topic, stream, from, since)
            }
            Frame::Poll { topic, stream, reached } => self.on_poll(id, topic, stream, reached),
            Frame::Item { stream, seq, item } => self.on_item(id, stream, seq, item),
            Frame::Ended { topic, stream, reason } => {
                let reason = self.believed(id, reason);
                self.on_ended(id, topic, stream, reason)
            }
            Frame::Unsubscribe { topic, stream } => self.on_unsubscribe(id, topic, stream),
            Frame::Receipts(numbers) => self.on_receipts(id, numbers),
            Frame::Hello(_) => self.close(id, "a second hello"),
            Frame::Place(place) => self.on_place(id, *place),
            Frame::Gaps(gaps) => self.on_gaps(id, gaps),
            Frame::Ledger(note) => self.on_ledger_note(id, *note),
            Frame::Gossip(note) => {
                self.gossip.on_note(self.now.instant, self.links.open[&id].peer, *note)
            }
            Frame::Replica(note) => {
                if let Some(keeper) = &mut self.keeper {
                    keeper.replica.on_note(self.now, self.links.open[&id].peer, *note);
                    keeper.arrivals.raise(self.now.instant, keeper.replica.arrival_floor());
                }
            }
        }
    }

    fn on_command(&mut self, call: Call, command: Command) {
        if matches!(command, Command::Publish(_) | Command::History { .. }) {
            self.origin.sessions.on_request(self.now.instant, call.session);
        }
        match command {
            Command::Publish(record) => self.publish(call, record),
            Command::History { topic, start, limit, partial } => {
                self.read(Reader::User { call, partial }, topic, start, limit, Marks::default());
            }
            Command::Subscribe { topic, after } => self.subscribe(call, topic, after, false),
            Command::Continue { topic, after } => self.subscribe(call, topic, Some(after), true),
            Command::Unsubscribe => self.unsubscribe(call),
            Command::Status => self.reply(call, Reply::Status(Box::new(self.status()))),
            Command::Peers => self.reply(call, Reply::Peers(self.ledger.reports())),
            Command::Leave => self.leave(),
            Command::Revoke(revocation) => {
                let result = self.gossip.revoke(self.now.instant, *revocation);
                self.reply(call, Reply::Revoked(result));
            }
        }
    }

    /// Does one piece of the work that an input left behind. Returns whether there was any.
    fn step(&mut self) -> bool {
        if self.carry_out_an_action() {
            // The parts come first: a change of view must end feeds before they say more.
        } else if let Some(Outcome { owner, via, result }) = self.outcomes.pop_front() {
            match owner {
                Owner::Job { link, number } => self.on_job_outcome(link, number, result),
                Owner::Errand { number, view } => self.on_errand_outcome(number, view, via, result),
            }
        } else if let Some(frame) = self.to_self.pop_front() {
            self.on_frame(LOCAL, frame);
        } else {
            return self.start_waiting_errand() || self.start_sweep() || self.drop_lapsed_timer();
        }
        true
    }

    fn drop_lapsed_timer(&mut self) -> bool {
        let Some(&Reverse((at, timer))) = self.timers.0.peek() else { return false };
        !self.still_counts(at, timer) && self.timers.0.pop().is_some()
    }

    fn still_counts(&mut self, at: Instant, timer: Timer) -> bool {
        match timer {
            Timer::Errand(number) => self.errand_wakes_at(number, at),
            Timer::Channel(topic) => self.channel_wakes_at(topic, at),
            Timer::Stall(link) => self.stall_wakes_at(link, at),
            Timer::Dial => self.dials.round == Some(at),
        }
    }

    fn on_wake(&mut self) {
        self.send_gathered();
        while let Some(&Reverse((at, timer))) =
            self.timers.0.peek().filter(|it| it.0.0 <= self.now.instant)
        {
            self.timers.0.pop();
            match timer {
                _ if !self.still_counts(at, timer) => {}
                Timer::Errand(number) => self.on_errand_timer(number),
                Timer::Channel(topic) => self.on_channel_timer(topic),
                Timer::Stall(link) => self.on_stall_timer(link),
                Timer::Dial => self.dial_missing(),
            }
        }
        if self.next_tick <= self.now.instant {
            self.next_tick = self.now.instant + TICK;
            self.tick();
        }
    }

    fn tick(&mut self) {
        for at in 0..self.links.open.len() {
            let (&id, link) =
                self.links.open.get_index_mut(at).expect("no link closes in this loop");
            link.score.fade();
            link.backoff.tick(self.now.instant);
            // A link that we shed everything for brings no news that its queue is gone.
            link.delay /= 4;
            link.hot_delay /= 4;
            link.shrink();
            if link.is_busy() {
                self.send_receipts(id);
                self.expire_jobs(id);
                self.expire_asks(id);
                self.expire_deliveries(id);
            }
        }
        self.expire_backlog();
        self.errands.shrink();
        self.pace.tick(self.now.instant);
        self.origin.tick();
        self.tick_parts();
        self.tend_followers();
        self.cache.tick(self.now.instant);
        self.run_audits();
        self.expire_greetings();
        self.end_visits();
        self.dial_missing();
        self.save_neighbours();
    }
}
