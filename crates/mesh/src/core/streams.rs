//! Routes subscriptions and their deliveries.

use std::time::Duration;

use base::{Identity, Instant, NodeId, Now, Refusal, TopicId};
use ledger::{Lane, Price};
use membership::{Group, View};
use store::{Answer, StoreError};

use super::Core;
use crate::api::{Call, Command, MAX_PAGE, MAX_WIDE_PAGE, Page, Start};
use crate::client::{self, Reader};
use crate::keeper::Keeper;
use crate::link::Link;
use crate::machine::LinkId;
use crate::streams::{Action, Host, Log, Manner, Reading, Streams, Way};
use crate::transfer::{Net, Transfer};
use crate::wire::cursor::Marks;
use crate::wire::frame::Frame;

/// The most streams that one member may take from us, and one stranger.
const MAX_STREAMS: usize = 1 << 20;
const MAX_STRANGER_STREAMS: usize = 1 << 10;
/// A delivery bears this many times the queue that a request does. Shedding one ends its stream,
/// and reading the gap from history costs far more than delivering would have.
const DELIVERY_PATIENCE: u32 = 10;

/// The rest of the node, as the streams see it.
struct Surroundings<'a> {
    now: Now,
    id: NodeId,
    identity: &'a Identity,
    keeper: Option<&'a Keeper>,
    is_strained: bool,
    net: Net<'a>,
    transfer: &'a mut Transfer,
    rng: &'a mut fastrand::Rng,
}

impl Host for Surroundings<'_> {
    fn now(&self) -> Now {
        self.now
    }

    fn id(&self) -> NodeId {
        self.id
    }

    fn identity(&self) -> &Identity {
        self.identity
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        self.rng
    }

    fn is_strained(&self) -> bool {
        self.is_strained
    }

    fn group(&self, topic: TopicId) -> &Group {
        self.net.directory.group(topic.prefix())
    }

    fn log(&self, topic: TopicId, view: View) -> Result<Log, Refusal> {
        let keeper = self.keeper.ok_or(Refusal::StaleView)?;
        keeper
            .log(self.now.instant, topic, view)
            .map(|(ready_since, mark)| Log { ready_since, mark })
    }

    fn peer(&self, link: LinkId) -> Option<NodeId> {
        Some(self.net.links.get(link)?.peer)
    }

    fn link_to(&self, peer: &NodeId) -> Option<LinkId> {
        Some(self.net.links.ready_to(peer)?.0)
    }

    fn feed_from(&self, store: &NodeId) -> Option<LinkId> {
        Some(self.net.links.feed_to(store)?.0)
    }

    fn is_doubtful(&self, link: LinkId) -> bool {
        let is_trusted = |link: &Link| self.net.ledger.trusted(link.account);
        self.transfer.is_stalled(link) || !self.net.links.get(link).is_some_and(is_trusted)
    }

    fn is_isolated(&self) -> bool {
        self.net.links.is_isolated()
    }

    fn debt(&self) -> Option<Refusal> {
        self.transfer.debt(&self.net)
    }

    fn distance(&self, topic: TopicId) -> u8 {
        (!self.net.links.is_beside(topic.prefix())).into()
    }

    fn next_hop(&mut self, topic: TopicId, relays: u8, avoid: &[LinkId]) -> Option<LinkId> {
        Some(self.transfer.next_hop(&self.net, topic.prefix(), relays, avoid)?.0)
    }

    fn stores_near(&self, topic: TopicId) -> Vec<NodeId> {
        let linked =
            self.net.links.keepers().iter().filter_map(|store| self.net.links.ready_to(store));
        let near = linked.filter(|(_, link)| link.cell.distance(topic.prefix()) == 0);
        near.map(|(_, link)| link.peer).chain(self.keeper.map(|_| self.id)).collect()
    }

    fn admit_stream(&mut self, link: LinkId, streams: usize) -> Result<(), Refusal> {
        let queue = self.transfer.delay(link, Lane::Ordinary);
        let link = self
            .net
            .links
            .get(link)
            .filter(|it| it.carries_streams())
            .ok_or(Refusal::Unreachable)?;
        if streams >= if link.member { MAX_STREAMS } else { MAX_STRANGER_STREAMS } {
            return Err(Refusal::RelayBusy);
        }
        // Subscribing is free, but not for a peer that could not pay for one message.
        let (now, price) = (self.now.instant, Price::send(0));
        self.net.ledger.set_listens_only(link.account, link.is_shortcut());
        self.net.ledger.bears(now, Some(link.account), Lane::Ordinary, queue)?;
        self.net.ledger.admit(now, link.account, price)?;
        self.net.ledger.release(now, link.account, price.total(), 0);
        Ok(())
    }

    fn meter(&mut self, link: LinkId, bytes: usize, relayed: bool) -> Result<(), Refusal> {
        let link = self.net.links.get(link).ok_or(Refusal::Unreachable)?;
        self.net.ledger.set_listens_only(link.account, link.is_shortcut());
        self.net.ledger.deliver(self.now.instant, link.account, bytes as u64, relayed)
    }

    fn reserve(&mut self, link: LinkId, units: u64) -> Result<(), Refusal> {
        let queue = self.transfer.delay(link, Lane::Ordinary) / DELIVERY_PATIENCE;
        let (link, now) = (self.net.links.get(link).ok_or(Refusal::Unreachable)?, self.now.instant);
        self.net.ledger.bears(now, Some(link.account), Lane::Ordinary, queue)?;
        self.net.ledger.admit_delivery(now, link.account, price(units))
    }

    fn earn(&mut self, link: LinkId, units: u64) {
        if let Some(link) = self.net.links.get(link) {
            self.net.ledger.earn(self.now.instant, link.account, price(units));
        }
    }

    fn write_off(&mut self, link: LinkId, units: u64) {
        if let Some(link) = self.net.links.get(link) {
            self.net.ledger.release(self.now.instant, link.account, units, units);
        }
    }

    fn owe(&mut self, link: LinkId, units: u64) {
        let Some(link) = self.net.links.get(link) else { return };
        self.net.ledger.owe(self.now.instant, link.account, price(units));
        if link.member {
            self.transfer.note_admitted(self.now.instant, (&link.peer).into());
        }
    }
}

