//! What nothing could bring back: accounts' keys, whose they are, and the codes for signing up.
//!
//! It lies beside the config, with all else that an operator backs up.

use std::path::Path;

use anyhow::Result;
use base::{NodeId, Stamp};
use chat_store::{Database, integer};
use rooms::AccountId;
use rusqlite::Params;
use users::{OpenLinks, SignUp};

pub const FILE: &str = users::ACCOUNTS_FILE;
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

pub struct Registry(pub Database);

/// The user whose an account is.
#[derive(Clone)]
pub struct Owner {
    /// A later user of the same name has another.
    pub key: String,
    pub name: String,
}

impl Registry {
    pub fn open(path: &Path) -> Result<Self> {
        Database::open_image(path, SCHEMA).map(Self)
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

    /// The accounts that are noted as missing their users: all, or those of one `name`.
    pub fn missing(&self, name: Option<&str>) -> Result<Vec<(AccountId, Owner)>> {
        match name {
            Some(name) => self.owners_where(
                "user = ? COLLATE NOCASE AND EXISTS (SELECT 1 FROM missing WHERE account = owners.account)",
                [name],
            ),
            None => self.owners_where("account IN missing", []),
        }
    }

    pub fn set_missing(&self, account: AccountId, is_missing: bool) -> Result<()> {
        let sql = match is_missing {
            true => "INSERT OR IGNORE INTO missing VALUES (?)",
            false => "DELETE FROM missing WHERE account = ?",
        };
        self.0.write(sql, [account.to_string()]).map(drop)
    }

    /// How many users had been revoked when this file last followed.
    pub fn witnessed(&self) -> Result<u64> {
        let read = |row: &rusqlite::Row| Ok(row.get::<_, u32>(0).unwrap_or(0).into());
        Ok(self.0.one("SELECT revocations FROM witnessed", [], read)?.unwrap_or(0))
    }

    /// A file that lags only passes no account by name, so a full disk need not stop rooms for this.
    pub fn set_witnessed(&self, revocations: u64) -> Result<()> {
        if self.witnessed()? != revocations {
            self.0.write_if_possible(
                "REPLACE INTO witnessed VALUES (0, ?)",
                [integer(revocations)],
            )?;
        }
        Ok(())
    }

    /// Whether the owner with this `key` has had an account only under that key of the `node`.
    pub fn began_on(&self, key: &str, node: NodeId) -> Result<bool> {
        let sql = "SELECT 1 FROM first_nodes WHERE user_key = ? AND node = ?";
        Ok(self.0.one(sql, (key, node.0), |_| Ok(()))?.is_some())
    }

    /// Earlier releases did not note that, so their owners are taken to be this `node`'s.
    pub fn claim_owners(&self, node: NodeId) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO first_nodes SELECT user_key, ? FROM owners";
        self.0.write_if_possible(sql, [node.0])
    }

    /// The user with this `key` is missing, and gets the account back if they return.
    pub fn add_claim(&self, key: &str, account: AccountId) -> Result<()> {
        self.0.write("REPLACE INTO claims VALUES (?, ?)", (key, account.to_string())).map(drop)
    }

    /// The keys of the users who have had the account.
    pub fn claimants(&self, account: AccountId) -> Result<Vec<String>> {
        let sql = "SELECT user_key FROM claims WHERE account = ?";
        self.0.sound("claims", sql, [account.to_string()], |row| Ok(row.get(0)?))
    }

    pub fn owner_of(&self, account: AccountId) -> Result<Option<(AccountId, Owner)>> {
        Ok(self.owners_where("account = ?", [account.to_string()])?.pop())
    }

    pub fn claimed_by(&self, key: &str) -> Result<Option<(AccountId, Owner)>> {
        let condition = "account = (SELECT account FROM claims WHERE user_key = ?)";
        Ok(self.owners_where(condition, [key])?.pop())
    }

