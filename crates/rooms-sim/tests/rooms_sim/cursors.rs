//! What cursors and read marks say to those who come and go, and after lost files.

use std::sync::Arc;
use std::time::Duration;

use chat::{Call, Login};
use client::Code;
use futures_util::future::{join, join_all};
use rooms_sim::{Failure, File, Person, Town, code, each, text};
use serde_json::{Value, json};
use sim::{Blocks, Node, Settings};

use crate::{RELAYS, network};

/// Unread messages and mentions in the account's only room.
async fn counts(person: &Person) -> [Value; 2] {
    let room = person.me().await["rooms"][0].take();
    [room["unread"].clone(), room["mentions"].clone()]
}

/// Moves `cursor` on, and returns the new texts.
async fn poll(person: &Person, cursor: &mut Value) -> Vec<String> {
    let mut updates = person.call("updates", json!({ "after": cursor })).await;
    *cursor = updates["cursor"].take();
    each(&updates["messages"], "text")
}

#[test]
fn a_request_from_the_same_node_brings_its_message_once_to_every_cursor() {
    Town::run(network(), async |town| {
        let node = RELAYS[0];
        let (ada, bob) = (Person::new(&town, node, "ada"), Person::new(&town, node, "bob"));
        let mut idle = bob.me().await["cursor"].take();
        let mut busy = idle.clone();
        let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
        ada.say(&room, "first").await;
        ada.sees(&room, &["first"]).await;
        town.eventually(true, async || bob.me().await["invitations"][0].is_object()).await;
        assert_eq!(poll(&bob, &mut busy).await, [""; 0]);
        bob.call("accept", json!({ "invitation": bob.me().await["invitations"][0]["id"] })).await;
        ada.say(&room, "second").await;
        for cursor in [&mut busy, &mut idle] {
            assert_eq!(poll(&bob, cursor).await, ["first", "second"]);
            assert_eq!(poll(&bob, cursor).await, [""; 0]);
        }
    });
}

#[test]
fn one_who_returns_to_a_room_that_was_dropped_is_told_so_once() {
    for has_neighbour in [false, true] {
        Town::run(network(), async |town| {
            let (ada, bob, room) = town.pair("public").await;
            let (dan, here) = (Person::new(&town, bob.node, "dan"), json!({ "room": room }));
            let link = ada.call("link", here.clone()).await;
            ada.say(&room, "old").await;
            bob.sees(&room, &["old"]).await;
            bob.call("leave", here).await;
            town.sleep(Duration::from_secs(1200)).await;
            if has_neighbour {
                dan.call("join", link.clone()).await;
                dan.sees(&room, &["old"]).await;
            }
            let mut cursor = bob.me().await["cursor"].take();
            bob.call("join", link).await;
            bob.sees(&room, &["old"]).await;
            town.restart(bob.node);
            for is_rebuilt in [true, false] {
                let mut updates = bob.call("updates", json!({ "after": cursor })).await;
                assert_eq!(updates["rebuilt"], is_rebuilt);
                cursor = updates["cursor"].take();
            }
        });
    }
}

#[test]
fn one_whose_removal_is_undone_gets_what_came_meanwhile() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let mal = Person::new(&town, bob.node, "mal");
        mal.call("join", ada.call("link", json!({ "room": room })).await).await;
        let who = mal.id().await;
        town.eventually(3, async || ada.names(&room).await.len()).await;
        ada.call("set_role", json!({ "room": room, "who": who, "role": "moderator" })).await;
        town.eventually(true, async || mal.me().await["rooms"][0]["role"] == "moderator").await;
        let mut cursor = bob.me().await["cursor"].take();
        mal.call("remove", json!({ "room": room, "who": bob.id().await })).await;
        ada.say(&room, "meanwhile").await;
        mal.sees(&room, &["meanwhile"]).await;
        assert_eq!(poll(&bob, &mut cursor).await, [""; 0]);
        ada.call("remove", json!({ "room": room, "who": who, "undo": true })).await;
        town.eventually(true, async || bob.me().await["rooms"][0]["role"] == "member").await;
        assert_eq!(poll(&bob, &mut cursor).await, ["meanwhile"]);
    });
}

