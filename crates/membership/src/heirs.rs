//! The groups that a store has handed its spans over to.

use arrayvec::ArrayVec;
use base::{GROUP, NodeId, Set, Span};
use serde::{Deserialize, Serialize};

/// The most groups that one store names, and the most stores that its farewell names in them.
pub const MAX_HEIRS: usize = 64;

/// A group that has taken `span` over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heirs {
    pub span: Span,
    pub keepers: ArrayVec<NodeId, GROUP>,
    /// Puts it in order with the span's other groups.
    pub generation: u64,
}

impl Heirs {
    /// It stands for the keepers of groups that are no longer known. Nobody has its key, so it never answers.
    pub const FORGOTTEN: NodeId = NodeId([0xff; 32]);

    /// What is left of any groups up to this `generation`.
    pub fn forgotten(generation: u64) -> Self {
        Self { span: Span::ALL, keepers: [Self::FORGOTTEN].into_iter().collect(), generation }
    }

    pub fn are_forgotten(&self) -> bool {
        self.keepers[..] == [Self::FORGOTTEN]
    }
}

/// Such groups, with each store named once, so that a farewell stays small.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Will {
    /// With [`Heirs::FORGOTTEN`], if `groups` accounts for all heirs. Earlier releases did not say so.
    stores: Vec<NodeId>,
    groups: Vec<(Span, ArrayVec<u8, GROUP>, u64)>,
}

impl Will {
    /// Takes as many as fit, from the last, and one more that stands for the rest.
    pub fn new(heirs: &[Heirs]) -> Self {
        let (mut stores, mut groups, mut forgotten) = (Set::default(), Vec::new(), None);
        let mut add = |stores: &mut Set<NodeId>, Heirs { span, keepers, generation }: &Heirs| {
            let places = keepers.iter().map(|id| stores.insert_full(*id).0 as u8);
            groups.push((*span, places.collect(), *generation));
        };
        for (count, it) in heirs.iter().rev().enumerate() {
            let further = it.keepers.iter().filter(|id| !stores.contains(*id)).count();
            if count < MAX_HEIRS && stores.len() + further <= MAX_HEIRS {
                add(&mut stores, it);
            } else {
                forgotten = forgotten.max(Some(it.generation));
            }
        }
        forgotten.into_iter().for_each(|it| add(&mut stores, &Heirs::forgotten(it)));
        stores.insert(Heirs::FORGOTTEN);
        Self { stores: stores.into_iter().collect(), groups }
    }

    pub fn is_well_formed(&self) -> bool {
        let mut places = self.groups.iter().flat_map(|it| &it.1);
        self.stores.len().max(self.groups.len()) <= MAX_HEIRS + 1
            && places.all(|&at| usize::from(at) < self.stores.len())
    }

    pub fn heirs(&self) -> impl Iterator<Item = Heirs> {
        let store = |at: &u8| self.stores.get(usize::from(*at)).copied();
        let told = self.groups.iter().map(move |(span, places, generation)| Heirs {
            span: *span,
            keepers: places.iter().filter_map(store).collect(),
            generation: *generation,
        });
        // The last handover is always named, and a store's generation only grows.
        let latest = self.groups.iter().map(|it| it.2).max();
        told.chain(
            latest.filter(|_| !self.stores.contains(&Heirs::FORGOTTEN)).map(Heirs::forgotten),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_will_that_says_so_has_forgotten_no_heirs() {
        let (span, heir) = (Span::ALL, NodeId([1; 32]));
        let named = [Heirs { span, keepers: [heir].into_iter().collect(), generation: 7 }];
        let will = Will::new(&named);
        assert_eq!(Vec::from_iter(will.heirs()), named);
        let old = Will { stores: vec![heir], ..will };
        assert!(old.heirs().eq(named.into_iter().chain([Heirs::forgotten(7)])));
    }
}
