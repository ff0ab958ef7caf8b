//! Revoked stores that hold the only copies of messages.

use base::{Draft, Record, Set, Stamp};
use mesh::{Reply, Start};

use super::formers::{ISLAND, joined, publish_apart, with_an_island};
use super::*;

/// Revokes the island's operators, through a node of the rest.
pub fn revoke_the_island(world: &mut World, seed: u64) {
    let (mint, invitations) = invitations(seed);
    for n in ISLAND.map(Node::index) {
        let revocation = mint.founder(n).revoke(invitations[n].chain()).unwrap();
        world.command(world.relays()[0], Command::Revoke(Box::new(revocation)));
    }
}

fn revoke_and_meet(world: &mut World, seed: u64, cut: Cut) {
    revoke_the_island(world, seed);
    world.run_for(30 * SECOND);
    world.heal(cut);
    world.run_for(60 * SECOND);
}

fn has_handed_over(world: &mut World, store: Node) -> bool {
    world.status(store).store.unwrap().replica.handed_over
}

/// How many of the stores that are not revoked hold it.
fn copies(world: &World, id: &MessageId) -> usize {
    joined(world).into_iter().filter(|&it| world.disk(it).messages().contains(id)).count()
}

#[test]
fn what_was_acknowledged_apart_survives_though_all_three_stores_are_revoked_before_the_meeting() {
    assert_none(3, |seed| {
        let (mut world, cut) = with_an_island(lossy(seed, 3));
        let sent = publish_apart(&mut world);
        revoke_and_meet(&mut world, seed, cut);
        assert!(ISLAND.iter().all(|&store| has_handed_over(&mut world, store)));
        assert!(sent.iter().all(|(_, id)| copies(&world, id) >= 3) && refused(&mut world) == 0);
        Some(sent.iter().any(|(topic, id)| has_hole(&mut world, topic, &[*id])))
    });
}

fn acknowledge(world: &mut World, record: Record) {
    let call = world.command(ISLAND[0], Command::Publish(record));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
}

/// The island also acknowledges the record that `make` gives for its time. Returns that one's copies.
fn copies_of_a_made_up_record(seed: u64, make: fn(&mut World, Stamp) -> Record) -> (World, usize) {
    let (mut world, cut) = with_an_island(lossy(seed, 3));
    let (sent, now) = (publish_apart(&mut world), world.wall(ISLAND[0], world.now()));
    let record = make(&mut world, now);
    acknowledge(&mut world, record.clone());
    revoke_and_meet(&mut world, seed, cut);
    assert!(sent.iter().all(|(_, id)| copies(&world, id) >= 3), "it holds the rest up");
    let copies = copies(&world, &record.id());
    (world, copies)
}

fn unsigned(world: &World, topic: Topic, sent_at: Stamp) -> Record {
    let draft = Draft { origin: world.id(ISLAND[0]), sent_at, salt: 0, sender: "", payload: b"m" };
    topic.seal_unsigned(draft).unwrap()
}

fn pointer(world: &mut World, now: Stamp) -> Record {
    unsigned(world, Topic::contents(topic(0).id()), now)
}

/// They keep it, and do not say that they may be switched off.
#[test]
fn revoked_stores_bring_no_pointer_and_nothing_from_the_future() {
    let records: [fn(&mut World, Stamp) -> Record; 2] =
        [pointer, |world, _| world.seal(ISLAND[0], world.now() + 600 * SECOND, &topic(0), b"m")];
    for (seed, make) in [0, 2].into_iter().zip(records) {
        let (mut world, copies) = copies_of_a_made_up_record(seed, make);
        assert_eq!(copies, 0, "seed {seed}");
        assert!(ISLAND.iter().all(|&store| !has_handed_over(&mut world, store)), "seed {seed}");
    }
}

