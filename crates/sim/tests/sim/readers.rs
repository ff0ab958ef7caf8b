//! Pages, cursors and streams miss nothing and come to an end, whatever they meet.

mod antedated;
mod hiding;
mod hindered;
mod minorities;
mod named;
mod partial;
mod patience;
mod progress;
pub mod repeats;
mod strays;
mod undated;
mod unsure;

use base::{MessageId, Refusal, Set};
use mesh::{Command, Cursor, MAX_PAGE, Page, Reply, Start};
use sim::{Lie, Node, Settings, World};

use crate::{SECOND, ids, topic};

/// The first topic's homes, and then its spares.
pub fn keepers(world: &World) -> [Node; 5] {
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    std::array::from_fn(|rank| world.node(group.keepers[rank]).unwrap())
}

/// Five stores and two relays with default settings, and the first topic's keepers, homes first.
/// The first home tells `lie`.
fn five(seed: u64, lie: Option<Lie>) -> (World, [Node; 5], [Node; 2]) {
    let mut world = World::new(Settings { seed, stores: 5, relays: 2, ..Settings::default() });
    let keepers = keepers(&world);
    lie.into_iter().for_each(|lie| world.set_build(keepers[0], lie.build()));
    start_all(&mut world);
    let relays = world.relays().try_into().unwrap();
    (world, keepers, relays)
}

fn start_all(world: &mut World) {
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
}

fn publish(world: &mut World, node: Node, count: usize) -> Vec<MessageId> {
    (0..count).map(|_| world.publish(node, &topic(0), b"chat").unwrap().0).collect()
}

/// Publishes one that the liar hides, or one that it does not.
fn publish_one(world: &mut World, writer: Node, is_hidden: bool) -> MessageId {
    let mut sealed = std::iter::repeat_with(|| world.seal(writer, world.now(), &topic(0), b"m"));
    let record = sealed.find(|it| Lie::hides(it.id()) == is_hidden).unwrap();
    let call = world.command(writer, Command::Publish(record.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    record.id()
}

pub fn partial_page(
    world: &mut World,
    node: Node,
    start: Start,
    limit: usize,
) -> Result<Page, Refusal> {
    let (topic, max_bytes) = (topic(0), usize::MAX);
    let call =
        world.command(node, Command::History { topic, start, limit, max_bytes, partial: true });
    let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
    page.map(|page| *page)
}

/// The next page while only three of five keepers answer: it is refused, and read as a partial one.
pub fn unsure_page(world: &mut World, node: Node, start: Start, limit: usize) -> Page {
    assert_eq!(world.page(node, &topic(0), start.clone(), limit).err(), Some(Refusal::Unconfirmed));
    partial_page(world, node, start, limit).unwrap()
}

/// The first topic's history likewise, oldest first.
pub fn unsure_history(world: &mut World, node: Node) -> Vec<MessageId> {
    let mut page = unsure_page(world, node, Start::Latest, MAX_PAGE);
    let mut history = ids(&page.messages);
    while let Some(older) = page.older {
        page = partial_page(world, node, Start::Before(older), MAX_PAGE).unwrap();
        history.splice(..0, ids(&page.messages));
    }
    history
}

/// What follows `cursor`, in at most `pages` of 50, and whether they came to an end.
fn read_on(
    world: &mut World,
    node: Node,
    cursor: &mut Cursor,
    pages: usize,
) -> (Set<MessageId>, bool) {
    let mut read = Set::default();
    for _ in 0..pages {
        let Ok(page) = world.page(node, &topic(0), Start::After(cursor.clone()), 50) else { break };
        read.extend(ids(&page.messages));
        *cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
        if !page.more {
            return (read, true);
        }
    }
    (read, false)
}

/// Fails unless `count` is zero for every seed, without the lie first.
fn assert_none(what: &str, lie: Lie, count: impl Fn(u64, Option<Lie>) -> usize) {
    let counts = |lie| (0..8).map(|seed| count(seed, lie)).collect::<Vec<_>>();
    assert_eq!(counts(None), [0; 8], "{what}, with honest keepers");
    assert_eq!(counts(Some(lie)), [0; 8], "{what}, beside one liar");
}
