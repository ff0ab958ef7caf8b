//! What goes into a [`Ledger`](crate::Ledger) and what comes out.

use base::{NodeId, OperatorId, Signature};
use serde::{Deserialize, Serialize};

use crate::{Leftover, Offer, Tally};

/// A connected peer's account. Valid from `open` to `close`; the number is then used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub(crate) u32);

impl AccountId {
    /// A small number, for indexing a table of the caller's.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The terms on which a peer is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// It has shown a valid chain of invitations.
    Member { operator: OperatorId },
    /// Anyone else.
    Stranger,
}

/// A message between two ledgers. Each arrives at most once, in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// Lower id to higher: send your tally.
    Ask,
    /// Higher id to lower: propose a checkpoint with at least these totals.
    Tally(Offer),
    /// Lower id to higher, once saved. One that is made again, on a later link, returns its `offer`.
    Propose { totals: [Tally; 2], signature: Signature, offer: Option<Offer> },
    /// Higher id to lower, once saved: the countersignature of the open proposal.
    Accept { signature: Signature },
    /// A store to a guest, as that changes. The highest `number` on a link counts.
    Leftover { number: u32, left: Leftover },
}

/// What became of work that we asked of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    Served,
    /// Refused, though the peer could have finished it alone and it succeeded another way.
    Refused,
    /// The same, but for a reason that passes, such as overload.
    Busy,
    /// Never answered, though the peer could have finished it alone and it succeeded another way.
    Dropped,
    /// Busy or dropped, over a link whose queues explain that. It counts as dropped once the peer has
    /// taken too much without serving.
    Delayed,
    /// Answered with a false proof or delivery.
    Forged,
    /// Produced a message that it had acknowledged.
    AuditPassed,
    AuditFailed,
}

/// How a peer is treated: the first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    CutOff,
    Throttled,
    InCredit,
    Contributor,
    Newcomer,
    Indebted,
}

impl Standing {
    /// The class under overload: 0 is served first, and 3 is shed first.
    pub fn rank(self) -> u8 {
        match self {
            Self::InCredit => 0,
            Self::Contributor => 1,
            Self::Newcomer | Self::Indebted => 2,
            Self::Throttled | Self::CutOff => 3,
        }
    }
}

/// What this node owes a peer, by its own books.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Debt {
    /// The peer has never worked for us.
    Never,
    Slight,
    /// Both have signed for so much that we might throttle a peer for it.
    Deep,
}

/// Whether work is for a topic that takes a large share of the node's work, and so is shed first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Ordinary,
    Hot,
}

/// What the ledger needs done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send {
        account: AccountId,
        note: Note,
    },
    /// Write the peer's record (`None`: delete it), in order, and call `saved` once it is synced.
    Save {
        peer: NodeId,
        value: Option<Vec<u8>>,
    },
    /// Ask the peer for work that it can finish alone, and `observe` the outcome.
    Probe {
        account: AccountId,
    },
    /// The peer's rank, or whether it is trusted, has changed.
    Changed {
        account: AccountId,
    },
}

impl Action {
    /// The open account that this is for.
    pub(crate) fn account(&self) -> Option<AccountId> {
        match *self {
            Self::Send { account, .. } | Self::Probe { account } | Self::Changed { account } => {
                Some(account)
            }
            Self::Save { .. } => None,
        }
    }
}

/// Counts over all peers since the ledger was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub checkpoints: u64,
    pub probes: u64,
    /// Requests refused at a soft limit, at a hard limit, and for overload or lack of room.
    pub throttled: u64,
    pub refused: u64,
    pub shed: u64,
    /// Requests refused as overloaded because their peer had to wait.
    pub deferred: u64,
    /// Saved accounts that could not be read at the start.
    pub damaged_accounts: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("a node keeps no account with itself")]
    Ourselves,
    #[error("the peer's account is already open")]
    AlreadyOpen,
    #[error("the peer's checkpoint lacks two valid signatures")]
    BadCheckpoint,
}

/// A note that no honest peer sends. The caller should drop the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the peer sent a ledger note out of turn")]
    OutOfTurn,
    #[error("the peer's signature on a checkpoint is not valid")]
    BadSignature,
    #[error("the peer's totals are out of range, or are not ours to sign")]
    BadTotals,
}

/// What a node says of itself to a neighbour. Nobody checks it, so it decides no allowance.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Introduction {
    pub operator: Option<String>,
    pub monthly_traffic: u64,
}
