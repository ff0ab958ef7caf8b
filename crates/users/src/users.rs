//! The admin, and the users whom the admin creates, as the [log](crate::log) has them.

mod accounts;
mod admin_token;
mod devices;
mod network;
mod remedy;
mod siblings;
mod sign_ups;
#[cfg(test)]
mod tests;
mod usage_files;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Identity, NodeId, Stamp, codec};
use client::{Code, Refusal, invalid};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

pub use admin_token::set_admin_token;
pub use network::Progress;
pub use remedy::Remedy;
pub use siblings::Siblings;
pub use sign_ups::{Claim, FormerLink, spent_link};
pub use usage_files::USAGE_FILE;
use usage_files::UsageFiles;

use crate::focus::Focus;
use crate::limits::Pools;
use crate::log::{ADMIN, Doubt, Id, Log, MAX_RECORD, Person, Record, Replica, Subject, hash};
use crate::metrics_token::MetricsToken;
use crate::pass::{self, Pass, Prover};
use crate::store::{Store, USERS_FILE};
use crate::trust::Trust;
use crate::usage::{Commons, Days, Kind, Quota, Usage};
use crate::{Config, Token, User, legacy};

const MAX_USERS: usize = 1_000_000;
/// The most users in one answer.
const MAX_LISTED: usize = 100_000;
pub const MAX_NAME: usize = 32;
const NAME_RULE: &str = "a name is 1 to 32 letters, digits, '-' or '_', and starts with a letter";
/// What a record takes in the network with its `End`: their own messages, and their renewals in a retention.
const RECORD_BYTES: usize = 512;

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
    /// She wants the token even if only this node's disk has the user.
    #[serde(default, skip_serializing)]
    pub unstored: bool,
}

/// Where a node's users are kept.
pub struct Place<'a> {
    pub home: &'a Path,
    pub data: &'a Path,
    pub identity: &'a Identity,
    /// The node lasts only for this run, so it has no past and saves nothing.
    pub is_throwaway: bool,
}

pub struct Users {
    metrics_token: MetricsToken,
    pub commons: Arc<Commons>,
    pools: Pools,
    home: PathBuf,
    pass: Pass,
    pub prover: Prover,
    progress: watch::Sender<Progress>,
    /// Somebody waits for a whole read.
    wants_read: Notify,
    /// The same for one that begins now, since a sibling may have written.
    wants_news: Notify,
    /// [`State::read_at`], once the table has followed that read.
    read_at: watch::Sender<Duration>,
    trust: Arc<Trust>,
    siblings: RwLock<Arc<Siblings>>,
    /// Locked while a file is written, which never holds up the next two.
    state: Mutex<State>,
    by_token_hash: RwLock<HashMap<Id, Arc<User>>>,
    /// These are refused for good, whatever else is in doubt.
    ended: RwLock<HashSet<Id>>,
    /// The hashes of the devices' tokens that have a time, by that.
    expiring: Mutex<BTreeSet<(Stamp, Id)>>,
    /// By user: the network has her account's key once it has stored so many records.
    new_accounts: Mutex<HashMap<Id, usize>>,
}

struct State {
    node: NodeId,
    /// Tells this run's claims from those of earlier ones.
    run: [u8; 8],
    config: Config,
    replica: Replica,
    store: Store,
    is_throwaway: bool,
    /// Why the last save failed, if it did.
    fault: Option<String>,
    /// `users.json` is still to be set aside.
    has_old_file: bool,
    /// The revocations to publish where earlier releases read them.
    old_topic_due: BTreeSet<Id>,
    /// The running users follow so many of the records, and of the ends.
    followed: (usize, usize),
    /// The [uptimes](crate::trust::uptime) at which the latest read began, and the latest that found the copy whole.
    reading: Duration,
    read_at: Duration,
    /// Counts what the log has gained from elsewhere.
    merges: u64,
    retention: Duration,
    /// Of the token in the config or its file, which the log may not admit.
    admin_hash: Id,
    usage_files: UsageFiles,
    /// What those had used whom the log has yet to bring, by their keys.
    unclaimed: (HashMap<String, Days>, HashMap<String, Focus>),
}

