//! One simulated machine: the shell around one [`Machine`].

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Now, Stamp};
use checker::workload::AdversaryKind;
use mesh::{Call, Core, Frame, Input, Machine, Output, Reply, Setup};
use store::StoreError;

use crate::Node;
use crate::agenda::{Agenda, Event, Mailbox, Turn};
use crate::cpu::Cpu;
use crate::fleet::Fleet;
use crate::network::Network;
use crate::storage::{Crash, Storage};
use crate::transport::{self, Transport};

/// What a right wall clock reads when the world begins.
pub const EPOCH: Stamp = Stamp(1_800_000_000_000_000);
/// The session whose streams stand for shared ones. No other hears [`Reply::Again`].
pub const SHARED: u64 = u64::MAX - 1;
/// A machine that asks to wake at once, just after waking, waits this long, as on a real timer.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// Makes a node's machine at each of its starts. It may change the setup and wrap the core.
pub type Build = Arc<dyn Fn(Setup, Now) -> Box<dyn Machine> + Send + Sync>;

/// Builds the honest core and nothing else.
pub fn honest() -> Build {
    Arc::new(|setup, now| Box::new(Core::new(setup, now)))
}

/// Builds the core as an adversary of this kind.
pub fn adversary(kind: AdversaryKind) -> Build {
    Arc::new(move |setup, now| checker::adversary::wrap(kind, Core::new(setup, now)))
}

/// A reply, as a node's user got it.
#[derive(Debug)]
pub struct Heard {
    pub at: Instant,
    pub node: Node,
    pub call: Call,
    pub reply: Reply,
}

/// What hosts share during a window.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub network: &'a Network,
    pub mailboxes: &'a [Mailbox],
}

/// The part of a host that a [`Turn`] borrows.
pub(crate) struct Timeline {
    pub node: Node,
    /// The world's time, as far as this host has run.
    pub now: Instant,
    pub rng: fastrand::Rng,
    serial: u64,
    agenda: Agenda,
}

impl Timeline {
    pub fn turn<'a>(&'a mut self, around: Surroundings<'a>) -> Turn<'a> {
        let Self { node, now, rng, serial, agenda } = self;
        let Surroundings { network, mailboxes } = around;
        Turn { node: *node, now: *now, rng, serial, agenda, network, mailboxes }
    }
}

struct Process {
    machine: Box<dyn Machine>,
    started: Instant,
    /// In the world's time.
    wake: Instant,
}

pub(crate) struct Host {
    pub setup: Setup,
    pub log: store::Config,
    pub build: Build,
    /// How far the wall clock is ahead, in microseconds.
    pub skew: i64,
    pub timeline: Timeline,
    pub transport: Transport,
    pub storage: Storage,
    pub cpu: Cpu,
    pub fleet: Option<Fleet>,
    pub heard: Vec<Heard>,
    process: Option<Process>,
}

impl Host {
    pub fn new(node: Node, setup: Setup, log: store::Config, seed: u64) -> Self {
        let rng = fastrand::Rng::with_seed(seed);
        Self {
            setup,
            log,
            build: honest(),
            skew: 0,
            timeline: Timeline { node, now: Instant(0), rng, serial: 0, agenda: Agenda::default() },
            transport: Transport::default(),
            storage: Storage::default(),
            cpu: Cpu::default(),
            fleet: None,
            heard: Vec::new(),
            process: None,
        }
    }

    pub fn wall(&self, at: Instant) -> Stamp {
        Stamp((EPOCH.0 + at.0).saturating_add_signed(self.skew))
    }

    pub fn start(&mut self, around: Surroundings) -> Result<(), StoreError> {
        let (started, wall) = (self.timeline.now, self.wall(self.timeline.now));
        let mut setup = self.setup.clone();
        self.setup.is_new = false;
        setup.seed = self.timeline.rng.u64(..);
        setup.saved = self.storage.disk.saved.clone().into_iter().collect();
        if let Some(store) = &mut setup.store {
            let turn = &mut self.timeline.turn(around);
            (store.condition, store.holdings) = self.storage.open_log(turn, self.log, wall)?;
            store.intact = self.storage.take_notes(started, &store.condition);
        }
        let build = |setup| (self.build)(setup, Now { instant: Instant(0), wall });
        let machine = match &self.fleet {
            Some(fleet) => fleet.start(self.timeline.node, started, setup, build),
            None => build(setup),
        };
        let mut process = Process { machine, started, wake: started };
        process.set_timer(started);
        self.process = Some(process);
        self.set_reminder(around);
        Ok(())
    }

    pub fn crash(&mut self, around: Surroundings, how: Crash) {
        if how == Crash::Stop {
            let mut outputs = Vec::new();
            self.feed(Input::Stop, &mut outputs);
            outputs.into_iter().for_each(|output| self.perform(around, output));
            for (link, _) in self.transport.links().collect::<Vec<_>>() {
                self.transport.close(&mut self.timeline.turn(around), link);
            }
        }
        self.transport.fall_silent(&mut self.timeline.turn(around));
        self.transport.forget();
        self.cpu.forget();
        self.storage.crash(how, &mut self.timeline.rng);
        if how == Crash::PowerCut {
            self.storage.disk.log.power_cut(self.timeline.rng.u64(..));
        }
        self.process = None;
        self.discard_events(around);
    }

