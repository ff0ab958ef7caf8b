//! Deadlines, and fairness among users.

use std::time::Duration;

use base::Topic;
use bytesize::ByteSize;
use client::wire::{Answer, Request};
use client::{Client, Code};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fake::{Node, TOKEN};
use crate::support::{Socket, failure, send};

#[tokio::test]
async fn a_greedy_user_is_refused_while_others_are_served_and_all_get_an_answer() {
    const COUNT: usize = 1000;
    let node = Node::with(|config, _| config.max_in_flight = ByteSize::kib(100));
    node.core().black_hole = Some(Topic::new("void").unwrap().id());
    let modest = Client::connect(node.endpoint(&node.user("ada", 100).await)).await.unwrap();
    let (mut sender, mut receiver, _) =
        client::connection::open(&node.endpoint(TOKEN)).await.unwrap();
    for tag in 1..=COUNT as u64 {
        sender.push(tag, &Request::Publish { topic: "void", stamp: None, payload: b"" });
    }
    sender.flush().await.unwrap();

    let mut codes = Vec::new();
    while codes.len() < COUNT {
        for item in receiver.next().await.unwrap().answers() {
            if let (_, Answer::Refused(refusal)) = item.unwrap() {
                codes.push(refusal.code);
            }
        }
        modest.clone().retry_for(Duration::ZERO).publish("general", "hi").await.unwrap();
    }
    assert_eq!(codes, [vec![Code::Overloaded; 900], vec![Code::Unavailable; 100]].concat());
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "holding the lock is what stalls the core")]
async fn a_stalled_core_or_body_still_gets_an_answer() {
    let node = Node::start();
    let _stalled = node.core();
    let publish = || failure(node.post("/v1/topics/a/messages", "x"));
    let later = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        publish().await
    };
    let unfinished = async {
        let mut tcp = tokio::net::TcpStream::connect(node.config.listen).await.unwrap();
        let head = "POST /v1/topics/a/messages HTTP/1.1\r\nhost: x\r\ncontent-length: 9";
        tcp.write_all(format!("{head}\r\nauthorization: Bearer {TOKEN}\r\n\r\n").as_bytes())
            .await
            .unwrap();
        let mut status = [0; 12];
        tcp.read_exact(&mut status).await.unwrap();
        String::from_utf8_lossy(&status).into_owned()
    };
    let answers: [String; 4] =
        tokio::join!(publish(), failure(node.get("/v1/health")), later, unfinished).into();
    assert_eq!(answers, ["503 unavailable", "503 unavailable", "503 overloaded", "HTTP/1.1 503"]);
}

#[tokio::test]
async fn a_full_table_of_keys_refuses_new_ones_and_forgets_none() {
    let node = Node::with(|config, _| config.max_keys = 1);
    let keyed = |key| node.post("/v1/topics/a/messages", "x").header("idempotency-key", key);
    let first = send(keyed("1")).await;
    assert_eq!(failure(keyed("2")).await, "503 overloaded");
    assert_eq!(send(keyed("1")).await, first);
}

#[tokio::test]
async fn a_client_that_is_still_sending_hears_why_it_was_refused() {
    // More than the kernel buffers, so the node is done with each connection before its client is.
    let large = vec![b'x'; 16 << 20];
    let node = Node::start();

    let mut tcp = tokio::net::TcpStream::connect(node.config.listen).await.unwrap();
    let head = format!(
        "POST /v1/topics/a/messages HTTP/1.1\r\nhost: x\r\ncontent-length: {}",
        large.len()
    );
    tcp.write_all(&[head.as_bytes(), b"\r\n\r\n", &large].concat()).await.unwrap();
    let mut answer = String::new();
    tcp.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");

    let mut socket = Socket::open(&node, "ledgerpost.v1.json").await;
    assert_eq!(socket.next().await["type"], "hello");
    assert_eq!(socket.ask(String::from_utf8(large).unwrap()).await["error"], "invalid");
}
