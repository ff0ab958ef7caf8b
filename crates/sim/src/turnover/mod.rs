//! A trial in which the stores themselves change: they join, leave, are revoked, succeeded and voted
//! out, and come back, amid partitions and restarts.
//!
//! No page, cursor or stream may have a hole. In the end every group must serve, every store that has gone must have
//! handed over, and each message must be on three of those that stay.

mod changes;
mod seats;

use std::time::Duration;

use base::{COPIES, Instant, Map, MessageId, Set};
use checker::{Violation, rules};
use membership::mint;
use mesh::Command;

use self::changes::Undo;
use self::seats::Seats;
use crate::storage::Crash;
use crate::trial::clients::Clients;
use crate::trial::duty::Duty;
use crate::trial::{Case, Findings};
use crate::{Disk, Node, Settings, Wires, World};

const STEP: Duration = Duration::from_millis(250);
const CHANGES: usize = 10;
const CONVERGENCE: Duration = Duration::from_secs(240);
/// Soon enough that many an absence outlasts it.
const VOTE_OUT: Duration = Duration::from_secs(20);
const TOPICS: usize = 24;
const SMALL_CHAPTER: u64 = 2000;
const SMALL_SEGMENT: u64 = 2000;

struct Turnover {
    world: World,
    rng: fastrand::Rng,
    findings: Findings,
    seats: Seats,
    /// The stores that nothing is yet to take out of the directory.
    staying: Vec<Node>,
    leaving: Set<Node>,
    revoked: Set<Node>,
    /// Those that have lost their disks, and the one of them that never runs again.
    emptied: Set<Node>,
    dead: Option<Node>,
    pending: Vec<(Instant, Undo)>,
    clients: Clients,
}

/// Runs the trial of `seed`. It gives the same findings every time.
pub fn run(seed: u64) -> Findings {
    let mut trial = match Turnover::new(seed) {
        Ok(trial) => trial,
        Err(why) => {
            return Findings { breaches: [(Violation::Stuck, why)].into(), ..<_>::default() };
        }
    };
    for _ in 0..CHANGES {
        let pause = Duration::from_secs_f64(30.0 * trial.rng.f64().powi(2));
        trial.load_for(pause);
        trial.change();
    }
    trial.load_for(10 * STEP);
    trial.converge();
    trial.findings.acknowledged = trial.clients.acknowledged().count();
    trial.findings
}

