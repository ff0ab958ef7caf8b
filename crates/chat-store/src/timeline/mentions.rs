//! Whom each shown message mentions. The [index](super::index) has the same terms, for searches with words.
//!
//! Each count of unread messages asks for these. The index would look in each of its segments, and those grow in number.

use std::ops::Range;

use anyhow::Result;
use rooms::{AccountId, ChannelId, Position, RoomId};
use rusqlite::params_from_iter;
use rusqlite::types::Value;

use super::index::mention;
use super::reading::place;
use super::recent::Post;
use super::{Database, Query, Timeline, integer};

/// A file of an earlier release has them only in its index.
const CREATION: [&str; 7] = [
    "CREATE TABLE mentions (position INTEGER, term TEXT, PRIMARY KEY (position, term)) WITHOUT ROWID",
    "CREATE VIRTUAL TABLE all_terms USING fts5vocab(words, instance)",
    "INSERT OR IGNORE INTO mentions SELECT doc, term
        FROM rooms CROSS JOIN (SELECT 'i' AS kind, 'j' AS next UNION ALL SELECT 'n', 'o') CROSS JOIN all_terms
        WHERE term >= key || kind AND term < key || next",
    "DROP TABLE all_terms",
    "CREATE INDEX by_term ON mentions (term, position)",
    "CREATE TRIGGER mentions_of_deleted AFTER DELETE ON posts
        BEGIN DELETE FROM mentions WHERE position = old.position; END",
    "CREATE TRIGGER mentions_of_withdrawn AFTER UPDATE OF position, shown ON posts
        WHEN new.position IS NOT old.position OR NOT new.shown
        BEGIN DELETE FROM mentions WHERE position = old.position; END",
];

pub(super) fn prepare(database: &Database) -> Result<()> {
    let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'mentions'";
    if database.one(sql, [], |_| Ok(()))?.is_some() {
        return Ok(());
    }
    CREATION.iter().try_for_each(|sql| database.write(sql, []).map(drop))?;
    database.commit()
}

impl Timeline {
    pub(super) fn set_mentions(&self, at: Position, terms: &[String]) -> Result<()> {
        self.database.write("DELETE FROM mentions WHERE position = ?", [integer(at)])?;
        let sql = "INSERT OR IGNORE INTO mentions VALUES (?, ?)";
        terms.iter().try_for_each(|term| self.database.write(sql, (integer(at), term)).map(drop))
    }

    /// A [search](Self::search) for nothing but mentions, in any channel or in one. It gives the channel of each too.
    pub fn walk_mentions(
        &self,
        room: RoomId,
        query: &Query,
        positions: Range<Position>,
        mut take: impl FnMut(Position, AccountId, ChannelId) -> bool,
    ) -> Result<()> {
        if let Some(all) = self.recent_from(room, positions.start) {
            for (position, Post { kept, mentions, .. }) in
                all.rev().filter(|it| it.0 < positions.end)
            {
                let post = &kept.message.post;
                let is_match = mentions
                    .iter()
                    .filter_map(|it| query.mentions.get(it))
                    .any(|it| it.contains(&position))
                    && query.channel.is_none_or(|it| it == post.body.label.channel);
                if is_match && !take(position, post.author, post.body.label.channel) {
                    break;
                }
            }
            return Ok(());
        }
        let key = self.room(room).key;
        let (mut parts, mut values) =
            (Vec::new(), vec![Value::from(key), query.channel.map(|it| it.0).into()]);
        for (alias, counts) in &query.mentions {
            let (start, end) = (counts.start.max(positions.start), counts.end.min(positions.end));
            values.extend([mention(key, alias).into(), integer(start).into(), integer(end).into()]);
            parts.push(
                "SELECT it.position, author, ifnull(channel, 0)
                FROM mentions it INDEXED BY by_term CROSS JOIN posts INDEXED BY in_order
                WHERE room = ?1 AND posts.position = it.position AND shown = 1 AND target IS NULL
                    AND ifnull(?2 = ifnull(channel, 0), 1) AND term = ? AND it.position >= ? AND it.position < ?",
            );
        }
        let (sql, mut last) = (parts.join(" UNION ALL ") + " ORDER BY 1 DESC", None);
        self.rows(room).scan(&sql, params_from_iter(values), |row| {
            let (at, author) = place(row)?;
            Ok(last.replace(at) == Some(at) || take(at, author, ChannelId(row.get(2)?)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use base::MessageId;
    use clock::Clock;
    use rooms::Scope;
    use rooms::record::Content;
    use rooms::text::Mention;

    use super::super::tests::{HOUR, ROOM, edit, open, post};
    use super::super::{ALWAYS, FILE};
    use super::*;

    fn rows(timeline: &Timeline) -> Vec<(i64, String)> {
        timeline.database.all("SELECT * FROM mentions", [], |row| Ok(row.try_into()?)).unwrap()
    }

    #[test]
    fn the_table_follows_each_change_and_an_earlier_file_gets_it_from_its_index() {
        let (mut timeline, dir) = open();
        let texts = ["@ada and @Ädä-1f2e3d4c", "@bob", "@ada is hidden", "@ada @bob", "nobody"];
        let all = texts.map(|it| post(1, HOUR, Content::Text(it.into())));
        all.iter().for_each(|it| timeline.keep(ROOM, it.clone(), true, true).unwrap());
        let other = RoomId(MessageId([2; 16]));
        timeline.keep(other, post(1, HOUR, Content::Text("@ada".into())), true, true).unwrap();
        timeline.keep(ROOM, edit(1, all[1].post.id, 1, "@eve"), true, true).unwrap();
        timeline.review(ROOM, Scope::Message(all[2].post.id), |_| None).unwrap();
        let found = |timeline: &Timeline| {
            let aliases = ["ada", "bob"].map(|it| (Mention::Name(it.into()), ALWAYS));
            let (query, mut ids) = (Query::mentioning(aliases.into()), Vec::new());
            let take = |at, _, _| {
                ids.push(timeline.at(ROOM, at).unwrap().message.post.id);
                true
            };
            timeline.walk_mentions(ROOM, &query, ALWAYS, take).unwrap();
            ids
        };
        assert_eq!(found(&timeline), [all[3].post.id, all[0].post.id]);

        let before = rows(&timeline);
        for it in ["TRIGGER mentions_of_deleted", "TRIGGER mentions_of_withdrawn", "TABLE mentions"]
        {
            timeline.database.write(&format!("DROP {it}"), []).unwrap();
        }
        timeline.commit().unwrap();
        drop(timeline);
        let mut timeline = Timeline::open(&dir.path().join(FILE), Clock::machine(), 1).unwrap();
        assert_eq!(rows(&timeline), before);

        timeline.expire(ROOM, clock::wall_clock() + Duration::from_secs(1), &[].into()).unwrap();
        assert!(rows(&timeline).iter().map(|it| &it.1).eq(["2nada"]));
    }
}
