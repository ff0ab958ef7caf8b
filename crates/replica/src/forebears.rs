//! The groups that have ever served a span.
//!
//! Any member can claim to have kept a span, and bring messages for it as slowly as it likes. But no
//! three keepers of one group collude, so three that did keep it together are believed.

use arrayvec::ArrayVec;
use base::{GROUP, Map, NodeId};
use serde::{Deserialize, Serialize};

const MAX_GROUPS: usize = 64;

/// The start of a store's id. Nobody can make a key that has another's.
type Short = [u8; 8];
type Group = ArrayVec<Short, GROUP>;

/// The oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Forebears(Vec<Group>);

impl Forebears {
    /// Adds a group that we have been ready in.
    pub fn add(&mut self, keepers: &[NodeId]) {
        let mut group: Group = keepers.iter().map(short).collect();
        group.sort_unstable();
        self.push(group);
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|group| self.push(group.clone()));
    }

    /// Adds those that two of the `told` have, so that one liar can add none.
    pub fn learn<'a>(&mut self, told: impl Iterator<Item = &'a Self>) {
        let mut tellers = Map::<_, Vec<_>>::default();
        for (teller, Self(groups)) in told.enumerate() {
            groups
                .iter()
                .take(MAX_GROUPS)
                .for_each(|it| tellers.entry(it).or_default().push(teller));
        }
        tellers.retain(|_, by| by.first() != by.last());
        let own = std::mem::replace(self, Self(tellers.into_keys().cloned().collect()));
        self.0.drain(..self.0.len().saturating_sub(MAX_GROUPS));
        self.extend(&own);
    }

    /// The most of `stores` that were in one group.
    pub fn together<'a>(&self, stores: impl Iterator<Item = &'a NodeId> + Clone) -> usize {
        let count = |group: &Group| stores.clone().filter(|id| group.contains(&short(id))).count();
        self.0.iter().map(count).max().unwrap_or(0)
    }

    fn push(&mut self, group: Group) {
        if !self.0.contains(&group) {
            self.0.push(group);
            self.0.drain(..self.0.len().saturating_sub(MAX_GROUPS));
        }
    }
}

fn short(id: &NodeId) -> Short {
    id.prefix().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_store_cannot_make_a_group_up() {
        let [real, made_up] = [1, 4].map(|first| [0, 1, 2].map(|n| NodeId([first + n; 32])));
        let (mut honest, mut own) = (Forebears::default(), Forebears::default());
        honest.add(&real);
        let mut liar = honest.clone();
        liar.add(&made_up);
        liar.0.push(liar.0[1].clone());
        own.learn([&liar, &honest].into_iter());
        assert_eq!([real, made_up].map(|it| own.together(it.iter())), [3, 0]);
    }
}