impl Users {
    pub fn open(config: &Config, place: Place, pools: Pools) -> anyhow::Result<Self> {
        let Place { home, data, identity, is_throwaway } = place;
        durable::create_folder(data)?;
        let (mut store, mut replica) = Store::load(home, identity)?;
        let (node, (admin_hash, is_fresh)) = (identity.id(), config.admin_hash(home)?);
        let legacy = legacy::read(home, data, &replica.log, node, admin_hash)?;
        legacy.add_to(&mut replica);
        admin_token::check(config, &replica.log, node, admin_hash)?;
        let commons = Arc::new(Commons::default());
        commons.set_default_quota(config.user_quota.amounts());
        let usage_files = UsageFiles::new(data);
        let unclaimed = usage_files.load()?;
        commons.resume_from(unclaimed.0.values());

        let is_new_key = is_throwaway || pass::is_new_key(home, identity);
        // Another node's `users.key` has a past.
        if is_new_key && replica.log.len() == 0 && replica.keys[0].is_of(identity) {
            replica.waive_read();
            (store.lacks_old_topic, store.remedy) = Default::default();
        }
        if !(store.has_key || is_new_key) {
            legacy.date(&mut replica, is_fresh);
        }
        store.lacks_old_topic |= legacy.has_file;
        let (mut old_topic_due, mut new_accounts) = (BTreeSet::new(), HashMap::new());
        for &place in replica.owed() {
            match replica.log.record(place) {
                Some(Record::End(id) | Record::Reset { user: id, .. }) => {
                    _ = old_topic_due.insert(id)
                }
                Some(Record::Account { user, .. }) => _ = new_accounts.insert(user, place + 1),
                _ => {}
            }
        }
        let mut state = State {
            node,
            config: config.clone(),
            old_topic_due,
            run: crate::random(),
            replica,
            store,
            is_throwaway,
            fault: None,
            has_old_file: legacy.has_file,
            followed: (0, 0),
            reading: Duration::ZERO,
            read_at: Duration::ZERO,
            merges: 0,
            retention: mesh::RETENTION,
            admin_hash,
            usage_files,
            unclaimed,
        };
        state.begin_admin_token(is_new_key, is_fresh);
        let person = admin(&config.admin_name);
        let usage = state.usage_of(&person, None);
        let trust = Arc::new(Trust::endless());
        let admin = User::new(&person, admin_hash, usage, config, (&pools, &trust));
        let users = Self {
            metrics_token: MetricsToken::new(identity, admin_hash),
            commons,
            pools,
            home: home.into(),
            pass: Pass::new(data),
            prover: Prover::new(identity),
            progress: watch::Sender::default(),
            wants_read: Notify::new(),
            wants_news: Notify::new(),
            read_at: watch::Sender::default(),
            trust,
            siblings: RwLock::default(),
            state: Mutex::new(state),
            by_token_hash: RwLock::new([(admin_hash, admin)].into()),
            ended: RwLock::default(),
            expiring: Mutex::default(),
            new_accounts: new_accounts.into(),
        };
        users.pass.withdraw();
        // A full disk must not keep the node from starting.
        users.keep(&mut users.state.lock(), Duration::ZERO);
        users.commons.gather(users.own().iter().map(|user| &*user.usage));
        Ok(users)
    }

    /// Takes the default rate and quota from `config`. A new admin token ends the old one's sessions.
    pub fn reload(&self, config: &Config, home: &Path) -> anyhow::Result<()> {
        let state = &mut *self.state.lock();
        let reloaded = self.reload_admin_token(state, config, home);
        if reloaded.is_ok() {
            state.config.adopt(config);
            self.commons.set_default_quota(config.user_quota.amounts());
        }
        self.keep(state, Duration::MAX);
        reloaded
    }

    /// Looks up a hash, so the time taken tells nothing about any token.
    pub fn find(&self, token: &str) -> Result<Arc<User>, Refusal> {
        self.find_by(hash(token), self.pass.split(token))
    }

