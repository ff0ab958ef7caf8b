//! A reader who comes between two tries gets the retry, however the first try came and whatever then fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::Record;
use checker::adversary::filter;
use mesh::{Command, Core, FeedPolicy, Reply};
use sim::{Blocks, Node, Settings, World};

use super::joiners::{catch_up, share};
use crate::readers::keepers;
use crate::readers::repeats::Queueing;
use crate::{SECOND, lossy, topic};

/// What strikes as the retry leaves, for 20 s.
#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    ReaderIsCutOff,
    Dies(usize),
    ReachesOnlyTheReader(usize),
}

#[derive(Debug)]
struct Plan {
    seed: u64,
    has_feed: bool,
    /// The newcomer joins a stream that was there before the first try.
    is_shared: bool,
    /// That stream is cut off during the first try, and so may read it from history.
    misses_first_try: bool,
    /// For each keeper that is late: how many milliseconds before the newcomer it gets the failed try, if ever.
    late: Vec<(usize, Option<u32>)>,
    /// From the last failure to the newcomer, and from then to the retry.
    pauses_ms: (u32, u32),
    failures: usize,
    fault: Fault,
}

impl Plan {
    fn draw(seed: u64) -> Self {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut ranks = [0, 1, 2, 3, 4];
        rng.shuffle(&mut ranks);
        let late = ranks[..rng.usize(3..=5)].iter();
        let late = late.map(|&rank| (rank, (rng.u8(..4) > 0).then(|| rng.u32(..4000)))).collect();
        let faults = [
            Fault::None,
            Fault::ReaderIsCutOff,
            Fault::Dies(rng.usize(..3)),
            Fault::ReachesOnlyTheReader(rng.usize(..3)),
        ];
        Self {
            seed,
            has_feed: rng.u8(..4) > 0,
            is_shared: rng.bool(),
            misses_first_try: rng.bool(),
            late,
            pauses_ms: (rng.u32(5600..9000), [0, rng.u32(..1000), rng.u32(..6000)][rng.usize(..3)]),
            failures: rng.usize(1..3),
            fault: faults[rng.usize(..4)],
        }
    }

    /// A network, and for each keeper the switch that has its publishes queue.
    fn start(&self) -> (World, Vec<Arc<AtomicBool>>) {
        let spare = if self.has_feed { FeedPolicy::default().spare } else { 0 };
        let feeds = FeedPolicy { spare, ..FeedPolicy::default() };
        let mut world = World::new(Settings { feeds, ..lossy(self.seed, 5, 2) });
        let switches = keepers(&world).into_iter().map(|keeper| {
            let switch = Arc::<AtomicBool>::default();
            let shared = switch.clone();
            let queue = move || Queueing(shared.clone(), Vec::new());
            let build = move |it, now| filter(Box::new(Core::new(it, now)), queue());
            world.set_build(keeper, Arc::new(build));
            switch
        });
        let switches = switches.collect();
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        world.run_for(15 * SECOND);
        (world, switches)
    }

