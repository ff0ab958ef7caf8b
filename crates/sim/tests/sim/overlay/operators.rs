//! Operators with several nodes, and their revocation.

use membership::Allowance;
use membership::mint::Mint;
use mesh::{Command, Reply};
use sim::{Node, Role, Settings, World};

use crate::revocation::{add_stores, invite};
use crate::{SECOND, topic};

/// Runs `case` for each seed, and fails with what each of them found.
pub fn for_each_seed(case: impl Fn(u64) -> Result<(), String>) {
    let found = |seed| case(seed).err().map(|why| format!("seed {seed}: {why}"));
    let found: Vec<_> = (0..3).filter_map(found).collect();
    assert!(found.is_empty(), "{} of 3:\n{}", found.len(), found.join("\n"));
}

/// Whether ten publishes through `node` are all acknowledged.
pub fn serves(world: &mut World, node: Node) -> Result<(), String> {
    let refused: Vec<_> =
        (0..10).filter_map(|number| world.publish(node, &topic(number), b"hi").err()).collect();
    match refused.first() {
        Some(why) => Err(format!("{} of 10 publishes were refused: {why:?}", refused.len())),
        None => Ok(()),
    }
}

#[test]
fn the_clocks_of_one_operators_many_stores_stop_no_other_nodes_publish() {
    for_each_seed(|seed| {
        let mut world = World::running(Settings { seed, relays: 1, ..Settings::default() });
        let stores = add_stores(&mut world, &mut invite(seed, 8).1, 7);
        stores.iter().for_each(|&node| world.set_clock(node, 48 * 3600 * 1000));
        world.run_for(30 * SECOND);
        serves(&mut world, Node(5))
    });
}

#[test]
fn a_revocation_is_confirmed_only_once_it_is_on_disk() {
    for hangs in [false, true] {
        let mut world = World::running(Settings { relays: 0, ..Settings::default() });
        let (founder, mut eve) = invite(0, 1);
        add_stores(&mut world, &mut eve, 1);
        world.stores().into_iter().skip(1).for_each(|store| world.stop(store));
        world.hang_disk(Node(0), hangs);
        let revocation = Box::new(founder.revoke(eve.chain()).unwrap());
        let call = world.command(Node(0), Command::Revoke(revocation));
        let is_confirmed = matches!(world.wait(call), Reply::Revoked(Ok(())));
        world.power_cut(Node(0));
        world.hang_disk(Node(0), false);
        world.start(Node(0));
        assert_eq!(is_confirmed, !hangs);
        assert!(hangs || world.status(Node(0)).stores == 5, "the revocation is lost");
    }
}

#[test]
fn one_serial_makes_few_keys_members() {
    let mut world = World::running(Settings { relays: 0, ..Settings::default() });
    let (_, mut eve) = invite(0, 1);
    for _ in 0..13 {
        let node = world.add(Role::Relay);
        world.setup_mut(node).credential = Some(eve.admit_nth(&world.id(node), 0).unwrap());
        world.start(node);
    }
    world.run_for(10 * SECOND);
    assert_eq!(world.status(Node(0)).neighbours, 4 + 4);
}

#[test]
fn among_three_stores_a_replacement_takes_the_serial_of_one_that_is_given_up() {
    for_each_seed(|seed| {
        let mut world =
            World::running(Settings { seed, stores: 3, relays: 1, ..Settings::default() });
        let (relay, lost) = (Node(3), world.id(Node(0)));
        let sent = world.publish(relay, &topic(20), b"m").unwrap().0;
        world.kill(Node(0));
        let mut mint = Mint::new("simulated", fastrand::Rng::with_seed(seed).u64(..), 5);
        let mut operator = mint.operator_with(Allowance { operators: 1, nodes: 8 });
        let store = world.add(Role::Store);
        world.setup_mut(store).credential = operator.admit_nth(&world.id(store), 0).ok();
        world.start(store);
        world.run_for(60 * SECOND);
        let waiting = world.status(store).not_ready.unwrap();
        assert!(waiting.contains(&format!("give-up {lost:?}")), "{waiting}");

        let call = world.command(Node(1), Command::GiveUp(lost));
        assert!(matches!(world.wait(call), Reply::GivenUp(true)));
        world.run_for(30 * SECOND);
        assert_eq!(world.status(store).not_ready, None);
        assert_eq!(crate::ids(&world.history(relay, &topic(20)).unwrap()), [sent]);
        serves(&mut world, relay)
    });
}
