//! Noticing a disk that does not finish its work.

/// About 10 s.
const MAX_TICKS: u8 = 20;

/// Counts ticks and not time, so that a pause of the whole process is no stall.
#[derive(Default)]
pub struct Stall(u8);

impl Stall {
    pub fn tick(&mut self, is_waiting: bool) {
        self.0 = if is_waiting { self.0.saturating_add(1) } else { 0 };
    }

    pub fn on_progress(&mut self) {
        self.0 = 0;
    }

    pub fn is_long(&self) -> bool {
        self.0 >= MAX_TICKS
    }
}
