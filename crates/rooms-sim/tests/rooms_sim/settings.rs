//! What an account chooses is answered only once it would outlast the node's files.

use std::time::Duration;

use client::Code;
use rooms_sim::{File, Person, Town, code, each};
use serde_json::{Value, json};
use sim::{Blocks, Node};
use users::Quota;

use crate::network;

const A_WHILE: Duration = Duration::from_secs(10);

/// Each setting, with a place in `me` and what is to stand there.
async fn settings(
    ada: &Person,
    bob: &Person,
    room: &str,
) -> [(&'static str, Value, &'static str, Value); 4] {
    let (who, shed) = (ada.id().await, ada.call("create", json!({ "name": "Shed" })).await);
    ada.call("invite", json!({ "room": shed["room"], "who": bob.id().await })).await;
    let invitations = async || each(&bob.me().await["invitations"], "id");
    while invitations().await.is_empty() {}
    [
        ("decline", json!({ "invitation": invitations().await[0] }), "/invitations", json!([])),
        ("rename", json!({ "name": "Robert" }), "/name", json!("Robert")),
        ("notify", json!({ "room": room, "level": "none" }), "/rooms/0/notify", json!("none")),
        ("ignore", json!({ "who": who }), "/ignored", json!([who])),
    ]
}

#[test]
fn a_setting_outlasts_a_kill_at_its_answer_and_the_loss_of_the_accounts() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        for (name, fields, place, expected) in settings(&ada, &bob, &room).await {
            bob.call(name, fields).await;
            town.kill(bob.node);
            town.restore(bob.node, File::Accounts, &Default::default());
            town.start(bob.node);
            town.sleep(A_WHILE).await;
            assert_eq!(bob.me().await.pointer(place), Some(&expected), "{name}");
        }
    });
}

#[test]
fn a_setting_in_an_outage_is_refused_holds_and_is_sent_after_a_restart() {
    for index in 0..4 {
        Town::run(network(), async |town| {
            let (ada, bob, room) = town.pair("public").await;
            let (name, fields, place, expected) = settings(&ada, &bob, &room).await[index].clone();
            let elsewhere = Person::new(&town, Node(0), "bob");
            elsewhere.import_copy(bob.call("export", json!({})).await).await;
            let cut = town.world().partition(&[bob.node], Blocks::Both);
            town.eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
            let refusal = bob.try_once(name, fields).await.unwrap_err();
            assert!(
                refusal.may_have_stored() && refusal.message.contains("network lacks it"),
                "{refusal}"
            );
            town.restart(bob.node);
            assert_eq!(bob.me().await.pointer(place), Some(&expected), "{name}");
            town.world().heal(cut);
            town.eventually(expected, async || {
                elsewhere.me().await.pointer(place).unwrap().clone()
            })
            .await;
        });
    }
}

#[test]
fn settings_pass_spent_quotas_but_not_without_end() {
    Town::run(network(), async |town| {
        let (_, bob, room) = town.pair("public").await;
        let elsewhere = Person::new(&town, Node(0), "bob");
        elsewhere.import_copy(bob.call("export", json!({})).await).await;
        for person in [&bob, &elsewhere] {
            person.user.usage.set_quota(Quota { publish: Some(0), read: Some(0) });
            town.restart(person.node);
        }
        let send = json!({ "room": room, "text": "hello" });
        assert_eq!(code(bob.try_once("send", send).await), Some(Code::OverQuota));
        bob.call("rename", json!({ "name": "Robert" })).await;
        town.eventually("Robert", async || elsewhere.me().await["name"].clone()).await;
        let mut count = 0;
        while bob.try_once("rename", json!({ "name": format!("Bob {count}") })).await.is_ok() {
            count += 1;
            assert!(count < 2000, "the quota is no bound");
        }
        assert!(count > 100, "only {count} have passed");
    });
}

#[test]
fn a_read_mark_outlasts_a_kill_at_its_answer_and_the_loss_of_the_rooms() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        town.sleep(A_WHILE).await;
        let read = ada.say(&room, "read").await;
        ada.say(&room, "unread").await;
        bob.sees(&room, &["read", "unread"]).await;
        bob.call("mark_read", json!({ "room": room, "message": read })).await;
        town.wipe(bob.node);
        town.start(bob.node);
        bob.sees(&room, &["read", "unread"]).await;
        assert_eq!(bob.me().await["rooms"][0]["unread"], 1);
    });
}
