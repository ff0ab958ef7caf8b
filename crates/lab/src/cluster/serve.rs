//! What runs inside a cluster's processes: an ordinary node, or the adversary that its folder names.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Identity;
use node::{Config, Launch};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::Cores;
use super::manifest::ADVERSARY;
use checker::adversary::{forgetter, wrap};
use checker::workload::AdversaryKind;

/// Beside a store's config: the seconds after which it discards messages, to test audits.
const FORGETS_AFTER: &str = "forgets-after.json";
/// Identities that one process runs at once. Each lasts about 4 s.
const MAX_SYBILS: usize = 512;
/// The kernel shares the CPU by threads, and a crowd of sybils has hundreds. A real flood has its own
/// machines, and cannot take the honest nodes' CPU, nor the load generator's. So where they share
/// cores, only this many at once have a node's priority. With less, a few on a busy machine would not get to ask.
const EQUAL_SYBILS: usize = 16;
const CROWD_NICENESS: i32 = 10;

/// Runs the node of `config` until SIGINT or SIGTERM. It is honest unless a cluster made it
/// otherwise, so one command restarts any of a cluster's nodes.
pub fn serve(config: Config) -> Result<()> {
    let forgets = config.home.join(FORGETS_AFTER);
    if forgets.exists() {
        let keeps = Duration::from_secs(node::files::read_json(&forgets)?);
        return node::run(config, |core| forgetter(core, keeps));
    }
    let marker = config.home.join(ADVERSARY);
    match marker.exists().then(|| node::files::read_json(&marker)).transpose()? {
        None => node::run(config, |core| Box::new(core)),
        Some(AdversaryKind::Sybil) => host_sybils(config),
        Some(kind) => node::run(config, |core| wrap(kind, core)),
    }
}

/// Answers each connection to the API's port with a new stranger, which has its own key and socket
/// and lasts as long as the connection.
fn host_sybils(config: Config) -> Result<()> {
    let (front, shares_cores) = (config.api.listen, !Cores::are_our_own()?);
    let (listen, any_port) =
        ((config.listen.ip(), 0).into(), SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    let mut config = Config { credential: None, listen, address: Vec::new(), irc: None, ..config };
    (config.api.listen, config.api.threads) = (any_port, NonZero::<usize>::MIN);
    let template = Launch { keep_state: false, ..Launch::load(config)? };

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener =
            TcpListener::bind(front).await.with_context(|| format!("cannot listen on {front}"))?;
        let places = Arc::new(Semaphore::new(MAX_SYBILS));
        loop {
            let place = places.clone().acquire_owned().await?;
            let (client, _) = listener.accept().await?;
            let identity = Arc::new(Identity::from_seed(node::files::random()));
            let launch = Launch { identity, has_new_key: true, ..template.clone() };
            let is_crowded = shares_cores && MAX_SYBILS - places.available_permits() > EQUAL_SYBILS;
            tokio::spawn(async move {
                if let Err(error) = impersonate(launch, client, is_crowded).await {
                    tracing::error!("a sybil failed: {error:#}");
                }
                drop(place);
            });
        }
    })
}

async fn impersonate(launch: Launch, mut client: TcpStream, is_crowded: bool) -> Result<()> {
    let start = move || {
        if is_crowded {
            rustix::process::nice(CROWD_NICENESS)?;
        }
        launch.start(|core| wrap(AdversaryKind::Sybil, core))
    };
    // A thread hands its priority on to those that it starts, and cannot raise it again.
    let starter = std::thread::spawn(start);
    let node = spawn_blocking(|| starter.join().expect("a start does not panic")).await??;
    let mut api = TcpStream::connect(node.api_address.context("it has no API")?).await?;
    client.set_nodelay(true)?;
    api.set_nodelay(true)?;
    // However the connection ends, so does the identity.
    _ = tokio::io::copy_bidirectional(&mut client, &mut api).await;
    spawn_blocking(|| node.stop()).await?
}
