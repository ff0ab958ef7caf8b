//! A token does nothing once it is revoked, whatever it had begun.

use client::Client;
use client::wire::{self, Request};
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use users::Token;

use crate::fake::{Node, TOKEN};
use crate::support::{Socket, eventually};

/// A request whose token has been checked, and whose body is still to come.
struct Begun(TcpStream, &'static str);

impl Begun {
    async fn new(node: &Node, token: &str, call: &str, body: &'static str) -> Self {
        let mut tcp = TcpStream::connect(node.config.listen).await.unwrap();
        let head = format!(
            "{call} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
             expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        tcp.write_all(head.as_bytes()).await.unwrap();
        let mut answer = [0; 25];
        tcp.read_exact(&mut answer).await.unwrap();
        assert_eq!(&answer, b"HTTP/1.1 100 Continue\r\n\r\n");
        Self(tcp, body)
    }

    async fn finish(mut self) -> String {
        self.0.write_all(self.1.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        self.0.read_exact(&mut status).await.unwrap();
        String::from_utf8_lossy(&status[9..]).into_owned()
    }
}

#[tokio::test]
async fn a_body_that_comes_after_a_revocation_publishes_and_reads_nothing() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    let publish = Begun::new(&node, &ada, "POST /v1/topics/a/messages", "too late").await;
    let read = Begun::new(&node, &ada, "POST /v1/updates", r#"{"topics":[{"topic":"a"}]}"#).await;
    node.endpoint(TOKEN).revoke_user("ada").await.unwrap();
    assert_eq!([publish.finish().await, read.finish().await], ["401", "401"]);
    node.held("sessions").await;
    let core = node.core();
    assert_eq!((core.publishes, core.pages), (0, 0));
}

#[tokio::test]
async fn a_body_that_comes_after_the_admin_token_is_replaced_changes_nothing() {
    let mut node = Node::start();
    node.user("ada", 1000).await;
    let create = Begun::new(&node, TOKEN, "POST /v1/users", r#"{"name":"thief"}"#).await;
    let quota = Begun::new(&node, TOKEN, "PUT /v1/users/ada/quota", r#"{"read":1}"#).await;
    let revocation = Begun::new(&node, TOKEN, "POST /v1/revocations", "{}").await;
    node.config.token = Some(Token("new".into()));
    node.reload().unwrap();
    for request in [create, quota, revocation] {
        assert_eq!(request.finish().await, "401");
    }
    let users = node.endpoint("new").accounts().await.unwrap().users;
    assert!(users.len() == 1 && users[0].quota.read > 1);
}

#[tokio::test]
async fn a_socket_that_is_behind_with_its_answers_publishes_nothing_after_a_revocation() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    let mut last = Vec::new();
    wire::put(&mut last, &(2_u64, Request::Publish { topic: "a", stamp: None, payload: b"x" }));
    let mut sockets = Vec::new();
    for _ in 0..8 {
        let mut socket = Socket::connect(&node, &ada, wire::PROTOCOL, "").await;
        socket.stall().await;
        sockets.push(socket.0);
    }
    node.endpoint(TOKEN).revoke_user("ada").await.unwrap();
    for mut socket in sockets {
        _ = socket.send(Message::binary(last.clone())).await;
        while let Some(Ok(_)) = socket.next().await {}
    }
    node.held("sessions").await;
    assert_eq!(node.core().publishes, 0);
}

#[tokio::test]
async fn a_publish_that_a_revocation_overtakes_is_not_called_refused() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let client = Client::connect(node.endpoint(&ada)).await.unwrap();
    let over_http = Begun::new(&node, &ada, "POST /v1/topics/a/messages", "on its way").await;
    let revoke = async {
        eventually(async || node.core().publishes == 2).await;
        node.endpoint(TOKEN).revoke_user("ada").await.unwrap();
    };
    let (status, published, ()) =
        tokio::join!(over_http.finish(), client.publish("a", "on its way"), revoke);
    assert_eq!((&*status, published.unwrap_err().is_temporary()), ("503", true));
    assert!(!client.publish("a", "refused at once").await.unwrap_err().is_temporary());
}

#[tokio::test]
async fn a_token_is_refused_at_once_though_another_change_hangs_on_the_disk() {
    let node = Node::start();
    let ada = node.user("ada", 1000).await;
    // Another program holds the file, for which a change waits five seconds.
    let other = rusqlite::Connection::open(node.home.path().join("users.db")).unwrap();
    other.execute_batch("BEGIN EXCLUSIVE").unwrap();
    let change = tokio::spawn(node.post("/v1/users", r#"{"name":"bob"}"#).send());
    let list = || node.get("/v1/users").timeout(std::time::Duration::from_millis(500)).send();
    eventually(async || list().await.is_err()).await;
    tokio::spawn(
        node.anonymous(reqwest::Method::DELETE, "/v1/users/ada").bearer_auth(TOKEN).send(),
    );
    let page = || node.anonymous(reqwest::Method::GET, "/v1/topics/a/messages").bearer_auth(&ada);
    let refusal = eventually(async || page().send().await.unwrap().status() == 401);
    refusal.await;
    assert!(!change.is_finished(), "the token worked for as long as the change hung");
}
