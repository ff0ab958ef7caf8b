//! A cluster, the tasks that load it, and a count of what they have finished.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use checker::Usage;
use futures_util::StreamExt;
use lab::cluster::{Cluster, Member, Setting, Shape};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::ClientRequestBuilder;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerpost");

#[derive(Clone, Copy, PartialEq)]
pub enum Network {
    /// Three stores.
    Loopback,
    /// Eight, with round trips of 40 ms.
    Far,
    /// The same, where a topic soon goes on in chapters.
    Chapters,
}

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
    pub async fn start(network: Network) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let far = Setting::new("impairment.rtt", "40ms");
        let (stores, settings) = match network {
            Network::Loopback => (3, vec![]),
            Network::Far => (8, vec![far]),
            Network::Chapters => (8, vec![far, Setting::new("impairment.largest_chapter", "8kB")]),
        };
        let shape = Shape::new(stores, stores);
        let mut cluster = Cluster::open(Path::new(BINARY), dir.path(), &shape, &settings).unwrap();
        cluster.start().await.unwrap();
        let (tasks, done, refused) = Default::default();
        Self { tasks, done, refused, cluster, _dir: dir }
    }

    pub async fn has_chapters(&self) -> bool {
        let ask = async |node: &Member| node.endpoint().status().await.unwrap();
        let all = futures_util::future::join_all(self.cluster.nodes().iter().map(ask)).await;
        all.iter().any(|status| status.counters["chapters_named"] > 0)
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

/// Once it has been greeted.
pub async fn text_socket(node: &Member) -> WebSocketStream<TcpStream> {
    let address = node.api.trim_start_matches("http://");
    let request = ClientRequestBuilder::new(format!("ws://{address}/v1/ws").parse().unwrap())
        .with_header("authorization", format!("Bearer {}", node.token));
    let tcp = TcpStream::connect(address).await.unwrap();
    tcp.set_nodelay(true).unwrap();
    let (mut socket, _) = tokio_tungstenite::client_async(request, tcp).await.unwrap();
    socket.next().await;
    socket
}
