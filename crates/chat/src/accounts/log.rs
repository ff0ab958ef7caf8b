//! Serves each user the account that the users' log gives them.
//!
//! The log has the keys, and says whose each is. `accounts.db` has the rest of an account, most of which its
//! backup in the network has too. No account ever passes to a namesake: that takes `room recover`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Identity;
use client::{Code, Refusal};
use rooms::{Account, AccountId};
use users::User;

use super::Accounts;
use crate::failure::Failure;
use crate::host::Driver;

impl Accounts {
    /// Whether the log has gained something from elsewhere since this was last asked, and is trusted.
    pub fn has_log_news(&mut self) -> bool {
        let progress = self.host.users().progress();
        progress.doubt.is_none() && self.merges.replace(progress.merges) != Some(progress.merges)
    }

    /// Whether it has followed all that any sibling had stored in the log this long ago. If not, it asks for a read.
    pub fn freshen_log(&self, age: Duration) -> bool {
        let users = self.host.users();
        users.freshen(age) && self.merges == Some(users.progress().merges)
    }

    /// Until then the log may yet bring users, accounts and settings.
    pub fn is_log_trusted(&self) -> bool {
        self.merges.is_some()
    }

    pub fn follow_log(&mut self, driver: &mut Driver) -> Result<()> {
        self.erase_moved(driver)?;
        self.retire_orphans(driver)?;
        let mut accounts = self.host.users().accounts();
        accounts.retain(|(user, it)| self.by_user.get(&user.key) != Some(&it.id));
        accounts.sort_by_key(|(_, it)| it.id);
        for (user, _) in &accounts {
            if let Some(old) = self.by_user.get(&user.key).copied() {
                self.retire(driver, old)?;
                self.registry.remove_owner(old)?;
            }
        }
        for (user, it) in accounts {
            self.serve_account(driver, &user, it.id, Identity::from_seed(it.key.0))?;
        }
        driver.await_accounts(false);
        Ok(())
    }

    /// Puts in the log the keys that it lacks, as it does all after an upgrade.
    pub fn inherit_accounts(&mut self, driver: &mut Driver) -> Result<(), Failure> {
        self.erase_moved(driver)?;
        let (users, mut found) = (self.host.users().by_key(), Vec::new());
        for (id, owner) in self.registry.owners()? {
            let Some((id, user)) = id.zip(users.get(&owner.key)) else { continue };
            if self.host.users().has_account(user, id) {
                continue;
            }
            let served = driver.account(id).map(|it| it.key.clone());
            match served.or(self.retired(driver, id, &owner.name)?.map(|(_, it)| it.key)) {
                Some(key) => found.push((user.clone(), key)),
                None if self.registry.0.damage().is_empty() => {}
                None => _ = self.unserved.insert(owner.key),
            }
        }
        self.host.users().inherit_accounts(&found).inspect_err(|_| {
            // They must not get new ones meanwhile.
            let keys = found.iter().map(|(user, _)| user.key.clone());
            self.unserved.extend(keys.filter(|it| !self.by_user.contains_key(it)));
        })?;
        Ok(())
    }

    pub fn inherit_links(&mut self) -> Result<(), Failure> {
        self.host.users().inherit_links(self.registry.former_links()?)?;
        Ok(self.registry.forget_links()?)
    }

    /// One that `accounts.db` lacks begins with only its key, and reads its backup.
    fn serve_account(
        &mut self,
        driver: &mut Driver,
        user: &Arc<User>,
        id: AccountId,
        key: Identity,
    ) -> Result<()> {
        let name = self.registry.owner_of(id)?.map_or_else(|| user.name.clone(), |it| it.name);
        let is_added = match self.retired(driver, id, &name)? {
            _ if driver.account(id).is_some() => self.user_name(id).is_empty(),
            Some((export, account)) => {
                self.registry.remove_retired(&name, &export)?;
                driver.add_account(account).is_ok()
            }
            None => driver.add_account(Account::of_key(key, user.name.clone())).is_ok(),
        };
        if !is_added {
            self.registry.0.note_damage(format!("the account of the user {}", user.name));
            self.unserved.insert(user.key.clone());
            self.locals.ring(&user.key);
            return Ok(());
        }
        self.unserved.remove(&user.key);
        self.adopt(id, user)
    }

