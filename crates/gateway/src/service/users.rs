//! The admin, and the users whom the admin creates. Only hashes of their tokens are kept.

use std::collections::HashMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::{fs, io};

use anyhow::{Context, ensure};
use client::{Code, Refusal};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::invalid;
use super::limits::{Pool, Pools, RateLimit, Share};
use super::mailbox::Mailbox;
use crate::{Config, Token};

const FILE: &str = "users.json";
const FORMAT: u32 = 1;
const MAX_USERS: usize = 100_000;
const MAX_NAME: usize = 32;
const NAME_RULE: &str = "a name is 1 to 32 letters, digits, '-' or '_', and starts with a letter";

/// What the admin chooses about a user.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub name: String,
    /// Requests a second.
    pub rate: Option<NonZero<u32>>,
    /// Requests at once, after a pause.
    pub burst: Option<NonZero<u32>>,
}

pub struct User {
    pub name: String,
    pub is_admin: bool,
    pub(super) rate: Option<RateLimit>,
    /// From 1 up. It means nothing after a restart.
    pub number: u32,
    pub connections: Arc<Share>,
    pub(super) subscriptions: Arc<Share>,
    pub(super) in_flight: Arc<Share>,
    /// `None` for the admin.
    pub(super) buffers: Option<Arc<Share>>,
    /// The bytes of the longest page lately.
    pub(super) recent_page: AtomicUsize,
    /// The mailboxes of open sessions. `None` once revoked.
    mailboxes: Mutex<Option<Vec<Weak<Mailbox>>>>,
}

