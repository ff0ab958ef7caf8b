//! The API of real nodes, held to `docs/openapi.yaml`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use client::wire::{Answer, Request, Stamp};
use client::{Client, Start};
use futures_util::{SinkExt, StreamExt};
use lab::cluster::{Cluster, Member, Setting, Shape};
use membership::{Allowance, Invitation, mint};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

// The example knows the client by its published name.
extern crate client as ledgerpost_client;

#[path = "../../client/examples/bot.rs"]
#[expect(dead_code, reason = "its main function reads the command line")]
mod bot;

const MESSAGES: &str = "/v1/topics/general/messages";
/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(60);
/// Nodes before these are stores.
const RELAYS: [usize; 2] = [4, 5];

async fn cluster() -> (Cluster, TempDir) {
    cluster_with(Setting::new("ledger.checkpoint_interval", "1s")).await
}

async fn cluster_with(setting: Setting) -> (Cluster, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let binary = Path::new(env!("CARGO_BIN_EXE_ledgerpost"));
    let shape = Shape { seed: 1, ..Shape::new(6, RELAYS[0]) };
    let loopback = Setting::new("api.notifications.allowed_networks", vec!["127.0.0.1/32"]);
    let mut cluster = Cluster::open(binary, dir.path(), &shape, &[setting, loopback]).unwrap();
    cluster.start().await.unwrap();
    (cluster, dir)
}

fn request(node: &Member, token: &str, method: Method, path: &str) -> RequestBuilder {
    let http = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
    http.request(method, format!("{}{path}", node.api)).bearer_auth(token)
}

fn get(node: &Member, path: &str) -> RequestBuilder {
    request(node, &node.token, Method::GET, path)
}

fn post(node: &Member, path: &str) -> RequestBuilder {
    request(node, &node.token, Method::POST, path)
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap();
}

struct Spec {
    document: Value,
    /// The operations that have not succeeded yet.
    untried: BTreeSet<String>,
}

impl Spec {
    fn load() -> Self {
        let document: Value =
            serde_norway::from_str(include_str!("../../../docs/openapi.yaml")).unwrap();
        let paths = document["paths"].as_object().unwrap().values();
        let operations = paths.flat_map(|path| path.as_object().unwrap().values());
        let untried =
            operations.filter_map(|it| Some(it["operationId"].as_str()?.into())).collect();
        Self { document, untried }
    }

    /// Sends `request`, and holds the answer to the document. Returns the body, if it is JSON.
    async fn check(&mut self, status: u16, request: RequestBuilder) -> Value {
        let (http, request) = request.build_split();
        let request = request.unwrap();
        let (method, path) = (request.method().as_str().to_lowercase(), request.url().path());
        let paths = self.document["paths"].as_object().unwrap();
        let operation = &paths.iter().find(|(template, _)| fits(template, path)).unwrap().1[method];
        let name = operation["operationId"].as_str().unwrap();
        let response = http.execute(request).await.unwrap();
        assert_eq!(response.status(), status, "{name}: {:?}", response.text().await);
        if status < 400 {
            self.untried.remove(name);
        }

        let responses = &operation["responses"];
        let described = responses.get(status.to_string()).or(responses.get("default")).unwrap();
        let described = described["$ref"]
            .as_str()
            .map_or(described, |to| self.document.pointer(&to[1..]).unwrap());
        for header in described["headers"].as_object().into_iter().flat_map(|all| all.keys()) {
            assert!(response.headers().contains_key(header), "{name} lacks {header}");
        }
        let Some(content) = described.get("content") else { return Value::Null };
        let kind = response.headers()["content-type"].to_str().unwrap().split(';').next().unwrap();
        let Some(schema) = content.get(kind).unwrap().get("schema") else { return Value::Null };
        let body = response.json().await.unwrap();
        let schema = json!({"allOf": [schema], "components": self.document["components"]});
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        validator.validate(&body).unwrap_or_else(|error| panic!("{name}: {error}"));
        body
    }
}

