//! This node's users and their accounts, for a protocol that knows people by their users' names.

use std::sync::Arc;

use client::{Code, Refusal};
use rooms::AccountId;
use sessions::DEADLINE;
use users::{Lease, User};

use super::Caller;
use super::thread::OUT_OF_SERVICE;
use crate::answer::Me;
use crate::call::Call;

impl Caller {
    /// `None` for an account of another node, or of a user who has been revoked.
    pub fn user_of(&self, account: AccountId) -> Option<String> {
        let user = self.chat.setup.locals.user_of(account)?;
        (user.is_admin || user.check().is_ok()).then(|| user.name.clone())
    }

    /// Until the accounts have been loaded, anybody may.
    pub fn may_have_account(&self) -> bool {
        let locals = &self.chat.setup.locals;
        !*locals.is_loaded().borrow() || *locals.bell(&self.user.key).borrow()
    }

    /// Waits until the node knows who has an account, or says why it does not.
    pub async fn await_load(&self) -> Result<(), Refusal> {
        let mut is_loaded = self.chat.setup.locals.is_loaded();
        let has_failed = || self.chat.setup.faults.lock().failure.is_some();
        if !has_failed() {
            _ = tokio::time::timeout(DEADLINE, is_loaded.wait_for(|it| *it)).await;
        }
        let problem = match has_failed() {
            _ if *is_loaded.borrow() => return Ok(()),
            true => OUT_OF_SERVICE,
            false => "the node is still loading its rooms; retry shortly",
        };
        Err(Refusal::new(Code::Unavailable, problem))
    }

    /// Memory for what a connection keeps of its user's rooms.
    pub fn remember(&self, bytes: usize) -> Result<Lease, Refusal> {
        let problem = "this user's connections follow too many rooms and members; close some";
        self.user.seats.take(bytes).ok_or_else(|| self.chat.service.shed(Code::Overloaded, problem))
    }

    /// It counts in the caller's rate, so that nobody goes through all names.
    pub async fn user_named(&self, name: &str) -> Result<Option<Arc<User>>, Refusal> {
        self.check_rate()?;
        let name = name.to_owned();
        self.chat.with_users(move |users| Ok(users.named(&name))).await
    }

    /// One who has made no call yet gets their account now, so that they can be invited.
    pub async fn account_of(&self, user: Arc<User>) -> Result<AccountId, Refusal> {
        let known = self.chat.setup.locals.account_of(&user.key);
        let other = Self { chat: self.chat.clone(), user, memory: None };
        match known {
            Some(account) => Ok(account),
            None => Ok(other.ask::<Me>(Call::Me {}).await?.account),
        }
    }
}
