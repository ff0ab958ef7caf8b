//! Web Push and webhooks. Ada writes on one node, and Bob is notified by another.

use std::time::{Duration, Instant};

use client::Code;
use client::notifications::Level;
use serde_json::json;
use tokio::io::AsyncWriteExt;

use crate::receiver::*;
use crate::support::*;

/// Longer than a push waits for its message to be read.
const QUIET: Duration = Duration::from_secs(3);

async fn urls(person: &Person) -> Vec<String> {
    each(&person.call("subscriptions", json!({})).await["subscriptions"], "url")
}

#[tokio::test]
async fn mentions_invitations_and_direct_messages_notify_by_default_and_other_messages_do_not() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "@bob before").await;
    bob.sees(&room, &["@bob before"]).await;
    let mut receivers = [Receiver::webhook(&bob).await, Receiver::push(&bob).await];
    ada.say(&room, "for nobody").await;
    let id = ada.say(&room, "@bob hello").await;
    for it in &mut receivers {
        let expected = json!({
            "id": id, "room": room, "room_name": "Garden", "kind": "private", "from": ada.id().await,
            "from_name": "ada", "text": "@bob hello", "file": null, "mentions_me": true
        });
        assert_eq!(json!(it.next().await.data), expected);
    }

    let direct = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    ada.say(&direct, "history").await;
    for it in &mut receivers {
        let request = it.next().await;
        assert_eq!((&*request.r#type, &*request.data.kind), ("invitation", "direct"));
        assert_eq!(each(&bob.me().await["invitations"], "id"), [request.data.id.to_string()]);
    }
    bob.call("direct", json!({ "who": ada.id().await })).await;
    let long = "\u{1}".repeat(5000);
    let start = Instant::now();
    ada.say(&direct, &long).await;
    receivers[0].gets(&[&long]).await;
    receivers[1].gets(&[&format!("{}…", &long[..300])]).await;
    assert!(start.elapsed() >= Duration::from_secs(2), "the push left no time to read it");
}

#[tokio::test]
async fn devices_share_a_rooms_level_and_own_or_ignored_messages_never_notify() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let cy = Person::new(&ada.node, "cy").await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    let phone = bob.device(json!({ "name": "phone" })).await;
    let mut hook = Receiver::webhook(&phone).await;
    bob.call("ignore", json!({ "who": cy.id().await })).await;
    bob.endpoint().notify(&room, Level::None).await.unwrap();
    ada.say(&room, "@bob muted").await;
    bob.sees(&room, &["@bob muted"]).await;
    bob.endpoint().notify(&room, Level::All).await.unwrap();
    assert_eq!(each(&phone.me().await["rooms"], "notify"), ["all"]);
    bob.say(&room, "own").await;
    cy.call("direct", json!({ "who": bob.id().await })).await;
    cy.say(&room, "@bob ignored").await;
    let id = ada.say(&room, "plain").await;
    hook.gets(&["plain"]).await;
    ada.call("edit", json!({ "room": room, "message": id, "text": "edited" })).await;
    ada.call("react", json!({ "room": room, "message": id, "emoji": "heart" })).await;
    ada.say(&room, "last").await;
    hook.gets(&["last"]).await;
}

#[tokio::test]
async fn a_retry_leaves_out_what_was_deleted_or_read_and_a_room_that_was_lost() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let lost = text(&ada.call("create", json!({ "name": "Lost" })).await["room"]);
    // Bob's node goes on reading it for Cy.
    for person in [&bob, &Person::new(&bob.node, "cy").await] {
        person.call("join", ada.call("link", json!({ "room": lost })).await).await;
    }
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[SILENCE]);
    let read = ada.say(&room, "@bob read").await;
    hook.gets(&["@bob read"]).await;
    let deleted = ada.say(&room, "@bob deleted").await;
    bob.sees(&room, &["@bob read", "@bob deleted"]).await;
    ada.call("delete", json!({ "room": room, "message": deleted })).await;
    bob.call("mark_read", json!({ "room": room, "message": read })).await;
    ada.say(&lost, "@bob goodbye").await;
    ada.call("remove", json!({ "room": lost, "who": bob.id().await })).await;
    ada.say(&lost, "@bob secret").await;
    ada.say(&room, "@bob stays").await;
    hook.gets(&["@bob stays"]).await;
}

