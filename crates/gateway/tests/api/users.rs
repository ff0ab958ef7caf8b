//! Tokens, rates and TLS.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use client::{Client, Code, Error};
use futures_util::SinkExt;
use reqwest::Method;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

use crate::fake::{Node, TOKEN};
use crate::support::{Events, failure, send};

#[tokio::test]
async fn a_user_chats_as_themselves_and_administers_nothing_until_revoked() {
    let mut node = Node::start();
    let token = node.user("ada", 1000).await;
    node.restart();
    let as_user =
        |node: &Node, method, path: &str| node.anonymous(method, path).bearer_auth(&token);
    for (method, path) in [
        (Method::GET, "/v1/users"),
        (Method::POST, "/v1/users"),
        (Method::DELETE, "/v1/users/ada"),
        (Method::PUT, "/v1/users/ada/quota"),
        (Method::POST, "/v1/users-confirmation"),
        (Method::POST, "/v1/leave"),
        (Method::POST, "/v1/address/test"),
        (Method::DELETE, "/v1/stores/00"),
        (Method::POST, "/v1/revocations"),
        (Method::GET, "/v1/peers"),
        (Method::GET, "/v1/status"),
        (Method::GET, "/metrics"),
    ] {
        assert_eq!(failure(as_user(&node, method, path)).await, "403 forbidden", "{path}");
    }
    let client = Client::connect(node.endpoint(&token)).await.unwrap();
    let mut subscription = client.subscribe("a", None).await.unwrap();
    let mut events = Events::open(as_user(&node, Method::GET, "/v1/topics/a/events")).await;
    client.publish("a", "hi").await.unwrap();
    assert_eq!(subscription.next().await.unwrap().sender, "ada");
    assert_eq!(events.next().await.unwrap()["sender"], "ada");

    let admin = node.endpoint(TOKEN);
    assert_eq!(admin.users().await.unwrap()[0].burst, Some(1000));
    admin.revoke_user("ada").await.unwrap();
    assert_eq!(events.next().await, None);
    let ended = subscription.next().await;
    assert!(matches!(ended, Err(Error::Refused(refusal)) if refusal.code == Code::Unauthorized));
    node.restart();
    let history = as_user(&node, Method::GET, "/v1/topics/a/messages");
    assert_eq!(failure(history).await, "401 unauthorized");
}

async fn warning(node: &Node) -> String {
    let (_, health) = send(node.anonymous(Method::GET, "/v1/health")).await;
    health["warning"].as_str().unwrap_or_default().to_owned()
}

#[tokio::test]
async fn health_warns_while_keys_cannot_be_saved() {
    let node = Node::start();
    let folder = node.home.path().join("data/idempotency");
    let publish = || send(node.post("/v1/topics/a/messages", "x").header("idempotency-key", "k"));
    fs::remove_dir_all(&folder).unwrap();
    assert_eq!(publish().await.0, 503);
    assert!(warning(&node).await.contains("cannot save the idempotency key"));
    fs::create_dir(&folder).unwrap();
    assert_eq!((publish().await.0, &*warning(&node).await), (201, ""));
}

#[tokio::test]
async fn users_that_come_from_an_earlier_releases_backup_wait_for_the_operator() {
    let mut node = Node::start();
    let (ada, read) = (node.user("ada", 1000).await, async |node: &Node, token: &str| {
        send(node.anonymous(Method::GET, "/v1/topics/a/messages").bearer_auth(token)).await.0
    });
    let account =
        |name| serde_json::json!({"profile": {"name": name}, "token_hash": users::hash(name)});
    let file = serde_json::json!({"format": 2, "users": [account("bob"), account("eve")]});
    fs::write(node.home.path().join("users.json"), file.to_string()).unwrap();
    for _ in 0..2 {
        node.restart();
        assert_eq!([read(&node, &ada).await, read(&node, "eve").await], [503, 503]);
    }
    assert!(warning(&node).await.contains("user confirm"));
    let admin =
        node.endpoint(&users::token_with_pass(TOKEN.into(), &node.home.path().join("data")));
    assert_eq!(admin.status().await.unwrap().other["users_restored"], true);
    admin.revoke_user("eve").await.unwrap();
    admin.confirm_users().await.unwrap();
    for _ in 0..2 {
        assert_eq!([read(&node, "bob").await, read(&node, "eve").await], [200, 401]);
        assert_eq!(admin.status().await.unwrap().other["users_restored"], false);
        node.restart();
    }
}

