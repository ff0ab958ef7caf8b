//! Faults that similar systems have shipped. Each test covers its whole kind, over several seeds.

mod chatter;
mod cold;
mod deaths;
mod delayed;
mod hot;
mod laps;
mod losses;
mod marks;
mod restarts;
mod sleep;
mod splits;
mod steps;
mod twins;

use std::time::Duration;

use base::{MessageId, Refusal};
use ledger::Standing;
use mesh::{Command, Reply, Start};
use sim::{Disk, Node, Settings, World};

pub use self::sleep::sleeper;
use crate::{SECOND, account, ids, lossy, offer, outcomes, topic};

#[test]
fn a_restart_in_the_middle_of_signing_marks_nobody_a_cheat() {
    let mut settings = lossy(1, 5, 0);
    // The two sides then spend most of their time in an exchange.
    settings.ledger.checkpoint_interval = Duration::from_millis(50);
    let mut world = World::running(settings);
    let (pair, mut rng) = ([Node(0), Node(1)], fastrand::Rng::with_seed(1));
    let owed = |world: &mut World, [node, peer]: [Node; 2]| -> u64 {
        account(world, node, peer).checkpoint.map_or(0, |it| it.owed.values().sum())
    };
    for round in 0..30 {
        offer(&mut world, &pair, 50, Duration::from_micros(rng.u64(..1_000_000)));
        let [victim, other] = if rng.bool() { pair } else { [pair[1], pair[0]] };
        let signed = owed(&mut world, [victim, other]);
        if rng.bool() {
            world.kill(victim);
        } else {
            world.power_cut(victim);
        }
        offer(&mut world, &[other], 50, Duration::from_millis(rng.u64(..3000)));
        world.start(victim);
        assert!(owed(&mut world, [victim, other]) >= signed, "round {round} rolled back");

        world.settle(30 * SECOND).unwrap();
        offer(&mut world, &pair, 50, 3 * SECOND);
        for [node, peer] in [[victim, other], [other, victim]] {
            assert!(owed(&mut world, [node, peer]) > signed, "round {round} did not resume");
            let report = account(&mut world, node, peer);
            assert!(report.connected && report.trusted, "round {round}: {}", report.reason);
            assert_eq!(report.throttled_total + report.refused_total, 0);
        }
        world.replies();
    }
    assert_eq!(world.disagreements(&pair), []);
}

#[test]
fn a_frozen_store_is_not_paid_and_leaves_no_reservation() {
    for (seed, cells) in [(1, 1), (2, 2), (3, 2)] {
        // With three stores there is no spare, so every publish must time out.
        let mut world = World::running(Settings { cells: Some(cells), ..lossy(seed, 3, 4) });
        let (frozen, relays) = (Node(0), world.relays());
        let others: Vec<Node> = world.nodes().filter(|&node| node != frozen).collect();
        offer(&mut world, &relays, 10, SECOND);
        world.run_for(5 * SECOND);
        world.replies();
        let id = world.id(frozen);
        let paid = |world: &mut World| -> u64 {
            let reports = world.ledgers(&others).into_iter().flatten();
            reports.filter(|report| report.id == id).map(|it| it.live.owed.total()).sum()
        };
        let before = paid(&mut world);
        assert!(before > 0);

        world.pause(frozen);
        offer(&mut world, &relays[..1], 100, 2 * SECOND);
        world.run_for(10 * SECOND);
        let outcomes = outcomes(&mut world, relays[0]);
        assert!(outcomes.len() == 200 && outcomes.iter().all(Result::is_err));
        world.kill(frozen);
        world.run_for(20 * SECOND);

        assert_eq!(paid(&mut world), before);
        for report in world.ledgers(&others).into_iter().flatten() {
            assert_eq!(report.live.reserved, 0, "seed {seed}: {report:?}");
        }
    }
}

