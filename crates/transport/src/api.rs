//! What the transport is made from, and what it reports.

use std::net::SocketAddr;
use std::sync::Arc;

use base::{Identity, Instant, NetworkId, NodeId};
use bytes::Bytes;
use mesh::{Input, LinkId};

use crate::Clock;
use crate::{Impairment, Rate};

pub struct Options {
    pub identity: Arc<Identity>,
    pub network: NetworkId,
    pub listen: SocketAddr,
    /// Whether others can dial this node. If not, it keeps its links alive.
    pub reachable: bool,
    pub uplink: Option<Rate>,
    pub impairment: Option<Impairment>,
    /// The one that all times given to the transport are read from.
    pub clock: Clock,
}

#[derive(Debug)]
pub enum Event {
    Up {
        link: LinkId,
        peer: NodeId,
        address: SocketAddr,
        dialed: bool,
        /// It is a later generation, and took no handshake.
        is_renewed: bool,
    },
    Down {
        link: LinkId,
    },
    /// See [`mesh::Input::Overdue`].
    Overdue {
        link: LinkId,
        overdue: bool,
    },
    /// See [`mesh::Input::Lagging`].
    Lagging {
        link: LinkId,
    },
    /// See [`mesh::Input::Leaving`].
    Leaving {
        link: LinkId,
        fare: mesh::Price,
    },
    /// See [`mesh::Input::Slow`].
    Slow {
        link: LinkId,
        delay: std::time::Duration,
    },
    /// See [`mesh::Input::Backlog`].
    Backlog {
        link: LinkId,
        delay: std::time::Duration,
    },
    DialFailed {
        address: SocketAddr,
    },
    /// Follows that, if the node there speaks this link protocol and not ours.
    OtherVersion {
        address: SocketAddr,
        protocol: u16,
    },
    KnockAnswered {
        address: SocketAddr,
    },
    /// See [`mesh::Input::DialGap`].
    DialGap(std::time::Duration),
    CalledBack {
        token: u64,
    },
    Express(mesh::frame::ExpressProof),
    /// One or more whole frames, end to end, and when they arrived.
    Batch {
        link: LinkId,
        bytes: Bytes,
        since: Instant,
    },
}

impl Event {
    /// What the core is told of it, unless it is a batch.
    pub fn into_input(self) -> Option<Input> {
        Some(match self {
            Self::Up { link, peer, address, dialed, .. } => {
                Input::LinkUp { link, peer, address, dialed }
            }
            Self::Down { link } => Input::LinkDown { link },
            Self::Overdue { link, overdue } => Input::Overdue { link, overdue },
            Self::Lagging { link } => Input::Lagging { link },
            Self::Leaving { link, fare } => Input::Leaving { link, fare },
            Self::Slow { link, delay } => Input::Slow { link, delay },
            Self::Backlog { link, delay } => Input::Backlog { link, delay },
            Self::DialFailed { address } => Input::DialFailed { address },
            Self::KnockAnswered { address } => Input::KnockAnswered { address },
            Self::DialGap(gap) => Input::DialGap(gap),
            Self::CalledBack { token } => Input::CalledBack { token },
            Self::Express(proof) => Input::Express(proof),
            Self::OtherVersion { address, protocol } => Input::OtherVersion { address, protocol },
            Self::Batch { .. } => return None,
        })
    }
}
