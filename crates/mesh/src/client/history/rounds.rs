//! What a page makes of each round's findings, and what it asks for next.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, MAX_RECORD, Message, NodeId, Record, Set, Stamp};
use store::Direction;

use super::late::{Late, is_published_anew, published, stale};
use super::merge::{Bounds, Entry, Merged};
use super::outset::{Doubtful, Outset};
use super::paging::{MAX_ROUNDS, Paging, Round, Step, USUAL_RECORD, Waiting};
use super::wide::Cut;
use super::{Memory, PARTIAL_PATIENCE, Reader, slices};
use crate::api::{Call, DEADLINE, Page};
use crate::wire::cursor::{self, Cursor, Frontier, LOOK_BACK, Marks, Rewind};
use crate::wire::frame::{Finding, Found, MAX_ANSWER, Print, Question, Read};

/// While rounds find mostly what the reader has had, each lists this many times as much.
const LISTING_GROWTH: usize = 16;
/// Within so many rounds, a page starts again if a keeper has not said how old its messages are.
const DATING_ROUNDS: u32 = 4;

impl Paging {
    /// Whether no work has gone into it yet.
    pub fn is_new(&self) -> bool {
        self.rounds == 1
    }

    pub fn is_for_stream(&self) -> bool {
        self.reader.stream().is_some() || self.call().is_some_and(|it| it.number >= Call::ORDER)
    }

    /// Whether it is refused where it cannot be sure. A stream goes on, with a cursor that leads back.
    pub fn insists(&self) -> bool {
        matches!(
            self.reader,
            Reader::User { partial: false, ticket: None, .. }
                | Reader::Stretch { is_sure: true, .. }
        )
    }

    /// How long it waits for keepers that are not ready, if it may be partial. A page over chapters
    /// has further reads to make in the same time.
    pub(super) fn patience(&self, findings: &[(NodeId, Finding)]) -> Duration {
        let is_alone = !self.topic.is_part() && !self.meets_chapters(findings);
        if is_alone { DEADLINE - PARTIAL_PATIENCE } else { DEADLINE / 2 }
    }

    /// Whether it may be partial, and has used half the time of the whole. It then waits for no keeper
    /// that it can do without, since a page has any number of rounds and parts.
    pub fn is_hurried(&self, now: Instant) -> bool {
        let Reader::User { partial: true, due, .. } = self.reader else { return false };
        due.unwrap_or(self.deadline) - now < DEADLINE / 2
    }

    /// Whether it is asking if its reader has had some late messages.
    pub fn is_locating(&self) -> bool {
        matches!(self.waiting.as_deref(), Some(Waiting::Located(..)))
    }

    /// Whether `findings` show that it is of no use, since it must be read again over chapters.
    pub(super) fn meets_chapters(&self, findings: &[(NodeId, Finding)]) -> bool {
        matches!(self.reader, Reader::User { ticket: None, .. })
            && !self.topic.is_part()
            && findings.iter().any(|it| it.1.has_chapters)
    }

    /// The keys that it will have once the records have come that it waits for, and whether there are more.
    pub(super) fn listed(&self) -> Option<(Vec<Key>, bool)> {
        let Some(Waiting::Missing(Round { merged, .. })) = self.waiting.as_deref() else {
            return None;
        };
        let keys =
            self.messages.iter().map(|it| it.key).chain(merged.entries.iter().map(|it| it.0));
        Some((keys.collect(), merged.more))
    }

    pub fn call(&self) -> Option<Call> {
        if let Reader::User { call, .. } = self.reader { Some(call) } else { None }
    }

    /// How the rest of the lap could be read in stretches.
    pub(super) fn cut(&self) -> Option<Cut> {
        let usual = self.bytes.checked_div(self.messages.len()).unwrap_or(USUAL_RECORD);
        let has_keepers = self.complete || self.at.marks.len() >= base::COPIES;
        let spacing = self.spacing.filter(|_| self.is_in_lap() && has_keepers)?;
        Some(Cut { is_sure: self.complete, ..Cut::new(spacing, usual, self.listing.is_some()) })
    }

    /// Whether the next round is to wait for the marked keepers, though others could answer. A new
    /// one would list all that it has had lately, which takes more rounds. A partial page waits
    /// only to keep its lap from breaking, since a long one might otherwise never end whole.
    pub(super) fn keeps_keepers(&self) -> bool {
        let has_whole_lap = self.is_in_lap() && !self.at.marks.are_broken();
        matches!(self.reader, Reader::User { partial, .. } if !partial || has_whole_lap)
            && self.direction == Direction::Newer
            && !self.failed
    }

