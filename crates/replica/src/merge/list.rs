//! Listing buckets, and what follows from the lists: which messages to look up and to fetch.

use std::ops::Range;

use base::{COPIES, Stamp};
use store::Entry;

use super::plan::{Listed, Planner, Sources, Step, fetches};
use crate::arrivals::{CLOSE, Shown, Stretch, most_close};
use crate::note::{MAX_ENTRIES, Reply};

/// What one source says of one message.
pub(super) type Line = (Entry, usize, Shown);

#[derive(Clone, Debug, Default)]
pub(super) struct Listing {
    /// In order.
    pub sent: Vec<Range<Stamp>>,
    pub after: Option<Entry>,
    pub from: Sources,
    /// Those of them that seem to hold the same. One lists it, and the rest are [brief](crate::note::Brief).
    pub twins: Sources,
    /// Sources that hold far more, and nothing that we need. They are asked only about what is listed.
    pub others: Sources,
    /// We hold nothing there.
    pub bare: bool,
    /// An estimate, for the backlog.
    pub missing: u64,
}

impl Planner<'_> {
    pub fn after_list(self, listing: Listing, replies: Vec<(usize, Reply)>) -> Vec<Step> {
        let from = replies.iter().map(|it| it.0).collect();
        let Some(pages) = pages(listing.twins, replies) else {
            return vec![Step::List(Listing { from, twins: Sources::default(), ..listing })];
        };
        // Every source's list is complete up to here.
        let cut = pages.iter().filter(|(.., more)| *more);
        let last = cut.filter_map(|(_, entries, _)| Some(entries.last()?.0)).min();
        let mut lines = Vec::new();
        for (at, entries, _) in pages {
            let complete = entries.into_iter().filter(|it| last.is_none_or(|last| it.0 <= last));
            lines.extend(complete.map(|(entry, shown)| (entry, at, shown)));
        }
        lines.sort_by_key(|it| it.0);
        let messages: Vec<_> = by_message(&lines).collect();
        let Listing { others, bare, .. } = listing;
        let inquire = |batch: &[&[Line]]| Step::Inquire { lines: batch.concat(), others, bare };
        let mut steps = match others.is_empty() {
            true => self.after_lines(&lines, bare),
            false => messages.chunks(MAX_ENTRIES).map(inquire).collect(),
        };
        if last.is_some() {
            let missing = listing.missing.saturating_sub(messages.len() as u64);
            steps.push(Step::List(Listing { after: last, from, missing, ..listing }));
        }
        steps
    }

    pub fn after_inquiry(
        self,
        mut lines: Vec<Line>,
        bare: bool,
        replies: Vec<(usize, Reply)>,
    ) -> Vec<Step> {
        for (at, reply) in replies {
            let Reply::Entries { entries, .. } = reply else { continue };
            lines.extend(entries.into_iter().map(|(entry, shown)| (entry, at, shown)));
        }
        lines.sort_by_key(|it| it.0);
        self.after_lines(&lines, bare)
    }

    /// Takes all that the sources say of some messages, in order.
    fn after_lines(&self, lines: &[Line], bare: bool) -> Vec<Step> {
        let needed: Vec<_> = by_message(lines).filter_map(|lines| self.needed(lines)).collect();
        if bare || needed.is_empty() { fetches(needed) } else { vec![Step::Check(needed)] }
    }

    /// Takes the sources' `lines` on one message. Returns it with its holders, unless we can do without it.
    fn needed(&self, lines: &[Line]) -> Option<(Listed, Sources)> {
        let arrivals = lines.iter().map(|it| it.2.arrived);
        let [latest, next] = arrivals
            .clone()
            .fold([Stamp(0); 2], |[latest, next], at| [at.max(latest), at.min(latest).max(next)]);
        let holders: Sources = lines.iter().map(|it| it.1).collect();
        let counted =
            lines.iter().filter(|it| !self.checks_dates || latest - it.2.arrived <= CLOSE);
        let is_needed = self.claims.wants(holders)
            && !self.is_safe(counted.map(|it| it.1).collect())
            && !self.thrift.is_some_and(|thrift| thrift.passes_over(holders));
        let is_settled = lines.iter().any(|it| it.2.is_settled)
            || most_close(arrivals.map(Stretch::at), None) >= COPIES;
        let arrived = if self.is_wary { next } else { latest };
        is_needed.then_some(((lines[0].0, Shown { arrived, is_settled }), holders))
    }
}

pub(super) fn by_message(lines: &[Line]) -> impl Iterator<Item = &[Line]> {
    lines.chunk_by(|a, b| a.0 == b.0)
}

/// Each source, its entries, and whether it has more. `None` if a brief one has other entries than its twin.
fn pages(twins: Sources, replies: Vec<(usize, Reply)>) -> Option<Vec<(usize, Vec<Listed>, bool)>> {
    let (mut pages, mut briefs) = (Vec::new(), Vec::new());
    for (at, reply) in replies {
        match reply {
            Reply::Entries { entries, more } => pages.push((at, entries, more)),
            Reply::Brief { brief, more } => briefs.push((at, brief, more)),
            _ => {}
        }
    }
    for (at, brief, more) in briefs {
        let (_, entries, _) = pages.iter().find(|it| twins.contains(it.0))?;
        pages.push((at, brief.expand(entries)?, more));
    }
    Some(pages)
}
