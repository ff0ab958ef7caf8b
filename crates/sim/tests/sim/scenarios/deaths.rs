//! What a group gets over by itself while one of its keepers is dead. The trials cannot show this,
//! since their operator gives up a destroyed store whenever it is waited for.

use base::Refusal;
use mesh::Command;
use sim::{Blocks, Disk, Node, Role, World};

use crate::readers::unsure_history;
use crate::{SECOND, ids, lossy, topic};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    EmptyDisk,
    Pause,
    Partition,
    Join,
    Leave,
}

fn inflict(world: &mut World, fault: Fault, store: Node) {
    const LONG_S: u32 = 15;
    match fault {
        Fault::Restart | Fault::EmptyDisk => {
            world.power_cut(store);
            if let Fault::EmptyDisk = fault {
                world.swap_disk(store, Disk::default());
            }
            world.start(store);
        }
        Fault::Pause => {
            world.pause(store);
            world.run_for(LONG_S * SECOND);
            world.resume(store);
        }
        Fault::Partition => {
            let cut = world.partition(&[store], Blocks::Both);
            world.run_for(LONG_S * SECOND);
            world.heal(cut);
        }
        Fault::Join => {
            let newcomer = world.add(Role::Store);
            world.start(newcomer);
        }
        Fault::Leave => _ = world.command(store, Command::Leave),
    }
}

/// But a disk that is lost before the repair may leave the dead one with the last honest copy.
#[test]
fn a_dead_keeper_and_one_other_fault_need_no_operator() {
    use Fault::*;
    for fault in [Restart, EmptyDisk, Pause, Partition, Join, Leave] {
        for (seed, stores) in (0..12).zip([5, 6, 9].into_iter().cycle()) {
            let (mut world, topic) = (World::running(lossy(seed, stores, 1)), topic(0));
            let user = world.relays()[0];
            world.run_for(10 * SECOND);
            let (first, published) = world.publish(user, &topic, b"first").unwrap();
            let [dead, other] = [0, 1].map(|at| world.node(published.copies[at]).unwrap());
            world.kill(dead);
            // Before its messages are repaired, or after.
            world.run_for(seed as u32 % 2 * 20 * SECOND);
            inflict(&mut world, fault, other);
            world.run_for(30 * SECOND);

            let case = format!("{fault:?}, seed {seed}");
            let is_unrepaired = matches!(fault, EmptyDisk) && seed % 2 == 0;
            let mut sent = vec![first];
            if is_unrepaired {
                for store in world.stores().into_iter().filter(|it| ![dead, other].contains(it)) {
                    assert_eq!(world.status(store).not_ready, None, "{store}: {case}");
                }
                sent.push(world.publish(user, &topic, b"meanwhile").expect(&case).0);
                assert_eq!(world.history(user, &topic).err(), Some(Refusal::Unconfirmed), "{case}");
                assert_eq!(unsure_history(&mut world, user), sent, "{case}");
                assert!(world.give_up(other, dead), "{case}");
                world.run_for(30 * SECOND);
            }
            let staying = world.stores().into_iter().filter(|&it| it != dead);
            for store in staying.filter(|&it| it != other || !matches!(fault, Leave)) {
                assert_eq!(world.status(store).not_ready, None, "{store}: {case}");
            }
            sent.push(world.publish(user, &topic, b"second").expect(&case).0);
            assert_eq!(ids(&world.history(user, &topic).expect(&case)), sent);
        }
    }
}

#[test]
fn a_group_of_four_excuses_its_dead_keeper() {
    for seed in 0..6 {
        let (mut world, topic) = (World::running(lossy(seed, 4, 1)), topic(0));
        let user = world.relays()[0];
        let (first, _) = world.publish(user, &topic, b"first").unwrap();
        world.kill(Node(3));
        world.run_for(20 * SECOND);
        for count in 1..=3 {
            (0..count).for_each(|store| inflict(&mut world, Fault::Restart, Node(store)));
            world.run_for(10 * SECOND);
            assert_eq!(ids(&world.history(user, &topic).unwrap())[0], first, "seed {seed}");
            world.publish(user, &topic, b"m").unwrap();
        }
    }
}

/// Four keepers are left once the first is excused. Of those, two that have not restarted cannot rule
/// out a twin that has written with the silent one and an older disk of the third.
#[test]
fn after_a_second_death_one_power_cut_needs_an_operator_and_one_is_enough() {
    let (mut world, topic) = (World::running(lossy(1, 5, 1)), topic(0));
    let user = world.relays()[0];
    let (first, _) = world.publish(user, &topic, b"first").unwrap();
    world.kill(Node(4));
    world.run_for(20 * SECOND);
    world.kill(Node(3));
    inflict(&mut world, Fault::Restart, Node(0));
    world.run_for(60 * SECOND);
    let reason = world.status(Node(0)).not_ready.unwrap();
    assert!(reason.contains(&format!("{:?}", world.id(Node(3)))), "{reason}");
    assert!(world.give_up(Node(0), Node(3)));
    world.settle(10 * SECOND).unwrap();
    assert_eq!(ids(&world.history(user, &topic).unwrap()), [first]);
}

/// The emptied store waits for the dead one, so that is never excused. The two that ran on hold all that
/// the third had before its power cut, but nothing tells it so.
#[test]
#[should_panic(expected = "it refuses publishes")]
fn publishes_go_on_after_a_power_cut_while_an_emptied_keeper_waits_for_a_dead_one() {
    let (mut world, topic) = (World::running(lossy(1, 5, 1)), topic(0));
    let user = world.relays()[0];
    world.publish(user, &topic, b"first").unwrap();
    world.run_for(10 * SECOND);
    inflict(&mut world, Fault::EmptyDisk, Node(0));
    world.run_for(SECOND);
    world.kill(Node(1));
    world.run_for(30 * SECOND);
    world.publish(user, &topic, b"meanwhile").unwrap();
    inflict(&mut world, Fault::Restart, Node(2));
    world.run_for(60 * SECOND);
    assert_eq!(world.publish(user, &topic, b"last").err(), None, "it refuses publishes");
}
