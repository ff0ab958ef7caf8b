//! Making one page out of what a quorum of keepers found.

use base::{Key, NodeId, Record, TopicId};
use store::Direction;

use crate::wire::frame::{Finding, Found};

pub struct Merged {
    /// Nearest first, each with its record, or else with a keeper that holds it.
    pub entries: Vec<(Key, Result<Record, NodeId>)>,
    pub more: bool,
}

/// The messages beyond `from` that no keeper's limit can have hidden. `None` if some keeper sent
/// no page.
pub fn merge(
    findings: &[(NodeId, Finding)],
    topic: TopicId,
    from: Key,
    direction: Direction,
    limit: usize,
) -> Option<Merged> {
    let order = |a: &Key, b: &Key| if direction == Direction::Newer { a.cmp(b) } else { b.cmp(a) };
    let (mut entries, mut cut) = (Vec::new(), None);
    for (keeper, finding) in findings {
        let Found::Page { records, keys } = &finding.found else { return None };
        let records = records.iter().filter(|record| record.topic() == topic);
        let mut page: Vec<_> = records.map(|it| (it.key(), Ok(it.clone()))).collect();
        let listed = keys.iter().copied().chain(finding.late.iter().map(|it| it.0));
        page.extend(listed.map(|key| (key, Err(*keeper))));
        page.sort_by(|a, b| order(&a.0, &b.0));
        if finding.more {
            let last = page.last().map_or(from, |entry| entry.0);
            cut = cut.into_iter().chain([last]).min_by(order);
        }
        entries.extend(page);
    }
    entries.retain(|(key, _)| {
        order(&from, key).is_lt() && cut.is_none_or(|cut| order(key, &cut).is_le())
    });
    entries.sort_by(|a, b| order(&a.0, &b.0).then(a.1.is_err().cmp(&b.1.is_err())));
    entries.dedup_by_key(|entry| entry.0);
    let more = cut.is_some() || entries.len() > limit;
    entries.truncate(limit);
    Some(Merged { entries, more })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use base::Stamp;

    use super::*;

    const TOPIC: TopicId = TopicId([1; 16]);

    fn finding(found: Found, more: bool) -> (NodeId, Finding) {
        let position = Stamp(0);
        (
            NodeId([0; 32]),
            Finding {
                position,
                ready_for: 0,
                renewed: false,
                incomplete: false,
                late: Vec::new(),
                found,
                more,
            },
        )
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
            let merged = merge(&findings, TOPIC, Key::MIN, Direction::Newer, 15).unwrap();
            let times: Vec<_> = merged.entries.iter().map(|entry| entry.0.sent_at.0).collect();
            assert_eq!(times, union.iter().copied().take(times.len()).collect::<Vec<_>>());
            assert!(merged.more || times.len() == union.len());
        }
    }
}
