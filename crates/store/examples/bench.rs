//! Measures the log on a real disk, for `journal/log-figures.md`. Linux only.
//!
//! `bench fill DIR` appends to an empty folder. `bench read DIR`, with the same options, then
//! opens it in a fresh process with a cold cache. `bench refill DIR --into OTHER` copies it as repair does.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base::{Key, MessageId, Record, Span, Stamp, TopicId};
use clap::Parser;
use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use store::{Answer, Append, Config, Direction, Entry, Expiry, FileDisk, Query, Scan, Store};

const RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);
const START: Stamp = Stamp(1_800_000_000_000_000);
const RECORD: usize = 340;
/// A record with its frame and its row.
const FOOTPRINT: f64 = 444.0;
/// How much earlier than its arrival a message may have been sent.
const MAX_TRANSIT_US: u64 = 50_000;
/// A store keeps five neighbouring spans, which are a sliver of the ring.
const SPAN_WIDTH: u64 = 1 << 50;

#[derive(Parser)]
struct Args {
    phase: Phase,
    dir: PathBuf,
    #[arg(long, default_value_t = 2.0)]
    gigabytes: f64,
    #[arg(long, default_value_t = 10_000)]
    topics: usize,
    /// Messages a second of the log's own time, which runs apart from the real clock.
    #[arg(long, default_value_t = 600_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 2048)]
    batch: usize,
    /// Ends a read by letting half of the log expire.
    #[arg(long)]
    expire: bool,
    /// The empty folder that a refill copies into.
    #[arg(long, required_if_eq("phase", "refill"))]
    into: Option<PathBuf>,
}

#[derive(Clone, clap::ValueEnum)]
enum Phase {
    Fill,
    Read,
    Refill,
}

struct Traffic {
    rng: Rng,
    topics: Vec<TopicId>,
    /// Running totals of Zipf weights, with an exponent of 1.
    weights: Vec<f64>,
    rate: f64,
}

impl Traffic {
    fn new(args: &Args) -> Self {
        let mut rng = Rng::with_seed(1);
        let mut topic = || u128::from(rng.u64(..5 * SPAN_WIDTH)) << 64 | u128::from(rng.u64(..));
        let topics = (0..args.topics).map(|_| TopicId(topic().to_be_bytes())).collect();
        let add = |total: &mut f64, rank| {
            *total += 1.0 / rank as f64;
            Some(*total)
        };
        Self { rng, topics, weights: (1..=args.topics).scan(0.0, add).collect(), rate: args.rate }
    }

    fn time(&self, message: u64) -> Stamp {
        START + Duration::from_secs_f64(message as f64 / self.rate)
    }

    fn popular_topic(&mut self) -> TopicId {
        let point = self.rng.f64() * self.weights[self.weights.len() - 1];
        self.topics[self.weights.partition_point(|total| *total < point)]
    }

    /// The log never opens a record, so only the header is real.
    fn message(&mut self, number: u64) -> Append {
        let arrived = self.time(number);
        let sent_at = arrived.0 - self.rng.u64(..MAX_TRANSIT_US);
        let mut bytes = [&[1][..], &self.popular_topic().0, &sent_at.to_be_bytes()].concat();
        bytes.resize(RECORD, 7);
        let id = MessageId(self.rng.u128(..).to_le_bytes());
        let record = Record::with_id(id, bytes.into()).expect("the header is well formed");
        Append { record, arrived, stored_at: arrived, copy: false }
    }
}

#[derive(Default)]
struct Timings {
    each: Vec<Duration>,
    cpu: Duration,
}

impl Timings {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("positive");
        let (cpu_before, began) = (cpu(), Instant::now());
        let result = work();
        self.each.push(began.elapsed());
        self.cpu += cpu() - cpu_before;
        result
    }

    fn total(&self) -> Duration {
        self.each.iter().sum()
    }

    fn print(&mut self, what: &str) {
        self.each.sort();
        let [p50, p99, max] = [50, 99, 100].map(|p| self.each[(self.each.len() - 1) * p / 100]);
        println!("{what:<44} p50 {p50:>9.1?}  p99 {p99:>9.1?}  max {max:>9.1?}");
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let count = (args.gigabytes * 1e9 / FOOTPRINT) as u64;
    match args.phase {
        Phase::Fill => fill(&args, count),
        Phase::Read => read(&args, count),
        Phase::Refill => refill(&args, count),
    }?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).context("no VmHWM")?);
    Ok(())
}

fn open(dir: &Path, now: Stamp) -> Result<Store> {
    let config = Config { max_bytes: u64::MAX, ..Config::default() };
    Ok(Store::open(FileDisk::open(dir)?, config, now)?)
}