    /// With its export, from among those of the user with this `name`.
    pub(super) fn retired(
        &self,
        driver: &Driver,
        id: AccountId,
        name: &str,
    ) -> Result<Option<(String, Account)>> {
        let import = |export: String| {
            let account = Account::import(&export, driver.network());
            let note = |_: &_| self.registry.0.note_damage("the table retired".into());
            Some((export, account.inspect_err(note).ok()?))
        };
        Ok(self.registry.retired(name)?.into_iter().filter_map(import).find(|it| it.1.id() == id))
    }

    /// Refuses an admin who has no account, if hers may be filed under a name that she had under release 0.3.0.
    pub fn check_admin(&self, user: &User) -> Result<(), Failure> {
        if !user.is_admin || self.by_user.contains_key(&user.key) {
            return Ok(());
        }
        let names = self.registry.former_admins()?.join(" or ");
        let problem = format!(
            "the node cannot tell whether your account is the one that it had for {names}. If so, \
            `room recover` with that name gives it, and `room import` takes it. \
            If not, begin a new one with `room rename`"
        );
        names.is_empty().then_some(()).ok_or_else(|| Refusal::new(Code::Forbidden, problem).into())
    }

    /// The one that `user` has, or else a new one.
    pub fn account_of(
        &mut self,
        driver: &mut Driver,
        user: &Arc<User>,
    ) -> Result<AccountId, Failure> {
        if let Some(account) = self.by_user.get(&user.key) {
            return Ok(*account);
        }
        if self.unserved.contains(&user.key) {
            let problem = "this node's copy of your account is damaged; tell its operator";
            return Err(Refusal::new(Code::Unavailable, problem).into());
        }
        // The log may have come to be trusted just now.
        if self.merges.is_none() {
            let doubt = self.host.users().progress().doubt.unwrap_or(users::Doubt::Unread);
            return Err(Refusal::from(doubt).into());
        }
        // A sibling may have made and used the same just now.
        let (key, make): (_, fn(_, _) -> _) = match self.host.users().shared_key(user) {
            Some(key) => (key, Account::of_key),
            None => (Identity::from_seed(self.host.random()), Account::new),
        };
        self.host.users().add_account(user, &key)?;
        let account = driver.add_account(make(key, user.name.clone()))?;
        self.newcomers.insert(account);
        Ok(self.adopt(account, user).map(|()| account)?)
    }

    /// The exports of the accounts that users of this `name` have had, the latest first.
    pub fn recover(&mut self, driver: &mut Driver, name: &str) -> Result<Vec<String>> {
        self.retire_orphans(driver)?;
        let (retired, network) = (self.registry.retired(name)?, driver.network());
        let kept = retired.iter().filter_map(|it| Account::import(it, network).ok());
        let mut known = BTreeSet::from_iter(kept.map(|it| it.id()));
        known.extend(self.owners.iter().filter(|(_, (_, user))| user.is_some()).map(|it| it.0));
        // Those that the file lacks are newer than it.
        let others =
            self.host.users().accounts_of(name).into_iter().filter(|it| known.insert(it.id));
        let export = |it: users::Account| {
            Account::of_key(Identity::from_seed(it.key.0), name.into()).export(network)
        };
        Ok(others.map(export).chain(retired.iter().cloned()).collect())
    }

    /// Moves the admin's account to their present name.
    pub(super) fn follow_admin(&self, driver: &Driver) -> Result<()> {
        let users = self.host.users();
        if !self.registry.knows_admin()? {
            // Users of early releases are filed under their names too. So it is hers only if it has the admin's
            // usual name, or no user can have gone.
            let has_all_users = users.progress().suspension().is_none() && !users.has_revoked();
            match &self.filed_for_nobody(driver)?[..] {
                [only] if has_all_users || *only == users::Config::default().admin_name => {
                    self.registry.follow_admin(only)?
                }
                names => names.iter().try_for_each(|it| self.registry.add_former_admin(it))?,
            }
        }
        self.registry.follow_admin(&users.admin_name())
    }

    /// The names of the accounts that were served until now, are filed under a name, and have no user.
    fn filed_for_nobody(&self, driver: &Driver) -> Result<Vec<String>> {
        let (present, mut owners) = (self.host.users().by_key(), self.registry.owners()?);
        owners.retain(|(id, it)| {
            let is_served = id.is_some_and(|id| driver.account(id).is_some());
            is_served && it.key == it.name && !present.contains_key(&it.key)
        });
        Ok(owners.into_iter().map(|(_, it)| it.key).collect())
    }
}
