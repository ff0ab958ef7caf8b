//! Plays a community's first act against one NATS server, with the same checks as `ledgerpost bench`.
//!
//!     nats-server --addr 127.0.0.1 --port 4222 &
//!     cargo run --release -p ledgerpost-lab --example nats_community -- workloads/community.toml 4222 $!
//!
//! These are plain subscriptions over TCP: nothing is stored, and no message has an id or a cursor.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use checker::Usage;
use client::{Id, MessageId};
use lab::community::{Act, Inbox, Script, Workload};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const NO_ID: MessageId = Id([0; _]);
const PATIENCE: Duration = Duration::from_secs(120);

type Connection = BufReader<TcpStream>;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, path, port, pid] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: nats_community WORKLOAD.toml PORT PID");
    };
    let workload = Workload::load(path.as_ref())?.context("it has no [community]")?;
    workload.validate()?;
    let (script, port, pid) = (Arc::new(Script::new(&workload)), port.parse()?, pid.parse()?);
    let usage = || Usage::of(pid).context("the server has ended");
    let empty = usage()?;
    for topics in &script.follows {
        let inboxes = topics.iter().map(|&topic| script.inbox(topic)).collect();
        tokio::spawn(listen(connect(port, topics).await?, script.clone(), inboxes));
    }
    let (mut publisher, before, began) = (connect(port, &[]).await?, usage()?, Instant::now());
    for number in script.numbers(Act::BeforeCrash) {
        let (topic, text) = script.when_due(began, number).await;
        publisher.write_all(format!("PUB {topic} {}\r\n{text}\r\n", text.len()).as_bytes()).await?;
        script.on_acknowledged(number, NO_ID);
    }
    while !script.is_heard(Act::BeforeCrash) && began.elapsed() < PATIENCE {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let after = usage()?;
    let report = serde_json::json!({
        "listening": script.conclude(Act::BeforeCrash, after.cpu_s - before.cpu_s),
        "kib_per_user": (after.rss_mb - empty.rss_mb) * 1e6 / 1024.0 / script.follows.len() as f64,
        "violations": script.violations(),
    });
    println!("{report}");
    Ok(())
}

async fn connect(port: u16, topics: &[u32]) -> Result<Connection> {
    let mut connection = BufReader::new(TcpStream::connect(("127.0.0.1", port)).await?);
    connection.get_ref().set_nodelay(true)?;
    let subscribe = |(index, &topic)| format!("SUB {} {index}\r\n", Script::topic_name(topic));
    let lines: String = topics.iter().enumerate().map(subscribe).collect();
    let opening = format!("CONNECT {{\"verbose\":false}}\r\n{lines}PING\r\n");
    connection.write_all(opening.as_bytes()).await?;
    let mut heard = String::new();
    while !heard.ends_with("PONG\r\n") {
        anyhow::ensure!(connection.read_line(&mut heard).await? > 0, "it closed after {heard}");
    }
    Ok(connection)
}

async fn listen(mut from: Connection, script: Arc<Script>, mut inboxes: Vec<Inbox>) -> Result<()> {
    let (mut line, mut payload) = (String::new(), Vec::new());
    while from.read_line(&mut line).await? > 0 {
        if let ["MSG", _, index, length] = line.split_whitespace().collect::<Vec<_>>()[..] {
            let (index, length): (usize, usize) = (index.parse()?, length.parse()?);
            payload.resize(length + 2, 0);
            from.read_exact(&mut payload).await?;
            script.on_delivery(Instant::now(), &mut inboxes[index], NO_ID, &payload[..length]);
        } else if line == "PING\r\n" {
            from.write_all(b"PONG\r\n").await?;
        }
        line.clear();
    }
    Ok(())
}
