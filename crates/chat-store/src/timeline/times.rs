//! Which number the timeline had reached at which time. Numbers mean nothing on a sibling, and times do.

use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use rooms::Number;

use super::{Database, Timeline, integer, number};

/// The least time between two samples, and how long one is kept.
const INTERVAL: Duration = Duration::from_secs(10);
const MEMORY: Duration = Duration::from_secs(31 * 24 * 3600);
/// An upgrade looks at so many of the latest posts.
const SURVEYED: u32 = 100_000;

/// Returns the latest sample that was taken. A file of an earlier release has none, so they are estimated: of the messages that
/// are dated within ten minutes, the first to come had done so ten minutes later.
pub(super) fn prepare(database: &Database) -> Result<Option<(Stamp, Number)>> {
    if database.one("SELECT 1 FROM sqlite_schema WHERE name = 'times'", [], |_| Ok(()))?.is_none() {
        database
            .write("CREATE TABLE times (at INTEGER PRIMARY KEY, number INTEGER NOT NULL)", [])?;
        let sql = "INSERT INTO times SELECT (published / ?1 + 2) * ?1, min(number) FROM posts
            WHERE rowid > (SELECT max(rowid) FROM posts) - ?2 AND shown = 1 AND target IS NULL
                AND number <= (SELECT max(last) FROM runs) AND published < ?3 GROUP BY 1";
        database.write(sql, (600_000_000, SURVEYED, integer(rooms::MAX_POSITION)))?;
        return database.commit().map(|()| None);
    }
    latest(database, Stamp(rooms::MAX_POSITION))
}

/// A damaged one counts as none, which only makes a reader begin earlier.
fn latest(database: &Database, until: Stamp) -> Result<Option<(Stamp, Number)>> {
    let sql = "SELECT at, number FROM times WHERE at <= ? ORDER BY at DESC";
    let read = |row: &rusqlite::Row| Ok(number(row, 0).ok().zip(number(row, 1).ok()));
    let sample = database.one(sql, [integer(until.0)], read)?.flatten();
    Ok(sample.map(|(at, number)| (Stamp(at), Number(number))))
}

impl Timeline {
    /// Takes a sample if one is due. An idle node writes none.
    pub fn note_time(&mut self, now: Stamp) -> Result<()> {
        let will_do = |(at, number)| at <= now && (now - at < INTERVAL || number == self.number);
        if self.sample.is_some_and(will_do) {
            return Ok(());
        }
        // Those that lie ahead are from a clock that was fast.
        let sql =
            "DELETE FROM times WHERE at >= ?1 OR at < (SELECT max(at) FROM times WHERE at < ?2)";
        self.database.write(sql, [now.0, (now - MEMORY).0].map(integer))?;
        self.sample = Some((now, self.number));
        let row = [now.0, self.number.0].map(integer);
        self.database.write("INSERT INTO times VALUES (?, ?)", row).map(drop)
    }

    /// When it last noted a change, in this run or an earlier one.
    pub fn last_active(&self) -> Option<Stamp> {
        self.sample.map(|it| it.0)
    }

    /// A number below all that it has given out since that time, if it has a sample from before.
    pub fn number_at(&self, time: Stamp) -> Result<Option<Number>> {
        Ok(latest(&self.database, time)?.map(|it| it.1.min(self.number)))
    }
}
