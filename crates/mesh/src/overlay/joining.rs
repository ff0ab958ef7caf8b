//! Getting the directory, from a bootstrap address or from a node that it refers us to.
//!
//! A node hands out whole directories at a bounded rate, and refers other newcomers to its own
//! links. So a crowd that comes through one address costs it little more than a handshake each.
//!
//! A store that has a directory still calls its bootstrap addresses now and then. Either side may
//! be cut off from the other with no way to know it.

use std::net::SocketAddr;
use std::time::Duration;

use base::Instant;
use membership::Directory;

use super::Context;
use super::dialer::{DIALING, Dial};
use crate::link::{Link, Links};
use crate::wire::meeting::{Contact, Contacts};

/// The wait after a try. It doubles with each try of the bootstrap addresses, up to 16 s.
const PAUSE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u8 = 4;
const MAX_REFERRALS: usize = 12;
/// Between such calls: so long, and a second for each store, so that an address gets one a second at most.
const CALL_EVERY: Duration = Duration::from_secs(30);

pub struct Joining {
    bootstrap: Vec<SocketAddr>,
    /// The newest last.
    referrals: Vec<Contact>,
    tries: u8,
    next: Instant,
    next_call: Option<Instant>,
}

impl Joining {
    pub fn new(bootstrap: Vec<SocketAddr>) -> Self {
        Self { bootstrap, referrals: Vec::new(), tries: 0, next: Instant(0), next_call: None }
    }

    pub fn set_bootstrap(&mut self, now: Instant, bootstrap: Vec<SocketAddr>) {
        if bootstrap != self.bootstrap {
            (self.bootstrap, self.tries, self.next) = (bootstrap, 0, self.next.min(now + PAUSE));
        }
    }

    /// The bootstrap addresses that it is time to call, of those at which `directory` lists no store.
    /// While a keeper is missing the directory may be old, and another key may be at a listed address.
    pub fn calls(
        &mut self,
        now: Instant,
        directory: &Directory,
        turn: u64,
        lacks_keeper: impl FnOnce() -> bool,
    ) -> Vec<SocketAddr> {
        let pause = CALL_EVERY + Duration::from_secs(directory.len() as u64);
        let first = now + CALL_EVERY + Duration::from_secs(turn % pause.as_secs());
        if now < *self.next_call.get_or_insert(first) {
            return Vec::new();
        }
        self.next_call = Some(now + pause);
        let in_doubt = lacks_keeper();
        let is_due = |address: &_| in_doubt || directory.stores().all(|it| it.address != *address);
        self.bootstrap.iter().copied().filter(is_due).collect()
    }

    /// A node that has a directory tries that first, and so spares the address that all share.
    pub fn postpone(&mut self, now: Instant) {
        (self.referrals, self.tries, self.next) = (Vec::new(), 0, now + DIALING);
    }

    pub fn dials(&mut self, now: Instant, links: &Links, rng: &mut fastrand::Rng) -> Vec<Dial> {
        if now < self.next {
            return Vec::new();
        }
        // They have pauses of their own.
        let pressing = |dial| Dial { pressing: true, ..dial };
        if let Some(contact) = self.referrals.pop() {
            self.next = now + PAUSE;
            return vec![pressing(Dial::to(contact))];
        }
        self.next = now + (PAUSE * (1 << self.tries)).mul_f32(0.5 + rng.f32());
        self.tries = MAX_DOUBLINGS.min(self.tries + 1);
        let unlinked = |address: &_| links.all().all(|link| link.reached_at != *address);
        self.bootstrap.iter().copied().filter(unlinked).map(Dial::at).map(pressing).collect()
    }

    /// A member that we dialed, for want of a directory, has let us stay.
    pub fn on_admitted(&mut self, now: Instant) {
        (self.tries, self.next) = (0, now + DIALING);
    }

    /// Our only link has sent us on to `contacts`.
    pub fn on_referred(&mut self, now: Instant, contacts: &[Contact]) {
        if !contacts.is_empty() {
            self.referrals.extend(contacts);
            self.referrals.drain(..self.referrals.len().saturating_sub(MAX_REFERRALS));
            self.next = now;
        }
    }
}

/// Members that a newcomer could get the directory from.
pub fn referrals(cx: &Context, rng: &mut fastrand::Rng) -> Contacts {
    let informed = |it: &&Link| it.member && cx.gossip.is_informed(&it.peer);
    let known = cx.links.all().filter(informed).filter_map(Link::contact);
    let mut contacts = rng.choose_multiple(known, Contacts::new().capacity());
    rng.shuffle(&mut contacts);
    contacts.into_iter().collect()
}
