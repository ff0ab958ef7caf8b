//! Keeps the users on disk, and notices a backup that was put in their place.
//!
//! `users.json` is one JSON object with every user, and then a line for each change since. It is
//! written anew when the node starts or stops, and when the changes outnumber or outweigh the users.
//!
//! The file that this node wrote last has no revoked token, if it reaches as far as the [`Mark`] beside
//! it. Any other may, and is safe only if the data folder's [`RevokedTokens`] knows of every revocation since.
//! If not, no user's token works until the operator confirms the users.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::ops::Bound::{Excluded, Unbounded};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use durable::Birth;
use serde::{Deserialize, Serialize};

use super::KEYS_FOLDER;
use super::admin_marks::AdminMarks;
use super::mark::{Mark, Reached};
use super::revoked_tokens::{self, Admin, RevokedTokens};
use super::users::{Device, Profile};
use crate::{Token, json};

pub const FILE: &str = "users.json";
/// Changes may take so many bytes, or as many as the users.
const MIN_SLACK: u64 = 4 << 20;
const FORMAT: u32 = 2;
/// Format 1 has only times to go by. Reading the clock, making a file and naming it may be this many
/// seconds apart.
const SLACK: i64 = 5;

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub profile: Profile,
    pub token_hash: String,
    /// Earlier releases filed all under the user's name, and their users' stays there.
    #[serde(default)]
    pub has_own_keys: bool,
    /// By the hashes of their tokens.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub devices: BTreeMap<String, Device>,
    /// The hash of the use of a link that made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sign_up: Option<String>,
    /// The account in rooms that it has taken over, which an older `accounts.db` files under another user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub took_over: Option<rooms::AccountId>,
    /// The hashes of the lost tokens that have had that. Its revocation ends their [succession].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_tokens: Vec<String>,
}

impl Account {
    pub fn new(profile: Profile, token_hash: String) -> Self {
        let (devices, sign_up, took_over, lost_tokens) = Default::default();
        Self { profile, token_hash, has_own_keys: true, devices, sign_up, took_over, lost_tokens }
    }

    /// What its idempotency keys and its use are filed under, apart from an earlier user's of this name.
    pub fn key(&self) -> &str {
        if self.has_own_keys { &self.token_hash } else { &self.profile.name }
    }
}

/// What is listed as revoked once no namesake may take over a lost token's account. The token itself stays good.
pub fn succession(token_hash: &str) -> String {
    hex::encode(blake3::derive_key("ledgerpost 3 succession", token_hash.as_bytes()))
}

#[derive(Serialize, Deserialize)]
struct Snapshot<A = Account> {
    format: u32,
    users: Vec<A>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    restored: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    suspended: bool,
    birth: Option<Birth>,
    mark: Option<Birth>,
    #[serde(default)]
    revocations: u64,
    era: Option<String>,
    /// In format 1, but for its first release: seconds since 1970. A file that was made later is a copy.
    #[serde(skip_serializing)]
    written: Option<i64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Put(Account),
    Remove(String),
}

impl Change {
    fn apply(self, accounts: &mut Accounts) {
        match self {
            Change::Put(it) => accounts.insert(it.profile.name.to_ascii_lowercase(), it),
            Change::Remove(name) => accounts.remove(&name.to_ascii_lowercase()),
        };
    }
}

/// By name, in lower case.
pub type Accounts = BTreeMap<String, Account>;

pub struct UserFile {
    path: PathBuf,
    /// The name that leads to it, if that is another.
    link: Option<PathBuf>,
    revoked_tokens: RevokedTokens,
    mark: Mark,
    revocations: u64,
    /// The file is an earlier release's own, and could not be written anew yet. A seal would disown it.
    is_inherited: bool,
    /// A new one begins whenever the list may have missed a revocation.
    era: String,
    accounts: Accounts,
    /// Lines after the snapshot. `None` if the file is missing or may end in a torn one.
    changes: Option<usize>,
    /// The bytes that they may yet take.
    slack: u64,
    /// Something else has put the file there, and the operator has yet to look through it.
    restored: bool,
    /// And it may hold tokens that were revoked since.
    suspended: bool,
}

