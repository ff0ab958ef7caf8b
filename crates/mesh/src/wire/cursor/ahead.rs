//! The cursor of a stream that has given later messages while it holds earlier ones.
//!
//! The cursor proper lies before all that is held, so whoever heeds nothing else only gets repeats. Beside
//! it are the place that the stream has got to, and the names of the messages that it has passed. A reader
//! goes on from that place once it has found every one of those.

use base::{Map, Message, MessageId, Predecessor, TopicId, codec};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{Cursor, CursorError, check};

/// Joins the parts of its text.
pub const JOINT: char = '~';
const MAX_RUNS: usize = 32;
/// The messages are looked for in one page.
const MAX_SPAN: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ahead {
    /// All that lies behind it has been given, but for the `passed`.
    pub place: Cursor,
    pub passed: Passed,
    /// How many messages lie between the two places.
    pub span: u64,
}

/// A set of messages. Each names its sender's last, so a burst takes no more room than one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passed {
    /// Empty if they cannot be named so.
    runs: Vec<Run>,
    /// Of their ids. Nobody signs the names.
    sum: [u8; 16],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    /// What its first follows. This is in no text.
    #[serde(skip)]
    after: Print,
    last: Print,
    count: u32,
}

type Print = [u8; 8];

fn print(id: MessageId) -> Print {
    Predecessor::name(id).get().to_be_bytes()
}

/// A message that names nothing follows a name of its own.
fn follows(message: &Message) -> Print {
    let named = message.predecessor.and_then(|it| it.id);
    named.map_or(print(message.key.id).map(|it| !it), |it| it.get().to_be_bytes())
}

impl Passed {
    pub fn of<'a>(messages: impl IntoIterator<Item = &'a Message>) -> Self {
        let mut passed = Self::default();
        messages.into_iter().for_each(|it| passed.add(it));
        passed
    }

    pub fn is_empty(&self) -> bool {
        self.sum == [0; 16]
    }

    pub fn is_named(&self) -> bool {
        !self.runs.is_empty() || self.is_empty()
    }

    pub fn add(&mut self, message: &Message) {
        let is_unnamed = !self.is_named();
        self.change_sum(message, u128::wrapping_add);
        let mut run = Run { after: follows(message), last: print(message.key.id), count: 1 };
        if let Some(earlier) = self.take(|it| it.last == run.after) {
            (run.after, run.count) = (earlier.after, run.count + earlier.count);
        }
        if let Some(later) = self.take(|it| it.after == run.last) {
            (run.last, run.count) = (later.last, run.count + later.count);
        }
        self.runs.push(run);
        if is_unnamed || self.runs.len() > MAX_RUNS {
            self.runs.clear();
        }
    }

    /// The rest can be named only if `message` is the first of a run.
    pub fn remove(&mut self, message: &Message) {
        self.change_sum(message, u128::wrapping_sub);
        let (after, own) = (follows(message), print(message.key.id));
        if self.take(|it| it.last == own && it.count == 1).is_some() {
            return;
        }
        match self.runs.iter_mut().find(|it| it.after == after && it.count > 1) {
            Some(run) => (run.after, run.count) = (own, run.count - 1),
            None => self.runs.clear(),
        }
    }

    /// Its messages, each after its predecessor, if all are among the `stored`.
    pub fn find(&self, stored: &[Message]) -> Option<Vec<Message>> {
        let mut stored: Map<_, _> = stored.iter().map(|it| (print(it.key.id), it)).collect();
        let mut found = Vec::new();
        for run in &self.runs {
            let mut next = run.last;
            for _ in 0..run.count {
                let message = stored.swap_remove(&next)?;
                next = follows(message);
                found.push(message.clone());
            }
        }
        found.reverse();
        found.sort_by_key(|it| it.key.sent_at);
        (!found.is_empty() && Self::of(&found).sum == self.sum).then_some(found)
    }

    fn take(&mut self, fits: impl FnMut(&Run) -> bool) -> Option<Run> {
        Some(self.runs.swap_remove(self.runs.iter().position(fits)?))
    }

    fn change_sum(&mut self, message: &Message, by: fn(u128, u128) -> u128) {
        let [sum, id] = [self.sum, message.key.id.0].map(u128::from_le_bytes);
        self.sum = by(sum, id).to_le_bytes();
    }
}

impl Ahead {
    pub fn can_be_found(&self) -> bool {
        !self.passed.runs.is_empty() && self.span <= MAX_SPAN
    }

