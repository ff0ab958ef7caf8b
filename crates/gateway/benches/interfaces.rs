//! The gateway's own cost for each interface, in front of a fake core. Linux only.
//!
//! `cargo bench -p ledgerpost-gateway -- [PART_OF_A_NAME]`

#[path = "../tests/api/fake.rs"]
mod fake;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use client::connection::{self, Receiver};
use client::wire::{Answer, Request, Start};
use fake::{Node, TOKEN};
use futures_util::{SinkExt, StreamExt};
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

const WARM_UP: Duration = Duration::from_secs(1);
const RUN: Duration = Duration::from_secs(3);
const TOPICS: u64 = 10_000;
const PAGE: Request =
    Request::History { topic: "0", start: Start::Latest, limit: 50, partial: false };

/// A node, the tasks that load it, and a count of what they have finished.
struct Load {
    tasks: JoinSet<()>,
    done: Count,
    node: Node,
}

#[derive(Clone, Default)]
struct Count(Arc<AtomicU64>);

impl Count {
    fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    println!("{:<44}{:>12}{:>18}{:>14}", "", "a second", "gateway µs each", "process MiB");
    for size in [16, 256, 65_536] {
        let name = |what| format!("{what}, {size} B");
        run(name("publish, binary"), async |load| load.pipeline(size, false).await).await;
        run(name("publish, JSON"), async |load| load.json(size).await).await;
        run(name("publish, Rust client"), async |load| load.client(size).await).await;
        run(name("publish, HTTP"), async |load| load.http(Some(size), false)).await;
        run(name("publish, HTTP with keys"), async |load| load.http(Some(size), true)).await;
        run(name("deliver, 100 binary"), async |load| load.fan_out(size, 100, false).await).await;
        run(name("deliver, 100 event streams"), async |load| load.fan_out(size, 100, true).await)
            .await;
    }
    run("page of 50, binary, 256 B".into(), async |load| load.pages(true).await).await;
    run("page of 50, HTTP, 256 B".into(), async |load| load.pages(false).await).await;
    let crowd = async |load: &mut Load| load.fan_out(256, 9_000, false).await;
    run("deliver, 9,000 binary, 256 B".into(), crowd).await;
}

async fn run(name: String, start: impl AsyncFnOnce(&mut Load)) {
    if !std::env::args().skip(1).all(|part| part == "--bench" || name.contains(&part)) {
        return;
    }
    let mut load = Load { tasks: JoinSet::new(), done: Count::default(), node: Node::start() };
    load.node.core().forgetful = true;
    start(&mut load).await;
    tokio::time::sleep(WARM_UP).await;
    let (started, cpu, done) = (Instant::now(), gateway_cpu(), load.done.0.load(Relaxed));
    tokio::time::sleep(RUN).await;
    let done = (load.done.0.load(Relaxed) - done) as f64;
    let (rate, each) = (done / started.elapsed().as_secs_f64(), (gateway_cpu() - cpu) / done);
    println!("{name:<44}{rate:>12.0}{each:>18.2}{:>14}", resident_mib());
    assert!(load.tasks.try_join_next().is_none(), "a client failed");
    load.tasks.shutdown().await;
}

impl Load {
    /// Keeps two batches of requests in flight.
    async fn pipeline(&mut self, size: usize, pages: bool) {
        let (mut sender, mut receiver, _) =
            connection::open(&self.node.endpoint(TOKEN)).await.unwrap();
        let (done, payload, batch) = (self.done.clone(), vec![b'x'; size], batch(size));
        self.tasks.spawn(async move {
            let mut in_flight = 0;
            loop {
                for _ in 0..batch {
                    let topic = &fastrand::u64(..TOPICS).to_string();
                    let publish = Request::Publish { topic, stamp: None, payload: &payload };
                    sender.push(1, if pages { &PAGE } else { &publish });
                }
                sender.flush().await.unwrap();
                in_flight += batch;
                while in_flight > batch {
                    let answered = answers(&mut receiver).await;
                    done.add(answered);
                    in_flight -= answered;
                }
            }
        });
    }

    async fn json(&mut self, size: usize) {
        let request = ClientRequestBuilder::new("ws://localhost/v1/ws".parse().unwrap())
            .with_header("authorization", format!("Bearer {TOKEN}"));
        let tcp = tokio::net::TcpStream::connect(self.node.config.listen).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let (mut socket, _) = tokio_tungstenite::client_async(request, tcp).await.unwrap();
        socket.next().await;
        let (done, text) = (self.done.clone(), "x".repeat(size));
        self.tasks.spawn(async move {
            loop {
                for _ in 0..batch(size) {
                    let topic = fastrand::u64(..TOPICS);
                    let frame = format!(
                        r#"{{"type":"publish","tag":1,"topic":"{topic}","text":"{text}"}}"#
                    );
                    socket.feed(Message::text(frame)).await.unwrap();
                }
                socket.flush().await.unwrap();
                for _ in 0..batch(size) {
                    let answer = socket.next().await.unwrap().unwrap();
                    assert!(answer.to_text().unwrap().contains("published"));
                }
                done.add(batch(size));
            }
        });
    }

