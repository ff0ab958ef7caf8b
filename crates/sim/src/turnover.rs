//! A trial in which the stores themselves change: they join, leave, are revoked, succeeded and voted
//! out, and come back, amid partitions and restarts.
//!
//! No page may have a hole. In the end every group must serve, every store that has gone must have
//! handed over, and each message must be on three of those that stay.

use std::time::Duration;

use base::{COPIES, Instant, Map, MessageId, Set, Topic};
use membership::mint;
use membership::{Allowance, Invitation};
use mesh::{Call, Command, MAX_PAGE, Reply, Start};

use crate::storage::Crash;
use crate::trial::{Breach, Findings};
use crate::{Blocks, Cut, Disk, Node, Role, Settings, Wires, World};

const STEP: Duration = Duration::from_millis(250);
const CHANGES: usize = 10;
const CONVERGENCE: Duration = Duration::from_secs(240);
/// Soon enough that many an absence outlasts it.
const VOTE_OUT: Duration = Duration::from_secs(20);
const TOPICS: usize = 24;
const MOST_STORES: usize = 20;
const OPERATOR: Allowance = Allowance { operators: 1, nodes: 32 };

/// The end of a fault.
enum Undo {
    Start(Node),
    Heal(Cut),
    Leave(Node),
    /// A partner's invitation, and the stores below it.
    Revoke(Box<Invitation>, Vec<Node>),
}

/// What a call has to do with the topic of this number.
enum Asked {
    Publish(usize, MessageId),
    /// With how many of its messages had been acknowledged.
    Page(usize, usize),
}

struct Turnover {
    world: World,
    rng: fastrand::Rng,
    findings: Findings,
    /// The operators that new stores are drawn from. With none, each has its own.
    operators: Vec<Invitation>,
    /// Each store's invitation, and its index there.
    seats: Map<Node, (Invitation, u32)>,
    /// The stores that nothing is yet to take out of the directory.
    staying: Vec<Node>,
    leaving: Set<Node>,
    revoked: Set<Node>,
    emptied: Set<Node>,
    pending: Vec<(Instant, Undo)>,
    asked: Map<Call, Asked>,
    acknowledged: [Vec<MessageId>; TOPICS],
}

/// Runs the trial of `seed`. It gives the same findings every time.
pub fn run(seed: u64) -> Findings {
    let mut trial = Turnover::new(seed);
    trial.world.nodes().for_each(|node| trial.world.start(node));
    if let Err(why) = trial.world.settle(CONVERGENCE) {
        trial.breach(Breach::Stuck, why);
        return trial.findings;
    }
    for _ in 0..CHANGES {
        let pause = Duration::from_secs_f64(30.0 * trial.rng.f64().powi(2));
        trial.load_for(pause);
        trial.change();
    }
    trial.load_for(10 * STEP);
    trial.converge();
    trial.findings.acknowledged = trial.acknowledged.iter().map(Vec::len).sum();
    trial.findings
}

fn topic(number: usize) -> Topic {
    Topic::new(&format!("t{number}")).expect("the name is valid")
}

