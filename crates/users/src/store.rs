//! The log on disk: `users.db`, a plain SQLite file with a row for each record, and `users.key`.
//!
//! The file is open only for one transaction. Whatever else has changed it meanwhile, be that a command, a
//! restore or a deletion, the node takes in its rows and adds those that it lacks. It removes only the key
//! of an account that has moved, and its seed.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{Identity, Stamp};
use rusqlite::{Connection, OpenFlags, OptionalExtension, TransactionBehavior};
use serde::{Deserialize, Serialize};

use crate::json;
use crate::log::{Id, Key, Replica, Standing, Time};
use crate::trust::boot_id;
use crate::users::Remedy;

pub const USERS_FILE: &str = "users.db";
pub const USERS_KEY_FILE: &str = "users.key";
const FORMAT: u32 = 1;
const SCHEMA: &str = "
    CREATE TABLE records (hash BLOB PRIMARY KEY, bytes BLOB NOT NULL, is_owed INTEGER NOT NULL);
    CREATE TABLE keys (key TEXT PRIMARY KEY);
    CREATE TABLE standing (id INTEGER PRIMARY KEY, whole_at INTEGER NOT NULL, is_suspect INTEGER NOT NULL,
        lacks_old_topic INTEGER NOT NULL);
";
/// Release 0.5.0 leaves this table alone, so it can still run on a file in which a command of this one has set a token.
const NOTES_SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, notes TEXT NOT NULL)";
/// For another program that has the file, such as a backup.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Store {
    home: PathBuf,
    /// Where `users.db` leads, if that is a symbolic link.
    target: Option<PathBuf>,
    /// The file as this node last read or wrote it.
    version: Option<Version>,
    /// It has the records up to this place, of which it calls these owed.
    saved: usize,
    owed: BTreeSet<usize>,
    standing: (Standing, bool),
    saved_remedy: Remedy,
    pub remedy: Remedy,
    /// The id of the key that seals.
    key: Option<Id>,
    /// The revocations that earlier releases published have yet to be read.
    pub lacks_old_topic: bool,
    /// Some file has the key, so that a later start can open what is sealed with it.
    pub has_key: bool,
}

type Version = (u64, u64, i64, i64);

#[derive(Default)]
struct Contents {
    keys: Vec<Key>,
    records: Vec<(Vec<u8>, bool)>,
    standing: Option<(Standing, bool)>,
    remedy: Option<Remedy>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Notes {
    /// As in the standing, unless 0.5.0 has written that since.
    whole_at: Option<Stamp>,
    /// The id of the machine's boot then, and its uptime.
    boot: Option<(String, Duration)>,
    remedy: Remedy,
}

/// The secret that has this id, as `sibling add` takes it.
pub fn read_secret(home: &Path, id: Id) -> Result<String> {
    let path = home.join(USERS_KEY_FILE);
    let key = read_key(&path)?.filter(|it| it.id() == id);
    let problem = || format!("{} is not the key that the node runs with", path.display());
    Ok(json::encode(&key.with_context(problem)?))
}

/// Gives a new node its key at once, so that its first backup has it. Returns the file, if it made one.
pub fn create_key(home: &Path, identity: &Identity) -> Result<Option<PathBuf>> {
    let path = home.join(USERS_KEY_FILE);
    if durable::exists(&path)? || durable::exists(&home.join(USERS_FILE))? {
        return Ok(None);
    }
    write_key(&path, &new_key(identity)).map(|()| Some(path))
}

impl Store {
    /// Changes nothing. A folder without a key gets a new one, which the first save writes.
    pub fn load(home: &Path, identity: &Identity) -> Result<(Self, Replica)> {
        let (path, key) = (home.join(USERS_FILE), read_key(&home.join(USERS_KEY_FILE))?);
        let version = version(&path)?;
        let remedy = "it is left as it is; if it is damaged, move it away, and the node reads its users from the network";
        let contents = version.map(|_| read(&connect(&path)?)).transpose();
        let contents =
            contents.with_context(|| format!("cannot read {}; {remedy}", path.display()))?;
        let Contents { keys, records, standing, remedy } = contents.unwrap_or_default();
        let remedy = remedy.unwrap_or(Remedy { is_secret_exposed: true, ..Remedy::default() });
        let mut keys = Vec::from_iter(
            key.iter().cloned().chain(keys.into_iter().filter(|it| Some(it) != key.as_ref())),
        );
        let all = keys.clone();
        keys.retain(|it| !is_replaced(it, &all));
        ensure!(
            keys.iter().all(|it| it.log == keys[0].log),
            "{USERS_KEY_FILE} is of other users than {}; put the right one there, or move it away",
            path.display()
        );
        let (has_key, key) = (!keys.is_empty(), key.map(|it| it.id()));
        keys.extend((!has_key).then(|| new_key(identity)));
        let standing = standing.unwrap_or((Standing::at(keys[0].made), true));
        let mut replica = Replica::new(identity.clone(), keys, standing.0);
        records.iter().for_each(|(bytes, is_owed)| _ = replica.insert(bytes, *is_owed));
        let store = Self {
            home: home.into(),
            target: path.is_symlink().then(|| path.canonicalize()).transpose()?,
            version,
            saved: replica.log.len(),
            owed: replica.owed().clone(),
            standing,
            saved_remedy: remedy,
            remedy,
            key,
            lacks_old_topic: standing.1,
            has_key,
        };
        Ok((store, replica))
    }