fn price(send: u64) -> Price {
    Price { send, ..Price::default() }
}

impl Core {
    fn streams(&mut self) -> (&mut Streams, Surroundings<'_>) {
        let is_strained = self.is_strained();
        let Self { streams, now, id, identity, links, gossip, ledger, counters, .. } = self;
        let net = Net { now: now.instant, links, directory: gossip.directory(), ledger, counters };
        let (keeper, transfer, rng) = (self.keeper.as_deref(), &mut self.transfer, &mut self.rng);
        (
            streams,
            Surroundings { now: *now, id: *id, identity, keeper, is_strained, net, transfer, rng },
        )
    }

    pub(super) fn streams_step(&mut self) -> bool {
        let (streams, host) = &mut self.streams();
        let Some(action) = streams.poll(host) else { return false };
        match action {
            Action::Send(link, frame) => {
                self.counters.deliveries_sent += frame.live_messages().count() as u64;
                self.counters.refusals_sent += u64::from(matches!(frame, Frame::Ended { .. }));
                // Only a link that feeds us gets beats and receipts, so it is still of use.
                if matches!(frame, Frame::Receipts(_))
                    && let Some(shortcut) = self.links.get(link).filter(|it| it.is_shortcut())
                {
                    self.want_shortcut(shortcut.peer);
                }
                self.send(link, frame)
            }
            Action::Reply(call, reply) => self.reply(call, reply),
            Action::Query(ticket, query) => self.query(ticket, query),
            Action::Read(reading) => self.read_for_stream(*reading),
            Action::Shortcut(store) => self.want_shortcut(store),
            Action::Cache(topic, message) => self.client.offer(topic, &message),
        }
        true
    }

