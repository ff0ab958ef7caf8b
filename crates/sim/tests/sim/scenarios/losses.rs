//! Groups that have lost keepers or room, and stores that leave without handing over.

use base::{Map, MessageId, Refusal, Topic};
use mesh::{Command, Reply, Start};
use sim::{Disk, Heard, Node, Settings, World};

use crate::{SECOND, ids, lossy, topic};

/// Returns the message and the stores that acknowledged it.
fn publish(world: &mut World, topic: &Topic) -> (MessageId, Vec<Node>) {
    let (id, published) = world.publish(world.relays()[0], topic, &[0; 2000]).unwrap();
    (id, published.copies.iter().filter_map(|&id| world.node(id)).collect())
}

/// Reads through each running node, and returns how many refused. The rest must give `sent`.
fn refusals(world: &mut World, topic: &Topic, sent: &[MessageId]) -> usize {
    let running: Vec<_> = world.nodes().filter(|&node| world.is_running(node)).collect();
    let refused = |&node: &Node| match world.history(node, topic) {
        Ok(history) => {
            assert_eq!(ids(&history), sent, "through {node}");
            false
        }
        Err(_) => true,
    };
    running.into_iter().filter(refused).count()
}

#[test]
fn a_full_group_that_restarts_on_disks_a_moment_old_is_read_whole() {
    for (seed, stores) in (0..12).zip([3, 4, 5].into_iter().cycle()) {
        let (mut world, topic) = (World::running(lossy(seed, stores, 1)), topic(0));
        let relay = world.relays()[0];
        let (first, _) = publish(&mut world, &topic);
        world.run_for(5 * SECOND);
        let cursor = world.page(relay, &topic, Start::Latest, 10).unwrap().newer;
        let mut old: Vec<_> = world.stores().iter().map(|&it| world.disk(it).snapshot()).collect();
        let (last, holders) = publish(&mut world, &topic);
        world.stores().into_iter().for_each(|store| world.kill(store));
        for &store in &holders[..1 + seed as usize % 2] {
            world.swap_disk(store, std::mem::take(&mut old[store.index()]));
        }
        for store in world.stores() {
            let log = &world.disk(store).log;
            log.set_capacity(Some(log.used() + 1000));
            world.start(store);
        }
        world.run_for(10 * SECOND);
        assert_eq!(refusals(&mut world, &topic, &[first, last]), 0, "seed {seed}");
        let page = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
        assert!(ids(&page.messages).contains(&last), "seed {seed}");
        assert_eq!(world.publish(relay, &topic, &[0; 2000]).err(), Some(Refusal::Full));

        // Without the last holders, the others must not make a quorum.
        let holds = |store: &Node| world.disk(*store).messages().contains(&last);
        let holders: Vec<_> = world.stores().into_iter().filter(holds).collect();
        holders.iter().for_each(|&store| world.pause(store));
        assert!(world.history(relay, &topic).is_err(), "seed {seed}");
        holders.iter().for_each(|&store| world.resume(store));
        world.stores().into_iter().for_each(|store| world.disk(store).log.set_capacity(None));
        world.settle(30 * SECOND).unwrap();
    }
}

/// Has `leavers` leave, and kills each as soon as another node has heard.
fn leave_early(world: &mut World, leavers: &[Node]) {
    leavers.iter().for_each(|&store| _ = world.command(store, Command::Leave));
    let deadline = world.now() + 30 * SECOND;
    while leavers.iter().any(|&store| world.is_running(store)) {
        assert!(world.now() < deadline, "a store never left");
        world.run_for(SECOND / 200);
        let running: Vec<_> = world.nodes().filter(|&node| world.is_running(node)).collect();
        let statuses = world.statuses(&running);
        for (node, status) in running.iter().zip(&statuses).filter(|it| leavers.contains(it.0)) {
            let report = &status.store.as_ref().unwrap().replica;
            let heard = statuses.iter().filter(|it| it.stores <= status.stores).count() > 1;
            if report.spans == 0 && heard {
                assert!(!report.handed_over);
                world.kill(*node);
            }
        }
    }
}