impl UserFile {
    pub fn open(home: &Path, data: &Path) -> Result<Self> {
        let (path, mark) = (home.join(FILE), Mark::find(home));
        let revoked_tokens = RevokedTokens::open(data, &mark, !AdminMarks::find(home).is_empty())
            .context("cannot read the list of revoked tokens")?;
        let era = revoked_tokens.era().map_or_else(|| Token::generate().0, str::to_owned);
        let mut file = Self {
            link: path.is_symlink().then(|| path.clone()),
            // A link is to stay one.
            path: durable::unless_absent(&path, path.canonicalize())?.unwrap_or(path),
            revoked_tokens,
            revocations: mark.reached().map(|it| it.revocations).max().unwrap_or(0),
            mark,
            is_inherited: false,
            era,
            accounts: BTreeMap::new(),
            changes: None,
            slack: MIN_SLACK,
            restored: false,
            suspended: false,
        };
        if !file.path.try_exists()? {
            // To revoke a user who is added again says nothing of their token in a backup.
            file.era = Token::generate().0;
            return Ok(file);
        }
        let snapshot = load(&file.path, &mut file.accounts)?;
        file.judge(&snapshot, &file.path.metadata()?, data);
        file.list_or_warn(&Vec::from_iter(file.accounts().filter_map(|it| it.sign_up.clone())));
        let count = file.accounts.len();
        file.accounts.retain(|_, account| !file.revoked_tokens.is_revoked(&account.token_hash));
        for account in file.accounts.values_mut() {
            account.devices.retain(|hash, _| !file.revoked_tokens.is_revoked(hash));
        }
        let revived = count - file.accounts.len();
        if revived > 0 {
            tracing::warn!(revived, "{FILE} has tokens that were revoked since; they stay revoked");
        }
        if file.restored {
            tracing::warn!("{}", client::USERS_RESTORED);
        }
        // A full disk must not keep the node from starting.
        file.rewrite().unwrap_or_else(|error| tracing::warn!(%error, "cannot write {FILE}"));
        Ok(file)
    }

