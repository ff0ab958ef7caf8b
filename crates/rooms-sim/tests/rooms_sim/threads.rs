//! A thread outlasts its first message, and has its channel's read mark.

use std::time::Duration;

use rooms_sim::{Town, text};
use serde_json::json;
use sim::Settings;

use crate::community::{Garden, SOON};
use crate::network;

#[test]
fn a_node_that_never_showed_a_threads_first_message_takes_answers_to_it() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        town.stop(bob.node);
        let root = garden.say(ada, "seeds", "question").await;
        garden.call(ada, "delete", json!({ "message": root })).await;
        town.start(bob.node);
        town.sleep(SOON).await;
        for field in ["thread", "reply_to"] {
            garden.call(bob, "send", json!({ field: root, "text": field })).await;
        }
        assert_eq!(
            garden.page(bob, json!({ "channel": "seeds" }), "text").await,
            ["thread", "reply_to"]
        );
    });
}

#[test]
fn a_thread_in_use_outlasts_the_expiry_of_its_first_message() {
    let retention = Duration::from_secs(30);
    Town::run(Settings { retention, ..network() }, async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let root = garden.say(ada, "seeds", "question").await;
        for _ in 0..16 {
            let sent = garden.call(bob, "send", json!({ "thread": root, "text": "more" })).await;
            assert_eq!(text(&sent["thread"]["id"]), root);
            assert_ne!(sent["channel"], "00000000");
            town.sleep(retention / 4).await;
        }
        assert!(!bob.texts(&garden.room).await.contains(&"question".into()));
    });
}

#[test]
fn a_threads_unread_page_starts_at_its_channels_mark() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.say(ada, "general", "elsewhere").await;
        let root = garden.say(ada, "seeds", "question").await;
        garden.call(ada, "send", json!({ "thread": root, "text": "read" })).await;
        town.sleep(SOON).await;
        garden.call(bob, "mark_read", json!({ "channel": "seeds" })).await;
        garden.call(ada, "send", json!({ "thread": root, "text": "new" })).await;
        town.sleep(SOON).await;
        assert_eq!(
            garden.page(bob, json!({ "thread": root, "unread": true }), "text").await,
            ["new"]
        );
    });
}
