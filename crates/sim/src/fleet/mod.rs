//! Slow one-core machines, on which nodes run the real transport and each packet takes CPU time.
//!
//! The nodes of a machine take turns in the order in which they get work. So a machine that is
//! short of time makes all its nodes late, as a real one does, and a seed still replays.

mod shell;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use base::{Instant, Map};
use checker::plan::Plan;
use mesh::{Machine, Setup};
use transport::{Datagram, Traffic, Wire};

use crate::network::Network;
use crate::{Node, Settings, Wires};

/// Nodes that share a CPU may get no further ahead of each other.
pub const WINDOW: Duration = Duration::from_millis(1);
/// What a node's own work takes, for a turn and for a packet.
const TURN: Duration = Duration::from_micros(40);
const PACKET_WORK: Duration = Duration::from_micros(45);
/// The arithmetic of a handshake: a key for each dial, and the rest at each end of a new link.
const DIAL: Duration = Duration::from_micros(300);
const HANDSHAKE: Duration = Duration::from_millis(2);
/// The part of that which checks the hello, and which a link's later generations take too.
const GREETING: Duration = Duration::from_millis(1);
/// A packet has its stated cost at so many a second, in and out together. It is cheaper at higher
/// rates by this power, as was measured on small virtual machines down to half that rate.
const USUAL_RATE: f64 = 2000.0;
const ECONOMY: f64 = -0.39;
const RATE_MEMORY: Duration = Duration::from_millis(100);
/// The mean lengths of a host's pauses, each with its share of them.
const PAUSES: [(Duration, f64); 2] =
    [(Duration::from_millis(3), 0.95), (Duration::from_millis(30), 0.05)];
/// A machine's load is that of so long.
const LOAD_PERIOD: Duration = Duration::from_secs(1);
/// A publish that is acknowledged after the target counts as late.
const TARGET: Duration = Duration::from_millis(200);
/// A machine is behind while a turn waits this long.
const BEHIND: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Fleet(Arc<Mutex<Shared>>);

struct Shared {
    wires: Wires,
    /// So many of the first nodes are no adversaries.
    honest: usize,
    rng: fastrand::Rng,
    cores: Vec<Core>,
    ports: Map<SocketAddr, Port>,
    /// Who can hear whom, while not all can.
    cuts: Option<Network>,
    /// The counters of processes that have since been replaced.
    past: BTreeMap<String, f64>,
    serial: u64,
    /// The counters when the machines became slow, if they are.
    slow_since: Option<BTreeMap<String, f64>>,
}

#[derive(Default)]
struct Core {
    packet_cost: Duration,
    /// The share of the time that its host takes, and when it next does.
    stolen: f64,
    next_pause: Option<Instant>,
    /// Only pauses draw on it, so that two programs meet the same ones.
    seed: u64,
    free_at: Instant,
    busy: Duration,
    /// When a node last had to wait long for it.
    last_behind: Instant,
    /// Packets a second, and when.
    rate: (f64, Instant),
    /// The share of its time that was busy up to when, and its busy time then.
    load: (f32, Instant, Duration),
}

struct Port {
    node: Node,
    core: usize,
    arriving: BTreeMap<(Instant, u64), Datagram>,
    traffic: Traffic,
    refused: u64,
    late: u64,
}

/// One node's place in the fleet. Its own time counts from when it `started`.
#[derive(Clone)]
struct Seat {
    fleet: Fleet,
    node: Node,
    address: SocketAddr,
    core: usize,
    started: Duration,
    is_honest: bool,
}

impl Fleet {
    pub fn new(settings: &Settings) -> Option<Self> {
        let stolen = settings.stolen.iter().map(|&it| f64::from(it) / 100.0);
        let cores = settings.packet_costs.iter().zip(stolen.chain(std::iter::repeat(0.0)));
        let mut seeds = fastrand::Rng::with_seed(!settings.seed);
        let core = |(&packet_cost, stolen)| Core {
            packet_cost,
            stolen,
            seed: seeds.u64(..),
            ..Core::default()
        };
        let shared = Shared {
            wires: settings.wires,
            honest: settings.stores + settings.relays,
            rng: fastrand::Rng::with_seed(settings.seed),
            cores: cores.map(core).collect(),
            ports: Map::default(),
            cuts: None,
            past: BTreeMap::new(),
            serial: 0,
            slow_since: None,
        };
        (!shared.cores.is_empty()).then(|| Self(Arc::new(Mutex::new(shared))))
    }

