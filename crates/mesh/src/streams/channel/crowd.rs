//! How a crowd spreads over the stores of a topic's cell, so that none of them feeds many.
//!
//! Everybody ranks those stores alike, the three homes first. Each rank has a fixed parent. A store
//! takes every newcomer, and then sends those that are too many to its children, which brings these into
//! the tree. They take the places of its other sinks, which it sends after them.

use std::time::Duration;

use base::{COPIES, NodeId, TopicId};

use super::Channel;
use super::search::Agenda;
use crate::machine::LinkId;
use crate::streams::host::{Cx, Host};
use crate::wire::frame::{Frame, Upstream};

/// The most sinks that a home feeds,
const HOME_SINKS: usize = 8;
/// and fewer if they are its children, since it has the publishes and pages as well.
const HOME_CHILDREN: usize = 4;
/// What any other store feeds. So 372 subscribers are within three links of a home.
const SPREADER_SINKS: usize = 6;
const SPREADER_CHILDREN: usize = 5;
/// A subscriber that takes its relay's place is one too many only until the relay has gone.
const SHED_AFTER: Duration = Duration::from_secs(1);
/// One that has been sent on this often stays where it is.
const MOST_MOVES: u8 = 8;
/// An odd number with its bits well mixed: 2^64 over the golden ratio.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;

/// The stores of a topic's cell, by rank.
pub struct Tree(Vec<NodeId>);

/// The homes and then the spares, in the order in which they are wanted as the root.
pub fn keepers_in_turn(host: &dyn Host, topic: TopicId) -> Option<Vec<NodeId>> {
    let mut keepers = host.group(topic).keepers.to_vec();
    keepers.get_mut(..COPIES)?.rotate_left(usize::from(topic.0[15]) % COPIES);
    Some(keepers)
}

/// The rank that feeds this one. Siblings lie far apart, so a level that is cut short stays even.
fn parent(rank: usize) -> Option<usize> {
    let (mut first, mut size, mut children) = (0, COPIES, HOME_CHILDREN);
    while rank >= first + size + size * children {
        (first, size, children) = (first + size, size * children, SPREADER_CHILDREN);
    }
    Some(first + rank.checked_sub(first + size)? % size)
}

impl Tree {
    pub fn of(host: &dyn Host, topic: TopicId) -> Self {
        let mut ranked = keepers_in_turn(host, topic).unwrap_or_default();
        ranked.truncate(COPIES);
        let mut others = host.stores_near(topic);
        others.retain(|store| !ranked.contains(store));
        others.sort_by_key(|store| (store.prefix() ^ topic.prefix()).wrapping_mul(SCRAMBLE));
        ranked.extend(others);
        Self(ranked)
    }

    /// Where `store` should take the topic from, best first. Empty if it has no parent.
    pub fn above(&self, store: &NodeId) -> Vec<NodeId> {
        let first = self.0.iter().position(|it| it == store).and_then(parent);
        let ranks = std::iter::successors(first, |&rank| parent(rank));
        ranks.map(|rank| self.0[rank]).collect()
    }

    fn children(&self, store: &NodeId) -> Vec<NodeId> {
        let Some(own) = self.0.iter().position(|it| it == store) else { return Vec::new() };
        (own..self.0.len()).filter(|&it| parent(it) == Some(own)).map(|it| self.0[it]).collect()
    }
}

/// How to ask `store` for a topic.
pub fn role_of(host: &dyn Host, topic: TopicId, store: &NodeId) -> Upstream {
    let group = host.group(topic);
    match group.keepers.iter().take(COPIES).any(|home| home == store) {
        true => Upstream::Root { view: group.view },
        false => Upstream::Spreader,
    }
}

impl Channel {
    pub(super) fn plan_shedding(&mut self, cx: &Cx, agenda: &mut Agenda) {
        if self.branch.staying().count() > HOME_CHILDREN
            && !std::mem::replace(&mut self.branch.is_shedding, true)
        {
            agenda.sheddings.push_back((cx.now + SHED_AFTER, self.topic));
        }
    }

    /// Sends the latest of too many sinks on. Each is fed until it has gone.
    pub(super) fn shed(&mut self, cx: &mut Cx) {
        self.branch.is_shedding = false;
        let (host, topic, tree) = (&*cx.host, self.topic, Tree::of(cx.host, self.topic));
        let is_up = |it: &NodeId| host.link_to(it).is_some_and(|link| !host.is_doubtful(link));
        let (homes, children) = (&tree.0[..COPIES.min(tree.0.len())], tree.children(&host.id()));
        let rank = homes.iter().position(|it| *it == host.id());
        // Each of these gets a spreader's fill at a time.
        let mut turns: Vec<_> = children.iter().copied().filter(is_up).collect();
        // The first home that is up shares with the others, which get as many as its children do.
        if let Some(rank) = rank.filter(|&rank| !homes[..rank].iter().any(is_up)) {
            let others = || homes[rank + 1..].iter().copied().filter(is_up);
            turns = match turns.is_empty() {
                true => others().collect(),
                false => turns.into_iter().flat_map(|child| others().chain([child])).collect(),
            };
        }
        let is_child = |link: &LinkId| host.peer(*link).is_some_and(|it| children.contains(&it));
        let (below, others): (Vec<_>, Vec<_>) = self.branch.staying().partition(is_child);
        let (room, weight) = if rank.is_some() { (HOME_SINKS, 2) } else { (SPREADER_SINKS, 1) };
        let excess = others.into_iter().skip(room.saturating_sub(weight * below.len()));
        for link in excess.filter(|_| !turns.is_empty()) {
            let (stream, earlier) = self.branch.let_go(link);
            let to = turns[earlier / SPREADER_SINKS % turns.len()];
            cx.out.send(link, Frame::Crowded { topic, stream, to });
        }
    }

    /// The source on `link` has a crowd, and sends us `to` another store. One of the cell's own goes to
    /// its place in the tree instead.
    pub(super) fn give_way(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId, to: NodeId) {
        if self.root.is_none() && self.search.moves < MOST_MOVES {
            let is_good = |it: &NodeId| self.pulse.as_ref().is_none_or(|own| own.left != Some(*it));
            let place =
                Tree::of(cx.host, self.topic).above(&cx.host.id()).into_iter().find(is_good);
            let to = Some(to).filter(is_good);
            self.search.moves += 1;
            self.search.is_spreader |= place.is_some();
            self.shortcut.redirect(place.or(to).filter(|&it| Some(it) != cx.host.peer(link)));
            self.cut_short(cx, agenda);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_store_is_below_a_home_and_no_store_has_many_children() {
        let tree = Tree((0..200).map(|rank| NodeId([rank; 32])).collect());
        let depths: Vec<_> = tree.0.iter().map(|store| tree.above(store).len()).collect();
        assert!(depths.is_sorted());
        assert_eq!([0, 1, 2].map(|it| depths.partition_point(|depth| *depth <= it)), [3, 15, 75]);
        let most = |ranks: &[NodeId]| ranks.iter().map(|it| tree.children(it).len()).max();
        assert_eq!((most(&tree.0[..3]), most(&tree.0[3..])), (Some(4), Some(5)));
    }
}
