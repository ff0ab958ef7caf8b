//! What work costs, in weighted units.

use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

const RELAY_PER_KIB: u64 = 1;
const SEND_PER_KIB: u64 = 1;
const STORE_PER_KIB: u64 = 4;

/// Units by kind of work. Arithmetic saturates, since sizes and hop counts come from peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Price {
    pub relay: u64,
    pub send: u64,
    pub store: u64,
}

impl Price {
    /// Forwarding `bytes` over `hops` further links.
    pub fn relay(bytes: usize, hops: u64) -> Self {
        Self { relay: (RELAY_PER_KIB * started_kib(bytes)).saturating_mul(hops), ..Self::default() }
    }

    /// Handing over `bytes` of live messages or history.
    pub fn send(bytes: usize) -> Self {
        Self { send: SEND_PER_KIB * started_kib(bytes), ..Self::default() }
    }

    /// Keeping one copy of `bytes`.
    pub fn store(bytes: usize) -> Self {
        Self { store: STORE_PER_KIB * started_kib(bytes), ..Self::default() }
    }

    #[inline]
    pub fn total(&self) -> u64 {
        self.relay.saturating_add(self.send).saturating_add(self.store)
    }

    /// Combines two prices kind by kind.
    #[inline]
    pub fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            relay: combine(self.relay, other.relay),
            send: combine(self.send, other.send),
            store: combine(self.store, other.store),
        }
    }
}

impl Add for Price {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl AddAssign for Price {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

fn started_kib(bytes: usize) -> u64 {
    bytes.div_ceil(1024).max(1) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_started_kib_is_charged() {
        assert_eq!([0, 1024, 1025].map(|bytes| Price::store(bytes).total()), [4, 4, 8]);
        let price = Price::relay(2000, 3) + Price::send(1);
        assert_eq!(price, Price { relay: 6, send: 1, store: 0 });
        assert_eq!((Price::relay(usize::MAX, u64::MAX) + price).total(), u64::MAX);
    }
}
