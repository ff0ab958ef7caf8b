//! Publishing, history, errors and idempotency keys.

use base::Refusal;
use futures_util::future::join_all;
use reqwest::Method;
use serde_json::json;

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::{failure, send, texts};

const MESSAGES: &str = "/v1/topics/general/messages";

#[tokio::test]
async fn a_message_comes_back_as_it_was_sent() {
    let node = Node::start();
    let path = "/v1/topics/a%2Fb%20%25+%C3%A9/messages";
    let (status, receipt) = send(node.post(path, "<hi>\n")).await;
    assert_eq!((status, receipt["copies"].as_array().unwrap().len()), (201, 3));
    humantime::parse_rfc3339(receipt["sent_at"].as_str().unwrap()).unwrap();
    send(node.post(path, vec![0xff, 0])).await;

    let (_, page) = send(node.get(path)).await;
    let expected = json!({"id": receipt["id"], "topic": "a/b %+é", "sender": "admin", "origin": IDENTITY.id(), "verified": true,
        "sent_at": receipt["sent_at"], "text": "<hi>\n"});
    assert_eq!(page["messages"][0], expected);
    assert_eq!(page["messages"][1]["base64"], "/wA=");
    assert_eq!(page["messages"][1].get("text"), None);
}

#[tokio::test]
async fn cursors_page_both_ways_in_their_own_topic() {
    let node = Node::start();
    for n in 0..5 {
        send(node.post(MESSAGES, n.to_string())).await;
    }
    let (_, latest) = send(node.get(&format!("{MESSAGES}?limit=2"))).await;
    let older = latest["older"].as_str().unwrap();
    let (_, first) = send(node.get(&format!("{MESSAGES}?before={older}"))).await;
    let newer = first["newer"].as_str().unwrap();
    let (_, next) = send(node.get(&format!("{MESSAGES}?limit=1&after={newer}"))).await;
    assert_eq!(
        [texts(&latest), texts(&first), texts(&next)],
        [&["3", "4"][..], &["0", "1", "2"], &["3"]]
    );
    assert!(first["older"].is_null());
    for path in [
        format!("/v1/topics/other/messages?after={newer}"),
        format!("{MESSAGES}?after={newer}&before={older}"),
    ] {
        assert_eq!(failure(node.get(&path)).await, "400 invalid");
    }
}

#[tokio::test]
async fn every_bad_request_gets_a_json_error() {
    let node = Node::start();
    let topics =
        ["", "%zz", "a%", "%ff", &"x".repeat(256)].map(|t| format!("/v1/topics/{t}/messages"));
    let queries =
        ["limit=0", "limit=501", "limit=-1", "limit=x", "partial=2", "after=", "before=%ff"];
    let others = ["/v1/ws", "/v1/peers/xyz", "/v1/topics/a/events?after=x"].map(String::from);
    for path in [&topics[..], &queries.map(|query| format!("{MESSAGES}?{query}")), &others].concat()
    {
        assert_eq!(failure(node.get(&path)).await, "400 invalid", "{path}");
    }
    for path in topics {
        assert_eq!(failure(node.post(&path, "x")).await, "400 invalid", "{path}");
    }
    assert_eq!(failure(node.post("/v1/leave", "")).await, "400 invalid");
    assert_eq!(failure(node.get("/v2")).await, "404 not_found");
    assert_eq!(failure(node.get(&format!("/v1/peers/{}", IDENTITY.id()))).await, "404 not_found");
    assert_eq!(failure(node.anonymous(Method::PUT, MESSAGES)).await, "405 invalid");
    for path in [MESSAGES, "/v1/topics/a/events", "/v1/ws", "/v1/peers", "/v1/status", "/metrics"] {
        let request = || node.anonymous(Method::GET, path);
        assert_eq!(failure(request()).await, "401 unauthorized");
        assert_eq!(failure(request().bearer_auth("wrong")).await, "401 unauthorized");
    }
    for length in [65_537, 10 << 20] {
        assert_eq!(failure(node.post(MESSAGES, vec![0; length])).await, "413 too_large");
    }
    assert_eq!(node.core().publishes, 0);
    for length in [0, 65_536] {
        assert_eq!(send(node.post(MESSAGES, vec![0; length])).await.0, 201);
    }
}

