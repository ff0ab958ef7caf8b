//! An account's calls in a room keep their order, and its retries stay one message, whatever they wait for.

use std::time::Duration;

use client::Code;
use futures_util::future::{join, join_all};
use rooms_sim::{Town, each};
use serde_json::json;
use sim::Settings;

use crate::community::{Garden, SOON};
use crate::network;

#[test]
fn sends_keep_their_order_while_their_sender_is_approved() {
    for seed in 0..6 {
        Town::run(Settings { seed, ..network() }, async |town| {
            let garden @ Garden { ada, .. } = &Garden::new(&town).await;
            garden.call(ada, "set_rules", json!({ "entry": "approval" })).await;
            let cy = &garden.join(&town, garden.bob.node, "cy").await;
            let (who, town) = (json!({ "who": [cy.id().await] }), &town);
            let send = async |number: u64| {
                town.sleep(Duration::from_millis(4 * number)).await;
                let text = format!("{number:03}");
                garden.refusal(cy, "send", json!({ "text": text })).await.is_none().then_some(text)
            };
            let (sent, _) =
                join(join_all((0..100).map(send)), garden.call(ada, "approve", who)).await;
            town.sleep(SOON).await;
            let sent = Vec::from_iter(sent.into_iter().flatten());
            assert!(!sent.is_empty());
            assert_eq!(garden.page(ada, json!({ "limit": 100 }), "text").await, sent);
        });
    }
}

#[test]
fn a_call_that_waits_for_a_read_is_passed_by_no_later_one() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let news = async || bob.me().await["rooms"][0]["community"]["channels"][1].clone();
        let id = news().await["id"].take();
        town.sleep(2 * SOON).await;
        let levels = [(json!("news"), "all"), (id, "none")];
        let set = |(channel, level)| {
            garden.call(bob, "notify", json!({ "channel": channel, "level": level }))
        };
        join_all(levels.map(set)).await;
        assert_eq!(news().await["notify"], "none");

        town.stall_streams(bob.node, true);
        let unseen = garden.say(ada, "general", "which?").await;
        let sends = [json!({ "text": "first", "reply_to": unseen }), json!({ "text": "second" })];
        join_all(sends.map(|it| garden.call(bob, "send", it))).await;
        ada.sees(&garden.room, &["which?", "first", "second"]).await;
    });
}

#[test]
fn a_retry_that_names_a_renamed_channel_is_the_same_message() {
    for (name, in_thread) in [("news", false), ("#general", false), ("news", true)] {
        Town::run(network(), async |town| {
            let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
            let root = garden.say(ada, name, "root").await;
            let thread = in_thread.then_some(root);
            let send =
                |key| json!({ "channel": name, "text": "hello", "key": key, "thread": thread });
            let id = garden.call(bob, "send", send("1")).await["id"].take();
            garden.call(ada, "set_channel", json!({ "channel": name, "name": "archive" })).await;
            town.sleep(2 * SOON).await;
            assert_eq!(garden.call(bob, "send", send("1")).await["id"], id);
            if !in_thread {
                assert_eq!(garden.refusal(bob, "send", send("2")).await, Some(Code::NotFound));
            }
            garden.call(ada, "add_channel", json!({ "name": name.trim_matches('#') })).await;
            town.restart(bob.node);
            assert_eq!(garden.call(bob, "send", send("1")).await["id"], id);
            ada.sees(&garden.room, &["root", "hello"]).await;
            if !in_thread {
                garden.call(bob, "send", send("2")).await;
                assert_eq!(garden.page(bob, json!({ "channel": name }), "text").await, ["hello"]);
            }
        });
    }
}

#[test]
fn a_retry_does_not_tell_of_its_messages_edit_again() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let message = ada.say(&room, "at six").await;
        for words in ["at seven", "at eight"] {
            town.sleep(SOON).await;
            let after = bob.me().await["cursor"].take();
            ada.call("edit", json!({ "room": room, "message": message, "text": words })).await;
            town.sleep(SOON).await;
            let told = bob.call("updates", json!({ "after": after })).await;
            assert_eq!(each(&told["edited"], "text"), [words]);
            town.restart(ada.node);
            ada.say(&room, "at six").await;
            town.sleep(SOON).await;
            assert_eq!(
                bob.call("updates", json!({ "after": told["cursor"] })).await["edited"],
                json!([])
            );
        }
    });
}
