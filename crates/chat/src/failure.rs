//! Why a call has no answer.

use std::time::Duration;

use client::{Code, Refusal};
use rooms::{Error, Request, RoomId};

/// A refusal ends one call, and a failure of the disk ends the engine.
pub enum Failure {
    Refused(Refusal),
    /// The node lacks what was named. The refusal holds only once it has made this read.
    Missing(Box<Request>, Refusal),
    /// The room's records forbid it. That holds only once the node has read those that it may lack.
    Denied(Refusal),
    /// It cannot be judged until this room is [current](crate::view::View::current).
    Behind(RoomId),
    Disk(anyhow::Error),
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Disk(error)
    }
}

impl From<Error<Refusal>> for Failure {
    fn from(error: Error<Refusal>) -> Self {
        use Error::*;
        let code = match error {
            Network(refusal) => return refusal.into(),
            Unsaved(Some(ref cause)) => {
                return Refusal::new(Code::Unavailable, format!("{error} ({})", cause.message))
                    .into();
            }
            SlowMode(seconds) => {
                let refusal = Refusal::new(Code::Throttled, error.to_string());
                return refusal.with_retry_after(Duration::from_secs(seconds)).unsent().into();
            }
            NoChannel => Code::NotFound,
            ChannelClosed | Announcements | Unapproved | TimedOut(_) => Code::Forbidden,
            NoCommunity | ChannelName | ChannelExists | Rule | People | Mentions(_)
            | Approved(_) => Code::Invalid,
            TooManyChannels | TooManyLevels | TooManyReports | Dismissed => Code::Invalid,
            NoAccount | NoRoom | NoMember | NoInvitation | NoMessage => Code::NotFound,
            NotMember | Closed | Banned | Role | Overruled | Void | NotAuthor | Uninvited => {
                Code::Forbidden
            }
            AccountExists | LastOwner | Target | Name | Description | Full | TooMany => {
                Code::Invalid
            }
            PublicLink | LinksUnordered => Code::Invalid,
            TooLong => Code::TooLarge,
            Busy => Code::Overloaded,
            Closing | Stale | Unread | Flooded(_) | Damaged | Unconfirmed | Unsaved(None) => {
                Code::Unavailable
            }
        };
        let refusal = Refusal::new(code, error.to_string());
        match error {
            NotMember | Role | NoChannel | ChannelClosed | Announcements | Unapproved
            | TimedOut(_) | Mentions(_) => Self::Denied(refusal),
            _ => Self::Refused(refusal),
        }
    }
}
