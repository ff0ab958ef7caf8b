//! Accounts that come from other nodes, and that leave for them.
//!
//! An export names the account's [stay](rooms::Stay) here. The node that imports it ends that stay in the account's
//! backup, which this node follows. It then erases the key, in the users' log first.

use std::time::Duration;

use anyhow::Result;
use rooms::{Account, AccountId};

use super::Accounts;
use crate::asker::Asker;
use crate::failure::Failure;
use crate::host::Driver;

/// Writing the file anew takes at most one part in so many of the time.
const SCRUB_SHARES: u32 = 20;
/// It needs room for a second copy, and rooms go on without that.
const SCRUB_RETRY: Duration = Duration::from_secs(600);

impl Accounts {
    /// Takes in an export of the asker's account, or gives them that account in place of theirs.
    pub fn import(
        &mut self,
        driver: &mut Driver,
        asker: &Asker,
        mut account: Account,
    ) -> Result<(), Failure> {
        let (id, key, mut stays) =
            (account.id(), account.key.clone(), std::mem::take(&mut account.stays));
        if id == asker.account {
            driver.merge_account(account)?;
            // The present stay may be among those, or be about to end by another import.
            if !stays.is_empty() {
                self.host.users().import_account(&asker.user, &key)?;
            }
            // The new one outranks the earlier ones here. A sibling that heard of their end first would drop the account.
            stays.retain(|it| !self.host.users().has_stay(&asker.user, *it));
        } else {
            driver.add_account(account)?;
            let noted = self.host.users().import_account(&asker.user, &key);
            noted.inspect_err(|_| driver.drop_account(id))?;
            self.newcomers.insert(id);
            self.retire(driver, asker.account)?;
            self.registry.remove_owner(asker.account)?;
            self.adopt(id, &asker.user)?;
        }
        driver.end_stays(id, stays);
        Ok(())
    }

    /// Gives up those of these accounts whose backups say that they have moved on, and any that have waited for a
    /// read of the users' log.
    pub fn give_up_moved(
        &mut self,
        driver: &mut Driver,
        ids: impl Iterator<Item = AccountId>,
    ) -> Result<()> {
        let users = self.host.users();
        let has_moved = |id: &AccountId| {
            let mut ended = driver.account(*id).into_iter().flat_map(Account::ended_stays);
            ended.any(|it| self.user(*id).and_then(|user| users.stay(&user)) == Some(it))
        };
        // Until the log is trusted and read again, it may yet bring a later stay.
        let (mut leaving, now) = (self.leaving.clone(), self.host.clock().instant());
        for id in ids.filter(|_| self.is_log_trusted()).filter(has_moved) {
            leaving.entry(id).or_insert(now);
        }
        let sure = leaving.extract_if(.., |_, since| users.freshen(now - *since));
        let moved = Vec::from_iter(sure.map(|it| it.0).filter(has_moved));
        self.leaving = leaving;
        moved.iter().for_each(|id| users.give_up_account(*id));
        if moved.is_empty() { Ok(()) } else { self.follow_log(driver) }
    }

    /// Removes all that `accounts.db` has of the accounts that the log calls moved. It may be an old copy.
    pub(super) fn erase_moved(&mut self, driver: &mut Driver) -> Result<()> {
        self.moved.clear();
        for (id, name, key) in self.host.users().moved_accounts() {
            self.moved.entry(key.clone()).or_default().push(id);
            if self.of_user(&key) == Some(id) {
                tracing::info!(user = name, "their account has moved to another node");
                self.unseat(driver, id);
                self.note_erasure()?;
            }
            if self.registry.owner_of(id)?.is_some_and(|it| it.key == key) {
                self.registry.remove_owner(id)?;
            }
            while let Some((export, _)) = self.retired(driver, id, &name)? {
                self.registry.remove_retired(&name, &export)?;
                self.note_erasure()?;
            }
        }
        Ok(())
    }

    /// The accounts that the user with this `key` has had here, until their exports were imported elsewhere.
    pub fn moved_from(&self, key: &str) -> &[AccountId] {
        self.moved.get(key).map_or(&[], Vec::as_slice)
    }

    fn note_erasure(&mut self) -> Result<()> {
        self.may_need_scrub = true;
        self.registry.0.note_erasure()
    }

    /// After a commit: rids `accounts.db` of the last bytes of the keys that it has erased. Until the users' log is
    /// trusted, the file's old copies may have keys that nothing else has.
    pub fn scrub(&mut self) -> Result<()> {
        let (clock, database) = (self.host.clock(), &self.registry.0);
        if !self.may_need_scrub || !self.is_log_trusted() || clock.instant() < self.next_scrub {
            return Ok(());
        }
        let start = clock.instant();
        let result = if database.is_scrubbed()? { Ok(()) } else { database.scrub() };
        self.may_need_scrub = result.is_err();
        self.next_scrub = start + clock.since(start) * SCRUB_SHARES;
        if let Err(error) = result {
            tracing::warn!("bytes of erased keys may be left, until this succeeds: {error:#}");
            self.next_scrub = self.next_scrub + SCRUB_RETRY;
        }
        Ok(())
    }
}
