//! The invitations that an account has had.

use std::collections::BTreeMap;

use base::{NodeId, Stamp, Topic};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::crypto::{self, Rng};
use crate::record::{Body, Change, Invitation, Role, Signed, Withdrawal};
use crate::roster::Roster;
use crate::{Account, AccountId, Address, Kind, Mark, Network, RecordId};

/// Past this many, the [least needed](Account::shed_invitation) goes.
pub(crate) const MAX_INVITATIONS: usize = 200;
/// So many more answered ones are known by their ids, which keeps them answered if the inbox is read again.
pub(crate) const MAX_ANSWERED: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invited {
    pub from: AccountId,
    pub origin: NodeId,
    pub sent_at: Stamp,
    pub(crate) is_answered: bool,
    /// As it was signed, since an [`Invitation`] may grow. Empty once it is withdrawn, or answered and shed.
    bytes: Bytes,
}

impl Invited {
    pub(crate) fn is_whole(&self) -> bool {
        !self.bytes.is_empty()
    }
}

impl Account {
    /// The invitations that await an answer, whether or not they are shown.
    pub fn unanswered(&self) -> impl Iterator<Item = RecordId> {
        self.inbox.iter().filter(|(_, it)| !it.is_answered).map(|(id, _)| *id)
    }

    /// Those that await an answer, from people who are not ignored, on nodes that are not revoked.
    pub(crate) fn invitations(
        &self,
        network: &Network,
    ) -> impl Iterator<Item = (Signed<Invitation>, &Invited)> {
        self.open_invitations().filter(|(it, _)| {
            !self.ignored.contains(&it.author)
                && !network.directory.is_revoked(&it.body.credential)
                && !self.repeats_answered(it)
        })
    }

    /// All that await an answer.
    pub(crate) fn open_invitations(&self) -> impl Iterator<Item = (Signed<Invitation>, &Invited)> {
        let open = self.inbox.values().filter(|it| !it.is_answered);
        open.filter_map(|it| Some((Signed::trust(it.bytes.clone(), &(self.id(), it.origin))?, it)))
    }

    /// The node of a request's sender may not know that it was sent, and the repeat can have another id.
    fn repeats_answered(&self, Signed { author, body, .. }: &Signed<Invitation>) -> bool {
        let answered = self.inbox.iter().filter(|(_, it)| it.is_answered && it.from == *author);
        body.address.kind == Kind::Direct
            && answered.filter_map(|(id, _)| self.invitation(*id)).any(|it| body.repeats(&it))
    }

    /// Takes in a message of its inbox. Returns whether that has changed anything.
    pub(crate) fn receive(&mut self, network: &Network, message: &base::Message) -> bool {
        let (origin, sent_at) = (message.origin, message.key.sent_at);
        let is_sound = |it: &Signed<Invitation>| {
            let Invitation { address, credential, .. } = &it.body;
            !self.inbox.contains_key(&it.id)
                && network.is_genuine(&origin, credential)
                && !network.directory.is_revoked(credential)
                && (address.kind != Kind::Direct
                    || Address::direct(&self.key, it.author) == Some(*address))
        };
        let Some(Signed { id, author: from, bytes, body, .. }) =
            self.open(message).filter(is_sound)
        else {
            return self.open(message).is_some_and(|it| self.withdraw(it));
        };
        let is_answered = self.has_answered(id) || self.renews_answered(&body);
        self.inbox.insert(id, Invited { from, origin, sent_at, is_answered, bytes });
        if self.inbox.values().filter(|it| it.is_whole()).count() > MAX_INVITATIONS {
            self.shed_invitation(sent_at - 2 * network.retention, id);
        }
        self.inbox.contains_key(&id)
    }

    /// The author of an `undo` cannot know who has declined.
    fn renews_answered(&self, new: &Invitation) -> bool {
        let earlier =
            || self.invitations_to(new.address).map(|(id, _)| self.inbox[&id].is_answered);
        new.overrules.is_some() && earlier().min() == Some(true)
    }

    /// Those that are open or answered, and not withdrawn.
    fn invitations_to(&self, room: Address) -> impl Iterator<Item = (RecordId, Invitation)> {
        let all = self.inbox.keys().filter_map(|id| Some((*id, self.invitation(*id)?)));
        all.filter(move |(_, it)| it.address == room)
    }

    fn open<T: Body<Context = (AccountId, NodeId)>>(
        &self,
        it: &base::Message,
    ) -> Option<Signed<T>> {
        let opened = crypto::open_as(&self.key, T::PURPOSE, &it.payload)?;
        Signed::verify(opened.into(), &(self.id(), it.origin))
    }

