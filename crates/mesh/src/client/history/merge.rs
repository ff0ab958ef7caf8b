//! Making one page out of what a quorum of keepers found.
//!
//! A page ends where the first keeper's answer was cut short, or at its limit. So one keeper could
//! end it early, or fill it with messages that do not exist. [`Bounds::spoiler`] names such a keeper.

use std::cmp::Ordering;

use base::{Key, NodeId, Record, Set, TopicId};
use store::Direction;

use crate::wire::frame::{Finding, Found};

/// What the keepers were asked for.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub topic: TopicId,
    pub from: Key,
    pub direction: Direction,
    pub limit: usize,
}

/// A message's record, or else a keeper that holds it.
pub type Entry = (Key, Result<Record, NodeId>);

pub struct Merged {
    /// Nearest first.
    pub entries: Vec<Entry>,
    pub more: bool,
    /// Those that only one keeper found.
    pub lone: Set<Key>,
}

impl Bounds {
    fn order(&self, a: &Key, b: &Key) -> Ordering {
        if self.direction == Direction::Newer { a.cmp(b) } else { b.cmp(a) }
    }

    /// What one keeper found within the bounds, nearest first.
    fn page_of(&self, (keeper, finding): &(NodeId, Finding)) -> Vec<Entry> {
        let Found::Page { records, keys } = &finding.found else { return Vec::new() };
        let records = records.iter().filter(|record| record.topic() == self.topic);
        let mut page: Vec<_> = records.map(|it| (it.key(), Ok(it.clone()))).collect();
        let listed = keys.iter().copied().chain(finding.late.iter().map(|it| it.0));
        page.extend(listed.map(|key| (key, Err(*keeper))));
        page.retain(|(key, _)| self.order(&self.from, key).is_lt());
        page.sort_by(|a, b| self.order(&a.0, &b.0));
        // A late message is listed even if its record is sent.
        page.dedup_by_key(|entry| entry.0);
        page
    }

    /// The messages that no keeper's limit can have hidden.
    pub fn merge<'a>(&self, findings: impl IntoIterator<Item = &'a (NodeId, Finding)>) -> Merged {
        let (mut entries, mut cut) = (Vec::new(), None);
        for answer @ (_, finding) in findings {
            let page = self.page_of(answer);
            if is_cut(finding) {
                let last = page.last().map_or(self.from, |entry| entry.0);
                cut = cut.into_iter().chain([last]).min_by(|a, b| self.order(a, b));
            }
            entries.extend(page);
        }
        entries.retain(|(key, _)| cut.is_none_or(|cut| self.order(key, &cut).is_le()));
        entries.sort_by(|a, b| self.order(&a.0, &b.0).then(a.1.is_err().cmp(&b.1.is_err())));
        let alike = entries.chunk_by(|a, b| a.0 == b.0);
        let lone = alike.filter(|it| it.len() == 1).map(|it| it[0].0).collect();
        entries.dedup_by_key(|entry| entry.0);
        let more = cut.is_some() || entries.len() > self.limit;
        entries.truncate(self.limit);
        Merged { entries, more, lone }
    }

    /// The keeper because of which `merged` has nothing, or under half of what the others offer.
    /// An entry that only one keeper has counts if it is `credible`.
    pub fn spoiler(
        &self,
        findings: &[(NodeId, Finding)],
        merged: &Merged,
        credible: impl Fn(&Entry) -> bool,
    ) -> Option<NodeId> {
        let end = merged.entries.last().map(|entry| entry.0);
        let ends_there =
            |it: &(NodeId, Finding)| keys(&it.1).max_by(|a, b| self.order(a, b)) == end;
        if !merged.more || end.is_some() && findings.len() > 1 && findings.iter().all(ends_there) {
            return None;
        }
        let spoils = |keeper: &NodeId| {
            let others = self.merge(findings.iter().filter(|it| it.0 != *keeper));
            let offered =
                |key| others.entries.binary_search_by(|it| self.order(&it.0, key)).is_ok();
            let worth = merged.entries.iter().filter(|it| offered(&it.0) || credible(it)).count();
            2 * worth < others.entries.len() || worth == 0 && !others.more
        };
        let empty = |it: &&(NodeId, Finding)| is_cut(&it.1) && self.page_of(it).is_empty();
        let empty = findings.iter().find(|it| merged.entries.is_empty() && empty(it));
        empty.map(|it| it.0).or_else(|| findings.iter().map(|it| it.0).find(spoils))
    }
}

/// An answer that is no page covers nothing.
fn is_cut(finding: &Finding) -> bool {
    finding.more || !matches!(finding.found, Found::Page { .. })
}

fn keys(finding: &Finding) -> impl Iterator<Item = Key> {
    let (records, keys) = match &finding.found {
        Found::Page { records, keys } => (&records[..], &keys[..]),
        Found::Fetched(_) | Found::Load(_) => Default::default(),
    };
    let late = finding.late.iter().map(|it| it.0);
    records.iter().map(Record::key).chain(keys.iter().copied()).chain(late)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use base::Stamp;

    use super::*;

    const TOPIC: TopicId = TopicId([1; 16]);
    const BOUNDS: Bounds =
        Bounds { topic: TOPIC, from: Key::MIN, direction: Direction::Newer, limit: 15 };

    fn finding(found: Found, more: bool) -> (NodeId, Finding) {
        (NodeId([0; 32]), Finding { more, ..Finding::of(found) })
    }

    fn record(at: u64) -> Record {
        Record::decoy(TOPIC, NodeId([0; 32]), Stamp(at), 0, &[0; 20])
    }

    #[test]
    fn a_merged_page_is_a_prefix_of_the_union() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let mut union = BTreeSet::new();
            let findings = [(); 3].map(|()| {
                let held: Vec<_> = (1..30).filter(|_| rng.bool()).collect();
                union.extend(held.iter().copied());
                let sent = rng.usize(..20).min(held.len());
                let (records, listed): (Vec<_>, _) =
                    held[..sent].iter().map(|&at| record(at)).partition(|_| rng.bool());
                let keys = listed.iter().map(Record::key).collect();
                finding(Found::Page { records, keys }, sent < held.len())
            });
            let merged = BOUNDS.merge(&findings);
            let times: Vec<_> = merged.entries.iter().map(|entry| entry.0.sent_at.0).collect();
            assert_eq!(times, union.iter().copied().take(times.len()).collect::<Vec<_>>());
            assert!(merged.more || times.len() == union.len());
        }
    }
}
