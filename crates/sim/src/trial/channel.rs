//! One topic: what was sent to it, what its readers have had, and whether an answer fits that.

use std::ops::Range;

use base::{Instant, Key, Map, Message, MessageId, Refusal, Set, Topic};
use checker::rules::Tries;
use checker::{Seen, Violation, rules};
use mesh::{Call, Cursor};

use super::findings::{Findings, seconds};
use crate::Node;

pub(super) struct Channel {
    pub topic: Topic,
    /// Until when each is owed to readers.
    pub sent: Map<MessageId, Instant>,
    pub acknowledged: Vec<(Key, Instant)>,
    /// Those that were never acknowledged, and that the healed network's history has all the same.
    pub appeared: Vec<(Key, Instant)>,
    /// Each message's node, and the calls of its tries.
    pub tries: Map<MessageId, (Node, Tries<Call>)>,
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
    /// When it got its first cursor, and what had been sent by then. It is owed only later tries of those.
    pub began: Instant,
    pub excused: Set<MessageId>,
    /// So many more times it leaves a stream as soon as that has given it a cursor.
    pub whims: u8,
    /// The last of its streams that gave each message.
    pub streamed: Map<MessageId, Call>,
    /// What those gave, less repeats, what may have expired, and what was sent before the first began.
    pub news: Set<MessageId>,
    /// When it was last told that messages may have expired unread.
    pub warned: Instant,
    /// When it next asks. Never, while a call is open.
    pub due: Instant,
}

impl Reader {
    pub fn lacks(&self, id: MessageId) -> bool {
        self.cursor.is_some() && !self.seen.contains(&id) && !self.excused.contains(&id)
    }
}

impl Channel {
    /// `cursor` must lie before every message.
    pub fn new(topic: Topic, cursor: Cursor, streams: usize) -> Self {
        let (sent, acknowledged, appeared, tries) = Default::default();
        let mut readers = vec![Reader { cursor: Some(cursor), ..Reader::default() }; 1 + streams];
        readers[0].polls = true;
        Self { topic, sent, acknowledged, appeared, tries, readers, refusal: None }
    }

    /// The acknowledged messages that cannot have expired by `at`.
    pub fn owed(&self, at: Instant) -> impl Iterator<Item = &(Key, Instant)> {
        self.acknowledged.iter().filter(move |(key, _)| self.sent[&key.id] > at)
    }

    /// The first message of the history that `reader` has neither had, nor been warned of.
    pub fn missed(&self, reader: usize) -> Option<&(Key, Instant)> {
        let reader @ Reader { warned, .. } = &self.readers[reader];
        let appeared = self.appeared.iter().filter(|(key, _)| self.sent[&key.id] > *warned);
        let mut all = self.owed(*warned).chain(appeared);
        all.find(|(key, _)| reader.lacks(key.id))
    }

    /// Gives a reader its first cursor, which it `asked` for then. It is owed what is sent from `now` on.
    pub fn begin(&mut self, reader: usize, cursor: Cursor, (asked, now): (Instant, Instant)) {
        let reader = &mut self.readers[reader];
        reader.excused.extend(self.sent.keys());
        (reader.cursor, reader.caught_up, reader.began) = (Some(cursor), asked, now);
    }

    /// The try that was sent at the start of `call` has been acknowledged at its end. Returns whether some
    /// reader had begun between that and an earlier try.
    pub fn acknowledge(&mut self, key: Key, call: Range<Instant>) -> bool {
        self.acknowledged.push((key, call.end));
        let earlier = self.readers.iter_mut().filter(|it| it.began < call.start);
        earlier.filter_map(|it| it.excused.swap_take(&key.id)).count() > 0
    }

    pub fn stream(
        &mut self,
        (reader, stream): (usize, Call),
        id: MessageId,
        (node, at): (Node, Instant),
        findings: &mut Findings,
    ) {
        let Reader { seen, excused, streamed, news, .. } = &mut self.readers[reader];
        // One that has expired can come back, long after its sender's next.
        let is_owed = self.sent.get(&id).is_some_and(|until| at < *until);
        if is_owed && !seen.contains(&id) && !excused.contains(&id) {
            news.insert(id);
        }
        if let Some(last) = streamed.insert(id, stream)
            && let Err(violation) = rules::repeat(last, stream)
        {
            findings.breach(violation, at, format!("{id:?} through {node}"));
        }
        self.show(reader, id, at, findings);
    }

    /// Describes two of a sender's messages that some reader's streams have swapped.
    pub fn swap(&self) -> Option<String> {
        self.readers.iter().enumerate().find_map(|(number, reader)| {
            let mut senders: Map<Node, Vec<_>> = Map::default();
            for &(node, tries) in reader.news.iter().filter_map(|id| self.tries.get(id)) {
                senders.entry(node).or_default().push(tries);
            }
            let (node, swap) = senders.iter().find_map(|it| Some((it.0, rules::swap(it.1)?)))?;
            let ([early, late], name) = (swap.map(|it| it.id), self.topic.name());
            Some(format!("reader {number} of {name} got {node}'s {early:?} before {late:?}"))
        })
    }

