//! Promises 2 and 3, judged from the checkpoints that honest nodes show.

use std::collections::BTreeMap;

use base::{NetworkId, NodeId};
use ledger::CheckpointReport;

use super::{Violation, Violations};

/// A checkpoint's totals: the lower id's, then the higher's. All zero before the first.
type Totals = [u64; 8];

/// The newest checkpoint that either side of each link held at some moment.
pub struct Newest(BTreeMap<(NodeId, NodeId), Totals>);

pub struct Ledgers {
    network: NetworkId,
    /// By holder, then peer.
    held: BTreeMap<(NodeId, NodeId), Held>,
    pub violations: Violations,
}

#[derive(Default)]
struct Held {
    totals: Totals,
    connected: bool,
}

impl Ledgers {
    pub fn new(network: NetworkId) -> Self {
        Self { network, held: BTreeMap::new(), violations: <_>::default() }
    }

    /// The node has lost its disk. It must regain each checkpoint from the other signer.
    pub fn wiped(&mut self, node: NodeId) {
        self.held.retain(|&(holder, _), _| holder != node);
    }

    /// Takes what `holder` shows of its link with `peer`. Call in the order of the answers.
    pub fn observe(
        &mut self,
        holder: NodeId,
        peer: NodeId,
        connected: bool,
        shown: Option<&CheckpointReport>,
    ) {
        let held = self.held.entry((holder, peer)).or_default();
        held.connected = connected;
        let mut totals = Totals::default();
        if let Some(shown) = shown {
            let sides = shown.owed_by_kind.values().zip(shown.forgiven.values());
            let numbers =
                sides.flat_map(|(owed, &forgiven)| [owed.relay, owed.send, owed.store, forgiven]);
            totals.iter_mut().zip(numbers).for_each(|(total, number)| *total = number);
            let signers = [holder.min(peer), holder.max(peer)];
            if totals != held.totals
                && !(shown.signatures.keys().eq(&signers) && shown.verify() == Some(self.network))
            {
                return self
                    .violations
                    .add(Violation::BadCheckpoint, || format!("{holder:?}'s with {peer:?}"));
            }
        }
        if !covers(&totals, &held.totals) {
            self.violations.add(Violation::RolledBack, || {
                format!("{holder:?}'s with {peer:?}, from {:?} to {totals:?}", held.totals)
            });
        }
        held.totals = totals;
    }

    /// Each end that shows a link as connected counts as half of it.
    pub fn connected_links(&self) -> f64 {
        self.held.values().filter(|held| held.connected).count() as f64 / 2.0
    }

    /// The peer and the sum of the totals, for each checkpoint of `holder` that counts any work.
    pub fn heights(&self, holder: NodeId) -> impl Iterator<Item = (NodeId, u64)> {
        let own = self.held.range((holder, NodeId([0; 32]))..=(holder, NodeId([u8::MAX; 32])));
        let heights = own.map(|(&(_, peer), held)| (peer, held.totals.iter().sum()));
        heights.filter(|&(_, height)| height > 0)
    }

    /// Of the links that `matters` picks, given their ends and whether either calls it connected.
    pub fn newest(&self, matters: impl Fn(NodeId, NodeId, bool) -> bool) -> Newest {
        let mut newest = BTreeMap::<_, Totals>::new();
        for (&(holder, peer), held) in &self.held {
            let connected =
                held.connected || self.held.get(&(peer, holder)).is_some_and(|h| h.connected);
            if matters(holder, peer, connected) {
                let totals = newest.entry((holder.min(peer), holder.max(peer))).or_default();
                totals
                    .iter_mut()
                    .zip(held.totals)
                    .for_each(|(total, own)| *total = own.max(*total));
            }
        }
        Newest(newest)
    }

    /// The sides, as holder and peer, that have yet to show `newest` or something newer.
    ///
    /// Under load a link signs again before both ends can be asked, so equality would be luck.
    pub fn behind(&self, newest: &Newest) -> Vec<(NodeId, NodeId)> {
        let sides =
            newest.0.iter().flat_map(|(&(a, b), totals)| [((a, b), totals), ((b, a), totals)]);
        let shown = |side| self.held.get(&side).map_or_else(Totals::default, |held| held.totals);
        sides
            .filter(|&(side, totals)| !covers(&shown(side), totals))
            .map(|(side, _)| side)
            .collect()
    }
}

fn covers(newer: &Totals, older: &Totals) -> bool {
    newer.iter().zip(older).all(|(new, old)| new >= old)
}

#[cfg(test)]
mod tests {
    use base::Identity;
    use ledger::{Price, Tally, signed_bytes};

    use super::*;

    const NETWORK: NetworkId = NetworkId([9; 32]);

    fn keys() -> [Identity; 2] {
        [1, 2].map(|n| Identity::from_seed([n; 32]))
    }

    fn checkpoint(relay: u64) -> CheckpointReport {
        let (owed, ids) = (Price { relay, ..Price::default() }, keys().map(|key| key.id()));
        let bytes = signed_bytes(NETWORK, ids[0], ids[1], &[Tally { owed, forgiven: 0 }; 2]);
        CheckpointReport {
            owed: ids.map(|id| (id, relay)).into(),
            forgiven: ids.map(|id| (id, 0)).into(),
            owed_by_kind: ids.map(|id| (id, owed)).into(),
            signed_bytes: hex::encode(&bytes),
            signatures: keys().map(|key| (key.id(), key.sign(&bytes))).into(),
        }
    }

    #[test]
    fn a_checkpoint_must_be_signed_as_shown_and_never_fall_unless_the_disk_was_lost() {
        let ([a, b], mut ledgers) = (keys().map(|key| key.id()), Ledgers::new(NETWORK));
        ledgers.observe(a, b, true, Some(&checkpoint(5)));
        ledgers.wiped(a);
        ledgers.observe(a, b, true, None);
        ledgers.observe(a, b, true, Some(&checkpoint(6)));
        assert_eq!(ledgers.violations.kinds(), []);
        let altered = CheckpointReport { signatures: checkpoint(6).signatures, ..checkpoint(7) };
        ledgers.observe(a, b, true, Some(&altered));
        assert_eq!(ledgers.violations.kinds(), [Violation::BadCheckpoint]);
        ledgers.observe(a, b, true, Some(&checkpoint(5)));
        assert_eq!(ledgers.violations.kinds(), [Violation::BadCheckpoint, Violation::RolledBack]);
    }

    #[test]
    fn a_side_is_behind_until_it_shows_the_others_checkpoint_or_a_newer_one() {
        let ([a, b], mut ledgers) = (keys().map(|key| key.id()), Ledgers::new(NETWORK));
        ledgers.observe(a, b, false, Some(&checkpoint(5)));
        let newest = ledgers.newest(|_, _, _| true);
        assert_eq!(ledgers.behind(&newest), [(b, a)]);
        ledgers.observe(b, a, true, Some(&checkpoint(4)));
        assert_eq!(ledgers.behind(&newest), [(b, a)]);
        ledgers.observe(b, a, true, Some(&checkpoint(6)));
        assert_eq!(ledgers.behind(&newest), []);
    }
}
