//! Starting and stopping a node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow, ensure};
use base::Identity;
use membership::{Charter, Credential, Directory};
use mesh::{Core, Machine, Setup, StoreSetup};
use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::bell::Bell;
use crate::disk::{Disk, Room};
use crate::names::Names;
use crate::shell::{self, Api, Shell};
use crate::{Config, Impairment, files, handicap, known, reload};
use transport::Clock;
use transport::{Options, Traffic, Transport};

/// Runs a node until SIGINT or SIGTERM, and reloads its config at SIGHUP. For an ordinary node
/// `wrap` only boxes the core.
pub fn run(mut config: Config, wrap: impl FnOnce(Core) -> Box<dyn Machine>) -> Result<()> {
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let mut node = Launch::load(config.clone())?.start(wrap)?;
    let (stopper, reloader) = (node.stopper.clone(), node.reloader.take());
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        for _ in signals.forever().take_while(|&signal| signal == SIGHUP) {
            reloader.iter().for_each(|api| reload::reload(&mut config, api));
        }
        tracing::info!("stopping");
        stopper.stop();
    })?;
    node.join()
}

/// Everything that a node starts from. The paths to these in `config` are not read again.
#[derive(Clone)]
pub struct Launch {
    pub config: Config,
    pub identity: Arc<Identity>,
    /// That has only just been made, so nothing was ever sent with it.
    pub has_new_key: bool,
    pub charter: Arc<Charter>,
    pub credential: Option<Credential>,
    pub directory: Directory,
    /// If false, the node starts with no saved state and keeps none.
    pub keep_state: bool,
    /// If false, the node has no API, and replies to commands are dropped.
    pub serve_api: bool,
}

impl Launch {
    /// Reads the files that `config` names.
    pub fn load(config: Config) -> Result<Self> {
        let charter: Charter = files::read_json(&config.resolve(&config.charter))
            .context("`charter` must name the charter of the network to join")?;
        let key = config.resolve(&config.key);
        let has_new_key = config.credential.is_none() && !durable::exists(&key)?;
        let (identity, credential) = match &config.credential {
            None => (files::read_or_create_key(&key)?, None),
            Some(path) => {
                let (identity, path) = (files::read_key(&key)?, config.resolve(path));
                let credential: Credential = files::read_json(&path)?;
                credential.verify(&charter, &identity.id()).with_context(|| {
                    format!("{} is not for this key and this charter", path.display())
                })?;
                (identity, Some(credential))
            }
        };
        // The operator's own file is trusted, like the charter, and its signatures are not checked.
        let directory =
            config.directory.as_ref().map(|path| files::read_json(&config.resolve(path)));
        Ok(Self {
            identity: Arc::new(identity),
            has_new_key,
            charter: Arc::new(charter),
            credential,
            directory: directory.transpose()?.unwrap_or_default(),
            keep_state: true,
            serve_api: true,
            config,
        })
    }

    /// Fails as a start would for a label or a file of the API, but changes nothing.
    pub fn check_files(&self) -> Result<()> {
        let Self { config, charter, identity, .. } = self;
        let data = config.resolve(&config.data);
        crate::disk::check_labels(&data, charter, identity.id(), config.store.is_some())?;
        gateway::check_files(&config.api, config.irc_tls(), &config.home, &self.identity)
    }

