//! What accounts sign.
//!
//! A record is its author's key, a signature and a body in [`codec`]. A body can grow in two ways: by
//! fields at its very end, which an earlier release skips, and by variants before an `Unknown`.
//! Records are kept and passed on as the bytes that were signed, so neither is lost on the way.

use std::collections::{BTreeMap, BTreeSet};

use base::{Identity, MessageId, NodeId, Signature, Stamp, codec};
use bytes::Bytes;
use membership::Credential;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::community::Deed;
use crate::crypto::{self, Secret};
use crate::file::File;
use crate::{AccountId, Address, KeyId, Label, MAX_DESCRIPTION, MAX_NAME, RecordId, RoomId};

pub type Ids = BTreeSet<RecordId>;

pub trait Body: Serialize + DeserializeOwned {
    const PURPOSE: &str;
    /// Signed but not sent, so that a record means nothing elsewhere.
    type Context: Serialize;

    fn is_within_limits(&self) -> bool;
}

#[derive(Clone, Debug)]
pub struct Signed<T> {
    pub id: RecordId,
    pub author: AccountId,
    pub body: T,
    pub bytes: Bytes,
}

impl<T: Body> Signed<T> {
    pub fn sign(key: &Identity, context: &T::Context, body: T) -> Self {
        let (author, encoded) = (AccountId::of(key), codec::encode(&body));
        let mut bytes = codec::encode(&(author, key.sign(&Self::covered(context, &encoded))));
        bytes.extend(encoded);
        Self::new(context, author, body, bytes.into())
    }

    /// `None` if it is malformed, forged, or made for another `context`.
    pub fn verify(bytes: Bytes, context: &T::Context) -> Option<Self> {
        let ((author, signature), body) =
            codec::decode_prefix::<(NodeId, Signature)>(&bytes).ok()?;
        author.verify(&Self::covered(context, body), &signature).then_some(())?;
        Self::trust(bytes, context).filter(|it| it.body.is_within_limits())
    }

    /// For bytes that this node has verified before.
    pub fn trust(bytes: Bytes, context: &T::Context) -> Option<Self> {
        let (author, _, body): (_, Signature, _) = decode(&bytes)?;
        Some(Self::new(context, author, body, bytes))
    }

    pub(crate) fn id_of(bytes: &Bytes, context: &T::Context) -> RecordId {
        RecordId(crypto::hash(T::PURPOSE, &(context, bytes)))
    }

    fn new(context: &T::Context, author: AccountId, body: T, bytes: Bytes) -> Self {
        Self { id: Self::id_of(&bytes, context), author, body, bytes }
    }

    fn covered(context: &T::Context, body: &[u8]) -> Vec<u8> {
        [&codec::encode(&(T::PURPOSE, context)), body].concat()
    }
}

/// Skips the fields that a later release has added.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode_prefix(bytes).ok().map(|(value, _)| value)
}

pub fn is_name(name: &str) -> bool {
    !name.trim().is_empty() && name.chars().count() <= MAX_NAME && !name.contains(char::is_control)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Member,
    /// A link's key, which can admit members and do nothing else.
    Link,
    Moderator,
    Owner,
}

