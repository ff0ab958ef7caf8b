//! A node that never signs a checkpoint, and hangs up in the hope of a clean slate.
//!
//! It serves its neighbours, so that only the missing signature can give it away.

use std::time::Duration;

use base::{Instant, Map, Now, Refusal};
use mesh::{Frame, Input, LinkId, Output};

use super::{Filter, Pass};

/// A link gets this long to be of use before a refusal ends it.
const TRIAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct NonSigner {
    opened: Map<LinkId, Instant>,
}

impl Filter for NonSigner {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, .. } => drop(self.opened.insert(link, now.instant)),
            Input::LinkDown { link } => drop(self.opened.swap_remove(&link)),
            Input::Frame { frame: Frame::Ledger(_), .. } => return,
            Input::Frame {
                link,
                frame: Frame::Refused { reason: Refusal::Throttled | Refusal::OverQuota, .. },
            } if self.opened.get(&link).is_some_and(|&at| now.instant - at >= TRIAL) => {
                self.opened.swap_remove(&link);
                pass.inward(input);
                pass.outward(Output::Close { link });
                return pass.inward(Input::LinkDown { link });
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Send { frame: Frame::Ledger(_), .. } => return,
            Output::Close { link } => drop(self.opened.swap_remove(&link)),
            _ => {}
        }
        pass.outward(output);
    }
}
