//! One user's requests: sent on a Poisson schedule over one connection, and timed from then.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::wire::{Answer, Request, Start};
use client::{Code, Endpoint, connection};
use tokio::time::{Instant, sleep_until, timeout_at};

/// A node answers every request within this.
const PATIENCE: Duration = Duration::from_secs(10);
/// The start of a phase, while a flood is being brought under control.
pub const ONSET: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Work {
    Publish {
        bytes: usize,
    },
    /// Reads a topic's latest message, as a partial page, which the cache cannot shorten.
    Read,
}

#[derive(Clone)]
pub struct Flow {
    pub endpoint: Endpoint,
    pub work: Work,
    pub topics: Arc<[String]>,
    pub per_s: f64,
}

#[derive(Default)]
pub struct Outcome {
    /// When each request was due.
    schedule: Vec<Duration>,
    /// For each request that was served: when it was due, and when it was answered.
    served: Vec<(Duration, Duration)>,
    refused: BTreeMap<String, usize>,
}

impl Flow {
    pub async fn run(self, span: Duration, seed: u64) -> Result<Outcome> {
        let (mut sender, mut receiver, _) = connection::open(&self.endpoint).await?;
        let mut rng = fastrand::Rng::with_seed(seed);
        let gap = |at: &Duration| {
            Some(*at + Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / self.per_s))
        };
        let schedule = std::iter::successors(Some(Duration::ZERO), gap);
        let schedule: Vec<_> = schedule.take_while(|at| *at < span).collect();
        let (start, payload) = (Instant::now(), vec![0; client::wire::MAX_PAYLOAD]);
        let send = async {
            for (index, &due) in schedule.iter().enumerate() {
                if start + due > Instant::now() {
                    sender.flush().await?;
                    sleep_until(start + due).await;
                }
                let topic = &self.topics[rng.usize(..self.topics.len())];
                let request = match self.work {
                    Work::Publish { bytes } => {
                        Request::Publish { topic, stamp: None, payload: &payload[..bytes] }
                    }
                    Work::Read => {
                        Request::History { topic, start: Start::Latest, limit: 1, partial: true }
                    }
                };
                sender.push(index as u64 + 1, &request);
            }
            anyhow::Ok(sender.flush().await?)
        };
        let mut outcome = Outcome { schedule: schedule.clone(), ..Outcome::default() };
        let receive = async {
            while outcome.unanswered() > 0
                && let Ok(batch) = timeout_at(start + span + PATIENCE, receiver.next()).await
            {
                let now = start.elapsed();
                for item in batch?.answers() {
                    match item? {
                        (tag, Answer::Published(_) | Answer::Page(_)) => {
                            outcome.served.push((schedule[tag as usize - 1], now));
                        }
                        (_, Answer::Refused(refusal)) => outcome.refuse(refusal.code),
                        _ => {}
                    }
                }
            }
            anyhow::Ok(())
        };
        tokio::try_join!(send, receive)?;
        Ok(outcome)
    }
}

impl Outcome {
    pub fn served_by(&self, time: Duration) -> usize {
        self.served.iter().filter(|(_, at)| *at <= time).count()
    }

    /// In milliseconds, of the requests due `from` then on. A refusal counts as infinitely slow.
    fn percentile(&self, percent: usize, from: Duration) -> f64 {
        let counted = self.served.iter().filter(|(due, _)| *due >= from);
        let mut times: Vec<_> = counted.map(|&(due, at)| at - due).collect();
        times.sort_unstable();
        let offered = self.schedule.iter().filter(|due| **due >= from).count();
        times.get(offered * percent / 100).map_or(f64::INFINITY, |time| time.as_secs_f64() * 1e3)
    }

    fn refuse(&mut self, code: Code) {
        *self.refused.entry(code.to_string()).or_default() += 1;
    }

    fn unanswered(&self) -> usize {
        self.schedule.len() - self.served.len() - self.refused.values().sum::<usize>()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offered = self.schedule.len();
        let share = 100.0 * self.served.len() as f64 / offered as f64;
        let [p50, p99] = [50, 99].map(|percent| self.percentile(percent, Duration::ZERO));
        write!(f, "{offered:6} offered {share:6.2}% served  p50 {p50:3.0}  p99 {p99:3.0} ms")?;
        write!(f, " ({:3.0} after the onset)", self.percentile(99, ONSET))?;
        write!(f, "  unanswered {}  refused {:?}", self.unanswered(), self.refused)
    }
}
