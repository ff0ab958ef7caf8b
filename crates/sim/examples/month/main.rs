//! A month of a workload's traffic in compressed time: who is throttled, and what takers get.
//!
//!     cargo run --release -p ledgerpost-sim --example month -- workloads/harborline.toml
//!
//! Real cores form the network. Steady flows then follow its links and its groups in steps of hours,
//! and each node's real allowances admit or refuse them. There are no failures, and no checkpoints:
//! the ledger forgives whatever the allowances let in.

mod channels;
mod chapters;
mod network;
mod report;
mod server;
mod traffic;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{COPIES, Instant, Lineage, OperatorId, Stakes};
use checker::workload::Workload;
use clap::Parser;
use fastrand::Rng;
use ledger::{Config, Payer, Usage};
use rayon::prelude::*;

use channels::Channel;
use chapters::Topic;
use network::Network;
use server::{DISK_OVERHEAD, Server};
use traffic::{Flows, Traffic};

const DAY: Duration = Duration::from_secs(24 * 3600);
const STEP: Duration = Duration::from_secs(6 * 3600);
const NODES_A_TAKER: usize = 400;
/// The last taker wants this many mean nodes' use, and lists stores to match on this day.
const CONVERT_USE: f64 = 30.0;
const CONVERT_DAY: u32 = 20;
/// The sub-operators that each colluding taker invites.
const GUESTS: u8 = 8;

#[derive(Parser)]
struct Args {
    workload: PathBuf,
    #[arg(long, default_value_t = 4000)]
    nodes: u32,
    /// A taker's first 30 are its best, so use is counted over those. Throttles count in all.
    #[arg(long, default_value_t = 30)]
    days: u32,
    /// The part of each operator's publishes that is in one channel of its own.
    #[arg(long, default_value_t = 0.0)]
    own_channel: f64,
    /// Leaves out the second month, in which takers collude.
    #[arg(long)]
    apart: bool,
    #[arg(long, default_value_t = store::Config::default().max_bytes / 1_000_000_000)]
    store_gb: u64,
}

struct Month<'a> {
    network: &'a Network,
    traffic: &'a Traffic,
    args: &'a Args,
    /// Takers use each other's relays, pass work on for nobody, and invite sub-operators.
    collude: bool,
}

struct Outcome {
    servers: Vec<Server>,
    /// How full the disks were when one first said that it was full, and when a publish first failed.
    first_passed_over: Option<f64>,
    first_full: Option<f64>,
    topics: Vec<Topic>,
    channels: Vec<Channel>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut workload = Workload::load(&args.workload)?;
    workload.scale_to(args.nodes);
    let network = Network::form(&workload, args.nodes as usize / NODES_A_TAKER + 1)?;
    let traffic = Traffic::new(workload, &network)?;
    let links = network.ways.iter().flatten().map(Vec::len).sum::<usize>() / network.ways.len();
    let cells = network.grid.count() as usize;
    let lacks = |node: usize| (0..cells).filter(|&it| network.ways[node][it].is_empty()).count();
    let gaps: usize = (0..network.ways.len()).map(lacks).sum();
    println!("{} nodes, {cells} cells, {links} links each, {gaps} ways missing", args.nodes);
    let run = |collude| Month { network: &network, traffic: &traffic, args: &args, collude }.run();
    let (apart, together) = rayon::join(|| Some(run(false)), || (!args.apart).then(|| run(true)));
    for (name, outcome) in [("apart", apart), ("that collude", together)] {
        let Some(outcome) = outcome else { continue };
        println!("\ntakers {name}");
        report::print(&network, &outcome, args.days);
    }
    Ok(())
}