#[tokio::test]
async fn a_retry_outlasts_a_kill_with_its_id_and_blocked_or_rebuilt_messages_do_not_notify() {
    let (mut cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    bob.endpoint().notify(&room, Level::All).await.unwrap();
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[307, SILENCE]);
    ada.say(&room, "retried").await;
    hook.gets(&["retried"]).await;
    let id = hook.last_id.clone();
    hook.gets(&["retried"]).await;
    let problem = bob.endpoint().subscriptions().await.unwrap().remove(0).problem;
    assert_eq!(problem.unwrap(), "it answered 307 Temporary Redirect");

    cluster.kill(RELAYS[1]);
    let blocked = format!("api.blocked.messages=[\"{}\"]", ada.say(&room, "blocked").await);
    ada.call("delete", json!({ "room": room, "message": ada.say(&room, "deleted").await })).await;
    ada.say(&room, "meanwhile").await;
    cluster.configure(RELAYS[1], &[blocked.parse().unwrap()]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    hook.gets(&["retried"]).await;
    assert_eq!(hook.last_id, id);
    hook.gets(&["meanwhile"]).await;
    assert_ne!(hook.last_id, id);

    let mut push = Receiver::push(&bob).await;
    cluster.wipe(RELAYS[1]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    bob.sees(&room, &["retried", "meanwhile"]).await;
    ada.say(&room, "new").await;
    hook.gets(&["new"]).await;
    push.gets(&["new"]).await;
}

#[tokio::test]
async fn a_message_that_was_deleted_while_the_node_was_down_is_not_retried() {
    let (mut cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[SILENCE]);
    let deleted = ada.say(&room, "@bob deleted").await;
    hook.gets(&["@bob deleted"]).await;
    cluster.kill(RELAYS[1]);
    ada.call("delete", json!({ "room": room, "message": deleted })).await;
    ada.say(&room, "@bob stays").await;
    cluster.restart(RELAYS[1]).unwrap();
    hook.gets(&["@bob stays"]).await;
}

#[tokio::test]
async fn a_subscription_has_its_tokens_limits_and_ends_with_the_token() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let bot = bob.device(json!({ "name": "bot", "rooms": [room], "read_only": true })).await;
    let (mut own, mut limited) = (Receiver::webhook(&bob).await, Receiver::webhook(&bot).await);
    let direct = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    bob.call("accept", json!({ "invitation": own.next().await.data.id })).await;
    ada.say(&direct, "elsewhere").await;
    own.gets(&["elsewhere"]).await;
    ada.say(&room, "@bob here").await;
    limited.gets(&["@bob here"]).await;
    assert_eq!(urls(&bot).await, [&*limited.url]);
    let id = bob.endpoint().add_webhook(&own.url).await.unwrap().id;
    assert_eq!(code(bot.endpoint().remove_subscription(id).await), Some(Code::NotFound));
    assert_eq!(code(bot.endpoint().notify(&room, Level::None).await), Some(Code::Forbidden));

    let expired =
        Receiver::push(&bob.device(json!({ "name": "brief", "expires_in": "5s" })).await).await;
    bob.call("revoke_device", json!({ "name": "bot" })).await;
    eventually([own.url.clone()], async || urls(&bob).await).await;
    ada.say(&room, "@bob later").await;
    own.gets(&["@bob here", "@bob later"]).await;
    tokio::time::sleep(QUIET).await;
    bob.node.endpoint().revoke_user("bob").await.unwrap();
    ada.say(&room, "@bob revoked").await;
    tokio::time::sleep(QUIET).await;
    assert!([own, limited, expired].iter().all(Receiver::has_no_more));
}

#[tokio::test]
async fn a_push_ends_at_404_or_410_and_a_webhook_only_at_410() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    for status in [404, 410] {
        Receiver::push(&bob).await.will_answer(&[status]);
    }
    Receiver::webhook(&bob).await.will_answer(&[410]);
    let mut stays = Receiver::webhook(&bob).await;
    stays.will_answer(&[404, 413]);
    for words in ["@bob 1", "@bob 2"] {
        ada.say(&room, words).await;
    }
    stays.gets(&["@bob 1", "@bob 1", "@bob 2"]).await;
    eventually([&*stays.url], async || urls(&bob).await).await;
}

