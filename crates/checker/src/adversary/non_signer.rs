//! A node that never signs a checkpoint. It hangs up in the hope of a clean slate, and when that
//! fails it tours the network for neighbours that do not know it.
//!
//! It serves its neighbours, so that only the missing signature can give it away.

use std::time::Duration;

use base::Refusal::{NotSigning, OverQuota, Overloaded, Throttled};
use base::{Instant, Map, NodeId, Now};
use mesh::frame::Welcome;
use mesh::{Frame, Input, LinkId, Output};

use super::{Filter, Pass};

/// A link gets this long to be of use before a refusal ends it.
const TRIAL: Duration = Duration::from_secs(1);
/// How long it looks elsewhere, once a neighbour has refused it on two links running.
const ABSENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct NonSigner {
    opened: Map<LinkId, (NodeId, Instant)>,
    /// When it last hung up on each peer, and whether that was the second time.
    spent: Map<NodeId, (Instant, bool)>,
}

impl Filter for NonSigner {
    fn on_input(&mut self, now: Now, mut input: Input, pass: &mut Pass) {
        let now = now.instant;
        match &mut input {
            Input::LinkUp { link, peer, .. } => {
                self.spent.retain(|_, (at, _)| now - *at < ABSENCE);
                self.opened.insert(*link, (*peer, now));
            }
            Input::LinkDown { link } => drop(self.opened.swap_remove(link)),
            Input::Frame { frame: Frame::Ledger(_), .. } => return,
            Input::Frame { link, frame: Frame::Place(place) } => {
                // Its core seeks another neighbour for one that seems to have no room.
                let spent = self.opened.get(link).and_then(|(peer, _)| self.spent.get(peer));
                if spent.is_some_and(|&(_, twice)| twice) && place.welcome == Welcome::Neighbour {
                    place.welcome = Welcome::Visitor;
                }
            }
            Input::Frame {
                link,
                frame:
                    Frame::Refused {
                        reason: reason @ (Throttled | OverQuota | Overloaded | NotSigning),
                        ..
                    },
            } => {
                // Its core would ask for less if it believed in an overload.
                let link = *link;
                *reason = OverQuota;
                if let Some(&(peer, _)) = self.opened.get(&link).filter(|it| now - it.1 >= TRIAL) {
                    self.opened.swap_remove(&link);
                    self.spent.insert(peer, (now, self.spent.contains_key(&peer)));
                    pass.inward(input);
                    pass.outward(Output::Close { link });
                    return pass.inward(Input::LinkDown { link });
                }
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
