use base::{NodeId, Predecessor, Set, Stamp, Standing};

use super::*;
use crate::order::NAMED;

const SECOND: Duration = Duration::from_secs(1);
const START: Now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
const JUST_ANSWERED: Standing = Standing::Answered(Duration::ZERO);

/// Each message has a number, and is stamped so many seconds after the start.
fn record(number: u64) -> Record {
    Record::decoy(
        TopicId([1; 16]),
        NodeId([2; 32]),
        START.wall + number as u32 * SECOND,
        0,
        &[0; 20],
    )
}

fn call(number: u64) -> Call {
    Call { session: number, number }
}

fn after(number: Option<u64>, standing: Standing) -> Option<Predecessor> {
    Some(Predecessor::new(number.map(|it| record(it).id()), standing))
}

struct Rig {
    lines: Lines,
    now: Now,
    has_chapters: bool,
}

impl Rig {
    fn new(has_run_before: bool) -> Self {
        Self { lines: Lines::new(START.instant, has_run_before), now: START, has_chapters: false }
    }

    fn add(&mut self, number: u64, was_tried: bool) {
        self.lines.add(self.now, (call(number), 1), record(number), was_tried);
    }

    fn departures(&mut self) -> Vec<Departure> {
        let next = || self.lines.take_flight(self.now.instant, |_| self.has_chapters);
        std::iter::from_fn(next).flatten().collect()
    }

    /// The calls that leave now, with what they follow.
    fn leave(&mut self) -> Vec<(u64, Option<Predecessor>)> {
        self.departures().iter().map(|it| (it.call.number, it.record.predecessor())).collect()
    }

    fn answer(&mut self, number: u64, is_acknowledged: bool) -> Vec<Call> {
        self.lines.on_answered(self.now.instant, call(number), is_acknowledged)
    }

    /// What it follows.
    fn publish(&mut self, number: u64, was_tried: bool, succeeds: bool) -> Option<Predecessor> {
        self.add(number, was_tried);
        let [(_, predecessor)] = self.leave()[..] else { panic!("it does not leave") };
        self.answer(number, succeeds);
        predecessor
    }

    fn wait(&mut self, time: Duration) {
        self.now = Now { instant: self.now.instant + time, wall: self.now.wall + time };
        self.lines.tick(self.now.instant);
    }
}

#[test]
fn a_message_names_its_senders_last_that_has_not_failed_for_a_minute_whatever_its_stamp() {
    let mut rig = Rig::new(false);
    assert_eq!(rig.publish(2, false, true), None);
    assert_eq!(rig.publish(1, false, true), after(Some(2), JUST_ANSWERED));
    rig.publish(3, false, false);
    rig.wait(5 * SECOND);
    assert_eq!(rig.publish(4, false, true), after(Some(1), Standing::Answered(5 * SECOND)));
    rig.lines.add(rig.now, (call(5), 2), record(5), false);
    assert_eq!(rig.leave(), [(5, None)]);
    rig.answer(5, false);
    rig.wait(NAMED);
    assert!(rig.lines.lines.is_empty() && rig.publish(6, false, true).is_none());
}

#[test]
fn a_few_wait_for_the_last_flight_and_so_name_none_that_has_failed() {
    let mut rig = Rig::new(false);
    rig.publish(1, false, true);
    rig.add(2, false);
    rig.leave();
    (3..=4).for_each(|it| rig.add(it, false));
    assert_eq!(rig.leave(), []);
    rig.answer(2, false);
    let second = after(Some(3), Standing::Open(SECOND));
    assert_eq!(rig.leave(), [(3, after(Some(1), JUST_ANSWERED)), (4, second)]);
}

#[test]
fn one_that_is_stuck_holds_up_neither_many_nor_any_for_long() {
    let mut rig = Rig::new(false);
    for (numbers, wait) in [(0..1, Duration::ZERO), (1..9, Duration::ZERO), (9..10, 2 * SECOND)] {
        numbers.clone().for_each(|it| rig.add(it, false));
        rig.wait(wait);
        assert!(rig.leave().iter().map(|it| it.0).eq(numbers));
    }
    rig.answer(9, true);
    let waited = after(Some(9), Standing::Open(10 * SECOND)).map(|it| it.after_waiting(2 * SECOND));
    assert_eq!(rig.publish(10, false, true), waited);
}

