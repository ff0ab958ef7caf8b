//! Users' usage on disk, by [`Account::key`](super::Account::key). Without it, everyone starts from nothing.
//!
//! The file of days begins with those of all users. Each save appends a line for the active ones, which
//! replaces their days from the first that it names.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Stamp;
use serde::de::DeserializeOwned;

use crate::json;
use crate::service::User;
use crate::service::focus::Focus;
use crate::service::revoked_tokens::append;
use crate::service::usage::{Days, Usage};

pub const USAGE_FILE: &str = "usage.json";
const FOCUS_FILE: &str = "usage-by-place.json";
/// That file is written no faster than this many bytes a second, and when the node stops.
const FOCUS_PACE: u64 = 1000;

pub struct UsageFiles {
    folder: PathBuf,
    /// The bytes that may be appended before the file of days is written anew. `None` if it may end in a torn line.
    room: Option<usize>,
    is_unsaved: bool,
    next_focus_save: Instant,
}

impl UsageFiles {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            room: None,
            is_unsaved: false,
            next_focus_save: Instant::now(),
        }
    }

    pub fn load(&self) -> io::Result<(HashMap<String, Days>, HashMap<String, Focus>)> {
        let mut all = HashMap::<_, Days>::new();
        for (key, newer) in self.entries::<Days>(USAGE_FILE)? {
            let days = all.entry(key).or_default();
            days.retain(|day, _| Some(day) < newer.keys().next());
            days.extend(newer);
        }
        Ok((all, self.entries(FOCUS_FILE)?.collect()))
    }

    /// The `active` among the `users` have used something since the last save.
    pub fn save(
        &mut self,
        now: Stamp,
        users: &[Arc<User>],
        active: &[Arc<User>],
        is_last: bool,
    ) -> io::Result<()> {
        self.is_unsaved |= is_last || !active.is_empty();
        if !self.is_unsaved {
            return Ok(());
        }
        self.room.take_if(|_| is_last);
        if self.room.is_none() || !active.is_empty() {
            self.save_days(now, users, active)?;
        }
        if is_last || Instant::now() >= self.next_focus_save {
            self.save_focus(users)?;
        }
        Ok(())
    }

    fn save_days(
        &mut self,
        now: Stamp,
        users: &[Arc<User>],
        active: &[Arc<User>],
    ) -> io::Result<()> {
        let (path, line) = (self.folder.join(USAGE_FILE), line_of(active, |it| it.days_from(now)));
        let room = match self.room.take().and_then(|room| room.checked_sub(line.len())) {
            Some(left) => append(&path, &line).map(|()| left),
            None => {
                let whole = line_of(users, Usage::days);
                durable::write_private(&path, whole.as_bytes()).map(|()| whole.len())
            }
        };
        self.room = Some(room?);
        Ok(())
    }

    fn save_focus(&mut self, users: &[Arc<User>]) -> io::Result<()> {
        let places = users.iter().map(|user| (&user.key, user.usage.focus.lock().clone()));
        let text = json::encode(&BTreeMap::from_iter(places.filter(|(_, it)| !it.is_empty())));
        self.next_focus_save = Instant::now() + Duration::from_secs(text.len() as u64 / FOCUS_PACE);
        durable::write_private(&self.folder.join(FOCUS_FILE), text.as_bytes())?;
        self.is_unsaved = false;
        Ok(())
    }

    /// Oldest first, up to any damage.
    fn entries<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> io::Result<impl Iterator<Item = (String, T)> + use<T>> {
        let bytes = durable::read_if_there(&self.folder.join(name))?.unwrap_or_default();
        let warn = |error: &_| tracing::warn!(%error, "{name} is damaged; counting what comes before that");
        let lines = serde_json::Deserializer::from_slice(&bytes).into_iter::<HashMap<String, T>>();
        let lines = Vec::from_iter(lines.map_while(|line| line.inspect_err(warn).ok()));
        Ok(lines.into_iter().flatten())
    }
}

fn line_of(users: &[Arc<User>], days: impl Fn(&Usage) -> Days) -> String {
    let days = users.iter().map(|user| (&user.key, days(&user.usage)));
    json::encode(&BTreeMap::from_iter(days.filter(|(_, days)| !days.is_empty()))) + "\n"
}
