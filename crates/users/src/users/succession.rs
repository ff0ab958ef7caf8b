//! What the list of users knows of the accounts that they have taken over.

use std::sync::atomic::Ordering::SeqCst;

use rooms::AccountId;

use super::Users;
use crate::User;
use crate::user_file::{Account, FILE, UserFile};

/// How much has been revoked.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Revoked {
    /// By `users.json` and its marks, which a new key or an empty data folder leaves as they are.
    pub users: u64,
    pub hashes: usize,
}

impl Users {
    /// Whether the operator has chosen their name. May wait for the disk.
    pub fn was_added(&self, user: &User) -> bool {
        row(&self.state.lock().file, user).is_some_and(|it| it.sign_up.is_none())
    }

    /// May wait for the disk.
    pub fn taken_over(&self, user: &User) -> Option<AccountId> {
        row(&self.state.lock().file, user)?.took_over
    }

    pub fn revoked(&self) -> Revoked {
        *self.revoked.lock()
    }

    /// Whether this run has read all that the network has of them.
    pub fn has_read_revocations(&self) -> bool {
        self.has_read_revocations.load(SeqCst)
    }

    /// They follow the users with these `keys`, whose `account` they may have by now. Waits for the disk.
    pub fn note_succession(
        &self,
        user: &User,
        account: impl Into<Option<AccountId>>,
        mut keys: Vec<String>,
    ) {
        let file = &mut self.state.lock().file;
        let Some(old) = row(file, user).cloned() else { return };
        keys.retain(|key| blake3::Hash::from_hex(key).is_ok() && self.by_hash(key).is_none());
        keys.retain(|key| !old.lost_tokens.contains(key));
        let took_over = account.into().or(old.took_over);
        if keys.is_empty() && took_over == old.took_over {
            return;
        }
        keys.extend(old.lost_tokens.iter().cloned());
        if let Err(error) = file.put(Account { took_over, lost_tokens: keys, ..old }) {
            tracing::warn!(%error, user.name, "cannot note a user's account in {FILE}");
        }
    }
}

fn row<'a>(file: &'a UserFile, user: &User) -> Option<&'a Account> {
    file.get(&user.name).filter(|it| it.key() == user.key)
}
