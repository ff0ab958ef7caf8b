//! One user's WebSocket, which subscribes again whenever it is refused.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use client::wire::{self, Answer, Request};
use client::{Endpoint, Error, connection};
use tokio::sync::watch;

use super::script::{Inbox, Script};
use checker::Violation;

/// What the users have come to, from one start of their node to its end.
#[derive(Default)]
pub struct Counts {
    /// Subscriptions that have been answered, and have not ended.
    pub live: AtomicU64,
    /// Subscriptions and connections that were refused or ended.
    pub refused: AtomicU64,
}

pub struct User {
    endpoint: Endpoint,
    script: Arc<Script>,
    /// Their tags count from 1.
    subscriptions: Vec<Subscription>,
}

struct Subscription {
    inbox: Inbox,
    cursor: Option<String>,
    is_live: bool,
}

impl User {
    pub fn new(endpoint: Endpoint, script: Arc<Script>, number: usize) -> Self {
        let follow = |&topic: &u32| Subscription {
            inbox: script.inbox(topic),
            cursor: None,
            is_live: false,
        };
        let subscriptions = script.follows[number].iter().map(follow).collect();
        Self { endpoint, script, subscriptions }
    }

    /// Listens until the sender of `stay` is dropped.
    pub async fn listen(mut self, counts: Arc<Counts>, mut stay: watch::Receiver<()>) -> Self {
        self.subscriptions.iter_mut().for_each(|it| it.is_live = false);
        tokio::select! {
            biased;
            _ = stay.changed() => {}
            _ = self.reconnect(&counts) => {}
        }
        self
    }

    async fn reconnect(&mut self, counts: &Counts) -> Infallible {
        loop {
            let Err(error) = self.converse(counts).await;
            if let Error::Protocol(detail) = &error {
                self.script.violate(Violation::Garbled, detail.to_string());
            }
            counts.on_refused(&error);
            self.subscriptions.iter_mut().for_each(|it| it.set_live(false, counts));
            tokio::time::sleep(pause()).await;
        }
    }

    async fn converse(&mut self, counts: &Counts) -> Result<Infallible, Error> {
        let (mut sender, mut receiver, _) = connection::open(&self.endpoint).await?;
        let mut unasked: Vec<_> = (0..self.subscriptions.len()).collect();
        let mut ask_at = Instant::now();
        loop {
            let batch = tokio::select! {
                batch = receiver.next() => batch?,
                () = tokio::time::sleep_until(ask_at.into()), if !unasked.is_empty() => {
                    for index in unasked.drain(..) {
                        let Subscription { inbox, cursor, .. } = &self.subscriptions[index];
                        let (topic, after) = (&Script::topic_name(inbox.topic), cursor.as_deref());
                        sender.push(index as u64 + 1, &Request::Subscribe { topic, after });
                    }
                    sender.flush().await?;
                    continue;
                }
            };
            let now = Instant::now();
            for item in batch.answers() {
                let (index, answer) = match item? {
                    (wire::CONNECTION, Answer::Hello(_)) => continue,
                    (wire::CONNECTION, Answer::Refused(refusal)) => return Err(refusal.into()),
                    (tag, answer) => ((tag as usize).wrapping_sub(1), answer),
                };
                match (self.subscriptions.get_mut(index), answer) {
                    (Some(it), Answer::Subscribed { cursor }) if !it.is_live => {
                        it.cursor = Some(cursor.to_owned());
                        it.inbox.on_subscribed();
                        it.set_live(true, counts);
                    }
                    (Some(it), Answer::Event { message, cursor }) if it.is_live => {
                        cursor.clone_into(it.cursor.get_or_insert_default());
                        self.script.on_delivery(now, &mut it.inbox, message.id, message.payload);
                    }
                    (Some(it), Answer::Refused(refusal)) => {
                        it.set_live(false, counts);
                        counts.on_refused(&refusal.into());
                        unasked.push(index);
                        ask_at = now + pause();
                    }
                    (_, answer) => return Err(Error::Protocol(format!("unasked: {answer:?}"))),
                }
            }
        }
    }
}

impl Subscription {
    fn set_live(&mut self, is_live: bool, counts: &Counts) {
        let was_live = std::mem::replace(&mut self.is_live, is_live);
        counts.live.fetch_add(u64::from(is_live).wrapping_sub(was_live.into()), Relaxed);
    }
}

impl Counts {
    fn on_refused(&self, error: &Error) {
        let count = self.refused.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            eprintln!("refusal {count} of a user: {error}");
        }
    }
}

fn pause() -> Duration {
    Duration::from_millis(fastrand::u64(1000..3000))
}
