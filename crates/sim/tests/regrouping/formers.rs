//! Former keepers that hold what today's have never seen, or that today's have never heard of.

use base::{NodeId, Set};
use membership::Credential;
use mesh::{Call, Cursor, Start};

use super::*;

pub const ISLAND: [Node; 3] = [Node(0), Node(1), Node(2)];

/// Three of 15 stores are restored from the days when they were the whole network, and serve by themselves.
pub fn with_an_island(settings: Settings) -> (World, Cut) {
    island_in(World::running(settings))
}

/// The first three stores have the credentials that `admit` gives for a founder, a number and an id.
fn run_by(
    settings: Settings,
    mut admit: impl FnMut(&mut Invitation, usize, &NodeId) -> Credential,
) -> World {
    let mut founder = invitations(settings.seed).0.founder(0).clone();
    let mut world = World::new(settings);
    for store in ISLAND {
        let credential = admit(&mut founder, store.index(), &world.id(store));
        world.setup_mut(store).credential = Some(credential);
    }
    let directory = provision(&world, &ISLAND);
    world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world
}

/// Admits each store under an operator of its own, in one of so many families.
pub fn families(
    seed: u64,
    count: usize,
) -> impl FnMut(&mut Invitation, usize, &NodeId) -> Credential {
    let invite = move |by: &mut Invitation, role, n, operators| {
        let allowance = Allowance { operators, nodes: 8 * operators };
        by.invite(mint::identity(seed, role, n), allowance, Vec::new()).unwrap()
    };
    let mut heads = Vec::new();
    move |founder, n, id| {
        if n < count {
            heads.push(invite(founder, "head", n, 5));
        }
        invite(&mut heads[n % count], "guest", n, 1).admit(id).unwrap()
    }
}

fn of_families(settings: Settings, count: usize) -> World {
    let admit = families(settings.seed, count);
    run_by(settings, admit)
}

fn island_in(world: World) -> (World, Cut) {
    island_of(world, &ISLAND)
}

pub fn island_of(mut world: World, island: &[Node]) -> (World, Cut) {
    let old: Vec<_> = island.iter().map(|&store| world.disk(store).snapshot()).collect();
    for _ in 0..12 {
        let store = world.add(Role::Store);
        world.setup_mut(store).directory = world.setup(ISLAND[0]).directory.clone();
        world.start(store);
        world.run_for(5 * SECOND);
    }
    let cut = world.partition(island, Blocks::Both);
    for (&store, disk) in island.iter().zip(old) {
        world.kill(store);
        world.swap_disk(store, disk);
        world.start(store);
    }
    world.run_for(10 * SECOND);
    (world, cut)
}

pub fn publish_apart(world: &mut World) -> Vec<(Topic, MessageId)> {
    (0..60).map(|n| (topic(n), world.publish(ISLAND[0], &topic(n), b"apart").unwrap().0)).collect()
}

#[test]
fn what_restored_stores_acknowledged_apart_from_the_rest_survives_their_meeting() {
    assert_none(4, |seed| {
        let (mut world, cut) = with_an_island(lossy(seed, 3));
        let (sent, relay) = (publish_apart(&mut world), world.relays()[0]);
        world.heal(cut);
        world.run_for(60 * SECOND);
        let is_lost = |(topic, id): &(Topic, MessageId)| {
            !world.history(relay, topic).unwrap().iter().any(|it| it.key.id == *id)
        };
        Some(sent.iter().any(is_lost))
    });
}

