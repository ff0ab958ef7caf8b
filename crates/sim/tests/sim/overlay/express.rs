//! Proofs that go straight from the keepers to the origin.

use std::sync::Arc;
use std::time::Duration;

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::ExpressProof;
use mesh::{Core, Input};
use sim::{Settings, World};

use crate::{SECOND, topic};

/// What becomes of them on their way.
#[derive(Clone, Copy)]
enum Fate {
    Arrive,
    Lost,
    Forged,
    /// Only the first of each publish arrives, but three times.
    Repeated(u64),
}

impl Filter for Fate {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match (self, input) {
            (Self::Lost, Input::Express(_)) => {}
            (Self::Forged, Input::Express(it)) => {
                pass.inward(Input::Express(ExpressProof { proof: [7; 16].into(), ..it }))
            }
            (Self::Repeated(last), Input::Express(it)) => {
                let times = if std::mem::replace(last, it.id) == it.id { 0 } else { 3 };
                (0..times).for_each(|_| pass.inward(Input::Express(it)));
            }
            (_, input) => pass.inward(input),
        }
    }
}

/// How long the quickest and the slowest relayed publish take, at one-way trips of 20 to 22.5 ms.
fn relayed_ms(fate: Fate) -> (u128, u128) {
    let settings = Settings { cells: Some(4), stores: 48, relays: 8, ..Settings::default() };
    let mut world = World::new(settings);
    let origin = world.relays()[0];
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), fate);
    world.set_build(origin, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(30 * SECOND);
    let mut times = Vec::<Duration>::new();
    for number in 0..40 {
        let (hops, began) = (world.status(origin).counters.publish_hops, world.now());
        world.publish(origin, &topic(number), b"hello").unwrap();
        let took = world.now() - began;
        times.extend((world.status(origin).counters.publish_hops == hops + 2).then_some(took));
        world.run_for(SECOND);
    }
    world.run_for(600 * SECOND);
    // Three copies and a relay cost 13 units.
    let paid: u64 = world.peers(origin).iter().map(|it| it.gave).sum();
    assert!(times.len() > 10 && paid >= 13 * times.len() as u64, "{paid} for {}", times.len());
    times.sort();
    (times[0].as_millis(), times[times.len() - 1].as_millis())
}

#[test]
fn a_relayed_publish_takes_three_trips_and_its_relay_is_still_paid() {
    let (_, slowest) = relayed_ms(Fate::Arrive);
    assert!(slowest < 80, "{slowest} ms");
}

#[test]
fn without_three_true_ones_it_waits_for_its_relay_and_no_longer() {
    for fate in [Fate::Lost, Fate::Forged, Fate::Repeated(0)] {
        let (quickest, slowest) = relayed_ms(fate);
        assert!(quickest >= 80 && slowest < 110, "{quickest} to {slowest} ms");
    }
}
