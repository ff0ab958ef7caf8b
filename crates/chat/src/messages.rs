//! Keeps the rooms' messages as the driver judges them. It owns `rooms.db`.
//!
//! A removal or a backlog can concern millions of posts, so they are reviewed or placed in the room's turns.
//! Until that is done the room is *busy*: it takes in nothing, and calls that would show it wait. Those that show
//! other rooms too stop waiting once a review is *overdue*.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use base::{Instant, Map, Stamp};
use chat_store::record_copy::{self, RecordCopy};
use chat_store::timeline::{Kept, Room, Timeline};
use rooms::record::Content;
use rooms::{AccountId, Message, Number, Position, RecordId, RoomId, Saved, Scope, Try};

use crate::channel_marks::ChannelMarks;
use crate::host::{Driver, Host};
use crate::wrapping;

const OVERDUE: Duration = Duration::from_secs(2);

pub struct Messages {
    /// It is written once more before the timeline closes its file.
    record_copy: RecordCopy,
    pub timeline: Timeline,
    pub channel_marks: ChannelMarks,
    /// The rooms whose backlogs or read marks are being placed.
    placing: BTreeSet<RoomId>,
    /// Those with a review, each with the first tick that has found it, and whether it is overdue.
    reviews: Map<RoomId, (Instant, bool)>,
    /// Those whose first reads since the start have brought it all their messages.
    read: BTreeSet<RoomId>,
    /// The timeline's numbers at which these last changed, if they have since the start.
    room_changes: Map<RoomId, Number>,
    account_changes: Map<AccountId, Number>,
    /// For some rooms, the earliest join of this node's members.
    first_joins: Map<RoomId, Option<Stamp>>,
    /// The latest of the rooms'.
    pub last_room_change: Option<Number>,
    /// The time of this start, or the latest before it if the clock has gone back.
    started: Stamp,
}

/// Messages have been given positions.
pub struct Placed {
    /// The earliest of their times.
    pub sent_at: Stamp,
    /// That of their room before.
    pub end: Position,
}

impl Messages {
    /// For the rooms of these `accounts`.
    pub fn open(
        mut timeline: Timeline,
        record_copy: RecordCopy,
        driver: &Driver,
        accounts: impl Iterator<Item = AccountId>,
        mut started: Stamp,
    ) -> Result<Self> {
        for (room, joined) in accounts.filter_map(|id| driver.account(id)).flat_map(|it| &it.rooms)
        {
            let latest = joined.at.max(timeline.room(*room).end.time());
            started = started.max(latest + Duration::from_micros(1));
            timeline.check_listed(*room)?;
            if timeline.is_new {
                timeline.inherit(*room)?;
            }
        }
        let (placing, read, room_changes, account_changes, last_room_change) = Default::default();
        let channel_marks = ChannelMarks::load(&timeline.database)?;
        Ok(Self {
            record_copy,
            timeline,
            channel_marks,
            placing,
            read,
            room_changes,
            account_changes,
            first_joins: Map::default(),
            reviews: Map::default(),
            last_room_change,
            started,
        })
    }

    pub fn tick(&mut self, host: &dyn Host, driver: &mut Driver) -> Result<()> {
        driver.recall(self.record_copy.tend(|work| host.spawn(record_copy::FILE, work).map(drop)));
        self.timeline.check_index()?;
        self.timeline.must_sync |= !self.timeline.is_synced();
        Ok(())
    }

    /// Whether the copy of rooms' records cannot be read or written.
    pub fn lacks_copy(&self) -> bool {
        self.record_copy.failure.is_some()
    }

    pub fn save(&mut self, row: Saved) -> Result<()> {
        self.record_copy.on_save(&row.key);
        self.timeline.database.save(row)
    }

    pub fn commit(&mut self) -> Result<()> {
        self.timeline.commit()?;
        self.record_copy.on_commit();
        Ok(())
    }

    pub fn forget(&mut self, room: RoomId) -> Result<()> {
        self.read.remove(&room);
        self.channel_marks.forget(&self.timeline.database, room)?;
        self.timeline.forget(room)
    }

    pub fn note_read(&mut self, room: RoomId) {
        self.read.insert(room);
    }

    pub fn note_room_change(&mut self, room: RoomId) {
        self.room_changes.insert(room, *self.last_room_change.insert(self.timeline.next_number()));
        self.timeline.news.insert(room);
    }

    pub fn note_account_change(&mut self, account: AccountId) {
        self.account_changes.insert(account, self.timeline.next_number());
    }

    /// Accounts have changed.
    pub fn forget_joins(&mut self) {
        self.first_joins = Map::default();
    }

