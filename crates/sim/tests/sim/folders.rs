//! Stores that are started on the wrong folder.

use sim::{Blocks, Node, Settings, World};

use crate::{SECOND, ids, lossy, topic};

const TOPICS: usize = 20;

#[test]
fn a_store_does_not_resume_from_the_folder_of_another() {
    for seed in 1..=10 {
        let mut world = World::running(Settings { encode: false, ..lossy(seed, 5, 1) });
        let (relay, topic) = (world.relays()[0], topic(TOPICS));
        let group = &world.setup(Node(0)).directory.group(topic.id().prefix()).keepers;
        let group: Vec<_> = group.iter().filter_map(|&id| world.node(id)).collect();
        let (id, _) = world.publish(relay, &topic, b"m").unwrap();
        world.run_for(10 * SECOND);
        let (home, spare) = (group[0], group[4]);
        world.kill(home);
        (0..TOPICS).for_each(|n| _ = world.publish(relay, &self::topic(n), b"m").unwrap());
        world.shut_down(spare);
        world.swap_disk(home, world.disk(spare).snapshot());
        world.start(spare);
        world.run_for(SECOND);
        world.start(home);
        world.run_for(SECOND / 2);
        let is_ready = world.status(home).not_ready.is_none();
        assert!(!is_ready || world.disk(home).messages().contains(&id), "seed {seed}");
        world.partition(&group[1..3], Blocks::Both);
        let page = world.history(relay, &topic);
        assert!(page.ok().is_none_or(|page| ids(&page).contains(&id)), "seed {seed}");
    }
}