    /// Puts a node on a machine, in a shell that keeps its links to itself.
    pub fn start(
        &self,
        node: Node,
        now: Instant,
        setup: Setup,
        build: impl FnOnce(Setup) -> Box<dyn Machine>,
    ) -> Box<dyn Machine> {
        let (address, core) = (node.address(), node.index() % self.lock().cores.len());
        let (arriving, traffic, refused, late) = Default::default();
        let port = Port { node, core, arriving, traffic, refused, late };
        let replaced = self.lock().ports.insert(address, port);
        replaced.iter().for_each(|port| port.add_to(&mut self.lock().past));
        let is_honest = node.index() < self.lock().honest;
        let started = now - Instant(0);
        let seat = Seat { fleet: self.clone(), node, address, core, is_honest, started };
        Box::new(shell::Shell::new(seat, setup, build))
    }

    pub(crate) fn heed_cuts(&self, network: &Network) {
        self.lock().cuts = network.is_cut().then(|| network.clone());
    }

    /// Moves each of the plan's faults onto as many whole machines as its victims would fill.
    /// They take the machines in turn, from the last.
    pub fn strike_machines(&self, plan: &mut Plan) {
        let (machines, nodes) = (self.lock().cores.len(), plan.workload.network.nodes);
        let mut turns = (0..machines).rev().cycle();
        for outage in &mut plan.outages {
            let count = (outage.nodes.len() * machines).div_ceil(nodes as usize);
            let struck = Vec::from_iter(turns.by_ref().take(count));
            let is_struck = |&node: &u32| struck.contains(&(node as usize % machines));
            outage.nodes = (0..nodes).filter(is_struck).collect();
        }
    }

    /// From now on work takes time.
    pub fn begin(&self) {
        let mut shared = self.lock();
        shared.slow_since = Some(shared.counters());
    }

    /// Makes work free again. Returns what was counted over the `time` in which it cost.
    pub fn end(&self, time: Range<Instant>) -> BTreeMap<String, f64> {
        let mut shared = self.lock();
        let (before, mut counters) =
            (shared.slow_since.take().unwrap_or_default(), shared.counters());
        before.into_iter().for_each(|(name, count)| *counters.entry(name).or_default() -= count);
        for (at, core) in shared.cores.iter_mut().enumerate() {
            let busy = std::mem::take(&mut core.busy).div_duration_f64(time.end - time.start);
            let behind = (core.last_behind - time.start).as_secs_f64();
            counters.insert(format!("machine_{at}_behind_until_s"), behind);
            counters.insert(format!("machine_{at}_busy_percent"), (100.0 * busy).round());
        }
        counters
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("no host panicked")
    }
}

impl Core {
    /// Loses the time of the pauses that have begun by `now`. Their gaps and lengths are exponential.
    fn pause(&mut self, now: Instant) {
        let mean: Duration = PAUSES.iter().map(|(length, share)| length.mul_f64(*share)).sum();
        while self.stolen > 0.0
            && let at = *self.next_pause.get_or_insert(now)
            && at <= now
        {
            let mut rng = fastrand::Rng::with_seed(self.seed);
            let (usual, _) = PAUSES[usize::from(rng.f64() >= PAUSES[0].1)];
            let mut around = |mean: Duration| mean.mul_f64(-(1.0 - rng.f64()).ln());
            let length = around(usual);
            (self.free_at, self.busy) = (self.free_at.max(at) + length, self.busy + length);
            self.next_pause = Some(at + around(mean.div_f64(self.stolen)));
            self.seed = rng.get_seed();
        }
    }
}

impl Port {
    fn add_to(&self, sums: &mut BTreeMap<String, f64>) {
        let own = [
            ("packets", self.traffic.packets_sent()),
            ("publishes_refused", self.refused),
            ("publishes_late", self.late),
        ];
        let own = own.map(|(name, count)| (format!("machine_{}_{name}", self.core), count));
        for (name, count) in self.traffic.counters().into_iter().chain(own) {
            *sums.entry(name).or_default() += count as f64;
        }
    }
}

impl Shared {
    fn counters(&self) -> BTreeMap<String, f64> {
        let mut sums = self.past.clone();
        self.ports.values().for_each(|port| port.add_to(&mut sums));
        sums
    }

