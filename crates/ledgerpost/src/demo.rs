//! `ledgerpost demo`.

use anyhow::{Result, bail, ensure};
use client::connection;
use client::wire::{Answer, Request, Start};
use lab::cluster::{Cluster, Member, Setting, Shape};

const NODES: usize = 6;
const STORES: usize = 4;
const TOPIC: &str = "lobby";
const GREETING: &str = "Hello, Ledgerpost!";

#[derive(clap::Args)]
pub struct Args {
    /// Stops the network after the greeting, instead of at Ctrl-C.
    // Off by default. It makes the demo end by itself; no gain was measured. It is off because a
    // newcomer wants to try the network. Turn it on for a smoke test. No journal entry.
    #[arg(long)]
    exit: bool,
}

pub fn run(args: Args) -> Result<()> {
    let (binary, dir) = (std::env::current_exe()?, tempfile::tempdir()?);
    println!("Starting {NODES} nodes on this machine, {STORES} of them stores.");
    // The console counts work once it is signed, which on a quiet link would take a minute.
    let settings = [Setting::new("ledger.checkpoint_interval", "2s")];
    let cluster = Cluster::open(&binary, dir.path(), &Shape::new(NODES, STORES), &settings)?;
    crate::cluster::supervise(cluster, async |cluster| {
        let [.., writer, reader] = cluster.nodes() else { unreachable!("there are {NODES} nodes") };
        greet(cluster, writer, reader).await?;
        if !args.exit {
            suggest(cluster, writer, reader, &binary.display().to_string());
        }
        Ok(!args.exit)
    })
}

async fn greet(cluster: &Cluster, writer: &Member, reader: &Member) -> Result<()> {
    let publish = Request::Publish { topic: TOPIC, stamp: None, payload: GREETING.as_bytes() };
    let receipt = ask(writer, publish, |answer| match answer {
        Answer::Published(receipt) => Some(receipt),
        _ => None,
    })
    .await?;
    let holds = |member: &&Member| receipt.copies.iter().any(|copy| copy.0 == member.id.0);
    let holders: Vec<&str> = cluster.nodes().iter().filter(holds).map(|m| &*m.name).collect();
    println!(
        "Published {GREETING:?} through {}. It is on the disks of {}.",
        writer.name,
        holders.join(", ")
    );

    let history = Request::History { topic: TOPIC, start: Start::Latest, limit: 1, partial: false };
    let (id, text) = ask(reader, history, |answer| match answer {
        Answer::Page(page) => {
            page.messages.last().map(|m| (m.id, String::from_utf8_lossy(m.payload).into_owned()))
        }
        _ => None,
    })
    .await?;
    ensure!(id == receipt.id, "{} returned another message", reader.name);
    println!("Read {text:?} back through {}.", reader.name);
    Ok(())
}

/// Makes one request, and returns what `pick` takes from its answer.
async fn ask<T>(
    node: &Member,
    request: Request<'_>,
    pick: impl Fn(Answer<'_>) -> Option<T>,
) -> Result<T> {
    let (mut sender, mut receiver, _) = connection::open(&node.endpoint()).await?;
    sender.push(1, &request);
    sender.flush().await?;
    match receiver.next().await?.answers().next().transpose()? {
        Some((_, Answer::Refused(refusal))) => bail!("{} refused: {refusal}", node.name),
        answer => answer
            .and_then(|(_, answer)| pick(answer))
            .ok_or_else(|| anyhow::anyhow!("{} gave the wrong answer", node.name)),
    }
}

fn suggest(cluster: &Cluster, writer: &Member, reader: &Member, binary: &str) {
    let curl = |node: &Member, path: &str| {
        format!("curl -H 'Authorization: Bearer {}' {}/v1/{path}", node.token, node.api)
    };
    let store = &cluster.nodes()[0];
    let (messages, dir) = (format!("topics/{TOPIC}/messages"), cluster.dir().display());
    println!(
        "
The network is still running. Try these.

Chat in a browser:
  {}/#token={}&topic={TOPIC}
Watch a store's accounts in its console:
  {}/console#token={}
Follow the topic live:
  {} -N
Publish to it through another node:
  {} -d 'Hello again'
Read its history:
  {}
Chat in #{TOPIC} from an IRC client:
  irssi -c {} -p {} -w {}
See what a node and its neighbours owe each other:
  {}
Cut a store off, publish without it, and bring it back:
  {binary} cluster partition --dir {dir} n0
  {binary} cluster heal --dir {dir}

Ctrl-C stops the network and deletes its data.",
        writer.api,
        writer.token,
        store.api,
        store.token,
        curl(reader, &format!("topics/{TOPIC}/events")),
        curl(writer, &messages),
        curl(reader, &messages),
        reader.irc.ip(),
        reader.irc.port(),
        reader.token,
        curl(writer, "peers"),
    );
}
