//! The small values that outlive a restart. The first byte of a key says whose it is.

use std::collections::VecDeque;

use base::NodeId;
use store::{Append, DiskFault};

use crate::api::{Call, Reply};
use crate::core::Core;
use crate::keeper::stall::Stall;
use crate::machine::Output;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Shelf {
    /// The rest of the key is the peer's id.
    Ledger = b'l',
    Meters = b'm',
    Directory = b'd',
    Replica = b'r',
    Partners = b'n',
    Signers = b'g',
    /// The rest of the key is the owner's id.
    Deposits = b'p',
    /// The rest of the key is the owner's id, its peer's and who brought it.
    Copies = b'c',
    Retention = b't',
    Replays = b'y',
    /// The rest of the key is a chapter's id and a message's.
    Strays = b'f',
    Floors = b'x',
    Lineage = b'e',
    /// The rest of the key is a topic's id.
    Watchers = b'w',
    /// Only earlier releases wrote these two, and a start removes them.
    Voided = b'v',
    Senders = b's',
}

/// The saves that are not yet on disk.
#[derive(Default)]
pub struct Saving {
    /// Oldest first.
    shelves: VecDeque<Shelf>,
    stall: Stall,
    /// Each with how many of those saves it waits for.
    revocations: Vec<(Call, usize)>,
    /// The appends that wait, and for how many.
    appends: (Vec<Append>, usize),
}

/// Whether the directory among these `saved` values is that of another network.
pub fn is_foreign(charter: &membership::Charter, saved: &[(Vec<u8>, Vec<u8>)]) -> bool {
    on_shelf(saved, Shelf::Directory).any(|value| membership::Gossip::is_foreign(charter, value))
}

/// Whether these `saved` values are those of another store than `me`.
pub fn is_anothers(me: &NodeId, saved: &[(Vec<u8>, Vec<u8>)]) -> bool {
    on_shelf(saved, Shelf::Replica).any(|value| replica::Replica::is_foreign(me, value))
}

fn on_shelf(saved: &[(Vec<u8>, Vec<u8>)], shelf: Shelf) -> impl Iterator<Item = &[u8]> {
    saved.iter().filter(move |it| it.0.first() == Some(&(shelf as u8))).map(|it| &it.1[..])
}

/// What an earlier run saved.
pub struct Saved(pub Vec<(Vec<u8>, Vec<u8>)>);

impl Saved {
    pub fn take(&mut self, shelf: Shelf) -> Vec<(Vec<u8>, Vec<u8>)> {
        let taken = self.0.extract_if(.., |(key, _)| key.first() == Some(&(shelf as u8)));
        taken.map(|(key, value)| (key[1..].to_vec(), value)).collect()
    }

    pub fn take_one(&mut self, shelf: Shelf) -> Option<Vec<u8>> {
        self.take(shelf).pop().map(|(_, value)| value)
    }

    pub fn accounts(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        let accounts = self.take(Shelf::Ledger).into_iter();
        accounts.filter_map(|(key, value)| Some((NodeId(key.try_into().ok()?), value))).collect()
    }
}

impl Core {
    pub(super) fn save(&mut self, shelf: Shelf, key: &[u8], value: Option<Vec<u8>>) {
        self.saving.shelves.push_back(shelf);
        self.out.push(Output::Save { key: [&[shelf as u8], key].concat(), value });
    }

    /// Appends a record once its `note` as a stray is on disk, or a crash could leave it without one.
    /// Later appends keep their order behind it.
    pub(super) fn append_after(&mut self, note: Option<(Vec<u8>, Vec<u8>)>, append: Append) {
        if let Some((key, value)) = note {
            self.save(Shelf::Strays, &key, Some(value));
            self.saving.appends.1 = self.saving.shelves.len();
        }
        self.saving.appends.0.push(append);
        self.release_appends(0);
    }

    /// A disk that takes no saves holds none back.
    fn release_appends(&mut self, saved: usize) {
        let (appends, awaited) = &mut self.saving.appends;
        *awaited = if self.save_fault.is_some() { 0 } else { awaited.saturating_sub(saved) };
        if *awaited == 0 {
            self.out.extend(appends.drain(..).map(Output::Append));
        }
    }

    pub(super) fn confirm_once_saved(&mut self, revocation: Call) {
        self.saving.revocations.push((revocation, self.saving.shelves.len()));
        self.answer_revocations(0);
    }

    fn answer_revocations(&mut self, saved: usize) {
        for (call, awaited) in std::mem::take(&mut self.saving.revocations) {
            if awaited <= saved {
                self.reply(call, Reply::Revoked(Ok(())));
            } else if self.save_fault.is_some() {
                self.reply(call, Reply::Revoked(Err(membership::Error::Unsaved)));
            } else {
                self.saving.revocations.push((call, awaited - saved));
            }
        }
    }

    /// Takes a save that has long neither ended nor failed for a fault.
    pub(super) fn saves_tick(&mut self) {
        self.saving.stall.tick(!self.saving.shelves.is_empty());
        let is_stalled = self.saving.stall.is_long();
        if self.save_fault.is_none_or(|fault| fault == DiskFault::Hung) {
            self.on_save_fault(is_stalled.then_some(DiskFault::Hung));
        }
        self.answer_revocations(0);
        self.release_appends(0);
    }

    pub(super) fn on_saved(&mut self, count: usize) {
        self.saving.stall.on_progress();
        self.answer_revocations(count);
        self.release_appends(count);
        for _ in 0..count {
            let Some(shelf) = self.saving.shelves.pop_front() else { return };
            match shelf {
                Shelf::Ledger => self.ledger.saved(1),
                Shelf::Replica => self.keeper_on_saved(1),
                Shelf::Copies => self.overlay.on_copy_saved(),
                _ => {}
            }
        }
    }
}
