//! Keeps posts, and gives them their positions and numbers.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use rooms::record::{Amendment, Content, Ids};
use rooms::{AccountId, Message, Number, Position, RecordId, RoomId, text};

use super::{AWAITED, Kept, LATEST, Part, Room, Timeline, integer, scatter, unsigned};

/// A message is late if one that was sent so long after it stands above it. Clocks may differ by less.
const LATE: Duration = Duration::from_secs(10);
/// History that was sent within this time before the file was made is news, since it may have been on
/// its way.
const OVERLAP: Duration = Duration::from_secs(60);
/// A backlog is placed in parts of so many messages.
const A_PART: usize = 512;

impl Timeline {
    /// Unless it `is_told`, no client hears of a post that is hidden or that belongs to the history.
    pub fn keep(
        &mut self,
        id: RoomId,
        message: Message,
        is_shown: bool,
        is_told: bool,
    ) -> Result<()> {
        let room = *self.room_mut(id)?;
        if self.note_copy(id, &message)? {
            return Ok(());
        }
        let position =
            (!room.has_history).then(|| self.place_in_history(id, message.sent_at)).transpose()?;
        let mut kept = Kept { position, ..Kept::new(id, message, is_shown) };
        self.insert(&mut kept)?;
        let (row, is_message) = (kept.row, kept.message.post.body.content.amendment().is_none());
        // A sibling may have told of this edit or reaction, or of the one that it takes back.
        let takes_back =
            matches!(kept.message.post.body.content, Content::Reaction { is_on: false, .. });
        let is_news = match is_shown {
            true => self.show(&kept)? || self.has_siblings && takes_back,
            false => is_message || self.has_siblings,
        };
        // No two files number history alike, so that each knows its own cursors.
        let offset = OVERLAP.as_micros() as u64 + self.born.0 % 1_000_000;
        match position.map(|it| Number(it.0 + offset)) {
            _ if !is_news => Ok(()),
            // Only a cursor from before this file can have missed it.
            Some(number) if is_shown && number < self.born && (room.is_inherited || !is_told) => {
                self.set_number(row, number)
            }
            None if is_shown => {
                kept.number = self.tell(&kept)?;
                self.remember(room, kept, BTreeSet::new(), true);
                Ok(())
            }
            Some(_) if is_shown && is_told => {
                self.unplaced.insert(id);
                self.set_number(row, AWAITED)
            }
            _ if is_told => self.tell(&kept).map(drop),
            _ => Ok(()),
        }
    }

    /// The same as to [`keep`](Self::keep) a shown message and to [`place`](Self::place) it, with one write. The
    /// room must have its history, and nothing that is unplaced.
    pub fn keep_at_end(&mut self, id: RoomId, message: Message) -> Result<()> {
        let before = self.room(id);
        assert!(before.has_history && !self.unplaced.contains(&id), "it would overtake others");
        if self.note_copy(id, &message)? {
            return Ok(());
        }
        let (mut kept, floor) = (Kept::new(id, message, true), self.floor(id));
        self.put_at_end(&mut kept, floor)?;
        let is_amended = self.insert(&mut kept)?;
        self.note_thread(&kept)?;
        self.index_at_end(before, kept, is_amended)
    }

    /// Returns whether the room has had the post before.
    pub(super) fn note_copy(&mut self, id: RoomId, copy: &Message) -> Result<bool> {
        let Message { post, sent_at, published, .. } = copy;
        let (key, known) = ((self.room(id).key, post.id.0.0), self.post(id, post.id)?);
        let other = known.as_ref().map_or(*published, |it| it.message.published);
        if known.as_ref().is_some_and(|it| other == *published && it.message.sent_at <= *sent_at) {
            return Ok(true);
        }
        self.forget_digests(id, other.min(*published)..=other.max(*published));
        let Some(known) = known else {
            return self
                .database
                .write("DELETE FROM tries WHERE room = ? AND id = ?", key)
                .map(|_| false);
        };
        if other != *published {
            self.note_lifetime(id, copy)?;
            let sql = "INSERT INTO copies VALUES (?, ?, ?3)
                ON CONFLICT DO UPDATE SET published = max(published, ?3)";
            self.database.write(sql, (key.0, key.1, integer(other.max(*published).0)))?;
        }
        self.rewrite(id);
        let sql = "UPDATE posts SET sent_at = min(sent_at, ?2), published = min(published, ?3)
            WHERE rowid = ?1 AND (sent_at > ?2 OR published > ?3)";
        self.database.write(sql, (known.row, integer(sent_at.0), integer(published.0)))?;
        if *sent_at < known.message.sent_at {
            self.move_in_history(id, known.row)?;
        }
        Ok(true)
    }

