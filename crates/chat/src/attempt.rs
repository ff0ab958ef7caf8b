//! Clients number their tries at a call. An earlier try that comes after a later one could undo what they
//! have done since.

use std::str::FromStr;

use client::{Refusal, invalid};
use serde::Serialize;

/// One try at a call.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Attempt {
    pub(super) call: [u8; 8],
    /// From 1 up.
    pub(super) number: u32,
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
