//! What follows a post's content: where in its room it stands, and whom it speaks for.
//!
//! Releases before 0.5.0 skip it, so nothing in it may decide whether a post is valid.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::record::is_name;
use crate::{RecordId, crypto};

/// The most characters in the name of a channel.
pub const MAX_CHANNEL_NAME: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub channel: ChannelId,
    /// The message that its thread began with.
    pub thread: Option<RecordId>,
    /// Whom a bot or a bridge says that it speaks for.
    #[serde(deserialize_with = "name_or_none")]
    pub via: Option<String>,
}

/// Eight hex digits in text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelId(pub u32);

impl ChannelId {
    /// Every room has it, and it holds the posts that name no other.
    pub const GENERAL: Self = Self(0);

    /// A new channel takes the first of these that is free. So a retry makes no second one, nor do two
    /// moderators at once.
    pub fn candidates(name: &str) -> impl Iterator<Item = Self> {
        (0u32..)
            .map(move |it| Self(crypto::hash("ledgerpost 3 channel", &(name, it)).prefix() as u32))
    }

    pub fn is_general(&self) -> bool {
        *self == Self::GENERAL
    }
}

/// It is safe in an address, and in IRC.
pub fn is_channel_name(name: &str) -> bool {
    let fits = |it: char| {
        it == '-' || it == '_' || !it.is_uppercase() && (it.is_alphanumeric() || is_mark(it))
    };
    (1..=MAX_CHANNEL_NAME).contains(&name.chars().count())
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(fits)
}

fn is_mark(char: char) -> bool {
    unicode_normalization::char::is_combining_mark(char)
}

fn name_or_none<'a, D: Deserializer<'a>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.filter(|it| is_name(it)))
}

impl fmt::Display for ChannelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for ChannelId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == 8 && text.bytes().all(|it| it.is_ascii_hexdigit());
        let id = u32::from_str_radix(text, 16).ok().filter(|_| is_hex);
        id.map(Self).ok_or("a channel's id is 8 hex digits")
    }
}

impl Serialize for ChannelId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'a> Deserialize<'a> for ChannelId {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(serde::de::Error::custom),
            false => u32::deserialize(from).map(Self),
        }
    }
}
