//! Audits between fellow keepers, which reach messages of every age.
//!
//! A store draws a message from its own log at random, and challenges the acting homes to show that
//! they hold it. If one does not, and fewer than three keepers do, it sends all its fellows the
//! message as a *lead*, without a word on who lacks it. They fetch it, and challenge the acting homes
//! themselves. So an honest home passes whoever made the message up, and one that goes on failing
//! for a whole *grace* is convicted by each fellow's own test.

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, Instant, MAX_RECORD, Map, NodeId, Record, Set, Stamp, TopicId};
use replica::{Holding, Replica};
use store::{Answer, Entry, Expiry, Query, Stored};

use crate::wire::keeping::KeeperNote;

/// The time between rounds, unless the grace is too short for six.
const PERIOD: Duration = Duration::from_secs(20);
/// The grace is an eighth of the retention, within these bounds. The longest covers a full
/// comparison of logs, and clocks that are as far apart as keepers allow.
const MIN_GRACE: Duration = Duration::from_secs(30);
pub const MAX_GRACE: Duration = Duration::from_secs(20 * 60);
/// A home that says it is still catching up or repairing has this many graces.
const REPAIR_GRACES: u32 = 8;
/// By this round of a case every keeper has been asked, and a lead has been fetched.
const INFORMED: u32 = 2;
/// One fellow's challenges that may be with the disk.
const MAX_CHALLENGES: usize = 64;

/// What the replica knows of a topic's keepers.
pub trait Keepers {
    fn holding(&self, topic: TopicId, fellow: &NodeId) -> Holding;
    /// All of them, homes first. Empty unless this store serves the topic.
    fn all(&self, topic: TopicId) -> &[NodeId];
}

