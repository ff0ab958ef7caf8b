//! A message has its author's name and purges, so its retry must have the same ones to be the same message.

use std::collections::{BTreeMap, BTreeSet};

use base::MessageId;

use super::Room;
use crate::record::{Byline, Ids, Post, Signed};
use crate::{Account, AccountId, RecordId};

const MAX_TRIED: usize = 256;

/// An author's name and purges.
type Heading = (String, Ids);

/// What an account has sent before its heading was this.
pub(super) struct EarlierPosts {
    heading: Heading,
    /// Their salts and ids.
    posts: BTreeMap<Heading, BTreeSet<([u8; 8], RecordId)>>,
}

impl Room {
    /// Whether its kept messages must be [listed](Self::list_own) before `account` can retry one.
    pub(crate) fn must_list_own(&self, account: &Account) -> bool {
        match self.earlier.get(&account.id()) {
            Some(earlier) => earlier.heading != self.heading(account),
            None => {
                self.roster.accused.contains(&account.id())
                    || self.presences(account.id()).any(|it| it.1.name != account.name)
            }
        }
    }

    /// Each of its kept messages must be [noted](Self::note_own) next.
    pub(crate) fn list_own(&mut self, account: &Account) {
        let earlier = EarlierPosts { heading: self.heading(account), posts: BTreeMap::new() };
        self.earlier.insert(account.id(), earlier);
    }

    /// This node has sent that post.
    pub(crate) fn note_own(&mut self, Byline { id, author, salt, name, after }: Byline) {
        let heading = (name, after);
        if let Some(earlier) = self.earlier.get_mut(&author).filter(|it| it.heading != heading) {
            earlier.posts.entry(heading).or_default().insert((salt, id));
        }
    }

    /// This node publishes that post. If that fails, it may still be stored at any later time, after a
    /// restart too. Returns the try that it forgets.
    pub(crate) fn note_try(&mut self, post: Byline) -> Option<RecordId> {
        self.tried.retain(|it| it.id != post.id);
        let forgotten = (self.tried.len() >= MAX_TRIED).then(|| self.tried.remove(0).id);
        self.tried.push(post);
        forgotten
    }

    /// Forgets the tries that are known to be stored.
    pub(crate) fn take_stored_tries(&mut self) -> Vec<RecordId> {
        self.tried.extract_if(.., |it| self.stored.contains_key(&it.id)).map(|it| it.id).collect()
    }

    pub(crate) fn load_try(&mut self, post: Byline) {
        self.tried.push(post);
    }

    pub(crate) fn tries(&self) -> impl Iterator<Item = RecordId> {
        self.tried.iter().map(|it| it.id)
    }

    /// The earlier message with this `salt` that `sign` makes when it is given the heading of that time.
    pub(crate) fn first_try(
        &self,
        account: AccountId,
        salt: [u8; 8],
        sign: impl Fn(Heading) -> Signed<Post>,
    ) -> Option<Signed<Post>> {
        let [least, most] = [0, 255].map(|it| (salt, RecordId(MessageId([it; 16]))));
        let mut earlier = self.earlier.get(&account).into_iter().flat_map(|it| &it.posts);
        let kept = earlier.find_map(|(heading, posts)| {
            posts.range(least..=most).next()?;
            Some(sign(heading.clone())).filter(|it| posts.contains(&(salt, it.id)))
        });
        // One that a purge has voided since would show nowhere, so its retry may be another.
        kept.or_else(|| {
            let is_like =
                |it: &&Byline| it.salt == salt && it.after == self.roster.person(account).purges();
            self.tried.iter().rev().filter(is_like).find_map(|tried| {
                Some(sign((tried.name.clone(), tried.after.clone()))).filter(|it| it.id == tried.id)
            })
        })
    }

    pub(crate) fn heading(&self, account: &Account) -> Heading {
        (account.name.clone(), self.roster.person(account.id()).purges())
    }
}