    /// Starts the node on threads of its own. With neither state, API nor store, that is one thread.
    pub fn start(self, wrap: impl FnOnce(Core) -> Box<dyn Machine>) -> Result<Node> {
        let Self {
            config, identity, charter, credential, directory, keep_state, serve_api, ..
        } = self;
        config.validate().map_err(|problem| anyhow!(problem))?;
        let may_store = config.store.is_none() || credential.is_some();
        ensure!(may_store, "only a member can store; set `credential`, or remove [store]");
        let (id, data) = (identity.id(), config.resolve(&config.data));
        let poll = mio::Poll::new()?;
        let bell = Arc::new(Bell::new(poll.registry(), shell::BELL)?);

        let mut disk = Disk::new(Arc::clone(&bell));
        let room = if config.store.is_some() { Room::ToDouble } else { Room::ToFill };
        let saved =
            if keep_state { disk.open_state(&data, &charter, id, room)? } else { Vec::new() };
        let Impairment { request_time, disk: disk_rate, largest_chapter, .. } =
            config.impairment.clone().unwrap_or_default();
        let store = config.store.as_ref().map(|store| {
            let (condition, holdings) = disk.open_log(&data, id, store.log(), disk_rate)?;
            anyhow::Ok(StoreSetup {
                condition,
                holdings,
                largest_chapter: largest_chapter.map_or(u64::MAX, |size| size.0),
                intact: replica::Intact::Unknown,
                retention: store.retention,
                replica: store.replica(),
            })
        });
        let store = store.transpose()?;

        let mut impairment = config.impairment.clone();
        if let Some(path) = impairment.as_mut().and_then(|it| it.blocked.as_mut()) {
            *path = config.resolve(path);
        }
        let clock = Clock::start();
        let options = Options {
            identity: Arc::clone(&identity),
            network: charter.network(),
            listen: config.listen,
            uplink: config.uplink,
            impairment,
            reachable: !config.address.is_empty() || config.store.is_some(),
            clock,
        };
        let transport = Transport::bind(options, poll.registry(), shell::SOCKET)
            .with_context(|| format!("cannot listen on UDP {}; change `listen`", config.listen))?;
        let api = serve_api
            .then(|| start_api(&config, &charter, &identity, &bell, !keep_state))
            .transpose()?;
        let (address, api_address) =
            (transport.address(), api.as_ref().map(|api| api.port.address()));

        let reloader = api.as_ref().map(|api| api.port.reloader());

        let known = keep_state.then(|| known::open(&config, charter.network()));
        let (known, scribe) = known.transpose()?.unzip();
        let names = Names::start(&config, address)?;
        let addresses = names.addresses();
        let store =
            store.map(|it| StoreSetup { intact: disk.take_note(&data, &it.condition), ..it });
        let setup = Setup {
            identity,
            charter,
            credential,
            address: addresses.own.first().copied(),
            bootstrap: addresses.bootstrap,
            directory: directory.and(&known.unwrap_or_default()),
            cells: config.cells,
            ledger: config.ledger,
            store,
            feeds: <_>::default(),
            saved,
            is_new: self.has_new_key,
            seed: u64::from_le_bytes(files::random()),
        };
        let (member, stores) = (setup.credential.is_some(), setup.store.is_some());
        let core = Core::new(setup, clock.read());
        scribe.iter().for_each(|scribe| scribe.note(core.directory().clone()));
        let mut machine = names.inform(wrap(core));
        if !request_time.is_zero() {
            machine = handicap::slow_cpu(machine, request_time);
        }
        let shell = Shell::new(machine, api, transport, disk, scribe, clock);
        let stopper = Stopper { flag: Arc::default(), bell };
        let Stopper { flag, bell } = stopper.clone();
        let thread = std::thread::Builder::new().name("core".into());
        let thread = Some(thread.spawn(move || shell.run(poll, &bell, &flag))?);
        let api = api_address.map(tracing::field::display);
        tracing::info!(%id, listen = %address, api, member, stores, "started");
        Ok(Node { address, api_address, reloader, stopper, thread })
    }
}

fn start_api(
    config: &Config,
    charter: &Charter,
    identity: &Identity,
    bell: &Arc<Bell>,
    is_throwaway: bool,
) -> Result<Api> {
    let (traffic, bell) = (Arc::<Mutex<Traffic>>::default(), Arc::clone(bell));
    let shown = Arc::clone(&traffic);
    let host = gateway::Host {
        identity: identity.clone(),
        namespace: charter.namespace(),
        home: config.home.clone(),
        data: config.resolve(&config.data),
        is_throwaway,
        has_run_before: !is_throwaway && known::was_saved(config),
        wake: Box::new(move || bell.ring()),
        traffic: Box::new(move || shown.lock().counters()),
    };
    let port = gateway::start(&config.api, host).context("cannot start the API")?;
    if let Some(irc) = &config.irc {
        let listener = port.bind_irc(irc.listen, irc.tls.as_ref(), &config.home);
        let address = listener
            .and_then(|it| Ok(irc::serve(irc, it, port.chat())?))
            .context("cannot start IRC")?;
        tracing::info!(%address, "serving IRC");
    }
    Ok(Api { port, traffic })
}

/// A running node. Dropping it stops the node, and waits until its port and folder are free.
pub struct Node {
    /// The UDP address that was bound.
    pub address: SocketAddr,
    pub api_address: Option<SocketAddr>,
    reloader: Option<gateway::Reloader>,
    stopper: Stopper,
    thread: Option<JoinHandle<std::io::Result<()>>>,
}

impl Node {
    /// Like dropping the node, but reports whether it had failed.
    pub fn stop(mut self) -> Result<()> {
        self.stopper.stop();
        self.join()
    }

    fn join(&mut self) -> Result<()> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.join().map_err(|_| anyhow!("the node panicked"))?.context("the event loop failed")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stopper.stop();
        if let Err(error) = self.join() {
            tracing::error!("{error:#}");
        }
    }
}

#[derive(Clone)]
struct Stopper {
    flag: Arc<AtomicBool>,
    bell: Arc<Bell>,
}

impl Stopper {
    fn stop(&self) {
        self.flag.store(true, Relaxed);
        self.bell.ring();
    }
}