    /// A repeat is only counted: when keepers fail, a reader may get one, and drops it by its id.
    pub fn show(&mut self, reader: usize, id: MessageId, at: Instant, findings: &mut Findings) {
        if !self.may_exist(id) {
            findings.breach(Violation::Forged, at, format!("{id:?} was never sent"));
        }
        findings.repeats += usize::from(!self.readers[reader].seen.insert(id));
    }

    /// A page that `is_whole` must hold everything in its range that was acknowledged before it was asked for.
    pub fn check(
        &self,
        (messages, has_older): (&[Message], bool),
        asked: Range<Instant>,
        (before, limit): (Key, usize),
        is_whole: bool,
    ) -> Result<(), (Violation, String)> {
        let wrong = |violation| (violation, format!("a page of {}", self.topic.name()));
        let seen: Vec<Seen<'_>> = messages.iter().map(Seen::from).collect();
        let page = rules::Page::new(&seen, has_older, before, limit).map_err(wrong)?;
        if !seen.iter().all(|message| self.may_exist(message.key.id)) {
            return Err(wrong(Violation::Forged));
        }
        let mut owed = self.owed(asked.end).filter(|_| is_whole);
        let hole = owed.find(|&&(key, at)| page.has_hole(key, at, asked.start));
        hole.map_or(Ok(()), |hole| Err((Violation::Hole, self.describe(hole))))
    }

    pub fn describe(&self, (key, at): &(Key, Instant)) -> String {
        let how =
            if self.appeared.iter().any(|it| it.0 == *key) { "found" } else { "acknowledged" };
        format!("{:?} in {}, {how} at {} s", key.id, self.topic.name(), seconds(*at))
    }

    fn may_exist(&self, id: MessageId) -> bool {
        self.sent.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use mesh::Start;

    use super::*;
    use crate::{Settings, World};

    #[test]
    fn a_trial_owes_a_retry_to_the_readers_that_began_before_it() {
        let (topic, key) = (Topic::new("t").unwrap(), Key::first_at(base::Stamp(1)));
        let page = World::running(Settings::default()).page(Node(0), &topic, Start::Latest, 1);
        let cursor = page.unwrap().newer;
        let mut channel = Channel::new(topic, cursor.clone(), 2);
        channel.sent.insert(key.id, Instant::MAX);
        for (reader, began) in [(1, 10), (2, 30)] {
            channel.begin(reader, cursor.clone(), (Instant(0), Instant(began)));
        }
        assert!(channel.acknowledge(key, Instant(20)..Instant(40)));
        assert_eq!([1, 2].map(|reader| channel.missed(reader).is_some()), [true, false]);
        channel.show(1, key.id, Instant(50), &mut Findings::default());
        assert_eq!(channel.missed(1), None);
    }

    #[test]
    fn a_trial_lets_only_a_later_stream_repeat_a_message() {
        let (topic, id) = (Topic::new("t").unwrap(), MessageId([1; 16]));
        let page = World::running(Settings::default()).page(Node(0), &topic, Start::Latest, 1);
        let mut channel = Channel::new(topic, page.unwrap().newer, 1);
        channel.sent.insert(id, Instant::MAX);
        let are_wrong = [1, 2, 2].map(|number| {
            let (mut findings, stream) = (Findings::default(), Call { session: 0, number });
            channel.stream((1, stream), id, (Node(0), Instant(0)), &mut findings);
            findings.breaches.contains_key(&Violation::DeliveredTwice)
        });
        assert_eq!(are_wrong, [false, false, true]);
    }

    #[test]
    fn a_trial_lets_a_message_pass_only_another_senders_or_one_whose_try_had_failed() {
        let topic = Topic::new("t").unwrap();
        let page = World::running(Settings::default()).page(Node(0), &topic, Start::Latest, 1);
        let (cursor, call) = (page.unwrap().newer, |number| Call { session: 0, number });
        let is_swap = |(order, node, acknowledged): ([u8; 2], u32, Option<u64>)| {
            let mut channel = Channel::new(topic.clone(), cursor.clone(), 1);
            for (number, node, acknowledged) in [(1, node, acknowledged), (2, 0, Some(2))] {
                let key = Key { sent_at: base::Stamp(number), id: MessageId([number as u8; 16]) };
                let tries =
                    Tries { key, first: call(number), acknowledged: acknowledged.map(call) };
                channel.tries.insert(key.id, (Node(node), tries));
            }
            channel.readers[1].news = order.map(|it| MessageId([it; 16])).into_iter().collect();
            channel.swap().is_some()
        };
        assert!(is_swap(([2, 1], 0, Some(1))));
        let sound =
            [([1, 2], 0, Some(1)), ([2, 1], 1, Some(1)), ([2, 1], 0, Some(3)), ([2, 1], 0, None)];
        assert_eq!(sound.map(is_swap), [false; 4]);
    }
}