fn fill(args: &Args, count: u64) -> Result<()> {
    let store = open(&args.dir, START)?;
    ensure!(store.condition().messages == 0, "{} holds a log already", args.dir.display());
    let (mut traffic, mut appends) = (Traffic::new(args), Timings::default());
    let (now, finished, began) = (AtomicU64::new(START.0), AtomicBool::new(false), Instant::now());
    let upkeep = std::thread::scope(|threads| {
        let upkeep = threads.spawn(|| {
            let mut rounds = Timings::default();
            while !finished.load(Relaxed) {
                std::thread::sleep(Duration::from_secs(1));
                store.set_expiry(Expiry { now: Stamp(now.load(Relaxed)), retention: RETENTION });
                rounds.time(|| store.upkeep());
            }
            rounds
        });
        let appended = (0..count).step_by(args.batch).try_for_each(|first| {
            let numbers = first..count.min(first + args.batch as u64);
            let batch: Vec<_> = numbers.map(|number| traffic.message(number)).collect();
            now.store(traffic.time(first).0, Relaxed);
            appends.time(|| store.append(&batch))
        });
        finished.store(true, Relaxed);
        appended.map(|()| upkeep.join().expect("upkeep does not panic"))
    })?;
    let condition = store.condition();
    ensure!(condition.messages == count && condition.damage == 0, "{condition:?}");
    let each = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
    println!("{count} messages, {} bytes, in {:.1?}", condition.bytes, began.elapsed());
    println!("{:.0} appends a second, less the making of them", 1e6 / each(appends.total()));
    println!(
        "CPU each: {:.2} us to append, {:.2} us of upkeep",
        each(appends.cpu),
        each(upkeep.cpu)
    );
    appends.print("batch");
    Ok(())
}

/// Copies five spans side by side, a list at a time and each from its oldest message on. The newest
/// hundredth of the log trickles in meanwhile, as publishes do.
fn refill(args: &Args, count: u64) -> Result<()> {
    let into = args.into.as_deref().context("a refill needs --into")?;
    let (source, store, traffic) =
        (open(&args.dir, START)?, open(into, START)?, Traffic::new(args));
    let (mut lists, mut fetches, mut appends) = <(Timings, Timings, Timings)>::default();
    let (split, end) = (count / 100 * 99, count + (args.rate as u64).max(1));
    let lane = |span: Span, messages: std::ops::Range<u64>, step: usize, limit| {
        let (source, traffic, mut after) = (&source, &traffic, None);
        let mut starts = messages.clone().step_by(step).peekable();
        std::iter::from_fn(move || {
            let start = *starts.peek()?;
            let first = if start == 0 { Stamp(0) } else { traffic.time(start) };
            let sent = first..traffic.time(messages.end.min(start + step as u64));
            let answer = source.query(&Query::List { span, sent, after, limit });
            let Ok(Answer::Entries { entries, more }) = answer else { panic!("{answer:?}") };
            after = entries.last().map(|it| it.0).filter(|_| more);
            starts.next_if(|_| !more);
            Some(entries.into_iter().map(|it| it.0).collect::<Vec<Entry>>())
        })
    };
    let span = |at| Span { first: at * SPAN_WIDTH, last: (at + 1) * SPAN_WIDTH - 1 };
    let mut lanes: Vec<_> = (0..5).map(|at| lane(span(at), 0..split, 8000, 2048)).collect();
    lanes.push(lane(Span::ALL, split..end, 80, 2048));
    let (mut copied, mut reported) = (0, 0);
    while copied < count {
        for lane in &mut lanes {
            for entries in lists.time(|| lane.next()).unwrap_or_default().chunks(256) {
                let query = Query::Fetch { entries: entries.to_vec(), max_bytes: usize::MAX };
                let Answer::Records { records, .. } = fetches.time(|| source.query(&query))? else {
                    anyhow::bail!("a fetch gave no records")
                };
                let copies = records.into_iter().map(|it| Append {
                    record: it.record,
                    arrived: it.arrived,
                    stored_at: it.stored_at,
                    copy: true,
                });
                let copies: Vec<_> = copies.collect();
                appends.time(|| store.append(&copies).map(|()| store.upkeep_indexes()))?;
                copied += copies.len() as u64;
            }
        }
        if copied * 5 / count > reported * 5 / count {
            let [list, fetch, append] = [&mut lists, &mut fetches, &mut appends]
                .map(|it| std::mem::take(it).cpu.as_secs_f64() * 1e6 / (copied - reported) as f64);
            println!(
                "{copied:>9}: {list:.2} us to list, {fetch:.2} to fetch, {append:.2} to append"
            );
            reported = copied;
        }
    }
    ensure!(store.upkeep().messages == count, "the copy is not whole");
    Ok(())
}