#[tokio::test]
async fn accounts_with_the_most_silent_webhooks_hold_up_no_other_and_get_no_more() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut silent = Receiver::start().await;
    silent.will_answer(&[SILENCE; 1000]);
    for name in ["cy", "di", "ed"] {
        let person = Person::new(&bob.node, name).await;
        person.call("join", ada.call("link", json!({ "room": room })).await).await;
        let guest = person.device(json!({ "name": "guest", "read_only": true })).await;
        for (caller, most) in [(guest, 4), (person, 28)] {
            for count in 0..=most {
                silent.url.push('x');
                let refusal = code(caller.endpoint().add_webhook(&silent.url).await);
                assert_eq!(refusal, (count == most).then_some(Code::Invalid));
            }
        }
    }
    let mut hook = Receiver::webhook(&bob).await;
    let start = Instant::now();
    ada.say(&room, "@cy @di @ed").await;
    eventually(false, async || silent.has_no_more()).await;
    ada.say(&room, "@bob").await;
    hook.gets(&["@bob"]).await;
    assert!(start.elapsed() < Duration::from_secs(10), "it waited for the others' timeout");
}

#[tokio::test]
async fn loopback_is_refused_in_any_spelling_and_not_dialled_once_it_is_no_longer_allowed() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::start().await;
    for host in ["127.0.0.1", "localhost", "[::ffff:127.0.0.1]", "2130706433", "0x7f.1"] {
        for scheme in ["http", "https"] {
            let url = hook.url.replace("http://127.0.0.1", &format!("{scheme}://{host}"));
            for (name, fields) in
                [("add_webhook", json!({ "url": url })), ("add_push", push_to(&url))]
            {
                assert_eq!(bob.refusal(name, fields).await, Some(Code::Forbidden), "{url}");
            }
        }
    }
    let bad_key = json!({ "endpoint": hook.url, "p256dh": "AAAA", "auth": "AAAA" });
    assert_eq!(bob.refusal("add_push", bad_key).await, Some(Code::Invalid));
    for start in ["", "ftp://", "http://user@"] {
        let url = hook.url.replace("http://", start);
        assert_eq!(bob.refusal("add_webhook", json!({ "url": url })).await, Some(Code::Invalid));
    }

    let mut restart_with = |setting: &str| {
        cluster.configure(RELAYS[1], &[setting.parse().unwrap()]).unwrap();
        cluster.restart(RELAYS[1]).unwrap();
    };
    restart_with(LOOPBACK);
    let by_name = json!({ "url": hook.url.replace("127.0.0.1", "localhost") });
    hook.key = text(&bob.call("add_webhook", by_name.clone()).await["secret"]);
    ada.say(&room, "@bob allowed").await;
    hook.gets(&["@bob allowed"]).await;
    restart_with("api.notifications.allowed_networks=[]");
    ada.say(&room, "@bob refused").await;
    let list = async || bob.call("subscriptions", json!({})).await.to_string();
    eventually(true, async || list().await.contains("allowed_networks")).await;
    assert!(hook.has_no_more());

    restart_with("api.notifications.enabled=false");
    restart_with(LOOPBACK);
    assert_eq!(bob.refusal("add_webhook", by_name).await, Some(Code::Forbidden));
    ada.say(&room, "@bob off").await;
    tokio::time::sleep(QUIET).await;
    assert!(hook.has_no_more());
}

#[tokio::test]
async fn an_https_webhook_needs_a_trusted_certificate_and_uses_no_proxy() {
    let (mut cluster, dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (mut hook, proxy) = (Receiver::start().await, Receiver::start().await);
    let trusted = dir.path().join("trusted.pem");
    std::fs::write(&trusted, hook.use_tls().await).unwrap();
    hook.key = bob.endpoint().add_webhook(&hook.url).await.unwrap().secret;
    ada.say(&room, "@bob hello").await;
    let list = async || bob.call("subscriptions", json!({})).await.to_string();
    eventually(true, async || list().await.contains("certificate")).await;
    assert!(std::fs::read_to_string(&bob.node.log).unwrap().contains("invalid peer certificate"));
    assert!(hook.has_no_more());

    cluster.kill(RELAYS[1]);
    let mut node = tokio::process::Command::new(BINARY);
    node.args(["node", "--config"]).arg(&bob.node.config).env("SSL_CERT_FILE", trusted);
    node.envs(["https_proxy", "HTTPS_PROXY", "ALL_PROXY"].map(|it| (it, &proxy.url)));
    let _node =
        node.env_remove("no_proxy").env_remove("NO_PROXY").kill_on_drop(true).spawn().unwrap();
    hook.gets(&["@bob hello"]).await;
    assert!(proxy.has_no_more());
}

#[tokio::test]
async fn a_notification_does_not_inherit_the_pauses_of_one_that_was_read() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[500; 3]);
    let read = ada.say(&room, "@bob read").await;
    ada.say(&room, "@bob next").await;
    hook.gets(&["@bob read"; 2]).await;
    bob.call("mark_read", json!({ "room": room, "message": read })).await;
    let start = Instant::now();
    hook.gets(&["@bob next"; 2]).await;
    assert!(start.elapsed() < Duration::from_secs(15), "it waited as after a third failure");
}

