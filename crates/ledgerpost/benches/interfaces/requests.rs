//! Publishes through all three nodes, or pages through one, as fast as they are answered.

use std::process::Stdio;

use client::wire::{Answer, Request, Start};
use client::{Client, Code, connection};
use futures_util::{SinkExt, StreamExt};
use lab::cluster::Member;
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::tungstenite::Message;

use crate::load::{BINARY, Load, batch, http_client, text_socket};

const TOPICS: u64 = 10_000;
/// Pages are read from these many topics.
const FULL_TOPICS: u64 = 16;
pub const PAGE: usize = 50;

/// With the size of a payload.
#[derive(Clone, Copy)]
pub enum Ask {
    Publish(usize),
    Page(usize),
    /// Always of one topic.
    HotPage(usize),
}

impl Ask {
    fn topics(self) -> u64 {
        match self {
            Self::Publish(_) => TOPICS,
            Self::Page(_) => FULL_TOPICS,
            Self::HotPage(_) => 1,
        }
    }

    pub fn topic(self) -> String {
        fastrand::u64(..self.topics()).to_string()
    }

    pub fn text(self) -> String {
        let (Self::Publish(size) | Self::Page(size) | Self::HotPage(size)) = self;
        "x".repeat(size)
    }

    fn payload(self) -> Vec<u8> {
        self.text().into()
    }

    fn at_once(self) -> usize {
        match self {
            Self::Publish(size) => batch(size),
            Self::Page(size) => batch(PAGE * size.max(256)),
            Self::HotPage(size) => 4 * Self::Page(size).at_once(),
        }
    }

    /// Whether `text` is long enough to be its answer.
    fn is_answered_by(self, text: &[u8]) -> bool {
        match self {
            Self::Publish(_) => text.len() > 3 * 64,
            Self::Page(size) | Self::HotPage(size) => text.len() > PAGE * size,
        }
    }
}

impl Load {
    /// The nodes to ask, once there is something to read.
    pub async fn nodes_for(&self, ask: Ask) -> Vec<Member> {
        let nodes = self.cluster.nodes();
        if let Ask::Publish(_) = ask {
            return nodes.to_vec();
        }
        let client = Client::connect(nodes[0].endpoint()).await.unwrap();
        for count in 0..ask.topics() * PAGE as u64 {
            client.publish(&(count % ask.topics()).to_string(), ask.payload()).await.unwrap();
        }
        nodes[..1].to_vec()
    }

    /// One connection to each node, with two batches in flight.
    pub async fn binary(&mut self, ask: Ask) {
        for node in self.nodes_for(ask).await {
            let (mut sender, mut receiver, _) = connection::open(&node.endpoint()).await.unwrap();
            let (done, refused, payload) = (self.done.clone(), self.refused.clone(), ask.payload());
            self.tasks.spawn(async move {
                let mut in_flight = 0;
                loop {
                    for _ in 0..ask.at_once() {
                        let (topic, start, limit) = (&ask.topic(), Start::Latest, PAGE as u32);
                        let request = match ask {
                            Ask::Publish(_) => {
                                Request::Publish { topic, stamp: None, payload: &payload }
                            }
                            _ => Request::History { topic, start, limit, partial: false },
                        };
                        sender.push(1, &request);
                    }
                    sender.flush().await.unwrap();
                    in_flight += ask.at_once();
                    while in_flight > ask.at_once() {
                        let (mut served, mut shed) = (0, 0);
                        for item in receiver.next().await.unwrap().answers() {
                            match item.unwrap().1 {
                                Answer::Refused(why) if why.code == Code::Overloaded => shed += 1,
                                answer => served += usize::from(is_work(&answer, &payload)),
                            }
                        }
                        done.add(served);
                        refused.add(shed);
                        in_flight -= served + shed;
                    }
                }
            });
        }
    }

