//! A slow CPU and a slow disk, for tests of overload. Both sleep, so they cost the machine nothing.

use std::time::{Duration, Instant};

use base::Now;
use mesh::frame::Work;
use mesh::{Frame, Input, Machine, Output};

/// A sleep that overran by up to this much is made up for.
const SLACK: Duration = Duration::from_millis(3);
/// Reading a frame is one part in this many of the cost of serving a request.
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

/// Makes each publish or read of a peer take `request_time`, and a refusal or any other frame a fifth.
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
        let requests = match &input {
            Input::Frame { frame: Frame::Request(request), .. } => match &request.work {
                Work::Store(bundle) => bundle.len() as u32,
                Work::Read(_) => 1,
            },
            _ => 0,
        };
        let (frames, before) = (u32::from(matches!(input, Input::Frame { .. })), out.len());
        self.machine.handle(now, input, out);
        let refusal = |it: &Output| matches!(it, Output::Send { frame: Frame::Refused { .. }, .. });
        let parts = if out[before..].iter().any(refusal) { 1 } else { FRAME_PARTS };
        self.cpu.work(self.part * frames.max(requests * parts));
    }

    fn next_wake(&self) -> base::Instant {
        self.machine.next_wake()
    }
}
