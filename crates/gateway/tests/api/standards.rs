//! Requests that no client library would send, and what the RFCs require for them.

use client::wire::FULL_FRAME;
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use crate::fake::{Node, TOKEN};
use crate::support::Socket;

const PUBLISH: &str = "POST /v1/topics/a/messages HTTP/1.1\nHost: x";
const UPGRADE: &str = "Host: x\nConnection: keep-alive, Upgrade\nUpgrade: WebSocket";
const KEY: &str = "dGhlIHNhbXBsZSBub25jZQ==";

/// The head of the first response, less the version at its start.
async fn answer(node: &Node, head: &str, body: &str) -> String {
    let request = format!("{head}\nAuthorization: Bearer {TOKEN}\n\n{body}").replace('\n', "\r\n");
    let mut stream = BufReader::new(TcpStream::connect(node.config.listen).await.unwrap());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    while stream.read_line(&mut response).await.unwrap() > "\r\n".len() {}
    response.split_off("HTTP/1.1 ".len())
}

#[tokio::test]
async fn a_head_that_breaks_http_publishes_nothing() {
    let node = Node::start();
    let chunked = "2\nab\n0\n\n";
    for (head, body, status) in [
        ("POST /v1/topics/a/messages HTTP/1.1".into(), "", "400"),
        (format!("{PUBLISH}\nHost: y"), "", "400"),
        (format!("{PUBLISH} y"), "", "400"),
        (format!("{PUBLISH}@y"), "", "400"),
        (format!("{PUBLISH}:y"), "", "400"),
        (format!("{PUBLISH}\nTransfer-Encoding: chunked, chunked"), chunked, "400"),
        (format!("{PUBLISH}\nContent-Length: 2\nContent-Length: 3"), "abc", "400"),
        (format!("{PUBLISH}\nName : value"), "", "400"),
        (format!("{PUBLISH}\nName: folded\n value"), "", "400"),
        (format!("{PUBLISH}\nContent-Encoding: gzip\nContent-Length: 2"), "ab", "400"),
        (format!("{PUBLISH}\nTransfer-Encoding: gzip, chunked"), chunked, "400"),
        (format!("{PUBLISH}\nIdempotency-Key: a\nIdempotency-Key: b"), "", "400"),
        (format!("{PUBLISH}\nExpect: 100-continue\nContent-Length: 65537"), "", "413"),
        (format!("{PUBLISH}\nContent-Length: 10000000000"), "", "413"),
        (format!("{PUBLISH}\nContent-Length: 65537"), "never whole", "413"),
        (format!("{PUBLISH}\nExpect: 100-continue\nContent-Length: 65536"), "", "100"),
    ] {
        assert_eq!(&answer(&node, &head, body).await[..3], status, "{head}");
    }
    assert_eq!(node.core().publishes, 0);
    let head = format!("{PUBLISH}\nTransfer-Encoding: Chunked\nContent-Encoding: identity");
    assert!(answer(&node, &head, chunked).await.starts_with("201"));
    let head = format!("{PUBLISH}:80\nContent-Length: 1\nTransfer-Encoding: chunked");
    assert!(answer(&node, &head, chunked).await.contains("connection: close"));
    for host in ["1.0", "1.1\nHost:", "1.1\nHost: [::1]", "1.1\nHost: [::1]:7700"] {
        assert!(answer(&node, &format!("GET /v1/health HTTP/{host}"), "").await.starts_with("200"));
    }
}

#[tokio::test]
async fn no_cache_may_answer_for_the_node() {
    let node = Node::start();
    for path in ["health", "topics/a/messages", "topics/a/events", "peers", "nothing"] {
        let head = answer(&node, &format!("GET /v1/{path} HTTP/1.1\nHost: x"), "").await;
        assert!(head.contains("cache-control: no-store"), "{path}: {head}");
    }
}

#[tokio::test]
async fn a_page_from_another_site_may_call_and_read_even_a_refusal() {
    let node = Node::start();
    let ask =
        "OPTIONS /v1/topics/a/messages HTTP/1.1\nHost: x\nAccess-Control-Request-Method: POST";
    let head = answer(&node, ask, "").await;
    assert!(head.starts_with("204") && head.contains("allow-headers: authorization, *"), "{head}");
    for head in
        [ask, PUBLISH, "GET /v1/topics/a/events HTTP/1.1\nHost: x", "GET /v1/nothing HTTP/1.1"]
    {
        assert!(answer(&node, head, "").await.contains("access-control-allow-origin: *"), "{head}");
    }
}

#[tokio::test]
async fn a_close_is_answered_though_other_answers_wait() {
    let node = Node::start();
    // Some of these lengths put the close last in what the node reads at once.
    for length in FULL_FRAME - 16..FULL_FRAME {
        let mut socket = Socket::open(&node, "ledgerpost.v1.json").await.0;
        socket.feed(Message::text("x".repeat(length))).await.unwrap();
        socket.close(None).await.unwrap();
        while !socket.next().await.unwrap().unwrap().is_close() {}
    }
}

#[tokio::test]
async fn a_bad_handshake_is_told_which_version_to_use() {
    let node = Node::start();
    let shake = async |http, version, key| {
        let fields = format!("Sec-WebSocket-Version: {version}\nSec-WebSocket-Key: {key}");
        answer(&node, &format!("GET /v1/ws HTTP/{http}\n{UPGRADE}\n{fields}"), "").await
    };
    for (http, version, key) in [("1.1", 8, KEY), ("1.1", 13, "c2hvcnQ="), ("1.0", 13, KEY)] {
        let head = shake(http, version, key).await;
        assert!(head.starts_with("400") && head.contains("sec-websocket-version: 13"), "{head}");
    }
    assert!(shake("1.1", 13, KEY).await.starts_with("101"));
}
