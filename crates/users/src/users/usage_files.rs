//! Users' usage on disk, by [`Person::key`](super::Person::key). Without it, everyone starts from nothing.
//!
//! Each file begins with the use of all users. Each save appends a line for the active ones, which
//! replaces their entries from the first day or hour that it names.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::Stamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::focus::{Focus, hour_of};
use crate::usage::{Days, Usage};
use crate::{User, json};

pub const USAGE_FILE: &str = "usage.json";
const FOCUS_FILE: &str = "usage-by-place.json";

pub struct UsageFiles {
    days: File,
    places: File,
    /// When both were last written.
    saved: Stamp,
    is_unsaved: bool,
}

struct File {
    path: PathBuf,
    /// The bytes that may be appended before it is written anew. `None` if it may end in a torn line.
    room: Option<usize>,
}

impl UsageFiles {
    pub fn new(folder: &Path) -> Self {
        let [days, places] =
            [USAGE_FILE, FOCUS_FILE].map(|it| File { path: folder.join(it), room: None });
        Self { days, places, saved: Stamp(0), is_unsaved: false }
    }

    pub fn load(&self) -> io::Result<(HashMap<String, Days>, HashMap<String, Focus>)> {
        let (mut all, mut places) = (HashMap::<_, Days>::new(), HashMap::<_, Focus>::new());
        for (key, newer) in self.days.entries::<Days>()? {
            let days = all.entry(key).or_default();
            days.retain(|day, _| Some(day) < newer.keys().next());
            days.extend(newer);
        }
        self.places
            .entries()?
            .for_each(|(key, newer)| places.entry(key).or_default().update(newer));
        Ok((all, places))
    }

    /// The `active` among the `users` have used something since the last save.
    pub fn save(
        &mut self,
        now: Stamp,
        users: &[Arc<User>],
        active: &[Arc<User>],
        is_last: bool,
    ) -> io::Result<()> {
        if is_last || self.is_unsaved {
            (self.days.room, self.places.room) = (None, None);
        } else if active.is_empty() {
            return Ok(());
        }
        self.is_unsaved = true;
        let today = hour_of(now.min(self.saved)) / 24;
        self.days.save((users, active), today, |usage, day| {
            Some(usage.days_from(day)).filter(|it| !it.is_empty())
        })?;
        self.places.save((users, active), today, |usage, day| {
            Some(usage.focus.lock().since(24 * day)).filter(|it| !it.is_empty())
        })?;
        (self.saved, self.is_unsaved) = (now, false);
        Ok(())
    }
}

impl File {
    /// Appends what the `active` users have used `since` the day `today`, or else writes that of all.
    fn save<T: Serialize>(
        &mut self,
        (users, active): (&[Arc<User>], &[Arc<User>]),
        today: u64,
        since: impl Fn(&Usage, u64) -> Option<T>,
    ) -> io::Result<()> {
        let line_of = |users: &[Arc<User>], day| {
            let used = users.iter().filter_map(|it| Some((&it.key, since(&it.usage, day)?)));
            json::encode(&BTreeMap::from_iter(used)) + "\n"
        };
        let line = line_of(active, today);
        let room = match self.room.take().and_then(|room| room.checked_sub(line.len())) {
            Some(left) => append(&self.path, &line).map(|()| left),
            None => {
                let whole = line_of(users, 0);
                durable::write_private(&self.path, whole.as_bytes()).map(|()| whole.len())
            }
        };
        self.room = Some(room?);
        Ok(())
    }

    /// Oldest first, up to any damage.
    fn entries<T: DeserializeOwned>(
        &self,
    ) -> io::Result<impl Iterator<Item = (String, T)> + use<T>> {
        let bytes = durable::read_if_there(&self.path)?.unwrap_or_default();
        let name = self.path.display();
        let warn = |error: &_| tracing::warn!(%error, "{name} is damaged; counting what comes before that");
        let lines = serde_json::Deserializer::from_slice(&bytes).into_iter::<HashMap<String, T>>();
        let lines = Vec::from_iter(lines.map_while(|line| line.inspect_err(warn).ok()));
        Ok(lines.into_iter().flatten())
    }
}

fn append(path: &Path, line: &str) -> io::Result<()> {
    let mut file = std::fs::File::options().append(true).open(path)?;
    file.write_all(line.as_bytes())?;
    file.sync_data()
}
