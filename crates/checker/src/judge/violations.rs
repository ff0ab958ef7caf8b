//! Broken promises: all are counted, and the first few of each kind are described.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 3;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Violation {
    #[error("an acknowledgement does not name three distinct stores")]
    TooFewCopies,
    #[error("a message is not what was published")]
    Forged,
    #[error("one publish became two messages")]
    TwoIds,
    #[error("a message was delivered twice")]
    DeliveredTwice,
    #[error("an acknowledged message never reached a subscriber")]
    NotDelivered,
    #[error("an acknowledged message reached a subscriber only in the drain")]
    DeliveredLate,
    #[error("a page is out of order or too long")]
    BadPage,
    #[error("a page lacks an acknowledged message")]
    Hole,
    #[error("a node broke the API's protocol")]
    Garbled,
    #[error("a request was never answered")]
    Silence,
    #[error("acknowledged messages cannot be read back")]
    Unreadable,
    #[error("an acknowledged message is on fewer than three disks")]
    NotOnDisk,
    #[error("a checkpoint does not verify")]
    BadCheckpoint,
    #[error("a checkpoint rolled back")]
    RolledBack,
    #[error("two sides of a link disagree on its checkpoint")]
    Disagreement,
    #[error("a peer past its hard limit was served, or was refused in silence")]
    Unrefused,
    #[error("a node failed by itself")]
    NodeFailed,

    // Only the simulator's trials look for the rest.
    #[error("an acknowledgement came before three stores had synced the message")]
    EarlyAcknowledgement,
    #[error("a store would let an acknowledged message expire early")]
    EarlyExpiry,
    #[error("following forward cursors missed an acknowledged message")]
    HoleInCursor,
    #[error("a stream gave a message before an earlier one of the same sender")]
    Swapped,
    #[error("a reader heard that messages may have expired, though none could have")]
    VainExpiry,
    #[error("a stream was long without a message, and did not say that it was held up")]
    SilentStream,
    #[error("a stream was late though no node had a fault")]
    LateStream,
    #[error("a request was refused though its node and enough stores were sound")]
    NeedlessRefusal,
    #[error("an operator was needed though no copy could have been lost")]
    NeedlessOperator,
    #[error("a signature left before its totals were on disk")]
    UnsavedSignature,
    #[error("an honest node was throttled")]
    Throttle,
    #[error("an honest node was blamed")]
    Blame,
    #[error("an honest node is still distrusted once the network is at rest")]
    Distrust,
    #[error("a reservation was left behind")]
    Reservation,
    #[error("the healed network does not serve")]
    Stuck,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(BTreeMap<Violation, (u64, Vec<String>)>);

impl Violations {
    pub fn add(&mut self, kind: Violation, describe: impl FnOnce() -> String) {
        let (count, examples) = self.0.entry(kind).or_default();
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(describe());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, (more, described)) in other.0 {
            let (count, examples) = self.0.entry(kind).or_default();
            *count += more;
            examples.extend(described);
            examples.truncate(EXAMPLES);
        }
    }

    pub fn kinds(&self) -> Vec<Violation> {
        self.0.keys().copied().collect()
    }

    /// Whether an acknowledged message is missing somewhere, so that the nodes' folders are evidence.
    pub fn show_a_loss(&self) -> bool {
        use Violation::{Hole, NotDelivered, NotOnDisk};
        [NotDelivered, Hole, NotOnDisk].iter().any(|kind| self.0.contains_key(kind))
    }

    /// One line for each kind.
    pub fn lines(&self) -> Vec<String> {
        let line = |(kind, (count, examples)): (_, &(u64, Vec<String>))| {
            format!("{kind} ({count} in all): {}", examples.join("; "))
        };
        self.0.iter().map(line).collect()
    }
}
