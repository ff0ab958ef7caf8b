//! Calls that come to a node which has yet to hear of a room's changes.

use std::time::Duration;

use client::Code;
use futures_util::future::join_all;
use rooms_sim::{Person, Town, text};
use serde_json::{Value, json};
use sim::Node;

use crate::community::Garden;
use crate::{RELAYS, network};

/// Longer than a read of a room's log counts.
const A_WHILE: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
enum Absence {
    Off,
    /// It runs, and its streams bring nothing.
    Stalled,
}

const ABSENCES: [Absence; 2] = [Absence::Off, Absence::Stalled];

/// The node misses `changes`, and a call comes before it can have read them.
async fn miss(town: &Town, node: Node, absence: Absence, changes: impl Future) {
    town.sleep(Duration::from_secs(2)).await;
    match absence {
        Absence::Off => town.stop(node),
        Absence::Stalled => town.stall_streams(node, true),
    }
    changes.await;
    town.sleep(A_WHILE).await;
    if let Absence::Off = absence {
        town.start(node);
    }
}

async fn set_role(garden: &Garden, who: &str, role: &str) {
    garden.call(&garden.ada, "set_role", json!({ "who": who, "role": role })).await;
}

/// Makes Bob's call once `news` has become `archive`, and another has got its name.
fn after_rename(name: &str, fields: Value, check: impl AsyncFn(&Garden, Value)) {
    for absence in ABSENCES {
        Town::run(network(), async |town| {
            let garden = Garden::new(&town).await;
            let Garden { ada, bob, .. } = &garden;
            set_role(&garden, &bob.id().await, "moderator").await;
            let changes = async {
                garden
                    .call(ada, "set_channel", json!({ "channel": "news", "name": "archive" }))
                    .await;
                garden.call(ada, "add_channel", json!({ "name": "news" })).await;
            };
            miss(&town, bob.node, absence, changes).await;
            let answer = garden.call(bob, name, fields.clone()).await;
            town.sleep(A_WHILE).await;
            check(&garden, answer).await;
        });
    }
}

async fn channel(who: &Person, name: &str) -> Value {
    let me = who.me().await;
    let all = me["rooms"][0]["community"]["channels"].as_array().unwrap();
    all.iter().find(|it| it["name"] == name).unwrap().clone()
}

#[test]
fn a_send_goes_to_the_channel_that_has_the_name_now() {
    after_rename("send", json!({ "channel": "news", "text": "hello" }), async |it, _| {
        assert_eq!(it.page(&it.ada, json!({ "channel": "news" }), "text").await, ["hello"]);
    });
}

#[test]
fn so_does_a_change_a_hook_and_a_level() {
    after_rename("set_channel", json!({ "channel": "news", "closed": true }), async |it, _| {
        assert_eq!(channel(&it.ada, "news").await["closed"], true);
    });
    after_rename("add_hook", json!({ "channel": "news", "name": "CI" }), async |it, answer| {
        assert_eq!(answer[1], channel(&it.ada, "news").await["id"]);
    });
    after_rename("notify", json!({ "channel": "news", "level": "all" }), async |it, _| {
        assert_eq!(channel(&it.bob, "news").await["notify"], "all");
    });
}

#[test]
fn a_send_that_waits_for_a_name_is_passed_by_no_later_one() {
    Town::run(network(), async |town| {
        let garden = Garden::new(&town).await;
        town.sleep(A_WHILE).await;
        let sends = [json!({ "channel": "news", "text": "first" }), json!({ "text": "second" })];
        join_all(sends.map(|it| garden.call(&garden.bob, "send", it))).await;
        assert_eq!(garden.page(&garden.bob, json!({}), "text").await, ["first", "second"]);
    });
}

#[test]
fn one_who_was_demoted_meanwhile_has_lost_a_moderators_rights() {
    for (absence, name) in ABSENCES.into_iter().flat_map(|it| [(it, "edit"), (it, "reports")]) {
        Town::run(network(), async |town| {
            let garden = Garden::new(&town).await;
            let (bob, id) = (&garden.bob, garden.bob.id().await);
            set_role(&garden, &id, "moderator").await;
            let message = garden.say(bob, "news", "we meet on Friday").await;
            miss(&town, bob.node, absence, set_role(&garden, &id, "member")).await;
            let fields = match name {
                "edit" => json!({ "message": message, "text": "@room buy my seeds" }),
                _ => json!({}),
            };
            let refusal = garden.refusal(bob, name, fields).await;
            assert_eq!(refusal, Some(Code::Forbidden), "{name}, {absence:?}");
        });
    }
}

