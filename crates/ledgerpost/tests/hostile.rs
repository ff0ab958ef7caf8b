//! What one ordinary user, or somebody without a token, can do to a real node that has default
//! settings and little memory and few files.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use client::wire::{self, Request};
use client::{Client, Endpoint, Start, User};
use futures_util::future::try_join_all;
use lab::cluster::{Cluster, Member, Process, Setting, Shape};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MAX_FILES: u32 = 1024;
/// The node cannot allocate more than this, threads' stacks and untouched pages included.
const MAX_DATA_MIB: u32 = 512;
const MAX_RESIDENT_MIB: u64 = 256;
/// In JSON, each of its bytes takes six.
static WORST_PAYLOAD: [u8; 64 << 10] = [1; 64 << 10];

struct Victim {
    /// A store that runs under the caps.
    node: Member,
    process: Process,
    /// The token of the user who means harm.
    eve: String,
    ada: Client,
    cluster: Cluster,
    _dir: TempDir,
}

impl Victim {
    async fn start() -> Self {
        Self::with(&[]).await
    }

    async fn with(settings: &[Setting]) -> Self {
        let (binary, dir) = (env!("CARGO_BIN_EXE_ledgerpost"), TempDir::new().unwrap());
        let mut cluster =
            Cluster::open(Path::new(binary), dir.path(), &Shape::new(3, 3), settings).unwrap();
        let node = cluster.nodes()[0].clone();
        let script =
            format!("ulimit -n {MAX_FILES} && ulimit -d {} && exec \"$@\"", MAX_DATA_MIB << 10);
        let mut command = Command::new("sh");
        command.args(["-c", &script, "sh", binary, "node", "--config"]).arg(&node.config);
        let process = Process::spawn(&mut command, &node.log).unwrap();
        (1..3).for_each(|other| cluster.restart(other).unwrap());
        cluster.wait_until_ready(0..3).await.unwrap();
        let add = async |name: &str| {
            let user = User { name: name.into(), rate: None, burst: None };
            node.endpoint().create_user(&user).await.unwrap()
        };
        let (eve, ada) = (add("eve").await, add("ada").await);
        let ada = Client::connect(Endpoint::new(&node.api, &ada).unwrap()).await.unwrap();
        ada.publish("small", "hello").await.unwrap();
        Self { node, process, eve, ada, cluster, _dir: dir }
    }

    async fn fill(&self, topic: &str, count: usize) {
        let writer = Client::connect(self.cluster.nodes()[1].endpoint()).await.unwrap();
        for _ in 0..count / 10 {
            try_join_all((0..10).map(|_| writer.publish(topic, &WORST_PAYLOAD[..]))).await.unwrap();
        }
    }

    /// A connection that takes in next to nothing until it is read.
    async fn connect(&self) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.connect(self.node.api["http://".len()..].parse().unwrap()).await.unwrap()
    }

    async fn get(&self, path: &str, headers: &str) -> TcpStream {
        let mut tcp = self.connect().await;
        let token = &self.eve;
        let head = format!(
            "GET {path} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n{headers}\r\n"
        );
        tcp.write_all(head.as_bytes()).await.unwrap();
        tcp
    }

    /// Opens a WebSocket, and sends all of one message but its last `held_back` bytes.
    async fn send(&self, protocol: &str, message: &[u8], held_back: usize) -> TcpStream {
        let headers = format!(
            "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
             sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\nsec-websocket-protocol: {protocol}\r\n"
        );
        let mut tcp = self.get("/v1/ws", &headers).await;
        let kind = if protocol == wire::PROTOCOL { 0x82 } else { 0x81 };
        let (length, mask) = ((message.len() as u64).to_be_bytes(), [0; 4]);
        let frame =
            [&[kind, 0xff][..], &length, &mask, &message[..message.len() - held_back]].concat();
        // The node may well refuse either.
        _ = tcp.read(&mut [0; 12]).await;
        _ = timeout(Duration::from_millis(200), tcp.write_all(&frame)).await;
        tcp
    }

    /// The node has stayed small, and serves another user at the first attempt.
    async fn assert_unharmed(mut self) {
        sleep(Duration::from_secs(3)).await;
        assert_eq!(self.process.obituary(), None);
        self.node.endpoint().health().await.unwrap();
        let ada = self.ada.retry_for(Duration::ZERO);
        ada.publish("small", "again").await.unwrap();
        assert_eq!(ada.history("small", Start::Latest, 50).await.unwrap().messages.len(), 2);
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.process.pid())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10;
        println!("peak: {peak} MiB");
        assert!(peak <= MAX_RESIDENT_MIB, "{peak} MiB");
    }
}

