//! A search, through a connection of its own.
//!
//! FTS5 loads every match of a prefix into memory, and a phrase can cost it the square of its length.
//! So where those are costly it is asked for less, and the texts that it finds are checked here.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::Result;
use rooms::{AccountId, Position, RoomId};
use rusqlite::ErrorCode;

use super::index::{Phrase, word};
use super::{Database, Direction, Part, Query, Timeline};

/// SQLite takes three steps for each page of the index, so these read at most 8 MB of it.
const STEPS: i64 = 6000;
const STEPS_A_LOOK: i32 = 30;
/// Of a costly query, FTS5 gets so many prefixes, each within half those steps, and so many words of a phrase.
const MAX_PREFIXES: usize = 4;
const MAX_PHRASE: usize = 8;

/// Messages' positions and rooms.
pub type Places = Vec<(Position, RoomId)>;

pub struct Lookup {
    pub query: Query,
    pub rooms: Vec<RoomId>,
    /// The authors to leave out.
    pub except: BTreeSet<AccountId>,
    pub before: Position,
    pub limit: usize,
}

struct Reader {
    timeline: Timeline,
    /// Those that are left.
    steps: Arc<AtomicI64>,
}

impl Timeline {
    /// The work, for any thread. That gives the latest matches, and one past the limit if there are
    /// more, unless it `must_end` first.
    pub fn look_up<F: Fn() -> bool + Send + 'static>(
        &self,
        lookup: Arc<Lookup>,
        must_end: F,
    ) -> impl FnOnce() -> Result<Option<Places>> + Send + use<F> {
        let rooms = lookup.rooms.iter().map(|id| (*id, self.room(*id))).collect();
        let (path, steps) = (self.database.path.clone(), Arc::new(AtomicI64::new(i64::MAX)));
        let (left, clock) = (steps.clone(), self.clock.clone());
        let is_over = move || left.fetch_sub(STEPS_A_LOOK.into(), Relaxed) < 0 || must_end();
        move || {
            let find = || {
                let database = Database::open_snapshot(&path, STEPS_A_LOOK, is_over)?;
                Reader { timeline: Self { rooms, ..Self::over(database, clock) }, steps }
                    .find(&lookup)
            };
            find().map(Some).or_else(|it| if is_interruption(&it) { Ok(None) } else { Err(it) })
        }
    }
}

impl Reader {
    fn find(&self, Lookup { query, rooms, except, before, limit }: &Lookup) -> Result<Places> {
        let (mut rooms, mut found) = (rooms.clone(), Places::new());
        rooms.sort_by_key(|room| Reverse(self.timeline.room(*room).end));
        for room in rooms {
            let (floor, had) = (found.get(*limit).map_or(Position::ZERO, |it| it.0), found.len());
            if self.timeline.room(room).end < floor {
                break;
            }
            self.search(room, query, floor..*before, |position, author| {
                found.extend((!except.contains(&author)).then_some((position, room)));
                found.len() - had <= *limit
            })?;
            found.sort_by_key(|it| Reverse(it.0));
            found.truncate(limit + 1);
        }
        Ok(found)
    }

    fn search(
        &self,
        room: RoomId,
        query: &Query,
        mut positions: Range<Position>,
        mut take: impl FnMut(Position, AccountId) -> bool,
    ) -> Result<()> {
        let timeline = &self.timeline;
        let is_short = query.phrases.iter().all(|it| it.words.len() <= MAX_PHRASE);
        if is_short && !query.phrases.iter().any(|it| it.is_prefix) {
            return timeline.search(room, query, positions, take);
        }
        let whole = || {
            timeline.search(room, query, positions.clone(), |position, author| {
                self.steps.store(STEPS, Relaxed);
                positions.end = position;
                take(position, author)
            })
        };
        if is_short && self.ends_within(STEPS, whole)? {
            return Ok(());
        }
        let (loose, mut failure) = (self.loosen(room, query)?, Ok(()));
        let check = |position, author| {
            match timeline.at(room, position).and_then(|it| timeline.has_phrases(&it, query)) {
                Ok(is_match) => return !is_match || take(position, author),
                Err(error) => failure = Err(error),
            }
            false
        };
        match loose.is_empty() {
            true => {
                let part = query.channel.map_or(Part::Whole, Part::Channel);
                timeline.walk_in(room, part, positions, Direction::Older, check)?
            }
            false => timeline.search(room, &loose, positions, check)?,
        }
        failure
    }

    /// A cheap query that finds all that this one does.
    fn loosen(&self, room: RoomId, query: &Query) -> Result<Query> {
        let (mut loose, mut prefixes, mut left_out) = (query.clone(), 0, Vec::new());
        loose.phrases.sort_by_key(|it| (Reverse(it.words.last().map(String::len)), it.clone()));
        loose.phrases.dedup();
        for phrase in &mut loose.phrases {
            phrase.is_prefix &= phrase.words.len() <= MAX_PHRASE;
            phrase.words.truncate(MAX_PHRASE);
            let Some(last) = phrase.words.last().filter(|_| phrase.is_prefix) else { continue };
            let phrases = vec![Phrase { words: vec![last.clone()], is_prefix: true }];
            let alone = Query { phrases, ..Query::default() };
            let probe =
                || self.timeline.search(room, &alone, Position::ZERO..Position::MAX, |_, _| false);
            if prefixes < MAX_PREFIXES
                && !left_out.contains(last)
                && self.ends_within(self.steps_to(room, last)? + STEPS / 2, probe)?
            {
                prefixes += 1;
            } else {
                left_out.extend(phrase.words.pop());
                phrase.is_prefix = false;
            }
        }
        loose.phrases.retain(|it| !it.words.is_empty());
        Ok(loose)
    }

    /// FTS5 reaches a prefix by reading through the term before it, of which it keeps nothing.
    fn steps_to(&self, room: RoomId, prefix: &str) -> Result<i64> {
        let database = &self.timeline.database;
        let terms =
            "CREATE VIRTUAL TABLE IF NOT EXISTS temp.terms USING fts5vocab(main, words, instance)";
        database.write(terms, [])?;
        let (term, before) = (word(self.timeline.room(room).key, prefix), self.steps.load(Relaxed));
        database.one("SELECT 1 FROM temp.terms WHERE term >= ?", [term], |_| Ok(()))?;
        Ok(before - self.steps.load(Relaxed))
    }

    fn ends_within(&self, steps: i64, work: impl FnOnce() -> Result<()>) -> Result<bool> {
        self.steps.store(steps, Relaxed);
        match (work(), self.steps.swap(i64::MAX, Relaxed)) {
            (Err(error), ..0) if is_interruption(&error) => Ok(false),
            (result, _) => result.map(|()| true),
        }
    }
}

fn is_interruption(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    code == Some(ErrorCode::OperationInterrupted)
}
