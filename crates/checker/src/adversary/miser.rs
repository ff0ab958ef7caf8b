//! Nodes that sign for what they take, and serve nothing or as little as they can.
//!
//! They refuse aloud, since silence counts more heavily against a peer, and they blame the keepers.

use std::time::Duration;

use base::{Instant, Map, Now, Refusal};
use mesh::frame::Request;
use mesh::{Frame, Input, LinkId, Output};

use super::{Filter, Pass};

const EXCUSE: Refusal = Refusal::Unreachable;
/// The ratio check passes a second in which anything was served and nothing dropped.
const TOKEN_SERVICE: Duration = Duration::from_millis(900);

pub(super) struct Miser {
    /// For a minimal server: when each link is next served.
    turns: Option<Map<LinkId, Instant>>,
}

impl Miser {
    pub fn freeloader() -> Self {
        Self { turns: None }
    }

    pub fn minimal_server() -> Self {
        Self { turns: Some(Map::default()) }
    }

    fn serves(&mut self, now: Instant, link: LinkId) -> bool {
        let Some(turns) = &mut self.turns else { return false };
        turns.retain(|_, next| *next > now);
        !turns.contains_key(&link) && turns.insert(link, now + TOKEN_SERVICE).is_none()
    }
}

impl Filter for Miser {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Frame { link, frame: Frame::Request(Request { id, ref targets, .. }) }
                if !self.serves(now.instant, link) =>
            {
                let slots = (1 << targets.len()) - 1;
                let frame = Frame::Refused { id, slots, reason: EXCUSE };
                pass.outward(Output::Send { link, frame });
            }
            Input::Frame { link, frame: Frame::Subscribe { topic, stream, .. } } => {
                let frame = Frame::Ended { topic, stream, reason: EXCUSE };
                pass.outward(Output::Send { link, frame });
            }
            Input::Frame {
                link,
                frame: Frame::Refused { reason: Refusal::Throttled | Refusal::OverQuota, .. },
            } => {
                // Its token service was not enough, so it does the next thing that it is asked.
                self.turns.as_mut().and_then(|turns| turns.swap_remove(&link));
                pass.inward(input);
            }
            other => pass.inward(other),
        }
    }
}
