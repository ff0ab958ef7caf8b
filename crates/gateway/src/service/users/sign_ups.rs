//! Users who come by a link. Each use of one is revoked as a token is, so that no restore gives it back.

use client::Refusal;
use serde::{Deserialize, Serialize};

use super::{Device, Profile, State, Users, hash};
use crate::Token;
use crate::service::user_file::Account;

/// The name of the token that a sign-up gives.
const FIRST_DEVICE: &str = "first";

/// One use of a code, by the names under which the code and that use are revoked.
#[derive(Serialize, Deserialize)]
pub struct SignUp {
    pub code_hash: String,
    pub use_hash: String,
}

impl Users {
    /// Makes the user and their token and spends the use, all in one write. `None` if that use is gone.
    /// Waits for the disk.
    pub fn sign_up(&self, name: String, it: SignUp) -> Result<Option<Token>, Refusal> {
        let state = &mut *self.state.lock();
        if state.file.is_revoked(&it.code_hash) || state.file.is_revoked(&it.use_hash) {
            return Ok(None);
        }
        // The user's own token is dropped, so that they can revoke each one that they have.
        let (own, token) = (Token::generate(), Token::generate());
        let account = Account {
            devices: [(hash(&token.0), Device::unlimited(FIRST_DEVICE))].into(),
            sign_up: Some(it.use_hash.clone()),
            ..Account::new(Profile { name, ..Profile::default() }, hash(&own.0))
        };
        self.add(state, account)?;
        state.file.list_or_warn(&[it.use_hash]);
        self.note_revocations(&state.file);
        Ok(Some(token))
    }

    /// Only links of this series work. It ends with the admin token or the node's key, or when it is
    /// revoked, which thus closes links that today's files know nothing of. May wait for the disk.
    pub fn link_series(&self) -> String {
        let state = self.state.lock();
        if state.file.is_revoked(&state.admin_hash) {
            return hash(&Token::generate().0);
        }
        let is_closed = |number: &usize| state.file.is_revoked(&state.link_series(*number));
        state.link_series((0..).take_while(is_closed).count())
    }

    /// That of an admin token which has closed none. May wait for the disk.
    pub fn first_link_series(&self) -> String {
        self.state.lock().link_series(0)
    }
}

impl State {
    fn link_series(&self, number: usize) -> String {
        hash(&format!("sign-up links {} {} {number}", self.node, self.admin_hash))
    }
}
