//! A chapter's keepers refuse what comes too late. They take home what spreads too late, when its origin does not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::{MessageId, Now, Refusal, Set, TopicId, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Call, Command, Core, Cursor, Frame, Input, Output, Reply, Start};
use sim::{Blocks, Cut, Node, Role, Settings, World};
use store::{Answer, Query};

use crate::chapters::liars::keepers;
use crate::chapters::readers::{point, read_on};
use crate::chapters::{Busy, small_chapters};
use crate::{SECOND, topic};

/// A chapter that has closed, and a stream and a cursor that have left it.
struct Closed {
    busy: Busy,
    chapter: TopicId,
    /// A time of its range.
    opened: base::Instant,
    stream: Call,
    cursor: Cursor,
}

impl Closed {
    fn new(settings: Settings) -> Self {
        Self::after(settings, |_, _| ()).0
    }

    /// Has something happen `while_open`.
    fn after<T>(
        settings: Settings,
        while_open: impl FnOnce(&mut World, TopicId) -> T,
    ) -> (Self, T) {
        let mut busy = Busy::new(Settings { stores: 30, ..settings });
        let (reader, author) = (busy.world.relays()[0], keepers(&busy.world)[0]);
        let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
        let now = busy.world.wall(author, busy.world.now());
        let terms = |salt| (now, now + 10 * SECOND, now + 15 * SECOND, salt);
        let id = |salt| topic(0).id().chapter(&codec::encode(&terms(salt)));
        let is_far =
            |salt: &u32| id(*salt).prefix().wrapping_sub(topic(0).id().prefix()) >> 60 == 8;
        let salt = (0..).find(is_far).unwrap();
        point(&mut busy.world, author, terms(salt));
        busy.publish(5, 4, 10);
        let opened = busy.world.now();
        let outcome = while_open(&mut busy.world, id(salt));
        busy.run_for(30 * SECOND);
        let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.world.publish(reader, &topic(0), b"meanwhile").unwrap();
        read_on(&mut busy.world, reader, &mut cursor);
        (Self { busy, chapter: id(salt), opened, stream, cursor }, outcome)
    }

    /// While it is open, one keeper is cut off with a writer, takes so many of its publishes, and outlives it.
    fn beside_lone_copies(
        settings: Settings,
        count: u8,
        bytes: usize,
    ) -> (Self, (Vec<MessageId>, Cut)) {
        Self::after(settings, |world, chapter| {
            let lone = world.setup(Node(0)).directory.group(chapter.prefix()).keepers[0];
            let (lone, writer) = (world.node(lone).unwrap(), world.relays()[1]);
            let cut = world.partition(&[lone, writer], Blocks::Both);
            let write = |number| {
                let record = world.seal(writer, world.now(), &topic(0), &vec![number; bytes]);
                world.command(writer, Command::Publish(record.in_chapter(chapter)));
                record.id()
            };
            let failed = (0..count).map(write).collect();
            world.run_for(4 * SECOND);
            world.kill(writer);
            (failed, cut)
        })
    }

    /// Heals the `cut`, and runs until a keeper has been asked to save a note.
    fn spread(&mut self, cut: Cut, noted: &AtomicBool) {
        let world = &mut self.busy.world;
        world.heal(cut);
        let end = world.now() + 30 * SECOND;
        while !noted.load(Relaxed) {
            assert!(world.now() < end, "no keeper notes it");
            world.run_for(SECOND / 100);
        }
    }

    fn restart_stores(&mut self, build: &sim::Build) {
        let world = &mut self.busy.world;
        world.stores().into_iter().for_each(|store| world.kill(store));
        for store in world.stores() {
            world.set_build(store, build.clone());
            world.start(store);
        }
    }

    /// Its origin does no more about each, whatever the keepers say.
    fn write_late(&mut self, writer: Node, count: u8) -> Vec<MessageId> {
        let world = &mut self.busy.world;
        let write = |number| {
            let record = world.seal(writer, self.opened, &topic(0), &[number; 60_000]);
            let call = world.command(writer, Command::Publish(record.in_chapter(self.chapter)));
            assert!(matches!(world.wait(call), Reply::Published(Err(Refusal::Full))));
            record.id()
        };
        (0..count).map(write).collect()
    }

    /// How many of these the stream, the cursor and history have.
    fn count(&mut self, late: &[MessageId]) -> [usize; 3] {
        self.busy.run_for(30 * SECOND);
        let reader = self.busy.world.relays()[0];
        let paged = read_on(&mut self.busy.world, reader, &mut self.cursor).0;
        let all = [self.busy.streamed(self.stream), paged, self.busy.history(reader)];
        all.map(|given| given.iter().filter(|id| late.contains(id)).count())
    }
}

