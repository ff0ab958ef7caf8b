//! A retry's date outlasts the disks that took it.

use base::Record;
use mesh::{Command, Reply};
use sim::{Blocks, Disk, World};

use super::with_retention;
use crate::{SECOND, topic};

/// Eight publishes leave copies on the keeper of rank `lone`, from where repair spreads them. Their
/// retries come while the keepers in `away` are down, and the others then get new disks in turn.
fn is_kept(seed: u64, lone: usize, away: [usize; 2]) -> bool {
    let mut world = with_retention(seed, 5, 300 * SECOND);
    let group = world.setup(sim::Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
    let keepers: Vec<_> = group.iter().map(|id| world.node(*id).unwrap()).collect();
    let (writer, began) = (world.relays()[0], world.now());
    let records: Vec<_> = (0..8).map(|it| world.seal(writer, began, &topic(0), &[it])).collect();
    let publish = |world: &mut World| {
        let send = |it: &Record| world.command(writer, Command::Publish(it.clone()));
        let calls: Vec<_> = records.iter().map(send).collect();
        calls.into_iter().all(|it| matches!(world.wait(it), Reply::Published(Ok(_))))
    };
    let cut = world.partition(&[keepers[lone], writer], Blocks::Both);
    assert!(!publish(&mut world));
    world.heal(cut);
    world.run_until(began + 100 * SECOND);
    away.iter().for_each(|&rank| world.stop(keepers[rank]));
    assert!(publish(&mut world));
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
