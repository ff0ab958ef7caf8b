//! Giving copies in our own log a later arrival, one batch at a time.

use std::collections::BTreeMap;

use base::{Key, Stamp};
use store::{Answer, Came, Entry, Query};

use crate::api::Occasion;
use crate::context::Context;
use crate::note::{Aged, MAX_FETCH, MAX_FETCH_BYTES};

/// They are all open, which bounds them.
#[derive(Debug, Default)]
pub(super) struct Renewals {
    /// Each with the arrival to go by, or with none if it is to be new.
    wanted: BTreeMap<Entry, Option<Stamp>>,
    /// The read that is under way and what it is for, or the write that follows it.
    running: Option<(u64, Vec<Entry>)>,
    pub writing: Vec<Key>,
}

impl Renewals {
    pub fn add(&mut self, entry: Entry, arrival: Option<Stamp>) {
        self.wanted.insert(entry, arrival);
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty() && self.running.is_none()
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.running.as_ref().is_some_and(|it| it.0 == id)
    }

    pub fn advance(&mut self, cx: &mut Context, is_open: impl Fn(&Entry) -> bool) {
        if self.running.is_some() {
            return;
        }
        self.wanted.retain(|entry, _| cx.can_copy() && is_open(entry));
        if !self.wanted.is_empty() {
            let entries: Vec<_> = self.wanted.keys().copied().take(MAX_FETCH).collect();
            let query = Query::Fetch { entries: entries.clone(), max_bytes: MAX_FETCH_BYTES };
            self.running = Some((cx.port.query(query), entries));
        }
    }

    /// Takes what it [awaits](Renewals::awaits). Returns the copies that the log no longer has.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        clock: Stamp,
        answer: Option<Answer>,
    ) -> Vec<Entry> {
        self.writing.clear();
        let mut asked = self.running.take().map(|it| it.1).unwrap_or_default();
        let Some(Answer::Records { records, more }) = answer else {
            asked.iter().for_each(|entry| _ = self.wanted.remove(entry));
            return Vec::new();
        };
        let copies = records.into_iter().filter_map(|stored| {
            let entry = Entry { topic: stored.record.topic(), key: stored.record.key() };
            let arrival = self.wanted.remove(&entry)?;
            let occasion = if arrival.is_some() {
                Occasion::Retry
            } else {
                Occasion::Again(Came::of(stored.arrived))
            };
            Some((occasion, Aged::of(stored, clock, false), arrival.unwrap_or(clock).min(clock)))
        });
        let copies: Vec<_> = copies.collect();
        if !copies.is_empty() {
            self.writing = copies.iter().map(|it| it.1.record.key()).collect();
            self.running = Some((cx.port.copy(cx.now.instant, copies), Vec::new()));
        }
        asked.retain(|entry| !more && self.wanted.remove(entry).is_some());
        asked
    }
}
