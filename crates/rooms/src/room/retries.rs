//! A retry repeats an earlier try if the node knows of one, so that the message keeps its id, and stays void.

use super::Room;
use crate::record::{Byline, Content, Post, Signed};
use crate::tries::STEM;
use crate::{Account, Label, RecordId, SendKey, Try};

const MAX_TRIED: usize = 256;

/// A try that the node has signed again.
pub(crate) struct Earlier {
    pub origin: base::NodeId,
    pub post: Signed<Post>,
    /// The node has read it, and so others may have.
    pub is_kept: bool,
}

impl Room {
    /// Whether a new try would be another post than one that `account` made here earlier.
    pub(crate) fn has_changed_for(&self, account: &Account) -> bool {
        self.roster.accused.contains(&account.id())
            || self.presences(account.id()).any(|it| it.1.name != account.name)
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

    /// The best of the `kept` tries of that message, or else the last that the node `here` has published in vain.
    pub(crate) fn earlier_try(
        &self,
        (account, here): (&Account, base::NodeId),
        (key, content, label): (&SendKey, &Content, &Label),
        kept: &[Try],
    ) -> Option<Earlier> {
        let (salts, labels) = (key.salts(account), key.labels(label));
        // An erased post has lost its stem with its text.
        let sign = |origin, first: &Byline, is_kept| {
            let mut all = salts.iter().flat_map(|salt| labels.iter().map(|label| (*salt, label)));
            all.find_map(|(mut salt, label)| {
                salt[STEM] = first.salt[STEM];
                let (name, after) = (first.name.clone(), first.after.clone());
                let post =
                    Post { salt, name, after, content: content.clone(), label: label.clone() };
                let post = Signed::sign(&account.key, &(self.id, origin), post);
                (post.id == first.id).then_some(Earlier { origin, post, is_kept })
            })
        };
        // One that is hidden only for its node's sake must not hide the message.
        let counts =
            |it: &&Try| self.hears(&it.origin) || !self.could_send(&it.post) || self.is_deleted(it);
        let mut kept = Vec::from_iter(kept.iter().filter(counts));
        kept.sort_by_key(|it| (self.shows(it), it.rank()));
        // One that a purge has voided since would show nowhere, so its retry may be another.
        let is_like = |it: &&Byline| {
            salts.iter().any(|salt| salt[..STEM] == it.salt[..STEM])
                && it.after == self.roster.person(account.id()).purges()
        };
        let mut failed = self.tried.iter().rev().filter(is_like);
        (kept.iter().rev().find_map(|it| sign(it.origin, &it.post, true)))
            .or_else(|| failed.find_map(|it| sign(here, it, false)))
    }
}