#[test]
fn one_who_left_and_is_back_hears_of_a_deletion_from_meanwhile() {
    Town::run(network(), async |town| {
        let (ada, _, room) = town.pair("public").await;
        let (cy, link) =
            (Person::new(&town, ada.node, "cy"), ada.call("link", json!({ "room": room })).await);
        cy.call("join", link.clone()).await;
        let gone = ada.say(&room, "gone").await;
        cy.sees(&room, &["gone"]).await;
        cy.call("leave", json!({ "room": room })).await;
        ada.call("delete", json!({ "room": room, "message": gone })).await;
        let news = json!({ "after": cy.me().await["cursor"] });
        cy.call("join", link).await;
        assert_eq!(each(&cy.call("updates", news).await["deleted"], "id"), [gone]);
    });
}

#[test]
fn what_a_lagging_device_is_owed_comes_to_another_under_rebuilt() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        bob.sees(&room, &[]).await;
        let mut lagging = bob.me().await["cursor"].take();
        ada.say(&room, "before").await;
        bob.sees(&room, &["before"]).await;
        let news = json!({ "after": bob.me().await["cursor"] });
        ada.call("remove", json!({ "room": room, "who": bob.id().await })).await;
        town.eventually(true, async || bob.me().await["rooms"][0]["role"].is_null()).await;
        poll(&bob, &mut lagging).await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        assert_eq!(poll(&bob, &mut lagging).await, ["before"]);
        assert_eq!(bob.call("updates", news).await["rebuilt"], true);
    });
}

#[test]
fn a_restart_brings_back_no_mark_from_before_a_new_join() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        ada.say(&room, "read").await;
        bob.sees(&room, &["read"]).await;
        bob.call("mark_read", json!({ "room": room })).await;
        bob.call("leave", json!({ "room": room })).await;
        ada.say(&room, "meanwhile").await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        town.restart(RELAYS[1]);
        bob.sees(&room, &["read", "meanwhile"]).await;
        assert_eq!(bob.me().await["rooms"][0]["unread"], 0);
    });
}

#[test]
fn what_came_just_before_a_leave_is_owed_to_one_who_is_back() {
    Town::run(network(), async |town| {
        let node = RELAYS[0];
        let (ada, bob) = (Person::new(&town, node, "ada"), Person::new(&town, node, "bob"));
        let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
        bob.call("direct", json!({ "who": ada.id().await })).await;
        bob.sees(&room, &[]).await;
        let mut cursor = bob.me().await["cursor"].take();
        ada.say(&room, "wait").await;
        bob.call("leave", json!({ "room": room })).await;
        assert_eq!(poll(&bob, &mut cursor).await, [""; 0]);
        bob.call("direct", json!({ "who": ada.id().await })).await;
        assert_eq!(poll(&bob, &mut cursor).await, ["wait"]);
    });
}

#[test]
fn a_late_message_stays_unread_after_an_import_and_after_a_lost_timeline() {
    keep_a_late_message_unread(1);
}

#[test]
fn a_message_that_comes_after_an_export_and_behind_all_that_the_mark_names_stays_unread() {
    keep_a_late_message_unread(40);
}

fn keep_a_late_message_unread(read_before_export: usize) {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let late = json!({ "room": room, "text": "late", "key": "1" });
        let cut = town.world().partition(&[RELAYS[0]], Blocks::Both);
        town.eventually(true, async || ada.me().await["rooms"][0]["held_up"].is_string()).await;
        assert_eq!(code(ada.try_once("send", late.clone()).await), Some(Code::Unavailable));
        town.kill(RELAYS[0]);
        town.world().heal(cut);
        for n in 0..read_before_export {
            bob.say(&room, &format!("read {n}")).await;
        }
        bob.call("mark_read", json!({ "room": room })).await;
        let before_it_came = bob.call("export", json!({})).await;
        // More than a mark names.
        for n in 0..40 {
            bob.say(&room, &n.to_string()).await;
        }
        bob.call("mark_read", json!({ "room": room })).await;
        town.restart(RELAYS[0]);
        ada.call("send", late).await;
        town.eventually([1, 0], async || counts(&bob).await).await;

        let moved = Person::new(&town, Node(0), "bob");
        moved.import_copy(before_it_came).await;
        // This saves the mark with the account, which would otherwise take a minute.
        bob.call("rename", json!({ "name": "Bob" })).await;
        town.wipe(RELAYS[1]);
        town.restart(RELAYS[1]);
        for person in [moved, bob] {
            let page = person.call("messages", json!({ "room": room, "limit": 99 })).await;
            assert_eq!(page["messages"][0]["text"], "late");
            assert_eq!(counts(&person).await, [1, 0], "it counts as read");
        }
    });
}