fn read(args: &Args, count: u64) -> Result<()> {
    let mut traffic = Traffic::new(args);
    let (now, mut rng) = (traffic.time(count), Rng::with_seed(2));
    evict(&args.dir)?;
    let began = Instant::now();
    let store = open(&args.dir, now)?;
    println!("opened cold in {:.0?}", began.elapsed());

    let summarise = |what: &str, sent: std::ops::Range<Stamp>, shift| -> Result<u64> {
        let (mut timings, mut total) = (Timings::default(), 0);
        for first in (0..5).map(|span| span * SPAN_WIDTH) {
            let span = Span { first, last: first + SPAN_WIDTH - 1 };
            let query = Query::Summary { span, sent: sent.clone(), shift, salt: None };
            if let Answer::Buckets(buckets) = timings.time(|| store.query(&query))? {
                total += buckets.iter().map(|bucket| bucket.count).sum::<u64>();
            }
        }
        timings.print(what);
        Ok(total)
    };
    for what in ["summary of a span's history, cold", "summary of a span's history, again"] {
        ensure!(summarise(what, Stamp(0)..Stamp::MAX, 32)? == count, "a summary is wrong");
    }
    for what in ["summary of its last minute, first", "summary of its last minute, again"] {
        summarise(what, now - Duration::from_secs(60)..Stamp::MAX, 22)?;
    }

    let pages = |what: &str, cold: bool, asks: Vec<(TopicId, Key)>| -> Result<()> {
        let (mut timings, mut records) = (Timings::default(), 0);
        for &(topic, from) in &asks {
            let (direction, until, max_bytes) = (Direction::Older, Stamp::MAX, usize::MAX);
            let query = Query::Page(Scan {
                topic,
                from,
                direction,
                until,
                had: None,
                limit: 50,
                max_bytes,
            });
            if cold {
                evict(&args.dir)?
            } else {
                drop(store.query(&query)?)
            }
            if let Answer::Records { records: page, .. } = timings.time(|| store.query(&query))? {
                records += page.len();
            }
        }
        timings.print(&format!("{what} ({} records)", records / asks.len()));
        Ok(())
    };
    let topics = traffic.topics.clone();
    let any = |rng: &mut Rng| (topics[rng.usize(..topics.len())], Key::MAX);
    let deep = |rng: &mut Rng| (topics[0], Key::first_at(Stamp(rng.u64(START.0..now.0))));
    let absent = |rng: &mut Rng| (TopicId(rng.u128(..).to_be_bytes()), Key::MAX);
    pages("cold page, any topic", true, (0..500).map(|_| any(&mut rng)).collect())?;
    pages("cold page, deep in the longest", true, (0..200).map(|_| deep(&mut rng)).collect())?;
    let popular = (0..5000).map(|_| (traffic.popular_topic(), Key::MAX)).collect();
    pages("warm page, by popularity", false, popular)?;
    pages("warm page, any topic", false, (0..2000).map(|_| any(&mut rng)).collect())?;
    pages("warm page, deep in the longest", false, (0..2000).map(|_| deep(&mut rng)).collect())?;
    pages("warm page, absent topic", false, (0..2000).map(|_| absent(&mut rng)).collect())?;
    if args.expire { expire(&store, &mut traffic, count) } else { Ok(()) }
}

/// Times small appends on their own, then while half of the log expires at once.
fn expire(store: &Store, traffic: &mut Traffic, count: u64) -> Result<()> {
    let later = traffic.time(count / 2) + RETENTION;
    let mut append = |timings: &mut Timings| {
        let message = Append { arrived: later, stored_at: later, ..traffic.message(count) };
        timings.time(|| store.append(&[message]))
    };
    let (mut alone, mut beside, before) =
        (Timings::default(), Timings::default(), store.condition());
    (0..1000).try_for_each(|_| append(&mut alone))?;
    let began = Instant::now();
    std::thread::scope(|threads| {
        store.set_expiry(Expiry { now: later, retention: RETENTION });
        let expiry = threads.spawn(|| store.upkeep());
        while !expiry.is_finished() || beside.each.is_empty() {
            append(&mut beside)?;
        }
        anyhow::Ok(())
    })?;
    let freed = before.bytes.saturating_sub(store.condition().bytes);
    println!("expired {freed} bytes in {:.0?}", began.elapsed());
    alone.print("lone append");
    beside.print("lone append during that expiry");
    Ok(())
}

/// Drops the folder's files from the page cache.
fn evict(dir: &Path) -> Result<()> {
    for entry in std::fs::read_dir(dir)? {
        let file = std::fs::File::open(entry?.path())?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
