//! Accounts that come from other nodes, and that leave for them.
//!
//! An export names the account's [stay](rooms::Stay) here. The node that imports it ends that stay in the account's
//! backup, which this node follows. It then erases the key, in the users' log first.

use anyhow::Result;
use rooms::{Account, AccountId};

use super::Accounts;
use crate::asker::Asker;
use crate::failure::Failure;
use crate::host::Driver;

impl Accounts {
    /// Takes in an export of the asker's account, or gives them that account in place of theirs.
    pub fn import(
        &mut self,
        driver: &mut Driver,
        asker: &Asker,
        mut account: Account,
    ) -> Result<(), Failure> {
        let (id, key, stays) =
            (account.id(), account.key.clone(), std::mem::take(&mut account.stays));
        if id == asker.account {
            driver.merge_account(account)?;
            // The present stay may be among those, or be about to end by another import.
            if !stays.is_empty() {
                self.host.users().import_account(&asker.user, &key)?;
            }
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

    /// Gives up those of these accounts whose backups say that they have moved on.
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
        // Until the log is trusted, it may yet bring a later stay.
        let moved = Vec::from_iter(ids.filter(|_| self.is_log_trusted()).filter(has_moved));
        moved.iter().for_each(|id| users.give_up_account(*id));
        if moved.is_empty() { Ok(()) } else { self.follow_log(driver) }
    }

    /// Removes all that `accounts.db` has of the accounts that the log calls moved. It may be an old copy.
    pub(super) fn erase_moved(&mut self, driver: &mut Driver) -> Result<()> {
        for (id, name, key) in self.host.users().moved_accounts() {
            if self.of_user(&key) == Some(id) {
                tracing::info!(user = name, "their account has moved to another node");
                self.unseat(driver, id);
            }
            if self.registry.owner_of(id)?.is_some_and(|it| it.key == key) {
                self.registry.remove_owner(id)?;
            }
            if let Some((export, _)) = self.retired(driver, id, &name)? {
                self.registry.remove_retired(&name, &export)?;
            }
        }
        Ok(())
    }
}