    /// The token's hash is `whole`. It may be a `shorter` one and the pass.
    fn find_by(&self, whole: Id, shorter: Option<(&str, bool)>) -> Result<Arc<User>, Refusal> {
        // Read first: once there is no doubt, the table has followed the log.
        let Progress { doubt, is_admin_unset, .. } = *self.progress.borrow();
        let users = self.by_token_hash.read();
        let (id, has_pass) = match shorter {
            Some((token, has_pass)) if !users.contains_key(&whole) => (hash(token), has_pass),
            _ => (whole, false),
        };
        let unknown = || {
            Refusal::new(Code::Unauthorized, "the token is unknown or revoked; ask the operator")
        };
        let user = users.get(&id).filter(|it| it.token_hash == id).cloned();
        drop(users);
        match (user, doubt) {
            (Some(user), _) if user.is_admin && is_admin_unset => {
                Err(Refusal::new(Code::Unauthorized, admin_token::UNSET))
            }
            (Some(user), Some(doubt)) if !(user.is_admin && has_pass) => {
                user.check().and(Err(doubt.into()))
            }
            (Some(user), _) => user.admit().map(|()| user),
            (None, Some(doubt)) if !self.ended.read().contains(&id) => Err(doubt.into()),
            (None, None) if !self.ended.read().contains(&id) => {
                self.trust.check().and(Err(unknown()))
            }
            (None, _) => Err(unknown()),
        }
    }

    /// The same, but it waits a while for the first whole read, which most starts have within a second.
    /// And a sibling may have made the token just now.
    pub async fn admit(&self, token: &str) -> Result<Arc<User>, Refusal> {
        self.admit_by(hash(token), self.pass.split(token)).await
    }

    async fn admit_by(
        &self,
        whole: Id,
        shorter: Option<(&str, bool)>,
    ) -> Result<Arc<User>, Refusal> {
        match self.find_by(whole, shorter) {
            Err(refusal) if refusal.code == Code::Unavailable => _ = self.await_trust().await,
            Err(_) if self.progress().has_siblings && !self.ended.read().contains(&whole) => {
                self.await_news_for_a_stranger().await?
            }
            found => return found,
        }
        self.find_by(whole, shorter)
    }

    /// Whether this is the metrics token, which waits and is refused as the admin token would be.
    pub async fn admit_to_metrics(&self, token: &str) -> Result<bool, Refusal> {
        if self.metrics_token.is(token) {
            self.await_trust().await?;
        }
        Ok(self.metrics_token.is(token))
    }

    /// The users that follow the name `after`, with what they and the admin have used. May wait for
    /// the disk.
    pub fn report(&self, after: &str) -> client::Accounts {
        let (state, users) = (self.state.lock(), self.by_token_hash.read());
        let amounts = |[publish, read]: [u64; 2]| client::Amounts { publish, read };
        let describe = |person: &Person| {
            let (usage, name) = (&users.get(&person.id)?.usage, person.name.clone());
            let (rate, burst) = (person.rate.map(NonZero::get), person.burst.map(NonZero::get));
            Some(client::Account {
                user: client::User { name, rate, burst },
                quota: amounts(usage.quota().unwrap_or_default()),
                used: amounts(usage.used()),
                over_quota: usage.check(Kind::Publish).and(usage.check(Kind::Read)).is_err(),
                added_at: person.since.map(remedy::date),
                account: accounts::in_rooms(&state.replica.log, person.id),
            })
        };
        let mut people = state.replica.log.users_after(after);
        client::Accounts {
            users: people.by_ref().take(MAX_LISTED).filter_map(describe).collect(),
            more: people.next().is_some(),
            admin_used: amounts(users[&state.admin_hash].usage.used()),
            disclosures: if after.is_empty() { state.disclosures() } else { Vec::new() },
        }
    }

    /// Waits for the disk. Returns the profile with its rate filled in.
    pub fn create(&self, mut profile: Profile) -> Result<(Profile, Token), Refusal> {
        let (state, token) = (&mut *self.state.lock(), Token::generate());
        let records = self.enrol(state, hash(&token.0), &mut profile)?;
        self.add(state, &records).map(|()| (profile, token))
    }

    /// Whether two siblings have given the name of this user away at once. May wait for the disk.
    pub fn has_namesake(&self, user: Id) -> bool {
        let log = &self.state.lock().replica.log;
        log.person(user).is_some_and(|it| live(log, &it.name).any(|other| other.id != user))
    }

