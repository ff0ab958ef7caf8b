//! Reads what releases before 0.5.0 kept of users, and changes none of it.
//!
//! | module | job |
//! |---|---|
//! | `user_file` | `users.json`, and whether that release would have trusted it |
//! | `revoked_tokens` | the list of hashes in the data folder, and its note |
//! | `marks` | the empty files beside the config, whose names outlast a restore |

mod marks;
mod revoked_tokens;
mod user_file;

use std::path::Path;

use anyhow::{Context, Result};
use base::{Identity, NodeId, Stamp};

use crate::log::{Id, Log, Record, Replica, hash};
use crate::users::USAGE_FILE;
use crate::{ACCOUNTS_FILE, KEYS_FOLDER};
use marks::{AdminMarks, Mark};
use revoked_tokens::RevokedTokens;

pub const FILE: &str = "users.json";
/// A node writes it once it has met its network.
const KNOWN_STORES_FILE: &str = "known-stores";

#[derive(Default)]
pub struct Legacy {
    /// The revocations come first.
    records: Vec<Record>,
    pub has_file: bool,
    /// Its users may have been revoked since, with no trace.
    is_suspect: bool,
    /// The node has run, but not last in this very folder. So it may have run a later release since.
    is_copy: bool,
    /// The files have all that the node did until then. A disk that is rolled back keeps such times.
    written_at: Option<Stamp>,
}

impl Legacy {
    pub fn add_to(&self, replica: &mut Replica) {
        for record in &self.records {
            replica.insert(&record.encode(), matches!(record, Record::End(_)));
        }
        replica.standing.is_suspect |= self.is_suspect;
    }

    /// For a folder that has had no key of the log. Its admin token may be one that was made just now.
    pub fn date(&self, replica: &mut Replica, is_token_fresh: bool) {
        let since = if self.is_copy && !is_token_fresh { Some(Stamp(0)) } else { self.written_at };
        // One with suspect users waits for the operator anyway, and keeps its links.
        since.into_iter().filter(|_| !self.is_suspect).for_each(|it| replica.backdate(it));
    }
}

/// The name of the topic in which those releases keep a node's revocations, as bare hashes.
pub fn revocations_topic(identity: &Identity) -> String {
    hex::encode(blake3::derive_key("ledgerpost revoked tokens", &identity.seed()[..]))
}

/// The series of the links of 0.3.0, which came with none. It ends with the admin token, for good.
pub fn inherited_links(node: NodeId) -> Id {
    hash(format!("sign-up links {node}"))
}

/// The hash under which an admin token was revoked when only its mark was left.
pub fn short_form(mut token: Id) -> Id {
    token.0[marks::DIGITS / 2..].fill(0);
    token
}

/// What `log` may lack. `admin` is the hash of the token in the config or its file.
pub fn read(home: &Path, data: &Path, log: &Log, node: NodeId, admin: Id) -> Result<Legacy> {
    let (path, has_admin) = (home.join(FILE), log.admin_tokens(node).next().is_some());
    let mut legacy = Legacy { has_file: durable::exists(&path)?, ..Legacy::default() };
    if has_admin && !legacy.has_file {
        return Ok(legacy);
    }
    legacy.written_at = last_write(home, data);
    let mark = Mark::find(home);
    let list =
        RevokedTokens::read(data, &mark).context("cannot read the list of revoked tokens")?;
    legacy.records.extend(list.hashes.iter().copied().map(Record::End));
    if !has_admin {
        legacy.records.extend(replaced_admin_tokens(home, &list, node, admin).map(Record::End));
    }
    let has_run = !AdminMarks::find(home).is_empty() || home.join(KNOWN_STORES_FILE).exists();
    // The first releases sealed nothing.
    let ran_here = list.is_original || !list.is_sealed && data.join(KEYS_FOLDER).is_dir();
    legacy.is_copy = has_run && !ran_here;
    if legacy.has_file {
        let file =
            user_file::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_trusted = file.is_trusted(&path.metadata()?, data, &mark, &list);
        legacy.is_copy &= !is_trusted;
        let records = file.records();
        let is_new = |record: &Record| match record {
            Record::User(it) => log.person(it.id).is_none() && !log.is_ended(it.id),
            Record::Device { token, .. } => log.device(*token).is_none() && !log.is_ended(*token),
            _ => false,
        };
        // The marks know nothing of the log, so they vouch for no file that comes after it.
        legacy.is_suspect = (has_admin || !is_trusted) && records.iter().any(is_new);
        legacy.records.extend(records);
    }
    Ok(legacy)
}

/// Among the files that no start touches before it has opened its users.
fn last_write(home: &Path, data: &Path) -> Option<Stamp> {
    let keys =
        data.join(KEYS_FOLDER).read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let others = [
        home.join(FILE),
        data.join(revoked_tokens::NOTE),
        data.join(USAGE_FILE),
        data.join(KEYS_FOLDER),
    ];
    let latest = keys.chain(others).filter_map(|it| it.metadata().ok()?.modified().ok()).max()?;
    Some(Stamp(0) + latest.duration_since(std::time::UNIX_EPOCH).ok()?)
}

/// The users in that file, revoked ones too.
pub fn users(home: &Path) -> Result<Vec<Record>> {
    let path = home.join(FILE);
    let records = durable::exists(&path)?.then(|| user_file::read(&path).map(|it| it.records()));
    Ok(records
        .transpose()
        .with_context(|| format!("cannot read {}", path.display()))?
        .unwrap_or_default())
}

/// Once the log's file has its users. It gets a name that no other file has.
pub fn set_aside(home: &Path) -> std::io::Result<()> {
    let name = |number: usize| home.join(format!("{FILE}.migrated{}", "~".repeat(number)));
    let aside =
        (0..).map(name).find(|it| it.symlink_metadata().is_err()).expect("names do not end");
    std::fs::rename(home.join(FILE), &aside)?;
    durable::sync_name(&aside)
}

/// With the series of the links that ended with them.
fn replaced_admin_tokens(
    home: &Path,
    list: &RevokedTokens,
    node: NodeId,
    admin: Id,
) -> impl Iterator<Item = Id> {
    let marks = AdminMarks::find(home);
    let is_listed = |token| list.hashes.iter().any(|it| short_form(*it) == short_form(token));
    let mut ended = Vec::from_iter(marks.others(admin).filter(|it| !is_listed(*it)));
    ended.extend((marks.is_replaced(admin) || is_listed(admin)).then_some(admin));
    let are_accounts_brought = marks.is_empty() && home.join(ACCOUNTS_FILE).exists();
    let last = list.admin.as_ref();
    let has_changed =
        last.map_or(are_accounts_brought, |it| (it.node, it.token_hash) != (node, admin));
    ended.extend(last.filter(|it| it.node == node && has_changed).map(|it| it.token_hash));
    let links = (has_changed || !ended.is_empty()).then(|| inherited_links(node));
    ended.into_iter().chain(links)
}