    /// The same in the WebSocket's text form, a batch at a time.
    pub async fn text(&mut self, ask: Ask) {
        for node in self.nodes_for(ask).await {
            let mut socket = text_socket(&node).await;
            let (done, refused, text) = (self.done.clone(), self.refused.clone(), ask.text());
            self.tasks.spawn(async move {
                loop {
                    for _ in 0..ask.at_once() {
                        let topic = ask.topic();
                        let frame = match ask {
                            Ask::Publish(_) => format!(
                                r#"{{"type":"publish","tag":1,"topic":"{topic}","text":"{text}"}}"#
                            ),
                            _ => format!(r#"{{"type":"history","tag":1,"topic":"{topic}"}}"#),
                        };
                        socket.feed(Message::text(frame)).await.unwrap();
                    }
                    socket.flush().await.unwrap();
                    for _ in 0..ask.at_once() {
                        let answer = socket.next().await.unwrap().unwrap();
                        match answer.to_text().unwrap() {
                            text if text.contains("overloaded") => refused.add(1),
                            text if text.starts_with(r#"{"type":"p"#) => {
                                assert!(ask.is_answered_by(text.as_bytes()));
                                done.add(1);
                            }
                            text => panic!("{text}"),
                        }
                    }
                }
            });
        }
    }

    /// One client for each node, shared by a batch of tasks.
    pub async fn client(&mut self, size: usize) {
        let ask = Ask::Publish(size);
        for node in self.cluster.nodes() {
            let client = Client::connect(node.endpoint()).await.unwrap();
            for _ in 0..ask.at_once() {
                let (client, done, payload) = (client.clone(), self.done.clone(), ask.payload());
                self.tasks.spawn(async move {
                    loop {
                        let receipt = client.publish(&ask.topic(), &payload).await.unwrap();
                        assert_eq!(receipt.copies.len(), 3);
                        done.add(1);
                    }
                });
            }
        }
    }

    /// Up to 64 connections to each node.
    pub async fn http(&mut self, ask: Ask, keys: bool) {
        let nodes = self.nodes_for(ask).await;
        for node in std::iter::repeat_n(nodes, (2 * ask.at_once()).min(64)).flatten() {
            let (http, done, refused) = (http_client(), self.done.clone(), self.refused.clone());
            self.tasks.spawn(async move {
                loop {
                    let url = format!("{}/v1/topics/{}/messages", node.api, ask.topic());
                    let mut request = match ask {
                        Ask::Publish(_) => http.post(url).body(ask.payload()),
                        _ => http.get(url),
                    };
                    if keys {
                        request = request.header("idempotency-key", fastrand::u64(..));
                    }
                    let response = request.bearer_auth(&node.token).send().await.unwrap();
                    let (status, body) = (response.status(), response.text().await.unwrap());
                    if status.is_success() && ask.is_answered_by(body.as_bytes()) {
                        done.add(1);
                    } else {
                        assert!(body.contains("overloaded"), "{body}");
                        refused.add(1);
                    }
                }
            });
        }
    }

    /// A page of each topic in every request, on four connections.
    pub async fn updates(&mut self, ask: Ask) {
        let node = self.nodes_for(ask).await.swap_remove(0);
        for _ in 0..4 {
            let (client, done, payload) =
                (Client::connect(node.endpoint()).await.unwrap(), self.done.clone(), ask.payload());
            let topics: Vec<_> = (0..ask.at_once().min(16)).map(|it| it.to_string()).collect();
            self.tasks.spawn(async move {
                let places: Vec<_> = topics.iter().map(|topic| (&**topic, None)).collect();
                loop {
                    for page in client.updates(&places, PAGE as u32).await.unwrap() {
                        let messages = page.unwrap().messages;
                        assert_eq!(
                            messages.iter().filter(|it| it.payload == payload).count(),
                            PAGE
                        );
                        done.add(1);
                    }
                }
            });
        }
    }

    /// One process after another.
    pub async fn command(&mut self, ask: Ask) {
        let (node, done) = (self.nodes_for(ask).await.swap_remove(0), self.done.clone());
        let verb = if let Ask::Page(_) = ask { "history" } else { "publish" };
        self.tasks.spawn(async move {
            loop {
                let mut command = tokio::process::Command::new(BINARY);
                command.args([verb, &ask.topic(), "--json", "--config"]).arg(&node.config);
                command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
                let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
                if let (Ask::Publish(_), Some(mut input)) = (ask, child.stdin.take()) {
                    input.write_all(&ask.payload()).await.unwrap();
                }
                let output = child.wait_with_output().await.unwrap();
                assert!(output.status.success() && ask.is_answered_by(&output.stdout));
                done.add(1);
            }
        });
    }
}

/// Checks an answer, and says whether it is more than a heartbeat.
pub fn is_work(answer: &Answer, payload: &[u8]) -> bool {
    match answer {
        Answer::Hello(_) => return false,
        Answer::Published(receipt) => assert_eq!(receipt.copies.len(), 3),
        Answer::Page(page) => {
            assert_eq!(page.messages.iter().filter(|it| it.payload == payload).count(), PAGE);
        }
        Answer::Event { message, .. } => assert_eq!(message.payload, payload),
        other => panic!("{other:?}"),
    }
    true
}
