//! Shares one connection among many tasks. When it breaks, everything on it fails.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::connection::{self, Batch, Receiver, Sender};
use crate::place::PATIENCE;
use crate::wire::{self, Answer, CONNECTION, HEARTBEAT, Notice, Receipt, Request, Tag};
use crate::{Endpoint, Error, Message, NodeId, Page, Refusal};

/// A subscription with more unread messages is ended, so that it holds up nothing else.
const MAX_UNREAD: usize = 1024;
/// While anything listens, a node that has been quiet for this long is asked for a sign of life.
const QUIET: Duration = Duration::from_secs(2);
/// With none in this time it counts as silent, though the connection is kept.
const OVERDUE: Duration = Duration::from_secs(3);
/// More bytes than this in that time are no mere signs of life: a slow line is bringing a long answer.
const TRICKLE: usize = 2 << 10;

pub enum Reply {
    Published(Receipt),
    Page(Page),
    Subscribed(String),
    Event(Message, String),
    Notice(Notice),
}

pub struct Link {
    shared: Arc<Shared>,
    task: AbortHandle,
    /// See [`Sender::run`].
    pub run: Option<u64>,
    pub node: NodeId,
}

struct Shared {
    /// Encoded requests. Each has a task waiting for it, which bounds the queue.
    outbox: mpsc::UnboundedSender<Vec<u8>>,
    state: Mutex<State>,
    received: Arc<AtomicUsize>,
    ping: Notify,
    is_silent: watch::Sender<bool>,
}

struct State {
    waiters: HashMap<Tag, mpsc::Sender<Result<Reply, Refusal>>>,
    last_tag: Tag,
    failure: Option<Error>,
}

impl Link {
    pub async fn open(endpoint: &Endpoint) -> Result<Self, Error> {
        let (sender, receiver, hello) = connection::open_with_cursors(endpoint).await?;
        let (outbox, requests) = mpsc::unbounded_channel();
        let state = State { waiters: HashMap::new(), last_tag: CONNECTION, failure: None };
        let (ping, is_silent) = Default::default();
        let (state, received) = (Mutex::new(state), receiver.bytes.clone());
        let shared = Arc::new(Shared { outbox, state, received, ping, is_silent });
        let run = sender.run();
        let (route, place, inner) = (endpoint.route.clone(), sender.place.clone(), shared.clone());
        let task = tokio::spawn(async move {
            let Err(error) = route.watch(&place, inner.run(sender, receiver, requests)).await;
            inner.fail(error);
        });
        Ok(Self { shared, task: task.abort_handle(), run, node: hello.node })
    }

    pub fn is_broken(&self) -> bool {
        self.shared.state().failure.is_some()
    }