impl User {
    fn new(profile: &Profile, is_admin: bool, config: &Config, pools: &Pools) -> Arc<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        let share = |pool: &Arc<Pool>, most| pool.share(if is_admin { usize::MAX } else { most });
        let rate = profile.rate.map_or(0, |rate| rate.get() as usize);
        Arc::new(Self {
            name: profile.name.clone(),
            is_admin,
            rate: profile.rate.zip(profile.burst).map(|(rate, burst)| RateLimit::new(rate, burst)),
            number: MADE.fetch_add(1, Relaxed) + 1,
            connections: share(&pools.connections, config.user_connections.get().max(rate)),
            subscriptions: share(&pools.subscriptions, config.user_subscriptions.get().max(rate)),
            in_flight: share(&pools.in_flight, pools.in_flight.quarter()),
            buffers: (!is_admin).then(|| pools.buffers.share(pools.buffers.quarter())),
            recent_page: AtomicUsize::new(0),
            mailboxes: Mutex::new(Some(Vec::new())),
        })
    }

    /// Arranges for `mailbox` to be closed when this user is revoked.
    pub(super) fn enrol(&self, mailbox: &Arc<Mailbox>) -> Result<(), Refusal> {
        let mut mailboxes = self.mailboxes.lock();
        let mailboxes = mailboxes.as_mut().ok_or_else(revoked)?;
        if mailboxes.len() == mailboxes.capacity() {
            mailboxes.retain(|mailbox| mailbox.strong_count() > 0);
            mailboxes.reserve(mailboxes.len());
        }
        mailboxes.push(Arc::downgrade(mailbox));
        Ok(())
    }

    fn revoke(&self) {
        let mailboxes = self.mailboxes.lock().take().unwrap_or_default();
        mailboxes.iter().filter_map(Weak::upgrade).for_each(|mailbox| mailbox.close(revoked()));
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    format: u32,
    users: Vec<Account>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Account {
    profile: Profile,
    token_hash: String,
}

pub struct Users {
    path: PathBuf,
    admin_name: String,
    config: Config,
    pools: Pools,
    /// Locked while the file is written, which never holds up `by_token_hash`.
    accounts: Mutex<Vec<Account>>,
    by_token_hash: RwLock<HashMap<String, Arc<User>>>,
}

impl Users {
    pub(super) fn open(config: &Config, home: &Path, pools: Pools) -> anyhow::Result<Self> {
        ensure!(is_name(&config.admin_name), "api.admin_name: {NAME_RULE}");
        let path = home.join(FILE);
        let accounts = load(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut by_token_hash = HashMap::new();
        for Account { profile, token_hash } in &accounts {
            ensure!(
                !profile.name.eq_ignore_ascii_case(&config.admin_name),
                "api.admin_name is also a user's name; choose another"
            );
            by_token_hash.insert(token_hash.clone(), User::new(profile, false, config, &pools));
        }
        let admin = Profile { name: config.admin_name.clone(), rate: None, burst: None };
        by_token_hash
            .insert(hash(&config.admin_token(home)?.0), User::new(&admin, true, config, &pools));
        Ok(Self {
            path,
            admin_name: admin.name,
            config: config.clone(),
            pools,
            accounts: Mutex::new(accounts),
            by_token_hash: RwLock::new(by_token_hash),
        })
    }

    /// Looks up a hash, so the time taken tells nothing about any token.
    pub(super) fn find(&self, token: &str) -> Option<Arc<User>> {
        self.by_token_hash.read().get(&hash(token)).cloned()
    }

    /// May wait for the disk.
    pub fn list(&self) -> Vec<Profile> {
        self.accounts.lock().iter().map(|account| account.profile.clone()).collect()
    }

    /// Waits for the disk. Returns the profile with its defaults filled in.
    pub fn create(&self, mut profile: Profile) -> Result<(Profile, Token), Refusal> {
        if !is_name(&profile.name) {
            return Err(invalid(NAME_RULE));
        }
        let mut accounts = self.accounts.lock();
        let names = accounts.iter().map(|account| &account.profile.name);
        if names.chain([&self.admin_name]).any(|name| name.eq_ignore_ascii_case(&profile.name)) {
            return Err(invalid("that name is taken; choose another, or revoke its user first"));
        }
        if accounts.len() >= MAX_USERS {
            return Err(invalid(format!("a node has at most {MAX_USERS} users; revoke some")));
        }
        profile.rate = profile.rate.or(Some(self.config.user_rate));
        profile.burst = profile.burst.or(profile.rate);
        let token = Token::generate();
        let account = Account { profile: profile.clone(), token_hash: hash(&token.0) };
        *accounts = self.save(accounts.iter().cloned().chain([account]).collect())?;
        self.by_token_hash
            .write()
            .insert(hash(&token.0), User::new(&profile, false, &self.config, &self.pools));
        Ok((profile, token))
    }

    /// Waits for the disk, and ends the user's open sessions.
    pub fn revoke(&self, name: &str) -> Result<(), Refusal> {
        let mut accounts = self.accounts.lock();
        let index = accounts.iter().position(|account| account.profile.name == name);
        let index = index.ok_or_else(|| Refusal::new(Code::NotFound, "no user has that name"))?;
        let mut rest = accounts.clone();
        let account = rest.remove(index);
        *accounts = self.save(rest)?;
        if let Some(user) = self.by_token_hash.write().remove(&account.token_hash) {
            user.revoke();
        }
        Ok(())
    }

    fn save(&self, users: Vec<Account>) -> Result<Vec<Account>, Refusal> {
        let saved = Saved { format: FORMAT, users };
        durable::write_private(&self.path, crate::json::encode(&saved).as_bytes()).map_err(
            |error| Refusal::new(Code::Unavailable, format!("cannot save {FILE}: {error}")),
        )?;
        Ok(saved.users)
    }
}

impl Config {
    /// The admin token, from the config or its file. Creates that file if it is missing.
    pub fn admin_token(&self, home: &Path) -> anyhow::Result<Token> {
        let path = home.join(&self.token_file);
        let token = match &self.token {
            Some(token) => token.clone(),
            None => read_or_create(&path)
                .with_context(|| format!("api.token_file: cannot use {}", path.display()))?,
        };
        ensure!(
            !token.0.is_empty() && token.0.bytes().all(|byte| byte.is_ascii_graphic()),
            "the admin token must be printable ASCII, not empty and without spaces"
        );
        Ok(token)
    }
}

fn read_or_create(path: &Path) -> io::Result<Token> {
    if !path.try_exists()? {
        durable::write_private(path, format!("{}\n", Token::generate().0).as_bytes())?;
    }
    Ok(Token(fs::read_to_string(path)?.trim().to_owned()))
}

fn load(path: &Path) -> anyhow::Result<Vec<Account>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    let saved: Saved = serde_json::from_slice(&fs::read(path)?)?;
    ensure!(saved.format == FORMAT, "its format is {}, not {FORMAT}", saved.format);
    Ok(saved.users)
}

/// Such a name is safe in a page, a header or an IRC line.
fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// Users' tokens are long and random, so a fast hash is enough.
fn hash(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_hex().to_string()
}

fn revoked() -> Refusal {
    Refusal::new(Code::Unauthorized, "the token has been revoked; ask the operator")
}