/// Readers of the rest pass the island's messages in time and in order, well before they `meet`. The
/// island's clock is five minutes ahead, so a longer `wait` takes their marks past its arrivals too.
fn readers_miss_what_was_apart(
    seed: u64,
    (vote_out_after, wait): (Duration, Duration),
    meet: impl FnOnce(&mut World, Cut),
) -> Option<bool> {
    let mut settings = lossy(seed, 3);
    settings.replica.vote_out_after = vote_out_after;
    let (mut world, cut) = with_an_island(settings);
    let (sent, relay) = (publish_apart(&mut world), world.relays()[0]);
    world.run_for(wait);
    let read = |(topic, id): (Topic, MessageId)| {
        world.publish(relay, &topic, b"later").ok()?;
        let cursor = world.page(relay, &topic, Start::Latest, 10).ok()?.newer;
        Some((world.subscribe(relay, &topic, None).ok()?, topic, id, cursor))
    };
    let readers: Vec<_> = sent.into_iter().filter_map(read).collect();
    assert!(readers.len() >= 20);
    world.run_for(20 * SECOND);
    meet(&mut world, cut);
    world.run_for(90 * SECOND);
    let mut missed = [0, 0];
    for (stream, topic, id, cursor) in readers {
        let page = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
        missed[0] += usize::from(page.messages.iter().all(|it| it.key.id != id));
        missed[1] += usize::from(world.events(stream).iter().all(|it| it.message.key.id != id));
    }
    println!("seed {seed}: cursors and streams missed {missed:?}");
    Some(missed != [0, 0])
}

const VOTED_OUT: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(60));
const LONG_VOTED_OUT: (Duration, Duration) = (VOTED_OUT.0, Duration::from_secs(400));

#[test]
fn cursors_and_streams_give_what_was_acknowledged_apart() {
    assert_none(4, |seed| {
        readers_miss_what_was_apart(seed, (3600 * SECOND, 60 * SECOND), World::heal)
    });
}

#[test]
fn cursors_and_streams_give_what_stores_acknowledged_while_they_were_voted_out() {
    assert_none(4, |seed| readers_miss_what_was_apart(seed, VOTED_OUT, World::heal));
}

#[test]
fn streams_give_what_was_acknowledged_apart_however_the_meeting_falls() {
    let early = [201, 357, 395, 506, 514, 529, 579, 619].map(|seed| (seed, VOTED_OUT));
    for (seed, times) in early.into_iter().chain((0..6).map(|seed| (seed, LONG_VOTED_OUT))) {
        let missed = readers_miss_what_was_apart(seed, times, World::heal);
        assert_eq!(missed, Some(false), "a stream lacks it");
    }
}

/// For a while the other stores hear only the relay and those that return.
#[test]
fn readers_get_what_was_acknowledged_apart_though_a_returning_store_is_ready_before_its_fellows() {
    let meet = |world: &mut World, cut| {
        let rest = joined(world);
        let cuts: Vec<_> =
            (1..rest.len()).map(|at| world.sever(&rest[at..=at], &rest[..at])).collect();
        world.heal(cut);
        world.run_for(12 * SECOND);
        cuts.into_iter().for_each(|cut| world.heal(cut));
    };
    assert_none(4, |seed| readers_miss_what_was_apart(seed, LONG_VOTED_OUT, meet));
}

/// The rest take a message in each of some topics. Returns how many of those topics' streams give it at
/// the meeting, and how many there are. They began at the island before it came, or else after it.
fn given_at_the_meeting(seed: u64, at_island: bool) -> (usize, usize) {
    given_at_the_meeting_of(3, seed, at_island)
}

fn given_at_the_meeting_of(stores: usize, seed: u64, at_island: bool) -> (usize, usize) {
    let mut settings = lossy(seed, stores);
    settings.replica.vote_out_after = VOTED_OUT.0;
    let world = World::running(settings);
    let island = world.stores();
    let (mut world, cut) = island_of(world, &island);
    let (relay, topics) = (world.relays()[0], (0..TOPICS).map(topic));
    world.run_for(LONG_VOTED_OUT.1);
    let listen = |world: &mut World, node| -> Vec<_> {
        topics.clone().map(|it| world.subscribe(node, &it, None).ok()).collect()
    };
    let early = listen(&mut world, ISLAND[0]);
    let taken: Vec<_> = topics.clone().map(|it| world.publish(relay, &it, b"m").is_ok()).collect();
    world.run_for(60 * SECOND);
    topics.clone().for_each(|it| _ = world.publish(ISLAND[0], &it, b"apart").unwrap());
    let streams = if at_island { early } else { listen(&mut world, relay) };
    world.run_for(30 * SECOND);
    world.heal(cut);
    world.run_for(90 * SECOND);
    let streams: Vec<_> =
        streams.into_iter().zip(taken).filter(|it| it.1).flat_map(|it| it.0).collect();
    let gives = |it: &&Call| world.events(**it).iter().any(|it| it.message.payload == b"m"[..]);
    (streams.iter().filter(gives).count(), streams.len())
}

