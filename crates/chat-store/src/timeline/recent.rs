//! The last posts of each room, in memory. All its members are told of them, and count them, within moments.
//!
//! A room's *tail* has every post that has had a number since the tail began. It counts only while the room has
//! changed in no other way, so whatever else gives out a number or makes a revision ends it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, VecDeque};

use anyhow::Result;
use base::Hasher;
use rooms::text::Mention;
use rooms::{AccountId, Number, Position, RecordId, RoomId};

use super::{Kept, Reactions, Room, Timeline};

/// Of all rooms, and of one.
const MAX_BYTES: usize = 16 << 20;
const MAX_POSTS: usize = 512;
/// Roughly the memory that a post takes, beside its bytes and its text.
const A_POST: usize = 512;
/// The lists of reactions start afresh once so many have been read.
const MAX_REACTIONS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Recent {
    tails: HashMap<RoomId, Tail, Hasher>,
    numbers: HashMap<RecordId, Number, Hasher>,
    /// The oldest first, each with its bytes. Some may have gone already.
    order: VecDeque<(RoomId, RecordId, Number, usize)>,
    bytes: usize,
    /// Of messages that have been asked about. Each new reaction is told with all the others.
    reactions: RefCell<HashMap<RoomId, HashMap<RecordId, Reactions, Hasher>, Hasher>>,
    reactions_read: Cell<usize>,
}

struct Tail {
    /// It has all posts with later numbers, and all shown messages with later positions.
    after: (Number, Position),
    /// The room's number and revision, after the last of them.
    state: (Number, u64),
    /// Their rows, numbers and ends all rise.
    posts: VecDeque<Post>,
}

pub(super) struct Post {
    pub kept: Kept,
    /// The room's, after it.
    end: Position,
    pub mentions: BTreeSet<Mention>,
    /// An edit or a reaction is about it.
    pub is_amended: bool,
}

impl Recent {
    pub fn forget(&mut self, room: RoomId) {
        self.tails.remove(&room);
        self.reactions.get_mut().remove(&room);
    }

    pub fn reactions(
        &self,
        room: RoomId,
        message: RecordId,
        read: impl FnOnce() -> Result<Vec<(String, AccountId, i64)>>,
    ) -> Result<Reactions> {
        let mut rooms = self.reactions.borrow_mut();
        if let Some(known) = rooms.get(&room).and_then(|it| it.get(&message)) {
            return Ok(known.clone());
        }
        if self.reactions_read.get() > MAX_REACTIONS {
            self.reactions_read.set(0);
            rooms.clear();
        }
        let all = Reactions::from(read()?);
        if !all.is_empty() {
            self.reactions_read.update(|it| it + all.len());
            rooms.entry(room).or_default().insert(message, all.clone());
        }
        Ok(all)
    }

    pub fn forget_reactions(&mut self, room: RoomId, message: RecordId) {
        self.reactions.get_mut().get_mut(&room).map(|it| it.remove(&message));
    }
}

impl Tail {
    fn pop(&mut self) {
        if let Some(Post { kept, end, .. }) = self.posts.pop_front() {
            self.after = (kept.number, end);
        }
    }

    fn index_of(&self, number: Number) -> Option<usize> {
        self.posts.binary_search_by_key(&number, |it| it.kept.number).ok()
    }

    /// The place of the first post that `is_new`. It is usually one of the last.
    fn first(&self, is_new: impl Fn(&Post) -> bool) -> usize {
        let last = self.posts.iter().rev().take(4).position(|it| !is_new(it));
        last.map_or_else(
            || self.posts.partition_point(|it| !is_new(it)),
            |it| self.posts.len() - it,
        )
    }
}

impl Timeline {
    /// The post is shown, and has just got the room's last number. That is all that has changed since `before`.
    pub(super) fn remember(
        &mut self,
        before: Room,
        kept: Kept,
        mentions: BTreeSet<Mention>,
        is_amended: bool,
    ) {
        let (room, Recent { tails, numbers, order, bytes, .. }) =
            (self.room(kept.room), &mut self.recent);
        let start = || Tail {
            after: (before.number, before.end),
            state: (before.number, before.revision),
            posts: VecDeque::new(),
        };
        let tail = tails.entry(kept.room).or_insert_with(start);
        if tail.state != (before.number, room.revision)
            || tail.posts.back().is_some_and(|it| it.kept.row >= kept.row)
        {
            *tail = start();
        }
        tail.state = (room.number, room.revision);
        let size = A_POST + 2 * kept.message.post.bytes.len();
        numbers.insert(kept.message.post.id, kept.number);
        order.push_back((kept.room, kept.message.post.id, kept.number, size));
        *bytes += size;
        if tail.posts.len() == MAX_POSTS {
            tail.pop();
        }
        tail.posts.reserve_exact(base::growth(tail.posts.len(), tail.posts.capacity()));
        tail.posts.push_back(Post { kept, end: room.end, mentions, is_amended });
        while let Some((room, id, number, size)) = order.pop_front_if(|_| *bytes > MAX_BYTES) {
            *bytes -= size;
            numbers.remove(&id);
            let Some(tail) = tails.get_mut(&room).filter(|it| it.after.0 < number) else {
                continue;
            };
            tail.pop();
            tail.posts.shrink_to(2 * tail.posts.len());
            if tail.posts.is_empty() {
                tails.remove(&room);
            }
        }
    }

