//! What a store passes over once it has no room for all that fewer than three keepers hold.

use base::{COPIES, NodeId};

use super::Merge;
use super::plan::Sources;

#[derive(Debug)]
pub(super) struct Thrift {
    /// Today's, if their copies count.
    keepers: Sources,
    /// The groups that may have acknowledged a message. With none, one copy on a keeper will do.
    groups: Vec<Sources>,
}

impl Thrift {
    pub fn passes_over(&self, holders: Sources) -> bool {
        // With two holders it may have been acknowledged, if a liar hides the third copy. Both must
        // then be keepers, or have their places taken, so that a read still meets an honest one.
        let most = self.groups.iter().map(|group| group.and(holders).len()).max().unwrap_or(0);
        (most as usize) < COPIES && self.keepers.and(holders).len() >= most.max(1)
    }
}

impl Merge {
    /// Copies only what no keeper holds. A read that asks them all then misses nothing.
    pub fn for_whole_reads(self) -> Self {
        self.for_acknowledged([])
    }

    /// Passes over what three keepers of none of these `groups` hold, as long as it stays on keepers.
    /// All their stores must be sources to the end, and neither they nor we may have lost anything.
    pub fn for_acknowledged<'a>(mut self, groups: impl IntoIterator<Item = &'a [NodeId]>) -> Self {
        let all = || self.alive.iter().map(|at| (at, &self.sources[at]));
        let among =
            |group: &[NodeId]| all().filter(|it| group.contains(&it.1.id)).map(|it| it.0).collect();
        let keepers = all().filter(|it| it.1.vouches).map(|it| it.0).collect();
        self.thrift = Some(Thrift { keepers, groups: groups.into_iter().map(among).collect() });
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Store 5 has taken the place of store 0.
    #[test]
    fn what_may_have_been_acknowledged_is_passed_over_only_if_two_keepers_hold_it() {
        let (old, keepers) = ((0..5).collect(), (1..6).collect());
        let thrift = Thrift { keepers, groups: vec![old, keepers] };
        let passes = |holders: &&[usize]| thrift.passes_over(holders.iter().copied().collect());
        let needless: [&[usize]; 4] = [&[1], &[0, 5], &[1, 2], &[0, 1, 5]];
        let needed: [&[usize]; 4] = [&[0], &[0, 1], &[0, 1, 2], &[1, 2, 5]];
        assert!(needless.iter().all(passes) && !needed.iter().any(passes));
    }
}