/// A record of a room's log. It has no time, so there is none to lie about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The [`Act::Grant`] that its author acts under. `None` for the founder, and where none is needed.
    pub under: Option<RecordId>,
    pub act: Act,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Act {
    /// The highest version holds.
    Describe {
        version: u64,
        about: About,
    },
    /// Any removal of that person which is not in `after` ends it.
    Grant {
        to: AccountId,
        role: Role,
        after: Ids,
    },
    Remove(Removal),
    /// Lifts these bans.
    Unban(Ids),
    /// A part of what a [`Removal`] names.
    List(Ids),
    /// Deletes these messages: anybody's for a moderator, and otherwise the author's own, and their presences.
    Delete(Ids),
    Presence(Presence),
    Key(Key),
    /// Gives those who have the key `under` the others, each with the time of its last use.
    OldKeys {
        under: KeyId,
        keys: Vec<(Secret, Stamp)>,
    },
    /// A notice that its author will close this link, and name all whom it had admitted by then. That
    /// removal also names the notice.
    Closing {
        link: AccountId,
        salt: [u8; 16],
    },
    /// Its author has left while these grants of theirs did not hold. It changes no verdict, since all
    /// releases must agree on those. An `undo` heeds it.
    Waiver(Ids),
    /// Releases before 0.5.0 take it for an unknown act, whatever follows. So the roster treats it as one, and
    /// what cannot be read is `None`.
    Community(#[serde(deserialize_with = "if_present")] Option<Deed>),
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct About {
    pub name: String,
    pub description: String,
    // Off by default. It lets people on uninvited and revoked nodes be heard. It is off because such
    // nodes cost nothing to make, so no ban keeps them out. Turn it on for a room that must be open to
    // anybody, and is watched. See journal/rooms-without-an-order.md.
    pub open: bool,
}

/// Takes something from a person, and names all that it has seen them do. The rest is void.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    pub who: AccountId,
    pub sanction: Sanction,
    /// The [lists](Act::List) of their changes that stand. It has no effect until all are there.
    pub changes: Vec<RecordId>,
    /// The lists of their messages that stay. They expire after those messages.
    pub messages: Vec<RecordId>,
    /// So that nobody can name it before it is made.
    pub salt: [u8; 16],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanction {
    /// Takes only messages.
    Purge,
    /// Takes the roles above this one.
    Demote(Role),
    Remove,
    /// Removes them, and keeps them out until it is lifted.
    Ban,
}

/// What a person says of themselves. Joining a public room takes no more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The only node that may publish it.
    pub node: NodeId,
    /// The highest holds.
    pub version: u64,
    pub name: String,
    pub is_in: bool,
    /// Their removals that they have come back from.
    pub after: Ids,
}

/// Copies of a private room's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    pub id: KeyId,
    /// The hash of the removals that it was made after.
    pub epoch: MessageId,
    /// Each is sealed to one reader, and filed under a hash of that reader and the key's id.
    pub copies: BTreeMap<[u8; 8], Bytes>,
}

impl Body for Change {
    const PURPOSE: &str = "ledgerpost 3 room change";
    type Context = RoomId;

    fn is_within_limits(&self) -> bool {
        match &self.act {
            Act::Describe { about, .. } => {
                is_name(&about.name) && about.description.chars().count() <= MAX_DESCRIPTION
            }
            Act::Presence(presence) => is_name(&presence.name),
            _ => true,
        }
    }
}

/// A message, an edit or a reaction. Its time is that of the publish that carries it.
#[derive(Clone, Debug)]
pub struct Post {
    pub salt: [u8; 8],
    /// Its author's, so that it needs no other record to be shown.
    pub name: String,
    /// Its author's removals that it comes after.
    pub after: Ids,
    pub content: Content,
    pub label: Label,
}

/// One without a label ends with its content.
impl Serialize for Post {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { salt, name, after, content, label } = self;
        let start = (salt, name, after, content);
        match content {
            _ if *label == Label::default() => start.serialize(to),
            // Or the label would be read as what it answers.
            Content::File { answers: None, .. } => (start, None::<()>, Some(label)).serialize(to),
            _ => (start, Some(label)).serialize(to),
        }
    }
}

impl<'a> Deserialize<'a> for Post {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields(
            ([u8; 8], String, Ids, Content),
            #[serde(deserialize_with = "if_present")] Option<Label>,
        );
        let Fields((salt, name, after, content), label) = Fields::deserialize(from)?;
        // Nothing says where an unknown content ends.
        let label = label.filter(|_| content != Content::Unknown).unwrap_or_default();
        Ok(Self { salt, name, after, content, label })
    }
}

/// All of a [`Post`] that decides whether it stands, and what its retry must repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Byline {
    pub id: RecordId,
    pub author: AccountId,
    pub salt: [u8; 8],
    pub name: String,
    pub after: Ids,
}

impl Byline {
    /// From the `start` of a post that this node has verified before. `None` if that is too short.
    pub fn trust(id: RecordId, start: &[u8]) -> Option<Self> {
        let (author, _, salt, name, after): (_, Signature, _, _, _) = decode(start)?;
        Some(Self { id, author, salt, name, after })
    }
}

