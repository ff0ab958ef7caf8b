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
    // Until the homes have copied what they missed, only the spares can show that they did.
    let is_young = findings
        .iter()
        .any(|it| earliest < Stamp::MAX && it.1.position - earliest < ARRIVAL_SPREAD);
    let mark = |(rank, keeper)| match own(keeper) {
        _ if rank >= COPIES && is_young => (keeper, earliest - DETOUR),
        own => (keeper, own.unwrap_or(earliest)),
    };
    (group.iter().enumerate().map(mark).collect(), Some(earliest).filter(|it| *it < Stamp::MAX))
}

/// The messages that seem late for such `marks` only because repair has copied them since.
///
/// One that did come later is late where it was published, too. If those keepers have been replaced,
/// the dates of its copies must do. And a keeper that took the named message without it may have fed
/// the reader's stream.
pub fn copies(marks: &Marks, findings: &[(NodeId, Finding)]) -> Set<Key> {
    let is_intact = marks.iter().filter(|it| Came::of(it.1) == Came::Published).count() > 1;
    let (mut late, mut copies) = (Set::default(), Set::default());
    for (keeper, finding) in findings {
        let took_it = marks.get(*keeper).is_some_and(|it| Came::of(it) == Came::Published);
        for &(key, arrived) in &finding.late {
            let is_late = Came::of(arrived) == Came::Published
                || took_it
                || !is_intact && original(arrived) > marks.oldest();
            if is_late {
                late.insert(key)
            } else {
                copies.insert(key)
            };
        }
    }
    copies.retain(|key| !late.contains(key));
    copies
}
