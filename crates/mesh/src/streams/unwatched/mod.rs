//! What stands behind a feed where no bell does: beside keepers of release 0.4.0, for its subscribers, for
//! strangers, in groups of under five stores, and if a watcher is refused.

pub mod lookout;
pub mod tips;
