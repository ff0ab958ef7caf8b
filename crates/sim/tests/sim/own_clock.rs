//! A node whose clock is far off publishes nothing, not even to its own store, and a message that
//! left all the same is acknowledged if a keeper took it, and otherwise refused.

use base::{Record, Refusal};
use mesh::{Command, Reply};
use sim::{Node, Role, Settings, World};
use store::{Answer, Query};

use crate::{SECOND, ids, lossy, outcomes, topic};

const DAYS_40: i64 = 40 * 24 * 3_600_000;

fn three_stores() -> Settings {
    Settings { stores: 3, relays: 0, ..Settings::default() }
}

#[test]
fn a_store_with_a_wild_clock_keeps_no_copy_of_what_it_is_refused() {
    for ahead_ms in [DAYS_40, -DAYS_40] {
        let mut world = World::running(three_stores());
        let wild = world.stores()[0];
        world.set_clock(wild, ahead_ms);
        for _ in 0..20 {
            assert_eq!(world.publish(wild, &topic(0), b"wild").err(), Some(Refusal::OwnClock));
            world.run_for(SECOND);
        }
        world.set_clock(wild, 0);
        let (id, _) = world.publish(wild, &topic(0), b"right").unwrap();
        world.run_for(30 * SECOND);
        for store in world.stores() {
            let history = world.history(store, &topic(0)).unwrap();
            assert_eq!(history.iter().map(|it| it.key.id).collect::<Vec<_>>(), [id]);
        }
    }
}

#[test]
fn clocks_that_were_all_wrong_at_the_greeting_do_not_stop_publishes_for_good() {
    let mut world = World::new(three_stores());
    world.nodes().for_each(|node| world.set_clock(node, -DAYS_40));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.nodes().for_each(|node| world.set_clock(node, 0));
    let origin = world.stores()[0];
    assert_eq!(world.publish(origin, &topic(0), b"first").err(), Some(Refusal::OwnClock));
    world.run_for(3 * SECOND);
    world.publish(origin, &topic(0), b"second").unwrap();
}

#[test]
fn a_few_wild_clocks_do_not_vouch_for_each_other_or_stop_the_rest() {
    let mut world = World::running(Settings { stores: 9, relays: 0, ..Settings::default() });
    let stores = world.stores();
    for &wild in &stores[..2] {
        world.set_clock(wild, DAYS_40);
        world.kill(wild);
        world.start(wild);
    }
    world.run_for(10 * SECOND);
    for (index, &store) in stores.iter().enumerate() {
        let is_refused = world.publish(store, &topic(0), b"m").err() == Some(Refusal::OwnClock);
        assert_eq!(is_refused, index < 2, "store {index}");
    }
}

/// It is idle meanwhile, so no publish prompts it to look again.
#[test]
fn neighbours_whose_clocks_were_wild_at_the_greeting_cause_no_refusal_later() {
    let mut world = World::running(lossy(1, 5, 1));
    let (stores, relay) = (world.stores(), world.relays()[0]);
    world.kill(relay);
    stores.iter().for_each(|&store| world.set_clock(store, -DAYS_40));
    world.start(relay);
    world.run_for(5 * SECOND);
    stores.iter().for_each(|&store| world.set_clock(store, 0));
    world.run_for(2 * SECOND);
    world.publish(relay, &topic(0), b"m").unwrap();
}

fn try_once(world: &mut World, origin: Node, record: &Record) -> Result<(), Refusal> {
    let call = world.command(origin, Command::Publish(record.clone()));
    let Reply::Published(result) = world.wait(call) else { panic!("not a publish's answer") };
    result.map(drop)
}

#[test]
fn a_retry_with_a_wild_time_is_acknowledged_if_any_keeper_took_it_and_refused_if_none_did() {
    for (seed, (stores, cells)) in (0..12).zip([(3, 1), (5, 1), (8, 4)].into_iter().cycle()) {
        for taker in [None, Some(0), Some(stores.min(5) - 1)] {
            let mut world =
                World::running(Settings { cells: Some(cells), ..lossy(seed, stores, 1) });
            let (origin, ahead_ms) = (world.relays()[0], [DAYS_40, -DAYS_40][seed as usize % 2]);
            let group = world.setup(origin).directory.group(topic(0).id().prefix()).keepers.clone();
            let taker = taker.and_then(|rank| world.node(group[rank]));
            world.set_clock(origin, ahead_ms);
            let record = world.seal(origin, world.now(), &topic(0), b"wild");
            world.set_clock(origin, 0);
            if let Some(taker) = taker {
                world.set_clock(taker, ahead_ms);
                assert_eq!(try_once(&mut world, origin, &record), Err(Refusal::BadClock));
                world.set_clock(taker, 0);
                assert!(world.disk(taker).messages().contains(&record.id()));
                // While it is away, nothing is certain.
                world.pause(taker);
                let unsure = try_once(&mut world, origin, &record);
                assert_ne!(unsure, Err(Refusal::WrongTime));
                world.resume(taker);
                world.run_for(5 * SECOND);
            }
            let mut result = try_once(&mut world, origin, &record);
            if result == Err(Refusal::BadClock) {
                world.run_for(Refusal::BadClock.retry_after());
                result = try_once(&mut world, origin, &record);
            }
            assert_eq!(result, taker.map(drop).ok_or(Refusal::WrongTime), "seed {seed}");
            let shown = Vec::from_iter(taker.map(|_| record.id()));
            assert_eq!(ids(&world.history(origin, &topic(0)).unwrap()), shown, "seed {seed}");
        }
    }
}