    /// Sends `request` at once. The future gives its first reply, and the exchange has those that follow.
    pub fn call(
        self: Arc<Self>,
        request: &Request<'_>,
    ) -> Result<impl Future<Output = Result<(Reply, Exchange), Error>> + use<>, Error> {
        let (waiter, replies) = mpsc::channel(MAX_UNREAD);
        let tag = {
            let mut state = self.shared.state();
            state.failure.clone().map_or(Ok(()), Err)?;
            state.last_tag += 1;
            let tag = state.last_tag;
            state.waiters.insert(tag, waiter);
            tag
        };
        self.shared.send(tag, request);
        let is_subscription = matches!(request, Request::Subscribe { .. });
        let mut exchange = Exchange { link: self, tag, is_subscription, replies };
        // A resume may wait for many others. If the node is dead, the link's own silence shows it.
        let is_resume = matches!(request, Request::Subscribe { after: Some(_), .. });
        let patience = if is_resume { Duration::MAX } else { PATIENCE };
        let shared = exchange.link.shared.clone();
        Ok(async move {
            let Some(first) = shared.within(patience, exchange.next()).await else {
                let error = Error::connection("no answer in time");
                exchange.link.task.abort();
                shared.fail(error.clone());
                return Err(error);
            };
            Ok((first?, exchange))
        })
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The replies to one request.
pub struct Exchange {
    link: Arc<Link>,
    tag: Tag,
    is_subscription: bool,
    replies: mpsc::Receiver<Result<Reply, Refusal>>,
}

impl Exchange {
    /// Changes when the node falls silent, and when it is heard again.
    pub fn silence(&self) -> watch::Receiver<bool> {
        self.link.shared.is_silent.subscribe()
    }

    pub async fn next(&mut self) -> Result<Reply, Error> {
        match self.replies.recv().await {
            Some(reply) => Ok(reply?),
            None => {
                let failure = self.link.shared.state().failure.clone();
                Err(failure.unwrap_or_else(|| Error::connection("too much was left unread")))
            }
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let was_open = self.link.shared.state().waiters.remove(&self.tag).is_some();
        if was_open && self.is_subscription {
            self.link.shared.send(self.tag, &Request::Unsubscribe);
        }
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the lock")
    }

    fn send(&self, tag: Tag, request: &Request<'_>) {
        let mut item = Vec::new();
        wire::put(&mut item, &(tag, request));
        // If the link is broken, the waiter hears of it through its own channel.
        let _ = self.outbox.send(item);
    }

    /// Waits for `work` with so much `patience`, and then for as long as the line is busy.
    async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut wait, mut before) = (pin!(work), patience - OVERDUE, None);
        loop {
            let done = timeout(wait, &mut work).await.ok();
            let received = self.received.load(Relaxed);
            if done.is_some() || before.is_some_and(|it| received.wrapping_sub(it) <= TRICKLE) {
                return done;
            }
            (wait, before) = (OVERDUE, Some(received));
        }
    }

    fn fail(&self, error: Error) {
        let mut state = self.state();
        state.failure.get_or_insert(error);
        state.waiters.clear();
    }

    async fn run(
        &self,
        mut sender: Sender,
        mut receiver: Receiver,
        mut requests: mpsc::UnboundedReceiver<Vec<u8>>,
    ) -> Result<Infallible, Error> {
        let write = async {
            let mut items = Vec::new();
            loop {
                tokio::select! {
                    1.. = requests.recv_many(&mut items, usize::MAX) => {
                        items.drain(..).for_each(|item| sender.push_encoded(&item));
                        sender.flush().await?;
                    }
                    () = self.ping.notified() => sender.ping().await?,
                }
            }
        };
        tokio::select! {
            end = write => end,
            end = self.read(&mut receiver) => end,
        }
    }

    async fn read(&self, receiver: &mut Receiver) -> Result<Infallible, Error> {
        let mut verified = Vec::new();
        loop {
            let batch = self.within(HEARTBEAT + PATIENCE, self.listen(receiver)).await;
            let batch = batch.ok_or_else(|| Error::connection("the node has fallen silent"))??;
            batch.answers().try_for_each(|item| self.dispatch(item?, &mut verified))?;
            // Lets subscribers on this thread read before more is heaped on them.
            tokio::task::yield_now().await;
        }
    }

    /// Waits for a batch, and meanwhile finds out whether a quiet node is still there.
    async fn listen(&self, receiver: &mut Receiver) -> Result<Batch, Error> {
        loop {
            match timeout(QUIET, receiver.next()).await {
                Ok(batch) => return batch,
                Err(_) if self.is_silent.is_closed() => {}
                Err(_) => break,
            }
        }
        self.ping.notify_one();
        if let Ok(batch) = timeout(OVERDUE, receiver.next()).await {
            return batch;
        }
        self.is_silent.send_replace(true);
        let batch = receiver.next().await?;
        self.is_silent.send_replace(false);
        Ok(batch)
    }

    /// `verified` is what the node has said of the next page or event.
    fn dispatch(
        &self,
        (tag, answer): (Tag, Answer<'_>),
        verified: &mut Vec<bool>,
    ) -> Result<(), Error> {
        let reply = match answer {
            Answer::Hello(_) => return Ok(()),
            Answer::Verified(flags) => {
                *verified = flags;
                return Ok(());
            }
            Answer::Refused(refusal) if tag == CONNECTION => return Err(refusal.into()),
            Answer::Refused(refusal) => Err(refusal),
            Answer::Behind { .. } => return Err(Error::protocol("no stamp was sent")),
            Answer::Notice(notice) => Ok(Reply::Notice(notice)),
            Answer::Published(receipt) => Ok(Reply::Published(receipt)),
            Answer::Page(page) => {
                let mut page = Page::from(page);
                for (message, verified) in page.messages.iter_mut().zip(verified.drain(..)) {
                    message.verified = verified;
                }
                Ok(Reply::Page(page))
            }
            Answer::Subscribed { cursor } => Ok(Reply::Subscribed(cursor.to_owned())),
            Answer::Event { message, cursor } => Ok(Reply::Event(
                Message { verified: verified.pop().unwrap_or(false), ..message.into() },
                cursor.to_owned(),
            )),
        };
        let mut state = self.state();
        if state.waiters.get(&tag).is_some_and(|waiter| waiter.try_send(reply).is_err()) {
            state.waiters.remove(&tag);
            self.send(tag, &Request::Unsubscribe);
        }
        Ok(())
    }
}
