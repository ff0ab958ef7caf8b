//! Where a room is, and the links that people share.

use std::{fmt, str::FromStr};

use base::{Identity, Topic, codec};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::crypto::{self, Secret};
use crate::{AccountId, Network, RoomId};

const LINK: &str = "room1.";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Whoever has its link reads and writes.
    Public,
    /// Only those whom a moderator has admitted do.
    Private,
    /// Whoever has its link reads, and moderators write.
    Announcements,
    /// Two people, with no roles.
    Direct,
}

/// All that can never change about a room. Its id is the hash of this, so there is no first record
/// to lose, and nobody can give out the id with another log or another founder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub kind: Kind,
    pub founder: AccountId,
    /// The second person in a direct room. An address from outside may have one in any kind.
    pub(crate) peer: Option<AccountId>,
    pub(crate) secret: Secret,
}

impl Address {
    /// Both people work out the same one, so two requests that cross lead to one room.
    pub(crate) fn direct(key: &Identity, other: AccountId) -> Option<Self> {
        let own = Some(AccountId::of(key)).filter(|own| *own != other)?;
        let secret = Secret(crypto::derive("ledgerpost 3 direct room", &key.shared_key(&other.0)?));
        Some(Self {
            kind: Kind::Direct,
            founder: own.min(other),
            peer: Some(own.max(other)),
            secret,
        })
    }

    /// Whom `account` talks to, if this is a direct room of theirs.
    pub fn other(&self, account: AccountId) -> Option<AccountId> {
        let peer = self.peer.filter(|_| self.kind == Kind::Direct)?;
        (account == self.founder).then_some(peer).or((account == peer).then_some(self.founder))
    }

    pub fn id(&self) -> RoomId {
        RoomId(crypto::hash("ledgerpost 3 room id", self))
    }

    pub fn log(&self, network: &Network) -> Topic {
        network.topic(&("log", self))
    }

    /// Where its messages go. A private room has such a topic for each `key`.
    pub fn messages(&self, network: &Network, key: Option<&Secret>) -> Topic {
        network.topic(&("messages", self, key))
    }
}

/// Whoever has it can join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub address: Address,
    /// For a private room, the seed of a key that a moderator has allowed to admit people.
    pub key: Option<Secret>,
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_text(LINK, self))
    }
}

impl FromStr for Link {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        from_text(LINK, text).ok_or("that is not a whole link to a room; copy it again")
    }
}

/// Text that people copy, with a checksum against slips.
pub(crate) fn to_text(prefix: &str, value: &impl Serialize) -> String {
    let mut bytes = codec::encode(value);
    bytes.extend(checksum(&bytes));
    [prefix, &BASE64_URL_SAFE_NO_PAD.encode(bytes)].concat()
}

pub(crate) fn from_text<T: DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    // Mail and IRC break a long text into lines, and an editor may put a byte order mark before it.
    let text = text.replace(|it: char| it.is_whitespace() || it == '\u{feff}', "");
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(prefix)?).ok()?;
    let (bytes, _) = bytes.split_last_chunk().filter(|(bytes, sum)| checksum(bytes) == **sum)?;
    crate::record::decode(bytes)
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