    /// Whether the files have all, but that they may take their copy for older by `slack`.
    pub fn is_current(&self, replica: &Replica, slack: Duration) -> bool {
        let (saved, now) = (self.standing.0, replica.standing);
        self.saved == replica.log.len()
            && self.owed == *replica.owed()
            && self.key == Some(replica.keys[0].id())
            && self.saved_remedy == self.remedy
            && (saved.is_suspect, self.standing.1) == (now.is_suspect, self.lacks_old_topic)
            && (saved.whole_at.wall..=saved.whole_at.wall + slack).contains(&now.whole_at.wall)
            && saved.whole_at.uptime.is_some() == now.whole_at.uptime.is_some()
            && version(&self.home.join(USERS_FILE))
                .is_ok_and(|it| it.is_some() && it == self.version)
            && self.home.join(USERS_KEY_FILE).exists()
    }

    pub fn has_saved(&self, replica: &Replica) -> bool {
        self.saved == replica.log.len()
    }

    /// Saves all of `replica`, which gains what else the file has. It gains the `new` records only if that succeeds.
    pub fn save(&mut self, replica: &mut Replica, new: &[Vec<u8>]) -> Result<()> {
        let (key, path) = (self.home.join(USERS_KEY_FILE), self.home.join(USERS_FILE));
        if !durable::exists(&key)? {
            write_key(&key, &replica.keys[0])?;
            self.has_key = true;
        }
        self.write(&path, replica, new)
            .with_context(|| format!("cannot save {}", path.display()))?;
        // It follows the database, which has what was read under the old key.
        if self.key != Some(replica.keys[0].id()) {
            if read_key(&key).is_ok_and(|it| it.is_some_and(|it| is_replaced(&it, &replica.keys))) {
                write_key(&key, &replica.keys[0])?;
            }
            self.key = Some(replica.keys[0].id());
        }
        Ok(())
    }

    fn write(&mut self, path: &Path, replica: &mut Replica, new: &[Vec<u8>]) -> Result<()> {
        self.target.iter().try_for_each(|target| durable::keep_link(path, target))?;
        if !path.try_exists()? {
            let path = self.target.as_deref().unwrap_or(path);
            File::options().write(true).create_new(true).mode(0o600).open(path)?;
        }
        let mut connection = connect(path)?;
        connection.pragma_update(None, "synchronous", "EXTRA")?;
        connection.pragma_update(None, "secure_delete", "ON")?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if version(path)? != self.version.take() {
            let Contents { keys, records, remedy, .. } = read(&transaction)?;
            let is_own = |it: &Key| it.log == replica.keys[0].log || is_replaced(it, &replica.keys);
            ensure!(keys.iter().all(is_own), "it is of other users");
            records.iter().for_each(|(bytes, is_owed)| _ = replica.insert(bytes, *is_owed));
            self.remedy.merge(remedy.unwrap_or_default());
            self.saved = 0;
        }
        if format(&transaction)? == 0 {
            transaction.execute_batch(SCHEMA)?;
            transaction.pragma_update(None, "user_version", FORMAT)?;
        }
        for key in &replica.keys {
            transaction.execute("INSERT OR IGNORE INTO keys VALUES (?)", [json::encode(key)])?;
        }
        let standing = (replica.standing, self.lacks_old_topic);
        let Standing { whole_at: Time { wall: whole_at, uptime }, is_suspect } = standing.0;
        let values = (whole_at.0.cast_signed(), is_suspect, self.lacks_old_topic);
        transaction.execute("REPLACE INTO standing VALUES (0, ?, ?, ?)", values)?;
        let notes =
            Notes { whole_at: Some(whole_at), boot: boot_id().zip(uptime), remedy: self.remedy };
        transaction.execute_batch(NOTES_SCHEMA)?;
        transaction.execute("REPLACE INTO notes VALUES (0, ?)", [json::encode(&notes)])?;

        let changed = self.owed.symmetric_difference(replica.owed()).copied();
        let places = changed.filter(|it| *it < self.saved).chain(self.saved..replica.log.len());
        let rows = places.map(|it| (replica.log.bytes(it), replica.owed().contains(&it)));
        let mut put = transaction.prepare(
            "INSERT INTO records VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET is_owed = ?3 WHERE is_owed != ?3",
        )?;
        for (bytes, is_owed) in rows.chain(new.iter().map(|it| (&it[..], true))) {
            put.execute((checksum(bytes), bytes, is_owed))?;
        }
        drop(put);
        for bytes in replica.log.erased() {
            transaction.execute("DELETE FROM records WHERE hash = ?", [checksum(&bytes)])?;
        }
        transaction.commit()?;

        new.iter().for_each(|bytes| _ = replica.insert(bytes, true));
        (self.saved, self.owed) = (replica.log.len(), replica.owed().clone());
        (self.standing, self.saved_remedy, self.has_key) = (standing, self.remedy, true);
        self.version = version(path).unwrap_or_default();
        Ok(())
    }
}

/// It may write, so as to undo a transaction in which the node was killed.
fn connect(path: &Path) -> Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(PATIENCE)?;
    Ok(connection)
}

