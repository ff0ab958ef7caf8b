//! A retry is dated anew. That outlasts the disks that took it, and hides nothing from a cursor.

use std::time::Duration;

use base::Record;
use mesh::{Command, RETENTION, Reply, Start};
use sim::{Blocks, Disk, Node, World};

use super::with_retention;
use crate::{SECOND, ids, topic};

fn keepers(world: &World) -> Vec<Node> {
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    group.keepers.iter().map(|id| world.node(*id).unwrap()).collect()
}

/// Whether all were acknowledged.
fn publish(world: &mut World, writer: Node, records: &[Record]) -> bool {
    let send = |it: &Record| world.command(writer, Command::Publish(it.clone()));
    let calls: Vec<_> = records.iter().map(send).collect();
    calls.into_iter().all(|it| matches!(world.wait(it), Reply::Published(Ok(_))))
}

/// Eight publishes leave copies on the keeper of rank `lone`, from where repair spreads them. Their
/// retries come while the keepers in `away` are down, and the others then get new disks in turn.
fn is_kept(seed: u64, lone: usize, away: [usize; 2]) -> bool {
    let mut world = with_retention(seed, 5, 300 * SECOND);
    let keepers = keepers(&world);
    let (writer, began) = (world.relays()[0], world.now());
    let records: Vec<_> = (0..8).map(|it| world.seal(writer, began, &topic(0), &[it])).collect();
    let cut = world.partition(&[keepers[lone], writer], Blocks::Both);
    assert!(!publish(&mut world, writer, &records));
    world.heal(cut);
    world.run_until(began + 100 * SECOND);
    away.iter().for_each(|&rank| world.stop(keepers[rank]));
    assert!(publish(&mut world, writer, &records));
    away.iter().for_each(|&rank| world.start(keepers[rank]));
    for rank in (0..5).filter(|it| !away.contains(it)).cycle().take(6) {
        world.run_for(25 * SECOND);
        world.kill(keepers[rank]);
        world.swap_disk(keepers[rank], Disk::default());
        world.start(keepers[rank]);
    }
    world.run_until(began + 390 * SECOND);
    let copies = |it: &Record| super::copies(&world, &it.id());
    records.iter().all(|it| copies(it) >= 3) && world.history(writer, &topic(0)).unwrap().len() == 8
}

#[test]
fn a_retry_is_kept_its_time_though_all_its_keepers_get_new_disks() {
    let cases = [(4, [0, 1]), (4, [0, 4]), (4, [3, 4]), (0, [0, 1]), (0, [2, 3]), (3, [2, 3])];
    let cases = (0..5).flat_map(|seed| cases.map(|(lone, away)| (seed, lone, away)));
    let lost = cases.filter(|&(seed, lone, away)| !is_kept(seed, lone, away));
    assert_eq!(lost.collect::<Vec<_>>(), []);
}

/// Eight publishes fail in a partition, and a reader passes their place. Repair spreads them at the
/// heal, and their retries follow, so each keeper writes each twice. Returns how many the reader misses.
fn skipped(retention: Duration, apart: Duration, limit: usize) -> usize {
    let mut world = with_retention(1, 5, retention);
    let (keepers, writer, began) = (keepers(&world), world.relays()[0], world.now());
    let records: Vec<_> = (0..8).map(|it| world.seal(writer, began, &topic(0), &[it])).collect();
    let (reader, cut) = (keepers[0], world.partition(&[keepers[4], writer], Blocks::Both));
    assert!(!publish(&mut world, writer, &records));
    world.run_until(began + apart);
    world.publish(reader, &topic(0), b"later").unwrap();
    let mut page = world.page(reader, &topic(0), Start::Latest, 1).unwrap();
    world.heal(cut);
    while !records.iter().all(|it| super::copies(&world, &it.id()) > 3) {
        assert!(world.now() < began + apart + 30 * SECOND, "they have not spread");
        world.run_for(SECOND / 10);
    }
    assert!(publish(&mut world, writer, &records));
    let mut given = Vec::new();
    while page.more || given.is_empty() {
        page = world.page(reader, &topic(0), Start::After(page.newer), limit).unwrap();
        given.extend(ids(&page.messages));
    }
    records.iter().filter(|it| !given.contains(&it.id())).count()
}

#[test]
fn a_cursor_skips_no_retry_that_follows_its_own_copy_at_a_heal() {
    for (retention, apart) in [(60 * SECOND, 22 * SECOND), (RETENTION, 2000 * SECOND)] {
        assert_eq!(
            [1, 3, 5].map(|limit| skipped(retention, apart, limit)),
            [0; 3],
            "{retention:?}"
        );
    }
}
