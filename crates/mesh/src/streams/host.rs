//! What the streams need of the rest of the node, and what they ask it to do.

use std::time::Duration;

use base::{Identity, Message, NodeId, Now, Refusal, Set, Stamp, Topic, TopicId};
use membership::{Group, View};
use store::Query;

use super::billing::Billing;
use super::budget::Budgets;
use super::follow::Handover;
use super::outbox::Outbox;
use super::replay::Replay;
use super::room::Room;
use crate::api::{Call, Page, Reply, Start};
use crate::client::{Cut, Reader};
use crate::link::Family;
use crate::machine::LinkId;
use crate::wire::bell::Heed;
use crate::wire::cursor::Marks;
use crate::wire::frame::Frame;
use crate::wire::meeting::Contact;

pub trait Host {
    fn now(&self) -> Now;
    fn id(&self) -> NodeId;
    fn identity(&self) -> &Identity;
    fn rng(&mut self) -> &mut fastrand::Rng;
    /// Our own requests are queueing.
    fn is_strained(&self) -> bool;
    fn room(&self) -> Room;

    fn group(&self, topic: TopicId) -> &Group;
    /// How far this node's log has got, if it is a caught-up keeper of `topic` under `view`.
    fn log(&self, topic: TopicId, view: View) -> Result<Log, Refusal>;

    fn peer(&self, link: LinkId) -> Option<NodeId>;
    fn last_heard(&self, link: LinkId) -> base::Instant;
    fn family(&self, link: LinkId) -> Family;
    /// How much longer than at best a round trip on the link may now take.
    fn slowness(&self, link: LinkId) -> Duration;
    /// The part of that which is waits for a CPU.
    fn backlog(&self, link: LinkId) -> Duration;
    /// The middle one among the members that were heard last.
    fn usual_backlog(&self) -> Duration;
    /// The link over which `peer` may be asked for work.
    fn link_to(&self, peer: &NodeId) -> Option<LinkId>;
    /// That link, or else a shortcut, which carries only streams.
    fn feed_from(&self, store: &NodeId) -> Option<LinkId>;
    /// The link is stalled or swamped, or its peer is not trusted.
    fn is_doubtful(&self, link: LinkId) -> bool;
    /// Most neighbours are out of reach.
    fn is_cut_off(&self) -> bool;
    /// It is so, and a frame on this link would most likely only end it.
    fn is_spared(&self, link: LinkId) -> bool;
    /// No neighbour is left.
    fn is_isolated(&self) -> bool;
    /// The debt for which most neighbours refuse this node, if they do.
    fn debt(&self) -> Option<Refusal>;
    /// The reason for which a neighbour ended a stream, as far as we believe it.
    fn believed(&mut self, link: LinkId, reason: Refusal) -> Refusal;
    /// The store at the other end, if the link is a shortcut.
    fn shortcut_peer(&self, link: LinkId) -> Option<NodeId>;
    /// The relays between this node and the topic's keepers, on a straight path.
    fn distance(&self, topic: TopicId) -> u8;
    /// The best neighbour from which the keepers are within `relays` relays.
    fn next_hop(&mut self, topic: TopicId, relays: u8, avoid: &[LinkId]) -> Option<LinkId>;
    /// The stores of the topic's cell.
    fn stores_near(&self, topic: TopicId) -> Vec<NodeId>;
    /// Whether it is one of the stores that this node's cell links to, or this node as one.
    fn is_near(&self, store: &NodeId) -> bool;
    /// The stores that this node's cell links to.
    fn cell_stores(&self) -> &Set<NodeId>;
    /// Whether the topic's keepers can ring this node.
    fn can_ring(&self, topic: TopicId) -> bool;
    /// The groups of this node's cell, if there are other cells.
    fn cell_groups(&self) -> Vec<&Group>;
    fn group_at(&self, position: u64) -> Option<&Group>;
    /// Whether the neighbour sits in the cell of `position`.
    fn is_entry(&self, link: LinkId, position: u64) -> bool;
    /// The neighbours that may be counting on bells.
    fn listeners(&self) -> Vec<LinkId>;
    /// The neighbours in the cells that this store serves.
    fn cell_mates(&self) -> Vec<LinkId>;

