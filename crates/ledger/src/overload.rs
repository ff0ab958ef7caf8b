//! Who is shed when the node cannot keep up.
//!
//! Once queueing delay has stood above its target, a feedback loop estimates the node's capacity
//! and sets a budget that steers the delay back. The budget meets each class's demand in turn. The
//! class in which it runs out shares the rest max-min fairly, and later classes get nothing.

use std::mem;
use std::time::Duration;

use base::Instant;

use crate::Standing;
use crate::bucket::Bucket;
use crate::share::fair_level;

const CLASSES: u8 = 4;
const PERIOD: Duration = Duration::from_millis(50);
/// Seconds over which the budget would work off a delay above the target.
const SETTLING: f64 = 0.5;
/// The weight of one period in the running estimates.
const SMOOTHING: f64 = 0.25;
/// How the estimate of capacity rises in a period that leaves the queue nearly empty.
const PROBING: f64 = 1.1;
/// Creditors and contributors are spared until the delay reaches this many times its target, so a
/// slow sync or a busy moment refuses no honest peer.
const SEVERE: f64 = 4.0;
/// Creditors are shed only if they alone ask for this share of capacity.
const SATURATED: f64 = 0.9;
/// Units a second below which our peers are not what overloads us.
const MIN_CAPACITY: f64 = 200.0;
/// Seconds of its share that a peer may use at once.
const BURST: f64 = 0.1;
/// Shedding ends after this long with room for everyone.
const RECOVERY: Duration = Duration::from_secs(1);

/// One peer's demand, or that of the node's own users.
#[derive(Default)]
pub(crate) struct Flow {
    offered: u64,
    /// Units a second.
    demand: f64,
    share: Bucket,
}

/// Classes before `class` are served in full, and each flow in it up to `rate`.
#[derive(Clone, Copy)]
struct Cut {
    class: u8,
    rate: f64,
}

const NO_CUT: Cut = Cut { class: CLASSES, rate: 0.0 };

struct Episode {
    period_start: Instant,
    /// The least delay seen in this period and in the last, in seconds.
    wait: f64,
    last_wait: f64,
    finished: u64,
    capacity: Option<f64>,
    severe: bool,
    last_short: Instant,
    cut: Cut,
}

pub(crate) struct Overload {
    target: f64,
    episode: Option<Episode>,
}

impl Overload {
    pub fn new(target: Duration) -> Self {
        Self { target: target.as_secs_f64(), episode: None }
    }

    pub fn is_calm(&self) -> bool {
        self.episode.is_none()
    }

    pub fn admit(&mut self, now: Instant, flow: &mut Flow, class: u8, units: u64) -> bool {
        let Some(Episode { cut, .. }) = self.episode else { return true };
        flow.offered = flow.offered.saturating_add(units);
        if class == cut.class {
            flow.share.refill(now, cut.rate, cut.rate * BURST);
            return flow.share.spend(units);
        }
        class < cut.class
    }

    /// Counts admitted work that has ended, well or badly.
    pub fn on_finished(&mut self, units: u64) {
        if let Some(episode) = &mut self.episode {
            episode.finished = episode.finished.saturating_add(units);
        }
    }

    /// Takes a sample of the delay. `flows` yields each flow's class, and is seldom consumed.
    pub fn set_load<'a>(
        &mut self,
        now: Instant,
        wait: Duration,
        flows: impl Iterator<Item = (u8, &'a mut Flow)>,
    ) {
        let wait = wait.as_secs_f64();
        let Some(episode) = &mut self.episode else {
            self.episode = (wait > self.target).then(|| Episode::new(now, wait));
            return;
        };
        episode.wait = episode.wait.min(wait);
        let elapsed = now - episode.period_start;
        if elapsed < PERIOD {
            return;
        }
        let weight = if episode.capacity.is_none() { 1.0 } else { SMOOTHING };
        let measure = |(class, flow): (u8, &mut Flow)| {
            let offered = mem::take(&mut flow.offered) as f64 / elapsed.as_secs_f64();
            flow.demand += weight * (offered - flow.demand);
            (class, flow.demand)
        };
        let demands: Vec<_> = flows.map(measure).collect();
        let passed = episode.capacity.is_none() && episode.wait <= self.target;
        episode.steer(now, self.target, &demands);
        if passed || now - episode.last_short >= RECOVERY {
            self.episode = None;
        }
    }
}

impl Episode {
    fn new(now: Instant, wait: f64) -> Self {
        Self {
            period_start: now,
            wait: f64::INFINITY,
            last_wait: wait,
            finished: 0,
            capacity: None,
            severe: false,
            last_short: now,
            cut: NO_CUT,
        }
    }

    /// Ends a period, and sets the cut for the next.
    fn steer(&mut self, now: Instant, target: f64, demands: &[(u8, f64)]) {
        let elapsed = (now - mem::replace(&mut self.period_start, now)).as_secs_f64();
        let wait = mem::replace(&mut self.wait, f64::INFINITY);
        let finished = mem::take(&mut self.finished) as f64 / elapsed;
        let falling = wait < mem::replace(&mut self.last_wait, wait);
        let demand = |below| demands.iter().filter(|it| it.0 < below).map(|it| it.1).sum::<f64>();

        // Behind a standing queue the node finishes all that it can. While the queue drains it may
        // finish less only because we admit less, which says nothing of its capacity.
        let capacity = match self.capacity {
            None => finished,
            Some(old) if wait < target / 4.0 => (old * PROBING).min(old.max(2.0 * demand(CLASSES))),
            Some(old) if falling && finished < old => old,
            Some(old) => old + SMOOTHING * (finished - old),
        };
        let capacity = capacity.max(MIN_CAPACITY);
        self.capacity = Some(capacity);
        self.severe |= wait > SEVERE * target;

        let budget = capacity * (1.0 + (target - wait) / SETTLING).clamp(0.25, 1.25);
        let contributors = Standing::Contributor.rank();
        // A queue ahead of admission makes every demand look larger while it drains.
        let trust_demand = !falling || self.cut.class < contributors;
        let creditors_alone = trust_demand && demand(contributors) > SATURATED * capacity;
        let spared = match self.severe {
            false => contributors + 1,
            true if wait > SEVERE * target && creditors_alone => 0,
            true => contributors,
        };
        self.cut = cut(budget, demands, spared);
        if self.cut.class < CLASSES || wait > target {
            self.last_short = now;
        }
    }
}

/// Where `budget` runs out, if the first `spared` classes are served whatever they ask.
fn cut(mut budget: f64, demands: &[(u8, f64)], spared: u8) -> Cut {
    for class in 0..CLASSES {
        let members = || demands.iter().filter(|it| it.0 == class).map(|it| it.1);
        let rate = fair_level(budget, members().map(|demand| (demand, 1.0)));
        if class >= spared && rate.is_finite() {
            return Cut { class, rate };
        }
        budget = (budget - members().sum::<f64>()).max(0.0);
    }
    NO_CUT
}
