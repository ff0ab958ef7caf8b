//! Crashes, lost files, partitions and expiry.

use std::time::Duration;

use client::Code;
use futures_util::future::{join, join_all};
use rooms_sim::{File, Person, Snapshot, Town, code, each, text};
use serde_json::json;
use sim::{Blocks, Node, Settings};

use crate::{RELAYS, network};

const SHORT_RETENTION: Duration = Duration::from_secs(12);

#[test]
fn a_send_that_is_retried_after_a_failure_and_a_crash_has_the_time_of_its_first_try_everywhere() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let send = json!({ "room": room, "text": "once", "key": "1" });
        let cut = town.world().partition(&[RELAYS[1]], Blocks::Both);
        town.eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
        assert_eq!(code(bob.try_once("send", send.clone()).await), Some(Code::Unavailable));
        town.kill(RELAYS[1]);
        town.world().heal(cut);
        let between =
            text(&ada.call("send", json!({ "room": room, "text": "x" })).await["sent_at"]);
        town.restart(RELAYS[1]);
        let sent_at = text(&bob.call("send", send).await["sent_at"]);
        assert!(sent_at < between, "it is dated by its retry");
        let times = async || {
            each(&ada.call("messages", json!({ "room": room })).await["messages"], "sent_at")
        };
        town.eventually(true, async || times().await.contains(&sent_at)).await;
    });
}

#[test]
fn a_node_that_is_cut_off_does_not_deny_a_message_that_it_has_yet_to_read() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        bob.texts(&room).await;
        let cut = town.world().partition(&[RELAYS[1]], Blocks::Both);
        town.eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
        let id = ada.say(&room, "meanwhile").await;
        let mut calls = Vec::new();
        for (name, mut fields) in [
            ("edit", json!({ "message": id, "text": "x" })),
            ("react", json!({ "message": id, "emoji": "👍" })),
            ("send", json!({ "reply_to": id, "text": "x" })),
            ("mark_read", json!({ "message": id })),
            ("delete", json!({ "message": id[..8] })),
        ] {
            fields["room"] = json!(room);
            let bob = bob.clone();
            calls.push(async move { (name, code(bob.try_once(name, fields).await)) });
        }
        for (name, code) in join_all(calls).await {
            assert_eq!(code, Some(Code::Unavailable), "{name}");
        }
        town.world().heal(cut);
        let react = |id: &str| json!({ "room": room, "message": id, "emoji": "👍" });
        assert_eq!(bob.refusal("react", react(&id)).await, None);
        assert_eq!(bob.refusal("react", react(&"0".repeat(32))).await, Some(Code::NotFound));
    });
}

#[test]
fn a_node_that_is_cut_off_does_not_deny_a_person_or_an_invitation_that_it_has_yet_to_read() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let elsewhere = Person::new(&town, Node(0), "bob");
        elsewhere.import_copy(bob.call("export", json!({})).await).await;
        bob.texts(&room).await;
        let cut = town.world().partition(&[RELAYS[1]], Blocks::Both);
        town.eventually(true, async || bob.me().await["rooms"][0]["held_up"].is_string()).await;
        let cy = Person::new(&town, ada.node, "cy");
        cy.call("join", ada.call("link", json!({ "room": room })).await).await;
        cy.call("direct", json!({ "who": bob.id().await })).await;
        let invitations = async || each(&elsewhere.me().await["invitations"], "id");
        town.eventually(1, async || invitations().await.len()).await;
        let (who, invitation) = (cy.id().await, invitations().await.remove(0));
        let mut calls = Vec::new();
        for (name, fields) in [
            ("ignore", json!({ "who": who[..8] })),
            ("search", json!({ "from": who[..8] })),
            ("accept", json!({ "invitation": invitation })),
            ("decline", json!({ "invitation": invitation[..8] })),
        ] {
            let bob = bob.clone();
            calls.push(async move { (name, code(bob.try_once(name, fields).await)) });
        }
        for (name, code) in join_all(calls).await {
            assert_eq!(code, Some(Code::Unavailable), "{name}");
        }
        town.world().heal(cut);
        assert_eq!(bob.refusal("search", json!({ "from": who[..8] })).await, None);
        assert_eq!(bob.refusal("accept", json!({ "invitation": invitation })).await, None);
        for (name, field) in [("ignore", "who"), ("accept", "invitation")] {
            assert_eq!(bob.refusal(name, json!({ field: "00000000" })).await, Some(Code::NotFound));
        }
    });
}

