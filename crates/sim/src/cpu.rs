//! A CPU that is short of time: what links bring waits in one queue, and the core is told how long.

use std::collections::VecDeque;
use std::time::Duration;

use base::Instant;
use mesh::{Input, Lane};

use crate::agenda::{Event, Turn};

#[derive(Default)]
pub(crate) struct Cpu {
    /// What each frame costs. At zero, nothing waits.
    pub frame_time: Duration,
    queue: VecDeque<(Instant, Input)>,
}

impl Cpu {
    /// Queues those of `inputs` that must wait.
    pub fn take(&mut self, turn: &mut Turn, inputs: &mut Vec<Input>) {
        if self.frame_time.is_zero() && self.queue.is_empty() {
            return;
        }
        for input in inputs.drain(..) {
            if self.queue.is_empty() {
                turn.schedule(turn.now + self.frame_time, Event::Cpu);
            }
            self.queue.push_back((turn.now, input));
        }
    }

    /// Gives the input whose turn has come.
    pub fn finish(&mut self, turn: &mut Turn, inputs: &mut Vec<Input>) {
        let (came, input) = self.queue.pop_front().expect("an event is set for the first");
        if let Input::Frame { link, .. } = input {
            let delay = (turn.now - came).saturating_sub(self.frame_time);
            let report = |lane| Input::Delay { link: Some(link), lane, delay };
            inputs.extend([Lane::Ordinary, Lane::Hot].map(report));
            inputs.extend([Input::Slow { link, delay }, Input::Backlog { link, delay }]);
        }
        inputs.push(input);
        if !self.queue.is_empty() {
            turn.schedule(turn.now + self.frame_time, Event::Cpu);
        }
    }

    pub fn forget(&mut self) {
        self.queue.clear();
    }
}
