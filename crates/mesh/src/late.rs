//! Late messages: those that reach a keeper after a cursor has passed their place in history.
//!
//! A message reaches its keepers at different moments, so one that is late at one keeper may have
//! been read at another. The keepers that did not list it are asked when they had it.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Key, NodeId, Stamp};

use crate::arrival::{Came, WORST_SPREAD};
use crate::cursor::{LOOK_BACK, Marks};
use crate::frame::Finding;

/// What arrives this long after a keeper's mark is seldom a repeat, and not worth a round.
const FAR: Duration = LOOK_BACK.saturating_mul(2);
/// An arrival that a look-back skipped is at least this far from any that a reader is still owed.
const MARGIN: Duration = LOOK_BACK.checked_sub(WORST_SPREAD).expect("a look-back must reach");

/// The messages that one round listed as late, each with its keepers and its arrivals there.
pub struct Late(BTreeMap<Key, Vec<(NodeId, Stamp)>>);

impl Late {
    /// Those of `findings` that are `wanted`.
    pub fn new(findings: &[(NodeId, Finding)], wanted: impl Fn(Key) -> bool) -> Self {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        for (keeper, finding) in findings {
            for &(key, arrived) in finding.late.iter().filter(|it| wanted(it.0)) {
                listed.entry(key).or_default().push((*keeper, arrived));
            }
        }
        Self(listed)
    }

    /// The messages that a reader with `marks` may have had, and those of `group` that can tell.
    pub fn doubts(&self, marks: &Marks, group: &[NodeId]) -> (Vec<Key>, Vec<NodeId>) {
        let can_tell = |keeper: &NodeId, listed: &[(NodeId, Stamp)]| {
            listed.iter().all(|it| it.0 != *keeper)
                && marks.get(keeper).is_some_and(|mark| is_within(FAR, mark, listed))
        };
        let keys = self.0.iter().filter(|it| group.iter().any(|keeper| can_tell(keeper, it.1)));
        let keepers = group.iter().filter(|keeper| self.0.values().any(|it| can_tell(keeper, it)));
        (keys.map(|it| *it.0).collect(), keepers.copied().collect())
    }

    /// Whether a reader with `marks` has had `key`, given that `keeper` has held it since `arrived`.
    ///
    /// A mark also covers what was too old to be read when its keeper came in. No reader needed to
    /// see that, but it may be from a publish that failed, and has now been tried again.
    pub fn was_read(&self, marks: &Marks, keeper: &NodeId, (key, arrived): (Key, Stamp)) -> bool {
        let Some(listed) = self.0.get(&key) else { return false };
        marks.get(keeper).is_some_and(|mark| arrived <= mark)
            && Came::of(arrived) != Came::Backdated
            && (marks.newest() - arrived < LOOK_BACK || is_within(MARGIN, arrived, listed))
    }
}

/// Whether no listed arrival came more than `span` after `time`.
fn is_within(span: Duration, time: Stamp, listed: &[(NodeId, Stamp)]) -> bool {
    listed.iter().all(|listed| listed.1 - time <= span)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arrival_that_a_mark_may_have_skipped_does_not_show_that_a_later_one_was_read() {
        let (keeper, key, arrived) = (NodeId([1; 32]), Key::first_at(Stamp(1)), Stamp(1 << 40));
        let after = |seconds| arrived + Duration::from_secs(seconds);
        for (mark, listed, read) in
            [(5, 5, true), (5, 16, true), (16, 16, false), (13, 6, false), (16, 1, true)]
        {
            let late = Late([(key, vec![(NodeId([2; 32]), after(listed))])].into());
            let marks = [(keeper, after(mark))].into_iter().collect();
            assert_eq!(late.was_read(&marks, &keeper, (key, arrived)), read);
        }
    }
}
