//! Keeps the [tries](rooms::tries) of one send as one message.
//!
//! One of them is the *lead*. It has the message's position and number, its edits, reactions and thread, whichever try
//! those name. The others are hidden, and the table `replaced` names their lead. If the driver prefers another try,
//! that takes all of this over, so the message neither moves nor is news again.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use base::{MessageId, NodeId, Stamp, codec};
use rooms::record::{Amendment, Ids, Post, Signed};
use rooms::{AccountId, Message, Number, RecordId, RoomId, Scope, Try};
use rusqlite::Row;

use super::erasing::{IS_WHOLE, is_erased};
use super::reading::Listed;
use super::{Damaged, Database, Kept, Timeline, integer, number};

/// Only a modified node makes more of one send, and those are dropped.
const MAX_TRIES: usize = 32;
/// An upgrade commits after so many messages.
const A_PART: usize = 4096;
/// The tries of the send `?2` in the room `?1`.
const OF_SEND: &str = "room = ?1 AND send = ?2 AND target IS NULL";

/// Gives the messages that an earlier release has kept their sends, and has those reviewed that share one. Returns
/// the keys of the rooms that have replaced tries.
pub(super) fn prepare(database: &Database) -> Result<BTreeSet<i64>> {
    let has = |sql| anyhow::Ok(database.one(sql, [], |_| Ok(()))?.is_some());
    if !has("SELECT 1 FROM pragma_table_info('posts') WHERE name = 'send'")? {
        database.write("ALTER TABLE posts ADD COLUMN send BLOB", [])?;
    }
    if !has("SELECT 1 FROM sqlite_schema WHERE name = 'by_send'")? {
        database.write("CREATE INDEX by_send ON posts (room, send) WHERE target IS NULL", [])?;
        database.commit()?;
    }
    let sql = format!(
        "SELECT posts.rowid, key, posts.id, record FROM rooms CROSS JOIN posts INDEXED BY by_send
        WHERE room = key AND send IS NULL AND target IS NULL LIMIT {A_PART}"
    );
    loop {
        let part: Vec<(i64, i64, _)> =
            database.all(&sql, [], |row| Ok((row.get(0)?, row.get(1)?, send_in(row))))?;
        if part.is_empty() {
            break;
        }
        for (row, room, send) in part {
            let (value, sql) =
                (send.map(|it| it.0.0), format!("SELECT 1 FROM posts WHERE {OF_SEND}"));
            if let Some(send) = send
                && database.one(&sql, (room, value), |_| Ok(()))?.is_some()
            {
                let scope = codec::encode(&Scope::Message(send));
                database.write("REPLACE INTO reviews VALUES (?, ?, 0)", (room, scope))?;
            }
            database
                .write("UPDATE posts SET send = ifnull(?, id) WHERE rowid = ?", (value, row))?;
        }
        database.commit()?;
    }
    let sql = "SELECT key FROM rooms WHERE EXISTS (SELECT 1 FROM replaced WHERE room = key)";
    database.all(sql, [], |row| Ok(row.get(0)?)).map(BTreeSet::from_iter)
}

/// `None` if the row is damaged, which is found when it is read.
fn send_in(row: &Row) -> Option<RecordId> {
    let (id, record): (_, Vec<u8>) = (RecordId(MessageId(row.get(2).ok()?)), row.get(3).ok()?);
    // Only its id depends on a post's context.
    let context = (RoomId(MessageId([0; 16])), NodeId([0; 32]));
    let post = Signed { id, ..Signed::<Post>::trust(record.into(), &context)? };
    Some(if is_erased(id, &post.bytes) { post.lost_send() } else { post.send() })
}

impl Timeline {
    /// The id under which the room has the message that this one names.
    pub fn lead(&self, room: RoomId, id: RecordId) -> Result<RecordId> {
        let key = self.room(room).key;
        if !self.merged.contains(&key) {
            return Ok(id);
        }
        let sql = "SELECT lead FROM replaced WHERE room = ? AND id = ?";
        let lead = self.rows(room).one(sql, (key, id.0.0), |row| Ok(MessageId(row.get(0)?)))?;
        Ok(lead.map_or(id, RecordId))
    }

    /// The post with this id and the other tries of its send, or the tries of the send with this id.
    pub fn tries(&self, room: RoomId, id: RecordId) -> Result<Vec<Try>> {
        Ok(self.list(room, Scope::Message(id), 0)?.0.into_iter().map(|it| it.post).collect())
    }