    /// A post has turned out to be earlier than the copy that placed it. If it stayed, the history that follows it
    /// would be placed above it, and so above what was sent later.
    pub(super) fn move_in_history(&mut self, id: RoomId, row: i64) -> Result<()> {
        let mut kept = self.row(id, row)?;
        let Some(old) = kept.position.filter(|_| !self.room(id).has_history) else { return Ok(()) };
        self.index(&Kept { is_shown: false, ..kept.clone() })?;
        self.database.write("UPDATE posts SET position = NULL WHERE rowid = ?", [row])?;
        let new = *kept.position.insert(self.place_in_history(id, kept.message.sent_at)?);
        // A number from before the file follows from the position.
        let sql =
            "UPDATE posts SET position = ?1, number = iif(number < ?2, number + ?1 - ?3, number)
            WHERE rowid = ?4";
        self.database.write(sql, (integer(new), integer(self.born), integer(old), row))?;
        if kept.is_placed() { self.show(&kept).map(drop) } else { Ok(()) }
    }

    /// Gives a new post its row. Returns whether an edit or a reaction has come before it.
    pub(super) fn insert(&mut self, kept: &mut Kept) -> Result<bool> {
        let Message { post, origin, sent_at, published } = &kept.message;
        let amendment = post.body.content.amendment();
        let target = amendment.map(|it| self.lead(kept.room, it.message)).transpose()?;
        let (channel, thread) = super::labels::columns(&post.body.label);
        kept.row = self.database.insert(
            "INSERT INTO posts
                (room, id, author, origin, sent_at, shown, position, target, emoji, version, record, published,
                    channel, thread, number, late, send)
                VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            rusqlite::params![
                self.room(kept.room).key, post.id.0.0, post.author.0.0, origin.0, integer(sent_at.0), kept.is_shown,
                kept.position.map(integer),
                target.map(|it| it.0.0),
                amendment.and_then(|it| it.emoji),
                amendment.map(|it| integer(it.version)),
                &post.bytes[..], integer(published.0), channel, thread,
                (kept.number > Number::ZERO).then(|| integer(kept.number)), kept.is_late,
                target.is_none().then(|| post.send().0.0),
            ],
        )?;
        target.into_iter().for_each(|it| self.note_amended(kept.room, it));
        self.note_lifetime(kept.room, &kept.message)
    }

    /// Has clients told of these posts of the history. Returns the positions and authors of the messages that keep
    /// their places. None does if some of the rest stands after one, since no read mark could then part them.
    pub fn take_for_news(&mut self, id: RoomId, posts: &Ids) -> Result<Vec<(Position, AccountId)>> {
        let mut places = Vec::new();
        if !posts.is_empty() {
            self.rewrite(id);
        }
        for post in posts {
            let Some(kept) = self.post(id, *post)? else { continue };
            if kept.is_shown {
                self.unplaced.insert(id);
                self.set_number(kept.row, AWAITED)?;
            }
            places.extend(kept.position.zip(kept.is_placed().then_some(kept.message.post.author)));
        }
        let Some(first) = places.iter().map(|it| it.0).min() else { return Ok(places) };
        let count = places.len() as u32;
        if self.count(id, Part::Whole, first - 1, &[], count + 1)? > count {
            self.revise_all(id);
            for (position, _) in places.drain(..) {
                let sql = "UPDATE posts SET position = NULL, number = NULL WHERE position = ?";
                self.database.write(sql, [integer(position)])?;
                self.words()?.write("DELETE FROM words WHERE rowid = ?", [integer(position)])?;
            }
        }
        Ok(places)
    }

    /// Says that the node was in the room before this file was made.
    pub fn inherit(&mut self, id: RoomId) -> Result<()> {
        self.room_mut(id)?.is_inherited = true;
        self.database.write("REPLACE INTO inherited VALUES (?)", [self.room(id).key]).map(drop)
    }

    /// All that comes from now on goes to the end of the room.
    pub fn end_history(&mut self, id: RoomId) -> Result<()> {
        let room = self.room_mut(id)?;
        if !std::mem::replace(&mut room.has_history, true) {
            // Its counts have grown without a number.
            if room.end > Position::ZERO {
                self.number_in(id)?;
            }
            self.unsaved.insert(id);
        }
        Ok(())
    }

