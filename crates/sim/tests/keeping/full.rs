//! Groups whose stores have no room: for a revoked fellow's share, or to start again.

use base::{MessageId, Refusal};
use sim::{Node, Settings, World};

use crate::arrival_clock::{add_stores, invite, revoke};
use crate::{SECOND, topic};

const TOPICS: usize = 32;

/// Fills `stores` stores, and revokes the last. Returns what each topic was sent.
fn revoked_when_full(seed: u64, stores: usize) -> (World, Vec<Vec<MessageId>>) {
    let mut settings = Settings { seed, stores: stores - 1, relays: 0, ..Settings::default() };
    (settings.log.max_bytes, settings.ledger.allowances) = (1_000_000, false);
    let (mut world, (founder, mut eve)) = (World::running(settings), invite(seed, 1));
    add_stores(&mut world, &mut eve, 1);
    let mut sent = vec![Vec::new(); TOPICS];
    for number in (0..TOPICS).cycle().take(1200) {
        let receipt = world.publish(Node(0), &topic(number), &[0; 2000]);
        sent[number].extend(receipt.map(|it| it.0));
    }
    revoke(&mut world, &founder, &eve);
    (world, sent)
}

/// The refusals of the topics' histories. Those that are served must be whole.
fn refusals(world: &mut World, sent: &[Vec<MessageId>]) -> Vec<Refusal> {
    let read = |(number, sent): (usize, &Vec<MessageId>)| {
        let is_whole = |page: Vec<base::Message>| {
            assert!(sent.iter().all(|id| page.iter().any(|it| it.key.id == *id)), "a hole");
        };
        world.history(Node(0), &topic(number)).map(is_whole).err()
    };
    sent.iter().enumerate().filter_map(read).collect()
}

#[test]
fn full_stores_serve_whole_pages_after_one_is_revoked() {
    for (seed, stores) in (0..8).zip([4, 5, 6, 8].into_iter().cycle()) {
        let (mut world, sent) = revoked_when_full(seed, stores);
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

/// Some messages are then only on the revoked store, which no reader asks.
#[test]
fn they_serve_no_hole_though_two_of_them_have_lost_their_disks() {
    for seed in 0..4 {
        let (mut world, sent) = revoked_when_full(seed, 5);
        for store in [Node(1), Node(2)] {
            world.power_cut(store);
            world.swap_disk(store, Default::default());
            world.log_mut(store).max_bytes = 200_000;
            world.start(store);
        }
        world.run_for(60 * SECOND);
        let refusals = refusals(&mut world, &sent);
        assert!(refusals.iter().all(|it| *it == Refusal::Full), "seed {seed}: {refusals:?}");
    }
}

/// Nothing shows that their disks are not old ones, and they cannot copy from the revoked store.
#[test]
#[should_panic(expected = "pages are refused")]
fn they_serve_pages_after_a_power_cut_too() {
    let (mut world, sent) = revoked_when_full(0, 5);
    for store in (0..4).map(Node) {
        world.power_cut(store);
        world.start(store);
    }
    world.run_for(60 * SECOND);
    assert!(refusals(&mut world, &sent).is_empty(), "pages are refused");
}

/// The upgrade from the first release is such a start, since that leaves no note of a clean stop.
#[test]
#[should_panic(expected = "they wait for it")]
fn four_stores_serve_after_a_power_cut_though_the_fifth_cannot_write() {
    let mut world = World::running(Settings { relays: 0, ..Settings::default() });
    world.publish(Node(1), &topic(0), b"m").unwrap();
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    world.stores().into_iter().for_each(|store| world.start(store));
    world.hang_disk(Node(0), true);
    world.run_for(60 * SECOND);
    world.history(Node(1), &topic(0)).expect("they wait for it");
}
