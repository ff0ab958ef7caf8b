//! The client that retries and reconnects.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

use crate::backoff::{Backoff, FIRST_PAUSE};
use crate::clock::{Clock, STAMP_LIFE};
use crate::link::{Exchange, Link, Reply};
use crate::outbox::{Outbox, Turn, clock_jumped};
use crate::wire::{MAX_PAYLOAD, MAX_TOPIC, Notice, Receipt, Request, Start};
use crate::{Code, Endpoint, Error, Page, Refusal, Subscription, updates};

const USUAL_RETRY: Duration = Duration::from_secs(30);

/// One user's connection to one node. Clones share it, and calls on it may overlap.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    retry_for: Duration,
}

struct Shared {
    endpoint: Endpoint,
    /// The link, or why the last attempt to open one failed, and when that attempt ended.
    link: Mutex<(Result<Arc<Link>, Error>, Instant)>,
    clock: Arc<Clock>,
    outbox: Outbox,
}

impl Client {
    /// Fails at once if the node cannot be reached. Later breaks are mended.
    pub async fn connect(endpoint: Endpoint) -> Result<Self, Error> {
        let clock = Arc::<Clock>::default();
        let link = Arc::new(Link::open(&endpoint, clock.clone()).await?);
        let link = Mutex::new((Ok(link), Instant::now()));
        let outbox = Outbox::new(clock.clone());
        let shared = Arc::new(Shared { endpoint, link, clock, outbox });
        Ok(Self { shared, retry_for: USUAL_RETRY })
    }

    /// How long a call goes on retrying: 30 s unless set, and at most 9 minutes.
    pub fn retry_for(self, time: Duration) -> Self {
        Self { retry_for: time.min(STAMP_LIFE), ..self }
    }

    /// Returns once three stores hold the message. However often it is retried, it is stored once.
    /// After an error it is not stored, unless [`Error::may_have_stored`].
    ///
    /// A topic's messages are stored in the order in which the calls are first polled. They need
    /// not wait for each other.
    pub async fn publish(&self, topic: &str, payload: impl AsRef<[u8]>) -> Result<Receipt, Error> {
        let payload = payload.as_ref();
        check_topic(topic)?;
        if payload.len() > MAX_PAYLOAD {
            let message = format!("a payload is at most {MAX_PAYLOAD} bytes; split it");
            return Err(Refusal::new(Code::TooLarge, message).into());
        }
        let Shared { clock, outbox, .. } = &*self.shared;
        let deadline = Instant::now() + self.retry_for;
        let (mut place, mut backoff) = (outbox.join(topic), Backoff::default());
        let error = loop {
            match tokio::time::timeout_at(deadline.into(), place.turn()).await {
                Ok(Turn::Now) => {}
                Ok(Turn::AfterPause) => backoff.pause().await,
                Err(_) => break place.trouble().expect("only a failure makes it wait"),
            }
            let mut sent = None;
            let attempt = async {
                clock.approach(topic, place.stamp()?).await;
                // A new connection may show that the clock has jumped.
                let (link, stamp) = (self.link().await?, place.stamp()?);
                sent = Some(stamp);
                let publish = match place.is_first_try() {
                    true => Request::FirstTry { topic, stamp, payload },
                    false => Request::Publish { topic, stamp: sent, payload },
                };
                Ok((link.call(&publish).await?.0, stamp))
            };
            let error = match attempt.await {
                Ok((Reply::Published(receipt), stamp)) => {
                    place.succeeded();
                    clock.pass(stamp).await;
                    return Ok(receipt);
                }
                Ok(_) => Error::protocol("expected a receipt"),
                Err(error) => error,
            };
            let refusal = if let Error::Refused(it) = &error { Some(it) } else { None };
            if sent.is_some() && refusal.is_none_or(Refusal::may_have_stored) {
                place.fix_stamp();
            }
            let is_invalid = refusal.is_some_and(|it| it.code == Code::Invalid);
            let is_disowned = || is_invalid && sent.is_some_and(|stamp| clock.disowns(stamp));
            if let Some(time) = refusal.and_then(Refusal::topic_time) {
                place.catch_up(time);
            } else if is_disowned() && !place.may_be_stored() {
                place.renew_stamps();
            } else if error != clock_jumped()
                && (!error.is_temporary() || Instant::now() >= deadline)
            {
                break error;
            }
            place.failed(error);
        };
        Err(match error {
            _ if place.may_be_stored() => error.unconfirmed(),
            // It may be the failure of an earlier message, which this one has waited for.
            Error::Refused(refusal) => refusal.unsent().into(),
            other => other,
        })
    }

