//! The figures of a run, as JSON or as a table.

use std::time::Duration;

use serde::Serialize;

use super::Workload;
use super::outcomes::Outcomes;

/// What the processes have used.
pub struct Spent {
    /// CPU time: of the measured node, of its thread for rooms, and of all nodes.
    pub node_s: f64,
    pub rooms_s: f64,
    pub all_s: f64,
    /// What the measured node has written to files.
    pub bytes: f64,
    pub rss_mb: f64,
}

#[derive(Serialize)]
pub struct Report {
    pub workload: String,
    /// From the start of the nodes, until the first user's rooms have been read, and until each one's have.
    pub first_ready_s: f64,
    pub ready_s: f64,
    pub messages: usize,
    pub messages_per_s: f64,
    pub refused: u64,
    /// Of messages and reactions, to the measured node's users, and the frames that brought them.
    pub deliveries: usize,
    pub frames: u64,
    /// The p50 and the p99, from the scheduled time.
    pub send_ms: [f64; 2],
    pub mark_ms: [f64; 2],
    pub delivery_ms: [f64; 2],
    /// Each for one message, with its share of reactions and read marks.
    pub node_us: f64,
    pub rooms_thread_us: f64,
    pub all_nodes_us: f64,
    pub written_kb: f64,
    pub rss_mb: f64,
    pub violations: Vec<String>,
}

impl Spent {
    pub fn since(self, before: &Self) -> Self {
        Self {
            node_s: self.node_s - before.node_s,
            rooms_s: self.rooms_s - before.rooms_s,
            all_s: self.all_s - before.all_s,
            bytes: self.bytes - before.bytes,
            ..self
        }
    }
}

fn percentiles(delays: &mut [Duration]) -> [f64; 2] {
    delays.sort_unstable();
    [50, 99].map(|it| delays.get(delays.len() * it / 100).map_or(0.0, |it| it.as_secs_f64() * 1e3))
}

impl Report {
    pub(super) fn new(
        workload: &Workload,
        all: &mut Outcomes,
        [first_ready_s, ready_s]: [f64; 2],
        spent: &Spent,
    ) -> Self {
        let messages = all.sends.len();
        let each = |total: f64| total / messages.max(1) as f64;
        Self {
            workload: workload.name.clone(),
            first_ready_s,
            ready_s,
            messages,
            messages_per_s: messages as f64 / workload.duration_s,
            refused: all.refusals,
            deliveries: all.deliveries.len(),
            frames: all.frames,
            send_ms: percentiles(&mut all.sends),
            mark_ms: percentiles(&mut all.marks),
            delivery_ms: percentiles(&mut all.deliveries),
            node_us: each(spent.node_s * 1e6),
            rooms_thread_us: each(spent.rooms_s * 1e6),
            all_nodes_us: each(spent.all_s * 1e6),
            written_kb: each(spent.bytes / 1e3),
            rss_mb: spent.rss_mb,
            violations: all.violations.lines(),
        }
    }

    pub fn render(&self, as_json: bool) -> String {
        if as_json {
            return serde_json::json!(self).to_string();
        }
        let pair = |[p50, p99]: [f64; 2]| format!("{p50:.0}, {p99:.0}");
        let rows = [
            ("seconds until all rooms are read", format!("{:.1}", self.ready_s)),
            ("  those of the first user", format!("{:.1}", self.first_ready_s)),
            ("messages; a second", format!("{}; {:.0}", self.messages, self.messages_per_s)),
            ("calls refused", self.refused.to_string()),
            ("deliveries; their frames", format!("{}; {}", self.deliveries, self.frames)),
            ("p50 and p99 of a delivery, ms", pair(self.delivery_ms)),
            ("  of a send", pair(self.send_ms)),
            ("  of a read mark", pair(self.mark_ms)),
            ("µs of CPU a message, on all nodes", format!("{:.0}", self.all_nodes_us)),
            ("  on the users' node", format!("{:.0}", self.node_us)),
            ("  on its thread for rooms", format!("{:.0}", self.rooms_thread_us)),
            ("kB that it writes for a message", format!("{:.1}", self.written_kb)),
            ("its memory, MB", format!("{:.0}", self.rss_mb)),
        ];
        let rows: String = rows.iter().map(|(name, it)| format!("{name:<36}{it:>18}\n")).collect();
        let violations: String = self.violations.iter().map(|it| format!("\n  {it}")).collect();
        format!(
            "{}\n{rows}kinds of violation: {}{violations}",
            self.workload,
            self.violations.len()
        )
    }
}
