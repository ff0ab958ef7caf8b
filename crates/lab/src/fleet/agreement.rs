//! Promise 3 across machines. Each notes how far its nodes' checkpoints have got, at a heal and
//! twice around 10 s later, and the merge sets the two ends of each link against each other.
//!
//! An answer shows some moment between the question and itself. So only one that came within the
//! 10 s proves agreement, and only one that was asked for after them disproves it.
//!
//! Reading every ledger of a large network would halve what it serves, just when it is to recover.
//! So the comparison can be kept to the links among a sample of its nodes.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::bench::observer::Observer;
use crate::sample::{Keyed, Sample};
use checker::{AGREE_WITHIN, Violation, Violations};

/// A busy machine's nodes list their peers within this time.
const TIMELY: Duration = Duration::from_secs(2);

/// When a partition will heal, and of how many nodes one is then read.
#[derive(Clone, Copy)]
pub struct Heal {
    pub at: SystemTime,
    pub read_one_in: NonZeroU8,
}

fn is_sampled(node: usize, one_in: NonZeroU8) -> bool {
    base::short_hash(&(node as u64).to_le_bytes())[0] % one_in == 0
}

/// One end of a link, and the sum of its checkpoint's totals, which only grows.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    /// The holder's place among its machine's nodes.
    place: usize,
    peer: usize,
    at_heal: u64,
    /// By each of the later readings.
    growth: [i64; 2],
    #[serde(skip)]
    holder: usize,
}

impl Keyed for End {
    fn key(&self) -> u64 {
        (self.holder.min(self.peer) as u64) << 32 | self.holder.max(self.peer) as u64
    }
}

/// How a node answered. Only a timely answer shows what it held at the moment of asking.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Answer {
    Timely,
    Late,
    None,
    Unasked,
}

/// One look at a node: each peer, with the height of their checkpoint.
pub(super) struct Reading {
    answer: Answer,
    heights: Vec<(usize, u64)>,
}

impl From<Vec<(usize, u64)>> for Reading {
    fn from(heights: Vec<(usize, u64)>) -> Self {
        Self { answer: Answer::Timely, heights }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Agreement {
    ends: Sample<End>,
    /// Those to the three readings, by the node's place. Empty if there was no heal.
    answers: Vec<[Answer; 3]>,
}

/// How many ends were compared, about how many more were thinned out, and how many could not be seen.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub compared: u64,
    pub left_out: u64,
    pub unobserved: u64,
}

impl Agreement {
    /// `nodes` are this machine's, in order.
    pub async fn observe(
        observer: &Observer,
        nodes: &[usize],
        one_in: NonZeroU8,
        heal: Instant,
    ) -> Self {
        let read = async |node: usize, at: Instant| {
            if !is_sampled(node, one_in) {
                return Reading { answer: Answer::Unasked, heights: Vec::new() };
            }
            tokio::time::sleep_until(at.into()).await;
            if !observer.audit_links([node], |peer| is_sampled(peer, one_in)).await.is_empty() {
                return Reading { answer: Answer::None, heights: Vec::new() };
            }
            let answer = if at.elapsed() <= TIMELY { Answer::Timely } else { Answer::Late };
            Reading { answer, heights: observer.heights(node) }
        };
        let due = heal + AGREE_WITHIN;
        let all = async |&node| {
            (node, [read(node, heal).await, read(node, due - TIMELY).await, read(node, due).await])
        };
        Self::new(join_all(nodes.iter().map(all)).await)
    }

    pub(super) fn new(readings: Vec<(usize, [Reading; 3])>) -> Self {
        let (mut ends, mut answers) = (Vec::new(), Vec::new());
        for (place, (holder, readings)) in readings.into_iter().enumerate() {
            answers.push(readings.each_ref().map(|it| it.answer));
            let mut peers = BTreeMap::<_, [u64; 3]>::new();
            for (when, Reading { heights, .. }) in readings.into_iter().enumerate() {
                heights
                    .into_iter()
                    .for_each(|(peer, at)| peers.entry(peer).or_default()[when] = at);
            }
            ends.extend(peers.into_iter().map(|(peer, [at_heal, later @ ..])| End {
                place,
                peer,
                at_heal,
                growth: later.map(|it| it.wrapping_sub(at_heal).cast_signed()),
                holder,
            }));
        }
        Self { ends: ends.into(), answers }
    }

    /// The nodes of which it is not known what they held at the heal.
    pub fn unseen_nodes(&self) -> u64 {
        self.answers.iter().filter(|it| it[0] == Answer::None).count() as u64
    }