/// Beside it another keeper loses its disk, which makes the two that a group can bear.
#[test]
fn a_store_that_leaves_without_handing_over_counts_as_one_lost_disk() {
    for (seed, stores) in (0..12).zip([4, 5, 6, 8].into_iter().cycle()) {
        let (mut world, topic) = (World::running(lossy(seed, stores, 1)), topic(0));
        let (id, holders) = publish(&mut world, &topic);
        leave_early(&mut world, &holders[..1]);
        world.kill(holders[1]);
        world.swap_disk(holders[1], Disk::default());
        world.start(holders[1]);
        for _ in 0..5 {
            refusals(&mut world, &topic, &[id]);
            world.run_for(SECOND / 2);
        }
        if stores == 4 {
            // Two of four are no majority.
            world.run_for(30 * SECOND);
            assert_ne!(refusals(&mut world, &topic, &[id]), 0, "seed {seed}");
            world.give_up(holders[1], holders[0]);
        }
        world.settle(30 * SECOND).unwrap();
        assert_eq!(refusals(&mut world, &topic, &[id]), 0, "seed {seed}");
        world.run_for(20 * SECOND);
        assert_eq!(world.status(holders[2]).stores, stores - 1, "seed {seed}");
        let holds = |it: &Node| *it != holders[0] && world.disk(*it).messages().contains(&id);
        assert!(world.stores().into_iter().filter(holds).count() >= 3, "seed {seed}");
    }
}

#[test]
fn a_span_is_whole_or_refused_if_all_its_holders_leave_without_handing_over() {
    for seed in 0..6 {
        let mut settings = lossy(seed, 8, 1);
        settings.replica.vote_out_after = 20 * SECOND;
        let (mut world, topic) = (World::running(settings), topic(0));
        let (id, holders) = publish(&mut world, &topic);
        leave_early(&mut world, &holders);
        for _ in 0..4 {
            refusals(&mut world, &topic, &[id]);
        }
        holders.iter().for_each(|&store| world.start(store));
        world.settle(30 * SECOND).unwrap();
        assert_eq!(refusals(&mut world, &topic, &[id]), 0, "seed {seed}");
    }
}

/// Relays refuse or swallow the two together, as they would if they were at fault themselves.
#[test]
fn a_far_group_serves_through_its_spares_while_two_homes_are_dead() {
    for seed in 0..4 {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 24, 40) });
        let (topic, relays) = (topic(0), world.relays());
        world.run_for(10 * SECOND);
        let group = world.setup(Node(0)).directory.group(topic.id().prefix()).keepers.clone();
        group[..2].iter().for_each(|&id| world.kill(world.node(id).unwrap()));
        let mut asked = Map::default();
        for &relay in &relays {
            world.send(relay, &topic, b"m");
            for partial in [false, true] {
                let (topic, start, max_bytes) = (topic.clone(), Start::Latest, usize::MAX);
                let read = Command::History { topic, start, limit: 50, max_bytes, partial };
                asked.insert(world.command(relay, read), (partial, world.now()));
            }
            world.run_for(SECOND / 4);
        }
        world.run_for(10 * SECOND);
        let replies = world.replies();
        let acknowledged =
            || replies.iter().filter(|it| matches!(it.reply, Reply::Published(Ok(_))));
        assert_eq!((acknowledged().count(), replies.len()), (relays.len(), 3 * relays.len()));
        for Heard { call, reply, .. } in &replies {
            match (asked.get(call), reply) {
                (Some((true, at)), Reply::Page(Ok(page))) => {
                    assert!(page.messages.len() >= acknowledged().filter(|it| it.at < *at).count());
                }
                (Some((false, _)), Reply::Page(Err(Refusal::Unconfirmed))) | (None, _) => {}
                other => panic!("seed {seed}: {other:?}"),
            }
        }
    }
}
