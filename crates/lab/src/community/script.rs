//! Who follows what and what is published when, and the check of all that each user hears.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use client::MessageId;
use fastrand::Rng;

use super::Workload;
use super::report::Listening;
use checker::payload;
use checker::plan::random::{Weighted, gap, payload_len};
use checker::{Violation, Violations};

/// Later deliveries count as this late.
const LONGEST_MS: usize = 60_000;

#[derive(Clone, Copy)]
pub enum Act {
    BeforeCrash,
    WhileDown,
    AfterCrash,
}

pub struct Script {
    /// The topics of each user.
    pub follows: Vec<Vec<u32>>,
    topics: Vec<Topic>,
    posts: Vec<Post>,
    acts: [Range<u32>; 3],
    /// How many deliveries have taken each number of milliseconds.
    delays: Vec<AtomicU64>,
    repeated: AtomicU64,
    violations: Mutex<Violations>,
}

#[derive(Default)]
struct Topic {
    audience: u32,
    posts: Vec<u32>,
}

#[derive(Default)]
struct Post {
    /// From the start of its act.
    at: Duration,
    topic: u32,
    /// Among its topic's.
    place: usize,
    len: u32,
    due: OnceLock<Instant>,
    id: OnceLock<MessageId>,
    is_acknowledged: AtomicBool,
    hearers: AtomicU32,
}

/// Which of its topic's posts one subscription has had.
pub struct Inbox {
    pub topic: u32,
    /// The stream that last gave each, or 0.
    has: Vec<u32>,
    stream: u32,
}

impl Inbox {
    /// A resumed stream may repeat what an earlier one gave.
    pub fn on_subscribed(&mut self) {
        self.stream += 1;
    }
}

impl Script {
    pub fn new(Workload { seed, duration_s, community, .. }: &Workload) -> Self {
        let mut rng = Rng::with_seed(*seed);
        let mut users: Vec<_> = (0..community.users as usize).collect();
        let (mut follows, mut topics) = (vec![Vec::new(); users.len()], Vec::new());
        for &size in &community.audiences {
            rng.shuffle(&mut users);
            for audience in users.chunks(size as usize) {
                audience.iter().for_each(|&user| follows[user].push(topics.len() as u32));
                topics.push(Topic { audience: audience.len() as u32, posts: Vec::new() });
            }
        }
        let busy = Weighted::zipf(0..topics.len() as u32, community.topic_skew);
        let (each, mut posts) = ((duration_s * community.publishes_per_s) as u32, Vec::new());
        let acts = [each, community.missed, each].map(|count| {
            let (first, mut at) = (posts.len() as u32, Duration::ZERO);
            for number in first..first + count {
                at += Duration::from_secs_f64(gap(community.publishes_per_s, &mut rng));
                let topic = busy.pick(&mut rng);
                let len = payload_len(community.payload_bytes, &mut rng);
                let earlier = &mut topics[topic as usize].posts;
                posts.push(Post { at, topic, place: earlier.len(), len, ..Post::default() });
                earlier.push(number);
            }
            first..first + count
        });
        let delays = (0..=LONGEST_MS).map(|_| AtomicU64::new(0)).collect();
        let (repeated, violations) = Default::default();
        Self { follows, topics, posts, acts, delays, repeated, violations }
    }

    pub fn topic_name(topic: u32) -> String {
        format!("t{topic}")
    }

    pub fn inbox(&self, topic: u32) -> Inbox {
        Inbox { topic, has: vec![0; self.topics[topic as usize].posts.len()], stream: 1 }
    }

    pub fn numbers(&self, act: Act) -> Range<u32> {
        self.acts[act as usize].clone()
    }

    fn posts(&self, act: Act) -> impl Iterator<Item = &Post> {
        self.numbers(act).map(|number| &self.posts[number as usize])
    }

    /// Waits until a post is due in an act that `began` then. Returns its topic and payload.
    pub async fn when_due(&self, began: Instant, number: u32) -> (String, String) {
        let post = &self.posts[number as usize];
        tokio::time::sleep_until((*post.due.get_or_init(|| began + post.at)).into()).await;
        let mut text = String::new();
        payload::write(number, post.topic, post.len, &mut text);
        (Self::topic_name(post.topic), text)
    }

    pub fn on_acknowledged(&self, number: u32, id: MessageId) {
        self.check_id(number, id);
        self.posts[number as usize].is_acknowledged.store(true, Relaxed);
    }

