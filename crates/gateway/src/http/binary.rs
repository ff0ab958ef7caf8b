//! The WebSocket's binary form, whose types are in [`client::wire`].

use client::wire::{self, Answer, Request, Tag};
use client::{Id, Refusal, invalid};
use sessions::Outcome;

// The client crate stands alone, so it repeats these.
const _: () = assert!(wire::MAX_TOPIC == base::MAX_TOPIC && wire::MAX_PAYLOAD == base::MAX_PAYLOAD);
const _: () = assert!(wire::MAX_COPIES == base::GROUP);

/// An error ends the connection, since nothing after it can be found.
pub fn read(frame: &[u8]) -> impl Iterator<Item = Result<(Tag, Request<'_>), Refusal>> {
    wire::items(frame).map(|item| match item {
        Ok((wire::CONNECTION, _)) => Err(invalid("tags start at 1")),
        Ok(item) => Ok(item),
        Err(error) => Err(invalid(format!("bad request: {error}"))),
    })
}

/// What the fixed layouts of a page and an event have no room for. It goes just before them.
pub fn write_marks(frame: &mut Vec<u8>, tag: Tag, outcome: &Outcome) {
    let verified = match outcome {
        Outcome::Page(_, page, _) => {
            if page.expired {
                wire::put(frame, &(tag, Answer::Notice(wire::Notice::Expired)));
            }
            page.messages.iter().map(|message| message.verified).collect()
        }
        Outcome::Event(event) => vec![event.message.verified],
        _ => return,
    };
    wire::put(frame, &(tag, Answer::Verified(verified)));
}

pub fn write(frame: &mut Vec<u8>, tag: Tag, outcome: &Outcome) {
    let mut put = |answer: Answer<'_>| wire::put(frame, &(tag, answer));
    match outcome {
        Outcome::Published(receipt) => put(Answer::Published(receipt.clone())),
        Outcome::Page(_, page, _) => put(Answer::Page(wire::Page {
            messages: page.messages.iter().map(message).collect(),
            older: page.older.as_ref().map(mesh::Cursor::encode).as_deref(),
            newer: &page.newer.encode(),
            more: page.more,
            complete: page.complete,
        })),
        Outcome::Subscribed(cursor) => put(Answer::Subscribed { cursor }),
        Outcome::Event(event) => {
            put(Answer::Event { message: message(&event.message), cursor: &event.cursor });
        }
        Outcome::Notice(notice) => put(Answer::Notice(notice.clone())),
        Outcome::Refused(refusal) => put(match refusal.topic_time() {
            Some(topic_time) => Answer::Behind { topic_time },
            None => Answer::Refused(refusal.clone()),
        }),
    }
}

fn message(message: &base::Message) -> wire::Message<'_> {
    wire::Message {
        id: Id(message.key.id.0),
        sent_at: message.key.sent_at.0,
        origin: Id(message.origin.0),
        sender: &message.sender,
        payload: &message.payload,
    }
}
