//! A correct run passes, and each way of going wrong is caught.

use base::Stamp;

use super::*;
use crate::plan::OpKind;
use crate::workload::Workload;

const STORES: [NodeId; 3] = [NodeId([1; 32]), NodeId([2; 32]), NodeId([3; 32])];
const FREELOADER: u32 = 16;

fn at(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn op(node: u32, due_ms: u64) -> Op {
    Op { due: at(due_ms), node, topic: 0, kind: OpKind::Read }
}

fn checker() -> Checker {
    let workload = Workload::parse(include_str!("../../../../workloads/quick.toml")).unwrap();
    let plan = Plan::new(Workload { faults: Vec::new(), ..workload }).unwrap();
    Checker::new(Arc::new(plan), Lane::ALL, Arc::new(STORES.into_iter().collect()))
}

struct Sent {
    id: PublishId,
    key: Key,
    payload: String,
}

impl Sent {
    fn seen(&self) -> Seen<'_> {
        Seen { key: self.key, payload: self.payload.as_bytes() }
    }
}

fn offer(checker: &mut Checker, node: u32, due_ms: u64) -> Sent {
    let id = checker.publish(&op(node, due_ms), 40);
    let mut payload = String::new();
    checker.write_payload(id, &mut payload);
    let key = Key { sent_at: Stamp(due_ms), id: MessageId([id.0 as u8 + 1; 16]) };
    Sent { id, key, payload }
}

/// Acknowledged 10 ms after it was due.
fn publish(checker: &mut Checker, node: u32, due_ms: u64) -> Sent {
    let sent = offer(checker, node, due_ms);
    checker.acknowledged(sent.id, at(due_ms + 10), sent.key, &STORES);
    sent
}

fn subscriber(checker: &mut Checker) -> u32 {
    let node = checker.plan.subscribers(0)[0];
    checker.subscribed(node, 0, at(0));
    node
}

fn found(checker: &Checker) -> Vec<Violation> {
    checker.tally().violations.kinds()
}

/// What is wrong with a page of `chosen` out of messages due at 300, 100 and 200 ms.
fn page(read_ms: u64, chosen: &[usize], older: bool) -> Vec<Violation> {
    let mut checker = checker();
    let [c, a, b] = [300, 100, 200].map(|due| publish(&mut checker, 0, due));
    let messages: Vec<_> = chosen.iter().map(|&n| [&a, &b, &c][n].seen()).collect();
    let read = checker.read(&op(1, read_ms), at(read_ms));
    checker.answered(read, at(900), &messages, older);
    found(&checker)
}

#[test]
fn a_correct_run_passes_and_is_timed_from_when_it_was_due() {
    let mut checker = checker();
    let node = subscriber(&mut checker);
    let sent = offer(&mut checker, 0, 100);
    checker.delivered(node, 0, at(130), sent.seen());
    checker.acknowledged(sent.id, at(150), sent.key, &STORES);
    checker.check_disks(|_| 3);
    let mut tally = checker.tally();
    assert_eq!(tally.violations.kinds(), []);
    assert_eq!(tally.publishes.percentile_ms(99.0), Some(50.0));
    assert_eq!(tally.deliveries.percentile_ms(99.0), Some(30.0));
    assert_eq!(checker.operations().map(|op| op.kind).collect::<Vec<_>>(), ["publish", "delivery"]);
}

#[test]
fn an_acknowledgement_needs_three_distinct_real_stores() {
    let [a, b, c] = STORES;
    for copies in [&[a, b][..], &[a, b, a], &[a, b, c, a], &[a, b, NodeId([9; 32])]] {
        let mut checker = checker();
        let sent = offer(&mut checker, 0, 100);
        checker.acknowledged(sent.id, at(110), sent.key, copies);
        assert_eq!(found(&checker), [Violation::TooFewCopies]);
    }
}

#[test]
fn any_changed_payload_is_a_forgery() {
    for place in 0..=40 {
        let mut checker = checker();
        let node = subscriber(&mut checker);
        let sent = publish(&mut checker, 0, 100);
        let mut payload = sent.payload.clone().into_bytes();
        match payload.get_mut(place) {
            Some(byte) => *byte ^= 1,
            None => payload.push(b'x'),
        }
        checker.delivered(node, 0, at(120), Seen { key: sent.key, payload: &payload });
        assert_eq!(found(&checker), [Violation::Forged, Violation::NotDelivered]);
    }
}

#[test]
fn a_message_has_one_id_and_arrives_once() {
    let mut checker = checker();
    let node = subscriber(&mut checker);
    let sent = publish(&mut checker, 0, 100);
    assert_eq!((checker.deliveries_due(), found(&checker)), (1, vec![Violation::NotDelivered]));
    checker.delivered(node, 0, at(120), sent.seen());
    checker.delivered(node, 0, at(130), Seen { key: Key::MAX, ..sent.seen() });
    assert_eq!(found(&checker), [Violation::TwoIds, Violation::DeliveredTwice]);
}

#[test]
fn a_resumed_stream_may_repeat_a_message_only_once() {
    let mut checker = checker();
    let node = subscriber(&mut checker);
    let sent = publish(&mut checker, 0, 100);
    checker.delivered(node, 0, at(120), sent.seen());
    checker.subscribed(node, 0, at(200));
    checker.delivered(node, 0, at(220), sent.seen());
    assert_eq!((checker.tally().repeats, found(&checker)), (1, vec![]));
    checker.delivered(node, 0, at(230), sent.seen());
    assert_eq!(found(&checker), [Violation::DeliveredTwice]);
}

