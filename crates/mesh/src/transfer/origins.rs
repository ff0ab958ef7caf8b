//! Whose work a relayed request is.
//!
//! A lock tells a keeper which node a request came from, but not which operator. So a relay adds the
//! origin's credential to the first requests that it passes on for it, and again every few minutes.
//! What one link says counts for that link alone, since any operator can vouch for any node.

mod heard;
mod replays;

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Lineage, Map, NodeId};
use membership::{Charter, Credential, Directory};

use self::heard::Heard;
pub use self::replays::{Replays, Serial};
use crate::machine::LinkId;
use crate::wire::frame::Request;

/// A credential is sent again this often, and remembered for at least twice as long.
const PERIOD: Duration = Duration::from_secs(150);
/// It goes with every request for this long, since requests overtake each other.
const OVERLAP: Duration = Duration::from_secs(2);
const MAX_TOLD: usize = 1 << 16;

/// What a link has been told of one origin in this period.
struct Told {
    /// When it was first told as a keeper, and as a relay. Only a relay keeps the credential.
    since: [Option<Instant>; 2],
    /// `None` once we have named two operators. Each request must then say which.
    named: Option<Lineage>,
}

pub struct Origins {
    charter: Arc<Charter>,
    /// The credentials of members that we have a link to, from their greetings.
    neighbours: Map<NodeId, Box<Credential>>,
    heard: Heard,
    /// By link and the start of an origin's id.
    told: Map<(LinkId, u64), Told>,
    pub replays: Replays,
    periods: u64,
    next_period: Instant,
}

impl Origins {
    pub fn new(charter: Arc<Charter>) -> Self {
        let (neighbours, heard, told, replays, periods) = Default::default();
        Self { charter, neighbours, heard, told, replays, periods, next_period: Instant(0) }
    }

    pub fn handle_member_up(&mut self, peer: NodeId, credential: Credential) {
        self.neighbours.insert(peer, Box::new(credential));
    }

    pub fn handle_link_down(&mut self, link: LinkId, peer: &NodeId) {
        self.neighbours.swap_remove(peer);
        self.heard.forget(link);
    }

    pub fn tick(&mut self, now: Instant) {
        self.replays.tick(now);
        if now >= self.next_period {
            (self.periods, self.next_period) = (self.periods + 1, now + PERIOD);
            self.told = Map::default();
            if self.periods.is_multiple_of(2) {
                self.heard.fade();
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
        let known = self.heard.operator(link, &origin);
        let Some(credential) = request.credential.take() else { return known };
        let (lineage, relaying) = (credential.lineage(), request.path.paid() > 0);
        let seen = known == Some(lineage)
            && (!relaying || self.heard.credential(link, &origin) == Some(&*credential));
        if directory.is_revoked(&credential)
            || !seen && directory.verify(&self.charter, &credential, &origin).is_err()
        {
            return None;
        }
        self.heard.insert(link, origin, lineage, relaying.then_some(credential));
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
        let greeted = self.neighbours.get(&origin).map(Box::as_ref);
        let Some(credential) = greeted.or_else(|| self.heard.credential(from, &origin)) else {
            return;
        };
        if self.told.len() >= MAX_TOLD {
            self.told.clear();
        }
        let new = Told { since: [None; 2], named: Some(credential.lineage()) };
        let Told { since, named } = self.told.entry((link, origin.prefix())).or_insert(new);
        let since = since[usize::from(request.path.paid() > 0)].get_or_insert(now);
        named.take_if(|it| *it != credential.lineage());
        if named.is_none() || now - *since < OVERLAP {
            request.credential = Some(Box::new(credential.clone()));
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

    const HONEST: LinkId = LinkId(1);
    const MEDDLER: LinkId = LinkId(2);
    const ONWARD: LinkId = LinkId(3);
    const ORIGIN: NodeId = NodeId([9; 32]);

    /// A relay, and the node that it passes requests on to.
    struct Way {
        mint: Mint,
        relay: Origins,
        next: Origins,
    }

    impl Way {
        fn new() -> Self {
            let mint = Mint::new("test", 1, 2);
            let [relay, next] = [(); 2].map(|()| Origins::new(mint.charter().clone().into()));
            Self { mint, relay, next }
        }

        fn credential(&self, founder: usize, origin: NodeId) -> Credential {
            self.mint.founder(founder).clone().admit(&origin).unwrap()
        }

        /// Returns whose work the next node takes it for. That has `relays` more hops to make.
        fn pass(
            &mut self,
            seconds: u64,
            from: LinkId,
            mut request: Request,
            relays: u8,
        ) -> Option<Lineage> {
            self.relay.identify(from, &mut request, &Directory::default())?;
            request.path = Path::new(relays, relays);
            self.relay.introduce(Instant(seconds * 1_000_000), (from, ONWARD), &mut request);
            self.next.identify(ONWARD, &mut request, &Directory::default())
        }
    }

    fn request(origin: NodeId, credential: Option<&Credential>) -> Request {
        let record = Record::decoy(TopicId([1; 16]), origin, Stamp(1), 0, &[0; 20]);
        Request {
            id: 1,
            attempt: Attempt { view: View(0), nonce: [0; 8] },
            path: Path::new(1, 1),
            need: 1,
            targets: Default::default(),
            work: Work::Store(record.into()),
            credential: credential.cloned().map(Box::new),
            express: <_>::default(),
        }
    }

    #[test]
    fn one_neighbour_cannot_have_an_origins_work_charged_to_another_operator() {
        for (honest, meddling) in [(1, 1), (0, 0), (0, 1), (1, 0)] {
            let mut way = Way::new();
            let [real, other] = [0, 1].map(|it| way.credential(it, ORIGIN));
            let named = [
                way.pass(0, HONEST, request(ORIGIN, Some(&real)), honest),
                way.pass(1, MEDDLER, request(ORIGIN, Some(&other)), meddling),
                way.pass(10, HONEST, request(ORIGIN, None), honest),
            ];
            assert_eq!(
                named,
                [&real, &other, &real].map(|it| Some(it.lineage())),
                "{honest}, {meddling}"
            );
        }
    }
}
