//! Routes subscriptions and their deliveries.

use std::time::Duration;

use base::{Instant, Refusal, TopicId};
use store::{Answer, StoreError};

use super::Core;
use super::saved::Shelf;
use crate::api::{Call, Command};
use crate::client;
use crate::keeper::Caller;
use crate::link::Link;
use crate::machine::LinkId;
use crate::streams::{Action, Streams, Surroundings};
use crate::transfer::Net;
use crate::wire::bell::Ring;
use crate::wire::frame::Frame;

impl Core {
    fn streams(&mut self) -> (&mut Streams, Surroundings<'_>) {
        let (is_strained, is_member) = (self.is_strained(), self.credential.is_some());
        let Self { streams, now, id, identity, links, gossip, ledger, counters, .. } = self;
        let net = Net { now: now.instant, links, directory: gossip.directory(), ledger, counters };
        let (keeper, transfer, rng) = (self.keeper.as_deref(), &mut self.transfer, &mut self.rng);
        let (now, id) = (*now, *id);
        (
            streams,
            Surroundings { now, id, identity, keeper, is_strained, is_member, net, transfer, rng },
        )
    }

    pub(super) fn streams_step(&mut self) -> bool {
        let (streams, host) = &mut self.streams();
        let Some(action) = streams.poll(host) else { return false };
        match action {
            Action::Send(link, frame) => {
                self.counters.deliveries_sent += frame.live_messages().count() as u64;
                self.send(link, frame)
            }
            Action::Reply(call, reply) => self.reply(call, reply),
            Action::Query(ticket, query) => self.query(Caller::Streams(ticket), query),
            Action::Read(it) => self.read(it.reader, it.topic, it.extent, it.keepers),
            Action::Widen(it) => self.widen(it.reader, it.topic, it.page, it.cut),
            Action::Handover(it) => self.chapters.handle_handover(self.now.instant, *it),
            Action::Shortcut(store) => self.want_shortcut(store),
            Action::Watch(topic) => self.watch(topic),
            Action::SaveWatcher(topic, value) => self.save(Shelf::Watchers, &topic.0, value),
            Action::Heed(topic, keeper, heed) => self.heed(topic, keeper, heed),
            Action::Call(contact) => self.overlay.call(self.now.instant, contact),
            Action::Cache(topic, message) => self.client.offer(self.now.instant, topic, &message),
        }
        true
    }

    pub(super) fn on_stream_command(&mut self, call: Call, command: Command) {
        let (streams, host) = &mut self.streams();
        streams.handle_command(host, call, command);
    }

    pub(super) fn on_stream_frame(&mut self, link: LinkId, frame: Frame) {
        let (streams, host) = &mut self.streams();
        streams.handle_frame(host, link, frame);
    }

    pub(super) fn on_swept(&mut self, call: Call, ticket: u64, page: client::Answer) {
        let (streams, host) = &mut self.streams();
        streams.handle_page(host, call, ticket, page);
    }

    pub(super) fn streams_on_watched(&mut self, topic: TopicId, outcome: Result<(), Refusal>) {
        let (streams, host) = &mut self.streams();
        streams.handle_watched(host, topic, outcome);
    }

    pub(super) fn streams_on_ring(&mut self, ring: Ring) {
        let (streams, host) = &mut self.streams();
        streams.handle_ring(host, ring);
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

    pub(super) fn streams_on_stall(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        streams.handle_stall(host, id);
    }

    pub(super) fn streams_on_shortcut(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        streams.handle_shortcut(host, id);
    }

    /// The ledger no longer trusts the peer.
    pub(super) fn streams_on_distrust(&mut self, id: LinkId) {
        let (streams, host) = &mut self.streams();
        streams.handle_distrust(host, id);
    }

    /// The link has left the table. Its account closes after this.
    pub(super) fn streams_link_down(&mut self, id: LinkId, link: &Link) {
        let (streams, host) = &mut self.streams();
        let reserved = streams.handle_link_down(host, id, link);
        self.ledger.release(self.now.instant, link.account, reserved, 0);
    }
}
