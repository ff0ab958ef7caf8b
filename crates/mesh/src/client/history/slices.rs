//! Fetching the rest of a large page in one round trip.
//!
//! One answer holds 256 KiB. So keepers list a page's keys beyond that, and the records that did not
//! fit are asked for in *slices*, all at once.

use base::{Key, MAX_RECORD, NodeId};

use super::paging::Paging;
use super::portion::record_bytes;
use super::{Action, History, Outlook, PARTIAL_PATIENCE, Recall};
use crate::wire::frame::{Finding, Found, MAX_ANSWER, Question, Read};

/// The most that are asked for at once. On a slow line, later requests wait behind them.
pub const MAX_SLICES: usize = 5;
/// The share of an answer that a slice should fill. The rest allows for uneven records.
const FILL_PERCENT: usize = 90;

/// Some keys in a row, and a keeper that has listed them.
pub type Slice = (Vec<Key>, NodeId);

/// A page that waits for its slices.
pub struct Sliced {
    paging: Box<Paging>,
    max_bytes: usize,
    /// For each: its keeper, how many records it asks for, and what has come.
    answers: Vec<(NodeId, usize, Option<Findings>)>,
}

type Findings = Vec<(NodeId, Finding)>;

/// Up to `most` slices of the `missing` records, which take about `usual` bytes each.
pub fn cut(missing: &[(Key, NodeId)], usual: usize, most: usize) -> Vec<Slice> {
    let each = (MAX_ANSWER * FILL_PERCENT / 100 / usual.max(1)).max(1);
    let mut slices: Vec<Slice> = Vec::new();
    for &(key, keeper) in missing {
        match slices.iter().rposition(|it| it.1 == keeper && it.0.len() < each) {
            Some(at) => slices[at].0.push(key),
            None if slices.len() < most => slices.push((vec![key], keeper)),
            None => break,
        }
    }
    slices
}

impl History {
    pub(super) fn ask_slices(&mut self, at: &Outlook, mut paging: Box<Paging>, slices: Vec<Slice>) {
        let (call, topic, deadline) = (paging.call(), paging.topic.id(), paging.deadline);
        let max_bytes = self.portion.bytes().min(MAX_ANSWER);
        (paging.asked, paging.asked_bytes) = (at.now.instant, max_bytes * slices.len());
        let answers = slices.iter().map(|it| (it.1, it.0.len(), None)).collect();
        let page = self.sliced.push(Sliced { paging, max_bytes, answers });
        for (place, (keys, keeper)) in slices.into_iter().enumerate() {
            let (question, max_bytes) = (Question::Fetch(keys), max_bytes as u32);
            let (only, have, rest) = Default::default();
            let read =
                Box::new(Read { origin: at.id, topic, question, max_bytes, only, have, rest });
            // It may wait behind those before it.
            let deadline =
                deadline.min(at.now.instant + PARTIAL_PATIENCE * (1 + u32::from(place > 0)));
            self.actions.push_back(Action::AskSlice {
                slice: (page, place),
                call,
                read,
                keeper,
                deadline,
            });
        }
    }

    /// The page goes on once it has all its slices, or those before one that has failed.
    pub fn handle_slice(
        &mut self,
        at: &Outlook,
        (page, place): (u64, usize),
        findings: Vec<(NodeId, Finding)>,
        given: Recall,
    ) {
        let Some(Sliced { answers, max_bytes, .. }) = self.sliced.get_mut(page) else { return };
        answers[place].2 = Some(findings);
        let is_met = |asked: usize, (_, finding): &(NodeId, Finding)| {
            matches!(&finding.found, Found::Fetched(all) if all.len() >= asked)
                || finding.more && record_bytes(finding) + MAX_RECORD > *max_bytes
        };
        let mut unmet = answers
            .iter()
            .filter(|(_, asked, found)| !found.iter().flatten().any(|it| is_met(*asked, it)));
        let failed = match unmet.next() {
            Some((_, _, None)) => return,
            other => other.map(|it| it.0),
        };
        let Sliced { mut paging, answers, .. } =
            self.sliced.remove(page).expect("it was just seen");
        paging.has_failed_slice |= failed.is_some();
        self.actions.extend(failed.filter(|_| !at.strained).map(Action::Doubt));
        let findings = answers.into_iter().filter_map(|it| it.2).flatten().collect();
        self.handle_findings(at, paging, findings, Ok(()), given);
    }
}
