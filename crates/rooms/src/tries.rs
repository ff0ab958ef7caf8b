//! One send is one message, however often and wherever it was tried.
//!
//! A post's id covers its node, and its author's name and purges, so the *tries* of a message may be different posts.
//! What they share is their *send*: a hash of the author, the content, the label and the *stem* of the salt, which
//! is all of that but its last byte. That byte rises with each failover, and ranks the tries.
//!
//! A room shows the highest try that stands, and the id of any try names the message. A deletion names the send too,
//! so it holds for a try that its author has not seen.

use base::NodeId;

use crate::record::{Byline, Content, Post, Signed};
use crate::{Account, AccountId, Label, MAX_FAILOVERS, Message, RecordId, SendKey, crypto};

/// The bytes of a salt that the tries of a message share.
pub const STEM: usize = 7;

/// All of a post that decides whether it is shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Try {
    pub origin: NodeId,
    pub send: RecordId,
    pub post: Byline,
}

impl Try {
    pub fn of(origin: NodeId, post: &Signed<Post>) -> Self {
        Self { origin, send: post.send(), post: post.byline() }
    }

    /// What a deletion may name it by.
    pub fn ids(&self) -> [RecordId; 2] {
        [self.post.id, self.send]
    }

    /// The last that its client made is the one that was acknowledged, so that keeps its id. Siblings of release
    /// 0.5.0 delete all but the highest in the same order.
    pub(crate) fn rank(&self) -> impl Ord + use<> {
        (self.post.salt[STEM], self.origin, self.post.id)
    }
}

impl Message {
    pub fn as_try(&self) -> Try {
        Try::of(self.origin, &self.post)
    }
}

impl Signed<Post> {
    /// An edit or a reaction has no key, and is its own send. So is what this release cannot read.
    pub fn send(&self) -> RecordId {
        match &self.body {
            Post { content: Content::Edit { .. } | Content::Reaction { .. }, .. }
            | Post { content: Content::Unknown, .. } => self.id,
            Post { salt, content, label, .. } => send(self.author, salt, Some((content, label))),
        }
    }

    /// What stands for the send of a message whose text a release before 0.6.0 has erased.
    pub fn lost_send(&self) -> RecordId {
        send(self.author, &self.body.salt, None)
    }
}

fn send(author: AccountId, salt: &[u8; 8], said: Option<(&Content, &Label)>) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 send", &(author, &salt[..STEM], said)))
}

impl SendKey {
    /// That of a new try.
    pub(crate) fn salt(&self, account: &Account) -> [u8; 8] {
        let mut salt = self.first_salt(account).to_be_bytes();
        salt[STEM] = salt[STEM].saturating_add(self.failovers);
        salt
    }

    /// One for each stem that an earlier try may have. In release 0.5.0 the failovers could carry into that.
    pub(crate) fn salts(&self, account: &Account) -> Vec<[u8; 8]> {
        let first = self.first_salt(account);
        let mut all =
            [first, first.saturating_add(MAX_FAILOVERS.into())].map(u64::to_be_bytes).to_vec();
        all.dedup_by(|one, other| one[..STEM] == other[..STEM]);
        all
    }

    /// Those under which a node may keep the earlier tries.
    pub(crate) fn sends(
        &self,
        account: &Account,
        content: &Content,
        label: &Label,
    ) -> Vec<RecordId> {
        let labels = self.labels(label);
        let said = labels.iter().map(|label| Some((content, label))).chain([None]);
        let all = |salt| said.clone().map(move |it| send(account.id(), &salt, it));
        self.salts(account).into_iter().flat_map(all).collect()
    }

    /// Those that an earlier try may have, if a new one has this `label`.
    pub(crate) fn labels(&self, label: &Label) -> Vec<Label> {
        let channels = [&label.channel].into_iter().chain(&self.former_channels);
        channels.map(|&channel| Label { channel, ..label.clone() }).collect()
    }

    fn first_salt(&self, account: &Account) -> u64 {
        crypto::hash("ledgerpost 3 message salt", &(account.key.seed(), &self.bytes)).prefix()
    }
}
