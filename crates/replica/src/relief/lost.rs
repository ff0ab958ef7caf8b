//! Doing without a claimant that has shown messages which the group lacks, and was then lost.
//!
//! It is not needed once another has brought the very same, or once all the others of its groups have
//! been merged from. Two of those hold each message that it acknowledged, and one of the two is honest.

use base::{Map, NodeId, Set};

use crate::context::Context;
use crate::generation::Generation;
use crate::memory::Memory;
use crate::merge::{Contents, Merge};
use crate::note::{MAX_LIVES, Question, Reply};

#[derive(Debug, Default)]
pub(super) struct Showings {
    /// What each claimant held when it last answered.
    contents: Map<NodeId, Contents>,
    /// Our questions about their groups.
    asked: Map<NodeId, u64>,
    /// The others of those groups, until we have merged from them.
    partners: Map<NodeId, Set<NodeId>>,
}

impl Showings {
    pub fn ask(&mut self, cx: &mut Context, memory: &Memory, claimants: &[NodeId]) {
        let question = Question::Standing(cx.lives.own(), Generation::default());
        let ask = |&id: &NodeId| (id, cx.port.ask(id, memory.epoch, question.clone()));
        self.asked = claimants.iter().map(ask).collect();
    }

    pub fn awaits(&self, peer: &NodeId, id: u64) -> bool {
        self.asked.get(peer) == Some(&id)
    }

    pub fn on_reply(&mut self, cx: &Context, peer: NodeId, reply: Reply) {
        self.asked.swap_remove(&peer);
        self.partners.swap_remove(&peer);
        let Reply::Standing(standing) = reply else { return };
        let groups = standing.history.iter().filter(|past| past.keepers.contains(&peer));
        let mut partners: Set<_> = groups.flat_map(|past| &past.keepers).copied().collect();
        // One that has been ready here has forgotten its earlier groups.
        if (1..=MAX_LIVES).contains(&partners.len()) && standing.settled == Generation::default() {
            partners.retain(|id| ![peer, cx.me].contains(id));
            self.partners.insert(peer, partners);
        }
    }

    pub fn note(&mut self, merge: &Merge) {
        self.contents.extend(merge.contents());
    }

    /// We have `merged` from these stores, so they and those that they stand for are ahead no more.
    pub fn on_merged(&mut self, cx: &Context, memory: &mut Memory, merged: &[NodeId]) {
        for partners in self.partners.values_mut() {
            partners.retain(|id| !merged.contains(id) && !cx.directory.has_handed_over(id));
        }
        let brought: Vec<_> = merged.iter().filter_map(|id| self.contents.get(id)).collect();
        memory.ahead.retain(|id| {
            // An incremental merge does not learn all that a claimant holds.
            !merged.contains(id)
                && self.contents.get(id).is_none_or(|it| !brought.contains(&it))
                && self.partners.get(id).is_none_or(|it| !it.is_empty())
        });
        self.contents.retain(|id, _| memory.ahead.contains(id));
        self.partners.retain(|id, _| memory.ahead.contains(id));
    }
}
