//! Topics that are about as fast as a subscriber's link.

use std::sync::Arc;
use std::time::Duration;

use base::{Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Lane, MAX_WIDE_PAGE, Output, Reply, Start};
use sim::{Settings, Wires, World};

use crate::{SECOND, outcomes, topic};

/// Reports a standing queue on every link that it sends deliveries over.
struct Jammed;

impl Filter for Jammed {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Item { .. } } = output {
            pass.inward(Input::Delay { link: Some(link), lane: Lane::Ordinary, delay: SECOND / 4 });
        }
        pass.outward(output);
    }
}

#[test]
fn a_subscriber_that_cannot_follow_slows_a_topic_down_only_to_the_free_rate() {
    for (megabytes, subscribed, slowed) in [(7, true, false), (30, false, false), (30, true, true)]
    {
        let mut world = World::new(Settings { stores: 3, relays: 2, ..Settings::default() });
        for store in world.stores() {
            world.set_build(
                store,
                Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Jammed)),
            );
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let [writer, reader] = world.relays().try_into().unwrap();
        if subscribed {
            world.subscribe(reader, &topic(0), None).unwrap();
        }
        let mut last_second = Vec::new();
        for _ in 0..4 {
            for _ in 0..50 * megabytes {
                world.send(writer, &topic(0), &[b'x'; 20_000]);
                world.run_for(SECOND / (50 * megabytes));
            }
            last_second = outcomes(&mut world, writer);
        }
        assert!(last_second.iter().all(|it| it.err().is_none_or(Refusal::is_for_load)));
        let served = last_second.iter().filter(|it| it.is_ok()).count() as u32 / 50;
        let expected = if slowed { 4..=15 } else { megabytes - 1..=megabytes };
        assert!(expected.contains(&served), "{served} of {megabytes} MB");
    }
}

/// What waits for the sweep would overflow, and start it again, before its first page has come.
#[test]
fn a_subscriber_goes_live_though_its_first_page_is_slower_than_its_room_fills() {
    let wires = Wires { rtt: SECOND, ..Wires::default() };
    let mut world = World::running(Settings { stores: 3, relays: 5, wires, ..Settings::default() });
    let [reader, writers @ ..]: [_; 5] = world.relays().try_into().unwrap();
    let after = Some(world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer);
    let (mut stream, mut sent) = (None, Vec::new());
    for step in 0..1400 {
        if step == 100 {
            let after = after.clone();
            stream = Some(world.command(reader, Command::Subscribe { topic: topic(0), after }));
        }
        sent.push(world.send(writers[step % 4], &topic(0), &[b'x'; 60_000]));
        world.run_for(SECOND / 200);
    }
    let stream = stream.unwrap();
    assert!(matches!(world.wait(stream), Reply::Subscribed(Ok(_))));
    let take = |world: &mut World| world.events(stream).into_iter().map(|it| it.message.key.id);
    let mut heard: Vec<_> = take(&mut world).collect();
    assert!(sent[1000..].iter().any(|it| heard.contains(&it.1)), "only {} so far", heard.len());
    world.run_for(60 * SECOND);
    heard.extend(take(&mut world));
    for (call, id) in sent {
        let acknowledged = matches!(world.wait(call), Reply::Published(Ok(_)));
        let times = heard.iter().filter(|it| **it == id).count();
        assert!((acknowledged.into()..=1).contains(&times));
    }
}

/// The new keeper lists 13 s of the topic, all of which the reader has had.
#[test]
fn a_wide_reader_that_changes_keepers_passes_over_what_it_has_had_in_stretches() {
    let mut world = World::running(Settings { stores: 3, relays: 1, ..Settings::default() });
    let relay = world.relays()[0];
    for _ in 0..1000 {
        (0..50).for_each(|_| _ = world.send(relay, &topic(0), b"hot"));
        world.run_for(Duration::from_millis(5));
    }
    world.run_for(SECOND);
    world.replies();
    // A store reads itself. The second waits a second for the first, which can then tell it all.
    let [first, second, _] = world.stores().try_into().unwrap();
    let start = Start::After(world.page(first, &topic(0), Start::Latest, 1).unwrap().newer);
    let read = Command::History {
        topic: topic(0),
        start,
        limit: MAX_WIDE_PAGE,
        max_bytes: usize::MAX,
        partial: false,
    };
    world.pause(first);
    let call = world.command(second, read);
    world.run_for(SECOND);
    world.resume(first);
    let began = world.now();
    let Reply::Page(Ok(mut page)) = world.wait(call) else { panic!("the read was refused") };
    while page.more {
        assert!(page.messages.is_empty());
        *page = world.page(second, &topic(0), Start::After(page.newer), MAX_WIDE_PAGE).unwrap();
    }
    assert!(world.now() - began < SECOND * 3 / 4, "{:?}", world.now() - began);
}
