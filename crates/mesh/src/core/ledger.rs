//! Routes what the ledger wants done.

use base::{Lineage, Stamp};
use ledger::{Price, Service};
use membership::Credential;

use super::Core;
use super::saved::Shelf;
use crate::api::{Notice, Reply};
use crate::machine::{LinkId, Output};
use crate::wire::frame::Frame;

impl Core {
    pub(super) fn ledger_step(&mut self) -> bool {
        self.ledger.poll().map(|action| self.for_ledger(action)).is_some()
            || (self.ledger.take_signed())
                .map(|peers| self.overlay(|overlay, cx| overlay.on_signed(cx, peers)))
                .is_some()
            || (self.ledger.allowances_mut().poll_save())
                .map(|(key, value)| self.save_meter(&key, value))
                .is_some()
    }

    pub(super) fn ledger_tick(&mut self) {
        self.ledger.tick(self.now.instant);
        self.ledger.allowances_mut().on_clock(self.now, || {
            let ahead = self.clocks.ahead_ms(self.now, &self.links)?;
            Some(Stamp(self.now.wall.0.saturating_add_signed(ahead.saturating_mul(-1000))))
        });
        self.ledger.discredit(|id| {
            let store = self.gossip.directory().live_store(id)?;
            Some(Lineage { operator: store.operator, family: store.family })
        });
    }

    /// A relay can repeat what a crash makes us forget, which must not be charged a second time.
    fn save_meter(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.save_served();
        self.save(Shelf::Meters, key, value);
    }

    pub(super) fn ledger_on_reply(&mut self, reply: &mut Reply) {
        let (service, refusal) = match reply {
            Reply::Published(result) => (Service::Publishing, result.as_mut().err()),
            Reply::Page(result) => (Service::History, result.as_mut().err()),
            Reply::Subscribed(result) => (Service::Streams, result.as_mut().err()),
            Reply::Notice(Notice::Interrupted(refusal)) => (Service::Streams, Some(refusal)),
            Reply::Event(_) => (Service::Streams, None),
            _ => return,
        };
        self.ledger.on_own_outcome(self.now.instant, service, refusal);
        match *reply {
            Reply::Published(Err(cause)) => self.counters.refusals.publishes.add(cause),
            Reply::Page(Err(cause)) => self.counters.refusals.pages.add(cause),
            _ => {}
        }
    }

    pub(super) fn operators(&self) -> ledger::Operators {
        self.ledger.operators(self.now.instant, self.credential.as_ref().map(Credential::lineage))
    }

    pub(super) fn allowance(&self) -> Option<ledger::Allowance> {
        let is_store = |id: &_| self.gossip.directory().live_store(id).is_some();
        self.ledger.estimate(self.credential.as_ref()?.lineage(), is_store)
    }

    fn for_ledger(&mut self, action: ledger::Action) {
        match action {
            ledger::Action::Save { peer, value } => {
                self.overlay(|overlay, cx| overlay.before_save(cx, &peer));
                while self.overlay_step() {}
                self.save(Shelf::Ledger, &peer.0, value);
            }
            ledger::Action::Send { account, note } => {
                if let Some(link) = self.links.of_account(account) {
                    self.transfer.note_signing(self.now.instant, link);
                    self.send(link, Frame::Ledger(Box::new(note)));
                }
            }
            ledger::Action::Probe { account } => {
                self.links.of_account(account).into_iter().for_each(|link| self.probe(link))
            }
            ledger::Action::Changed { account } => {
                let Some(id) = self.links.of_account(account) else { return };
                self.out
                    .push(Output::Rank { link: id, rank: self.ledger.standing(account).rank() });
                if !self.ledger.trusted(account) {
                    self.streams_on_distrust(id);
                    self.overlay.dial_soon(self.now.instant);
                }
            }
        }
    }

    pub(super) fn on_leaving(&mut self, id: LinkId, fare: Price) {
        if let Some(link) = self.links.get(id) {
            self.ledger.earn(self.now.instant, link.account, fare);
        }
    }

    pub(super) fn on_ledger_note(&mut self, id: LinkId, note: ledger::Note) {
        if let Err(violation) = self.ledger.on_note(self.now.instant, self.links[id].account, note)
        {
            self.close(id, &violation.to_string());
        }
    }
}