    /// Numbers the history once all of it has come, and puts the later messages at the end of the room.
    /// Both go by their times, and never by this node's clock. Returns the earliest time of the later ones.
    /// If there are many, the room stays [`unplaced`](Self::unplaced).
    pub fn place(&mut self, id: RoomId) -> Result<Stamp> {
        if !self.room(id).has_history || !self.unplaced.remove(&id) {
            return Ok(Stamp::MAX);
        }
        let sql = "SELECT rowid FROM posts WHERE room = ? AND number = ? ORDER BY position";
        for row in
            self.database.all(sql, (self.room(id).key, integer(AWAITED)), |row| Ok(row.get(0)?))?
        {
            let number = self.number_in(id)?;
            self.room_mut(id)?.history_number = number;
            self.set_number(row, number)?;
        }
        let sql = "SELECT rowid FROM posts INDEXED BY unplaced
            WHERE room = ? AND position IS NULL AND shown = 1 AND target IS NULL ORDER BY sent_at, id LIMIT ?";
        let rows =
            self.database.all(sql, [self.room(id).key, A_PART as i64], |row| Ok(row.get(0)?))?;
        self.unplaced.extend((rows.len() == A_PART).then_some(id));
        self.append(id, &rows)
    }

    /// The same for one message and its author's earlier ones, ahead of any others that wait.
    pub fn place_alone(&mut self, id: RoomId, message: RecordId) -> Result<Stamp> {
        if !self.unplaced.contains(&id) {
            return Ok(Stamp::MAX);
        }
        let sql = "SELECT own.rowid FROM posts AS last INDEXED BY by_id CROSS JOIN posts AS own INDEXED BY unplaced
            WHERE last.room = ?1 AND last.id = ?2 AND last.position IS NULL AND last.target IS NULL
                AND own.room = ?1 AND own.position IS NULL AND own.shown = 1 AND own.target IS NULL
                AND own.author = last.author AND own.sent_at <= last.sent_at ORDER BY own.sent_at, own.id";
        let rows =
            self.database.all(sql, (self.room(id).key, self.lead(id, message)?.0.0), |row| {
                Ok(row.get(0)?)
            })?;
        self.append(id, &rows)
    }

    /// IRC names a place by its millisecond, so one that may have been shown takes no more. An end that
    /// is ahead of the clock moves on at the clock's pace at most, or a busy room's would run away.
    fn floor(&mut self, id: RoomId) -> Position {
        let (next, now) = ((self.room(id).end.0 + 1).next_multiple_of(1000), self.clock.wall().0);
        if self.just_placed.0 != now / 1000 {
            self.just_placed = (now / 1000, Default::default());
        }
        Position(if self.just_placed.1.insert(id) || next <= now { next } else { 0 })
    }

    fn append(&mut self, id: RoomId, rows: &[i64]) -> Result<Stamp> {
        let floor = if rows.is_empty() { Position::ZERO } else { self.floor(id) };
        let mut earliest = Stamp::MAX;
        for &row in rows {
            let (before, mut kept) = (self.room(id), self.row(id, row)?);
            let Message { sent_at, published, .. } = kept.message;
            self.forget_digests(id, published..=published);
            self.put_at_end(&mut kept, floor)?;
            let values = (kept.position.map(integer), kept.is_late, integer(kept.number), row);
            self.database.write(
                "UPDATE posts SET position = ?, late = ?, number = ? WHERE rowid = ?",
                values,
            )?;
            self.index_at_end(before, kept, true)?;
            earliest = earliest.min(sent_at);
        }
        Ok(earliest)
    }

    /// Gives a message its position and its number, which the caller must write.
    fn put_at_end(&mut self, kept: &mut Kept, floor: Position) -> Result<()> {
        let (room, sent_at) = (self.room(kept.room), kept.message.sent_at);
        let lowest = floor.max(room.end.max(room.dropped) + 1);
        kept.position = Some(self.take_position(kept.room, lowest, sent_at)?);
        (kept.is_late, kept.number) = (sent_at + LATE < room.time, self.number_in(kept.room)?);
        self.enlist(kept);
        Ok(())
    }

    fn index_at_end(&mut self, before: Room, kept: Kept, may_be_amended: bool) -> Result<()> {
        let own = || kept.message.post.body.content.text().map(Into::into);
        let text = if may_be_amended { self.text(&kept)?.0 } else { own() };
        let mentions = self.index_text(&kept, &text.unwrap_or_default())?;
        self.remember(before, kept, mentions, may_be_amended);
        Ok(())
    }

