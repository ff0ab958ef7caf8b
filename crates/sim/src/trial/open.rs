//! A call that a user has open, and whether its answer may be late or a refusal.

use base::{Instant, Key, Record, Refusal};
use checker::{PATIENCE, Violation};
use mesh::Reply;

use super::duty::Duty;
use super::findings::{Case, Findings, seconds};
use crate::Node;

pub(super) enum Purpose {
    Publish { record: Record, turn: Turn },
    Page { before: Key, limit: usize },
    Follow { reader: usize },
    Stream { reader: usize, live: Option<Live> },
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Turn {
    First,
    Retry,
    /// A retry of a message that was stamped by a clock which was days wrong. No keeper may take it,
    /// and the one that has it may be away.
    Untimely,
}

/// A stream that has been accepted.
pub(super) struct Live {
    /// Since when it has claimed to lack nothing. Never, while it says that it is interrupted.
    pub since: Instant,
}

pub(super) struct Open {
    pub node: Node,
    pub channel: usize,
    pub sent: Instant,
    pub purpose: Purpose,
    /// It has asked for a page that may be incomplete.
    pub partial: bool,
}

impl Open {
    /// The reader whose cursor it moves.
    pub fn reader(&self) -> Option<usize> {
        match self.purpose {
            Purpose::Follow { reader } | Purpose::Stream { reader, .. } => Some(reader),
            Purpose::Publish { .. } | Purpose::Page { .. } => None,
        }
    }

    pub fn live(&self) -> Option<&Live> {
        if let Purpose::Stream { live, .. } = &self.purpose { live.as_ref() } else { None }
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.sent > PATIENCE && self.live().is_none()
    }

    pub fn describe(&self) -> String {
        let what = match self.purpose {
            Purpose::Publish { .. } => "a publish",
            Purpose::Stream { .. } => "a stream",
            _ if self.partial => "a partial page",
            _ => "a page",
        };
        format!(
            "{} was asked for {what} of t{} at {} s",
            self.node,
            self.channel,
            seconds(self.sent)
        )
    }

    /// Checks that an answer is in time, and that a refusal has a reason.
    pub fn judge(&self, reply: &Reply, at: Instant, duty: &Duty, findings: &mut Findings) {
        if self.is_overdue(at) && duty.has_run_since(self.node, self.sent) {
            findings.breach(Violation::Silence, at, self.describe());
        }
        let refusal = match (reply, &self.purpose) {
            (
                Reply::Published(Err(
                    Refusal::WrongTime | Refusal::MaybeStored | Refusal::BadClock,
                )),
                Purpose::Publish { turn: Turn::Untimely, .. },
            )
            | (Reply::Subscribed(Err(Refusal::TooLate | Refusal::Overfull)), _) => None,
            (Reply::Published(result), _) => result.as_ref().err(),
            (Reply::Page(result), _) => result.as_ref().err(),
            (Reply::Subscribed(result), _) => result.as_ref().err(),
            _ => return,
        };
        let may_be_incomplete = self.partial || matches!(self.purpose, Purpose::Stream { .. });
        if matches!(reply, Reply::Page(Ok(page)) if !page.complete && !may_be_incomplete) {
            findings.breach(Violation::Garbled, at, format!("{}: an incomplete page", self.node));
        }
        // It names a fourth keeper's lack of room, which has another remedy.
        let is_unsure =
            matches!(refusal, Some(Refusal::Unconfirmed | Refusal::Full)) && !may_be_incomplete;
        let owed = match self.purpose {
            Purpose::Publish { turn: Turn::Untimely, .. } if !duty.had_all_since(self.sent) => {
                false
            }
            Purpose::Publish { .. } => duty.owed(self.node, self.sent),
            _ if is_unsure && !duty.could_be_sure(self.sent) => false,
            _ => duty.owed_read(self.node, self.sent),
        };
        findings.owed += usize::from(owed);
        let Some(&refusal) = refusal else { return };
        findings.refused += usize::from(!owed);
        findings.cases.extend(refusal.is_for_load().then_some(Case::Overloaded));
        findings.cases.extend((refusal == Refusal::Full).then_some(Case::Full));
        if owed {
            findings.breach(
                Violation::NeedlessRefusal,
                at,
                format!("{}: {refusal:?}", self.describe()),
            );
        }
    }
}
