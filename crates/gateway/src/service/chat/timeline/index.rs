//! The index of the shown messages' words, authors and mentions.
//!
//! Each term begins with its room's key. So a search reads nothing of other people's rooms, however
//! common a word is there.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use rooms::text::{self, Mention};
use rooms::{AccountId, RoomId};

use super::reading::place;
use super::{Kept, Timeline, integer};

/// A shorter word is not taken for the start of others.
const MIN_PREFIX: usize = 3;

/// What a message must have: all of these.
#[derive(Default)]
pub struct Query {
    /// Words in a row, each with whether its last may be only the start of one.
    phrases: Vec<(Vec<String>, bool)>,
    pub author: Option<AccountId>,
    /// Any one will do, unless there are none.
    pub mentions: BTreeSet<Mention>,
}

impl Query {
    /// What stands between quotation marks must match as it is.
    pub fn parse(text: &str) -> Self {
        let mut phrases = Vec::new();
        for (index, part) in text.split(['"', '“', '”']).enumerate() {
            match index % 2 {
                1 => phrases.push((text::words(part), false)),
                _ => phrases.extend(part.split_whitespace().map(text::words).map(|words| {
                    let is_prefix = words.last().is_some_and(|it| it.chars().count() >= MIN_PREFIX);
                    (words, is_prefix)
                })),
            }
        }
        phrases.retain(|(words, _)| !words.is_empty());
        Self { phrases, ..Self::default() }
    }

    pub fn mentioning(mentions: BTreeSet<Mention>) -> Self {
        Self { mentions, ..Self::default() }
    }

    /// Four of one character count as one, since a script without spaces has only such.
    pub fn words(&self) -> usize {
        let all = self.phrases.iter().flat_map(|(words, _)| words);
        all.map(|it| if it.chars().count() == 1 { 1 } else { 4 }).sum::<usize>().div_ceil(4)
    }

    pub fn is_empty(&self) -> bool {
        self.phrases.is_empty() && self.author.is_none() && self.mentions.is_empty()
    }

    /// No term has a character that FTS5 would read as syntax.
    fn expression(&self, room: i64) -> String {
        let phrases = self.phrases.iter().map(|(words, is_prefix)| {
            let terms: Vec<_> = words.iter().map(|it| word(room, it)).collect();
            format!("\"{}\"{}", terms.join(" "), if *is_prefix { "*" } else { "" })
        });
        let any: Vec<_> = self.mentions.iter().map(|it| mention(room, it)).collect();
        let any = (!any.is_empty()).then(|| format!("({})", any.join(" OR ")));
        let all: Vec<_> =
            phrases.chain(self.author.map(|it| author(room, it))).chain(any).collect();
        all.join(" AND ")
    }
}

impl Timeline {
    /// Makes the index agree with a message that has its position.
    pub(super) fn index(&self, kept: &Kept) -> Result<()> {
        let (room, post) = (self.room(kept.room).key, &kept.message.post);
        let position = kept.position.map(integer);
        if !kept.is_shown {
            return self.database.write("DELETE FROM words WHERE rowid = ?", [position]).map(drop);
        }
        let text = self.text(kept)?.0.unwrap_or_default();
        let (mut words, mentions) = (text::words(&text), text::mentions(&post.body.content, &text));
        words.extend(post.body.content.file().into_iter().flat_map(|it| text::words(&it.name)));
        let terms = words
            .iter()
            .map(|it| word(room, it))
            .chain(mentions.iter().map(|it| mention(room, it)));
        let terms: Vec<_> = terms.chain([author(room, post.author)]).collect();
        let row = (position, terms.join(" "));
        self.database.write("REPLACE INTO words (rowid, terms) VALUES (?, ?)", row).map(drop)
    }

    /// As [`walk`](Self::walk) towards the older, but only those that match a `query` which is not empty.
    pub fn search(
        &self,
        room: RoomId,
        query: &Query,
        positions: Range<u64>,
        mut take: impl FnMut(u64, AccountId) -> bool,
    ) -> Result<()> {
        let sql = "SELECT position, author FROM words CROSS JOIN posts INDEXED BY in_order
            WHERE words MATCH ? AND words.rowid >= ? AND words.rowid < ?
                AND room = ? AND position = words.rowid AND shown = 1 AND target IS NULL
            ORDER BY words.rowid DESC";
        let key = self.room(room).key;
        let values = (query.expression(key), integer(positions.start), integer(positions.end), key);
        self.rows(room).scan(sql, values, |row| place(row).map(|(at, author)| take(at, author)))
    }
}

fn word(room: i64, word: &str) -> String {
    format!("{room}w{word}")
}

fn author(room: i64, account: AccountId) -> String {
    format!("{room}a{:.32}", account.to_string())
}

fn mention(room: i64, mention: &Mention) -> String {
    match mention {
        Mention::Name(name) => format!("{room}n{name}"),
        Mention::ShortId(digits) => format!("{room}i{digits}"),
    }
}
