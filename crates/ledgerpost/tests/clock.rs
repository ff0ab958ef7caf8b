//! Real nodes whose wall clocks are stepped. Needs libfaketime (Debian's `faketime`).

use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use client::wire::{Answer, Request, Stamp};
use lab::cluster::{Cluster, Process, Shape};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerpost");
const RELAY: usize = 3;

/// Three stores and a relay, each with a clock of its own.
struct Network {
    processes: Vec<Process>,
    cluster: Cluster,
    library: String,
    http: reqwest::Client,
    dir: tempfile::TempDir,
}

impl Network {
    fn open() -> Self {
        let library =
            format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
        assert!(Path::new(&library).exists(), "install faketime: there is no {library}");
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::open(Path::new(BINARY), dir.path(), &Shape::new(4, 3), &[]).unwrap();
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(60));
        let http = http.build().unwrap();
        let network = Self { processes: Vec::new(), cluster, library, http, dir };
        network.set_clocks(0..4, "+0");
        network
    }

    fn start(&mut self, nodes: Range<usize>) {
        for index in nodes {
            let (node, mut command) = (&self.cluster.nodes()[index], Command::new(BINARY));
            command.args(["node", "--config"]).arg(&node.config).env("LD_PRELOAD", &self.library);
            command.env("FAKETIME_TIMESTAMP_FILE", self.dir.path().join(format!("offset{index}")));
            command.env("FAKETIME_NO_CACHE", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
            self.processes.push(Process::spawn(&mut command, &node.log).unwrap());
        }
    }

    fn set_clocks(&self, nodes: Range<usize>, to: &str) {
        for index in nodes {
            let offset = self.dir.path().join(format!("offset{index}"));
            durable::write_private(&offset, to.as_bytes()).unwrap();
        }
    }

    async fn call(&self, method: reqwest::Method, key: &str) -> reqwest::Result<(u16, Value)> {
        let node = &self.cluster.nodes()[RELAY];
        let request = self.http.request(method, format!("{}/v1/topics/a/messages", node.api));
        let request = request.bearer_auth(&node.token).header("idempotency-key", key).body("x");
        let response = request.send().await?;
        Ok((response.status().as_u16(), response.json().await?))
    }

    async fn chat(&self, call: &str, fields: Value) -> Value {
        let node = &self.cluster.nodes()[RELAY];
        let request = self.http.post(format!("{}/v1/chat/{call}", node.api));
        let response = request.bearer_auth(&node.token).json(&fields).send().await.unwrap();
        response.error_for_status().unwrap().json().await.unwrap()
    }

    /// Retries what is refused for now.
    async fn chat_on(&self, node: usize, call: &str, mut fields: Value) -> Value {
        fields["type"] = call.into();
        for _ in 0..300 {
            match self.cluster.nodes()[node].endpoint().chat(&fields).await {
                Err(error) if error.is_temporary() => {}
                answer => return answer.unwrap(),
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        panic!("{call} was refused for a minute");
    }

    /// A public room of the first store's admin, which the relay's has joined.
    async fn shared_room(&self) -> Value {
        let room = self.chat_on(0, "create", json!({ "name": "Garden", "kind": "public" })).await;
        self.chat_on(RELAY, "join", self.chat_on(0, "link", room.clone()).await).await;
        self.chat_on(RELAY, "messages", room.clone()).await;
        room["room"].clone()
    }

    /// Tries again for as long as the answer is `passing`, or there is none.
    async fn publish(&self, key: &str, passing: impl Fn(&Value) -> bool) -> (u16, Value) {
        for _ in 0..60 {
            match self.call(reqwest::Method::POST, key).await {
                Ok(answer) if answer.0 != 503 || !passing(&answer.1) => return answer,
                _ => tokio::time::sleep(Duration::from_secs(1)).await,
            }
        }
        panic!("{key} was refused for a minute");
    }
}

#[tokio::test]
async fn a_key_whose_first_try_left_with_a_wild_time_makes_one_message() {
    let mut network = Network::open();
    // With no link, the relay cannot know better. Nobody takes this one.
    network.set_clocks(RELAY..4, "+40d");
    network.start(RELAY..4);
    assert_eq!(network.publish("lost", |_| false).await.0, 503);
    network.set_clocks(RELAY..4, "+0");
    network.start(0..3);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let lost = network.publish("lost", |_| true).await;

    // Two keepers take this one.
    network.set_clocks(1..4, "+40d");
    let refusal = network.publish("held", |it| !it.to_string().contains("keepers' clocks")).await;
    assert_eq!(refusal.0, 503);
    network.set_clocks(1..4, "+0");
    let held = network.publish("held", |_| true).await;

    assert_eq!((lost.0, held.0), (201, 201), "{lost:?} {held:?}");
    let page = network.call(reqwest::Method::GET, "").await.unwrap().1;
    let ids: Vec<_> = page["messages"].as_array().unwrap().iter().map(|it| &it["id"]).collect();
    assert_eq!(ids, [&lost.1["id"], &held.1["id"]]);
}

#[tokio::test]
async fn a_clients_publish_that_was_refused_for_the_clock_succeeds_once_that_is_right() {
    let mut network = Network::open();
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    network.set_clocks(RELAY..4, "+1h");
    let endpoint = network.cluster.nodes()[RELAY].endpoint();
    let client = client::Client::connect(endpoint).await.unwrap();
    let mend = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        network.set_clocks(RELAY..4, "+0");
    };
    let (result, ()) = tokio::join!(client.publish("a", "x"), mend);
    result.expect("it fails for good");
}

#[tokio::test]
async fn an_hour_ahead_for_one_publish_leaves_no_trace() {
    let mut network = Network::open();
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let node = &network.cluster.nodes()[RELAY];
    let set_clock = |to| network.set_clocks(RELAY..4, to);
    let publish = async |key| network.publish(key, |_| false).await;
    let before = publish("before").await;
    assert_eq!(before.0, 201);
    set_clock("+1h");
    assert_eq!(publish("during").await.0, 503);
    let warning = node.endpoint().status().await.unwrap().warning;
    assert!(warning.is_some_and(|it| it.contains("clock")));
    let doctor = Command::new(BINARY).args(["doctor", "--config"]).arg(&node.config).output();
    let findings = String::from_utf8(doctor.unwrap().stdout).unwrap();
    let is_about_it = |line: &str| line.starts_with("FAIL") && line.contains("ahead of the median");
    assert!(findings.lines().any(is_about_it), "{findings}");
    assert_eq!(publish("before").await, before);
    let (mut sender, mut receiver, wrong) =
        client::connection::open(&node.endpoint()).await.unwrap();
    set_clock("+0");
    for key in ["after", "during"] {
        assert_eq!(publish(key).await.0, 201, "{key}");
    }
    assert_eq!(publish("before").await, before);

    // A client that was greeted with the wrong time learns the right one before it is refused.
    let stamp = Some(Stamp { sent_at: wrong.now, salt: 0 });
    sender.push(1, &Request::Publish { topic: "a", stamp, payload: b"x" });
    sender.flush().await.unwrap();
    let frame = receiver.next().await.unwrap();
    let first = frame.answers().next().unwrap().unwrap().1;
    assert!(matches!(&first, Answer::Hello(hello) if hello.now < wrong.now), "{first:?}");
}

#[tokio::test]
async fn a_waiting_sender_keeps_its_order_after_a_step_forward() {
    let mut network = Network::open();
    network.set_clocks(RELAY..4, "-20");
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let client = client::Client::connect(network.cluster.nodes()[RELAY].endpoint()).await.unwrap();
    for to in ["-10", "-9.5"] {
        client.publish("a", "before").await.unwrap();
        network.set_clocks(RELAY..4, to);
        let over_http = network.publish(to, |_| true).await.1;
        client.publish("a", "after").await.unwrap();
        let page = network.call(reqwest::Method::GET, "").await.unwrap().1;
        let [.., second_last, last] = &page["messages"].as_array().unwrap()[..] else { panic!() };
        assert!(second_last["id"] == over_http["id"] && last["text"] == "after", "{to}: {page}");
    }
}

#[tokio::test]
async fn in_a_room_a_reply_from_a_slow_clock_follows_its_question_though_the_room_moves() {
    let mut network = Network::open();
    network.set_clocks(RELAY..4, "-8");
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let call = async |node: usize, name: &str, mut fields: Value| {
        fields["type"] = name.into();
        network.cluster.nodes()[node].endpoint().chat::<Value>(&fields).await.unwrap()
    };
    let room = call(0, "create", json!({ "name": "Garden" })).await;
    call(RELAY, "join", call(0, "link", room.clone()).await).await;
    let say = |node, text| call(node, "send", json!({ "room": room["room"], "text": text }));
    let news = json!({ "after": call(RELAY, "me", json!({})).await["cursor"] });
    for (question, reply, read, fields) in
        [("q0", "r0", "updates", &news), ("q1", "r1", "messages", &room)]
    {
        say(0, question).await;
        let shown = async {
            while !call(RELAY, read, fields.clone()).await.to_string().contains(question) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), shown).await.unwrap();
        call(0, "close_links", room.clone()).await;
        say(RELAY, reply).await;
    }
    let page = call(RELAY, "messages", room.clone()).await;
    let texts: Vec<_> = page["messages"].as_array().unwrap().iter().map(|it| &it["text"]).collect();
    assert_eq!(texts, ["q0", "r0", "q1", "r1"]);
}

