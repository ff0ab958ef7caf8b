//! Measures the transport alone: requests cross a chain of relays on loopback, and short answers
//! come back. `--help` lists its arguments.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant};
use clap::Parser;
use mesh::{LinkId, Urgency};
use transport::{Answer, Event, Handling, Options, Transport};
use transport::{Clock, Impairment, Rate};

/// Time for the links to come up, and at the end for the last answers.
const MARGIN: Duration = Duration::from_secs(3);
/// What a publish carries besides its payload.
const ENVELOPE: f64 = 120.0;
const HEADER: usize = 15;
const ANSWER: usize = 20;
const BULK: usize = 60_000;
const BULK_IN_FLIGHT: usize = 64;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 3)]
    hops: usize,
    /// Separate links for each hop, which share the requests.
    #[arg(long, default_value_t = 64)]
    lanes: usize,
    /// Requests a second, as a Poisson stream.
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The spread of the log-normal payloads around 250 B. The default puts the p99 at 3,000 B.
    #[arg(long, default_value_t = 1.07)]
    sigma: f64,
    /// Also sends bulk frames along the first lane, as fast as they go.
    #[arg(long)]
    bulk: bool,
    #[arg(long, value_parser = |text: &str| Rate::try_from(text.to_owned()))]
    uplink: Option<Rate>,
    /// Lines of an `[impairment]` table, such as `rtt="40ms"`.
    impairment: Vec<String>,
}

#[derive(Clone, Copy)]
struct Frame {
    length: usize,
    bulk: bool,
    lane: usize,
    due_us: u64,
}

impl Frame {
    fn send(self, transport: &mut Transport, now: Instant, link: LinkId) {
        let urgency = if self.bulk { Urgency::Bulk } else { Urgency::Urgent };
        let answer = if self.length == ANSWER { Answer::None } else { Answer::Relayed };
        transport.send(now, link, Handling { answer, ..urgency.into() }, |batch| {
            batch.extend((self.length as u32).to_le_bytes());
            batch.push(self.bulk.into());
            batch.extend((self.lane as u16).to_le_bytes());
            batch.extend(self.due_us.to_le_bytes());
            batch.resize(batch.len() + self.length - HEADER, 0);
        });
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let head: &[u8; HEADER] = bytes.first_chunk()?;
        let length = u32::from_le_bytes(*head.first_chunk()?) as usize;
        let lane = u16::from_le_bytes([head[5], head[6]]).into();
        let due_us = u64::from_le_bytes(*head.last_chunk()?);
        let frame = Self { length, bulk: head[4] == 1, lane, due_us };
        *bytes = &bytes[length..];
        Some(frame)
    }
}

#[derive(Default)]
struct Outcome {
    offered: usize,
    latencies_us: Vec<u64>,
    bulk_frames: usize,
    links_lost: usize,
    frames: u64,
    packets: u64,
    wire_bytes: u64,
    cpu_ns: u64,
}

