//! Failed publishes that may have left a copy in a chapter.
//!
//! History shows such a copy, but streams and cursors leave a chapter once it has closed. So a node
//! looks for each of its own, and a keeper for each that spreads to it after that, since the origin
//! may be dead. Unless readers must have met it there, it is carried to the home. Each is noted on
//! the node's disk, for a restart.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{Bucket, COPIES, GROUP, Instant, Key, Map, NodeId, Now, Record, Stamp, TopicId, codec};
use serde::{Deserialize, Serialize};
use store::Append;

use super::book::{Book, arrival, is_timely};
use super::calls::{Action, Calls, Purpose};
use super::{Chapters, Context};
use crate::api::{Call, MAX_AHEAD, MAX_BEHIND};
use crate::wire::arrival::Came;
use crate::wire::bundle::Bundle;
use crate::wire::chapter::is_prompt;
use crate::wire::frame::{Finding, Question};

/// Any more are not looked for. Those that a keeper finds may take half.
const MAX_STRAYS: usize = 1 << 14;
const MAX_BYTES: usize = 16 << 20;
/// The most that are looked for at once.
const BATCH: usize = 128;
/// After a failure it waits for an eighth of the stray's age, and at least so long.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Strays {
    /// By the calls that published them.
    all: Map<Call, Stray>,
    bytes: usize,
    /// Those that their chapter's keepers, or their topic's contents, are being asked about.
    sought: Vec<Call>,
    /// How many have had no call of their own.
    found: u64,
    /// What it has carried for other origins.
    carried: Bucket,
    /// The keys of notes that are to be taken off the disk.
    stale: Vec<Vec<u8>>,
}

/// Where a publish was sent.
#[derive(Serialize, Deserialize)]
pub struct Target {
    pub chapter: TopicId,
    pub closes: Closing,
    /// The chapter's keepers at that time.
    pub keepers: ArrayVec<NodeId, GROUP>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Closing {
    At(Stamp),
    /// A chapter's keeper must look it up, to tell whether a record that `arrived` then was late.
    Unknown {
        arrived: Stamp,
    },
    /// No pointer names the chapter.
    Unlisted,
}

struct Stray {
    record: Record,
    target: Target,
    /// When its publish was over.
    since: Instant,
    /// Never, while it waits for an answer.
    due: Instant,
    note: Note,
    is_paid_for: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Note {
    /// Until it has been looked for in vain. A note of each that is refused for load would add to that.
    Deferred,
    Due,
    Saved,
}

impl Stray {
    fn key(&self) -> Vec<u8> {
        [self.target.chapter.0, self.record.id().0].concat()
    }

    fn note(&self) -> (Vec<u8>, Vec<u8>) {
        (self.key(), codec::encode(&(&self.record, &self.target)))
    }

    fn save(&mut self, calls: &mut Calls) {
        self.note = Note::Saved;
        let (key, value) = self.note();
        calls.push(Action::SaveStray(key, Some(value)));
    }

    fn topic_to_look_up(&self) -> Option<TopicId> {
        matches!(self.target.closes, Closing::Unknown { .. }).then(|| self.record.topic())
    }
}

impl Chapters {
    /// Goes on with the values of an earlier run's [`Action::SaveStray`]s.
    pub fn with_strays(mut self, now: Instant, saved: impl Iterator<Item = Vec<u8>>) -> Self {
        let notes = saved.flat_map(|it| codec::decode::<(Record, Target)>(&it));
        notes.for_each(|(record, target)| _ = self.writes.strays.adopt(&record, target, now));
        self
    }

    /// This keeper is about to write a record, and may know when its chapter `closes`. Returns the key and
    /// value of a note that must be saved first.
    pub fn handle_append(
        &mut self,
        now: Now,
        &Append { ref record, arrived, .. }: &Append,
        closes: Option<Stamp>,
    ) -> Option<(Vec<u8>, Vec<u8>)> {
        let (chapter, came, strays) = (record.topic(), Came::of(arrived), &mut self.writes.strays);
        let has_room = 2 * strays.all.len() < MAX_STRAYS && 2 * strays.bytes < MAX_BYTES;
        // A copy is dated back if it was acknowledged.
        if !chapter.is_chapter() || came == Came::Backdated || !has_room {
            return None;
        }
        let record = record.out_of_chapter()?;
        let closes = match closes.or_else(|| self.books.get(&record.topic())?.closes(chapter)) {
            _ if record.sent_at() > now.wall + MAX_AHEAD => return None,
            Some(closes) if is_timely(arrived, closes) => return None,
            Some(closes) => Closing::At(closes),
            None if came == Came::Published && is_prompt(&record, now.wall) => return None,
            None => Closing::Unknown { arrived },
        };
        let target = Target { chapter, closes, keepers: ArrayVec::new() };
        let call = strays.adopt(&record, target, now.instant);
        Some(strays.all[&call].note())
    }

    pub(super) fn seek_strays(&mut self, now: Instant, me: NodeId) {
        if let Some(topic) = self.writes.strays.tick(now, me, &mut self.calls) {
            self.book(now, topic);
            self.update(now, Call::NOBODY, topic);
        }
    }
}

impl Strays {
    /// A chapter has failed a publish, which may go on elsewhere until its `deadline`.
    pub fn add(
        &mut self,
        (call, record): (Call, &Record),
        target: Target,
        deadline: Instant,
        note: Note,
    ) {
        if self.all.len() < MAX_STRAYS && self.bytes < MAX_BYTES && !self.all.contains_key(&call) {
            self.bytes += record.bytes().len();
            let (record, since, due) = (record.clone(), deadline, deadline + PAUSE);
            self.all.insert(call, Stray { record, target, since, due, note, is_paid_for: false });
        }
    }