    /// Rows of the room are about to change or to go.
    pub(super) fn rewrite(&mut self, room: RoomId) {
        self.recent.forget(room);
        // A start finds its end from its last shown message, which may be among them.
        self.unsaved.insert(room);
    }

    pub(super) fn note_amended(&mut self, room: RoomId, message: RecordId) {
        let Recent { tails, numbers, .. } = &mut self.recent;
        if let Some(tail) = tails.get_mut(&room)
            && let Some(index) = numbers.get(&message).and_then(|it| tail.index_of(*it))
        {
            tail.posts[index].is_amended = true;
        }
    }

    fn tail(&self, id: RoomId) -> Option<&Tail> {
        let (tail, room) = (self.recent.tails.get(&id)?, self.rooms.get(&id)?);
        (tail.state == (room.number, room.revision)).then_some(tail)
    }

    pub(super) fn recent_post(&self, room: RoomId, id: RecordId) -> Option<&Post> {
        let (number, tail) = (*self.recent.numbers.get(&id)?, self.tail(room)?);
        tail.posts
            .get(tail.first(|it| it.kept.number >= number))
            .filter(|it| it.kept.number == number)
    }

    pub(super) fn recent_row(&self, room: RoomId, row: i64) -> Option<&Kept> {
        let tail = self.tail(room)?;
        tail.posts
            .get(tail.first(|it| it.kept.row >= row))
            .map(|it| &it.kept)
            .filter(|it| it.row == row)
    }

    /// Whether the message is known to have no edit and no reaction.
    pub(super) fn is_plain(&self, room: RoomId, message: RecordId) -> bool {
        self.recent_post(room, message).is_some_and(|it| !it.is_amended)
    }

    /// The posts with later numbers, if all are in memory.
    pub(super) fn recent_since(
        &self,
        room: RoomId,
        after: Number,
    ) -> Option<impl Iterator<Item = &Kept>> {
        let tail = self.tail(room).filter(|it| it.after.0 <= after)?;
        Some(tail.posts.range(tail.first(|it| it.kept.number > after)..).map(|it| &it.kept))
    }

    /// The same for the shown messages from a position on, each with its own.
    pub(super) fn recent_from(
        &self,
        room: RoomId,
        start: Position,
    ) -> Option<impl DoubleEndedIterator<Item = (Position, &Post)>> {
        let tail = self.tail(room).filter(|it| it.after.1 < start)?;
        let posts = tail.posts.range(tail.first(|it| it.end >= start)..);
        Some(posts.filter_map(|it| Some((it.kept.position?, it))))
    }