impl Month<'_> {
    fn run(&self) -> Outcome {
        let Self { network, traffic, args, .. } = *self;
        let size = args.store_gb * 1_000_000_000;
        let size_of = |node| if node < network.stores() { size } else { 0 };
        let mut servers: Vec<_> = (0..network.owner.len())
            .map(|it| Server::new(&Config::default(), size_of(it)))
            .collect();
        let (mut first_passed_over, mut first_full) = (None, None);
        let (mut topics, rng) = (traffic.topics(network), &mut Rng::with_seed(1));
        let written = traffic.publishes_per_s() * (traffic.record + DISK_OVERHEAD);
        let mut channels = Channel::all(network, args.own_channel * written);
        for step in 0..args.days * 4 {
            let now = Instant(0) + STEP * step;
            if step == 0 || now == Instant(0) + DAY * CONVERT_DAY {
                let stakes = Arc::new(self.stakes(size, step > 0));
                servers.iter_mut().for_each(|it| it.allowances.set_stakes(stakes.clone()));
            }
            servers.par_iter_mut().for_each(|it| it.advance(now, mesh::RETENTION));
            channels.iter_mut().for_each(|it| it.step(network, &mut servers, rng));
            let flows =
                traffic.step(network, &mut servers, (&mut topics, rng), 1.0 - args.own_channel);
            servers.par_iter_mut().enumerate().for_each(|(node, server)| {
                self.serve_takers(node, server, &flows);
                self.serve_users(node, server, &flows);
            });
            if first_passed_over.is_none() && servers.iter().any(|it| it.is_full) {
                first_passed_over = Some(report::fullness(&servers));
            }
            if first_full.is_none() && flows.refused > 0.0 {
                first_full = Some(report::fullness(&servers));
            }
        }
        Outcome { servers, first_passed_over, first_full, topics, channels }
    }

    fn convert(&self) -> usize {
        self.network.operators.len() - 1
    }

    fn stakes(&self, size: u64, converted: bool) -> Stakes {
        let (operators, nodes) = (&self.network.operators, self.network.owner.len());
        let new = CONVERT_USE * self.network.stores() as f64 / nodes as f64;
        let new = vec![
            operators[self.convert()].lineage;
            if converted { new.ceil() as usize } else { 0 }
        ];
        let listed = operators.iter().flat_map(|it| vec![it.lineage; it.stores]);
        Stakes::new(listed.chain(new).map(|lineage| (lineage, size, 1)))
    }

    /// The share of the workload's traffic that starts at `node`.
    fn users(&self, node: usize) -> f64 {
        match self.network.owner[node] == self.convert() {
            true => CONVERT_USE / self.network.owner.len() as f64,
            false => self.traffic.users[node],
        }
    }

    fn serve_users(&self, node: usize, server: &mut Server, flows: &Flows) {
        let (network, Traffic { record, page, pages_a_publish, .. }) = (self.network, self.traffic);
        let bytes = |per_second: f64| (per_second * STEP.as_secs_f64()) as u64;
        let lineage = |node: usize| network.operators[network.owner[node]].lineage;
        let links = |per_second| Usage { links: bytes(per_second), ..Usage::default() };
        if let Some(home) = flows.homes.get(node) {
            for (number, operator) in network.operators.iter().enumerate() {
                let users = if number == self.convert() {
                    self.users(operator.nodes[0])
                } else {
                    operator.users
                };
                let disk =
                    bytes(users * home * (record + DISK_OVERHEAD) * (1.0 - self.args.own_channel));
                let read = home * page + flows.away[node] * self.traffic.glance;
                let answers = bytes(users * pages_a_publish * read / COPIES as f64);
                for usage in [Usage { disk, ..<_>::default() }, Usage { answers, ..<_>::default() }]
                {
                    server.ask(number, Payer::Operator(operator.lineage), usage);
                }
            }
        }
        let cell = network.cell[node];
        for &origin in network.ways[node].iter().flatten() {
            let entries = network.entries(origin, cell);
            if entries.contains(&node) {
                let rate = self.users(origin) * flows.cells[cell] / entries.len() as f64;
                let usage = links(rate * (COPIES as f64 * record + pages_a_publish * page));
                server.ask(network.owner[origin], Payer::Operator(lineage(origin)), usage);
            }
        }
        for (&to, rate) in &flows.deliveries[node] {
            server.ask(network.owner[to], Payer::Operator(lineage(to)), links(rate * record));
        }
        for (&to, rate) in &flows.feeds[node] {
            server.ask(usize::MAX, Payer::Through(lineage(to)), links(rate * record));
        }
    }

    /// A taker is given whatever any node would allow it, whether or not its relays could carry that.
    fn serve_takers(&self, node: usize, server: &mut Server, flows: &Flows) {
        let network = self.network;
        let [disk, answers, links] = [
            Usage { disk: 200_000, ..<_>::default() },
            Usage { answers: 500_000, ..<_>::default() },
            Usage { links: 10_000_000, ..<_>::default() },
        ];
        let (cell, stores) = (network.cell[node], node < network.stores());
        for number in network.honest..self.convert() {
            let (taker, own) =
                (network.operators[number].lineage, network.operators[number].nodes[0]);
            let guest = |it: u8| {
                let operator = OperatorId(taker.operator.0.map(|byte| byte.wrapping_add(it)));
                Payer::Operator(Lineage { operator, ..taker })
            };
            let more = (1..=GUESTS).map(guest).chain([Payer::Through(taker)]);
            for payer in [Payer::Operator(taker)].into_iter().chain(more.filter(|_| self.collude)) {
                let near = cell == network.cell[own];
                if stores {
                    server.flood(number, payer, disk, 1e9);
                }
                // Other answers cross a relay, which a taker by itself has already used up.
                if stores && (near || self.collude) {
                    server.flood(number, payer, answers, 1e9);
                }
                if stores && !self.collude {
                    // Live messages over a shortcut.
                    server.flood(number, Payer::Through(taker), answers, 1e9);
                }
                if network.ways[own][cell].contains(&node) {
                    // The keepers of its own cell can only send it what is published there.
                    let live = flows.cells[cell] * self.traffic.record * STEP.as_secs_f64();
                    let share = live / network.ways[own][cell].len() as f64;
                    server.flood(number, payer, links, if near { share } else { 1e11 });
                }
            }
        }
    }
}
