//! What callers can see of the accounts without waiting for the engine.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rooms::AccountId;
use tokio::sync::watch;
use users::User;

pub struct Locals {
    /// By the keys of users. Each says if its user has an account.
    bells: Mutex<HashMap<String, watch::Sender<bool>>>,
    /// Whether the bells know of all accounts.
    pub(super) is_loaded: watch::Sender<bool>,
    /// Whose each of this node's accounts is. A user may have been revoked since the engine looked.
    pub(super) users: Mutex<HashMap<AccountId, Arc<User>>>,
}

impl Locals {
    pub fn new(has_accounts: bool) -> Self {
        let (bells, users) = Default::default();
        Self { bells, is_loaded: watch::Sender::new(!has_accounts), users }
    }

    pub fn bell(&self, user_key: &str) -> watch::Sender<bool> {
        self.bells.lock().entry(user_key.to_owned()).or_default().clone()
    }

    pub(super) fn ring(&self, user_key: &str) {
        self.bell(user_key).send_replace(true);
    }

    pub fn is_loaded(&self) -> watch::Receiver<bool> {
        self.is_loaded.subscribe()
    }

    pub fn user_of(&self, account: AccountId) -> Option<Arc<User>> {
        self.users.lock().get(&account).cloned()
    }

    pub fn account_of(&self, user_key: &str) -> Option<AccountId> {
        self.users.lock().iter().find(|it| it.1.key == user_key).map(|it| *it.0)
    }
}