impl Keepers for Replica {
    fn holding(&self, topic: TopicId, fellow: &NodeId) -> Holding {
        self.holding(topic.prefix(), fellow)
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
    /// [`Inspections::convicts`] may have changed. With `blame`, we have just seen a ready home fail
    /// on a message that we drew ourselves.
    Verdict {
        home: NodeId,
        blame: bool,
    },
}

#[derive(Debug)]
pub enum Ticket {
    Draw,
    Challenge {
        peer: NodeId,
        nonce: u64,
    },
    /// Whether we hold this ourselves. Nobody could fetch it from us otherwise.
    Own(Entry),
}

pub struct Inspections {
    me: NodeId,
    /// The fellow behind each challenge that is with the disk.
    challengers: Vec<NodeId>,
    /// A fellow is suspect in at most one for each source, so no source can crowd out another's.
    cases: Vec<Case>,
    /// When each conviction lapses.
    convicted: Map<NodeId, Instant>,
    /// A message that was stored before this expires too soon for a case.
    oldest: Stamp,
    next_round: Instant,
    rng: fastrand::Rng,
    actions: VecDeque<Action>,
}

/// A message that some fellows have yet to show.
struct Case {
    record: Record,
    nonce: u64,
    /// The fellow whose lead it is. `None` if we drew it.
    source: Option<NodeId>,
    rounds: u32,
    shown: Set<NodeId>,
    suspects: Map<NodeId, Lack>,
}

#[derive(Default)]
struct Lack {
    /// How long the fellow has been counted on in vain, and how much of that it said it was ready.
    missing: Duration,
    while_ready: Duration,
    /// What it said of itself at the last challenge, which is unanswered.
    at_stake: Option<Holding>,
}

pub fn entry_of(record: &Record) -> Entry {
    Entry { topic: record.topic(), key: record.key() }
}

/// What only a holder of `record` can answer to a challenge. Two copies may differ in their envelope.
fn digest(keeper: NodeId, nonce: u64, record: &Record) -> [u8; 16] {
    base::short_hash(&[&keeper.0[..], &nonce.to_le_bytes(), record.bare()].concat())
}

fn grace(expiry: Expiry) -> Duration {
    (expiry.retention / 8).clamp(MIN_GRACE, MAX_GRACE)
}

fn fetch(entry: Entry) -> Query {
    Query::Fetch { entries: vec![entry], max_bytes: MAX_RECORD }
}

impl Inspections {
    pub fn new(now: Instant, me: NodeId, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let next_round = now + PERIOD.mul_f32(rng.f32());
        Self {
            me,
            challengers: Vec::new(),
            cases: Vec::new(),
            convicted: Map::default(),
            oldest: Stamp(0),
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
        let period = PERIOD.min(grace / 6);
        (self.next_round, self.oldest) = (now + period, owed.horizon() + grace / 2);
        self.convicted.retain(|&home, until| {
            actions.extend((*until <= now).then_some(Action::Verdict { home, blame: false }));
            now < *until
        });
        let mut cases = std::mem::take(&mut self.cases);
        cases.retain_mut(|case| {
            case.rounds += 1;
            if !case.stands(self.oldest, keepers) {
                return false;
            }
            for (&home, lack) in &mut case.suspects {
                let holding = keepers.holding(case.record.topic(), &home);
                if lack.add_round(period, holding) >= grace && holding != Holding::Excused {
                    self.convicted.insert(home, now + 2 * grace);
                    let blame = case.source.is_none() && lack.while_ready >= grace;
                    self.actions.push_back(Action::Verdict { home, blame });
                }
            }
            self.pursue(case, keepers);
            !case.suspects.is_empty()
        });
        self.cases = cases;
        // Old enough to have reached every home, and young enough to outlast a case.
        let stored = owed.horizon() + 2 * grace..owed.now - grace;
        if stored.start < stored.end && owed.now > Stamp(0) {
            self.actions.push_back(Action::Query(
                Ticket::Draw,
                Query::Draw { stored, lot: self.rng.u64(..) },
            ));
        }
    }

    /// Sends a round's challenges and leads.
    fn pursue(&mut self, case: &mut Case, keepers: &impl Keepers) {
        let (topic, drawn) = (case.record.topic(), case.source.is_none());
        let is_counted = |id: &NodeId| keepers.holding(topic, id) != Holding::Excused;
        let informed = case.rounds >= INFORMED;
        let is_pressing = case.rounds == INFORMED || case.suspects.keys().any(is_counted);
        for &id in keepers.all(topic).iter().filter(|id| **id != self.me) {
            let is_suspect = case.suspects.contains_key(&id) && is_counted(&id);
            if if drawn { informed && is_pressing } else { is_suspect } {
                self.actions.push_back(Action::Send(id, KeeperNote::Inspect(case.record.clone())));
            }
            if is_suspect || (drawn && !informed && !case.shown.contains(&id)) {
                self.actions.push_back(case.challenge(id));
            }
        }
        if informed {
            let entry = entry_of(&case.record);
            self.actions.push_back(Action::Query(Ticket::Own(entry), fetch(entry)));
            // One that excuses itself to us may tell the spares otherwise, and they now have the lead.
            case.suspects.retain(|id, lack| is_counted(id) || !lack.missing.is_zero());
        }
    }

    pub fn on_answer(&mut self, ticket: Ticket, answer: Option<Answer>, keepers: &impl Keepers) {
        let found = match answer {
            Some(Answer::Records { mut records, .. }) => records.pop(),
            _ => None,
        };
        match (ticket, found) {
            (Ticket::Draw, Some(Stored { record, .. })) => self.open(record, None, keepers),
            (Ticket::Draw, None) => {}
            (Ticket::Challenge { peer, nonce }, found) => {
                let at = self.challengers.iter().position(|id| *id == peer);
                at.map(|at| self.challengers.swap_remove(at));
                let shown = found.map(|it| KeeperNote::Shown(digest(self.me, nonce, &it.record)));
                self.actions.extend(shown.map(|note| Action::Send(peer, note)));
            }
            (Ticket::Own(entry), found) => {
                if found.is_none_or(|it| it.stored_at <= self.oldest) {
                    self.cases.retain(|case| entry_of(&case.record) != entry);
                }
            }
        }
    }

    pub fn on_challenge(&mut self, peer: NodeId, entry: Entry, nonce: u64, keepers: &impl Keepers) {
        let waiting = self.challengers.iter().filter(|id| **id == peer).count();
        if keepers.all(entry.topic).contains(&peer) && waiting < MAX_CHALLENGES {
            self.challengers.push(peer);
            self.actions.push_back(Action::Query(Ticket::Challenge { peer, nonce }, fetch(entry)));
        }
    }

    /// The caller has the replica fetch the message.
    pub fn on_lead(&mut self, peer: NodeId, record: Record, keepers: &impl Keepers) {
        let is_known =
            |it: &Case| it.source == Some(peer) && entry_of(&it.record) == entry_of(&record);
        if keepers.all(record.topic()).contains(&peer) && !self.cases.iter().any(is_known) {
            self.open(record, Some(peer), keepers);
        }
    }

    pub fn on_shown(&mut self, fellow: NodeId, shown: [u8; 16], keepers: &impl Keepers) {
        self.cases.retain_mut(|case| {
            if keepers.all(case.record.topic()).contains(&fellow)
                && !case.shown.contains(&fellow)
                && digest(fellow, case.nonce, &case.record) == shown
            {
                case.shown.insert(fellow);
                case.suspects.swap_remove(&fellow);
            }
            !case.suspects.is_empty()
        });
    }

    fn open(&mut self, record: Record, source: Option<NodeId>, keepers: &impl Keepers) {
        let (nonce, topic) = (self.rng.u64(..), record.topic());
        let (shown, suspects) = Default::default();
        let mut case = Case { record, nonce, source, rounds: 0, shown, suspects };
        for (rank, &id) in keepers.all(topic).iter().enumerate() {
            let is_counted = keepers.holding(topic, &id) != Holding::Excused;
            let is_open = |it: &Case| it.source == source && it.suspects.contains_key(&id);
            if (is_counted || (source.is_none() && rank < COPIES))
                && id != self.me
                && !self.cases.iter().any(is_open)
            {
                case.suspects.insert(id, Lack::default());
                self.actions.push_back(case.challenge(id));
            }
        }
        self.cases.extend((!case.suspects.is_empty()).then_some(case));
    }
}

impl Case {
    /// Whether somebody must still show the message. Nobody must if three did before any lead.
    fn stands(&mut self, oldest: Stamp, keepers: &impl Keepers) -> bool {
        let all = keepers.all(self.record.topic());
        self.suspects.retain(|id, _| all.contains(id));
        let is_safe =
            self.source.is_none() && self.rounds <= INFORMED && self.shown.len() + 1 >= COPIES;
        !is_safe && !self.suspects.is_empty() && self.record.sent_at() > oldest
    }

