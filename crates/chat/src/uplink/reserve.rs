//! What an account's backup may use once its user is past a quota.
//!
//! A setting must reach the network and the node's siblings even then. The reserve is small, so that the backup is
//! no way round the quota.

use std::collections::HashMap;
use std::sync::Arc;

use base::{Bucket, Instant, Rate};
use rooms::Ticket;
use users::{Kind, User};

/// In bytes, at once and then each day. It holds some hundreds of settings.
const RESERVE: f64 = (256 << 10) as f64;
const RATE: Rate = Rate::new(RESERVE / (24.0 * 3600.0), RESERVE);

/// By the keys of the users who have drawn on theirs, for each [`Kind`]. A new account brings no new reserve.
#[derive(Default)]
pub struct Reserves(HashMap<String, [Bucket; 2]>);

impl Reserves {
    /// Takes `bytes` from its payer's reserve, if `ticket` is of a backup and anything is left.
    pub fn draw(
        &mut self,
        ticket: Ticket,
        payers: &[Arc<User>],
        kind: Kind,
        bytes: usize,
        now: Instant,
    ) -> bool {
        payers.first().filter(|_| ticket.is_of_backup()).is_some_and(|payer| {
            self.0.entry(payer.key.clone()).or_default()[kind as usize].overdraw(
                now,
                RATE,
                bytes as f64,
            )
        })
    }
}
