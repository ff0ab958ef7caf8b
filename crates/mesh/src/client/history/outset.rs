//! Telling a stream's new messages from old ones that have only reached a further keeper.
//!
//! Repair copies a message long after it was published, and a keeper without a mark is read from some
//! way back. Such an arrival is *doubtful*. The message is old if some keeper has had it all along, and
//! none has had it from its publisher since.

use base::{Key, NodeId, Set, Stamp};

use crate::wire::arrival::Came;
use crate::wire::cursor::{Cursor, Marks, Name};
use crate::wire::frame::Finding;

/// Where a stream from now began.
#[derive(Clone)]
pub struct Outset {
    /// No earlier message is newer.
    pub through: Key,
    pub marks: Marks,
}

impl Outset {
    pub fn at(cursor: &Cursor) -> Self {
        Self { through: cursor.through, marks: cursor.marks.clone() }
    }

    /// Whether this is the arrival of a publish that came after the stream began, if it has an `outset`.
    pub fn is_publish_since(outset: Option<&Self>, keeper: Name, arrived: Stamp) -> bool {
        let began = outset.map(|it| it.marks.get(keeper).unwrap_or(it.marks.oldest()));
        Came::of(arrived) == Came::Published && Some(arrived) > began
    }
}

/// The messages of one round whose arrivals are all doubtful.
pub struct Doubtful {
    pub keys: Set<Key>,
    /// How many keepers have answered that round.
    pub scanned: usize,
    outset: Option<Outset>,
}

impl Doubtful {
    /// Those of the late `keys` of which `findings` show no publish. The reader is at `marks`.
    pub fn among(
        keys: Set<Key>,
        (marks, outset): (&Marks, Option<&Outset>),
        findings: &[(NodeId, Finding)],
    ) -> Option<Self> {
        let mut doubtful = Self { keys, scanned: findings.len(), outset: outset.cloned() };
        doubtful.clear_published(marks, findings);
        Some(doubtful).filter(|it| !it.keys.is_empty())
    }

    /// Returns those that are old, given when each keeper last had them.
    pub fn into_old(mut self, marks: &Marks, located: &[(NodeId, Finding)]) -> Set<Key> {
        self.clear_published(marks, located);
        // A keeper that has come since may bring what the stream's first keepers never had.
        let may_vouch = |keeper, key| {
            self.outset.as_ref().is_none_or(|it| key > it.through || it.marks.get(keeper).is_some())
        };
        let passed = arrivals(located).filter(|&(by, key, at)| {
            may_vouch(by, key) && Came::of(at) != Came::Backdated && marks.had(by, key).covers(at)
        });
        passed.map(|it| it.1).filter(|key| self.keys.contains(key)).collect()
    }

    fn clear_published(&mut self, marks: &Marks, findings: &[(NodeId, Finding)]) {
        for (keeper, key, arrived) in arrivals(findings) {
            if Outset::is_publish_since(self.outset.as_ref(), keeper, arrived)
                && !marks.had(keeper, key).covers(arrived)
            {
                self.keys.swap_remove(&key);
            }
        }
    }
}

fn arrivals(findings: &[(NodeId, Finding)]) -> impl Iterator<Item = (Name, Key, Stamp)> {
    findings.iter().flat_map(|(by, it)| it.late.iter().map(move |it| (by.into(), it.0, it.1)))
}
