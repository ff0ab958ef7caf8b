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
    /// A later checkpoint of the two has a higher one.
    pub version: u64,
    pub bytes: Vec<u8>,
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
    pub fn version(&self) -> u64 {
        version(Some(self.checkpoint))
    }
}

/// What has become of a copy that came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    /// The [version](Sealed::version) of each checkpoint that can be sealed, those of open accounts first.
    pub fn versions(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let accounts = |open| self.accounts.iter().filter(move |it| it.connected == open);
        let members = accounts(true).chain(accounts(false)).filter(|it| !it.is_stranger());
        members.map(|it| (it.peer, version(it.exchange.durable()))).filter(|it| it.1 > 0)
    }

    /// The checkpoint with a member that is on disk, and where that member is. Keys are free, so those
    /// with strangers would fill any custodian.
    pub fn seal(&self, peer: NodeId, address: Option<SocketAddr>) -> Option<Sealed> {
        let account = &self.accounts[self.accounts.find(&peer)?];
        let checkpoint = account.exchange.durable().filter(|_| !account.is_stranger())?;
        let mut bytes = codec::encode(&(address, account.admission, checkpoint));
        let sealed = self.cipher().seal_in_place_append_tag(nonce(), Aad::from(peer.0), &mut bytes);
        sealed.expect("it is short");
        Some(Sealed { peer, version: version(Some(checkpoint)), bytes })
    }

    /// `None` unless we have sealed it, both have signed it, and it is later than what our disk has.
    pub fn unseal(&self, Sealed { peer, mut bytes, .. }: Sealed) -> Option<Unsealed> {
        let plain = self.cipher().open_in_place(nonce(), Aad::from(peer.0), &mut bytes).ok()?;
        let ((address, admission, checkpoint), _) = codec::decode_prefix(plain).ok()?;
        let copy = Unsealed { peer, address, admission, checkpoint };
        let is_later = copy.version() > version(self.last_checkpoint(&peer));
        (is_later && checkpoint.verify(self.signer.network, self.signer.id, peer)).then_some(copy)
    }

    /// Adopts `copy` as if its peer had shown it. Call it until it is done, but never between showing that
    /// peer a checkpoint and opening its account.
    pub fn restore(&mut self, now: Instant, copy: &Unsealed) -> Restoring {
        let id = self.accounts.find(&copy.peer).unwrap_or_else(|| {
            let account = Account::new(self.signer.id, copy.peer);
            self.accounts.insert(Account { admission: copy.admission, ..account })
        });
        let Account { exchange, state, connected, .. } = &mut self.accounts[id];
        match copy.version() {
            it if it <= version(exchange.durable()) => return Restoring::Done,
            it if it <= version(exchange.newest()) => return Restoring::Saving,
            _ if *connected => return Restoring::Blocked,
            _ => exchange.adopt(copy.checkpoint),
        }
        state.book.begin_adoption(exchange.sides(&copy.checkpoint).0);
        self.apply(now, id, &copy.checkpoint, true);
        self.accounts[id].update_limits(&self.config);
        self.save(id);
        Restoring::Saving
    }

    /// Drops a copy that is not yet on disk, since `peer` is about to be shown what is.
    pub fn abandon_restoring(&mut self, peer: &NodeId) {
        let Some(id) = self.accounts.find(peer) else { return };
        let Account { exchange, state, connected, .. } = &mut self.accounts[id];
        if !*connected && exchange.newest() != exchange.durable() {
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

/// With this cipher, a repeated nonce shows only that two copies are equal.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

/// It tells a custodian how busy a link is, and nothing of its balance. Zero stands for none.
fn version(checkpoint: Option<Checkpoint>) -> u64 {
    let sum =
        |it: Checkpoint| it.totals.iter().map(|it| it.owed.total() + it.forgiven).sum::<u64>();
    checkpoint.map_or(0, |it| 1 + sum(it))
}
