//! Inviting an operator with several stores, and revoking it.

use membership::mint::{self, Mint};
use membership::{Allowance, Invitation};
use mesh::{Command, Reply};
use sim::{Node, Role, Settings, World};

use crate::{SECOND, topic};

/// A founder of the world with this seed, and one whom it has invited to run so many `nodes`.
pub fn invite(seed: u64, nodes: u32) -> (Invitation, Invitation) {
    let mint = Mint::new("simulated", fastrand::Rng::with_seed(seed).u64(..), 5);
    let mut founder = mint.founder(0).clone();
    let mut invite = |role, allowance| {
        founder.invite(mint::identity(seed, role, 0), allowance, Vec::new()).unwrap()
    };
    // The world's own operators have the first serials.
    invite("skipped", Allowance { operators: 1000, nodes: 10_000 });
    let invitee = invite("eve", Allowance { operators: 1, nodes });
    (founder, invitee)
}

/// Starts `count` stores of one operator.
pub fn add_stores(world: &mut World, operator: &mut Invitation, count: usize) -> Vec<Node> {
    let add = |_| {
        let node = world.add(Role::Store);
        world.setup_mut(node).credential = Some(operator.admit(&world.id(node)).unwrap());
        world.start(node);
        world.run_for(5 * SECOND);
        node
    };
    let stores = (0..count).map(add).collect();
    world.settle(60 * SECOND).unwrap();
    stores
}

pub fn revoke(world: &mut World, founder: &Invitation, operator: &Invitation) {
    let revocation = founder.revoke(operator.chain()).unwrap();
    let call = world.command(Node(0), Command::Revoke(Box::new(revocation)));
    assert!(matches!(world.wait(call), Reply::Revoked(Ok(()))));
    world.run_for(60 * SECOND);
}

/// A network of five stores and a relay, and `count` more stores that have been revoked and stopped.
pub fn with_revoked(seed: u64, count: usize) -> (World, Node, Vec<Node>) {
    let mut world = World::running(Settings { seed, relays: 1, ..Settings::default() });
    let (relay, (founder, mut eve)) = (world.relays()[0], invite(seed, 8));
    let revoked = add_stores(&mut world, &mut eve, count);
    revoke(&mut world, &founder, &eve);
    revoked.iter().for_each(|&node| world.stop(node));
    world.run_for(10 * SECOND);
    assert_eq!(world.status(relay).stores, 5);
    (0..10).for_each(|number| _ = world.publish(relay, &topic(number), b"hi").unwrap());
    (world, relay, revoked)
}
