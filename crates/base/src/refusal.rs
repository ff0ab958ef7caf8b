//! Why work was not done. Nothing is dropped silently.
//!
//! A refusal is named once, where it arises, and each name has one [`Party`] and one time to wait.
//! The texts are for users, so "this node" is the one that asked.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this node is past its soft limit with its neighbours; send less, or serve more")]
    Throttled,
    #[error("this node is past its hard limit with its neighbours; it must work off its debt")]
    OverQuota,
    #[error("this node's signature is overdue with its neighbours; check its disk")]
    NotSigning,
    #[error("this node has not done the work that its neighbours asked of it; check its links")]
    NotServing,
    #[error("this node has too much unsettled work with its neighbours; retry shortly")]
    Unsettled,

    #[error(
        "this node's operator has reached its allowance of other nodes' disk or traffic; use less, \
         or run a store to earn more"
    )]
    NearAllowance,
    #[error(
        "this node's operator has used its allowance of other nodes' disk or traffic; run a store \
         to earn more, or wait for earlier use to expire"
    )]
    OverAllowance,
    #[error("this node has spent its traffic for now; raise ledger.monthly_traffic, or wait")]
    OwnBudget,
    #[error("this node has more requests than the network takes from it now; retry shortly")]
    Backlogged,
    /// The same for hot work alone, which holds back none of the node's other work.
    #[error("this topic or user has more requests than the network takes now; retry shortly")]
    TooHot,
    #[error("this node has no link to the rest of the network; check its connection")]
    Isolated,
    #[error(
        "the message's time is too far from the keepers' clocks; set this node's clock if it is \
         wrong, and retry"
    )]
    BadClock,
    /// Said only by the origin, of a publish that it has not sent.
    #[error("this node's clock is too far from its neighbours'; set it")]
    OwnClock,
    /// Said only by the origin, once every keeper has refused a message for its time. That does not show that
    /// it will never appear: a try may still be on its way, or lie on a disk that is away.
    #[error(
        "the keepers refuse the time that this message got at its first try; send it as a new \
         message, which may then appear twice"
    )]
    // The pinned frames of earlier releases have this name.
    #[serde(rename = "NeverStored")]
    WrongTime,
    #[error("this store's key is running twice, and this process stands by; use another node")]
    StandingBy,
    #[error(
        "this node knows of fewer than three stores; unless the network is new, check `bootstrap`"
    )]
    TooFewStores,
    #[error("a message came so late that this stream may have given it before; resume the stream")]
    TooLate,

    #[error("the relays on the way cannot pass on more now; retry shortly")]
    RelayBusy,
    #[error("the request or its answer was damaged on its way; retry")]
    Invalid,

    #[error("the topic's keepers are overloaded; retry shortly")]
    Overloaded,
    #[error("too few of the topic's keepers can be reached; retry shortly")]
    Unreachable,
    /// Between neighbours only: a relay's excuse for the last, while its links come and go.
    #[error("links to the topic's keepers are being made again; retry shortly")]
    Relinking,
    #[error("the topic's keepers are catching up; retry shortly")]
    CatchingUp,
    #[error("the topic's keepers are changing; retry shortly")]
    StaleView,
    #[error(
        "the topic's keepers have no room; retry, since a busy topic moves on to other stores; if this lasts, their operators must make room"
    )]
    Full,
    #[error("the disk of one of the topic's keepers is failing; its operator must mend it")]
    DiskFailing,
    #[error("the topic's keepers have spent their traffic for now; their operators must raise it")]
    OverBudget,
    /// Said only by the origin, of a read that three of five keepers have answered.
    #[error(
        "two of the topic's keepers do not answer, so a page could lack a message; retry, or ask \
         for a partial page"
    )]
    Unconfirmed,
    #[error(
        "the topic's keepers wait for a store that is down or for lost files, as their health \
         checks say; an operator must bring those back, or run `ledgerpost give-up`"
    )]
    Stranded,
    /// Said in place of [`Refusal::WrongTime`] while some keeper has not answered.
    #[error(
        "an earlier try had a wrong time, and may be on the disk of a store that does not answer; \
         retry later, or send it as a new message, which may then appear twice"
    )]
    MaybeStored,
    /// Said only by a reader's own node.
    #[error(
        "more messages wait for their senders' earlier ones than this stream can hold; resume it"
    )]
    Overfull,
}

