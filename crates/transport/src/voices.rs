//! What the links together say of this node's line.
//!
//! A peer can make its own round trips as long as it likes, and as many. So each family of
//! operators has one voice, strangers have none, and the middle voice counts.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{Instant, OperatorId};
use mesh::LinkId;

/// The links that were heard last are kept, and so many of one family.
const LINKS: usize = 12;
const LINKS_OF_A_FAMILY: usize = 3;
/// An older round trip says nothing of the line as it is.
pub const FRESH: Duration = Duration::from_secs(3);

/// A link to a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Voice {
    link: LinkId,
    family: u64,
}

impl Voice {
    pub fn new(link: LinkId, family: OperatorId) -> Self {
        Self { link, family: u64::from_le_bytes(*family.0.first_chunk().expect("an id is longer")) }
    }

    pub fn family(self) -> u64 {
        self.family
    }
}

/// A link's shortest round trip, how much longer its latest was, and its jitter.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub shortest: Duration,
    pub excess: Duration,
    pub jitter: Duration,
}

#[derive(Default)]
pub struct Voices {
    /// Oldest first.
    heard: ArrayVec<(Voice, Instant, Sample), LINKS>,
    /// The family whose loss was counted last.
    lost: Option<u64>,
    /// The same for a late proof.
    late: Option<u64>,
    resent: Option<Voice>,
}

impl Voices {
    /// Takes a sample, and returns the middle one.
    pub fn hear(&mut self, now: Instant, voice: Voice, sample: Sample) -> Sample {
        self.forget(voice.link);
        let mut kin = (0..self.heard.len()).filter(|&at| self.heard[at].0.family == voice.family);
        match kin.next() {
            Some(oldest) if 1 + kin.count() == LINKS_OF_A_FAMILY => _ = self.heard.remove(oldest),
            _ if self.heard.is_full() => _ = self.heard.remove(0),
            _ => {}
        }
        self.heard.push((voice, now, sample));

        let fresh = self.heard.iter().filter(|it| now - it.1 < FRESH);
        let mut fresh: ArrayVec<_, LINKS> = fresh.map(|it| (it.0.family, it.2)).collect();
        fresh.sort_unstable_by_key(|it| it.0);
        let families = fresh.chunk_by(|a, b| a.0 == b.0);
        let families: ArrayVec<_, LINKS> =
            families.map(|links| middle(links.iter().map(|it| it.1))).collect();
        if families.len() == 1 && !self.is_alone(voice) {
            // The others are quiet, and so do not bear it out.
            return Sample { excess: Duration::ZERO, ..families[0] };
        }
        middle(families.iter().copied())
    }

    /// Whether a loss counts. A family's losses do not, until another has had one.
    pub fn counts_loss(&mut self, voice: Voice) -> bool {
        self.lost.replace(voice.family) != Some(voice.family) || self.is_alone(voice)
    }

    /// The same for a proof that came after its acknowledgement.
    pub fn counts_late_proof(&mut self, voice: Voice) -> bool {
        self.late.replace(voice.family) != Some(voice.family) || self.is_alone(voice)
    }

    /// The same for a segment that had to be sent again. One link's never count twice in a row.
    pub fn counts_resend(&mut self, voice: Voice) -> bool {
        let last = self.resent.replace(voice);
        last != Some(voice)
            && (last.is_none_or(|it| it.family != voice.family) || self.is_alone(voice))
    }

    pub fn forget(&mut self, link: LinkId) {
        self.heard.retain(|it| it.0.link != link);
    }

    fn is_alone(&self, voice: Voice) -> bool {
        self.heard.iter().all(|it| it.0.family == voice.family)
    }
}

/// Of two, the lower.
fn middle(samples: impl Iterator<Item = Sample> + Clone) -> Sample {
    let of = |part: fn(Sample) -> Duration| {
        let mut all: ArrayVec<_, LINKS> = samples.clone().map(part).collect();
        all.sort_unstable();
        all[(all.len() - 1) / 2]
    };
    Sample {
        shortest: of(|it| it.shortest),
        excess: of(|it| it.excess),
        jitter: of(|it| it.jitter),
    }
}
