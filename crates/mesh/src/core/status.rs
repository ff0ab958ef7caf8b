//! Gathers each part's word on itself.

use base::{Refusal, Set};
use replica::Access;

use super::Core;
use crate::api::{Counters, Status, Versions};
use crate::health::Health;
use crate::wire::frame::{Frame, Halt};
use crate::wire::meeting::Software;

impl Core {
    pub(super) fn standstill_tick(&mut self) {
        let mut halts = Set::default();
        for group in self.gossip.directory().groups_of(&self.id) {
            // One that is listed may have been started as a relay.
            let refuses = |access| self.keeper.as_ref().is_none_or(|it| !it.admits(access, group));
            halts.extend(refuses(Access::Write).then_some(Halt::Publishes(group.span.first)));
            halts.extend(refuses(Access::Incomplete).then_some(Halt::Reads(group.span.first)));
        }
        for (link, word) in self.standstill.tick(self.now.instant, halts, &self.links) {
            self.send(link, Frame::Standstill(word.into()));
        }
    }

    fn versions(&self) -> Versions {
        let mut versions = Versions { own: Software::ours().version(), ..Versions::default() };
        for link in self.links.all() {
            *versions.peers.entry(link.software.version()).or_default() += 1;
        }
        versions.abilities.clone_from(self.directory().stores_by_ability());
        versions
    }

    pub(super) fn peers(&self) -> Vec<ledger::PeerReport> {
        let mut peers = self.ledger.reports();
        for peer in &mut peers {
            peer.version = self.links.to(&peer.id).map(|(_, link)| link.software.version());
        }
        peers
    }

    pub(super) fn health(&self) -> Health<'_> {
        Health {
            id: self.id,
            now: self.now,
            started: self.started,
            credential: self.credential.as_ref(),
            whereabouts: self.overlay.whereabouts(),
            hearsay: self.overlay.hearsay(),
            directory: self.gossip.directory(),
            links: &self.links,
            linked: self.overlay.is_linked(&self.links, |id| {
                self.keeper.as_ref().is_some_and(|it| it.replica().is_said_to_be_silent(id))
            }),
            standstill: &self.standstill,
            twin: &self.twin,
            mismatches: &self.mismatches,
            keeper: self.keeper.as_deref(),
            save_fault: self.save_fault,
        }
    }

    pub(super) fn status(&self) -> Status {
        let mut store = self.keeper.as_ref().map(|it| it.status());
        if let (Some(store), Some(credential)) = (&mut store, &self.credential) {
            // One that waits to be listed keeps nothing either.
            let has_departed = store.leaving || self.gossip.directory().is_revoked(credential);
            store.replica.handed_over &=
                has_departed && !self.gossip.owes_farewell(self.now.instant, credential);
        }
        let health = self.health();
        let spent = self.ledger.allowances().is_spent(self.now.instant);
        let is_timely = self.clocks.is_shared(self.now, &self.links, health.directory);
        Status {
            id: self.id,
            not_ready: health
                .not_ready(store.as_ref())
                .or(spent.then(|| Refusal::OwnBudget.to_string())),
            warning: (!is_timely)
                .then(|| Refusal::OwnClock.to_string())
                .or(health.warning(store.as_ref())),
            is_unheard: self.links.is_unheard(self.now.instant),
            silence: self.now.instant - self.links.last_heard(),
            twin: self.twin.other(),
            address: self.overlay.whereabouts().status(),
            member: health.is_member(),
            cell: self.links.cell().index(),
            cells: self.links.cell().count(),
            links: self.links.len(),
            neighbours: self.links.all().filter(|it| it.is_ready() && it.member).count(),
            inbound_links: self.links.all().filter(|link| !link.dialed).count(),
            versions: self.versions(),
            clock_ahead_seconds: self
                .clocks
                .ahead_ms(self.now, &self.links)
                .map(|ms| ms as f64 / 1000.0),
            stores: self.gossip.directory().len(),
            subscriptions: self.streams.subscriptions(),
            store,
            standing: self.ledger.own_standing(self.now.instant),
            allowance: self.allowance(),
            straits: self.gossip.directory().straits(),
            budgets: self.ledger.allowances().budgets(self.now.instant),
            counters: Counters {
                requests_over_quota: self.ledger.counters().refused,
                ..self.counters.clone()
            },
        }
    }
}