impl Signed<Post> {
    pub fn byline(&self) -> Byline {
        let Self { id, author, body: Post { salt, ref name, ref after, .. }, .. } = *self;
        Byline { id, author, salt, name: name.clone(), after: after.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Text(String),
    /// It mentions `author`, who wrote the message that it answers.
    Reply {
        to: RecordId,
        author: AccountId,
        text: String,
    },
    /// Of those by the message's own author, the highest version that is shown holds.
    Edit {
        message: RecordId,
        version: u64,
        text: String,
    },
    /// For each author and emoji, the highest version that is shown holds.
    Reaction {
        message: RecordId,
        version: u64,
        emoji: String,
        is_on: bool,
    },
    File {
        file: Box<File>,
        text: String,
        /// As in a reply. If it is none, the post ends before this, as all those of 0.3.0 do.
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
        answers: Option<(RecordId, AccountId)>,
    },
    #[serde(other)]
    Unknown,
}

/// What an edit or a reaction is about. It is no message by itself.
#[derive(Clone, Copy)]
pub struct Amendment<'a> {
    pub message: RecordId,
    /// `None` for an edit.
    pub emoji: Option<&'a str>,
    pub version: u64,
}

fn if_present<'a, D: serde::Deserializer<'a>, T: Deserialize<'a>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

impl Content {
    /// The message that it replies to, and its author.
    pub fn answers(&self) -> Option<(RecordId, AccountId)> {
        match *self {
            Self::Reply { to, author, .. } => Some((to, author)),
            Self::File { answers, .. } => answers,
            _ => None,
        }
    }

    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Text(text)
            | Self::Reply { text, .. }
            | Self::Edit { text, .. }
            | Self::File { text, .. } => Some(text),
            Self::Reaction { .. } | Self::Unknown => None,
        }
    }

    pub fn file(&self) -> Option<&File> {
        if let Self::File { file, .. } = self { Some(file) } else { None }
    }

    /// The same edit or reaction again, below any later one of its author's.
    pub fn renewal(&self) -> Option<Self> {
        let mut content = self.clone();
        let (Self::Edit { version, .. } | Self::Reaction { version, .. }) = &mut content else {
            return None;
        };
        *version = version.saturating_add(1);
        Some(content)
    }

    pub fn amendment(&self) -> Option<Amendment<'_>> {
        match *self {
            Self::Edit { message, version, .. } => {
                Some(Amendment { message, emoji: None, version })
            }
            Self::Reaction { message, version, ref emoji, .. } => {
                Some(Amendment { message, emoji: Some(emoji), version })
            }
            _ => None,
        }
    }
}

impl Body for Post {
    const PURPOSE: &str = "ledgerpost 3 room message";
    /// With the node that publishes it, so that no other can publish it again.
    type Context = (RoomId, NodeId);

    fn is_within_limits(&self) -> bool {
        is_name(&self.name)
            && self.content.file().is_none_or(|it| it.has_plain_name() && it.is_small_enough())
    }
}

/// A message that its author has another node publish again, under the same id.
#[derive(Serialize, Deserialize)]
pub(crate) struct Repeat {
    pub origin: NodeId,
    pub post: Bytes,
}

impl Body for Repeat {
    const PURPOSE: &str = "ledgerpost 3 repeated message";
    /// With the node that repeats it.
    type Context = (RoomId, NodeId);

    fn is_within_limits(&self) -> bool {
        true
    }
}

/// What comes to an inbox. One to a direct room is a request for direct messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// For a private room it begins with the tag of the grant, by which a [`Withdrawal`] names it.
    pub salt: [u8; 8],
    pub address: Address,
    pub room_name: String,
    pub from_name: String,
    /// That of the node that publishes it.
    pub credential: Credential,
    /// For one that an `undo` sends in place of a withdrawn one, the removals that this has voided.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
    pub overrules: Option<Ids>,
}

impl Body for Invitation {
    const PURPOSE: &str = "ledgerpost 3 room invitation";
    /// Whom it is for, and the node that publishes it.
    type Context = (AccountId, NodeId);

    fn is_within_limits(&self) -> bool {
        is_name(&self.room_name) && is_name(&self.from_name)
    }
}

/// Tells an inbox that the invitations with these grants admit nobody now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withdrawal {
    pub address: Address,
    pub grants: Ids,
    /// The signed grants that made its author a moderator.
    pub chain: Vec<Bytes>,
    /// The removal that it comes with. An inbox is read by its senders' clocks, so this may follow its undoing.
    #[serde(default, deserialize_with = "if_present")]
    pub removal: Option<RecordId>,
}

