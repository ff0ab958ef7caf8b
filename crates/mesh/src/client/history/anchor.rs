//! Marks for a reader that knows only the last message it saw: that message's own arrivals.

use std::time::Duration;

use base::{COPIES, Key, NodeId, Set, Stamp};
use store::Direction;

use crate::wire::arrival::{ARRIVAL_SPREAD, Came, original};
use crate::wire::cursor::{self, Cursor, Marks, Place};
use crate::wire::frame::{Finding, Question};

/// Of the messages that share a named millisecond, it looks at this many.
const MAX_TIED: u16 = 64;
/// How far a message that a stream's source has missed, and gets from a spare, may fall behind others.
const DETOUR: Duration = Duration::from_secs(1);

/// Asks for the last message up to `through`, with its arrival. A time may name any of several.
pub fn question(through: Key) -> Question {
    let (from, direction) = (cursor::next(through), Direction::Older);
    let late = Some(Place { through, marks: Marks::default() });
    let limit = if through.id == Key::MAX.id { MAX_TIED } else { 1 };
    Question::Scan { from, direction, limit, bare: true, late, as_of: None }
}

/// A keeper that lacks the message, or had it from a fellow, gets the earliest arrival, marked as a
/// copy's. That arrival is returned too.
pub fn marks(
    cursor: &Cursor,
    group: &[NodeId],
    findings: &[(NodeId, Finding)],
) -> (Marks, Option<Stamp>) {
    let arrival = |finding: &Finding| {
        let is_named = |key: Key| key.sent_at.0 / 1000 == cursor.through.sent_at.0 / 1000;
        finding.late.iter().filter(|it| is_named(it.0)).map(|it| it.1).min()
    };
    let earliest = findings.iter().filter_map(|it| arrival(&it.1)).map(original).min();
    let earliest = earliest.or(cursor.anchor()).map_or(Stamp::MAX, |it| Stamp(it.0 | 7));
    let own = |keeper: &NodeId| {
        let arrived = arrival(&findings.iter().find(|it| it.0 == *keeper)?.1)?;
        (Came::of(arrived) == Came::Published).then_some(arrived)
    };
    let mark = |(rank, keeper)| match own(keeper) {
        _ if rank >= COPIES && earliest < Stamp::MAX => (keeper, earliest - DETOUR),
        own => (keeper, own.unwrap_or(earliest)),
    };
    (group.iter().enumerate().map(mark).collect(), Some(earliest).filter(|it| *it < Stamp::MAX))
}

/// What a round has listed for such `marks`, but for the messages that are surely late.
#[derive(Default)]
pub struct Sifted {
    /// They came before the named message.
    pub early: Set<Key>,
    /// Only copies of them came after it. That is mere repair if two keepers had them before, and
    /// otherwise all that is left of a late publish.
    pub copied: Set<Key>,
}

/// One that went to a spare just before the named message is late if a home, which may have fed the
/// reader's stream, took the named message without it, or if it is too early to tell.
pub fn sift(cursor: &Cursor, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Sifted {
    let is_published = |arrival: Stamp| Came::of(arrival) == Came::Published;
    let homes = group.iter().take(COPIES).filter_map(|it| cursor.marks.get(*it));
    let named = homes.min().unwrap_or_default();
    let is_young = findings.iter().any(|it| it.1.position - named < ARRIVAL_SPREAD);
    let keys_where = |holds: &dyn Fn(NodeId, Key, Stamp) -> bool| -> Set<Key> {
        let listed = findings.iter().flat_map(|(id, it)| it.late.iter().map(move |it| (*id, it)));
        listed.filter(|(id, it)| holds(*id, it.0, it.1)).map(|(_, it)| it.0).collect()
    };
    let late = keys_where(&|_, _, arrived| is_published(arrived) && (is_young || arrived > named));
    let missed = keys_where(&|keeper, _, arrived| {
        !is_published(arrived) && cursor.marks.get(keeper).is_some_and(is_published)
    });
    // The spare that took it may not have been read.
    let near = keys_where(&|_, key, arrived| {
        is_published(arrived) || cursor.through.sent_at - key.sent_at < DETOUR
    });
    let is_late = |key| late.contains(&key) || missed.contains(&key) && near.contains(&key);
    let copied = keys_where(&|_, key, arrived| !is_late(key) && original(arrived) > named);
    Sifted { early: keys_where(&|_, key, _| !is_late(key) && !copied.contains(&key)), copied }
}
