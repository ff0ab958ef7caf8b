//! A stream never takes a gap for closed that no read or report has closed.

use std::time::Duration;

use base::{Instant, Refusal};

use super::HOMES;
use super::rig::{CALL, READER, Rig};
use crate::api::{Command, Page, Reply};
use crate::streams::given::tests::message;
use crate::wire::cursor::Cursor;
use crate::wire::frame::{Frame, Item, Latest, Print};

#[test]
fn a_page_with_a_message_that_may_be_forgotten_is_no_proof_of_having_caught_up() {
    let mut rig = Rig::subscribed();
    let (streams, node) = &mut rig.nodes[READER];
    let given = streams.followers.given(CALL);
    for second in 1..=2000 {
        let now = Instant(0) + Duration::from_secs(second);
        given.admit(now, &message(1, now.0));
        given.tidy(now, 100);
    }
    streams.handle_command(node, CALL, Command::CatchUp);
    rig.run(0);
    let messages = vec![message(1, 1), message(2, 1 << 40)];
    let cursors: Vec<_> = messages.iter().map(|it| Cursor::at(rig.topic.id(), it.key)).collect();
    let end = Page { more: false, ..Page::empty(cursors[1].clone()) };
    rig.replies.clear();
    rig.answer(Ok((Page { messages, cursors, ..end }, None)));
    assert!(
        matches!(rig.replies[..], [Reply::Subscribed(Err(Refusal::TooLate))]),
        "{:?}",
        rig.replies
    );
}

/// Whether a tip of a message makes the reader read, and go on doing so while its reads fail.
fn assert_that_it_reads_for(rig: &mut Rig, arrivals: Vec<(base::Stamp, Print)>) {
    let tip = Latest { topic: rig.topic.id(), number: 1, arrivals };
    rig.nodes[READER].0.tips.news.push_back(tip);
    for reads in 1..=5 {
        rig.run(4);
        assert_eq!(rig.reads, reads);
        rig.answer(Err(Refusal::Unreachable));
    }
}

#[test]
fn a_tip_is_not_forgotten_since_the_read_for_it_has_failed() {
    let mut rig = Rig::subscribed();
    let (key, arrived) = rig.publish(&[]);
    assert_that_it_reads_for(&mut rig, vec![(arrived, Print::of(key))]);
}

#[test]
fn a_tip_of_a_retry_is_heeded_though_its_failed_try_has_been_given() {
    let mut rig = Rig::subscribed();
    let record = rig.seal();
    rig.store(&record, &[0], 8);
    rig.run(1);
    let retried = rig.store(&record, &[], 3);
    assert_that_it_reads_for(&mut rig, vec![(retried, Print::of(record.key()))]);
}

#[test]
fn no_report_from_the_disk_passes_over_a_retry_that_has_been_echoed() {
    let mut rig = Rig::new();
    let record = rig.seal();
    let retried = rig.store(&record, &HOMES, 3);
    rig.run(12);
    rig.store(&record, &HOMES, 0xA5);
    rig.run(1);
    let (streams, node) = &mut rig.nodes[READER];
    streams.handle_command(node, CALL, Command::Listen { topic: rig.topic.clone() });
    rig.run(1);
    let of_homes = rig.frames.iter().filter(|it| HOMES.contains(&it.0));
    let batches = of_homes.filter_map(|it| match &it.2 {
        Frame::Item { item: Item::Batch(batch), .. } => Some(batch),
        _ => None,
    });
    let reports: Vec<_> = batches.flat_map(|it| &it.reports).collect();
    assert!(!reports.is_empty());
    for report in reports {
        assert!(report.from >= retried || report.arrivals.iter().any(|it| it.0 == retried));
    }
}
