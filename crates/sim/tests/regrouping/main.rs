//! Groups that change while some store is away, and listings that are replaced.
//!
//! Each test whose name begins with `control` is the one before it, without the fault.

mod beyond_the_assumptions;
mod formers;
mod growth;
mod heirs;
mod leavers;
mod outcasts;
mod posers;
mod rehearsals;
mod revoked;
mod upgrades;

use std::time::Duration;

use base::{MessageId, Topic, codec};
use membership::mint::{self, Mint};
use membership::{Allowance, Directory, Gossip, Group, Invitation};
use mesh::Command;
use sim::{Blocks, Cut, Disk, Node, Role, Settings, Wires, World};

const SECOND: Duration = Duration::from_secs(1);
const TOPICS: usize = 20;

/// 40 ms round trips, 2% loss and one relay.
fn lossy(seed: u64, stores: usize) -> Settings {
    let wires = Wires { loss: 0.02, ..Wires::default() };
    Settings { seed, stores, relays: 1, wires, encode: false, ..Settings::default() }
}

fn topic(number: usize) -> Topic {
    Topic::new(&format!("t{number}")).unwrap()
}

/// A network with one message in each topic.
fn filled(settings: Settings) -> World {
    let mut world = World::running(settings);
    (0..TOPICS).for_each(|n| _ = world.publish(world.relays()[0], &topic(n), b"m").unwrap());
    world
}

fn refused(world: &mut World) -> usize {
    (0..TOPICS).filter(|&n| world.history(world.relays()[0], &topic(n)).is_err()).count()
}

/// Whether a page of `topic` is served, and lacks one of `sent`.
fn has_hole(world: &mut World, topic: &Topic, sent: &[MessageId]) -> bool {
    let history = world.history(world.relays()[0], topic);
    history.is_ok_and(|page| !sent.iter().all(|id| page.iter().any(|it| it.key.id == *id)))
}

/// The mint of the world with this seed, and the invitations of its first fifty nodes.
fn invitations(seed: u64) -> (Mint, Vec<Invitation>) {
    let mut mint = Mint::new("simulated", fastrand::Rng::with_seed(seed).u64(..), 5);
    let all = (0..50).map(|_| mint.operator_with(Allowance { operators: 1, nodes: 8 })).collect();
    (mint, all)
}

/// A store that is yet to be started, as node number `index` of `invitation`.
fn add_store(world: &mut World, invitation: &mut Invitation, index: u32) -> Node {
    let store = world.add(Role::Store);
    world.setup_mut(store).credential = invitation.admit_nth(&world.id(store), index).ok();
    store
}

/// The directory in which `stores` have joined in turn.
fn provision(world: &World, stores: &[Node]) -> Directory {
    let setups = stores.iter().map(|&store| world.setup(store));
    let stores =
        setups.map(|it| (&*it.identity, it.credential.clone().unwrap(), it.address.unwrap()));
    mint::provision(&world.setup(Node(0)).charter, stores)
}

fn keepers(world: &World, directory: &Directory, topic: &Topic) -> Vec<Node> {
    directory.group(topic.id().prefix()).keepers.iter().filter_map(|&id| world.node(id)).collect()
}

/// A topic that `newcomers` come to keep, though they lie beyond all its keepers of `before`.
fn far_topic(world: &World, [before, after]: [&Directory; 2], newcomers: &[Node]) -> Option<Topic> {
    (0..500).map(topic).find(|topic| {
        let (old, new) = (before.group(topic.id().prefix()), keepers(world, after, topic));
        let position = |store: &Node| after.ever_listed(&world.id(*store)).unwrap().position;
        let is_far = |store| position(store).wrapping_sub(old.span.first) > old.reach;
        newcomers.iter().all(|store| new.contains(store) && is_far(store))
    })
}

/// Returns whether it has handed over.
fn leave(world: &mut World, store: Node) -> bool {
    world.command(store, Command::Leave);
    world.run_for(20 * SECOND);
    world.status(store).store.unwrap().replica.handed_over
}