/// The last relay has never heard of the chapter, and so sends no terms.
#[test]
fn a_closed_chapter_takes_no_publish_whether_or_not_its_terms_are_known() {
    for (is_new, has_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut closed = Closed::new(small_chapters(45));
        let world = &mut closed.busy.world;
        let writer = if is_new { world.add(Role::Relay) } else { world.relays()[0] };
        is_new.then(|| world.start(writer));
        has_restarted.then(|| closed.restart_stores(&sim::honest()));
        closed.busy.run_for(15 * SECOND);
        let late = closed.write_late(writer, 20);
        assert_eq!(closed.count(&late), [0; 3]);
    }
}

#[test]
fn a_failed_publish_that_spreads_in_a_closed_chapter_reaches_readers_though_its_node_is_dead() {
    let (mut closed, (failed, cut)) = Closed::beside_lone_copies(small_chapters(45), 3, 100);
    closed.busy.world.heal(cut);
    assert_eq!(closed.count(&failed), [3; 3]);
}

/// The store passes it off as one that it has found at the home of an imported disk.
#[test]
#[should_panic(expected = "the cursor repeats it")]
fn a_store_that_carries_a_timely_message_home_makes_no_cursor_repeat_it() {
    let (mut closed, record) = Closed::after(small_chapters(45), |world, chapter| {
        let writer = world.relays()[1];
        let record = world.seal(writer, world.now(), &topic(0), b"in time");
        let call = world.command(writer, Command::Publish(record.in_chapter(chapter)));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        record
    });
    assert_eq!(closed.count(&[record.id()]), [1, 0, 1]);
    let world = &mut closed.busy.world;
    let call = world.command(Node(0), Command::Import(vec![(record.clone(), record.sent_at())]));
    assert!(matches!(world.wait(call), Reply::Imported(Ok(_))));
    assert_eq!(closed.count(&[record.id()])[1], 0, "the cursor repeats it");
}

/// Says when a stray is noted. It carries none home, and may let no save reach the disk from then on.
struct Noting {
    noted: Arc<AtomicBool>,
    hangs: bool,
    is_hung: bool,
}

impl Filter for Noting {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match &output {
            Output::Save { key, value: Some(_) } if key[0] == b'f' => {
                self.noted.store(true, Relaxed);
                self.is_hung = self.hangs;
            }
            Output::Append(append) if append.record.topic().is_chapter() => {
                assert!(!self.is_hung, "a stray is stored before its note")
            }
            Output::Send {
                frame: Frame::Request(Request { work: Work::Store(it), .. }), ..
            } if it.is_carried() => {
                return;
            }
            _ => {}
        }
        if !(self.is_hung && matches!(output, Output::Save { .. })) {
            pass.outward(output);
        }
    }
}

fn count_after_all_crash_as_it_spreads(hangs: bool, after: Duration) -> [usize; 3] {
    let (mut closed, (failed, cut)) = Closed::beside_lone_copies(small_chapters(45), 1, 100);
    let noted = Arc::<AtomicBool>::default();
    let shared = noted.clone();
    let noting = move || Noting { noted: shared.clone(), hangs, is_hung: false };
    let build: sim::Build = Arc::new(move |it, now| filter(Box::new(Core::new(it, now)), noting()));
    closed.restart_stores(&build);
    closed.busy.run_for(60 * SECOND);
    closed.spread(cut, &noted);
    closed.busy.run_for(after);
    closed.restart_stores(&sim::honest());
    closed.count(&failed)
}

#[test]
fn a_publish_too_late_for_its_chapter_reaches_readers_though_all_stores_crash_just_after_it_came() {
    for after in [SECOND / 10, 20 * SECOND] {
        assert_eq!(count_after_all_crash_as_it_spreads(false, after), [1; 3]);
    }
}

#[test]
fn a_publish_too_late_for_its_chapter_reaches_readers_though_all_crash_before_they_have_noted_it() {
    for after in [SECOND / 10, 8 * SECOND] {
        assert_eq!(count_after_all_crash_as_it_spreads(true, after), [1; 3], "only history has it");
    }
}

