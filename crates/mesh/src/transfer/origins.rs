//! Whose work a relayed request is.
//!
//! A lock tells a keeper which node a request came from, but not which operator. So a relay adds the
//! origin's credential to the first requests that it passes on for it, and again every few minutes.
//! What one link says counts for that link alone, since any operator can vouch for any node.

mod replays;

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Lineage, Map, NodeId};
use membership::{Charter, Credential, Directory};

pub use self::replays::{Replays, Serial};
use crate::machine::LinkId;
use crate::wire::frame::Request;

/// A credential is sent again this often, and remembered for at least twice as long.
const PERIOD: Duration = Duration::from_secs(150);
/// It goes with every request for this long, since requests overtake each other.
const OVERLAP: Duration = Duration::from_secs(2);
const MAX_ENTRIES: usize = 1 << 16;

/// A table whose entries last from one turn to the next but one.
struct Fading<K, V> {
    new: Map<K, V>,
    old: Map<K, V>,
}

impl<K: Hash + Eq, V> Fading<K, V> {
    fn new() -> Self {
        Self { new: Map::default(), old: Map::default() }
    }

    fn get(&self, key: &K) -> Option<&V> {
        self.new.get(key).or_else(|| self.old.get(key))
    }

    fn insert(&mut self, key: K, value: V) {
        if self.new.len() >= MAX_ENTRIES {
            self.turn();
        }
        self.new.insert(key, value);
    }

    fn turn(&mut self) {
        self.old = std::mem::take(&mut self.new);
    }
}

pub struct Origins {
    charter: Arc<Charter>,
    /// The credentials of members that we have a link to, from their greetings.
    neighbours: Map<NodeId, Box<Credential>>,
    /// Those of origins further off, whose work we pass on.
    distant: Fading<NodeId, Box<Credential>>,
    /// By link and the start of an origin's id: what it has told us.
    heard: Fading<(LinkId, u64), Lineage>,
    /// When we first told it, as a keeper or as a relay. Only a relay keeps the credential.
    told: Map<(LinkId, u64, bool), Instant>,
    pub replays: Replays,
    periods: u64,
    next_period: Instant,
}

impl Origins {
    pub fn new(charter: Arc<Charter>) -> Self {
        let (neighbours, told, replays, periods) = Default::default();
        let (distant, heard) = (Fading::new(), Fading::new());
        Self {
            charter,
            neighbours,
            distant,
            heard,
            told,
            replays,
            periods,
            next_period: Instant(0),
        }
    }

    pub fn handle_member_up(&mut self, peer: NodeId, credential: Credential) {
        self.neighbours.insert(peer, Box::new(credential));
    }

    pub fn handle_link_down(&mut self, peer: &NodeId) {
        self.neighbours.swap_remove(peer);
    }

    pub fn tick(&mut self, now: Instant) {
        self.replays.tick(now);
        if now >= self.next_period {
            (self.periods, self.next_period) = (self.periods + 1, now + PERIOD);
            self.told = Map::default();
            if self.periods.is_multiple_of(2) {
                self.heard.turn();
                self.distant.turn();
            }
        }
    }

    /// The operator of a request that `link` has passed on, if it has named a valid one.
    pub fn identify(
        &mut self,
        link: LinkId,
        request: &mut Request,
        directory: &Directory,
    ) -> Option<Lineage> {
        let origin = request.work.origin();
        let key = (link, origin.prefix());
        let known = self.heard.get(&key).copied();
        let Some(credential) = request.credential.take() else { return known };
        let (lineage, relaying) = (credential.lineage(), request.path.paid() > 0);
        let seen = known == Some(lineage)
            && (!relaying || self.distant.get(&origin).is_some_and(|it| *it == credential));
        if directory.is_revoked(&credential)
            || !seen && directory.verify(&self.charter, &credential, &origin).is_err()
        {
            return None;
        }
        self.heard.insert(key, lineage);
        if relaying {
            self.distant.insert(origin, credential);
        }
        Some(lineage)
    }

    /// Adds the origin's credential to a request that we pass on, if `link` may lack it.
    pub fn introduce(&mut self, now: Instant, link: LinkId, request: &mut Request) {
        let origin = request.work.origin();
        let Some(credential) = self.neighbours.get(&origin).or_else(|| self.distant.get(&origin))
        else {
            return;
        };
        if self.told.len() >= MAX_ENTRIES {
            self.told.clear();
        }
        let key = (link, origin.prefix(), request.path.paid() > 0);
        if now - *self.told.entry(key).or_insert(now) < OVERLAP {
            request.credential = Some(credential.clone());
        }
    }
}
