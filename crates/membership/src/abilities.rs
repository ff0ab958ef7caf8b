//! What a node can do that release 0.4.0 cannot.

use base::{NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::record::{Body, Key};
use crate::{Directory, Group};

/// A set of abilities, with a bit for each. No bit is ever given a second meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abilities(pub u64);

impl Abilities {
    /// It passes bells on, and as a store it rings for watchers.
    pub const BELLS: Self = Self(1);
    /// It takes a cursor that names the messages which it has passed.
    pub const CURSORS_AHEAD: Self = Self(1 << 1);
    /// It heeds the forks in a hello.
    pub const FORKS: Self = Self(1 << 2);
    /// Those of this build. Release 0.5.0 looks for the first two.
    pub const OURS: Self = Self(Self::BELLS.0 | Self::CURSORS_AHEAD.0 | Self::FORKS.0);
    /// The kind of [attribute](Directory::attribute) in which a store lists them.
    pub(crate) const ATTRIBUTE: u8 = 0;

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn bits(self) -> impl Iterator<Item = u32> {
        (0..u64::BITS).filter(move |bit| self.0 >> bit & 1 == 1)
    }
}

impl Directory {
    /// What a live store says of itself under `kind`. Empty if it says nothing.
    pub fn attribute(&self, id: &NodeId, kind: u8) -> &[u8] {
        let key = self.live_store(id).map(|store| Key::Attribute(store.seat(), kind));
        match key.and_then(|key| Some(self.table().get(&key)?.body())) {
            Some(Body::Attribute(it, _)) if it.id == *id => &it.value,
            _ => &[],
        }
    }

    pub fn abilities(&self, store: &NodeId) -> Abilities {
        codec::extensible::decode(self.attribute(store, Abilities::ATTRIBUTE)).unwrap_or_default()
    }

    /// Whether `group` may use `needed`. That ends again if a keeper goes back, or an older store joins.
    pub fn all_can(&self, group: &Group, needed: Abilities) -> bool {
        let is_common = |bit| self.stores_by_ability().get(&bit) == Some(&self.len());
        needed.bits().all(is_common)
            || group.keepers.iter().all(|keeper| self.abilities(keeper).contains(needed))
    }
}
