//! The table of links, and what each is waiting for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

use base::NodeId;
use mesh::LinkId;
use quinn_proto::{Connection, ConnectionHandle};

use super::link::Link;

/// The low bits of a link's id are its QUIC handle, which is reused. The high bits never are.
const HANDLE_BITS: u32 = 16;

pub fn handle_of(id: LinkId) -> ConnectionHandle {
    ConnectionHandle((id.0 % (1 << HANDLE_BITS)) as usize)
}

#[derive(Default)]
pub struct Links {
    /// By QUIC handle.
    slots: Vec<Option<Box<Link>>>,
    serial: u64,
    /// An entry counts only while it equals its link's `armed`.
    timers: BinaryHeap<Reverse<(Instant, LinkId)>>,
    /// Links that may have events to report or packets to send.
    dirty: Vec<LinkId>,
}

impl Links {
    /// The most links that ids can tell apart.
    pub const MAX: usize = 1 << HANDLE_BITS;

    pub fn insert(
        &mut self,
        now: Instant,
        (handle, quic): (ConnectionHandle, Connection),
        expected: Option<NodeId>,
    ) {
        self.serial += 1;
        let id = LinkId(self.serial << HANDLE_BITS | handle.0 as u64);
        if self.slots.len() <= handle.0 {
            self.slots.resize_with(handle.0 + 1, || None);
        }
        self.slots[handle.0] = Some(Box::new(Link::new(id, quic, expected, now)));
        self.touch(id);
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        self.slots[handle_of(id).0].take()
    }

    pub fn id_of(&self, handle: ConnectionHandle) -> Option<LinkId> {
        Some(self.slots.get(handle.0)?.as_ref()?.id)
    }

    pub fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        Self::find(&mut self.slots, id)
    }

    /// Like [`Links::get`], for a change that the next flush must follow up.
    pub fn touch(&mut self, id: LinkId) -> Option<&mut Link> {
        let link = Self::find(&mut self.slots, id)?;
        if !std::mem::replace(&mut link.in_dirty, true) {
            self.dirty.push(id);
        }
        Some(link)
    }

    pub fn has_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn pop_dirty(&mut self) -> Option<&mut Link> {
        let id = std::iter::from_fn(|| self.dirty.pop())
            .find(|&id| Self::find(&mut self.slots, id).is_some())?;
        let link = Self::find(&mut self.slots, id)?;
        link.in_dirty = false;
        Some(link)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.slots.iter().filter_map(Option::as_deref)
    }

    /// Makes sure that the link is woken no later than its QUIC asks.
    pub fn arm(&mut self, id: LinkId) {
        let Some(link) = Self::find(&mut self.slots, id) else { return };
        if let Some(at) = link.next_timeout()
            && link.armed.is_none_or(|armed| at < armed)
        {
            link.armed = Some(at);
            self.timers.push(Reverse((at, id)));
        }
    }

    /// The first timer that is still wanted. Most are cancelled by an acknowledgement, and finding
    /// that out here saves waking up for them.
    pub fn first_timer(&mut self) -> Option<(Instant, LinkId)> {
        loop {
            let Reverse((at, id)) = *self.timers.peek()?;
            if let Some(link) = self.get(id).filter(|link| link.armed == Some(at)) {
                if link.next_timeout().is_some_and(|wanted| wanted <= at) {
                    return Some((at, id));
                }
                link.armed = None;
            }
            self.timers.pop();
            self.arm(id);
        }
    }

    /// A link whose timer has run out.
    pub fn pop_expired(&mut self, now: Instant) -> Option<&mut Link> {
        let (_, id) = self.first_timer().filter(|&(at, _)| at <= now)?;
        self.timers.pop();
        let link = self.touch(id)?;
        link.armed = None;
        Some(link)
    }

    fn find(slots: &mut [Option<Box<Link>>], id: LinkId) -> Option<&mut Link> {
        slots.get_mut(handle_of(id).0)?.as_deref_mut().filter(|link| link.id == id)
    }
}
