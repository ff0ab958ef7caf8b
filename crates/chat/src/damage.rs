//! Rows that cannot be decoded. Each is left as it is, and takes at most its own room or account out of
//! service. A timeline with a damaged page is moved aside and begun anew.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use chat_store::Database;
use chat_store::record_copy;
use chat_store::timeline::{self, Damaged, Timeline};
use parking_lot::Mutex;
use rooms::RoomId;

use crate::accounts::registry::{self, Registry};
use crate::host::Driver;

const STALL: Duration = Duration::from_secs(5);
/// A disk that damages the timeline more often would have all rooms read again and again.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);

/// What the engine has met since the node started.
#[derive(Default)]
pub struct Faults {
    /// Why it has failed, if it has committed nothing since.
    pub failure: Option<String>,
    /// When its round began, unless it is waiting for work.
    pub busy_since: Option<Instant>,
    /// Those in which it has come upon a damaged row while it ran.
    pub rooms: BTreeSet<RoomId>,
    /// The copy of rooms' records cannot be read or written.
    pub lacks_copy: bool,
    /// When the timeline was last begun anew.
    renewed: Option<Instant>,
    /// What has been logged, by the names of the files.
    rows: BTreeSet<(&'static str, String)>,
}

impl Faults {
    /// Logs what is new.
    pub fn report(&mut self, registry: &Registry, timeline: &Timeline) {
        self.log(registry::FILE, &registry.0, "restore a backup of the file");
        self.log(timeline::FILE, &timeline.database, "remove the file");
    }

    fn log(&mut self, file: &'static str, database: &Database, remedy: &str) {
        for row in database.damage().iter().filter(|it| self.rows.insert((file, it.to_string()))) {
            let path = database.path.display();
            tracing::error!("{path} has a damaged row, of {row}; stop the node and {remedy}");
        }
    }

    fn has_just_renewed(&self) -> bool {
        self.renewed.is_some_and(|it| it.elapsed() < RENEWAL_INTERVAL)
    }

    pub fn warning(&self) -> Option<String> {
        self.outage().or_else(|| self.damage())
    }

    /// Why no room is served.
    pub fn outage(&self) -> Option<String> {
        let Some(failure) = &self.failure else {
            let stall = self.busy_since.map(|it| it.elapsed()).filter(|it| *it > STALL)?.as_secs();
            return Some(format!("rooms have stood still for {stall} s; check disk and CPU"));
        };
        let file = [registry::FILE, timeline::FILE].into_iter().find(|it| failure.contains(it));
        let cause = file.map(|it| format!(", since {it} cannot be used")).unwrap_or_default();
        Some(format!("rooms are out of service{cause}; the log says why"))
    }

    fn damage(&self) -> Option<String> {
        if let Some((file, _)) = self.rows.first() {
            return Some(format!("{file} has a damaged row; the log says what to do"));
        }
        if self.lacks_copy {
            return Some(format!("{} is not up to date; the log says why", record_copy::FILE));
        }
        self.has_just_renewed().then(|| {
            format!("{} was damaged, and has been made anew; check the disk", timeline::FILE)
        })
    }
}

/// After a failure of the engine: sets a damaged room aside, or begins the timeline at `path` anew. If neither
/// lets the next engine go on, it notes the error and returns it.
pub fn contain(faults: &Mutex<Faults>, path: &Path, error: anyhow::Error) -> Result<()> {
    if let Some(Damaged(room)) = error.downcast_ref()
        && faults.lock().rooms.insert(*room)
    {
        return Ok(());
    }
    let error = match renew(faults, path, &error) {
        Ok(true) => return Ok(()),
        Ok(false) => error,
        Err(cause) => error.context(format!("{cause:#}")),
    };
    faults.lock().failure = Some(format!("{error:#}"));
    Err(error)
}

/// Begins the timeline anew, if `error` comes from damage to its pages. Returns whether it did.
///
/// The new one has only read marks and rooms' records, which the network may lack.
fn renew(faults: &Mutex<Faults>, path: &Path, error: &anyhow::Error) -> Result<bool> {
    if !error.chain().any(|it| it.to_string().ends_with(timeline::FILE))
        || faults.lock().has_just_renewed()
    {
        return Ok(false);
    }
    let Some(aside) = Database::renew(path, error, Driver::outlasts_messages)? else {
        return Ok(false);
    };
    let (path, aside, cause) = (path.display(), aside.display(), error.root_cause());
    tracing::error!(
        "{path} was damaged, so all rooms are read again: {cause}; once they are back, delete {aside}*"
    );
    let mut faults = faults.lock();
    faults.renewed = Some(Instant::now());
    faults.rooms.clear();
    faults.rows.retain(|it| it.0 != timeline::FILE);
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_round_is_a_warning() {
        let after = |time| Faults { busy_since: Some(Instant::now() - time), ..Faults::default() };
        assert_eq!(after(Duration::ZERO).warning(), None);
        assert!(after(2 * STALL).warning().unwrap().starts_with("rooms have stood still"));
    }
}
