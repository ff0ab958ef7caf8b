//! With two of five keepers down, no read can be sure. That costs as little as it can.

use base::{MessageId, Refusal, Set};
use mesh::{Call, Command, Cursor, Reply, Start};
use sim::{Disk, Heard, Lie, Node, Settings, World};

use super::{five, keepers, partial_page, publish, publish_one, read_on, start_all};
use crate::{SECOND, ids, lossy, topic};

fn latest(world: &mut World, reader: Node) -> Result<Vec<MessageId>, Refusal> {
    world.page(reader, &topic(0), Start::Latest, 50).map(|page| ids(&page.messages))
}

fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..5).flat_map(|first| (0..first).map(move |second| [first, second]))
}

#[test]
fn a_page_is_refused_with_its_cause_and_the_partial_one_is_whole() {
    for down in pairs() {
        let (mut world, keepers, [reader, writer]) = five(1, None);
        let mut sent = publish(&mut world, writer, 5);
        down.into_iter().for_each(|rank| world.kill(keepers[rank]));
        sent.extend(publish(&mut world, writer, 5));
        assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed), "{down:?}");
        for _ in 0..3 {
            let asked = world.now();
            assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed), "{down:?}");
            let page = partial_page(&mut world, reader, Start::Latest, 50).unwrap();
            assert_eq!((ids(&page.messages), page.complete), (sent.clone(), false), "{down:?}");
            assert!(world.now() - asked < SECOND, "{down:?}: {:?}", world.now() - asked);
        }
        world.start(keepers[down[0]]);
        assert_eq!(
            latest(&mut world, reader).or_else(|_| {
                world.settle(10 * SECOND).unwrap();
                latest(&mut world, reader)
            }),
            Ok(sent),
            "{down:?}"
        );
    }
}

/// The first home lies, and the first keeper to die has been excused when the second does.
#[test]
fn three_keepers_are_enough_once_a_fourth_is_excused() {
    let both_ways = pairs().flat_map(|[a, b]| [[a, b], [b, a]]);
    for down in both_ways.filter(|down| !down.contains(&0)) {
        let (mut world, keepers, [reader, writer]) = five(2, Some(Lie::Hides));
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut sent = publish(&mut world, writer, 10);
        world.kill(keepers[down[0]]);
        world.run_for(20 * SECOND);
        sent.extend(publish(&mut world, writer, 10));
        world.kill(keepers[down[1]]);
        assert_eq!(latest(&mut world, reader), Ok(sent.clone()), "{down:?}");
        let (read, ended) = read_on(&mut world, reader, &mut cursor, 10);
        assert!(ended && sent.iter().all(|id| read.contains(id)), "{down:?}");
    }
}

/// What it takes after its return is on itself, the liar and the other that dies.
#[test]
fn a_keeper_that_has_returned_is_excused_no_more() {
    let (mut world, [_, back, other, ..], [reader, writer]) = five(3, Some(Lie::Hides));
    publish(&mut world, writer, 1);
    world.kill(back);
    world.run_for(20 * SECOND);
    world.start(back);
    world.run_for(20 * SECOND);
    publish(&mut world, writer, 20);
    [back, other].into_iter().for_each(|home| world.kill(home));
    assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed));
}

#[test]
fn a_vote_or_giving_one_up_ends_the_wait() {
    for (stores, is_given_up) in [(5, false), (5, true), (8, false), (8, true)] {
        let mut settings = Settings { stores, ..Settings::default() };
        if !is_given_up {
            settings.replica.vote_out_after = 60 * SECOND;
        }
        let mut world = World::running(settings);
        let ([home, dead @ .., _, _], reader) = (keepers(&world), world.relays()[0]);
        let sent = publish(&mut world, reader, 10);
        dead.into_iter().for_each(|store| world.kill(store));
        world.run_for(30 * SECOND);
        assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed));
        assert!(!is_given_up || world.give_up(home, dead[0]));
        world.run_for(60 * SECOND);
        assert_eq!(latest(&mut world, reader), Ok(sent), "{stores}, {is_given_up}");
    }
}

/// A subscriber that resumes whenever its stream ends, and drops repeats.
struct Listener {
    node: Node,
    call: Call,
    cursor: Cursor,
    heard: Set<MessageId>,
}

impl Listener {
    fn new(world: &mut World, node: Node, cursor: Cursor) -> Self {
        let call = world.subscribe(node, &topic(0), Some(cursor.clone())).unwrap();
        Self { node, call, cursor, heard: Set::default() }
    }

    fn listen(&mut self, world: &mut World, seconds: u32) {
        for _ in 0..seconds {
            world.run_for(SECOND);
            for heard in world.replies().into_iter().filter(|it| it.node == self.node) {
                match heard.reply {
                    Reply::Event(event) => {
                        self.heard.insert(event.message.key.id);
                        self.cursor =
                            Cursor::decode(&event.cursor.encode(), topic(0).id()).unwrap();
                    }
                    Reply::Subscribed(Err(Refusal::TooLate)) => {
                        let after = Some(self.cursor.clone());
                        self.call = world.subscribe(self.node, &topic(0), after).unwrap();
                    }
                    other => assert!(matches!(other, Reply::Notice(_)), "{other:?}"),
                }
            }
        }
    }