    pub fn on_delivery(&self, now: Instant, inbox: &mut Inbox, id: MessageId, bytes: &[u8]) {
        let known = payload::number(bytes).and_then(|number| {
            let post = self.posts.get(number as usize).filter(|it| it.topic == inbox.topic)?;
            let is_intact = payload::is_intact(bytes, number, post.topic, post.len);
            Some((number, post, *post.due.get().filter(|_| is_intact)?))
        });
        let Some((number, post, due)) = known else {
            return self.violate(Violation::Forged, format!("{id} in topic {}", inbox.topic));
        };
        self.check_id(number, id);
        let earlier = std::mem::replace(&mut inbox.has[post.place], inbox.stream);
        if earlier == inbox.stream {
            let (topic, age) = (post.topic, now - due);
            let what = format!("publish {number} of topic {topic}, after {age:.1?}");
            return self.violate(Violation::DeliveredTwice, what);
        } else if earlier != 0 {
            self.repeated.fetch_add(1, Relaxed);
            return;
        }
        post.hearers.fetch_add(1, Relaxed);
        self.delays[LONGEST_MS.min((now - due).as_millis() as usize)].fetch_add(1, Relaxed);
    }

    fn check_id(&self, number: u32, id: MessageId) {
        if *self.posts[number as usize].id.get_or_init(|| id) != id {
            self.violate(Violation::TwoIds, format!("publish {number}"));
        }
    }

    fn lack(&self, post: &Post) -> u32 {
        let audience = self.topics[post.topic as usize].audience;
        if post.is_acknowledged.load(Relaxed) { audience - post.hearers.load(Relaxed) } else { 0 }
    }

    /// Whether everybody has all that was acknowledged in `act`.
    pub fn is_heard(&self, act: Act) -> bool {
        self.posts(act).all(|post| self.lack(post) == 0)
    }

    /// Sums up an act that has cost the node `cpu_s`, and starts the count of delays anew.
    pub fn conclude(&self, act: Act, cpu_s: f64) -> Listening {
        for post in self.posts(act).filter(|post| self.lack(post) > 0) {
            let what = format!("{} users of topic {}", self.lack(post), post.topic);
            self.violate(Violation::NotDelivered, what);
        }
        let add = |sum: &mut u64, count: &AtomicU64| {
            *sum += count.swap(0, Relaxed);
            Some(*sum)
        };
        let within: Vec<_> = self.delays.iter().scan(0, add).collect();
        let deliveries = within[LONGEST_MS];
        let percentile = |percent| 1 + within.partition_point(|it| 100 * it < percent * deliveries);
        Listening {
            publishes: self.numbers(act).len(),
            refused: self.posts(act).filter(|it| !it.is_acknowledged.load(Relaxed)).count(),
            deliveries,
            repeated: self.repeated.swap(0, Relaxed),
            deliveries_per_cpu_s: (deliveries as f64 / cpu_s) as u64,
            p50_ms: percentile(50),
            p99_ms: percentile(99),
        }
    }

    pub fn violate(&self, kind: Violation, what: String) {
        self.violations.lock().expect("no holder panics").add(kind, || what);
    }

    pub fn violations(&self) -> Vec<String> {
        self.violations.lock().expect("no holder panics").lines()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_wrong_delivery_is_a_violation() {
        let mut workload: Workload =
            toml::from_str(include_str!("../../../../workloads/community.toml")).unwrap();
        (workload.community.users, workload.community.audiences) = (1, vec![1]);
        let [id, other] = [1, 2].map(|byte| client::Id([byte; _]));
        for (heard, expected) in [
            (vec![(id, "")], None),
            (vec![], Some(Violation::NotDelivered)),
            (vec![(id, ""), (id, "")], Some(Violation::DeliveredTwice)),
            (vec![(id, ""), (id, "x")], Some(Violation::Forged)),
            (vec![(other, "")], Some(Violation::TwoIds)),
        ] {
            let script = Script::new(&workload);
            let ((_, text), mut inbox) =
                (script.when_due(Instant::now(), 0).await, script.inbox(0));
            script.on_acknowledged(0, id);
            for (id, added) in heard {
                let text = text.clone() + added;
                script.on_delivery(Instant::now(), &mut inbox, id, text.as_bytes());
            }
            script.conclude(Act::BeforeCrash, 1.0);
            assert_eq!(script.violations.lock().unwrap().kinds(), Vec::from_iter(expected));
        }
    }
}
