//! What makes an answer wrong. The bench, the simulator's workloads and its trials each keep their
//! own record of what happened, and all judge it here.

use std::ops::Range;
use std::time::Duration;

use base::{COPIES, Key, NodeId};

use super::{Seen, Violation};

/// Every request is answered within this time.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// The two sides of a link agree on its checkpoint within this time of a heal.
pub const AGREE_WITHIN: Duration = Duration::from_secs(10);
/// How much longer a missing delivery is listened for. A quiet stream may be a minute late.
pub const DRAIN: Duration = Duration::from_secs(60);
/// A peer hears of its hard limit within so many messages, and each costs a unit or more.
const REFUSED_WITHIN: u64 = 500;

/// A node stands to lose no more by a peer than its hard limit allows.
pub fn hard_limit(exposure: i64, limit: u64) -> Result<(), Violation> {
    let is_kept = exposure <= limit.saturating_add(REFUSED_WITHIN) as i64;
    is_kept.then_some(()).ok_or(Violation::Unrefused)
}

/// A node has `sent` a refusal for the requests that its ledger has `found` over quota.
pub fn explicit_refusals(found: u64, sent: u64) -> Result<(), Violation> {
    (found <= sent + REFUSED_WITHIN).then_some(()).ok_or(Violation::Unrefused)
}

/// An acknowledgement names at least three stores, none twice, and only such as `may_hold` the message.
pub fn acknowledgement(
    copies: &[NodeId],
    may_hold: impl Fn(&NodeId) -> bool,
) -> Result<(), Violation> {
    let counts = |(index, copy)| may_hold(copy) && !copies[..index].contains(copy);
    let is_sound = copies.len() >= COPIES && copies.iter().enumerate().all(counts);
    is_sound.then_some(()).ok_or(Violation::TooFewCopies)
}

/// An acknowledged message is on at least three disks.
pub fn durability(disks: usize) -> Result<(), Violation> {
    (disks >= COPIES).then_some(()).ok_or(Violation::NotOnDisk)
}

/// A message may come again only by another `stream` than the `last` that gave it. A resumed
/// stream may repeat, since its cursor may name a keeper that is gone.
pub fn repeat<Stream: PartialEq>(last: Stream, stream: Stream) -> Result<(), Violation> {
    (last != stream).then_some(()).ok_or(Violation::DeliveredTwice)
}

/// One of a sender's messages, by the times at which its node was given it.
#[derive(Clone, Copy, Debug)]
pub struct Tries<Time> {
    pub key: Key,
    pub first: Time,
    /// That of the first try which was acknowledged.
    pub acknowledged: Option<Time>,
}

/// Two of one sender's messages that a reader was `given` in the wrong order, as they came. One that was
/// stamped earlier comes first, if its acknowledged try began before the other's first.
pub fn swap<Time: Ord>(given: &[Tries<Time>]) -> Option<[Key; 2]> {
    given.iter().enumerate().find_map(|(at, late)| {
        let acknowledged = late.acknowledged.as_ref()?;
        let early = given[..at]
            .iter()
            .find(|it| late.key.sent_at < it.key.sent_at && *acknowledged < it.first)?;
        Some([early.key, late.key])
    })
}

/// A backward page of history that is in order, and no longer than was asked.
pub struct Page<'a> {
    messages: &'a [Seen<'a>],
    /// The keys that it answers for.
    pub covers: Range<Key>,
}

impl<'a> Page<'a> {
    /// Takes the answer to a request for `limit` messages `before` a key.
    pub fn new(
        messages: &'a [Seen<'a>],
        has_older: bool,
        before: Key,
        limit: usize,
    ) -> Result<Self, Violation> {
        let keys = || messages.iter().map(|message| message.key);
        if messages.len() > limit || !keys().chain([before]).is_sorted_by(|a, b| a < b) {
            return Err(Violation::BadPage);
        }
        let from = keys().next().filter(|_| has_older).unwrap_or(Key::MIN);
        Ok(Self { messages, covers: from..before })
    }

    /// Whether `key` is a [hole](Violation::Hole): the page covers it and lacks it, though it was
    /// `acknowledged` before the page was `asked` for.
    pub fn has_hole<Time: Ord>(&self, key: Key, acknowledged: Time, asked: Time) -> bool {
        acknowledged < asked
            && self.covers.contains(&key)
            && self.messages.binary_search_by_key(&key, |message| message.key).is_err()
    }
}
