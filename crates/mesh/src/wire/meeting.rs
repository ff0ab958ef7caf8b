//! What nodes say to find each other and to open a link.

use std::net::{IpAddr, SocketAddr};

use arrayvec::ArrayVec;
use base::{NodeId, Stamp};
use bytes::Bytes;
use ledger::Sealed;
use membership::{Abilities, Credential, Revocation};
use serde::{Deserialize, Serialize};

use crate::wire::frame::ShortId;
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
    pub software: Software,
    /// Checkpoints of the two that `checkpoint` does not cover. Only the first [`MAX_FORKS`] count.
    #[serde(default)]
    pub forks: Vec<ledger::Checkpoint>,
}

/// Any further ones wait for the next link.
pub const MAX_FORKS: usize = 4;

/// What a node runs, by its own word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Software {
    /// Major, minor and patch.
    pub release: [u16; 3],
    pub abilities: Abilities,
}

impl Software {
    /// The earliest release that this one links to, which is the one before.
    pub const EARLIEST: Self = Self { release: [0, 5, 0], abilities: Abilities(0) };

    pub fn ours() -> Self {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self { release: parts.map(|it| it.parse().unwrap_or(u16::MAX)), abilities: Abilities::OURS }
    }

    /// Whether a link to such a node may use `needed`, since both ends have it.
    pub fn shares(&self, needed: Abilities) -> bool {
        self.abilities.contains(needed) && Abilities::OURS.contains(needed)
    }

    pub fn is_outdated(&self) -> bool {
        self.release < Self::EARLIEST.release
    }

    pub fn version(&self) -> String {
        self.release.map(|it| it.to_string()).join(".")
    }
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
        /// Differs at every start.
        #[serde(default)]
        process: Option<Process>,
    },
    /// The sender has started, and asks whom it should dial. Answered once on a link.
    Recall,
    /// Its deposit.
    Recalled(Vec<Contact>),
    /// Asks to be called back at these addresses, and where the receiver sees the sender.
    Look(Box<CallBacks>),
    /// Where that came from. The calls have been made.
    Seen(SocketAddr),
    /// The sender's address, in place of that in its hello.
    Moved(Option<SocketAddr>),
    /// Asks whether this store answers the receiver, and serves.
    Hear(NodeId),
    /// It does.
    Heard(NodeId),
    /// Asks where the receiver sees this store, which the sender has lost.
    Where(NodeId),
    /// Its packets come from there, and not from where it is listed.
    Sighted(NodeId, IpAddr),
    /// A packet to pass on to this fellow, which the sender cannot dial.
    Carry(ShortId, Bytes),
    /// One that this fellow has asked the sender to pass on.
    Carried(ShortId, Bytes),
    /// Refuses a deposit until the receiver has recalled the one that another process of its key has made.
    Displaced,
    /// The sender is about to make this revocation, and asks which stores would be left.
    RollCall(u32, Box<Revocation>),
    /// Answers the roll call of that number.
    Present {
        number: u32,
        /// The sender is a listed store, and is not leaving.
        stays: bool,
        /// The other revocations that it has lately been asked about.
        earlier: Vec<Revocation>,
    },
    /// The revocation of that roll call was refused.
    CalledOff(u32),
    Custody(Custody),
}

/// What is said of the copies of a node's checkpoints that its custodians keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Custody {
    /// The versions that their owner has, by peer, and then the [mark](Sealed::mark) of each. Answered once on a link.
    Compare(Vec<(ShortId, u64)>, #[serde(default)] Vec<[u8; 4]>),
    /// The peers of those that the custodian lacks, and how many copies it returns.
    Lacking(Vec<ShortId>, #[serde(default)] u32),
    /// From their owner to a custodian.
    Keep(Vec<Sealed>),
    /// From a custodian to their owner, which may lack them.
    Return(Vec<Sealed>),
    /// The sender reaches no custodian, and asks the peer that signed this to take it there.
    Entrust(Box<Sealed>),
    /// From that peer to a custodian of this owner. The owner sends a copy with a stranger so too.
    Leave(NodeId, Box<Sealed>),
}

pub type Process = [u8; 4];

/// Each with the token to send there.
pub type CallBacks = ArrayVec<(SocketAddr, u64), 6>;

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
