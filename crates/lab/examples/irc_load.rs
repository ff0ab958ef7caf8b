//! Times IRC on a running cluster: `irc_load CLUSTER_DIR CLIENTS CHANNELS PUBLISHES_PER_S SECONDS`.
//!
//! All clients connect to the last node at once, and each joins one channel. They then publish in
//! turn on a fixed schedule, and afterwards read history. Times run from the scheduled send.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lab::cluster::{Manifest, Member};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const CAPS: &str = "batch draft/chathistory echo-message labeled-response message-tags server-time";
const PAYLOAD: usize = 250;
const PAGES_PER_S: u32 = 500;
const PAGES: u32 = 2000;
/// Between one phase and the next.
const PAUSE: Duration = Duration::from_secs(2);

struct Run {
    node: Member,
    clients: u32,
    channels: u32,
    rate: u32,
    seconds: u32,
    epoch: Instant,
    joined: Barrier,
    start: std::sync::OnceLock<Instant>,
}

#[derive(Clone, Copy)]
enum Step {
    Login,
    Join,
    Echo,
    Delivery,
    Page,
    Refusal,
}

const STEPS: [&str; 6] = ["login", "join", "echo", "delivery", "history page", "refusal"];
type Times = [Vec<Duration>; STEPS.len()];

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, clients, channels, rate, seconds] = &args[..] else {
        bail!("usage: irc_load CLUSTER_DIR CLIENTS CHANNELS PUBLISHES_PER_S SECONDS");
    };
    let run = Arc::new(Run {
        node: Manifest::load(Path::new(dir))?.nodes.pop().context("the cluster is empty")?,
        clients: clients.parse()?,
        channels: channels.parse()?,
        rate: rate.parse()?,
        seconds: seconds.parse()?,
        epoch: Instant::now(),
        joined: Barrier::new(clients.parse()?),
        start: Default::default(),
    });
    let mut clients: JoinSet<_> = (0..run.clients).map(|index| chat(run.clone(), index)).collect();
    let mut all = Times::default();
    while let Some(times) = clients.join_next().await {
        all.iter_mut().zip(times??).for_each(|(all, times)| all.extend(times));
    }
    for (step, mut times) in STEPS.into_iter().zip(all).filter(|(_, times)| !times.is_empty()) {
        times.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{step:12} {:9}  p50 {p50:9.1?}  p99 {p99:9.1?}", times.len());
    }
    Ok(())
}

async fn chat(run: Arc<Run>, index: u32) -> Result<Times> {
    let mut times = Times::default();
    let channel = format!("#load{}", index % run.channels);
    let stream = TcpStream::connect(run.node.irc).await?;
    stream.set_nodelay(true)?;
    let mut lines = BufReader::new(stream).lines();
    let login = format!("CAP REQ :{CAPS}\nPASS {}\nNICK a\nUSER a 0 * :a\nCAP END", run.node.token);
    exchange(&mut lines, &login, " 376 ").await?;
    times[Step::Login as usize].push(run.epoch.elapsed());
    let asked = Instant::now();
    exchange(&mut lines, &format!("JOIN {channel}"), " 366 ").await?;
    times[Step::Join as usize].push(asked.elapsed());
    run.joined.wait().await;

    let start = *run.start.get_or_init(|| Instant::now() + PAUSE);
    let reading = start + Duration::from_secs(run.seconds.into()) + PAUSE;
    let turns = |from: Instant, count: u32, rate: u32| {
        let turns = (index..count).step_by(run.clients as usize);
        turns.map(move |turn| from + Duration::from_secs(turn.into()) / rate)
    };
    // A label, and the text of a message, is the time at which it was due.
    let micros = |due: Instant| (due - run.epoch).as_micros();
    let publishes = turns(start, run.rate * run.seconds, run.rate)
        .map(|due| (due, format!("@label={0} PRIVMSG {channel} :{0:0PAYLOAD$}\n", micros(due))));
    let pages = turns(reading, PAGES, PAGES_PER_S)
        .map(|due| (due, format!("@label={} CHATHISTORY LATEST {channel} * 50\n", micros(due))));
    let end = reading + Duration::from_secs(PAGES.into()) / PAGES_PER_S + PAUSE;
    let mut plan = publishes.chain(pages).chain([(end, "QUIT\n".into())]).peekable();
    let mut alarm = std::pin::pin!(sleep_until(start));
    let mut label = String::new();
    loop {
        let line = tokio::select! {
            () = &mut alarm, if plan.peek().is_some() => {
                while let Some((_, command)) = plan.next_if(|(due, _)| *due <= Instant::now()) {
                    lines.get_mut().write_all(command.as_bytes()).await?;
                }
                alarm.set(sleep_until(plan.peek().map_or(end, |(due, _)| *due)));
                continue;
            }
            line = lines.next_line() => line?.context("the node hung up")?,
        };
        if let Some(labelled) = line.strip_prefix("@label=") {
            label = labelled.chars().take_while(char::is_ascii_digit).collect();
        }
        let (step, due) = match &line {
            _ if line.starts_with("@time=") => (Step::Delivery, &line[line.len() - 16..]),
            _ if line.starts_with("@batch=") => continue,
            _ if line.contains(" FAIL ") => (Step::Refusal, &*label),
            _ if line.contains(" PRIVMSG ") => (Step::Echo, &*label),
            _ if line.contains(" BATCH -") => (Step::Page, &*label),
            _ if line.ends_with(" ERROR :Quit") => return Ok(times),
            _ => continue,
        };
        times[step as usize].push(run.epoch.elapsed() - Duration::from_micros(due.parse()?));
    }
}

async fn exchange(
    lines: &mut Lines<BufReader<TcpStream>>,
    commands: &str,
    last: &str,
) -> Result<()> {
    lines.get_mut().write_all(format!("{commands}\n").as_bytes()).await?;
    while let Some(line) = lines.next_line().await? {
        ensure!(!line.contains(" FAIL "), "{line}");
        if line.contains(last) {
            return Ok(());
        }
    }
    bail!("the node hung up")
}
