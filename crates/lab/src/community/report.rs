//! The figures of a run, as JSON or as a table.

use serde::Serialize;

#[derive(Serialize)]
pub struct Report {
    pub workload: String,
    pub users: u32,
    pub fresh: Visit,
    pub resumed: Visit,
    pub violations: Vec<String>,
}

/// From one start of the users' node to its end.
#[derive(Serialize)]
pub struct Visit {
    pub arrival: Arrival,
    pub listening: Listening,
    /// Streams and connections that ended while they listened.
    pub ended: u64,
    /// By how much the node's resident memory had grown in the end. That includes the topics' streams.
    pub kib_per_user: f64,
}

#[derive(Default, Serialize)]
pub struct Arrival {
    pub seconds: f64,
    pub cpu_s: f64,
    /// Subscriptions and connections.
    pub refused: u64,
    /// Messages from before the crash that were given again.
    pub repeated: u64,
    pub bystander_publishes: u64,
    pub bystander_refused: u64,
    pub bystander_worst_ms: u128,
}

#[derive(Serialize)]
pub struct Listening {
    pub publishes: usize,
    pub refused: usize,
    pub deliveries: u64,
    /// Given again by a stream that was resumed.
    pub repeated: u64,
    pub deliveries_per_cpu_s: u64,
    /// From the scheduled send.
    pub p50_ms: usize,
    pub p99_ms: usize,
}

impl Report {
    pub fn render(&self, as_json: bool) -> String {
        if as_json {
            return serde_json::json!(self).to_string();
        }
        let line = |name: &str, fresh: &str, resumed: &str| {
            format!("{name:<34}{fresh:>16}{resumed:>16}\n")
        };
        let title = format!("{}: {} users", self.workload, self.users);
        let rows = self.fresh.rows().into_iter().zip(self.resumed.rows());
        let rows: String = rows.map(|((name, one), (_, other))| line(name, &one, &other)).collect();
        let violations: String = self.violations.iter().map(|it| format!("\n  {it}")).collect();
        let count = self.violations.len();
        format!("{}{rows}kinds of violation: {count}{violations}", line(&title, "fresh", "resumed"))
    }
}

impl Visit {
    fn rows(&self) -> [(&'static str, String); 11] {
        let Self { arrival, listening, .. } = self;
        let bystander = format!("{} of {}", arrival.bystander_refused, arrival.bystander_publishes);
        [
            ("seconds until all are in", format!("{:.1}", arrival.seconds)),
            ("  the node's CPU-seconds", format!("{:.1}", arrival.cpu_s)),
            ("  refusals", arrival.refused.to_string()),
            ("  a bystander's publishes refused", bystander),
            ("  the slowest of those, ms", arrival.bystander_worst_ms.to_string()),
            ("deliveries", listening.deliveries.to_string()),
            ("  a CPU-second", listening.deliveries_per_cpu_s.to_string()),
            ("  p50 and p99, ms", format!("{}, {}", listening.p50_ms, listening.p99_ms)),
            ("  publishes refused", format!("{} of {}", listening.refused, listening.publishes)),
            ("  streams ended", self.ended.to_string()),
            ("KiB a user", format!("{:.1}", self.kib_per_user)),
        ]
    }
}