/// Runs `fails` for each seed. It gives `None` for one that does not suit it.
fn assert_none(seeds: u64, fails: impl Fn(u64) -> Option<bool>) {
    let tried: Vec<_> = (0..seeds).filter_map(|seed| Some((seed, fails(seed)?))).collect();
    let failed: Vec<_> = tried.iter().filter(|it| it.1).map(|it| it.0).collect();
    assert!(tried.len() >= 3, "too few seeds suit the test");
    assert!(failed.is_empty(), "{} of {} seeds: {failed:?}", failed.len(), tried.len());
}

struct Visit {
    world: World,
    own: Vec<Node>,
    guests: [Node; 3],
    topic: Topic,
    /// The topic's keepers without the guests.
    keepers: Vec<Node>,
    sent: Vec<MessageId>,
    cut: Cut,
    revoke: Command,
}

/// Ada runs all the stores. While so many keepers are cut off, a partner's three operators join and take messages.
fn partner_comes(seed: u64, away: usize) -> Option<Visit> {
    let mut world = World::new(lossy(seed, 12));
    let (own, relay, key) = (world.stores(), world.relays()[0], |n| mint::identity(seed, "p", n));
    let mut ada = invitations(seed).0.operator_with(Allowance { operators: 10, nodes: 200 });
    let mut partner = ada.invite(key(0), Allowance { operators: 5, nodes: 40 }, vec![]).unwrap();
    for &store in &own {
        world.setup_mut(store).credential = ada.admit(&world.id(store)).ok();
    }
    let guests = [1, 2, 3].map(|n| {
        let operator = partner.invite(key(n), Allowance { operators: 1, nodes: 8 }, vec![]);
        add_store(&mut world, &mut operator.unwrap(), 0)
    });
    let [before, after] = [&own, &world.stores()].map(|stores| provision(&world, stores));
    let topic = far_topic(&world, [&before, &after], &guests)?;
    world.nodes().for_each(|node| world.setup_mut(node).directory = before.clone());
    own.iter().chain([&relay]).for_each(|&node| world.start(node));
    world.settle(60 * SECOND).unwrap();

    let keepers = keepers(&world, &before, &topic);
    let away = &keepers[..away];
    let cut = world.partition(&[away, &[relay]].concat(), Blocks::Both);
    for guest in guests {
        world.start(guest);
        world.run_for(20 * SECOND);
    }
    let origin = *own.iter().find(|store| !away.contains(store))?;
    let sent: Vec<_> = (0..10).map(|_| world.publish(origin, &topic, b"m").unwrap().0).collect();
    let revoke = Command::Revoke(Box::new(ada.revoke(partner.chain()).unwrap()));
    Some(Visit { world, own, guests, topic, keepers, sent, cut, revoke })
}

/// The guests are then revoked. No store stops, and no disk is touched.
fn partner_comes_and_goes(seed: u64, heals_first: bool) -> Option<bool> {
    let Visit { mut world, own, guests, topic, sent, cut, revoke, .. } = partner_comes(seed, 1)?;
    let (relay, mut cut) = (world.relays()[0], Some(cut));
    cut.take_if(|_| heals_first).into_iter().for_each(|cut| world.heal(cut));
    world.run_for(30 * SECOND);
    world.command(relay, revoke);
    world.run_for(5 * SECOND);
    cut.into_iter().for_each(|cut| world.heal(cut));
    world.run_for(60 * SECOND);

    assert!(guests.iter().all(|&it| world.status(it).store.unwrap().replica.handed_over));
    let copies = |id| own.iter().filter(|&&it| world.disk(it).messages().contains(id)).count();
    Some(sent.iter().any(|id| copies(id) < 3) || has_hole(&mut world, &topic, &sent))
}

#[test]
fn a_group_that_comes_back_keeps_what_was_acknowledged_in_between() {
    assert_none(16, |seed| partner_comes_and_goes(seed, false));
}

#[test]
fn a_group_that_comes_back_to_keepers_that_all_saw_it_go_keeps_what_was_acknowledged() {
    assert_none(16, |seed| partner_comes_and_goes(seed, true));
}

