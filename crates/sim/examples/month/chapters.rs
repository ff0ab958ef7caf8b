//! Where a topic's messages go: to its home until that holds too much of it, and then to chapters.
//!
//! A lease is about as long as a step, so each step names its chapters anew.

use base::{COPIES, GROUP, TopicId};
use fastrand::Rng;
use mesh::chapter_limit;

use crate::network::Network;
use crate::server::Server;

/// The places that a planner weighs.
const CANDIDATES: usize = 8;
/// A topic that brings less than this part of a chapter's limit in a step goes back home.
const WORTHWHILE: f64 = 256.0;

/// The keepers of a home or of a chapter.
#[derive(Clone, Copy)]
pub struct ReplicaSet {
    pub keepers: [usize; GROUP],
    pub cell: usize,
}

impl ReplicaSet {
    fn at(network: &Network, position: u64) -> Self {
        let keepers = &network.directory.group(position).keepers;
        let keepers = std::array::from_fn(|rank| network.index[&keepers[rank]]);
        Self { keepers, cell: network.grid.at(position).index() as usize }
    }

    /// Who takes its messages: spares stand in for homes that are full. `None` if too few can.
    pub fn holders(&self, servers: &[Server]) -> Option<[usize; COPIES]> {
        let mut open = self.keepers.into_iter().filter(|&it| !servers[it].is_full);
        Some([open.next()?, open.next()?, open.next()?])
    }

    fn homes<'a>(&self, servers: &'a [Server]) -> impl Iterator<Item = &'a Server> {
        self.keepers.into_iter().take(COPIES).map(|it| &servers[it])
    }

    fn limit(&self, servers: &[Server]) -> f64 {
        let limits = self.homes(servers).map(|it| chapter_limit(it.size, it.expected));
        limits.min().expect("it has homes") as f64
    }

    fn fill(&self, servers: &[Server]) -> f64 {
        self.homes(servers).map(|it| it.expected as f64 / it.size as f64).fold(0.0, f64::max)
    }
}

pub struct Topic {
    pub id: TopicId,
    pub home: ReplicaSet,
    /// What its home has taken.
    bytes: f64,
    /// The limit of its last chapter.
    lately: f64,
    /// The size of chapter that one operator's allowance calls for.
    pub narrowed: f64,
    pub chapters: u32,
}

impl Topic {
    pub fn new(network: &Network, name: &str) -> Self {
        let id = TopicId(base::short_hash(name.as_bytes()));
        let home = ReplicaSet::at(network, id.prefix());
        Self { id, home, bytes: 0.0, lately: f64::MAX, narrowed: f64::MAX, chapters: 0 }
    }

    pub fn is_away(&self, servers: &[Server]) -> bool {
        self.bytes >= self.home.limit(servers).min(self.narrowed)
    }

    /// Shares out a step's `bytes`, as the parts of them that each place gets. If a chapter lasts so
    /// many steps, the `unaware` part comes from nodes that have not heard of it, and stays at home.
    pub fn write(
        &mut self,
        network: &Network,
        servers: &mut [Server],
        rng: &mut Rng,
        bytes: f64,
        unaware: impl Fn(f64) -> f64,
    ) -> Vec<(ReplicaSet, f64)> {
        let limit = self.home.limit(servers).min(self.narrowed);
        let moving = (bytes - (limit - self.bytes).max(0.0)).max(0.0);
        // A home that is full sends its writers to look for the chapter.
        let lease = (self.lately / bytes).min(1.0);
        let unaware = if self.home.holders(servers).is_some() { unaware(lease) } else { 0.0 };
        let mut left = if bytes < limit / WORTHWHILE { 0.0 } else { moving * (1.0 - unaware) };
        let mut parts = vec![(self.home, bytes - left)];
        self.bytes += bytes - left;
        let expect = |servers: &mut [Server], (place, bytes): (ReplicaSet, f64)| {
            let holders = place.holders(servers).into_iter().flatten();
            holders.for_each(|it| servers[it].expected += bytes as u64);
        };
        expect(servers, parts[0]);
        while left > 0.0 {
            let places = (0..CANDIDATES).map(|_| ReplicaSet::at(network, rng.u64(..)));
            let best = places.min_by(|a, b| a.fill(servers).total_cmp(&b.fill(servers)));
            let place = best.expect("there are candidates");
            self.lately = place.limit(servers).min(self.narrowed);
            let part = (place, left.min(self.lately));
            expect(servers, part);
            parts.push(part);
            (left, self.chapters) = (left - part.1, self.chapters + 1);
        }
        parts.into_iter().filter(|it| it.1 > 0.0).map(|(place, it)| (place, it / bytes)).collect()
    }
}