#[tokio::test]
async fn a_cursor_of_a_lost_timeline_gets_a_message_that_is_dated_minutes_before_it() {
    let mut network = Network::open();
    network.set_clocks(RELAY..4, "+3m");
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let nodes = network.cluster.nodes().to_vec();
    let call = async |node: usize, name: &str, mut fields: Value| {
        fields["type"] = name.into();
        nodes[node].endpoint().chat::<Value>(&fields).await.unwrap()
    };
    let room = call(0, "create", json!({ "name": "Garden" })).await;
    call(RELAY, "join", call(0, "link", room.clone()).await).await;
    let news = json!({ "after": call(RELAY, "me", json!({})).await["cursor"] });
    drop(network.processes.pop());
    for file in ["rooms.db", "rooms.db-wal"] {
        _ = std::fs::remove_file(nodes[RELAY].data.join(file));
    }
    call(0, "send", json!({ "room": room["room"], "text": "late" })).await;
    network.start(RELAY..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    // Joining again waits for the account's backup, and a page for the room.
    call(RELAY, "join", call(0, "link", room.clone()).await).await;
    call(RELAY, "messages", room).await;
    let updates = call(RELAY, "updates", news).await;
    assert!(updates["rebuilt"] == true && updates["messages"][0]["text"] == "late", "{updates}");
}

#[tokio::test]
async fn a_fast_clocks_cursor_of_a_lost_timeline_skips_nothing_once_its_time_has_passed() {
    let mut network = Network::open();
    network.set_clocks(RELAY..4, "+3m");
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let room = network.shared_room().await;
    let news = json!({ "after": network.chat("me", json!({})).await["cursor"] });
    drop(network.processes.pop());
    for file in ["rooms.db", "rooms.db-wal"] {
        _ = std::fs::remove_file(network.cluster.nodes()[RELAY].data.join(file));
    }
    network.set_clocks(RELAY..4, "+0");
    network.start(RELAY..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    network.chat_on(RELAY, "messages", json!({ "room": room })).await;
    for offset in ["+0", "+4m"] {
        network.set_clocks(0..4, offset);
        network.chat_on(RELAY, "send", json!({ "room": room, "text": offset })).await;
    }
    let updates = network.chat_on(RELAY, "updates", news).await;
    assert!(updates["rebuilt"] == true && updates["messages"][0]["text"] == "+0", "{updates}");
}

#[tokio::test]
async fn a_node_whose_clock_is_days_off_notifies_of_messages_and_invitations() {
    let mut network = Network::open();
    let loopback = r#"api.notifications.allowed_networks=["127.0.0.1/32"]"#;
    network.cluster.configure(RELAY, &[loopback.parse().unwrap()]).unwrap();
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, mut bodies) = tokio::sync::mpsc::unbounded_channel();
    let hook = axum::Router::new().fallback(async move |body: String| sender.send(body).unwrap());
    tokio::spawn(axum::serve(listener, hook).into_future());
    let room = network.shared_room().await;
    network.chat("notify", json!({ "room": room, "level": "all" })).await;
    network.chat("add_webhook", json!({ "url": url })).await;
    let who = network.chat("me", json!({})).await["account"].take();
    for offset in ["+2d", "-2d"] {
        network.set_clocks(RELAY..4, offset);
        let other = network.chat_on(0, "create", json!({ "name": offset })).await;
        for (call, fields) in [
            ("send", json!({ "room": room, "text": offset })),
            ("invite", json!({ "room": other["room"], "who": who })),
        ] {
            network.chat_on(0, call, fields).await;
            let body = tokio::time::timeout(Duration::from_secs(40), bodies.recv()).await;
            assert!(body.is_ok_and(|it| it.unwrap().contains(offset)), "{call} at {offset}");
        }
    }
}

#[tokio::test]
async fn a_rooms_message_keeps_its_time_when_it_is_retried_after_the_clock_was_set_back() {
    let mut network = Network::open();
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let room =
        network.chat("create", json!({ "name": "a", "kind": "public" })).await["room"].take();
    let send = json!({ "room": room, "text": "once", "key": "1" });
    let first = network.chat("send", send.clone()).await;
    for offset in ["-4m", "-2h"] {
        network.set_clocks(RELAY..4, offset);
        assert_eq!(network.chat("send", send.clone()).await, first);
    }
}

#[tokio::test]
async fn a_slow_clocks_edit_is_news_and_its_message_stays_unread() {
    let mut network = Network::open();
    network.set_clocks(RELAY..4, "-1h");
    network.start(0..4);
    network.cluster.wait_until_ready(0..4).await.unwrap();
    let room = network.shared_room().await;
    let id =
        network.chat_on(RELAY, "send", json!({ "room": room, "text": "a" })).await["id"].take();
    let page = json!({ "room": room, "around": id });
    network.chat_on(0, "messages", page.clone()).await;
    let news = json!({ "after": network.chat_on(0, "me", json!({})).await["cursor"] });
    network.chat_on(RELAY, "edit", json!({ "room": room, "message": id, "text": "b" })).await;
    tokio::time::sleep(rooms::FRESH).await;
    assert_eq!(network.chat_on(0, "messages", page.clone()).await["messages"][0]["text"], "b");
    assert_eq!(network.chat_on(0, "updates", news).await["edited"][0]["text"], "b");

    drop(network.processes.remove(0));
    for file in ["rooms.db", "rooms.db-wal"] {
        _ = std::fs::remove_file(network.cluster.nodes()[0].data.join(file));
    }
    network.start(0..1);
    network.chat_on(0, "messages", page).await;
    assert_eq!(network.chat_on(0, "me", json!({})).await["rooms"][0]["unread"], 1);
}
