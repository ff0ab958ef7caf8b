//! The stretches of the ring whose keepers grant less than the usual store does.
//!
//! A group needs its three largest stores. If one of those is small, it must not be filled, whether
//! by that group's topics or by those of its other groups.

use crate::{COPIES, GROUP, NodeId, OperatorId, Set, Span};

/// Or stores that claim to be tiny could close the topics around them.
const MAX_WEIGHT: f64 = 16.0;

#[derive(Clone, Copy)]
pub struct Disk {
    pub store: NodeId,
    pub family: OperatorId,
    pub bytes: u64,
}

/// In the order of the spans' ends, each with its [weight](Self::weight).
#[derive(Debug, Default)]
pub struct Straits(Vec<(Span, f64)>);

impl Straits {
    /// Takes the size of the `usual` store, and each group's span and keepers.
    pub fn new(usual: u64, groups: impl Iterator<Item = (Span, Vec<Disk>)>) -> Self {
        let mut groups: Vec<_> = groups.collect();
        groups.sort_unstable_by_key(|it| it.0.last);
        let mut needed = Set::default();
        for (_, disks) in &mut groups {
            disks.sort_by_key(|it| it.bytes);
            // One family's small stores may not lower what others expect of the groups beside them.
            let mut families = Set::default();
            let distinct = disks.iter().filter(|it| families.insert(it.family));
            needed.extend(distinct.skip(GROUP - COPIES).map(|it| it.store));
        }
        let weigh = |(span, disks): (Span, Vec<Disk>)| {
            let least = disks.iter().find(|it| needed.contains(&it.store))?.bytes;
            (least < usual).then(|| (span, (usual as f64 / least as f64).min(MAX_WEIGHT)))
        };
        Self(groups.into_iter().filter_map(weigh).collect())
    }

    /// How many bytes at usual keepers take as great a part of an allowance as one at `position`.
    pub fn weight(&self, position: u64) -> f64 {
        let next = self.0.get(self.0.partition_point(|it| it.0.last < position));
        next.or(self.0.first()).filter(|it| it.0.contains(position)).map_or(1.0, |it| it.1)
    }
}
