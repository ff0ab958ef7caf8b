//! Audits between fellow keepers, which reach messages of every age.
//!
//! A store draws a message from its own log at random, and challenges the topic's other homes to
//! show that they hold it. An honest home that lacks it soon copies it. One that goes on failing for
//! a whole *grace* is convicted. Spares hold little to draw from, so they are sent a message that is
//! in question, without a word on who lacks it, and challenge the homes themselves.

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, Instant, MAX_RECORD, Map, NodeId, Record, Set, Stamp, TopicId};
use replica::{Holding, Replica};
use store::{Answer, Entry, Expiry, Query, Stored};

use crate::wire::keeping::KeeperNote;

/// The time between rounds, unless the grace is too short for four.
const PERIOD: Duration = Duration::from_secs(20);
/// The grace is an eighth of the retention, within these bounds. The longest covers a full
/// comparison of logs, and clocks that are as far apart as keepers allow.
const MIN_GRACE: Duration = Duration::from_secs(30);
pub const MAX_GRACE: Duration = Duration::from_secs(20 * 60);
/// A home that says it is still repairing has this many graces.
const REPAIR_GRACES: u32 = 8;

/// What the replica knows of a topic's keepers.
pub trait Keepers {
    /// The other homes. Empty unless this store serves the topic.
    fn homes(&self, topic: TopicId) -> Vec<(NodeId, Holding)>;
    /// All of them, homes first.
    fn all(&self, topic: TopicId) -> &[NodeId];
}

impl Keepers for Replica {
    fn homes(&self, topic: TopicId) -> Vec<(NodeId, Holding)> {
        self.other_homes(topic.prefix()).collect()
    }

    fn all(&self, topic: TopicId) -> &[NodeId] {
        self.keepers(topic.prefix())
    }
}

#[derive(Debug)]
pub enum Action {
    /// Answered by [`Inspections::on_answer`].
    Query(Ticket, Query),
    Send(NodeId, KeeperNote),
    /// [`Inspections::convicts`] may have changed. With `blame`, we have just seen the home fail on a
    /// message of our own, which nobody can have made up for the purpose.
    Verdict {
        home: NodeId,
        blame: bool,
    },
}

#[derive(Debug)]
pub enum Ticket {
    Draw,
    Challenge { peer: NodeId, nonce: u64 },
}

pub struct Inspections {
    me: NodeId,
    /// The fellows whose challenges are with the disk.
    challengers: Set<NodeId>,
    /// At most one for each fellow.
    cases: Map<NodeId, Case>,
    /// When each conviction lapses.
    convicted: Map<NodeId, Instant>,
    next_round: Instant,
    rng: fastrand::Rng,
    actions: VecDeque<Action>,
}

/// A message that a home has yet to show.
struct Case {
    record: Record,
    nonce: u64,
    /// How long it has been missing while the home had no excuse.
    missing: Duration,
    /// The last challenge is unanswered, and this is how much that counts.
    at_stake: Duration,
    first_hand: bool,
}

/// What only a holder of `record` can answer to a challenge.
fn digest(keeper: NodeId, nonce: u64, record: &Record) -> [u8; 16] {
    base::short_hash(&[&keeper.0[..], &nonce.to_le_bytes(), record.bytes()].concat())
}

fn grace(expiry: Expiry) -> Duration {
    (expiry.retention / 8).clamp(MIN_GRACE, MAX_GRACE)
}

