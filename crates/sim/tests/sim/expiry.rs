//! Messages are kept for the network's time, whatever clocks and operators say.

mod newcomers;
mod notes;
pub mod quiet;
mod retries;
mod sleep;
mod start;
mod vain;

use std::sync::Arc;
use std::time::Duration;

use base::MessageId;
use mesh::{Core, Cursor, Notice, Start};
use sim::{Node, Role, World};

use crate::{SECOND, account, ids, lossy, topic};

const FORTY_DAYS_MS: i64 = 40 * 24 * 3600 * 1000;

fn publish_some(world: &mut World, origin: Node) -> Vec<MessageId> {
    (0..20).map(|_| world.publish(origin, &topic(0), b"m").unwrap().0).collect()
}

fn copies(world: &World, id: &MessageId) -> usize {
    world.stores().into_iter().filter(|&store| world.disk(store).messages().contains(id)).count()
}

fn assert_kept(world: &mut World, sent: &[MessageId]) {
    assert!(sent.iter().all(|id| copies(world, id) >= 3));
    for node in world.nodes() {
        assert_eq!(ids(&world.history(node, &topic(0)).unwrap()), sent, "through {node}");
    }
}

fn with_retention(seed: u64, stores: usize, retention: Duration) -> World {
    let mut settings = lossy(seed, stores, 1);
    settings.retention = retention;
    World::running(settings)
}

#[test]
fn clocks_that_step_by_weeks_delete_and_hide_nothing() {
    for (seed, (stores, wrong, restart)) in
        (0..).zip([(3, 1, false), (3, 3, false), (5, 3, false), (5, 5, true), (3, 1, true)])
    {
        let mut world = World::running(lossy(seed, stores, 1));
        let relay = world.relays()[0];
        let sent = publish_some(&mut world, relay);
        world.run_for(20 * SECOND);
        for step in [FORTY_DAYS_MS, 0] {
            for &store in &world.stores()[..wrong] {
                world.set_clock(store, step);
                if restart && step != 0 {
                    world.kill(store);
                    world.start(store);
                }
            }
            world.run_for(20 * SECOND);
            assert_kept(&mut world, &sent);
        }
    }
}

#[test]
fn a_short_retention_counts_only_if_every_fellow_asks_for_it() {
    for (seed, (stores, short)) in (0..).zip([(3, 1), (5, 1), (5, 4)]) {
        let mut world = World::running(lossy(seed, stores, 1));
        for &store in &world.stores()[..short] {
            world.kill(store);
            world.setup_mut(store).store.as_mut().unwrap().retention = 10 * SECOND;
            world.start(store);
            world.settle(30 * SECOND).unwrap();
        }
        let sent = publish_some(&mut world, Node(0));
        world.run_for(40 * SECOND);
        assert_kept(&mut world, &sent);
    }
}

#[test]
fn a_network_with_a_short_retention_expires_on_time_though_stores_die_and_restart() {
    for seed in 0..3 {
        let mut world = with_retention(seed, 7, 30 * SECOND);
        let (relay, end) = (world.relays()[0], world.now() + 30 * SECOND);
        let sent = publish_some(&mut world, relay);
        world.run_for(5 * SECOND);
        world.power_cut(Node(1));
        world.start(Node(1));
        world.run_until(end - SECOND);
        assert_kept(&mut world, &sent);
        world.kill(Node(0));
        world.run_for(10 * SECOND);
        assert_eq!(ids(&world.history(relay, &topic(0)).unwrap()), []);
        world.start(Node(0));
        world.run_for(10 * SECOND);
        assert!(sent.iter().all(|id| copies(&world, id) == 0));
    }
}

#[test]
fn a_reader_is_told_once_that_unread_messages_may_have_expired() {
    let mut world = with_retention(1, 5, 30 * SECOND);
    let (relay, topic) = (world.relays()[0], topic(0));
    let read = |world: &mut World, after: &Cursor, limit| {
        let after = Cursor::decode(&after.encode(), topic.id()).unwrap();
        world.page(relay, &topic, Start::After(after), limit).unwrap()
    };
    let latest = |world: &mut World| world.page(relay, &topic, Start::Latest, 1).unwrap().newer;
    let before_any = latest(&mut world);
    publish_some(&mut world, relay);
    let at_the_end = latest(&mut world);
    world.run_for(20 * SECOND);
    // Its marks are new, but the messages that it has yet to read are not.
    let halfway = read(&mut world, &before_any, 10);
    assert!(!halfway.expired && halfway.more);
    let unread = world.publish(relay, &topic, b"unread").unwrap().0;
    world.run_for(20 * SECOND);
    let left = world.publish(relay, &topic, b"left").unwrap().0;

    let assert_told_once = |world: &mut World, cursor| {
        let page = read(world, &cursor, 50);
        assert!(page.expired && page.complete && ids(&page.messages).ends_with(&[left]));
        assert!(!read(world, &page.newer, 50).expired);
        let stream = world.subscribe(relay, &topic, Some(cursor)).unwrap();
        world.run_for(SECOND);
        assert_eq!(world.notices(stream), [Notice::Expired]);
    };
    assert_told_once(&mut world, before_any);
    assert_told_once(&mut world, halfway.newer);
    let whole = read(&mut world, &at_the_end, 50);
    assert_eq!((whole.expired, ids(&whole.messages)), (false, vec![unread, left]));
    // Its first message expires in 10 s, and no page may lack that without the warning.
    for _ in 0..100 {
        let page = read(&mut world, &at_the_end, 50);
        if page.expired || ids(&page.messages) != [unread, left] {
            assert!(page.expired, "a message has gone without a warning");
            break;
        }
        world.run_for(SECOND / 10);
    }
    assert_told_once(&mut world, at_the_end);
}

