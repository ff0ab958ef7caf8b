//! Routes watchers and bells.

use std::time::Duration;

use base::{NodeId, Record, Stamp, TopicId};
use store::{Answer, StoreError};

use super::Core;
use super::saved::Shelf;
use crate::bells::{Action, Bells, Context};
use crate::keeper::Caller;
use crate::machine::LinkId;
use crate::wire::bell::{Heed, Parcel};
use crate::wire::frame::Frame;

impl Core {
    fn bells(&mut self) -> (&mut Bells, Context<'_>) {
        let Self { bells, now, identity, keys, links, gossip, transfer, ledger, .. } = self;
        let (now, directory) = (now.instant, gossip.directory());
        (bells, Context { now, identity, keys, links, directory, transfer, ledger })
    }

    pub(super) fn bells_step(&mut self) -> bool {
        if self.bells.is_idle() {
            return false;
        }
        let (bells, cx) = &mut self.bells();
        let Some(action) = bells.poll(cx) else { return false };
        match action {
            Action::Send(link, parcel) => self.send(link, Frame::Bell(parcel)),
            Action::Query(ticket, query) => self.query(Caller::Bells(ticket), query),
            Action::Rang(ring) => self.streams_on_ring(ring),
            Action::Save(value) => self.save(Shelf::Bells, &[], Some(value)),
        }
        true
    }

    pub(super) fn bells_tick(&mut self) {
        let fellows: Vec<_> = self.keeper_wants().collect();
        let (bells, cx) = &mut self.bells();
        bells.tick(cx, &fellows);
    }

    pub(super) fn on_parcel(&mut self, link: LinkId, parcel: Box<Parcel>) {
        let (bells, cx) = &mut self.bells();
        bells.handle_parcel(cx, link, parcel);
    }

    pub(super) fn bells_on_stored(&mut self, record: &Record, arrived: Stamp) {
        let now = self.now.instant;
        let clock = self.keeper.as_ref().map_or(arrived, |it| it.clock(now));
        self.bells.handle_stored((now, clock), record, arrived);
    }

    pub(super) fn bells_on_answer(&mut self, ticket: u64, answer: Result<Answer, StoreError>) {
        let today = self.keeper.as_ref().map(|it| it.today()).unwrap_or_default();
        self.bells.handle_answer((self.now.instant, today), ticket, answer);
    }

    /// Has the keepers of `topic` ring this node. Answered by one [`Core::streams_on_watched`].
    pub(super) fn watch(&mut self, topic: TopicId) {
        // A node whose clock is wrong can still subscribe.
        let is_right = self.clocks.is_shared(self.now, &self.links, self.gossip.directory());
        let ahead_ms =
            if is_right { 0 } else { self.clocks.ahead_ms(self.now, &self.links).unwrap_or(0) };
        let error = Duration::from_millis(ahead_ms.unsigned_abs());
        let sent_at = if ahead_ms > 0 { self.now.wall - error } else { self.now.wall + error };
        let (bells, cx) = &mut self.bells();
        let record = bells.watcher(cx, topic, sent_at);
        let (client, mut cx, _) = self.client();
        client.watch(&mut cx, topic, record);
    }

    /// Answers the last bell of `keeper` for `topic`.
    pub(super) fn heed(&mut self, topic: TopicId, keeper: NodeId, heed: Heed) {
        self.bells.heed(topic, keeper, heed, self.client.nonce());
    }
}