    fn read_for_stream(&mut self, Reading { call, ticket, topic, after, way }: Reading) {
        let sweep = |large| Reader::Sweep { call, sweep: ticket, large };
        match way {
            Way::Any { limit, max_bytes } => {
                let reader = Reader::User { call, partial: false, ticket: Some(ticket) };
                self.read(reader, topic, (Start::After(after), limit, max_bytes), Marks::default())
            }
            Way::From { keepers, large } => {
                let limit = if large { MAX_WIDE_PAGE } else { MAX_PAGE };
                self.read(sweep(large), topic, (Start::After(after), limit, usize::MAX), keepers)
            }
            Way::Wide(cut) => self.widen(sweep(true), topic, Page::empty(after), cut),
        }
    }

    pub(super) fn on_stream_command(&mut self, call: Call, command: Command) {
        let (streams, host) = &mut self.streams();
        let (topic, manner) = match command {
            Command::Subscribe { topic, after } => (topic, Manner::Prompt(after)),
            Command::Resume { topic, after } => (topic, Manner::Paced(after)),
            Command::Listen { topic } => (topic, Manner::Endless),
            Command::More { limit, max_bytes } => {
                return streams.read_backlog(host, call, (limit, max_bytes));
            }
            _ => return streams.unsubscribe(call),
        };
        streams.subscribe(host, call, topic, manner);
    }

    pub(super) fn on_stream_frame(&mut self, link: LinkId, mut frame: Frame) {
        let (streams, host) = &mut self.streams();
        if let Frame::Ended { reason, .. } = &mut frame {
            *reason = host.transfer.believed(&host.net, link, *reason);
        }
        streams.handle_frame(host, link, frame);
    }

    pub(super) fn on_swept(&mut self, call: Call, ticket: u64, page: client::Answer) {
        let (streams, host) = &mut self.streams();
        streams.handle_page(host, call, ticket, page);
    }

    pub(super) fn streams_on_answer(&mut self, ticket: u64, answer: Result<Answer, StoreError>) {
        let (streams, host) = &mut self.streams();
        streams.handle_answer(host, ticket, answer);
    }

    /// The longest queue on the way to a topic's subscribers, if publishers must heed it.
    pub(super) fn feed_queue(&self, topic: TopicId) -> Duration {
        let links = self.streams.pressed_links(self.now.instant, topic);
        links.map(|link| self.transfer.longest_delay(link)).max().unwrap_or_default()
    }

    pub(super) fn streams_on_regrouping(&mut self) {
        let (streams, host) = &mut self.streams();
        streams.handle_regrouping(host);
    }

    pub(super) fn streams_next_wake(&self) -> Instant {
        self.streams.next_wake()
    }

    pub(super) fn streams_wake(&mut self) {
        let (streams, host) = &mut self.streams();
        streams.wake(host);
    }

    pub(super) fn streams_tick(&mut self) {
        let (streams, host) = &mut self.streams();
        streams.tick(host);
    }

    /// Under strain a neighbour is more likely slow, and moving its streams would add to that.
    pub(super) fn streams_on_stall(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        if !host.is_strained {
            streams.handle_stall(host, id);
        }
    }

    pub(super) fn streams_on_shortcut(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        host.peer(id).into_iter().for_each(|store| streams.handle_shortcut(host, &store));
    }

    /// The ledger no longer trusts the peer.
    pub(super) fn streams_on_distrust(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        streams.handle_distrust(host, id);
    }

    /// The link has left the table. Its account closes after this.
    pub(super) fn streams_link_down(&mut self, id: LinkId, link: &Link) {
        let (streams, host) = &mut self.streams();
        let reserved = streams.handle_link_down(host, id);
        self.ledger.release(self.now.instant, link.account, reserved, 0);
    }
}
