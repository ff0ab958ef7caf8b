//! Which of the connections that have shown no token makes way for another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Guests that are heard at once. Each may hold a request's head and a TLS handshake in memory.
pub const MAX_HEARD: usize = 2048;
/// Time to show a token, however many others wait.
const GRACE: Duration = Duration::from_millis(500);

/// An IPv4 address, or the IPv6 network that one subscriber has.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Origin(IpAddr);

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
            it => it,
        })
    }
}

/// One origin's guests by the order of entering, with the end of each one's grace.
type Party = BTreeMap<u64, (Instant, CancellationToken)>;

#[derive(Default)]
pub struct Guests {
    parties: HashMap<Origin, Party>,
    /// The last is the largest party, or of those the one that came first.
    ranks: BTreeSet<(usize, Reverse<u64>, Origin)>,
    count: usize,
    /// How many more have been shown out than have shown a token, since there last was room for a while.
    in_vain: usize,
    shown_out_at: Option<Instant>,
}

impl Guests {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add(&mut self, now: Instant, origin: Origin, number: u64, evicted: CancellationToken) {
        self.change(origin, |party| party.insert(number, (now + GRACE, evicted)));
    }

    pub fn remove(&mut self, origin: Origin, number: u64) {
        self.change(origin, |party| party.remove(&number));
    }

    /// It has shown a token.
    pub fn admit(&mut self, origin: Origin, number: u64) {
        self.in_vain = self.in_vain.saturating_sub(1);
        self.remove(origin, number);
    }

    pub fn is_flood(&self, now: Instant) -> bool {
        self.in_vain(now) > MAX_HEARD
    }

    fn in_vain(&self, now: Instant) -> usize {
        self.shown_out_at.filter(|at| now <= *at + 2 * GRACE).map_or(0, |_| self.in_vain)
    }

    /// Ends the oldest connection of the largest party, or says when to try again.
    ///
    /// The grace keeps a crowd of honest clients from evicting each other. In a flood of connections
    /// that never show a token, it would only keep newcomers waiting behind those.
    pub fn show_out(&mut self, now: Instant) -> Result<(), Instant> {
        let &(_, Reverse(number), origin) = self.ranks.last().ok_or(now + GRACE)?;
        let (due, evicted) = &self.parties[&origin][&number];
        if now < *due && (self.count < MAX_HEARD || !self.is_flood(now)) {
            return Err(*due);
        }
        evicted.cancel();
        self.remove(origin, number);
        (self.in_vain, self.shown_out_at) = ((self.in_vain(now) + 1).min(2 * MAX_HEARD), Some(now));
        Ok(())
    }

    fn change<T>(&mut self, origin: Origin, change: impl FnOnce(&mut Party) -> T) {
        let rank = |party: &Party| Some((party.len(), Reverse(*party.keys().next()?), origin));
        let party = self.parties.entry(origin).or_default();
        rank(party).inspect(|it| _ = self.ranks.remove(it));
        self.count -= party.len();
        change(party);
        self.count += party.len();
        match rank(party) {
            Some(rank) => _ = self.ranks.insert(rank),
            None => _ = self.parties.remove(&origin),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `count` guests in as fast as a full door does, and moves `now` on by their waits.
    fn come(guests: &mut Guests, now: &mut Instant, from: &str, count: usize) -> CancellationToken {
        let (origin, evicted) = (from.parse::<IpAddr>().unwrap().into(), CancellationToken::new());
        for _ in 0..count {
            while guests.count() >= MAX_HEARD {
                *now = guests.show_out(*now).err().unwrap_or(*now);
            }
            let last = guests.parties.values().filter_map(|it| it.keys().next_back()).max();
            guests.add(*now, origin, last.map_or(0, |it| it + 1), evicted.clone());
        }
        evicted
    }

    #[test]
    fn a_flood_keeps_nobody_waiting_and_evicts_only_its_own() {
        let (mut guests, mut now) = (Guests::default(), Instant::now());
        let slow = come(&mut guests, &mut now, "2001:db8:1::1", 1);
        come(&mut guests, &mut now, "2001:db8:2::1", 3 * MAX_HEARD);
        let before = now;
        for host in 0..3 * MAX_HEARD {
            come(&mut guests, &mut now, &format!("2001:db8:2::{host:x}"), 1);
        }
        assert!(now == before && !slow.is_cancelled());
    }

    #[test]
    fn a_crowd_has_its_grace_again_once_a_flood_is_over() {
        let (mut guests, mut now) = (Guests::default(), Instant::now());
        come(&mut guests, &mut now, "192.0.2.1", 3 * MAX_HEARD);
        now += 3 * GRACE;
        come(&mut guests, &mut now, "192.0.2.1", MAX_HEARD);
        assert_eq!(guests.show_out(now), Err(now + GRACE));
    }
}