#[test]
fn the_meeting_does_not_bring_the_rests_streams_their_own_history_again() {
    let given = (0..4).map(|seed| given_at_the_meeting(seed, false));
    let (given, all) = given.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(all >= 40 && given == 0, "{given} of {all}");
}

#[test]
fn meeting_an_island_brings_the_rests_streams_not_one_old_message() {
    for seed in [21, 24, 63] {
        assert_eq!(given_at_the_meeting(seed, false).0, 0, "seed {seed}: it gives an old message");
    }
}

/// All five hold the message, so the newcomer passes it over. The four that stay cannot hear each other,
/// and the fifth reaches the newcomer only once that is ready.
#[test]
fn a_newcomer_that_is_ready_before_it_meets_a_former_keeper_brings_readers_no_old_message() {
    assert_none(8, |seed| {
        let mut world = World::running(lossy(seed, 12));
        let (old, relay, newcomer) = (world.stores(), world.relays()[0], world.add(Role::Store));
        let (before, after) = (provision(&world, &old), provision(&world, &world.stores()));
        let is_its = |it: &Topic| keepers(&world, &after, it)[3..].contains(&newcomer);
        let topic = (0..1000).map(topic).find(is_its)?;
        let (id, old) =
            (world.publish(relay, &topic, b"m").unwrap().0, keepers(&world, &before, &topic));
        old[..2].iter().for_each(|&home| world.stop(home));
        world.run_for(30 * SECOND);
        old[..2].iter().for_each(|&home| world.start(home));
        world.run_for(30 * SECOND);
        assert!(old.iter().all(|&it| world.disk(it).messages().contains(&id)));
        world.publish(relay, &topic, b"later").unwrap();
        world.run_for(30 * SECOND);
        let cursor = world.page(relay, &topic, Start::Latest, 10).unwrap().newer;
        let stream = world.subscribe(relay, &topic, None).unwrap();

        let cuts: Vec<_> = (1..5).map(|at| world.sever(&old[at..=at], &old[..at])).collect();
        let former = old.iter().find(|it| !keepers(&world, &after, &topic).contains(it))?;
        let cut = world.sever(&[*former], &[newcomer]);
        world.start(newcomer);
        world.run_for(20 * SECOND);
        world.heal(cut);
        world.run_for(20 * SECOND);
        cuts.into_iter().for_each(|cut| world.heal(cut));
        world.run_for(60 * SECOND);
        let page = world.page(relay, &topic, Start::After(cursor), 10).unwrap();
        let streamed = world.events(stream).iter().any(|it| it.message.key.id == id);
        Some(streamed || page.messages.iter().any(|it| it.key.id == id))
    });
}

#[test]
fn streams_at_the_island_get_what_the_rest_acknowledged_meanwhile() {
    assert_none(3, |seed| Some(given_at_the_meeting(seed, true)).map(|(given, all)| given < all));
}

/// Whether a cursor from the island misses any of that. It goes on at the rest, after `then`.
pub fn island_cursor_misses(
    (mut world, cut): (World, Cut),
    then: impl FnOnce(&mut World, Cut),
) -> Option<bool> {
    let relay = world.relays()[0];
    world.run_for(60 * SECOND);
    let taken = |it: Topic| Some((world.publish(relay, &it, b"m").ok()?.0, it));
    let taken: Vec<_> = (0..TOPICS).map(topic).filter_map(taken).collect();
    world.run_for(60 * SECOND);
    let read = |(number, (id, topic)): (usize, (MessageId, Topic))| {
        let read_first = world.page(ISLAND[0], &topic, Start::Latest, 9).unwrap().newer;
        world.publish(ISLAND[0], &topic, b"apart").unwrap();
        let start = if number % 2 == 0 { Start::Latest } else { Start::After(read_first) };
        (id, world.page(ISLAND[0], &topic, start, 9).unwrap().newer.encode(), topic)
    };
    let readers: Vec<_> = taken.into_iter().enumerate().map(read).collect();
    assert!(readers.len() >= 10);
    then(&mut world, cut);
    let misses = |(id, text, topic): (MessageId, String, Topic)| {
        let cursor = Cursor::decode(&text, topic.id()).unwrap();
        let page = world.page(relay, &topic, Start::After(cursor), 9).unwrap();
        let next = world.page(relay, &topic, Start::After(page.newer), 9).unwrap();
        assert!(next.messages.is_empty(), "it starts again and again");
        page.messages.iter().all(|it| it.key.id != id)
    };
    Some(readers.into_iter().any(misses))
}