/// Zero for an empty file.
fn format(connection: &Connection) -> Result<u32> {
    Ok(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

fn read(connection: &Connection) -> Result<Contents> {
    let format = format(connection)?;
    ensure!(format <= FORMAT, "a later release has written it");
    if format == 0 {
        let tables: u32 =
            connection.query_one("SELECT count(*) FROM sqlite_schema", [], |it| it.get(0))?;
        ensure!(tables == 0, "it is some other database");
        return Ok(Contents::default());
    }
    // The standing is read first, since a running node may add records meanwhile.
    let sql = "SELECT whole_at, is_suspect, lacks_old_topic FROM standing";
    let standing = connection.query_one(sql, [], |row| {
        let whole_at = Stamp(row.get::<_, i64>(0)?.cast_unsigned()).into();
        Ok((Standing { whole_at, is_suspect: row.get(1)? }, row.get(2)?))
    });
    let (mut standing, mut lacks_old_topic) = standing.optional()?.context("it lacks a row")?;
    let Notes { whole_at, boot, mut remedy } = read_notes(connection)?;
    if whole_at == Some(standing.whole_at.wall) {
        standing.whole_at.uptime =
            boot.filter(|it| Some(&it.0) == boot_id().as_ref()).map(|it| it.1);
    } else {
        // A node of 0.5.0 could also go back to 0.4.0, and revoke there.
        (remedy.is_secret_exposed, lacks_old_topic) = (true, true);
    }
    let verdict: String =
        connection.query_one("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(verdict == "ok", "{}", verdict.replace('\n', " "));
    let key = |row: &rusqlite::Row| {
        serde_json::from_str(&row.get::<_, String>(0)?).context("a key is damaged")
    };
    let keys = connection
        .prepare("SELECT key FROM keys ORDER BY rowid DESC")?
        .query_and_then([], key)?
        .collect::<Result<_>>()?;
    let record = |row: &rusqlite::Row| {
        let (hash, bytes): ([u8; 16], Vec<u8>) = (row.get(0)?, row.get(1)?);
        ensure!(hash == checksum(&bytes), "a record fails its checksum");
        Ok((bytes, row.get(2)?))
    };
    let sql = "SELECT hash, bytes, is_owed FROM records ORDER BY rowid";
    let records = connection.prepare(sql)?.query_and_then([], record)?.collect::<Result<_>>()?;
    let standing = Some((standing, lacks_old_topic));
    Ok(Contents { keys, records, standing, remedy: Some(remedy) })
}

fn read_notes(connection: &Connection) -> Result<Notes> {
    if !connection.table_exists(None, "notes")? {
        return Ok(Notes::default());
    }
    let notes: String = connection.query_one("SELECT notes FROM notes", [], |row| row.get(0))?;
    serde_json::from_str(&notes).context("its notes are damaged")
}

fn checksum(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes")
}

fn version(path: &Path) -> Result<Option<Version>> {
    let version = |it: Metadata| (it.ino(), it.len(), it.ctime(), it.ctime_nsec());
    Ok(durable::unless_absent(path, path.metadata())?.map(version))
}

fn is_replaced(key: &Key, all: &[Key]) -> bool {
    all.iter().any(|it| it.has_replaced(key))
}

fn new_key(identity: &Identity) -> Key {
    Key::new(identity, crate::random(), clock::wall_clock())
}

fn read_key(path: &Path) -> Result<Option<Key>> {
    let Some(bytes) = durable::read_if_there(path)? else { return Ok(None) };
    // A parser's error could quote the secret.
    let key = durable::decode_text(&bytes).ok().and_then(|it| serde_json::from_str(&it).ok());
    let remedy = format!("restore it, or move it away if {USERS_FILE} is there");
    key.map(Some).with_context(|| format!("{} is damaged; {remedy}", path.display()))
}

fn write_key(path: &Path, key: &Key) -> Result<()> {
    durable::write_private(path, (json::encode(key) + "\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
