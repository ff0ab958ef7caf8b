//! Making one page out of what a quorum of keepers found.

use base::{Key, NodeId, Record, TopicId};
use store::Direction;

use crate::frame::{Finding, Found};
use crate::proof;

pub struct Merged {
    /// Nearest first.
    pub records: Vec<Record>,
    pub more: bool,
}

/// The records beyond `from` that no keeper's limit can have hidden. `None` if some keeper sent
/// the digest of a page that nobody sent.
pub fn merge(
    findings: &[(NodeId, Finding)],
    topic: TopicId,
    from: Key,
    direction: Direction,
    limit: usize,
) -> Option<Merged> {
    let order = |a: &Key, b: &Key| if direction == Direction::Newer { a.cmp(b) } else { b.cmp(a) };
    let pages = || {
        findings.iter().filter_map(|(_, finding)| match &finding.found {
            Found::Page(records) => Some((records, finding.more)),
            _ => None,
        })
    };
    let sent = |digest, more| {
        pages()
            .any(|page| page.1 == more && proof::digest(page.0.iter().map(Record::key)) == digest)
    };
    let accounted_for = |finding: &Finding| match finding.found {
        Found::Page(_) => true,
        Found::Digest(digest) => sent(digest, finding.more),
        Found::Fetched(_) => false,
    };
    if !findings.iter().all(|(_, finding)| accounted_for(finding)) {
        return None;
    }
    let cuts = pages().filter(|page| page.1).map(|page| page.0.last().map_or(from, Record::key));
    let cut = cuts.min_by(order);
    let within =
        |key: Key| order(&from, &key).is_lt() && cut.is_none_or(|cut| order(&key, &cut).is_le());
    let all = pages().flat_map(|page| page.0);
    let mut records: Vec<_> =
        all.filter(|it| it.topic() == topic && within(it.key())).cloned().collect();
    records.sort_by(|a, b| order(&a.key(), &b.key()));
    records.dedup_by_key(|record| record.id());
    let more = cut.is_some() || records.len() > limit;
    records.truncate(limit);
    Some(Merged { records, more })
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
                life: replica::Life::MIN,
                late: Vec::new(),
                more_late: false,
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
                finding(
                    Found::Page(held[..sent].iter().map(|&at| record(at)).collect()),
                    sent < held.len(),
                )
            });
            let merged = merge(&findings, TOPIC, Key::MIN, Direction::Newer, 15).unwrap();
            let times: Vec<_> = merged.records.iter().map(|record| record.sent_at().0).collect();
            assert_eq!(times, union.iter().copied().take(times.len()).collect::<Vec<_>>());
            assert!(merged.more || times.len() == union.len());
        }
    }

    #[test]
    fn a_digest_must_match_a_page_that_was_sent() {
        let digest = |at| Found::Digest(proof::digest([record(at).key()].into_iter()));
        let merged = |other| {
            let findings = [finding(Found::Page(vec![record(1)]), false), other];
            merge(&findings, TOPIC, Key::MAX, Direction::Older, 5).is_some()
        };
        assert!(merged(finding(digest(1), false)));
        assert!(!merged(finding(digest(2), false)) && !merged(finding(digest(1), true)));
    }
}
