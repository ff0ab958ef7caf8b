//! Whatever slow, idle and nameless clients hold, a prompt user is served.

use std::time::Duration;

use bytesize::ByteSize;
use futures_util::SinkExt;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use crate::fake::{IDENTITY, Node};
use crate::support::{Socket, eventually, send};

const UPGRADE: &str = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
    sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

/// Sends a request on a connection that takes in next to nothing, and reads the answer's status.
async fn slowly(node: &Node, token: &str, line: &str, rest: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut tcp = socket.connect(node.config.listen).await.unwrap();
    let request = format!("{line} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n{rest}");
    tcp.write_all(request.as_bytes()).await.unwrap();
    _ = tcp.read_exact(&mut [0; 12]).await;
    tcp
}

/// Gives each of `topics` so many messages of `size`. Returns their names, with cursors from before.
async fn fill(node: &Node, topics: usize, messages: u64, size: usize) -> Vec<Value> {
    let mut starts = Vec::new();
    for topic in (0..topics).map(|it| format!("t{it}")) {
        let page = send(node.get(&format!("/v1/topics/{topic}/messages"))).await.1;
        (1..=messages).for_each(|at| node.core().plant(&IDENTITY, &topic, at, &"x".repeat(size)));
        starts.push(json!({"topic": topic, "after": page["newer"]}));
    }
    starts
}

async fn resume(socket: &mut Socket, starts: Vec<Value>) {
    for (tag, mut request) in (1..).zip(starts) {
        (request["type"], request["tag"]) = ("subscribe".into(), tag.into());
        socket.0.feed(Message::text(request.to_string())).await.unwrap();
    }
    socket.0.flush().await.unwrap();
}

fn large_publish() -> Value {
    json!({"type": "publish", "tag": 1, "topic": "a", "text": "x".repeat(65_000)})
}

#[tokio::test]
async fn slow_readers_get_nobody_else_refused() {
    let node = Node::with(|config, _| {
        (config.max_in_flight, config.write_timeout) = (ByteSize::mib(16), Duration::from_secs(600))
    });
    let body = json!({"limit": 2, "topics": fill(&node, 10, 2, 65_000).await}).to_string();
    let rest = format!("content-length: {}\r\n\r\n{body}", body.len());
    let (bob, mut readers) = (node.user("bob", 1000).await, Vec::new());
    for number in 0..30 {
        let reader = node.user(&format!("reader{number}"), 1000).await;
        readers.push(slowly(&node, &reader, "POST /v1/updates", &rest).await);
        for (method, status) in [(Method::POST, 201), (Method::GET, 200)] {
            let answer = send(node.anonymous(method, "/v1/topics/a/messages").bearer_auth(&bob));
            assert_eq!(answer.await.0, status, "beside {number} readers");
        }
    }
    eventually(async || node.held("in_flight_bytes").await <= 12 << 20).await;
    assert!(node.held("in_flight_bytes").await > 4 << 20, "more were dropped than need be");
}

#[tokio::test]
async fn readers_who_stall_in_their_backlogs_keep_nobody_from_resuming() {
    let node = Node::with(|config, _| {
        (config.max_in_flight, config.write_timeout) = (ByteSize::mib(16), Duration::from_secs(600))
    });
    let (starts, mut stalled) = (fill(&node, 20, 150, 1000).await, Vec::new());
    node.core().is_thin = true;
    for number in 0..20 {
        let mut socket = Socket::of(&node, &node.user(&format!("u{number}"), 1000).await).await;
        socket2::SockRef::from(socket.0.get_ref()).set_recv_buffer_size(64 << 10).unwrap();
        resume(&mut socket, starts.clone()).await;
        while socket.next().await["type"] != "event" {}
        stalled.push(socket);
        eventually(async || node.held("in_flight_bytes").await <= 6 << 20).await;
    }
}

