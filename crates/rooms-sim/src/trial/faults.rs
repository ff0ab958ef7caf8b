//! What strikes the nodes with users, and one store at a time.

use std::time::Duration;

use fastrand::Rng;
use sim::{Blocks, Node};

use super::Trial;
use crate::{Failure, File, Snapshot};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Stop,
    Kill,
    PowerCut,
    KillBetweenCommits,
    Pause,
    Cut,
    LostRooms,
    OldRooms,
    LostAccounts,
    OldAccounts,
}

impl Fault {
    pub const ALL: [Self; 10] = [
        Self::Stop,
        Self::Kill,
        Self::PowerCut,
        Self::KillBetweenCommits,
        Self::Pause,
        Self::Cut,
        Self::LostRooms,
        Self::OldRooms,
        Self::LostAccounts,
        Self::OldAccounts,
    ];
    const OF_STORES: [Self; 4] = [Self::Kill, Self::PowerCut, Self::Pause, Self::Cut];
}

impl Trial {
    /// Strikes a node with users again and again, until the storm is over.
    pub(super) async fn harass(&self, node: Node, faults: &[Fault], mut rng: Rng) {
        loop {
            let old = [File::Rooms, File::Accounts].map(|it| self.town.snapshot(node, it));
            self.rest(&mut rng, 12_000).await;
            let Some(&fault) = rng.choice(faults).filter(|_| self.is_stormy()) else { return };
            match fault {
                Fault::PowerCut => {
                    self.town.foresee(node, Failure::PowerCut);
                    self.rest(&mut rng, 1500).await;
                }
                Fault::KillBetweenCommits => {
                    self.town.foresee(node, Failure::BetweenCommits);
                    let is_over = || self.town.is_down(node) || !self.is_stormy();
                    self.town.until(|| is_over().then_some(())).await;
                }
                _ => {}
            }
            self.strike(node, fault, old, &mut rng).await;
        }
    }

    pub(super) async fn harass_stores(&self, mut rng: Rng) {
        let stores = self.town.world().stores();
        loop {
            self.rest(&mut rng, 10_000).await;
            if !self.is_stormy() {
                return;
            }
            let (node, fault) =
                (stores[rng.usize(..stores.len())], Fault::OF_STORES[rng.usize(..4)]);
            self.strike(node, fault, Default::default(), &mut rng).await;
        }
    }

    async fn strike(
        &self,
        node: Node,
        fault: Fault,
        [rooms, accounts]: [Snapshot; 2],
        rng: &mut Rng,
    ) {
        let (town, longest) = (&self.town, [100, 2000, 8000][rng.usize(..3)]);
        let span = Duration::from_millis(rng.u64(..longest));
        self.tell(format!("{node}: {fault:?} for {span:?}"));
        match fault {
            Fault::Pause => {
                town.world().pause(node);
                town.sleep(span).await;
                return town.world().resume(node);
            }
            Fault::Cut => {
                let blocks = [Blocks::Both, Blocks::Incoming, Blocks::Outgoing][rng.usize(..3)];
                let cut = town.world().partition(&[node], blocks);
                town.sleep(span).await;
                return town.world().heal(cut);
            }
            Fault::Stop => town.stop(node),
            Fault::PowerCut => town.power_cut(node),
            _ => town.kill(node),
        }
        match fault {
            Fault::LostRooms => town.restore(node, File::Rooms, &Snapshot::default()),
            Fault::OldRooms => town.restore(node, File::Rooms, &rooms),
            Fault::LostAccounts => town.restore(node, File::Accounts, &Snapshot::default()),
            Fault::OldAccounts => town.restore(node, File::Accounts, &accounts),
            _ => {}
        }
        if matches!(fault, Fault::PowerCut | Fault::LostRooms | Fault::OldRooms) {
            *self.losses.borrow_mut().entry(node).or_default() += 1;
        }
        town.sleep(span).await;
        town.start(node);
    }
}