    fn judge(&mut self, snapshot: &Snapshot, file: &Metadata, data: &Path) {
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        // A copy is born after the contents, whose time it may keep, and after the last note.
        let modified = file.modified().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let limit = modified.into_iter().chain(self.revoked_tokens.noted_at()).min();
        let is_born_by = |at| {
            born.is_none_or(|born| {
                born.as_secs() as i64 - at <= SLACK && limit.is_none_or(|it| born <= it)
            })
        };
        let is_untouched = match self.revoked_tokens.has_note() {
            true => self.revoked_tokens.has_seen(file),
            // Most ways to copy a file keep the time of its contents.
            false => file.ctime() - file.mtime() <= SLACK,
        };
        let is_original = match (snapshot.birth, snapshot.written) {
            (Some(birth), _) => birth == Birth::of(file),
            // The start that sealed the data folder replaced the file of format 1.
            _ if self.revoked_tokens.is_sealed() => false,
            (None, Some(written)) => self.revoked_tokens.has_seen(file) || is_born_by(written),
            // An upgrade from the first release finds that release's data folder.
            (None, None) => {
                !self.revoked_tokens.has_note()
                    && data.join(KEYS_FOLDER).is_dir()
                    && is_born_by(file.mtime())
            }
        };
        let is_own = is_original
            && snapshot.revocations >= self.revocations
            && snapshot.mark.is_none_or(|birth| self.mark.has(birth));
        self.revocations = self.revocations.max(snapshot.revocations);
        self.is_inherited = is_own && snapshot.birth.is_none();
        let is_covered =
            self.revoked_tokens.era().is_some_and(|it| snapshot.era.as_deref() == Some(it));
        // A backup may lack users too, as a missing file does, and may have been copied into the original.
        if !(is_covered && is_own && is_untouched) {
            self.era = Token::generate().0;
        }
        self.suspended = snapshot.suspended || !(is_own || is_covered);
        self.restored = snapshot.restored || !(is_own && is_untouched);
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = &Account> {
        self.accounts.values()
    }

    pub fn accounts_after(&self, name: &str) -> impl Iterator<Item = &Account> {
        self.accounts.range((Excluded(name.to_ascii_lowercase()), Unbounded)).map(|it| it.1)
    }

    pub fn get(&self, name: &str) -> Option<&Account> {
        self.accounts.get(&name.to_ascii_lowercase())
    }

    pub fn is_restored(&self) -> bool {
        self.restored
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended
    }

    /// Takes the operator's word that the users are right.
    pub fn confirm(&mut self) -> io::Result<()> {
        let was = (self.restored, self.suspended);
        (self.restored, self.suspended) = (false, false);
        self.rewrite().inspect_err(|_| (self.restored, self.suspended) = was)
    }

    /// Writes the users again if the file is gone or empty, since those in memory may be the last.
    pub fn replace_if_deleted(&mut self) -> io::Result<()> {
        self.link.iter().try_for_each(|link| durable::keep_link(link, &self.path))?;
        let file = durable::unless_absent(&self.path, self.path.metadata())?;
        if file.map_or(self.accounts.is_empty(), |it| !it.is_file() || it.len() > 0) {
            return Ok(());
        }
        tracing::warn!("{} is gone or empty, so the node writes it again", self.path.display());
        self.rewrite()
    }

    /// Leaves one plain JSON object, as other programs expect.
    pub fn compact(&mut self) -> io::Result<()> {
        self.replace_if_deleted()?;
        // Somebody may have put another file there, which the next start must see.
        let has_changes = self.changes.is_some_and(|changes| changes > 0);
        let is_torn = || {
            self.is_cut() && self.path.is_file() && load(&self.path, &mut Accounts::new()).is_err()
        };
        if has_changes && self.revoked_tokens.has_seen(&self.path.metadata()?) || is_torn() {
            self.rewrite()
        } else {
            Ok(())
        }
    }

    pub fn is_revoked(&self, token_hash: &str) -> bool {
        self.revoked_tokens.is_revoked(token_hash)
    }

    /// How many users have ever been revoked.
    pub fn revocations(&self) -> u64 {
        self.revocations
    }

    pub fn digest(&self) -> [u8; 16] {
        self.revoked_tokens.digest()
    }

    pub fn revoked(&self) -> &base::Set<String> {
        self.revoked_tokens.revoked()
    }

    /// Lists these as revoked, in memory even if that fails on the disk. It removes no user.
    pub fn list_revoked(&mut self, token_hashes: &[String]) -> io::Result<()> {
        self.revoked_tokens.revoke(token_hashes)
    }

    /// The same, where nobody waits for an answer.
    pub fn list_or_warn(&mut self, token_hashes: &[String]) {
        let listed = self.list_revoked(token_hashes);
        listed.unwrap_or_else(|error| tracing::warn!(%error, "cannot list revoked tokens"));
    }

    /// The admin token that the data folder last saw.
    pub fn admin(&self) -> Option<&Admin> {
        self.revoked_tokens.admin()
    }

    /// Revokes the admin token that this one replaces.
    pub fn set_admin(&mut self, admin: Admin) {
        if !self.is_inherited
            && let Err(error) = self.revoked_tokens.set_admin(admin, &self.era)
        {
            tracing::warn!(%error, "cannot record the admin token; a backup could revive the last");
        }
    }

    /// Whether the data folder is emptied or a copy, and has yet to be checked against the network.
    pub fn is_unchecked(&self) -> bool {
        self.revoked_tokens.is_unchecked()
    }

    pub fn note_checked(&mut self) {
        if self.revoked_tokens.note_checked() {
            self.seal();
        }
    }

    /// Adds or changes a user, once that is on disk.
    pub fn put(&mut self, account: Account) -> io::Result<()> {
        self.tidy()?;
        let change = Change::Put(account);
        self.append(&change)?;
        change.apply(&mut self.accounts);
        Ok(())
    }

    /// Revokes a user, once that is on disk. A full disk has room set aside for it.
    pub fn remove(&mut self, account: Account) -> io::Result<()> {
        let successions = account.lost_tokens.iter().map(|it| succession(it));
        // A retry of a sign-up would make its token again, for another user.
        let devices = account.devices.into_keys().filter(|_| account.sign_up.is_some());
        let hashes = [account.token_hash].into_iter().chain(devices);
        self.revoked_tokens.revoke(&Vec::from_iter(successions.chain(hashes)))?;
        if let Err(error) = self.tidy()
            && !fs::read(&self.path)?.ends_with(b"\n")
        {
            return Err(error);
        }
        let change = Change::Remove(account.profile.name);
        self.append(&change)?;
        self.revocations += 1;
        self.set_mark()?;
        change.apply(&mut self.accounts);
        self.seal();
        Ok(())
    }

    fn tidy(&mut self) -> io::Result<()> {
        let is_due = self.changes.is_none_or(|changes| changes > self.accounts.len().max(64));
        if is_due || self.slack == 0 || self.is_cut() { self.rewrite() } else { Ok(()) }
    }

    /// Whether something else has removed the file or its end, so that no line can follow.
    fn is_cut(&self) -> bool {
        let Ok(file) = self.path.metadata() else { return true };
        file.is_file()
            && !self.revoked_tokens.has_seen(&file)
            && fs::read(&self.path).is_ok_and(|it| !it.ends_with(b"\n"))
    }

    fn set_mark(&mut self) -> io::Result<Birth> {
        let (listed_bytes, era) = (self.revoked_tokens.listed_bytes(), self.era.clone());
        self.mark.set(Reached { revocations: self.revocations, listed_bytes, era })
    }

    /// The file has no revoked token, so the next start will trust it even if this fails.
    fn seal(&mut self) {
        if !self.is_inherited
            && let Err(error) = self.revoked_tokens.seal(&self.era)
        {
            tracing::warn!(%error, "cannot note in the data folder that {FILE} has changed");
        }
    }

    fn append(&mut self, change: &Change) -> io::Result<()> {
        let (line, changes) = (json::encode(change) + "\n", self.changes.take());
        self.revoked_tokens.watch(&self.path, || {
            if matches!(change, Change::Put(_)) {
                revoked_tokens::reserve(&revoked_tokens::open_to_append(&self.path)?, line.len())?;
            }
            revoked_tokens::append(&self.path, &line)
        })?;
        self.changes = changes.map(|changes| changes + 1);
        self.slack = self.slack.saturating_sub(line.len() as u64);
        Ok(())
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let mark = Some(self.set_mark()?);
        let mut snapshot = Snapshot {
            format: FORMAT,
            users: self.accounts.values().collect(),
            restored: self.restored,
            suspended: self.suspended,
            birth: None,
            mark,
            revocations: self.revocations,
            era: Some(self.era.clone()),
            written: None,
        };
        let fill = |file: &mut fs::File| {
            snapshot.birth = Some(Birth::of(&file.metadata()?));
            let mut writer = io::BufWriter::new(&*file);
            serde_json::to_writer(&mut writer, &snapshot)?;
            writer.write_all(b"\n").and_then(|()| writer.flush())?;
            self.slack = MIN_SLACK.max(file.metadata()?.len());
            revoked_tokens::reserve(file, 0)
        };
        self.changes = None;
        self.revoked_tokens.watch(&self.path, || durable::replace(&self.path, fill))?;
        (self.changes, self.is_inherited) = (Some(0), false);
        self.seal();
        Ok(())
    }
}

/// The users in `home`, revoked ones too. It changes nothing.
pub fn read(home: &Path) -> Result<Accounts> {
    let (path, mut accounts) = (home.join(FILE), Accounts::new());
    if durable::exists(&path)? {
        load(&path, &mut accounts).with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(accounts)
}

/// Returns the snapshot, less its users, and with the revocations since counted in.
fn load(path: &Path, accounts: &mut Accounts) -> Result<Snapshot> {
    let text = match before_torn_line(&fs::read(path)?) {
        Some(text) => text.to_owned(),
        None => durable::read_text(path)?,
    };
    let mut values = serde_json::Deserializer::from_str(&text).into_iter();
    let mut snapshot: Snapshot = values.next().context("it is empty")??;
    let format = snapshot.format;
    ensure!((1..=FORMAT).contains(&format), "its format is {format}, not {FORMAT}");
    snapshot.users.drain(..).for_each(|account| Change::Put(account).apply(accounts));
    for line in
        text[values.byte_offset()..].split_inclusive('\n').filter(|it| !it.trim().is_empty())
    {
        match serde_json::from_str(line) {
            Ok(change) => {
                snapshot.revocations += u64::from(matches!(change, Change::Remove(_)));
                change.apply(accounts);
            }
            // A crash tore it, so it was never confirmed.
            Err(_) if !line.ends_with('\n') => {}
            Err(error) => {
                return Err(error).context("a change after the list of users is damaged");
            }
        }
    }
    Ok(snapshot)
}

/// The rest of a file whose last line a power cut has left with zeros, or with half of a letter.
fn before_torn_line(bytes: &[u8]) -> Option<&str> {
    let line = bytes.split_inclusive(|byte| *byte == b'\n').next_back()?;
    let rest = str::from_utf8(&bytes[..bytes.len() - line.len()]).ok()?;
    let is_torn = line.contains(&0) || !line.ends_with(b"\n") && str::from_utf8(line).is_err();
    (is_torn && !rest.is_empty()).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn account(name: &str) -> Account {
        let profile = Profile { name: name.into(), ..Profile::default() };
        Account::new(profile, format!("{:064x}", fastrand::u64(..)))
    }

    fn names(file: &UserFile) -> Vec<String> {
        file.accounts().map(|account| account.profile.name.clone()).collect()
    }

    #[test]
    fn changes_survive_restarts_and_torn_lines_and_cost_little_to_write() {
        let (home, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let open = || UserFile::open(home.path(), home.path()).unwrap();
        let (mut file, mut rewrites) = (open(), 0);
        for round in 1..=400 {
            let name = format!("u{}", rng.u8(..50));
            match file.get(&name).cloned() {
                Some(account) => file.remove(account).unwrap(),
                None => file.put(account(&name)).unwrap(),
            }
            rewrites += usize::from(file.changes.unwrap() <= 1);
            if round % 100 == 0 {
                let tear = || revoked_tokens::append(&file.path, r#"{"put":{"prof"#);
                file.revoked_tokens.watch(&file.path, tear).unwrap();
                let reopened = open();
                assert_eq!((names(&reopened), reopened.restored), (names(&file), false));
                file = reopened;
            }
        }
        assert_eq!(rewrites, 8);
    }

    #[test]
    fn one_large_users_changes_do_not_swell_the_file() {
        let (home, large) = (tempfile::tempdir().unwrap(), account(&"x".repeat(1 << 20)));
        let mut file = UserFile::open(home.path(), home.path()).unwrap();
        (0..16).for_each(|_| file.put(large.clone()).unwrap());
        assert!(file.path.metadata().unwrap().len() < 8 << 20);
    }

    #[test]
    fn a_last_line_with_zeros_or_half_a_letter_costs_no_confirmed_change() {
        for torn in [&b"{\"put\":\"\xe3\x82"[..], b"\0\0\0\x82x\"}}\n", b"\0\0"] {
            let home = tempfile::tempdir().unwrap();
            let open = || UserFile::open(home.path(), home.path()).unwrap();
            let (mut file, revoked) = (open(), account("eve").token_hash);
            file.put(account("ada")).unwrap();
            file.list_revoked(std::slice::from_ref(&revoked)).unwrap();
            for path in [file.path, home.path().join("revoked-tokens")] {
                revoked_tokens::open_to_append(&path).unwrap().write_all(torn).unwrap();
            }
            assert_eq!(names(&open()), ["ada"]);
            assert!(open().is_revoked(&revoked));
        }
    }

    #[test]
    fn an_upgrade_that_cannot_write_beside_the_config_keeps_nobody_out() {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join(KEYS_FOLDER)).unwrap();
        let old = serde_json::json!({"format": 1, "users": [account("ada")]}).to_string();
        fs::write(home.path().join(FILE), &old).unwrap();
        // Even root can make no mark there, as the path would be too long.
        let cramped = home.path().join("./".repeat((4060 - home.path().as_os_str().len()) / 2));
        for _ in 0..2 {
            let mut file = UserFile::open(&cramped, home.path()).unwrap();
            file.set_admin(Admin { node: base::NodeId([1; 32]), token_hash: "0".into() });
            assert_eq!(fs::read_to_string(&file.path).unwrap(), old);
            assert_eq!((file.accounts().len(), file.suspended), (1, false));
        }
    }

    #[test]
    fn a_kill_just_after_a_change_is_not_taken_for_a_restore() {
        let home = tempfile::tempdir().unwrap();
        let open = || UserFile::open(home.path(), home.path()).unwrap();
        let mut file = open();
        file.put(account("ada")).unwrap();
        let (note, mut at_the_kill) = (home.path().join("users-written"), Vec::new());
        let change = || {
            revoked_tokens::append(
                &file.path,
                &(json::encode(&Change::Put(account("bob"))) + "\n"),
            )?;
            fs::read(&note).map(|bytes| at_the_kill = bytes)
        };
        file.revoked_tokens.watch(&file.path, change).unwrap();
        fs::write(&note, at_the_kill).unwrap();
        let file = open();
        assert_eq!((file.accounts().len(), file.restored, file.suspended), (2, false, false));
    }
}
