//! Gossiping nodes on a network that delays each note by a random time, and so reorders them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, codec};

use super::{World, address};
use crate::{Action, Directory, Gossip, Note};

const TICK: Duration = Duration::from_millis(500);
const MAX_NOTE: usize = 200_000;

enum Event {
    Tick(usize),
    Note { from: usize, to: usize, bytes: Vec<u8> },
}

pub struct Node {
    pub gossip: Gossip,
    pub disk: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Calls `join` once synced and after every change, as a store does.
    pub stores: bool,
    pub records_received: usize,
    pub bytes_received: usize,
    pub changes: usize,
}

pub struct Network {
    pub world: World,
    pub nodes: Vec<Node>,
    pub now: Instant,
    pub rng: fastrand::Rng,
    /// One way, in milliseconds.
    pub delay: Range<u64>,
    indexes: BTreeMap<base::NodeId, usize>,
    links: BTreeSet<(usize, usize)>,
    events: BTreeMap<(Instant, u64), Event>,
    scheduled: u64,
}

/// `nodes` nodes with about `links` links each, who all know of `stores` stores.
pub fn seeded(nodes: usize, links: usize, stores: usize) -> Network {
    let world = World::new(nodes.max(stores), 3);
    let directory = if stores == 0 { world.founded() } else { world.directory(stores) };
    let mut network = Network::new(world, nodes, &directory, 1);
    (0..nodes).for_each(|n| network.link_around(n, links / 2 - 1));
    network
}

pub fn total_bytes(network: &Network) -> usize {
    network.nodes.iter().map(|node| node.bytes_received).sum()
}

impl Network {
    /// The first `nodes` members of `world`, unlinked.
    pub fn new(world: World, nodes: usize, directory: &Directory, seed: u64) -> Self {
        let mut network = Self {
            indexes: (0..nodes).map(|n| (world.id(n), n)).collect(),
            world,
            nodes: Vec::new(),
            now: Instant(0),
            rng: fastrand::Rng::with_seed(seed),
            delay: 20..40,
            links: BTreeSet::new(),
            events: BTreeMap::new(),
            scheduled: 0,
        };
        for n in 0..nodes {
            network.nodes.push(network.boot(n, directory.clone(), BTreeMap::new()));
            let phase = TICK.mul_f64(network.rng.f64());
            network.schedule(phase, Event::Tick(n));
        }
        network
    }

    fn boot(&self, n: usize, directory: Directory, disk: BTreeMap<Vec<u8>, Vec<u8>>) -> Node {
        let (charter, key) = (self.world.charter().clone(), self.world.keys[n].clone());
        let saved = disk.clone().into_iter().collect();
        let gossip = Gossip::new(Arc::new(charter), Arc::new(key), directory, saved);
        Node { gossip, disk, stores: false, records_received: 0, bytes_received: 0, changes: 0 }
    }

    /// Restarts `n` from its disk alone, without links.
    pub fn restart(&mut self, n: usize) {
        (0..self.nodes.len()).for_each(|other| self.unlink(n, other));
        let disk = std::mem::take(&mut self.nodes[n].disk);
        self.nodes[n] = self.boot(n, Directory::default(), disk);
    }

    pub fn link(&mut self, a: usize, b: usize) {
        if a == b || !self.links.insert((a.min(b), a.max(b))) {
            return;
        }
        let versions = [b, a].map(|n| self.directory(n).version());
        for ((n, peer), version) in [(a, b), (b, a)].into_iter().zip(versions) {
            self.nodes[n].gossip.link_up(self.now, self.world.id(peer), version);
        }
        [a, b].into_iter().for_each(|n| self.drain(n));
    }

    /// Links `n` to its successor, which keeps the graph connected, and to `more` at random.
    pub fn link_around(&mut self, n: usize, more: usize) {
        self.link(n, (n + 1) % self.nodes.len());
        for _ in 0..more {
            let other = self.rng.usize(..self.nodes.len());
            self.link(n, other);
        }
    }

    pub fn unlink(&mut self, a: usize, b: usize) {
        if self.links.remove(&(a.min(b), a.max(b))) {
            self.events.retain(|_, event| {
                !matches!(*event, Event::Note { from, to, .. } if [(a, b), (b, a)].contains(&(from, to)))
            });
            self.nodes[a].gossip.link_down(self.world.id(b));
            self.nodes[b].gossip.link_down(self.world.id(a));
        }
    }

    pub fn directory(&self, n: usize) -> &Directory {
        self.nodes[n].gossip.directory()
    }

    pub fn act(&mut self, n: usize, act: impl FnOnce(&mut Gossip, Instant)) {
        act(&mut self.nodes[n].gossip, self.now);
        self.drain(n);
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((now, _), event) = entry.remove_entry();
            self.now = now;
            match event {
                Event::Tick(n) => {
                    self.schedule(TICK, Event::Tick(n));
                    self.act(n, Gossip::tick);
                }
                Event::Note { from, to, bytes } => {
                    let (note, from) = (codec::decode(&bytes).unwrap(), self.world.id(from));
                    self.nodes[to].bytes_received += bytes.len();
                    self.nodes[to].records_received += match &note {
                        Note::Records { records, .. } => records.len(),
                        Note::Pack { pack, .. } => pack.clone().into_records().count(),
                        _ => 0,
                    };
                    self.act(to, |gossip, now| gossip.on_note(now, from, note));
                }
            }
        }
        self.now = end;
    }

    /// Runs until every node has the same directory, of `stores` stores. Returns the time taken.
    pub fn settle(&mut self, stores: usize) -> Duration {
        let start = self.now;
        loop {
            self.run(Duration::from_millis(10));
            let agrees = |n| self.directory(n).version() == self.directory(0).version();
            if self.directory(0).len() == stores && (0..self.nodes.len()).all(agrees) {
                return self.now - start;
            }
            assert!(self.now - start < Duration::from_secs(60), "{:?}", self.directory(0));
        }
    }

    fn drain(&mut self, n: usize) {
        loop {
            let node = &mut self.nodes[n];
            if node.stores && node.gossip.is_synced() {
                node.gossip.join(self.now, self.world.credentials[n].clone(), address(n));
            }
            match node.gossip.poll() {
                Some(Action::Send { peer, note }) => {
                    let (to, bytes) = (self.indexes[&peer], codec::encode(&note));
                    assert!(bytes.len() < MAX_NOTE);
                    let delay = Duration::from_millis(self.rng.u64(self.delay.clone()));
                    self.schedule(delay, Event::Note { from: n, to, bytes });
                }
                Some(Action::Save { key, value: Some(value) }) => _ = node.disk.insert(key, value),
                Some(Action::Save { key, value: None }) => _ = node.disk.remove(&key),
                Some(Action::Changed) => node.changes += 1,
                None => return,
            }
        }
    }

    fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), event);
    }
}
