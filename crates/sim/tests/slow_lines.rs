//! Work that is too large for a slow line is done in parts, and none of it in vain.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Now, Topic, codec};
use mesh::{Core, Input, Machine, Output, Reply, Start};
use sim::{Node, Settings, World};

const SECOND: Duration = Duration::from_secs(1);
const ONSET: Instant = Instant(60_000_000);
const USER: Node = Node(5);
const PACKET: usize = 1400;

/// From the [`ONSET`], its frames take turns at an uplink of so many bytes a second, a packet at a time.
struct Uplink {
    core: Core,
    rate: u32,
    /// With the bytes that each has yet to send.
    waiting: VecDeque<(usize, Output)>,
    free_at: Instant,
}

impl Machine for Uplink {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let mut outputs = Vec::new();
        self.core.handle(now, input, &mut outputs);
        for output in outputs {
            match &output {
                Output::Send { frame, .. } if now.instant >= ONSET => {
                    self.waiting.push_back((codec::encoded_len(frame), output))
                }
                _ => out.push(output),
            }
        }
        if let Some((left, output)) = self.waiting.pop_front_if(|_| self.free_at <= now.instant) {
            self.free_at = now.instant + SECOND * left.min(PACKET) as u32 / self.rate;
            match left > PACKET {
                true => self.waiting.push_back((left - PACKET, output)),
                false => out.push(output),
            }
        }
    }

    fn next_wake(&self) -> Instant {
        self.core.next_wake().min(self.waiting.front().map_or(Instant::MAX, |_| self.free_at))
    }
}

fn world(is_slow: impl Fn(&Node) -> bool, rate: u32) -> World {
    let mut world = World::new(Settings { seed: 1, stores: 5, relays: 2, ..Settings::default() });
    for node in world.nodes().filter(is_slow) {
        let slow = move |core| Uplink { core, rate, waiting: VecDeque::new(), free_at: ONSET };
        world.set_build(node, Arc::new(move |it, now| Box::new(slow(Core::new(it, now)))));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(20 * SECOND).unwrap();
    world
}

fn topic(number: usize) -> Topic {
    Topic::new(&format!("t{number}")).unwrap()
}

/// How many publishes of 20 kB are acknowledged in 45 s, if so many `senders` each keep one under way.
fn acknowledged(senders: usize) -> usize {
    let mut world = world(|node| *node == USER, 125_000);
    world.run_until(ONSET);
    let (mut idle, mut count, mut topics) = (senders, 0, 0..);
    while world.now() < ONSET + 45 * SECOND {
        for number in topics.by_ref().take(std::mem::take(&mut idle)) {
            world.send(USER, &topic(number), &[0; 20_000]);
        }
        world.run_for(SECOND / 20);
        for heard in world.replies() {
            if let Reply::Published(result) = heard.reply {
                (idle, count) = (idle + 1, count + usize::from(result.is_ok()));
            }
        }
    }
    count
}

#[test]
fn sixteen_senders_get_about_as_much_through_a_slow_line_as_one() {
    let [alone, together] = [1, 16].map(acknowledged);
    assert!(alone > 45 && 4 * together > 3 * alone, "{together}, and {alone} of one sender");
}

#[test]
fn a_stream_catches_up_from_keepers_with_slow_uplinks() {
    const COUNT: usize = 3000;
    for (rate, seconds) in [(125_000, 100), (40_000, 300)] {
        let mut world = world(|node| *node < USER, rate);
        let cursor = world.page(USER, &topic(0), Start::Latest, 1).unwrap().newer;
        for _ in 0..COUNT {
            world.send(Node(6), &topic(0), &[0; 1000]);
            world.run_for(SECOND / 100);
        }
        world.run_until(ONSET);
        let stream = world.subscribe(USER, &topic(0), Some(cursor)).unwrap();
        let mut count = 0;
        while count < COUNT && world.now() < ONSET + seconds * SECOND {
            world.run_for(SECOND);
            count += world.events(stream).len();
        }
        println!("{count} after {:?}", world.now() - ONSET);
        assert_eq!(count, COUNT, "at {rate} bytes a second");
    }
}
