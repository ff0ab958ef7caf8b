//! The index of the shown messages' words, authors and mentions, and of what they answer.
//!
//! Each term begins with its room's key. So a search reads nothing of other people's rooms, however
//! common a word is there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use anyhow::Result;
use rooms::text::{self, Mention};
use rooms::{AccountId, ChannelId, Position, RecordId, RoomId};

use super::reading::place;
use super::{COLUMNS, Database, Kept, Timeline, integer, kept, number};

/// A shorter word is not taken for the start of others.
const MIN_PREFIX: usize = 3;
/// A longer text is indexed later, unless its room has no such, and the round has indexed less than so
/// many bytes of them. Keeping a message then takes little time, so a flood delays no ban.
const SHORT: usize = 1 << 10;
const LONG_A_ROUND: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Progress {
    /// The bytes of long texts since the last commit.
    pub long: usize,
    /// Rooms take turns at what was left for later.
    last: Option<RoomId>,
}

/// Words in a row.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Phrase {
    pub words: Vec<String>,
    /// The last may be only the start of one.
    pub is_prefix: bool,
}

/// Each with the positions of the messages in which it counts.
pub type Aliases = BTreeMap<Mention, Range<Position>>;
pub const ALWAYS: Range<Position> = Position::ZERO..Position::MAX;

/// What a message must have: all of these.
#[derive(Clone, Default)]
pub struct Query {
    pub(super) phrases: Vec<Phrase>,
    pub author: Option<AccountId>,
    /// Any one will do, unless there are none.
    pub mentions: Aliases,
    /// By itself it is no query.
    pub channel: Option<ChannelId>,
}

impl Query {
    /// What stands between quotation marks must match as it is.
    pub fn parse(text: &str) -> Self {
        let mut phrases = Vec::new();
        for (index, part) in text.split(['"', '“', '”']).enumerate() {
            match index % 2 {
                1 => phrases.push(Phrase { words: text::words(part), is_prefix: false }),
                _ => phrases.extend(part.split_whitespace().map(text::words).map(|words| {
                    let is_prefix = words.last().is_some_and(|it| it.chars().count() >= MIN_PREFIX);
                    Phrase { words, is_prefix }
                })),
            }
        }
        phrases.retain(|it| !it.words.is_empty());
        Self { phrases, ..Self::default() }
    }

    pub fn mentioning(mentions: Aliases) -> Self {
        Self { mentions, ..Self::default() }
    }

    /// Four of one character count as one, since a script without spaces has only such.
    pub fn words(&self) -> usize {
        let all = self.phrases.iter().flat_map(|it| &it.words);
        let length = |word: &str| word.trim_end_matches(text::VOICING).chars().count();
        all.map(|it| if length(it) == 1 { 1 } else { 4 }).sum::<usize>().div_ceil(4)
    }

    pub fn is_empty(&self) -> bool {
        self.phrases.is_empty() && self.author.is_none() && self.mentions.is_empty()
    }

    /// No term has a character that FTS5 would read as syntax.
    fn expression(&self, room: i64, position: Position) -> String {
        let phrases =
            BTreeSet::from_iter(&self.phrases).into_iter().map(|Phrase { words, is_prefix }| {
                let terms: Vec<_> = words.iter().map(|it| word(room, it)).collect();
                format!("\"{}\"{}", terms.join(" "), if *is_prefix { "*" } else { "" })
            });
        let any = self.mentions.iter().filter(|it| it.1.contains(&position));
        let any: Vec<_> = any.map(|it| mention(room, it.0)).collect();
        let any = (!any.is_empty()).then(|| format!("({})", any.join(" OR ")));
        let all: Vec<_> =
            phrases.chain(self.author.map(|it| author(room, it))).chain(any).collect();
        all.join(" AND ")
    }
}

impl Timeline {
    /// The file, for a statement on the index.
    pub(super) fn words(&self) -> Result<&Database> {
        self.database.flush().map(|()| &self.database)
    }

    /// Makes the index and the counts agree with a message that has had its position.
    pub(super) fn index(&mut self, kept: &Kept) -> Result<()> {
        let mentions = if kept.is_shown {
            self.index_text(kept, &self.text(kept)?.0.unwrap_or_default())?
        } else {
            let position = kept.position.map(integer);
            self.words()?.write("DELETE FROM words WHERE rowid = ?", [position])?;
            BTreeSet::new()
        };
        if kept.is_placed() {
            self.revise(kept, mentions);
        }
        Ok(())
    }

    /// Indexes a shown one that has this `text`. Returns its mentions.
    pub(super) fn index_text(&mut self, kept: &Kept, text: &str) -> Result<BTreeSet<Mention>> {
        if text.len() > SHORT {
            self.indexing.long += text.len();
            if self.indexing.long > LONG_A_ROUND || self.unindexed.contains(&kept.room) {
                self.unindexed.insert(kept.room);
                let row = (self.room(kept.room).key, kept.position.map(integer));
                self.database.write("REPLACE INTO unindexed VALUES (?, ?)", row)?;
                return self.add_terms(kept, text, &[]);
            }
        }
        self.add_terms(kept, text, &words(kept, text))
    }