    fn lacks(&self, sent: &[MessageId]) -> usize {
        sent.iter().filter(|id| !self.heard.contains(*id)).count()
    }
}

/// It resumes from the end of history or from within a backlog, and the outage is short, or outlasts
/// the stream's memory of what it gave.
#[test]
fn a_stream_gives_new_messages_meanwhile_and_what_a_liar_hid_soon_after() {
    for (in_backlog, messages) in [(false, 10), (true, 10), (false, 150), (true, 150)] {
        let (mut world, [_, down @ .., _, _], [reader, writer]) = five(4, Some(Lie::Hides));
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut old = publish(&mut world, writer, 30);
        world.run_for(30 * SECOND);
        if in_backlog {
            cursor = world.page(reader, &topic(0), Start::After(cursor), 1).unwrap().newer;
            old.remove(0);
        }
        down.into_iter().for_each(|home| world.kill(home));
        let mut listener = Listener::new(&mut world, reader, cursor);
        listener.listen(&mut world, 5);
        for _ in 0..messages {
            let new = [publish_one(&mut world, writer, false)];
            listener.listen(&mut world, 3);
            assert_eq!(listener.lacks(&new), 0, "{in_backlog}, {messages}");
        }
        assert_ne!(listener.lacks(&old), 0, "the liar hides some");
        down.into_iter().for_each(|home| world.start(home));
        listener.listen(&mut world, 70);
        assert_eq!(listener.lacks(&old), 0, "{in_backlog}, {messages}");
    }
}

#[test]
fn a_topic_with_chapters_takes_publishes_and_gives_them_to_streams_and_partial_pages() {
    let settings = Settings { stores: 12, relays: 2, largest_chapter: 4000, ..Settings::default() };
    let mut world = World::new(settings);
    start_all(&mut world);
    let ([_, down @ .., _, _], [reader, writer]) =
        (keepers(&world), world.relays().try_into().unwrap());
    let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    let mut listener = Listener::new(&mut world, reader, cursor);
    let mut sent = Vec::new();
    for second in 0..90 {
        if second == 30 {
            assert!(listener.cursor.encode().contains('.'), "it has chapters");
            down.into_iter().for_each(|home| world.kill(home));
        }
        sent.extend(publish(&mut world, writer, 4));
        listener.listen(&mut world, 1);
    }
    listener.listen(&mut world, 5);
    assert_eq!(listener.lacks(&sent), 0);
    assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed));
    let page = partial_page(&mut world, reader, Start::Latest, 50).unwrap();
    assert_eq!(ids(&page.messages), sent[sent.len() - 50..]);

    let mut resumed = Listener::new(&mut world, reader, page.newer);
    let new = publish(&mut world, writer, 4);
    resumed.listen(&mut world, 5);
    assert_eq!(resumed.lacks(&new), 0);
}

/// Each keeper of the home, and of some chapters, is the liar in turn. A poller and a stream that
/// resumes read through the outage, and must have had everything soon after it.
#[test]
fn cursors_lead_to_what_a_liar_hid_with_and_without_chapters() {
    for (rank, largest_chapter) in (0..5).flat_map(|rank| [(rank, 2000), (rank, u64::MAX)]) {
        let settings = Settings { largest_chapter, ..lossy(rank as u64, 7, 2) };
        let mut world = World::new(settings);
        let (keepers, [reader, writer]) = (keepers(&world), world.relays().try_into().unwrap());
        world.set_build(keepers[rank], Lie::Hides.build());
        start_all(&mut world);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let mut sent = Vec::new();
        for _ in 0..30 {
            sent.extend(publish(&mut world, writer, 4));
            world.run_for(SECOND);
        }
        world.run_for(20 * SECOND);
        let down = [1, 2].map(|after| keepers[(rank + after) % 5]);
        down.into_iter().for_each(|store| world.kill(store));
        let (from, mut read) = (cursor.clone(), Set::default());
        for _ in 0..30 {
            sent.extend(publish(&mut world, writer, 1));
            let page = partial_page(&mut world, reader, Start::After(cursor), 20).unwrap();
            read.extend(ids(&page.messages));
            cursor = Cursor::decode(&page.newer.encode(), topic(0).id()).unwrap();
        }
        assert!(read.len() > sent.len() / 2, "{rank}, {largest_chapter}: {}", read.len());
        let mut listener = Listener::new(&mut world, reader, from);
        listener.listen(&mut world, 10);
        down.into_iter().for_each(|store| world.start(store));
        listener.listen(&mut world, 90);
        read.extend(read_on(&mut world, reader, &mut cursor, 50).0);
        let missed = [sent.iter().filter(|id| !read.contains(*id)).count(), listener.lacks(&sent)];
        assert_eq!(missed, [0, 0], "{rank}, {largest_chapter}");
    }
}