    pub fn note_try(&mut self, room: RoomId, id: RecordId, at: Stamp) -> Result<()> {
        let row = (self.room_mut(room)?.key, id.0.0, integer(at.0));
        self.database.write("INSERT INTO tries VALUES (?, ?, ?)", row).map(drop)
    }

    /// Draws what follows from a post's being shown or hidden. Returns whether readers see a change.
    pub(super) fn show(&mut self, kept: &Kept) -> Result<bool> {
        let post = &kept.message.post;
        if let Some(amendment) = post.body.content.amendment() {
            return self.amend(kept.room, post.author, amendment);
        }
        self.note_thread(kept)?;
        if kept.position.is_none() {
            self.unplaced.insert(kept.room);
            return Ok(false);
        }
        self.index(kept).map(|()| true)
    }

    /// Finds which of an author's edits, or reactions with one emoji, stands. Returns whether that is new.
    pub(super) fn amend(
        &mut self,
        room: RoomId,
        author: AccountId,
        about: Amendment,
    ) -> Result<bool> {
        let before = self.standing(room, about.message, author, about.emoji)?.map(|it| it.row);
        let holds = |it: &Kept| match &it.message.post.body.content {
            Content::Reaction { emoji, is_on, .. } => *is_on && text::emoji(emoji) == Some(emoji),
            _ => true,
        };
        let after =
            self.latest(room, about.message, author, about.emoji)?.filter(holds).map(|it| it.row);
        if before == after {
            return Ok(false);
        }
        self.recent.forget_reactions(room, self.lead(room, about.message)?);
        for (row, stands) in [(before, false), (after, true)] {
            self.database.write("UPDATE posts SET stands = ? WHERE rowid = ?", (stands, row))?;
        }
        if about.emoji.is_some() {
            return Ok(before.is_some() != after.is_some());
        }
        match self.message(room, about.message)?.filter(|it| it.message.post.author == author) {
            Some(edited) => self.show(&edited),
            None => Ok(false),
        }
    }

    /// Above the post that was sent last before it, which may have had to move on from its own time.
    fn place_in_history(&mut self, id: RoomId, sent_at: Stamp) -> Result<Position> {
        let (room, mut lowest) = (self.room(id), Position::ZERO);
        if room.end >= Position::at(sent_at) {
            let sql = "SELECT position FROM posts INDEXED BY by_time
                WHERE room = ? AND sent_at <= ? AND position IS NOT NULL
                ORDER BY sent_at DESC, rowid DESC LIMIT 1";
            let before =
                self.rows(id).one(sql, (room.key, integer(sent_at.0)), |it| unsigned(it, 0))?;
            lowest = before.flatten().map_or(lowest, |it| Position(it + 1));
        }
        self.unsaved.insert(id);
        self.take_position(id, lowest, sent_at)
    }

    /// One close to `sent_at`, and from `lowest` up, that no post of any room has. So it can name a row of
    /// the index.
    fn take_position(&mut self, id: RoomId, lowest: Position, sent_at: Stamp) -> Result<Position> {
        let wanted = Position::at(sent_at).min(LATEST).max(lowest);
        let (mut position, mut spread) = (wanted, 1);
        while !self.vacate(position)? {
            // Steps of one would let a flood of equal times cost its square.
            position = wanted + 1 + scatter(self.seed, position.0) % spread;
            spread *= 2;
        }
        let time = sent_at.min(self.clock.wall());
        let room = self.room_mut(id)?;
        room.end = room.end.max(position);
        room.time = room.time.max(time);
        Ok(position)
    }

    pub(super) fn tell(&mut self, kept: &Kept) -> Result<Number> {
        let number = self.number_in(kept.room)?;
        self.set_number(kept.row, number).map(|()| number)
    }

    fn set_number(&self, row: i64, number: Number) -> Result<()> {
        self.database
            .write("UPDATE posts SET number = ? WHERE rowid = ?", (integer(number), row))
            .map(drop)
    }

    pub(super) fn number_in(&mut self, id: RoomId) -> Result<Number> {
        let number = self.next_number();
        self.news.insert(id);
        let room = self.room_mut(id)?;
        room.number = number;
        if !room.has_history {
            room.history_number = number;
        }
        Ok(number)
    }

    /// Makes it if it is missing.
    pub(super) fn room_mut(&mut self, id: RoomId) -> Result<&mut Room> {
        if !self.rooms.contains_key(&id) {
            let key = self.database.insert("INSERT INTO rooms (id) VALUES (?)", [id.0.0])?;
            self.rooms.insert(id, Room { key, number: self.first, ..Room::default() });
        }
        Ok(self.rooms.get_mut(&id).expect("it is there"))
    }
}
