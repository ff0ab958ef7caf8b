//! This node's users and their accounts, for a protocol that knows people by their users' names.

use std::sync::Arc;

use client::Refusal;
use rooms::AccountId;

use super::answer::Me;
use super::{Call, Caller};
use crate::service::User;

impl Caller {
    /// `None` for an account of another node, or of a user who has been revoked.
    pub fn user_of(&self, account: AccountId) -> Option<String> {
        let users = self.service.chat.users.lock();
        users.get(&account).filter(|it| it.is_admin || it.check().is_ok()).map(|it| it.name.clone())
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
        let known =
            self.service.chat.users.lock().iter().find(|it| it.1.key == user.key).map(|it| *it.0);
        let other = Self { service: self.service.clone(), user };
        match known {
            Some(account) => Ok(account),
            None => Ok(other.ask::<Me>(Call::Me {}).await?.account),
        }
    }
}
