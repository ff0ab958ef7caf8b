//! A slow CPU and a slow disk, for tests of overload. Both sleep, so they cost the machine nothing.

use std::time::{Duration, Instant};

use base::Now;
use mesh::{Input, Machine, Output};
use store::Query;

/// A sleep that overran by up to this much is made up for.
const SLACK: Duration = Duration::from_millis(3);
/// Reading a frame is one part in this many of the cost of a request that reaches the log.
const FRAME_PARTS: u32 = 5;

/// Something that does one piece of work at a time.
pub struct Drudge {
    free_at: Instant,
}

impl Drudge {
    pub fn new() -> Self {
        Self { free_at: Instant::now() }
    }

    pub fn work(&mut self, time: Duration) {
        let now = Instant::now();
        self.free_at = self.free_at.max(now - SLACK) + time;
        std::thread::sleep(self.free_at - now);
    }
}

/// Makes each request that reaches the log take `request_time`, and any other frame a fifth of it.
pub fn slow_cpu(machine: Box<dyn Machine>, request_time: Duration) -> Box<dyn Machine> {
    Box::new(SlowCpu { machine, part: request_time / FRAME_PARTS, cpu: Drudge::new() })
}

struct SlowCpu {
    machine: Box<dyn Machine>,
    part: Duration,
    cpu: Drudge,
}

impl Machine for SlowCpu {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let (frames, before) = (u32::from(matches!(input, Input::Frame { .. })), out.len());
        self.machine.handle(now, input, out);
        let requests = out[before..].iter().filter(|output| serves_request(output)).count() as u32;
        self.cpu.work(self.part * (frames + requests * (FRAME_PARTS - 1)));
    }

    fn next_wake(&self) -> base::Instant {
        self.machine.next_wake()
    }
}

/// Whether it is the log's part of a publish or a page, and not of repair.
fn serves_request(output: &Output) -> bool {
    match output {
        Output::Append(append) => !append.copy,
        Output::Query { query, .. } => matches!(query, Query::Page(_) | Query::Keys(_)),
        _ => false,
    }
}
