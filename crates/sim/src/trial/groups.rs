//! Which stores have been in a group together, going by the directories on their disks.

use base::{Map, Set};
use membership::{Directory, Gossip};

use crate::{Node, World};

pub(super) struct Groups {
    /// By version. The founding one comes first.
    directories: Map<u64, Directory>,
}

/// All the stores that have kept some place of the ring.
pub(super) struct Keepers {
    pub stores: Set<Node>,
    pub have_changed: bool,
}

impl Groups {
    pub fn new(world: &World) -> Self {
        let founding = world.setup(Node(0)).directory.clone();
        Self { directories: [(founding.version(), founding)].into_iter().collect() }
    }

    pub fn watch(&mut self, world: &World) {
        for store in world.stores() {
            let directory = saved_directory(world, store);
            self.directories.entry(directory.version()).or_insert(directory);
        }
    }

    /// For each place that both `stores` have kept, though perhaps at different times.
    pub fn of(&self, world: &World, stores: [Node; 2]) -> Vec<Keepers> {
        let groups = self.directories.values().flat_map(Directory::groups);
        let places: Set<u64> = groups.map(|group| group.span.first).collect();
        let keepers = |place| {
            let ids = self.directories.values().filter(|it| !it.is_empty());
            let ids = ids.flat_map(|it| &it.group(place).keepers);
            let stores: Set<_> = ids.filter_map(|id| world.node(*id)).collect();
            let have_changed = stores.len() > self.directories[0].group(place).keepers.len();
            Keepers { stores, have_changed }
        };
        let has_both = |it: &Keepers| stores.iter().all(|store| it.stores.contains(store));
        places.into_iter().map(keepers).filter(has_both).collect()
    }
}

/// The most places on the ring that any store knows of.
pub(super) fn most_places(world: &World) -> usize {
    let places = |it: Directory| it.stores().map(|store| it.places_of(&store.id)).sum();
    world.stores().into_iter().map(|it| places(saved_directory(world, it))).max().unwrap_or(0)
}

fn saved_directory(world: &World, store: Node) -> Directory {
    let records = world.disk(store).saved.iter().filter(|it| it.0.starts_with(b"d"));
    let records = records.map(|(key, value)| (key[1..].to_vec(), value.clone())).collect();
    let mesh::Setup { charter, identity, directory, .. } = world.setup(store);
    let gossip = Gossip::new(charter.clone(), identity.clone(), directory.clone(), records);
    gossip.directory().clone()
}