    /// Returns whether it has closed any.
    fn withdraw(&mut self, Signed { author, body, .. }: Signed<Withdrawal>) -> bool {
        let Withdrawal { address, grants, chain, removal } = body;
        let is_meant = |it: &Invitation| {
            grants.iter().any(|id| it.comes_with(*id))
                && !it.overrules.iter().flatten().any(|id| Some(*id) == removal)
        };
        let has_moderated = || {
            let chain =
                chain.into_iter().filter_map(|it| Signed::<Change>::verify(it, &address.id()));
            Roster::of(&address, Vec::from_iter(chain).iter()).person(author).was_above(Role::Link)
        };
        let (answered, mut meant): (Vec<_>, Vec<_>) =
            self.invitations_to(address).partition(|(id, _)| self.inbox[id].is_answered);
        meant.retain(|(_, it)| is_meant(it));
        if meant.is_empty() || !has_moderated() {
            return false;
        }
        // One was open, so an earlier answer says nothing of a renewal.
        meant.into_iter().chain(answered).for_each(|(id, _)| self.close_invitation(id));
        true
    }

    /// Drops one that is `stale`, ignored or answered, if there is one. Of those that are alike in that, it is the
    /// oldest of the person who has sent most, on the node that has. Somebody's only one makes way for nobody
    /// else's, which waits in the network until there is room.
    fn shed_invitation(&mut self, stale: Stamp, new: RecordId) {
        let whole = self.inbox.iter().filter(|(_, it)| it.is_whole());
        let mut sent = BTreeMap::<_, usize>::new();
        let senders = |it: &Invited| [(it.origin, None), (it.origin, Some(it.from))];
        whole.clone().flat_map(|it| senders(it.1)).for_each(|it| *sent.entry(it).or_default() += 1);
        let worst = whole.max_by_key(|(id, it)| {
            let is_spent = (it.sent_at <= stale, self.ignored.contains(&it.from), it.is_answered);
            let counts @ [_, own] = senders(it).map(|sender| sent[&sender]);
            (is_spent, counts, own == 1 && **id == new, !it.sent_at.0)
        });
        match worst.expect("it is full") {
            (&id, it) if it.is_answered => self.close_invitation(id),
            (&id, _) => _ = self.inbox.remove(&id),
        }
    }

    /// Keeps only enough of it to know it again.
    fn close_invitation(&mut self, id: RecordId) {
        self.inbox.entry(id).and_modify(|it| (it.is_answered, it.bytes) = (true, Bytes::new()));
        if self.inbox.len() > MAX_INVITATIONS + MAX_ANSWERED {
            let shed = self.inbox.iter().filter(|(_, it)| !it.is_whole());
            let oldest = *shed.min_by_key(|(_, it)| it.sent_at).expect("most are shed").0;
            self.inbox.remove(&oldest);
        }
    }

    /// The room of an invitation, though that may have been answered.
    pub(crate) fn invited_to(&self, invitation: RecordId) -> Option<Address> {
        self.invitation(invitation).map(|it| it.address)
    }

    fn invitation(&self, id: RecordId) -> Option<Invitation> {
        let Invited { bytes, origin, .. } = self.inbox.get(&id)?;
        Some(Signed::trust(bytes.clone(), &(self.id(), *origin))?.body)
    }

    /// How many halves of the inbox await an answer, rounded up. Zero if it has never been full.
    pub(crate) fn crowding(&self) -> usize {
        let open =
            self.inbox.values().filter(|it| !it.is_answered && !self.ignored.contains(&it.from));
        if self.inbox.len() < MAX_INVITATIONS {
            0
        } else {
            open.count().div_ceil(MAX_INVITATIONS / 2)
        }
    }
}

impl AccountId {
    /// Anybody who knows the id can write here, and only the account can open what they wrote.
    pub fn inbox(&self, network: &Network) -> Topic {
        network.topic(&("inbox", self))
    }
}

impl Invitation {
    /// Four bytes name the grant.
    pub(crate) fn salt(grant: Option<RecordId>, rng: &mut Rng) -> [u8; 8] {
        let mut salt: [u8; 8] = rng.bytes();
        grant.into_iter().for_each(|id| salt[..4].copy_from_slice(&Mark::tag(id)));
        salt
    }

    /// Four bytes name a `series` of requests for direct messages. The rest is zero, unless the sender insists.
    pub(crate) fn request_salt(series: u64, insistence: Option<[u8; 8]>) -> [u8; 8] {
        let mut salt = insistence.unwrap_or_default();
        salt[..4].copy_from_slice(&series.to_be_bytes()[..4]);
        salt
    }

    fn repeats(&self, other: &Self) -> bool {
        self.address == other.address
            && self.salt[..4] == other.salt[..4]
            && self.salt[4..] == [0; 4]
    }

    pub(crate) fn comes_with(&self, grant: RecordId) -> bool {
        self.salt.starts_with(&Mark::tag(grant))
    }
}