    fn owners_where(
        &self,
        condition: &str,
        values: impl Params,
    ) -> Result<Vec<(AccountId, Owner)>> {
        let sql = format!("SELECT account, user_key, user FROM owners WHERE {condition}");
        self.0.sound("owners", &sql, values, |row| {
            let account = row.get::<_, String>(0)?.parse().map_err(anyhow::Error::msg)?;
            Ok((account, Owner { key: row.get(1)?, name: row.get(2)? }))
        })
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

    pub fn add_owner(
        &self,
        account: AccountId,
        Owner { key, name }: &Owner,
        node: NodeId,
    ) -> Result<()> {
        self.0.write("INSERT OR IGNORE INTO first_nodes VALUES (?, ?)", (key, node.0))?;
        self.set_missing(account, false)?;
        self.0
            .write("REPLACE INTO owners VALUES (?, ?, ?)", (account.to_string(), key, name))
            .map(drop)
    }

    pub fn remove_owner(&self, account: AccountId) -> Result<()> {
        self.0.write("DELETE FROM owners WHERE account = ?", [account.to_string()]).map(drop)
    }

    /// Keeps the `export` of an account that is no longer served.
    pub fn retire(&self, user: &str, export: &str) -> Result<()> {
        self.0.write("INSERT INTO retired VALUES (?, ?)", (user, export))?;
        let oldest = "DELETE FROM retired WHERE rowid IN
            (SELECT rowid FROM retired WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)";
        self.0.write(oldest, (user, MAX_RETIRED)).map(drop)
    }

    /// The account is served again.
    pub fn reinstate(&self, user: &str, export: &str) -> Result<()> {
        self.0.write("DELETE FROM retired WHERE user = ? AND export = ?", (user, export)).map(drop)
    }

    /// The latest first.
    pub fn retired(&self, user: &str) -> Result<Vec<String>> {
        let sql = "SELECT export FROM retired WHERE user = ? ORDER BY rowid DESC";
        self.0.sound("retired", sql, [user], |row| Ok(row.get(0)?))
    }

    pub fn add_sign_up(&self, code: &str, uses: u32, expires: Stamp, series: &str) -> Result<()> {
        self.0.write(
            "INSERT INTO sign_ups VALUES (?, ?, ?)",
            (hash(code), uses, integer(expires.0)),
        )?;
        self.0.write("INSERT INTO sign_up_series VALUES (?, ?)", (hash(code), series)).map(drop)
    }

    /// Earlier releases gave their codes no series. They join this one, or with `None` one that is never open.
    pub fn claim_sign_ups(&self, series: Option<String>) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO sign_up_series SELECT hash, ? FROM sign_ups";
        self.0.write(sql, [series.unwrap_or_default()]).map(drop)
    }

    /// The next use that this file has left for `code`, if that is of an open series. It may be spent.
    pub fn next_sign_up(&self, code: &str, now: Stamp, open: &OpenLinks) -> Result<Option<SignUp>> {
        let sql = "SELECT uses FROM sign_ups JOIN sign_up_series USING (hash)
            WHERE hash = ? AND uses > 0 AND expires > ? AND series IN (?, ?)";
        let hash = hash(code);
        let values = (hash, integer(now.0), &open.series, &open.inherited);
        let found = self.0.sound("sign_ups", sql, values, |row| {
            let left: u32 = row.get(0)?;
            let use_hash = blake3::keyed_hash(&hash, &left.to_le_bytes()).to_string();
            Ok(SignUp { code_hash: hex::encode(hash), use_hash })
        });
        Ok(found?.pop())
    }

    /// Goes past a use that is spent.
    pub fn skip_sign_up(&self, code: &str) -> Result<()> {
        self.0.write("UPDATE sign_ups SET uses = uses - 1 WHERE hash = ?", [hash(code)]).map(drop)
    }

    /// The hashes of the codes that have uses left.
    pub fn open_sign_ups(&self) -> Result<Vec<String>> {
        let sql = "SELECT lower(hex(hash)) FROM sign_ups WHERE uses > 0";
        self.0.all(sql, [], |row| Ok(row.get(0)?))
    }

    pub fn close_sign_ups(&self) -> Result<()> {
        self.0.write("DELETE FROM sign_ups", []).map(drop)
    }
}

/// Fails if the file in `home` is too damaged to open. It changes nothing.
pub fn check(home: &Path) -> Result<()> {
    Database::check_image(&home.join(FILE), SCHEMA)
}

fn hash(code: &str) -> [u8; 32] {
    blake3::hash(code.as_bytes()).into()
}
