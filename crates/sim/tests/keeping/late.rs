//! A keeper that was late for a read, and is needed after all.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Frame, Input, Reply, Start};
use sim::{Settings, World};

use crate::{SECOND, keepers, topic};

/// Requests wait while it `is_slow`.
struct Slow {
    is_slow: Arc<AtomicBool>,
    held: Vec<Input>,
}

impl Filter for Slow {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !self.is_slow.load(Relaxed) {
            self.held.drain(..).for_each(|input| pass.inward(input));
        } else if matches!(input, Input::Frame { frame: Frame::Request(_), .. }) {
            return self.held.push(input);
        }
        pass.inward(input);
    }
}

/// Three answer, and two are late. One of the three begins a new life and dies. The fourth answer
/// shows that life, so the page needs the fifth.
#[test]
fn a_page_asks_a_late_keeper_again_once_another_answer_proves_stale() {
    for seed in 0..4 {
        let mut world = World::new(Settings { seed, relays: 0, ..Settings::default() });
        let [restarted, fourth, fifth, reader, _] = keepers(&world)[..] else { unreachable!() };
        let switches = [fourth, fifth].map(|store| {
            let switch = Arc::new(AtomicBool::new(false));
            let is_slow = switch.clone();
            let slow = move || Slow { is_slow: is_slow.clone(), held: Vec::new() };
            let build = move |it, now| filter(Box::new(Core::new(it, now)), slow());
            world.set_build(store, Arc::new(build));
            switch
        });
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        world.publish(reader, &topic(0), b"m").unwrap();

        switches.iter().for_each(|it| it.store(true, Relaxed));
        let (topic, start, max_bytes) = (topic(0), Start::Latest, usize::MAX);
        let page = Command::History { topic, start, limit: 10, max_bytes, partial: false };
        let call = world.command(reader, page);
        world.run_for(SECOND / 2);
        world.power_cut(restarted);
        world.start(restarted);
        world.run_for(SECOND);
        world.kill(restarted);
        for switch in switches {
            switch.store(false, Relaxed);
            world.run_for(SECOND * 3 / 4);
        }
        let Reply::Page(page) = world.wait(call) else { unreachable!() };
        assert_eq!(page.map(|it| it.messages.len()), Ok(1), "seed {seed}");
    }
}
