//! `users.json`: one JSON object with every user, and then a line for each change since.
//!
//! The file that the node wrote last has no revoked token, if it reaches as far as the [`Mark`] beside it.
//! Any other may, and is safe only if the data folder's [`RevokedTokens`] knows of every revocation since.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use base::Stamp;
use durable::Birth;
use serde::Deserialize;

use super::marks::Mark;
use super::revoked_tokens::RevokedTokens;
use crate::KEYS_FOLDER;
use crate::log::{Device, Id, Person, Record};
use crate::users::{MAX_NAME, Profile, first_quota, is_name};

const FORMAT: u32 = 2;
/// Format 1 has only times to go by. Reading the clock, making a file and naming it may be this many
/// seconds apart.
const SLACK: i64 = 5;

#[derive(Deserialize)]
struct Account {
    profile: Profile,
    token_hash: Id,
    #[serde(default)]
    has_own_keys: bool,
    #[serde(default)]
    devices: BTreeMap<Id, Device>,
    /// The hash of the use of a link that made it, which counts as revoked.
    sign_up: Option<Id>,
}

#[derive(Deserialize)]
pub struct UserFile {
    format: u32,
    users: Vec<Account>,
    #[serde(default)]
    suspended: bool,
    birth: Option<Birth>,
    mark: Option<Birth>,
    #[serde(default)]
    revocations: u64,
    era: Option<String>,
    /// In format 1, but for its first release: seconds since 1970. A file that was made later is a copy.
    written: Option<i64>,
    /// The users that its lines remove.
    #[serde(skip)]
    removed: Vec<Account>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Put(Account),
    Remove(String),
}

impl UserFile {
    pub fn is_trusted(
        &self,
        file: &Metadata,
        data: &Path,
        mark: &Mark,
        list: &RevokedTokens,
    ) -> bool {
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        // A copy is born after the contents, whose time it may keep, and after the last note.
        let modified = file.modified().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let limit = modified.into_iter().chain(list.noted_at()).min();
        let is_born_by = |at: i64| {
            born.is_none_or(|born| {
                (born.as_secs() as i64).saturating_sub(at) <= SLACK
                    && limit.is_none_or(|it| born <= it)
            })
        };
        let is_original = match (self.birth, self.written) {
            (Some(birth), _) => birth == Birth::of(file),
            // The start that sealed the data folder replaced the file of format 1.
            _ if list.is_sealed => false,
            (None, Some(written)) => list.has_seen(file) || is_born_by(written),
            // An upgrade from the first release finds that release's data folder.
            (None, None) => {
                !list.has_note() && data.join(KEYS_FOLDER).is_dir() && is_born_by(file.mtime())
            }
        };
        let is_own = is_original
            && mark.reached().all(|it| it.revocations <= self.revocations)
            && self.mark.is_none_or(|birth| mark.has(birth));
        !self.suspended && (is_own || list.era.is_some() && list.era == self.era)
    }

    /// The revocations come first.
    pub fn records(self) -> Vec<Record> {
        let uses = self.users.iter().chain(&self.removed).filter_map(|it| it.sign_up);
        let ended = self.removed.iter().map(|it| it.token_hash).chain(uses);
        let mut records = Vec::from_iter(ended.map(Record::End));
        for Account { profile, token_hash: id, has_own_keys, devices, .. } in self.users {
            let Profile { name, rate, burst, quota, .. } = profile;
            let (name, is_filed_by_name) = (plain(name, id), !has_own_keys);
            records.push(Record::User(Person {
                id,
                name,
                rate,
                burst,
                is_filed_by_name,
                since: None,
            }));
            records.extend(first_quota(id, quota, Stamp(0)));
            let devices = devices.into_iter();
            records.extend(devices.map(|(token, device)| Record::Device {
                series: None,
                token,
                user: id,
                device,
            }));
        }
        records
    }
}

/// Somebody who edited the file may have put anything there.
fn plain(name: String, id: Id) -> String {
    if is_name(&name) {
        return name;
    }
    let letters = name.chars().filter(char::is_ascii_alphanumeric).take(MAX_NAME - 10);
    let new = format!("x{}-{:.8}", String::from_iter(letters), id.to_string());
    tracing::warn!("{name:?} is no name, so that user is now called {new}");
    new
}

pub fn read(path: &Path) -> Result<UserFile> {
    let bytes = fs::read(path)?;
    let text = before_torn_line(&bytes)
        .map_or_else(|| durable::decode_text(&bytes), |it| Ok(it.into()))?;
    let mut values = serde_json::Deserializer::from_str(&text).into_iter();
    let mut file: UserFile = values.next().context("it is empty")??;
    let format = file.format;
    ensure!((1..=FORMAT).contains(&format), "its format is {format}, not {FORMAT}");
    let named = |it: Account| (it.profile.name.to_ascii_lowercase(), it);
    let mut users = BTreeMap::from_iter(file.users.drain(..).map(named));
    for line in
        text[values.byte_offset()..].split_inclusive('\n').filter(|it| !it.trim().is_empty())
    {
        match serde_json::from_str(line) {
            Ok(Change::Put(account)) => users.extend([named(account)]),
            Ok(Change::Remove(name)) => {
                file.revocations = file.revocations.saturating_add(1);
                file.removed.extend(users.remove(&name.to_ascii_lowercase()));
            }
            // A crash tore it, so it was never confirmed.
            Err(_) if !line.ends_with('\n') => {}
            Err(error) => return Err(error).context("a change after the list of users is damaged"),
        }
    }
    Ok(UserFile { users: users.into_values().collect(), ..file })
}

/// The rest of a file whose last line a power cut has left with zeros, or with half of a letter.
fn before_torn_line(bytes: &[u8]) -> Option<&str> {
    let line = bytes.split_inclusive(|byte| *byte == b'\n').next_back()?;
    let rest = str::from_utf8(&bytes[..bytes.len() - line.len()]).ok()?;
    let is_torn = line.contains(&0) || !line.ends_with(b"\n") && str::from_utf8(line).is_err();
    (is_torn && !rest.is_empty()).then_some(rest)
}
