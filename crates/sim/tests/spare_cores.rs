//! Pages whose records are opened outside the core.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{Draft, Identity, Key, Now, Stamp, Topic};
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Cursor, Input, Output, Reply, Start};
use sim::{Settings, World};

struct CountOpens(Arc<AtomicUsize>);

impl Filter for CountOpens {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        self.0.fetch_add(matches!(output, Output::Open(_)).into(), Relaxed);
        pass.outward(output);
    }
}

/// Reads so many `pages` at once from a topic with a forged message. Returns how many were handed over.
fn handed_over(spare_cores: usize, pages: usize) -> usize {
    let mut world = World::new(Settings { stores: 5, relays: 2, ..Settings::default() });
    let ([writer, reader], opens) = (world.relays().try_into().unwrap(), Arc::default());
    let shared = Arc::clone(&opens);
    let core = |setup, now| Box::new(Core::new(setup, now));
    let build = move |setup, now| filter(core(setup, now), CountOpens(Arc::clone(&shared)));
    world.set_build(reader, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(Duration::from_secs(60)).unwrap();
    world.inject(reader, world.now(), Input::SpareCores(spare_cores));

    let topic = Topic::new("t").unwrap();
    for number in 0..30 {
        world.publish(writer, &topic, &[number]).unwrap();
        if number == 10 {
            let (origin, sent_at) = (world.id(writer), world.wall(writer, world.now()));
            let draft = Draft { origin, sent_at, salt: 0, sender: "user", payload: &[99] };
            let forged = topic.seal(draft, &Identity::from_seed([9; 32])).unwrap();
            let call = world.command(writer, Command::Publish(forged));
            assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
        }
    }
    let read = |_| {
        // The latest page would come from the cache.
        let start = Start::Before(Cursor::at(topic.id(), Key::first_at(Stamp::MAX)));
        let (topic, max_bytes) = (topic.clone(), usize::MAX);
        world.command(
            reader,
            Command::History { topic, start, limit: 50, max_bytes, partial: false },
        )
    };
    for call in (0..pages).map(read).collect::<Vec<_>>() {
        let Reply::Page(page) = world.wait(call) else { panic!("no page") };
        assert!(page.unwrap().messages.iter().map(|it| it.payload[0]).eq(0..30));
    }
    opens.load(Relaxed)
}

#[test]
fn pages_that_spare_cores_open_have_every_message_and_no_forgery() {
    assert!(handed_over(2, 40) > 0);
}

#[test]
fn the_core_opens_a_few_pages_itself_and_on_one_core_all() {
    assert_eq!([handed_over(2, 3), handed_over(0, 40)], [0, 0]);
}
