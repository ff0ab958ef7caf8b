//! What a page makes of each round's findings, and what it asks for next.

use base::{Key, Message, NodeId, Record};
use store::Direction;

use super::{Candidates, MAX_ROUNDS, Paging, Reader, Step, Waiting};
use crate::api::{Call, Page};
use crate::cursor::{self, Cursor};
use crate::frame::{Finding, MAX_ANSWER, Question, Read};
use crate::given::Given;
use crate::late::{Late, copies_in};
use crate::merge::{Merged, merge};

/// A page stops growing at this many record bytes.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// With more late candidates than this, it pays to weed them out before fetching records.
const FEW_LATE: usize = 16;

impl Paging {
    /// Whether no work has gone into it yet.
    pub fn is_new(&self) -> bool {
        self.rounds == 1
    }

    pub fn call(&self) -> Option<Call> {
        if let Reader::User { call, .. } = self.reader { Some(call) } else { None }
    }

    fn is_stretch(&self) -> bool {
        matches!(self.reader, Reader::Stretch { .. })
    }

    pub(super) fn may_widen(&self) -> bool {
        self.wide && self.direction == Direction::Newer && self.scanned
    }

    fn room(&self) -> usize {
        self.limit - self.messages.len()
    }

    pub(super) fn scan(&self) -> Question {
        let marks = (self.direction == Direction::Newer).then(|| self.at.marks.clone());
        let (as_of, late) = if self.is_stretch() { (marks, None) } else { (None, marks) };
        Question::Scan {
            from: self.at.through,
            direction: self.direction,
            limit: if self.backlog { 0 } else { self.room() as u16 },
            late,
            as_of,
        }
    }

    pub(super) fn take_scanned(
        &mut self,
        group: &[NodeId],
        findings: &[(NodeId, Finding)],
        given: Option<&Given>,
    ) -> Step {
        let Some(mut merged) =
            merge(findings, self.topic.id(), self.at.through, self.direction, self.room())
        else {
            self.thrifty = false;
            return Step::Scan;
        };
        // Where every keeper was to send records, a bare key is a lie.
        merged.entries.retain(|entry| self.thrifty || entry.1.is_ok());
        if self.direction == Direction::Older {
            if self.messages.is_empty() && self.bytes == 0 {
                self.at.marks =
                    findings.iter().map(|(keeper, finding)| (*keeper, finding.position)).collect();
                self.newest = merged.entries.first().map(|entry| entry.0);
            }
            return self.take_records(merged);
        }
        if self.is_stretch() {
            return self.take_records(merged);
        }
        self.scanned = false;
        let merged = Merged { more: merged.more || self.backlog, ..merged };
        let mut late = Late::new(&self.at, group, findings);
        // A stream knows what it has given, which saves asking the keepers.
        let listed = findings.iter().flat_map(|(_, finding)| &finding.late).map(|it| it.0);
        listed.filter(|&key| given.is_some_and(|it| it.has(key))).for_each(|key| late.settle(key));
        let mut keys = late.unsettled();
        if !keys.is_empty() && !self.messages.is_empty() {
            // Late messages would break this page's order, so they open the next one.
            return Step::Finish { more: true };
        }
        if keys.is_empty() || (keys.len() <= FEW_LATE && self.at.marks.are_among(&late.keepers())) {
            return self.fetch_late(late, merged, keys);
        }
        keys.truncate(Read::most_keys(self.budget));
        let step = Step::Locate(keys.clone(), late.keepers());
        self.waiting = Some(Box::new(Waiting::Located(Candidates { late, merged, keys })));
        step
    }

    pub(super) fn take_located(
        &mut self,
        waiting: Candidates,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        let Candidates { mut late, merged, mut keys } = waiting;
        late.locate(findings);
        keys.retain(|key| !late.is_settled(key));
        self.fetch_late(late, merged, keys)
    }

    fn fetch_late(&mut self, late: Late, merged: Merged, mut keys: Vec<Key>) -> Step {
        if keys.is_empty() {
            return self.after_late(&late, merged);
        }
        keys.truncate(self.room().max(FEW_LATE));
        let step = Step::Fetch(keys.clone(), late.keepers());
        self.waiting = Some(Box::new(Waiting::Late(Candidates { late, merged, keys })));
        step
    }