    /// The records of a new user.
    fn enrol(&self, state: &State, id: Id, profile: &mut Profile) -> Result<Vec<Record>, Refusal> {
        let State { config, replica: Replica { log, .. }, .. } = state;
        if !is_name(&profile.name) {
            return Err(invalid(NAME_RULE));
        }
        if live(log, &profile.name).next().is_some()
            || config.admin_name.eq_ignore_ascii_case(&profile.name)
            || siblings::has_admin(log, &profile.name)
        {
            return Err(invalid("that name is taken; choose another, or revoke its user first"));
        }
        // Only then is it worth counting.
        if self.by_token_hash.read().len() > MAX_USERS && log.users_after("").count() >= MAX_USERS {
            return Err(invalid(format!("a node has at most {MAX_USERS} users; revoke some")));
        }
        profile.rate = profile.rate.or(Some(config.user_rate));
        profile.burst = profile.burst.or(profile.rate);
        let Profile { name, rate, burst, quota, .. } = profile.clone();
        let since = Some(clock::wall_clock());
        let user = Record::User(Person { id, name, rate, burst, is_filed_by_name: false, since });
        // A sign-up that is retried may have its seed already.
        let lacks_seed = log.is_shared() && log.setting(Subject::AccountSeed, id).is_none();
        let seed = lacks_seed.then(|| accounts::new_seed(log, id));
        Ok(seed
            .into_iter()
            .chain([user])
            .chain(first_quota(id, quota, clock::wall_clock()))
            .collect())
    }