#[test]
fn a_full_disk_refuses_aloud_serves_reads_and_erases_nothing() {
    // With five stores the spares take over. With three, nobody can.
    for (seed, stores) in [(1, 5), (2, 5), (3, 3), (4, 3)] {
        let mut world = World::running(lossy(seed, stores, 1));
        let (full, relay) = (Node(seed as u32 % 3), world.relays()[0]);
        let mut acknowledged = vec![Vec::new(); 10];
        let mut publish = |world: &mut World| -> Vec<Result<(), Refusal>> {
            let one = |n: usize| {
                let (id, _) = world.publish(relay, &topic(n % 10), &[n as u8; 200])?;
                acknowledged[n % 10].push(id);
                Ok(())
            };
            (0..30).map(one).collect()
        };
        assert!(publish(&mut world).iter().all(Result::is_ok));
        let held = world.disk(full).messages();
        world.disk(full).log.set_capacity(Some(world.disk(full).log.used() + 100));

        let expected = if stores == 5 { Ok(()) } else { Err(Refusal::Full) };
        assert_eq!(publish(&mut world), [expected; 30], "seed {seed}");
        for restarted in [false, true] {
            if restarted {
                world.power_cut(full);
                world.start(full);
                world.run_for(15 * SECOND);
            }
            let now_held = world.disk(full).messages();
            assert!(held.iter().all(|id| now_held.contains(id)));
            for (n, acknowledged) in acknowledged.iter().enumerate() {
                let history = ids(&world.history(relay, &topic(n)).unwrap());
                assert!(acknowledged.iter().all(|id| history.contains(id)), "seed {seed}");
            }
        }
    }
}

/// The disk that a store returns on.
#[derive(Clone, Copy)]
enum Returns {
    Intact,
    Old,
    Empty,
}

/// Reads through and beside a store as it returns. Without its fellow homes, which are away for
/// the first half of the reads, no read can do without it. Returns how many were refused.
fn read_on_return(seed: u64, how: Returns, homes_away: bool) -> usize {
    let mut world = World::running(lossy(seed, 5, 1));
    let (relay, topic) = (world.relays()[0], topic(0));
    let publish = |world: &mut World| world.publish(relay, &topic, b"m").unwrap();
    let (first, published) = publish(&mut world);
    let [back, b, c] = [0, 1, 2].map(|n| world.node(published.copies[n]).unwrap());
    let old = world.disk(back).snapshot();
    let mut sent: Vec<MessageId> = vec![first, publish(&mut world).0];

    world.kill(back);
    sent.extend((0..20).map(|_| publish(&mut world).0));
    match how {
        Returns::Intact => {}
        Returns::Old => drop(world.swap_disk(back, old)),
        Returns::Empty => drop(world.swap_disk(back, Disk::default())),
    }
    let away = if homes_away { vec![b, c] } else { Vec::new() };
    away.iter().for_each(|&node| world.kill(node));
    world.start(back);
    let mut refused = 0;
    for look in 0..20 {
        if look == 10 {
            away.iter().for_each(|&node| world.start(node));
        }
        match world.history(if look % 2 == 0 { back } else { relay }, &topic) {
            Ok(history) => assert_eq!(ids(&history), sent, "seed {seed}"),
            Err(_) => refused += 1,
        }
    }
    world.settle(30 * SECOND).unwrap();
    assert_eq!(ids(&world.history(back, &topic).unwrap()), sent);
    refused
}

#[test]
fn a_store_read_as_it_returns_gives_whole_history_or_a_refusal() {
    for seed in 0..3 {
        for how in [Returns::Intact, Returns::Old, Returns::Empty] {
            assert_eq!(read_on_return(seed, how, false), 0);
        }
        read_on_return(seed, Returns::Intact, true);
        assert!(read_on_return(seed, Returns::Empty, true) > 0);
    }
}

#[test]
fn a_store_on_a_slightly_old_disk_waits_for_the_other_homes() {
    for seed in 0..6 {
        assert!(read_on_return(seed, Returns::Old, true) > 0);
    }
}

