//! Counts the publishes and whole pages that are refused while some stores are always down, and
//! checks every page that is served.
//!
//! `cargo run --release -p ledgerpost-sim --example outages -- --help`

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use base::{COPIES, Map, MessageId, Topic};
use clap::{Parser, ValueEnum};
use mesh::{Call, Command, Reply, Start};
use rayon::prelude::*;
use sim::{Node, Settings, Wires, World};

const TOPICS: usize = 4000;
/// The time between two publishes, and between two pages.
const STEP: Duration = Duration::from_millis(250);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 40)]
    stores: usize,
    /// How many are down at any time.
    #[arg(long, default_value_t = 4)]
    down: usize,
    /// The seconds from one outage's start to the next one's.
    #[arg(long, default_value_t = 45)]
    gap: u32,
    /// The seconds from a return until the next outage starts. One fewer is down meanwhile.
    #[arg(long, default_value_t = 0)]
    overlap: u32,
    #[arg(long, value_enum, default_value_t = End::Kill)]
    end: End,
    /// Any store that is down may be the next to return. Otherwise all outages are equally long.
    #[arg(long)]
    shuffled: bool,
    /// Outages in each network.
    #[arg(long, default_value_t = 50)]
    outages: usize,
    #[arg(long, default_value_t = 12)]
    networks: u64,
    /// The first network's.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum End {
    Kill,
    Stop,
    Reboot,
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Publish,
    Page,
}

/// By the keepers that were running when it was asked, and the refusal if there was one.
type Counts = BTreeMap<(Kind, usize, Option<String>), usize>;

struct Asked {
    topic: usize,
    running: usize,
    /// The message of a publish, or the last that a page must have.
    message: Option<MessageId>,
}

struct Run {
    world: World,
    rng: fastrand::Rng,
    asked: Map<Call, Asked>,
    /// The latest acknowledged message of each topic.
    latest: Map<usize, MessageId>,
    counts: Counts,
}

impl Run {
    fn load(&mut self, seconds: u32) {
        for _ in 0..u128::from(seconds) * 1000 / STEP.as_millis() {
            self.ask(Kind::Publish);
            self.ask(Kind::Page);
            self.world.run_for(STEP);
            self.hear();
        }
    }

    fn ask(&mut self, kind: Kind) {
        let (world, number) = (&mut self.world, self.rng.usize(..TOPICS));
        let topic = Topic::new(&format!("t{number}")).expect("the name is short");
        let node = self.rng.choice(world.relays()).expect("there are relays");
        let keepers = &world.setup(node).directory.group(topic.id().prefix()).keepers;
        let keepers = keepers.iter().filter_map(|id| world.node(*id));
        let running = keepers.filter(|it| world.is_running(*it)).count();
        let (call, message) = if kind == Kind::Publish {
            let (call, id) = world.send(node, &topic, b"m");
            (call, Some(id))
        } else {
            let (start, limit, max_bytes) = (Start::Latest, 50, usize::MAX);
            let command = Command::History { topic, start, limit, max_bytes, partial: false };
            (world.command(node, command), self.latest.get(&number).copied())
        };
        self.asked.insert(call, Asked { topic: number, running, message });
    }

    fn hear(&mut self) {
        for heard in self.world.replies() {
            let Asked { topic, running, message } =
                self.asked.swap_remove(&heard.call).expect("each is answered once");
            let (kind, refusal) = match heard.reply {
                Reply::Published(result) => {
                    self.latest.extend(message.filter(|_| result.is_ok()).map(|id| (topic, id)));
                    (Kind::Publish, result.err())
                }
                Reply::Page(result) => {
                    if let (Ok(page), Some(id)) = (&result, message) {
                        assert!(
                            page.messages.iter().any(|it| it.key.id == id),
                            "a page has a hole"
                        );
                    }
                    (Kind::Page, result.err())
                }
                other => panic!("nobody asked for {other:?}"),
            };
            let refusal = refusal.map(|it| format!("{it:?}"));
            *self.counts.entry((kind, running, refusal)).or_default() += 1;
        }
    }
}

fn run(args: &Args, seed: u64) -> Counts {
    let (stores, wires) = (args.stores, Wires { loss: 0.02, ..Wires::default() });
    let settings = Settings { seed, stores, relays: 2, wires, encode: false, ..<_>::default() };
    let (asked, latest, counts) = Default::default();
    let rng = fastrand::Rng::with_seed(seed);
    let mut run = Run { world: World::running(settings), rng, asked, latest, counts };
    let (mut down, mut rng) = (VecDeque::<Node>::new(), fastrand::Rng::with_seed(!seed));
    for outage in 0..args.down + args.outages {
        let up = run.world.stores().into_iter().filter(|it| !down.contains(it));
        let next = rng.choice(Vec::from_iter(up)).expect("most are up");
        if outage == args.down {
            run.counts.clear();
        }
        if outage >= args.down {
            let back = down.remove(if args.shuffled { rng.usize(..down.len()) } else { 0 });
            back.into_iter().for_each(|store| run.world.start(store));
        }
        run.load(args.overlap);
        match args.end {
            End::Kill => run.world.kill(next),
            End::Stop => run.world.stop(next),
            End::Reboot => run.world.shut_down(next),
            End::PowerCut => run.world.power_cut(next),
        }
        down.push_back(next);
        run.load(args.gap - args.overlap);
    }
    run.counts
}

fn main() {
    let args = Args::parse();
    let seeds = args.seed..args.seed + args.networks;
    let runs: Vec<_> = seeds.into_par_iter().map(|seed| run(&args, seed)).collect();
    let mut counts = Counts::new();
    runs.into_iter().flatten().for_each(|(key, n)| *counts.entry(key).or_default() += n);
    for kind in [Kind::Publish, Kind::Page] {
        let of_kind = || counts.iter().filter(|it| it.0.0 == kind);
        let refused = || of_kind().filter(|it| it.0.2.is_some());
        let all: usize = of_kind().map(|it| it.1).sum();
        let percent = |count: usize| 100.0 * count as f64 / all as f64;
        let total = percent(refused().map(|it| it.1).sum());
        let beside_three = percent(refused().filter(|it| it.0.1 >= COPIES).map(|it| it.1).sum());
        println!(
            "{kind:?}: {total:.2}% of {all} refused, {beside_three:.2}% with three keepers running"
        );
        for ((_, running, refusal), count) in refused() {
            let refusal = refusal.as_deref().unwrap_or_default();
            println!("  {:.3}%  {running} running  {refusal}", percent(*count));
        }
    }
}
