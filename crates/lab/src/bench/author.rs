//! Publishes the messages that topics start with.
//!
//! It stamps them, since the Rust client cannot publish through the earlier builds that a bench may run.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::connection::{self, Receiver, Sender};
use client::wire::{Answer, CONNECTION, Request};
use client::{Endpoint, Error};
use tokio::time::{sleep, timeout};

use super::link::Stamper;

/// For one topic's messages, with their retries.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub struct Author {
    sender: Sender,
    receiver: Receiver,
    stamper: Stamper,
}

impl Author {
    pub async fn connect(endpoint: &Endpoint) -> Result<Self, Error> {
        let (sender, receiver, hello) = connection::open(endpoint).await?;
        Ok(Self { sender, receiver, stamper: Stamper::new(&hello) })
    }

    /// Returns once all are stored, in this order.
    pub async fn publish(
        &mut self,
        topic: &str,
        texts: impl Iterator<Item = String>,
    ) -> Result<()> {
        let Self { sender, receiver, stamper } = self;
        let mut open: BTreeMap<_, _> = (1..).zip(texts.map(|it| (stamper.next(), it))).collect();
        let (deadline, mut is_first_try) = (Instant::now() + PATIENCE, true);
        while !open.is_empty() {
            for (&tag, (stamp, text)) in &open {
                let (stamp, payload) = (*stamp, text.as_bytes());
                let request = match is_first_try {
                    true => Request::FirstTry { topic, stamp, payload },
                    false => Request::Publish { topic, stamp: Some(stamp), payload },
                };
                sender.push(tag, &request);
            }
            let mut unanswered = open.len();
            let read = async {
                while unanswered > 0 {
                    for answer in receiver.next().await?.answers() {
                        match answer? {
                            (tag, Answer::Published(_)) => _ = open.remove(&tag),
                            (tag, Answer::Refused(it)) => {
                                let may_retry = it.code.is_temporary() && Instant::now() < deadline;
                                ensure!(may_retry && tag != CONNECTION, Error::from(it));
                            }
                            (_, Answer::Behind { .. }) => {}
                            _ => continue,
                        }
                        unanswered -= 1;
                    }
                }
                Ok(())
            };
            let round = async { tokio::try_join!(async { Ok(sender.flush().await?) }, read) };
            timeout(PATIENCE, round).await.context("no answer in time")??;
            is_first_try = false;
            if !open.is_empty() {
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }
}