    /// Whether a neighbour that takes `streams` from us may take one more.
    fn admit_stream(&mut self, link: LinkId, streams: usize) -> Result<(), Refusal>;
    /// The same for one that overhears so many `topics` here.
    fn may_overhear(&self, link: LinkId, topics: usize) -> bool;
    /// Whether to send others `bytes` for the neighbour, unpaid. If so, they are counted.
    fn passes_on(&mut self, link: LinkId, bytes: usize, relayed: bool) -> bool;
    /// Counts deliveries against the allowance of the neighbour's operator. With no bytes, only asks.
    fn meter(&mut self, link: LinkId, bytes: usize, relayed: bool) -> Result<(), Refusal>;
    /// Reserves the price of deliveries against the neighbour's limits.
    fn reserve(&mut self, link: LinkId, units: u64) -> Result<(), Refusal>;
    /// The neighbour has confirmed a delivery.
    fn earn(&mut self, link: LinkId, units: u64);
    /// It has not, and now never will.
    fn write_off(&mut self, link: LinkId, units: u64);
    fn owe(&mut self, link: LinkId, units: u64);
}

/// A keeper's log, by its arrival clock.
#[derive(Clone, Copy)]
pub struct Log {
    /// Since then it has been caught up. Of earlier arrivals it may have lost some.
    pub ready_since: Stamp,
    /// All that arrived by then is stored.
    pub mark: Stamp,
    pub has_chapters: bool,
}

pub enum Action {
    Send(LinkId, Frame),
    Reply(Call, Reply),
    /// Asks this node's log. Answered by [`Streams::handle_answer`](super::Streams::handle_answer).
    Query(u64, Query),
    /// Reads history. Answered by [`Streams::handle_page`](super::Streams::handle_page).
    Read(Box<Reading>),
    /// The same.
    Widen(Box<Widening>),
    /// Wants a link to this store, for streams. Answered by [`Streams::handle_shortcut`](super::Streams::handle_shortcut).
    Shortcut(NodeId),
    /// Places a watcher. Answered by [`Streams::handle_watched`](super::Streams::handle_watched).
    Watch(TopicId),
    /// Saves how long a topic's watcher is good for, or forgets it.
    SaveWatcher(TopicId, Option<Vec<u8>>),
    /// Answers that keeper's bell.
    Heed(TopicId, NodeId, Heed),
    /// A subscription has found that its topic has chapters, and has ended here.
    Handover(Box<Handover>),
    /// Wants this subscriber dialed until it answers.
    Call(Contact),
    /// A live message that the read cache may want.
    Cache(TopicId, Message),
}

/// A page of up to so many messages and bytes, from these keepers if it names any.
pub struct Reading {
    pub reader: Reader,
    pub topic: Topic,
    pub extent: (Start, usize, usize),
    pub keepers: Marks,
}

/// More of a page's lap, in many stretches at once.
pub struct Widening {
    pub reader: Reader,
    pub topic: Topic,
    pub page: Page,
    pub cut: Cut,
}

/// What the pieces of [`Streams`](super::Streams) share.
#[derive(Default)]
pub struct Shared {
    pub out: Outbox,
    billing: Billing,
    budgets: Budgets,
    replay: Replay,
}

impl Shared {
    pub fn cx<'a>(&'a mut self, host: &'a mut dyn Host) -> Cx<'a> {
        let Self { out, billing, budgets, replay } = self;
        Cx { now: host.now().instant, host, out, billing, budgets, replay }
    }
}

/// That and the rest of the node, during one call.
pub struct Cx<'a> {
    pub now: base::Instant,
    pub host: &'a mut dyn Host,
    pub out: &'a mut Outbox,
    pub billing: &'a mut Billing,
    pub budgets: &'a mut Budgets,
    pub replay: &'a mut Replay,
}
