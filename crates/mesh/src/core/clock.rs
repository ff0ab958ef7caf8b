//! Keeps a publish from leaving a node whose clock its neighbours do not share.
//!
//! The other keepers would refuse it, but this node's own store would not, and repair would then
//! spread a refused message with a wild date.

use std::time::Duration;

use base::Refusal;

use super::Core;
use crate::api::{MAX_AHEAD, MAX_BEHIND};
use crate::link::Link;

/// So many links can settle it: the first if all agree, or else the newest.
const JURY: usize = 5;
/// While it is in doubt, one link is made again this often.
const SECOND_OPINION: Duration = Duration::from_secs(2);

impl Core {
    pub(super) fn check_clock(&mut self) -> Result<(), Refusal> {
        let (now, is_due) = (self.now, self.now.instant >= self.next_clock_reading);
        let agrees = |link: &Link| {
            let theirs = link.clock + (now.instant - link.since);
            (theirs - MAX_BEHIND..=theirs + MAX_AHEAD).contains(&now.wall)
        };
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
