//! Telling neighbours which cells in line we have no link to, so that they route round us.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::core::Core;
use crate::machine::LinkId;
use crate::wire::frame::Frame;
use crate::wire::grid::Cell;

/// Neighbours are told at most this often.
const PAUSE: Duration = Duration::from_secs(2);

/// Some of the cells in line with one. It only steers, so it may be out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(u64);

impl Gaps {
    /// Whether a node in `cell` lacks `line`, which is in line with it.
    pub(crate) fn has(self, cell: Cell, line: Cell) -> bool {
        self.0 >> cell.line_number(line) & 1 == 1
    }
}

impl Core {
    pub(crate) fn on_gaps(&mut self, id: LinkId, gaps: Gaps) {
        self.links.open.get_mut(&id).into_iter().for_each(|link| link.gaps = gaps);
    }

    pub(crate) fn tell_gaps(&mut self) {
        if self.now.instant < self.overlay.gaps_due {
            return;
        }
        self.overlay.gaps_due = self.now.instant + PAUSE;
        let bit = |line| 1 << self.links.cell.line_number(line);
        let gaps = Gaps(self.cells_with_fewer(1).into_iter().map(bit).fold(0, |all, it| all | it));
        let links = self.links.open.iter_mut().filter(|(_, it)| it.is_ready());
        let untold: Vec<_> = links
            .filter_map(|(&id, it)| (std::mem::replace(&mut it.told, gaps) != gaps).then_some(id))
            .collect();
        untold.into_iter().for_each(|id| self.send(id, Frame::Gaps(gaps)));
    }
}