    async fn client(&mut self, size: usize) {
        let client = client::Client::connect(self.node.endpoint(TOKEN)).await.unwrap();
        for _ in 0..batch(size) {
            let (client, done, payload) = (client.clone(), self.done.clone(), vec![b'x'; size]);
            self.tasks.spawn(async move {
                loop {
                    client.publish(&fastrand::u64(..TOPICS).to_string(), &payload).await.unwrap();
                    done.add(1);
                }
            });
        }
    }

    /// Publishes `size` bytes, or reads pages, on 64 connections.
    fn http(&mut self, size: Option<usize>, keys: bool) {
        for _ in 0..64 {
            let (http, url, done) = (http_client(), self.node.url(), self.done.clone());
            let url = move |topic: u64| format!("{url}/v1/topics/{topic}/messages");
            self.tasks.spawn(async move {
                loop {
                    let mut request = match size {
                        Some(size) => {
                            http.post(url(fastrand::u64(..TOPICS))).body(vec![b'x'; size])
                        }
                        None => http.get(url(0)),
                    };
                    if keys {
                        request = request.header("idempotency-key", fastrand::u64(..));
                    }
                    let response = request.bearer_auth(TOKEN).send().await.unwrap();
                    response.error_for_status().unwrap().bytes().await.unwrap();
                    done.add(1);
                }
            });
        }
    }

    async fn pages(&mut self, binary: bool) {
        self.node.core().forgetful = false;
        let client = client::Client::connect(self.node.endpoint(TOKEN)).await.unwrap();
        for _ in 0..50 {
            client.publish("0", [b'x'; 256]).await.unwrap();
        }
        if binary { self.pipeline(50 * 256, true).await } else { self.http(None, false) }
    }

    /// Publishes to one topic as fast as `clients` subscribers, on average, keep up.
    async fn fan_out(&mut self, size: usize, clients: u64, event_streams: bool) {
        let (endpoint, http) = (self.node.endpoint(TOKEN), http_client());
        for _ in 0..clients {
            let done = self.done.clone();
            if event_streams {
                let request = http.get(self.node.url() + "/v1/topics/0/events").bearer_auth(TOKEN);
                let mut response = request.send().await.unwrap();
                self.tasks.spawn(async move {
                    while let Some(chunk) = response.chunk().await.unwrap() {
                        done.add(str::from_utf8(&chunk).unwrap().matches('{').count());
                    }
                });
            } else {
                let (mut sender, mut receiver, _) = connection::open(&endpoint).await.unwrap();
                sender.push(1, &Request::Subscribe { topic: "0", after: None });
                sender.flush().await.unwrap();
                receiver.next().await.unwrap();
                self.tasks.spawn(async move {
                    loop {
                        done.add(answers(&mut receiver).await);
                    }
                });
            }
        }
        let (client, done) = (client::Client::connect(endpoint).await.unwrap(), self.done.clone());
        self.tasks.spawn(async move {
            let burst = batch(size).min(20) as u64;
            for round in 0.. {
                let publishes = (0..burst).map(|_| client.publish("0", vec![b'x'; size]));
                futures_util::future::try_join_all(publishes).await.unwrap();
                while done.0.load(Relaxed) < round * burst * clients {
                    tokio::task::yield_now().await;
                }
            }
        });
    }
}

fn batch(size: usize) -> usize {
    ((1 << 20) / size).min(1000)
}

async fn answers(receiver: &mut Receiver) -> usize {
    let is_work = |answer: &Answer| {
        assert!(!matches!(answer, Answer::Refused(_)), "{answer:?}");
        !matches!(answer, Answer::Hello(_))
    };
    receiver.next().await.unwrap().answers().map(|item| item.unwrap().1).filter(is_work).count()
}

fn http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}

/// Microseconds that the gateway's threads have run, in the kernel too.
fn gateway_cpu() -> f64 {
    let ticks = |task: fs::DirEntry| {
        let stat = fs::read_to_string(task.path().join("stat")).ok()?;
        let (_, fields) = stat.split_once("(gateway")?;
        Some(fields.split(' ').skip(12).take(2).map(|n| n.parse::<f64>().unwrap()).sum::<f64>())
    };
    10_000.0 * fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(ticks).sum::<f64>()
}

fn resident_mib() -> u64 {
    let pages = fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}
