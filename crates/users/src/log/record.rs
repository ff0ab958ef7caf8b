//! What the log holds. This is a format: a kind keeps its place, and may gain fields only at its end.

use std::num::NonZero;

use base::{NodeId, Stamp, codec};
use rooms::{AccountId, RoomId, Stay};
use serde::{Deserialize, Serialize};

/// The hash of a token, or something as unique.
pub type Id = client::Id<32>;

/// Whose the admin's account is, whatever her token and her name.
pub const ADMIN: Id = client::Id([0; 32]);

/// Tokens are long and random, so a fast hash is enough.
pub fn hash(text: impl AsRef<[u8]>) -> Id {
    client::Id(blake3::hash(text.as_ref()).into())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// It is final, and ends all under that id, seen or not.
    End(Id),
    User(Person),
    Device {
        token: Id,
        user: Id,
        device: Device,
        /// The code of the [reset](Self::Reset) that it stems from.
        #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
        series: Option<Id>,
    },
    Admin {
        node: NodeId,
        token: AdminToken,
    },
    Link {
        code: Id,
        link: Link,
    },
    /// One try at a sign-up. All that lead to the same token count as one use.
    Claim {
        id: Id,
        code: Id,
        token: Id,
    },
    Account {
        user: Id,
        account: Account,
    },
    /// The highest version holds.
    Setting {
        subject: Subject,
        id: Id,
        version: Stamp,
        value: Vec<u8>,
    },
    /// Makes the link with this `code` lead to `user`. It ends her own token, and all devices, seen or not, that
    /// stem from that or from the resets that it `ends`.
    Reset {
        user: Id,
        code: Id,
        ends: Vec<Id>,
    },
    /// The `id` is random, so that a node which was removed can be added again.
    Sibling {
        id: Id,
        sibling: Sibling,
    },
    /// That account has moved to another node. It ends the record with this [stay](Account::stay), whose key is
    /// then neither saved nor renewed.
    Moved {
        user: Id,
        account: AccountId,
        stay: Stay,
    },
}

/// A node that serves these users.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sibling {
    pub since: Stamp,
    pub node: NodeId,
    /// Where clients reach its API.
    pub url: String,
}

pub(super) fn if_present<'a, D: serde::Deserializer<'a>, T: Deserialize<'a>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Person {
    /// The hash of the user's own token.
    pub id: Id,
    /// Only a label. Two users may come to have the same.
    pub name: String,
    pub rate: Option<NonZero<u32>>,
    pub burst: Option<NonZero<u32>>,
    /// Early releases filed all under the user's name, and their users' stays there.
    pub is_filed_by_name: bool,
    /// When she was added. Releases before 0.6.0 did not note that.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
    pub since: Option<Stamp>,
}

impl Person {
    /// What its idempotency keys and its use are filed under, apart from an earlier user's of this name.
    pub fn key(&self) -> String {
        if self.is_filed_by_name { self.name.clone() } else { self.id.to_string() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub read_only: bool,
    /// If given, it may use no other room, and no topic.
    pub rooms: Option<Vec<RoomId>>,
    pub expires: Option<Stamp>,
}

/// A node's latest is its only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdminToken {
    /// Zero if it came with the node's key. It then replaces none, so the network need not have it.
    pub since: Stamp,
    pub hash: Id,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub uses: u32,
    pub expires: Stamp,
    /// Links are closed together.
    pub series: Id,
}

/// A user's account in rooms. Of several, the highest rank is served, and of those the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account {
    /// [`NEW`](Self::NEW), [`FOUND`](Self::FOUND), and one more at each import.
    pub rank: u32,
    pub since: Stamp,
    pub id: AccountId,
    pub key: Id,
}

impl Account {
    /// The node has made it, knowing of no other.
    pub const NEW: u32 = 0;
    /// `accounts.db` had it, and the log did not.
    pub const FOUND: u32 = 1;

    /// Names this record. Only those who have it, or an export that was made under it, know the name.
    pub fn stay(&self, user: Id) -> Stay {
        Stay(hash(codec::encode(&("stay", user, self.rank, self.since, self.id))).0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// By the user's id.
    Quota,
    /// A webhook, or a browser's push subscription.
    Subscription,
    /// The key by which push services know the node.
    PushKey,
    /// The subscriptions of an earlier release are in the log, so any others in its files were removed.
    SubscriptionsMigrated,
    /// The operator knows of the messages that no key opens, up to the time that is its version.
    Confirmation,
    /// By the node's key. A new version closes its sign-up links, though the copy may lack their series.
    LinksClosed,
    /// By the user's id: the seed of the account that she gets while she has none, so that siblings which make it at
    /// once make the same. A move replaces it, and no file keeps one that was replaced.
    AccountSeed,
    /// By the user's id. Its version is the time at which an account of hers was last exported.
    Export,
    /// By the id of a key: the id of the one before it, and the handover between them.
    Handover,
    /// By a sibling's key: its admin's name, which no user gets.
    AdminName,
    /// By a sibling's key: what names the topics that follow from that, where the others repeat its farewell.
    OwnLog,
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// `None` for a kind of a later release.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode_prefix(bytes).ok().map(|(record, _)| record)
    }
}
