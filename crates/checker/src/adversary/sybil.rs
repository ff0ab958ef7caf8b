//! A throwaway identity. It seeks neighbours only while its user asks for work, and so leaves the
//! nodes' places to its successors.

use std::time::Duration;

use base::{Instant, Map, Now, Refusal, Set};
use mesh::{Call, Command, Input, LinkId, Output, Reply};

use super::{Filter, Pass};

/// How long it waits for its first request, and for each later one.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sybil {
    wanted_until: Option<Instant>,
    links: Set<LinkId>,
    /// The calls that are under way, each with its refusal.
    open: Map<Call, Reply>,
}

impl Sybil {
    fn is_abandoned(&mut self, now: Instant) -> bool {
        now > *self.wanted_until.get_or_insert(now + FIRST_PATIENCE)
    }
}

impl Filter for Sybil {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::Command { call, command } => {
                if let Some(refusal) = refusal_of(command) {
                    self.wanted_until = Some(now.instant + PATIENCE);
                    self.open.insert(*call, refusal);
                }
            }
            Input::LinkUp { link, .. } => drop(self.links.insert(*link)),
            Input::LinkDown { link } => drop(self.links.swap_remove(link)),
            _ => {}
        }
        // Nothing more can reach a node, so trying until the deadline would only burden our host.
        if self.is_abandoned(now.instant) && self.links.is_empty() {
            self.open
                .drain(..)
                .for_each(|(call, reply)| pass.outward(Output::Reply { call, reply }));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Dial { address, .. } if self.is_abandoned(now.instant) => {
                return pass.inward(Input::DialFailed { address });
            }
            Output::Reply { call, reply: Reply::Published(_) | Reply::Page(_) }
                if self.open.swap_remove(&call).is_none() =>
            {
                return;
            }
            Output::Close { link } => drop(self.links.swap_remove(&link)),
            _ => {}
        }
        pass.outward(output);
    }
}

fn refusal_of(command: &Command) -> Option<Reply> {
    match command {
        _ if command.published().is_some() => Some(Reply::Published(Err(Refusal::Unreachable))),
        Command::History { .. } => Some(Reply::Page(Err(Refusal::Unreachable))),
        _ => None,
    }
}
