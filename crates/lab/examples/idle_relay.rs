//! Measures one relay's process in a network of 6,000 stores: `idle_relay LEDGERPOST NEW_DIR`.
//!
//! Only its neighbours run, inside this process: the keepers of its cell, and two relays in each
//! other cell. Every other store is listed at a socket of ours that never answers.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use base::{Identity, NodeId, Set, Topic};
use checker::Usage;
use client::{Client, Endpoint};
use lab::cluster::{Claim, Process};
use membership::mint::{self, Mint};
use membership::{Credential, Directory};
use mesh::Cell;
use node::{Config, Impairment, Launch, Node, files};
use tokio::time::sleep;

const STORES: usize = 6000;
const TOKEN: &str = "0123456789abcdef0123456789abcdef";
/// Long enough for the first probes and their checkpoints.
const SETTLE: Duration = Duration::from_secs(90);
const IDLE: Duration = Duration::from_secs(120);
/// So many stores then join far away, this far apart.
const JOINS: (usize, Duration) = (6, Duration::from_secs(10));

struct Network {
    mint: Mint,
    dir: PathBuf,
    ports: Vec<u16>,
}

impl Network {
    fn address(&mut self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.pop().expect("enough are claimed")).into()
    }

    fn config(&self, address: SocketAddr) -> Config {
        // Each end adds half, and the relay itself adds nothing.
        let impairment =
            Impairment { rtt: Duration::from_millis(80), loss_percent: 2.0, ..<_>::default() };
        Config {
            home: self.dir.join(address.port().to_string()),
            listen: address,
            address: vec![address.into()],
            impairment: Some(impairment),
            ..Config::default()
        }
    }

    fn start(&self, config: Config, member: Member, directory: &Directory) -> Result<Node> {
        let launch = Launch {
            has_new_key: false,
            config,
            identity: Arc::new(member.0),
            charter: Arc::new(self.mint.charter().clone()),
            credential: Some(member.1),
            directory: directory.clone(),
            keep_state: true,
            serve_api: false,
        };
        launch.start(|core| Box::new(core))
    }

    fn admit(&mut self, identity: Identity) -> Member {
        let credential = self.mint.credential(&identity.id());
        (identity, credential)
    }
}

