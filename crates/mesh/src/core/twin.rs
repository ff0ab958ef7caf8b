//! Routes what goes in and out past [`Twin`](crate::overlay::twin::Twin), and what it wants done.

use super::Core;
use crate::overlay::twin::Action;

impl Core {
    pub(super) fn twin_step(&mut self) -> bool {
        let Some(action) = self.twin.poll() else { return false };
        match action {
            Action::Output(output) => self.out.push(*output),
            Action::DialFailed(address) => self.overlay.on_dial_failed(self.now.instant, address),
            Action::StandBy => self.overlay(|overlay, cx| overlay.stand_by(cx)),
            Action::Yield => {
                self.keeper.iter_mut().for_each(|keeper| keeper.replica_mut().displaced(self.now));
            }
        }
        true
    }
}
