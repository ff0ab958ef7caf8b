//! Where a channel's messages should come from.
//!
//! Everybody prefers the same home as a topic's root, until its [crowd](super::crowd) sends them on.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, TopicId};

use super::crowd::{Tree, keepers_in_turn, role_of};
use super::source::Source;
use crate::client::read_quorum;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::streams::host::Host;
use crate::wire::cursor::Name;
use crate::wire::frame::{MAX_RELAYS, Upstream};

pub enum Choice {
    One(LinkId, Upstream),
    /// Be the root, with these further witnesses. Each is eager or not.
    Root(ArrayVec<(LinkId, Name, bool), GROUP>),
}

pub struct Chooser<'a> {
    pub host: &'a mut dyn Host,
    pub topic: TopicId,
    pub reach: u8,
    pub post: Option<NodeId>,
    pub insist: bool,
    pub failed: &'a [LinkId],
    pub sinks: Vec<LinkId>,
}

impl Chooser<'_> {
    /// `witnesses`: those that the channel has, if it is a root.
    pub fn choose(self, witnesses: &[Source]) -> Option<Choice> {
        let (keepers, view) =
            (keepers_in_turn(self.host, self.topic)?, self.host.group(self.topic).view);
        let (homes, spares) = keepers.split_at(COPIES);
        let is_home = homes.contains(&self.host.id());
        let root = self.as_root(&keepers, witnesses);
        if self.reach == 0 || root.is_some() && (is_home || !witnesses.is_empty()) {
            return root;
        }
        let is_near = self.host.distance(self.topic) == 0;
        if is_near
            && self.reach > 1
            && let Some(store) = self.posted()
        {
            return Some(store);
        }
        let is_uncrowded = self.post.is_none();
        let shortcut = self.host.feed_from(&homes[0]).filter(|link| {
            !(self.failed.contains(link)
                || self.sinks.contains(link)
                || self.host.is_doubtful(*link))
        });
        if let Some(root) = shortcut.filter(|_| is_uncrowded && self.reach > MAX_RELAYS) {
            return Some(Choice::One(root, Upstream::Root { view, insist: !is_near }));
        }
        let insist = !is_near || self.reach == 1 || self.insist;
        if let Some(home) =
            self.first_of(homes).filter(|_| is_near || is_uncrowded || self.reach == 1)
        {
            return Some(Choice::One(home, Upstream::Root { view, insist }));
        }
        // A spare may be linked to a home, and otherwise is a root itself.
        let role = match self.reach {
            1 => Upstream::Root { view, insist: true },
            _ => Upstream::Relay(1),
        };
        let spare = self.first_of(spares).map(|spare| Choice::One(spare, role));
        let spare = root.or(spare.filter(|_| is_near || self.reach == 1));
        spare.or_else(|| {
            // Only a subscriber may take a detour. Were every relay to, a partition would set off a storm.
            let relays = if self.reach > MAX_RELAYS {
                MAX_RELAYS
            } else {
                u8::from(!is_near && self.reach > 1)
            };
            let hop =
                self.host.next_hop(self.topic, relays, &[self.failed, &self.sinks].concat())?;
            Some(Choice::One(hop, Upstream::Relay(self.reach - 1)))
        })
    }

    /// Those of `stores` that have not failed us, the doubtful ones last.
    fn linked(&self, stores: &[NodeId]) -> Vec<(LinkId, NodeId)> {
        let linked = stores.iter().filter_map(|store| Some((self.host.link_to(store)?, *store)));
        let mut linked: Vec<_> = linked.filter(|(link, _)| !self.failed.contains(link)).collect();
        linked.sort_by_key(|&(link, _)| self.host.is_doubtful(link));
        linked
    }

    fn first_of(&self, stores: &[NodeId]) -> Option<LinkId> {
        self.linked(stores).into_iter().map(|it| it.0).find(|link| !self.sinks.contains(link))
    }

    fn as_root(&self, keepers: &[NodeId], have: &[Source]) -> Option<Choice> {
        let (me, view) = (self.host.id(), self.host.group(self.topic).view);
        self.host.log(self.topic, view).ok().filter(|_| !self.host.is_isolated())?;
        let mut added = ArrayVec::new();
        if have.is_empty() {
            added.push((LOCAL, Name::from(me), true));
        }
        let is_home = |keeper: &NodeId| keepers[..COPIES].contains(keeper);
        for (link, fellow) in self.linked(keepers) {
            let is_needed = have.len() + added.len() < read_quorum(keepers.len());
            let is_new = have.iter().all(|source| source.link != link);
            // What a home misses is on a spare, so the other homes need not hurry.
            if is_new && (is_needed || !self.host.is_doubtful(link)) {
                added.push((link, fellow.into(), !(is_home(&me) && is_home(&fellow))));
            }
        }
        let has_quorum = have.len() + added.len() >= read_quorum(keepers.len());
        (has_quorum && !self.failed.contains(&LOCAL)).then_some(Choice::Root(added))
    }

    /// Where a crowd has sent it. A store of the cell goes to its own place in the tree instead.
    fn posted(&self) -> Option<Choice> {
        let post = self.post?;
        let above = Tree::of(self.host, self.topic).above(&self.host.id());
        let insist = self.insist || !above.is_empty();
        let link =
            self.first_of(if above.is_empty() { std::slice::from_ref(&post) } else { &above })?;
        let store = self.host.peer(link).filter(|_| !self.host.is_doubtful(link))?;
        Some(Choice::One(link, role_of(self.host, self.topic, &store, insist)))
    }
}
