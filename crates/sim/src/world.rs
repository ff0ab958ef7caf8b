//! All hosts, and the passing of time.
//!
//! No packet is faster than the wires' least delay. So within a window of that length no host can
//! affect another, and all of them may run at once, on any number of threads, with one result.

use std::time::Duration;

use base::{Instant, NodeId, Stamp};
use checker::workload::Joining;
use mesh::{Input, Setup};
use rayon::prelude::*;

use crate::agenda::{Event, Mailbox};
use crate::fleet::{self, Fleet};
use crate::founding::{Founding, Role};
use crate::host::{Build, Heard, Host, Surroundings};
use crate::network::{Network, State, Station};
use crate::{Disk, Node, Traffic, Wires};

/// Worlds with fewer hosts run on one thread, since a window holds too little work to share.
const PARALLEL_FROM: usize = 48;
/// Hosts in one parcel of work. Small, because a few hosts have most of the work.
const PARCEL: usize = 8;

#[derive(Clone, Debug)]
pub struct Settings {
    pub seed: u64,
    /// The network's first stores, which are the first nodes.
    pub stores: usize,
    pub relays: usize,
    /// Forces a grid, and so relayed paths.
    pub cells: Option<u32>,
    pub wires: Wires,
    pub ledger: ledger::Config,
    pub log: store::Config,
    pub retention: Duration,
    pub largest_chapter: u64,
    pub replica: replica::Config,
    pub feeds: mesh::FeedPolicy,
    /// Encodes and decodes every frame. Otherwise frames are only measured.
    pub encode: bool,
    /// Keeps what nodes save for their next start. A large run without restarts cannot afford to.
    pub keep_saves: bool,
    pub joining: Joining,
    /// What a packet costs on each of some one-core machines, which the nodes then share. They run
    /// the real transport there.
    pub packet_costs: Vec<Duration>,
    /// The percent of its time for which each of the first of those machines is paused by its host.
    pub stolen: Vec<u8>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 0,
            stores: 5,
            relays: 3,
            cells: None,
            wires: Wires::default(),
            ledger: ledger::Config::default(),
            log: store::Config::default(),
            retention: mesh::RETENTION,
            largest_chapter: u64::MAX,
            replica: replica::Config::default(),
            feeds: mesh::FeedPolicy::default(),
            encode: true,
            keep_saves: true,
            joining: Joining::Briefed,
            packet_costs: Vec::new(),
            stolen: Vec::new(),
        }
    }
}

/// A simulated network. The same settings and the same calls give the same run.
pub struct World {
    pub(crate) settings: Settings,
    pub(crate) founding: Founding,
    pub(crate) network: Network,
    pub(crate) hosts: Vec<Host>,
    pub(crate) rng: fastrand::Rng,
    /// Replies that the script has not taken, oldest first.
    pub(crate) heard: Vec<Heard>,
    pub(crate) calls: u64,
    pub fleet: Option<Fleet>,
    mailboxes: Vec<Mailbox>,
    now: Instant,
}

impl World {
    /// A network whose nodes are all ready.
    ///
    /// # Panics
    /// If they are not within a simulated minute.
    pub fn running(settings: Settings) -> Self {
        let mut world = Self::new(settings);
        world.nodes().for_each(|node| world.start(node));
        world.settle(Duration::from_secs(60)).expect("a new network becomes ready");
        world
    }

    /// A network whose nodes are yet to be [started](Self::start).
    pub fn new(settings: Settings) -> Self {
        let mut rng = fastrand::Rng::with_seed(settings.seed);
        let (founding, setups) = Founding::new(&settings, rng.u64(..));
        let mut world = Self {
            network: Network::new(settings.wires),
            fleet: Fleet::new(&settings),
            settings,
            founding,
            hosts: Vec::new(),
            rng,
            heard: Vec::new(),
            calls: 0,
            mailboxes: Vec::new(),
            now: Instant(0),
        };
        for setup in setups {
            world.install(setup);
        }
        world
    }

    /// Adds a machine, which is yet to be [started](Self::start). A store then joins the directory.
    pub fn add(&mut self, role: Role) -> Node {
        let node = Node(self.hosts.len() as u32);
        let setup = self.founding.newcomer(&self.settings, node, role, self.rng.u64(..));
        self.install(setup)
    }

    /// Adds a machine with the key of `node` and a copy of its disk, yet to be started. Unless it
    /// is `relisted`, it gives out the other's address for its own.
    pub fn add_twin(&mut self, node: Node, relisted: bool) -> Node {
        let (mut setup, disk) = (self.setup(node).clone(), self.disk(node).snapshot());
        if relisted {
            setup.address = Some(Node(self.hosts.len() as u32).address());
        }
        let twin = self.install(setup);
        self.swap_disk(twin, disk);
        twin
    }