#[tokio::test]
async fn large_pages_that_are_never_read_leave_the_node_unharmed() {
    let victim = Victim::start().await;
    victim.fill("big", 50).await;
    let mut held = Vec::new();
    for _ in 0..40 {
        held.push(victim.get("/v1/topics/big/messages", "").await);
        let request = br#"{"type": "history", "tag": 1, "topic": "big"}"#;
        held.push(victim.send("ledgerpost.v1.json", request, 0).await);
        let mut irc = TcpStream::connect(victim.node.irc).await.unwrap();
        let queries = "CHATHISTORY LATEST #big * 200\n".repeat(4);
        let lines = format!("PASS {}\nNICK x\nUSER x 0 * :x\n{queries}", victim.eve);
        irc.write_all(lines.as_bytes()).await.unwrap();
        held.push(irc);
        sleep(Duration::from_millis(100)).await;
    }
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn full_messages_of_tiny_requests_and_endless_messages_leave_the_node_unharmed() {
    let victim = Victim::start().await;
    let mut message = Vec::new();
    while message.len() < wire::MAX_FRAME - 8 {
        wire::put(
            &mut message,
            &(1_u64, Request::Publish { topic: "a", stamp: None, payload: b"" }),
        );
    }
    let mut held = Vec::new();
    for held_back in [0, 1, 1].repeat(100) {
        held.push(victim.send(wire::PROTOCOL, &message, held_back).await);
    }
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn subscribers_that_stall_leave_the_node_unharmed() {
    let victim = Victim::start().await;
    let topics: Vec<_> = (0..40).map(|number| format!("t{number}")).collect();
    let mut held = Vec::new();
    for topic in &topics {
        let mut tcp = victim.get(&format!("/v1/topics/{topic}/events"), "").await;
        tcp.read_exact(&mut [0; 12]).await.unwrap();
        held.push(tcp);
    }
    // A reader who keeps up makes the node encode what the stalled one then holds on to.
    let mut reader = victim.get("/v1/topics/t0/events", "").await;
    let reading =
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
    for topic in &topics {
        victim.fill(topic, 120).await;
    }
    assert!(!reading.is_finished(), "the reader who kept up was dropped");
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn subscribers_that_stall_in_a_backlog_leave_the_node_unharmed() {
    let victim = Victim::start().await;
    let start = victim.ada.history("big", Start::Latest, 1).await.unwrap().newer;
    victim.fill("big", 200).await;
    let mut held = Vec::new();
    for _ in 0..200 {
        held.push(victim.get(&format!("/v1/topics/big/events?after={start}"), "").await);
        sleep(Duration::from_millis(20)).await;
    }
    victim.fill("big", 200).await;
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn more_idle_sockets_than_files_leave_the_node_unharmed() {
    let victim = Victim::start().await;
    let mut held = Vec::new();
    for number in 0..1100 {
        held.push(victim.connect().await);
        held.push(TcpStream::connect(victim.node.irc).await.unwrap());
        if number < 1000 {
            held.push(victim.get("/v1/peers", "").await);
        }
    }
    // Its key needs a new file.
    let request = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = request.post(format!("{}/v1/topics/a/messages", victim.node.api));
    let request = request.bearer_auth(&victim.node.token).header("idempotency-key", "1");
    assert_eq!(request.timeout(Duration::from_secs(60)).send().await.unwrap().status(), 201);
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn a_flood_of_pages_leaves_a_light_reader_served() {
    let victim = Victim::with(&[Setting::new("impairment.rtt", "40ms")]).await;
    // So many that none stands out as a hot topic.
    let topics: Vec<_> = (0..20).map(|number| format!("big{number}")).collect();
    for topic in &topics {
        victim.fill(topic, 50).await;
    }
    let mut flood = JoinSet::new();
    for _ in 0..8 {
        let eve = Endpoint::new(&victim.node.api, &victim.eve).unwrap();
        let eve = Client::connect(eve).await.unwrap().retry_for(Duration::ZERO);
        for (eve, topic) in std::iter::repeat(eve).zip(topics.clone()) {
            flood.spawn(async move {
                loop {
                    _ = eve.history(&topic, Start::Latest, 50).await;
                    sleep(Duration::from_millis(100)).await;
                }
            });
        }
    }
    let (ada, mut reads) = (victim.ada.clone().retry_for(Duration::ZERO), JoinSet::new());
    for ada in std::iter::repeat_n(ada, 100) {
        sleep(Duration::from_millis(50)).await;
        reads.spawn(async move { ada.history("small", Start::Latest, 50).await.err() });
    }
    let errors: Vec<_> = reads.join_all().await.into_iter().flatten().collect();
    assert!(errors.is_empty(), "{} of 100 failed, as in {}", errors.len(), errors[0]);
    victim.assert_unharmed().await;
}

#[tokio::test]
async fn one_user_leaves_the_others_their_part_of_the_allowance() {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ledgerpost")), TempDir::new().unwrap());
    let small = [Setting::new("store.max_bytes", "600MB")];
    let mut cluster = Cluster::open(binary, dir.path(), &Shape::new(4, 3), &small).unwrap();
    cluster.start().await.unwrap();
    let node = &cluster.nodes()[3];
    let allowance =
        node.endpoint().status().await.unwrap().other["allowance"]["store_bytes"].as_u64();
    let mut taken = Vec::new();
    for name in ["eve", "ada"] {
        let user = User { name: name.into(), rate: Some(10_000), burst: None };
        let token = node.endpoint().create_user(&user).await.unwrap();
        let client = Client::connect(Endpoint::new(&node.api, &token).unwrap()).await.unwrap();
        let client = client.retry_for(Duration::ZERO);
        for count in 0.. {
            if let Err(error) = client.publish(&format!("{name}{count}"), &WORST_PAYLOAD[..]).await
            {
                assert!(error.to_string().starts_with("over_quota: this user has"), "{error}");
                taken.push(count * WORST_PAYLOAD.len() as u64);
                break;
            }
        }
    }
    println!("{taken:?} of {allowance:?}");
    for (bytes, part) in taken.into_iter().zip([2, 4]) {
        let (expected, message) = (allowance.unwrap() / part, WORST_PAYLOAD.len() as u64);
        assert!(bytes.abs_diff(expected) <= message + expected / 100, "{bytes} for {expected}");
    }
    // The network has refused the node nothing.
    Client::connect(node.endpoint()).await.unwrap().publish("a", "hi").await.unwrap();
    assert_eq!(node.endpoint().status().await.unwrap().counters["publishes_refused"], 0);
}
