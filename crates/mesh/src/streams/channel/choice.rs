//! Where a channel's messages should come from.
//!
//! Everybody prefers the same home as a topic's root, until its [crowd](super::crowd) sends them on.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId};

use super::Channel;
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

impl Channel {
    pub(super) fn choose(&self, host: &mut dyn Host) -> Option<Choice> {
        let (reach, failed) = (self.search.reach, self.search.failed());
        let witnesses = if self.root.is_some() { &self.sources[..] } else { &[] };
        let shunned: Vec<_> = failed.iter().copied().chain(self.branch.links()).collect();
        let (keepers, view) = (keepers_in_turn(host, self.topic)?, host.group(self.topic).view);
        let (homes, spares) = keepers.split_at(COPIES);
        let is_home = homes.contains(&host.id());
        let root = self.as_root(host, &keepers, witnesses);
        if reach == 0 || root.is_some() && (is_home || !witnesses.is_empty()) {
            return root;
        }
        let is_near = host.distance(self.topic) == 0;
        if let Some(parent) = self.parent(host).filter(|_| is_near && reach > 1) {
            return Some(parent);
        }
        let is_sound = |link: &LinkId| !shunned.contains(link) && !host.is_doubtful(*link);
        let shortcut = host.feed_from(&homes[0]).filter(is_sound);
        if let Some(home) = shortcut.filter(|_| reach > MAX_RELAYS).or(self.first_of(host, homes)) {
            return Some(Choice::One(home, Upstream::Root { view }));
        }
        // A spare may be linked to a home, and otherwise is a root itself.
        let role = match reach {
            1 => Upstream::Root { view },
            _ => Upstream::Relay(1),
        };
        let spare = self.first_of(host, spares).map(|spare| Choice::One(spare, role));
        let spare = root.or(spare.filter(|_| is_near || reach == 1));
        spare.or_else(|| {
            // Only a subscriber may take a detour. Were every relay to, a partition would set off a storm.
            let relays =
                if reach > MAX_RELAYS { MAX_RELAYS } else { u8::from(!is_near && reach > 1) };
            let hop = host.next_hop(self.topic, relays, &shunned)?;
            Some(Choice::One(hop, Upstream::Relay(reach - 1)))
        })
    }

    /// Those of `stores` that have not failed us, the doubtful ones last.
    fn linked(&self, host: &dyn Host, stores: &[NodeId]) -> Vec<(LinkId, NodeId)> {
        let linked = stores.iter().filter_map(|store| Some((host.link_to(store)?, *store)));
        let mut linked: Vec<_> =
            linked.filter(|(link, _)| !self.search.failed().contains(link)).collect();
        linked.sort_by_key(|&(link, _)| host.is_doubtful(link));
        linked
    }

    fn first_of(&self, host: &dyn Host, stores: &[NodeId]) -> Option<LinkId> {
        self.linked(host, stores)
            .into_iter()
            .map(|it| it.0)
            .find(|link| self.branch.links().all(|sink| sink != *link))
    }

    fn as_root(&self, host: &dyn Host, keepers: &[NodeId], have: &[Source]) -> Option<Choice> {
        let (me, view) = (host.id(), host.group(self.topic).view);
        host.log(self.topic, view).ok().filter(|_| !host.is_isolated())?;
        let mut added = ArrayVec::new();
        if have.is_empty() {
            added.push((LOCAL, Name::from(me), true));
        }
        let is_home = |keeper: &NodeId| keepers[..COPIES].contains(keeper);
        for (link, fellow) in self.linked(host, keepers) {
            let is_needed = have.len() + added.len() < read_quorum(keepers.len());
            let is_new = have.iter().all(|source| source.link != link);
            // What a home misses is on a spare, so the other homes need not hurry.
            if is_new && (is_needed || !host.is_doubtful(link)) {
                added.push((link, fellow.into(), !(is_home(&me) && is_home(&fellow))));
            }
        }
        let has_quorum = have.len() + added.len() >= read_quorum(keepers.len());
        (has_quorum && !self.search.failed().contains(&LOCAL)).then_some(Choice::Root(added))
    }

    /// The nearest store above it in a crowd's tree.
    fn parent(&self, host: &dyn Host) -> Option<Choice> {
        let tree = self.search.is_spreader.then(|| Tree::of(host, self.topic))?;
        let link = self.first_of(host, &tree.above(&host.id()))?;
        let store = host.peer(link).filter(|_| !host.is_doubtful(link))?;
        Some(Choice::One(link, role_of(host, self.topic, &store)))
    }
}
