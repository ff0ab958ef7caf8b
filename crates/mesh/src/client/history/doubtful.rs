//! Telling a stream's new messages from old ones that have only reached a further keeper.
//!
//! Repair copies a message long after it was published, keepers [echo](is_echo) one that cannot settle,
//! and a keeper without a mark is read from some way back. Such an arrival is *doubtful*. The message is
//! old if some keeper has had it all along, and none has had it from its publisher since.

use base::{Key, Map, NodeId, Set, Stamp};
use store::is_echo;

use crate::wire::arrival::Came;
use crate::wire::cursor::{Cursor, Name, Outset};
use crate::wire::frame::Finding;

/// The messages of one round whose arrivals are all doubtful.
pub struct Doubtful {
    pub keys: Set<Key>,
    /// How many keepers have answered that round.
    pub scanned: usize,
    /// The echoes that those have listed.
    echoes: Vec<Arrival>,
}

type Arrival = (Name, Key, Stamp);

impl Doubtful {
    /// Those of the late `keys` of which `findings` show no publish. The reader is at `cursor`.
    pub fn among(keys: Set<Key>, cursor: &Cursor, findings: &[(NodeId, Finding)]) -> Option<Self> {
        let listed = arrivals(findings, |it| &it.late).filter(|it| keys.contains(&it.1));
        let (echoes, others): (Vec<_>, Vec<_>) = listed.partition(|it| is_echo(it.2));
        let mut doubtful = Self { keys, scanned: findings.len(), echoes };
        doubtful.clear_published(cursor, &others);
        Some(doubtful).filter(|it| !it.keys.is_empty())
    }

    /// Returns those that are old, given when each keeper last had them, and which tries the stream has `had`.
    ///
    /// An echo stands for the arrival before it, if that is known to be no news. Otherwise it counts as a publish.
    pub fn into_old(
        mut self,
        (cursor, had): (&Cursor, impl Fn(Key, Stamp) -> bool),
        located: &[(NodeId, Finding)],
    ) -> Set<Key> {
        let (marks, outset) = (&cursor.marks, cursor.outset.as_deref());
        let is_no_news = |&(by, key, at): &Arrival| {
            !Outset::may_be_publish_since(outset, by, at) || had(key, at)
        };
        let unechoed = arrivals(located, |it| &it.unechoed).filter(is_no_news);
        let unechoed: Map<_, _> = unechoed.map(|(by, key, at)| ((by, key), at)).collect();
        let resolve = |(by, key, at): Arrival| match unechoed.get(&(by, key)) {
            Some(&earlier) if is_echo(at) => (by, key, earlier),
            _ => (by, key, at),
        };
        let all: Vec<_> = arrivals(located, |it| &it.late).map(resolve).collect();
        let scanned: Vec<_> = self.echoes.iter().copied().map(resolve).collect();
        self.clear_published(cursor, &all);
        self.clear_published(cursor, &scanned);
        // A keeper that has come since may bring what the stream's first keepers never had, unless it was read then.
        let may_vouch = |keeper, key, at| {
            outset.is_none_or(|it| key > it.through || it.marks.get(keeper).is_some())
                || marks.have_read(keeper, at)
        };
        let passed = all.into_iter().filter(|&(by, key, at)| {
            may_vouch(by, key, at)
                && Came::of(at) != Came::Backdated
                && marks.had(by, key).covers(at)
        });
        passed.map(|it| it.1).filter(|key| self.keys.contains(key)).collect()
    }

    fn clear_published(&mut self, Cursor { marks, outset, .. }: &Cursor, arrivals: &[Arrival]) {
        for &(keeper, key, arrived) in arrivals {
            if Outset::may_be_publish_since(outset.as_deref(), keeper, arrived)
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
