//! What a node says about its own health.

use std::time::Duration;

use base::COPIES;

use crate::api::Status;
use crate::core::Core;
use crate::link::Link;

/// After this long, a node serves with the neighbours that it has, since others may be down.
const LINKING: Duration = Duration::from_secs(4);

impl Core {
    pub(super) fn status(&self) -> Status {
        let store = self.keeper.as_ref().map(|it| it.status());
        Status {
            id: self.id,
            not_ready: (self.twin.not_ready().or_else(|| self.disk_trouble()))
                .or_else(|| self.not_ready())
                .or_else(|| store.as_ref()?.replica.not_ready.clone())
                .or_else(|| self.too_few_stores()),
            warning: self.twin.warning().or_else(|| self.warning()),
            twin: self.twin.other(),
            member: self.credential.is_some() && !self.is_barred(),
            cell: self.links.cell().index(),
            cells: self.links.cell().count(),
            links: self.links.len(),
            neighbours: self.links.all().filter(|it| it.is_ready() && it.member).count(),
            inbound_links: self.links.all().filter(|link| !link.dialed).count(),
            clock_ahead_seconds: self.clock_ahead_ms().map(|ms| ms as f64 / 1000.0),
            stores: self.gossip.directory().len(),
            subscriptions: self.streams.subscriptions(),
            store,
            standing: self.ledger.own_standing(self.now.instant),
            allowance: self.allowance(),
            budgets: self.ledger.allowances().budgets(self.now.instant),
            counters: self.counters,
        }
    }

    fn clock_ahead_ms(&self) -> Option<i64> {
        let links = || self.links.all();
        let any_member = links().any(|link| link.member);
        let ahead = |link: &Link| {
            let theirs = link.clock + (self.now.instant - link.since);
            (self.now.wall.0 / 1000) as i64 - (theirs.0 / 1000) as i64
        };
        let mut offsets: Vec<_> =
            links().filter(|link| link.member == any_member).map(ahead).collect();
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied()
    }

    /// Whether neighbours take this node for a stranger, because its invitation was revoked.
    fn is_barred(&self) -> bool {
        self.credential.as_ref().is_some_and(|it| self.gossip.directory().is_revoked(it))
    }

    fn not_ready(&self) -> Option<String> {
        let directory = self.gossip.directory();
        let keepers = directory.group(self.id.prefix()).keepers.len();
        let ready = || self.links.all().filter(|link| Link::is_ready(link));
        let linked = self.overlay.is_linked(&self.links);
        let reason = if self.links.is_isolated() {
            "no other node can be reached; check the bootstrap address, and that UDP gets through"
        } else if keepers < COPIES {
            return Some(format!(
                "the network needs stores of {COPIES} operators, and {keepers} are known"
            ));
        } else if ready().next().is_none() || !(linked || self.now.instant - self.started > LINKING)
        {
            "linking to neighbours"
        } else if self.keeper.is_some()
            && !directory.store(&self.id).is_some_and(|store| store.live)
        {
            match self.credential.as_ref().and_then(|it| directory.holder(it)) {
                Some(holder) if holder.id != self.id => {
                    "another store uses this node's serial; admit nodes from one copy of the invitation"
                }
                _ if self.keeper.as_ref().is_some_and(|it| it.is_leaving()) => {
                    "this store has left"
                }
                _ if self.is_barred() => {
                    "its invitation was revoked, so it is no store; leave it running until it has handed over"
                }
                _ if self.address.is_some_and(|it| !directory.suits(&self.id, it)) => {
                    "of IPv4 and IPv6, the network's stores use the other, so this one is not listed; give it such an address, or run it as a relay"
                }
                _ => "this store is not in the directory",
            }
        } else {
            return None;
        };
        Some(reason.to_owned())
    }
}
