//! Partners that we have no link to.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId};

use super::dialer::Dial;
use crate::wire::meeting::Contact;

/// The oldest is forgotten first.
pub const MAX_ABSENT: usize = 4096;
/// How long a partner that is missed is dialed often, and how long at all.
const HOPEFUL: Duration = Duration::from_secs(30 * 60);
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);
const SLOW_REDIAL: Duration = Duration::from_secs(30);

struct Missed {
    address: SocketAddr,
    since: Instant,
    /// Its checkpoint may differ from ours.
    pressing: bool,
}

/// A partner is in at most one of the two tables.
#[derive(Default)]
pub struct Absent {
    /// Dialed until they answer.
    missed: Map<NodeId, Missed>,
    /// No longer neighbours, but they hold a checkpoint with us. Dialed after our next start.
    parted: Map<NodeId, SocketAddr>,
}

impl Absent {
    pub fn miss(&mut self, now: Instant, Contact { id, address }: Contact, pressing: bool) {
        self.parted.shift_remove(&id);
        let pressing = pressing || self.missed.get(&id).is_some_and(|it| it.pressing);
        self.missed.insert(id, Missed { address, since: now, pressing });
        self.missed.drain(..self.missed.len().saturating_sub(MAX_ABSENT));
    }

    pub fn part(&mut self, Contact { id, address }: Contact) {
        if !self.missed.contains_key(&id) {
            self.parted.insert(id, address);
            self.parted.drain(..self.parted.len().saturating_sub(MAX_ABSENT / 4));
        }
    }

    /// Takes another node's word that `contact` was our partner. Returns whether that is news.
    pub fn recall(&mut self, now: Instant, contact: Contact) -> bool {
        let news = !self.contains(&contact.id) && self.missed.len() < MAX_ABSENT;
        if news {
            self.miss(now, contact, false);
        }
        news
    }

    /// Both ends have seen each other's checkpoint.
    pub fn on_met(&mut self, peer: &NodeId) {
        self.missed.shift_remove(peer);
        self.parted.shift_remove(peer);
        if self.missed.is_empty() {
            self.missed.shrink_to_fit();
        }
    }

    pub fn contains(&self, peer: &NodeId) -> bool {
        self.missed.contains_key(peer) || self.parted.contains_key(peer)
    }

    pub fn all(&self) -> impl Iterator<Item = Contact> {
        let missed = self.missed.iter().map(|(&id, it)| Contact { id, address: it.address });
        self.parted.iter().map(|(&id, &address)| Contact { id, address }).chain(missed)
    }

    pub fn dials(&mut self, now: Instant) -> impl Iterator<Item = Dial> {
        self.missed.retain(|_, it| now - it.since < REMEMBERED);
        self.missed.iter().map(move |(&id, &Missed { address, since, pressing })| {
            let dial = Dial::to(Contact { id, address });
            let pause = if now - since < HOPEFUL { dial.pause } else { SLOW_REDIAL };
            Dial { pressing, pause, ..dial }
        })
    }
}
