//! A client's messages that were refused, and that the updates may bring all the same. As a line, one
//! would pass for the echo that says that three stores hold it.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use chat::answer::Message;
use chat::find;
use rooms::AccountId;
use sessions::clock;
use sessions::json::calendar_time;

use super::MAX_TOLD;

/// A call that has run out of time may still be carried out.
const LATE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Refused {
    /// The client's own.
    pub account: Option<AccountId>,
    tries: VecDeque<Try>,
}

/// A refusal does not tell the message's id.
struct Try {
    room: String,
    text: String,
    /// It was sent by then.
    latest: SystemTime,
}

impl Refused {
    pub fn add(&mut self, room: String, text: String) {
        if self.tries.len() == MAX_TOLD {
            self.tries.pop_front();
        }
        self.tries.push_back(Try {
            room,
            text,
            latest: calendar_time(clock::wall_clock().0) + LATE,
        });
    }

    /// Returns whether `message` was among them.
    pub fn remove(&mut self, message: &Message) -> bool {
        let is_same = |it: &Try| {
            Some(&it.text) == message.text.as_ref()
                && humantime::parse_rfc3339(&message.sent_at).is_ok_and(|at| at <= it.latest)
                && find("room", &it.room, [message.room].into_iter()).is_ok()
        };
        self.account == Some(message.account)
            && self.tries.iter().position(is_same).and_then(|at| self.tries.remove(at)).is_some()
    }
}