#[test]
fn tries_that_meet_share_one_place_and_one_answer() {
    let mut rig = Rig::new(false);
    rig.add(1, false);
    rig.leave();
    rig.add(2, false);
    rig.lines.add(rig.now, (call(20), 1), record(2), true);
    rig.add(3, false);
    rig.answer(1, true);
    assert!(rig.leave().iter().map(|it| it.0).eq([2, 3]));
    rig.lines.add(rig.now, (call(21), 1), record(2), true);
    assert_eq!((rig.leave(), rig.answer(2, true)), (vec![], vec![call(20), call(21)]));
    rig.answer(3, true);
    assert_eq!(rig.publish(4, false, true), after(Some(3), JUST_ANSWERED));
}

#[test]
fn for_a_minute_after_a_restart_a_first_message_follows_an_unknown_one() {
    for (uptime, is_named) in [(3 * SECOND, true), (NAMED, false)] {
        let mut rig = Rig::new(true);
        rig.wait(uptime);
        let unknown = after(None, Standing::Answered(uptime));
        assert_eq!(rig.publish(1, false, true), unknown.filter(|_| is_named));
    }
}

#[test]
fn in_a_topic_with_chapters_the_last_ones_age_is_told_for_a_day() {
    for (pause, is_told) in [(10 * NAMED, true), (24 * 60 * NAMED, false)] {
        let mut rig = Rig { has_chapters: true, ..Rig::new(false) };
        rig.publish(1, false, true);
        rig.wait(pause);
        let dated = after(None, Standing::Answered(pause));
        assert_eq!(rig.publish(2, false, true), dated.filter(|_| is_told));
    }
}

#[test]
fn a_retry_names_no_later_message_and_stands_for_none_that_came_between() {
    let mut rig = Rig::new(false);
    rig.wait(NAMED);
    rig.publish(1, false, true);
    rig.publish(2, false, false);
    let tries = [
        (2, true, true, Some(1)),
        (3, false, false, Some(2)),
        (4, false, true, Some(2)),
        (3, true, false, None),
        (3, true, true, None),
        (5, false, false, None),
        (6, false, true, None),
        (7, false, true, Some(6)),
    ];
    for (number, was_tried, succeeds, named) in tries {
        assert_eq!(rig.publish(number, was_tried, succeeds), after(named, JUST_ANSWERED));
    }
}

#[test]
fn a_retry_that_is_held_is_named_as_open_and_tells_how_long_others_have_been() {
    let mut rig = Rig::new(false);
    (1..=2).for_each(|it| rig.add(it, false));
    for (number, _) in rig.leave() {
        rig.lines.on_missed(call(number), false);
        rig.answer(number, false);
    }
    (1..=3).for_each(|it| rig.add(it, false));
    assert_eq!(rig.leave(), [(3, after(None, Standing::UNTOLD))]);
    rig.wait(6 * SECOND);
    let second = after(Some(1), Standing::UNTOLD).map(|it| it.after_waiting(6 * SECOND));
    assert_eq!(rig.leave(), [(1, None), (2, second)]);
    assert_eq!([1, 3].map(|it| rig.lines.failed_tries(call(it))), [Some(1), None]);
}

#[test]
fn a_retry_waits_for_no_later_message_that_is_under_way() {
    let mut rig = Rig::new(false);
    rig.wait(NAMED);
    rig.publish(0, false, true);
    rig.add(2, false);
    rig.add(1, true);
    assert_eq!(rig.leave()[1], (1, after(Some(0), JUST_ANSWERED)));
}