#[tokio::test]
async fn the_networks_refusals_keep_their_reasons() {
    let node = Node::start();
    assert_eq!(send(node.anonymous(Method::GET, "/v1/health")).await.0, 200);
    for (refusal, expected) in [
        (Refusal::Throttled, "429 throttled"),
        (Refusal::OverQuota, "429 over_quota"),
        (Refusal::Overloaded, "503 overloaded"),
        (Refusal::Full, "503 unavailable"),
    ] {
        node.core().refusal = Some(refusal);
        for request in
            [node.post(MESSAGES, "x"), node.get(MESSAGES), node.get("/v1/topics/a/events")]
        {
            assert_eq!(failure(request).await, expected);
        }
        let response = node.get(MESSAGES).send().await.unwrap();
        assert!(response.headers().contains_key("retry-after"));
        assert!(response.text().await.unwrap().contains(&refusal.to_string()));
    }
    assert_eq!(failure(node.anonymous(Method::GET, "/v1/health")).await, "503 unavailable");
}

#[tokio::test]
async fn a_key_names_one_message_through_races_refusals_and_restarts() {
    let mut node = Node::start();
    let keyed =
        |node: &Node, body: &'static str| node.post(MESSAGES, body).header("idempotency-key", "k");
    node.core().refusal = Some(Refusal::Unreachable);
    for outcome in join_all((0..20).map(|_| failure(keyed(&node, "once")))).await {
        assert_eq!(outcome, "503 unavailable");
    }
    node.restart();
    node.core().refusal = None;
    assert_eq!(failure(keyed(&node, "other")).await, "400 invalid");
    let first = send(keyed(&node, "once")).await;
    let publishes = node.core().publishes;
    assert_eq!((first.0, send(keyed(&node, "once")).await), (201, first.clone()));
    assert_eq!(node.core().publishes, publishes, "the table answers for an acknowledged key");
    assert_eq!(texts(&send(node.get(MESSAGES)).await.1), ["once"]);

    let token = node.user("ada", 100).await;
    let by_another = node.anonymous(Method::POST, MESSAGES).bearer_auth(token);
    for request in [by_another, node.post("/v1/topics/other/messages", "")] {
        assert_eq!(send(request.header("idempotency-key", "k").body("other")).await.0, 201);
    }
}

#[tokio::test]
async fn a_key_that_cannot_be_saved_publishes_nothing() {
    let node = Node::start();
    let folder = node.home.path().join("data/idempotency");
    let keyed = || node.post(MESSAGES, "x").header("idempotency-key", "k");
    std::fs::remove_dir_all(&folder).unwrap();
    assert_eq!(failure(keyed()).await, "503 unavailable");
    assert_eq!(node.core().publishes, 0);
    std::fs::create_dir(&folder).unwrap();
    assert_eq!(send(keyed()).await.0, 201);
}

#[tokio::test]
async fn status_and_metrics_join_the_counters_of_core_shell_and_gateway() {
    let node = Node::start();
    let counters = node.endpoint(TOKEN).status().await.unwrap().counters;
    let metrics = node.get("/metrics").send().await.unwrap().text().await.unwrap();
    for name in ["publishes_acknowledged", "wire_bytes_sent", "api_requests_shed"] {
        assert_eq!(counters[name], 0);
        assert!(metrics.contains(&format!("\nledgerpost_{name}_total 0\n")), "{metrics}");
    }
    assert!(metrics.contains("# TYPE ledgerpost_ready gauge\nledgerpost_ready 1\n"));
}

#[tokio::test]
async fn every_route_refuses_a_parameter_that_it_does_not_know() {
    let (node, mut path, mut routes) = (Node::start(), String::new(), 0);
    for line in include_str!("../../../../docs/openapi.yaml").lines() {
        if let Some(route) = line.strip_prefix("  /").and_then(|it| it.strip_suffix(':')) {
            path = format!("/{}?afer=1", route.replace(['{', '}'], ""));
        } else if let Some(verb @ ("get" | "post" | "put" | "delete")) =
            line.strip_prefix("    ").and_then(|it| it.strip_suffix(':'))
        {
            let request = node.anonymous(verb.to_uppercase().parse().unwrap(), &path);
            let (status, body) = send(request.bearer_auth(TOKEN)).await;
            assert!(status == 400 && body.to_string().contains("afer"), "{verb} {path}: {body}");
            routes += 1;
        }
    }
    assert!(routes >= 20 && node.core().publishes == 0);
}
