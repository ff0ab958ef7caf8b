//! How long a peer has gone on asking, after being told that it must first sign or serve.
//!
//! An honest node that cannot do so stops asking, which is all that tells it from a cheat.

use std::time::Duration;

use base::Instant;

const SECOND: Duration = Duration::from_secs(1);
/// A peer may ask again after this long, and has a second to hear the answer.
pub const LULL: Duration = Duration::from_secs(20);
/// Far longer than requests can be on their way.
const MOST_SECONDS: u8 = 60;
const MOST_LINKS: u8 = 5;
const MOST_REFUSALS: u32 = 100;

#[derive(Default)]
pub(crate) struct Insistence {
    seconds: u8,
    latest: Option<Instant>,
    /// Its refusals, the links that they came on, and when the latest of those was made.
    refusals: u32,
    links: u8,
    linked: Option<Instant>,
}

impl Insistence {
    pub fn on_refused(&mut self, now: Instant) {
        let gap = self.latest.map_or(Duration::MAX, |latest| now - latest);
        if gap >= SECOND {
            self.seconds = self.seconds.saturating_add((gap < LULL).into());
            self.latest = Some(now);
        }
    }

    /// Counts a refusal on the link that was made at `linked`. True if the peer has come back for
    /// many, again and again, which is how one that keeps hanging up insists.
    pub fn keeps_returning(&mut self, linked: Instant) -> bool {
        self.refusals = self.refusals.saturating_add(1);
        self.links =
            self.links.saturating_add((self.linked.replace(linked) != Some(linked)).into());
        self.links >= MOST_LINKS && self.refusals >= MOST_REFUSALS
    }

    pub fn is_defiant(&self) -> bool {
        self.seconds >= MOST_SECONDS
    }
}