#[test]
fn a_join_by_link_that_races_a_removal_holds_or_is_refused() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("private").await;
        let (target, mut acknowledged) =
            (json!({ "room": room, "who": bob.id().await }), Vec::new());
        for round in 0..20 {
            let cy = Person::new(&town, Node(0), &format!("cy{round}"));
            let (id, link) = (cy.id().await, ada.call("link", json!({ "room": room })).await);
            let removal = async {
                town.sleep(Duration::from_millis(round * round / 2)).await;
                ada.call("remove", target.clone()).await
            };
            match code(join(cy.try_once("join", link), removal).await.0) {
                None => acknowledged.push(id),
                Some(code) => {
                    assert!(matches!(code, Code::Forbidden | Code::Unavailable), "{code:?}")
                }
            }
            ada.call("invite", target.clone()).await;
        }
        let members =
            each(&ada.call("members", json!({ "room": room })).await["members"], "account");
        let void = acknowledged.iter().filter(|it| !members.contains(it)).count();
        assert!(void == 0 && !acknowledged.is_empty(), "{void} of {} are void", acknowledged.len());
    });
}

#[test]
fn a_private_room_and_its_ban_outlive_the_stores_retention() {
    Town::run(Settings { retention: SHORT_RETENTION, ..network() }, async |town| {
        let (ada, bob, room) = town.pair("private").await;
        ada.say(&room, "expires").await;
        ada.call("remove", json!({ "room": room, "who": bob.id().await, "ban": true })).await;
        let link = ada.call("link", json!({ "room": room })).await;
        town.sleep(4 * SHORT_RETENTION).await;
        let cy = Person::new(&town, Node(0), "cy");
        cy.call("join", link).await;
        assert_eq!(cy.texts(&room).await, [""; 0]);
        let members = cy.call("members", json!({ "room": room })).await["members"].take();
        let role = |id: String| {
            members.as_array().unwrap().iter().find(|it| it["account"] == id).unwrap()["role"]
                .clone()
        };
        assert_eq!([role(ada.id().await), role(bob.id().await)], [json!("owner"), json!(null)]);
    });
}

#[test]
fn members_nodes_forget_a_message_once_stores_have() {
    Town::run(Settings { retention: SHORT_RETENTION, ..network() }, async |town| {
        let (ada, bob, room) = town.pair("private").await;
        ada.say(&room, "expires").await;
        town.eventually(1, async || bob.texts(&room).await.len()).await;
        for member in [ada, bob] {
            town.eventually(0, async || member.texts(&room).await.len()).await;
        }
    });
}

#[test]
fn a_node_whose_accounts_are_lost_or_old_keeps_their_rooms_positions_and_marks() {
    for is_lost in [true, false] {
        Town::run(network(), async |town| {
            let (ada, _, room) = town.pair("private").await;
            let cy = Person::new(&town, Node(0), "cy");
            cy.me().await;
            let old =
                if is_lost { Snapshot::default() } else { town.snapshot(cy.node, File::Accounts) };
            cy.call("join", ada.call("link", json!({ "room": room })).await).await;
            let read = ada.say(&room, "read").await;
            ada.say(&room, "unread").await;
            cy.call("mark_read", json!({ "room": room, "message": read })).await;
            cy.sees(&room, &["read", "unread"]).await;
            let page = cy.call("messages", json!({ "room": room })).await;
            town.kill(cy.node);
            town.restore(cy.node, File::Accounts, &old);
            town.start(cy.node);
            assert_eq!(cy.call("messages", json!({ "room": room })).await, page);
            assert_eq!(cy.me().await["rooms"][0]["unread"], 1);
        });
    }
}

/// No node that runs has the ban, and nothing tells its absence from a room in which nobody was ever banned.
#[test]
#[should_panic(expected = "the ban has lapsed")]
fn a_ban_holds_while_all_nodes_that_have_it_are_off() {
    Town::run(Settings { retention: SHORT_RETENTION, ..network() }, async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let (link, eve) =
            (ada.call("link", json!({ "room": room })).await, Person::new(&town, Node(0), "eve"));
        town.stop(bob.node);
        ada.call("ban", json!({ "room": room, "who": [eve.id().await] })).await;
        town.stop(ada.node);
        town.sleep(4 * SHORT_RETENTION).await;
        town.start(bob.node);
        bob.say(&room, "back").await;
        town.sleep(SHORT_RETENTION / 2).await;
        assert_eq!(eve.refusal("join", link).await, Some(Code::Forbidden), "the ban has lapsed");
    });
}