    pub(super) fn is_in_lap(&self) -> bool {
        self.direction == Direction::Newer && !self.at.marks.is_empty()
    }

    pub(super) fn is_brief(&self) -> bool {
        matches!(self.reader, Reader::Sweep { large: false, .. } | Reader::Stretch { .. })
    }

    /// Whether it owes all beyond its cursor's key that was acknowledged before it was asked for. A lap that an
    /// earlier page began does not show that. A stream only needs to get there in the end.
    fn must_be_current(&self) -> bool {
        matches!(self.reader, Reader::User { ticket: None, .. }) && !self.wide && self.complete
    }

    fn room(&self) -> usize {
        self.limit - self.messages.len()
    }

    /// The place of a forward reader that has had the page so far.
    fn cursor(&self) -> Cursor {
        let mut cursor = self.from.lapped(self.at.through, &self.at.marks);
        if self.at.through >= self.from.through {
            cursor.lone = self.lone;
        }
        if self.complete { cursor } else { cursor.doubted(&self.from, self.horizon) }
    }

    /// Whether a page that ended here would leave its reader where it was, with nothing.
    pub(super) fn is_fruitless(&self) -> bool {
        let reached = match self.direction {
            Direction::Older => (self.from.through, self.at.through),
            Direction::Newer => {
                let cursor = self.cursor();
                (cursor.through, cursor.front().0)
            }
        };
        self.messages.is_empty() && reached == self.began
    }

    pub(super) fn scan(&self) -> Question {
        let Cursor { through, ref marks, .. } = self.from;
        Question::Scan {
            from: self.at.through,
            direction: self.direction,
            limit: self.listing.unwrap_or(self.room()) as u16,
            bare: self.listing.is_some(),
            late: (self.at.through < through).then(|| Frontier { through, marks: marks.clone() }),
            as_of: self.is_in_lap().then(|| self.at.marks.clone()),
            with_note: self.wants_notes && !self.expired,
        }
    }

    pub(super) fn bounds(&self) -> Bounds {
        let (topic, limit) = (self.topic.id(), self.listing.unwrap_or(self.room()));
        Bounds { topic, from: self.at.through, direction: self.direction, limit }
    }

    /// Puts back the keys of cached messages, for which the keepers have sent only a bit each. If one
    /// meant other messages, the round is read again without the cache.
    pub(super) fn restore_known(&mut self, findings: &mut [(NodeId, Finding)]) -> Result<(), Step> {
        if !self.thrifty || self.waiting.is_some() {
            return Ok(());
        }
        for (_, Finding { known, found, .. }) in findings {
            if let (Some(known), Found::Page { keys, .. }) = (known.take(), found) {
                let restored = known.keys(self.cached.iter().map(|it| it.key));
                keys.extend(restored.ok_or_else(|| self.scan_in_full())?);
            }
        }
        Ok(())
    }

    /// Whether a message that one keeper alone has found may be real. A bare key is checked once its
    /// record is fetched, unless every keeper was to send records.
    pub(super) fn is_credible(&self, (_, record): &Entry) -> bool {
        let listing = self.thrifty || self.listing.is_some();
        record.as_ref().map_or(listing, |record| self.topic.open(record).is_some())
    }

    /// A keeper whose mark would lie far behind the others'. Every later lap would have to list all
    /// that it has had since, so another is tried once.
    pub(super) fn laggard(&self, findings: &[(NodeId, Finding)]) -> Option<NodeId> {
        let takes_marks = self.waiting.is_none() && self.at.marks.is_empty();
        let ahead = |of: &Finding| {
            findings.iter().filter(|it| it.1.position - of.position > LOOK_BACK).count()
        };
        let laggard = findings.iter().find(|it| ahead(&it.1) == (findings.len() - 1).max(1));
        laggard.filter(|_| takes_marks && self.spoilers.is_empty()).map(|it| it.0)
    }