    /// False if no message after that position mentions anybody.
    pub fn may_mention(&self, room: RoomId, after: Position) -> bool {
        self.recent_from(room, after + 1)
            .is_none_or(|mut all| all.any(|it| !it.1.mentions.is_empty()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use base::NodeId;
    use clock::Clock;
    use rooms::record::Content;
    use rooms::{Message, Scope};

    use super::super::tests::{HOUR, ROOM, edit, open, post, shown_if};
    use super::super::{ALWAYS, FILE, Part, Query};
    use super::*;

    /// What each read gives that memory can answer.
    fn answers(
        timeline: &mut Timeline,
        sent: &[Message],
        cursor: Number,
        after: Position,
    ) -> Vec<String> {
        let describe = |it: Kept| {
            let (text, reactions) = (
                timeline.text(&it).unwrap(),
                timeline.reactions(ROOM, it.message.post.id).unwrap(),
            );
            format!(
                "{:?}",
                (
                    it.row,
                    it.is_shown,
                    it.number,
                    it.position,
                    it.is_late,
                    it.message,
                    text,
                    reactions
                )
            )
        };
        let news = timeline.since(ROOM, cursor, timeline.number(), 9).unwrap();
        let mut all =
            Vec::from_iter(news.iter().map(|it| describe(timeline.row(ROOM, it.1).unwrap())));
        all.extend(
            sent.iter()
                .rev()
                .take(9)
                .filter_map(|it| timeline.post(ROOM, it.post.id).unwrap())
                .map(describe),
        );
        let (query, mut found) =
            (Query::mentioning([(Mention::Name("ada".into()), ALWAYS)].into()), Vec::new());
        let take = |position, _| {
            found.push(position);
            true
        };
        timeline.search(ROOM, &query, after + 1..Position::MAX, take).unwrap();
        assert!(found.is_empty() || timeline.may_mention(ROOM, after));
        let count = timeline.count(ROOM, Part::Whole, after, &[sent[0].post.author], 7).unwrap();
        let general = Part::Channel(rooms::ChannelId::GENERAL);
        let count = [(after, 7), (Position::ZERO, 20)].map(|(after, most)| {
            (count, timeline.count(ROOM, general, after, &[sent[0].post.author], most).unwrap())
        });
        let digests = timeline.mark(ROOM, after, AccountId(NodeId([9; 32]))).unwrap().digests;
        all.push(format!("{:?}", (news, found, count, digests)));
        all
    }

    #[test]
    fn memory_answers_as_the_file_does_whatever_happens_to_a_room() {
        for seed in 0..12 {
            let ((mut timeline, dir), mut rng) = (open(), fastrand::Rng::with_seed(seed));
            timeline.end_history(ROOM).unwrap();
            let say = |rng: &mut fastrand::Rng| {
                let text = Content::Text(["hi", "hi @ada"][rng.usize(..2)].into());
                post(rng.u8(1..4), HOUR + Duration::from_secs(rng.u64(..60)), text)
            };
            let (mut sent, mut points, mut hits) = (vec![say(&mut rng)], Vec::new(), 0);
            for _ in 0..150 {
                points.push((timeline.number(), timeline.room(ROOM).end));
                let old = sent[sent.len() - 1 - rng.usize(..sent.len().min(6))].clone();
                let (id, version) = (old.post.id, rng.u64(..4));
                let reaction = Content::Reaction {
                    message: id,
                    version,
                    emoji: "👍".into(),
                    is_on: rng.bool(),
                };
                let earlier = old.sent_at - Duration::from_secs(rng.u64(..2));
                let new = match rng.u8(..30) {
                    0..2 => Some(edit(rng.u8(1..4), id, version, "now @ada")),
                    2..6 => Some(post(rng.u8(1..4), Duration::ZERO, reaction)),
                    6 => Some(Message { sent_at: earlier, ..old }),
                    7 | 8 => {
                        let shows = rng.bool();
                        timeline
                            .review(ROOM, Scope::Message(id), shown_if(|_| shows))
                            .map(|()| None)
                            .unwrap()
                    }
                    9 => timeline
                        .expire(ROOM, earlier - HOUR / 120, &[].into())
                        .map(|()| None)
                        .unwrap(),
                    _ => Some(say(&mut rng)),
                };
                if let Some(new) = new {
                    sent.push(new.clone());
                    if new.post.body.content.amendment().is_none() && rng.u8(..4) > 0 {
                        timeline.keep_at_end(ROOM, new).unwrap();
                    } else {
                        timeline.keep(ROOM, new, rng.u8(..4) > 0, true).unwrap();
                    }
                }
                timeline.place(ROOM).unwrap();
                let (cursor, after) = points[points.len() - 1 - rng.usize(..points.len().min(5))];
                hits += usize::from(timeline.recent_since(ROOM, cursor).is_some());
                let remembered = answers(&mut timeline, &sent, cursor, after);
                let memory =
                    (std::mem::take(&mut timeline.recent), std::mem::take(&mut timeline.digests));
                let census = timeline.census.take();
                assert_eq!(remembered, answers(&mut timeline, &sent, cursor, after), "seed {seed}");
                (timeline.recent, timeline.digests) = memory;
                timeline.census.replace(census);
            }
            assert!(hits > 30, "memory has answered only {hits} times");
            timeline.commit().unwrap();
            let end = timeline.room(ROOM).end;
            drop(timeline);
            assert_eq!(
                Timeline::open(&dir.path().join(FILE), Clock::machine(), 1).unwrap().room(ROOM).end,
                end
            );
        }
    }

    #[test]
    fn memory_is_bounded_and_the_file_has_the_rest() {
        let (mut timeline, _dir) = open();
        timeline.end_history(ROOM).unwrap();
        for (count, length) in [(2 * MAX_POSTS, 1), (200, 60_000)] {
            let cursor = timeline.number();
            for _ in 0..count {
                timeline
                    .keep_at_end(ROOM, post(1, HOUR, Content::Text(" ".repeat(length))))
                    .unwrap();
            }
            let posts = &timeline.recent.tails[&ROOM].posts;
            let bytes: usize = posts.iter().map(|it| 2 * it.kept.message.post.bytes.len()).sum();
            assert!((1..=MAX_POSTS).contains(&posts.len()) && bytes <= MAX_BYTES);
            assert_eq!(timeline.since(ROOM, cursor, Number::MAX, 9999).unwrap().len(), count);
        }
    }
}
