//! Removes from the disk the text that can never be shown again.
//!
//! SQLite overwrites the rows that it deletes, and gives their pages back. That leaves three places: the rows of
//! messages that their authors have deleted, the words of deleted rows in the index, and old pages in the log.

use std::time::Duration;

use anyhow::Result;
use base::{Instant, MessageId, NodeId, codec};
use rooms::record::{Content, Post, Signed};
use rooms::tries::STEM;
use rooms::{AccountId, RecordId, RoomId, Try};

use super::{Kept, Timeline};

/// So many edits are erased at a time.
const A_PART: usize = 16;
/// The index drops words only as it is written anew, which it is in parts of so many pages.
const PAGES: i64 = 64;
/// Afterwards it is left alone for so long for each part, so that this averages 64 KiB/s at most.
const REST: Duration = Duration::from_secs(4);
/// The least time between two tries to empty the log.
const PAUSE: Duration = Duration::from_secs(2);
/// In the index's own table, rows from this id on list the deleted rows whose words it still has.
const TOMBSTONES: i64 = 1 << 53;
/// Where a record has its author's signature.
const SIGNATURE: std::ops::Range<usize> = 32..96;
/// In SQL, that a row is not erased.
pub(super) const IS_WHOLE: &str = "substr(record, 33, 32) != zeroblob(32)";

pub(super) struct Progress {
    /// The table `erasures` may have rows.
    has_erasures: bool,
    /// The parts so far, while the index is being written anew.
    parts: Option<u32>,
    next_merge: Instant,
    /// The log, or the pages that it has yet to replace, may have such text.
    pub is_logged: bool,
    next_truncation: Instant,
}

impl Progress {
    pub fn new() -> Self {
        let (next_merge, next_truncation) = Default::default();
        Self { has_erasures: true, parts: None, next_merge, is_logged: true, next_truncation }
    }
}

impl Timeline {
    /// Has [`erase_next`](Self::erase_next) look at a message and at its author's edits. It need not have come.
    pub fn erase_soon(&mut self, room: RoomId, id: RecordId, author: AccountId) -> Result<()> {
        self.erasing.has_erasures = true;
        let row = (room.0.0, id.0.0, author.0.0);
        self.database.write("REPLACE INTO erasures VALUES (?, ?, ?, 0)", row).map(drop)
    }

    pub fn has_to_erase(&self) -> bool {
        self.erasing.has_erasures || self.erasing.parts.is_some()
    }

    /// Does a small part, and returns whether there may be more. A text that `is_retracted` gives way to its `blank`.
    pub fn erase_next(
        &mut self,
        is_retracted: impl Fn(RoomId, RecordId, AccountId) -> bool,
        blank: impl Fn(&str) -> String,
    ) -> Result<bool> {
        let sql = "SELECT room, id, author, after FROM erasures LIMIT 1";
        let next = self.database.one(sql, [], |row| Ok(row.try_into()?))?;
        let Some((room, id, author, after)): Option<(_, _, _, i64)> = next else {
            self.erasing.has_erasures = false;
            return self.merge_next();
        };
        let key = (room, id, author);
        let (room, id, author) =
            (RoomId(MessageId(room)), RecordId(MessageId(id)), AccountId(NodeId(author)));
        let mut edits = Vec::new();
        let is_gone = |it: &Try| {
            it.post.author == author && it.ids().iter().any(|id| is_retracted(room, *id, author))
        };
        let (gone, left): (Vec<_>, _) = self.tries(room, id)?.into_iter().partition(is_gone);
        for it in &gone {
            self.post(room, it.post.id)?.into_iter().try_for_each(|it| self.erase(it, &blank))?;
        }
        let has_ended =
            if gone.is_empty() { is_retracted(room, id, author) } else { left.is_empty() };
        if has_ended {
            let sql = format!(
                "SELECT rowid FROM posts INDEXED BY amendments WHERE room = ? AND target = ?
                AND emoji IS NULL AND author = ? AND rowid > ? ORDER BY rowid LIMIT {A_PART}"
            );
            let values = (self.room(room).key, self.lead(room, id)?.0.0, key.2, after);
            edits = self.rows(room).all(&sql, values, |row| Ok(row.get::<_, i64>(0)?))?;
            edits.iter().try_for_each(|row| self.erase(self.row(room, *row)?, &blank))?;
        }
        let this = "WHERE room = ? AND id = ? AND author = ?";
        match edits.get(A_PART - 1) {
            Some(last) => {
                self.database.write(&format!("UPDATE erasures SET after = {last} {this}"), key)
            }
            None => self.database.write(&format!("DELETE FROM erasures {this}"), key),
        }
        .map(|_| true)
    }

