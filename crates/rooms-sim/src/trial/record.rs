//! What the people of a trial sent and got. People, rooms and posts go by their indexes.

use std::collections::{BTreeMap, BTreeSet};

use base::Instant;

/// From the first try of a call to its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Span {
    pub began: Instant,
    /// [`Instant::MAX`] while it has none.
    pub ended: Instant,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Post {
    pub room: usize,
    pub author: usize,
    pub mentions: Option<usize>,
    /// That of its answer.
    pub id: Option<String>,
    /// It was sent through two nodes, so another try may have taken the place of that one.
    pub is_sent_twice: bool,
    /// Its sending, and then each edit.
    pub versions: Vec<Span>,
    pub deletion: Option<Span>,
    /// Those whose last reaction to it was acknowledged as on.
    pub reactors: BTreeSet<usize>,
}

/// A message in an answer. Its text tells the first two.
#[derive(Clone, Debug, PartialEq)]
pub struct Seen {
    pub post: usize,
    pub version: usize,
    pub id: String,
    /// It takes the place of another try.
    pub is_replacement: bool,
    pub position: u64,
    pub reactions: usize,
}

/// All of a room's pages, read whole.
#[derive(Clone, Debug, PartialEq)]
pub struct Look {
    pub reader: usize,
    pub room: usize,
    pub span: Span,
    /// How often the reader's node had lost some of `rooms.db`.
    pub losses: u32,
    pub messages: Vec<Seen>,
}

/// One answer of `updates`.
#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub reader: usize,
    pub at: Instant,
    pub rebuilt: bool,
    pub messages: Vec<Seen>,
    pub edited: Vec<Seen>,
    /// Messages' ids, each with its count of reactions.
    pub reacted: Vec<(String, usize)>,
    pub deleted: Vec<String>,
}

/// A `mark_read` up to a post.
#[derive(Clone, Debug, PartialEq)]
pub struct Mark {
    pub reader: usize,
    pub post: usize,
    pub span: Span,
    pub losses: u32,
}

/// A time in a room.
#[derive(Clone, Debug, PartialEq)]
pub struct Stay {
    pub person: usize,
    pub room: usize,
    pub join: Span,
    /// Their leave, or their removal.
    pub exit: Option<Span>,
}

/// What a person is told of a room once all is calm.
#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub look: Look,
    pub members: BTreeSet<usize>,
    pub read: u64,
    pub unread: usize,
    pub mentions: usize,
    /// The posts that a search finds by a word which all have.
    pub found: BTreeSet<usize>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    /// The network and its faults, in words.
    pub story: Vec<String>,
    pub posts: Vec<Post>,
    pub looks: Vec<Look>,
    pub updates: Vec<Update>,
    pub marks: Vec<Mark>,
    pub stays: Vec<Stay>,
    /// By person and room, for each room that its person's `me` has a role in.
    pub summaries: BTreeMap<(usize, usize), Summary>,
    /// The calls that were refused for good without cause, or never answered.
    pub refusals: Vec<String>,
}