type Member = (Identity, Credential);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [binary, dir] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        bail!("usage: idle_relay LEDGERPOST NEW_DIR");
    };
    std::fs::create_dir(dir).with_context(|| format!("cannot create {dir}"))?;
    let (_claim, ports) = Claim::fresh(300)?;
    let mut network =
        Network { mint: Mint::new("idle", 1, 5), dir: std::path::absolute(dir)?, ports };
    let silent = UdpSocket::bind(network.address())?;
    let absent = silent.local_addr()?;

    let relay = network.admit(mint::identity(1, "relay", 0));
    let cell = Cell::new(relay.0.id().prefix(), STORES, None);
    let stores: Vec<_> =
        (0..STORES).map(|n| network.admit(mint::identity(1, "store", n))).collect();
    let charter = network.mint.charter().clone();
    let list = |address: &dyn Fn(NodeId) -> SocketAddr| {
        mint::provision_running(
            &charter,
            stores.iter().map(|(key, it)| (key, it.clone(), address(key.id()))),
        )
    };
    // Positions do not depend on addresses.
    let draft = list(&|_| absent);
    let keepers: Set<_> = draft.groups_in(cell.span()).flat_map(|it| it.keepers.clone()).collect();
    let addresses: Vec<_> = keepers.iter().map(|_| network.address()).collect();
    let directory = list(&|id| keepers.get_index_of(&id).map_or(absent, |at| addresses[at]));
    let mut neighbours = Vec::new();
    for store in stores {
        if let Some(at) = keepers.get_index_of(&store.0.id()) {
            let config = Config { store: Some(<_>::default()), ..network.config(addresses[at]) };
            neighbours.push(network.start(config, store, &directory)?);
        }
    }
    sleep(Duration::from_secs(5)).await;

    let address = network.address();
    let began = Instant::now();
    let process = spawn(binary.as_ref(), &network, relay, address, addresses[0])?;
    let endpoint = Endpoint::new(&format!("http://{address}"), TOKEN)?;
    let mut names = (0..).map(|number| format!("t{number}"));
    let near =
        |name: &String| Topic::new(name).is_ok_and(|it| cell.distance(it.id().prefix()) == 0);
    let topic = names.find(near).expect("the names never end");
    while !endpoint.status().await.is_ok_and(|status| status.stores == STORES) {
        ensure!(began.elapsed() < SETTLE, "the relay did not get the directory");
        sleep(Duration::from_millis(20)).await;
    }
    Client::connect(endpoint.clone()).await?.publish(&topic, "hello").await?;
    let usage = || Usage::of(process.pid()).context("the relay has ended");
    println!("first publish after {:.2?} and {} s of CPU", began.elapsed(), usage()?.cpu_s);

    // The other relays must not settle for one of the keepers.
    let blocked = network.dir.join("blocked");
    std::fs::write(&blocked, addresses.iter().map(|it| format!("{it}\n")).collect::<String>())?;
    let mut keys = (1..).map(|number| mint::identity(1, "relay", number));
    let mut visit = |network: &mut Network, line: Cell, directory: &Directory| {
        let key = keys.find(|key| line.distance(key.id().prefix()) == 0).expect("keys never end");
        let (member, own) = (network.admit(key), network.address());
        let mut config = Config { bootstrap: vec![address.into()], ..network.config(own) };
        config.impairment.get_or_insert_default().blocked = Some(blocked.clone());
        network.start(config, member, directory)
    };
    for line in cell.others().chain(cell.others()) {
        neighbours.push(visit(&mut network, line, &directory)?);
    }
    sleep(SETTLE).await;

    let (before, cpu_before) = (endpoint.status().await?, usage()?.cpu_s);
    println!("linked up with {cpu_before} s of CPU");
    sleep(IDLE).await;
    let (Usage { cpu_s, peak_rss_mb, .. }, after) = (usage()?, endpoint.status().await?);
    let sent = after.counters["wire_bytes_sent"] - before.counters["wire_bytes_sent"];
    let seconds = IDLE.as_secs_f64();
    println!("{} stores, {} of {} neighbours", after.stores, after.neighbours, neighbours.len());
    println!("peak resident since its start: {:.1} MiB", peak_rss_mb / 1.048_576);
    println!("idle: {:.2}% of a core", 100.0 * (cpu_s - cpu_before) / seconds);
    println!("idle: {:.0} bytes sent a second", sent as f64 / seconds);

    for (number, line) in (STORES..).zip(cell.others()).take(JOINS.0) {
        let (key, credential) = network.admit(mint::identity(1, "store", number));
        let news = directory.and(&mint::provision(&charter, [(&key, credential, absent)]));
        neighbours.push(visit(&mut network, line, &news)?);
        sleep(JOINS.1).await;
    }
    let (cpu_ms, last) = (1000.0 * (usage()?.cpu_s - cpu_s), endpoint.status().await?);
    let packets = last.counters["packets_sent"] - after.counters["packets_sent"];
    println!("{} joins: {cpu_ms:.0} ms of CPU, {packets} packets sent", last.stores - after.stores);
    Ok(())
}

/// Starts the relay with no directory, so that it pulls and checks all of it.
fn spawn(
    binary: &Path,
    network: &Network,
    (identity, credential): Member,
    address: SocketAddr,
    bootstrap: SocketAddr,
) -> Result<Process> {
    let mut config = Config {
        credential: Some("credential.json".into()),
        bootstrap: vec![bootstrap.into()],
        impairment: None,
        ..network.config(address)
    };
    (config.api.listen, config.api.token) = (address, Some(users::Token(TOKEN.into())));
    let home = &config.home;
    std::fs::create_dir(home)?;
    files::write_key(&config.resolve(&config.key), &identity)?;
    files::write_json(&config.resolve(&config.charter), network.mint.charter())?;
    files::write_json(&home.join("credential.json"), &credential)?;
    users::vouch_for_new_key(home, &identity)?;
    config.save(&home.join("node.toml"))?;
    let mut command = Command::new(binary);
    Process::spawn(
        command.args(["node", "--config"]).arg(home.join("node.toml")),
        &home.join("node.log"),
    )
}
