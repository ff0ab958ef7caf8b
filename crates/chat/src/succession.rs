//! Finds the account of a user whom `accounts.db` knows by another token or name.
//!
//! A name is no proof of who somebody is. So an account goes to a namesake only while the file notes that
//! its user is *missing*. Nothing but a start makes that note, for an account that was served until then,
//! and only in a file that has witnessed every revocation. Where a sign is lacking, it takes `room recover`.

use std::sync::Arc;

use anyhow::Result;
use client::{Code, Refusal};
use rooms::{Account, AccountId};
use users::{User, succession};

use super::dispatch::Failure;
use super::engine::Engine;
use super::registry::Owner;

const UNREAD: &str =
    "this node must read its revocations from the network before it knows your account; retry";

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
        Ok(only.filter(|name| has_all_users || *name == users::Config::default().admin_name))
    }

    /// Whether the file had witnessed every revocation by the node's start. If not, any user who is gone
    /// may have been revoked.
    pub fn check_witness(&self) -> Result<bool> {
        let is_whole = self.registry.witnessed()? >= self.service.users.revoked_at_start;
        if !is_whole {
            for (id, _) in self.registry.missing(None)? {
                self.registry.set_missing(id, false)?;
            }
        }
        Ok(is_whole)
    }

    /// Notes what was revoked in the file itself, which may outlast the list of hashes.
    pub fn witness_revocations(&mut self) -> Result<()> {
        let revoked = self.service.users.revoked();
        if self.witnessed.replace(revoked) != Some(revoked) {
            for (id, owner) in self.registry.missing(None)? {
                self.registry.set_missing(id, self.may_pass(id, &owner)?)?;
            }
            self.registry.set_witnessed(revoked.users)?;
        }
        Ok(())
    }

    /// Whether neither its owner nor a user who took it over from them is known to be revoked. What was
    /// revoked under another key of the node is in a topic that it cannot read.
    fn may_pass(&self, id: AccountId, owner: &Owner) -> Result<bool> {
        let (users, tenure) = (&self.service.users, self.tenure(id, &owner.key)?);
        Ok(self.registry.began_on(&owner.key, self.service.id)?
            && !users.is_revoked(&owner.key)
            && !users.is_revoked(&succession(&tenure)))
    }

    /// What the successors of the user with this `key` note as lost. It is the key, until that user comes
    /// back after one of them was revoked. Then the hash that was listed for it takes its place.
    fn tenure(&self, id: AccountId, key: &str) -> Result<String> {
        let (claimants, mut tenure) = (self.registry.claimants(id)?, key.to_owned());
        while claimants.contains(&succession(&tenure)) {
            tenure = succession(&tenure);
        }
        Ok(tenure)
    }

    /// Gives a user who was lost with `users.json`, and added again, the account that they had. Returns
    /// false if that has to wait, since the file may be a backup and the network may know more.
    pub fn hand_back(&mut self, user: &Arc<User>) -> Result<bool> {
        let has_read = self.service.users.has_read_revocations();
        let mut missing = Vec::new();
        for (id, owner) in self.registry.missing(Some(&user.name))? {
            if self.may_pass(id, &owner)? {
                let lost = vec![self.tenure(id, &owner.key)?];
                self.service.users.note_succession(user, None, lost);
                missing.push((id, owner));
            }
        }
        if has_read && let [(id, owner)] = &missing[..] {
            self.reinstate(*id, owner, user)?;
        }
        Ok(has_read || missing.is_empty())
    }

    /// For a user who has no account. Theirs may have been [handed](Self::hand_back) to a namesake while they
    /// were missing, or the file may be from before they got it.
    pub fn reclaim(&mut self, user: &Arc<User>) -> Result<(), Failure> {
        let taken_over = self.service.users.taken_over(user).map(|id| self.registry.owner_of(id));
        match self.registry.claimed_by(&user.key)?.or(taken_over.transpose()?.flatten()) {
            Some((id, owner)) => Ok(self.reinstate(id, &owner, user)?),
            None if !self.service.users.was_added(user) || self.hand_back(user)? => Ok(()),
            None => Err(Refusal::new(Code::Unavailable, UNREAD).into()),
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
                    let ended = succession(&self.tenure(id, &user.key)?);
                    if self.service.users.is_revoked(&ended) {
                        self.registry.add_claim(&ended, id)?;
                    }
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
