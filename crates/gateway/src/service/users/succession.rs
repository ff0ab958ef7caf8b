//! What the list of users knows of the accounts that they have taken over.

use rooms::AccountId;

use super::Users;
use crate::service::User;
use crate::service::user_file::{Account, FILE, UserFile, succession};

impl Users {
    /// Whether the operator has chosen their name. May wait for the disk.
    pub fn was_added(&self, user: &User) -> bool {
        row(&self.state.lock().file, user).is_some_and(|it| it.sign_up.is_none())
    }

    /// May wait for the disk.
    pub fn taken_over(&self, user: &User) -> Option<AccountId> {
        row(&self.state.lock().file, user)?.took_over
    }

    /// Whether neither this token nor a user who took its account over was revoked. May wait for the disk.
    pub fn may_succeed(&self, token_hash: &str) -> bool {
        let file = &self.state.lock().file;
        !file.is_revoked(token_hash) && !file.is_revoked(&succession(token_hash))
    }

    /// They have an `account` that the users with these `keys` had before. Waits for the disk.
    pub fn note_succession(&self, user: &User, account: AccountId, mut keys: Vec<String>) {
        let file = &mut self.state.lock().file;
        let Some(old) = row(file, user).cloned() else { return };
        keys.retain(|key| blake3::Hash::from_hex(key).is_ok() && self.by_hash(key).is_none());
        keys.retain(|key| !old.lost_tokens.contains(key) && !file.is_revoked(key));
        keys.extend(old.lost_tokens.iter().cloned());
        if let Err(error) = file.put(Account { took_over: Some(account), lost_tokens: keys, ..old })
        {
            tracing::warn!(%error, user.name, "cannot note a user's account in {FILE}");
        }
    }
}

fn row<'a>(file: &'a UserFile, user: &User) -> Option<&'a Account> {
    file.get(&user.name).filter(|it| it.key() == user.key)
}
