//! The calls that users' clients have retried. An earlier try that comes after that could undo what they
//! have done since.

use std::str::FromStr;

use anyhow::Result;
use client::{Code, Refusal, invalid};
use serde::Serialize;
use serde_json::Value;

use super::registry::Registry;
use super::{Call, Caller};

/// The latest so many of each user are remembered.
const MAX_RETRIED: u32 = 1024;

/// One try at a call.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Attempt {
    pub(super) call: [u8; 8],
    /// From 1 up.
    number: u32,
}

impl FromStr for Attempt {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parse = |(call, number): (&str, &str)| {
            let call = u64::from_str_radix(call, 16).ok()?.to_be_bytes();
            Some(Self { call, number: number.parse().ok()? })
        };
        let problem = "Ledgerpost-Try is up to 16 hex digits, a slash and the number of the try";
        text.split_once('/').and_then(parse).ok_or_else(|| invalid(problem))
    }
}

impl Caller {
    /// Refuses a try that a later one has overtaken.
    pub(super) async fn check_attempt(&self, call: &Call, attempt: Attempt) -> Result<(), Refusal> {
        if call.only_reads() || matches!(call, Call::Upload { .. } | Call::Devices {}) {
            return Ok(());
        }
        match self.ask::<Value>(Call::NoteAttempt(attempt)).await {
            // A token can be revoked while rooms are out of service.
            Err(it) if it.code != Code::Invalid && matches!(call, Call::RevokeDevice { .. }) => {
                Ok(())
            }
            result => result
                .map(drop)
                .map_err(|it| if it.code == Code::Invalid { it } else { it.unsent() }),
        }
    }
}

impl Registry {
    /// Returns false if a later try has overtaken it.
    pub fn note_attempt(&self, user_key: &str, Attempt { call, number }: Attempt) -> Result<bool> {
        let user: [u8; 8] =
            *blake3::hash(user_key.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes");
        let sql = "SELECT number FROM retried WHERE user = ? AND call = ?";
        let latest: Option<u32> =
            self.0.sound("retried", sql, (user, call), |row| Ok(row.get(0)?))?.pop();
        if number > latest.unwrap_or(1) {
            self.0.write("REPLACE INTO retried VALUES (?, ?, ?)", (user, call, number))?;
            let oldest = "DELETE FROM retried WHERE rowid IN
                (SELECT rowid FROM retried WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)";
            self.0.write(oldest, (user, MAX_RETRIED))?;
        }
        Ok(Some(number) >= latest)
    }
}
