//! Which account each user has, and the names to which it answers. It owns `accounts.db`.
//!
//! | module | job |
//! |---|---|
//! | `log` | follows the users' log, which says whose each account is |
//! | `moves` | accounts that come from other nodes, and that leave for them |
//! | `aliases` | the names by which an account has been mentioned |
//! | `registry` | the accounts on disk |
//! | `locals` | what callers see of them |

mod aliases;
mod locals;
mod log;
mod moves;
pub mod registry;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use base::Map;
use chat_store::timeline::Aliases;
use rooms::AccountId;
use users::User;

pub use locals::Locals;

use crate::host::{Driver, Host};
use registry::{Owner, Registry};

pub struct Accounts {
    host: Rc<dyn Host>,
    pub registry: Registry,
    locals: Arc<Locals>,
    /// Each with its user, once that has been looked up.
    owners: BTreeMap<AccountId, (Owner, Option<Arc<User>>)>,
    /// By the keys of their users.
    by_user: HashMap<String, AccountId, base::Hasher>,
    /// The keys of the users whose accounts cannot be loaded, and who must not get new ones.
    unserved: BTreeSet<String>,
    /// Those that were made or imported since the start.
    newcomers: BTreeSet<AccountId>,
    aliases: HashMap<AccountId, Aliases>,
    /// With those that follow from an account's names, once asked for, and the name that it had then.
    answers_to: RefCell<Map<AccountId, (String, Rc<Aliases>)>>,
    /// The [merges](users::Progress::merges) of the users' log that it has followed, once that is trusted.
    merges: Option<u64>,
    with_news: Vec<AccountId>,
    /// Their bells ring after the commit.
    seated: Vec<AccountId>,
    /// By the keys of their users: the accounts that have moved to other nodes.
    moved: HashMap<String, Vec<AccountId>>,
    /// Those whose backups say so, and since when. A sibling may have begun a later stay.
    leaving: BTreeMap<AccountId, base::Instant>,
    may_need_scrub: bool,
    next_scrub: base::Instant,
}

impl Accounts {
    /// Seats those that the `driver` has loaded.
    pub fn open(
        host: Rc<dyn Host>,
        registry: Registry,
        locals: Arc<Locals>,
        driver: &Driver,
    ) -> Result<Self> {
        let (owners, by_user, unserved, newcomers, aliases, merges, with_news, seated) =
            Default::default();
        let mut this = Self {
            host,
            registry,
            locals,
            owners,
            by_user,
            unserved,
            newcomers,
            aliases,
            answers_to: RefCell::default(),
            merges,
            with_news,
            seated,
            moved: HashMap::new(),
            leaving: BTreeMap::new(),
            may_need_scrub: true,
            next_scrub: base::Instant::default(),
        };
        this.follow_admin(driver)?;
        let users = this.host.users().by_key();
        for (account, owner) in this.registry.owners()? {
            let Some(account) = account else {
                let meant =
                    users.values().filter(|it| it.key == owner.key || it.name == owner.name);
                this.unserved.extend(meant.map(|it| it.key.clone()));
                continue;
            };
            if driver.account(account).is_some() {
                this.seat(account, owner, None);
            }
        }
        this.unserved.retain(|key| !this.by_user.contains_key(key));
        Ok(this)
    }

    pub fn ids(&self) -> impl Iterator<Item = AccountId> {
        self.owners.keys().copied()
    }

    /// Whether an earlier run may have served it.
    pub fn has_past(&self, account: AccountId) -> bool {
        !self.newcomers.contains(&account)
    }

    pub fn of_user(&self, key: &str) -> Option<AccountId> {
        self.by_user.get(key).copied()
    }

    /// Those whose users have this name, in any case.
    pub fn named(&self, name: &str) -> impl Iterator<Item = AccountId> {
        let is_meant = |user: &Arc<User>| user.name.eq_ignore_ascii_case(name);
        let named = self.owners.iter().filter(move |(_, it)| it.1.as_ref().is_some_and(is_meant));
        named.map(|it| *it.0)
    }

    pub fn user(&self, account: AccountId) -> Option<Arc<User>> {
        self.owners.get(&account)?.1.clone()
    }

    fn user_name(&self, account: AccountId) -> &str {
        self.owners.get(&account).map_or("", |(owner, _)| &owner.name)
    }

    /// Makes an account that the driver has just been given that of `user`.
    fn adopt(&mut self, account: AccountId, user: &Arc<User>) -> Result<()> {
        let owner = Owner { key: user.key.clone(), name: user.name.clone() };
        self.registry.add_owner(account, &owner)?;
        if user.is_admin {
            self.registry.forget_former_admins()?;
        }
        self.seat(account, owner, Some(user.clone()));
        Ok(())
    }

    fn seat(&mut self, account: AccountId, owner: Owner, user: Option<Arc<User>>) {
        self.by_user.insert(owner.key.clone(), account);
        self.locals.users.lock().extend(user.clone().map(|user| (account, user)));
        self.owners.insert(account, (owner, user));
        self.with_news.push(account);
        self.seated.push(account);
        self.answers_to.get_mut().swap_remove(&account);
    }

    /// Stops serving an account, and keeps its key for the operator to hand back.
    fn retire(&mut self, driver: &mut Driver, id: AccountId) -> Result<()> {
        let Some((owner, _)) = self.owners.get(&id) else { return Ok(()) };
        let export = driver.account(id).map(|account| account.export(driver.network()));
        self.registry.retire(&owner.name, &export.unwrap_or_default())?;
        self.unseat(driver, id);
        Ok(())
    }

    fn unseat(&mut self, driver: &mut Driver, id: AccountId) {
        self.owners.remove(&id).map(|(owner, _)| self.by_user.remove(&owner.key));
        self.locals.users.lock().remove(&id);
        driver.drop_account(id);
    }

    pub fn retire_orphans(&mut self, driver: &mut Driver) -> Result<()> {
        // A device's token can end before its user does, so the user's own takes its place.
        let is_own = |user: &Arc<User>| user.device.is_none() && user.check().is_ok();
        if self.owners.values().all(|(_, user)| user.as_ref().is_some_and(is_own)) {
            return Ok(());
        }
        let mut users = self.host.users().by_key();
        self.owners.values_mut().for_each(|(owner, user)| *user = users.remove(&owner.key));
        let known = self.owners.iter().filter_map(|(id, (_, user))| Some((*id, user.clone()?)));
        *self.locals.users.lock() = known.collect();
        let is_trusted = self.is_log_trusted();
        let orphans = self.owners.iter().filter(|(_, (_, user))| user.is_none() && is_trusted);
        Vec::from_iter(orphans.map(|it| *it.0))
            .into_iter()
            .try_for_each(|it| self.retire(driver, it))
    }

    pub fn note_news(&mut self, accounts: impl IntoIterator<Item = AccountId>) {
        self.with_news.extend(accounts);
    }

    /// The accounts that may have news of their own.
    pub fn take_news(&mut self) -> Vec<AccountId> {
        std::mem::take(&mut self.with_news)
    }

    /// After a commit: tells callers of the users who have got accounts.
    pub fn ring_bells(&mut self) {
        let owners = self.seated.drain(..).filter_map(|it| self.owners.get(&it));
        owners.for_each(|(owner, _)| self.locals.ring(&owner.key));
        if !*self.locals.is_loaded.borrow() {
            self.unserved.iter().for_each(|key| self.locals.ring(key));
            self.locals.is_loaded.send_replace(true);
        }
    }
}