#[test]
fn a_revoked_store_brings_the_unsigned_messages_that_bear_its_own_name() {
    let (mut world, copies) =
        copies_of_a_made_up_record(1, |world, now| unsigned(world, topic(0), now));
    assert!(copies >= 3 && ISLAND.iter().all(|&store| has_handed_over(&mut world, store)));
}

/// The node whose name it bears is switched off before the meeting.
fn copies_of_anothers_unsigned_message() -> (World, usize) {
    let (mut world, cut) = with_an_island(lossy(1, 3));
    let (sent, now) = (publish_apart(&mut world), world.wall(ISLAND[0], world.now()));
    let record = unsigned(&world, topic(0), now);
    acknowledge(&mut world, record.clone());
    world.kill(ISLAND[0]);
    revoke_and_meet(&mut world, 1, cut);
    assert!(sent.iter().all(|(_, id)| copies(&world, id) >= 3), "it holds the rest up");
    let copies = copies(&world, &record.id());
    (world, copies)
}

#[test]
fn no_revoked_store_brings_an_unsigned_message_in_another_nodes_name() {
    let (mut world, copies) = copies_of_anothers_unsigned_message();
    assert!(copies == 0 && ISLAND[1..].iter().all(|&store| !has_handed_over(&mut world, store)));
}

/// The island names a chapter, and takes so many messages of 60 kB there. Returns how many of them a page
/// and a stream of the rest have, when they meet `hours` later.
fn saved_from_a_chapter(seed: u64, count: u8, hours: i64) -> [usize; 2] {
    saved_from_a_chapter_with(seed, count, hours, |_| {}, Duration::ZERO)
}

/// The page is read right after the `help`, and the stream may be so much `later`.
fn saved_from_a_chapter_with(
    seed: u64,
    count: u8,
    hours: i64,
    help: fn(&mut World),
    later: Duration,
) -> [usize; 2] {
    let mut settings = lossy(seed, 3);
    settings.log.max_bytes = 400 << 20;
    let (mut world, cut) = with_an_island(settings);
    let (author, relay, topic) = (ISLAND[0], world.relays()[0], topic(0));
    let now = world.wall(author, world.now());
    let terms = (now, now + 60 * SECOND, now + 600 * SECOND, 0u32);
    let payload = &codec::encode(&(terms, Stamp(0)));
    let draft = Draft { origin: world.id(author), sent_at: now, salt: 0, sender: "", payload };
    acknowledge(&mut world, Topic::contents(topic.id()).seal_unsigned(draft).unwrap());
    for number in 0..count {
        let record = world.seal(author, world.now(), &topic, &[number; 60_000]);
        acknowledge(&mut world, record.in_chapter(topic.id().chapter(&codec::encode(&terms))));
    }
    assert_eq!(world.history(author, &topic).unwrap().len(), usize::from(count));
    world.nodes().for_each(|node| world.set_clock(node, hours * 3_600_000));
    revoke_the_island(&mut world, seed);
    world.run_for(60 * SECOND);
    let stream = world.subscribe(relay, &topic, None).unwrap();
    world.heal(cut);
    world.run_for(90 * SECOND);
    help(&mut world);
    let paged = world.history(relay, &topic).unwrap().len();
    world.run_for(later);
    [paged, world.events(stream).len()]
}

#[test]
fn the_messages_of_a_chapter_survive_without_its_pointer() {
    for (seed, hours) in [(0, 0), (1, 0), (2, 25), (3, 25)] {
        assert_eq!(saved_from_a_chapter(seed, 2, hours), [2; 2], "seed {seed}");
    }
}