pub fn meet(world: &mut World, cut: Cut) {
    world.heal(cut);
    world.run_for(90 * SECOND);
}

#[test]
fn a_cursor_from_three_restored_stores_misses_nothing_before_or_after_the_meeting() {
    for vote_out_after in [VOTED_OUT.0, 3600 * SECOND] {
        let island = |seed| {
            let mut settings = lossy(seed, 3);
            settings.replica.vote_out_after = vote_out_after;
            with_an_island(settings)
        };
        assert_none(3, |seed| island_cursor_misses(island(seed), meet));
    }
    let mut settings = lossy(3, 3);
    settings.replica.vote_out_after = VOTED_OUT.0;
    assert_eq!(island_cursor_misses(with_an_island(settings), |_, _| {}), Some(false));
}

#[test]
fn a_cursor_from_three_restored_stores_misses_nothing_though_all_others_have_restarted() {
    let restart = |world: &mut World, cut| {
        meet(world, cut);
        joined(world).into_iter().for_each(|store| world.kill(store));
        joined(world).into_iter().for_each(|store| world.start(store));
        world.run_for(30 * SECOND);
    };
    assert_none(3, |seed| island_cursor_misses(with_an_island(lossy(seed, 3)), restart));
}

#[test]
fn a_cursor_from_five_restored_stores_misses_nothing() {
    assert_none(3, |seed| {
        let world = filled(lossy(seed, 5));
        let island = world.stores();
        island_cursor_misses(island_of(world, &island), meet)
    });
}

/// The five are voted out and come back, and the rest restart, before the cursor is used.
#[test]
fn a_cursor_from_five_restored_stores_misses_nothing_though_its_group_has_changed_since() {
    assert_none(3, |seed| {
        let mut settings = lossy(seed, 5);
        settings.replica.vote_out_after = VOTED_OUT.0;
        let world = filled(settings);
        let island = world.stores();
        island_cursor_misses(island_of(world, &island), |world, cut| {
            meet(world, cut);
            world.stores().into_iter().for_each(|store| world.kill(store));
            world.stores().into_iter().for_each(|store| world.start(store));
            world.run_for(30 * SECOND);
        })
    });
}

#[test]
fn streams_at_five_restored_stores_get_what_the_rest_acknowledged_meanwhile() {
    assert_none(3, |seed| {
        Some(given_at_the_meeting_of(5, seed, true)).map(|(given, all)| given < all)
    });
}

/// It grows from three stores to five, and then has four for a while. One of those is paused meanwhile.
#[test]
fn readers_of_a_small_network_that_only_changes_get_nothing_again() {
    assert_none(4, |seed| {
        let mut world = filled(lossy(seed, 3));
        let (relay, topic) = (world.relays()[0], topic(0));
        world.run_for(30 * SECOND);
        let stream = world.subscribe(relay, &topic, None).unwrap();
        let mut cursors = Vec::new();
        for change in 0..4 {
            world.run_for(30 * SECOND);
            world.publish(relay, &topic, b"new").unwrap();
            world.run_for(30 * SECOND);
            cursors.push(world.page(relay, &topic, Start::Latest, 1).unwrap().newer);
            if change == 2 {
                world.pause(Node(0));
                leave(&mut world, Node(1));
            } else {
                let store = world.add(Role::Store);
                world.start(store);
            }
        }
        world.run_for(30 * SECOND);
        world.resume(Node(0));
        world.run_for(30 * SECOND);
        world.kill(Node(2));
        let count = |it| world.page(relay, &topic, Start::After(it), 9).unwrap().messages.len();
        let counts: Vec<_> = cursors.into_iter().map(count).collect();
        Some(counts != [3, 2, 1, 0] || world.events(stream).len() != 4)
    });
}

