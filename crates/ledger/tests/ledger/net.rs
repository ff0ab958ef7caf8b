//! Ledgers on links that delay, reorder and drop, with disks that lose what is not synced.
//!
//! At every step it checks that a signature is on disk before it is sent, and that no ledger takes
//! back a checkpoint that it has shown.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant, NetworkId, NodeId, Refusal};
use ledger::{
    AccountId, Action, Admission, Config, Evidence, Ledger, Note, PeerReport, Price, Tally,
};

pub const NETWORK: NetworkId = NetworkId([7; 32]);
/// A small publish with two hops still to go.
pub const PUBLISH: Price = Price { relay: 2, send: 0, store: 12 };
const PROBE: Price = Price { relay: 0, send: 1, store: 0 };
const TICK: Duration = Duration::from_millis(500);

pub type Disk = BTreeMap<NodeId, Vec<u8>>;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn identity(index: usize) -> Arc<Identity> {
    let mut seed = [1; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    Arc::new(Identity::from_seed(seed))
}

pub struct Node {
    pub ledger: Ledger,
    pub id: NodeId,
    pub admission: Admission,
    pub serves: bool,
    /// Its excuse for not serving.
    pub busy: bool,
    /// Its link is so slow that no answer could come in time.
    pub delayed: bool,
    pub signs: bool,
    pub disk: Disk,
    unsynced: VecDeque<(NodeId, Option<Vec<u8>>)>,
    links: BTreeMap<usize, AccountId>,
}

enum Event {
    Note(Note),
    /// The receiver has done the sender's work, and the receiver has the sender's proof.
    Done(Price),
    Proof(Price),
    Refused,
    Synced,
}

pub struct Net {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub rng: fastrand::Rng,
    /// A message takes from this to twice this, a sync the same, and a request's work `working`.
    pub latency: Duration,
    pub working: Duration,
    /// Units served to each node.
    pub served: Vec<u64>,
    pub note_bytes: usize,
    pub notes: usize,
    pub saves: usize,
    config: Config,
    /// By time and serial number: the receiver, the sender and the event.
    events: BTreeMap<(Instant, u64), (usize, usize, Event)>,
    serial: u64,
    next_tick: Instant,
    shown: BTreeMap<(usize, usize), [Tally; 2]>,
}

impl Net {
    /// Members of distinct operators, with no links yet.
    pub fn new(seed: u64, count: usize, config: Config) -> Self {
        let node = |index| Node {
            ledger: Ledger::new(config.clone(), identity(index), NETWORK, Vec::new(), Instant(0)),
            id: identity(index).id(),
            admission: Admission::Member { operator: identity(index).operator_id() },
            serves: true,
            busy: false,
            delayed: false,
            signs: true,
            disk: Disk::new(),
            unsynced: VecDeque::new(),
            links: BTreeMap::new(),
        };
        Self {
            now: Instant(0),
            nodes: (0..count).map(node).collect(),
            rng: fastrand::Rng::with_seed(seed),
            latency: ms(20),
            working: ms(100),
            served: vec![0; count],
            note_bytes: 0,
            notes: 0,
            saves: 0,
            config,
            events: BTreeMap::new(),
            serial: 0,
            next_tick: Instant(0) + TICK,
            shown: BTreeMap::new(),
        }
    }

    /// Node 0, linked to each of `others` more.
    pub fn star(seed: u64, others: usize, config: Config) -> Self {
        let mut net = Self::new(seed, others + 1, config);
        (1..=others).for_each(|other| net.connect(0, other));
        net
    }

    pub fn pair(seed: u64) -> Self {
        Self::star(seed, 1, Config::default())
    }

    pub fn account(&self, at: usize, peer: usize) -> AccountId {
        self.nodes[at].links[&peer]
    }

    pub fn report(&self, at: usize, peer: usize) -> PeerReport {
        let reports = self.nodes[at].ledger.reports();
        reports.into_iter().find(|report| report.id == self.nodes[peer].id).unwrap()
    }

    pub fn connect(&mut self, a: usize, b: usize) {
        let greeting =
            |at: usize, to: usize| self.nodes[at].ledger.last_checkpoint(&self.nodes[to].id);
        let greeting = |at: usize, to| greeting(at, to).filter(|_| self.nodes[at].signs);
        for (at, peer, shown) in [(a, b, greeting(b, a)), (b, a, greeting(a, b))] {
            let Node { id, admission, .. } = self.nodes[peer];
            let account = self.nodes[at].ledger.open(self.now, id, admission, shown).unwrap();
            self.nodes[at].links.insert(peer, account);
            self.nodes[at].ledger.introduce(self.now, account);
        }
        self.drain(a);
        self.drain(b);
    }

    pub fn disconnect(&mut self, a: usize, b: usize) {
        self.events.retain(|_, &mut (to, from, _)| (to, from) != (a, b) && (to, from) != (b, a));
        for (at, peer) in [(a, b), (b, a)] {
            let account = self.nodes[at].links.remove(&peer).unwrap();
            self.nodes[at].ledger.close(self.now, account);
            self.drain(at);
        }
    }

    /// Cuts the node's power, and starts it again with its links, on its own disk or on `other`.
    pub fn restart(&mut self, at: usize, other: Option<Disk>) {
        let peers: Vec<_> = self.nodes[at].links.keys().copied().collect();
        peers.iter().for_each(|&peer| self.disconnect(at, peer));
        self.events.retain(|_, &mut (to, ..)| to != at);
        let node = &mut self.nodes[at];
        if let Some(disk) = other {
            node.disk = disk;
            self.shown.retain(|&(node, _), _| node != at);
        }
        node.unsynced.clear();
        let saved = node.disk.clone().into_iter().collect();
        node.ledger = Ledger::new(self.config.clone(), identity(at), NETWORK, saved, self.now);
        for peer in peers {
            self.check_no_rollback(at, peer);
            self.connect(at, peer);
        }
    }

    pub fn request(&mut self, from: usize, to: usize, price: Price) -> Result<(), Refusal> {
        let account = self.account(to, from);
        let outcome = self.nodes[to].ledger.admit(self.now, account, price);
        if outcome.is_ok() {
            self.schedule(self.working, to, from, Event::Done(price));
        }
        self.drain(to);
        outcome
    }

    /// Sends `per_second` publishes on each of `flows` for `span`. Returns the refusals in order.
    pub fn load(
        &mut self,
        flows: &[(usize, usize)],
        per_second: u64,
        span: Duration,
    ) -> Vec<Refusal> {
        let (end, mut refusals) = (self.now + span, Vec::new());
        while self.now < end {
            for &(from, to) in flows {
                refusals.extend(self.request(from, to, PUBLISH).err());
            }
            self.run(Duration::from_micros(1_000_000 / per_second));
        }
        refusals
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.step(end) {}
        self.now = end;
    }

    /// Handles the next event, if there is one by `end`.
    pub fn step(&mut self, end: Instant) -> bool {
        let next = self.events.first_key_value().map_or(Instant::MAX, |(&(at, _), _)| at);
        if next.min(self.next_tick) > end {
            return false;
        }
        self.now = next.min(self.next_tick);
        if next > self.next_tick {
            self.next_tick = self.now + TICK;
            for at in 0..self.nodes.len() {
                self.nodes[at].ledger.tick(self.now);
                self.drain(at);
            }
        } else if let Some((_, (at, from, event))) = self.events.pop_first() {
            self.handle(at, from, event);
            self.drain(at);
        }
        true
    }

    /// Stops every node for `span`.
    pub fn pause(&mut self, span: Duration) {
        let events = std::mem::take(&mut self.events).into_iter();
        self.events = events.map(|((at, serial), event)| ((at + span, serial), event)).collect();
        (self.now, self.next_tick) = (self.now + span, self.now + span);
    }

    fn handle(&mut self, at: usize, from: usize, event: Event) {
        let refusal = if self.nodes[from].busy { Evidence::Busy } else { Evidence::Refused };
        let refusal = if self.nodes[from].delayed { Evidence::Delayed } else { refusal };
        let (now, node) = (self.now, &mut self.nodes[at]);
        let account = || node.links[&from];
        match event {
            Event::Note(note) => node.ledger.on_note(now, account(), note).unwrap(),
            Event::Done(price) => {
                node.ledger.earn(now, account(), price);
                self.served[from] += price.total();
                self.schedule(self.latency, from, at, Event::Proof(price));
            }
            Event::Proof(price) => {
                node.ledger.owe(now, account(), price);
                node.ledger.observe(now, account(), Evidence::Served);
            }
            Event::Refused => node.ledger.observe(now, account(), refusal),
            Event::Synced => {
                match node.unsynced.pop_front().unwrap() {
                    (peer, Some(value)) => node.disk.insert(peer, value),
                    (peer, None) => node.disk.remove(&peer),
                };
                node.ledger.saved(1);
                let peers: Vec<_> = node.links.keys().copied().collect();
                peers.into_iter().for_each(|peer| self.check_no_rollback(at, peer));
            }
        }
    }

    fn drain(&mut self, at: usize) {
        while let Some(action) = self.nodes[at].ledger.poll() {
            let peer =
                |account| *self.nodes[at].links.iter().find(|it| *it.1 == account).unwrap().0;
            match action {
                Action::Send { account, note } => {
                    let peer = peer(account);
                    self.check_saved(at, peer, note);
                    self.notes += 1;
                    self.note_bytes += base::codec::encoded_len(&note);
                    let signed = matches!(note, Note::Propose { .. } | Note::Accept { .. });
                    if self.nodes[at].signs || !signed {
                        self.schedule(self.latency, peer, at, Event::Note(note));
                    }
                }
                Action::Save { peer, value } => {
                    self.saves += 1;
                    self.nodes[at].unsynced.push_back((peer, value));
                    self.schedule(self.latency, at, at, Event::Synced);
                }
                Action::Probe { account } => {
                    let peer = peer(account);
                    if !self.nodes[peer].serves || self.request(at, peer, PROBE).is_err() {
                        self.schedule(self.latency, at, peer, Event::Refused);
                    }
                }
                Action::Changed { .. } => {}
            }
        }
    }

    fn schedule(&mut self, delay: Duration, to: usize, from: usize, event: Event) {
        let at = self.now + delay.mul_f64(1.0 + self.rng.f64());
        self.serial += 1;
        self.events.insert((at, self.serial), (to, from, event));
    }

    /// A ledger started from the sender's disk must already hold what it signs.
    fn check_saved(&self, at: usize, peer: usize, note: Note) {
        let id = self.nodes[peer].id;
        let restarted = || {
            let saved = vec![(id, self.nodes[at].disk[&id].clone())];
            Ledger::new(self.config.clone(), identity(at), NETWORK, saved, self.now)
        };
        match note {
            Note::Propose { totals, .. } => {
                let live = restarted().reports()[0].live;
                assert!(covers(Tally { owed: live.owed, forgiven: live.forgiven }, totals[0]));
            }
            Note::Accept { signature } => {
                assert_eq!(restarted().last_checkpoint(&id).unwrap().signatures[1], signature);
            }
            Note::Ask | Note::Tally(_) | Note::Leftover { .. } => {}
        }
    }

    fn check_no_rollback(&mut self, at: usize, peer: usize) {
        let checkpoint = self.nodes[at].ledger.last_checkpoint(&self.nodes[peer].id);
        let new = checkpoint.map(|it| it.totals).unwrap_or_default();
        let old = self.shown.insert((at, peer), new).unwrap_or_default();
        assert!(covers(new[0], old[0]) && covers(new[1], old[1]), "{old:?} fell to {new:?}");
    }

    /// Both ends hold the same valid checkpoint, trust each other, and have nothing reserved.
    pub fn assert_agreed(&self, a: usize, b: usize) {
        let (one, other) = (self.report(a, b), self.report(b, a));
        assert_eq!((one.balance, &one.checkpoint), (-other.balance, &other.checkpoint));
        assert!(one.checkpoint.as_ref().is_none_or(|it| it.verify() == Some(NETWORK)));
        assert!(one.trusted && other.trusted, "{one:?} {other:?}");
        assert_eq!((one.live.reserved, other.live.reserved), (0, 0));
    }
}

pub fn covers(a: Tally, b: Tally) -> bool {
    let numbers = |it: Tally| [it.owed.relay, it.owed.send, it.owed.store, it.forgiven];
    numbers(a).into_iter().zip(numbers(b)).all(|(a, b)| a >= b)
}