    /// Whether the newcomer gets the retry. `None` if it is refused, or that fails.
    fn run(&self) -> Option<bool> {
        let (mut world, switches) = self.start();
        let (writer, reader, keepers) = (world.relays()[0], world.relays()[1], keepers(&world));
        self.is_shared.then(|| share(&mut world, reader));
        let record = world.seal(writer, world.now(), &topic(0), b"retried");

        self.late.iter().for_each(|it| switches[it.0].store(true, Relaxed));
        let cut = self.misses_first_try.then(|| world.partition(&[reader], Blocks::Both));
        (0..self.failures).for_each(|_| assert!(!is_acknowledged(&mut world, writer, &record)));
        cut.into_iter().for_each(|cut| world.heal(cut));
        for tenths_left in (0..self.pauses_ms.0 / 100).rev() {
            let due = self.late.iter().filter(|it| it.1.map(|ms| ms / 100) == Some(tenths_left));
            due.for_each(|it| switches[it.0].store(false, Relaxed));
            world.run_for(SECOND / 10);
        }

        (!self.is_shared).then(|| share(&mut world, reader));
        catch_up(&mut world, reader).ok()?;
        world.run_for(SECOND * self.pauses_ms.1 / 1000);
        switches.iter().for_each(|it| it.store(false, Relaxed));
        let cut = match self.fault {
            Fault::None | Fault::Dies(_) => None,
            Fault::ReaderIsCutOff => Some(world.partition(&[reader], Blocks::Both)),
            Fault::ReachesOnlyTheReader(rank) => {
                let others = world.nodes().filter(|it| ![keepers[rank], reader].contains(it));
                Some(world.sever(&[keepers[rank]], &others.collect::<Vec<_>>()))
            }
        };
        if let Fault::Dies(rank) = self.fault {
            world.kill(keepers[rank]);
        }
        is_acknowledged(&mut world, writer, &record).then_some(())?;
        world.run_for(20 * SECOND);
        cut.into_iter().for_each(|cut| world.heal(cut));
        world.run_for(60 * SECOND);
        Some(gives(&mut world, &record))
    }
}

fn is_acknowledged(world: &mut World, writer: Node, record: &Record) -> bool {
    let call = world.command(writer, Command::Publish(record.clone()));
    matches!(world.wait(call), Reply::Published(Ok(_)))
}

/// Whether a stream has given `record` to its last newcomer.
fn gives(world: &mut World, record: &Record) -> bool {
    world.replies().into_iter().any(|heard| match heard.reply {
        Reply::Event(event) | Reply::Again { event, .. } => event.message.key == record.key(),
        _ => false,
    })
}

/// `FIRST` and `SEEDS` choose others.
#[test]
fn a_newcomer_gets_the_retry_however_the_failed_try_came_and_whatever_fails_then() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let plans = (number("FIRST", 0)..).take(number("SEEDS", 120) as usize).map(Plan::draw);
    let all = plans.map(|plan| (plan.run(), plan)).collect::<Vec<_>>();
    let missed: Vec<_> = all.iter().filter(|it| it.0 == Some(false)).map(|it| &it.1).collect();
    assert!(missed.is_empty(), "{} of {} miss the retry: {missed:?}", missed.len(), all.len());
    assert!(
        2 * all.iter().filter(|it| it.0.is_some()).count() > all.len(),
        "most did not get so far"
    );
}

/// Its witnesses report the retry only later.
#[test]
fn a_newcomer_gets_no_retry_that_was_acknowledged_before_it_came() {
    for (seed, pause_ms) in (0..).zip([0, 300, 1000, 4000, 9000, 14_000]) {
        for is_shared in [false, true] {
            let (mut world, switches) = Plan { has_feed: true, ..Plan::draw(seed) }.start();
            let (writer, reader) = (world.relays()[0], world.relays()[1]);
            match is_shared {
                true => share(&mut world, reader),
                false => _ = world.subscribe(writer, &topic(0), None).unwrap(),
            }
            let record = world.seal(writer, world.now(), &topic(0), b"retried");
            switches[2..].iter().for_each(|it| it.store(true, Relaxed));
            assert!(!is_acknowledged(&mut world, writer, &record));
            switches.iter().for_each(|it| it.store(false, Relaxed));
            assert!(is_acknowledged(&mut world, writer, &record));
            world.run_for(SECOND * pause_ms / 1000);
            (!is_shared).then(|| share(&mut world, reader));
            catch_up(&mut world, reader).unwrap();
            world.replies();
            world.publish(writer, &topic(0), b"next").unwrap();
            world.run_for(20 * SECOND);
            world.publish(writer, &topic(0), b"last").unwrap();
            world.run_for(20 * SECOND);
            assert!(!gives(&mut world, &record), "after {pause_ms} ms, shared: {is_shared}");
        }
    }
}