    /// Waits for the disk.
    pub fn set_quota(&self, name: &str, quota: Quota) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        let (log, now) = (&state.replica.log, clock::wall_clock());
        let change = |id| log.change(Subject::Quota, id, codec::encode(&quota), now);
        let records = Vec::from_iter(called(log, name)?.into_iter().map(change));
        self.add(state, &records)
    }

    /// Ends the sessions of all who have that name, and [their tokens](Self::end).
    pub fn revoke(&self, name: &str) -> Result<(), Refusal> {
        // Another change may hold the file for as long as the disk hangs.
        let end_sessions_first = || {
            let is_named = |user: &&Arc<User>| user.name == name && !user.is_admin;
            self.by_token_hash.read().values().filter(is_named).for_each(|user| user.revoke());
            self.state.lock()
        };
        let state = &mut *self.state.try_lock().unwrap_or_else(end_sessions_first);
        let log = &state.replica.log;
        let is_retry = (!state.store.has_saved(&state.replica) || state.replica.owes_revocation())
            && log.named(name).any(|it| it.name == name);
        let ids = called(log, name).or_else(|refusal| is_retry.then(Vec::new).ok_or(refusal));
        let ended = ids.map(|ids| self.end(state, ids));
        // Its files may be old, and the name have passed to somebody else since.
        if state.replica.doubt() == Some(Doubt::Unread) {
            let problem = "this node has revoked any user of that name in its files, but has yet to read from the \
                network whether there is a later one; repeat this once it has";
            return Err(Refusal::new(Code::Unavailable, problem));
        }
        ended
    }

    /// Makes records hold once they are on disk.
    fn add(&self, state: &mut State, records: &[Record]) -> Result<(), Refusal> {
        let new = Vec::from_iter(records.iter().map(Record::encode));
        if new.iter().any(|it| it.len() > MAX_RECORD) {
            return Err(Refusal::new(Code::TooLarge, "that is too long to keep"));
        }
        let saved = self.save(state, &new);
        self.follow(state);
        saved
    }

    /// These end at once, and it waits for the disk. That may fail, since it is the network's copy that counts:
    /// [`await_stored`](Self::await_stored) tells.
    fn end(&self, state: &mut State, ids: impl IntoIterator<Item = Id>) {
        ids.into_iter().for_each(|id| state.end(id));
        self.keep(state, Duration::MAX);
    }

    /// Follows the log, and saves it unless the files lack no more than the `slack` of [`Store::is_current`].
    fn keep(&self, state: &mut State, slack: Duration) {
        self.follow(state);
        if !state.is_throwaway
            && (state.has_old_file || !state.store.is_current(&state.replica, slack))
        {
            _ = self.save(state, &[]);
            self.follow(state);
        }
    }

    fn save(&self, state: &mut State, new: &[Vec<u8>]) -> Result<(), Refusal> {
        let expected = state.replica.log.len() + new.len();
        let saved = state.store.save(&mut state.replica, new).map_err(|it| format!("{it:#}"));
        state.merges += u64::from(state.replica.log.len() > expected);
        if let Err(error) = &saved
            && state.fault.as_ref() != Some(error)
        {
            tracing::warn!("{error}");
        }
        state.fault = saved.clone().err();
        // Should this fail, the next start finds nothing new there.
        if saved.is_ok() && std::mem::take(&mut state.has_old_file) {
            match legacy::set_aside(&self.home) {
                Ok(()) => tracing::info!("the users of {} are now in {USERS_FILE}", legacy::FILE),
                Err(error) => tracing::warn!(%error, "cannot set {} aside", legacy::FILE),
            }
        }
        saved.map_err(|_| unsaved())
    }

    /// Brings the running users in line with the log, and tells those who wait.
    fn follow(&self, state: &mut State) {
        self.follow_admin_token(state);
        state.follow_remedy();
        state.replica.introduce(&state.config.admin_name, clock::wall_clock());
        let (log, mut changed) = (&state.replica.log, BTreeSet::new());
        let (places, ends) = std::mem::replace(&mut state.followed, (log.len(), log.ended().len()));
        for &id in &log.ended()[ends..] {
            self.ended.write().insert(id);
            self.end_token(id);
            changed.insert(id);
        }
        for place in places..log.len() {
            changed.extend(match log.record(place) {
                Some(Record::User(person)) => Some(person.id),
                Some(Record::Device { user, .. } | Record::Reset { user, .. }) => Some(user),
                Some(Record::Setting { subject: Subject::Quota, id, .. }) => Some(id),
                _ => None,
            });
        }
        changed.into_iter().for_each(|id| self.follow_user(state, id));
        self.follow_siblings(state);
        self.tell_progress(state);
    }

    fn follow_user(&self, state: &mut State, id: Id) {
        let person = state.replica.log.person(id).filter(|_| id != state.admin_hash);
        let Some(person) = person.cloned() else { return };
        if state.replica.log.is_ended(id) {
            return state.replica.log.devices(id).for_each(|(token, _)| self.end_token(token));
        }
        let mut user = self.seated(id).unwrap_or_else(|| {
            let usage = state.usage_of(&person, Some(self.commons.clone()));
            User::new(&person, id, usage, &state.config, (&self.pools, &self.trust))
        });
        let log = &state.replica.log;
        // She stays in the table under her id, but with a hash that no token has.
        let with_lost_token = (log.was_reset(id) && user.token_hash == id).then(|| {
            let tokenless = user.on(None, ADMIN);
            std::mem::replace(&mut user, tokenless)
        });
        let quota = log.setting(Subject::Quota, id).and_then(|it| codec::decode_prefix(it.1).ok());
        user.usage.set_quota(quota.map_or_else(Quota::default, |(quota, _)| quota));
        let mut all = self.by_token_hash.write();
        for (token, device) in log.devices(id).filter(|(_, it)| !it.has_expired()) {
            all.entry(token).or_insert_with(|| user.on(Some(device.clone()), token));
            self.expiring.lock().extend(device.expires.map(|at| (at, token)));
        }
        all.insert(id, user);
        drop(all);
        if let Some(user) = with_lost_token {
            self.ended.write().insert(id);
            user.revoke();
        }
    }

    /// The user with this id, or the device or the admin with this hash.
    fn seated(&self, id: Id) -> Option<Arc<User>> {
        self.by_token_hash.read().get(&id).cloned()
    }

    /// The admin's stays in the table, even when it is refused.
    fn end_token(&self, token: Id) {
        if let Some(user) = self.seated(token).filter(|it| !it.is_admin) {
            self.by_token_hash.write().remove(&token);
            user.revoke();
        }
    }

    /// Saves what is left, as the node stops.
    pub fn close(&self) {
        self.roll_usage(true);
        self.keep(&mut self.state.lock(), Duration::ZERO);
    }

    /// Saves what the files lack, and takes in what a command has added. Waits for the disk.
    pub fn keep_files(&self) {
        let state = &mut *self.state.lock();
        self.keep(state, (state.retention / 16).min(Duration::from_secs(3600)));
    }

    /// Takes the time by the neighbours' clocks.
    pub fn confirm_time(&self, theirs: Stamp) {
        self.commons.confirm_time(theirs);
        if self.commons.limit_lapse(theirs) {
            let now = clock::wall_clock();
            self.by_token_hash.read().values().for_each(|user| user.usage.recount(now));
        }
    }

    /// Lets old use lapse, and saves the rest: all of it, if this is the `last` chance. Waits for the disk.
    pub fn roll_usage(&self, last: bool) {
        let mut state = self.state.lock();
        let (users, now) = (self.own(), clock::wall_clock());
        let active: Vec<_> = users.iter().filter(|user| user.usage.roll(now)).cloned().collect();
        self.commons.gather(users.iter().map(|user| &*user.usage));
        let saved = state.usage_files.save(now, &users, &active, last);
        saved.unwrap_or_else(|error| tracing::warn!(%error, "cannot save the users' usage"));
    }

    /// Each user as their own token makes them.
    fn own(&self) -> Vec<Arc<User>> {
        self.by_token_hash.read().values().filter(|it| it.device.is_none()).cloned().collect()
    }
}