#[test]
fn a_publish_too_late_for_its_chapter_reaches_readers_though_the_home_is_full() {
    let mut settings = Settings { largest_chapter: u64::MAX, ..small_chapters(46) };
    (settings.log.max_bytes, settings.ledger.allowances) = (600_000, false);
    let (mut closed, (failed, cut)) = Closed::beside_lone_copies(settings, 1, 1000);
    // A clock that fits no chapter fills the home.
    let (slow, busy) = (closed.busy.world.relays()[2], &mut closed.busy);
    busy.world.set_clock(slow, -600_000);
    for bytes in [20_000, 1000] {
        let refused = busy.refused;
        while busy.refused < refused + 3 {
            let record = busy.world.seal(slow, busy.world.now(), &topic(0), &vec![7; bytes]);
            busy.send(slow, record);
            busy.run_for(SECOND);
        }
    }
    closed.busy.world.heal(cut);
    assert_eq!(closed.count(&failed), [1; 3]);
}

#[test]
fn a_publish_that_leaves_its_only_keeper_a_day_after_its_chapter_closed_reaches_readers() {
    let (mut closed, (failed, cut)) = Closed::beside_lone_copies(small_chapters(45), 1, 100);
    let world = &mut closed.busy.world;
    world.nodes().for_each(|node| world.set_clock(node, 25 * 3600 * 1000));
    world.heal(cut);
    world.run_for(30 * SECOND);
    assert_eq!(closed.count(&failed), [1; 3], "only history has it");
}

/// It goes on their operators' allowances. Each of three may carry two of these in a day.
fn count_of_twenty_large_ones() -> [usize; 3] {
    let mut settings = Settings { largest_chapter: u64::MAX, ..small_chapters(47) };
    settings.log.max_bytes = 100 << 20;
    let (mut closed, (failed, cut)) = Closed::beside_lone_copies(settings, 20, 60_000);
    closed.busy.world.heal(cut);
    closed.count(&failed)
}

#[test]
fn a_member_cannot_have_keepers_carry_much() {
    let counts = count_of_twenty_large_ones();
    assert!(matches!(counts, [1..=6, 1..=6, 20]), "{counts:?}");
}

#[test]
fn a_stream_over_chapters_outlives_a_publish_that_was_long_held_back() {
    let mut busy = Busy::new(small_chapters(48));
    let [writer, reader, ..] = busy.world.relays()[..] else { unreachable!() };
    let stream = busy.world.subscribe(reader, &topic(0), None).unwrap();
    let late = busy.world.seal(writer, busy.world.now(), &topic(0), b"late");
    busy.publish(1000, 2, 300);
    busy.send(writer, late);
    busy.run_for(5 * SECOND);
    assert_eq!(busy.streamed(stream), busy.expected());
}

/// Says of each message that it came a minute earlier.
#[derive(Default)]
struct Antedating(Set<u64>);

impl Filter for Antedating {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { ticket, result: Ok(Answer::Arrivals { arrivals, .. }) } =
            &mut input
            && self.0.swap_remove(ticket)
        {
            arrivals.iter_mut().for_each(|it| it.1 = it.1 - 60 * SECOND);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Query { ticket, query: Query::Locate { .. } } = &output {
            self.0.insert(*ticket);
        }
        pass.outward(output);
    }
}

/// One honest keeper had it in time, while it was cut off.
#[test]
fn a_failed_publish_is_carried_home_though_a_liar_also_says_that_it_had_it_in_time() {
    let (mut closed, (failed, cut)) = Closed::after(small_chapters(45), |world, chapter| {
        let keepers = world.setup(Node(0)).directory.group(chapter.prefix()).keepers.clone();
        let [lone, liar] = [0, 1].map(|rank| world.node(keepers[rank]).unwrap());
        let build = |it, now| filter(Box::new(Core::new(it, now)), Antedating::default());
        world.kill(liar);
        world.set_build(liar, Arc::new(build));
        world.start(liar);
        let cut = world.partition(&[lone], Blocks::Both);
        let record = world.seal(lone, world.now(), &topic(0), b"on one keeper");
        let call = world.command(lone, Command::Publish(record.in_chapter(chapter)));
        assert!(matches!(world.wait(call), Reply::Published(Err(_))));
        (record.id(), cut)
    });
    closed.busy.world.heal(cut);
    closed.busy.run_for(30 * SECOND);
    assert_eq!(closed.count(&[failed]), [1; 3], "only history has it");
}

mod beyond_the_assumptions {
    use super::*;

    /// These publishes failed in time, on a keeper that was cut off, and their node has died. Keepers carry
    /// them on their own allowances, which any store could use up by feeding them such copies.
    ///
    /// What holds: `a_member_cannot_have_keepers_carry_much`.
    #[test]
    #[should_panic(expected = "only history has them")]
    fn streams_and_cursors_get_failed_publishes_past_the_limits_on_carrying() {
        assert_eq!(count_of_twenty_large_ones(), [20; 3], "only history has them");
    }
}