    pub fn fit(&mut self, bytes: usize) {
        self.ends.fit(bytes.saturating_sub(base::codec::encoded_len(&self.answers)));
    }
}

/// Checks the ends whose peer's machine has a part.
pub fn check(
    parts: &BTreeMap<usize, Agreement>,
    machines: usize,
    violations: &mut Violations,
) -> Counts {
    let mut ends = BTreeMap::new();
    for (machine, part) in parts {
        for &end in &part.ends.items {
            let holder = end.place * machines + machine;
            ends.insert((holder, end.peer), End { holder, ..end });
        }
    }
    let mut counts = Counts::default();
    for (&(a, b), end) in ends.iter().filter(|(_, end)| end.at_heal > 0) {
        let (own, Some(other)) = (&parts[&(a % machines)], parts.get(&(b % machines))) else {
            continue;
        };
        let thinness = other.ends.thinness.max(own.ends.thinness);
        if !thinness.keeps(end) {
            continue;
        }
        let (first, [early, last]) = ends.get(&(b, a)).map_or((0, [0; 2]), |it| {
            (it.at_heal, it.growth.map(|growth| it.at_heal.wrapping_add_signed(growth)))
        });
        let agrees = match other.answers.get(b / machines).unwrap_or(&[Answer::None; 3]) {
            [Answer::Timely, ..] if first >= end.at_heal => Some(true),
            [_, Answer::Timely, _] if early >= end.at_heal => Some(true),
            [.., Answer::None] => None,
            _ if last >= end.at_heal => None,
            // A late answer may have shown a checkpoint from long after the heal.
            _ => (own.answers[end.place][0] == Answer::Timely).then_some(false),
        };
        let Some(agrees) = agrees else {
            counts.unobserved += thinness.weight();
            continue;
        };
        counts.compared += 1;
        counts.left_out += thinness.weight() - 1;
        if !agrees {
            let describe = || format!("n{b} is behind n{a} 10 s after the heal");
            violations.add(Violation::Disagreement, describe);
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether node 1 is seen to reach the 5 that node 0 showed in its `first` answer.
    fn agrees(first: Answer, later: Answer, height: Option<u64>) -> Option<bool> {
        agrees_by(first, later, [height; 2])
    }

    fn agrees_by(first: Answer, answer: Answer, heights: [Option<u64>; 2]) -> Option<bool> {
        let mut violations = Violations::default();
        let shown = Reading { answer: first, heights: vec![(1, 5), (2, 5)] };
        let [early, last] =
            heights.map(|it| Reading { answer, heights: Vec::from_iter(it.map(|it| (0, it))) });
        let own = Agreement::new(vec![(0, [shown, vec![(1, 9)].into(), vec![(1, 9)].into()])]);
        let other = Agreement::new(vec![(1, [vec![].into(), early, last])]);
        let counts = check(&[(0, own), (1, other)].into(), 3, &mut violations);
        assert_eq!((counts.compared + counts.unobserved, counts.left_out), (1, 0));
        let found = violations.kinds() == [Violation::Disagreement];
        assert!(counts.compared == 1 || !found);
        (counts.compared == 1).then_some(!found)
    }

    #[test]
    fn an_end_must_reach_what_the_other_held_at_the_heal() {
        let verdicts =
            [Some(5), Some(4), None].map(|it| agrees(Answer::Timely, Answer::Timely, it));
        assert_eq!(verdicts, [Some(true), Some(false), Some(false)]);
        assert_eq!(agrees(Answer::Timely, Answer::Late, Some(4)), Some(false));
    }

    #[test]
    fn a_missing_or_late_answer_that_could_hide_either_verdict_gives_none() {
        assert_eq!(agrees(Answer::Timely, Answer::None, None), None);
        assert_eq!(agrees(Answer::Timely, Answer::Late, Some(5)), None);
        assert_eq!(agrees(Answer::Late, Answer::Timely, Some(4)), None);
        assert_eq!(agrees_by(Answer::Timely, Answer::Timely, [Some(4), Some(5)]), None);
    }

    #[test]
    fn two_ends_that_agree_are_thinned_out_together() {
        let part = |machine: usize, own: usize, others: usize, bytes| {
            let heights = || Vec::from_iter((0..others).map(|it| (2 * it + 1 - machine, 7))).into();
            let nodes = (0..own).map(|it| (2 * it + machine, [heights(), heights(), heights()]));
            let mut part = Agreement::new(nodes.collect());
            part.fit(bytes);
            (machine, part)
        };
        let mut violations = Violations::default();
        let Counts { compared, left_out, .. } =
            check(&[part(0, 40, 200, 4000), part(1, 200, 40, 15_000)].into(), 2, &mut violations);
        assert!(compared > 500 && (14_000..18_000).contains(&(compared + left_out)));
        assert_eq!(violations.kinds(), []);
    }
}