    /// Chooses what the node runs from its next start.
    pub fn set_build(&mut self, node: Node, build: Build) {
        self.hosts[node.index()].build = build;
    }

    /// What the node is given at its next start.
    pub fn setup_mut(&mut self, node: Node) -> &mut Setup {
        &mut self.hosts[node.index()].setup
    }

    /// Applies from the node's next start.
    pub fn log_mut(&mut self, node: Node) -> &mut store::Config {
        &mut self.hosts[node.index()].log
    }

    pub fn setup(&self, node: Node) -> &Setup {
        &self.hosts[node.index()].setup
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.hosts.len() as u32).map(Node)
    }

    pub fn stores(&self) -> Vec<Node> {
        self.nodes().filter(|&node| self.setup(node).store.is_some()).collect()
    }

    pub fn relays(&self) -> Vec<Node> {
        self.nodes().filter(|&node| self.setup(node).store.is_none()).collect()
    }

    pub fn id(&self, node: Node) -> NodeId {
        self.setup(node).identity.id()
    }

    /// Searches every node.
    pub fn node(&self, id: NodeId) -> Option<Node> {
        self.nodes().find(|&node| self.id(node) == id)
    }

    /// Neither down nor paused.
    pub fn is_running(&self, node: Node) -> bool {
        self.network.station(node).state == State::Running
    }

    /// The nodes that this one has a link to, as its own end sees it.
    pub fn neighbours(&self, node: Node) -> Vec<Node> {
        self.hosts[node.index()].transport.links().map(|(_, peer)| peer).collect()
    }

    pub fn traffic(&self, node: Node) -> Traffic {
        self.hosts[node.index()].transport.traffic
    }

    pub fn disk(&self, node: Node) -> &Disk {
        &self.hosts[node.index()].storage.disk
    }

    /// Time since the world began.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// What the node's wall clock reads at the world's time `at`.
    pub fn wall(&self, node: Node, at: Instant) -> Stamp {
        self.hosts[node.index()].wall(at)
    }

    /// Hands the node's machine an input at time `at`, unless it is down or restarts by then.
    pub fn inject(&mut self, node: Node, at: Instant, input: Input) {
        let (host, around) = self.host(node);
        host.timeline.turn(around).schedule(at, Event::Input(Box::new(input)));
        host.set_reminder(around);
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(self.now + span);
    }

    pub fn run_until(&mut self, end: Instant) {
        self.fleet.iter().for_each(|fleet| fleet.heed_cuts(&self.network));
        let around = Surroundings { network: &self.network, mailboxes: &self.mailboxes };
        let due = |index: usize| match around.network.stations[index].state {
            State::Running => around.mailboxes[index].due(),
            State::Paused | State::Down => Instant::MAX,
        };
        loop {
            let first = (0..self.hosts.len()).map(due).min().unwrap_or(Instant::MAX).max(self.now);
            if first >= end {
                break;
            }
            let window = if self.fleet.is_some() { fleet::WINDOW } else { Duration::MAX };
            let stop = end.min(first + window.min(around.network.least_delay()));
            let run = |(index, host): (usize, &mut Host)| {
                if due(index) < stop {
                    host.run(around, stop);
                }
            };
            if self.hosts.len() < PARALLEL_FROM || self.fleet.is_some() {
                self.hosts.iter_mut().enumerate().for_each(run);
            } else {
                self.hosts.par_iter_mut().enumerate().with_max_len(PARCEL).for_each(run);
            }
            self.now = stop;
        }
        self.now = self.now.max(end);
        let old = self.heard.len();
        self.heard.extend(self.hosts.iter_mut().flat_map(|host| std::mem::take(&mut host.heard)));
        self.heard[old..].sort_by_key(|heard| heard.at);
    }

    /// The host, brought up to the world's time, and what it needs to take a turn.
    pub(crate) fn host(&mut self, node: Node) -> (&mut Host, Surroundings<'_>) {
        let host = &mut self.hosts[node.index()];
        host.timeline.now = self.now;
        (host, Surroundings { network: &self.network, mailboxes: &self.mailboxes })
    }

    fn install(&mut self, setup: Setup) -> Node {
        let node = Node(self.hosts.len() as u32);
        self.network.stations.push(Station {
            id: setup.identity.id(),
            state: State::Down,
            boot: 0,
            listens: false,
            loss: 0.0,
            cuts: 0,
        });
        let mut host = Host::new(node, setup, self.settings.log, self.rng.u64(..));
        host.fleet = self.fleet.clone();
        host.transport.encodes = self.settings.encode;
        host.storage.forgets = !self.settings.keep_saves;
        self.hosts.push(host);
        self.mailboxes.push(Mailbox::new());
        node
    }
}
