//! What a datagram shows before it is opened.
//!
//! A call has the long header that all versions of QUIC share (RFC 8999), as release 0.1.0 spoke
//! QUIC. Two nodes of any versions can therefore tell each other that they differ.

use std::net::SocketAddr;

use base::{Instant, codec};
use bytes::{Buf, BufMut};
use mesh::frame::ExpressProof;
use serde::{Deserialize, Serialize};

use crate::channel::Delay;

/// The version of everything that crosses a link: `LP`, and its number.
pub const VERSION: u32 = 0x4c50_0000 | mesh::frame::PROTOCOL as u32;
/// The UDP payload that every path carries, and the largest in a packet of 1,500 bytes.
pub const SAFE_SIZE: usize = 1232;
pub const ETHERNET_SIZE: usize = 1452;
/// Two of these fill one segmented send.
pub const LOOPBACK_SIZE: usize = 32_000;
/// The length of a [`Head`] with [`Body::Sealed`].
pub const SEALED_HEAD: usize = 12;
/// In a call: it cannot wait until the callee has time to spare.
pub const PRESSING: u8 = 0x80;
const LONG_HEADER: u8 = 0xc0;

/// Shows that its bearer was once told it by a node that holds some secret.
pub type Token = [u8; 16];

/// Names one link, as one end sees it. Its dialer picks the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Route {
    pub address: SocketAddr,
    pub number: [u8; 4],
    /// By this end.
    pub dialed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Head<'a> {
    pub from_dialer: bool,
    pub number: [u8; 4],
    #[serde(borrow)]
    pub body: Body<'a>,
}

#[derive(Serialize, Deserialize)]
pub enum Body<'a> {
    /// The sealed contents follow.
    Sealed(WireStamp),
    /// The same, with the last message of the handshake. A dialer sends these until it hears back.
    Finish(WireStamp, &'a [u8]),
    /// The link is over, or the sender has restarted and never knew it.
    Reset(Token),
    /// To the call with this number of `attempt`.
    Answer {
        attempt: u8,
        noise: &'a [u8],
    },
    /// Call again with this, to show that the address is yours.
    Retry(Token),
    Busy,
    OtherNetwork,
    /// Is the node whose id starts so here? Only that one answers, and with no more bytes.
    Knock([u8; 8]),
    Here,
    /// The token that the receiver asked for, to learn whether a stranger could reach it.
    CallBack([u8; 8]),
    /// As `Sealed`, in this generation. It is sent only to a peer that has shown that it knows of those.
    Renewed(WireStamp, u32),
    /// Of no link. It is sent only to a node that has asked for it.
    Proof(ExpressProof),
}

impl Body<'_> {
    /// The stamp and the generation of a sealed packet.
    pub fn seal(&self) -> Option<(Instant, u32)> {
        match *self {
            Self::Sealed(stamp) | Self::Finish(stamp, _) => Some((stamp.into(), 0)),
            Self::Renewed(stamp, generation) => Some((stamp.into(), generation)),
            _ => None,
        }
    }
}

/// May follow a knock or a reset, where 0.4.0 skips it. A tag follows, which seals the whole packet.
#[derive(Serialize, Deserialize)]
pub struct Renewal {
    /// The least that the sender will take part in.
    pub generation: u32,
    pub need: Need,
    /// The sender's, so that the answer is not sent again while it waits to be read.
    pub backlog: Delay,
    pub stamp: WireStamp,
}

/// How soon a knock should be answered by a node that is short of CPU.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    CanWait,
    Usual,
    /// As [`PRESSING`].
    Pressing,
}

impl Renewal {
    /// With the length of the packet before its tag.
    pub fn of(packet: &[u8]) -> Option<(Self, usize)> {
        let ((_, renewal), tag) = codec::decode_prefix::<(Head, Self)>(packet).ok()?;
        Some((renewal, packet.len() - tag.len()))
    }
}

/// Six bytes of microseconds last for eight years.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WireStamp([u8; 6]);

impl From<Instant> for WireStamp {
    fn from(stamp: Instant) -> Self {
        Self(*stamp.0.to_le_bytes().first_chunk().expect("a stamp has eight bytes"))
    }
}

impl From<WireStamp> for Instant {
    fn from(WireStamp([a, b, c, d, e, f]): WireStamp) -> Self {
        Self(u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Call<'a> {
    /// The start of the network's id.
    pub network: [u8; 8],
    /// The answer repeats it. It may have the bit [`PRESSING`], which 0.4.0 only repeats.
    pub attempt: u8,
    pub cookie: Option<Token>,
    pub noise: &'a [u8],
}

pub enum Packet<'a> {
    /// With the length of the head.
    Short(Head<'a>, usize),
    Call([u8; 4], Call<'a>),
    /// A call in another version, with the two ids in its header.
    ForeignCall {
        version: u32,
        ids: [&'a [u8]; 2],
    },
    /// The answer to our call from a node of another version.
    ForeignAnswer([u8; 4], u32),
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        if rest.try_get_u8().ok()? < 0x80 {
            let (head, rest) = codec::decode_prefix(bytes).ok()?;
            return Some(Self::Short(head, bytes.len() - rest.len()));
        }
        let version = rest.try_get_u32().ok()?;
        let mut id = || {
            let length = rest.try_get_u8().ok()?;
            rest.split_off(..usize::from(length))
        };
        let ids = [id()?, id()?];
        match version {
            0 => Some(Self::ForeignAnswer(
                ids[1].try_into().ok()?,
                u32::from_be_bytes(*rest.last_chunk()?),
            )),
            // No answer may be longer than its call, or a forged sender would gain by it.
            _ if bytes.len() < 1200 => None,
            VERSION => {
                Some(Self::Call(ids[0].try_into().ok()?, codec::decode_prefix(rest).ok()?.0))
            }
            _ => Some(Self::ForeignCall { version, ids }),
        }
    }
}

/// The size for a link whose path has carried a packet of `bytes`.
pub fn size_within(bytes: usize) -> usize {
    [LOOPBACK_SIZE, ETHERNET_SIZE].into_iter().find(|&size| size <= bytes).unwrap_or(SAFE_SIZE)
}

pub fn short(route: Route, body: Body) -> Vec<u8> {
    codec::encode(&Head { from_dialer: route.dialed, number: route.number, body })
}

/// Padded to `size`.
pub fn call(number: [u8; 4], call: &Call, size: usize) -> Vec<u8> {
    let mut packet = long_header(VERSION, [&number, &[]]);
    codec::encode_into(call, &mut packet);
    packet.resize(size, 0);
    packet
}

/// Tells the sender of a [`Packet::ForeignCall`] which version this is.
pub fn other_version([to, from]: [&[u8]; 2]) -> Vec<u8> {
    let mut packet = long_header(0, [from, to]);
    packet.put_u32(VERSION);
    packet
}

fn long_header(version: u32, ids: [&[u8]; 2]) -> Vec<u8> {
    let mut packet = vec![LONG_HEADER];
    packet.put_u32(version);
    for id in ids {
        packet.push(id.len() as u8);
        packet.extend(id);
    }
    packet
}
