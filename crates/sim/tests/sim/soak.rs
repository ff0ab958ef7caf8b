//! Honest nodes under loss, crashes and liars for a long time: nobody is throttled, and debts level off.
//!
//! The long run: `cargo test --release -p ledgerpost-sim soak -- --ignored --nocapture`.

use std::time::Duration;

use base::Map;
use checker::workload::AdversaryKind;
use mesh::{Command, Reply, Start};
use rayon::prelude::*;
use sim::{Node, Role, Settings, World};

use crate::{SECOND, lossy, topic};

const STORES: usize = 24;
const RELAYS: usize = 20;
const LIARS: usize = 3;
const TOPICS: usize = 200;
const SUBSCRIPTIONS: usize = 4;
/// Each period brings one crash, one burst of loss and one flash of traffic.
const PERIOD_S: u32 = 600;
const FLASH: usize = 200;
const FLASH_S: u32 = 3;

#[derive(Debug, Default)]
struct Totals {
    link_hours: f64,
    throttles: u64,
    deferrals: u64,
    acknowledged: u64,
    refused: u64,
    /// Periods that ended with an honest node distrusted, counted for each link.
    distrusted: u64,
    /// At the end of each period: what honest nodes owe each other in all, and the most on one link.
    debts: Vec<(i64, i64)>,
}

struct Soak {
    world: World,
    honest: Vec<Node>,
    rng: fastrand::Rng,
    totals: Totals,
    /// Each link's count of deferrals when it was last read.
    deferred: Map<(Node, Node), u64>,
}

impl Soak {
    fn new(seed: u64) -> Self {
        let mut settings =
            Settings { cells: Some(4), encode: false, ..lossy(seed, STORES, RELAYS) };
        (settings.retention, settings.log.scrub_bytes) = (3600 * SECOND, 0);
        let mut world = World::new(settings);
        let honest: Vec<Node> = world.nodes().collect();
        for _ in 0..LIARS {
            let liar = world.add(Role::Relay);
            world.set_build(liar, sim::adversary(AdversaryKind::Liar));
        }
        world.nodes().for_each(|node| world.start(node));
        world.run_for(30 * SECOND);
        let rng = fastrand::Rng::with_seed(seed);
        let mut soak =
            Self { world, honest, rng, totals: Totals::default(), deferred: Map::default() };
        soak.honest.clone().into_iter().for_each(|node| soak.subscribe(node));
        soak
    }

    /// Some numbers come up far more often than others.
    fn skewed(&mut self, count: usize) -> usize {
        (self.rng.f64().powi(3) * count as f64) as usize
    }

    fn subscribe(&mut self, node: Node) {
        for _ in 0..SUBSCRIPTIONS {
            let topic = topic(self.rng.usize(..TOPICS));
            self.world.command(node, Command::Subscribe { topic, after: None });
        }
    }

    fn publish(&mut self, node: Node) {
        let (topic, payload) = (topic(self.skewed(TOPICS)), vec![0; 50 + self.skewed(2_000)]);
        self.world.send(node, &topic, &payload);
    }

    fn run_period(&mut self) {
        let [crashed, lossy, flashing] = [(); 3].map(|()| *self.rng.choice(&self.honest).unwrap());
        let [crash, loss, flash] = [(); 3].map(|()| self.rng.u32(..PERIOD_S - 60));
        // One crash in four strikes a busy node, which has the most unsigned.
        let (crashed, crash) =
            if self.rng.u8(..4) == 0 { (flashing, flash + 2) } else { (crashed, crash) };
        let (restart, calm) = (crash + self.rng.u32(1..40), loss + self.rng.u32(1..30));
        for second in 0..PERIOD_S {
            if second == crash {
                self.count_throttles(&[crashed]);
                self.world.power_cut(crashed);
            } else if second == restart {
                self.world.start(crashed);
                self.subscribe(crashed);
            }
            self.world.set_loss(lossy, if (loss..calm).contains(&second) { 0.4 } else { 0.0 });
            let busy = STORES + RELAYS - 1 - self.skewed(STORES + RELAYS);
            self.publish(self.honest[busy]);
            if second % 4 == 0 {
                let (topic, start) = (topic(self.skewed(TOPICS)), Start::Latest);
                let read = Command::History {
                    topic,
                    start,
                    limit: 50,
                    max_bytes: usize::MAX,
                    partial: false,
                };
                self.world.command(self.honest[busy], read);
            }
            if (flash..flash + FLASH_S).contains(&second) {
                (0..FLASH).for_each(|_| self.publish(flashing));
            }
            self.world.run_for(SECOND);
        }
        for heard in self.world.replies() {
            self.totals.acknowledged += u64::from(matches!(heard.reply, Reply::Published(Ok(_))));
            self.totals.refused += u64::from(matches!(heard.reply, Reply::Published(Err(_))));
        }
        self.take_stock();
    }

