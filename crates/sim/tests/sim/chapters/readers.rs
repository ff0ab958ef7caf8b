//! What the tests of reading a topic with chapters share.

use base::{Draft, MessageId, Set, Stamp, Topic, codec};
use mesh::{Command, Cursor, Reply, Start};
use sim::{Node, Role, World};

use super::Busy;
use crate::{SECOND, ids, topic};

pub const DAY_MS: i64 = 86_400_000;

/// From, until, closes and salt.
pub type Terms = (Stamp, Stamp, Stamp, u32);

pub fn set_clocks(world: &mut World, ahead_ms: i64) {
    world.nodes().for_each(|node| world.set_clock(node, ahead_ms));
}

/// A relay that has read nothing.
pub fn newcomer(busy: &mut Busy) -> Node {
    let node = busy.world.add(Role::Relay);
    busy.world.start(node);
    busy.run_for(10 * SECOND);
    node
}

pub fn point(world: &mut World, author: Node, terms: Terms) {
    point_closing(world, author, terms, Stamp(0));
}

/// Writes a pointer which also says that all chapters have closed that were to by `closed`.
pub fn point_closing(world: &mut World, author: Node, terms: Terms, closed: Stamp) {
    let payload = &codec::encode(&(terms, closed));
    let (origin, sent_at) = (world.id(author), world.wall(author, world.now()));
    let draft = Draft { origin, sent_at, salt: terms.3, sender: "", payload };
    let pointer = Topic::contents(topic(0).id()).seal_unsigned(draft).unwrap();
    let call = world.command(author, Command::Publish(pointer));
    // A keeper is free to refuse it.
    assert!(matches!(world.wait(call), Reply::Published(_)));
}

pub fn lacking(busy: &Busy, read: &[MessageId]) -> usize {
    let read: Set<_> = read.iter().collect();
    busy.acknowledged.iter().filter(|key| !read.contains(&key.id)).count()
}

/// Reads on to the end, or for as many pages as no reader needs. Says whether one was `expired`.
pub fn read_on(world: &mut World, node: Node, cursor: &mut Cursor) -> (Vec<MessageId>, bool) {
    let (mut read, mut expired) = (Vec::new(), false);
    for _ in 0..200 {
        let after = Cursor::decode(&cursor.encode(), topic(0).id()).unwrap();
        let page = world.page(node, &topic(0), Start::After(after), 50).unwrap();
        read.extend(ids(&page.messages));
        (*cursor, expired) = (page.newer, expired || page.expired);
        if !page.more {
            break;
        }
    }
    (read, expired)
}
