//! Live messages: feeds, the subscription tree, resuming and catching up.

pub mod channel;
pub mod delivery;
pub mod feed;
pub mod follow;
pub mod given;
pub mod recent;
pub mod replay;
