//! Rows that cannot be decoded. Each is left as it is, and takes at most its own room or account out of
//! service.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::Now;
use rooms::{Network, RoomId};

use super::database::Database;
use super::registry::{self, Registry};
use super::timeline::{self, Timeline};
use super::uplink::Driver;

const STALL: Duration = Duration::from_secs(5);

/// What the engine has met since the node started.
#[derive(Default)]
pub struct Faults {
    /// Why it has failed, if it has committed nothing since.
    pub failure: Option<String>,
    /// When its round began, unless it is waiting for work.
    pub busy_since: Option<Instant>,
    /// Those in which it has come upon a damaged row while it ran.
    pub rooms: BTreeSet<RoomId>,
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

    pub fn warning(&self) -> Option<String> {
        let Some(failure) = &self.failure else {
            if let Some(stall) = self.busy_since.map(|it| it.elapsed()).filter(|it| *it > STALL) {
                let seconds = stall.as_secs();
                return Some(format!("rooms have stood still for {seconds} s; check disk and CPU"));
            }
            let (file, _) = self.rows.first()?;
            return Some(format!("{file} has a damaged row; the log says what to do"));
        };
        let file = [registry::FILE, timeline::FILE].into_iter().find(|it| failure.contains(it));
        let cause = file.map(|it| format!(", since {it} cannot be used")).unwrap_or_default();
        Some(format!("rooms are out of service{cause}; the log says why"))
    }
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
