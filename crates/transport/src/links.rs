//! The table of links, and what each is waiting for.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use base::{Instant, Map};
use mesh::LinkId;

use super::link::Link;
use super::packet::Route;
use super::voices::Voice;

#[derive(Default)]
pub struct Links {
    all: Map<LinkId, Box<Link>>,
    /// Peers choose these keys, so their hash has a secret.
    routes: HashMap<Route, LinkId>,
    serial: u64,
    /// An entry counts only while its link names it.
    timers: BinaryHeap<Reverse<(Instant, LinkId)>>,
    /// Links that may have packets to send.
    dirty: Vec<LinkId>,
    /// What all of them held when each was last settled.
    bytes: usize,
}

impl Links {
    pub fn insert(&mut self, link: impl FnOnce(LinkId) -> Link) -> &mut Link {
        self.serial += 1;
        let link = Box::new(link(LinkId(self.serial)));
        self.routes.insert(link.session.route, link.id);
        self.all.insert(link.id, link);
        self.touch(LinkId(self.serial)).expect("it was just inserted")
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.all.swap_remove(&id)?;
        self.routes.remove(&link.session.route);
        self.bytes -= link.queued.bytes;
        Some(link)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn ids(&self) -> Vec<LinkId> {
        self.all.keys().copied().collect()
    }

    pub fn on(&self, route: Route) -> Option<LinkId> {
        self.routes.get(&route).copied()
    }

    pub fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        self.all.get_mut(&id).map(Box::as_mut)
    }

    /// Like [`Links::get`], for a change that the next flush must follow up.
    pub fn touch(&mut self, id: LinkId) -> Option<&mut Link> {
        let link = self.all.get_mut(&id)?;
        if !std::mem::replace(&mut link.queued.dirty, true) {
            self.dirty.push(id);
        }
        Some(link)
    }

    pub fn has_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn pop_dirty(&mut self) -> Option<&mut Link> {
        let id = std::iter::from_fn(|| self.dirty.pop()).find(|id| self.all.contains_key(id))?;
        let link = self.get(id)?;
        link.queued.dirty = false;
        Some(link)
    }

    /// Counts what the link holds, and makes sure that it is woken no later than it asks.
    pub fn settle(&mut self, id: LinkId) {
        let Some(link) = self.all.get_mut(&id) else { return };
        let (outgoing, incoming) = link.channel.bytes();
        self.bytes += outgoing + incoming;
        self.bytes -= std::mem::replace(&mut link.queued.bytes, outgoing + incoming);
        if let Some(at) = link.timer().filter(|&at| link.queued.timer.is_none_or(|set| at < set)) {
            link.queued.timer = Some(at);
            self.timers.push(Reverse((at, id)));
        }
    }

    /// If all links together hold more than `bytes`, the largest of the family that holds the most.
    /// Strangers are one family, so that many small links cannot end a neighbour's large one.
    pub fn largest_above(&self, bytes: usize) -> Option<LinkId> {
        let links = (self.bytes > bytes).then(|| self.all.values())?;
        heaviest(links.map(|it| (it.id, it.channel.voice.map(Voice::family), it.queued.bytes)))
    }

    /// The first timer that is still wanted. Most are cancelled by an acknowledgement, and finding
    /// that out here saves waking up for them.
    pub fn first_timer(&mut self) -> Option<(Instant, LinkId)> {
        loop {
            let Reverse((at, id)) = *self.timers.peek()?;
            if let Some(link) = self.get(id).filter(|link| link.queued.timer == Some(at)) {
                if link.timer().is_some_and(|wanted| wanted <= at) {
                    return Some((at, id));
                }
                link.queued.timer = None;
            }
            self.timers.pop();
            self.settle(id);
        }
    }

    /// A link whose timer has run out.
    pub fn pop_expired(&mut self, now: Instant) -> Option<&mut Link> {
        let (_, id) = self.first_timer().filter(|&(at, _)| at <= now)?;
        self.timers.pop();
        let link = self.touch(id)?;
        link.queued.timer = None;
        Some(link)
    }
}

/// Takes each link with its family and its bytes.
fn heaviest(links: impl Iterator<Item = (LinkId, Option<u64>, usize)>) -> Option<LinkId> {
    let mut families = Map::<_, (usize, (usize, LinkId))>::default();
    for (id, family, bytes) in links {
        let (total, largest) = families.entry(family).or_insert((0, (bytes, id)));
        (*total, *largest) = (*total + bytes, (bytes, id).max(*largest));
    }
    families.into_values().max().map(|(_, (_, id))| id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_that_fill_the_backlog_lose_their_own_links() {
        let neighbours = [(LinkId(1), Some(1), 8 << 20), (LinkId(2), Some(2), 1 << 20)];
        let strangers = (10..96).map(|id| (LinkId(id), None, 3 << 20));
        assert_eq!(heaviest(neighbours.into_iter().chain(strangers)), Some(LinkId(95)));
        assert_eq!(heaviest(neighbours.into_iter()), Some(LinkId(1)));
    }
}