/// Two keepers never saw the guests, two that did are down, and the fifth is slow to reach them.
#[test]
fn revoked_stores_hand_over_only_once_three_keepers_hold_their_messages() {
    assert_none(16, |seed| {
        let Visit { mut world, own, guests, keepers, sent, cut, revoke, .. } =
            partner_comes(seed, 2)?;
        keepers[3..].iter().for_each(|&store| world.kill(store));
        world.run_for(30 * SECOND);
        world.command(world.relays()[0], revoke);
        world.run_for(5 * SECOND);
        let delay = world.sever(&guests, &keepers[2..3]);
        world.heal(cut);
        world.run_for(20 * SECOND);
        world.heal(delay);
        let has_gone = |_: &u32| {
            world.run_for(SECOND / 10);
            guests.iter().all(|&it| world.status(it).store.unwrap().replica.handed_over)
        };
        assert!((0..600).find(has_gone).is_some());
        let copies = |id| own.iter().filter(|&&it| world.disk(it).messages().contains(id)).count();
        Some(sent.iter().any(|id| copies(id) < 3))
    });
}

/// Four operators run seven stores. A fifth joins and leaves while two keepers are down.
#[test]
fn a_store_that_joins_and_leaves_again_leaves_no_hole() {
    assert_none(10, |seed| {
        let mut world = World::running(lossy(seed, 4));
        for invitation in &mut invitations(seed).1[..3] {
            let store = add_store(&mut world, invitation, 1);
            world.start(store);
            world.run_for(10 * SECOND);
        }
        let before = provision(&world, &world.stores());
        let guest = world.add(Role::Store);
        let after = provision(&world, &world.stores());
        let topic = far_topic(&world, [&before, &after], &[guest])?;
        let [old, new] = [&before, &after].map(|it| keepers(&world, it, &topic));
        let (stay, displaced): (Vec<Node>, Vec<_>) = old.iter().partition(|it| new.contains(it));
        let (down, writers) = stay.split_at(2);

        down.iter().for_each(|&store| world.kill(store));
        world.setup_mut(guest).bootstrap = writers.iter().map(|it| it.address()).collect();
        world.start(guest);
        world.run_for(20 * SECOND);
        let (id, _) = world.publish(world.relays()[0], &topic, b"m").unwrap();
        world.kill(displaced[0]);
        leave(&mut world, guest);
        world.partition(&[writers, &[guest]].concat(), Blocks::Both);
        down.iter().chain(&displaced).for_each(|&store| world.start(store));
        world.run_for(20 * SECOND);
        Some(has_hole(&mut world, &topic, &[id]))
    });
}

/// Two stores of one invitation start together.
fn two_join_at_once(seed: u64, indexes: [u32; 2]) -> Option<bool> {
    let (mut world, mut invitation) = (filled(lossy(seed, 5)), invitations(seed).1.pop()?);
    for index in indexes {
        let store = add_store(&mut world, &mut invitation, index);
        world.setup_mut(store).directory = world.setup(store).directory.emptied();
        world.start(store);
    }
    world.run_for(120 * SECOND);
    Some(refused(&mut world) > 0)
}

#[test]
fn two_stores_that_race_for_one_serial_stop_no_topic() {
    assert_none(10, |seed| two_join_at_once(seed, [0, 0]));
}

#[test]
fn two_stores_that_join_at_once_on_two_serials_stop_no_topic() {
    assert_none(10, |seed| two_join_at_once(seed, [0, 1]));
}

/// A store leaves, and its successor is running already. Returns whether the first has handed over,
/// and how many topics are refused.
fn succession(seed: u64, index: u32, frame_time: Duration) -> (bool, usize) {
    let (mut world, leaver) = (filled(lossy(seed, 5)), Node(4));
    let successor = add_store(&mut world, &mut invitations(seed).1[leaver.index()], index);
    world.start(successor);
    world.run_for(30 * SECOND);
    (0..4).for_each(|store| world.set_frame_time(Node(store), frame_time));
    leave(&mut world, leaver);
    (0..4).for_each(|store| world.set_frame_time(Node(store), Duration::ZERO));
    world.run_for(120 * SECOND);
    (world.status(leaver).store.unwrap().replica.handed_over, refused(&mut world))
}

#[test]
fn a_leave_ends_though_a_successor_waits_for_the_serial() {
    assert_none(10, |seed| Some(!succession(seed, 0, Duration::ZERO).0));
}

#[test]
fn a_successor_that_waits_for_its_serial_does_not_say_that_it_has_handed_over() {
    let mut world = World::running(lossy(0, 5));
    let successor = add_store(&mut world, &mut invitations(0).1[4], 0);
    world.start(successor);
    world.run_for(30 * SECOND);
    let status = world.status(successor);
    assert!(status.not_ready.is_some() && !status.store.unwrap().replica.handed_over);
}