impl Turnover {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let wires = Wires { loss: 0.02, ..Wires::default() };
        let (seed, stores) = (rng.u64(..), rng.usize(COPIES..=10));
        let mut settings =
            Settings { seed, stores, relays: 1, wires, encode: false, ..Settings::default() };
        settings.replica.vote_out_after = VOTE_OUT;
        settings.log.scrub_bytes = 0;
        let mut world = World::new(settings);
        // With few operators, a group reaches far for another one.
        let operators = if rng.bool() { 0 } else { rng.usize(1..=4) };
        let mut trial = Self {
            operators: (0..operators)
                .map(|_| world.founding.mint.operator_with(OPERATOR))
                .collect(),
            staying: world.stores(),
            world,
            rng,
            findings: Findings::default(),
            seats: Map::default(),
            leaving: Set::default(),
            revoked: Set::default(),
            emptied: Set::default(),
            pending: Vec::new(),
            asked: Map::default(),
            acknowledged: Default::default(),
        };
        trial.tell(format!("{stores} stores, {operators} shared operators"));
        for store in trial.world.stores() {
            let seat = trial.draw_seat();
            trial.seat(store, seat);
        }
        let world = &mut trial.world;
        let setups = trial.staying.iter().map(|&store| world.setup(store));
        let listed =
            setups.filter_map(|it| Some((&*it.identity, it.credential.clone()?, it.address?)));
        let directory = mint::provision(&world.setup(Node(0)).charter, listed);
        world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
        trial
    }

    /// Does nothing if the change that it draws has no fit store now.
    fn change(&mut self) -> Option<()> {
        let mut running = self.staying.clone();
        running.retain(|&store| self.world.is_running(store));
        let store = *self.rng.choice(&running)?;
        let has_room = self.world.stores().len() + COPIES <= MOST_STORES;
        let statuses = self.world.statuses(&running).into_iter().filter_map(|it| it.store);
        let can_spare = statuses.filter(|it| it.replica.spans > 0).count() > COPIES + 1;
        match self.rng.u8(..12) {
            0 if has_room => {
                let seat = self.draw_seat();
                let newcomer = self.join(seat, store);
                self.staying.push(newcomer);
            }
            1 | 2 if has_room => self.invite_guests(store),
            3 if can_spare => self.leave(store),
            4 if can_spare && has_room => {
                let successor = self.join(self.seats[&store].clone(), store);
                self.tell(format!("{successor} waits for the serial of {store}"));
                self.load_for(8 * STEP);
                self.leave(store);
                self.staying.push(successor);
            }
            5 if has_room => {
                let seat = self.draw_seat();
                let rivals = [seat.clone(), seat].map(|seat| self.join(seat, store));
                self.tell(format!("{rivals:?} have one serial"));
            }
            6 | 7 => self.take_down(store, 60.0),
            8 => self.take_down(store, 3.0),
            9 => {
                let mut side: Vec<_> = self.world.nodes().collect();
                self.rng.shuffle(&mut side);
                side.truncate(self.rng.usize(1..=side.len() / 2));
                let cut = self.world.partition(&side, Blocks::Both);
                self.tell(format!("{cut:?} parts {side:?} from the rest"));
                self.later(60.0, Undo::Heal(cut));
            }
            10 if has_room => {
                self.take_down(store, 30.0);
                self.join_three_through(store);
            }
            11 if has_room && self.emptied.len() < COPIES - 1 => {
                let first =
                    *running.first().filter(|it| it.index() < self.world.settings.stores)?;
                self.tell(format!("{first} starts on an empty disk, with no address to dial"));
                self.world.kill(first);
                self.world.swap_disk(first, Disk::default());
                self.emptied.insert(first);
                let setup = self.world.setup_mut(first);
                (setup.bootstrap, setup.directory) = (Vec::new(), setup.directory.emptied());
                self.world.start(first);
                self.join_three_through(first);
            }
            _ => {}
        }
        Some(())
    }

    fn draw_seat(&mut self) -> (Invitation, u32) {
        let shared = self.rng.choice(&self.operators).cloned();
        let operator = shared.unwrap_or_else(|| self.world.founding.mint.operator_with(OPERATOR));
        (operator, self.seats.len() as u32)
    }

    fn seat(&mut self, store: Node, (mut invitation, index): (Invitation, u32)) {
        let credential = invitation.admit_nth(&self.world.id(store), index);
        self.world.setup_mut(store).credential = Some(credential.expect("it has the serials"));
        self.seats.insert(store, (invitation, index));
    }

    /// Starts a store that knows only the address of `through`.
    fn join(&mut self, seat: (Invitation, u32), through: Node) -> Node {
        let store = self.world.add(Role::Store);
        self.tell(format!("{store} joins through {through}"));
        self.seat(store, seat);
        let setup = self.world.setup_mut(store);
        (setup.bootstrap, setup.directory) = (vec![through.address()], setup.directory.emptied());
        self.world.start(store);
        store
    }

    /// The last two know only of the first.
    fn join_three_through(&mut self, address: Node) {
        let mut first = None;
        for _ in 0..COPIES {
            let seat = self.draw_seat();
            let store = self.join(seat, first.unwrap_or(address));
            first.get_or_insert(store);
            self.staying.push(store);
        }
    }

    fn invite_guests(&mut self, through: Node) {
        let allowance = Allowance { operators: 4, nodes: 4 * OPERATOR.nodes };
        let mut partner = self.world.founding.mint.operator_with(allowance);
        let mut guests = Vec::new();
        for _ in 0..self.rng.usize(1..=COPIES) {
            let key = mint::identity(self.rng.u64(..), "guest", 0);
            let guest = partner.invite(key, OPERATOR, Vec::new()).expect("it has the serials");
            guests.push(self.join((guest, 0), through));
        }
        if self.rng.bool() {
            self.later(60.0, Undo::Revoke(Box::new(partner), guests));
        } else {
            guests.into_iter().for_each(|guest| self.later(60.0, Undo::Leave(guest)));
        }
    }

    fn leave(&mut self, store: Node) {
        self.tell(format!("{store} leaves"));
        self.staying.retain(|it| *it != store);
        self.leaving.insert(store);
        self.world.command(store, Command::Leave);
    }

    fn take_down(&mut self, store: Node, seconds: f64) {
        let how = [Crash::Stop, Crash::Kill, Crash::PowerCut][self.rng.usize(..3)];
        self.tell(format!("{store} ends: {how:?}"));
        self.world.crash(store, how);
        self.later(seconds, Undo::Start(store));
    }

    fn later(&mut self, most_seconds: f64, undo: Undo) {
        let delay = Duration::from_secs_f64(most_seconds * self.rng.f64());
        self.pending.push((self.world.now() + delay, undo));
    }

    fn undo(&mut self, until: Instant) {
        let due: Vec<_> = self.pending.extract_if(.., |it| it.0 <= until).collect();
        for (_, undo) in due {
            match undo {
                Undo::Start(store) => {
                    self.tell(format!("start {store}"));
                    self.world.start(store);
                }
                Undo::Heal(cut) => {
                    self.tell(format!("heal {cut:?}"));
                    self.world.heal(cut);
                }
                Undo::Leave(store) => self.leave(store),
                Undo::Revoke(partner, guests) => {
                    self.tell(format!("revoke {guests:?}"));
                    let mint = &self.world.founding.mint;
                    let mut founders =
                        (0..mint.charter().founders.len()).map(|it| mint.founder(it));
                    let revocation = founders.find_map(|it| it.revoke(partner.chain()).ok());
                    let revocation = Box::new(revocation.expect("a founder invited it"));
                    let call = self.world.command(self.relay(), Command::Revoke(revocation));
                    // It is refused if it would leave too few stores, and the guests then stay.
                    if let Reply::Revoked(Ok(())) = self.world.wait(call) {
                        self.revoked.extend(guests);
                    }
                }
            }
        }
    }

    fn load_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            let running = self.running();
            let [writer, reader] = [(); 2].map(|()| running[self.rng.usize(..running.len())]);
            let number = self.rng.usize(..TOPICS);
            let (call, id) = self.world.send(writer, &topic(number), b"m");
            self.asked.insert(call, Asked::Publish(number, id));
            let number = self.rng.usize(..TOPICS);
            self.ask_page(reader, number);
            self.step();
            self.undo(self.world.now());
        }
    }

    fn ask_page(&mut self, reader: Node, number: usize) {
        let (topic, start) = (topic(number), Start::Latest);
        let page = Command::History {
            topic,
            start,
            limit: MAX_PAGE,
            max_bytes: usize::MAX,
            partial: false,
        };
        let call = self.world.command(reader, page);
        self.asked.insert(call, Asked::Page(number, self.acknowledged[number].len()));
    }

    fn step(&mut self) {
        self.world.run_for(STEP);
        for heard in self.world.replies() {
            match (self.asked.swap_remove(&heard.call), heard.reply) {
                (Some(Asked::Publish(number, id)), Reply::Published(Ok(_))) => {
                    self.acknowledged[number].push(id);
                }
                (Some(Asked::Page(number, count)), Reply::Page(Ok(page))) => {
                    let lacks = |id: &&MessageId| page.messages.iter().all(|it| it.key.id != **id);
                    if let Some(id) = self.acknowledged[number][..count].iter().find(lacks) {
                        self.breach(
                            Breach::HoleInPage,
                            format!("{}: t{number} {id:?}", heard.node),
                        );
                    }
                }
                (Some(_), _) => self.findings.refused += 1,
                (None, _) => {}
            }
        }
        self.switch_off();
    }

    /// Destroys each store that has gone, as soon as it says that it has handed over.
    fn switch_off(&mut self) {
        for store in self.going() {
            if self.world.status(store).store.is_some_and(|it| it.replica.handed_over) {
                self.tell(format!("{store} ({:?}) has handed over", self.world.id(store)));
                self.world.kill(store);
                self.world.swap_disk(store, Disk::default());
            }
        }
    }

    fn converge(&mut self) {
        self.undo(Instant::MAX);
        let deadline = self.world.now() + CONVERGENCE;
        loop {
            (0..20).for_each(|_| self.step());
            self.redirect();
            let outstanding = self.outstanding();
            if outstanding.is_empty() || self.world.now() >= deadline {
                for (breach, detail) in outstanding {
                    self.tell(&detail);
                    self.breach(breach, detail);
                }
                return;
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
                self.world.stop(node);
                self.world.setup_mut(node).bootstrap = vec![self.relay().address()];
                self.world.start(node);
                if self.leaving.contains(&node) {
                    self.world.command(node, Command::Leave);
                }
            }
        }
    }

    fn outstanding(&mut self) -> Vec<(Breach, String)> {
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
            outstanding.extend(reason.map(|reason| (Breach::Stuck, format!("{node}: {reason}"))));
        }
        let mut acknowledged = self.acknowledged.iter().flatten();
        let scarce = acknowledged.find(|id| copies.get(*id).is_none_or(|it| *it < COPIES));
        outstanding.extend(scarce.map(|id| (Breach::TooFewCopies, format!("{id:?}"))));
        if outstanding.is_empty() {
            let refused = self.findings.refused;
            (0..TOPICS).for_each(|number| self.ask_page(self.relay(), number));
            (0..40).for_each(|_| self.step());
            let refusal = || (Breach::NeedlessRefusal, "a page is refused".to_owned());
            outstanding.extend((self.findings.refused > refused).then(refusal));
        }
        outstanding
    }

    fn running(&self) -> Vec<Node> {
        self.world.nodes().filter(|&node| self.world.is_running(node)).collect()
    }

    /// The stores that have left or been revoked, and still run.
    fn going(&self) -> Vec<Node> {
        let gone = self.leaving.iter().chain(&self.revoked).copied();
        gone.filter(|&store| self.world.is_running(store)).collect()
    }

    fn relay(&self) -> Node {
        self.world.relays()[0]
    }

    fn tell(&mut self, event: impl std::fmt::Display) {
        self.findings.tell(self.world.now(), event);
    }

    fn breach(&mut self, breach: Breach, detail: String) {
        self.findings.breach(breach, self.world.now(), detail);
    }
}
