//! Clients for the tests.

use std::time::Duration;

use client::wire::{self, Request, Start};
use futures_util::{SinkExt, StreamExt};
use reqwest::{Method, RequestBuilder, Response};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

use crate::fake::{Node, TOKEN};

/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(60);

impl Node {
    pub fn anonymous(&self, method: Method, path: &str) -> RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        client.request(method, self.url() + path)
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.anonymous(Method::GET, path).bearer_auth(TOKEN)
    }

    pub fn post(&self, path: &str, body: impl Into<reqwest::Body>) -> RequestBuilder {
        self.anonymous(Method::POST, path).bearer_auth(TOKEN).body(body)
    }

    pub async fn client(&self) -> client::Client {
        client::Client::connect(self.endpoint(TOKEN)).await.unwrap()
    }

    /// One of the status's figures for what users hold.
    pub async fn held(&self, what: &str) -> u64 {
        send(self.get("/v1/status")).await.1["api"][what].as_u64().unwrap()
    }

    /// Returns the new user's token.
    pub async fn user(&self, name: &str, rate: u32) -> String {
        let user = client::User { name: name.into(), rate: Some(rate), burst: None };
        self.endpoint(TOKEN).create_user(&user).await.unwrap()
    }
}

pub async fn send(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

/// The status and the code, as in `400 invalid`.
pub async fn failure(request: RequestBuilder) -> String {
    let (status, body) = send(request).await;
    assert!(body["message"].as_str().is_some_and(|message| !message.is_empty()), "{body}");
    format!("{status} {}", body["error"].as_str().unwrap())
}

pub fn texts(page: &Value) -> Vec<&str> {
    page["messages"].as_array().unwrap().iter().map(|m| m["text"].as_str().unwrap()).collect()
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap();
}

/// An IRC client that has joined `#a`.
pub struct Irc(Lines<BufReader<TcpStream>>);

impl Irc {
    pub async fn joined(node: &Node) -> Self {
        Self::of(node, TOKEN).await
    }

    pub async fn of(node: &Node, token: &str) -> Self {
        Self::on_device(node, token, "x").await
    }

    pub async fn on_device(node: &Node, token: &str, username: &str) -> Self {
        let mut stream = TcpStream::connect(node.irc.listen).await.unwrap();
        let login = format!("PASS {token}\r\nNICK x\r\nUSER {username} 0 * :x\r\nJOIN #a\r\n");
        stream.write_all(login.as_bytes()).await.unwrap();
        let mut irc = Self(BufReader::new(stream).lines());
        while !irc.next().await.contains(" 366 ") {}
        irc
    }

    pub async fn send(&mut self, lines: &str) {
        self.0.get_mut().write_all(format!("{lines}\r\n").as_bytes()).await.unwrap();
    }

    /// All that is said before the answer to a `PING` behind `command`.
    pub async fn ask(&mut self, command: &str) -> Vec<String> {
        self.send(&format!("{command}\r\nPING done")).await;
        let mut said = Vec::new();
        loop {
            match self.next().await {
                line if line.contains(" PONG ") => return said,
                line => said.push(line),
            }
        }
    }

    pub async fn next(&mut self) -> String {
        self.0.next_line().await.unwrap().unwrap()
    }
}

pub struct Events {
    response: Response,
    unread: String,
    /// The last `id:`.
    pub cursor: String,
}

impl Events {
    pub async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let mut events = Self { response, unread: String::new(), cursor: String::new() };
        events.cursor = events.line().await.unwrap().strip_prefix("id: ").unwrap().into();
        events
    }

    /// The next message, or `None` at the end of the stream.
    pub async fn next(&mut self) -> Option<Value> {
        let mut cursor = None;
        loop {
            match self.line().await?.split_once(": ") {
                Some(("id", id)) => cursor = Some(id.to_owned()),
                Some(("data", data)) => {
                    self.cursor = cursor.unwrap();
                    return serde_json::from_str(data).unwrap();
                }
                _ => {}
            }
        }
    }

    pub async fn line(&mut self) -> Option<String> {
        loop {
            if let Some(end) = self.unread.find('\n') {
                return Some(self.unread.drain(..=end).as_str().trim_end().to_owned());
            }
            self.unread += str::from_utf8(&self.response.chunk().await.ok()??).unwrap();
        }
    }
}

pub struct Socket(pub WebSocketStream<TcpStream>);

impl Socket {
    /// Connects as a browser would.
    pub async fn open(node: &Node, protocol: &str) -> Self {
        Self::open_with(node, protocol, "").await
    }

    pub async fn open_with(node: &Node, protocol: &str, query: &str) -> Self {
        Self::connect(node, TOKEN, protocol, query).await
    }

    /// A user's, in text, with its greeting read.
    pub async fn of(node: &Node, token: &str) -> Self {
        let mut socket = Self::connect(node, token, "ledgerpost.v1.json", "").await;
        assert_eq!(socket.next().await["type"], "hello");
        socket
    }

    pub async fn connect(node: &Node, token: &str, protocol: &str, query: &str) -> Self {
        let request =
            ClientRequestBuilder::new(format!("ws://localhost/v1/ws{query}").parse().unwrap())
                .with_sub_protocol(protocol)
                .with_sub_protocol(format!("bearer.{token}"));
        let tcp = TcpStream::connect(node.config.listen).await.unwrap();
        Self(tokio_tungstenite::client_async(request, tcp).await.unwrap().0)
    }

    /// Asks in binary for more refusals than the kernel holds. Until they are read, the node's end
    /// takes no mail.
    pub async fn stall(&mut self) {
        let mut frame = Vec::new();
        let request =
            Request::History { topic: "", start: Start::Latest, limit: 0, partial: false };
        (0..170_000).for_each(|_| wire::put(&mut frame, &(127_u64, &request)));
        socket2::SockRef::from(self.0.get_ref()).set_recv_buffer_size(64 << 10).unwrap();
        self.0.send(Message::binary(frame)).await.unwrap();
        // A greeting is shorter than the first refusals.
        while self.0.next().await.unwrap().unwrap().len() < 1000 {}
    }

    pub async fn send(&mut self, frame: impl ToString) {
        self.0.send(Message::text(frame.to_string())).await.unwrap();
    }

    pub async fn next(&mut self) -> Value {
        let message = tokio::time::timeout(PATIENCE, self.0.next()).await.unwrap();
        serde_json::from_str(message.unwrap().unwrap().to_text().unwrap()).unwrap()
    }

    pub async fn ask(&mut self, frame: impl ToString) -> Value {
        self.send(frame).await;
        self.next().await
    }
}
