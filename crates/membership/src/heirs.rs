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
    stores: Vec<NodeId>,
    groups: Vec<(Span, ArrayVec<u8, GROUP>, u64)>,
}

impl Will {
    /// The generation of the forgotten groups, if there are none.
    const NONE_FORGOTTEN: u64 = 0;

    /// Takes as many as fit, from the last, and one more that stands for any others.
    pub fn new(heirs: &[Heirs]) -> Self {
        let (mut stores, mut groups) = (Set::default(), Vec::new());
        let mut forgotten = Self::NONE_FORGOTTEN;
        let mut add = |stores: &mut Set<NodeId>, Heirs { span, keepers, generation }: &Heirs| {
            let places = keepers.iter().map(|id| stores.insert_full(*id).0 as u8);
            groups.push((*span, places.collect(), *generation));
        };
        for (count, it) in heirs.iter().rev().enumerate() {
            let further = it.keepers.iter().filter(|id| !stores.contains(*id)).count();
            if count < MAX_HEIRS && stores.len() + further <= MAX_HEIRS {
                add(&mut stores, it);
            } else {
                forgotten = forgotten.max(it.generation);
            }
        }
        add(&mut stores, &Heirs::forgotten(forgotten));
        Self { stores: stores.into_iter().collect(), groups }
    }

    pub fn is_well_formed(&self) -> bool {
        let mut places = self.groups.iter().flat_map(|it| &it.1);
        self.stores.len().max(self.groups.len()) <= MAX_HEIRS + 1
            && places.all(|&at| usize::from(at) < self.stores.len())
    }

    /// Release 0.2.0 did not say whether it had left any out, so its wills may lack any.
    pub fn heirs(&self) -> impl Iterator<Item = Heirs> {
        let store = |at: &u8| self.stores.get(usize::from(*at)).copied();
        let told = self.groups.iter().map(move |(span, places, generation)| Heirs {
            span: *span,
            keepers: places.iter().filter_map(store).collect(),
            generation: *generation,
        });
        let untold = (!self.stores.contains(&Heirs::FORGOTTEN)).then(|| Heirs::forgotten(u64::MAX));
        told.filter(|it| *it != Heirs::forgotten(Self::NONE_FORGOTTEN)).chain(untold)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_will_that_says_so_has_forgotten_no_heirs() {
        let (span, heir) = (Span::ALL, NodeId([1; 32]));
        let named = [Heirs { span, keepers: [heir].into_iter().collect(), generation: 7 }];
        assert_eq!(Vec::from_iter(Will::new(&named).heirs()), named);
        let old = Will { stores: vec![heir], groups: vec![(span, [0].into_iter().collect(), 7)] };
        assert!(old.heirs().eq(named.into_iter().chain([Heirs::forgotten(u64::MAX)])));
    }
}
