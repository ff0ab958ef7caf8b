//! Countersigned accounts between neighbours, and who is served. No IO.
#![allow(unused)]
mod api;
mod checkpoint;
mod price;

pub use api::{AccountId, Action, Admission, Evidence, Note, OpenError, Standing, Violation};
pub use checkpoint::{Checkpoint, Tally, signed_bytes};
pub use price::Price;

use base::*;
use std::{sync::Arc, time::Duration};

#[derive(Clone, Debug, Default, serde::Deserialize)]
#[serde(default)]
pub struct Config {
    pub gift: u64,
}
impl Config {
    pub fn validate(&self) -> Result<(), String> {
        todo!()
    }
}
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct PeerReport {
    pub id: NodeId,
    pub connected: bool,
    pub standing: Standing,
    pub balance: i64,
    pub unsigned: u64,
    pub soft_limit: u64,
    pub hard_limit: u64,
    pub throttled_total: u64,
    pub refused_total: u64,
    pub reason: String,
    pub remedy: String,
}
pub struct Ledger;
impl Ledger {
    pub fn new(
        config: Config,
        identity: Arc<Identity>,
        network: NetworkId,
        saved: Vec<(NodeId, Vec<u8>)>,
        now: Instant,
    ) -> Self {
        todo!()
    }
    pub fn last_checkpoint(&self, peer: &NodeId) -> Option<Checkpoint> {
        todo!()
    }
    pub fn open(
        &mut self,
        now: Instant,
        peer: NodeId,
        admission: Admission,
        theirs: Option<Checkpoint>,
    ) -> Result<AccountId, OpenError> {
        todo!()
    }
    pub fn close(&mut self, now: Instant, account: AccountId) {
        todo!()
    }
    pub fn on_note(
        &mut self,
        now: Instant,
        account: AccountId,
        note: Note,
    ) -> Result<(), Violation> {
        todo!()
    }
    pub fn admit(&mut self, now: Instant, account: AccountId, price: Price) -> Result<(), Refusal> {
        todo!()
    }
    pub fn earn(&mut self, now: Instant, account: AccountId, price: Price) {
        todo!()
    }
    pub fn release(&mut self, now: Instant, account: AccountId, units: u64, wasted: u64) {
        todo!()
    }
    pub fn owe(&mut self, now: Instant, account: AccountId, price: Price) {
        todo!()
    }
    pub fn observe(&mut self, now: Instant, account: AccountId, evidence: Evidence) {
        todo!()
    }
    pub fn standing(&self, account: AccountId) -> Standing {
        todo!()
    }
    pub fn trusted(&self, account: AccountId) -> bool {
        todo!()
    }
    pub fn proven(&self, account: AccountId) -> bool {
        todo!()
    }
    pub fn headroom(&self, account: AccountId) -> f32 {
        todo!()
    }
    pub fn set_load(&mut self, now: Instant, wait: Duration) {
        todo!()
    }
    pub fn admit_local(&mut self, now: Instant) -> Result<(), Refusal> {
        todo!()
    }
    pub fn set_disk_use(&mut self, fraction: f32) {
        todo!()
    }
    pub fn tick(&mut self, now: Instant) {
        todo!()
    }
    pub fn saved(&mut self, count: usize) {
        todo!()
    }
    pub fn poll(&mut self) -> Option<Action> {
        todo!()
    }
    pub fn reports(&self) -> Vec<PeerReport> {
        todo!()
    }
}
