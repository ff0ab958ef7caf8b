//! Routes inputs to the transfer of requests, and its actions onward.

use std::net::SocketAddr;
use std::time::Duration;

use base::Instant;
use ledger::Lane;

use super::Core;
use super::saved::Shelf;
use crate::link::Link;
use crate::machine::{LinkId, Output};
use crate::transfer::{Action, Net, Served, Transfer, Wrote};
use crate::wire::frame::{ExpressProof, Frame};

impl Core {
    fn transfer(&mut self) -> (&mut Transfer, Net<'_>) {
        let Self { transfer, now, links, gossip, ledger, counters, .. } = self;
        (transfer, Net { now: now.instant, links, directory: gossip.directory(), ledger, counters })
    }

    pub(super) fn transfer_step(&mut self) -> bool {
        let Some(action) = self.transfer.poll() else { return false };
        match action {
            Action::Send { link, frame } => self.send(link, frame),
            Action::SendPage { link, frame, fare } => {
                let urgency = frame.urgency();
                self.send(link, frame);
                self.out.push(Output::Fare { link, urgency, fare });
            }
            Action::Express { address, proof } => self.out.push(Output::Express { address, proof }),
            Action::Serve(service) => self.serve(service),
            Action::Outcome(ticket, outcome) => self.client_on_outcome(ticket, outcome),
            Action::Dead(link) => self.streams_on_stall(link),
            Action::Missed(keeper) => self.overlay(|overlay, cx| overlay.on_missed(cx, keeper)),
            Action::Outgrown { topic, size } => {
                self.keeper.iter_mut().for_each(|keeper| keeper.narrow(topic, size))
            }
        }
        true
    }

    pub(super) fn transfer_next_wake(&self) -> Instant {
        self.transfer.next_wake()
    }

    pub(super) fn transfer_wake(&mut self) {
        let (transfer, mut net) = self.transfer();
        transfer.wake(&mut net);
    }

    pub(super) fn transfer_tick(&mut self) {
        let wall = self.now.wall;
        let (transfer, mut net) = self.transfer();
        transfer.tick(&mut net, wall);
        if self.transfer.is_save_due(self.now.instant) {
            self.save_served();
        }
    }

    pub(super) fn save_served(&mut self) {
        for (key, value) in self.transfer.saves(self.now.instant) {
            self.save(Shelf::Replays, &key, value);
        }
    }

    pub(super) fn transfer_on_frame(&mut self, link: LinkId, frame: Frame) {
        let (transfer, net) = &mut self.transfer();
        match frame {
            Frame::Request(request) => transfer.handle_request(net, link, request),
            Frame::Done { id, slot, relays, queued, grant, proof, reading, .. } => {
                transfer.handle_done(net, link, (id, slot), (relays, queued, grant), proof, reading)
            }
            Frame::Refused { id, slots, reason } => {
                transfer.handle_refused(net, link, (id, slots), reason)
            }
            _ => unreachable!("the frame is another part's"),
        }
    }

    pub(super) fn on_express(&mut self, proof: ExpressProof) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_express(&mut net, proof);
    }

    pub(super) fn on_lagging(&mut self, link: LinkId) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_lagging(&mut net, link);
    }

    pub(super) fn on_slow(&mut self, link: LinkId, delay: Duration) {
        let (transfer, net) = self.transfer();
        transfer.handle_slow(&net, link, delay);
    }

    pub(super) fn on_backlog(&mut self, link: LinkId, delay: Duration) {
        let (transfer, net) = self.transfer();
        transfer.handle_backlog(&net, link, delay);
    }

    pub(super) fn on_overdue(&mut self, link: LinkId, overdue: bool) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_overdue(&mut net, link, overdue);
    }

    pub(super) fn on_dial_failed(&mut self, address: SocketAddr) {
        self.overlay.on_dial_failed(self.now.instant, address);
        self.on_unanswered(address);
    }

    pub(super) fn on_unanswered(&mut self, address: SocketAddr) {
        let (transfer, net) = self.transfer();
        transfer.handle_dial_failed(&net, address);
    }

    pub(super) fn on_delay(&mut self, link: Option<LinkId>, lane: Lane, delay: Duration) {
        let Some(link) = link else { return self.client.handle_delay(delay) };
        let (transfer, net) = self.transfer();
        transfer.handle_delay(&net, link, lane, delay);
    }

    /// The link has left the table. Its account closes after this.
    pub(super) fn transfer_link_down(&mut self, id: LinkId, link: &Link) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_link_down(&mut net, id, link);
    }

    pub(super) fn on_served(&mut self, served: Served) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_served(&mut net, served);
    }

    pub(super) fn on_wrote(&mut self, wrote: Wrote) {
        let (transfer, mut net) = self.transfer();
        transfer.handle_wrote(&mut net, wrote);
    }
}
