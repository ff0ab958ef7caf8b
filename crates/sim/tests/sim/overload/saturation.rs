//! A whole network that is short of CPU. The simulator has no CPU time, so a wrapper models it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Map, Now};
use mesh::{Command, Core, Input, Lane, Machine, Output, Reply, Start};
use sim::{Node, Settings, World};

use crate::{SECOND, lossy, topic};

const TOPICS: usize = 200;
/// Requests a second.
const CAPACITY: u32 = 800;
/// What each frame costs the node that receives it.
const FRAME_TIME: Duration = Duration::from_millis(2);

/// What a shell can tell its core.
#[derive(Clone, Copy, PartialEq)]
enum Sees {
    /// The wait of each frame, as on busy links.
    Queues,
    /// Only that its round trips are long, as when links are quiet or the queue is outside the node.
    Lateness,
}

/// Handles one frame at a time, in order, and reports their waits as the real shell does.
struct SlowCpu {
    core: Core,
    sees: Sees,
    /// The mean wait of a round trip, if its other end is as slow.
    lateness: Duration,
    /// Each frame, with when it came and when it is done.
    queue: VecDeque<(Instant, Instant, Input)>,
}

impl Machine for SlowCpu {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        while let Some((came, _, input)) = self.queue.pop_front_if(|it| it.1 <= now.instant) {
            if let Input::Frame { link, .. } = input {
                let delay = (now.instant - came).saturating_sub(5 * FRAME_TIME);
                if self.sees == Sees::Queues {
                    for lane in [Lane::Ordinary, Lane::Hot] {
                        self.core.handle(now, Input::Delay { link: Some(link), lane, delay }, out);
                    }
                } else {
                    self.lateness = (15 * self.lateness + 2 * delay) / 16;
                    let delay =
                        if self.lateness > SECOND / 40 { self.lateness } else { Duration::ZERO };
                    self.core.handle(now, Input::Lateness { delay }, out);
                }
            }
            self.core.handle(now, input, out);
        }
        if let Input::Frame { .. } = input {
            let free = self.queue.back().map_or(now.instant, |last| last.1);
            self.queue.push_back((now.instant, free + FRAME_TIME, input));
        } else {
            self.core.handle(now, input, out);
        }
    }

    fn next_wake(&self) -> Instant {
        self.core.next_wake().min(self.queue.front().map_or(Instant::MAX, |first| first.1))
    }
}

struct Trial {
    world: World,
    nodes: Vec<Node>,
    rng: fastrand::Rng,
    /// When each unanswered request was made.
    asked: Map<mesh::Call, Instant>,
}

/// The answers that came in one stretch of time.
#[derive(Debug, Default)]
struct Tally {
    served: usize,
    refused: usize,
    slowest: Duration,
    hedges: u64,
}

impl Trial {
    fn new(sees: Sees) -> Self {
        let mut world = World::new(Settings { cells: Some(4), ..lossy(1, 12, 12) });
        let nodes: Vec<_> = world.nodes().collect();
        for &node in &nodes {
            let slow = move |setup, now| SlowCpu {
                core: Core::new(setup, now),
                sees,
                lateness: Duration::ZERO,
                queue: VecDeque::new(),
            };
            world.set_build(node, Arc::new(move |setup, now| Box::new(slow(setup, now))));
            world.start(node);
        }
        world.settle(60 * SECOND).unwrap();
        let mut rng = fastrand::Rng::with_seed(1);
        for number in (0..TOPICS).chain(0..TOPICS) {
            let subscribe = Command::Subscribe { topic: topic(number), after: None };
            world.command(nodes[rng.usize(..nodes.len())], subscribe);
        }
        world.run_for(10 * SECOND);
        Self { world, nodes, rng, asked: Map::default() }
    }

    /// Offers `per_s` requests a second, half of them publishes and half reads.
    fn offer(&mut self, per_s: u32, seconds: u32) -> Tally {
        let before = self.hedges();
        let mut tally = Tally::default();
        for _ in 0..per_s * seconds {
            let node = self.nodes[self.rng.usize(..self.nodes.len())];
            let topic = topic(self.rng.usize(..TOPICS));
            let call = if self.rng.bool() {
                self.world.send(node, &topic, b"load").0
            } else {
                let start = Start::Latest;
                self.world.command(
                    node,
                    Command::History {
                        topic,
                        start,
                        limit: 1,
                        max_bytes: usize::MAX,
                        partial: false,
                    },
                )
            };
            self.asked.insert(call, self.world.now());
            self.world.run_for(SECOND / per_s);
        }
        self.count(&mut tally);
        Tally { hedges: self.hedges() - before, ..tally }
    }

    fn count(&mut self, tally: &mut Tally) {
        for heard in self.world.replies() {
            let Some(asked) = self.asked.swap_remove(&heard.call) else { continue };
            let served = matches!(heard.reply, Reply::Published(Ok(_)) | Reply::Page(Ok(_)));
            *if served { &mut tally.served } else { &mut tally.refused } += 1;
            tally.slowest = tally.slowest.max(heard.at - asked);
        }
    }

    fn hedges(&mut self) -> u64 {
        self.world
            .statuses(&self.nodes)
            .iter()
            .map(|status| status.counters.hedges + status.counters.retries)
            .sum()
    }
}

#[test]
fn a_saturated_network_keeps_working_and_recovers_by_itself() {
    for load in [2, 5, 20] {
        let mut trial = Trial::new(Sees::Queues);
        let calm = trial.offer(CAPACITY / 2, 4);
        let [onset, flood] = [4, 8].map(|seconds| trial.offer(load * CAPACITY, seconds));
        let [ebb, after] = [3, 4].map(|seconds| trial.offer(CAPACITY / 4, seconds));
        println!("{load}x: {calm:?}\n{onset:?}\n{flood:?}\n{ebb:?}\n{after:?}");
        assert_eq!((calm.refused, after.refused), (0, 0));
        assert!(flood.served >= 8 * CAPACITY as usize * 9 / 10 && flood.hedges < 8 * 100);
        assert!([onset, flood, ebb].iter().all(|tally| tally.slowest < 5 * SECOND));
        assert!(after.slowest < SECOND);
    }
}

#[test]
fn queues_that_no_node_can_measure_bring_no_collapse() {
    for load in [2, 20] {
        let mut trial = Trial::new(Sees::Lateness);
        let calm = trial.offer(CAPACITY / 2, 4);
        let [_, flood] = [8, 8].map(|seconds| trial.offer(load * CAPACITY, seconds));
        let [_, after] = [4, 4].map(|seconds| trial.offer(CAPACITY / 4, seconds));
        println!("{load}x: {calm:?}\n{flood:?}\n{after:?}");
        assert_eq!((calm.refused, after.refused), (0, 0));
        assert!(flood.served >= 8 * CAPACITY as usize * 9 / 10);
    }
}
