//! Getting the directory, from a bootstrap address or from a node that it refers us to.
//!
//! A node hands out whole directories at a bounded rate, and refers other newcomers to its own
//! links. So a crowd that comes through one address costs it little more than a handshake each.

use std::net::SocketAddr;
use std::time::Duration;

use base::{COPIES, Instant};

use crate::core::Core;
use crate::link::Link;
use crate::overlay::dial::DIALING;
use crate::wire::frame::{Contact, Contacts};

/// The wait after a try. It doubles with each try of the bootstrap addresses, up to 16 s.
const PAUSE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u8 = 4;
const MAX_REFERRALS: usize = 12;

#[derive(Default)]
pub struct Joining {
    pub bootstrap: Vec<SocketAddr>,
    /// The newest last.
    referrals: Vec<Contact>,
    tries: u8,
    next: Instant,
}

impl Core {
    fn knows_stores(&self) -> bool {
        self.gossip.directory().len() >= COPIES
    }

    /// A node that has a directory tries that first, and so spares the address that all share.
    pub(crate) fn postpone_joining(&mut self) {
        if self.knows_stores() {
            let joining = &mut self.dials.joining;
            (joining.referrals, joining.tries) = (Vec::new(), 0);
            joining.next = self.now.instant + DIALING;
        }
    }

    pub(crate) fn join(&mut self) {
        if self.has_neighbours() {
            self.postpone_joining();
        }
        let (now, joining) = (self.now.instant, &mut self.dials.joining);
        if now < joining.next {
            return;
        }
        if let Some(Contact { id, address }) = joining.referrals.pop() {
            joining.next = now + PAUSE;
            return self.dial(Some(id), address, DIALING);
        }
        joining.next = now + (PAUSE * (1 << joining.tries)).mul_f32(0.5 + self.rng.f32());
        joining.tries = MAX_DOUBLINGS.min(joining.tries + 1);
        for address in joining.bootstrap.clone() {
            if !self.links.all().any(|link| link.reached_at == address) {
                self.dial(None, address, DIALING);
            }
        }
    }

    /// A member that we dialed has either let us `stay`, or sent us on to `contacts`.
    pub(crate) fn on_referral(&mut self, stay: bool, contacts: &[Contact]) {
        if self.knows_stores() {
            return;
        }
        let (now, joining) = (self.now.instant, &mut self.dials.joining);
        if stay {
            (joining.tries, joining.next) = (0, now + DIALING);
        } else if !contacts.is_empty() && self.links.open.len() == 1 {
            joining.referrals.extend(contacts);
            joining.referrals.drain(..joining.referrals.len().saturating_sub(MAX_REFERRALS));
            joining.next = now;
        }
    }

    /// Members that a newcomer could get the directory from.
    pub(crate) fn referrals(&mut self) -> Contacts {
        let informed = |it: &&Link| it.member && self.gossip.is_informed(&it.peer);
        let known = self.links.all().filter(informed).filter_map(Link::contact);
        let mut contacts = self.rng.choose_multiple(known, Contacts::new().capacity());
        self.rng.shuffle(&mut contacts);
        contacts.into_iter().collect()
    }
}
