//! Copies of checkpoints for others to keep, against the day that both ends have lost theirs.

use std::net::SocketAddr;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use base::{Instant, NodeId, Set, codec};
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::account::Account;
use crate::{Admission, Checkpoint};

/// A checkpoint that only the node which sealed it can read or make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub peer: NodeId,
    /// A checkpoint that covers another has a higher one. That of a fork can be anything.
    pub version: u64,
    pub bytes: Vec<u8>,
}

impl Sealed {
    /// Tells two copies of one version apart. It is the end of the cipher's tag.
    pub fn mark(&self) -> [u8; 4] {
        self.bytes.last_chunk().copied().unwrap_or_default()
    }
}

/// What a [`Sealed`] of our own holds.
#[derive(Clone, Copy, Debug)]
pub struct Unsealed {
    pub peer: NodeId,
    pub address: Option<SocketAddr>,
    admission: Admission,
    checkpoint: Checkpoint,
}

impl Unsealed {
    pub fn covers(&self, other: &Self) -> bool {
        self.checkpoint.covers(&other.checkpoint)
    }
}

/// What has become of a copy that came back, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restoring {
    /// The disk has as much.
    Done,
    /// As much is on its way there, and is dropped if a link begins or ends first.
    Saving,
    /// The account is open, and its peer did not show as much. It must be closed first.
    Blocked,
}

impl Ledger {
    /// The peers whose new checkpoints have reached the disk since the last call.
    pub fn take_signed(&mut self) -> Option<Set<NodeId>> {
        (!self.signed.is_empty()).then(|| std::mem::take(&mut self.signed))
    }

    /// The peers whose checkpoints can be sealed: members before strangers, and open accounts first.
    pub fn sealable(&self) -> impl Iterator<Item = NodeId> {
        let mut all = Vec::from_iter(self.accounts.iter().filter(|it| worth_a_copy(it).is_some()));
        all.sort_by_key(|it| (it.is_stranger(), !it.connected));
        all.into_iter().map(|it| it.peer)
    }

    /// The checkpoint that is on disk, and where a member is.
    pub fn seal(&self, peer: NodeId, address: Option<SocketAddr>) -> Option<Sealed> {
        let account = &self.accounts[self.accounts.find(&peer)?];
        let (checkpoint, address) =
            (worth_a_copy(account)?, address.filter(|_| !account.is_stranger()));
        let mut bytes = codec::encode(&(address, account.admission, checkpoint));
        let sealed = self.cipher().seal_in_place_append_tag(nonce(), Aad::from(peer.0), &mut bytes);
        sealed.expect("it is short");
        Some(Sealed { peer, version: version(checkpoint), bytes })
    }

    pub fn is_stranger(&self, peer: &NodeId) -> bool {
        self.accounts.find(peer).is_none_or(|id| self.accounts[id].is_stranger())
    }

    /// `None` unless we have sealed it, both have signed it, and it has a total that our disk lacks.
    pub fn unseal(&self, Sealed { peer, mut bytes, .. }: Sealed) -> Option<Unsealed> {
        let plain = self.cipher().open_in_place(nonce(), Aad::from(peer.0), &mut bytes).ok()?;
        let ((address, admission, checkpoint), _) = codec::decode_prefix(plain).ok()?;
        let copy = Unsealed { peer, address, admission, checkpoint };
        let account = self.accounts.find(&peer).map(|id| &self.accounts[id]);
        let is_known = account.is_some_and(|it| it.exchange.has(&checkpoint, false));
        (!is_known && checkpoint.verify(self.signer.network, self.signer.id, peer)).then_some(copy)
    }

    /// Adopts `copy` as if its peer had shown it, or keeps it as a fork. Call it until it is done, but never between showing that
    /// peer a checkpoint and opening its account.
    pub fn restore(&mut self, now: Instant, copy: &Unsealed) -> Restoring {
        let id = self.accounts.find(&copy.peer).unwrap_or_else(|| {
            let account = Account::new(self.signer.id, copy.peer);
            self.accounts.insert(Account { admission: copy.admission, ..account })
        });
        let Account { exchange, state, connected, .. } = &mut self.accounts[id];
        match () {
            () if exchange.has(&copy.checkpoint, false) => return Restoring::Done,
            () if exchange.has(&copy.checkpoint, true) => return Restoring::Saving,
            () if *connected => return Restoring::Blocked,
            () => {}
        }
        // A fork's totals count only once both ends know of them, or each would see another balance.
        if exchange.adopt(copy.checkpoint) {
            state.book.begin_adoption(exchange.sides(&copy.checkpoint).0);
            self.apply(now, id, &copy.checkpoint, true);
            self.accounts[id].update_limits(&self.config);
        }
        self.save(id);
        Restoring::Saving
    }

    /// Drops a copy that is not yet on disk, since `peer` is about to be shown what is.
    pub fn abandon_restoring(&mut self, peer: &NodeId) {
        let Some(id) = self.accounts.find(peer) else { return };
        let Account { exchange, state, connected, .. } = &mut self.accounts[id];
        if !*connected && exchange.has_unsynced() {
            exchange.on_close();
            state.book.on_close();
        }
    }

    fn cipher(&self) -> LessSafeKey {
        let key =
            blake3::derive_key("ledgerpost 5 checkpoint copies", &self.signer.identity.seed());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key).expect("it has 32 bytes"))
    }
}

/// Keys are free, so a stranger's checkpoint is copied only once it has passed the ratio check, which takes work.
fn worth_a_copy(account: &Account) -> Option<Checkpoint> {
    account.exchange.durable().filter(|_| !account.is_stranger() || account.state.check.proven())
}

/// With this cipher, a repeated nonce shows only that two copies are equal.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

/// It tells a custodian how busy a link is, and nothing of its balance. Zero stands for none.
fn version(checkpoint: Checkpoint) -> u64 {
    1 + checkpoint.totals.iter().map(|it| it.owed.total() + it.forgiven).sum::<u64>()
}