#[tokio::test]
async fn an_invitation_that_is_repeated_while_open_notifies_once() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    let other = ada.call("create", json!({ "name": "Shed" })).await["room"].take();
    for _ in 0..3 {
        ada.call("invite", json!({ "room": other, "who": bob.id().await })).await;
    }
    assert_eq!(hook.next().await.data.room_name, "Shed");
    ada.say(&room, "@bob last").await;
    hook.gets(&["@bob last"]).await;
}

#[tokio::test]
async fn an_invitation_that_is_repeated_is_listed_and_declined_once() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, _) = pair(&cluster, "public").await;
    let other = ada.call("create", json!({ "name": "Shed" })).await["room"].take();
    for _ in 0..3 {
        ada.call("invite", json!({ "room": other, "who": bob.id().await })).await;
    }
    // Before it denies one, the node reads the whole inbox.
    let unknown = json!({ "invitation": "00000000" });
    assert_eq!(bob.refusal("decline", unknown).await, Some(Code::NotFound));
    let listed = each(&bob.me().await["invitations"], "id");
    assert_eq!(listed.len(), 1);
    bob.call("decline", json!({ "invitation": listed[0] })).await;
    assert_eq!(bob.me().await["invitations"], json!([]));
}

#[tokio::test]
async fn a_message_that_was_deleted_while_the_node_was_paused_does_not_notify() {
    let (mut cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[500; 2]);
    let deleted = ada.say(&room, "@bob deleted").await;
    hook.gets(&["@bob deleted"; 2]).await;
    // As when a machine sleeps, packets are lost, and its network returns after its programs.
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.pause(RELAYS[1]);
    ada.call("delete", json!({ "room": room, "message": deleted })).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.resume(RELAYS[1]);
    tokio::time::sleep(QUIET).await;
    cluster.manifest().heal().unwrap();
    ada.say(&room, "@bob stays").await;
    hook.gets(&["@bob stays"]).await;
}

#[tokio::test]
async fn a_node_that_stays_cut_off_notifies_of_what_it_has() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[SILENCE]);
    ada.say(&room, "@bob hello").await;
    hook.gets(&["@bob hello"]).await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    hook.gets(&["@bob hello"]).await;
}

async fn assert_that_silent_webhooks_hold_up_no_other(accounts: usize, hooks_each: usize) {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let (link, mut silent) = (ada.call("link", json!({ "room": room })).await, Vec::new());
    for number in 0..accounts {
        let person = Person::new(&bob.node, &format!("cy{number}")).await;
        person.call("join", link.clone()).await;
        person.endpoint().notify(&room, Level::All).await.unwrap();
        for _ in 0..hooks_each {
            silent.push(Receiver::webhook(&person).await);
        }
    }
    silent.iter().for_each(|it| it.will_answer(&[SILENCE]));
    let mut hook = Receiver::webhook(&bob).await;
    let start = Instant::now();
    ada.say(&room, "for the others").await;
    for it in &mut silent {
        it.gets(&["for the others"]).await;
    }
    ada.say(&room, "@bob").await;
    hook.gets(&["@bob"]).await;
    assert!(start.elapsed() < Duration::from_secs(10), "it waited for the others' timeout");
}

#[tokio::test]
async fn eight_accounts_whose_webhooks_fall_silent_hold_up_no_other() {
    assert_that_silent_webhooks_hold_up_no_other(8, 8).await;
}

#[tokio::test]
async fn fifty_accounts_whose_webhooks_fall_silent_hold_up_no_other() {
    assert_that_silent_webhooks_hold_up_no_other(50, 3).await;
}

