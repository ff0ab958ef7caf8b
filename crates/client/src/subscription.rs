//! A stream of messages that outlives its connection.

use std::mem;
use std::time::Instant;

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::backoff::Backoff;
use crate::link::{Exchange, Reply};
use crate::seen::Seen;
use crate::wire::{Notice, Request};
use crate::{Client, Code, Error, Message, Refusal};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Message(Message),
    /// A lost connection is an interruption too, and so is a node that does not answer.
    Notice(Notice),
}

/// Ends when dropped.
pub struct Subscription {
    client: Client,
    topic: String,
    cursor: String,
    /// `None` while it must be resumed.
    feed: Option<Feed>,
    /// The pause and the try that are under way then. They outlast a call that is cancelled.
    resuming: JoinSet<Result<(String, Feed), Error>>,
    backoff: Backoff,
    /// The interruption that the reader was last told of, unless it is over.
    trouble: Option<Refusal>,
    seen: Seen,
}

/// The stream on one connection.
struct Feed {
    exchange: Exchange,
    is_silent: watch::Receiver<bool>,
    /// What the node last said of the stream, which holds again after a silence.
    state: Notice,
}

impl Subscription {
    pub(crate) async fn open(
        client: Client,
        topic: &str,
        after: Option<&str>,
    ) -> Result<Self, Error> {
        let (cursor, feed) = started(client.call(&Request::Subscribe { topic, after }).await?)?;
        let (resuming, backoff, trouble, seen) = Default::default();
        let (topic, feed) = (topic.to_owned(), Some(feed));
        Ok(Self { client, topic, cursor, feed, resuming, backoff, trouble, seen })
    }

    /// Resumes just after the last message returned, through any node.
    pub fn cursor(&self) -> &str {
        &self.cursor
    }

    /// The next message, with no gap. Waits out temporary failures, however long. Safe to cancel.
    pub async fn next(&mut self) -> Result<Message, Error> {
        loop {
            if let Event::Message(message) = self.next_event().await? {
                return Ok(message);
            }
        }
    }

    /// Like [`Subscription::next`], but also says when messages are held up or have expired.
    pub async fn next_event(&mut self) -> Result<Event, Error> {
        loop {
            let notice = match self.step().await {
                Ok(Event::Message(message))
                    if !self.seen.add(message.id, message.sent_at, Instant::now()) =>
                {
                    continue;
                }
                Ok(Event::Notice(notice)) => notice,
                Ok(message) => return Ok(message),
                Err(error) => {
                    self.feed = None;
                    Notice::Interrupted(match error {
                        error if !error.is_temporary() => return Err(error),
                        Error::Refused(refusal) => refusal,
                        other => Refusal::new(Code::Unavailable, other.to_string()),
                    })
                }
            };
            let trouble = match &notice {
                Notice::Interrupted(refusal) => Some(refusal.clone()),
                Notice::Live => None,
                Notice::Expired => return Ok(Event::Notice(notice)),
            };
            if mem::replace(&mut self.trouble, trouble) != self.trouble {
                return Ok(Event::Notice(notice));
            }
        }
    }

    async fn resume(&mut self) -> Result<(String, Feed), Error> {
        if self.resuming.is_empty() {
            let (client, topic, cursor) =
                (self.client.clone(), self.topic.clone(), self.cursor.clone());
            let pause = self.backoff.pause();
            self.resuming.spawn(async move {
                pause.await;
                started(
                    client
                        .attempt(&Request::Subscribe { topic: &topic, after: Some(&cursor) })
                        .await?,
                )
            });
        }
        let outcome = self.resuming.join_next().await.expect("a try is under way");
        outcome
            .unwrap_or_else(|error| Err(Refusal::new(Code::Unavailable, error.to_string()).into()))
    }

    async fn step(&mut self) -> Result<Event, Error> {
        let Some(Feed { exchange, is_silent, state }) = &mut self.feed else {
            let (cursor, feed) = self.resume().await?;
            (self.cursor, self.feed) = (cursor, Some(feed));
            return Ok(Event::Notice(Notice::Live));
        };
        let reply = tokio::select! {
            biased;
            Ok(()) = is_silent.changed() => {
                let silence = Refusal::new(Code::Unavailable, "the node does not answer");
                let is_silent = *is_silent.borrow_and_update();
                let notice = if is_silent { Notice::Interrupted(silence) } else { state.clone() };
                return Ok(Event::Notice(notice));
            }
            reply = exchange.next() => reply?,
        };
        match reply {
            Reply::Event(message, cursor) => {
                (self.cursor, self.backoff) = (cursor, Backoff::default());
                Ok(Event::Message(message))
            }
            Reply::Notice(notice) => {
                if notice != Notice::Expired {
                    state.clone_from(&notice);
                }
                Ok(Event::Notice(notice))
            }
            // The topic is quiet, and the last cursor would expire.
            Reply::Subscribed(cursor) => {
                self.cursor = cursor;
                Ok(Event::Notice(state.clone()))
            }
            _ => Err(Error::protocol("expected an event")),
        }
    }
}

fn started(answer: (Reply, Exchange)) -> Result<(String, Feed), Error> {
    match answer {
        (Reply::Subscribed(cursor), exchange) => {
            Ok((cursor, Feed { is_silent: exchange.silence(), exchange, state: Notice::Live }))
        }
        _ => Err(Error::protocol("expected the start of a subscription")),
    }
}
