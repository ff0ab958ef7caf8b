//! Marks for a reader that knows only the last message it saw: that message's own arrivals.

use base::{Key, NodeId, Stamp};
use store::Direction;

use crate::wire::arrival::{Came, original};
use crate::wire::cursor::{self, Marks, Place};
use crate::wire::frame::{Finding, Question};

/// Asks for the last message up to `through`, with its arrival.
pub fn question(through: Key) -> Question {
    let (from, direction) = (cursor::next(through), Direction::Older);
    let late = Some(Place { through, marks: Marks::default() });
    Question::Scan { from, direction, limit: 1, bare: true, late, as_of: None }
}

/// A keeper that lacks the message, or had it from a fellow, gets the earliest arrival.
pub fn marks(through: Key, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Marks {
    let arrival = |finding: &Finding| {
        let &(key, arrived) = finding.late.first()?;
        (key.sent_at.0 / 1000 == through.sent_at.0 / 1000).then_some(arrived)
    };
    let earliest = findings.iter().filter_map(|it| arrival(&it.1)).map(original).min();
    let own = |keeper: &NodeId| {
        let arrived = arrival(&findings.iter().find(|it| it.0 == *keeper)?.1)?;
        (Came::of(arrived) == Came::Published).then_some(arrived)
    };
    group.iter().map(|keeper| (keeper, own(keeper).or(earliest).unwrap_or(Stamp::MAX))).collect()
}
