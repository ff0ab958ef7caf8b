//! A reader that goes through a topic by naming the last message of each answer.

use mesh::Start;
use sim::Settings;

use super::{Busy, point};
use crate::member::Member;
use crate::{SECOND, ids, lossy, topic};

/// Two stores lose power three times, and each time copy what they have missed. The named message
/// often lies in another part than those copies, or on spares.
#[test]
fn what_keepers_have_copied_since_the_named_message_is_not_late_in_any_part() {
    for seed in 0..4 {
        let mut busy = Busy::new(Settings { largest_chapter: 100_000, ..lossy(seed, 14, 4) });
        let reader = busy.world.relays()[0];
        let mut member = Member::join(&mut busy.world, reader);
        let victims = &busy.world.stores()[12..];
        for _ in 0..3 {
            busy.publish(8, 70, 300);
            victims.iter().for_each(|it| busy.world.power_cut(*it));
            busy.publish(6, 70, 300);
            victims.iter().for_each(|it| busy.world.start(*it));
        }
        busy.publish(8, 70, 300);
        busy.run_for(60 * SECOND);
        member.take(busy.events.swap_remove(&member.stream).unwrap());
        for &last in busy.acknowledged.iter().step_by(100) {
            let after = Start::After(member.after(&mut busy.world, last).unwrap());
            let mut page = busy.world.page(reader, &topic(0), after, 200).unwrap();
            let age = last.sent_at - page.messages[0].key.sent_at;
            assert!(age < 20 * SECOND, "seed {seed}: a first answer repeats the last {age:?}");
            while page.messages.iter().all(|it| it.key < last) && page.more {
                page = busy.world.page(reader, &topic(0), Start::After(page.newer), 200).unwrap();
            }
            // It has now had the message that it names in an answer.
            let at = page.messages.iter().position(|it| it.key >= last).unwrap();
            let (last, edge) = (page.messages[at].key, page.cursors.swap_remove(at));
            let page = busy.world.page(reader, &topic(0), Start::After(edge), 200).unwrap();
            let age = last.sent_at - page.messages[0].key.sent_at;
            assert!(age < 3 * SECOND, "seed {seed}: it repeats the last {age:?}");
        }
    }
}

/// The first answer ends in the midst of a page, with more at the home.
#[test]
fn an_answer_after_a_pause_has_what_came_late_meanwhile() {
    let mut busy = Busy::new(Settings { largest_chapter: u64::MAX, ..lossy(1, 12, 4) });
    let [reader, writer, other, ..] = busy.world.relays()[..] else { unreachable!() };
    let mut member = Member::join(&mut busy.world, reader);
    let (author, start) = (busy.homes()[0], busy.world.now());
    let from = busy.world.wall(author, start + 2 * SECOND);
    point(&mut busy.world, author, (from, from + 600 * SECOND, from + 660 * SECOND, 0));
    let mut publish = |node, stamp_s, pause_s| {
        let record = busy.world.seal(node, start + stamp_s * SECOND, &topic(0), b"chat");
        busy.send(node, record.clone());
        busy.run_for(pause_s * SECOND);
        record.key()
    };
    let [_, named, next] = [1, 3, 4].map(|stamp_s| publish(writer, stamp_s, 2));
    // A node's first message goes to the home.
    publish(other, 9, 2);
    member.take(busy.events.swap_remove(&member.stream).unwrap());
    let since = Start::After(member.after(&mut busy.world, named).unwrap());
    let mut page = busy.world.page(reader, &topic(0), since, 1).unwrap();
    assert_eq!(page.messages[0].key, next);
    let [late, last] = [0, 5].map(|stamp_s| {
        let record = busy.world.seal(writer, start + stamp_s * SECOND, &topic(0), b"slow");
        busy.send(writer, record.clone());
        busy.run_for(20 * SECOND);
        record.id()
    });
    let cursor = page.cursors.remove(0);
    let given = [cursor.clone(), cursor.afresh()].map(|after| {
        let read =
            ids(&busy.world.page(reader, &topic(0), Start::After(after), 3).unwrap().messages);
        [late, last].map(|it| read.contains(&it))
    });
    assert_eq!(given, [[true; 2]; 2]);
}

#[test]
fn only_a_cursor_that_begins_afresh_gives_at_once_what_came_late_during_its_lap() {
    let mut busy = Busy::new(Settings { largest_chapter: u64::MAX, ..lossy(1, 12, 4) });
    let (node, start) = (busy.world.relays()[0], busy.world.now());
    let publish = |busy: &mut Busy, stamp_s| {
        let record = busy.world.seal(node, start + stamp_s * SECOND, &topic(0), b"chat");
        busy.send(node, record.clone());
        busy.run_for(2 * SECOND);
        record.id()
    };
    let page = |busy: &mut Busy, start| busy.world.page(node, &topic(0), start, 1).unwrap();
    publish(&mut busy, 9);
    let newer = page(&mut busy, Start::Latest).newer;
    let [_, second] = [2, 3].map(|stamp_s| publish(&mut busy, stamp_s));
    let cursor = page(&mut busy, Start::After(newer)).newer;
    let late = publish(&mut busy, 1);
    let next = |after| page(&mut busy, Start::After(after)).messages[0].key.id;
    assert_eq!([cursor.clone(), cursor.afresh()].map(next), [second, late]);
}

/// Some of the flood is dated back, and some ahead. The mark is taken in the middle of a lap.
#[test]
fn a_reader_that_a_flood_outpaces_reaches_a_mark_and_then_has_all_from_before_it() {
    for (seed, largest_chapter) in (0..6).zip([u64::MAX, 100_000].into_iter().cycle()) {
        let mut busy = Busy::new(Settings { largest_chapter, ..lossy(seed, 12, 4) });
        let [reader, writer, ..] = busy.world.relays()[..] else { unreachable!() };
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let start = busy.world.now();
        let (mut read, mut mark) = (base::Set::default(), None);
        for round in 0.. {
            assert!(round < 200, "seed {seed}: the mark is never reached");
            busy.publish(1, 60, 300);
            let stamp = if round % 2 == 0 { start } else { busy.world.now() + 20 * SECOND };
            let record = busy.world.seal(writer, stamp, &topic(0), &[round]);
            busy.send(writer, record);
            if round == 12 {
                let earlier = busy.expected();
                let end = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
                mark = Some((end, earlier));
            }
            let page = busy.world.page(reader, &topic(0), Start::After(cursor), 40).unwrap();
            read.extend(ids(&page.messages));
            cursor = page.newer;
            if let Some((_, earlier)) = mark.as_ref().filter(|it| cursor.has_reached(&it.0)) {
                assert!(page.more, "seed {seed}: it was not outpaced");
                assert!(earlier.iter().all(|it| read.contains(it)), "seed {seed}: it lacks some");
                break;
            }
        }
    }
}
