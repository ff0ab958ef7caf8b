//! The open-loop schedule: merged Poisson streams, drawn as they are needed.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use super::Plan;
use super::random::{self, Weighted};

/// A share of the topics. Lanes have no message in common, so each can have a thread and a
/// checker of its own.
#[derive(Clone, Copy, Debug)]
pub struct Lane {
    pub index: u32,
    pub of: u32,
}

impl Lane {
    pub const ALL: Self = Self { index: 0, of: 1 };

    /// Those that have traffic.
    pub fn topics(self, plan: &Plan) -> impl Iterator<Item = u32> + use<> {
        (self.index..plan.workload.traffic.topics).step_by(self.of as usize)
    }
}

/// One request of a user to their own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Op {
    pub due: Duration,
    pub node: u32,
    pub topic: u32,
    pub kind: OpKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpKind {
    Publish {
        len: u32,
    },
    /// The latest page of history.
    Read,
}

/// A lane's operations, in the order in which they are due.
pub struct Schedule {
    plan: Arc<Plan>,
    lane: Lane,
    topics: Weighted,
    streams: Vec<Stream>,
}

/// Each stream has its own generator, so honest traffic is the same with adversaries as without.
struct Stream {
    source: Source,
    rate: f64,
    next_s: f64,
    end_s: f64,
    rng: Rng,
}

#[derive(Clone, Copy)]
enum Source {
    Publishes,
    BusiestTopic,
    Reads,
    Gang(usize),
    BusyOrigin,
}

impl Schedule {
    pub fn new(plan: Arc<Plan>, lane: Lane) -> Self {
        let (traffic, end_s) = (&plan.workload.traffic, plan.workload.duration_s);
        let topics = Weighted::zipf(lane.topics(&plan), traffic.topic_skew);
        let share = topics.total() / plan.topic_weights;

        let mut seeds = Rng::with_seed(!plan.workload.seed ^ u64::from(lane.index) << 32);
        let mut streams = Vec::new();
        let mut add = |source, rate: f64, from_s: f64, end_s: f64| {
            let mut rng = seeds.fork();
            if rate > 0.0 {
                let next_s = from_s + random::gap(rate, &mut rng);
                streams.push(Stream { source, rate, next_s, end_s, rng });
            }
        };
        add(Source::Publishes, traffic.publishes_per_s * share, 0.0, end_s);
        add(Source::Reads, traffic.history_reads_per_s * share, 0.0, end_s);
        for burst in &traffic.bursts {
            let (source, share) = match burst.one_topic {
                true => (Source::BusiestTopic, f64::from(lane.index == 0)),
                false => (Source::Publishes, share),
            };
            let extra = traffic.publishes_per_s * (burst.factor - 1.0) * share;
            add(source, extra, burst.at_s, end_s.min(burst.at_s + burst.for_s));
        }
        for (index, gang) in plan.gangs.iter().enumerate() {
            let from_s = gang.during.start.as_secs_f64();
            add(Source::Gang(index), gang.requests_per_s * share, from_s, end_s);
        }
        add(Source::BusyOrigin, 2.0 * traffic.busy_origin_per_s * share, 0.0, end_s);
        Self { plan, lane, topics, streams }
    }
}

impl Iterator for Schedule {
    type Item = Op;

    fn next(&mut self) -> Option<Op> {
        let running = self.streams.iter_mut().filter(|stream| stream.next_s < stream.end_s);
        let stream = running.min_by(|a, b| a.next_s.total_cmp(&b.next_s))?;
        let (plan, rng) = (&*self.plan, &mut stream.rng);
        let due = Duration::from_micros((stream.next_s * 1e6) as u64);
        stream.next_s += random::gap(stream.rate, rng);

        let topic = match stream.source {
            Source::BusiestTopic => 0,
            Source::BusyOrigin => {
                let count = self.lane.topics(plan).count() as u32;
                self.lane.index + self.lane.of * rng.u32(count / 2..count)
            }
            _ => self.lane.index + self.lane.of * self.topics.pick(rng),
        };
        let (node, reads) = match stream.source {
            Source::Gang(index) => (rng.u32(plan.gangs[index].active(due)), rng.bool()),
            Source::BusyOrigin => (plan.by_activity[0], rng.bool()),
            Source::Reads
                if let Some(all @ [_, ..]) =
                    plan.followers.get(topic as usize).map(Vec::as_slice)
                    && rng.f64() * 100.0 < plan.workload.traffic.followers_percent =>
            {
                (all[rng.usize(..all.len())], true)
            }
            honest => {
                let node = plan.by_activity[plan.activity.pick(rng) as usize];
                (node, matches!(honest, Source::Reads))
            }
        };
        let sizes = plan.workload.traffic.payload_bytes;
        let kind = if reads {
            OpKind::Read
        } else {
            OpKind::Publish { len: random::payload_len(sizes, rng) }
        };
        Some(Op { due, node, topic, kind })
    }
}
