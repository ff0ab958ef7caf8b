//! The admin, and the users whom the admin creates. Only hashes of their tokens are kept.

mod admin_token;
mod devices;
mod sign_ups;
mod succession;
#[cfg(test)]
mod tests;
mod usage_files;

use std::collections::{BTreeSet, HashMap};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use anyhow::Context;
use base::{Identity, NodeId, Stamp};
use client::{Code, Refusal, invalid};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use devices::Device;
pub use sign_ups::{OpenLinks, SignUp};
pub use succession::Revoked;
use usage_files::UsageFiles;

use super::continuity::Continuity;
use super::limits::Pools;
use super::metrics_token::MetricsToken;
use super::usage::{Commons, Days, Kind, Quota, Usage};
use super::user_file::{Account, FILE, UserFile};
use super::{User, admin_marks};
use crate::{Config, Token};

const MAX_USERS: usize = 1_000_000;
/// The most users in one answer.
const MAX_LISTED: usize = 100_000;
const MAX_NAME: usize = 32;
const SUSPENDED: &str =
    "this node was restored from a backup; its operator must run `ledgerpost user confirm`";
const IN_DOUBT: &str = "this node has yet to read from the network which of its tokens are revoked; \
    retry, or have its operator run `ledgerpost user confirm`";
const NAME_RULE: &str = "a name is 1 to 32 letters, digits, '-' or '_', and starts with a letter";

/// What the admin chooses about a user.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub name: String,
    /// Requests a second.
    pub rate: Option<NonZero<u32>>,
    /// Requests at once, after a pause.
    pub burst: Option<NonZero<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota: Option<Quota>,
}

/// What a token is shown for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// The node's own figures, which its operator needs most when it cannot reach the network.
    Monitoring,
    Any,
}

pub struct Users {
    metrics_token: MetricsToken,
    pub commons: Arc<Commons>,
    pools: Pools,
    home: PathBuf,
    continuity: Continuity,
    /// At the start the files showed no sign of a restore, so the node's figures need not wait in doubt.
    looks_current: bool,
    revocations: watch::Sender<usize>,
    revoked: Mutex<Revoked>,
    /// [`Revoked::users`], as this run found it.
    pub revoked_at_start: u64,
    has_read_revocations: AtomicBool,
    restored: AtomicBool,
    suspended: AtomicBool,
    /// Locked while a file is written, which never holds up `by_token_hash`.
    state: Mutex<State>,
    by_token_hash: RwLock<HashMap<String, Arc<User>>>,
    /// The hashes of the devices' tokens that have a time, by that.
    expiring: Mutex<BTreeSet<(Stamp, String)>>,
}

struct State {
    node: NodeId,
    config: Config,
    file: UserFile,
    admin_hash: String,
    usage_files: UsageFiles,
}

impl Users {
    pub fn open(
        config: &Config,
        home: &Path,
        data: &Path,
        identity: &Identity,
        pools: Pools,
    ) -> anyhow::Result<Self> {
        durable::create_folder(data)?;
        let mut file = UserFile::open(home, data)
            .with_context(|| format!("cannot read {}", home.join(FILE).display()))?;
        let continuity = Continuity::open(home, data, identity, &file.digest())?;
        let node = identity.id();
        admin_token::check_name(&config.admin_name, file.accounts())?;
        let commons = Arc::new(Commons::default());
        commons.set_default_quota(config.user_quota.amounts());
        let usage_files = UsageFiles::new(data);
        let (mut days, mut places) = usage_files.load()?;
        commons.resume_from(days.values());
        let admin_hash = admin_token::adopt(config, home, node, &mut file)?;
        if !continuity.is_in_doubt() {
            file.note_checked();
        }
        let looks_current = !file.is_unchecked();
        let metrics_token = MetricsToken::new(identity, &admin_hash);
        let admin = admin(&config.admin_name, &admin_hash);
        let user = |account @ Account { profile, token_hash, .. }: &Account| {
            let commons = (*token_hash != admin_hash).then(|| commons.clone());
            let days = days.remove(account.key()).unwrap_or_default();
            let usage = Usage::new(commons, profile.quota.unwrap_or_default(), days);
            *usage.focus.lock() = places.remove(account.key()).unwrap_or_default();
            usage.roll(clock::wall_clock());
            (token_hash.clone(), User::new(account, usage, config, &pools))
        };
        let users: Vec<_> = file.accounts().chain([&admin]).map(user).collect();
        commons.gather(users.iter().map(|(_, user)| &*user.usage));
        let by_token_hash = RwLock::new(users.into_iter().collect());
        let (config, restored) = (config.clone(), file.is_restored().into());
        let (suspended, revoked_at_start) = (file.is_suspended().into(), file.revocations());
        let state = Mutex::new(State { node, config, file, admin_hash, usage_files });
        let users = Self {
            metrics_token,
            commons,
            pools,
            home: home.into(),
            continuity,
            looks_current,
            revocations: watch::Sender::new(0),
            revoked: Mutex::default(),
            revoked_at_start,
            has_read_revocations: false.into(),
            restored,
            suspended,
            state,
            by_token_hash,
            expiring: Mutex::default(),
        };
        let state = users.state.lock();
        state.file.accounts().for_each(|account| users.admit_devices(&state.file, account));
        users.note_revocations(&state.file);
        drop(state);
        Ok(users)
    }

