//! Telling a stream's new messages from old ones that have only reached a further keeper.
//!
//! Repair copies a message long after it was published, keepers [echo](is_echo) one that cannot settle,
//! and a keeper without a mark is read from some way back. Such an arrival is *doubtful*. The message is
//! old if some keeper has had it all along, and none has had it from its publisher since.

use base::{Key, Map, NodeId, Set, Stamp};
use store::is_echo;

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
        !is_echo(arrived) && Self::may_be_publish_since(outset, keeper, arrived)
    }

    /// The same, or an echo, which may hide one.
    fn may_be_publish_since(outset: Option<&Self>, keeper: Name, arrived: Stamp) -> bool {
        let began = outset.map(|it| it.marks.get(keeper).unwrap_or(it.marks.oldest()));
        Came::of(arrived) == Came::Published && Some(arrived) > began
    }
}

/// The messages of one round whose arrivals are all doubtful.
pub struct Doubtful {
    pub keys: Set<Key>,
    /// How many keepers have answered that round.
    pub scanned: usize,
    /// The echoes that those have listed.
    echoes: Vec<Arrival>,
    outset: Option<Box<Outset>>,
}

type Arrival = (Name, Key, Stamp);

impl Doubtful {
    /// Those of the late `keys` of which `findings` show no publish. The reader is at `marks`.
    pub fn among(
        keys: Set<Key>,
        (marks, outset): (&Marks, Option<&Outset>),
        findings: &[(NodeId, Finding)],
    ) -> Option<Self> {
        let listed = arrivals(findings, |it| &it.late).filter(|it| keys.contains(&it.1));
        let (echoes, others): (Vec<_>, Vec<_>) = listed.partition(|it| is_echo(it.2));
        let mut doubtful =
            Self { keys, scanned: findings.len(), echoes, outset: outset.cloned().map(Box::new) };
        doubtful.clear_published(marks, &others);
        Some(doubtful).filter(|it| !it.keys.is_empty())
    }

    /// Returns those that are old, given when each keeper last had them, and which tries the stream has `had`.
    ///
    /// An echo stands for the arrival before it, if that is known to be no news. Otherwise it counts as a publish.
    pub fn into_old(
        mut self,
        (marks, had): (&Marks, impl Fn(Key, Stamp) -> bool),
        located: &[(NodeId, Finding)],
    ) -> Set<Key> {
        let is_no_news = |&(by, key, at): &Arrival| {
            !Outset::may_be_publish_since(self.outset.as_deref(), by, at) || had(key, at)
        };
        let unechoed = arrivals(located, |it| &it.unechoed).filter(is_no_news);
        let unechoed: Map<_, _> = unechoed.map(|(by, key, at)| ((by, key), at)).collect();
        let resolve = |(by, key, at): Arrival| match unechoed.get(&(by, key)) {
            Some(&earlier) if is_echo(at) => (by, key, earlier),
            _ => (by, key, at),
        };
        let all: Vec<_> = arrivals(located, |it| &it.late).map(resolve).collect();
        let scanned: Vec<_> = self.echoes.iter().copied().map(resolve).collect();
        self.clear_published(marks, &all);
        self.clear_published(marks, &scanned);
        // A keeper that has come since may bring what the stream's first keepers never had.
        let may_vouch = |keeper, key| {
            self.outset.as_ref().is_none_or(|it| key > it.through || it.marks.get(keeper).is_some())
        };
        let passed = all.into_iter().filter(|&(by, key, at)| {
            may_vouch(by, key) && Came::of(at) != Came::Backdated && marks.had(by, key).covers(at)
        });
        passed.map(|it| it.1).filter(|key| self.keys.contains(key)).collect()
    }

    fn clear_published(&mut self, marks: &Marks, arrivals: &[Arrival]) {
        for &(keeper, key, arrived) in arrivals {
            if Outset::may_be_publish_since(self.outset.as_deref(), keeper, arrived)
                && !marks.had(keeper, key).covers(arrived)
            {
                self.keys.swap_remove(&key);
            }
        }
    }
}

fn arrivals(
    findings: &[(NodeId, Finding)],
    list: fn(&Finding) -> &[(Key, Stamp)],
) -> impl Iterator<Item = Arrival> {
    findings.iter().flat_map(move |(by, it)| list(it).iter().map(move |it| (by.into(), it.0, it.1)))
}
