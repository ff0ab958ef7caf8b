//! Accounts, with their rooms and read marks. The users' log has their keys too, and says whose each is.
//!
//! It lies beside the config, with all else that an operator backs up.

use std::path::Path;

use anyhow::Result;
use base::Stamp;
use chat_store::Database;
use rooms::{AccountId, Saved};
use users::FormerLink;

use crate::attempt::Attempt;

pub const FILE: &str = users::ACCOUNTS_FILE;
/// `claims`, `missing`, `witnessed`, `first_nodes` and the tables of sign-ups are for what earlier releases wrote.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS owners (account TEXT PRIMARY KEY, user_key TEXT NOT NULL, user TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS owners_by_user ON owners (user COLLATE NOCASE);
    CREATE TABLE IF NOT EXISTS claims (user_key TEXT PRIMARY KEY, account TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS missing (account TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS witnessed (id INTEGER PRIMARY KEY, revocations INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS first_nodes (user_key TEXT PRIMARY KEY, node BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS admin (user_key TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS retired (user TEXT NOT NULL, export TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS retired_by_user ON retired (user);
    CREATE TABLE IF NOT EXISTS retried (user BLOB, call BLOB, number INTEGER NOT NULL, PRIMARY KEY (user, call));
    CREATE TABLE IF NOT EXISTS sign_ups (hash BLOB PRIMARY KEY, uses INTEGER NOT NULL, expires INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS sign_up_series (hash BLOB PRIMARY KEY, series TEXT NOT NULL);
";
/// So many former accounts are kept for each user's name.
const MAX_RETIRED: u32 = 16;
/// The latest so many retried calls of each user are remembered.
const MAX_RETRIED: u32 = 1024;

pub struct Registry(pub Database);

/// The user whose an account is.
#[derive(Clone)]
pub struct Owner {
    /// A later user of the same name has another.
    pub key: String,
    pub name: String,
}

impl Registry {
    /// An empty file passes for a new one only if the users' log `has_keys`.
    pub fn open(path: &Path, has_keys: bool) -> Result<Self> {
        Database::open_plain(path, SCHEMA, has_keys).map(Self)
    }

    /// With those of retired accounts whose users have gone, and may be back. A damaged row has no account.
    pub fn owners(&self) -> Result<Vec<(Option<AccountId>, Owner)>> {
        self.0.all("SELECT account, user_key, user FROM owners", [], |row| {
            let [account, key, name] =
                [0, 1, 2].map(|at| row.get::<_, String>(at).unwrap_or_default());
            let account = account.parse().ok().filter(|_| !key.is_empty() && !name.is_empty());
            if account.is_none() {
                self.0.note_damage(format!("the table owners, with the user {name:?}"));
            }
            Ok((account, Owner { key, name }))
        })
    }

    pub fn owner_of(&self, account: AccountId) -> Result<Option<Owner>> {
        let sql = "SELECT user_key, user FROM owners WHERE account = ?";
        let owner = |row: &rusqlite::Row| Ok(Owner { key: row.get(0)?, name: row.get(1)? });
        Ok(self.0.sound("owners", sql, [account.to_string()], owner)?.pop())
    }

    /// A row goes only with an account that is retired, which the next start would do again.
    pub fn save(&self, row: Saved) -> Result<()> {
        match row.value {
            Some(_) => self.0.save(row),
            None => self.0.write_if_possible("DELETE FROM saved WHERE key = ?", [row.key]),
        }
    }

    /// The admin's key is their name. This notes it, and moves their account to a new one.
    pub fn follow_admin(&self, name: &str) -> Result<()> {
        [
            "UPDATE owners SET user_key = ?1, user = ?1 WHERE user_key != ?1 AND user_key IN admin
                AND ?1 NOT IN (SELECT user_key FROM owners)",
            "DELETE FROM admin WHERE user_key != ?1",
            "INSERT OR IGNORE INTO admin VALUES (?1)",
        ]
        .into_iter()
        .try_for_each(|sql| self.0.write(sql, [name]).map(drop))
    }

    /// Release 0.3.0 did not note who that is.
    pub fn knows_admin(&self) -> Result<bool> {
        Ok(!self.0.all("SELECT 1 FROM admin", [], |_| Ok(()))?.is_empty())
    }

    /// One of that release's accounts is filed under this name, and may be the admin's.
    pub fn add_former_admin(&self, name: &str) -> Result<()> {
        self.0.write("CREATE TABLE IF NOT EXISTS former_admins (name TEXT PRIMARY KEY)", [])?;
        self.0.write("INSERT OR IGNORE INTO former_admins VALUES (?)", [name]).map(drop)
    }

    pub fn former_admins(&self) -> Result<Vec<String>> {
        let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'former_admins'";
        if self.0.one(sql, [], |_| Ok(()))?.is_none() {
            return Ok(Vec::new());
        }
        self.0.sound("former_admins", "SELECT name FROM former_admins", [], |row| Ok(row.get(0)?))
    }

    pub fn forget_former_admins(&self) -> Result<()> {
        self.0.write_if_possible("DROP TABLE IF EXISTS former_admins", [])
    }

    /// A damaged row stays as it is.
    pub fn add_owner(&self, account: AccountId, Owner { key, name }: &Owner) -> Result<()> {
        let sql = "INSERT INTO owners VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET user_key = ?2, user = ?3
            WHERE typeof(user_key) = 'text' AND typeof(user) = 'text'";
        self.0.write(sql, (account.to_string(), key, name)).map(drop)
    }

    pub fn remove_owner(&self, account: AccountId) -> Result<()> {
        self.0.write("DELETE FROM owners WHERE account = ?", [account.to_string()]).map(drop)
    }

    /// Keeps the `export` of an account that is no longer served. A full disk need not stop rooms for this.
    pub fn retire(&self, user: &str, export: &str) -> Result<()> {
        self.0.write_if_possible("INSERT INTO retired VALUES (?, ?)", (user, export))?;
        let oldest = "DELETE FROM retired WHERE rowid IN
            (SELECT rowid FROM retired WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)";
        self.0.write_if_possible(oldest, (user, MAX_RETIRED))
    }

    /// The account is served again, or has moved.
    pub fn remove_retired(&self, user: &str, export: &str) -> Result<()> {
        self.0.write("DELETE FROM retired WHERE user = ? AND export = ?", (user, export)).map(drop)
    }

    /// The latest first.
    pub fn retired(&self, user: &str) -> Result<Vec<String>> {
        let sql = "SELECT export FROM retired WHERE user = ? ORDER BY rowid DESC";
        self.0.sound("retired", sql, [user], |row| Ok(row.get(0)?))
    }

    /// Returns false if a later try has overtaken it.
    pub fn note_attempt(&self, user_key: &str, Attempt { call, number }: Attempt) -> Result<bool> {
        let user: [u8; 8] =
            *blake3::hash(user_key.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes");
        let sql = "SELECT number FROM retried WHERE user = ? AND call = ?";
        let latest: Option<u32> =
            self.0.sound("retried", sql, (user, call), |row| Ok(row.get(0)?))?.pop();
        if number > latest.unwrap_or(1) {
            self.0.write("REPLACE INTO retried VALUES (?, ?, ?)", (user, call, number))?;
            let oldest = "DELETE FROM retried WHERE rowid IN
                (SELECT rowid FROM retried WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)";
            self.0.write(oldest, (user, MAX_RETRIED))?;
        }
        Ok(Some(number) >= latest)
    }

    /// The sign-up links of releases before 0.5.0.
    pub fn former_links(&self) -> Result<Vec<FormerLink>> {
        let sql =
            "SELECT hash, uses, expires, series FROM sign_ups LEFT JOIN sign_up_series USING (hash)
            WHERE series IS NOT ''";
        self.0.sound("sign_ups", sql, [], |row| {
            let series = row.get::<_, Option<String>>(3)?.map(|it| it.parse()).transpose();
            Ok(FormerLink {
                code: client::Id(row.get(0)?),
                uses: row.get(1)?,
                expires: Stamp(row.get::<_, i64>(2)?.cast_unsigned()),
                series: series.map_err(anyhow::Error::msg)?,
            })
        })
    }

    pub fn forget_links(&self) -> Result<()> {
        self.0.write_if_possible("DELETE FROM sign_ups", [])
    }
}

/// Fails if the file in `home` is too damaged to open. It changes nothing.
pub fn check(home: &Path) -> Result<()> {
    Database::check_plain(&home.join(FILE), SCHEMA)
}
