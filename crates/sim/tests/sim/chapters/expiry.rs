//! Readers of a topic with chapters hear `expired` when readers of any topic do.

use mesh::{Notice, Start};
use sim::Settings;

use super::readers::{DAY_MS, read_on, set_clocks};
use super::{Busy, small_chapters};
use crate::{SECOND, topic};

#[test]
fn a_reader_that_keeps_up_hears_of_no_expiry_after_clocks_were_weeks_behind() {
    let is_told = |largest_chapter| {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(1) });
        let reader = busy.world.relays()[0];
        busy.publish(10, 20, 300);
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        set_clocks(&mut busy.world, -40 * DAY_MS);
        busy.publish(30, 20, 300);
        set_clocks(&mut busy.world, 0);
        read_on(&mut busy.world, reader, &mut cursor).1
    };
    assert_eq!([is_told(u64::MAX), is_told(40_000)], [false, false]);
}

/// "A reader that reads to the end, and comes back within the retention, never hears it."
#[test]
fn a_reader_that_keeps_up_with_a_topic_that_falls_silent_never_hears_expired() {
    let times = |largest_chapter| {
        let settings = Settings { retention: 120 * SECOND, largest_chapter, ..small_chapters(24) };
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(20, 20, 300);
        let mut poll = |_: &u32| {
            busy.run_for(2 * SECOND);
            read_on(&mut busy.world, reader, &mut cursor).1
        };
        (0..150).filter(&mut poll).count()
    };
    assert_eq!([times(u64::MAX), times(40_000)], [0, 0]);
}

#[test]
fn a_stream_that_resumes_from_a_fresh_event_does_not_hear_expired() {
    let is_told = |largest_chapter| {
        let settings = Settings { retention: 120 * SECOND, largest_chapter, ..small_chapters(25) };
        let mut busy = Busy::new(settings);
        let reader = busy.world.relays()[0];
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        busy.publish(200, 10, 300);
        busy.run_for(SECOND);
        let cursor = busy.events[&stream].last().unwrap().cursor.clone();
        let resumed = busy.world.subscribe(reader, &topic(0), Some(cursor)).unwrap();
        busy.world.run_for(5 * SECOND);
        busy.world.notices(resumed).contains(&Notice::Expired)
    };
    assert_eq!([is_told(u64::MAX), is_told(40_000)], [false, false]);
}

#[test]
fn a_reader_that_was_at_the_end_is_told_of_chapters_that_have_come_and_gone() {
    let mut busy = Busy::new(Settings { retention: 60 * SECOND, ..small_chapters(32) });
    let reader = busy.world.relays()[0];
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    busy.publish(20, 20, 300);
    let paged = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let streamed = busy.events[&stream].last().unwrap().cursor.clone();
    busy.publish(10, 20, 300);
    for _ in 0..3 {
        busy.run_for(55 * SECOND);
        for cursor in [&paged, &streamed] {
            assert!(read_on(&mut busy.world, reader, &mut cursor.clone()).1);
        }
    }
}
