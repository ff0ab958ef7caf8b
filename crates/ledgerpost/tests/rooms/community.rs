//! What a community needs of a real node. The rest is in `rooms-sim`.

use client::Code;
use serde_json::{Value, json};

use crate::command_line::run;
use crate::irc::Irc;
use crate::receiver::{LOOPBACK, Receiver};
use crate::support::*;

/// Ada's public room, with Bob in it and a channel for seeds.
async fn garden(cluster: &lab::cluster::Cluster) -> (Person, Person, String) {
    let (ada, bob, room) = pair(cluster, "public").await;
    ada.call("add_channel", json!({ "room": room, "name": "seeds" })).await;
    bob.call("messages", json!({ "room": room, "channel": "seeds" })).await;
    (ada, bob, room)
}

async fn say_in(who: &Person, room: &str, channel: &str, words: &str) -> String {
    let fields = json!({ "room": room, "channel": channel, "text": words, "key": words });
    text(&who.call("send", fields).await["id"])
}

#[tokio::test]
async fn one_link_signs_a_newcomer_up_and_in_and_she_can_keep_the_history() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let made = run(&ada, &["create-community", "Garden", "--channel", "seeds"]).await;
    let [room, _, key] = made.lines().collect::<Vec<_>>()[..] else { panic!("{made}") };
    let (link, admin) =
        (run(&ada, &["link", room]).await, Person::admin(&cluster.nodes()[RELAYS[1]]));
    let both = run(&admin, &["sign-up-link", "--join", &link]).await;
    let token = run(&admin, &["sign-up", &format!("{}/{both}", admin.node.api), "Bob"]).await;
    let bob = Person { token, ..admin };
    eventually([room], async || each(&bob.me().await["rooms"], "id")).await;

    // So many bytes take several pages.
    let texts = ["a", "b", "c", "d"].map(|it| it.repeat(50_000));
    for words in &texts {
        run(&bob, &["send", room, words, "--channel", "seeds"]).await;
    }
    let export = run(&bob, &["export", "--room", room]).await;
    let lines: Value =
        export.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()).collect();
    assert!(each(&lines, "text") == texts);
    assert!(run(&bob, &["messages", room, "--limit", "1"]).await.contains("  #seeds  Bob"));
    let moderators = run(&bob, &["members", room, "--moderators"]).await;
    assert!(moderators.contains("(the founder's key)") && !moderators.contains("Bob"));

    let founder = Person::new(&ada.node, "founder").await;
    founder.call("import", json!({ "account": key })).await;
    founder.call("join", json!({ "link": link })).await;
    founder.call("remove", json!({ "room": room, "who": ada.id().await, "undo": true })).await;
    assert!(run(&founder, &["me"]).await.contains("#seeds"));
}

