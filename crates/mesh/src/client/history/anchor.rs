//! Marks for a reader that knows only the last message it saw: that message's own arrivals.

use base::{Key, NodeId, Set, Stamp};
use store::Direction;

use crate::wire::arrival::{Came, original};
use crate::wire::cursor::{self, Cursor, Marks, Place};
use crate::wire::frame::{Finding, Question};

/// Asks for the last message up to `through`, with its arrival.
pub fn question(through: Key) -> Question {
    let (from, direction) = (cursor::next(through), Direction::Older);
    let late = Some(Place { through, marks: Marks::default() });
    Question::Scan { from, direction, limit: 1, bare: true, late, as_of: None }
}

/// A keeper that lacks the message, or had it from a fellow, gets the earliest arrival, marked as a
/// copy's.
pub fn marks(cursor: &Cursor, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Marks {
    let arrival = |finding: &Finding| {
        let &(key, arrived) = finding.late.first()?;
        (key.sent_at.0 / 1000 == cursor.through.sent_at.0 / 1000).then_some(arrived)
    };
    let earliest = findings.iter().filter_map(|it| arrival(&it.1)).map(original).min();
    let earliest = earliest.or(cursor.anchor()).map_or(Stamp::MAX, |it| Stamp(it.0 | 7));
    let own = |keeper: &NodeId| {
        let arrived = arrival(&findings.iter().find(|it| it.0 == *keeper)?.1)?;
        (Came::of(arrived) == Came::Published).then_some(arrived)
    };
    group.iter().map(|keeper| (keeper, own(keeper).unwrap_or(earliest))).collect()
}

/// The messages that seem late for such `marks` only because repair has copied them since.
///
/// One that did come later is late where it was published, too. If those keepers have been replaced,
/// the dates of its copies must do.
pub fn copies(marks: &Marks, findings: &[(NodeId, Finding)]) -> Set<Key> {
    let is_intact = marks.iter().filter(|it| Came::of(it.1) == Came::Published).count() > 1;
    let listed = findings.iter().flat_map(|it| &it.1.late);
    let (late, copies): (Vec<&(Key, Stamp)>, _) = listed.partition(|it| match Came::of(it.1) {
        Came::Published => true,
        Came::Copied | Came::Backdated => !is_intact && original(it.1) > marks.oldest(),
    });
    let late: Set<Key> = late.into_iter().map(|it| it.0).collect();
    copies.into_iter().map(|it| it.0).filter(|key| !late.contains(key)).collect()
}