#[test]
fn a_page_is_ordered_and_has_no_hole() {
    assert_eq!(page(400, &[0, 1, 2], false), []);
    assert_eq!(page(400, &[1, 2], true), []);
    assert_eq!(page(305, &[0, 1], false), [], "the last was not yet acknowledged");
    for (chosen, older) in [(&[0, 2][..], true), (&[0, 1], true), (&[1, 2], false), (&[], true)] {
        assert_eq!(page(400, chosen, older), [Violation::Hole]);
    }
    assert_eq!(page(400, &[1, 0, 2], false), [Violation::BadPage]);
    assert_eq!(page(400, &[0, 1, 1, 2], false), [Violation::BadPage]);
}

#[test]
fn two_disks_are_too_few() {
    let mut checker = checker();
    publish(&mut checker, 0, 100);
    checker.check_disks(|_| 2);
    assert_eq!(found(&checker), [Violation::NotOnDisk]);
}

#[test]
fn a_refusal_is_infinitely_slow_and_silence_is_a_violation_even_to_an_adversary() {
    let mut checker = checker();
    publish(&mut checker, 0, 100);
    let refused = offer(&mut checker, 0, 100);
    checker.publish_refused(refused.id, at(101), Outcome::Overloaded);
    let mut latencies = checker.tally().publishes;
    assert_eq!((latencies.percentile_ms(50.0), latencies.percentile_ms(99.0)), (Some(10.0), None));
    assert_eq!(found(&checker), []);
    offer(&mut checker, FREELOADER, 100);
    assert_eq!(found(&checker), [Violation::Silence]);
}

#[test]
fn an_outage_excuses_its_own_users_for_ten_seconds_more_but_no_lost_delivery() {
    let mut checker = checker();
    let node = subscriber(&mut checker);
    checker.excuse(node, at(1000)..at(2000));
    for due in [990, 11_999] {
        offer(&mut checker, node, due);
    }
    assert_eq!((checker.tally().excused, found(&checker)), (2, vec![]));
    offer(&mut checker, node, 12_000);
    publish(&mut checker, node + 1, 1500);
    assert_eq!(found(&checker), [Violation::NotDelivered, Violation::Silence]);
}

#[test]
fn shares_are_of_the_last_third() {
    let mut checker = checker();
    for (node, due) in [(FREELOADER, 19_000), (FREELOADER, 21_000), (0, 22_000), (0, 23_000)] {
        publish(&mut checker, node, due);
    }
    let tally = checker.tally();
    assert_eq!((tally.honest_served_late, tally.served_late.into_values().sum()), (2, 1));
}

#[test]
fn a_page_may_lack_none_of_the_messages_that_its_topic_started_with() {
    let judge = |held: &[usize], older, topic| {
        let mut workload = checker().plan.workload.clone();
        workload.traffic.past_messages = 4;
        let mut checker =
            Checker::new(Plan::new(workload).unwrap().into(), Lane::ALL, <_>::default());
        let past: Vec<_> = checker.plan.past(topic).collect();
        let seen = |&at: &usize| Seen {
            key: Key::first_at(Stamp(at as u64)),
            payload: past[at].as_bytes(),
        };
        let question = Question { topic: 0, sent: at(0), limit: 9, before: None };
        checker.check_page(question, &Vec::from_iter(held.iter().map(seen)), older);
        found(&checker)
    };
    assert_eq!([judge(&[0, 1, 2, 3], false, 0), judge(&[2, 3], true, 0)], [[]; 2]);
    for (held, older) in [(&[][..], false), (&[1, 2, 3], false), (&[1, 3], true), (&[1, 2], true)] {
        assert_eq!(judge(held, older, 0), [Violation::Hole], "{held:?}");
    }
    assert_eq!(judge(&[3], true, 1), [Violation::Forged]);
}

#[test]
fn a_miss_is_late_if_it_comes_in_the_drain_and_otherwise_lost() {
    let mut checker = checker();
    let node = subscriber(&mut checker);
    let [late, _, timely, _] = [100, 200, 300, 400].map(|due| publish(&mut checker, 0, due));
    checker.delivered(node, 0, at(350), timely.seen());
    checker.begin_drain(at(30_000));
    checker.delivered(node, 0, at(40_000), late.seen());
    let Tally { violations, deliveries, .. } = checker.tally();
    assert_eq!(violations.kinds(), [Violation::NotDelivered, Violation::DeliveredLate]);
    assert_eq!((deliveries.count(), deliveries.successes()), (4, 1));
    let lost = &violations.lines()[0];
    let says = |due: &str, rest: &str| lost.contains(&format!("{due}.000ms, to n{node}, {rest}"));
    assert!(says("200", "which got later") && says("400", "which got no later"), "{lost}");
}

#[test]
fn only_honest_failures_whose_own_node_and_group_were_up_count_as_having_had_a_quorum() {
    let mut checker = checker();
    (1..4).for_each(|node| checker.excuse(node, at(1000)..at(2000)));
    for (node, due_ms) in [(0, 100), (0, 1500), (1, 2500), (0, 2500), (FREELOADER, 100)] {
        let sent = offer(&mut checker, node, due_ms);
        checker.publish_refused(sent.id, at(due_ms + 10), Outcome::Overloaded);
    }
    publish(&mut checker, 0, 3000);
    assert_eq!(checker.failed_with_quorum(|_| (1..6).collect()).map(|it| it.1), [2.0, 0.0]);
}