    /// A keeper that has caught up since the lap began, or falls short of its mark. That breaks the lap, and it could say so in
    /// every one. So a reader whose earlier laps have long covered nothing goes on with another, as
    /// does a page that is running out of rounds.
    pub(super) fn renewed(&self, findings: &[(NodeId, Finding)]) -> Option<NodeId> {
        let is_free = matches!(self.reader, Reader::User { .. }) && self.spoilers.is_empty();
        let Cursor { through, ref marks, .. } = self.from;
        let is_stuck = self.at.through < through && marks.newest() - marks.covered() > LOOK_BACK;
        let is_stuck = is_stuck || (self.messages.is_empty() && self.rounds >= MAX_ROUNDS / 4);
        let may_change = is_free && is_stuck && self.waiting.is_none() && self.is_in_lap();
        let is_short = |it: &&(_, Finding)| Some(it.1.position) < self.at.marks.get(it.0);
        let short = only(findings.iter().filter(is_short)).map(|it| it.0);
        lone_renewal(findings).or(short).filter(|_| may_change)
    }

    pub(super) fn cast_out(&mut self, keeper: NodeId) {
        self.spoilers.push(keeper);
        (self.outcast, self.failed) = (Some(keeper), true);
    }

    /// `group` has the keepers that seem sound, and the others.
    pub(super) fn take_scanned(
        &mut self,
        group: (Vec<NodeId>, Vec<NodeId>),
        findings: &[(NodeId, Finding)],
        mut merged: Merged,
        (given, outset): (impl Fn(Key, Stamp) -> Memory, Option<&Outset>),
    ) -> Step {
        if let Some(rewind) = self.from.rewind.take_if(|_| self.complete) {
            let back = Cursor::new(self.from.topic, rewind.key, self.from.marks.clone());
            self.from = Cursor { unread_since: self.from.unread_since, ..back };
            if rewind.is_to_start {
                self.from.through = Key::MIN;
            }
            self.at = Frontier::start();
            return Step::Scan;
        }
        // Where every keeper was to send records, a bare key is a lie.
        merged.entries.retain(|entry| self.thrifty || self.listing.is_some() || entry.1.is_ok());
        let passed = self.from.through;
        let read: Marks = findings.iter().map(|(keeper, it)| (*keeper, it.position)).collect();
        self.failed = false;
        if self.is_in_lap() {
            let sound = self.at.marks.are_met_by(&read) && findings.iter().all(|it| !it.1.renewed);
            let stretch = matches!(self.reader, Reader::Stretch { .. });
            if !sound && !stretch && self.at.through < passed {
                self.at.marks = self.at.marks.broken(&read, &self.from.marks);
                if self.at.marks.newest() == Stamp(0) {
                    self.at.through = Key::MIN;
                    return self.next_lap();
                }
            } else if !sound {
                return self.next_lap();
            }
            // Beyond the cursor's key, nothing could bring back a message that was passed over.
            self.current &= !self.at.marks.are_broken();
            if self.at.marks.are_broken() || !self.current && self.must_be_current() {
                merged.more &= merged.entries.last().is_none_or(|entry| entry.0 < passed);
                merged.entries.retain(|entry| entry.0 <= passed);
            }
        } else if self.direction == Direction::Newer || self.messages.is_empty() && self.bytes == 0
        {
            let onward = self.direction == Direction::Newer;
            self.at.marks = if onward { read.following(&self.from.marks) } else { read };
            self.current = true;
            self.newest = merged.entries.first().map(|entry| entry.0);
        }
        let through = merged.entries.last().map_or(self.at.through, |entry| entry.0);
        // One half may hold a message from a wrong clock.
        let halves = merged.entries.chunks(merged.entries.len().div_ceil(2).max(2));
        let spacing = |half: &[(Key, _)]| {
            (half.last()?.0.sent_at - half[0].0.sent_at).checked_div(half.len() as u32 - 1)
        };
        self.spacing = halves.filter_map(spacing).min().or(self.spacing);
        let mut round =
            Round { through, found: merged.entries.len(), merged, recalled: <_>::default() };

        // A cursor's own key is that of a try which has gone by, or of none. And a stream knows what
        // it has given, which saves asking the keepers.
        let may_be_retried = is_published_anew(findings, &self.from.marks, passed);
        let stale = if self.complete { Set::default() } else { stale(findings, &self.from.marks) };
        let published = published(findings);
        let memory = |key| {
            let tries = published.get(&key).into_iter().flatten();
            tries.map(|at| given(key, *at)).max().unwrap_or_else(|| given(key, Stamp(0)))
        };
        let had = |key| {
            key <= passed
                && match memory(key) {
                    Memory::None => key == passed && !may_be_retried || stale.contains(&key),
                    known => known == Memory::Had,
                }
        };
        round.merged.entries.retain(|entry| !had(entry.0));
        let is_late = |key| key <= through.min(passed) && !had(key) && memory(key) == Memory::None;
        let may_be_old = |key: &Key| {
            *key <= passed
                && (outset.is_some_and(|it| *key <= it.through) || memory(*key) == Memory::Retried)
        };
        let keys = round.merged.entries.iter().map(|entry| entry.0).filter(may_be_old).collect();
        let sound = group.0.clone();
        let late = Late::new(findings, group, is_late);
        let Some(doubtful) = Doubtful::among(keys, (&self.from.marks, outset), findings) else {
            return self.take_located(round, late, &[]);
        };
        let keys: Vec<_> = doubtful.keys.iter().copied().collect();
        self.budget = self.budget.max(Read::room_for_keys(keys.len()));
        self.waiting = Some(Box::new(Waiting::Dated(round, late, doubtful)));
        Step::Locate(keys, sound)
    }