/// The island meets the rest with 2 MB of a topic that it no longer keeps. The rates are its
/// `repair_rate`, and that of the rest.
fn meeting(seed: u64, [own, others]: [u64; 2]) -> Option<(World, Topic, Vec<MessageId>)> {
    let mut settings = lossy(seed, 3);
    settings.replica.repair_rate = others;
    meeting_under(settings, own)
}

fn meeting_under(settings: Settings, own: u64) -> Option<(World, Topic, Vec<MessageId>)> {
    meeting_in(World::running(settings), own)
}

fn meeting_in(world: World, own: u64) -> Option<(World, Topic, Vec<MessageId>)> {
    let others = world.setup(Node(0)).store.as_ref()?.replica.repair_rate;
    let (mut world, cut) = island_in(world);
    if own != others {
        for store in ISLAND {
            world.stop(store);
            world.setup_mut(store).store.as_mut().unwrap().replica.repair_rate = own;
            world.start(store);
        }
        world.run_for(10 * SECOND);
    }
    let (directory, joined) = (provision(&world, &world.stores()), joined(&world));
    let is_far = |it: &Topic| keepers(&world, &directory, it).iter().all(|it| joined.contains(it));
    let topic = (0..100).map(topic).find(is_far)?;
    let publish = |_| world.publish(ISLAND[0], &topic, &[0; 5000]).unwrap().0;
    let sent: Vec<_> = (0..400).map(publish).collect();
    world.heal(cut);
    Some((world, topic, sent))
}

pub fn joined(world: &World) -> Vec<Node> {
    world.stores().into_iter().filter(|it| !ISLAND.contains(it)).collect()
}

/// Whether a page lacks any of that once a keeper has begun to copy it, or is never served.
fn page_is_short_during_the_merge(seed: u64, rates: [u64; 2]) -> Option<bool> {
    // Time for the island to give each keeper a copy.
    page_is_short_within(meeting(seed, rates)?, 120.max(5 * 2_000_000 / (3 * rates[0])))
}

fn page_is_short_within(met: (World, Topic, Vec<MessageId>), seconds: u64) -> Option<bool> {
    let (mut world, topic, sent) = met;
    let joined = joined(&world);
    for _ in 0..seconds {
        world.run_for(SECOND);
        let has_begun = joined.iter().any(|&it| !world.disk(it).messages().is_empty());
        if has_begun && has_hole(&mut world, &topic, &sent) {
            return Some(true);
        }
    }
    Some(world.history(world.relays()[0], &topic).unwrap().len() != sent.len())
}

#[test]
fn no_page_is_served_while_keepers_copy_what_was_acknowledged_apart() {
    assert_none(6, |seed| page_is_short_during_the_merge(seed, [400_000; 2]));
}

#[test]
fn no_page_is_served_though_that_copying_takes_minutes() {
    assert_none(6, |seed| page_is_short_during_the_merge(seed, [10_000; 2]));
}

/// One store of the island meets the rest, with 2 MB of a topic that it still keeps. With `restarts`
/// every store then crashes, while they copy. Returns whether a page lacks any of that.
fn page_is_short_beside_a_restored_keeper(seed: u64, restarts: bool) -> Option<bool> {
    page_is_short_beside_one(lossy(seed, 3), restarts)
}

