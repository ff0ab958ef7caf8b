//! What nodes say to find each other and to open a link.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use base::{NodeId, Stamp};
use membership::Credential;
use serde::{Deserialize, Serialize};

use crate::wire::grid::Cell;

/// The first frame of a link. Frames that overtake it wait for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub credential: Option<Credential>,
    pub introduction: ledger::Introduction,
    pub address: Option<SocketAddr>,
    pub directory: u64,
    /// The sender's clock, which only serves to warn operators.
    pub clock: Stamp,
    pub checkpoint: Option<ledger::Checkpoint>,
    pub seeks: Option<Seeks>,
}

/// What a node has dialed a store of another cell for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seeks {
    /// Any node of that cell will do.
    Entry,
    Shortcut,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    Ping,
    Pong,
    /// The sender is a store that has lost so many others that nothing can be published.
    Stranded,
    /// Asks a store that the sender is linked to for an entry in its cell.
    Seek,
    /// The best last.
    Introduced(Box<Contacts>),
    /// Partners of the sender, for the receiver to keep: all of them, or some more.
    Deposit {
        whole: bool,
        contacts: Vec<Contact>,
    },
    /// The sender has started, and asks whom it should dial. Answered once on a link.
    Recall,
    /// Its deposit.
    Recalled(Vec<Contact>),
}

/// Where the sender sits, and whether it takes the receiver as a neighbour.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    /// The highest one counts.
    pub revision: u32,
    pub cell: Cell,
    pub welcome: Welcome,
    /// Whom to try in its place, the best last: nodes of its cell or, for a newcomer, any.
    pub contacts: Contacts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Welcome {
    Neighbour,
    Visitor,
    /// The sender closes the link.
    NoRoom,
}

pub type Contacts = ArrayVec<Contact, 6>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    pub id: NodeId,
    pub address: SocketAddr,
}