    /// Takes out what is old to a stream.
    pub(super) fn take_dated(
        &mut self,
        (mut round, mut late, doubtful): (Round, Late, Doubtful),
        findings: &[(NodeId, Finding)],
        given: impl Fn(Key, Stamp) -> Memory,
    ) -> Step {
        if findings.len() < doubtful.scanned && self.rounds < DATING_ROUNDS {
            return Step::Scan;
        }
        let had = |key, published| given(key, published) == Memory::Had;
        let old = doubtful.into_old((&self.from.marks, had), findings);
        round.merged.entries.retain(|entry| !old.contains(&entry.0));
        late.leave_out(&old);
        self.take_located(round, late, &[])
    }

    /// Takes out what the reader has had. Without an answer, it only gets repeats.
    pub(super) fn take_located(
        &mut self,
        mut round: Round,
        mut late: Late,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        let mut had = late.take_answers(&mut self.from, findings);
        if round.recalled.is_empty() {
            round.recalled = late.recall(&self.from).into();
        }
        had.extend(late.take_claimed(&self.from));
        round.merged.entries.retain(|entry| !had.contains(&entry.0));
        let Some((mut keys, keepers)) = late.question(&self.from) else {
            // A digest shows nothing until all its messages are listed in one round.
            let longer = Some(round.longer_listing()).filter(|it| self.listing < Some(*it));
            let is_cut = round.merged.more && round.through < self.from.through;
            let may_show = !self.from.lone.is_empty() && round.recalled.is_empty();
            if is_cut && may_show && late.is_in_dispute() {
                let Some(longer) = longer else {
                    self.from.lone = self.from.lone.emptied();
                    return self.take_records(round);
                };
                self.listing = Some(longer);
                self.budget = self.budget.max(Read::room_for_keys(longer));
                return Step::Scan;
            }
            return self.take_records(round);
        };
        keys.truncate(round.found);
        self.budget = self.budget.max(Read::room_for_keys(keys.len()));
        self.waiting = Some(Box::new(Waiting::Located(round, late)));
        Step::Locate(keys, keepers)
    }

    fn cached(&self, key: Key) -> Option<&Message> {
        Some(&self.cached[self.cached.binary_search_by_key(&key, |it| it.key).ok()?])
    }

    fn has_opened(&self, key: Key) -> bool {
        self.opened.contains_key(&key) || self.cached(key).is_some()
    }

