//! Promise 3 on silent links: two nodes whose checkpoints differ meet again within ten seconds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use base::Now;
use lab::adversary::{Filter, Pass, filter};
use mesh::{Core, Frame, Input, LinkId, Output};
use sim::{Disk, Node, Settings, World};

use crate::{SECOND, lossy, offer, topic};

/// While it is set, countersignatures are saved and never leave.
#[derive(Clone, Default)]
struct Mute(Arc<AtomicBool>);

impl Filter for Mute {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let accepts = matches!(&output, Output::Send { frame: Frame::Ledger(note), .. }
            if matches!(**note, ledger::Note::Accept { .. }));
        if !(accepts && self.0.load(Ordering::Relaxed)) {
            pass.outward(output);
        }
    }
}

/// Keeps its links from falling silent, with frames that cost nothing.
struct Chatty(Vec<LinkId>);

impl Filter for Chatty {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Frame { link, frame: Frame::Place(_) } => self.0.push(link),
            Input::Wake => self.0.iter().for_each(|&link| {
                pass.outward(Output::Send { link, frame: Frame::Receipts(<_>::default()) })
            }),
            _ => {}
        }
        pass.inward(input);
    }
}

/// Ends once a store has saved checkpoints that its partners still wait for. Returns that store.
fn cut_short(mut settings: Settings) -> (World, Node) {
    settings.ledger.checkpoint_interval = SECOND;
    let (mut world, mute) = (World::new(settings), Mute::default());
    let store = world.stores().into_iter().max_by_key(|&it| world.id(it)).unwrap();
    let wrap = mute.clone();
    world.set_build(
        store,
        Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), wrap.clone())),
    );
    world.nodes().for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    mute.0.store(true, Ordering::Relaxed);
    for (number, relay) in world.relays().into_iter().step_by(40).enumerate() {
        world.publish(relay, &topic(number), b"hello").unwrap();
    }
    world.run_for(3 * SECOND);
    let nodes: Vec<_> = world.nodes().collect();
    assert!(world.disagreements(&nodes).len() >= 3);
    mute.0.store(false, Ordering::Relaxed);
    (world, store)
}

#[test]
fn a_slow_start_first_meets_those_whose_signature_the_power_cut_interrupted() {
    let (mut world, store) = cut_short(Settings { encode: false, ..lossy(1, 5, 500) });
    world.power_cut(store);
    world.run_for(SECOND / 10);
    // As on a core that 40 nodes share: greeting all partners takes half a minute.
    world.set_frame_time(store, SECOND / 20);
    world.start(store);
    assert_eq!(world.disagreements(&world.nodes().collect::<Vec<_>>()), []);
}

#[test]
fn a_lost_disk_gets_back_its_checkpoint_with_a_store_that_left_just_as_it_died() {
    let mut settings = Settings { encode: false, ..lossy(3, 12, 1) };
    settings.ledger.checkpoint_interval = SECOND;
    let mut world = World::new(settings);
    let relay = world.relays()[0];
    let leaver = world.stores().into_iter().skip(3).min_by_key(|&it| world.id(it)).unwrap();
    world.set_build(
        relay,
        Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Chatty(Vec::new()))),
    );
    world.nodes().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    offer(&mut world, &[relay], 20, 3 * SECOND);
    world.run_for(20 * SECOND);
    assert!(crate::account(&mut world, relay, leaver).checkpoint.is_some());
    world.command(leaver, mesh::Command::Leave);
    while !world.status(leaver).store.unwrap().replica.drained {
        world.run_for(SECOND / 100);
    }
    world.kill(relay);
    world.swap_disk(relay, Disk::default());
    world.setup_mut(relay).directory = <_>::default();
    world.run_for(90 * SECOND);
    world.start(relay);
    assert_eq!(world.disagreements(&world.nodes().collect::<Vec<_>>()), []);
}