    /// Gives a core `work`, and that of so many packets. Returns when it gets to them.
    fn charge(&mut self, now: Instant, core: usize, work: Duration, packets: u32) -> Instant {
        if self.slow_since.is_none() {
            return now;
        }
        let core = &mut self.cores[core];
        core.pause(now);
        let rate = core.rate.0 * (-(now - core.rate.1).div_duration_f64(RATE_MEMORY)).exp()
            + f64::from(packets) / RATE_MEMORY.as_secs_f64();
        let each = core.packet_cost.mul_f64((rate / USUAL_RATE).max(0.5).powf(ECONOMY));
        let (begins, takes) = (core.free_at.max(now), work + (each + PACKET_WORK) * packets);
        (core.free_at, core.busy) = (begins + takes, core.busy + takes);
        if begins - now > BEHIND {
            core.last_behind = begins;
        }
        core.rate = (rate, now.max(core.rate.1));
        begins
    }
}

impl Seat {
    /// Joins the queue for the CPU. Returns when the node's turn comes.
    fn queue(&self, now: Instant) -> Instant {
        self.fleet.lock().charge(now + self.started, self.core, TURN, 0) - self.started
    }

    fn work(&self, now: Instant, work: Duration) {
        self.fleet.lock().charge(now + self.started, self.core, work, 0);
    }

    fn is_slow(&self) -> bool {
        self.fleet.lock().slow_since.is_some()
    }

    /// No packet that is yet to be sent can arrive sooner.
    fn least_delay(&self) -> Duration {
        (self.fleet.lock().wires.rtt / 2).max(WINDOW)
    }

    /// Counts a publish that `took` so long, or was refused.
    fn count_publish(&self, took: Option<Duration>) {
        let port = &mut self.fleet.lock().ports[&self.address];
        port.refused += u64::from(self.is_honest && took.is_none());
        port.late += u64::from(self.is_honest && took > Some(TARGET));
    }

    fn report(&self, traffic: Traffic) {
        self.fleet.lock().ports[&self.address].traffic = traffic;
    }
}

impl Wire for Seat {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn receive(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration {
        let (now, mut shared, mut wait) = (now + self.started, self.fleet.lock(), Duration::ZERO);
        let arriving = &mut shared.ports[&self.address].arriving;
        while let Some(first) = arriving.first_entry().filter(|it| it.key().0 <= now) {
            // No real packet is read in no time, and the transport takes zero for none.
            wait = wait.max(now - first.key().0 + TURN);
            into.push(first.remove());
        }
        shared.charge(now, self.core, Duration::ZERO, into.len() as u32);
        wait
    }

    fn send(
        &mut self,
        now: Instant,
        way: (SocketAddr, Option<IpAddr>),
        contents: &[u8],
        size: usize,
    ) {
        let (now, mut shared) = (now + self.started, self.fleet.lock());
        shared.charge(now, self.core, Duration::ZERO, contents.chunks(size).len() as u32);
        let Shared { wires, rng, ports, cuts, serial, .. } = &mut *shared;
        let is_open = |to: Node| cuts.as_ref().is_none_or(|it| it.open(self.node, to));
        let Some(port) = ports.get_mut(&way.0).filter(|it| is_open(it.node)) else { return };
        let due = now + (wires.rtt + wires.jitter.mul_f64(rng.f64())) / 2;
        for packet in contents.chunks(size).filter(|_| rng.f64() >= wires.loss) {
            *serial += 1;
            let datagram = Datagram { from: self.address, local_ip: None, bytes: packet.into() };
            port.arriving.insert((due, *serial), datagram);
        }
    }

    fn machine_load(&mut self, now: Instant) -> f32 {
        let (now, core) = (now + self.started, &mut self.fleet.lock().cores[self.core]);
        let (_, since, busy) = core.load;
        if now - since >= LOAD_PERIOD {
            let load = core.busy.saturating_sub(busy).div_duration_f32(now - since);
            core.load = (load.min(1.0), now, core.busy);
        }
        core.load.0
    }

    fn segments(&self) -> usize {
        64
    }

    fn next_due(&self) -> Option<Instant> {
        Some(self.fleet.lock().ports[&self.address].arriving.first_key_value()?.0.0 - self.started)
    }
}
