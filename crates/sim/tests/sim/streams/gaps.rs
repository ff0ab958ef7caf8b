//! What a death costs the streams that outlive it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Question, Request, Upstream, Work};
use mesh::{Core, Frame, Output, Start};
use sim::{Settings, World};

use super::chat;
use super::lateness::{Kind, root};
use crate::{SECOND, lossy, topic};

struct Counter(Kind, Arc<AtomicUsize>);

impl Filter for Counter {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let counts = matches!(&output, Output::Send { frame, .. } if self.0(frame));
        self.1.fetch_add(counts.into(), Relaxed);
        pass.outward(output);
    }
}

fn counting(settings: Settings, kind: Kind) -> (World, Arc<AtomicUsize>) {
    let (mut world, count) = (World::new(settings), Arc::<AtomicUsize>::default());
    for node in world.nodes() {
        let count = count.clone();
        let build =
            move |setup, now| filter(Box::new(Core::new(setup, now)), Counter(kind, count.clone()));
        world.set_build(node, Arc::new(build));
        world.start(node);
    }
    world.settle(60 * SECOND).unwrap();
    (world, count)
}

#[test]
fn subscribers_whose_root_dies_get_their_gap_in_order_without_reading_history() {
    let scans: Kind = |frame| {
        matches!(frame, Frame::Request(Request { work: Work::Read(read), .. })
            if matches!(read.question, Question::Scan { .. }))
    };
    // A few find a new root, which reads its disk. A crowd has other roots already.
    for (seed, readers) in [(1, 3), (2, 3), (3, 40)] {
        let settings = Settings { cells: Some(2), ..lossy(seed, 20, 1 + readers) };
        let (mut world, scans) = counting(settings, scans);
        let (writer, readers) = (world.relays()[0], world.relays().split_off(1));
        let streams: Vec<_> =
            readers.iter().map(|&it| world.subscribe(it, &topic(0), None).unwrap()).collect();
        // Each reads once, to learn the retention.
        world.run_for(13 * SECOND);
        let mut sent = chat(&mut world, &[writer], 22);
        scans.store(0, Relaxed);
        world.power_cut(root(&world, 0));
        sent.extend(chat(&mut world, &[writer], 12));
        assert_eq!(scans.load(Relaxed), 0, "seed {seed}");
        for stream in streams {
            let events = world.events(stream);
            assert!(events.iter().map(|it| &it.message.key.id).eq(&sent), "seed {seed}");
            let after = Start::After(events.last().unwrap().cursor.clone());
            assert!(world.page(writer, &topic(0), after, 50).unwrap().messages.is_empty());
        }
    }
}

#[test]
fn a_root_keeps_its_witnesses_when_a_machine_full_of_its_neighbours_stops() {
    let asks = |it: &Frame| matches!(it, Frame::Subscribe { from: Upstream::Witness { .. }, .. });
    let wires = sim::Wires { jitter: Default::default(), ..Default::default() };
    let (mut world, asked) = counting(Settings { relays: 8, wires, ..Settings::default() }, asks);
    let reader = world.relays()[0];
    world.subscribe(reader, &topic(0), None).unwrap();
    world.publish(reader, &topic(0), b"hello").unwrap();
    world.relays().into_iter().skip(1).for_each(|relay| world.stop(relay));
    world.run_for(5 * SECOND);
    assert_eq!(asked.load(Relaxed), 4);
}
