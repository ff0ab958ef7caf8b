//! The client that retries and reconnects.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::Mutex;

use crate::backoff::{Backoff, FIRST_PAUSE};
use crate::link::{Exchange, Link, Reply};
use crate::outbox::Outbox;
use crate::wire::{MAX_PAYLOAD, MAX_TOPIC, Notice, Receipt, Request, Start};
use crate::{Code, Endpoint, Error, NodeId, Page, Refusal, Subscription, updates};

const USUAL_RETRY: Duration = Duration::from_secs(30);
/// A node knows a publish for ten minutes, and this leaves one for the way there.
const LONGEST_RETRY: Duration = Duration::from_secs(9 * 60);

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
    outbox: Outbox,
}

/// The first try that may have stored a message.
#[derive(Clone, Copy)]
struct Try {
    node: NodeId,
    run: u64,
    steady: Instant,
    wall: SystemTime,
}

impl Try {
    /// The steady clock stops while the machine sleeps, and the wall clock can be set back.
    fn age(self) -> Duration {
        self.steady.elapsed().max(self.wall.elapsed().unwrap_or_default())
    }
}

impl Client {
    /// Fails at once if the node cannot be reached. Later breaks are mended.
    pub async fn connect(endpoint: Endpoint) -> Result<Self, Error> {
        let link = Mutex::new((Ok(Arc::new(Link::open(&endpoint).await?)), Instant::now()));
        let shared = Arc::new(Shared { endpoint, link, outbox: Outbox::default() });
        Ok(Self { shared, retry_for: USUAL_RETRY })
    }

    /// How long a call goes on retrying: 30 s unless set, and at most 9 minutes.
    pub fn retry_for(self, time: Duration) -> Self {
        Self { retry_for: time.min(LONGEST_RETRY), ..self }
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
        let deadline = Instant::now() + self.retry_for;
        let (mut place, mut backoff) = (self.shared.outbox.join(topic), Backoff::default());
        let mut doubt: Option<Try> = None;
        let error = loop {
            let Ok(mut turn) = tokio::time::timeout_at(deadline.into(), place.turn()).await else {
                break place.trouble().expect("only a failure makes it wait");
            };
            if turn.is_after_failure {
                backoff.pause().await;
            }
            let mut sent = None;
            let attempt = async {
                let link = self.link().await?;
                let run = link.run.ok_or_else(too_old)?;
                turn.follow().await;
                if doubt.is_some_and(|it| it.age() > LONGEST_RETRY) {
                    return Err(crate::invalid("it is too late to retry").into());
                }
                if doubt.is_some_and(|it| it.node != link.node) {
                    let why = "a sibling has taken over from the node that may have it";
                    return Err(crate::invalid(why).into());
                }
                let node = link.node;
                let sequence = place.sequence(doubt.map(|it| it.run));
                let answer = link.call(&Request::Numbered { topic, sequence, payload })?;
                sent = Some(Try { node, run, steady: Instant::now(), wall: SystemTime::now() });
                drop(turn);
                answer.await
            };
            let error = match attempt.await {
                Ok((Reply::Published(receipt), _)) => {
                    place.succeeded();
                    return Ok(receipt);
                }
                Ok(_) => Error::protocol("expected a receipt"),
                Err(error) => error,
            };
            if !matches!(&error, Error::Refused(it) if !it.may_have_stored()) {
                doubt = doubt.or(sent);
            }
            if !error.is_temporary() || Instant::now() >= deadline {
                break error;
            }
            place.failed(error);
        };
        Err(match error {
            _ if doubt.is_some() => error.unconfirmed(),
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
        self.retry(|| updates::ask(&self.shared.endpoint, places, limit)).await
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
            Reply::Page(page) => Ok(Page { expired, ..page }),
            _ => Err(Error::protocol("expected a page")),
        }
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
        self.link().await?.call(request)?.await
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
            *link = Link::open(&self.shared.endpoint).await.map(Arc::new);
            *tried_at = Instant::now();
        }
        link.clone()
    }
}

fn too_old() -> Refusal {
    crate::invalid("this client publishes only through release 0.5.0 or later; upgrade the node")
}

/// Checked here because a request too long for a frame would break the shared connection.
fn check_topic(topic: &str) -> Result<(), Refusal> {
    if (1..=MAX_TOPIC).contains(&topic.len()) {
        return Ok(());
    }
    Err(Refusal::new(Code::Invalid, format!("a topic is 1 to {MAX_TOPIC} bytes of UTF-8")))
}