    /// The row stays, since it says what was deleted, and knows a repeat.
    fn erase(&mut self, kept: Kept, blank: impl Fn(&str) -> String) -> Result<()> {
        let (row, mut post) = (kept.row, kept.message.post);
        if is_erased(post.id, &post.bytes) {
            return Ok(());
        }
        match &mut post.body.content {
            Content::Text(text) | Content::Reply { text, .. } | Content::Edit { text, .. } => {
                *text = blank(text)
            }
            Content::File { file, text, .. } => {
                (file.name, file.pieces, file.preview) = Default::default();
                *text = blank(text)
            }
            Content::Reaction { .. } | Content::Unknown => return Ok(()),
        }
        post.body.label.via.iter_mut().for_each(|it| *it = "-".into());
        // With that and the send, a guess at the text could be checked.
        post.body.salt[..STEM].fill(0);
        let body = codec::encode(&post.body);
        let record = [&post.author.0.0[..], &checksum(post.id, &body), &body].concat();
        self.erasing.is_logged = true;
        self.rewrite(kept.room);
        self.database.write("UPDATE posts SET record = ? WHERE rowid = ?", (record, row)).map(drop)
    }

    /// Begins to write the index anew, if it has the words of deleted rows and has had its rest.
    pub fn check_index(&mut self) -> Result<()> {
        let sql = "SELECT 1 FROM words_data WHERE id >= ?";
        if self.erasing.parts.is_none()
            && self.erasing.next_merge <= self.clock.instant()
            && self.database.one(sql, [TOMBSTONES], |_| Ok(()))?.is_some()
        {
            self.erasing.parts = Some(0);
        }
        Ok(())
    }

    fn merge_next(&mut self) -> Result<bool> {
        let Some(parts) = self.erasing.parts else { return Ok(false) };
        // A negative number begins a merge of everything. One that finds no work counts as a single change.
        let (pages, before) =
            (if parts == 0 { -PAGES } else { PAGES }, self.database.total_changes());
        self.database.write("INSERT INTO words (words, rank) VALUES ('merge', ?)", [pages])?;
        let has_worked = self.database.total_changes() > before + 1;
        self.erasing.parts = has_worked.then_some(parts + 1);
        self.erasing.next_merge = self.clock.instant() + REST * parts;
        self.erasing.is_logged = true;
        Ok(has_worked)
    }

    /// Between transactions. A reader puts it off.
    pub(super) fn truncate_log(&mut self) -> Result<()> {
        if self.erasing.is_logged && self.erasing.next_truncation <= self.clock.instant() {
            self.erasing.is_logged = !self.database.truncate_log()?;
            self.erasing.next_truncation = self.clock.instant() + PAUSE;
        }
        Ok(())
    }
}

impl Kept {
    pub fn is_erased(&self) -> bool {
        is_erased(self.message.post.id, &self.message.post.bytes)
    }
}

/// The post of a row with this `id`, unless that is damaged. An erased one no longer hashes to its id.
pub(super) fn with_id(post: Signed<Post>, id: RecordId) -> Option<Signed<Post>> {
    (post.id == id || is_erased(id, &post.bytes)).then_some(Signed { id, ..post })
}

pub(super) fn is_erased(id: RecordId, record: &[u8]) -> bool {
    let (signature, body) = (&record[SIGNATURE], &record[SIGNATURE.end..]);
    signature[..32] == [0; 32] && signature == checksum(id, body)
}

/// It takes the signature's place.
fn checksum(id: RecordId, body: &[u8]) -> Vec<u8> {
    let hash = blake3::Hasher::new().update(&id.0.0).update(body).finalize();
    [[0; 32], hash.into()].concat()
}
