//! One node with very many subscriptions.

use base::{Map, Set};
use mesh::{Command, Notice, Reply};
use sim::World;

use crate::{SECOND, lossy, topic};

/// Subscribes to `count` topics through one node, and restarts each store in turn.
fn outlive_restarts(count: usize, stores: usize) {
    let mut world = World::running(lossy(1, 5, 2));
    let [reader, writer] = world.relays().try_into().unwrap();
    let subscribe = |world: &mut World, number| {
        (world.command(reader, Command::Subscribe { topic: topic(number), after: None }), number)
    };
    let mut streams = Map::default();
    for first in (0..count).step_by(1000) {
        streams.extend((first..first + 1000).map(|number| subscribe(&mut world, number)));
        world.run_for(SECOND / 2);
    }
    world.run_for(20 * SECOND);
    let live =
        world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Subscribed(Ok(_))));
    assert_eq!(live.count(), count);

    for (turn, store) in world.stores().into_iter().take(stores).enumerate() {
        world.kill(store);
        world.run_for(2 * SECOND);
        world.start(store);
        let (mut sent, mut slowest, mut heard) = (Map::default(), std::time::Duration::ZERO, 0);
        let mut held_up = Set::default();
        for second in 0..60 {
            if second < 20 {
                let (call, _) = subscribe(&mut world, count + 20 * turn + second);
                let answer = world.wait(call);
                assert!(matches!(answer, Reply::Subscribed(Ok(_))), "{answer:?} after {second} s");
                for number in (second..count).step_by(count / 10) {
                    sent.insert(world.send(writer, &topic(number), b"live").1, world.now());
                }
            }
            assert!(second < 20 || held_up.is_empty(), "after {second} s");
            world.run_for(SECOND);
            for reply in world.replies() {
                match reply.reply {
                    Reply::Event(event) => {
                        slowest = slowest.max(reply.at - sent[&event.message.key.id]);
                        heard += 1;
                    }
                    Reply::Notice(Notice::Interrupted(_)) => _ = held_up.insert(reply.call),
                    Reply::Notice(Notice::Live) => _ = held_up.swap_remove(&reply.call),
                    Reply::Published(Ok(_)) => {}
                    other => panic!("{other:?} for {:?}", streams.get(&reply.call)),
                }
            }
        }
        println!("store {turn}: the slowest delivery took {slowest:?}");
        assert_eq!(heard, sent.len());
    }
}

#[test]
fn a_node_with_many_subscriptions_serves_old_and_new_ones_while_its_stores_restart() {
    outlive_restarts(4_000, 2);
}

#[test]
#[ignore = "takes minutes"]
fn a_node_with_100_000_subscriptions_serves_old_and_new_ones_while_its_stores_restart() {
    outlive_restarts(100_000, 5);
}
