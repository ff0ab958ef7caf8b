//! The client that retries and reconnects.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

use crate::link::{Exchange, Link, Reply};
use crate::wire::{MAX_PAYLOAD, MAX_TOPIC, Receipt, Request, Stamp, Start};
use crate::{Code, Endpoint, Error, Page, Refusal, Subscription};

const USUAL_RETRY: Duration = Duration::from_secs(30);
/// A node accepts a stamp for ten minutes.
const LONGEST_RETRY: Duration = Duration::from_secs(9 * 60);
pub(crate) const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Stamps keep rising while the node's clock seems to go back by less than this, in microseconds.
const CLOCK_SLACK: u64 = 1_000_000;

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
    last_stamp: AtomicU64,
}

impl Client {
    /// Fails at once if the node cannot be reached. Later breaks are mended.
    pub async fn connect(endpoint: Endpoint) -> Result<Self, Error> {
        let link = Mutex::new((Ok(Arc::new(Link::open(&endpoint).await?)), Instant::now()));
        let shared = Arc::new(Shared { endpoint, link, last_stamp: AtomicU64::new(0) });
        Ok(Self { shared, retry_for: USUAL_RETRY })
    }

    /// How long a call goes on retrying: 30 s unless set, and at most 9 minutes.
    pub fn retry_for(self, time: Duration) -> Self {
        Self { retry_for: time.min(LONGEST_RETRY), ..self }
    }

    /// Returns once three stores hold the message. However often it is retried, it is stored once.
    /// After a temporary error it may or may not be stored.
    pub async fn publish(&self, topic: &str, payload: impl AsRef<[u8]>) -> Result<Receipt, Error> {
        let payload = payload.as_ref();
        check_topic(topic)?;
        if payload.len() > MAX_PAYLOAD {
            let message = format!("a payload is at most {MAX_PAYLOAD} bytes; split it");
            return Err(Refusal::new(Code::TooLarge, message).into());
        }
        let mut stamp = None;
        let request = |link: &Link| {
            let stamp = Some(*stamp.get_or_insert_with(|| self.stamp(link)));
            Request::Publish { topic, stamp, payload }
        };
        match self.call(request).await?.0 {
            Reply::Published(receipt) => Ok(receipt),
            _ => Err(Error::protocol("expected a receipt")),
        }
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

    /// Every message after the cursor `after`, or from now on.
    pub async fn subscribe(&self, topic: &str, after: Option<&str>) -> Result<Subscription, Error> {
        check_topic(topic)?;
        Subscription::open(self.clone(), topic, after).await
    }

    async fn page(&self, topic: &str, request: Request<'_>) -> Result<Page, Error> {
        check_topic(topic)?;
        match self.call(|_| request).await?.0 {
            Reply::Page(page) => Ok(page),
            _ => Err(Error::protocol("expected a page")),
        }
    }

    /// Makes a request until it succeeds, fails for good, or has taken too long.
    pub(crate) async fn call<'a>(
        &self,
        mut request: impl FnMut(&Link) -> Request<'a>,
    ) -> Result<(Reply, Exchange), Error> {
        let (started, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            let attempt = async {
                let link = self.link().await?;
                let request = request(&link);
                link.call(&request).await
            };
            match attempt.await {
                Err(error) if error.is_temporary() && started.elapsed() < self.retry_for => {}
                result => return result,
            }
            // Jitter keeps the clients of a node that restarts from all returning at once.
            tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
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

    fn stamp(&self, link: &Link) -> Stamp {
        let now = link.now();
        let after = |last: u64| match last.checked_sub(now) {
            Some(..CLOCK_SLACK) => last.saturating_add(1),
            _ => now,
        };
        let sent_at = after(self.shared.last_stamp.update(Relaxed, Relaxed, after));
        Stamp { sent_at, salt: fastrand::u32(..) }
    }
}

/// Checked here because a request too long for a frame would break the shared connection.
fn check_topic(topic: &str) -> Result<(), Refusal> {
    if (1..=MAX_TOPIC).contains(&topic.len()) {
        return Ok(());
    }
    Err(Refusal::new(Code::Invalid, format!("a topic is 1 to {MAX_TOPIC} bytes of UTF-8")))
}