    fn open<'a>(&mut self, records: impl Iterator<Item = &'a Record>) {
        let opened = self.topic.open_all(records.filter(|it| !self.has_opened(it.key())));
        self.opened.extend(opened.into_iter().flatten().map(|it| (it.key, it)));
    }

    /// What was listed, but neither sent nor cached, and who holds it.
    fn missing(&self, merged: &Merged) -> impl Iterator<Item = (Key, NodeId)> {
        let listed = merged.entries.iter().filter_map(|it| Some((it.0, *it.1.as_ref().err()?)));
        listed.filter(|&(key, _)| self.cached(key).is_none())
    }

    /// Adds a round's messages to the page, once it has all their records.
    fn take_records(&mut self, mut round: Round) -> Step {
        let next = round.merged.entries.first().filter(|_| self.direction == Direction::Newer);
        if next.zip(self.messages.last()).is_some_and(|(next, last)| next.0 <= last.key) {
            // Its second lap has met a message that belongs before those of its first.
            self.at = Frontier::start();
            return Step::Finish { more: true };
        }
        let new = round.merged.entries.len();
        self.skipped |= new < round.found;
        self.listed += round.found;
        self.listing = (2 * new < round.found).then_some(round.longer_listing());
        round.truncate(self.room());
        self.fetch(round)
    }

    fn fetch(&mut self, round: Round) -> Step {
        let missing: Vec<_> = self.missing(&round.merged).collect();
        if missing.is_empty() {
            return self.take_whole(round);
        } else if self.lists_on {
            let (count, bytes) = round.held();
            let usual = bytes.checked_div(count).unwrap_or(self.budget.min(MAX_RECORD));
            let most =
                (self.max_bytes.saturating_sub(self.bytes + bytes)).div_ceil(MAX_ANSWER * 7 / 8);
            let slices = slices::cut(&missing, usual, self.slices.min(most).max(1));
            self.waiting = Some(Box::new(Waiting::Missing(round)));
            return Step::Slices(slices);
        }
        let (keys, mut keepers): (Vec<_>, Vec<_>) = missing.into_iter().unzip();
        keepers.sort_unstable();
        keepers.dedup();
        self.waiting = Some(Box::new(Waiting::Missing(round)));
        Step::Fetch(keys, keepers)
    }

    pub(super) fn take_missing(
        &mut self,
        mut round: Round,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        let (had, Merged { entries, lone, .. }) = (round.held().0, &mut round.merged);
        for (_, finding) in findings {
            let Found::Fetched(fetched) = &finding.found else { continue };
            self.open(fetched.iter().map(|it| &it.0));
            // One keeper can make up records that do not open.
            let is_real = |key| self.has_opened(key) || !lone.contains(&key);
            for (record, _) in fetched.iter().filter(|it| is_real(it.0.key())) {
                if let Some(entry) = entries.iter_mut().find(|entry| entry.0 == record.key()) {
                    entry.1 = Ok(record.clone());
                }
            }
        }
        let lacking = entries.iter().position(|it| it.1.is_err() && self.cached(it.0).is_none());
        let (count, bytes) = round.held();
        match lacking {
            None => {}
            // Its slices have been too few, or have not held all that they were asked for.
            Some(whole) if self.lists_on && !self.has_failed_slice && count > had => {
                if self.bytes + bytes < self.max_bytes || whole == 0 {
                    return self.fetch(round);
                }
                round.truncate(whole)
            }
            // The rest is read one answer at a time.
            Some(whole @ 1..) if std::mem::take(&mut self.lists_on) => round.truncate(whole),
            // A limit cut the answer short.
            Some(whole @ 1..) if findings.iter().any(|it| it.1.more) => round.truncate(whole),
            // Not even the first has fitted.
            Some(0) if self.budget < MAX_RECORD && findings.iter().any(|it| it.1.more) => {
                self.budget = MAX_RECORD;
                return self.fetch(round);
            }
            Some(_) => return self.scan_in_full(),
        }
        self.take_whole(round)
    }

    fn scan_in_full(&mut self) -> Step {
        (self.thrifty, self.lists_on, self.listing) = (false, false, None);
        Step::Scan
    }

    fn take_whole(&mut self, Round { merged, through, mut recalled, .. }: Round) -> Step {
        self.open(merged.entries.iter().filter_map(|it| it.1.as_ref().ok()));
        for (key, record) in &merged.entries {
            self.pass(*key, &mut recalled);
            if merged.lone.contains(key) {
                self.lone.add(Print::of(*key));
            }
            self.add(*key, record.as_ref().ok());
        }
        self.opened.clear();
        self.pass(through, &mut recalled);
        if merged.more {
            return self.scan_more();
        }
        self.at.through = through.max(self.from.through);
        if self.current { Step::Finish { more: false } } else { self.next_lap() }
    }

    /// Moves on to `key`. The rest of the lap will not list what it has passed of the `recalled`.
    fn pass(&mut self, key: Key, recalled: &mut VecDeque<Key>) {
        self.at.through = key;
        while let Some(passed) = recalled.pop_front_if(|it| *it <= key) {
            self.from.lone.remove(Print::of(passed));
        }
    }

    /// Ends a lap that cannot show that nothing more has come. The next may break a page's order.
    fn next_lap(&mut self) -> Step {
        (self.listing, self.spacing) = (None, None);
        let has_stopped_short =
            !self.current && !self.at.marks.are_broken() && self.must_be_current();
        let may_go_on = self.messages.is_empty() || has_stopped_short;
        if !may_go_on || self.is_brief() {
            return Step::Finish { more: true };
        }
        // A keeper can break any lap that takes a second round, and so leave it all to be listed again.
        let listed = std::mem::take(&mut self.listed);
        if self.at.marks.are_broken() && listed >= self.room() {
            self.listing = Some((2 * listed).min(Read::most_keys(MAX_ANSWER)));
        }
        self.from = self.cursor();
        self.bytes *= usize::from(!self.messages.is_empty());
        (self.from.lap, self.lone) = (None, self.lone.emptied());
        self.at = Frontier::start();
        self.scan_more()
    }

    fn scan_more(&mut self) -> Step {
        let most_rounds = if self.messages.is_empty() { MAX_ROUNDS / 2 } else { MAX_ROUNDS };
        let full = self.room() == 0 || self.bytes >= self.max_bytes || self.rounds >= most_rounds;
        if full || self.is_brief() || (self.wide && self.cut().is_some()) {
            return Step::Finish { more: true };
        }
        let listing = Read::room_for_keys(self.listing.unwrap_or(0));
        self.budget = (self.max_bytes - self.bytes).max(listing).clamp(MAX_RECORD, MAX_ANSWER);
        Step::Scan
    }

    /// Adds a record to the page, unless it was sealed by somebody who lacks the topic's name.
    fn add(&mut self, key: Key, record: Option<&Record>) {
        let message = self.cached(key).cloned().or_else(|| self.opened.swap_remove(&key));
        self.bytes += record.map_or(0, |record| record.bytes().len());
        if let Some(message) = message {
            self.messages.push(message);
            self.cursors.extend((self.direction == Direction::Newer).then(|| self.cursor()));
        }
    }

    pub(super) fn into_page(self, more: bool) -> Page {
        let cursor = self.cursor();
        let Self { mut messages, cursors, mut at, complete, expired, signs, .. } = self;
        if complete {
            at.marks.doubt_if_lone()
        } else {
            at.marks.doubt_if_few(self.horizon)
        }
        let boundary = |through| Cursor::new(self.topic.id(), through, at.marks.clone());
        let (older, mut newer) = match self.direction {
            Direction::Older => {
                // A record that does not open must not take the cursor into the future.
                let newest = messages.first().map(|it| it.key).or(self.newest.filter(|_| more));
                let back = Rewind { key: cursor::previous(at.through), is_to_start: !more };
                let rewind = (!complete && newest.is_some()).then(|| Box::new(back));
                messages.reverse();
                // Keys say little of age, since clocks may have been weeks behind.
                let earliest = signs.earliest.filter(|_| complete).unwrap_or_default();
                let unread_since = earliest.min(self.beyond_since);
                let dated = |through| Cursor { unread_since, ..boundary(through) };
                let older = more.then(|| dated(cursor::previous(at.through)));
                let through = newest.unwrap_or(Key::MIN);
                let newer = if self.latest { boundary(through) } else { dated(through) };
                let among_few = self.from.among_few;
                let mut newer = Cursor { lone: self.lone, rewind, among_few, ..newer };
                if newest.is_none() && !self.topic.is_part() {
                    newer =
                        newer.past_nothing(cursor::previous(self.began.1), signs.clock, complete);
                }
                (older, newer)
            }
            Direction::Newer => {
                let before =
                    messages.first().map_or(at.through, |first| cursor::previous(first.key));
                let older = Cursor::new(self.topic.id(), before, cursor.front().1.clone());
                ((before != Key::MIN).then_some(older), cursor)
            }
        };
        newer.at_end |= complete && (self.latest || self.direction == Direction::Newer && !more);
        Page { messages, cursors, older, newer, more, complete, expired, signs }
    }
}

/// The only keeper to say that it has caught up since the lap began. Of two, one would be honest.
pub(super) fn lone_renewal(findings: &[(NodeId, Finding)]) -> Option<NodeId> {
    only(findings.iter().filter(|it| it.1.renewed)).map(|it| it.0)
}

fn only<T>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|_| all.next().is_none())
}

impl Round {
    /// How many of its records have come, and their bytes.
    fn held(&self) -> (usize, usize) {
        let records = self.merged.entries.iter().filter_map(|it| it.1.as_ref().ok());
        records.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.bytes().len()))
    }

    fn longer_listing(&self) -> usize {
        (LISTING_GROWTH * self.found).min(Read::most_keys(MAX_ANSWER))
    }

    fn truncate(&mut self, count: usize) {
        if count < self.merged.entries.len() {
            self.merged.entries.truncate(count);
            (self.through, self.merged.more) = (self.merged.entries[count - 1].0, true);
        }
    }
}