    /// Whether pages have had this try, before another took its place.
    pub fn has_given_way(&self, room: RoomId, id: RecordId) -> Result<bool> {
        let sql = "SELECT 1 FROM replaced WHERE room = ? AND id = ? AND was_shown";
        Ok(self.rows(room).one(sql, (self.room(room).key, id.0.0), |_| Ok(()))?.is_some())
    }

    /// The ids of the other tries of a shown message.
    pub fn aliases(&self, room: RoomId, id: RecordId) -> Result<Ids> {
        if !self.merged.contains(&self.room(room).key) {
            return Ok(Ids::new());
        }
        Ok(self.tries(room, id)?.iter().map(|it| it.post.id).filter(|it| *it != id).collect())
    }

    /// The posts of which the room has had nothing but these `copies`, by the ids that lead them.
    pub fn new_among(&self, room: RoomId, copies: &BTreeSet<(RecordId, Stamp)>) -> Result<Ids> {
        let mut new = Ids::new();
        for lead in copies.iter().map(|it| self.lead(room, it.0)).collect::<Result<Ids>>()? {
            let ids = &self.aliases(room, lead)? | &[lead].into();
            let mut times = Vec::from_iter(self.last_copy(room, lead)?.map(|it| it.1));
            for id in &ids {
                times.extend(self.post(room, *id)?.map(|it| it.message.published));
            }
            let is_among = |time: &Stamp| ids.iter().any(|id| copies.contains(&(*id, *time)));
            new.extend(times.iter().all(is_among).then_some(lead));
        }
        Ok(new)
    }

    /// Whether the room has a try of the same send with another id.
    pub fn has_other_try(&self, room: RoomId, it: &Try) -> Result<bool> {
        let sql = "SELECT 1 FROM posts INDEXED BY by_send
            WHERE room = ? AND send = ? AND target IS NULL AND id != ?";
        let values = (self.room(room).key, it.send.0.0, it.post.id.0.0);
        Ok(it.send != it.post.id && self.rows(room).one(sql, values, |_| Ok(()))?.is_some())
    }