fn page_is_short_beside_one(mut settings: Settings, restarts: bool) -> Option<bool> {
    settings.replica.repair_rate = 200_000;
    let (mut world, cut) = with_an_island(settings);
    let (directory, joined) = (provision(&world, &world.stores()), joined(&world));
    let old = |it: &Topic| -> Vec<_> {
        keepers(&world, &directory, it).into_iter().filter(|it| ISLAND.contains(it)).collect()
    };
    let is_its = |it: &Topic| old(it) == ISLAND[..1];
    let topic = (0..100).map(topic).find(is_its)?;
    let publish = |_| world.publish(ISLAND[0], &topic, &[0; 5000]).unwrap().0;
    let sent: Vec<_> = (0..400).map(publish).collect();
    ISLAND[1..].iter().for_each(|&store| world.kill(store));
    world.heal(cut);
    for second in 1..=120 {
        world.run_for(SECOND);
        // Until they have met, pages lack what no keeper knows of. They have two seconds for that at most.
        let is_copying = |&it: &Node| world.disk(it).messages().iter().any(|id| sent.contains(id));
        let have_met = second > 1 || joined.iter().any(is_copying);
        if second == 8 && restarts {
            for &store in joined.iter().chain(&ISLAND[..1]) {
                world.kill(store);
                world.start(store);
            }
        } else if have_met && has_hole(&mut world, &topic, &sent) {
            return Some(true);
        }
    }
    Some(world.history(world.relays()[0], &topic).unwrap().len() != sent.len())
}

#[test]
fn no_page_is_served_while_homes_copy_from_a_restored_store_that_is_still_a_keeper() {
    assert_none(10, |seed| page_is_short_beside_a_restored_keeper(seed, false));
}

#[test]
fn no_page_is_short_after_all_crash_while_homes_copy_from_a_restored_keeper() {
    assert_none(10, |seed| page_is_short_beside_a_restored_keeper(seed, true));
}

/// It hands over as a former keeper first, and lists itself again in the midst of that.
#[test]
fn no_page_is_short_while_homes_copy_from_a_restored_keeper_that_had_been_voted_out() {
    assert_none(4, |seed| {
        let mut settings = lossy(seed, 3);
        settings.replica.vote_out_after = VOTED_OUT.0;
        page_is_short_beside_one(settings, false)
    });
}

fn run_until_keepers_copy(world: &mut World) {
    while joined(world).iter().all(|&it| world.disk(it).messages().is_empty()) {
        world.run_for(SECOND);
    }
}

/// Switches so many of the island off while the keepers copy. Returns whether a page is served, and
/// whole, once the others would have brought everything.
fn page_after_switching_off(seed: u64, count: usize, wait: Duration) -> Option<Option<bool>> {
    let (mut world, topic, sent) = meeting(seed, [200_000; 2])?;
    run_until_keepers_copy(&mut world);
    world.run_for(2 * SECOND);
    ISLAND[..count].iter().for_each(|&store| world.kill(store));
    world.run_for(wait);
    Some(world.history(world.relays()[0], &topic).ok().map(|page| page.len() == sent.len()))
}

#[test]
fn nobody_waits_for_a_former_keeper_that_is_switched_off_once_the_others_have_brought_its_messages()
{
    assert_none(6, |seed| Some(page_after_switching_off(seed, 1, 45 * SECOND)? != Some(true)));
}

#[test]
fn pages_wait_a_while_for_former_keepers_that_are_all_switched_off() {
    assert_none(6, |seed| Some(page_after_switching_off(seed, 3, 15 * SECOND)?.is_some()));
}

#[test]
fn no_page_is_served_though_the_former_keepers_are_far_slower_than_the_rest() {
    assert_none(6, |seed| page_is_short_during_the_merge(seed, [10_000, 16 << 20]));
}

#[test]
fn no_page_is_short_if_a_slow_former_keeper_is_switched_off_while_it_hands_over() {
    assert_none(4, |seed| {
        let mut met = meeting(seed, [10_000, 16 << 20])?;
        run_until_keepers_copy(&mut met.0);
        met.0.run_for(15 * SECOND);
        met.0.kill(ISLAND[0]);
        page_is_short_within(met, 500)
    });
}

#[test]
fn no_page_is_short_while_a_founders_own_slow_former_keepers_hand_over() {
    assert_none(4, |seed| {
        let world = run_by(lossy(seed, 3), |founder, _, id| founder.admit(id).unwrap());
        page_is_short_within(meeting_in(world, 10_000)?, 333)
    });
}

