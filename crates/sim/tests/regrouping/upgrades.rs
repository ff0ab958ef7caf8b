//! An upgrade from the first release, beside two revoked stores that hold the last copies.

use super::*;

const REVOKED: [Node; 2] = [Node(0), Node(1)];

/// Five stores with two revocations, of which the first release took no notice. All are off, with a
/// message in each topic. The store that is returned holds one that only the revoked ones share.
fn before_the_upgrade(seed: u64) -> Option<(World, Node, Vec<MessageId>)> {
    let (mut world, (mint, invitations)) = (World::running(lossy(seed, 5)), invitations(seed));
    let publish = |n| world.publish(world.relays()[0], &topic(n), b"m").unwrap().0;
    let sent: Vec<_> = (0..TOPICS).map(publish).collect();
    let (stores, before) = (world.stores(), world.setup(Node(0)).directory.clone());
    let revoke = |n: usize| mint.founder(n).revoke(invitations[n].chain()).unwrap().into();
    let after = Directory::with(before.records().chain([0, 1].map(revoke)));
    stores.iter().for_each(|&store| world.power_cut(store));
    for &store in &stores {
        let mut disk = world.disk(store).snapshot();
        *disk.saved.get_mut(&b"r"[..]).unwrap() = first_format(&before, world.id(store));
        world.swap_disk(store, disk);
        world.setup_mut(store).directory = after.clone();
    }
    let sole = sent.iter().map(|id| holders(&world, id)).find(|it| it.len() == 1)?[0];
    Some((world, sole, sent))
}

/// Those that are not revoked.
fn holders(world: &World, id: &MessageId) -> Vec<Node> {
    (2..5).map(Node).filter(|&it| world.disk(it).messages().contains(id)).collect()
}

fn start_the_rest(world: &mut World) {
    (2..5).for_each(|store| world.start(Node(store)));
    world.run_for(30 * SECOND);
}

/// Whether the revoked stores, once they have upgraded too, hand every message over.
fn hand_all_over(world: &mut World, sent: &[MessageId]) -> bool {
    REVOKED.into_iter().for_each(|store| world.start(store));
    world.run_for(60 * SECOND);
    let is_whole = |world: &mut World, n| world.history(Node(4), &topic(n)).unwrap().len() == 1;
    REVOKED.iter().all(|&it| world.status(it).store.unwrap().replica.handed_over)
        && sent.iter().all(|id| holders(world, id).len() == 3)
        && (0..TOPICS).all(|n| is_whole(world, n))
}

#[test]
fn an_upgrade_waits_for_revoked_stores_if_another_disk_is_empty() {
    assert_none(8, |seed| {
        let (mut world, sole, sent) = before_the_upgrade(seed)?;
        world.swap_disk(sole, Disk::default());
        start_the_rest(&mut world);
        let is_short = |n| world.history(Node(4), &topic(n)).is_ok_and(|page| page.is_empty());
        Some((0..TOPICS).any(is_short) || !hand_all_over(&mut world, &sent))
    });
}

/// The others cannot tell the old log from a whole one. They restart before the revoked stores return.
#[test]
fn revoked_stores_that_a_group_did_without_hand_over_what_it_lacks() {
    assert_none(8, |seed| {
        let (mut world, sole, sent) = before_the_upgrade(seed)?;
        let mut old = World::running(lossy(seed, 5)).disk(sole).snapshot();
        old.saved = world.disk(sole).saved.clone();
        world.swap_disk(sole, old);
        start_the_rest(&mut world);
        world.settle(30 * SECOND).unwrap();
        assert!(sent.iter().any(|id| holders(&world, id).is_empty()));
        (2..5).for_each(|store| world.power_cut(Node(store)));
        start_the_rest(&mut world);
        Some(!hand_all_over(&mut world, &sent))
    });
}

#[test]
fn revoked_stores_that_were_given_up_hand_over_what_the_group_lacks() {
    assert_none(8, |seed| {
        let (mut world, sole, sent) = before_the_upgrade(seed)?;
        world.swap_disk(sole, Disk::default());
        start_the_rest(&mut world);
        for (store, gone) in (2..5).flat_map(|store| REVOKED.map(|gone| (Node(store), gone))) {
            world.give_up(store, gone);
        }
        world.settle(60 * SECOND).unwrap();
        Some(!hand_all_over(&mut world, &sent))
    });
}

/// Under an earlier release two stores left, and successors took their serials before they had handed
/// over. One of the three that stay goes on with an `emptied` disk, or with an old log.
fn upgrade_beside_replaced_stores(seed: u64, emptied: bool) -> Option<bool> {
    let (mut world, sole, sent) = before_the_upgrade(seed)?;
    let mut directory = provision(&world, &world.stores());
    let successors = REVOKED.map(|old| {
        let new = add_store(&mut world, &mut invitations(seed).1[old.index()], 0);
        for store in [old, new] {
            let setup = world.setup(store).clone();
            let mut gossip =
                Gossip::new(setup.charter, setup.identity, directory.clone(), Vec::new());
            gossip.join(world.now(), setup.credential.unwrap(), store.address());
            if store == old {
                gossip.leave(world.now());
            }
            gossip.tick(world.now() + 60 * SECOND);
            directory = gossip.directory().clone();
        }
        assert!(directory.ever_listed(&world.id(old)).is_none());
        new
    });
    world.nodes().for_each(|node| world.setup_mut(node).directory = directory.clone());
    let mut disk = World::running(lossy(seed, 5)).disk(sole).snapshot();
    disk.saved = world.disk(sole).saved.clone();
    world.swap_disk(sole, if emptied { Disk::default() } else { disk });
    successors.into_iter().for_each(|store| world.start(store));
    start_the_rest(&mut world);
    let is_short = |n| world.history(Node(4), &topic(n)).is_ok_and(|page| page.is_empty());
    let showed_holes = emptied && (0..TOPICS).any(is_short);

    REVOKED.into_iter().for_each(|store| world.start(store));
    world.run_for(60 * SECOND);
    let is_whole = |(n, id)| {
        world.history(Node(4), &topic(n)).is_ok_and(|it| it.iter().any(|it| it.key.id == id))
    };
    Some(showed_holes || !sent.into_iter().enumerate().all(is_whole))
}

#[test]
fn an_upgrade_waits_for_stores_that_were_replaced_on_their_serials_if_another_disk_is_empty() {
    assert_none(8, |seed| upgrade_beside_replaced_stores(seed, true));
}

#[test]
fn stores_replaced_on_their_serials_hand_over_what_a_group_that_did_without_them_lacks() {
    assert_none(8, |seed| upgrade_beside_replaced_stores(seed, false));
}
