//! The owner's side: which checkpoints each linked custodian has yet to be sent, and when.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{Bucket, COPIES, Instant, Map, NodeId, Rate, Set};

/// Rounds of frames that do not wait. A busy node's later checkpoints share one.
const HASTE: Rate = Rate::new(1.0, 8.0);
const LONGEST_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Holders {
    linked: Map<NodeId, Holder>,
    haste: Bucket,
}

struct Holder {
    /// How many copies it has said that it returns, and how many have come. Until all have, another takes its place.
    announced: Option<usize>,
    returned: usize,
    unsent: Set<NodeId>,
    due: Instant,
    is_urgent: bool,
}

impl Holders {
    /// Whether `custodian` has yet to be asked on its link.
    pub fn asks(&mut self, custodian: NodeId) -> bool {
        let (announced, returned, unsent, is_urgent) = Default::default();
        let holder = Holder { announced, returned, unsent, due: Instant::MAX, is_urgent };
        !self.contains(&custodian) && self.linked.insert(custodian, holder).is_none()
    }

    pub fn contains(&self, custodian: &NodeId) -> bool {
        self.linked.contains_key(custodian)
    }

    pub fn is_asked(&self, custodian: &NodeId) -> bool {
        self.linked.get(custodian).is_some_and(|it| it.announced.is_none())
    }

    pub fn on_answer(
        &mut self,
        now: Instant,
        from: &NodeId,
        lacking: impl Iterator<Item = NodeId>,
        announced: usize,
    ) {
        let holder = &mut self.linked[from];
        holder.unsent.extend(lacking);
        (holder.announced, holder.due) = (Some(announced), now);
    }

    pub fn on_returned(&mut self, from: &NodeId, count: usize) {
        self.linked[from].returned += count;
    }

    /// It may have had the only copies, so the others wait no longer.
    pub fn on_link_down(&mut self, peer: &NodeId) {
        if self.linked.swap_remove(peer).is_some() {
            self.linked.values_mut().for_each(|it| it.is_urgent = true);
        }
    }

    pub fn on_signed(&mut self, now: Instant, peer: NodeId) {
        for holder in self.linked.values_mut() {
            holder.unsent.insert(peer);
            holder.due = holder.due.min(now + LONGEST_WAIT);
        }
    }

    /// Has one of `custodians` get the checkpoint with `peer` at once: another than the one that is `taken` by
    /// that peer, if there is a choice.
    pub fn hasten(&mut self, custodians: &[NodeId], peer: &NodeId, taken: Option<&NodeId>) {
        let others = self.in_use(custodians).filter(|it| *it != peer);
        if let Some(chosen) = others.min_by_key(|it| Some(*it) == taken) {
            self.linked[chosen].is_urgent = true;
        }
    }

    /// Each custodian that is to be sent checkpoints now, with their peers.
    pub fn take_due(&mut self, now: Instant, custodians: &[NodeId]) -> Vec<(NodeId, Set<NodeId>)> {
        let (mut due, in_use) =
            (Vec::new(), ArrayVec::<_, COPIES>::from_iter(self.in_use(custodians)));
        let mut holders = in_use.iter().map(|id| &self.linked[*id]);
        let may_hasten = holders.any(|it| it.is_urgent && !it.unsent.is_empty())
            && self.haste.take(now, HASTE, 1.0);
        for id in in_use {
            let holder = &mut self.linked[id];
            let is_empty = holder.unsent.is_empty();
            if is_empty || holder.due <= now || holder.is_urgent && may_hasten {
                (holder.due, holder.is_urgent) = (Instant::MAX, false);
                due.extend((!is_empty).then(|| (*id, std::mem::take(&mut holder.unsent))));
            }
        }
        due
    }

    fn in_use<'a>(&self, custodians: &'a [NodeId]) -> impl Iterator<Item = &'a NodeId> {
        let has_answered = |it: &Holder| it.announced.is_some_and(|count| it.returned >= count);
        custodians
            .iter()
            .filter(move |id| self.linked.get(*id).is_some_and(has_answered))
            .take(COPIES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [NodeId; 5] = [id(0), id(1), id(2), id(3), id(4)];

    const fn id(number: u8) -> NodeId {
        NodeId([number; 32])
    }

    /// The first has not answered.
    fn linked() -> Holders {
        let mut holders = Holders::default();
        ALL.into_iter().for_each(|it| assert!(holders.asks(it) && !holders.asks(it)));
        ALL[1..].iter().for_each(|it| holders.on_answer(Instant(0), it, [].into_iter(), 0));
        assert!(holders.take_due(Instant(0), &ALL).is_empty());
        holders
    }

    fn sent(holders: &mut Holders, millis: u64) -> Vec<u8> {
        holders.take_due(Instant(millis * 1000), &ALL).iter().map(|it| it.0.0[0]).collect()
    }

    #[test]
    fn one_that_has_no_copy_gets_a_checkpoint_at_once_and_two_more_within_a_minute() {
        let mut holders = linked();
        holders.on_signed(Instant(0), id(1));
        holders.hasten(&ALL, &id(1), Some(&id(2)));
        let rounds = [0, 59_000, 60_000, 600_000].map(|at| sent(&mut holders, at));
        assert_eq!(rounds, [vec![3], vec![], vec![1, 2], vec![]]);
        holders.on_link_down(&id(3));
        assert_eq!(sent(&mut holders, 600_000), [4]);
    }

    #[test]
    fn no_copy_replaces_one_that_is_still_on_its_way_back() {
        let mut holders = linked();
        holders.on_answer(Instant(0), &id(0), [id(9)].into_iter(), 3);
        holders.on_returned(&id(0), 2);
        assert_eq!(sent(&mut holders, 0), []);
        holders.on_returned(&id(0), 1);
        assert_eq!(sent(&mut holders, 0), [0]);
    }

    #[test]
    fn a_busy_node_sends_each_custodian_about_one_frame_a_second() {
        let (mut holders, mut frames) = (linked(), [0; 5]);
        for millis in (0..50_000).step_by(10) {
            holders.on_signed(Instant(millis * 1000), id(9));
            [None, Some(&id(1))].into_iter().for_each(|it| holders.hasten(&ALL, &id(9), it));
            sent(&mut holders, millis).into_iter().for_each(|it| frames[usize::from(it)] += 1);
        }
        assert_eq!(frames, [0, 57, 57, 0, 0]);
    }
}
