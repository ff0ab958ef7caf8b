//! Keeps a publish from leaving a node whose clock no neighbour shares.
//!
//! The other keepers would refuse it, but this node's own store would not, and repair would then
//! spread a refused message with a wild date.

use std::time::Duration;

use base::Refusal;

use super::Core;
use crate::api::{MAX_AHEAD, MAX_BEHIND};
use crate::link::Link;

/// While it is in doubt, one link is made again this often.
const SECOND_OPINION: Duration = Duration::from_secs(5);

impl Core {
    pub(super) fn check_clock(&mut self) -> Result<(), Refusal> {
        let now = self.now;
        let agrees = |link: &Link| {
            let theirs = link.clock + (now.instant - link.since);
            (theirs - MAX_BEHIND..=theirs + MAX_AHEAD).contains(&now.wall)
        };
        let members = || self.links.iter().filter(|(_, link)| link.is_ready() && link.member);
        if members().any(|(_, link)| agrees(link)) {
            return Ok(());
        }
        let is_due = now.instant >= self.next_clock_reading;
        let Some((oldest, _)) = members().min_by_key(|(_, link)| link.since) else {
            // The last link may be the one that is being made again.
            return if is_due { Ok(()) } else { Err(Refusal::OwnClock) };
        };
        // A peer's clock is read only at the greeting, so it may have been put right since.
        if is_due {
            self.next_clock_reading = now.instant + SECOND_OPINION;
            self.close(oldest, "to compare clocks again");
        }
        Err(Refusal::OwnClock)
    }
}