#[test]
fn one_whose_node_lost_its_timeline_while_they_were_out_is_told_that_the_room_repeats() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let mut cursor = bob.me().await["cursor"].take();
        ada.say(&room, "before").await;
        bob.sees(&room, &["before"]).await;
        assert_eq!(poll(&bob, &mut cursor).await, ["before"]);
        bob.call("leave", json!({ "room": room })).await;
        town.wipe(bob.node);
        town.start(bob.node);
        poll(&bob, &mut cursor).await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        bob.sees(&room, &["before"]).await;
        let updates = bob.call("updates", json!({ "after": cursor })).await;
        assert_eq!(each(&updates["messages"], "text"), ["before"]);
        assert_eq!(updates["rebuilt"], true);
    });
}

#[test]
fn a_client_hears_of_a_deletion_that_comes_while_an_old_timeline_reads_the_message_again() {
    // The deletion must come between the message and the end of the catch-up.
    for delay in (0..400).step_by(20) {
        Town::run(network(), async |town| {
            let (ada, bob, room) = town.pair("private").await;
            bob.sees(&room, &[]).await;
            let old = town.snapshot(bob.node, File::Rooms);
            let gone = ada.say(&room, "gone").await;
            for _ in 0..3 {
                ada.call("link", json!({ "room": room })).await;
                ada.call("close_links", json!({ "room": room })).await;
            }
            bob.sees(&room, &["gone"]).await;
            let news = json!({ "after": bob.me().await["cursor"] });
            town.kill(bob.node);
            town.restore(bob.node, File::Rooms, &old);
            town.start(bob.node);
            town.sleep(Duration::from_millis(delay)).await;
            ada.call("delete", json!({ "room": room, "message": gone })).await;
            bob.sees(&room, &[]).await;
            assert_eq!(each(&bob.call("updates", news).await["deleted"], "id"), [gone], "{delay}");
        });
    }
}

#[test]
fn one_who_is_back_after_a_removal_is_not_denied_by_an_old_file_of_accounts() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let old = town.snapshot(bob.node, File::Accounts);
        ada.call("remove", json!({ "room": room, "who": bob.id().await })).await;
        town.eventually(true, async || bob.me().await["rooms"][0]["role"].is_null()).await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        bob.say(&room, "back").await;
        let calls = [("mark_read", json!({ "room": room })), ("typing", json!({ "room": room }))];
        // For some of these starts the room's log is read before the backup.
        for (name, fields) in calls.iter().cycle().take(20) {
            town.kill(bob.node);
            town.restore(bob.node, File::Accounts, &old);
            town.start(bob.node);
            assert_eq!(bob.refusal(name, fields.clone()).await, None, "{name}");
        }
    });
}

#[test]
fn a_slow_clocks_first_message_after_a_join_is_unread_though_the_timeline_is_lost() {
    Town::run(network(), async |town| {
        town.world().set_clock(RELAYS[0], -5000);
        let (ada, bob, room) = town.pair("public").await;
        bob.sees(&room, &[]).await;
        town.wipe(bob.node);
        ada.say(&room, "news").await;
        town.start(bob.node);
        bob.sees(&room, &["news"]).await;
        assert_eq!(counts(&bob).await, [1, 0], "it counts as read");
    });
}

#[test]
fn a_send_that_a_move_has_overtaken_reaches_a_node_that_starts_in_between() {
    Town::run(Settings { relays: 3, ..network() }, async |town| {
        let (ada, bob, room) = town.pair("private").await;
        let cy = Person::new(&town, Node(5), "cy");
        cy.call("join", ada.call("link", json!({ "room": room })).await).await;
        bob.say(&room, "first").await;
        cy.sees(&room, &["first"]).await;
        let mut cursor = cy.me().await["cursor"].take();
        let cut = town.world().partition(&[bob.node], Blocks::Both);
        let meanwhile = async {
            ada.call("close_links", json!({ "room": room })).await;
            town.sleep(Duration::from_millis(500)).await;
            town.restart(cy.node);
            town.sleep(Duration::from_secs(1)).await;
            town.world().heal(cut);
        };
        join(bob.try_once("send", json!({ "room": room, "text": "slow" })), meanwhile)
            .await
            .0
            .unwrap();
        town.sleep(rooms::FRESH).await;
        assert_eq!(poll(&cy, &mut cursor).await, ["slow"]);
    });
}

