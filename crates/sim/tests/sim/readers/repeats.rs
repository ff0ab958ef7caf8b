//! What a forward cursor gives twice.

use std::time::Duration;

use base::{Instant, Map, MessageId, Set};
use mesh::{Cursor, Start};
use sim::{Node, World};

use super::{five, keepers};
use crate::{SECOND, ids, lossy, topic};

struct Poller {
    node: Node,
    cursor: Cursor,
    sent: Map<MessageId, Instant>,
    read: Set<MessageId>,
    /// How long after its sending each repeat came.
    repeats: Vec<Duration>,
}

impl Poller {
    fn new(world: &mut World, node: Node) -> Self {
        let cursor = world.page(node, &topic(0), Start::Latest, 1).unwrap().newer;
        let (sent, read, repeats) = Default::default();
        Self { node, cursor, sent, read, repeats }
    }

    /// The `writers` take turns, and each publish races a page.
    fn follow(&mut self, world: &mut World, writers: &[Node], span: Duration) {
        let end = world.now() + span;
        while world.now() < end {
            let (_, id) = world.send(writers[self.sent.len() % writers.len()], &topic(0), b"chat");
            self.sent.insert(id, world.now());
            self.poll(world);
            world.run_for(SECOND / 5);
        }
        world.run_for(5 * SECOND);
        self.poll(world);
        assert_eq!(self.read.len(), self.sent.len());
    }

    fn poll(&mut self, world: &mut World) {
        let start = Start::After(self.cursor.clone());
        let page = world.page(self.node, &topic(0), start, mesh::MAX_PAGE).unwrap();
        self.cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
        let repeats = ids(&page.messages).into_iter().filter(|id| !self.read.insert(*id));
        self.repeats.extend(repeats.map(|id| world.now() - self.sent[&id]));
    }
}

#[test]
fn a_cursor_repeats_nothing_beside_a_writer_whose_clock_is_minutes_off() {
    for (seed, ahead_ms) in (0..4).zip([-240_000, 180_000].into_iter().cycle()) {
        let (mut world, _, relays) = five(seed, None);
        world.set_clock(relays[1], ahead_ms);
        let mut poller = Poller::new(&mut world, relays[0]);
        poller.follow(&mut world, &relays, 60 * SECOND);
        assert_eq!(poller.repeats.len(), 0, "repeats beside a clock {ahead_ms} ms ahead");
    }
}

#[test]
fn a_cursor_repeats_no_old_message_when_a_keeper_returns_after_minutes() {
    for (seed, end) in (0..4).zip([World::kill, World::stop].into_iter().cycle()) {
        let mut world = World::running(lossy(seed, 5, 2));
        let ([home, ..], relays) = (keepers(&world), world.relays());
        let mut poller = Poller::new(&mut world, relays[0]);
        poller.follow(&mut world, &relays, 30 * SECOND);
        end(&mut world, home);
        poller.follow(&mut world, &relays, 160 * SECOND);
        world.start(home);
        poller.follow(&mut world, &relays, 30 * SECOND);
        // Clients remember a busy topic's ids for no longer.
        let old = poller.repeats.iter().filter(|age| **age >= 60 * SECOND).count();
        assert_eq!(old, 0, "repeats of messages over a minute old, in seed {seed}");
    }
}