impl Inspections {
    pub fn new(now: Instant, me: NodeId, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let next_round = now + PERIOD.mul_f32(rng.f32());
        Self {
            me,
            challengers: Set::default(),
            cases: Map::default(),
            convicted: Map::default(),
            next_round,
            rng,
            actions: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn convicts(&self, home: &NodeId) -> bool {
        self.convicted.contains_key(home)
    }

    /// Nothing that is live under `owed` has expired at any honest fellow.
    pub fn tick(&mut self, now: Instant, owed: Expiry, keepers: &impl Keepers) {
        if now < self.next_round {
            return;
        }
        let (grace, actions) = (grace(owed), &mut self.actions);
        let period = PERIOD.min(grace / 4);
        self.next_round = now + period;
        self.convicted.retain(|&home, until| {
            actions.extend((*until <= now).then_some(Action::Verdict { home, blame: false }));
            now < *until
        });
        self.cases.retain(|&home, case| {
            let topic = case.record.topic();
            let claim = keepers.homes(topic).into_iter().find(|it| it.0 == home);
            let Some((_, holding)) =
                claim.filter(|_| case.record.sent_at() > owed.horizon() + grace / 2)
            else {
                return false;
            };
            case.missing += std::mem::take(&mut case.at_stake);
            case.at_stake = match holding {
                Holding::All => period,
                Holding::Repairing => period / REPAIR_GRACES,
                Holding::Unknown => return true,
            };
            if case.missing >= grace {
                self.convicted.insert(home, now + 2 * grace);
                actions.push_back(Action::Verdict { home, blame: case.first_hand });
            }
            if case.first_hand && holding == Holding::All && !case.missing.is_zero() {
                let lead = |spare| Action::Send(spare, KeeperNote::Inspect(case.record.clone()));
                actions.extend(keepers.all(topic).iter().skip(COPIES).copied().map(lead));
            }
            actions.push_back(case.challenge(home));
            true
        });
        // Old enough to have reached every home, and young enough to outlast a case.
        let stored = owed.horizon() + 2 * grace..owed.now - grace;
        if stored.start < stored.end && owed.now > Stamp(0) {
            self.actions.push_back(Action::Query(
                Ticket::Draw,
                Query::Draw { stored, lot: self.rng.u64(..) },
            ));
        }
    }

    pub fn on_answer(&mut self, ticket: Ticket, answer: Option<Answer>, keepers: &impl Keepers) {
        let found = match answer {
            Some(Answer::Records { mut records, .. }) => records.pop(),
            _ => None,
        };
        match (ticket, found) {
            (Ticket::Draw, Some(Stored { record, .. })) => self.open(record, true, keepers),
            (Ticket::Draw, None) => {}
            (Ticket::Challenge { peer, nonce }, found) => {
                self.challengers.swap_remove(&peer);
                let shown = found.map(|it| KeeperNote::Shown(digest(self.me, nonce, &it.record)));
                self.actions.extend(shown.map(|note| Action::Send(peer, note)));
            }
        }
    }

    pub fn on_challenge(&mut self, peer: NodeId, entry: Entry, nonce: u64, keepers: &impl Keepers) {
        if keepers.all(entry.topic).contains(&peer) && self.challengers.insert(peer) {
            let query = Query::Fetch { entries: vec![entry], max_bytes: MAX_RECORD };
            self.actions.push_back(Action::Query(Ticket::Challenge { peer, nonce }, query));
        }
    }

    /// Only a spare takes a message to inspect, and only from a home.
    pub fn on_lead(&mut self, peer: NodeId, record: Record, keepers: &impl Keepers) {
        let is_home = |id| keepers.all(record.topic()).iter().take(COPIES).any(|it| *it == id);
        if is_home(peer) && !is_home(self.me) {
            self.open(record, false, keepers);
        }
    }

    pub fn on_shown(&mut self, home: NodeId, shown: [u8; 16]) {
        if self.cases.get(&home).is_some_and(|it| digest(home, it.nonce, &it.record) == shown) {
            self.cases.swap_remove(&home);
        }
    }

    fn open(&mut self, record: Record, first_hand: bool, keepers: &impl Keepers) {
        for (home, holding) in keepers.homes(record.topic()) {
            if holding != Holding::Unknown && !self.cases.contains_key(&home) {
                let (record, nonce, zero) = (record.clone(), self.rng.u64(..), Duration::ZERO);
                let case = Case { record, nonce, missing: zero, at_stake: zero, first_hand };
                self.actions.push_back(case.challenge(home));
                self.cases.insert(home, case);
            }
        }
    }
}

impl Case {
    fn challenge(&self, home: NodeId) -> Action {
        let entry = Entry { topic: self.record.topic(), key: self.record.key() };
        Action::Send(home, KeeperNote::Challenge { entry, nonce: self.nonce })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::RETENTION;

    const HOME: NodeId = NodeId([1; 32]);
    const SPARE: NodeId = NodeId([2; 32]);
    const EPOCH: Stamp = Stamp(1 << 50);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    /// The one home's.
    impl Keepers for Holding {
        fn homes(&self, _: TopicId) -> Vec<(NodeId, Holding)> {
            vec![(HOME, *self)]
        }

        fn all(&self, _: TopicId) -> &[NodeId] {
            &[HOME, NodeId([0; 32]), NodeId([3; 32]), SPARE]
        }
    }

    struct Rig {
        inspections: Inspections,
        now: Instant,
        record: Record,
        blamed: bool,
        leads: usize,
    }

    impl Rig {
        fn new(age: Duration, first_hand: bool) -> Self {
            let record = Record::decoy(TopicId([1; 16]), HOME, EPOCH - age, 0, &[0; 20]);
            let mut inspections = Inspections::new(Instant(0), NodeId([0; 32]), 1);
            inspections.open(record.clone(), first_hand, &Holding::All);
            Self { inspections, now: Instant(0), record, blamed: false, leads: 0 }
        }

        /// Returns whether the home is convicted after `span`, in which it answers in `name`.
        fn run(&mut self, span: Duration, home: Holding, name: Option<NodeId>) -> bool {
            let end = self.now + span;
            while self.now < end {
                self.now = self.now + PERIOD;
                let owed = Expiry { now: EPOCH + (self.now - Instant(0)), retention: RETENTION };
                self.inspections.tick(self.now, owed, &home);
                while let Some(action) = self.inspections.poll() {
                    match (action, name) {
                        (Action::Send(_, KeeperNote::Challenge { nonce, .. }), Some(name)) => {
                            self.inspections.on_shown(HOME, digest(name, nonce, &self.record))
                        }
                        (Action::Send(SPARE, KeeperNote::Inspect(_)), _) => self.leads += 1,
                        (Action::Verdict { blame, .. }, _) => self.blamed |= blame,
                        _ => {}
                    }
                }
            }
            self.inspections.convicts(&HOME)
        }
    }

    #[test]
    fn a_home_that_goes_on_lacking_a_message_is_convicted_until_it_has_long_had_it() {
        let mut rig = Rig::new(29 * DAY, true);
        assert!(!rig.run(MAX_GRACE, Holding::All, None) && !rig.blamed && rig.leads > 0);
        assert!(rig.run(2 * PERIOD, Holding::All, None) && rig.blamed);
        assert!(rig.run(MAX_GRACE, Holding::All, Some(HOME)));
        assert!(!rig.run(2 * MAX_GRACE, Holding::All, Some(HOME)));
    }

    #[test]
    fn another_keepers_answer_does_not_do() {
        assert!(Rig::new(DAY, true).run(2 * MAX_GRACE, Holding::All, Some(SPARE)));
    }

    #[test]
    fn a_home_is_excused_while_it_is_down_and_for_a_while_if_it_repairs() {
        assert!(!Rig::new(DAY, true).run(DAY, Holding::Unknown, None));
        let mut rig = Rig::new(DAY, true);
        assert!(!rig.run(MAX_GRACE * (REPAIR_GRACES - 1), Holding::Repairing, None));
        assert!(rig.run(2 * MAX_GRACE, Holding::Repairing, None));
    }

    #[test]
    fn a_message_that_is_about_to_expire_convicts_nobody() {
        assert!(!Rig::new(RETENTION - MAX_GRACE, true).run(2 * MAX_GRACE, Holding::All, None));
    }

    #[test]
    fn a_message_that_a_fellow_supplied_costs_the_home_no_standing_and_goes_no_further() {
        let mut rig = Rig::new(DAY, false);
        assert!(rig.run(2 * MAX_GRACE, Holding::All, None) && !rig.blamed && rig.leads == 0);
    }
}
