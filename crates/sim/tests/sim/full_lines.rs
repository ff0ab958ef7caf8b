//! Nobody is judged by work that still waits in a queue, and feigning one buys little.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use checker::workload::AdversaryKind;
use mesh::{Command, Core, Frame, Input, LinkId, Machine, Output, Start};
use sim::{Node, Settings, World};

use crate::{SECOND, account, topic};

const ONSET: Instant = Instant(20_000_000);
const RELAY: Node = Node(5);

/// From the [`ONSET`], holds some outputs back.
struct Queue {
    core: Box<dyn Machine>,
    holds: fn(&Output) -> bool,
    delay: Duration,
    held: VecDeque<(Instant, Output)>,
}

impl Machine for Queue {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let mut new = Vec::new();
        self.core.handle(now, input, &mut new);
        let held = new.extract_if(.., |it| now.instant >= ONSET && (self.holds)(it));
        self.held.extend(held.map(|it| (now.instant + self.delay, it)));
        out.extend(std::iter::from_fn(|| {
            Some(self.held.pop_front_if(|it| it.0 <= now.instant)?.1)
        }));
        out.append(&mut new);
    }

    fn next_wake(&self) -> Instant {
        self.core.next_wake().min(self.held.front().map_or(Instant::MAX, |first| first.0))
    }
}

fn queue(
    world: &mut World,
    node: Node,
    kind: Option<AdversaryKind>,
    delay: Duration,
    holds: fn(&Output) -> bool,
) {
    let build = move |setup, now| -> Box<dyn Machine> {
        let core = match kind {
            Some(kind) => checker::adversary::wrap(kind, Core::new(setup, now)),
            None => Box::new(Core::new(setup, now)),
        };
        Box::new(Queue { core, holds, delay, held: VecDeque::new() })
    };
    world.set_build(node, Arc::new(build));
}

/// The unchanged core, and one that does not spare its line, like a node on 0.3.0.
const HONEST: [Option<AdversaryKind>; 2] = [None, Some(AdversaryKind::Taker)];
const FREELOADER: Option<AdversaryKind> = Some(AdversaryKind::Freeloader);

fn start(world: &mut World) {
    world.nodes().for_each(|node| world.start(node));
    world.run_for(ONSET - Instant(0));
}

#[test]
fn a_reader_is_not_held_to_pages_that_wait_for_the_stores_uplink() {
    let mut world = World::new(Settings { stores: 5, relays: 1, ..Settings::default() });
    for store in world.stores() {
        queue(&mut world, store, None, 60 * SECOND, |it| {
            matches!(
                it,
                Output::Send { frame: Frame::Done { reading: Some(_), .. }, .. }
                    | Output::Fare { .. }
            )
        });
    }
    start(&mut world);
    (0..10).for_each(|_| _ = world.publish(Node(0), &topic(0), &[7; 20_000]).unwrap());
    for limit in 10..110 {
        let (topic, start, max_bytes) = (topic(0), Start::Latest, 1 << 20);
        world.command(RELAY, Command::History { topic, start, limit, max_bytes, partial: false });
        world.run_for(SECOND / 2);
        for store in world.stores() {
            let it = account(&mut world, store, RELAY);
            assert!(it.trusted && it.throttled_total + it.refused_total == 0, "{it:?}");
        }
    }
    let all: Vec<_> = world.stores().into_iter().map(|it| account(&mut world, it, RELAY)).collect();
    assert!(all.iter().all(|it| it.took == 0), "{all:?}");
    assert!(all.iter().any(|it| it.live.reserved > 1000), "{all:?}");
}

/// A relay's full line, through which it publishes twice a second.
#[derive(Clone, Copy)]
struct Line {
    delay: Duration,
    /// How slow the stores' transports find it.
    seen: Duration,
    message_bytes: usize,
    minutes: usize,
}

/// Its delay is longer than a relay waits for a keeper.
const LONG: Line =
    Line { delay: Duration::from_secs(6), seen: SECOND, message_bytes: 60_000, minutes: 3 };
const SHORT: Line =
    Line { delay: Duration::from_secs(3), seen: Duration::from_secs(3), minutes: 1, ..LONG };

/// Reports the relay's line as a store's transport would.
struct Gauge(NodeId, Option<LinkId>, Line);

impl Filter for Gauge {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        let Line { delay, seen, .. } = self.2;
        match input {
            Input::LinkUp { link, peer, .. } if peer == self.0 => self.1 = Some(link),
            Input::Frame { link, .. } if Some(link) == self.1 && now.instant >= ONSET + delay => {
                pass.inward(Input::Slow { link, delay: seen })
            }
            _ => {}
        }
        pass.inward(input);
    }
}

/// The most that the relay had taken from a store as it lost its trust, if it did.
fn taken_until_distrusted(kind: Option<AdversaryKind>, line: Line) -> Option<u64> {
    let mut world = World::new(Settings { stores: 5, relays: 1, ..Settings::default() });
    let relay = world.id(RELAY);
    for store in world.stores() {
        let build =
            move |setup, now| filter(Box::new(Core::new(setup, now)), Gauge(relay, None, line));
        world.set_build(store, Arc::new(build));
    }
    queue(&mut world, RELAY, kind, line.delay, |it| matches!(it, Output::Send { .. }));
    start(&mut world);
    let mut taken = [None; 5];
    for number in 0..120 * line.minutes {
        world.send(RELAY, &topic(number), &vec![7; line.message_bytes]);
        world.run_for(SECOND / 2);
        for (store, taken) in world.stores().into_iter().zip(&mut taken) {
            let it = account(&mut world, store, RELAY);
            *taken = taken.or((!it.trusted).then_some(it.took));
        }
    }
    taken.into_iter().flatten().max()
}

fn assert_keeps_its_standing(line: Line) {
    assert_eq!(HONEST.map(|kind| taken_until_distrusted(kind, line)), [None; 2], "it is held");
}

#[test]
fn a_relay_on_a_full_line_keeps_its_standing() {
    assert_keeps_its_standing(SHORT);
    assert_keeps_its_standing(Line { message_bytes: 5000, ..LONG });
}

#[test]
fn a_relay_on_a_full_line_keeps_its_standing_however_long_that_lasts() {
    assert_keeps_its_standing(Line { minutes: 10, ..SHORT });
}

/// Its excuse runs out, but it can still hand a probe back.
#[test]
fn a_relay_on_a_full_line_keeps_its_standing_however_much_it_takes() {
    assert_keeps_its_standing(LONG);
}

#[test]
fn a_freeloader_on_a_full_line_is_found_out() {
    let taken = taken_until_distrusted(FREELOADER, LONG);
    assert!(matches!(taken, Some(..32_000)), "{taken:?}");
}

#[test]
fn a_freeloader_is_found_out_as_soon_as_its_excuse_ends() {
    let taken = taken_until_distrusted(FREELOADER, SHORT);
    assert!(matches!(taken, Some(..20_000)), "it is judged after {taken:?}");
}

#[test]
fn a_relay_keeps_its_standing_however_slow_its_link_seems() {
    assert_keeps_its_standing(Line { seen: LONG.delay, ..LONG });
}

#[test]
fn a_freeloader_is_found_out_however_slow_its_link_seems() {
    let taken = taken_until_distrusted(FREELOADER, Line { seen: LONG.delay, ..LONG });
    assert!(taken.is_some(), "it is never judged");
}