#[test]
fn a_closed_channel_takes_no_edit_and_no_new_reaction() {
    for absence in ABSENCES {
        Town::run(network(), async |town| {
            let garden = Garden::new(&town).await;
            let Garden { ada, bob, .. } = &garden;
            let [hers, his] =
                [garden.say(ada, "news", "a").await, garden.say(bob, "news", "b").await];
            let reaction = json!({ "message": hers, "emoji": "👍" });
            garden.call(bob, "react", reaction.clone()).await;
            let close =
                garden.call(ada, "set_channel", json!({ "channel": "news", "closed": true }));
            miss(&town, bob.node, absence, close).await;
            for (who, name, fields) in [
                (bob, "edit", json!({ "message": his, "text": "the last word" })),
                (ada, "edit", json!({ "message": hers, "text": "the last word" })),
                (bob, "react", json!({ "message": his, "emoji": "👍" })),
            ] {
                assert_eq!(garden.refusal(who, name, fields).await, Some(Code::Forbidden));
            }
            garden.call(bob, "unreact", reaction).await;
            garden.call(bob, "delete", json!({ "message": his })).await;
        });
    }
}

#[test]
fn what_has_just_been_allowed_is_not_refused() {
    let id = async |garden: &Garden| text(&channel(&garden.ada, "news").await["id"]);
    for (name, rule, lifted) in [
        ("set_channel", json!({ "closed": true }), json!({ "closed": false })),
        ("set_channel", json!({ "announcements": true }), json!({ "announcements": false })),
        ("time_out", json!({ "duration": "1h" }), json!({ "duration": "0s" })),
    ] {
        Town::run(network(), async |town| {
            let garden = Garden::new(&town).await;
            let (ada, bob, news) = (&garden.ada, &garden.bob, id(&garden).await);
            let (field, target) = match name {
                "time_out" => ("who", bob.id().await),
                _ => ("channel", news.clone()),
            };
            let [rule, lifted] = [rule, lifted].map(|mut it| {
                it[field] = target.clone().into();
                it
            });
            garden.call(ada, name, rule).await;
            town.sleep(A_WHILE).await;
            let send = json!({ "channel": news, "text": "hello" });
            assert_eq!(garden.refusal(bob, "send", send.clone()).await, Some(Code::Forbidden));
            town.stall_streams(bob.node, true);
            garden.call(ada, name, lifted).await;
            assert_eq!(garden.refusal(bob, "send", send).await, None, "{name}");
        });
    }
}

/// His next `updates` that bring or delete a message. No page reads the room for him.
async fn await_news(bob: &Person, cursor: &mut Value) -> Value {
    loop {
        let news = bob.call("updates", json!({ "after": cursor, "wait": true })).await;
        *cursor = news["cursor"].clone();
        if news["messages"][0].is_object() || news["deleted"][0].is_object() {
            return news;
        }
    }
}

#[test]
fn a_message_that_overtakes_the_change_which_allows_it_is_never_given_as_folded() {
    for change in ["approve", "time_out", "set_role", "add_channel"] {
        Town::run(network(), async |town| {
            let garden = Garden::new(&town).await;
            let Garden { ada, bob, .. } = &garden;
            if change == "approve" {
                garden.call(ada, "set_rules", json!({ "entry": "approval" })).await;
            }
            let cat = garden.join(&town, ada.node, "cat").await;
            let who = cat.id().await;
            if change == "time_out" {
                garden.call(ada, change, json!({ "who": who, "duration": "1h" })).await;
            }
            town.sleep(A_WHILE).await;
            let (fields, channel, words) = match change {
                "approve" => (json!({ "who": [who] }), "general", "@bob"),
                "time_out" => (json!({ "who": who, "duration": "0s" }), "general", "@bob"),
                "set_role" => (json!({ "who": who, "role": "moderator" }), "general", "@room"),
                _ => (json!({ "name": "tools" }), "tools", "@bob"),
            };
            let mut cursor = bob.me().await["cursor"].take();
            town.withhold(bob.node, garden.call(ada, change, fields)).await;
            garden.say(&cat, channel, words).await;
            let message = await_news(bob, &mut cursor).await["messages"][0].take();
            assert_eq!(message["folded"], Value::Null, "{change}");
            assert_eq!(message["mentions_me"], true, "{change}");
        });
    }
}

#[test]
fn a_message_that_overtakes_its_authors_entrance_is_not_told_of_as_deleted() {
    for kind in ["direct", "private", "public"] {
        Town::run(network(), async |town| {
            let [ada, bob] =
                [(0, "ada"), (1, "bob")].map(|it| Person::new(&town, RELAYS[it.0], it.1));
            let who = ada.id().await;
            let room = match kind {
                "direct" => bob.call("direct", json!({ "who": who })).await,
                _ => bob.call("create", json!({ "name": "Shed", "kind": kind })).await,
            };
            let room = text(&room["room"]);
            if kind != "direct" {
                bob.call("invite", json!({ "room": room, "who": who })).await;
            }
            town.restart(bob.node);
            town.sleep(A_WHILE).await;
            let mut cursor = bob.me().await["cursor"].take();
            let invitation = ada.me().await["invitations"][0]["id"].take();
            town.withhold(bob.node, ada.call("accept", json!({ "invitation": invitation }))).await;
            ada.say(&room, "hello").await;
            town.sleep(A_WHILE).await;
            let early = bob.call("updates", json!({ "after": cursor })).await;
            assert_eq!(early["deleted"], json!([]), "{kind}");
            town.stall_streams(bob.node, false);
            assert_eq!(await_news(&bob, &mut cursor).await["messages"][0]["text"], "hello");
        });
    }
}