#[test]
fn a_retry_with_a_wild_time_is_answered_though_its_group_changes_just_then() {
    for seed in 0..8 {
        let mut world = World::running(lossy(seed, 5, 1));
        let (origin, newcomer) = (world.relays()[0], world.add(Role::Store));
        world.set_clock(origin, DAYS_40);
        let seal = |number| world.seal(origin, world.now(), &topic(number), b"wild");
        let records: Vec<_> = (0..500).map(seal).collect();
        world.set_clock(origin, 0);
        world.start(newcomer);
        for record in records {
            world.command(origin, Command::Publish(record));
            world.run_for(SECOND / 50);
        }
        world.run_for(10 * SECOND);
        let answers = outcomes(&mut world, origin);
        assert!(answers.contains(&Err(Refusal::WrongTime)));
        assert!(!answers.contains(&Err(Refusal::StaleView)), "{seed}: refused for a stale view");
    }
}

fn with_quick_votes(stores: usize) -> World {
    let mut settings = lossy(1, stores, 1);
    settings.replica.vote_out_after = 20 * SECOND;
    World::running(settings)
}

fn seal_wild(world: &mut World, number: usize) -> Record {
    let origin = world.relays()[0];
    world.set_clock(origin, DAYS_40);
    let record = world.seal(origin, world.now(), &topic(number), b"wild");
    world.set_clock(origin, 0);
    record
}

/// A wild try that one store alone has taken, and that store, which has crashed since.
fn with_lone_wild_copy() -> (World, Record, Node) {
    let mut world = with_quick_votes(5);
    let (origin, taker) = (world.relays()[0], world.stores()[0]);
    let record = seal_wild(&mut world, 0);
    world.set_clock(taker, DAYS_40);
    world.command(origin, Command::Publish(record.clone()));
    while !world.disk(taker).messages().contains(&record.id()) {
        world.run_for(SECOND / 100);
    }
    world.set_clock(taker, 0);
    world.kill(taker);
    (world, record, taker)
}

#[test]
fn a_retry_with_a_wild_time_names_the_keeper_that_is_down_and_not_a_clock_that_is_right() {
    for stores in [3, 5] {
        for down in [World::kill, World::pause] {
            let mut world = World::running(lossy(1, stores, 1));
            let (origin, record) = (world.relays()[0], seal_wild(&mut world, 0));
            down(&mut world, Node(0));
            for _ in 0..3 {
                assert_eq!(try_once(&mut world, origin, &record), Err(Refusal::MaybeStored));
            }
        }
    }
}

#[test]
fn a_wild_try_is_acknowledged_once_the_store_that_took_it_is_back_from_a_vote() {
    let (mut world, record, taker) = with_lone_wild_copy();
    let origin = world.relays()[0];
    world.run_for(60 * SECOND);
    assert_eq!(try_once(&mut world, origin, &record), Err(Refusal::WrongTime));
    world.start(taker);
    world.run_for(30 * SECOND);
    assert_eq!(try_once(&mut world, origin, &record), Ok(()));
}

#[test]
fn a_wild_try_is_acknowledged_once_the_store_that_took_it_is_back_on_its_disk() {
    let (mut world, record, taker) = with_lone_wild_copy();
    let (origin, mut disk) = (world.relays()[0], sim::Disk::default());
    for expected in [Err(Refusal::WrongTime), Ok(())] {
        disk = world.swap_disk(taker, disk);
        world.start(taker);
        world.run_for(30 * SECOND);
        assert_eq!(try_once(&mut world, origin, &record), expected);
        world.kill(taker);
    }
}

/// The first try is acknowledged, but its user never hears that.
#[test]
fn a_retry_with_a_wild_time_is_settled_on_a_topic_with_chapters() {
    for (seed, ahead_ms) in [(1, DAYS_40), (2, -DAYS_40), (3, 3_600_000)] {
        let mut world = World::running(Settings { largest_chapter: 10_000, ..lossy(seed, 12, 1) });
        let origin = world.relays()[0];
        let chatter = |world: &mut World| {
            for _ in 0..200 {
                world.send(origin, &topic(0), &[0; 500]);
                world.run_for(SECOND / 20);
            }
        };
        chatter(&mut world);
        world.nodes().for_each(|node| world.set_clock(node, ahead_ms));
        chatter(&mut world);
        let [stored, lost] = [b"1", b"2"].map(|it| world.seal(origin, world.now(), &topic(0), it));
        try_once(&mut world, origin, &stored).unwrap();
        let group = world.setup(origin).directory.group(topic(0).id().prefix()).keepers.clone();
        let home = world.node(group[0]).unwrap();
        // That store may keep the chapter too.
        let (disk, wall) = (world.disk(home).snapshot(), world.wall(home, world.now()));
        let log = store::Store::open(disk.log, *world.log_mut(home), wall).unwrap();
        let found = log.query(&Query::Locate { topic: topic(0).id(), keys: vec![stored.key()] });
        let Ok(Answer::Arrivals { arrivals, .. }) = found else { panic!("{found:?}") };
        let is_at_home = !arrivals.is_empty();
        assert!(ahead_ms < 0 || !is_at_home, "seed {seed}");
        world.nodes().for_each(|node| world.set_clock(node, 0));

        for pause_s in [1, 60] {
            world.run_for(pause_s * SECOND);
            assert_eq!(try_once(&mut world, origin, &stored), Ok(()), "seed {seed}");
            let result = try_once(&mut world, origin, &lost);
            let history = ids(&world.history(origin, &topic(0)).unwrap());
            let shown =
                [&stored, &lost].map(|it| history.iter().filter(|id| **id == it.id()).count());
            assert!(
                matches!((result, shown), (Ok(()), [1, 1]) | (Err(Refusal::WrongTime), [1, 0])),
                "seed {seed}: {result:?}"
            );
        }
    }
}