    /// Indexes one message that was left for later. Returns whether there may be more.
    pub fn index_next(&mut self) -> Result<bool> {
        let rest = (self.indexing.last.map_or(Unbounded, Excluded), Unbounded);
        self.indexing.last = self.unindexed.range(rest).next().or(self.unindexed.first()).copied();
        let Some(room) = self.indexing.last else { return Ok(false) };
        let key = self.room(room).key;
        let sql = "SELECT position FROM unindexed WHERE room = ? ORDER BY position DESC LIMIT 2";
        let next = self.rows(room).all(sql, [key], |row| number(row, 0).map(Position))?;
        if next.len() < 2 {
            self.unindexed.remove(&room);
            // After an upgrade its mentions may be others.
            self.revise_all(room);
        }
        let Some(&position) = next.first() else { return Ok(true) };
        let sql = "DELETE FROM unindexed WHERE room = ? AND position = ?";
        self.database.write(sql, [key, integer(position)])?;
        if let Some(kept) = self.shown_at(room, position)?.filter(Kept::is_placed) {
            let text = self.text(&kept)?.0.unwrap_or_default();
            self.add_terms(&kept, &text, &words(&kept, &text))?;
            self.database.flush()?;
        }
        Ok(true)
    }

    fn add_terms(&self, kept: &Kept, text: &str, words: &[String]) -> Result<BTreeSet<Mention>> {
        let (room, post) = (self.room(kept.room).key, &kept.message.post);
        let (mentions, start) = (text::mentions(&post.body.content, text), word(room, ""));
        let answered = post.body.content.answers().map(|(to, _)| reply(room, to));
        let position = kept.position.expect("only a placed message is indexed");
        let called = Vec::from_iter(mentions.iter().map(|it| mention(room, it)));
        self.set_mentions(position, &called)?;
        let others = called.into_iter().chain([author(room, post.author)]);
        let mut terms = String::with_capacity(2 * text.len() + 64);
        words.iter().for_each(|word| terms.extend([&start, word, " "]));
        others.chain(answered).for_each(|term| terms.extend([&term, " "]));
        // FTS5 begins a segment whenever a row is below the last, or another statement comes between.
        self.database.defer(
            "REPLACE INTO words (rowid, terms) VALUES (?, ?)",
            integer(position),
            terms,
        );
        Ok(mentions)
    }

    /// Gives the positions and ids of the shown replies `below` a position, the latest first, while `take` wants more.
    pub fn walk_replies(
        &self,
        to: &Kept,
        below: Position,
        mut take: impl FnMut(Position, RecordId) -> bool,
    ) -> Result<()> {
        let sql = format!(
            "SELECT {COLUMNS} FROM posts INDEXED BY by_position WHERE position IN
                (SELECT rowid FROM words WHERE words MATCH ? AND rowid < ?) ORDER BY position DESC"
        );
        self.database.flush()?;
        let values = (reply(self.room(to.room).key, to.message.post.id), integer(below));
        self.rows(to.room).scan(&sql, values, |row| {
            kept(to.room, row).map(|it| take(it.position.unwrap_or_default(), it.message.post.id))
        })
    }

    /// Whether the message has the words that `query` asks for, as the index would say.
    pub fn has_phrases(&self, kept: &Kept, query: &Query) -> Result<bool> {
        let text = self.text(kept)?.0.unwrap_or_default();
        let all = format!(" {} ", words(kept, &text).join(" "));
        Ok(query.phrases.iter().all(|Phrase { words, is_prefix }| {
            all.contains(&format!(" {}{}", words.join(" "), if *is_prefix { "" } else { " " }))
        }))
    }

    /// As [`walk`](Self::walk) towards the older, but only those that match a `query` which is not empty.
    pub fn search(
        &self,
        room: RoomId,
        query: &Query,
        positions: Range<Position>,
        mut take: impl FnMut(Position, AccountId) -> bool,
    ) -> Result<()> {
        if query.phrases.is_empty() && query.author.is_none() {
            return self.walk_mentions(room, query, positions, |at, author, _| take(at, author));
        }
        self.database.flush()?;
        let sql = "SELECT position, author FROM words CROSS JOIN posts INDEXED BY in_order
            WHERE words MATCH ? AND words.rowid >= ? AND words.rowid < ?
                AND room = ? AND position = words.rowid AND shown = 1 AND target IS NULL
                AND ifnull(? = ifnull(channel, 0), 1)
            ORDER BY words.rowid DESC";
        let key = self.room(room).key;
        // Between two cuts the same aliases count.
        let cuts = query.mentions.values().flat_map(|it| [it.start, it.end]);
        let cuts = cuts.filter(|it| positions.contains(it)).chain([positions.start]);
        let (mut end, mut goes_on) = (positions.end, true);
        for start in BTreeSet::from_iter(cuts).into_iter().rev() {
            let values = (
                query.expression(key, start),
                integer(start),
                integer(end),
                key,
                query.channel.map(|it| it.0),
            );
            self.rows(room).scan(sql, values, |row| {
                goes_on = place(row).map(|(at, author)| take(at, author))?;
                Ok(goes_on)
            })?;
            if !goes_on {
                break;
            }
            end = start;
        }
        Ok(())
    }
}

fn words(kept: &Kept, text: &str) -> Vec<String> {
    let file = kept.message.post.body.content.file().map(|it| &*it.name);
    [text].into_iter().chain(file).flat_map(text::words).collect()
}

pub(super) fn word(room: i64, word: &str) -> String {
    format!("{room}w{word}")
}

fn author(room: i64, account: AccountId) -> String {
    format!("{room}a{:.32}", account.to_string())
}

fn reply(room: i64, to: RecordId) -> String {
    format!("{room}r{to}")
}

pub(super) fn mention(room: i64, mention: &Mention) -> String {
    match mention {
        Mention::Name(name) => format!("{room}n{name}"),
        Mention::ShortId(digits) => format!("{room}i{digits}"),
    }
}