impl State {
    fn end(&mut self, id: Id) {
        if !self.replica.log.is_ended(id) {
            self.old_topic_due.insert(id);
            self.replica.add(&Record::End(id));
        }
    }

    fn usage_of(&mut self, person: &Person, commons: Option<Arc<Commons>>) -> Arc<Usage> {
        let ((days, places), key) = (&mut self.unclaimed, person.key());
        let usage = Usage::new(commons, Quota::default(), days.remove(&key).unwrap_or_default());
        *usage.focus.lock() = places.remove(&key).unwrap_or_default();
        usage.roll(clock::wall_clock());
        usage
    }
}

impl From<Doubt> for Refusal {
    fn from(doubt: Doubt) -> Self {
        Self::new(Code::Unavailable, doubt.reason())
    }
}

/// The admin stays the same user when the token is replaced.
fn admin(name: &str) -> Person {
    let (rate, burst, since) = (None, None, None);
    Person { id: ADMIN, name: name.into(), rate, burst, is_filed_by_name: true, since }
}

/// Those who have this name in any case, and are not revoked.
fn live<'a>(log: &'a Log, name: &str) -> impl Iterator<Item = &'a Person> {
    log.named(name).filter(|it| !log.is_ended(it.id))
}

/// There are several only if they were added to copies of the log that lacked each other.
fn called(log: &Log, name: &str) -> Result<Vec<Id>, Refusal> {
    let ids = Vec::from_iter(live(log, name).filter(|it| it.name == name).map(|it| it.id));
    if ids.is_empty() {
        Err(Refusal::new(Code::NotFound, "no user has that name"))
    } else {
        Ok(ids)
    }
}

pub fn first_quota(id: Id, quota: Option<Quota>, version: Stamp) -> Option<Record> {
    quota.map(|it| Record::Setting {
        subject: Subject::Quota,
        id,
        version,
        value: codec::encode(&it),
    })
}

/// An `End` is never refused, so it is paid for with its record. The log would otherwise grow at anybody's will.
fn charge(
    user: &User,
    bytes: usize,
    add: impl FnOnce() -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    user.usage.check(Kind::Publish)?;
    if !user.growth.allow(clock::monotonic(Instant::now()), RECORD_BYTES + bytes) {
        let problem =
            "this user has made too many devices and subscriptions lately; try again later";
        return Err(Refusal::new(Code::Throttled, problem));
    }
    add().map(|()| user.usage.add(Kind::Publish, RECORD_BYTES + bytes))
}

fn unsaved() -> Refusal {
    Refusal::new(Code::Unavailable, format!("cannot save {USERS_FILE}; the node's log says why"))
}

/// Such a name is safe in a page, a header or an IRC line.
pub fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}