#[test]
fn a_reader_that_keeps_up_with_a_quiet_topic_is_never_told_of_expiry() {
    let mut world = with_retention(2, 5, 30 * SECOND);
    let (relay, topic) = (world.relays()[0], topic(0));
    publish_some(&mut world, relay);
    let mut cursor = world.page(relay, &topic, Start::Latest, 1).unwrap().newer;
    let stream = world.subscribe(relay, &topic, Some(cursor.clone())).unwrap();
    for _ in 0..4 {
        world.run_for(25 * SECOND);
        let after = Cursor::decode(&cursor.encode(), topic.id()).unwrap();
        let page = world.page(relay, &topic, Start::After(after), 50).unwrap();
        assert!(!page.expired && page.messages.is_empty());
        cursor = page.newer;
    }
    assert_eq!(world.notices(stream), []);
}

/// Nobody publishes or reads meanwhile, and the messages' origin is gone.
#[test]
fn a_store_that_discards_old_messages_loses_its_standing_and_its_copies_are_made_again() {
    const MINUTE: Duration = Duration::from_secs(60);
    let (mut world, cheat) = (World::new(lossy(1, 5, 1)), Node(0));
    let build = |setup, now| checker::adversary::forgetter(Core::new(setup, now), 30 * MINUTE);
    world.set_build(cheat, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let relay = world.relays()[0];
    let sent: Vec<_> = (0..100).map(|n| world.publish(relay, &topic(n), b"m").unwrap().0).collect();
    world.kill(relay);
    let honest = world.stores()[1..].to_vec();
    let blamers = |world: &mut World, store| {
        let others = honest.iter().filter(|it| **it != store);
        others.filter(|&&judge| !account(world, judge, store).trusted).count()
    };

    world.run_for(35 * MINUTE);
    assert!(sent.iter().any(|id| copies(&world, id) == 2));
    world.run_for(25 * MINUTE);
    assert!(blamers(&mut world, cheat) >= 2);
    assert!(honest.iter().all(|&store| blamers(&mut world, store) == 0));
    assert_eq!(sent.iter().filter(|id| copies(&world, id) < 3).count(), 0);
}

/// The page after a cursor from between a failed try and its retry, half a retention after that.
fn page_after_a_late_retry() -> mesh::Page {
    let mut world = with_retention(1, 5, 60 * SECOND);
    let (reader, group) =
        (world.relays()[0], world.setup(Node(0)).directory.group(topic(0).id().prefix()));
    let lone = world.node(group.keepers[0]).unwrap();
    let record = world.seal(lone, world.now(), &topic(0), b"retried");
    let is_acknowledged = |world: &mut World| {
        let call = world.command(lone, mesh::Command::Publish(record.clone()));
        matches!(world.wait(call), mesh::Reply::Published(Ok(_)))
    };
    let (cut, began) = (world.partition(&[lone], sim::Blocks::Both), world.now());
    assert!(!is_acknowledged(&mut world));
    world.run_until(began + 20 * SECOND);
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.heal(cut);
    world.run_until(began + 40 * SECOND);
    assert!(is_acknowledged(&mut world));
    world.run_until(began + 70 * SECOND);
    world.page(reader, &topic(0), Start::After(cursor), 9).unwrap()
}

#[test]
fn a_cursor_is_told_of_a_retry_that_has_expired_by_the_date_of_its_first_try() {
    let page = page_after_a_late_retry();
    assert!(page.expired || !page.messages.is_empty(), "it is gone without a word");
}

#[test]
fn a_retry_is_kept_for_a_short_retention_after_it_is_acknowledged() {
    assert!(!page_after_a_late_retry().messages.is_empty(), "it is gone before its time");
}

/// Stores delete at different times, so that uncovers old messages with one or two copies.
#[test]
fn a_longer_retention_brings_no_expired_message_back_as_a_new_one() {
    let replayed = |(seed, joins): (u64, bool)| {
        let mut world = with_retention(seed, 5, 48 * SECOND);
        let relay = world.relays()[0];
        for _ in 0..600 {
            world.send(relay, &topic(0), b"old");
            world.run_for(SECOND / 5);
        }
        world.run_for(20 * SECOND);
        let stream = world.subscribe(relay, &topic(0), None).unwrap();
        let cursor = world.page(relay, &topic(0), Start::Latest, 1).unwrap().newer;
        for store in if joins { vec![world.add(Role::Store)] } else { world.stores() } {
            if !joins {
                world.stop(store);
            }
            world.setup_mut(store).store.as_mut().unwrap().retention = mesh::RETENTION;
            world.start(store);
            world.run_for(2 * SECOND);
        }
        world.run_for(30 * SECOND);
        let paged = world.page(relay, &topic(0), Start::After(cursor), 99).unwrap().messages;
        paged.len() + world.events(stream).len()
    };
    let cases = (0..8).flat_map(|seed| [(seed, true), (seed, false)]);
    assert_eq!(cases.map(replayed).collect::<Vec<_>>(), [0; 16]);
}
