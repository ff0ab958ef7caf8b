//! A stream of messages that outlives its connection.

use std::collections::HashSet;
use std::mem;

use crate::client::FIRST_PAUSE;
use crate::link::{Exchange, Reply};
use crate::wire::Request;
use crate::{Client, Error, Message, MessageId};

/// At least this many of the latest ids are remembered. A resumed stream may repeat messages.
const REMEMBERED: usize = 28_672;

/// Ends when dropped.
pub struct Subscription {
    client: Client,
    topic: String,
    cursor: String,
    /// `None` while it must be resumed.
    exchange: Option<Exchange>,
    seen: HashSet<MessageId>,
    seen_earlier: HashSet<MessageId>,
}

impl Subscription {
    pub(crate) async fn open(
        client: Client,
        topic: &str,
        after: Option<&str>,
    ) -> Result<Self, Error> {
        let (cursor, exchange) = start(&client, topic, after).await?;
        let (seen, seen_earlier) = Default::default();
        let (topic, exchange) = (topic.to_owned(), Some(exchange));
        Ok(Self { client, topic, cursor, exchange, seen, seen_earlier })
    }

    /// Resumes just after the last message returned, through any node.
    pub fn cursor(&self) -> &str {
        &self.cursor
    }

    /// The next message, with no gap. Waits out temporary failures, however long. Safe to cancel.
    pub async fn next(&mut self) -> Result<Message, Error> {
        loop {
            match self.step().await {
                Ok(Some(message)) => return Ok(message),
                Ok(None) => {}
                Err(error) => {
                    self.exchange = None;
                    if !error.is_temporary() {
                        return Err(error);
                    }
                    tokio::time::sleep(FIRST_PAUSE).await;
                }
            }
        }
    }

    async fn step(&mut self) -> Result<Option<Message>, Error> {
        let Some(exchange) = &mut self.exchange else {
            self.exchange = Some(start(&self.client, &self.topic, Some(&self.cursor)).await?.1);
            return Ok(None);
        };
        let Reply::Event(message, cursor) = exchange.next().await? else {
            return Err(Error::protocol("expected an event"));
        };
        self.cursor = cursor;
        Ok(self.is_new(message.id).then_some(message))
    }

    fn is_new(&mut self, id: MessageId) -> bool {
        if self.seen.len() == REMEMBERED {
            self.seen_earlier = mem::take(&mut self.seen);
        }
        self.seen.insert(id) && !self.seen_earlier.contains(&id)
    }
}

async fn start(
    client: &Client,
    topic: &str,
    after: Option<&str>,
) -> Result<(String, Exchange), Error> {
    match client.call(|_| Request::Subscribe { topic, after }).await? {
        (Reply::Subscribed(cursor), exchange) => Ok((cursor, exchange)),
        _ => Err(Error::protocol("expected the start of a subscription")),
    }
}
