//! Machines whose clocks stand still while they sleep, as a paused virtual machine's may.

use std::sync::Arc;

use base::{Instant, Now};
use mesh::{Command, Core, Input, Machine, Output, Reply, Start};
use sim::{Blocks, Build, Node, Settings, World};

use crate::readers::partial_page;
use crate::{SECOND, ids, topic};

/// Takes any long pause for a sleep.
struct Sleeper {
    core: Core,
    last: Instant,
    slept: u64,
}

impl Machine for Sleeper {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let last = std::mem::replace(&mut self.last, now.instant);
        if now.instant - last > 10 * SECOND {
            self.slept += now.instant.0 - last.0;
        }
        self.core.handle(Now { instant: Instant(now.instant.0 - self.slept), ..now }, input, out);
    }

    fn next_wake(&self) -> Instant {
        Instant(self.core.next_wake().0.saturating_add(self.slept))
    }
}

pub fn sleeper() -> Build {
    Arc::new(|setup, now: Now| {
        Box::new(Sleeper { core: Core::new(setup, now), last: now.instant, slept: 0 })
    })
}

/// Three of five keepers sleep, and a reader takes its first cursor from the two of these ranks. The
/// three wake before their network does, and acknowledge a message by their old clock. Returns whether
/// the cursor, a stream from it, and a stream from before the sleep give that.
fn readers_get_what_woken_keepers_took(
    seed: u64,
    awake: [usize; 2],
    meanwhile: impl Fn(&mut World, [Node; 2]),
) -> [bool; 3] {
    let mut world = World::new(Settings { seed, stores: 5, relays: 0, ..Settings::default() });
    let keepers = world.setup(Node(0)).directory.group(topic(0).id().prefix()).keepers.clone();
    let awake @ [reader, _] = awake.map(|rank| world.node(keepers[rank]).unwrap());
    let sleepers: Vec<_> =
        keepers.iter().filter_map(|&id| world.node(id)).filter(|it| !awake.contains(it)).collect();
    sleepers.iter().for_each(|&store| world.set_build(store, sleeper()));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let earlier = world.subscribe(reader, &topic(0), None).unwrap();
    let late = world.seal(sleepers[0], world.now(), &topic(0), b"stamped before the sleep");
    world.run_for(SECOND);
    world.publish(reader, &topic(0), b"the latest").unwrap();

    let cut = world.partition(&sleepers, Blocks::Both);
    sleepers.iter().for_each(|&store| world.pause(store));
    meanwhile(&mut world, awake);
    assert!(world.publish(reader, &topic(0), b"dated by the two alone").is_err());
    let page = partial_page(&mut world, reader, Start::Latest, 1).unwrap();
    assert!(!page.complete);
    sleepers.iter().for_each(|&store| world.resume(store));
    let call = world.command(sleepers[0], Command::Publish(late.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.heal(cut);
    world.run_for(30 * SECOND);

    let resumed = world.subscribe(reader, &topic(0), Some(page.newer.clone())).unwrap();
    let onward = world.page(reader, &topic(0), Start::After(page.newer), 50).unwrap();
    assert!(!onward.more);
    world.run_for(30 * SECOND);
    let mut has_it = |stream| world.events(stream).iter().any(|it| it.message.key == late.key());
    [ids(&onward.messages).contains(&late.id()), has_it(resumed), has_it(earlier)]
}

#[test]
fn cursors_and_streams_miss_nothing_that_woken_keepers_date_by_a_stale_clock() {
    let cases = [[0, 1], [0, 4], [3, 4]].into_iter().flat_map(|it| [(it, 30), (it, 120)]);
    let got = (0..).zip(cases).map(|(seed, (awake, seconds))| {
        readers_get_what_woken_keepers_took(seed, awake, |world, _| world.run_for(seconds * SECOND))
    });
    assert_eq!(got.collect::<Vec<_>>(), [[true; 3]; 6]);
}

/// One of the two copies a failed publish from the other, which moves its mark beyond the sleepers' horizons.
#[test]
fn a_first_cursor_misses_nothing_from_three_keepers_that_slept_for_seven_minutes() {
    let meanwhile = |world: &mut World, [reader, other]: [Node; 2]| {
        let apart = world.sever(&[reader], &[other]);
        let (_, failed) = world.send(other, &topic(0), b"on one keeper");
        world.run_for(390 * SECOND);
        world.heal(apart);
        world.run_for(30 * SECOND);
        assert!(world.disk(reader).messages().contains(&failed));
    };
    let got =
        [[0, 1], [0, 4], [3, 4]].map(|it| readers_get_what_woken_keepers_took(0, it, meanwhile));
    assert_eq!(got, [[true; 3]; 3], "a reader misses the message");
}
