//! Routes what the ledger wants done.

use super::Core;
use super::saved::Shelf;
use crate::machine::{LinkId, Output};
use crate::wire::frame::Frame;

impl Core {
    pub(super) fn ledger_step(&mut self) -> bool {
        self.ledger.poll().map(|action| self.for_ledger(action)).is_some()
    }

    fn for_ledger(&mut self, action: ledger::Action) {
        match action {
            ledger::Action::Save { peer, value } => self.save(Shelf::Ledger, &peer.0, value),
            ledger::Action::Send { account, note } => {
                if let Some(link) = self.links.of_account(account) {
                    self.send(link, Frame::Ledger(Box::new(note)));
                }
            }
            ledger::Action::Probe { account } => {
                self.links.of_account(account).into_iter().for_each(|link| self.probe(link))
            }
            ledger::Action::Changed { account } => {
                let Some(id) = self.links.of_account(account) else { return };
                self.out
                    .push(Output::Rank { link: id, rank: self.ledger.standing(account).rank() });
                if !self.ledger.trusted(account) {
                    self.streams_on_distrust(id);
                }
            }
        }
    }

    pub(crate) fn on_ledger_note(&mut self, id: LinkId, note: ledger::Note) {
        if let Err(violation) =
            self.ledger.on_note(self.now.instant, self.links.open[&id].account, note)
        {
            self.close(id, &violation.to_string());
        }
    }
}
