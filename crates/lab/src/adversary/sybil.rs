//! A throwaway identity. Once its user has moved on, it lasts only to answer what was asked, and
//! leaves the nodes' places to its successors.

use std::time::Duration;

use base::{Instant, Now};
use mesh::{Command, Input, Output};

use super::{Filter, Pass};

const ABANDONED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sybil {
    last_asked: Option<Instant>,
}

impl Filter for Sybil {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        if let Input::Command { command: Command::Publish(_) | Command::History { .. }, .. } = input
        {
            self.last_asked = Some(now.instant);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        let abandoned = self.last_asked.is_some_and(|at| now.instant - at > ABANDONED);
        match output {
            Output::Dial { address, .. } if abandoned => pass.inward(Input::DialFailed { address }),
            other => pass.outward(other),
        }
    }
}
