//! One pipelined connection, with no retries.
//!
//! Drive the two halves at the same time: a node stops reading from a client that does not read.
//!
//! ```no_run
//! use ledgerpost_client::wire::{Answer, Request};
//!
//! # async fn run(endpoint: ledgerpost_client::Endpoint) -> Result<(), ledgerpost_client::Error> {
//! let (mut sender, mut receiver, _hello) = ledgerpost_client::connection::open(&endpoint).await?;
//! for tag in 1..=100 {
//!     sender.push(tag, &Request::Publish { topic: "general", stamp: None, payload: b"hello" });
//! }
//! sender.flush().await?;
//! for item in receiver.next().await?.answers() {
//!     if let (tag, Answer::Published(receipt)) = item? {
//!         println!("{tag} is {}", receipt.id);
//!     }
//! }
//! # Ok(()) }
//! ```

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use hyper::header::{HeaderValue, SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_util::io::InspectReader;

use crate::place::{Place, Stream, in_time};
use crate::wire::{self, Answer, Hello, Request, Tag};
use crate::{Endpoint, Error};

/// The library clears this much memory before every read, so more would slow sparse traffic.
const READ_BUFFER: usize = 16 << 10;

type Socket = WebSocketStream<InspectReader<Stream, Box<dyn FnMut(&[u8]) + Send>>>;

/// Connects, and waits for the node's greeting.
pub async fn open(endpoint: &Endpoint) -> Result<(Sender, Receiver, Hello), Error> {
    open_at(endpoint, "/v1/ws").await
}

/// Like [`open`], on a connection that also gets each [`Answer::Notice`].
pub async fn open_with_notices(endpoint: &Endpoint) -> Result<(Sender, Receiver, Hello), Error> {
    open_at(endpoint, "/v1/ws?notices=true").await
}

/// The same, and a quiet subscription gets [`Answer::Subscribed`] again, with a later cursor.
pub(crate) async fn open_with_cursors(
    endpoint: &Endpoint,
) -> Result<(Sender, Receiver, Hello), Error> {
    open_at(endpoint, "/v1/ws?notices=true&cursors=true").await
}

async fn open_at(endpoint: &Endpoint, path: &str) -> Result<(Sender, Receiver, Hello), Error> {
    let mut has_moved = false;
    endpoint.route.check().await;
    loop {
        let place = endpoint.route.current();
        match endpoint.route.watch(&place, open_on(endpoint, &place, path)).await {
            Err(_)
                if endpoint.route.has_left(&place) && !std::mem::replace(&mut has_moved, true) => {}
            outcome => return outcome,
        }
    }
}

async fn open_on(
    endpoint: &Endpoint,
    place: &Arc<Place>,
    path: &str,
) -> Result<(Sender, Receiver, Hello), Error> {
    let url = format!("ws://{}{}{path}", place.authority, place.prefix);
    let mut request = url.into_client_request().map_err(failure)?;
    let headers = request.headers_mut();
    headers.extend(place.credentials.clone());
    headers.insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(wire::PROTOCOL));
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER).max_frame_size(None);
    in_time(async {
        let bytes = Arc::<AtomicUsize>::default();
        let counted = bytes.clone();
        let count = move |read: &[u8]| _ = counted.fetch_add(read.len(), Relaxed);
        let stream = InspectReader::new(place.dial().await?, Box::new(count) as _);
        let handshake = tokio_tungstenite::client_async_with_config(request, stream, Some(config));
        let (socket, response) = handshake.await.map_err(failure)?;
        endpoint.route.learn(place, response.headers());
        let run = response.headers().get(wire::RUN).and_then(|it| it.to_str().ok()?.parse().ok());
        let (sink, stream) = socket.split();
        let mut receiver = Receiver { stream, bytes };
        let hello = match receiver.next().await?.answers().next().transpose()? {
            Some((_, Answer::Hello(hello))) => hello,
            _ => return Err(Error::protocol("no greeting")),
        };
        Ok((
            Sender { sink, run, place: place.clone(), full: VecDeque::new(), frame: Vec::new() },
            receiver,
            hello,
        ))
    })
    .await
}

pub struct Sender {
    pub(crate) place: Arc<Place>,
    sink: SplitSink<Socket, Message>,
    run: Option<u64>,
    full: VecDeque<Vec<u8>>,
    frame: Vec<u8>,
}

impl Sender {
    /// The node's [run](wire::RUN). `None` if it takes no [`Request::Numbered`].
    pub fn run(&self) -> Option<u64> {
        self.run
    }

    /// Queues a request. Nothing is sent before [`Sender::flush`].
    pub fn push(&mut self, tag: Tag, request: &Request<'_>) {
        wire::put(&mut self.frame, &(tag, request));
        self.cut();
    }

    pub(crate) fn push_encoded(&mut self, item: &[u8]) {
        self.frame.extend_from_slice(item);
        self.cut();
    }

    fn cut(&mut self) {
        if self.frame.len() >= wire::FULL_FRAME {
            self.full.push_back(mem::take(&mut self.frame));
        }
    }

    /// Sends what is queued. If cancelled, it loses nothing, and the next call goes on.
    pub async fn flush(&mut self) -> Result<(), Error> {
        while !(self.full.is_empty() && self.frame.is_empty()) {
            poll_fn(|context| self.sink.poll_ready_unpin(context)).await.map_err(failure)?;
            let frame = self.full.pop_front().unwrap_or_else(|| mem::take(&mut self.frame));
            self.sink.start_send_unpin(Message::binary(frame)).map_err(failure)?;
        }
        self.sink.flush().await.map_err(failure)
    }

    /// Asks for a sign of life, which comes as a batch with no answers.
    pub(crate) async fn ping(&mut self) -> Result<(), Error> {
        self.sink.send(Message::Ping(Bytes::new())).await.map_err(failure)
    }
}

pub struct Receiver {
    stream: SplitStream<Socket>,
    /// All that have come, also of a batch that is not yet whole.
    pub(crate) bytes: Arc<AtomicUsize>,
}

impl Receiver {
    /// Waits for more answers. If cancelled, it loses nothing.
    pub async fn next(&mut self) -> Result<Batch, Error> {
        while let Some(message) = self.stream.next().await {
            match message.map_err(failure)? {
                Message::Binary(frame) => return Ok(Batch(frame)),
                Message::Pong(_) => return Ok(Batch(Bytes::new())),
                _ => {}
            }
        }
        Err(Error::connection("the node closed the connection"))
    }
}

/// Answers that arrived together.
pub struct Batch(Bytes);

impl Batch {
    pub fn answers(&self) -> impl Iterator<Item = Result<(Tag, Answer<'_>), Error>> {
        wire::items(&self.0).map(|item| item.map_err(Error::protocol))
    }
}

fn failure(error: tungstenite::Error) -> Error {
    match error {
        tungstenite::Error::Http(response) => Error::from_response(
            response.status(),
            response.headers(),
            response.body().as_deref().unwrap_or_default(),
        ),
        other => Error::connection(other),
    }
}