    pub fn room_change(&self, room: RoomId) -> Option<Number> {
        self.room_changes.get(&room).copied()
    }

    pub fn account_change(&self, account: AccountId) -> Option<Number> {
        self.account_changes.get(&account).copied()
    }

    /// If it `is_in_order`, no earlier message comes with it, so it may be placed at once.
    pub fn keep(
        &mut self,
        driver: &mut Driver,
        room: RoomId,
        message: Message,
        is_in_order: bool,
    ) -> Result<Option<Placed>> {
        let (post, it) = (&message.post, message.as_try());
        self.recall_deletion(driver, room, &it, message.published)?;
        self.erase_if_retracted(driver, room, &it)?;
        if let Content::Edit { message: edited, .. } = post.body.content {
            let send = self.timeline.tries(room, edited)?.first().map_or(edited, |it| it.send);
            if [edited, send].iter().any(|id| driver.is_retracted(room, *id, post.author)) {
                self.timeline.erase_soon(room, edited, post.author)?;
            }
        }
        if self.timeline.has_other_try(room, &it)? {
            return self
                .timeline
                .keep_try(room, message, |all| driver.shows(room, all))
                .map(|()| None);
        }
        let is_shown = driver.shows(room, &[it]).is_some();
        let Room { end, has_history, .. } = self.timeline.room(room);
        let is_next = is_in_order
            && has_history
            && !self.timeline.unplaced.contains(&room)
            && self.may_place(driver, room);
        if is_next && is_shown && post.body.content.amendment().is_none() {
            let placed = Placed { sent_at: message.sent_at, end };
            return self.timeline.keep_at_end(room, message).map(|()| Some(placed));
        }
        let is_told = self.is_told(driver, room, &message, is_shown);
        self.timeline.keep(room, message, is_shown, is_told).map(|()| None)
    }

    /// Whether clients are to hear of a message that is hidden, or of the history. They may have had the
    /// one from a sibling or from a timeline that has lost it since, and the other may be from after they joined.
    fn is_told(
        &mut self,
        driver: &Driver,
        room: RoomId,
        message: &Message,
        is_shown: bool,
    ) -> bool {
        let joined = |id| Some(driver.account(id)?.rooms.get(&room)?.at);
        // What comes after the first read is new, unless it says otherwise. If that is hidden, it has usually only
        // overtaken its author's entrance.
        let lead = if self.read.contains(&room) { Duration::ZERO } else { mesh::MAX_AHEAD };
        let has_history = self.timeline.room(room).has_history;
        let is_shared =
            !is_shown && self.timeline.has_siblings && driver.knows_of(room, &message.as_try());
        let is_since = |at| at <= message.published + mesh::MAX_AHEAD;
        let first = || driver.joined(room).filter_map(joined).min();
        self.first_joins.entry(room).or_insert_with(first).is_some_and(|at| match is_shown {
            true => is_since(at),
            false if is_shared && (has_history || is_since(at)) => true,
            false if !has_history => at < self.started,
            false => at < self.started && message.sent_at <= self.started + lead,
        })
    }

    /// Whether an earlier run may have had it.
    pub fn may_predate_start(&self, message: &Message) -> bool {
        message.published <= self.started + mesh::MAX_AHEAD
    }

    /// Judges those posts anew. Many leave the room busy.
    pub fn review(&mut self, driver: &mut Driver, room: RoomId, scope: Scope) -> Result<()> {
        if let Scope::Message(id) = scope {
            for it in self.timeline.tries(room, id)? {
                let Some((author, published)) = self.timeline.last_copy(room, it.post.id)? else {
                    continue;
                };
                self.recall_deletion(driver, room, &it, published)?;
                it.ids().into_iter().for_each(|id| driver.on_kept(room, id, author, published));
                self.erase_if_retracted(driver, room, &it)?;
            }
        }
        self.timeline.review(room, scope, |all| driver.shows(room, all))
    }

    /// Does a small part of the room's review.
    pub fn review_next(&mut self, driver: &Driver, room: RoomId) -> Result<()> {
        if !driver.has_room(room) {
            self.timeline.unreviewed.remove(&room);
            return Ok(());
        }
        self.timeline.review_next(room, |all| driver.shows(room, all))
    }

    /// Returns the rooms whose reviews are overdue by `now`.
    pub fn find_overdue(&mut self, now: Instant) -> Vec<RoomId> {
        self.reviews.retain(|room, _| self.timeline.unreviewed.contains(room));
        for room in &self.timeline.unreviewed {
            let (since, is_overdue) = self.reviews.entry(*room).or_insert((now, false));
            *is_overdue = now >= *since + OVERDUE;
        }
        self.reviews.keys().copied().filter(|it| self.is_overdue(*it)).collect()
    }