    /// Drops whatever has come for a process that is not there.
    pub fn discard_events(&mut self, around: Surroundings) {
        around.mailboxes[self.timeline.node.index()].empty_into(&mut self.timeline.agenda);
        self.timeline.agenda = Agenda::default();
    }

    pub fn set_reminder(&self, around: Surroundings) {
        let wake = self.process.as_ref().map_or(Instant::MAX, |process| process.wake);
        around.mailboxes[self.timeline.node.index()].remind(wake.min(self.timeline.agenda.next()));
    }

    /// Handles everything that is due before `end`.
    pub fn run(&mut self, around: Surroundings, end: Instant) {
        around.mailboxes[self.timeline.node.index()].empty_into(&mut self.timeline.agenda);
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        while let Some(process) = &self.process {
            let (wake, event) = (process.wake, self.timeline.agenda.next());
            if wake.min(event) >= end {
                break;
            }
            // After a pause, everything that is overdue happens at once.
            self.timeline.now = self.timeline.now.max(wake.min(event));
            if event <= wake {
                self.take_event(around, &mut inputs);
            } else {
                inputs.push(Input::Wake);
            }
            for input in inputs.drain(..) {
                let hello = match input {
                    Input::Frame { link, frame: Frame::Hello(_) } => Some(link),
                    _ => None,
                };
                self.feed(input, &mut outputs);
                outputs.drain(..).for_each(|output| self.perform(around, output));
                hello.into_iter().for_each(|link| self.transport.count_links(link));
            }
        }
        self.set_reminder(around);
    }

    fn take_event(&mut self, around: Surroundings, inputs: &mut Vec<Input>) {
        let entry = self.timeline.agenda.pop().expect("an event is due");
        let turn = &mut self.timeline.turn(around);
        match entry.event {
            Event::Packet { link, packet } => {
                self.transport.on_packet(turn, entry.from, link, packet, inputs);
                self.cpu.take(turn, inputs);
            }
            Event::Timer { link, timer } => {
                inputs.extend(self.transport.on_timer(turn, link, timer));
                self.cpu.take(turn, inputs);
            }
            Event::Cpu => self.cpu.finish(turn, inputs),
            Event::Input(input) => inputs.push(*input),
            Event::Appends => inputs.extend(self.storage.finish_appends(turn)),
            Event::Query => inputs.push(self.storage.finish_query(turn)),
            Event::Saves => inputs.extend(self.storage.finish_saves(turn)),
            Event::Upkeep => inputs.extend(self.storage.upkeep(turn)),
        }
    }

    fn feed(&mut self, input: Input, outputs: &mut Vec<Output>) {
        let (now, wall) = (self.timeline.now, self.wall(self.timeline.now));
        let process = self.process.as_mut().expect("only a running host takes events");
        let earliest = if matches!(input, Input::Wake) { now + TIMER_GRAIN } else { now };
        let instant = Instant(now.0 - process.started.0);
        process.machine.handle(Now { instant, wall }, input, outputs);
        process.set_timer(earliest);
    }

    fn perform(&mut self, around: Surroundings, output: Output) {
        let turn = &mut self.timeline.turn(around);
        match output {
            Output::Dial { address, peer, .. } => self.transport.dial(turn, address, peer),
            Output::Knock { address, peer, .. } => transport::knock(turn, address, peer),
            Output::CallBack { address, token } => transport::call_back(turn, address, token),
            Output::Express { address, proof } => transport::express(turn, address, proof),
            // These links have no packets, so no knock at a tunnel is answered.
            Output::Unwrapped { .. } => {}
            // Nobody floods a host with others.
            Output::AwaitCalls(_) => {}
            Output::Close { link } => self.transport.close(turn, link),
            Output::Send { link, frame } => self.transport.send(turn, link, frame),
            // The wires are never short of room.
            Output::Rank { .. } | Output::Member { .. } => {}
            Output::Fare { link, fare, .. } => {
                turn.schedule(turn.now, Event::Input(Box::new(Input::Leaving { link, fare })))
            }
            // Simulated users have no quotas.
            Output::Reply { reply: Reply::Tried { .. }, .. } => {}
            Output::Reply { call, reply: Reply::Again { .. } } if call.session != SHARED => {}
            Output::Reply { call, reply } => {
                self.heard.push(Heard { at: turn.now, node: turn.node, call, reply });
            }
            Output::Lapsed(call) => panic!("no part of {} answered {call:?} in time", turn.node),
            Output::Append(append) => self.storage.append(turn, append),
            Output::Expire(expiry) => self.storage.expire(expiry),
            Output::Spans(spans) => self.storage.set_spans(spans),
            Output::NoteUnsaved(is_unsaved) => self.storage.is_unsaved = is_unsaved,
            Output::NoteClock(clock) => self.storage.clock = Some((clock, turn.now)),
            // Here a lost disk takes everything with it.
            Output::Directory(_) => {}
            Output::Query { ticket, query } => self.storage.query(turn, ticket, query),
            Output::Open(sealed) => turn.schedule(turn.now, Event::Input(Box::new(sealed.open()))),
            Output::Save { key, value } => self.storage.save(turn, key, value),
        }
    }
}

impl Process {
    fn set_timer(&mut self, earliest: Instant) {
        self.wake =
            Instant(self.started.0.saturating_add(self.machine.next_wake().0)).max(earliest);
    }
}
