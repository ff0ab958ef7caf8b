//! Users who come by a link. Each use of one is revoked as a token is, so that no restore gives it back.

use base::NodeId;
use client::{Code, Refusal};
use serde::{Deserialize, Serialize};

use super::{Device, Profile, State, Users, hash};
use crate::Token;
use crate::user_file::Account;

/// The name of the token that a sign-up gives.
const FIRST_DEVICE: &str = "first";

/// One use of a code, by the names under which the code and that use are revoked.
#[derive(Serialize, Deserialize)]
pub struct SignUp {
    pub code_hash: String,
    pub use_hash: String,
}

/// Which links work.
pub struct OpenLinks {
    /// It ends with the admin token or the node's key, or when it is revoked.
    pub series: String,
    /// The one that those of 0.3.0 join. It ends likewise, and never begins again.
    pub inherited: Option<String>,
}

impl Users {
    /// Makes the user and their token and spends the use, all in one write. Returns false if that use is
    /// gone, or another try has made them. Waits for the disk.
    pub fn sign_up(&self, name: String, it: SignUp, token: &Token) -> Result<bool, Refusal> {
        let state = &mut *self.state.lock();
        if state.file.is_revoked(&hash(&token.0)) {
            return Err(Refusal::new(
                Code::Forbidden,
                "the token of that sign-up has been revoked",
            ));
        }
        if state.file.is_revoked(&it.code_hash)
            || state.file.is_revoked(&it.use_hash)
            || self.has_token(token)
        {
            return Ok(false);
        }
        // The user's own token is dropped, so that they can revoke each one that they have.
        let own = Token::generate();
        let account = Account {
            devices: [(hash(&token.0), Device::unlimited(FIRST_DEVICE))].into(),
            sign_up: Some(it.use_hash.clone()),
            ..Account::new(Profile { name, ..Profile::default() }, hash(&own.0))
        };
        self.add(state, account)?;
        state.file.list_or_warn(&[it.use_hash]);
        self.note_revocations(&state.file);
        Ok(true)
    }

    pub fn has_token(&self, token: &Token) -> bool {
        self.by_hash(&hash(&token.0)).is_some()
    }

    /// May wait for the disk.
    pub fn open_links(&self) -> OpenLinks {
        let State { file, node, admin_hash, .. } = &*self.state.lock();
        if file.is_revoked(admin_hash) {
            return OpenLinks { series: hash(&Token::generate().0), inherited: None };
        }
        let series = |number: usize| hash(&format!("sign-up links {node} {admin_hash} {number}"));
        let closed = (0..).take_while(|&number| file.is_revoked(&series(number))).count();
        OpenLinks {
            series: series(closed),
            inherited: Some(inherited_links(*node)).filter(|it| !file.is_revoked(it)),
        }
    }

    /// To revoke these closes all links, even those that today's files know nothing of.
    pub fn link_closers(&self) -> [String; 2] {
        let node = self.state.lock().node;
        [self.open_links().series, inherited_links(node)]
    }
}

/// The series of the links that came with none.
pub(super) fn inherited_links(node: NodeId) -> String {
    hash(&format!("sign-up links {node}"))
}
