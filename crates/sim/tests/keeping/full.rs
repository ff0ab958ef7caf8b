//! Groups whose stores have no room: for a revoked fellow's share, or to start again.

use base::{MessageId, Refusal};
use membership::Allowance;
use membership::mint::Mint;
use sim::{Node, Role, Settings, World};

use crate::revocation::{add_stores, invite, revoke};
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
fn full_stores_serve_no_hole_after_one_is_revoked_and_two_have_lost_their_disks() {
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

/// Nothing shows that their disks are not old ones, so they must look at what the revoked store holds.
#[test]
fn full_stores_serve_pages_after_a_revocation_and_a_power_cut() {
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
fn four_stores_serve_after_a_power_cut_though_the_fifth_cannot_write() {
    let mut world = World::running(Settings { relays: 0, ..Settings::default() });
    world.publish(Node(1), &topic(0), b"m").unwrap();
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    world.stores().into_iter().for_each(|store| world.start(store));
    world.hang_disk(Node(0), true);
    world.run_for(60 * SECOND);
    world.history(Node(1), &topic(0)).expect("they wait for it");
}

/// The fifth is a home, and the other two go back to before the messages.
#[test]
fn four_stores_first_copy_what_only_a_fifth_that_cannot_write_holds() {
    for seed in 0..6 {
        let mut world = World::running(Settings { seed, relays: 0, ..Settings::default() });
        let old = [1, 2].map(|store| (Node(store), world.disk(Node(store)).snapshot()));
        let publish = |number| vec![world.publish(Node(0), &topic(number), b"m").unwrap().0];
        let sent: Vec<_> = (0..TOPICS).map(publish).collect();
        world.stores().into_iter().for_each(|store| world.power_cut(store));
        old.into_iter().for_each(|(store, disk)| _ = world.swap_disk(store, disk));
        world.stores().into_iter().for_each(|store| world.start(store));
        world.hang_disk(Node(4), true);
        world.run_for(60 * SECOND);
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

/// Too few would remember the others' new lives.
#[test]
fn two_stores_do_not_go_on_beside_a_third_that_cannot_write_nor_three_beside_two() {
    for (stores, sick) in [(3, 1), (4, 2), (5, 2)] {
        let mut world = World::running(Settings { stores, relays: 0, ..Settings::default() });
        world.stores().into_iter().for_each(|store| world.power_cut(store));
        world.stores().into_iter().for_each(|store| world.start(store));
        (1..=sick).for_each(|store| world.hang_disk(Node(store), true));
        world.run_for(60 * SECOND);
        assert_eq!(world.status(Node(0)).store.unwrap().replica.ready_spans, 0);
    }
}

/// The sick one is a home throughout, so its beats show no change when it is mended.
#[test]
fn a_store_that_answered_while_it_could_not_save_is_asked_again_once_it_can() {
    for seed in 0..8 {
        let settings = Settings { seed, stores: 3, relays: 0, ..Settings::default() };
        let mut world = World::running(settings);
        world.hang_disk(Node(0), true);
        world.power_cut(Node(2));
        world.swap_disk(Node(2), Default::default());
        world.start(Node(2));
        world.run_for(30 * SECOND);
        world.hang_disk(Node(0), false);
        assert_eq!(world.settle(30 * SECOND), Ok(()), "seed {seed}");
    }
}

/// Five stores are filled to about so many percent. Returns what each topic was sent.
fn filled_to(seed: u64, percent: usize) -> (World, Vec<Vec<MessageId>>) {
    let mut settings = Settings { seed, relays: 0, ..Settings::default() };
    (settings.log.max_bytes, settings.ledger.allowances) = (1_000_000, false);
    let (mut world, mut sent) = (World::running(settings), vec![Vec::new(); TOPICS]);
    for number in (0..TOPICS).cycle().take(percent * 75 / 10) {
        let receipt = world.publish(Node(0), &topic(number), &[0; 2000]);
        sent[number].extend(receipt.map(|it| it.0));
    }
    (world, sent)
}

/// The three have no room for a third copy of everything, so they never vote.
#[test]
fn three_full_stores_serve_pages_once_the_other_two_are_given_up() {
    for seed in 0..4 {
        let (mut world, sent) = filled_to(seed, 75);
        let dead = [Node(3), Node(4)];
        dead.into_iter().for_each(|store| world.kill(store));
        world.run_for(30 * SECOND);
        assert!(dead.into_iter().all(|store| world.give_up(Node(0), store)));
        world.run_for(5 * SECOND);
        assert!(!refusals(&mut world, &sent).is_empty(), "one store's word has done for two");
        assert!(dead.into_iter().all(|store| world.give_up(Node(1), store)));
        world.run_for(5 * SECOND);
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

#[test]
fn four_full_stores_serve_pages_once_the_fifth_is_given_up_though_some_cannot_catch_up() {
    for seed in 0..4 {
        let (mut world, sent) = filled_to(seed, 95);
        world.kill(Node(4));
        world.run_for(25 * SECOND);
        world.power_cut(Node(3));
        world.start(Node(3));
        world.run_for(20 * SECOND);
        assert!(world.give_up(Node(0), Node(4)));
        world.run_for(10 * SECOND);
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

/// The full ones cannot catch up in the new groups, but have left nothing to the dead.
#[test]
fn full_stores_serve_pages_when_a_store_joins_after_two_were_given_up() {
    for seed in 0..4 {
        let (mut world, sent) = filled_to(seed, 75);
        let dead = [Node(3), Node(4)];
        dead.into_iter().for_each(|store| world.kill(store));
        world.run_for(30 * SECOND);
        let newcomer = world.add(Role::Store);
        world.log_mut(newcomer).max_bytes = 4_000_000;
        world.setup_mut(newcomer).bootstrap = vec![Node(0).address()];
        for joins in [false, true] {
            for (store, gone) in (0..3).flat_map(|store| dead.map(|gone| (Node(store), gone))) {
                world.give_up(store, gone);
            }
            if joins {
                world.start(newcomer);
            }
            world.run_for(60 * SECOND);
            assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
        }
    }
}

/// The full ones have left messages to the dead, and must look at the former keepers again.
#[test]
fn full_stores_serve_pages_if_one_joined_after_a_power_cut_and_before_two_were_given_up() {
    for seed in 0..4 {
        let (mut world, sent) = filled_to(seed, 110);
        world.stores().into_iter().for_each(|store| world.power_cut(store));
        world.stores().into_iter().for_each(|store| world.start(store));
        let newcomer = world.add(Role::Store);
        world.log_mut(newcomer).max_bytes = 4_000_000;
        world.start(newcomer);
        world.run_for(60 * SECOND);
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}, before any death");
        let dead = [Node(3), Node(4)];
        dead.into_iter().for_each(|store| world.kill(store));
        world.run_for(30 * SECOND);
        for store in [0, 1, 2, 5].map(Node) {
            dead.into_iter().for_each(|gone| _ = world.give_up(store, gone));
        }
        world.run_for(60 * SECOND);
        assert_eq!(refusals(&mut world, &sent), [], "pages are still refused");
    }
}

/// The last so many of five full stores die, and all others give them up.
fn with_dead_among_full(seed: u64, count: u32) -> (World, Vec<Vec<MessageId>>, Vec<Node>) {
    let (mut world, sent) = filled_to(seed, 110);
    let dead: Vec<_> = (5 - count..5).map(Node).collect();
    dead.iter().for_each(|&store| world.kill(store));
    world.run_for(30 * SECOND);
    for store in (0..5 - count).map(Node) {
        assert!(dead.iter().all(|&gone| world.give_up(store, gone)));
    }
    world.run_for(30 * SECOND);
    (world, sent, dead)
}

/// No vote carries, since the group that followed would have no room to catch up.
#[test]
fn replacements_take_the_serials_of_dead_stores_among_full_ones() {
    for (seed, count) in (0..4).zip([1, 2].into_iter().cycle()) {
        let (mut world, sent, dead) = with_dead_among_full(seed, count);
        assert_eq!(world.status(Node(0)).not_ready, None);
        dead.into_iter().for_each(|store| replace(&mut world, seed, store));
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

/// Starts a larger store on the serial of one of five, and asserts that it is listed.
fn replace(world: &mut World, seed: u64, store: Node) {
    replace_with(world, seed, store, 4_000_000);
}

fn replace_with(world: &mut World, seed: u64, store: Node, max_bytes: u64) {
    let mut mint = Mint::new("simulated", fastrand::Rng::with_seed(seed).u64(..), 5);
    let mut invitations =
        [(); 5].map(|()| mint.operator_with(Allowance { operators: 1, nodes: 8 }));
    let successor = world.add(Role::Store);
    let credential = invitations[store.index()].admit_nth(&world.id(successor), 0);
    world.setup_mut(successor).credential = credential.ok();
    world.log_mut(successor).max_bytes = max_bytes;
    world.start(successor);
    world.run_for(60 * SECOND);
    let status = world.status(successor);
    assert!(status.store.unwrap().replica.spans > 0, "{:?}", status.not_ready);
    assert_eq!(status.stores, 5);
}

#[test]
fn a_replacement_takes_a_dead_stores_serial_among_full_ones_whichever_other_is_down() {
    for down in (0..4).map(Node) {
        let (mut world, _) = filled_to(0, 110);
        [down, Node(4)].into_iter().for_each(|store| world.kill(store));
        world.run_for(30 * SECOND);
        assert!(world.give_up(Node((down.0 + 1) % 4), Node(4)));
        replace(&mut world, 0, Node(4));
    }
}

#[test]
fn full_stores_stay_ready_after_give_up_though_one_of_them_is_leaving() {
    for seed in 0..4 {
        let (mut world, sent) = filled_to(seed, 110);
        let dead = [Node(3), Node(4)];
        dead.into_iter().for_each(|store| world.kill(store));
        world.command(Node(2), mesh::Command::Leave);
        world.run_for(30 * SECOND);
        for store in (0..3).map(Node) {
            assert!(dead.iter().all(|&gone| world.give_up(store, gone)));
        }
        world.run_for(60 * SECOND);
        let replica = world.status(Node(0)).store.unwrap().replica;
        assert_eq!(replica.not_ready, None, "seed {seed}");
        assert_eq!(refusals(&mut world, &sent), [], "seed {seed}");
    }
}

/// The three that are left were ready until it came.
#[test]
#[should_panic(expected = "cannot catch up: the store is full")]
fn full_stores_stay_ready_beside_a_replacement_that_is_no_larger() {
    let (mut world, _, dead) = with_dead_among_full(0, 2);
    let max_bytes = world.log_mut(Node(0)).max_bytes;
    replace_with(&mut world, 0, dead[0], max_bytes);
    assert_eq!(world.settle(120 * SECOND), Ok(()));
}

#[test]
fn full_stores_beside_two_dead_ones_are_ready_once_three_larger_ones_have_joined() {
    let (mut world, sent, dead) = with_dead_among_full(0, 2);
    let max_bytes = world.log_mut(Node(0)).max_bytes;
    replace_with(&mut world, 0, dead[0], max_bytes);
    assert_eq!(refusals(&mut world, &sent), []);
    for _ in 0..3 {
        let store = world.add(Role::Store);
        world.log_mut(store).max_bytes = 4_000_000;
        world.start(store);
        world.run_for(20 * SECOND);
        world.give_up(store, dead[1]);
    }
    assert_eq!(world.settle(120 * SECOND), Ok(()));
}

mod beyond_the_assumptions {
    use super::*;

    /// The next group is ready only with three copies of what the dead store held, and there is no room for
    /// them. So the vote would stop four stores that serve while it stays listed.
    ///
    /// What holds: `replacements_take_the_serials_of_dead_stores_among_full_ones`.
    #[test]
    #[should_panic(expected = "it is still listed")]
    fn a_dead_store_is_voted_out_though_nobody_has_room_for_its_share() {
        let (mut world, ..) = with_dead_among_full(0, 1);
        assert!(world.status(Node(0)).stores == 4, "it is still listed");
        assert_eq!(world.settle(120 * SECOND), Ok(()));
    }
}

#[test]
#[should_panic(expected = "pages are refused")]
fn pages_are_served_though_a_revoked_stores_last_copies_fit_nowhere() {
    let (mut world, sent) = revoked_when_full(0, 5);
    for store in [Node(1), Node(2)] {
        world.power_cut(store);
        world.swap_disk(store, Default::default());
        world.log_mut(store).max_bytes = 200_000;
        world.start(store);
    }
    world.run_for(60 * SECOND);
    assert_eq!(refusals(&mut world, &sent), [], "pages are refused");
}