    /// [Keeps](Self::keep) a message that [has another try](Self::has_other_try). `shows` picks one of them.
    pub fn keep_try(
        &mut self,
        room: RoomId,
        message: Message,
        shows: impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<()> {
        let (send, id) = (message.post.send(), message.post.id);
        let is_new = !self.note_copy(room, &message)? && self.tries(room, send)?.len() < MAX_TRIES;
        if is_new {
            self.insert(&mut Kept::new(room, message, false))?;
        }
        self.settle(room, send, &shows)?;
        match self.post(room, id)? {
            // A client may have had it from a sibling, or from a file that was lost.
            Some(kept) if is_new && !kept.is_shown => self.tell(&kept).map(drop),
            _ => Ok(()),
        }
    }

    /// Leaves the tries of a send with one lead, which is the one that the driver `shows`, if there is any.
    pub(super) fn settle(
        &mut self,
        room: RoomId,
        send: RecordId,
        shows: &impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<()> {
        let all = self.list(room, Scope::Message(send), 0)?.0;
        self.rewrite(room);
        let redated = self.share_times(room, send, &all)?;
        let mut leads = Vec::new();
        for it in &all {
            if it.is_shown || self.lead(room, it.post.post.id)? == it.post.post.id {
                leads.push(self.row(room, it.row)?);
            }
        }
        leads.sort_by_key(|it| (!it.is_shown, it.position.is_none(), it.position, it.row));
        let mut lead = leads.first().map_or(all.first().context(Damaged(room))?.row, |it| it.row);
        let id = self.set_lead(room, &all, lead)?;
        leads.iter().skip(1).try_for_each(|it| self.join(it, id))?;
        if redated.contains(&lead) {
            self.move_in_history(room, lead)?;
        }

        let shown = shows(&Vec::from_iter(all.iter().map(|it| it.post.clone())));
        if let Some(best) = all.iter().find(|it| Some(it.post.post.id) == shown && it.row != lead) {
            let id = self.set_lead(room, &all, best.row)?;
            self.hand_over(&self.row(room, lead)?, best.row, id)?;
            lead = best.row;
        }
        if self.row(room, lead)?.is_shown != shown.is_some() {
            self.flip(room, lead)?;
            // A client may have the message under any of their ids.
            for it in all.iter().filter(|it| shown.is_none() && it.row != lead) {
                self.tell(&self.row(room, it.row)?)?;
            }
        }
        Ok(())
    }

    /// A message has the time of its first try, and lasts as long as its last. Returns the rows that were later.
    fn share_times(&mut self, room: RoomId, send: RecordId, all: &[Listed]) -> Result<Vec<i64>> {
        let key = (self.room(room).key, send.0.0);
        let sql = format!(
            "SELECT min(sent_at), max(max(posts.published, ifnull(copies.published, 0)))
            FROM posts INDEXED BY by_send LEFT JOIN copies USING (room, id) WHERE {OF_SEND}"
        );
        let times = self.rows(room).one(&sql, key, |row| Ok([number(row, 0)?, number(row, 1)?]))?;
        let [first, last] = times.context(Damaged(room))?;
        let sql =
            format!("SELECT rowid FROM posts INDEXED BY by_send WHERE {OF_SEND} AND sent_at > ?3");
        let later =
            self.rows(room).all(&sql, (key.0, key.1, integer(first)), |it| Ok(it.get(0)?))?;
        for row in &later {
            self.database
                .write("UPDATE posts SET sent_at = ? WHERE rowid = ?", (integer(first), row))?;
        }
        for it in all {
            let row = (key.0, it.post.post.id.0.0, integer(last));
            self.database.write("REPLACE INTO copies VALUES (?, ?, ?)", row)?;
        }
        self.forget_digests(room, Stamp(first)..=Stamp(last));
        Ok(later)
    }

    /// Returns the id of that `row`.
    fn set_lead(&mut self, room: RoomId, all: &[Listed], row: i64) -> Result<RecordId> {
        let lead = all.iter().find(|it| it.row == row).expect("it is one of them").post.post.id;
        let key = self.room(room).key;
        self.merged.insert(key);
        for id in all.iter().map(|it| it.post.post.id).filter(|it| *it != lead) {
            self.database.write(
                "INSERT INTO replaced VALUES (?, ?, ?3, 0) ON CONFLICT DO UPDATE SET lead = ?3",
                (key, id.0.0, lead.0.0),
            )?;
        }
        self.database.write("DELETE FROM replaced WHERE room = ? AND id = ?", (key, lead.0.0))?;
        Ok(lead)
    }

    /// A try that has been a message by itself becomes a part of the `lead`'s.
    fn join(&mut self, other: &Kept, lead: RecordId) -> Result<()> {
        let (room, id) = (other.room, other.message.post.id);
        self.withdraw(other)?;
        let key = (self.room(room).key, id.0.0);
        let sql = "SELECT DISTINCT author, emoji FROM posts INDEXED BY amendments WHERE room = ? AND target = ?";
        let amenders: Vec<(_, Option<String>)> = self
            .rows(room)
            .all(sql, key, |row| Ok((AccountId(NodeId(row.get(0)?)), row.get(1)?)))?;
        let sql = "UPDATE posts INDEXED BY standing SET stands = 0 WHERE room = ? AND target = ? AND stands = 1";
        self.database.write(sql, key)?;
        self.redirect(room, id, lead)?;
        for (author, emoji) in amenders {
            let emoji = emoji.as_deref();
            if self.amend(room, author, Amendment { message: lead, emoji, version: 0 })?
                && let Some(latest) = self.latest(room, lead, author, emoji)?
            {
                self.tell(&latest)?;
            }
        }
        Ok(())
    }

    /// The try in that `row`, which has this `id`, takes the place of the `old` lead.
    fn hand_over(&mut self, old: &Kept, row: i64, id: RecordId) -> Result<()> {
        self.withdraw(old)?;
        let number = (old.is_shown && old.number > Number::ZERO).then(|| integer(old.number));
        self.database.write(
            "UPDATE posts SET shown = ?, position = ?, late = ?, number = ? WHERE rowid = ?",
            (old.is_shown, old.position.map(integer), old.is_late, number, row),
        )?;
        self.redirect(old.room, old.message.post.id, id)?;
        let new = self.row(old.room, row)?;
        self.note_lifetime(old.room, &new.message)?;
        if new.is_shown { self.show(&new).map(drop) } else { Ok(()) }
    }

    /// Hides a try and frees its position. If it was shown, its new number tells that it is replaced.
    fn withdraw(&mut self, kept: &Kept) -> Result<()> {
        self.database
            .write("UPDATE posts SET shown = 0, position = NULL WHERE rowid = ?", [kept.row])?;
        if kept.is_shown && kept.position.is_some() {
            self.index(&Kept { is_shown: false, ..kept.clone() })?;
            let sql = "UPDATE replaced SET was_shown = 1 WHERE room = ? AND id = ?";
            self.database.write(sql, (self.room(kept.room).key, kept.message.post.id.0.0))?;
        }
        // Though it had yet to be placed here, a client may have had it from a sibling.
        if kept.is_shown { self.tell(kept).map(drop) } else { Ok(()) }
    }

    /// Moves a try's edits and reactions, and the shown messages of its thread.
    fn redirect(&mut self, room: RoomId, from: RecordId, to: RecordId) -> Result<()> {
        let values = (self.room(room).key, from.0.0, to.0.0);
        // A sibling of release 0.5.0 deletes the tries that it replaces, which may have erased an edit.
        let sql = format!(
            "UPDATE posts INDEXED BY amendments SET target = ?3 WHERE room = ?1 AND target = ?2 AND {IS_WHOLE}"
        );
        self.database.write(&sql, values)?;
        let sql = "UPDATE posts INDEXED BY by_thread SET thread = ?3
            WHERE room = ?1 AND thread = ?2 AND shown = 1 AND target IS NULL";
        self.database.write(sql, values)?;
        self.revise_all(room);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use base::Identity;
    use clock::Clock;
    use rooms::Position;
    use rooms::record::Content;

    use super::super::FILE;
    use super::super::tests::{HOUR, ROOM, edit, find, open, post, shown_if};
    use super::*;

    /// Of the same send through another node, `later` than the first.
    fn retry(first: &Message, node: u8, later: Duration) -> Message {
        let (origin, sent_at) = (NodeId([node; 32]), first.sent_at + later);
        let body = Post { name: "renamed".into(), ..first.post.body.clone() };
        let post = Signed::sign(&Identity::from_seed([1; 32]), &(ROOM, origin), body);
        Message { post, origin, sent_at, published: sent_at }
    }

    fn shown(timeline: &Timeline) -> Vec<RecordId> {
        let mut all = Vec::new();
        let take = |position, _| {
            all.push(timeline.at(ROOM, position).unwrap().message.post.id);
            true
        };
        timeline
            .walk(ROOM, Position::ZERO..Position::MAX, super::super::Direction::Newer, take)
            .unwrap();
        all
    }

    #[test]
    fn an_earlier_releases_doubles_are_merged_and_its_erased_messages_can_be_found() {
        let (mut timeline, dir) = open();
        let [first, erased] =
            ["double", "erased"].map(|it| post(1, HOUR, Content::Text(it.into())));
        let second = retry(&first, 2, HOUR / 2);
        let ids = [&first, &second].map(|it| it.post.id);
        // Kept so, each is a message by itself.
        for it in [first, second, erased.clone(), edit(1, ids[0], 1, "edited")] {
            timeline.keep(ROOM, it, true, true).unwrap();
        }
        timeline.review(ROOM, Scope::Message(erased.post.id), |_| None).unwrap();
        timeline.erase_soon(ROOM, erased.post.id, erased.post.author).unwrap();
        while timeline.erase_next(|_, _, _| true, |_| "-".into()).unwrap() {}
        let lost = timeline.post(ROOM, erased.post.id).unwrap().unwrap().message.post.lost_send();
        for sql in
            ["DROP INDEX by_send", "DROP TABLE replaced", "ALTER TABLE posts DROP COLUMN send"]
        {
            timeline.database.write(sql, []).unwrap();
        }
        timeline.commit().unwrap();
        assert_eq!(shown(&timeline), ids);
        drop(timeline);

        let mut timeline = Timeline::open(&dir.path().join(FILE), Clock::machine(), 1).unwrap();
        while !timeline.unreviewed.is_empty() {
            timeline.review_next(ROOM, shown_if(|_| true)).unwrap();
        }
        assert_eq!(shown(&timeline), [ids[1]]);
        let message = timeline.message(ROOM, ids[0]).unwrap().unwrap();
        assert_eq!(timeline.text(&message).unwrap(), (Some("edited".into()), true));
        assert_eq!([find(&timeline, "edited"), find(&timeline, "double")], [1, 0]);
        assert_eq!(timeline.tries(ROOM, lost).unwrap()[0].post.id, erased.post.id);
    }

    #[test]
    fn history_stands_in_its_order_though_a_retry_is_read_before_its_first_try() {
        for node in [1, 2] {
            let (mut timeline, _dir) = open();
            let [first, second, third] =
                [4, 3, 2].map(|age| post(1, HOUR * age, Content::Text(format!("word{age}"))));
            let mut again = retry(&first, node, 3 * HOUR);
            // Through its own node it is a copy.
            if node == 1 {
                again.post = first.post.clone();
            }
            let ids = [&again, &second, &third].map(|it| it.post.id);
            for it in [again, third, first, second] {
                match timeline.has_other_try(ROOM, &it.as_try()).unwrap() {
                    true => timeline.keep_try(ROOM, it, |_| Some(ids[0])),
                    false => timeline.keep(ROOM, it, true, false),
                }
                .unwrap();
            }
            assert_eq!(shown(&timeline), ids);
            assert_eq!(find(&timeline, "word4"), 1);
            let numbers = ids.map(|id| timeline.post(ROOM, id).unwrap().unwrap().number);
            assert!(numbers.is_sorted(), "{numbers:?}");
        }
    }

    #[test]
    fn in_any_order_tries_and_their_edits_are_one_message_that_is_erased_and_expires_as_one() {
        for seed in 0..40 {
            let ((mut timeline, _dir), mut rng) = (open(), fastrand::Rng::with_seed(seed));
            if rng.bool() {
                timeline.end_history(ROOM).unwrap();
            }
            let first = post(1, HOUR, Content::Text("first".into()));
            let tries = [retry(&first, 2, HOUR / 4), retry(&first, 3, HOUR / 2), first.clone()];
            let ids = tries.each_ref().map(|it| it.post.id);
            let edits = [0, 1, 2].map(|at| edit(1, ids[at], at as u64, &format!("edit{at}")));
            let mut all = [tries, edits].concat();
            rng.shuffle(&mut all);
            for it in all {
                match timeline.has_other_try(ROOM, &it.as_try()).unwrap() {
                    true => {
                        timeline.keep_try(ROOM, it, |all| all.iter().map(|it| it.post.id).max())
                    }
                    false => timeline.keep(ROOM, it, true, true),
                }
                .unwrap();
                if rng.bool() {
                    timeline.place(ROOM).unwrap();
                }
            }
            timeline.place(ROOM).unwrap();
            let is_told =
                |id: &&RecordId| timeline.post(ROOM, **id).unwrap().unwrap().number > Number::ZERO;
            assert_eq!(ids.iter().filter(is_told).count(), 3, "seed {seed}");
            // The edits stay while any try does.
            for (standing, deleted) in [(ids[0], ids[1]), (ids[2], ids[0])] {
                timeline.erase_soon(ROOM, deleted, first.post.author).unwrap();
                timeline
                    .review(ROOM, Scope::All, shown_if(|it| it == standing || !ids.contains(&it)))
                    .unwrap();
                while timeline.erase_next(|_, id, _| id == deleted, |_| "-".into()).unwrap() {}
                timeline.expire(ROOM, first.sent_at + HOUR / 3, &Ids::new()).unwrap();
                assert_eq!(shown(&timeline), [standing], "seed {seed}");
                let message = timeline.message(ROOM, deleted).unwrap().unwrap();
                assert_eq!(message.message.sent_at, first.sent_at);
                assert_eq!(timeline.text(&message).unwrap().0.unwrap(), "edit2", "seed {seed}");
                assert_eq!([find(&timeline, "edit2"), find(&timeline, "first")], [1, 0]);
            }
            timeline.erase_soon(ROOM, ids[0], first.post.author).unwrap();
            while timeline.erase_next(|_, id, _| id == first.post.send(), |_| "-".into()).unwrap() {
            }
            let count = |timeline: &Timeline, rows: &str| {
                timeline
                    .database
                    .all(&format!("SELECT 1 FROM {rows}"), [], |_| Ok(()))
                    .unwrap()
                    .len()
            };
            assert_eq!(count(&timeline, &format!("posts WHERE {IS_WHOLE}")), 0, "seed {seed}");
            timeline.expire(ROOM, first.sent_at + 2 * HOUR, &Ids::new()).unwrap();
            assert_eq!(["posts", "replaced", "copies"].map(|it| count(&timeline, it)), [0; 3]);
        }
    }
}
