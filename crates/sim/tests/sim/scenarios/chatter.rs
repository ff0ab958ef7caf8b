//! What stores say to one another while nothing is wrong. `STORES=600` gives the full figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::{Core, Frame, Output};
use sim::{Settings, World};

use crate::{SECOND, lossy, topic};

/// Counts beats, and the notes of repair.
struct Tally(Arc<[AtomicU32; 2]>);

impl Filter for Tally {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Replica(note), .. } = &output {
            self.0[usize::from(!note.is_beat())].fetch_add(1, Relaxed);
        }
        pass.outward(output);
    }
}

#[test]
fn a_store_sends_less_than_a_note_a_second_at_rest_and_under_sparse_load() {
    let stores: usize = std::env::var("STORES").map_or(24, |it| it.parse().unwrap());
    let mut world = World::new(Settings { encode: false, ..lossy(1, stores, 8) });
    let (counts, relays) = (Arc::<[AtomicU32; 2]>::default(), world.relays());
    for store in world.stores() {
        let counts = counts.clone();
        let build =
            move |setup, now| filter(Box::new(Core::new(setup, now)), Tally(counts.clone()));
        world.set_build(store, Arc::new(build));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(20 * SECOND);

    // The target has 10,000 publishes a second on 6,000 stores.
    for (per_s, seconds, most) in [(0, 600, 0.6), (stores * 5 / 3, 60, 1.0)] {
        counts.iter().for_each(|count| count.store(0, Relaxed));
        for number in 0..per_s * seconds {
            world.send(relays[number % relays.len()], &topic(number), b"m");
            world.run_for(SECOND / per_s as u32);
        }
        world.run_for(SECOND * if per_s == 0 { seconds as u32 } else { 0 });
        let [beats, repair] =
            counts.each_ref().map(|it| f64::from(it.load(Relaxed)) / (stores * seconds) as f64);
        println!("{per_s} publishes/s: {beats:.2} beats and {repair:.2} notes a store and second");
        assert!(beats + repair < most);
    }
}
