//! The groups that this store has served each span in, which show up a cursor from stores that served apart.
//!
//! Restored stores may take themselves for the span's group, and give marks that cover what the true one has
//! acknowledged meanwhile. But marks name their keepers, and those were not the group of that time.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, NodeId, Span, Stamp, codec};
use replica::majority;
use serde::{Deserialize, Serialize};

use crate::wire::cursor::{LOOK_BACK, Marks, Name};

const MAX_TERMS: usize = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Term {
    /// When we became ready in the group, by the arrival clock. All earlier ones had ended by then.
    since: Stamp,
    keepers: ArrayVec<Name, GROUP>,
}

/// The terms of each span that we keep, the oldest first.
#[derive(Default)]
pub struct Lineage(Vec<(Span, Vec<Term>)>);

impl Lineage {
    pub fn open(saved: Option<&[u8]>) -> Self {
        Self(saved.and_then(|it| codec::decode(it).ok()).unwrap_or_default())
    }

    /// Takes each span that we keep, with its keepers if we are ready there. Returns what to save, if anything.
    pub fn follow<'a>(
        &mut self,
        clock: Stamp,
        spans: impl Iterator<Item = (Span, Option<&'a [NodeId]>)>,
    ) -> Option<Vec<u8>> {
        let next = spans.map(|(span, keepers)| {
            // Spans that have merged have had different groups, so they start afresh.
            let known = self.0.iter().find(|it| it.0.covers(&span));
            let mut terms = known.map(|it| it.1.clone()).unwrap_or_default();
            let keepers = keepers.map(|it| it.iter().map(Name::from).collect());
            let news = keepers.filter(|it| terms.last().is_none_or(|last| last.keepers != *it));
            terms.extend(news.map(|keepers| Term { since: clock, keepers }));
            terms.drain(..terms.len().saturating_sub(MAX_TERMS));
            (span, terms)
        });
        let next = Vec::from_iter(next.filter(|it| !it.1.is_empty()));
        (std::mem::replace(&mut self.0, next) != self.0).then(|| codec::encode(&self.0))
    }

    /// Whether too few of `marks` are from those who kept `position` at the time that they claim to cover.
    /// We serve among the `present` keepers, though perhaps only since the last [`Self::follow`].
    pub fn disowns(&self, position: u64, present: &[NodeId], marks: &Marks) -> bool {
        let Some((_, terms)) = self.0.iter().find(|it| it.0.contains(position)) else {
            return false;
        };
        let then = marks.covered() - LOOK_BACK;
        let Some(first) = terms.iter().rposition(|it| it.since < then) else { return false };
        // We may have been late in each group that followed.
        let present = present.iter().map(Name::from).collect();
        let possible = || terms[first..].iter().map(|it| &it.keepers).chain([&present]);
        let is_true = |name| possible().any(|it| it.contains(&name));
        let names = || marks.iter().filter(|it| it.1 >= then).map(|it| it.0);
        // Fewer may cover no more than an earlier cursor did, whose marks are gone.
        let are_proof = names().count() >= COPIES - usize::from(!marks.are_broken());
        let count = names().filter(|it| is_true(*it)).count();
        are_proof && possible().all(|it| count < majority(it.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Stamp {
        Stamp(second * 1_000_000)
    }

    fn ids(numbers: &[u8]) -> Vec<NodeId> {
        numbers.iter().map(|it| NodeId([*it; 32])).collect()
    }

    fn marks(numbers: &[u8], second: u64) -> Marks {
        ids(numbers).into_iter().map(|it| (it, at(second))).collect()
    }

    const LAST: [u8; 5] = [1, 4, 5, 7, 8];

    /// It has been restarted since.
    fn grown() -> Lineage {
        let (mut lineage, mut saved) = (Lineage::default(), None);
        for (since, keepers) in [(100, &[1, 2, 3][..]), (200, &[1, 2, 4, 5, 6]), (300, &LAST)] {
            let keepers = ids(keepers);
            saved = lineage.follow(at(since), [(Span::ALL, Some(&keepers[..]))].into_iter());
            assert!(
                lineage.follow(at(999), [(Span::ALL, Some(&keepers[..]))].into_iter()).is_none()
            );
        }
        Lineage::open(saved.as_deref())
    }

    #[test]
    fn marks_are_disowned_only_from_well_after_their_group_had_ended() {
        let disowned = |numbers| {
            [50, 150, 210, 250, 400].map(|it| grown().disowns(0, &ids(&LAST), &marks(numbers, it)))
        };
        assert_eq!(disowned(&[1, 2, 3]), [false, false, false, true, true]);
        assert_eq!(disowned(&[2, 3]), [false, false, false, true, true]);
        assert_eq!(disowned(&[1, 2, 4, 6]), [false, false, false, false, true]);
        assert_eq!(
            disowned(&[1, 4, 5, 9]),
            [false; 5],
            "we may have missed a group with one other"
        );
        assert_eq!(disowned(&[2, 7, 8])[..4], [false; 4], "they may be of two groups");
    }

    #[test]
    fn the_marks_of_a_group_that_has_only_just_become_ready_are_not_disowned() {
        let (new, marks) = (ids(&[1, 4, 9, 10, 11]), marks(&[1, 4, 9, 10], 400));
        assert!(grown().disowns(0, &ids(&LAST), &marks) && !grown().disowns(0, &new, &marks));
    }

    #[test]
    fn what_is_known_passes_to_the_parts_of_a_span_and_ends_when_it_is_left() {
        let (mut lineage, old) = (grown(), marks(&[1, 2, 3], 250));
        let half = Span { first: 0, last: u64::MAX / 2 };
        lineage.follow(at(400), [(half, None)].into_iter());
        assert!(
            lineage.disowns(0, &ids(&LAST), &old) && !lineage.disowns(u64::MAX, &ids(&LAST), &old)
        );
        lineage.follow(at(500), [(Span::ALL, Some(&ids(&[1, 4, 5, 7, 8])[..]))].into_iter());
        assert!(
            !lineage.disowns(0, &ids(&LAST), &old) && !lineage.disowns(u64::MAX, &ids(&LAST), &old)
        );
    }
}