#[test]
fn revoked_stores_get_the_strangers_allowance_and_hold_no_read_up() {
    assert_none(3, |seed| {
        let mut settings = lossy(seed, 3);
        (settings.log.max_bytes, settings.replica.repair_rate) = (40 << 20, 200_000);
        let (mut world, cut) = with_an_island(settings);
        let publish = |_| world.publish(ISLAND[0], &topic(0), &[0; 10_000]).unwrap().0;
        let sent: Set<_> = (0..600).map(publish).collect();
        revoke_the_island(&mut world, seed);
        world.run_for(30 * SECOND);
        world.heal(cut);
        for _ in 0..120 {
            world.run_for(SECOND);
            world.page(world.relays()[0], &topic(0), Start::Latest, 1).unwrap();
        }
        let taken = |it| world.disk(it).messages().iter().filter(|id| sent.contains(*id)).count();
        let most = joined(&world).into_iter().map(taken).max()?;
        println!("seed {seed}: {most} of {} are on one store", sent.len());
        // Each of five keepers grants a fortieth, and they copy from one another.
        Some(!(1..=525).contains(&most) || has_handed_over(&mut world, ISLAND[0]))
    });
}

/// How many of the island's 600 messages are in a page of the rest.
fn saved_beyond_the_strangers_allowance(help: fn(&mut World)) -> usize {
    let mut settings = lossy(0, 3);
    settings.log.max_bytes = 40 << 20;
    let (mut world, cut) = with_an_island(settings);
    (0..600).for_each(|_| _ = world.publish(ISLAND[0], &topic(0), &[0; 10_000]).unwrap());
    revoke_and_meet(&mut world, 0, cut);
    help(&mut world);
    world.history(world.relays()[0], &topic(0)).unwrap().len()
}

/// The rest's operators import a revoked store's disk, each as far as its allowance goes.
fn import(world: &mut World) {
    world.stop(ISLAND[1]);
    let mut records = world.disk(ISLAND[1]).records();
    records.sort_by_key(|it| it.0.topic());
    let stores = joined(world);
    let mut step = |store, records: &[(Record, Stamp)]| {
        let call = world.command(store, Command::Import(records.to_vec()));
        let Reply::Imported(Ok(imported)) = world.wait(call) else { panic!("it is refused") };
        imported
    };
    let (places, mut turn) = (records.chunk_by(|a, b| a.0.topic() == b.0.topic()), 0);
    for records in places.flat_map(|it| it.chunks(mesh::MAX_IMPORT)) {
        while let imported @ mesh::Imported { lacking: 1.., .. } = step(stores[turn], records) {
            turn += usize::from(imported.added == 0);
        }
        assert_eq!(step(stores[0], records).added, 0, "a second import adds more");
    }
    world.run_for(5 * SECOND);
}

#[test]
fn an_import_saves_an_unsigned_message_of_another_node() {
    let (mut world, _) = copies_of_anothers_unsigned_message();
    import(&mut world);
    assert!(world.disk(ISLAND[1]).messages().iter().all(|id| copies(&world, id) >= 3));
}

#[test]
fn an_import_gives_pages_and_streams_all_of_a_large_chapter_whose_pointer_is_lost() {
    for hours in [0, 25] {
        // By docs/guarantees.md, a quiet topic's stream is at worst a minute late. The import waits 5 s of it.
        assert_eq!(saved_from_a_chapter_with(0, 20, hours, import, 55 * SECOND), [20; 2]);
    }
}

#[test]
fn an_import_saves_what_exceeds_the_strangers_allowance() {
    assert_eq!(saved_beyond_the_strangers_allowance(import), 600);
}

/// Or a room's message could outlive its deletion, which is in another topic.
#[test]
fn an_import_makes_no_message_outlive_a_later_one() {
    let mut world = filled(Settings { retention: 600 * SECOND, ..lossy(0, 5) });
    let (store, relay, topic) = (world.stores()[0], world.relays()[0], topic(0));
    let record = world.seal(store, world.now(), &topic, b"abuse");
    world.run_for(10 * SECOND);
    let ids = [record.id(), world.publish(relay, &topic, b"deletion").unwrap().0];
    world.run_for(400 * SECOND);
    let call = world.command(store, Command::Import(vec![(record.clone(), record.sent_at())]));
    world.wait(call);
    let mut stages = Vec::from_iter((0..100).map(|_| {
        world.run_for(5 * SECOND);
        let page = world.history(relay, &topic).unwrap();
        ids.map(|id| page.iter().any(|it| it.key.id == id))
    }));
    stages.dedup();
    assert_eq!(stages, [[true, true], [false, true], [false, false]]);
}