#[test]
fn no_page_is_short_while_former_keepers_hand_over_more_than_their_allowances() {
    assert_none(4, |seed| {
        let (mut world, cut) = with_an_island(lossy(seed, 3));
        let (directory, joined) = (provision(&world, &world.stores()), joined(&world));
        let is_far =
            |it: &Topic| keepers(&world, &directory, it).iter().all(|it| joined.contains(it));
        let topic = (0..100).map(topic).find(is_far)?;
        let publish = |_| world.publish(ISLAND[0], &topic, &[0; 5000]).unwrap().0;
        let sent: Vec<_> = (0..400).map(publish).collect();
        for &store in &joined {
            world.kill(store);
            world.log_mut(store).max_bytes = 1_000_000;
            world.start(store);
        }
        world.heal(cut);
        run_until_keepers_copy(&mut world);
        let is_short = |_| {
            world.run_for(10 * SECOND);
            has_hole(&mut world, &topic, &sent)
        };
        Some((0..40).any(is_short))
    });
}

/// The keepers remember that these three once served the span together.
#[test]
fn pages_have_no_hole_while_slow_former_keepers_of_one_family_hand_over() {
    assert_none(4, |seed| {
        page_is_short_within(meeting_in(of_families(lossy(seed, 3), 1), 10_000)?, 333)
    });
}

/// A store that is yet to be started, and hands out so many bytes a second.
pub fn trickler(world: &mut World, rate: u64, admit: impl FnOnce(&NodeId) -> Credential) -> Node {
    let store = world.add(Role::Store);
    world.setup_mut(store).credential = Some(admit(&world.id(store)));
    world.setup_mut(store).store.as_mut().unwrap().replica.repair_rate = rate;
    store
}

/// How many of the pages that are asked for every 10 s, for five minutes, are refused.
pub fn refused_pages(world: &mut World, topic: &Topic) -> usize {
    let is_refused = |_: &u32| {
        world.run_for(10 * SECOND);
        world.page(world.relays()[0], topic, Start::Latest, 1).is_err()
    };
    (0..30).filter(is_refused).count()
}

/// The island brings next to nothing for five minutes, and is then revoked.
fn revoked_for_trickling(seed: u64) -> Option<(World, Topic)> {
    let (mut world, topic, _) = meeting(seed, [1000, 16 << 20])?;
    run_until_keepers_copy(&mut world);
    assert_eq!(refused_pages(&mut world, &topic), 30);
    super::revoked::revoke_the_island(&mut world, seed);
    world.run_for(5 * SECOND);
    Some((world, topic))
}

#[test]
fn slow_former_keepers_of_three_families_hold_pages_up_until_they_are_revoked() {
    assert_none(3, |seed| {
        let (mut world, _) = revoked_for_trickling(seed)?;
        let reasons = world.statuses(&joined(&world)).into_iter().filter_map(|it| it.not_ready);
        Some(reasons.into_iter().any(|it| it.contains("refusing reads")))
    });
}

/// Whether pages are refused for long after all other stores have lost power.
fn is_stopped_by_a_power_cut(mut world: World, topic: &Topic) -> bool {
    joined(&world).into_iter().for_each(|store| world.power_cut(store));
    joined(&world).into_iter().for_each(|store| world.start(store));
    refused_pages(&mut world, topic) > 10
}

#[test]
fn a_revoked_store_that_trickles_does_not_stop_keepers_that_catch_up() {
    assert_none(6, |seed| {
        let (mut world, topic) = revoked_for_trickling(seed)?;
        // A merge gives a revoked source half a minute, and one that began with too few others is followed by another.
        world.run_for(70 * SECOND);
        let serve = world.statuses(&joined(&world)).iter().all(|it| it.not_ready.is_none());
        Some(!serve || is_stopped_by_a_power_cut(world, &topic))
    });
}

/// In one of these rings it is a keeper itself. None of its four fellows can then prove its disk, so all five must answer.
#[test]
#[should_panic(expected = "1 of 3 seeds")]
fn a_revoked_store_that_trickles_stops_no_keepers_that_lose_power_before_they_have_replaced_it() {
    assert_none(3, |seed| {
        let (world, topic) = revoked_for_trickling(seed)?;
        Some(is_stopped_by_a_power_cut(world, &topic))
    });
}