fn fits(template: &str, path: &str) -> bool {
    let (template, path) = (template.split('/'), path.split('/'));
    template.clone().count() == path.clone().count()
        && template.zip(path).all(|(wanted, part)| wanted.starts_with('{') || wanted == part)
}

#[test]
fn a_cursor_of_a_topic_with_chapters_is_as_documented() {
    let cursor = &Spec::load().document["components"]["schemas"]["Cursor"];
    assert!(jsonschema::is_valid(cursor, &json!("AQ-x_0.AgQ.Bw")));
    assert!(!jsonschema::is_valid(cursor, &json!("AQ/x")));
}

#[test]
fn the_packaged_proxy_logs_no_path() {
    let conf = include_str!("../../../packaging/nginx.conf");
    let (server, locations) = conf.split_once("\n    location ").unwrap();
    let logs =
        |text: &'static str| text.lines().map(str::trim).filter(|line| line.contains("_log "));
    assert!(logs(server).eq(["access_log off;", "error_log /dev/null;"]));
    assert_eq!(logs(locations).count(), 0);
}

/// Makes each call of accounts and rooms, as the admin of `node` and as a user who signs up there.
async fn use_rooms(spec: &mut Spec, node: &Member, other: &Member) {
    let upgrade =
        [("connection", "upgrade"), ("upgrade", "websocket"), ("sec-websocket-version", "13")];
    let socket = get(node, "/v1/chat").header("sec-websocket-key", "dGhlIHNhbXBsZSBub25jZQ==");
    spec.check(101, upgrade.iter().fold(socket, |it, (name, value)| it.header(*name, *value)))
        .await;
    let mut call = async |(node, token): (&Member, &str), name: &str, fields: Value| {
        let path = format!("/v1/chat/{name}");
        let mut body = &spec.document["paths"][&path]["post"]["requestBody"];
        body = body["$ref"].as_str().map_or(body, |to| spec.document.pointer(&to[1..]).unwrap());
        let schema = body.pointer("/content/application~1json/schema").cloned();
        let schema = schema.unwrap_or(json!({"maxProperties": 0}));
        let schema = json!({"allOf": [schema], "components": spec.document["components"]});
        assert!(jsonschema::is_valid(&schema, &fields), "{name} does not take {fields}");
        spec.check(200, request(node, token, Method::POST, &path).body(fields.to_string())).await
    };
    let (ada, none) = ((node, &*node.token), || json!({}));
    let code =
        call(ada, "sign_up_link", json!({"uses": 1, "expires_in": "1h"})).await["code"].take();
    let user = call((node, ""), "sign_up", json!({"code": code, "name": "Bob"})).await;
    let bob = (node, user["token"].as_str().unwrap());
    let me = call(bob, "me", none()).await;
    let (who, room) = (&me["account"], call(ada, "create", json!({"name": "Garden"})).await);
    let with = |mut fields: Value| {
        fields["room"] = room["room"].clone();
        fields
    };
    for answer in ["decline", "accept"] {
        call(ada, "invite", with(json!({"who": who}))).await;
        let invitation = loop {
            let me = call(bob, "me", none()).await;
            match me["invitations"].get(0) {
                Some(invitation) => break invitation["id"].clone(),
                None => {
                    _ = call(bob, "updates", json!({"after": me["cursor"], "wait": true})).await
                }
            }
        };
        call(bob, answer, json!({"invitation": invitation})).await;
    }
    let message =
        call(ada, "send", with(json!({"text": "hello @Bob", "key": "1"}))).await["id"].take();
    let reply =
        call(bob, "send", with(json!({"text": "hello", "reply_to": message}))).await["id"].take();
    let piece = call(ada, "upload", with(json!({"size": 1, "data": "eA=="}))).await["piece"].take();
    let file = with(json!({"name": "x", "pieces": [piece], "preview": piece}));
    let file = call(ada, "send_file", file).await["id"].take();
    call(bob, "download", with(json!({"message": file, "piece": 0}))).await;
    call(bob, "preview", with(json!({"message": file}))).await;
    let (link, after) =
        (call(ada, "link", with(none())).await, call(bob, "me", none()).await["cursor"].take());
    let (person, heart) =
        (with(json!({"who": who})), with(json!({"message": message, "emoji": "heart"})));
    for (caller, name, fields) in [
        (bob, "join", link),
        (bob, "typing", with(none())),
        (bob, "react", heart.clone()),
        (ada, "edit", with(json!({"message": message, "text": "hello there"}))),
        (bob, "messages", with(json!({"around": message, "limit": 9}))),
        (bob, "search", json!({"text": "hello"})),
        (bob, "mark_read", with(none())),
        (bob, "notify", with(json!({"level": "all"}))),
        (ada, "delete", with(json!({"message": reply}))),
        (bob, "updates", json!({"after": after})),
        (bob, "unreact", heart),
        (ada, "describe", with(json!({"description": "Plants", "open": false}))),
        (ada, "close_links", with(none())),
        (ada, "set_role", with(json!({"who": who, "role": "moderator"}))),
        (ada, "purge", person.clone()),
        (ada, "remove", with(json!({"who": who, "ban": true}))),
        (ada, "members", with(none())),
        (ada, "unban", person),
        (bob, "leave", with(none())),
        (ada, "ignore", json!({"who": who})),
        (ada, "unignore", json!({"who": who})),
        (ada, "direct", json!({"who": who})),
        (ada, "me", none()),
        (bob, "rename", json!({"name": "Robert"})),
        (bob, "add_device", json!({"name": "phone", "read_only": true, "expires_in": "1h"})),
        (bob, "devices", none()),
        (bob, "revoke_device", json!({"name": "phone"})),
        (ada, "close_sign_ups", none()),
        (ada, "recover", json!({"user": "nobody"})),
    ] {
        call(caller, name, fields).await;
    }
    let made = json!({"name": "Guild", "description": "Seeds", "channels": ["seeds"]});
    let guild = call(ada, "create_community", made).await["room"].take();
    let with = |mut fields: Value| {
        fields["room"] = guild.clone();
        fields
    };
    let join = call(ada, "link", with(none())).await["link"].take();
    let code = call(ada, "sign_up_link", json!({"join": join})).await["code"].take();
    let user = call((node, ""), "sign_up", json!({"code": code, "name": "Cy", "join": join})).await;
    let cy = (node, user["token"].as_str().unwrap());
    call(cy, "join", json!({"link": join})).await;
    let me = call(cy, "me", none()).await;
    let (who, post) =
        (&me["account"], with(json!({"text": "hi", "channel": "seeds", "via": "Zoe"})));
    let message = call(cy, "send", post).await["id"].take();
    let about = with(json!({"message": message}));
    for (caller, name, fields) in [
        (ada, "send", with(json!({"text": "hello", "thread": message}))),
        (ada, "add_channel", with(json!({"name": "news", "announcements": true}))),
        (ada, "set_channel", with(json!({"channel": "news", "name": "old", "closed": true}))),
        (cy, "report", about.clone()),
        (ada, "reports", with(none())),
        (ada, "dismiss", about),
        (ada, "set_rules", with(json!({"entry": "approval", "recent": "1h", "slow_mode": "5s"}))),
        (ada, "messages", with(json!({"channel": "seeds"}))),
        (ada, "time_out", with(json!({"who": who, "duration": "1h"}))),
        (ada, "members", with(json!({"text": "cy", "waiting": true, "limit": 9}))),
        (ada, "approve", with(json!({"who": [who]}))),
        (cy, "me", none()),
        (ada, "ban", with(json!({"who": [who]}))),
        (ada, "updates", json!({"after": me["cursor"]})),
    ] {
        call(caller, name, fields).await;
    }
    let own = call(cy, "create", json!({"name": "Builds"})).await["room"].take();
    let hook = call(cy, "add_hook", json!({"room": own, "name": "CI", "channel": "general"})).await;
    // Bob is in no room by now, so nothing is sent there. Any public key will do for a browser's.
    let mock = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", mock.local_addr().unwrap());
    let key = call(bob, "push_key", none()).await["key"].take();
    let push =
        call(bob, "add_push", json!({"endpoint": url, "p256dh": key, "auth": "A".repeat(22)}))
            .await;
    call(bob, "add_webhook", json!({"url": url})).await;
    call(bob, "subscriptions", none()).await;
    call(bob, "remove_subscription", push).await;
    let export = call(bob, "export", none()).await;
    call((other, &other.token), "import", export).await;
    let hook = request(node, "", Method::POST, hook["path"].as_str().unwrap());
    spec.check(200, hook.body(r#"{"text": "built"}"#)).await;
}

#[tokio::test]
async fn every_documented_operation_answers_as_documented() {
    let (mut cluster, dir) = cluster().await;
    let [node, other] = RELAYS.map(|relay| &cluster.nodes()[relay]);
    let mut spec = Spec::load();

    let receipt = spec.check(201, post(node, MESSAGES).body("hello")).await;
    spec.check(201, post(node, MESSAGES).body(vec![0xff; 65_536])).await;
    spec.check(413, post(node, MESSAGES).body(vec![0; 65_537])).await;
    let latest = spec.check(200, get(other, &format!("{MESSAGES}?limit=1"))).await;
    let older = latest["older"].as_str().unwrap();
    let first = spec.check(200, get(node, &format!("{MESSAGES}?before={older}"))).await;
    assert_eq!((&first["messages"][0]["id"], &first["older"]), (&receipt["id"], &Value::Null));
    spec.check(400, get(node, &format!("/v1/topics/other/messages?before={older}"))).await;
    spec.check(200, get(node, "/v1/topics/general/events")).await;
    let upgrade = get(node, "/v1/ws")
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
    spec.check(101, upgrade).await;

    let user = spec.check(201, post(node, "/v1/users").body(r#"{"name": "ada", "rate": 1}"#)).await;
    let half = r#"{"name": "bob", "quota": {"read": 1000}}"#;
    spec.check(201, post(node, "/v1/users").body(half)).await;
    let as_user = |path| request(node, user["token"].as_str().unwrap(), Method::GET, path);
    spec.check(403, as_user("/v1/users")).await;
    let quota = request(node, &node.token, Method::PUT, "/v1/users/ada/quota");
    spec.check(204, quota.body(r#"{"read": 1000000}"#)).await;
    spec.check(204, post(node, "/v1/users-confirmation")).await;
    spec.check(200, get(node, "/v1/users")).await;
    let topics = json!([{"topic": "general", "after": latest["newer"]}, {"topic": ""}]);
    spec.check(200, post(node, "/v1/updates").json(&json!({ "topics": topics }))).await;
    spec.check(200, post(node, "/v1/users/bob/reset")).await;
    assert_eq!(spec.check(200, get(node, "/v1/users")).await["disclosures"][0]["name"], "bob");
    let proof = |node: &Member, secret| {
        let key = node::files::read_key(&node.config.with_file_name("node.key")).unwrap();
        users::Prover::new(&key).prove(Some(&node.api), secret)
    };
    let offer =
        |proof| post(node, "/v1/siblings-secret").json(&json!({ "url": node.api, "proof": proof }));
    spec.check(403, offer(proof(other, None))).await;
    spec.check(200, offer(proof(node, None))).await;
    let secret = std::fs::read_to_string(node.config.with_file_name("users.key")).unwrap();
    let join = |proof| {
        let fields = json!({ "secret": secret, "url": other.api, "proof": proof });
        post(other, "/v1/siblings").json(&fields)
    };
    spec.check(403, join(proof(other, None))).await;
    spec.check(204, join(proof(other, Some(&secret)))).await;
    spec.check(200, as_user("/v1/siblings")).await;
    let sibling = format!("/v1/siblings/{}", other.id);
    spec.check(204, request(node, &node.token, Method::DELETE, &sibling)).await;
    spec.check(204, request(node, &node.token, Method::DELETE, "/v1/users/ada")).await;
    spec.check(401, as_user(MESSAGES)).await;

    let keeper = format!("/v1/peers/{}", receipt["copies"][0].as_str().unwrap());
    eventually(async || spec.check(200, get(node, &keeper)).await["checkpoint"].is_object()).await;
    use_rooms(&mut spec, node, &cluster.nodes()[1]).await;

    let store = &cluster.nodes()[0];
    for path in
        ["/v1/health", "/v1/status", "/v1/peers", "/v1/operators", "/v1/activity", "/metrics"]
    {
        spec.check(200, get(node, path)).await;
        spec.check(200, get(store, path)).await;
    }
    assert!(node.endpoint().peers().await.unwrap().iter().any(|peer| peer.checkpoint.is_some()));
    let charter = node::files::read_json(&dir.path().join("charter.json")).unwrap();
    let mut founder = Invitation::founder(charter, mint::identity(1, "founder", 0)).unwrap();
    // This copy of the founder must pass over the serials that the cluster's operators have.
    let used = Allowance { operators: 100, nodes: 1000 };
    founder.invite(mint::identity(1, "nobody", 0), used, Vec::new()).unwrap();
    let allowance = Allowance { operators: 1, nodes: 1 };
    let invitee = founder.invite(mint::identity(1, "invitee", 0), allowance, Vec::new()).unwrap();
    let revocation = json!(founder.revoke(invitee.chain()).unwrap()).to_string();
    spec.check(204, post(node, "/v1/revocations").body(revocation)).await;
    spec.check(400, post(node, "/v1/revocations").body("{}")).await;
    spec.check(204, post(node, "/v1/address/test")).await;
    spec.check(400, post(node, "/v1/leave")).await;
    spec.check(202, post(store, "/v1/leave")).await;

    let (store, dead) =
        (cluster.nodes()[2].clone(), format!("/v1/stores/{}", cluster.nodes()[3].id));
    let give_up = || request(&store, &store.token, Method::DELETE, &dead);
    spec.check(400, give_up()).await;
    cluster.kill(3);
    eventually(async || give_up().send().await.unwrap().status() == 204).await;
    spec.check(204, give_up()).await;
    assert_eq!(spec.untried, BTreeSet::new());
}

#[tokio::test]
async fn a_key_is_one_message_across_an_outage_and_a_kill() {
    let (mut cluster, _dir) = cluster().await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let mut spec = Spec::load();
    let keyed = || post(&node, MESSAGES).header("idempotency-key", "k").body("once");
    (0..2).for_each(|store| cluster.pause(store));
    spec.check(503, keyed()).await;
    cluster.restart(RELAYS[0]).unwrap();
    (0..2).for_each(|store| cluster.resume(store));

    eventually(async || keyed().send().await.is_ok_and(|answer| answer.status() == 201)).await;
    let receipt = spec.check(201, keyed()).await;
    let client = Client::connect(node.endpoint()).await.unwrap();
    let page = client.history("general", Start::Latest, 50).await.unwrap();
    assert_eq!(
        json!(page.messages.iter().map(|m| m.id).collect::<Vec<_>>()),
        json!([receipt["id"]])
    );
}

#[tokio::test]
async fn the_client_misses_nothing_while_its_node_is_down() {
    let (mut cluster, _dir) = cluster().await;
    let [reader, writer] = RELAYS.map(|relay| Client::connect(cluster.nodes()[relay].endpoint()));
    let (reader, writer) = tokio::try_join!(reader, writer).unwrap();
    let mut subscription = reader.subscribe("general", None).await.unwrap();
    for kill in [true, false, true] {
        if kill {
            cluster.kill(RELAYS[0]);
        }
        let mut unseen = BTreeSet::new();
        for n in 0..250 {
            unseen.insert(writer.publish("general", n.to_string()).await.unwrap().id);
        }
        if kill {
            cluster.restart(RELAYS[0]).unwrap();
        }
        while !unseen.is_empty() {
            let message = tokio::time::timeout(PATIENCE, subscription.next()).await.unwrap();
            assert!(unseen.remove(&message.unwrap().id), "a message came twice");
        }
    }
}

#[tokio::test]
async fn the_example_bot_answers_through_another_node() {
    let (cluster, _dir) = cluster().await;
    let [home, other] = RELAYS.map(|relay| cluster.nodes()[relay].endpoint());
    let chat = async {
        let client = Client::connect(other).await.unwrap();
        let mut messages = client.subscribe("general", None).await.unwrap();
        // The bot hears only what is sent once it has subscribed.
        eventually(async || {
            client.publish("general", "ping").await.unwrap();
            messages.next().await.unwrap().text() == Some("pong")
        })
        .await;
    };
    tokio::select! {
        ended = bot::run(home, "general") => panic!("the bot ended: {ended:?}"),
        () = chat => {}
    }
}

#[tokio::test]
async fn racing_retries_with_an_old_stamp_are_one_message_that_a_cursor_finds() {
    const RETRIES: usize = 20;
    let (cluster, _dir) = cluster().await;
    let [node, other] = RELAYS.map(|relay| cluster.nodes()[relay].endpoint());
    let reader = Client::connect(other).await.unwrap();
    reader.publish("general", "newer").await.unwrap();
    let cursor = reader.history("general", Start::Latest, 50).await.unwrap().newer;

    let (mut sender, mut receiver, hello) = client::connection::open(&node).await.unwrap();
    let stamp = Some(Stamp { sent_at: hello.now - 540_000_000, salt: 1 });
    for tag in 1..=RETRIES as u64 {
        sender.push(tag, &Request::Publish { topic: "general", stamp, payload: b"older" });
    }
    sender.flush().await.unwrap();
    let mut ids = Vec::new();
    while ids.len() < RETRIES {
        for item in receiver.next().await.unwrap().answers() {
            match item.unwrap().1 {
                Answer::Published(receipt) => ids.push(receipt.id),
                other => assert!(matches!(other, Answer::Hello(_)), "{other:?}"),
            }
        }
    }
    ids.dedup();
    let page = reader.history("general", Start::After(&cursor), 50).await.unwrap();
    assert_eq!(page.messages.iter().map(|message| message.id).collect::<Vec<_>>(), ids);
}

/// It takes no later cursor, and a client that was away all that time comes back with the same one.
#[tokio::test]
async fn a_quiet_socket_that_asks_for_no_cursors_hears_of_no_expiry() {
    let (cluster, _dir) = cluster_with(Setting::new("store.retention", "10s")).await;
    let node = &cluster.nodes()[RELAYS[0]];
    let address = node.api.trim_start_matches("http://");
    let mut upgrade = format!("ws://{address}/v1/ws").into_client_request().unwrap();
    upgrade
        .headers_mut()
        .insert("authorization", format!("Bearer {}", node.token).parse().unwrap());
    let stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let mut socket = tokio_tungstenite::client_async(upgrade, stream).await.unwrap().0;
    let subscribe = json!({ "type": "subscribe", "tag": 1, "topic": "general" });
    socket.send(subscribe.to_string().into()).await.unwrap();
    let (mut cursor, start) = (None, tokio::time::Instant::now());
    // The node greets it every 15 s.
    while start.elapsed() < Duration::from_secs(25) {
        let said = tokio::time::timeout(PATIENCE, socket.next()).await.unwrap().unwrap().unwrap();
        let said: Value = serde_json::from_slice(&said.into_data()).unwrap_or_default();
        cursor = said["cursor"].as_str().map(str::to_owned).or(cursor);
    }
    let page = get(node, &format!("{MESSAGES}?after={}", cursor.unwrap())).send().await.unwrap();
    assert!(!page.json::<Value>().await.unwrap()["expired"].as_bool().unwrap(), "it says expired");
}
