//! Why a request was refused.

use crate::community::{MAX_CHANNELS, MAX_PEOPLE, MAX_REPORTS};
use crate::label::MAX_CHANNEL_NAME;
use crate::text::MAX_MENTIONS;
use crate::{AccountId, MAX_DESCRIPTION, MAX_KEYS, MAX_MEMBERS, MAX_NAME, MAX_ROOMS, MAX_TEXT};

pub const UNSAVED: &str =
    "that holds on this node, but the network lacks it so far; the node goes on sending it";

/// `E` is the node's own reason for a publish or a read that failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error<E> {
    #[error("this node has no such account")]
    NoAccount,
    #[error("that account is on this node already")]
    AccountExists,
    #[error("you are not in that room; unless you are banned, a link or an invitation admits you")]
    NotMember,
    #[error("there is no such room, or none of its members has been online for a whole retention")]
    NoRoom,
    #[error("that account is not in the room")]
    NoMember,
    #[error("there is no such invitation")]
    NoInvitation,
    #[error("that room shows no such message")]
    NoMessage,
    #[error("only its author can edit a message")]
    NotAuthor,
    #[error("that link or invitation no longer admits anybody; ask a moderator for another")]
    Closed,
    #[error("that link is being closed, and may not have admitted you; retry, or ask for another")]
    Closing,
    #[error("a public room has one link for good; close it with set_rules")]
    PublicLink,
    #[error("no link is open, and the room cannot tell which were the last; remove those people")]
    LinksUnordered,
    #[error("that account is banned from the room")]
    Banned,
    #[error("your role in the room does not allow that")]
    Role,
    #[error("too many void removals of that account are in the way; retry when they have expired")]
    Overruled,
    #[error("a moderator's removal or purge has voided that message")]
    Void,
    #[error("make somebody else an owner first; if the others are only invited, remove them")]
    LastOwner,
    #[error("the room shows nothing from this node, which is uninvited or revoked")]
    Uninvited,
    #[error("that cannot be done to your own account, or to an id that is no key")]
    Target,
    #[error("a name is 1 to {MAX_NAME} characters, on one line")]
    Name,
    #[error("a description is at most {MAX_DESCRIPTION} characters")]
    Description,
    #[error("a message holds at most {MAX_TEXT} bytes; split it")]
    TooLong,
    #[error("a private room holds at most {MAX_MEMBERS} members; remove some")]
    Full,
    #[error("an account has at most {MAX_ROOMS} rooms, and ignores as many people; drop some")]
    TooMany,
    #[error("only a community has that: a public room with a channel or a rule")]
    NoCommunity,
    #[error("that room has no such channel")]
    NoChannel,
    #[error(
        "a channel's name is 1 to {MAX_CHANNEL_NAME} lower-case letters or digits, with - or _ between"
    )]
    ChannelName,
    #[error("another channel has that name")]
    ChannelExists,
    #[error("a community has at most {MAX_CHANNELS} channels; rename one")]
    TooManyChannels,
    #[error("slow mode is at most 1h, a timeout 28d, and the cap on mentions {MAX_MENTIONS}")]
    Rule,
    #[error("an account has levels for at most {MAX_ROOMS} rooms and channels; set the room's")]
    TooManyLevels,
    #[error("name 1 to {MAX_PEOPLE} accounts")]
    People,
    #[error("{MAX_REPORTS} of your reports are still open; wait for a moderator")]
    TooManyReports,
    #[error("your report of that message was dismissed; if it has changed, write to a moderator")]
    Dismissed,
    #[error(
        "nothing was changed, since {0} who joined in that time are approved already; ban them or time them out"
    )]
    Approved(usize),
    #[error("that channel is closed")]
    ChannelClosed,
    #[error("only moderators write in that channel")]
    Announcements,
    #[error("a moderator must approve you before you can write here")]
    Unapproved,
    #[error("a moderator has timed you out, for another {0} s")]
    TimedOut(u64),
    #[error("this room is in slow mode; wait {0} s")]
    SlowMode(u64),
    #[error("a message here has at most {0} mentions")]
    Mentions(u8),
    #[error("too many requests are waiting in this room; retry shortly")]
    Busy,
    #[error("the room could not be read in time, so that was not done; retry")]
    Stale,
    #[error("the node has yet to read this room from the network")]
    Unread,
    #[error("the room has over {MAX_KEYS} keys; a moderator must remove {0}, with a purge")]
    Flooded(AccountId),
    #[error("this node's copy of that is damaged; tell its operator")]
    Damaged,
    #[error("that could not be confirmed, and may have taken effect; retry")]
    Unconfirmed,
    /// With the reason, if a publish has failed.
    #[error("{UNSAVED}")]
    Unsaved(Option<E>),
    /// If it was a publish that failed, it may have taken effect.
    #[error("{0}")]
    Network(E),
}