    pub fn is_overdue(&self, room: RoomId) -> bool {
        self.timeline.unreviewed.contains(&room) && self.reviews.get(&room).is_some_and(|it| it.1)
    }

    /// Hides the post in this `row` now, if an overdue review is about to.
    pub fn review_early(&mut self, driver: &Driver, room: RoomId, row: i64) -> Result<()> {
        if !self.is_overdue(room) {
            return Ok(());
        }
        let kept = self.timeline.row(room, row)?;
        if kept.is_shown && !self.stays_shown(driver, &kept) {
            self.timeline.review_one(room, kept.message.post.id, |all| driver.shows(room, all))?;
        }
        Ok(())
    }

    /// Tells the driver if the post's author has deleted it, by a record that a flood has put out of its memory.
    fn recall_deletion(
        &self,
        driver: &mut Driver,
        room: RoomId,
        it: &Try,
        published: Stamp,
    ) -> Result<()> {
        for id in it.ids() {
            if self.timeline.is_retracted(room, id, it.post.author)? {
                driver.on_retracted(room, id, it.post.author, published);
            }
        }
        Ok(())
    }

    /// Only its author's deletion is final. A moderator's can be undone, so that text stays until it expires.
    fn erase_if_retracted(&mut self, driver: &Driver, room: RoomId, it: &Try) -> Result<()> {
        if it.ids().iter().any(|id| driver.is_retracted(room, *id, it.post.author)) {
            self.timeline.erase_soon(room, it.post.id, it.post.author)?;
        }
        Ok(())
    }

    /// Returns whether there may be more to erase.
    pub fn erase_next(&mut self, driver: &Driver) -> Result<bool> {
        let is_retracted = |room, id, author| driver.is_retracted(room, id, author);
        self.timeline.erase_next(is_retracted, wrapping::blank)
    }

    /// Those that have messages to place.
    pub fn placeable(&self, driver: &Driver) -> Vec<RoomId> {
        self.timeline.unplaced.iter().copied().filter(|it| self.may_place(driver, *it)).collect()
    }

    /// The topics of a room that has moved are read side by side, and must not be shown so.
    fn may_place(&self, driver: &Driver, room: RoomId) -> bool {
        !self.is_busy(room) && !driver.is_catching_up(room)
    }

    /// Places what has come, or a part of a large backlog, which leaves the room busy.
    pub fn place(&mut self, room: RoomId) -> Result<Option<Placed>> {
        let Room { end, has_history, .. } = self.timeline.room(room);
        if !has_history || !self.timeline.unplaced.contains(&room) {
            return Ok(None);
        }
        let sent_at = self.timeline.place(room)?;
        self.placing.extend(self.timeline.unplaced.get(&room));
        Ok(Some(Placed { sent_at, end }))
    }

    /// The next part of such a backlog.
    pub fn place_next(&mut self, room: RoomId) -> Result<Option<Placed>> {
        self.placing.remove(&room);
        self.place(room)
    }

    /// Its members' marks have yet to be placed.
    pub fn go_on_placing(&mut self, room: RoomId) {
        self.placing.insert(room);
    }

    /// Places a message that was sent here. The others stay behind it if the room is still catching up.
    pub fn place_alone(&mut self, room: RoomId, id: RecordId) -> Result<Placed> {
        let end = self.timeline.room(room).end;
        Ok(Placed { sent_at: self.timeline.place_alone(room, id)?, end })
    }

    pub fn is_placing(&self, room: RoomId) -> bool {
        self.placing.contains(&room)
    }

    /// Whether the timeline shows all that the room had at the start.
    pub fn has_read(&self, driver: &Driver, room: RoomId) -> bool {
        driver.has_read(room) && !self.is_placing(room)
    }

    pub fn busy_rooms(&self) -> impl Iterator<Item = RoomId> {
        self.timeline.unreviewed.union(&self.placing).copied()
    }

    pub fn is_busy(&self, room: RoomId) -> bool {
        self.timeline.unreviewed.contains(&room) || self.is_placing(room)
    }

    /// Whether the post is shown, and no review is about to hide it.
    pub fn stays_shown(
        &self,
        driver: &Driver,
        Kept { room, message, is_shown, .. }: &Kept,
    ) -> bool {
        *is_shown
            && (!self.timeline.unreviewed.contains(room)
                || driver.shows(*room, &[message.as_try()]).is_some())
    }
}
