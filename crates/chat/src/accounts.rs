//! Serves each user the account that the users' log gives them.
//!
//! The log has the keys, and says whose each is. `accounts.db` has the rest of an account, most of which its
//! backup in the network has too. No account ever passes to a namesake: that takes `room recover`.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use base::Identity;
use client::{Code, Refusal};
use rooms::{Account, AccountId};
use users::User;

use super::dispatch::Failure;
use super::engine::Engine;

impl Engine {
    /// Takes in what the log has gained from elsewhere, once it is trusted.
    pub fn follow_log(&mut self) -> Result<()> {
        let progress = self.service.users.progress();
        if progress.doubt.is_some() || self.merges == Some(progress.merges) {
            return Ok(());
        }
        if self.merges.replace(progress.merges).is_none() {
            // Rooms do without these, and the next start tries again.
            for inherit in
                [Self::inherit_accounts, Self::inherit_links, Self::inherit_subscriptions]
            {
                match inherit(self) {
                    Err(Failure::Disk(error)) => return Err(error),
                    Err(_) => {
                        tracing::warn!("the users' log lacks part of {}", users::ACCOUNTS_FILE)
                    }
                    Ok(()) => {}
                }
            }
        }
        self.retire_orphans()?;
        let mut accounts = self.service.users.accounts();
        accounts.retain(|(user, it)| self.accounts.get(&user.key) != Some(&it.id));
        for (user, _) in &accounts {
            if let Some(old) = self.accounts.get(&user.key).copied() {
                self.retire(old)?;
                self.registry.remove_owner(old)?;
            }
        }
        for (user, it) in accounts {
            self.serve_account(&user, it.id, Identity::from_seed(it.key.0))?;
        }
        self.follow_subscriptions()
    }

    /// Puts in the log the keys that it lacks, as it does all after an upgrade.
    fn inherit_accounts(&mut self) -> Result<(), Failure> {
        let (users, mut found) = (self.service.users.by_key(), Vec::new());
        for (id, owner) in self.registry.owners()? {
            let Some((id, user)) = id.zip(users.get(&owner.key)) else { continue };
            if self.service.users.has_account(user, id) {
                continue;
            }
            let served = self.driver.account(id).map(|it| it.key.clone());
            match served.or(self.retired(id, &owner.name)?.map(|(_, it)| it.key)) {
                Some(key) => found.push((user.clone(), key)),
                None if self.registry.0.damage().is_empty() => {}
                None => _ = self.unserved.insert(owner.key),
            }
        }
        self.service.users.inherit_accounts(&found).inspect_err(|_| {
            // They must not get new ones meanwhile.
            let keys = found.iter().map(|(user, _)| user.key.clone());
            self.unserved.extend(keys.filter(|it| !self.accounts.contains_key(it)));
        })?;
        Ok(())
    }

    fn inherit_links(&mut self) -> Result<(), Failure> {
        self.service.users.inherit_links(self.registry.former_links()?)?;
        Ok(self.registry.forget_links()?)
    }

    /// One that `accounts.db` lacks begins with only its key, and reads its backup.
    fn serve_account(&mut self, user: &Arc<User>, id: AccountId, key: Identity) -> Result<()> {
        let name = self.registry.owner_of(id)?.map_or_else(|| user.name.clone(), |it| it.name);
        let is_added = match self.retired(id, &name)? {
            _ if self.driver.account(id).is_some() => self.user_name(id).is_empty(),
            Some((export, account)) => {
                self.registry.reinstate(&name, &export)?;
                self.driver.add_account(account).is_ok()
            }
            None => self.driver.add_account(Account::of_key(key, user.name.clone())).is_ok(),
        };
        if !is_added {
            self.registry.0.note_damage(format!("the account of the user {}", user.name));
            self.unserved.insert(user.key.clone());
            self.chat.bell(&user.key).send_replace(true);
            return Ok(());
        }
        self.unserved.remove(&user.key);
        self.adopt(id, user)
    }

    /// With its export, from among those of the user with this `name`.
    fn retired(&self, id: AccountId, name: &str) -> Result<Option<(String, Account)>> {
        let import = |export: String| {
            let account = Account::import(&export, self.driver.network());
            let note = |_: &_| self.registry.0.note_damage("the table retired".into());
            Some((export, account.inspect_err(note).ok()?))
        };
        Ok(self.registry.retired(name)?.into_iter().filter_map(import).find(|it| it.1.id() == id))
    }

    /// The one that `user` has, or else a new one.
    pub fn account_of(&mut self, user: &Arc<User>) -> Result<AccountId, Failure> {
        if let Some(account) = self.accounts.get(&user.key) {
            return Ok(*account);
        }
        if self.unserved.contains(&user.key) {
            let problem = "this node's copy of your account is damaged; tell its operator";
            return Err(Refusal::new(Code::Unavailable, problem).into());
        }
        // The log may have come to be trusted just now.
        if self.merges.is_none() {
            let doubt = self.service.users.progress().doubt.unwrap_or(users::Doubt::Unread);
            return Err(Refusal::from(doubt).into());
        }
        let key = Identity::from_seed(users::random());
        self.service.users.add_account(user, &key)?;
        let account = self.driver.add_account(Account::new(key, user.name.clone()))?;
        Ok(self.adopt(account, user).map(|()| account)?)
    }

    /// The exports of the accounts that users of this `name` have had, the latest first.
    pub fn recover(&mut self, name: &str) -> Result<Vec<String>> {
        self.retire_orphans()?;
        let (retired, network) = (self.registry.retired(name)?, self.driver.network());
        let kept = retired.iter().filter_map(|it| Account::import(it, network).ok());
        let mut known = BTreeSet::from_iter(kept.map(|it| it.id()));
        known.extend(self.chat.users.lock().keys());
        // Those that the file lacks are newer than it.
        let others =
            self.service.users.accounts_of(name).into_iter().filter(|it| known.insert(it.id));
        let export = |it: users::Account| {
            Account::of_key(Identity::from_seed(it.key.0), name.into()).export(network)
        };
        Ok(others.map(export).chain(retired.iter().cloned()).collect())
    }

    /// Moves the admin's account to their present name.
    pub fn follow_admin(&self) -> Result<()> {
        if !self.registry.knows_admin()?
            && let Some(former) = self.former_admin()?
        {
            self.registry.follow_admin(&former)?;
        }
        self.registry.follow_admin(&self.service.users.admin_name())
    }

    /// The name of the one account that was served until now, is filed under a name, and has no user. Users of
    /// early releases are filed so too. So it has the admin's usual name, or no user can have gone.
    fn former_admin(&self) -> Result<Option<String>> {
        let (users, present) = (&self.service.users, self.service.users.by_key());
        let mut owners = self.registry.owners()?;
        owners.retain(|(id, it)| {
            let is_served = id.is_some_and(|id| self.driver.account(id).is_some());
            is_served && it.key == it.name && !present.contains_key(&it.key)
        });
        let has_all_users = users.progress().suspension().is_none() && !users.has_revoked();
        let only = owners.pop().filter(|_| owners.is_empty()).map(|(_, it)| it.key);
        Ok(only.filter(|name| has_all_users || *name == users::Config::default().admin_name))
    }
}
