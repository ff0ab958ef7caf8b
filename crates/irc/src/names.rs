//! Topics, senders, nodes and times as IRC names them.

use std::time::UNIX_EPOCH;

use base::{Key, NodeId, Stamp};

pub const MAX_CHANNEL: usize = 200;
pub const CHANNEL_RULE: &str = "A channel is '#' and 1 to 199 bytes, with no space or comma";
pub const MAX_NICK: usize = MAX_USER + 1 + UNVERIFIED.len();
/// In place of a node, for a message that none has signed.
const UNVERIFIED: &str = "unverified";
const MAX_USER: usize = 32;
/// Bytes of a node's id that tell its users from those of other nodes at a glance.
const SHORT_ID: usize = 4;
/// Bytes of a node's id that no other node can match by trying keys.
const LONG_ID: usize = 16;

/// A channel's name in lower case, which without its `#` is the topic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Channel(Box<str>);

impl Channel {
    pub fn parse(name: &str) -> Option<Self> {
        let valid = name.starts_with('#')
            && (2..=MAX_CHANNEL).contains(&name.len())
            && !name.contains(|char: char| char == ' ' || char == ',' || char.is_control());
        valid.then(|| Self(name.to_ascii_lowercase().into()))
    }

    pub fn name(&self) -> &str {
        &self.0
    }

    pub fn topic(&self) -> &str {
        &self.0[1..]
    }
}

pub fn server(node: &NodeId) -> String {
    format!("{}.ledgerpost", hex::encode(&node.0[..SHORT_ID]))
}

pub fn host(node: &NodeId) -> String {
    hex::encode(&node.0[..LONG_ID])
}

/// `ada!ada@HOST` for a user of this node, and `ada|1f2e3d4c!ada@HOST` for one of another.
/// With no proven `origin`, it is `ada|unverified!ada@unverified`.
///
/// Another node may call its users anything. No name keeps a `|`, so none passes for a local one.
pub fn source(sender: &str, origin: Option<&NodeId>, here: &NodeId) -> String {
    let safe = |char: char| if char.is_ascii_alphanumeric() || char == '-' { char } else { '_' };
    let lead = (!sender.starts_with(|first: char| first.is_ascii_alphabetic())).then_some('_');
    let user: String = lead.into_iter().chain(sender.chars().map(safe)).take(MAX_USER).collect();
    let host = origin.map_or(UNVERIFIED.into(), host);
    let (bar, node) = match origin {
        Some(origin) if origin == here => ("", ""),
        Some(_) => ("|", &host[..2 * SHORT_ID]),
        None => ("|", UNVERIFIED),
    };
    [&user, bar, node, "!", &user, "@", &host].concat()
}

/// History is ordered by time, so an id alone could not say where in it to read.
pub fn msgid(key: Key) -> String {
    format!("{}-{}", key.id, key.sent_at.0)
}

pub fn parse_msgid(text: &str) -> Option<Key> {
    let (id, sent_at) = text.split_once('-')?;
    Some(Key { sent_at: Stamp(sent_at.parse().ok()?), id: id.parse().ok()? })
}

pub fn time(at: Stamp) -> String {
    humantime::format_rfc3339_millis(sessions::json::calendar_time(at.0)).to_string()
}

pub fn parse_timestamp(param: &str) -> Option<Stamp> {
    parse_time(param.strip_prefix("timestamp=")?)
}

/// A time before 1970, which clients use for "the start", counts as 1970.
pub fn parse_time(text: &str) -> Option<Stamp> {
    if text.get(..4)?.parse::<u16>().ok()? < 1970 {
        return Some(Stamp(0));
    }
    Some(Stamp(0) + humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_remote_sender_cannot_pass_for_anybody_else() {
        let (here, there) = (NodeId([0x11; 32]), NodeId([0xab; 32]));
        let nick = |sender, origin| {
            source(sender, Some(origin), &here).split('!').next().unwrap().to_owned()
        };
        assert_eq!(nick("ada", &here), "ada");
        assert_eq!(nick("ada", &there), "ada|abababab");
        assert_eq!(nick("ada!a@b PART\r\n|", &there), "ada_a_b_PART___|abababab");
        assert_eq!(nick("", &there), "_|abababab");
        assert_eq!(source("ada", None, &here), "ada|unverified!ada@unverified");
    }
}
