//! Cuts a page to fit one WebSocket message.

use base::{Message, Topic};
use client::wire::{FULL_FRAME, MAX_FRAME};
use mesh::{Cursor, Page};
use sessions::json;

/// Leaves room for the answers that share its message, and for its cursors.
pub const ROOM: usize = MAX_FRAME - 2 * FULL_FRAME;
/// The most that a message takes in binary beside its payload and sender.
const FIELDS: usize = 80;

/// Keeps the messages next to where the page was read from, and at least one.
pub fn cut(topic: &Topic, page: &mut Page, is_binary: bool) {
    let mut total = 0;
    let mut overflows = |message: &Message| {
        total += match is_binary {
            true => FIELDS + message.sender.len() + message.payload.len(),
            false => 1 + json::encode(&json::Message::new(topic, message)).len(),
        };
        total > ROOM
    };
    // No byte becomes more than six, so most pages need no closer look.
    let most =
        |it: &Message| 6 * (FIELDS + topic.name().len() + it.sender.len() + it.payload.len());
    if page.messages.iter().map(most).sum::<usize>() <= ROOM {
        return;
    }
    if page.cursors.is_empty() {
        let Some(last) = page.messages.iter().rposition(&mut overflows) else { return };
        // A page before a cursor includes the message at it.
        page.older = Some(Cursor::at(topic.id(), page.messages[last].key));
        page.messages.drain(..=last);
    } else {
        let Some(count) = page.messages.iter().position(overflows) else { return };
        page.newer = page.cursors[count - 1].clone();
        page.messages.truncate(count);
    }
    page.more = true;
}

const _: () = assert!(6 * (base::MAX_PAYLOAD + 1024) < ROOM, "any one message fits");