#[test]
fn a_successor_on_the_same_serial_stops_no_topic_of_a_busy_group() {
    assert_none(10, |seed| Some(succession(seed, 0, SECOND / 100).1 > 0));
}

#[test]
fn a_successor_on_another_serial_stops_no_topic_of_a_busy_group() {
    assert_none(10, |seed| Some(succession(seed, 1, SECOND / 100) != (true, 0)));
}

/// A store is off for long enough to be voted out. Stores join, `then` happens, and it starts again.
fn long_absence(seed: u64, joins: usize, emptied: bool, then: fn(&mut World)) -> Option<bool> {
    let (mut settings, absent) = (lossy(seed, 6), Node(3));
    settings.replica.vote_out_after = 60 * SECOND;
    let mut world = filled(settings);
    world.stop(absent);
    world.run_for(80 * SECOND);
    for _ in 0..joins {
        let store = world.add(Role::Store);
        world.start(store);
        world.run_for(10 * SECOND);
    }
    then(&mut world);
    assert_eq!(refused(&mut world), 0);
    if emptied {
        world.swap_disk(absent, Disk::default());
    }
    world.start(absent);
    world.run_for(300 * SECOND);
    Some(refused(&mut world) > 0)
}

fn one_dies(world: &mut World) {
    world.kill(Node(4));
    world.run_for(5 * SECOND);
}

fn one_leaves(world: &mut World) {
    assert!(leave(world, Node(4)));
    world.stop(Node(4));
}

#[test]
fn a_store_that_returns_beside_one_dead_keeper_stops_no_topic() {
    assert_none(10, |seed| long_absence(seed, 1, false, one_dies));
}

#[test]
fn a_store_that_returns_with_an_empty_disk_beside_one_dead_keeper_stops_no_topic() {
    assert_none(10, |seed| long_absence(seed, 1, true, one_dies));
}

#[test]
fn a_store_that_returns_waits_for_none_that_has_handed_over() {
    assert_none(20, |seed| long_absence(seed, 8, false, one_leaves));
}

/// The handover stalls, and then every machine loses power. The first store never runs again.
#[test]
fn a_store_that_was_replaced_on_its_serial_can_be_given_up() {
    assert_none(4, |seed| {
        let (mut world, first) = (filled(lossy(seed, 5)), Node(4));
        let successor = add_store(&mut world, &mut invitations(seed).1[first.index()], 0);
        let setup = world.setup(first).clone();
        let mut gossip = Gossip::new(setup.charter, setup.identity, setup.directory, Vec::new());
        gossip.leave(world.now());
        gossip.tick(world.now() + 60 * SECOND);
        world.setup_mut(successor).directory = gossip.directory().clone();
        (0..5).for_each(|store| world.power_cut(Node(store)));
        world.start(successor);
        (0..4).for_each(|store| world.start(Node(store)));
        world.run_for(30 * SECOND);
        assert!(world.status(Node(0)).not_ready?.contains(&format!("{:?}", world.id(first))));
        let taken = world.give_up(Node(0), first);
        Some(!taken || world.settle(30 * SECOND).is_err() || refused(&mut world) > 0)
    });
}

/// What the first release saved of a store that was ready in all its spans.
fn first_format(directory: &Directory, store: base::NodeId) -> Vec<u8> {
    let (settled, sound, none) = (2u8, 3u8, Vec::<u8>::new());
    let memory =
        |it: &Group| ((it.span, it.view, 0u64), it.keepers.to_vec(), &none, settled, sound, &none);
    let memories: Vec<_> = directory.groups_of(&store).map(memory).collect();
    codec::encode(&(1u8, memories, &none, true, (0u64, 0u64), None::<u8>))
}

