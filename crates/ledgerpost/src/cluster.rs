//! `ledgerpost cluster`.

use std::path::PathBuf;

use anyhow::Result;
use checker::workload::AdversaryKind;
use lab::cluster::{Cluster, Manifest, Setting, Shape, interruption};

const DEFAULT_NODES: usize = 8;
const DEFAULT_STORES: usize = 5;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a local network in the foreground, one process a node. Resumes the folder's, if any.
    Up(Up),
    /// Cuts the named nodes off from the rest, at packet level.
    Partition {
        #[command(flatten)]
        folder: Folder,
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Ends every cut.
    Heal(Folder),
}

#[derive(clap::Args)]
pub struct Folder {
    /// The folder of the cluster's keys, configs, data and logs.
    #[arg(long, value_name = "D", default_value = "ledgerpost-cluster")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    folder: Folder,
    /// Honest nodes, stores included [default: 8]
    #[arg(long, value_name = "N")]
    nodes: Option<u16>,
    /// How many of them also store [default: 5]
    #[arg(long, value_name = "S")]
    stores: Option<u16>,
    /// Forces a grid of this many cells, a power of two, and so relayed paths.
    #[arg(long, value_name = "C")]
    cells: Option<u32>,
    /// The round trip of each link.
    #[arg(long, value_name = "R")]
    rtt_ms: Option<f64>,
    /// A random extra of up to this much on the round trip.
    #[arg(long, value_name = "J")]
    jitter_ms: Option<f64>,
    /// Of packets, each way.
    #[arg(long, value_name = "L")]
    loss_percent: Option<f64>,
    /// Extra nodes that take service and give none.
    #[arg(long, value_name = "F")]
    freeloaders: Option<u16>,
    /// Overrides a key of every node's config, as in `--set store.retention=20s`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(args) => up(args),
        Command::Partition { folder, names } => {
            let manifest = Manifest::load(&folder.dir)?;
            let side: Result<Vec<_>> = names.iter().map(|name| manifest.find(name)).collect();
            manifest.partition(&side?)
        }
        Command::Heal(folder) => Manifest::load(&folder.dir)?.heal(),
    }
}

fn up(args: Up) -> Result<()> {
    let (nodes, stores) = (args.nodes.map(usize::from), args.stores.map(usize::from));
    let mut shape = Shape::in_folder(&args.folder.dir)?.unwrap_or_else(|| {
        let nodes = nodes.unwrap_or(DEFAULT_NODES.max(stores.unwrap_or(0)));
        Shape::new(nodes, DEFAULT_STORES.min(nodes))
    });
    shape.nodes = nodes.unwrap_or(shape.nodes);
    shape.stores = stores.unwrap_or(shape.stores);
    if let Some(count) = args.freeloaders {
        shape.adversaries = vec![AdversaryKind::Freeloader; count.into()];
    }
    let mut settings = Setting::network(args.cells, args.rtt_ms, args.jitter_ms, args.loss_percent);
    settings.extend(args.settings);
    let cluster = Cluster::open(&std::env::current_exe()?, &args.folder.dir, &shape, &settings)?;
    supervise(cluster, async |cluster| {
        let (count, dir) = (cluster.nodes().len(), cluster.dir().display());
        println!("{count} nodes are ready; {dir}/cluster.json lists them. Ctrl-C stops them.");
        Ok(true)
    })
}

/// Starts `cluster` and calls `ready`. If that returns true, runs until a signal comes. Whatever
/// happens, it then stops the nodes.
pub fn supervise(
    cluster: Cluster,
    ready: impl AsyncFnOnce(&Cluster) -> Result<bool>,
) -> Result<()> {
    supervise_with(cluster, async |cluster| {
        cluster.start().await?;
        ready(cluster).await
    })
}

/// Like [`supervise`], for a cluster that `start` starts in a way of its own.
pub fn supervise_with(
    mut cluster: Cluster,
    start: impl AsyncFnOnce(&mut Cluster) -> Result<bool>,
) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let interrupted = interruption()?;
        let running = async {
            if start(&mut cluster).await? {
                cluster.watch(|failure| eprintln!("{failure}")).await?;
            }
            Ok(())
        };
        let result = tokio::select! {
            result = running => result,
            () = interrupted => Ok(()),
        };
        cluster.stop().await;
        result
    })
}