    /// A crash may lose a node's counts, so they are read just before it too.
    fn count_throttles(&mut self, nodes: &[Node]) {
        let honest = self.world.by_id(&self.honest);
        self.world.visit_ledgers(nodes, &honest, |node, peer, report| {
            let throttles = report.throttled_total + report.refused_total;
            if throttles > 0 && self.totals.throttles == 0 {
                println!("{node} throttled {peer}: {report:?}");
            }
            self.totals.throttles += throttles;
            let last = self.deferred.insert((node, peer), report.deferred_total).unwrap_or(0);
            self.totals.deferrals += report.deferred_total.saturating_sub(last);
        });
    }

    fn take_stock(&mut self) {
        self.count_throttles(&self.honest.clone());
        let (totals, mut debt) = (&mut self.totals, (0, 0));
        self.world.visit_ledgers(&self.honest, &self.world.by_id(&self.honest), |_, _, report| {
            totals.link_hours += f64::from(u32::from(report.connected) * PERIOD_S) / 3600.0 / 2.0;
            totals.distrusted += u64::from(!report.trusted);
            debt = (debt.0 + report.live.exposure.max(0), debt.1.max(report.live.exposure));
        });
        totals.debts.push(debt);
    }
}

fn soak(seed: u64, span: Duration) -> Totals {
    let mut soak = Soak::new(seed);
    (0..span.as_secs() / u64::from(PERIOD_S)).for_each(|_| soak.run_period());
    soak.totals
}

#[test]
fn half_an_hour_of_trouble_throttles_nobody_honest() {
    let totals = soak(1, 1800 * SECOND);
    assert!(totals.link_hours > 100.0 && totals.acknowledged > 3_000, "{totals:?}");
    assert_eq!(totals.throttles, 0);
}

#[test]
#[ignore = "takes three hours of CPU"]
fn in_300_000_link_hours_nobody_honest_is_throttled_and_debts_level_off() {
    let days: Vec<Totals> =
        (0..32).into_par_iter().map(|seed| soak(seed, 86_400 * SECOND)).collect();
    let sum = |figure: fn(&Totals) -> u64| days.iter().map(figure).sum::<u64>();
    let (link_hours, throttles) = (sum(|day| day.link_hours as u64), sum(|day| day.throttles));
    let deferrals = sum(|day| day.deferrals);
    println!("{throttles} throttles and {deferrals} deferrals in {link_hours} link-hours");
    println!("{} publishes, {} refused", sum(|day| day.acknowledged), sum(|day| day.refused));
    println!("{} link-periods ended in distrust", sum(|day| day.distrusted));
    let at = |hour: usize| days.iter().map(move |day| day.debts[hour * 6 - 1]);
    let most = |hour| at(hour).map(|debt| debt.1).max().unwrap();
    for hour in [1, 2, 4, 8, 12, 18, 24] {
        let mean = at(hour).map(|debt| debt.0).sum::<i64>() / days.len() as i64;
        println!("hour {hour}: {mean} units owed in a network, at most {} on a link", most(hour));
    }
    assert!(link_hours >= 300_000 && throttles == 0);
    assert!(most(24) < ledger::Config::default().opening_limit as i64 / 4);
}
