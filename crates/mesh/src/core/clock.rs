//! Keeps a publish from leaving a node whose clock its neighbours do not share.
//!
//! The other keepers would refuse it, but this node's own store would not, and repair would then
//! spread a refused message with a wild date.

use std::time::Duration;

use base::{NodeId, Now, Refusal, Set};

use super::Core;
use crate::api::{MAX_AHEAD, MAX_BEHIND};
use crate::link::Link;

/// So many links can settle it: the first if all agree, or else the newest.
const JURY: usize = 5;
/// While it is in doubt, one link is made again this often.
const SECOND_OPINION: Duration = Duration::from_secs(2);
/// Our own clock has moved once it is this far from where it would have been.
const STEP: Duration = Duration::from_secs(600);
const MAX_WITNESSES: usize = 64;

/// Peers that have shared our clock since it last moved. If one differs now, it is its own that has.
pub(super) struct Witnesses {
    since: Now,
    peers: Set<NodeId>,
}

impl Witnesses {
    pub fn new(since: Now) -> Self {
        Self { since, peers: Set::default() }
    }

    fn forget_if_moved(&mut self, now: Now) {
        let steady = self.since.wall + (now.instant - self.since.instant);
        if !(steady - STEP..=steady + STEP).contains(&now.wall) {
            *self = Self::new(now);
        }
    }

    pub fn on_greeted(&mut self, now: Now, link: &Link) {
        self.forget_if_moved(now);
        if link.member && shares_clock(now, link) && self.peers.len() < MAX_WITNESSES {
            self.peers.insert(link.peer);
        }
    }
}

fn shares_clock(now: Now, link: &Link) -> bool {
    let theirs = link.clock + (now.instant - link.since);
    (theirs - MAX_BEHIND..=theirs + MAX_AHEAD).contains(&now.wall)
}

impl Core {
    pub(super) fn check_clock(&mut self) -> Result<(), Refusal> {
        let (now, is_due) = (self.now, self.now.instant >= self.next_clock_reading);
        self.clock_witnesses.forget_if_moved(now);
        let witnesses = &self.clock_witnesses.peers;
        let agrees = |link: &Link| shares_clock(now, link) || witnesses.contains(&link.peer);
        let members = || self.links.iter().filter(|(_, link)| link.is_ready() && link.member);
        if is_due && members().take(JURY).all(|(_, link)| agrees(link)) {
            return Ok(());
        }
        let mut votes: Vec<_> = members().map(|(id, it)| (it.since, id, agrees(it))).collect();
        votes.sort_unstable_by_key(|vote| vote.0);
        let newest = &votes[votes.len().saturating_sub(JURY)..];
        let carries = |votes: &[(_, _, bool)]| {
            !votes.is_empty() && 2 * votes.iter().filter(|vote| vote.2).count() >= votes.len()
        };
        if carries(&votes) || carries(newest) {
            return Ok(());
        }
        // A peer's clock is read only at the greeting, so it may have been put right since.
        if is_due && let Some(&(_, oldest, _)) = votes.iter().find(|vote| !vote.2) {
            self.next_clock_reading = now.instant + SECOND_OPINION;
            self.close(oldest, "to compare clocks again");
        }
        Err(Refusal::OwnClock)
    }
}