#[test]
fn a_store_imports_old_messages_of_its_own_too_and_a_relay_imports_nothing() {
    let mut world = filled(lossy(0, 5));
    for (node, expected) in [(world.stores()[0], Some(1)), (world.relays()[0], None)] {
        let record = world.seal(node, world.now(), &topic(0), b"old");
        world.nodes().for_each(|it| world.set_clock(it, 25 * 3_600_000));
        world.run_for(60 * SECOND);
        let call = world.command(node, Command::Import(vec![(record.clone(), record.sent_at())]));
        let Reply::Imported(result) = world.wait(call) else { unreachable!() };
        assert_eq!(result.ok().map(|it| it.added), expected);
    }
}

/// The second relay is cut off, and would refuse. So it starts with its half, as if it had taken them under 0.3.0.
fn revoke_half_through_each_relay(world: &mut World, seed: u64) {
    let (relays, (mint, invitations)) = (world.relays(), invitations(seed));
    let revoke = |n: usize| mint.founder(n % 5).revoke(invitations[n].chain()).unwrap();
    for call in [0, 1, 2].map(|n| world.command(relays[0], Command::Revoke(Box::new(revoke(n))))) {
        assert!(matches!(world.wait(call), Reply::Revoked(Ok(()))));
    }
    world.stop(relays[1]);
    let setup = world.setup_mut(relays[1]);
    setup.directory = setup.directory.and(&Directory::with((3..6).map(|n| revoke(n).into())));
    world.start(relays[1]);
}

/// Each half of the stores is revoked through a node that knows nothing of the other half's revocation.
#[test]
fn new_stores_wait_for_revoked_ones_if_no_other_is_left() {
    assert_none(4, |seed| {
        let mut world = filled(Settings { relays: 2, ..lossy(seed, 6) });
        let (old, relays) = (world.stores(), world.relays());
        let cut = world.partition(&relays[1..], Blocks::Both);
        revoke_half_through_each_relay(&mut world, seed);
        // The first three have handed over by then, or have not.
        world.run_for(seed as u32 % 2 * 30 * SECOND);
        world.heal(cut);
        world.run_for(30 * SECOND);
        assert!(relays.iter().all(|&it| world.status(it).stores == 0));

        old.iter().for_each(|&store| world.stop(store));
        let new = [(); 3].map(|()| world.add(Role::Store));
        for store in new {
            world.setup_mut(store).bootstrap = vec![relays[0].address()];
            world.start(store);
        }
        world.run_for(30 * SECOND);
        assert_eq!(world.status(new[0]).stores, 3);
        assert_eq!(refused(&mut world), TOPICS, "empty pages are served");
        old.iter().for_each(|&store| world.start(store));
        world.run_for(60 * SECOND);
        assert!(old.iter().all(|&store| has_handed_over(&mut world, store)));
        old.iter().for_each(|&store| world.kill(store));
        Some((0..TOPICS).any(|n| world.history(new[0], &topic(n)).unwrap().len() != 1))
    });
}

