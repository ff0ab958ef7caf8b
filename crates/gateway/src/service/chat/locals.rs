//! This node's users and their accounts, for a protocol that knows people by their users' names.

use rooms::AccountId;

use super::Caller;

impl Caller {
    /// `None` for an account of another node.
    pub fn user_of(&self, account: AccountId) -> Option<String> {
        self.service.chat.user_names.lock().get(&account).cloned()
    }
}
