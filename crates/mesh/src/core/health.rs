//! What keeps a running node from its work, in words for its operator.

use base::{COPIES, NodeId, Set};

use super::Core;

impl Core {
    /// Trouble that somebody must mend. Unlike a start or a catch-up, it will not pass by itself.
    pub(super) fn disk_trouble(&self) -> Option<String> {
        let own = self.keeper.as_ref().and_then(|keeper| keeper.trouble());
        own.or_else(|| Some(self.save_fault?.to_string()))
    }

    /// Set if no topic can be published to.
    pub(super) fn too_few_stores(&self) -> Option<String> {
        let directory = self.gossip.directory();
        let (down, stopped) = self.stopped_groups();
        (stopped > 0 && stopped == directory.groups().len()).then(|| {
            let stores = directory.len();
            format!(
                "only {} of the {stores} stores can be reached, and a publish needs {COPIES}; start the others",
                stores - down
            )
        })
    }

    /// Trouble that leaves the node fit to serve its users.
    pub(super) fn warning(&self) -> Option<String> {
        let (down, stopped) = self.stopped_groups();
        let stopped = (stopped > 0).then(|| {
            format!("{down} stores cannot be reached, which leaves some topics too few keepers")
        });
        stopped.or_else(|| self.keeper.as_ref()?.warning())
    }

    /// How many of the stores that we should link to are down, and how many groups that stops.
    fn stopped_groups(&self) -> (usize, usize) {
        let directory = self.gossip.directory();
        let is_down = |id: &&NodeId| {
            self.links.to(*id).is_none() && directory.store(id).is_some_and(|store| store.live)
        };
        let down: Set<_> = self.links.keepers().iter().filter(is_down).collect();
        let groups = down.iter().flat_map(|id| directory.groups_of(id));
        let stopped =
            groups.filter(|it| it.keepers.iter().filter(|id| !down.contains(id)).count() < COPIES);
        (down.len(), stopped.map(|group| group.span).collect::<Set<_>>().len())
    }
}
