//! Whether this node's wall clock is its neighbours'. If not, it publishes nothing.
//!
//! The other keepers would refuse the message, but this node's own store would not, and repair would
//! then spread it with its wild date. A link's greeting gives the peer's clock, and a node whose
//! clock steps says so, so no reading is out of date for long.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Now, Refusal, Stamp};
use membership::Directory;

use crate::api::is_timely;
use crate::link::{Link, Links};
use crate::machine::LinkId;
use crate::wire::frame::Step;

/// A wall clock has stepped once it is this far from where it would have been.
const LEAST_STEP: Duration = Duration::from_secs(2);

pub struct Clocks {
    /// Our own, when it last stepped.
    own: Now,
    /// Neighbours have yet to be told of that.
    untold: bool,
    /// What each peer last said after its greeting, and when that came.
    steps: Map<LinkId, (Step, Instant)>,
    /// Whether the neighbours share our clock, as of the last tick or step.
    shared: Option<bool>,
    sends: VecDeque<(LinkId, Step)>,
}

impl Clocks {
    pub fn new(own: Now) -> Self {
        let (untold, steps, shared, sends) = Default::default();
        Self { own, untold, steps, shared, sends }
    }

    /// Call with each reading of our own clock, since a greeting may pass any of them on.
    pub fn handle_time(&mut self, now: Now) {
        let steady = self.own.wall + (now.instant - self.own.instant);
        if (steady - now.wall).max(now.wall - steady) > LEAST_STEP {
            (self.own, self.untold, self.shared) = (now, true, None);
        }
    }

    pub fn handle_link_up(&mut self, now: Now, id: LinkId, link: &Link) {
        self.shared = None;
        if link.since < self.own.instant {
            self.tell(now, id, true);
        }
    }

    pub fn handle_link_down(&mut self, id: LinkId) {
        self.steps.swap_remove(&id);
    }

    pub fn handle_step(&mut self, now: Now, id: LinkId, step: Step) {
        if self.steps.get(&id).is_none_or(|(last, _)| last.at <= step.at) {
            self.steps.insert(id, (step, now.instant));
            self.shared = None;
        }
        if step.asks {
            self.tell(now, id, false);
        }
    }

    /// Call about twice a second.
    pub fn tick(&mut self, now: Now, links: &Links) {
        self.shared = None;
        if std::mem::take(&mut self.untold) {
            links.iter().for_each(|(id, _)| self.tell(now, id, true));
        }
    }

    pub fn poll(&mut self) -> Option<(LinkId, Step)> {
        self.sends.pop_front()
    }

    pub fn check(&mut self, now: Now, links: &Links, directory: &Directory) -> Result<(), Refusal> {
        let shared = self.is_shared(now, links, directory);
        self.shared = Some(shared);
        if shared { Ok(()) } else { Err(Refusal::OwnClock) }
    }

    /// Half of the operators of the stores among the neighbours must agree, since stores are what
    /// would refuse.
    pub fn is_shared(&self, now: Now, links: &Links, directory: &Directory) -> bool {
        self.shared.unwrap_or_else(|| {
            let agrees = |id, link| is_timely(now.wall, self.read(now.instant, id, link));
            // Mostly no store objects, and then hundreds need not be looked up.
            if links
                .iter()
                .all(|(id, it)| agrees(id, it) || directory.live_store(&it.peer).is_none())
            {
                return true;
            }
            let mut votes = Map::<_, i32>::default();
            for (id, link) in links.iter() {
                if let Some(store) = directory.live_store(&link.peer) {
                    *votes.entry(store.operator_seat()).or_default() +=
                        if agrees(id, link) { 1 } else { -1 };
                }
            }
            votes.values().map(|it| it.signum()).sum::<i32>() >= 0
        })
    }

    /// How far our clock is ahead of the middle one of the members that we have links to.
    pub fn ahead_ms(&self, now: Now, links: &Links) -> Option<i64> {
        let any_member = links.all().any(|link| link.member);
        let ms = |stamp: Stamp| (stamp.0 / 1000) as i64;
        let peers = links.iter().filter(|(_, link)| link.member == any_member);
        let mut offsets: Vec<_> =
            peers.map(|(id, link)| ms(now.wall) - ms(self.read(now.instant, id, link))).collect();
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied()
    }