    /// Up to `limit` messages, with none missing. `limit` goes up to 500.
    pub async fn history(&self, topic: &str, start: Start<'_>, limit: u32) -> Result<Page, Error> {
        self.page(topic, Request::History { topic, start, limit, partial: false }).await
    }

    /// Like [`Client::history`], but settles for what one keeper has. See [`Page::complete`].
    pub async fn partial_history(
        &self,
        topic: &str,
        start: Start<'_>,
        limit: u32,
    ) -> Result<Page, Error> {
        self.page(topic, Request::History { topic, start, limit, partial: true }).await
    }

    /// For each of up to 500 topics, the page after its cursor, or with none its latest page. It counts
    /// as one request for ten topics. A topic may be refused alone, and is then not retried.
    pub async fn updates(
        &self,
        places: &[(&str, Option<&str>)],
        limit: u32,
    ) -> Result<Vec<Result<Page, Refusal>>, Error> {
        let pages = self.retry(|| updates::ask(&self.shared.endpoint, places, limit)).await?;
        for ((topic, _), page) in places.iter().zip(&pages) {
            page.iter().for_each(|page| self.follow(topic, &page.messages));
        }
        Ok(pages)
    }

    /// Every message after the cursor `after`, or from now on.
    pub async fn subscribe(&self, topic: &str, after: Option<&str>) -> Result<Subscription, Error> {
        check_topic(topic)?;
        Subscription::open(self.clone(), topic, after).await
    }

    async fn page(&self, topic: &str, request: Request<'_>) -> Result<Page, Error> {
        check_topic(topic)?;
        let (mut reply, mut exchange) = self.call(&request).await?;
        let expired = matches!(reply, Reply::Notice(Notice::Expired));
        if expired {
            reply = exchange.next().await?;
        }
        match reply {
            Reply::Page(page) => {
                self.follow(topic, &page.messages);
                Ok(Page { expired, ..page })
            }
            _ => Err(Error::protocol("expected a page")),
        }
    }

    /// Whatever is published to `topic` from now on stands after these.
    pub(crate) fn follow(&self, topic: &str, messages: &[crate::Message]) {
        messages.iter().for_each(|it| self.shared.clock.follow(topic, it.sent_at));
    }

    pub(crate) async fn call(&self, request: &Request<'_>) -> Result<(Reply, Exchange), Error> {
        self.retry(|| self.attempt(request)).await
    }

    /// Tries until it succeeds, fails for good, or has taken too long.
    async fn retry<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (started, mut backoff) = (Instant::now(), Backoff::default());
        loop {
            match attempt().await {
                Err(error) if error.is_temporary() && started.elapsed() < self.retry_for => {}
                result => return result,
            }
            backoff.pause().await;
        }
    }

    pub(crate) async fn attempt(&self, request: &Request<'_>) -> Result<(Reply, Exchange), Error> {
        self.link().await?.call(request).await
    }

    async fn link(&self) -> Result<Arc<Link>, Error> {
        let asked_at = Instant::now();
        let (link, tried_at) = &mut *self.shared.link.lock().await;
        let is_usable = match link {
            Ok(link) => !link.is_broken(),
            // Calls that waited for one attempt share its failure.
            Err(_) => *tried_at + FIRST_PAUSE > asked_at,
        };
        if !is_usable {
            *link =
                Link::open(&self.shared.endpoint, self.shared.clock.clone()).await.map(Arc::new);
            *tried_at = Instant::now();
        }
        link.clone()
    }
}

/// Checked here because a request too long for a frame would break the shared connection.
fn check_topic(topic: &str) -> Result<(), Refusal> {
    if (1..=MAX_TOPIC).contains(&topic.len()) {
        return Ok(());
    }
    Err(Refusal::new(Code::Invalid, format!("a topic is 1 to {MAX_TOPIC} bytes of UTF-8")))
}
