//! The state of one link, and the table of them all.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, Now, Stamp};
use ledger::{AccountId, Lane};

use crate::machine::LinkId;
use crate::overlay::route::Score;
use crate::overlay::{Gaps, Role};
use crate::streams::delivery::Unconfirmed;
use crate::transfer::arrears::Arrears;
use crate::transfer::ask::Ask;
use crate::transfer::backoff::Backoff;
use crate::transfer::relay::Job;
use crate::window::Window;
use crate::wire::frame::{Contact, ShortId};
use crate::wire::grid::Cell;

/// Stands for this node itself, where it feeds its own subscriptions. Nothing on it is billed.
pub const LOCAL: LinkId = LinkId(0);
/// The most request bytes that a link has unanswered. More would only wait in its queue, in front
/// of our answers to the peer, until all were too late.
const MAX_ASKED: usize = 8 << 20;

/// A link whose peer has not said hello yet.
pub struct Greeting {
    pub peer: NodeId,
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// Frames that overtook the hello. They wait encoded, as decoding can make them far larger.
    pub early: Vec<u8>,
}

pub struct Link {
    pub peer: NodeId,
    pub account: AccountId,
    pub member: bool,
    /// Where the peer says that it can be reached.
    pub address: Option<SocketAddr>,
    /// Where its packets come from.
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// What the peer's clock read then, by its hello.
    pub clock: Stamp,
    pub last_heard: Instant,
    /// What the peer is to us.
    pub role: Role,
    /// The peer's place in our grid.
    pub seat: Cell,
    /// The peer's place in its own grid.
    pub cell: Cell,
    /// Whether the peer takes us as a neighbour. `None` until it says.
    pub welcomed: Option<bool>,
    pub revision_heard: u32,
    /// The peer's gaps, and ours as it last heard them.
    pub gaps: Gaps,
    pub told: Gaps,
    pub score: Score,
    pub backoff: Backoff,
    pub arrears: Arrears,
    /// The standing queue at our end of it.
    pub delay: Duration,
    /// That of hot topics' work, which waits apart.
    pub hot_delay: Duration,
    /// Our requests to the peer.
    pub asks: Window<Ask>,
    /// Their weight.
    pub asked: usize,
    /// The peer's requests to us.
    pub jobs: Window<Job>,
    /// Our deliveries to the peer that await its receipt.
    pub unconfirmed: Window<Unconfirmed>,
    /// The peer's deliveries that we have yet to send a receipt for.
    pub receipts: Vec<u64>,
    pub receipts_due: Instant,
    /// Streams that we send to the peer.
    pub sinks: usize,
    /// Whether we ever took a stream from the peer.
    pub sourced: bool,
    /// The weight of its items that wait for an earlier one.
    pub early: usize,
    /// The peer has a probe to pass back to us.
    pub returns_probe: bool,
}

impl Link {
    pub fn new(now: Now, greeting: &Greeting, account: AccountId) -> Self {
        Self {
            peer: greeting.peer,
            account,
            member: false,
            address: None,
            reached_at: greeting.reached_at,
            dialed: greeting.dialed,
            since: greeting.since,
            clock: now.wall,
            last_heard: now.instant,
            role: Role::Visitor,
            seat: Cell::default(),
            cell: Cell::default(),
            welcomed: None,
            revision_heard: 0,
            gaps: Gaps::default(),
            told: Gaps::default(),
            score: Score::default(),
            backoff: Backoff::default(),
            arrears: Arrears::default(),
            delay: Duration::ZERO,
            hot_delay: Duration::ZERO,
            asks: Window::default(),
            asked: 0,
            jobs: Window::default(),
            unconfirmed: Window::default(),
            receipts: Vec::new(),
            receipts_due: now.instant,
            sinks: 0,
            sourced: false,
            early: 0,
            returns_probe: false,
        }
    }

    pub fn contact(&self) -> Option<Contact> {
        Some(Contact { id: self.peer, address: self.address? })
    }

    /// Whether anything on it awaits an answer or a receipt.
    pub fn is_busy(&self) -> bool {
        !(self.asks.is_empty()
            && self.jobs.is_empty()
            && self.unconfirmed.is_empty()
            && self.receipts.is_empty())
    }

    /// Whether further requests must go elsewhere, or be refused.
    pub fn is_full(&self) -> bool {
        self.asked >= MAX_ASKED || self.asks.is_full()
    }

    pub fn delay_in(&self, lane: Lane) -> Duration {
        if lane == Lane::Hot { self.hot_delay } else { self.delay }
    }

    pub fn shrink(&mut self) {
        self.asks.shrink();
        self.jobs.shrink();
        self.unconfirmed.shrink();
    }

    /// Both ends take each other as neighbours, so work may be asked over it.
    pub fn is_ready(&self) -> bool {
        self.role != Role::Visitor && self.welcomed == Some(true)
    }
}

#[derive(Default)]
pub struct Links {
    pub greeting: Map<LinkId, Greeting>,
    /// Boxed, or the spare room of the table would take more than the links.
    pub open: Map<LinkId, Box<Link>>,
    by_peer: Map<ShortId, LinkId>,
    by_account: Map<AccountId, LinkId>,
}

impl Links {
    pub fn all(&self) -> impl Iterator<Item = &Link> {
        self.open.values().map(Box::as_ref)
    }

    pub fn insert(&mut self, id: LinkId, link: Link) {
        self.by_peer.reserve_exact(base::growth(self.by_peer.len(), self.by_peer.capacity()));
        self.by_peer.insert(ShortId::from(&link.peer), id);
        self.by_account
            .reserve_exact(base::growth(self.by_account.len(), self.by_account.capacity()));
        self.by_account.insert(link.account, id);
        self.open.reserve_exact(base::growth(self.open.len(), self.open.capacity()));
        self.open.insert(id, Box::new(link));
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Link> {
        let link = self.open.swap_remove(&id)?;
        self.by_peer.swap_remove(&ShortId::from(&link.peer));
        self.by_account.swap_remove(&link.account);
        Some(*link)
    }

    pub fn to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        let id = *self.by_peer.get(&peer.into())?;
        Some((id, &self.open[&id]))
    }

    pub fn ready_to(&self, peer: impl Into<ShortId>) -> Option<(LinkId, &Link)> {
        self.to(peer).filter(|(_, link)| link.is_ready())
    }

    pub fn of_account(&self, account: AccountId) -> Option<LinkId> {
        self.by_account.get(&account).copied()
    }
}