    fn challenge(&self, fellow: NodeId) -> Action {
        let (entry, nonce) = (entry_of(&self.record), self.nonce);
        Action::Send(fellow, KeeperNote::Challenge { entry, nonce })
    }
}

impl Lack {
    /// Counts the last round, and begins one with the fellow `holding` that. Returns the total.
    fn add_round(&mut self, period: Duration, holding: Holding) -> Duration {
        let (missing, was_ready) = match self.at_stake.replace(holding) {
            Some(Holding::All) => (period, true),
            Some(Holding::Repairing) => (period / REPAIR_GRACES, true),
            Some(Holding::CatchingUp) => (period / REPAIR_GRACES, false),
            Some(Holding::Excused) | None => (Duration::ZERO, false),
        };
        self.missing += missing;
        self.while_ready += missing * u32::from(was_ready);
        self.missing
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
        fn holding(&self, _: TopicId, fellow: &NodeId) -> Holding {
            if *fellow == HOME { *self } else { Holding::Excused }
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
            inspections.open(record.clone(), (!first_hand).then_some(SPARE), &Holding::All);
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
                        (Action::Send(_, KeeperNote::Challenge { nonce, .. }), Some(name)) => self
                            .inspections
                            .on_shown(HOME, digest(name, nonce, &self.record), &home),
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
    fn an_inspected_home_is_not_cleared_by_another_keepers_answer() {
        assert!(Rig::new(DAY, true).run(2 * MAX_GRACE, Holding::All, Some(SPARE)));
    }

    #[test]
    fn a_home_is_excused_while_it_is_down_and_for_a_while_if_it_repairs() {
        assert!(!Rig::new(DAY, true).run(DAY, Holding::Excused, None));
        let mut rig = Rig::new(DAY, true);
        assert!(!rig.run(MAX_GRACE * (REPAIR_GRACES - 1), Holding::Repairing, None));
        assert!(rig.run(2 * MAX_GRACE, Holding::Repairing, None));
    }

    #[test]
    fn a_home_that_is_long_in_catching_up_is_not_counted_and_not_blamed_once_it_is_ready() {
        let mut rig = Rig::new(DAY, true);
        assert!(rig.run(MAX_GRACE * (REPAIR_GRACES + 1), Holding::CatchingUp, None));
        rig.run(2 * PERIOD, Holding::All, None);
        assert!(!rig.blamed && rig.leads > 0);
    }

    #[test]
    fn an_envelope_makes_no_difference_to_an_answer() {
        let chapter = TopicId([1; 16]).chapter(b"");
        let bare = Record::decoy(chapter, HOME, EPOCH, 0, &[0; 20]);
        let wrapped = bare.in_chapter(chapter);
        assert_eq!(entry_of(&bare), entry_of(&wrapped));
        assert_eq!(digest(HOME, 1, &bare), digest(HOME, 1, &wrapped));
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
