//! Probes: decoy publishes that give a neighbour work to do where real traffic gives it none.
//!
//! A relay can finish a probe only if some keeper will take it on credit, which none does for a
//! peer that is cut off, or for a stranger in a flood. A keeper therefore sends such a peer a probe
//! for a topic of its own, and takes it back whatever the peer's limits.

use std::ops::Range;
use std::time::Duration;

use base::{COPIES, Record, Span, TopicId};
use ledger::Standing;

use crate::client::errand::{Errand, Purpose, Whom};
use crate::core::Core;
use crate::machine::LinkId;
use crate::wire::frame::Work;

const PATIENCE: Duration = Duration::from_secs(4);
/// Decoys are as long as the middle of real messages.
const DECOY_BYTES: Range<usize> = 60..600;

impl Core {
    /// Publishes a decoy through `id`, to keepers that it should be linked to.
    pub(crate) fn probe(&mut self, id: LinkId) {
        let Some(link) = self.links.open.get(&id).filter(|link| link.is_ready()) else { return };
        let (cell, untried) = (link.cell.span(), !link.member && !link.score.served);
        let strained = self.is_strained();
        if untried && strained {
            return;
        }
        let limited =
            matches!(self.ledger.standing(link.account), Standing::Throttled | Standing::CutOff);
        let lacks_credit = untried || limited || !self.ledger.trusted(link.account);
        let nothing_to_lose = untried || strained || self.ledger.blamed(link.account);
        let own = if lacks_credit { self.own_position_in(cell) } else { None };
        self.links.open[&id].returns_probe = own.is_some();

        let position = own.unwrap_or_else(|| cell.pick(self.rng.u64(..)));
        let topic =
            TopicId((u128::from(position) << 64 | u128::from(self.rng.u64(..))).to_be_bytes());
        let mut noise = vec![0; self.rng.usize(DECOY_BYTES)];
        self.rng.fill(&mut noise);
        let work = Work::Store(
            Record::decoy(topic, self.id, self.now.wall, self.rng.u32(..), &noise).into(),
        );
        // A failure is held against a peer only if the decoy then succeeds another way. Those copies
        // are not spent on a flood of strangers, on a peer that is already blamed, or while our own
        // strain would void the evidence.
        let patience = if nothing_to_lose { Duration::ZERO } else { PATIENCE };
        self.counters.probes += 1;
        self.start(Errand::new(Purpose::Probe(id), work, Whom::Any, self.now.instant + patience));
    }

    /// A random position in `cell` for which this node is a home, if there is one.
    fn own_position_in(&mut self, cell: Span) -> Option<u64> {
        let groups = self.gossip.directory().groups_of(&self.id);
        let homes =
            groups.filter(|group| group.keepers.iter().take(COPIES).any(|&it| it == self.id));
        let positions = homes.map(|group| group.span.pick(self.rng.u64(..)));
        let inside: Vec<u64> = positions.filter(|&position| cell.contains(position)).collect();
        self.rng.choice(inside)
    }
}
