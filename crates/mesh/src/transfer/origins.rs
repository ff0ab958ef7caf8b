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
    /// Those of origins further off, whose work we pass on, by the link that it comes over.
    distant: Fading<(LinkId, NodeId), Box<Credential>>,
    /// By link and the start of an origin's id: what it has told us.
    heard: Fading<(LinkId, u64), Lineage>,
    /// When we first told it, as a keeper or as a relay. Only a relay keeps the credential. Once we have
    /// named two operators for one origin, each request must say which.
    told: Map<(LinkId, u64, bool), (Instant, Option<Lineage>)>,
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
            && (!relaying || self.distant.get(&(link, origin)).is_some_and(|it| *it == credential));
        if directory.is_revoked(&credential)
            || !seen && directory.verify(&self.charter, &credential, &origin).is_err()
        {
            return None;
        }
        self.heard.insert(key, lineage);
        if relaying {
            self.distant.insert((link, origin), credential);
        }
        Some(lineage)
    }

    /// Adds the origin's credential to a request that we pass on `from` a link, if `link` may lack it.
    pub fn introduce(
        &mut self,
        now: Instant,
        (from, link): (LinkId, LinkId),
        request: &mut Request,
    ) {
        let origin = request.work.origin();
        let Some(credential) =
            self.neighbours.get(&origin).or_else(|| self.distant.get(&(from, origin)))
        else {
            return;
        };
        if self.told.len() >= MAX_ENTRIES {
            self.told.clear();
        }
        let key = (link, origin.prefix(), request.path.paid() > 0);
        let (since, named) = self.told.entry(key).or_insert((now, Some(credential.lineage())));
        named.take_if(|it| *it != credential.lineage());
        if named.is_none() || now - *since < OVERLAP {
            request.credential = Some(credential.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{Record, Stamp, TopicId};
    use membership::View;
    use membership::mint::Mint;

    use super::*;
    use crate::wire::frame::{Attempt, Path, Work};

    #[test]
    fn one_neighbour_cannot_have_an_origins_work_charged_to_another_operator() {
        let (mint, origin) = (Mint::new("test", 1, 2), NodeId([9; 32]));
        let [real, other] = [0, 1].map(|it| mint.founder(it).clone().admit(&origin).unwrap());
        let [mut relay, mut keeper] = [(); 2].map(|()| Origins::new(mint.charter().clone().into()));
        let (honest, meddler, onward) = (LinkId(1), LinkId(2), LinkId(3));
        let mut pass = |seconds: u64, from, credential: Option<&Credential>| {
            let record = Record::decoy(TopicId([1; 16]), origin, Stamp(1), 0, &[0; 20]);
            let mut request = Request {
                id: 1,
                attempt: Attempt { view: View(0), nonce: [0; 8] },
                path: Path::new(1, 1),
                need: 1,
                targets: Default::default(),
                work: Work::Store(record.into()),
                credential: credential.cloned().map(Box::new),
            };
            relay.identify(from, &mut request, &Directory::default());
            relay.introduce(Instant(seconds * 1_000_000), (from, onward), &mut request);
            keeper.identify(onward, &mut request, &Directory::default())
        };
        assert_eq!(pass(0, honest, Some(&real)), Some(real.lineage()));
        assert_eq!(pass(1, meddler, Some(&other)), Some(other.lineage()));
        assert_eq!(pass(10, honest, None), Some(real.lineage()));
    }
}
