//! Why work was not done. Nothing is dropped silently.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this node is past its soft limit with its neighbours; send less, or serve more")]
    Throttled,
    #[error("this node is past its hard limit with its neighbours; it must work off its debt")]
    OverQuota,
    #[error("a node on the path is overloaded; retry shortly")]
    Overloaded,
    #[error("too few of the topic's keepers can be reached; retry shortly")]
    Unreachable,
    #[error("the topic's keepers are catching up; retry shortly")]
    CatchingUp,
    #[error("the topic's keepers are changing; retry shortly")]
    StaleView,
    #[error("the topic's keepers have no room; retry once older messages expire")]
    Full,
    #[error("the message's time is too far from the keepers' clocks; set this node's clock")]
    BadClock,
    #[error("the request was damaged on its way; retry")]
    Invalid,
    #[error("a message came so late that this stream may have given it before; resume the stream")]
    TooLate,
    /// Between neighbours only, as is the next. Users hear of both as overload.
    #[error("this node's signature is overdue")]
    NotSigning,
    #[error("this node has not done the work asked of it")]
    NotServing,
}

impl Refusal {
    pub fn is_for_debt(self) -> bool {
        matches!(self, Self::Throttled | Self::OverQuota)
    }
}
