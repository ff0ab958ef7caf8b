//! Which handshakes to answer. A key is known only once its handshake is paid for, so neighbours
//! are told from strangers by address, and draw on a budget that strangers cannot touch.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};

use base::{Bucket, Instant, Map, Rate, Set};

/// For strangers, and again for neighbours. A handshake costs about 0.2 ms, and 40,000 nodes
/// must get through one bootstrap address in two minutes.
const HANDSHAKES: Rate = Rate::new(500.0, 500.0);
/// Handshakes under way at which strangers are refused. Neighbours are at twice this.
const MAX_HANDSHAKES: usize = 256;
/// Links of any kind at which strangers are refused. Neighbours are at twice this.
const MAX_CONNECTIONS: usize = 8192;
const MAX_NEIGHBOURS: usize = 8192;
/// For the strangers of one other machine, since each answer costs traffic. Machines share so many
/// buckets, by a secret hash.
const FROM_ONE_MACHINE: Rate = Rate::new(4.0, 1024.0);
const MACHINES: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    /// Make the caller prove its address first, which costs us no state.
    Validate,
    Refuse,
}

#[derive(Default)]
pub struct Admission {
    /// Oldest first.
    neighbours: Set<SocketAddr>,
    for_strangers: Bucket,
    for_neighbours: Bucket,
    for_machines: Map<usize, Bucket>,
    hasher: RandomState,
}

impl Admission {
    pub fn remember(&mut self, neighbour: SocketAddr) {
        if self.neighbours.insert(neighbour) && self.neighbours.len() > MAX_NEIGHBOURS {
            self.neighbours.shift_remove_index(0);
        }
    }

    pub fn judge(
        &mut self,
        now: Instant,
        caller: SocketAddr,
        validated: bool,
        handshakes: usize,
        connections: usize,
    ) -> Verdict {
        let machine = match caller.ip() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()),
            IpAddr::V6(ip) => ip.to_bits() >> 64 << 64,
        };
        let machine =
            self.for_machines.entry(self.hasher.hash_one(machine) as usize % MACHINES).or_default();
        let cost = if caller.ip().is_loopback() { 0.0 } else { 1.0 };
        // So a forged sender cannot use up the rest.
        let calm = machine.left(now, FROM_ONE_MACHINE) > FROM_ONE_MACHINE.burst / 2.0
            && self.for_strangers.left(now, HANDSHAKES) > HANDSHAKES.burst / 2.0
            && handshakes < MAX_HANDSHAKES / 2
            && connections < MAX_CONNECTIONS;
        if !calm && !validated {
            return Verdict::Validate;
        }
        let fits =
            |times| handshakes < times * MAX_HANDSHAKES && connections < times * MAX_CONNECTIONS;
        let accepted = (fits(1)
            && machine.take(now, FROM_ONE_MACHINE, cost)
            && self.for_strangers.take(now, HANDSHAKES, 1.0))
            || (fits(2)
                && self.neighbours.contains(&caller)
                && self.for_neighbours.take(now, HANDSHAKES, 1.0));
        if accepted { Verdict::Accept } else { Verdict::Refuse }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_machine_gets_a_few_handshakes_a_second_whatever_its_ports() {
        let mut admission = Admission::default();
        let mut judge = |port: u16, validated| {
            let (now, caller) = (Instant(u64::from(port) * 5000), ([192, 0, 2, 1], port).into());
            admission.judge(now, caller, validated, 0, 0) == Verdict::Accept
        };
        // For a hundred seconds each. A caller that only claims the address leaves half.
        assert!((0..20_000).filter(|&port| judge(port, false)).count() <= 512 + 400);
        assert!(
            (500..=513 + 400).contains(&(20_000..40_000).filter(|&port| judge(port, true)).count())
        );
    }

    #[test]
    fn a_flood_is_bounded_and_leaves_room_for_neighbours() {
        let now = Instant(0);
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let mut admission = Admission::default();
        admission.remember(address(1));
        let mut judge = |port, validated| admission.judge(now, address(port), validated, 0, 0);
        let accepted = (2..10_000).filter(|&port| judge(port, true) == Verdict::Accept).count();
        assert_eq!(accepted as f64, HANDSHAKES.burst);
        assert_eq!(judge(1, false), Verdict::Validate, "anyone can claim a neighbour's address");
        assert_eq!(judge(1, true), Verdict::Accept);
    }
}