    fn read(&self, now: Instant, id: LinkId, link: &Link) -> Stamp {
        let step = self.steps.get(&id).map(|(step, heard)| (step.wall, *heard));
        let (wall, heard) = step.unwrap_or((link.clock, link.since));
        wall + (now - heard)
    }

    fn tell(&mut self, now: Now, id: LinkId, asks: bool) {
        self.sends.push_back((id, Step { wall: now.wall, at: now.instant, asks }));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use base::NodeId;
    use ledger::{Admission, Ledger};
    use membership::Allowance;
    use membership::mint::{self, Mint};

    use super::*;
    use crate::wire::grid::Cell;

    const HOUR: Duration = Duration::from_secs(3600);
    const LINK: LinkId = LinkId(1);

    #[test]
    fn the_clocks_of_one_operators_many_keys_count_once() {
        let (mut links, mut ours) = (Links::default(), Clocks::new(Now::default()));
        let (mut mint, own) = (Mint::new("test", 1, 1), Arc::new(mint::identity(1, "own", 0)));
        let network = mint.charter().network();
        let mut ledger = Ledger::new(<_>::default(), own, network, Vec::new(), Instant(0));
        let keys: Vec<_> = (0..9).map(|n| mint::identity(1, "node", n)).collect();
        let (eve, mut stores) = (mint.operator_with(Allowance { operators: 2, nodes: 8 }), vec![]);
        for (n, key) in keys.iter().enumerate() {
            let (id, link) = (key.id(), LinkId(n as _));
            let account = ledger.open(Instant(0), id, Admission::Stranger, None).unwrap();
            links.add_neighbour(link, id, account, Cell::default());
            let credential = if n < 6 {
                let step = Step { wall: Stamp(0) + 48 * HOUR, at: Instant(0), asks: false };
                ours.handle_step(Now::default(), link, step);
                let (key, all) = (mint::identity(1, "eve", n), eve.remaining());
                eve.clone().invite(key, all, Vec::new()).unwrap().admit_nth(&id, n as u32).unwrap()
            } else {
                mint.credential(&id)
            };
            stores.push((key, credential, ([127, 0, 0, 1], 1).into()));
        }
        let directory = mint::provision(mint.charter(), stores);
        assert_eq!(directory.len(), 9);
        assert_eq!(ours.check(Now::default(), &links, &directory), Ok(()));
    }

    #[test]
    fn a_step_is_told_once_and_the_latest_word_counts_in_any_order() {
        let (mut links, mut ours) = (Links::default(), Clocks::new(Now::default()));
        let (identity, peer) = (Arc::new(mint::identity(1, "node", 0)), NodeId([1; 32]));
        let network = Mint::new("test", 1, 1).charter().network();
        let mut ledger = Ledger::new(<_>::default(), identity, network, Vec::new(), Instant(0));
        let account = ledger.open(Instant(0), peer, Admission::Stranger, None).unwrap();
        links.add_neighbour(LINK, peer, account, Cell::default());
        let mut theirs = Clocks::new(Now::default());
        let at = |us, ahead| Now { instant: Instant(us), wall: Stamp(us) + ahead };
        for now in [at(1, HOUR), at(2, HOUR), at(3, 2 * HOUR)] {
            theirs.handle_time(now);
            theirs.tick(now, &links);
        }
        let steps: Vec<_> = std::iter::from_fn(|| theirs.poll()).collect();
        assert_eq!(steps.len(), 2);
        let now = at(4, Duration::ZERO);
        steps.into_iter().rev().for_each(|(id, step)| ours.handle_step(now, id, step));
        assert_eq!(ours.ahead_ms(now, &links), Some(-7_200_000));
        assert!(ours.poll().is_some_and(|(_, answer)| !answer.asks));
    }
}