/// Two stores take a cursor far ahead of the third one's disk, and then lose their own.
#[test]
fn a_cursor_outlives_the_only_disks_that_it_has_read() {
    for (alone_s, set_back_ms) in [(60, 0), (20, 300_000), (40, 300_000), (200, 300_000)] {
        let mut world = World::running(lossy(1, 3, 1));
        let (relay, topic) = (world.relays()[0], topic(0));
        world.publish(relay, &topic, b"first").unwrap();
        world.kill(Node(2));
        world.run_for(alone_s * SECOND);
        let late = world.seal(relay, world.now(), &topic, b"late");
        world.run_for(SECOND);
        assert!(world.publish(relay, &topic, b"on two disks").is_err());
        let cursor = world.page(relay, &topic, Start::Latest, 10).unwrap().newer;

        for store in [Node(0), Node(1)] {
            world.kill(store);
            world.swap_disk(store, Disk::default());
        }
        for store in world.stores() {
            world.set_clock(store, -set_back_ms);
            world.start(store);
        }
        world.settle(30 * SECOND).unwrap();
        let call = world.command(relay, Command::Publish(late.clone()));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        let page = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
        assert!(ids(&page.messages).contains(&late.id()), "alone for {alone_s} s");
    }
}

/// A repeat writes nothing, so fellows must not expect to find it on the disk.
#[test]
fn a_repeated_publish_does_not_make_a_disk_look_old() {
    let mut world = World::running(lossy(1, 3, 1));
    let (relay, topic) = (world.relays()[0], topic(0));
    let record = world.seal(relay, world.now(), &topic, b"m");
    for _ in 0..2 {
        world.command(relay, Command::Publish(record.clone()));
        world.run_for(3 * SECOND);
    }
    world.stores().into_iter().for_each(|store| world.kill(store));
    [Node(0), Node(1)].into_iter().for_each(|store| world.start(store));
    world.run_for(5 * SECOND);
    for store in [Node(0), Node(1)] {
        assert!(!world.status(store).not_ready.unwrap().contains("empty, old or damaged"));
    }
}

#[test]
fn every_node_sees_one_order_that_keeps_each_senders_sequence() {
    const EACH: u8 = 250;
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
    let (senders, topic) = (world.relays(), topic(0));
    for (&sender, ahead_ms) in senders.iter().zip([0, 700, -1500, 90_000]) {
        world.set_clock(sender, ahead_ms);
    }
    let send = |world: &mut World, node: Node, number: u8| {
        let record = world.seal(node, world.now(), &topic, &[node.0 as u8, number]);
        world.command(node, Command::Publish(record));
    };
    let mut done = vec![0; world.nodes().count()];
    senders.iter().for_each(|&node| send(&mut world, node, 0));
    while senders.iter().any(|node| done[node.index()] < EACH) {
        world.run_for(Duration::from_millis(5));
        for heard in world.replies() {
            assert!(matches!(heard.reply, Reply::Published(Ok(_))), "{heard:?}");
            done[heard.node.index()] += 1;
            if done[heard.node.index()] < EACH {
                send(&mut world, heard.node, done[heard.node.index()]);
            }
        }
    }

    let history = world.history(Node(0), &topic).unwrap();
    for node in world.nodes() {
        assert!(world.history(node, &topic).unwrap() == history, "{node} differs");
    }
    for sender in senders {
        let own = history.iter().filter(|message| message.payload[0] == sender.0 as u8);
        assert!(own.map(|message| message.payload[1]).eq(0..EACH), "{sender} is out of order");
    }
}

#[test]
fn a_store_that_leaves_a_grid_throttles_none_of_its_former_neighbours() {
    for seed in 1..=6 {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 8, 8) });
        let nodes: Vec<Node> = world.nodes().collect();
        offer(&mut world, &nodes, 20, 55 * SECOND);
        world.command(Node(seed as u32), Command::Leave);
        for _ in 0..16 {
            offer(&mut world, &nodes, 20, SECOND / 2);
            for report in world.ledgers(&nodes).into_iter().flatten() {
                assert_ne!(report.standing, Standing::Throttled, "seed {seed}: {report:?}");
            }
        }
    }
}