#[tokio::test]
async fn an_idle_connection_holds_nothing_for_its_large_messages() {
    let node = Node::start();
    let mut socket = Socket::of(&node, &node.user("ada", 1000).await).await;
    let short = json!({"type": "publish", "tag": 2, "topic": "a", "text": "hi"});
    // What follows a large message in the same packet is not lost with its buffer.
    for request in [large_publish(), short.clone(), short, large_publish()] {
        socket.0.feed(Message::text(request.to_string())).await.unwrap();
    }
    socket.0.flush().await.unwrap();
    for _ in 0..4 {
        assert_eq!(socket.next().await["type"], "published");
    }
    eventually(async || node.held("buffer_bytes").await == 0).await;
}

#[tokio::test]
async fn messages_that_are_never_finished_keep_out_no_other() {
    let node = Node::with(|config, _| config.max_buffers = ByteSize::mib(8));
    let frame = [&[0x81, 0xff][..], &1_000_000_u64.to_be_bytes(), &[0; 100_000]].concat();
    let mut held = Vec::new();
    for number in 0..12 {
        let eve = node.user(&format!("eve{number}"), 1000).await;
        for _ in 0..8 {
            let mut tcp = slowly(&node, &eve, "GET /v1/ws", UPGRADE).await;
            _ = tcp.write_all(&frame).await;
            held.push(tcp);
        }
    }
    eventually(async || node.held("buffer_bytes").await <= 6 << 20).await;
    let mut bob = Socket::of(&node, &node.user("bob", 1000).await).await;
    assert_eq!(bob.ask(large_publish()).await["type"], "published");
}

#[tokio::test]
async fn a_body_counts_while_it_comes() {
    let node = Node::start();
    let rest = "expect: 100-continue\r\ncontent-length: 60000\r\n\r\n";
    let eve = node.user("eve", 1000).await;
    let _tcp = slowly(&node, &eve, "POST /v1/topics/a/messages", rest).await;
    assert!(node.held("buffer_bytes").await >= 60_000);
}

#[tokio::test]
async fn pings_are_not_read_while_their_pongs_wait() {
    let node = Node::start();
    let eve = node.user("eve", 1000).await;
    let megabyte = [&[0x89, 0x80 | 122][..], &[0; 126]].concat().repeat(8 << 10);
    for line in ["GET /v1/ws", "GET /v1/chat"] {
        let (mut tcp, mut sent) = (slowly(&node, &eve, line, UPGRADE).await, 0);
        while let Ok(Ok(())) = timeout(Duration::from_secs(1), tcp.write_all(&megabyte)).await {
            sent += 1;
            assert!(sent < 48, "{line} takes more than the kernel holds");
        }
    }
}

async fn all_resume(memory: ByteSize, topics: usize, messages: u64) {
    let node = Node::with(|config, _| config.max_in_flight = memory);
    let starts = fill(&node, topics, messages, 1000).await;
    let mut socket = Socket::of(&node, &node.user("ada", 1000).await).await;
    resume(&mut socket, starts).await;
    for count in 0..topics as u64 * messages {
        let event = async { while socket.next().await["type"] != "event" {} };
        // A feed gives up what nobody has taken after 30 s.
        let event = timeout(Duration::from_secs(20), event).await;
        assert!(event.is_ok(), "it is stuck after {count} messages");
    }
}

#[tokio::test]
async fn backlogs_do_not_wait_for_the_memory_of_their_own_first_pages() {
    all_resume(ByteSize::mib(4), 6, 450).await;
}

#[tokio::test]
async fn backlogs_that_have_been_read_are_given_while_others_wait_for_their_memory() {
    all_resume(ByteSize::mib(1), 150, 20).await;
}

#[tokio::test]
async fn silent_sockets_take_no_place_from_a_guest_who_speaks() {
    let node = Node::start();
    let connect = async || TcpStream::connect(node.config.listen).await.unwrap();
    let (mut slow, mut silent) = (connect().await, Vec::new());
    slow.write_all(b"GET /v1/health HTTP/1.1\r\n").await.unwrap();
    for _ in 0..2100 {
        silent.push(connect().await);
    }
    assert_eq!(send(node.post("/v1/topics/a/messages", "hi")).await.0, 201);
    slow.write_all(b"host: x\r\n\r\n").await.unwrap();
    assert!(slow.read_exact(&mut [0; 12]).await.is_ok(), "it was shown out");
}
