//! The calls that a user's clients have retried. An earlier try that comes after that could undo what they
//! have done since.

use std::collections::VecDeque;
use std::str::FromStr;

use client::Refusal;
use parking_lot::Mutex;

use crate::service::{Session, invalid};

/// The latest so many of each user are remembered.
const MAX_RETRIED: usize = 1024;

/// One try at a call.
#[derive(Clone, Copy)]
pub struct Attempt {
    call: u64,
    /// From 1 up.
    number: u32,
}

impl FromStr for Attempt {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parse = |(call, number): (&str, &str)| {
            Some(Self { call: u64::from_str_radix(call, 16).ok()?, number: number.parse().ok()? })
        };
        let problem = "Ledgerpost-Try is up to 16 hex digits, a slash and the number of the try";
        text.split_once('/').and_then(parse).ok_or_else(|| invalid(problem))
    }
}

#[derive(Default)]
pub struct Retried(Mutex<VecDeque<Attempt>>);

impl Session {
    /// Refuses a try that a later one has overtaken.
    pub fn check_attempt(&self, attempt: Attempt) -> Result<(), Refusal> {
        let mut retried = self.user.retried.0.lock();
        match retried.iter_mut().find(|it| it.call == attempt.call) {
            Some(latest) if latest.number > attempt.number => {
                return Err(invalid("a later try of that call has overtaken this one"));
            }
            Some(latest) => *latest = attempt,
            None => retried.extend((attempt.number > 1).then_some(attempt)),
        }
        if retried.len() > MAX_RETRIED {
            retried.pop_front();
        }
        Ok(())
    }
}
