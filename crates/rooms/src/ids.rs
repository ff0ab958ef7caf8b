//! Identifiers. They are written as those of `base` are: hex in text, and raw bytes otherwise.

use std::{fmt, str::FromStr};

use base::{Identity, MessageId, NodeId};
use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $inner:ty) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, f)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                text.parse().map(Self)
            }
        }
    };
}

id!(
    /// The Ed25519 public key of an account, or of a link to a private room.
    AccountId, NodeId
);
id!(
    /// The hash of a room's [`Address`](crate::Address).
    RoomId, MessageId
);
id!(
    /// The hash of a signed record: a change, a message or an invitation.
    RecordId, MessageId
);
id!(
    /// The hash of a private room's key.
    KeyId, MessageId
);

impl AccountId {
    pub fn of(key: &Identity) -> Self {
        Self(key.id())
    }
}