#[test]
fn a_send_that_is_on_its_way_as_the_room_moves_stays_before_its_senders_next() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("private").await;
        bob.say(&room, "first").await;
        ada.sees(&room, &["first"]).await;
        town.stall_streams(ada.node, true);
        let cut = town.world().partition(&[bob.node], Blocks::Both);
        let meanwhile = async {
            ada.call("close_links", json!({ "room": room })).await;
            town.sleep(Duration::from_millis(500)).await;
            town.world().heal(cut);
        };
        join(bob.say(&room, "slow"), meanwhile).await;
        town.sleep(rooms::FRESH).await;
        bob.say(&room, "next").await;
        town.sleep(Duration::from_secs(1)).await;
        town.stall_streams(ada.node, false);
        assert_eq!(ada.texts(&room).await, ["first", "slow", "next"], "it was overtaken");
    });
}

#[test]
fn calls_that_wait_are_told_each_their_own_of_one_message() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let link = ada.call("link", json!({ "room": room })).await;
        let [cy, di, ed] = ["cy", "di", "ed"].map(|name| Person::new(&town, bob.node, name));
        join_all([&cy, &di, &ed].map(|it| it.call("join", link.clone()))).await;
        let first = cy.say(&room, "first").await;
        ed.call("ignore", json!({ "who": cy.id().await })).await;
        ada.sees(&room, &["first"]).await;
        town.sleep(Duration::from_secs(5)).await;
        let hear = async |who: &Person| {
            let after = who.me().await["cursor"].take();
            who.call("updates", json!({ "after": after, "wait": true })).await
        };
        let later = async |who: &Person, name, fields| {
            town.sleep(Duration::from_secs(1)).await;
            who.call(name, fields).await
        };

        let reply = json!({ "room": room, "text": "@di", "reply_to": first });
        let (told, sent) =
            join(join_all([&bob, &cy, &di, &ed].map(hear)), later(&ada, "send", reply)).await;
        let seen = told.iter().map(|it| {
            let (message, counts) = (&it["messages"][0], &it["unread"][0]);
            json!([message["mentions_me"], counts["mentions"], message["reply_to"]["text"]])
        });
        let right =
            json!([[false, 0, "first"], [true, 1, "first"], [true, 1, "first"], [false, 0, null]]);
        assert_eq!(Value::from_iter(seen), right);

        let heart = json!({ "room": room, "message": sent["id"], "emoji": "heart" });
        let (told, _) =
            join(join_all([&bob, &cy, &di, &ed].map(hear)), later(&cy, "react", heart)).await;
        let mine = told.iter().map(|it| it["reactions"][0]["reactions"][0]["mine"].clone());
        assert_eq!(Value::from_iter(mine), json!([false, true, false, null]));
    });
}

#[test]
fn marks_that_share_a_sync_all_outlast_a_power_cut_that_follows_their_answers() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        town.foresee(bob.node, Failure::PowerCut);
        for round in 0..4 {
            let mut ids = Vec::new();
            for _ in 0..3 {
                ids.push(bob.say(&room, &format!("{round} {}", ids.len())).await);
            }
            ids.push(ada.say(&room, &round.to_string()).await);
            town.eventually(1, async || counts(&bob).await[0].clone()).await;
            for id in &ids {
                let mark =
                    || Box::pin(bob.call("mark_read", json!({ "room": room, "message": id })));
                // The second moves nothing, and confirms as much.
                futures_util::future::select(mark(), mark()).await;
            }
            town.power_cut(bob.node);
            town.start(bob.node);
            town.foresee(bob.node, Failure::PowerCut);
            bob.texts(&room).await;
            assert_eq!(counts(&bob).await, [0, 0]);
        }
    });
}

#[test]
fn what_a_late_stream_owed_before_a_rejoin_is_no_live_line() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("public").await;
        let login = Arc::new(Login { at: base::Stamp(0), rooms: [].into() });
        ada.call("remove", json!({ "room": room, "who": bob.id().await })).await;
        town.eventually(Value::Null, async || bob.me().await["rooms"][0]["role"].take()).await;
        let after = serde_json::from_value(bob.me().await["cursor"].take()).unwrap();
        town.stall_streams(bob.node, true);
        ada.say(&room, "absent").await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        town.stall_streams(bob.node, false);
        ada.say(&room, "back").await;
        bob.sees(&room, &["absent", "back"]).await;
        let live = bob.ask(Call::LiveUpdates { after, login, unfinished: None, wait: false }).await;
        assert_eq!(each(&live.unwrap()["messages"], "text"), ["back"]);
    });
}
