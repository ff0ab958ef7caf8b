//! This node's users and their accounts, for a protocol that knows people by their users' names.

use std::sync::Arc;

use client::Refusal;
use rooms::AccountId;

use super::answer::Me;
use super::{Call, Caller};
use crate::service::User;

impl Caller {
    /// `None` for an account of another node.
    pub fn user_of(&self, account: AccountId) -> Option<String> {
        self.service.chat.user_names.lock().get(&account).cloned()
    }

    pub fn has_account(&self) -> bool {
        *self.service.chat.bell(&self.user.key).borrow()
    }

    /// It counts in the caller's rate, so that nobody goes through all names.
    pub async fn user_named(&self, name: &str) -> Result<Option<Arc<User>>, Refusal> {
        self.check_rate()?;
        let name = name.to_owned();
        self.service.with_users(move |users| Ok(users.named(&name))).await
    }

    /// One who has made no call yet gets their account now, so that they can be invited.
    pub async fn account_of(&self, user: Arc<User>) -> Result<AccountId, Refusal> {
        let other = Self { service: self.service.clone(), user };
        let known: Vec<_> = {
            let names = self.service.chat.user_names.lock();
            names.iter().filter(|it| *it.1 == other.user.name).map(|it| *it.0).collect()
        };
        match known[..] {
            // Otherwise it is that of a revoked user with the same name.
            [account] if other.has_account() => Ok(account),
            _ => Ok(other.ask::<Me>(Call::Me {}).await?.account),
        }
    }
}