/// Once the outage is known, a page is refused at once. An answer that is only late must not make
/// three keepers pass for two, since it is the cause that leads a client to the partial page.
#[test]
fn the_cause_of_a_refused_page_stays_the_same_while_packets_are_lost() {
    for seed in 0..4 {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 7, 1) });
        let [reader, down @ .., slow, _] = keepers(&world);
        publish(&mut world, reader, 5);
        down.into_iter().for_each(|home| world.kill(home));
        world.set_loss(slow, 0.2);
        for page in 0..200 {
            assert_eq!(latest(&mut world, reader), Err(Refusal::Unconfirmed), "{seed}, {page}");
        }
    }
}

/// One keeper is dead and another restarts again and again, so that each round of a page over
/// chapters waits for its fourth keeper, and gets it.
#[test]
fn a_page_that_spends_its_time_waiting_for_fourth_keepers_names_that_cause() {
    for (seed, down_ms) in
        (0..4).flat_map(|seed| [1000, 1500, 2000, 2500, 3000].map(|it| (seed, it)))
    {
        let mut settings = Settings { largest_chapter: 500, ..lossy(seed, 6, 2) };
        settings.wires.rtt = SECOND / 8;
        let mut world = World::running(settings);
        let ([_, dead, flaky, ..], [reader, writer]) =
            (keepers(&world), world.relays().try_into().unwrap());
        for _ in 0..30 {
            publish(&mut world, writer, 4);
            world.run_for(SECOND);
        }
        world.kill(dead);
        let (start, limit, max_bytes) = (Start::Latest, 500, usize::MAX);
        let read = Command::History { topic: topic(0), start, limit, max_bytes, partial: false };
        let call = world.command(reader, read);
        for _ in 0..4 {
            world.kill(flaky);
            world.run_for(down_ms * SECOND / 1000);
            world.start(flaky);
            world.run_for(SECOND);
        }
        let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
        let refusal = page.err();
        assert!(
            refusal.is_none_or(|it| it == Refusal::Unconfirmed),
            "{seed}, {down_ms}: {refusal:?}"
        );
    }
}

/// The three that are left have long known that the other two are down, and so refuse at once.
#[test]
fn a_page_that_meets_the_vote_on_a_dead_keeper_is_not_refused_as_unreachable() {
    for seed in 0..6 {
        let mut settings = Settings { seed, stores: 5, ..Settings::default() };
        (settings.wires.rtt, settings.replica.vote_out_after) = (120 * SECOND / 1000, 20 * SECOND);
        settings.wires.jitter = 30 * SECOND / 1000;
        let mut world = World::running(settings);
        let keepers = keepers(&world);
        publish(&mut world, keepers[0], 3);
        keepers[3..].iter().for_each(|&store| world.kill(store));
        world.run_for(4 * SECOND);
        world.swap_disk(keepers[3], Disk::default());
        world.start(keepers[3]);
        world.run_for(4 * SECOND);
        world.kill(keepers[3]);
        world.run_for(4 * SECOND);
        (0..1000).for_each(|turn| {
            world.command(keepers[turn % 3], ask_for_latest());
            world.run_for(SECOND / 50);
        });
        world.run_for(10 * SECOND);
        assert!(world.status(keepers[0]).stores < 5);
        let untrue = |it: &&Heard| matches!(it.reply, Reply::Page(Err(Refusal::Unreachable)));
        assert_eq!(world.replies().iter().filter(untrue).count(), 0, "seed {seed}");
    }
}

fn ask_for_latest() -> Command {
    let (topic, start, max_bytes) = (topic(0), Start::Latest, usize::MAX);
    Command::History { topic, start, limit: 50, max_bytes, partial: false }
}

/// The reader's node learns that the topic has chapters only once a fourth keeper has answered,
/// which leaves it no time for them.
#[test]
fn a_first_page_over_chapters_that_has_waited_for_a_fourth_keeper_says_so() {
    let mut causes = Set::default();
    for tenths in (0..60).step_by(3) {
        let mut settings =
            Settings { stores: 6, relays: 2, largest_chapter: 2000, ..Settings::default() };
        settings.wires.rtt = 300 * SECOND / 1000;
        let mut world = World::running(settings);
        let ([_, down @ .., _, _], [reader, writer]) =
            (keepers(&world), world.relays().try_into().unwrap());
        publish(&mut world, writer, 40);
        down.into_iter().for_each(|store| world.power_cut(store));
        let call = world.command(reader, ask_for_latest());
        world.run_for(tenths * SECOND / 10);
        world.start(down[0]);
        let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
        causes.extend(page.err());
    }
    assert_eq!(Vec::from_iter(causes), [Refusal::Unconfirmed]);
}