    /// Adds one that has its note.
    fn adopt(&mut self, record: &Record, target: Target, now: Instant) -> Call {
        self.found += 1;
        let call = Call { number: Call::INNER + self.found, ..Call::NOBODY };
        self.add((call, record), target, now, Note::Saved);
        call
    }

    /// It is where readers find it, or nowhere.
    pub fn forget(&mut self, call: Call) {
        let Some(stray) = self.all.swap_remove(&call) else { return };
        self.bytes -= stray.record.bytes().len();
        self.stale.extend((stray.note == Note::Saved).then(|| stray.key()));
    }

    pub fn postpone(&mut self, now: Instant, call: Call) {
        match self.all.get_mut(&call) {
            Some(it) if now - it.since < MAX_BEHIND => {
                it.due = now + PAUSE.max((now - it.since) / 8);
                it.note = if it.note == Note::Deferred { Note::Due } else { it.note };
            }
            _ => self.forget(call),
        }
    }

    /// Returns a topic whose contents it needs. That is answered by [`Self::on_updated`].
    fn tick(&mut self, now: Instant, me: NodeId, calls: &mut Calls) -> Option<TopicId> {
        self.all.shrink_to(2 * self.all.len());
        for key in std::mem::take(&mut self.stale) {
            calls.push(Action::SaveStray(key, None));
        }
        self.all.values_mut().filter(|it| it.note == Note::Due).for_each(|it| it.save(calls));
        let first = self.all.values().filter(|it| it.due <= now).min_by_key(|it| it.due);
        let first = first.filter(|_| self.sought.is_empty())?;
        let sort = |it: &Stray| (it.target.chapter, it.topic_to_look_up());
        let (chapter, topic) = sort(first);
        let due =
            self.all.iter_mut().filter(|(_, it)| sort(it) == (chapter, topic) && it.due <= now);
        let mut keys: Vec<Key> = Vec::new();
        for (call, stray) in due.take(if topic.is_some() { MAX_STRAYS } else { BATCH }) {
            stray.due = Instant::MAX;
            self.sought.push(*call);
            keys.push(stray.record.key());
        }
        if topic.is_none() {
            calls.consult(Purpose::Seek, (me, chapter, Question::Locate(keys)), true);
        }
        topic
    }

    /// A topic's contents have been read, to their end if the book `is_fresh`.
    pub fn on_updated(&mut self, now: Instant, book: &Book, is_fresh: bool) {
        let is_awaited = |call: &mut Call| {
            self.all.get(call).and_then(Stray::topic_to_look_up) == Some(book.topic)
        };
        for call in self.sought.extract_if(.., is_awaited).collect::<Vec<_>>() {
            let stray = &mut self.all[&call];
            let Closing::Unknown { arrived } = stray.target.closes else { continue };
            match book.closes(stray.target.chapter) {
                Some(closes) if is_timely(arrived, closes) => self.forget(call),
                Some(closes) => (stray.target.closes, stray.due) = (Closing::At(closes), now),
                // Its pointer may be only on revoked stores, from which nobody takes one.
                None if is_fresh && Came::of(arrived) == Came::Copied => {
                    (stray.target.closes, stray.due) = (Closing::Unlisted, now)
                }
                // No writer was sent to such a chapter.
                None if is_fresh => self.forget(call),
                None => self.postpone(now, call),
            }
        }
    }

    /// Takes the keepers' answers on where those are, and whether all have answered.
    pub fn on_sought(
        &mut self,
        cx: &Context,
        calls: &mut Calls,
        findings: &[(NodeId, Finding)],
        is_whole: bool,
    ) {
        let now = cx.now.instant;
        for call in std::mem::take(&mut self.sought) {
            let Some(Stray { record, target, is_paid_for, .. }) = self.all.get_mut(&call) else {
                continue;
            };
            if let Closing::Unknown { .. } = target.closes {
                continue;
            }
            let arrivals: Vec<_> =
                findings.iter().flat_map(|it| arrival(&it.1, record.key())).collect();
            // A former keeper may still hold a copy, and hand it over when it returns.
            let has_answered = |keeper| findings.iter().any(|it| it.0 == keeper);
            let is_settled = match target.closes {
                // Its end may have been read while any two were voted out.
                Closing::At(closes) => {
                    arrivals.iter().filter(|at| is_timely(**at, closes)).count() >= COPIES
                }
                // What was published to a keeper of an unlisted chapter was meant for no reader.
                _ => arrivals.iter().any(|at| Came::of(*at) == Came::Published),
            };
            if is_settled {
                self.forget(call);
            } else if !arrivals.is_empty() {
                *is_paid_for = *is_paid_for
                    || record.origin() == cx.id
                    || self.carried.take(now, cx.carrying, record.bytes().len() as f64);
                match *is_paid_for {
                    true => calls
                        .carry(Purpose::BringHome(call), Bundle::carried(record.clone(), cx.id)),
                    false => self.postpone(now, call),
                }
            } else if is_whole && target.keepers.iter().copied().all(has_answered) {
                self.forget(call);
            } else {
                self.postpone(now, call);
            }
        }
    }
}