/// The first release kept revoked stores in their groups. Returns whether the others serve without them.
fn upgrades_without(seed: u64, revoked: usize) -> bool {
    let (mut world, (mint, invitations)) = (filled(lossy(seed, 5)), invitations(seed));
    let (stores, before) = (world.stores(), world.setup(Node(0)).directory.clone());
    let revoke = |n: usize| mint.founder(n).revoke(invitations[n].chain()).unwrap().into();
    let after = Directory::with(before.records().chain((0..revoked).map(revoke)));
    stores.iter().for_each(|&store| world.power_cut(store));
    for &store in &stores[revoked..] {
        let mut disk = world.disk(store).snapshot();
        *disk.saved.get_mut(&b"r"[..]).unwrap() = first_format(&before, world.id(store));
        world.swap_disk(store, disk);
        world.setup_mut(store).directory = after.clone();
        world.start(store);
    }
    let newcomer = world.add(Role::Store);
    world.setup_mut(newcomer).bootstrap = vec![Node(4).address()];
    world.start(newcomer);
    let is_whole = |world: &mut World, n| world.history(Node(4), &topic(n)).unwrap().len() == 1;
    world.settle(40 * SECOND).is_ok() && (0..TOPICS).all(|n| is_whole(&mut world, n))
}

#[test]
fn an_upgrade_waits_for_revoked_stores_only_if_they_may_hold_every_copy() {
    assert_none(3, |seed| Some(!upgrades_without(seed, 2) || upgrades_without(seed, 3)));
}

/// One store dies, and the others are stopped before they have excused it.
fn stopped_beside_a_dead_one(seed: u64, stores: usize) -> World {
    let mut world = filled(lossy(seed, stores));
    world.kill(Node(0));
    (1..stores as u32).for_each(|store| world.stop(Node(store)));
    world
}

#[test]
fn stores_that_were_stopped_cleanly_do_not_wait_for_a_dead_one_after_a_change_of_group() {
    assert_none(5, |seed| {
        let mut world = stopped_beside_a_dead_one(seed, 5);
        (1..5).for_each(|store| world.mark_stopped(Node(store)));
        let newcomer = world.add(Role::Store);
        let directory = provision(&world, &world.stores());
        for store in (1..5).map(Node).chain([newcomer]) {
            world.setup_mut(store).directory = directory.clone();
        }
        (1..5).map(Node).chain([newcomer]).for_each(|store| world.start(store));
        Some(world.settle(30 * SECOND).is_err())
    });
}

fn three_of_four_wait(mut world: World) -> bool {
    (1..4).for_each(|store| world.start(Node(store)));
    world.settle(30 * SECOND).is_err() || world.publish(Node(1), &topic(0), b"m").is_err()
}

#[test]
fn three_of_four_that_were_stopped_cleanly_do_not_wait_for_the_dead_one() {
    assert_none(5, |seed| Some(three_of_four_wait(stopped_beside_a_dead_one(seed, 4))));
}

/// Their folders may be old copies, which two fellows cannot rule out. See the next test.
#[test]
#[should_panic(expected = "5 of 5 seeds")]
fn three_of_four_that_were_rebooted_cleanly_do_not_wait_for_the_dead_one() {
    assert_none(5, |seed| {
        let mut world = stopped_beside_a_dead_one(seed, 4);
        (1..4).for_each(|store| world.mark_stopped(Node(store)));
        Some(three_of_four_wait(world))
    });
}

/// Three excuse the fourth, and restart. Two of them then go back to their stopped folders, and meet it.
#[test]
fn two_restored_stores_of_four_do_not_go_on_with_one_that_missed_their_restart() {
    assert_none(20, |turn| {
        let (seed, stops_again) = (turn % 10 / 2, turn % 2 == 1);
        let stop = if turn < 10 { World::shut_down } else { World::stop };
        let mut world = filled(lossy(seed, 4));
        stop(&mut world, Node(0));
        world.run_for(30 * SECOND);
        (1..4).for_each(|store| stop(&mut world, Node(store)));
        let backups = [1, 2].map(|store| (Node(store), world.disk(Node(store)).snapshot()));
        (1..4).for_each(|store| world.start(Node(store)));
        world.settle(30 * SECOND).unwrap();
        let (id, _) = world.publish(Node(1), &topic(0), b"m").unwrap();
        (1..4).for_each(|store| stop(&mut world, Node(store)));
        world.start(Node(0));
        for (store, backup) in backups {
            world.swap_disk(store, backup);
            world.start(store);
            // A second stop does not make the folder any newer.
            if stops_again {
                world.run_for(SECOND);
                stop(&mut world, store);
                world.start(store);
            }
        }
        world.run_for(30 * SECOND);
        Some(has_hole(&mut world, &topic(0), &[id]))
    });
}

