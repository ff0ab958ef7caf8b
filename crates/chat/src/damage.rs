//! Rows that cannot be decoded. Each is left as it is, and takes at most its own room or account out of
//! service. A timeline with a damaged page is moved aside and begun anew.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::Now;
use chat_store::Database;
use chat_store::record_copy;
use chat_store::timeline::{self, Timeline};
use rooms::{Network, RoomId, Saved};

use super::Chat;
use super::registry::{self, Registry};
use super::uplink::Driver;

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
        let Some(failure) = &self.failure else {
            if let Some(stall) = self.busy_since.map(|it| it.elapsed()).filter(|it| *it > STALL) {
                let seconds = stall.as_secs();
                return Some(format!("rooms have stood still for {seconds} s; check disk and CPU"));
            }
            let Some((file, _)) = self.rows.first() else {
                if self.lacks_copy {
                    return Some(format!(
                        "{} is not up to date; the log says why",
                        record_copy::FILE
                    ));
                }
                let warning = || {
                    format!(
                        "{} was damaged, and has been made anew; check the disk",
                        timeline::FILE
                    )
                };
                return self.has_just_renewed().then(warning);
            };
            return Some(format!("{file} has a damaged row; the log says what to do"));
        };
        let file = [registry::FILE, timeline::FILE].into_iter().find(|it| failure.contains(it));
        let cause = file.map(|it| format!(", since {it} cannot be used")).unwrap_or_default();
        Some(format!("rooms are out of service{cause}; the log says why"))
    }
}

/// Begins the timeline anew, if `error` comes from damage to its pages. Returns whether it did.
///
/// The new one has only read marks and rooms' records, which the network may lack.
pub fn renew(chat: &Chat, error: &anyhow::Error) -> Result<bool> {
    if !error.chain().any(|it| it.to_string().ends_with(timeline::FILE))
        || chat.faults.lock().has_just_renewed()
    {
        return Ok(false);
    }
    let Some(aside) = Database::renew(&chat.timeline, error, Driver::outlasts_messages)? else {
        return Ok(false);
    };
    let (path, aside, cause) = (chat.timeline.display(), aside.display(), error.root_cause());
    tracing::error!(
        "{path} was damaged, so all rooms are read again: {cause}; once they are back, delete {aside}*"
    );
    let mut faults = chat.faults.lock();
    faults.renewed = Some(Instant::now());
    faults.rooms.clear();
    faults.rows.retain(|it| it.0 != timeline::FILE);
    Ok(true)
}

/// Afterwards the driver and the timeline have set the same rooms aside.
pub fn open_driver(
    network: Network,
    now: Now,
    registry: &Registry,
    timeline: &mut Timeline,
) -> Result<Driver> {
    let mut seed = [0; 32];
    aws_lc_rs::rand::fill(&mut seed).expect("the system supplies randomness");
    if timeline.database.is_in_doubt()? {
        tracing::warn!(
            "{} may not fit the log beside it, so all rooms are read again",
            timeline::FILE
        );
        for (key, _) in
            timeline.database.saved()?.into_iter().filter(|it| !Driver::outlasts_messages(&it.0))
        {
            timeline.database.save(Saved { key, value: None, is_of_account: false })?;
        }
        timeline.database.end_doubt()?;
    }
    let accounts = registry.0.saved()?;
    let account_keys: BTreeSet<_> = accounts.iter().map(|(key, _)| key.clone()).collect();
    let saved = accounts.into_iter().chain(timeline.database.saved()?);
    let (driver, bad_keys) = Driver::open(network, now, seed, saved, timeline.damaged.clone());
    for key in bad_keys {
        let database = if account_keys.contains(&key) { &registry.0 } else { &timeline.database };
        database.note_damage(format!("the table saved, with the key {:.200}", hex::encode(key)));
    }
    driver.damaged().iter().for_each(|room| timeline.set_aside(*room));
    Ok(driver)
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
