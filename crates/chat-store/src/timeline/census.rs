//! Counts the messages after a position. All of a room's members ask after each change, so they share one list of
//! its positions, or of a channel's, and a count is a few binary searches.
//!
//! A list reaches back as far as anybody has needed, and follows each message that comes, goes or comes back.

use std::collections::{BTreeSet, HashMap, VecDeque};

use anyhow::Result;
use base::Hasher;
use rooms::text::Mention;
use rooms::{AccountId, ChannelId, Position, RoomId};

use super::{Direction, Kept, Part, Timeline};

/// All lists start afresh once they hold about so many messages.
const MAX_LISTED: usize = 1 << 20;
/// Of one room.
const MAX_REVISIONS: usize = 256;

#[derive(Default)]
pub(super) struct Census {
    rooms: HashMap<RoomId, Lists, Hasher>,
    listed: usize,
}

#[derive(Default)]
struct Lists {
    /// The whole room's has no channel.
    by_channel: HashMap<Option<ChannelId>, List, Hasher>,
    /// The room's last ones, the latest last.
    revisions: VecDeque<Revision>,
}

/// A message has been hidden, shown or edited.
#[derive(Clone)]
pub struct Revision {
    pub author: AccountId,
    /// Those that it has now.
    pub mentions: BTreeSet<Mention>,
}

/// All shown messages from the `floor` up, in their order.
struct List {
    floor: Position,
    all: VecDeque<Position>,
    by_author: HashMap<AccountId, VecDeque<Position>, Hasher>,
}

impl List {
    fn count(&self, after: Position, except: &[AccountId]) -> usize {
        let later = |it: &VecDeque<Position>| it.len() - it.partition_point(|at| *at <= after);
        let excepted = except.iter().filter_map(|it| self.by_author.get(it));
        later(&self.all) - excepted.map(later).sum::<usize>()
    }

    fn set(&mut self, position: Position, author: AccountId, is_shown: bool) {
        for all in [&mut self.all, self.by_author.entry(author).or_default()] {
            match all.binary_search(&position) {
                Ok(index) if !is_shown => _ = all.remove(index),
                Err(index) if is_shown => all.insert(index, position),
                _ => {}
            }
        }
    }
}

impl Timeline {
    /// How many shown messages of a `part` lie after a position and are by none of `except`, up to `most`. Nobody
    /// may be excepted twice.
    pub fn count(
        &self,
        room: RoomId,
        part: Part,
        after: Position,
        except: &[AccountId],
        most: u32,
    ) -> Result<u32> {
        let (end, most) = (self.room(room).end, most as usize);
        let channel = match part {
            _ if after >= end || most == 0 => return Ok(0),
            Part::Whole if let Some(all) = self.recent_from(room, after + 1) => {
                let others = all.filter(|it| !except.contains(&it.1.kept.message.post.author));
                return Ok(others.take(most).count() as u32);
            }
            Part::Whole => None,
            Part::Channel(id) => Some(id),
            Part::Thread(_) => {
                let mut count = 0;
                self.walk_in(room, part, after + 1..Position::MAX, Direction::Newer, |_, it| {
                    count += usize::from(!except.contains(&it));
                    count < most
                })?;
                return Ok(count as u32);
            }
        };
        let Census { rooms, listed } = &mut *self.census.borrow_mut();
        let new = || List { floor: end + 1, all: VecDeque::new(), by_author: HashMap::default() };
        let list = rooms.entry(room).or_default().by_channel.entry(channel).or_insert_with(new);
        let mut count = list.count(after, except);
        if count < most && after + 1 < list.floor {
            self.walk_in(room, part, after + 1..list.floor, Direction::Older, |at, author| {
                list.set(at, author, true);
                (list.floor, *listed) = (at, *listed + 1);
                count += usize::from(!except.contains(&author));
                count < most
            })?;
            if count < most {
                list.floor = after + 1;
            }
        }
        Ok(count.min(most) as u32)
    }

    /// What has changed since the room had that [revision](super::Room::revision), if that is known.
    pub fn revisions_since(&self, room: RoomId, revision: u64) -> Option<Vec<Revision>> {
        let count = self.room(room).revision.checked_sub(revision)? as usize;
        if count == 0 {
            return Some(Vec::new());
        }
        let census = self.census.borrow();
        let all = &census.rooms.get(&room)?.revisions;
        Some(all.range(all.len().checked_sub(count)?..).cloned().collect())
    }

    /// The message has got its position.
    pub(super) fn enlist(&mut self, kept: &Kept) {
        let (Census { rooms, listed }, post) = (self.census.get_mut(), &kept.message.post);
        let Some((lists, position)) = rooms.get_mut(&kept.room).zip(kept.position) else { return };
        for channel in [None, Some(post.body.label.channel)] {
            if let Some(list) = lists.by_channel.get_mut(&channel).filter(|it| it.floor <= position)
            {
                list.set(position, post.author, kept.is_shown);
                *listed += 1;
            }
        }
        if *listed > MAX_LISTED {
            self.census.take();
        }
    }

    /// A message that has its position is now shown or hidden, with these `mentions`.
    pub(super) fn revise(&mut self, kept: &Kept, mentions: BTreeSet<Mention>) {
        self.rooms.entry(kept.room).and_modify(|it| it.revision += 1);
        self.enlist(kept);
        if let Some(Lists { revisions, .. }) = self.census.get_mut().rooms.get_mut(&kept.room) {
            revisions.drain(..revisions.len().saturating_sub(MAX_REVISIONS - 1));
            revisions.push_back(Revision { author: kept.message.post.author, mentions });
        }
    }

    /// Any of the room's messages may have changed.
    pub(super) fn revise_all(&mut self, room: RoomId) {
        self.rooms.entry(room).and_modify(|it| it.revision += 1);
        self.census.get_mut().rooms.remove(&room);
    }
}
