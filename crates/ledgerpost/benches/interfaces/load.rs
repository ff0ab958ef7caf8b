//! A cluster, the tasks that load it, and a count of what they have finished.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lab::bench::Usage;
use lab::cluster::{Cluster, Shape};
use tempfile::TempDir;
use tokio::task::JoinSet;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerpost");

pub struct Load {
    /// Each runs until it gets a wrong answer.
    pub tasks: JoinSet<()>,
    pub done: Count,
    /// As overloaded. The Rust client and the command line retry instead.
    pub refused: Count,
    pub cluster: Cluster,
    _dir: TempDir,
}

impl Load {
    pub async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let shape = Shape::new(3, 3);
        let mut cluster = Cluster::open(Path::new(BINARY), dir.path(), &shape, &[]).unwrap();
        cluster.start().await.unwrap();
        let (tasks, done, refused) = Default::default();
        Self { tasks, done, refused, cluster, _dir: dir }
    }

    pub fn usage(&self) -> impl Iterator<Item = Usage> {
        let nodes = 0..self.cluster.nodes().len();
        nodes.map(|node| self.cluster.pid(node).and_then(Usage::of).expect("the node is running"))
    }
}

#[derive(Clone, Default)]
pub struct Count(Arc<AtomicU64>);

impl Count {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// How many requests with `bytes` each a client sends at once.
pub fn batch(bytes: usize) -> usize {
    ((1 << 20) / bytes).clamp(1, 1000)
}

pub fn http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}