    /// What follows the text of the cursor proper: the place, and the names.
    pub(super) fn encode(&self) -> String {
        let mut names = codec::encode(&(&self.passed, self.span));
        names.extend(check(self.place.topic, &names));
        format!("{JOINT}{}{JOINT}{}", self.place.encode(), URL_SAFE_NO_PAD.encode(names))
    }

    pub(super) fn decode(text: &str, topic: TopicId) -> Result<Self, CursorError> {
        let (place, names) = text.split_once(JOINT).ok_or(CursorError)?;
        let names = URL_SAFE_NO_PAD.decode(names).map_err(|_| CursorError)?;
        let (names, sum) = names.split_last_chunk().ok_or(CursorError)?;
        let (passed, span) = codec::decode(names).map_err(|_| CursorError)?;
        let ahead = Self { place: Cursor::decode(place, topic)?, passed, span };
        let is_sound = *sum == check(topic, names) && ahead.passed.runs.len() <= MAX_RUNS;
        (is_sound && ahead.can_be_found()).then_some(ahead).ok_or(CursorError)
    }
}

impl Cursor {
    /// The cursor of one who has had all up to `place` but the `passed`, which lie beyond this one.
    pub(crate) fn with_ahead(&self, place: &Self, passed: Passed, span: u64) -> Self {
        if passed.is_empty() {
            return place.clone();
        }
        Self { ahead: Some(Ahead { place: place.clone(), passed, span }.into()), ..self.clone() }
    }

    /// Whether its text leaves out that its stream is further on. An earlier place then has the same text.
    pub fn hides_progress(&self) -> bool {
        self.ahead.as_ref().is_some_and(|it| !it.can_be_found())
    }

    /// The same as its text gives it.
    pub(crate) fn into_decoded(mut self) -> Self {
        self.ahead.take_if(|it| !it.can_be_found());
        let runs = self.ahead.iter_mut().flat_map(|it| &mut it.passed.runs);
        runs.for_each(|run| run.after = Print::default());
        self
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, NodeId, Stamp, Standing};

    use super::*;

    /// Each names the one whose number is one less.
    fn messages(numbers: impl IntoIterator<Item = u8>) -> Vec<Message> {
        let message = |number: u8| Message {
            key: Key { sent_at: Stamp(number.into()), id: MessageId([number; 16]) },
            origin: NodeId([1; 32]),
            sender: String::new(),
            payload: <_>::default(),
            verified: true,
            predecessor: Some(Predecessor::new(
                Some(MessageId([number - 1; 16])),
                Standing::Open(<_>::default()),
            )),
        };
        numbers.into_iter().map(message).collect()
    }

    #[test]
    fn passed_messages_are_found_all_or_not_at_all() {
        let mut passed = Passed::of(&messages([5, 3, 9, 4]));
        assert_eq!(passed.runs.len(), 2);
        assert_eq!(passed.find(&messages(1..12)), Some(messages([3, 4, 5, 9])));
        assert_eq!(passed.find(&messages(4..12)), None);

        let mut forged = messages(1..12);
        forged[3].predecessor = forged[2].predecessor;
        assert_eq!(passed.find(&forged), None, "a false name has led to another message");

        messages([3, 9]).iter().for_each(|it| passed.remove(it));
        assert_eq!(passed.find(&messages(1..12)), Some(messages([4, 5])));
        passed.remove(&messages([5])[0]);
        passed.add(&messages([7])[0]);
        assert_eq!(passed.find(&messages(1..12)), None, "it has lost track");
        messages([7, 4]).iter().for_each(|it| passed.remove(it));
        assert_eq!(passed, Passed::default());
    }

    #[test]
    fn text_has_what_lies_ahead_only_if_that_can_be_found() {
        let topic = TopicId([1; 16]);
        let [behind, place] = [1, 200].map(|it| Cursor::at(topic, Key::first_at(Stamp(it))));
        let cursor = behind.with_ahead(&place, Passed::of(&messages(2..100)), 150);
        let text = cursor.encode();
        assert_eq!(Cursor::decode(&text, topic), Ok(cursor.into_decoded()));
        for at in (0..text.len()).filter(|it| *it != behind.encode().len()) {
            assert_eq!(Cursor::decode(&text[..at], topic), Err(CursorError));
        }
        let scattered = Passed::of(&messages((2..100).step_by(2)));
        let unnamed = behind.with_ahead(&place, scattered, 150);
        assert_eq!(unnamed.encode(), behind.encode());
        assert!(unnamed.hides_progress() && !behind.hides_progress());
    }
}
