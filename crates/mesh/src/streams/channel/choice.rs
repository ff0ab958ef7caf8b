//! Where a channel's messages should come from.
//!
//! Everybody prefers the same home as a topic's root. A crowd spreads over the other stores of the
//! cell, which everybody ranks alike for that topic. Each of those takes from one of higher rank,
//! so they form a tree.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, TopicId};

use super::source::Source;
use crate::client::read_quorum;
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::streams::host::Host;
use crate::wire::cursor::Name;
use crate::wire::frame::{MAX_RELAYS, Upstream};

/// One that has been sent away this often insists.
pub const MOST_CROWDED: u8 = 4;
/// The stores that take from one of higher rank.
const BRANCHING: usize = 5;

pub enum Choice {
    One(LinkId, Upstream),
    /// Be the root, with these further witnesses. Each is eager or not.
    Root(ArrayVec<(LinkId, Name, bool), GROUP>),
}

pub struct Chooser<'a> {
    pub host: &'a mut dyn Host,
    pub topic: TopicId,
    pub reach: u8,
    pub crowding: u8,
    pub failed: &'a [LinkId],
    pub sinks: Vec<LinkId>,
}

impl Chooser<'_> {
    /// `witnesses`: those that the channel has, if it is a root.
    pub fn choose(mut self, witnesses: &[Source]) -> Option<Choice> {
        let group = self.host.group(self.topic);
        let (mut keepers, view) = (group.keepers.clone(), group.view);
        keepers.get_mut(..COPIES)?.rotate_left(usize::from(self.topic.0[15]) % COPIES);
        let (homes, spares) = keepers.split_at(COPIES);
        let is_home = homes.contains(&self.host.id());
        let root = self.as_root(&keepers, witnesses);
        if self.reach == 0 || root.is_some() && (is_home || !witnesses.is_empty()) {
            return root;
        }
        let is_near = self.host.distance(self.topic) == 0;
        if is_near
            && self.reach > 1
            && self.crowding > 0
            && let Some(store) = self.spread(homes)
        {
            return Some(store);
        }
        let shortcut = self.host.feed_from(&homes[0]).filter(|link| {
            !(self.failed.contains(link)
                || self.sinks.contains(link)
                || self.host.is_doubtful(*link))
        });
        if let Some(root) = shortcut.filter(|_| self.crowding == 0 && self.reach > MAX_RELAYS) {
            return Some(Choice::One(root, Upstream::Root { view, insist: false }));
        }
        let insist = !is_near || self.reach == 1 || self.crowding > 0;
        if let Some(home) =
            self.first_of(homes).filter(|_| is_near || self.crowding == 0 || self.reach == 1)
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

    /// Another store for one that has been sent away from a crowd.
    fn spread(&mut self, homes: &[NodeId]) -> Option<Choice> {
        let (me, view) = (self.host.id(), self.host.group(self.topic).view);
        let mut ranked = self.host.stores_near(self.topic);
        ranked.retain(|store| !homes.contains(store));
        ranked.sort_by_key(|store| (store.prefix() ^ self.topic.prefix()).wrapping_mul(SCRAMBLE));
        ranked.splice(..0, homes.iter().copied());
        let (range, insist) = match ranked.iter().position(|&store| store == me) {
            Some(own) => (0..own / BRANCHING + 1, true),
            None if self.crowding == MOST_CROWDED => (0..ranked.len(), true),
            // Ranks 1 and 2, then 3 to 8, then 9 to 26.
            None => {
                (3usize.pow(u32::from(self.crowding) - 1)..3usize.pow(self.crowding.into()), false)
            }
        };
        let (range, insist) = match range.start < ranked.len() {
            true => (range.start..range.end.min(ranked.len()), insist),
            false => (0..ranked.len(), true),
        };
        let mut candidates = ranked[range].to_vec();
        match ranked.contains(&me) {
            true => candidates.reverse(),
            false => self.host.rng().shuffle(&mut candidates),
        }
        let link = self.first_of(&candidates)?;
        let is_home = self.host.peer(link).is_some_and(|peer| homes.contains(&peer));
        let role =
            if is_home { Upstream::Root { view, insist } } else { Upstream::Spreader { insist } };
        Some(Choice::One(link, role))
    }
}

/// An odd number with its bits well mixed: 2^64 over the golden ratio.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
