//! One keeper cannot use up a fellow's memory, or its room for the others' streams.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use base::{NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use membership::View;
use mesh::frame::Upstream;
use mesh::{Core, Frame, Input, LinkId, Output};
use sim::{Node, Settings, World};

use super::callbacks::keepers;
use crate::{SECOND, topic};

const OWN_STREAM: u64 = 1 << 32;

#[derive(Default)]
struct Plan {
    /// How many to ask for at the next wake.
    burst: AtomicU64,
    sent: AtomicU64,
    started: AtomicU64,
    ended: AtomicBool,
}

/// Asks a fellow to be its witness for ever more topics that have the same keepers.
struct Greedy {
    fellow: NodeId,
    links: Vec<LinkId>,
    link: Option<LinkId>,
    view: View,
    plan: Arc<Plan>,
}

impl Filter for Greedy {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let plan = &self.plan;
        match input {
            Input::LinkUp { link, peer, .. } if peer == self.fellow => self.links.push(link),
            Input::Frame { frame: Frame::Item { stream: OWN_STREAM, seq, .. }, .. } => {
                plan.started.fetch_add((seq == 0).into(), Relaxed);
                return;
            }
            Input::Frame { frame: Frame::Ended { stream: OWN_STREAM, .. }, .. } => {
                return plan.ended.store(true, Relaxed);
            }
            Input::Wake if let Some(link) = self.link => {
                let mut topic = topic(0).id();
                for _ in 0..plan.burst.swap(0, Relaxed) {
                    topic.0[8..].copy_from_slice(&plan.sent.fetch_add(1, Relaxed).to_le_bytes());
                    let from = Upstream::Witness { view: self.view, eager: true };
                    let frame = Frame::Subscribe {
                        topic,
                        stream: OWN_STREAM,
                        from,
                        relayed: false,
                        pleads: false,
                        after: None,
                    };
                    pass.outward(Output::Send { link, frame });
                }
            }
            // Two that dial each other keep one link.
            Input::Frame { link, frame: Frame::Replica(_) } if self.links.contains(&link) => {
                self.link = Some(link)
            }
            _ => {}
        }
        pass.inward(input);
    }
}

/// Returns the feeds that started, and whether one was refused. Streams must work after that.
fn ask_for_feeds(bursts: usize) -> (u64, bool) {
    let mut world = World::new(Settings { relays: 0, ..Settings::default() });
    let view = world.setup(Node(0)).directory.group(topic(0).id().prefix()).view;
    let (keepers, plan) = (keepers(&world), Arc::<Plan>::default());
    let (fellow, shared) = (world.id(keepers[0]), plan.clone());
    let build = move |setup, now| {
        let greedy = Greedy { fellow, links: Vec::new(), link: None, view, plan: shared.clone() };
        filter(Box::new(Core::new(setup, now)), greedy)
    };
    world.set_build(keepers[1], Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    for _ in (0..bursts).take_while(|_| !plan.ended.load(Relaxed)) {
        plan.burst.store(5000, Relaxed);
        world.run_for(SECOND / 2);
    }
    world.run_for(30 * SECOND);
    let stream = world.subscribe(keepers[0], &topic(0), None).unwrap();
    world.publish(keepers[2], &topic(0), b"live").unwrap();
    world.run_for(2 * SECOND);
    assert_eq!(world.events(stream).len(), 1);
    (plan.started.load(Relaxed), plan.ended.load(Relaxed))
}

#[test]
fn a_fellow_cannot_open_feeds_without_end() {
    let (started, is_refused) = ask_for_feeds(300);
    assert!(started <= 1 << 19 && is_refused, "{started} feeds");
}

#[test]
fn a_fellow_gets_as_many_feeds_as_a_busy_root_needs() {
    let (started, is_refused) = ask_for_feeds(10);
    assert!(started >= 45_000 && !is_refused, "{started} feeds");
}
