//! Reaching a store at one of its further addresses.
//!
//! A dial to its main address goes with a knock at each of the others. Only one that answers is dialed,
//! so further addresses cost a node no more dials, and whoever else is there gets 14 bytes.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map};
use membership::Directory;

use super::dialer::Dial;
use super::scope::is_private;
use super::whereabouts::Whereabouts;

const ANSWER_LASTS: Duration = Duration::from_secs(60);

/// The addresses that have answered, and when.
#[derive(Default)]
pub struct Further(Map<SocketAddr, Instant>);

impl Further {
    /// The other addresses that this node may try, if `dial` is to a store's main one.
    pub fn of(dial: &Dial, directory: &Directory, own: &Whereabouts) -> Vec<SocketAddr> {
        let store = dial.peer.and_then(|id| directory.ever_listed(&id));
        let Some(store) = store.filter(|it| it.address == dial.address) else { return Vec::new() };
        let is_near = is_private(store.address.ip()) || own.is_beside(store);
        let others = directory.addresses(store).into_iter().filter(|it| *it != store.address);
        others.filter(|it| is_near || !is_private(it.ip())).collect()
    }

    /// Where to dial in place of `dial`, if anywhere.
    pub fn instead(
        &self,
        dial: &Dial,
        directory: &Directory,
        own: &Whereabouts,
    ) -> Option<SocketAddr> {
        let all = (!self.0.is_empty()).then(|| Self::of(dial, directory, own))?;
        all.into_iter().find(|it| self.0.contains_key(it))
    }

    pub fn on_knock_answered(&mut self, now: Instant, address: SocketAddr) {
        self.0.insert(address, now);
    }

    pub fn on_dial_failed(&mut self, address: SocketAddr) {
        self.0.swap_remove(&address);
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, at| now - *at < ANSWER_LASTS);
        self.0.shrink_to_fit();
    }
}