#[tokio::test]
async fn a_muted_room_stays_muted_on_the_node_that_imports_the_account() {
    let (cluster, _dir) = network(&[]).await;
    let (_, bob, room) = pair(&cluster, "public").await;
    bob.endpoint().notify(&room, Level::None).await.unwrap();
    let moved = Person::new(&cluster.nodes()[0], "bob").await;
    moved.call("import", bob.call("export", json!({})).await).await;
    assert_eq!(each(&moved.me().await["rooms"], "notify"), ["none"], "the level stayed behind");
}

#[tokio::test]
async fn a_subscription_just_after_an_import_hears_of_no_earlier_invitation() {
    let (cluster, _dir) = network(&[LOOPBACK, "impairment.rtt=100ms"]).await;
    let (ada, bob, _) = pair(&cluster, "public").await;
    let (id, export) = (bob.id().await, bob.call("export", json!({})).await);
    let invite = async |name: &str| {
        let room = ada.call("create", json!({ "name": name })).await["room"].take();
        ada.call("invite", json!({ "room": room, "who": id })).await;
    };
    invite("Earlier").await;
    let moved = Person::new(&cluster.nodes()[0], "bob").await;
    // It comes as soon as the import holds, which is before the node has read anything for the account.
    let subscribe = async {
        while moved.id().await != id {}
        Receiver::webhook(&moved).await
    };
    let mut hook = tokio::join!(moved.call("import", export), subscribe).1;
    invite("Later").await;
    assert_eq!(hook.next().await.data.room_name, "Later");
}

#[tokio::test]
async fn a_message_that_is_sent_just_after_a_join_notifies() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, _) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    for _ in 0..40 {
        let room = ada.call("create", json!({ "name": "Shed", "kind": "public" })).await;
        bob.call("join", ada.call("link", room.clone()).await).await;
        for words in ["@bob welcome", "@bob next"] {
            ada.say(&text(&room["room"]), words).await;
        }
        hook.gets(&["@bob welcome", "@bob next"]).await;
    }
}

#[tokio::test]
async fn only_the_log_tells_a_closed_port_from_a_silent_one_or_one_without_tls() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let plain = Receiver::start().await;
    let urls =
        [closed.local_addr(), silent.local_addr()].map(|it| format!("https://{}", it.unwrap()));
    for url in urls.into_iter().chain([plain.url.replace("http:", "https:")]) {
        bob.endpoint().add_webhook(&url).await.unwrap();
    }
    ada.say(&room, "@bob hello").await;
    let problems =
        async || each(&bob.call("subscriptions", json!({})).await["subscriptions"], "problem");
    eventually(3, async || problems().await.len()).await;
    let problems = problems().await;
    assert!(problems.iter().all(|it| *it == problems[0]), "{problems:?}");
    let log = std::fs::read_to_string(&bob.node.log).unwrap();
    assert!(log.contains("Connection refused") && log.contains("no answer within"), "{log}");
    assert!(!log.contains("/hook"), "a URL's path may be a secret");
}

#[tokio::test]
async fn the_node_hangs_up_on_a_receiver_whose_interim_answers_never_end() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    bob.endpoint().add_webhook(&url).await.unwrap();
    ada.say(&room, "@bob").await;
    let mut tcp = tokio::time::timeout(PATIENCE, listener.accept()).await.unwrap().unwrap().0;
    tcp.readable().await.unwrap();
    let (megabyte, mut sent) = (b"HTTP/1.1 100 Continue\r\n\r\n".repeat(40_000), 0);
    while tcp.write_all(&megabyte).await.is_ok() {
        sent += 1;
        assert!(sent < 16, "it takes more than the kernel holds");
    }
}

#[tokio::test]
async fn a_louder_level_keeps_the_mentions_that_are_due_and_adds_nothing_old() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::webhook(&bob).await;
    hook.will_answer(&[503, 503]);
    let texts = ["@bob first", "plain", "@bob second"];
    for text in texts {
        ada.say(&room, text).await;
    }
    bob.sees(&room, &texts).await;
    bob.endpoint().notify(&room, Level::All).await.unwrap();
    ada.say(&room, "later").await;
    hook.gets(&[texts[0], texts[0], texts[0], texts[2], "later"]).await;
}