/// The bytes that `stores` send in five minutes, once they have tried for longer than that.
fn sent_in_vain(world: &mut World, stores: [Node; 3]) -> u64 {
    let bytes = |world: &World| stores.iter().map(|&it| world.traffic(it).bytes).sum::<u64>();
    world.run_for(360 * SECOND);
    let before = bytes(world);
    world.run_for(300 * SECOND);
    bytes(world) - before
}

#[test]
fn keepers_do_not_fetch_again_and_again_what_they_have_no_room_for() {
    assert_none(3, |seed| {
        let mut settings = lossy(seed, 3);
        settings.ledger.allowances = false;
        let (mut world, topic, sent) = meeting_under(settings, 16 << 20)?;
        let resize = |world: &mut World, max_bytes| {
            for store in world.stores() {
                world.kill(store);
                world.log_mut(store).max_bytes = max_bytes;
                world.start(store);
            }
        };
        resize(&mut world, 1_000_000);
        let in_vain = sent_in_vain(&mut world, ISLAND);
        resize(&mut world, 20_000_000_000);
        world.run_for(30 * SECOND);
        let history = world.history(world.relays()[0], &topic).unwrap();
        Some(in_vain > 60_000_000 || history.len() != sent.len())
    });
}

/// A member fills three stores that the network never had, and has them hand over as if they had left.
fn with_claimants(seed: u64) -> Option<(World, [Node; 3], Set<MessageId>)> {
    let mut settings = lossy(seed, 5);
    settings.log.max_bytes = 40 << 20;
    let (mut world, mut invitation) = (filled(settings), invitations(seed).1.pop()?);
    let own = [0, 1, 2].map(|index| add_store(&mut world, &mut invitation, index));
    let sent = super::posers::pose(&mut world, own, |world| {
        let publish = |n| world.publish(own[0], &topic(n % TOPICS), &[0; 10_000]).unwrap().0;
        (0..600).map(publish).collect()
    });
    Some((world, own, sent))
}

#[test]
fn a_member_that_claims_to_have_kept_a_span_gets_no_more_than_its_allowance() {
    assert_none(3, |seed| {
        let (mut world, own, sent) = with_claimants(seed)?;
        let honest: Vec<_> = world.stores().into_iter().filter(|it| !own.contains(it)).collect();
        world.run_for(120 * SECOND);
        let taken = |it| world.disk(it).messages().iter().filter(|id| sent.contains(*id)).count();
        let most = honest.iter().copied().map(taken).max()?;
        println!("seed {seed}: {most} of {} are on one store", sent.len());
        // Each of three homes grants it a fortieth, and they copy from one another.
        Some(most * 10_000 > 4 << 20 || refused(&mut world) > 0)
    });
}

#[test]
fn keepers_do_not_fetch_again_and_again_what_a_claimant_cannot_pay_for() {
    assert_none(3, |seed| {
        let (mut world, own, _) = with_claimants(seed)?;
        Some(sent_in_vain(&mut world, own) > 60_000_000)
    });
}

/// Two guests list themselves, and are revoked before any other store has heard of them.
#[test]
fn a_revoked_store_hands_over_though_nobody_has_listed_it() {
    assert_none(4, |seed| {
        let (mut world, (mint, mut invitations)) = (filled(lossy(seed, 5)), invitations(seed));
        let guests = [45, 46].map(|it| add_store(&mut world, &mut invitations[it], 0));
        let (cut, directory) =
            (world.partition(&guests, Blocks::Both), provision(&world, &world.stores()));
        for guest in guests {
            world.setup_mut(guest).directory = directory.clone();
            world.start(guest);
        }
        for operator in [45, 46] {
            let revocation =
                mint.founder(operator % 5).revoke(invitations[operator].chain()).unwrap();
            world.command(Node(0), Command::Revoke(Box::new(revocation)));
        }
        world.run_for(10 * SECOND);
        world.heal(cut);
        world.run_for(60 * SECOND);

        Some(!guests.iter().all(|&it| world.status(it).store.unwrap().replica.handed_over))
    });
}
