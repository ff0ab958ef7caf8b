//! Finds the account of a user whom `accounts.db` knows by another token or name.

use std::sync::Arc;

use anyhow::Result;
use rooms::{Account, AccountId};

use super::engine::Engine;
use super::registry::Owner;
use crate::service::User;

impl Engine {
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
        let has_all_users = !users.are_restored() && *users.revocations().borrow() == 0;
        let only = owners.pop().filter(|_| owners.is_empty()).map(|(_, it)| it.key);
        Ok(only.filter(|name| has_all_users || *name == crate::Config::default().admin_name))
    }

    /// Gives a user who was lost with `users.json`, and added again, the account that they had.
    pub fn hand_back(&mut self, user: &Arc<User>) -> Result<()> {
        // A key that is a name does not show whether its user was revoked.
        let was_missing = |it: &Owner| it.key != it.name && self.service.users.may_succeed(&it.key);
        let last = self.registry.last_named(&user.name)?.filter(|(_, owner)| was_missing(owner));
        last.map_or(Ok(()), |(id, owner)| self.reinstate(id, &owner, user))
    }

    /// For a user who has no account. Theirs may have been [handed](Self::hand_back) to a namesake while they
    /// were missing, or the file may be from before they got it.
    pub fn reclaim(&mut self, user: &Arc<User>) -> Result<()> {
        let taken_over = self.service.users.taken_over(user).map(|id| self.registry.owner_of(id));
        match self.registry.claimed_by(&user.key)?.or(taken_over.transpose()?.flatten()) {
            Some((id, owner)) => self.reinstate(id, &owner, user),
            None if self.service.users.was_added(user) => self.hand_back(user),
            None => Ok(()),
        }
    }

    /// Its user was missing at an earlier start, and was not revoked.
    pub fn reinstate(&mut self, id: AccountId, owner: &Owner, user: &Arc<User>) -> Result<()> {
        for export in self.registry.retired(&owner.name)? {
            let Ok(account) = Account::import(&export, self.driver.network()) else {
                self.registry.0.note_damage("the table retired".into());
                continue;
            };
            if account.id() == id && self.driver.add_account(account).is_ok() {
                self.registry.reinstate(&owner.name, &export)?;
                if owner.key != user.key {
                    if owner.key != owner.name {
                        self.registry.add_claim(&owner.key, id)?;
                    }
                    self.service.users.note_succession(user, id, self.registry.claimants(id)?);
                }
                return self.adopt(id, user);
            }
        }
        if !self.registry.0.damage().is_empty() {
            self.registry.0.note_damage(format!("the account of the user {}", owner.name));
            self.unserved.insert(user.key.clone());
        }
        Ok(())
    }
}
