//! Runs that break an assumption of the guarantees. Each test is expected to fail.

use super::formers::{ISLAND, families, trickler, with_an_island};
use super::*;

/// Three keepers went back to old disks, and handed over to three stores of one family that the rest
/// never knew as keepers. If pages waited for such stores without end, any member could stop a topic by
/// posing as them.
///
/// What holds: `pages_have_no_hole_while_slow_former_keepers_of_one_family_hand_over`.
#[test]
#[should_panic(expected = "of 3 seeds")]
fn pages_have_no_hole_while_unknown_successors_of_three_restored_stores_hand_over() {
    assert_none(3, |seed| {
        let (mut world, cut) = with_an_island(lossy(seed, 3));
        let (mut founder, mut admit) = (invitations(seed).0.founder(0).clone(), families(seed, 1));
        let own = [0, 1, 2].map(|n| trickler(&mut world, 10_000, |id| admit(&mut founder, n, id)));
        world.heal(cut);
        let cut = world.partition(&[ISLAND, own].concat(), Blocks::Both);
        for store in own {
            world.setup_mut(store).bootstrap = vec![ISLAND[0].address()];
            world.start(store);
            world.run_for(10 * SECOND);
        }
        assert!(ISLAND.iter().all(|&store| leave(&mut world, store)));
        let publish = |n| world.publish(own[0], &topic(n % TOPICS), &[0; 5000]).unwrap().0;
        let sent: Vec<_> = (0..2000).map(publish).collect();
        world.heal(cut);
        world.run_for(90 * SECOND);
        let of_topic = |n| sent.iter().copied().skip(n).step_by(TOPICS).collect::<Vec<_>>();
        Some((0..TOPICS).any(|n| has_hole(&mut world, &topic(n), &of_topic(n))))
    });
}

/// Three stores are given up, where the guarantees assume two. Their ballots are the same whether the
/// three are dead or running, so counting them would let two operators take the network over.
///
/// What holds: `two_dead_stores_are_voted_out_though_fewer_than_three_operators_are_left` and
/// `a_third_operators_store_lets_given_up_stores_be_voted_out_as_the_health_check_says`.
#[test]
#[should_panic(expected = "they are still listed")]
fn three_dead_stores_are_voted_out_though_fewer_than_three_operators_are_left() {
    let (mut world, _) = with_given_up(0, "aabcde", 3, 3);
    assert!(world.status(Node(0)).stores == 3, "they are still listed");
}