    pub(super) fn take_fetched(
        &mut self,
        waiting: Candidates,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        let Candidates { mut late, merged, keys } = waiting;
        for record in late.sift(&keys, findings, self.room()) {
            late.settle(record.key());
            self.at.marks = late.marks();
            self.add(record.key(), Some(&record));
        }
        self.after_late(&late, merged)
    }

    /// Goes on to the scan's own records, if nothing late is left.
    fn after_late(&mut self, late: &Late, merged: Merged) -> Step {
        (self.at.marks, self.backlog) = (late.marks(), !late.is_done());
        self.thrifty &= !self.backlog;
        match (self.backlog, self.messages.is_empty()) {
            (false, _) => self.take_records(merged),
            (true, true) if self.rounds < MAX_ROUNDS / 4 => self.scan_more(),
            (true, _) => Step::Finish { more: true },
        }
    }

    fn cached(&self, key: Key) -> Option<&Message> {
        Some(&self.cached[self.cached.binary_search_by_key(&key, |it| it.key).ok()?])
    }

    /// What was listed, but neither sent nor cached, and who holds it.
    fn missing(&self, merged: &Merged) -> impl Iterator<Item = (Key, NodeId)> {
        let listed = merged.entries.iter().filter_map(|it| Some((it.0, *it.1.as_ref().err()?)));
        listed.filter(|&(key, _)| self.cached(key).is_none())
    }

    /// Adds a scan's messages to the page, once it has all their records.
    fn take_records(&mut self, merged: Merged) -> Step {
        let (keys, mut keepers): (Vec<_>, Vec<_>) = self.missing(&merged).unzip();
        if keys.is_empty() {
            return self.take_whole(merged);
        }
        keepers.sort_unstable();
        keepers.dedup();
        self.waiting = Some(Box::new(Waiting::Missing(merged)));
        Step::Fetch(keys, keepers)
    }

    pub(super) fn take_missing(
        &mut self,
        mut merged: Merged,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        let fetched = findings.iter().flat_map(|(_, finding)| copies_in(finding));
        for (record, _) in fetched {
            if let Some(entry) = merged.entries.iter_mut().find(|entry| entry.0 == record.key()) {
                entry.1 = Ok(record.clone());
            }
        }
        if self.missing(&merged).next().is_none() {
            return self.take_whole(merged);
        }
        self.thrifty = false;
        Step::Scan
    }

    fn take_whole(&mut self, Merged { entries, more }: Merged) -> Step {
        self.scanned = true;
        for (key, record) in &entries {
            if self.room() == 0 {
                return Step::Finish { more: true };
            }
            self.at.through = *key;
            self.add(*key, record.as_ref().ok());
        }
        let full = self.room() == 0 || self.bytes >= MAX_PAGE_BYTES || self.rounds == MAX_ROUNDS;
        if more && !full { self.scan_more() } else { Step::Finish { more } }
    }

    fn scan_more(&mut self) -> Step {
        let brief =
            matches!(self.reader, Reader::Sweep { large: false, .. } | Reader::Stretch { .. });
        if brief || (self.may_widen() && !self.messages.is_empty()) {
            return Step::Finish { more: true };
        }
        self.budget = MAX_ANSWER;
        Step::Scan
    }

    /// Adds a record to the page, unless it was sealed by somebody who lacks the topic's name.
    fn add(&mut self, key: Key, record: Option<&Record>) {
        let message = self.cached(key).cloned().or_else(|| self.topic.open(record?));
        self.bytes += record.map_or(0, |record| record.bytes().len());
        if let Some(message) = message {
            self.messages.push(message);
            self.cursors.extend((self.direction == Direction::Newer).then(|| self.at.clone()));
        }
    }

    pub(super) fn into_page(self, more: bool) -> Page {
        let Self { mut messages, cursors, at, complete, .. } = self;
        let boundary = |through| Cursor { through, ..at.clone() };
        let (older, newer) = match self.direction {
            Direction::Older => {
                messages.reverse();
                let older = more.then(|| boundary(cursor::previous(at.through)));
                (older, boundary(self.newest.unwrap_or(Key::MIN)))
            }
            Direction::Newer => {
                let before =
                    messages.first().map_or(at.through, |first| cursor::previous(first.key));
                ((before != Key::MIN).then(|| boundary(before)), at)
            }
        };
        Page { messages, cursors, older, newer, more, complete }
    }
}
