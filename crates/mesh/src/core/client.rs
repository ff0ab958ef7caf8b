//! Routes this node's own publishes and reads.

use base::{Instant, Message, NodeId, Topic};

use super::Core;
use crate::api::{Call, Page, Reply, Start};
use crate::chapters::Chapters;
use crate::client::{Action, Client, Context, Cut, Reader, Recall};
use crate::machine::{LinkId, Output};
use crate::streams::Streams;
use crate::transfer::{Net, Outcome, Ticket};
use crate::wire::cursor::Marks;
use crate::wire::frame::Read;

impl Core {
    /// Sends large publishes however late they are answered, as a cheat or an older node does. For the
    /// lab's adversaries: on a slow line it gets nothing acknowledged.
    pub fn disregard_line(&mut self) {
        self.client.disregard_line();
    }

    pub(super) fn client(&mut self) -> (&mut Client, Context<'_>, (&Streams, &Chapters)) {
        let informed = self.is_informed();
        let Self { id, now, links, gossip, ledger, counters, transfer, identity, keys, .. } = self;
        let net = Net { now: now.instant, links, directory: gossip.directory(), ledger, counters };
        let (id, wall, leases) = (*id, now.wall, &self.chapters);
        let lines = &self.lines;
        let cx = Context { id, wall, informed, net, transfer, identity, keys, lines, leases };
        (&mut self.client, cx, (&self.streams, &self.chapters))
    }

    pub(super) fn client_step(&mut self) -> bool {
        let Some(action) = self.client.poll() else {
            let (client, mut cx, (streams, chapters)) = self.client();
            let memory = &|call, key, published| streams.recall(call, key, published);
            let outset = &|call| streams.outset(call).or_else(|| chapters.outset(call)).cloned();
            return client.step(&mut cx, Recall { memory, outset });
        };
        match action {
            Action::Reply { call, reply } => self.reply(call, reply),
            Action::Tried { call, may_be_kept } if call.number < Call::INNER => {
                self.out.push(Output::Reply { call, reply: Reply::Tried { may_be_kept } })
            }
            Action::Tried { .. } => {}
            Action::Missed { call, is_late } => self.lines.on_missed(call, is_late),
            Action::Open(sealed) => self.out.push(Output::Open(sealed)),
            Action::Swept { call, ticket, page } => self.on_swept(call, ticket, *page),
            Action::Stored { bundle, homes } => {
                self.auditor(|auditor, cx| auditor.handle_stored(cx, &bundle, &homes))
            }
            Action::Inquired { ticket, finding } => {
                self.auditor(|auditor, cx| auditor.handle_finding(cx, ticket, finding.as_deref()))
            }
            Action::HasChapters { call, topic } => self.chapters.handle_hint(self.now, call, topic),
            Action::Listed(call, keys, more) => self.chapters.handle_listed(call, keys, more),
            Action::Unsure(call) => self.chapters.handle_unsure(call),
            Action::Unplaced(it) => self.chapters.handle_unplaced(self.now.instant, it),
            Action::Consulted { call, findings, is_whole } => {
                let (chapters, cx) = self.chapters();
                chapters.handle_findings(&cx, call, &findings, is_whole)
            }
            Action::Watched(topic, result) => self.streams_on_watched(topic, result),
            Action::Reconcile(peer) => self.gossip.reconcile(self.now.instant, peer),
        }
        true
    }

    pub(super) fn client_wake(&mut self) {
        let (client, mut cx, _) = self.client();
        client.wake(&mut cx);
    }

    pub(super) fn client_tick(&mut self) {
        let trip = self.overlay.shortest_trip();
        let (client, mut cx, _) = self.client();
        client.tick(&mut cx, trip);
    }

    pub(super) fn client_on_outcome(&mut self, ticket: Ticket, outcome: Outcome) {
        let (client, mut cx, _) = self.client();
        client.handle_outcome(&mut cx, ticket, outcome);
    }

    pub(super) fn on_history(
        &mut self,
        call: Call,
        topic: Topic,
        extent: (Start, usize, usize),
        partial: bool,
    ) {
        let due = self.chapters.deadline_of(call);
        let reader = Reader::User { call, partial, ticket: None, due };
        self.read(reader, topic, extent, Marks::default());
    }

    pub(super) fn read(
        &mut self,
        reader: Reader,
        topic: Topic,
        extent: (Start, usize, usize),
        feeding: Marks,
    ) {
        let (client, mut cx, _) = self.client();
        client.read(&mut cx, reader, topic, extent, feeding);
    }

    pub(super) fn on_opened(&mut self, ticket: u64, messages: Vec<Message>) {
        let (client, cx, _) = self.client();
        client.handle_opened(&cx, ticket, messages);
    }

    pub(super) fn widen(&mut self, reader: Reader, topic: Topic, page: Page, cut: Cut) {
        let (client, cx, _) = self.client();
        client.widen(&cx, reader, topic, page, cut);
    }

    pub(super) fn inquire(&mut self, ticket: u64, keeper: NodeId, read: Read, until: Instant) {
        let (client, mut cx, _) = self.client();
        client.inquire(&mut cx, ticket, keeper, read, until);
    }

    pub(super) fn probe(&mut self, link: LinkId) {
        let (client, mut cx, _) = self.client();
        client.probe(&mut cx, link);
    }

    pub(super) fn is_strained(&self) -> bool {
        self.client.is_strained(self.now.instant)
    }
}