/// Two stores are stopped, run on other machines, and are started on their old ones, which still
/// have their notes. They meet only keepers that missed the move.
#[test]
fn two_stopped_stores_that_ran_elsewhere_serve_no_hole_from_their_old_machines() {
    assert_none(9, |turn| {
        let (seed, stores) = (turn / 3, 3 + turn as usize % 3);
        let mut world = filled(lossy(seed, stores));
        let all = world.stores();
        let absent = (stores > 3).then_some(all[stores - 1]);
        absent.into_iter().for_each(|store| world.stop(store));
        world.run_for(30 * SECOND);
        all[..2].iter().for_each(|&store| world.stop(store));
        let moved = [0, 1].map(|store| world.add_twin(Node(store), true));
        moved.into_iter().for_each(|store| world.start(store));
        world.run_for(60 * SECOND);
        let (id, _) = world.publish(Node(2), &topic(0), b"m").unwrap();
        let running = Vec::from_iter(world.nodes().filter(|it| world.is_running(*it)));
        running.into_iter().for_each(|node| world.kill(node));
        all[..2].iter().copied().chain(absent).for_each(|store| world.start(store));
        world.run_for(30 * SECOND);
        let page = world.history(Node(0), &topic(0));
        Some(page.is_ok_and(|page| page.iter().all(|it| it.key.id != id)))
    });
}

/// They move together or in turn, and the keeper that misses it has been excused or not.
#[test]
fn two_stopped_stores_that_wrote_elsewhere_acknowledge_nothing_from_their_old_machines() {
    assert_none(12, |turn| {
        let (stores, is_excused, in_turn) = (3 + turn as usize / 4, turn & 1 == 1, turn & 2 == 2);
        let mut world = filled(lossy(turn, stores));
        let all = world.stores();
        let absent = (stores > 3).then_some(all[stores - 1]);
        world.relays().into_iter().chain(absent).for_each(|node| world.stop(node));
        world.run_for(30 * SECOND * u32::from(is_excused));
        for &store in &all[..2] {
            world.stop(store);
            let moved = world.add_twin(store, true);
            world.start(moved);
            world.run_for(6 * SECOND * u32::from(in_turn));
        }
        world.run_for(30 * SECOND);
        world.publish(all[2], &topic(0), b"new").ok()?;
        let running = Vec::from_iter(world.nodes().filter(|it| world.is_running(*it)));
        running.into_iter().for_each(|node| world.stop(node));
        all[..2].iter().copied().chain(absent).for_each(|store| world.start(store));
        world.run_for(30 * SECOND);
        let is_acknowledged = world.publish(all[0], &topic(0), b"old").is_ok();
        Some(is_acknowledged || world.history(all[0], &topic(0)).is_ok())
    });
}

/// A keeper whose disk hangs lets both catch up and saves neither's new life, so it must not later work with
/// their old machines. Returns whether a whole page then lacks a message.
fn has_hole_after_moves_beside_a_hung_disk(seed: u64, stores: usize) -> Option<bool> {
    let mut world = filled(lossy(seed, stores));
    let all = world.stores();
    let (movers, hung) = (&all[..2], all[all.len() - 1]);
    world.relays().into_iter().for_each(|relay| world.stop(relay));
    world.hang_disk(hung, true);
    movers.iter().for_each(|&store| world.stop(store));
    let moved = Vec::from_iter(movers.iter().map(|&store| world.add_twin(store, true)));
    moved.iter().for_each(|&store| world.start(store));
    world.run_for(90 * SECOND);
    let mut acknowledged = vec![world.publish(all[2], &topic(0), b"new").ok()?.0];
    moved.iter().chain(&all[2..all.len() - 1]).for_each(|&store| world.stop(store));
    world.kill(hung);
    world.hang_disk(hung, false);
    let mut has_hole = false;
    for returning in [&[movers[0], movers[1], hung][..], &all[2..all.len() - 1]] {
        returning.iter().for_each(|&store| world.start(store));
        world.run_for(30 * SECOND);
        acknowledged.extend(world.publish(all[0], &topic(0), b"old").map(|it| it.0));
        let page = world.history(all[0], &topic(0));
        has_hole |= page
            .is_ok_and(|page| acknowledged.iter().any(|id| page.iter().all(|it| it.key.id != *id)));
    }
    Some(has_hole)
}

