//! Accounts as IRC names them.

use base::NodeId;
use chat::{Caller, handle};
use rooms::AccountId;

use super::SERVICE;
use crate::names;

/// Such as `ada!ada@HOST` for a user of this node, and `Ada|5b6a7988!account@5b6a7988…` for any other.
#[derive(Clone, PartialEq)]
pub struct Source(pub String);

impl Source {
    pub fn new(caller: &Caller, account: AccountId, name: &str, here: &NodeId) -> Self {
        match caller.user_of(account).filter(|it| !it.eq_ignore_ascii_case(SERVICE)) {
            Some(user) => Self::of_user(&user, here),
            // No user's name has a `|`, so no account passes for a user of this node.
            None => {
                let nick = handle(name, &account).replace('-', "|");
                Self(format!("{nick}!account@{}", names::host(&account.0)))
            }
        }
    }

    pub fn of_user(name: &str, here: &NodeId) -> Self {
        Self(names::source(name, Some(here), here))
    }

    pub fn nick(&self) -> &str {
        parts(&self.0)[0]
    }

    /// As a ban shows it.
    pub fn mask(&self) -> String {
        format!("{}!*@*", self.nick())
    }
}

/// The nick, the user and the host of a source or a mask.
pub fn parts(mask: &str) -> [&str; 3] {
    let (rest, host) = mask.split_once('@').unwrap_or((mask, "*"));
    let (nick, user) = rest.split_once('!').unwrap_or((rest, "*"));
    [nick, user, host]
}

/// A nick of the one whom a client has made `mask` from. With wildcards in that part, it is nobody's.
pub fn unmask(mask: &str, here: &NodeId) -> String {
    match parts(mask) {
        ["*", user, host] if host == names::host(here) => user.trim_start_matches('*').into(),
        ["*", _, host] => format!("*|{host}"),
        [nick, ..] => nick.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_masks_that_clients_make_of_a_source_lead_back_to_one_person() {
        let (here, far) = (NodeId([0x11; 32]), "ab".repeat(16));
        let host = names::host(&here);
        for mask in ["bob", "bob!*@*", &format!("*!bob@{host}"), &format!("*!*bob@{host}")] {
            assert_eq!(unmask(mask, &here), "bob");
        }
        assert_eq!(unmask(&format!("*!account@{far}"), &here), format!("*|{far}"));
        assert_eq!(unmask(&format!("*!*@{host}"), &here), "");
    }
}
