//! What each operator gives the network: its share of the listed stores.

use serde::{Deserialize, Serialize};

use crate::{COPIES, GROUP, Map, OperatorId, Set};

/// An operator, and the one that it hangs from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    pub operator: OperatorId,
    /// The first operator below the founder in its chain of invitations, which may be itself.
    pub family: OperatorId,
}

/// What some of the stores amount to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stake {
    pub stores: u32,
    /// Of all stores, from 0 to 1.
    pub share: f64,
}

impl Stake {
    /// The share that is left without so many of its `stores`.
    pub fn share_without(self, stores: usize) -> f64 {
        self.share * (1.0 - stores as f64 / f64::from(self.stores.max(1))).max(0.0)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Stakes {
    stores: usize,
    usable_bytes: u64,
    operators: Map<OperatorId, Stake>,
    families: Map<OperatorId, Stake>,
}

impl Stakes {
    /// Takes each live store with its size and its places on the ring. Each place brings about the
    /// same load, so it counts for no more than the median store's, whatever size is claimed.
    pub fn new(stores: impl IntoIterator<Item = (Lineage, u64, u8)>) -> Self {
        let stores: Vec<_> = stores.into_iter().collect();
        let mut sizes: Vec<u64> = stores.iter().map(|it| it.1 / u64::from(it.2)).collect();
        let each = middle(&mut sizes).unwrap_or(0);
        let disks = stores.iter().map(|it| (it.0.family, it.1));
        let usable_bytes = usable_of(disks.collect()).unwrap_or(0);
        let counted =
            |bytes: u64, places: u8| bytes.min(each.saturating_mul(places.into())).max(1) as f64;
        let total: f64 = stores.iter().map(|it| counted(it.1, it.2)).sum();
        let (mut operators, mut families) = (Map::default(), Map::default());
        for &(Lineage { operator, family }, bytes, places) in &stores {
            for stake in [operators.entry(operator), families.entry(family)] {
                let stake: &mut Stake = stake.or_default();
                stake.stores += 1;
                stake.share += counted(bytes, places) / total;
            }
        }
        Self { stores: stores.len(), usable_bytes, operators, families }
    }

    pub fn stores(&self) -> usize {
        self.stores
    }

    /// How many families run them.
    pub fn families(&self) -> usize {
        self.families.len()
    }

    /// The size of the middle family's stores, or of a smaller one that some topics cannot do without.
    pub fn usable_bytes(&self) -> u64 {
        self.usable_bytes
    }

    pub fn of_operator(&self, operator: &OperatorId) -> Stake {
        self.operators.get(operator).copied().unwrap_or_default()
    }

    /// With that of everybody whom it has invited.
    pub fn of_family(&self, head: &OperatorId) -> Stake {
        self.families.get(head).copied().unwrap_or_default()
    }
}

/// Of the room that each store has: the middle family's, or less if some topics cannot do without that store.
pub fn usable_of(stores: Vec<(OperatorId, u64)>) -> Option<u64> {
    let typical = middle_of_families(stores.iter().copied())?;
    Some(typical.min(bottleneck(stores).unwrap_or(u64::MAX)))
}

/// The size of the store whose refusal would be the first to leave a group without three copies.
/// `None` among so many stores that a topic moves away from small ones.
fn bottleneck(mut disks: Vec<(OperatorId, u64)>) -> Option<u64> {
    let stores = disks.len();
    disks.sort_unstable_by_key(|it| it.1);
    if stores > GROUP {
        // One family's small stores may not lower what others expect of the groups without them.
        let mut families = Set::default();
        disks.retain(|it| families.insert(it.0));
    }
    let spares = stores.min(GROUP).saturating_sub(COPIES);
    disks.get(spares).filter(|_| stores < 2 * GROUP).map(|it| it.1)
}

/// The middle of what each family's nodes say, so that none counts for more by running more.
pub fn middle_of_families(said: impl IntoIterator<Item = (OperatorId, u64)>) -> Option<u64> {
    let mut families = Map::<_, Vec<_>>::default();
    said.into_iter().for_each(|(family, value)| families.entry(family).or_default().push(value));
    middle(&mut families.values_mut().filter_map(|values| middle(values)).collect::<Vec<_>>())
}

/// Of two, the higher.
fn middle(values: &mut [u64]) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_store_counts_for_less_and_a_huge_one_for_no_more() {
        let id = |byte| OperatorId([byte; 32]);
        let stores = [(1, 1, 100), (2, 1, 400), (3, 3, 400), (4, 4, u64::MAX), (4, 4, 300)];
        let stakes =
            Stakes::new(stores.map(|(own, head, size)| {
                (Lineage { operator: id(own), family: id(head) }, size, 1)
            }));
        let sixteenths = [1, 2, 3, 4, 5].map(|it| 16.0 * stakes.of_operator(&id(it)).share);
        assert_eq!(sixteenths, [1.0, 4.0, 4.0, 7.0, 0.0]);
        assert_eq!(stakes.of_family(&id(1)), Stake { stores: 2, share: 5.0 / 16.0 });
    }
}