#[test]
fn two_of_five_that_moved_beside_a_hung_disk_serve_no_hole_from_their_old_machines() {
    assert_none(4, |seed| has_hole_after_moves_beside_a_hung_disk(seed, 5));
}

#[test]
fn two_of_four_that_moved_beside_a_hung_disk_serve_no_hole_from_their_old_machines() {
    assert_none(4, |seed| has_hole_after_moves_beside_a_hung_disk(seed, 4));
}

/// A guest joins a group of five that cannot become ready, and goes again with nothing. Two of the
/// group have lost power, so those that remember the guest need every keeper of that group to answer.
fn guest_goes_with_nothing(seed: u64, revoked: bool) -> Option<bool> {
    let (mut world, (mint, mut invitations)) = (filled(lossy(seed, 5)), invitations(seed));
    let guest = add_store(&mut world, &mut invitations[45], 0);
    (0..3).for_each(|store| world.power_cut(Node(store)));
    world.setup_mut(guest).bootstrap = vec![Node(3).address()];
    world.start(guest);
    world.run_for(10 * SECOND);
    world.command(guest, Command::Leave);
    if revoked {
        let revocation = mint.founder(0).revoke(invitations[45].chain()).unwrap();
        world.command(Node(3), Command::Revoke(Box::new(revocation)));
    }
    world.run_for(20 * SECOND);
    // Its own memory of that group would keep it until the group has caught up.
    world.kill(guest);
    world.swap_disk(guest, Disk::default());
    world.start(guest);
    world.command(guest, Command::Leave);
    world.run_for(20 * SECOND);
    world.status(guest).store?.replica.handed_over.then(|| world.kill(guest))?;
    (0..3).for_each(|store| world.start(Node(store)));
    Some(world.settle(60 * SECOND).is_err())
}

#[test]
fn nobody_waits_for_a_store_that_has_left_and_handed_over() {
    assert_none(4, |seed| guest_goes_with_nothing(seed, false));
}

#[test]
fn nobody_waits_for_a_store_that_was_revoked_and_has_handed_over() {
    assert_none(4, |seed| guest_goes_with_nothing(seed, true));
}

/// The others take no listing from a revoked store, so its directory differs from theirs for good.
#[test]
fn a_revoked_store_hands_over_though_it_has_a_listing_that_nobody_takes() {
    assert_none(4, |seed| {
        let (mut world, (mint, invitations)) = (filled(lossy(seed, 6)), invitations(seed));
        let (store, setup) = (Node(5), world.setup(Node(5)).clone());
        world.stop(store);
        let revocation = mint.founder(0).revoke(invitations[5].chain()).unwrap();
        world.command(Node(0), Command::Revoke(Box::new(revocation)));
        world.run_for(10 * SECOND);
        let mut gossip = Gossip::new(setup.charter, setup.identity, setup.directory, Vec::new());
        gossip.join(world.now(), setup.credential?, Node(9).address());
        gossip.tick(world.now() + 60 * SECOND);
        world.setup_mut(store).directory = gossip.directory().clone();
        world.start(store);
        world.run_for(60 * SECOND);
        Some(!world.status(store).store?.replica.handed_over)
    });
}

/// The store's generation, which it takes to each new epoch, is the last age in its saved state.
#[test]
fn a_store_that_names_an_endless_generation_stops_no_change_of_group() {
    assert_none(4, |seed| {
        let (mut world, liar) = (filled(lossy(seed, 6)), Node(5));
        world.shut_down(liar);
        let mut disk = world.disk(liar).snapshot();
        let saved = disk.saved.get_mut(&b"r"[..])?;
        let age = codec::encode(&(6 * 3 * 256u64));
        let at = saved.windows(age.len()).rposition(|it| it == age)?;
        saved.splice(at..at + age.len(), codec::encode(&(1u64 << 62)));
        world.swap_disk(liar, disk);
        world.start(liar);
        world.run_for(10 * SECOND);
        let joins = |world: &mut World| {
            let newcomer = world.add(Role::Store);
            world.start(newcomer);
            world.run_for(20 * SECOND);
            world.status(newcomer).not_ready.is_none() && refused(world) == 0
        };
        let beside_it = joins(&mut world);
        world.run_for(600 * SECOND);
        world.kill(liar);
        Some(!beside_it || !joins(&mut world))
    });
}