#[tokio::test]
async fn a_hook_takes_slacks_json_and_can_do_nothing_but_send_to_its_channel() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = garden(&cluster).await;
    let made =
        ada.call("add_hook", json!({ "room": room, "name": "CI", "channel": "seeds" })).await;
    let (path, http) = (text(&made["path"]), reqwest::Client::new());
    let post = async |path: &str, body: &str| {
        let request = http.post(format!("{}{path}", ada.node.api)).body(body.to_owned());
        request.send().await.unwrap().status().as_u16()
    };
    assert_eq!(post(&path, r#"{"text": "built <https://a.example|7>"}"#).await, 200);
    assert_eq!(
        post(&path, "payload=%7B%22text%22:%22a+form%22,%22username%22:%22bob%22%7D").await,
        200
    );
    bob.sees(&room, &["built 7 (https://a.example)", "a form"]).await;
    let page =
        bob.call("messages", json!({ "room": room, "channel": "seeds" })).await["messages"].take();
    assert_eq!([each(&page, "name"), each(&page, "via")], [["ada", "ada"], ["CI", "bob"]]);

    for body in ["", "[1]", "{}", r#"{"text": 7}"#] {
        assert_eq!(post(&path, body).await, 400, "{body}");
    }
    let (secret, hello) = (path.rsplit('/').next().unwrap(), r#"{"text": "hello"}"#);
    let parts = Vec::from_iter(secret.split('.'));
    for token in [secret, parts[2]] {
        let stranger = Person { token: token.into(), ..ada.clone() };
        assert_eq!(stranger.refusal("me", json!({})).await, Some(Code::Unauthorized));
    }
    assert_eq!(post(&path.replace(parts[1], "00000000"), hello).await, 401);
    assert_eq!(post(&format!("/v1/hooks/{}", ada.token), hello).await, 401);
    ada.call("revoke_device", json!({ "name": "CI" })).await;
    assert_eq!(post(&path, hello).await, 401);
}

#[tokio::test]
async fn notifications_go_by_channel_and_a_folded_message_gives_none() {
    let (mut cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = garden(&cluster).await;
    let mut hook = Receiver::webhook(&bob).await;
    bob.call("notify", json!({ "room": room, "channel": "seeds", "level": "all" })).await;
    say_in(&ada, &room, "general", "quiet").await;
    say_in(&ada, &room, "seeds", "loud").await;
    let data = hook.next().await.data;
    assert_eq!((data.text.as_deref(), data.channel.as_deref()), (Some("loud"), Some("seeds")));
    bob.call("notify", json!({ "room": room, "channel": "seeds", "level": "none" })).await;
    say_in(&ada, &room, "seeds", "@bob muted").await;
    say_in(&ada, &room, "general", "@room all").await;
    hook.gets(&["@room all"]).await;

    let cy = Person::new(&ada.node, "cy").await;
    ada.call("set_rules", json!({ "room": room, "entry": "approval" })).await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    ada.call("set_rules", json!({ "room": room, "entry": "open" })).await;
    cluster.kill(RELAYS[1]);
    say_in(&cy, &room, "general", "@bob spam").await;
    ada.call("set_rules", json!({ "room": room, "entry": "approval", "recent": "1h" })).await;
    say_in(&ada, &room, "general", "@bob after").await;
    cluster.restart(RELAYS[1]).unwrap();
    let mut next = hook.next().await.data.text.unwrap();
    // The kill may have come before the node noted the last one.
    if next == "@room all" {
        next = hook.next().await.data.text.unwrap();
    }
    assert_eq!(next, "@bob after");
}

#[tokio::test]
async fn a_channels_mark_reaches_the_siblings() {
    let (cluster, _dir, [a, b, _]) = crate::siblings::siblings(&[LOOPBACK]).await;
    let (ada, bob) = (Person::new(&cluster.nodes()[0], "ada").await, Person::new(&a, "bob").await);
    let made = json!({ "name": "Garden", "channels": ["seeds"] });
    let room = text(&ada.call("create_community", made).await["room"]);
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    // A subscriber's marks are told at once.
    let _hook = Receiver::webhook(&bob).await;
    say_in(&ada, &room, "general", "one").await;
    let message = say_in(&ada, &room, "seeds", "two").await;
    let there = Person { node: b, ..bob.clone() };
    there.sees(&room, &["one", "two"]).await;
    bob.call("mark_read", json!({ "room": room, "channel": "seeds", "message": message })).await;
    eventually(json!([1, 0]), async || {
        let channels = there.me().await["rooms"][0]["community"]["channels"].clone();
        json!([channels[0]["unread"], channels[1]["unread"]])
    })
    .await;
}

#[tokio::test]
async fn each_channel_is_a_channel_in_irc() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = garden(&cluster).await;
    let [general, seeds, news] =
        ["", "/seeds", "/news"].map(|it| format!("&garden{it}-{}", &room[..8]));
    let mut irc = Irc::log_in(&bob, "echo-message message-tags draft/message-redaction").await;
    assert_eq!([irc.after(" JOIN ").await, irc.after(" JOIN ").await], [&*general, &*seeds]);
    irc.ask(&format!("PRIVMSG {seeds} :from IRC"), &format!("PRIVMSG {seeds} :from IRC")).await;
    let page = json!({ "room": room, "channel": "seeds" });
    eventually(["from IRC"], async || {
        each(&ada.call("messages", page.clone()).await["messages"], "text")
    })
    .await;
    say_in(&ada, &room, "general", "hello").await;
    irc.after(&format!("PRIVMSG {general} :hello")).await;
    assert_eq!(irc.history(&format!("LATEST {seeds} * 9")).await, "from IRC");
    for words in ["send ROOM astray", "mark-read ROOM", "notify ROOM none", "add-hook ROOM CI"] {
        let command = format!("PRIVMSG RoomServ :{}", words.replace("ROOM", &seeds));
        irc.ask(&command, "Refused: that names a channel").await;
    }

    ada.call("add_channel", json!({ "room": room, "name": "news", "announcements": true })).await;
    assert_eq!(irc.after(" JOIN ").await, news);
    let bridged =
        json!({ "room": room, "channel": "news", "text": "frost", "via": "Zoe", "key": "1" });
    let id = text(&ada.call("send", bridged).await["id"]);
    irc.after(&format!("PRIVMSG {news} :(via Zoe) frost")).await;
    irc.ask(&format!("PRIVMSG {news} :me too"), "FAIL PRIVMSG FORBIDDEN").await;
    ada.call("delete", json!({ "room": room, "message": id })).await;
    irc.after(&format!("REDACT {news} :{id}")).await;
    ada.call("set_channel", json!({ "room": room, "channel": "seeds", "closed": true })).await;
    irc.after(&format!("PART {seeds}")).await;
    irc.ask(&format!("PRIVMSG {seeds} :lost"), " 403 ").await;
    assert_eq!(bob.texts(&room).await, ["from IRC", "hello"]);

    let mut moderator = Irc::log_in(&ada, "server-time").await;
    let message = say_in(&ada, &room, "general", "rude").await;
    bob.call("report", json!({ "room": room, "message": message })).await;
    let command = moderator.after("To list them: /msg RoomServ ").await;
    moderator.ask(&format!("PRIVMSG RoomServ :{command}"), "rude  (reports: 1)").await;
}