#[test]
fn a_publish_counts_as_a_retry_whenever_an_earlier_try_could_be_unnoted() {
    let is_marked = |was_tried| {
        move |(run_s, age_s): (u32, u32)| {
            let mut rig = Rig::new(true);
            rig.wait(run_s * SECOND);
            rig.now.wall = START.wall + age_s * SECOND;
            rig.add(0, was_tried);
            rig.wait(6 * SECOND);
            rig.leave();
            rig.lines.failed_tries(call(0)).is_some()
        }
    };
    assert_eq!([(1, 0), (6, 15), (30, 20), (3600, 70)].map(is_marked(true)), [true; 4]);
    assert_eq!([(20, 0), (3600, 20)].map(is_marked(true)), [false; 2]);
    assert_eq!([(1, 2), (1, 0), (3600, 70)].map(is_marked(false)), [true, false, false]);
}

/// A try, as the test sees it.
struct Sent {
    message: u64,
    /// The turn at which it left, and what it followed.
    left: Option<(usize, Option<Predecessor>)>,
    acknowledged: Option<usize>,
}

/// The messages that a reader has given before `message`, whichever tries' copies it gets.
fn given_before(tries: &[Sent], message: u64, memo: &mut Map<u64, Set<u64>>) -> Set<u64> {
    if let Some(known) = memo.get(&message) {
        return known.clone();
    }
    // Those that name each other are given after a read.
    memo.insert(message, tries.iter().map(|it| it.message).collect());
    let mut all = memo[&message].clone();
    for (at, this) in tries.iter().enumerate().filter(|it| it.1.message == message) {
        let Some((left, predecessor)) = this.left else { continue };
        let is_open = predecessor.is_some_and(|it| matches!(it.standing, Standing::Open(_)));
        let is_read = |it: &&Sent| it.acknowledged.is_some_and(|turn| is_open || turn < left);
        let read = tries[..at].iter().filter(is_read).filter(|_| predecessor.is_some());
        let read: Set<_> = read.map(|it| it.message).collect();
        all.retain(|it| read.contains(it));
        let name = |it: &&Sent| Some(Predecessor::name(record(it.message).id()));
        if let Some(named) = tries.iter().find(|it| name(it) == predecessor.and_then(|it| it.id)) {
            let earlier = given_before(tries, named.message, memo);
            all.retain(|it| *it == named.message || earlier.contains(it));
        }
    }
    memo.insert(message, all.clone());
    all
}

#[test]
fn whichever_copies_come_a_message_follows_all_that_were_acknowledged_at_a_try_before_its_first() {
    for seed in 0..3000 {
        let (mut rng, mut rig) = (fastrand::Rng::with_seed(seed), Rig::new(false));
        let (mut tries, mut under_way) = (Vec::<Sent>::new(), Vec::new());
        for turn in 0..60 {
            match rng.u8(..8) {
                0..4 => {
                    // Stamps mostly rise.
                    let message = (tries.len() as u64).saturating_sub(rng.u64(..6) * rng.u64(..2));
                    if !rig.lines.rows.contains_key(&record(message).key()) {
                        let was_tried = tries.iter().any(|it| it.message == message);
                        rig.lines.add(
                            rig.now,
                            (call(tries.len() as u64), 1),
                            record(message),
                            was_tried,
                        );
                        tries.push(Sent { message, left: None, acknowledged: None });
                    }
                }
                4..7 if !under_way.is_empty() => {
                    let (number, succeeds) =
                        (under_way.swap_remove(rng.usize(..under_way.len())), rng.bool());
                    rig.lines.on_missed(call(number), false);
                    rig.answer(number, succeeds);
                    tries[number as usize].acknowledged = succeeds.then_some(2 * turn);
                }
                _ => rig.wait(2 * SECOND),
            }
            for (number, predecessor) in rig.leave() {
                tries[number as usize].left = Some((2 * turn + 1, predecessor));
                under_way.push(number);
            }
        }
        let mut memo = Map::default();
        for (at, this) in tries.iter().enumerate() {
            if tries[..at].iter().all(|it| it.message != this.message) {
                let given = given_before(&tries, this.message, &mut memo);
                let mut owed = tries[..at]
                    .iter()
                    .filter(|it| it.acknowledged.is_some() && it.message < this.message);
                assert!(owed.all(|it| given.contains(&it.message)), "seed {seed}, try {at}");
            }
        }
    }
}
