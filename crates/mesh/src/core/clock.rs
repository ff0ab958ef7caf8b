//! Routes the news of a clock that has stepped.

use super::Core;
use crate::wire::frame::Frame;

impl Core {
    pub(super) fn clocks_step(&mut self) -> bool {
        self.clocks.poll().map(|(link, step)| self.send(link, Frame::Clock(step))).is_some()
    }
}
