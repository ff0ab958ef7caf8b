//! Which handshakes to answer. A key is known only once its handshake is paid for, so neighbours
//! are told from strangers by address, and draw on a budget that strangers cannot touch.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use base::Set;

use super::budget::Budget;

/// For strangers, and again for neighbours. A handshake costs about 0.2 ms, and 40,000 nodes
/// must get through one bootstrap address in two minutes.
const HANDSHAKES_PER_SECOND: u64 = 500;
const BURST: Duration = Duration::from_secs(1);
/// Handshakes under way at which strangers are refused. Neighbours are at twice this.
const MAX_HANDSHAKES: usize = 128;
/// Connections of any kind at which strangers are refused. Neighbours are at twice this.
const MAX_CONNECTIONS: usize = 1024;
const MAX_NEIGHBOURS: usize = 1024;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    /// Make the caller prove its address first, which costs us no state.
    Validate,
    Refuse,
}

pub struct Admission {
    /// Oldest first.
    neighbours: Set<SocketAddr>,
    for_strangers: Budget,
    for_neighbours: Budget,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        let budget = || Budget::new(HANDSHAKES_PER_SECOND, BURST, now);
        Self { neighbours: Set::default(), for_strangers: budget(), for_neighbours: budget() }
    }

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
        let calm = self.for_strangers.used(now) < BURST / 2
            && handshakes < MAX_HANDSHAKES / 2
            && connections < MAX_CONNECTIONS;
        if !calm && !validated {
            return Verdict::Validate;
        }
        let fits =
            |times| handshakes < times * MAX_HANDSHAKES && connections < times * MAX_CONNECTIONS;
        let accepted = (fits(1) && self.for_strangers.try_spend(now, 1))
            || (fits(2)
                && self.neighbours.contains(&caller)
                && self.for_neighbours.try_spend(now, 1));
        if accepted { Verdict::Accept } else { Verdict::Refuse }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_bounded_and_leaves_room_for_neighbours() {
        let now = Instant::now();
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let mut admission = Admission::new(now);
        admission.remember(address(1));
        let mut judge = |port, validated| admission.judge(now, address(port), validated, 0, 0);
        let accepted = (2..10_000).filter(|&port| judge(port, true) == Verdict::Accept).count();
        assert_eq!(accepted as u64, HANDSHAKES_PER_SECOND + 1);
        assert_eq!(judge(1, false), Verdict::Validate, "anyone can claim a neighbour's address");
        assert_eq!(judge(1, true), Verdict::Accept);
    }
}