/// They take the first half for the keepers, which has meanwhile handed over to the second.
#[test]
fn new_stores_wait_for_revoked_ones_if_they_join_before_they_hear_of_the_first_revocation() {
    assert_none(4, |seed| {
        let mut world = filled(Settings { relays: 2, ..lossy(seed, 6) });
        let (old, relays) = (world.stores(), world.relays());
        let new = [(); 3].map(|()| world.add(Role::Store));
        let cut = world.partition(&[&relays[1..], &new].concat(), Blocks::Both);
        revoke_half_through_each_relay(&mut world, seed);
        world.run_for(30 * SECOND);
        old.iter().for_each(|&store| world.stop(store));
        for store in new {
            let setup = world.setup_mut(store);
            setup.bootstrap = vec![relays[1].address(), relays[0].address()];
            setup.directory = setup.directory.emptied();
            world.start(store);
            world.run_for(10 * SECOND);
        }
        assert_eq!(world.status(new[0]).stores, 6);
        world.heal(cut);
        world.run_for(90 * SECOND);
        assert_eq!(world.status(new[0]).stores, 3);
        assert_eq!(refused(&mut world), TOPICS, "empty pages are served");
        old[3..].iter().for_each(|&store| world.start(store));
        world.run_for(60 * SECOND);
        Some((0..TOPICS).any(|n| world.history(new[0], &topic(n)).unwrap().len() != 1))
    });
}

/// The same with no revocation. Three stores are replaced, and their successors are listed but switched off.
#[test]
fn new_stores_wait_for_listed_stores_that_took_over_unseen() {
    for seed in 0..4 {
        let mut world = filled(Settings { relays: 2, ..lossy(seed, 3) });
        let (old, relays) = (world.stores(), world.relays());
        let (successors, new) =
            ([(); 3].map(|()| world.add(Role::Store)), [(); 6].map(|()| world.add(Role::Store)));
        let cut = world.partition(&[&relays[1..], &new].concat(), Blocks::Both);
        successors.into_iter().for_each(|store| world.start(store));
        world.run_for(30 * SECOND);
        assert!(old.iter().all(|&store| leave(&mut world, store)));
        old.iter().chain(&successors).for_each(|&store| world.stop(store));
        for store in new {
            world.setup_mut(store).bootstrap = vec![relays[1].address(), relays[0].address()];
            world.start(store);
            world.run_for(10 * SECOND);
        }
        world.heal(cut);
        world.run_for(90 * SECOND);
        assert_eq!(world.status(new[0]).stores, 9);
        let is_empty = |n| world.history(new[0], &topic(n)).is_ok_and(|page| page.is_empty());
        assert!(!(0..TOPICS).any(is_empty), "empty pages are served");
        successors.into_iter().for_each(|store| world.start(store));
        world.run_for(60 * SECOND);
        assert!((0..TOPICS).all(|n| world.history(new[0], &topic(n)).unwrap().len() == 1));
    }
}

/// With no operator's word. The tests of `import` show that it saves every message.
mod beyond_the_assumptions {
    use super::*;

    /// A revoked store that forges one sends the same bytes.
    /// Taking it would let that store write in any name.
    #[test]
    #[should_panic(expected = "only revoked stores have it")]
    fn an_unsigned_message_of_another_node_survives_its_holders_revocation() {
        assert!(copies_of_anothers_unsigned_message().1 >= 3, "only revoked stores have it");
    }

    /// A revoked store can make up any number of such messages.
    /// Carrying all would spend the keepers' allowances.
    #[test]
    #[should_panic(expected = "no page has the rest")]
    fn a_chapter_past_the_limits_on_carrying_survives_its_holders_revocation() {
        assert_eq!(saved_from_a_chapter(0, 20, 0), [20; 2], "no page has the rest");
    }

    /// Nothing tells it from a made-up one.
    /// That would make pages depend on keepers of the revoked store's choice.
    #[test]
    #[should_panic(expected = "its chapter cannot be found")]
    fn a_pointer_that_was_acknowledged_apart_survives_its_holders_revocation() {
        assert!(copies_of_a_made_up_record(0, pointer).1 >= 3, "its chapter cannot be found");
    }

    /// A revoked store that makes messages up sends the same bytes.
    /// Taking them all would let it fill every disk.
    #[test]
    #[should_panic(expected = "only revoked stores have the rest")]
    fn what_exceeds_the_strangers_allowance_survives_its_holders_revocation() {
        assert_eq!(
            saved_beyond_the_strangers_allowance(|_| {}),
            600,
            "only revoked stores have the rest"
        );
    }
}
