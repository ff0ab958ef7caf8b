//! One topic: what was sent to it, what its readers have had, and whether an answer fits that.

use std::ops::Range;

use base::{Instant, Key, Map, MessageId, Refusal, Set, Topic};
use mesh::{Cursor, Page};

use super::findings::{Breach, Findings, seconds};
use crate::Node;

pub(super) struct Channel {
    pub topic: Topic,
    /// Until when each is owed to readers.
    pub sent: Map<MessageId, Instant>,
    pub acknowledged: Vec<(Key, Instant)>,
    /// Those that were never acknowledged, and that the healed network's history has all the same.
    pub appeared: Vec<(Key, Instant)>,
    /// Those of which their sender was told that no keeper has them, and so may send them anew.
    pub void: Set<MessageId>,
    pub readers: Vec<Reader>,
    /// Why a poller's last page that had to be complete was refused, if it was.
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Default)]
pub(super) struct Reader {
    /// It follows forward cursors, page by page. All others stream.
    pub polls: bool,
    /// One that has yet to come has none, and is owed nothing.
    pub cursor: Option<Cursor>,
    /// When it last asked for a page, or a first cursor, that left it at the end.
    pub caught_up: Instant,
    pub seen: Set<MessageId>,
    /// When it was last told that messages may have expired unread.
    pub warned: Instant,
    /// When it next asks. Never, while a call is open.
    pub due: Instant,
}

impl Channel {
    /// `cursor` must lie before every message.
    pub fn new(topic: Topic, cursor: Cursor, streams: usize) -> Self {
        let (sent, acknowledged, appeared, void) = Default::default();
        let mut readers = vec![Reader { cursor: Some(cursor), ..Reader::default() }; 1 + streams];
        readers[0].polls = true;
        Self { topic, sent, acknowledged, appeared, void, readers, refusal: None }
    }

    /// The acknowledged messages that cannot have expired by `at`.
    pub fn owed(&self, at: Instant) -> impl Iterator<Item = &(Key, Instant)> {
        self.acknowledged.iter().filter(move |(key, _)| self.sent[&key.id] > at)
    }

    /// The first message of the history that `reader` has neither had, nor been warned of.
    pub fn missed(&self, reader: usize) -> Option<&(Key, Instant)> {
        let Reader { cursor, seen, warned, .. } = &self.readers[reader];
        let appeared = self.appeared.iter().filter(|(key, _)| self.sent[&key.id] > *warned);
        let mut all = self.owed(*warned).chain(appeared);
        all.find(|(key, _)| cursor.is_some() && !seen.contains(&key.id))
    }

    /// Gives a reader its first cursor, which it `asked` for then. It is owed what is sent from now on.
    pub fn begin(&mut self, reader: usize, cursor: Cursor, asked: Instant) {
        let reader = &mut self.readers[reader];
        reader.seen.extend(self.sent.keys());
        (reader.cursor, reader.caught_up) = (Some(cursor), asked);
    }

    /// `given` is what the stream has given before.
    pub fn stream(
        &mut self,
        (reader, given): (usize, &mut Set<MessageId>),
        id: MessageId,
        (node, at): (Node, Instant),
        findings: &mut Findings,
    ) {
        if !given.insert(id) {
            findings.breach(Breach::RepeatInStream, at, format!("{id:?} through {node}"));
        }
        self.show(reader, id, at, findings);
    }

    /// A repeat is only counted: when keepers fail, a reader may get one, and drops it by its id.
    pub fn show(&mut self, reader: usize, id: MessageId, at: Instant, findings: &mut Findings) {
        if !self.may_exist(id) {
            findings.breach(Breach::WrongAnswer, at, format!("{id:?} was never sent, or is void"));
        }
        findings.repeats += usize::from(!self.readers[reader].seen.insert(id));
    }

    /// A page that `is_whole` must hold everything in its range that was acknowledged before it was asked for.
    pub fn check(
        &self,
        page: &Page,
        asked: Range<Instant>,
        (before, limit): (Key, usize),
        is_whole: bool,
    ) -> Result<(), (Breach, String)> {
        let keys: Vec<Key> = page.messages.iter().map(|message| message.key).collect();
        let sound = keys.len() <= limit
            && keys.iter().chain([&before]).is_sorted_by(|a, b| a < b)
            && keys.iter().all(|key| self.may_exist(key.id));
        if !sound {
            return Err((Breach::WrongAnswer, format!("a page of {}", self.topic.name())));
        }
        let from = keys.first().filter(|_| page.older.is_some()).unwrap_or(&Key::MIN);
        let missed = self.owed(asked.end).find(|(key, at)| {
            *at < asked.start && (from..&before).contains(&key) && keys.binary_search(key).is_err()
        });
        missed
            .filter(|_| is_whole)
            .map_or(Ok(()), |missed| Err((Breach::HoleInPage, self.describe(missed))))
    }

    pub fn describe(&self, (key, at): &(Key, Instant)) -> String {
        let how =
            if self.appeared.iter().any(|it| it.0 == *key) { "found" } else { "acknowledged" };
        format!("{:?} in {}, {how} at {} s", key.id, self.topic.name(), seconds(*at))
    }

    fn may_exist(&self, id: MessageId) -> bool {
        self.sent.contains_key(&id) && !self.void.contains(&id)
    }
}