impl Turnover {
    fn new(seed: u64) -> Result<Self, String> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let wires = Wires { loss: 0.02, ..Wires::default() };
        let sheds = seed / 100 % 2 == 1;
        let (seed, stores) = (rng.u64(..), rng.usize(COPIES..=10));
        let mut settings =
            Settings { seed, stores, relays: 1, wires, encode: false, ..Settings::default() };
        settings.replica.vote_out_after = VOTE_OUT;
        settings.log.scrub_bytes = 0;
        if sheds {
            (settings.log.shed_above, settings.log.segment_bytes) = (0, SMALL_SEGMENT);
        }
        let chapter = if rng.u8(..4) == 0 { SMALL_CHAPTER } else { u64::MAX };
        let mut world = World::new(Settings { largest_chapter: chapter, ..settings });
        // With few operators, a group reaches far for another one.
        let operators = if rng.bool() { 0 } else { rng.usize(1..=4) };
        let mut findings = Findings::default();
        let story = format!("{stores} stores, {operators} shared operators, chapters of {chapter}");
        findings.tell(world.now(), story);
        let mut seats = Seats::new(&mut world, operators);
        for store in world.stores() {
            let seat = seats.draw(&mut world, &mut rng);
            seats.give(&mut world, store, seat);
        }
        let setups = world.stores().into_iter().map(|store| world.setup(store));
        let listed =
            setups.filter_map(|it| Some((&*it.identity, it.credential.clone()?, it.address?)));
        let directory = mint::provision(&world.setup(Node(0)).charter, listed);
        world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
        world.nodes().for_each(|node| world.start(node));
        world.settle(CONVERGENCE)?;
        Ok(Self {
            clients: Clients::new(&mut world, TOPICS, 1, rng.fork())?,
            staying: world.stores(),
            world,
            rng,
            findings,
            seats,
            leaving: Set::default(),
            revoked: Set::default(),
            emptied: Set::default(),
            dead: None,
            pending: Vec::new(),
        })
    }

    fn load_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            let running = self.running();
            let [writer, readers @ ..] = [(); 3].map(|()| running[self.rng.usize(..running.len())]);
            self.clients.publish(&mut self.world, writer);
            readers.into_iter().for_each(|reader| self.clients.read(&mut self.world, reader));
            self.step();
            self.undo(self.world.now());
        }
    }

    fn step(&mut self) {
        // Readers that lag carry their cursors across more changes.
        if self.rng.u8(..16) == 0 {
            let running = self.running();
            self.clients.resume_readers(&mut self.world, &running);
        }
        self.world.run_for(STEP);
        self.hear();
        self.switch_off();
    }

    fn hear(&mut self) {
        // Any request may be refused until the changes are over.
        let (mut duty, stores) = (Duty::default(), self.world.stores());
        duty.observe(self.world.now(), self.world.nodes(), (&stores, stores.len()), &[]);
        self.clients.hear(&mut self.world, &duty, &mut self.findings);
    }

    fn crash(&mut self, node: Node, how: Crash) {
        self.hear();
        self.world.crash(node, how);
        self.clients.hang_up(node, self.world.now());
    }

    fn start(&mut self, node: Node) {
        self.world.start(node);
        if self.leaving.contains(&node) {
            self.world.command(node, Command::Leave);
        }
    }

    fn destroy(&mut self, store: Node) {
        self.crash(store, Crash::Kill);
        self.world.swap_disk(store, Disk::default());
    }

    /// Destroys each store that has gone, as soon as it says that it has handed over.
    fn switch_off(&mut self) {
        for store in self.going() {
            if self.world.status(store).store.is_some_and(|it| it.replica.handed_over) {
                self.tell(format!("{store} ({:?}) has handed over", self.world.id(store)));
                self.destroy(store);
            }
        }
    }

    fn converge(&mut self) {
        self.undo(Instant::MAX);
        let deadline = self.world.now() + CONVERGENCE;
        loop {
            (0..20).for_each(|_| self.step());
            self.redirect();
            if deadline - self.world.now() < CONVERGENCE / 2 {
                self.give_up_the_dead();
            }
            let outstanding = self.outstanding();
            if outstanding.is_empty() || self.world.now() >= deadline {
                for (breach, detail) in outstanding {
                    self.tell(&detail);
                    self.breach(breach, detail);
                }
                break;
            }
        }
        let mut users = self.running();
        users.retain(|node| !self.revoked.contains(node));
        self.clients.check_service(&mut self.world, &users, &mut self.findings);
    }

    /// Does as a health check asks, if it names a store that died with its disk.
    fn give_up_the_dead(&mut self) {
        let Some(dead) = self.dead else { return };
        let (running, name) = (self.running(), format!("{:?}", self.world.id(dead)));
        for (&node, status) in running.iter().zip(self.world.statuses(&running)) {
            if status.not_ready.is_some_and(|it| it.contains(&name)) {
                self.tell(format!("{node} gives {dead} up"));
                self.findings.cases.insert(Case::GivenUp);
                self.world.give_up(node, dead);
            }
        }
    }

    /// Gives another address to each store that has yet to meet the network, if its own is gone.
    fn redirect(&mut self) {
        let running = self.running();
        let addresses: Vec<_> = running.iter().map(|node| node.address()).collect();
        for (&node, status) in running.iter().zip(self.world.statuses(&running)) {
            let bootstrap = &self.world.setup(node).bootstrap;
            if status.stores == 0 && bootstrap.iter().any(|it| !addresses.contains(it)) {
                self.tell(format!("{node} is given the relay's address"));
                self.crash(node, Crash::Stop);
                self.world.setup_mut(node).bootstrap = vec![self.relay().address()];
                self.start(node);
            }
        }
    }

    fn outstanding(&mut self) -> Vec<(Violation, String)> {
        let (running, going) = (self.running(), self.going());
        let (mut outstanding, mut copies) = (Vec::new(), Map::<MessageId, usize>::default());
        for (node, status) in running.iter().zip(self.world.statuses(&running)) {
            let spans = status.store.map_or(0, |it| it.replica.spans);
            let held = self.world.disk(*node).messages().into_iter().filter(|_| spans > 0);
            held.for_each(|id| *copies.entry(id).or_default() += 1);
            // Of two stores with one serial, one rightly stays unlisted.
            let is_rival = |it: &String| it.contains("uses this node's serial");
            let reason = match going.contains(node) {
                true => Some(format!("handing over: {}", status.not_ready.unwrap_or_default())),
                false => status.not_ready.filter(|it| !is_rival(it)),
            };
            outstanding
                .extend(reason.map(|reason| (Violation::Stuck, format!("{node}: {reason}"))));
        }
        outstanding.extend(self.clients.acknowledged().find_map(|id| {
            let disks = copies.get(&id).copied().unwrap_or(0);
            Some((rules::durability(disks).err()?, format!("{id:?}")))
        }));
        outstanding.extend(self.clients.outstanding(self.world.now()));
        outstanding
    }

    fn running(&self) -> Vec<Node> {
        self.world.nodes().filter(|&node| self.world.is_running(node)).collect()
    }

    /// The stores that have left or been revoked, and still run.
    fn going(&self) -> Vec<Node> {
        let gone = self.leaving.union(&self.revoked).copied();
        gone.filter(|&store| self.world.is_running(store)).collect()
    }

    fn relay(&self) -> Node {
        self.world.relays()[0]
    }

    fn tell(&mut self, event: impl std::fmt::Display) {
        self.findings.tell(self.world.now(), event);
    }

    fn breach(&mut self, breach: Violation, detail: String) {
        self.findings.breach(breach, self.world.now(), detail);
    }
}
