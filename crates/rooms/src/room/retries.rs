//! A message names its author's purges, so its retry must name the same ones to be the same message.

use std::collections::BTreeMap;

use super::Room;
use crate::AccountId;
use crate::record::{Byline, Ids, Post, Signed};

/// What an account has sent through this node before its purges were these.
pub(super) struct EarlierPosts {
    purges: Ids,
    /// By the purges that they name.
    ids: BTreeMap<Ids, Ids>,
}

impl Room {
    /// Whether its kept messages must be [listed](Self::list_own) before `account` can retry one.
    pub(crate) fn must_list_own(&self, account: AccountId) -> bool {
        let is_stale = |it: &EarlierPosts| it.purges != self.roster.person(account).purges();
        self.earlier.get(&account).map_or(self.roster.accused.contains(&account), is_stale)
    }

    /// Each of its kept messages must be [noted](Self::note_own) next.
    pub(crate) fn list_own(&mut self, account: AccountId) {
        let purges = self.roster.person(account).purges();
        self.earlier.insert(account, EarlierPosts { purges, ids: BTreeMap::new() });
    }

    /// This node has sent that post.
    pub(crate) fn note_own(&mut self, Byline { id, author, after }: Byline) {
        if let Some(earlier) = self.earlier.get_mut(&author).filter(|it| it.purges != after) {
            earlier.ids.entry(after).or_default().insert(id);
        }
    }

    /// The earlier message that `sign` makes when it is given the purges of that time.
    pub(crate) fn first_try(
        &self,
        account: AccountId,
        sign: impl Fn(Ids) -> Signed<Post>,
    ) -> Option<Signed<Post>> {
        let mut all = self.earlier.get(&account)?.ids.iter();
        all.find_map(|(after, ids)| Some(sign(after.clone())).filter(|it| ids.contains(&it.id)))
    }
}