#[tokio::test]
async fn names_are_plain_and_distinct() {
    let node = Node::start();
    node.user("ada", 1).await;
    for name in ["ADA", "Admin", "", "a b", "a@b", "1a", &"a".repeat(33)] {
        let body = format!(r#"{{"name": "{name}"}}"#);
        assert_eq!(failure(node.post("/v1/users", body)).await, "400 invalid", "{name}");
    }
    for body in ["", r#"{"name": "bo", "rate": 0}"#, r#"{"name": "bo", "is_admin": true}"#] {
        assert_eq!(failure(node.post("/v1/users", body)).await, "400 invalid", "{body}");
    }
}

#[tokio::test]
async fn a_rate_binds_its_user_alone() {
    let node = Node::start();
    let token = node.user("ada", 1).await;
    let path = "/v1/topics/a/messages";
    let burst = (0..20).map(|_| send(node.anonymous(Method::POST, path).bearer_auth(&token)));
    let answers = futures_util::future::join_all(burst).await;
    assert!(answers.iter().any(|(status, _)| *status == 201));
    assert!(answers.iter().any(|(status, body)| *status == 429 && body["error"] == "throttled"));
    assert_eq!(send(node.post(path, "")).await.0, 201);
}

#[tokio::test]
async fn secrets_on_disk_are_private_and_users_tokens_are_not_among_them() {
    let node = Node::with(|config, _| config.token = None);
    let read = |name| {
        let path = node.home.path().join(name);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        String::from_utf8_lossy(&fs::read(path).unwrap()).into_owned()
    };
    let user = client::User { name: "ada".into(), rate: None, burst: None };
    let token = node.endpoint(read("admin.token").trim()).create_user(&user).await.unwrap();
    assert!(read("users.db").contains("ada") && !read("users.db").contains(&token));
    assert!(read("users.key").contains("secret"));
}

#[tokio::test]
async fn tls_serves_those_who_trust_its_certificate() {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let node = Node::with(|config, home| {
        fs::write(home.join("cert.pem"), certified.cert.pem()).unwrap();
        fs::write(home.join("key.pem"), certified.signing_key.serialize_pem()).unwrap();
        config.tls = Some(door::Tls { certificate: "cert.pem".into(), key: "key.pem".into() });
    });
    let mut roots = RootCertStore::empty();
    assert!(node.endpoint(TOKEN).health().await.is_err());
    assert!(node.endpoint(TOKEN).with_roots(roots.clone()).health().await.is_err());
    roots.add(certified.cert.der().clone()).unwrap();
    let client = Client::connect(node.endpoint(TOKEN).with_roots(roots.clone())).await.unwrap();
    assert_eq!(client.publish("a", "hi").await.unwrap().copies.len(), 3);

    // A WebSocket that the node ends has a closure alert after it, or reading would fail.
    let trust = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tcp = TcpStream::connect(node.config.listen).await.unwrap();
    let tls = TlsConnector::from(Arc::new(trust)).connect("127.0.0.1".try_into().unwrap(), tcp);
    let request = ClientRequestBuilder::new("ws://localhost/v1/ws".parse().unwrap())
        .with_header("authorization", format!("Bearer {TOKEN}"));
    let (mut socket, _) = client_async(request, tls.await.unwrap()).await.unwrap();
    socket.send(Message::binary("not text")).await.unwrap();
    socket.get_mut().read_to_end(&mut Vec::new()).await.unwrap();
}

#[tokio::test]
async fn a_new_user_of_an_old_name_has_keys_of_their_own() {
    let node = Node::start();
    for body in ["first", "second"] {
        let token = node.user("ada", 100).await;
        let url = format!("{}/v1/topics/a/messages", node.url());
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.post(url).bearer_auth(token).header("idempotency-key", "k");
        assert_eq!(send(request.body(body)).await.0, 201, "the key is the last account's");
        node.endpoint(TOKEN).revoke_user("ada").await.unwrap();
    }
}

#[tokio::test]
async fn more_users_than_one_answer_holds_are_all_listed_and_another_can_be_added() {
    let mut node = Node::start();
    node.stop();
    let account = |n| serde_json::json!({"profile": {"name": format!("U{n:06}")}, "token_hash": format!("{:064}", n + 1)});
    let file =
        serde_json::json!({"format": 2, "users": (0..100_001).map(account).collect::<Vec<_>>()});
    std::fs::write(node.home.path().join("users.json"), file.to_string()).unwrap();
    node.restart();
    let admin = users::token_with_pass(TOKEN.into(), &node.home.path().join("data"));
    node.endpoint(&admin).confirm_users().await.unwrap();
    node.user("zoe", 1).await;
    let users = node.endpoint(crate::fake::TOKEN).users().await.unwrap();
    let expected = (0..100_001).map(|n| format!("U{n:06}")).chain(["zoe".into()]);
    assert!(users.into_iter().map(|user| user.name).eq(expected));
}