/// Two stores are left, which cannot vote anybody out.
#[test]
fn replacements_take_the_serials_of_stores_that_are_given_up_however_many_died() {
    assert_none(4, |seed| {
        let stores = 4 + seed as usize % 2;
        let mut world = filled(lossy(seed, stores));
        let dead = world.stores().split_off(2);
        dead.iter().for_each(|&store| world.kill(store));
        world.run_for(13 * SECOND);
        for store in &dead {
            let successor = add_store(&mut world, &mut invitations(seed).1[store.index()], 0);
            world.start(successor);
        }
        world.run_for(10 * SECOND);
        for &store in &dead {
            assert!(world.give_up(Node(0), store) && world.give_up(Node(1), store));
        }
        Some(world.settle(60 * SECOND).is_err() || refused(&mut world) > 0)
    });
}

/// Each letter is a store's operator. The last `count` stores die, and the first `words` give them up.
fn with_given_up(seed: u64, operators: &str, count: usize, words: usize) -> (World, MessageId) {
    let (mut world, mut all) = (World::new(lossy(seed, operators.len())), invitations(seed).1);
    let stores = world.stores();
    for (&store, operator) in stores.iter().zip(operators.bytes()) {
        let credential = all[usize::from(operator - b'a') + 40].admit(&world.id(store));
        world.setup_mut(store).credential = credential.ok();
    }
    let directory = provision(&world, &stores);
    world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let (id, _) = world.publish(Node(0), &topic(0), b"m").unwrap();

    let dead = &stores[stores.len() - count..];
    dead.iter().for_each(|&store| world.kill(store));
    world.run_for(13 * SECOND);
    for (&store, &gone) in
        stores[..words].iter().flat_map(|it| dead.iter().map(move |gone| (it, gone)))
    {
        world.give_up(store, gone);
    }
    world.run_for(30 * SECOND);
    (world, id)
}

#[test]
fn two_dead_stores_are_voted_out_though_fewer_than_three_operators_are_left() {
    for (seed, operators) in (0..).zip(["aabcd", "aaabc", "aabbcd"]) {
        let (mut world, id) = with_given_up(seed, operators, 2, 1);
        assert_eq!(world.status(Node(0)).stores, operators.len() - 2, "{operators}");
        assert!(refused(&mut world) == 0 && !has_hole(&mut world, &topic(0), &[id]), "{operators}");
    }
}

#[test]
fn a_third_operators_store_lets_given_up_stores_be_voted_out_as_the_health_check_says() {
    let (mut world, _) = with_given_up(0, "aabcde", 3, 3);
    let reason = world.status(Node(0)).not_ready.unwrap();
    assert!(reason.contains("stores of 3 operators must run"), "{reason}");
    let newcomer = world.add(Role::Store);
    world.setup_mut(newcomer).bootstrap = vec![Node(0).address()];
    world.start(newcomer);
    world.run_for(20 * SECOND);
    (3..6).for_each(|gone| _ = world.give_up(newcomer, Node(gone)));
    world.run_for(120 * SECOND);
    assert_eq!((world.status(Node(0)).stores, refused(&mut world)), (4, 0));
}

/// It is no home any more, and cannot go before a replacement has taken a dead store's serial.
#[test]
fn a_survivor_that_is_leaving_keeps_no_replacement_out() {
    assert_none(4, |seed| {
        let mut world = filled(lossy(seed, 4 + seed as usize % 2));
        let dead = world.stores().split_off(3);
        dead.iter().for_each(|&store| world.kill(store));
        assert!(!leave(&mut world, Node(2)));
        for &store in &dead {
            assert!(world.give_up(Node(0), store) && world.give_up(Node(1), store));
        }
        world.run_for(30 * SECOND);
        let successor = add_store(&mut world, &mut invitations(seed).1[3], 0);
        world.start(successor);
        world.run_for(60 * SECOND);
        assert_eq!(world.status(Node(0)).stores, 3, "the dead are still listed");
        let is_whole = |world: &mut World, n| world.history(Node(0), &topic(n)).unwrap().len() == 1;
        let has_left = world.status(Node(2)).store?.replica.handed_over;
        Some(!has_left || !(0..TOPICS).all(|n| is_whole(&mut world, n)))
    });
}