/// Whose trouble a refusal is, which says what may get round it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The asker's, on that one link. Another neighbour may serve it.
    Asker,
    /// The origin's, whichever way the work goes.
    Origin,
    /// That of a node on the way. Another relay may do.
    Relay,
    /// That of the keeper. A spare may do.
    Keeper,
}

impl Refusal {
    pub fn party(self) -> Party {
        use Refusal::*;
        match self {
            Throttled | OverQuota | NotSigning | NotServing | Unsettled => Party::Asker,
            Backlogged | TooHot | MaybeStored => Party::Origin,
            Isolated | BadClock | OwnClock | TooFewStores | TooLate | Overfull => Party::Origin,
            NearAllowance | OverAllowance | OwnBudget | WrongTime | StandingBy => Party::Origin,
            OverBudget | Unconfirmed | Stranded => Party::Keeper,
            RelayBusy | Invalid => Party::Relay,
            Overloaded | Unreachable | Relinking | CatchingUp | StaleView | Full | DiskFailing => {
                Party::Keeper
            }
        }
    }

    /// How long a user should wait before trying again.
    pub fn retry_after(self) -> Duration {
        let is_long = self.is_lasting()
            || matches!(
                self,
                Self::OverQuota | Self::Stranded | Self::MaybeStored | Self::WrongTime
            );
        Duration::from_secs(if is_long { 10 } else { 1 })
    }

    /// Whether a keeper says that it is not ready.
    pub fn is_unready(self) -> bool {
        matches!(self, Self::CatchingUp | Self::Stranded)
    }

    /// Whether the same keeper would say it again, however it is asked, until somebody acts.
    pub fn is_lasting(self) -> bool {
        use Refusal::*;
        self.is_for_allowance()
            || matches!(self, Full | DiskFailing | BadClock | TooFewStores | OverBudget | OwnBudget)
    }

    /// Whether the origin's operator has taken too much. It is no fault of any node on the way.
    pub fn is_for_allowance(self) -> bool {
        matches!(self, Self::NearAllowance | Self::OverAllowance)
    }

    pub fn is_for_debt(self) -> bool {
        self.is_for_allowance() || matches!(self, Self::Throttled | Self::OverQuota)
    }

    /// Whether users hear it as `over_quota`.
    pub fn is_over_quota(self) -> bool {
        matches!(self, Self::OverQuota | Self::OverAllowance)
    }

    /// Whether less work would cure it, through nobody's fault.
    pub fn is_for_load(self) -> bool {
        let held = self.party() == Party::Asker && !self.is_for_debt();
        held || matches!(self, Self::Backlogged | Self::TooHot | Self::RelayBusy | Self::Overloaded)
    }

    /// Says whose overload it is, where a rule that is shared by several parties has found one.
    pub fn shed_as(self, whose: Self) -> Self {
        if self == Self::Overloaded { whose } else { self }
    }

    /// Whether a node can know it only of itself. From a peer, it says nothing of the asker.
    pub fn is_own(self) -> bool {
        let is_keepers = self.is_for_allowance() || self == Self::BadClock;
        self.party() == Party::Origin && !is_keepers || self == Self::Unconfirmed
    }

    /// As an asker takes it from a neighbour.
    pub fn as_heard(self) -> Self {
        if self.is_own() { Self::Invalid } else { self }
    }

    /// As a relay passes it on: its own standing with the next node is not its asker's.
    pub fn passed_on(self) -> Self {
        match self {
            Self::Isolated => Self::Relinking,
            _ if self.party() == Party::Asker || self.is_own() => Self::RelayBusy,
            _ => self,
        }
    }
}