    /// Takes the default rate and quota from `config`. A new admin token ends the old one's sessions.
    pub fn reload(&self, config: &Config, home: &Path) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        let is_deleted = state.config.token.is_none()
            && home.join(&state.config.token_file).try_exists().is_ok_and(|exists| !exists);
        let adopted = admin_token::adopt(config, home, state.node, &mut state.file);
        if is_deleted && adopted.is_err() {
            tracing::warn!("the deleted admin token is revoked; reload again to make another");
            self.revoke_admin(&mut state);
        }
        let admin_hash = adopted?;
        state.config.adopt(config);
        self.commons.set_default_quota(config.user_quota.amounts());
        self.set_admin(&mut state, admin_hash);
        Ok(())
    }

    /// Leaves no admin token that works, until another is set.
    fn revoke_admin(&self, state: &mut State) {
        self.by_token_hash.read()[&state.admin_hash].revoke();
        self.metrics_token.end();
        state.file.list_or_warn(std::slice::from_ref(&state.admin_hash));
        self.note_revocations(&state.file);
    }

    fn set_admin(&self, state: &mut State, admin_hash: String) {
        let old_hash = std::mem::replace(&mut state.admin_hash, admin_hash);
        if old_hash != state.admin_hash {
            let mut by_token_hash = self.by_token_hash.write();
            let old = by_token_hash.remove(&old_hash).expect("there is always an admin");
            let account = admin(&old.name, &state.admin_hash);
            let new = User::new(&account, old.usage.clone(), &state.config, &self.pools);
            by_token_hash.insert(state.admin_hash.clone(), new);
            old.revoke();
            self.metrics_token.follow(&state.admin_hash);
        }
        self.note_revocations(&state.file);
    }

    /// Looks up a hash, so the time taken tells nothing about any token.
    pub fn find(&self, token: &str, purpose: Purpose) -> Result<Arc<User>, Refusal> {
        let users = self.by_token_hash.read();
        let find = |(token, has_pass)| Some((users.get(&hash(token))?, has_pass));
        let found = find((token, false)).or_else(|| find(self.continuity.split_pass(token)?));
        let (user, has_pass) = found.ok_or_else(|| {
            Refusal::new(Code::Unauthorized, "the token is unknown or revoked; ask the operator")
        })?;
        let hindrance = match user.is_admin {
            true if has_pass || purpose == Purpose::Monitoring && self.looks_current => None,
            true => self.doubt(),
            false => self.suspension().or(self.doubt()),
        };
        match hindrance {
            Some(reason) => Err(Refusal::new(Code::Unavailable, reason)),
            None => user.check().map(|()| user.clone()),
        }
    }

    /// The same, but a known token waits a while for a doubt to end, as most do within a second.
    pub async fn admit(&self, token: &str, purpose: Purpose) -> Result<Arc<User>, Refusal> {
        match self.find(token, purpose) {
            Err(refusal) if refusal.message == IN_DOUBT => self.continuity.wait().await,
            found => return found,
        }
        self.find(token, purpose)
    }

    /// Whether this is the metrics token, which waits and is refused as the admin token would be.
    pub async fn admit_to_metrics(&self, token: &str) -> Result<bool, Refusal> {
        if self.metrics_token.is(token) && !self.looks_current {
            self.continuity.wait().await;
            if let Some(reason) = self.doubt() {
                return Err(Refusal::new(Code::Unavailable, reason));
            }
        }
        Ok(self.metrics_token.is(token))
    }

    /// Why no token is served yet, if so.
    pub fn doubt(&self) -> Option<&'static str> {
        self.continuity.is_in_doubt().then_some(IN_DOUBT)
    }

    /// How many tokens are known to be revoked.
    pub fn revocations(&self) -> watch::Receiver<usize> {
        self.revocations.subscribe()
    }

    fn note_revocations(&self, file: &UserFile) {
        self.continuity.note(&file.digest());
        let count = file.revoked().len();
        *self.revoked.lock() = Revoked { users: file.revocations(), hashes: count };
        self.revocations.send_if_modified(|known| std::mem::replace(known, count) != count);
    }

    /// Those after the first `count`, and the digest of all. May wait for the disk.
    pub fn revoked_after(&self, count: usize) -> (Vec<String>, [u8; 16]) {
        let file = &self.state.lock().file;
        (file.revoked().iter().skip(count).cloned().collect(), file.digest())
    }

    /// Takes revocations from the network. The last that it has end any doubt. Waits for the disk.
    pub fn adopt_revocations(&self, mut token_hashes: Vec<String>, are_last: bool) {
        let state = &mut *self.state.lock();
        token_hashes.retain(|it| !state.file.is_revoked(it));
        if !token_hashes.is_empty() {
            state.file.list_or_warn(&token_hashes);
        }
        if token_hashes.iter().any(|it| admin_marks::is_same(it, &state.admin_hash)) {
            self.revoke_admin(state);
            match admin_token::adopt(&state.config, &self.home, state.node, &mut state.file) {
                Ok(admin_hash) => self.set_admin(state, admin_hash),
                Err(error) => tracing::error!("{error:#}"),
            }
        }
        for token_hash in &token_hashes {
            let Some(user) = self.by_hash(token_hash).filter(|it| !it.is_admin) else { continue };
            tracing::warn!(user.name, "a restored token was revoked since, and stays revoked");
            user.revoke();
            let removed = if user.device.is_some() {
                self.by_token_hash.write().remove(token_hash);
                devices::forget_ended(&mut state.file, &user.name)
            } else {
                self.remove(&mut state.file, &user.name)
            };
            if let Err(refusal) = removed {
                tracing::warn!("{}", refusal.message);
            }
        }
        if are_last {
            self.has_read_revocations.store(true, SeqCst);
            self.settle(&mut state.file);
        }
        self.note_revocations(&state.file);
    }

    fn settle(&self, file: &mut UserFile) {
        file.note_checked();
        self.continuity.settle(&file.digest());
    }

    /// Why no user but the admin is served, if so.
    pub fn suspension(&self) -> Option<&'static str> {
        self.suspended.load(Relaxed).then_some(SUSPENDED)
    }

    pub fn are_restored(&self) -> bool {
        self.restored.load(Relaxed)
    }

    /// The users that follow the name `after`, with what they and the admin have used. May wait for
    /// the disk.
    pub fn report(&self, after: &str) -> client::Accounts {
        let (state, users) = (self.state.lock(), self.by_token_hash.read());
        let amounts = |[publish, read]: [u64; 2]| client::Amounts { publish, read };
        let describe = |Account { profile, token_hash, .. }: &Account| {
            let (usage, name) = (&users[token_hash].usage, profile.name.clone());
            let (rate, burst) = (profile.rate.map(NonZero::get), profile.burst.map(NonZero::get));
            client::Account {
                user: client::User { name, rate, burst },
                quota: amounts(usage.quota().unwrap_or_default()),
                used: amounts(usage.used()),
                over_quota: usage.check(Kind::Publish).and(usage.check(Kind::Read)).is_err(),
            }
        };
        let mut accounts = state.file.accounts_after(after);
        client::Accounts {
            users: accounts.by_ref().take(MAX_LISTED).map(describe).collect(),
            more: accounts.next().is_some(),
            admin_used: amounts(users[&state.admin_hash].usage.used()),
        }
    }

    /// Waits for the disk. Returns the profile with its rate filled in.
    pub fn create(&self, profile: Profile) -> Result<(Profile, Token), Refusal> {
        let token = Token::generate();
        Ok((self.add(&mut self.state.lock(), Account::new(profile, hash(&token.0)))?, token))
    }

    fn add(
        &self,
        State { config, file, .. }: &mut State,
        mut account: Account,
    ) -> Result<Profile, Refusal> {
        let profile = &mut account.profile;
        if !is_name(&profile.name) {
            return Err(invalid(NAME_RULE));
        }
        if file.get(&profile.name).is_some()
            || config.admin_name.eq_ignore_ascii_case(&profile.name)
        {
            return Err(invalid("that name is taken; choose another, or revoke its user first"));
        }
        if file.accounts().len() >= MAX_USERS {
            return Err(invalid(format!("a node has at most {MAX_USERS} users; revoke some")));
        }
        profile.rate = profile.rate.or(Some(config.user_rate));
        profile.burst = profile.burst.or(profile.rate);
        let profile = profile.clone();
        file.put(account.clone()).map_err(unsaved)?;
        let usage =
            Usage::new(Some(self.commons.clone()), profile.quota.unwrap_or_default(), Days::new());
        let user = User::new(&account, usage, config, &self.pools);
        self.by_token_hash.write().insert(account.token_hash.clone(), user);
        self.admit_devices(file, &account);
        Ok(profile)
    }

    /// Waits for the disk.
    pub fn set_quota(&self, name: &str, quota: Quota) -> Result<(), Refusal> {
        let file = &mut self.state.lock().file;
        let mut account = named(file, name)?;
        account.profile.quota = Some(quota).filter(|quota| *quota != Quota::default());
        file.put(account.clone()).map_err(unsaved)?;
        self.by_token_hash.read()[&account.token_hash].usage.set_quota(quota);
        Ok(())
    }

    /// Ends the user's sessions, and waits for the disk. If that fails they still stay out while the
    /// node runs.
    pub fn revoke(&self, name: &str) -> Result<(), Refusal> {
        // Another change may hold the file for as long as the disk hangs.
        let end_sessions_first = || {
            let is_named = |user: &&Arc<User>| user.name == name && !user.is_admin;
            self.by_token_hash.read().values().filter(is_named).for_each(|user| user.revoke());
            self.state.lock()
        };
        let file = &mut self.state.try_lock().unwrap_or_else(end_sessions_first).file;
        let removed = self.remove(file, name);
        self.note_revocations(file);
        removed
    }

    fn remove(&self, file: &mut UserFile, name: &str) -> Result<(), Refusal> {
        let account = named(file, name)?;
        let token_hash = account.token_hash.clone();
        self.by_token_hash.read()[&token_hash].revoke();
        self.end_tokens(account.devices.keys());
        file.remove(account).map_err(|error| {
            unsaved(format!("{error}; the token is refused until a restart, so revoke it again"))
        })?;
        self.by_token_hash.write().remove(&token_hash);
        Ok(())
    }

    /// Ends the warning that the users are from a backup, and lets them in. Waits for the disk.
    pub fn confirm(&self) -> Result<(), Refusal> {
        let file = &mut self.state.lock().file;
        file.confirm().map_err(unsaved)?;
        self.settle(file);
        self.restored.store(false, Relaxed);
        self.suspended.store(false, Relaxed);
        Ok(())
    }

    /// Saves what is left, as the node stops.
    pub fn close(&self) {
        self.roll_usage(true);
        self.refresh_revocations();
        let compacted = self.state.lock().file.compact();
        compacted.unwrap_or_else(|error| tracing::warn!(%error, "cannot write {FILE}"));
    }

    /// Waits for the disk.
    pub fn keep_file(&self) {
        let kept = self.state.lock().file.replace_if_deleted();
        kept.unwrap_or_else(|error| tracing::warn!(%error, "cannot write {FILE}"));
    }

    /// Saves the revocations for which that failed, and renews the note. Waits for the disk.
    pub fn refresh_revocations(&self) {
        let file = &mut self.state.lock().file;
        file.list_or_warn(&[]);
        self.note_revocations(file);
    }

    /// Takes the time by the neighbours' clocks.
    pub fn confirm_time(&self, theirs: base::Stamp) {
        self.commons.confirm_time(theirs);
        if self.commons.limit_lapse(theirs) {
            let now = clock::wall_clock();
            self.by_token_hash.read().values().for_each(|user| user.usage.recount(now));
        }
    }

    /// Lets old use lapse, and saves the rest: all of it, if this is the `last` chance. Waits for the disk.
    pub fn roll_usage(&self, last: bool) {
        let mut state = self.state.lock();
        let is_own = |user: &&Arc<User>| user.device.is_none();
        let users: Vec<_> = self.by_token_hash.read().values().filter(is_own).cloned().collect();
        let now = clock::wall_clock();
        let active: Vec<_> = users.iter().filter(|user| user.usage.roll(now)).cloned().collect();
        self.commons.gather(users.iter().map(|user| &*user.usage));
        let saved = state.usage_files.save(now, &users, &active, last);
        saved.unwrap_or_else(|error| tracing::warn!(%error, "cannot save the users' usage"));
    }
}

/// The admin stays the same user when the token is replaced.
fn admin(name: &str, token_hash: &str) -> Account {
    let profile = Profile { name: name.into(), ..Profile::default() };
    Account { has_own_keys: false, ..Account::new(profile, token_hash.into()) }
}

fn named(file: &UserFile, name: &str) -> Result<Account, Refusal> {
    let account = file.get(name).filter(|account| account.profile.name == name);
    account.cloned().ok_or_else(|| Refusal::new(Code::NotFound, "no user has that name"))
}

fn unsaved(error: impl std::fmt::Display) -> Refusal {
    Refusal::new(Code::Unavailable, format!("cannot save {FILE}: {error}"))
}

/// Such a name is safe in a page, a header or an IRC line.
fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// Users' tokens are long and random, so a fast hash is enough.
pub(super) fn hash(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_hex().to_string()
}
