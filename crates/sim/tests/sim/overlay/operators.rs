//! Operators with several nodes, and their revocation.

use membership::mint::{self, Mint};
use membership::{Allowance, Error};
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
        world.hang_disk(Node(0), hangs);
        let revocation = Box::new(founder.revoke(eve.chain()).unwrap());
        let call = world.command(Node(0), Command::Revoke(revocation));
        let Reply::Revoked(result) = world.wait(call) else { panic!("another reply") };
        world.power_cut(Node(0));
        world.stores().into_iter().skip(1).for_each(|store| world.stop(store));
        world.hang_disk(Node(0), false);
        world.start(Node(0));
        assert_eq!(result, if hangs { Err(Error::Unsaved) } else { Ok(()) });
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

#[test]
fn a_new_store_remembers_that_it_gave_up_one_of_which_it_knew_nothing() {
    for_each_seed(|seed| {
        let mut world =
            World::running(Settings { seed, stores: 3, relays: 0, ..Settings::default() });
        serves(&mut world, Node(0))?;
        let dead = [Node(1), Node(2)];
        dead.into_iter().for_each(|it| world.kill(it));
        world.run_for(SECOND);
        let new = [world.add(Role::Store), world.add(Role::Store)];
        new.into_iter().for_each(|it| world.start(it));
        for (on, lost) in [(new[1], dead[0]), (Node(0), dead[1]), (new[0], dead[1])] {
            let is_taken = (0..3000).any(|_| {
                world.run_for(SECOND / 100);
                world.give_up(on, lost)
            });
            assert!(is_taken);
        }
        world.run_for(60 * SECOND);
        serves(&mut world, Node(0))
    });
}

/// So many `stores`, a relay, and `N` more stores, each with the command that revokes it.
fn revocable<const N: usize>(stores: usize) -> (World, [Command; N]) {
    let mut world = World::running(Settings { stores, relays: 1, ..Settings::default() });
    let mut founder = invite(0, 1).0;
    let commands = std::array::from_fn(|number| {
        let (key, allowance) =
            (mint::identity(0, "op", number), Allowance { operators: 1, nodes: 1 });
        let mut operator = founder.invite(key, allowance, Vec::new()).unwrap();
        add_stores(&mut world, &mut operator, 1);
        Command::Revoke(Box::new(founder.revoke(operator.chain()).unwrap()))
    });
    (world, commands)
}

#[test]
fn a_revocation_counts_on_no_store_that_is_out_of_reach() {
    for is_cut_off in [false, true] {
        let (mut world, [revoke]) = revocable(3);
        let node = if is_cut_off { world.relays()[0] } else { Node(0) };
        match is_cut_off {
            true => _ = world.sever(&[node], &world.stores()),
            false => world.kill(Node(1)),
        }
        _ = world.publish(node, &topic(0), b"hi");
        world.run_for(20 * SECOND);
        let call = world.command(node, revoke);
        assert!(matches!(world.wait(call), Reply::Revoked(Err(_))), "cut off: {is_cut_off}");
    }
}

#[test]
fn revocations_at_once_through_two_nodes_leave_three_stores() {
    let (mut world, [one, other]) = revocable(3);
    world.command(Node(2), Command::Leave);
    world.run_for(60 * SECOND);
    assert_eq!(world.status(Node(0)).stores, 4);
    world.command(Node(0), one);
    world.command(Node(1), other);
    world.run_for(30 * SECOND);
    assert!(world.status(Node(0)).stores >= 3, "too few stores are left");
}

fn again(command: &Command) -> Command {
    let Command::Revoke(revocation) = command else { panic!("another command") };
    Command::Revoke(revocation.clone())
}

fn outcome(world: &mut World, node: Node, revoke: &Command) -> Result<(), Error> {
    let call = world.command(node, again(revoke));
    let Reply::Revoked(result) = world.wait(call) else { panic!("another reply") };
    result
}

#[test]
fn a_revocation_counts_on_no_store_whose_death_has_gone_unnoticed() {
    for node in [Node(0), Node(3)] {
        let (mut world, [revoke]) = revocable(3);
        world.kill(Node(1));
        assert_eq!(outcome(&mut world, node, &revoke), Err(Error::OutOfReach));
        world.start(Node(1));
        world.run_for(10 * SECOND);
        assert_eq!(outcome(&mut world, node, &revoke), Ok(()));
    }
}

#[test]
fn a_revocation_counts_on_no_store_that_is_leaving() {
    let (mut world, [revoke]) = revocable(3);
    world.command(Node(1), Command::Leave);
    world.run_for(SECOND / 2);
    assert!(outcome(&mut world, Node(3), &revoke).is_err());
}

#[test]
fn a_revocation_counts_on_no_store_of_another_cell_that_it_has_not_heard() {
    let mut world =
        World::running(Settings { stores: 3, relays: 0, cells: Some(8), ..Settings::default() });
    let mut founder = invite(0, 1).0;
    let (key, all) = (|n| mint::identity(0, "op", n), Allowance { operators: 40, nodes: 40 });
    let mut partner = founder.invite(key(0), all, Vec::new()).unwrap();
    for number in 1..=33 {
        let operator =
            partner.invite(key(number), Allowance { operators: 1, nodes: 1 }, Vec::new());
        add_stores(&mut world, &mut operator.unwrap(), 1);
    }
    let relays = [(); 6].map(|()| world.add(Role::Relay));
    relays.into_iter().for_each(|relay| world.start(relay));
    world.run_for(120 * SECOND);
    let mut pairs = relays.into_iter().flat_map(|node| (0..3).map(move |far| (node, Node(far))));
    let (node, far) = pairs.find(|(node, far)| !world.neighbours(*node).contains(far)).unwrap();
    let revoke = Command::Revoke(Box::new(founder.revoke(partner.chain()).unwrap()));
    world.kill(far);
    assert_eq!(outcome(&mut world, node, &revoke), Err(Error::OutOfReach));
    world.start(far);
    world.run_for(120 * SECOND);
    assert!(!world.neighbours(node).contains(&far));
    assert_eq!(outcome(&mut world, node, &revoke), Ok(()));
}

#[test]
fn revocations_that_refused_each_other_can_be_made_one_at_a_time() {
    let (mut world, [one, other]) = revocable(3);
    world.command(Node(2), Command::Leave);
    world.run_for(60 * SECOND);
    world.command(Node(0), again(&one));
    assert_eq!(outcome(&mut world, Node(1), &other), Err(Error::Contested));
    world.run_for(SECOND);
    assert_eq!(outcome(&mut world, Node(1), &other), Ok(()));
    assert!(outcome(&mut world, Node(0), &one).is_err());
}