impl Body for Withdrawal {
    const PURPOSE: &str = "ledgerpost 3 room withdrawal";
    type Context = (AccountId, NodeId);

    fn is_within_limits(&self) -> bool {
        self.chain.len() <= usize::from(crate::roster::MAX_DEPTH) + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A change as a later release might write it.
    #[derive(Serialize, Deserialize)]
    struct Later(Option<RecordId>, u32, Ids, String);

    impl Body for Later {
        const PURPOSE: &str = Change::PURPOSE;
        type Context = RoomId;

        fn is_within_limits(&self) -> bool {
            true
        }
    }

    const ROOM: RoomId = RoomId(MessageId([1; 16]));

    #[test]
    fn a_file_that_is_a_reply_only_adds_to_the_bytes_of_one_that_is_not() {
        let file = Box::new(File { name: "a".into(), pieces: Vec::new(), preview: None });
        let released = codec::encode(&(4u32, &file, "text"));
        let answered = (RecordId(MessageId([2; 16])), AccountId(NodeId([3; 32])));
        for answers in [None, Some(answered)] {
            let content = Content::File { file: file.clone(), text: "text".into(), answers };
            let bytes = codec::encode(&content);
            assert_eq!(bytes.strip_prefix(&released[..]).unwrap().is_empty(), answers.is_none());
            assert_eq!(decode(&bytes), Some(content));
        }
    }

    #[test]
    fn a_label_only_adds_to_a_posts_bytes_and_a_broken_one_spoils_nothing() {
        let (id, author) = (RecordId(MessageId([2; 16])), AccountId(NodeId([3; 32])));
        let file = Box::new(File { name: "a".into(), pieces: Vec::new(), preview: None });
        let label =
            Label { channel: crate::ChannelId(7), thread: Some(id), via: Some("bot".into()) };
        for content in [
            Content::Text("text".into()),
            Content::Reply { to: id, author, text: "text".into() },
            Content::File { file: file.clone(), text: "text".into(), answers: None },
            Content::File { file, text: "text".into(), answers: Some((id, author)) },
        ] {
            // All that a post has in 0.4.0.
            let released = ([0u8; 8], "ada".to_owned(), Ids::new(), content.clone());
            let (salt, name, after) = ([0; 8], "ada".into(), Ids::new());
            let plain =
                Post { salt, name, after, content: content.clone(), label: Label::default() };
            let (start, bytes) =
                (codec::encode(&plain), codec::encode(&Post { label: label.clone(), ..plain }));
            assert_eq!(start, codec::encode(&released));
            assert!(bytes.starts_with(&start));
            assert_eq!(decode(&bytes), Some(released));
            assert_eq!(decode::<Post>(&bytes).unwrap().label, label);
            for end in start.len()..bytes.len() {
                let cut = decode::<Post>(&bytes[..end]).unwrap();
                assert_eq!((&cut.content, cut.label), (&content, Label::default()));
            }
        }
    }

    fn later(variant: u32) -> Signed<Later> {
        let body = Later(None, variant, Ids::new(), "a new field".into());
        Signed::sign(&Identity::from_seed([1; 32]), &ROOM, body)
    }

    #[test]
    fn a_record_with_a_new_field_or_a_new_act_opens_and_keeps_its_id() {
        let open = |it: Signed<Later>| {
            let opened = Signed::<Change>::verify(it.bytes, &ROOM).unwrap();
            assert_eq!(opened.id, it.id);
            opened.body.act
        };
        assert!(matches!(open(later(5)), Act::Delete(_)));
        assert!(matches!(open(later(11)), Act::Community(None)));
        assert!(matches!(open(later(99)), Act::Unknown));
    }

    #[test]
    fn a_record_opens_in_no_other_room_and_with_no_byte_changed() {
        let bytes = later(5).bytes;
        assert!(Signed::<Change>::verify(bytes.clone(), &RoomId(MessageId([2; 16]))).is_none());
        for at in 0..bytes.len() {
            let mut spoiled = bytes.to_vec();
            spoiled[at] ^= 1;
            assert!(Signed::<Change>::verify(spoiled.into(), &ROOM).is_none(), "byte {at}");
        }
    }
}