/// One node of the chain. The first sends the requests and the last answers them.
fn station(
    args: &Args,
    mut poll: mio::Poll,
    mut net: Transport,
    first: bool,
    clock: Clock,
) -> Outcome {
    let start = Instant(0);
    let (mut outcome, mut rng) = (Outcome::default(), fastrand::Rng::with_seed(1));
    let (mut ahead, mut behind) = (Vec::new(), vec![LinkId(0); args.lanes]);
    let (mut due, mut bulk_in_flight) = (start + MARGIN, 0);
    let stop = due + Duration::from_secs(args.seconds);
    let mut events = mio::Events::with_capacity(1);
    while let now = clock.instant()
        && now < stop + MARGIN
    {
        net.receive(now);
        while let Some(event) = net.poll(now) {
            let (from, bytes) = match event {
                Event::Batch { link, bytes, .. } => (link, bytes),
                Event::Up { link, dialed, .. } => {
                    ahead.extend(dialed.then_some(link));
                    continue;
                }
                Event::DialFailed { address } => {
                    net.dial(now, address, None);
                    continue;
                }
                Event::Overdue { .. }
                | Event::Lagging { .. }
                | Event::Slow { .. }
                | Event::Backlog { .. }
                | Event::Leaving { .. }
                | Event::KnockAnswered { .. }
                | Event::DialGap(_)
                | Event::CalledBack { .. }
                | Event::Express(_)
                | Event::OtherVersion { .. } => continue,
                Event::Down { .. } => {
                    outcome.links_lost += usize::from(now < stop);
                    continue;
                }
            };
            let mut bytes = &bytes[..];
            while let Some(frame) = Frame::take(&mut bytes) {
                match (frame.length == ANSWER, first) {
                    (true, true) if frame.bulk => {
                        bulk_in_flight -= 1;
                        outcome.bulk_frames += usize::from(now < stop);
                    }
                    (true, true) => {
                        outcome.latencies_us.push((now - start).as_micros() as u64 - frame.due_us);
                    }
                    (true, false) => frame.send(&mut net, now, behind[frame.lane]),
                    _ if ahead.is_empty() => {
                        Frame { length: ANSWER, ..frame }.send(&mut net, now, from)
                    }
                    _ => {
                        behind[frame.lane] = from;
                        frame.send(&mut net, now, ahead[frame.lane % ahead.len()]);
                    }
                }
            }
        }
        while first && due <= now.min(stop) {
            let normal = (-2.0 * rng.f64().ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
            let length = (ENVELOPE + 250.0 * (args.sigma * normal).exp()).min(65_536.0) as usize;
            let (lane, due_us) = (rng.usize(..ahead.len()), (due - start).as_micros() as u64);
            Frame { length, bulk: false, lane, due_us }.send(&mut net, now, ahead[lane]);
            outcome.offered += 1;
            due = due + Duration::from_secs_f64(-rng.f64().ln() / args.rate);
            while args.bulk && bulk_in_flight < BULK_IN_FLIGHT {
                Frame { length: BULK, bulk: true, lane: 0, due_us }.send(&mut net, now, ahead[0]);
                bulk_in_flight += 1;
            }
        }
        net.flush(now);
        let next = net.next_turn(now).min(if first && due < stop { due } else { stop + MARGIN });
        poll.poll(&mut events, Some(next - clock.instant())).expect("polling works");
        if !events.is_empty() {
            net.set_readable();
        }
    }
    let schedstat = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    let cpu_ns = schedstat.split(' ').next().and_then(|ns| ns.parse().ok()).expect("a number");
    let sent = net.traffic();
    Outcome {
        cpu_ns,
        frames: sent.frames_sent(),
        packets: sent.packets_sent(),
        wire_bytes: sent.wire_bytes_sent,
        ..outcome
    }
}

fn main() -> anyhow::Result<()> {
    let args = &Args::parse();
    let impairment: Impairment = toml::from_str(&args.impairment.join("\n"))?;
    let clock = Clock::start();
    let mut chain: Vec<(mio::Poll, Transport)> = Vec::new();
    for index in 0..=args.hops {
        let poll = mio::Poll::new()?;
        let options = Options {
            identity: Arc::new(Identity::from_seed([index as u8; 32])),
            network: base::NetworkId([0; 32]),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            reachable: true,
            clock,
            uplink: args.uplink,
            impairment: (!args.impairment.is_empty()).then(|| impairment.clone()),
        };
        let transport = Transport::bind(options, poll.registry(), mio::Token(0))?;
        if let Some((_, previous)) = chain.last_mut() {
            (0..args.lanes).for_each(|_| previous.dial(clock.instant(), transport.address(), None));
        }
        chain.push((poll, transport));
    }
    let mut outcomes: Vec<Outcome> = std::thread::scope(|scope| {
        let spawn =
            |(index, (poll, net))| scope.spawn(move || station(args, poll, net, index == 0, clock));
        let threads: Vec<_> = chain.into_iter().enumerate().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("no station panics")).collect()
    });

    outcomes[0].latencies_us.sort_unstable();
    let Outcome { offered, ref latencies_us, bulk_frames, .. } = outcomes[0];
    // A request that was not answered counts as infinitely slow.
    let ms = |share: f64| {
        let latency = latencies_us.get((offered as f64 * share) as usize);
        latency.map_or(f64::INFINITY, |&us| us as f64 / 1e3)
    };
    let total = |part: fn(&Outcome) -> u64| outcomes.iter().map(part).sum::<u64>() as f64;
    println!(
        "p50 {:.1} ms, p99 {:.1} ms, p99.9 {:.1} ms, {:.2} packets and {:.0} B a request and hop, \
         {:.2} us of CPU a frame, bulk {:.2} MB/s, {} links lost",
        ms(0.5),
        ms(0.99),
        ms(0.999),
        total(|it| it.packets) / (offered * args.hops) as f64,
        total(|it| it.wire_bytes) / (offered * args.hops) as f64,
        total(|it| it.cpu_ns) / 1e3 / total(|it| it.frames),
        (bulk_frames * BULK) as f64 / 1e6 / args.seconds as f64,
        total(|it| it.links_lost as u64),
    );
    Ok(())
}
