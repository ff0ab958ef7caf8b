//! A moderator's action does what it says, undoes no other in silence, and leaves the silenced no way round it.

use std::time::Duration;

use client::Code;
use futures_util::future::join_all;
use rooms_sim::{Person, Town, each, text};
use serde_json::{Value, json};
use sim::Node;

use crate::community::{Garden, SOON};
use crate::network;

async fn promote(garden: &Garden, by: &Person, who: &Person, role: &str) {
    garden.call(by, "set_role", json!({ "who": who.id().await, "role": role })).await;
}

async fn role(who: &Person) -> Value {
    who.me().await["rooms"][0]["role"].clone()
}

#[test]
fn an_undo_of_an_owner_ends_her_appointees_roles_and_leaves_what_they_did_until_their_own_undo() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob: thief, .. } = &Garden::new(&town).await;
        let names = ["puppet", "honest", "spammer", "victim"];
        let all = join_all(names.map(|name| garden.join(&town, Node(0), name))).await;
        let [puppet, honest, spammer, victim] = &all[..] else { unreachable!() };
        promote(garden, ada, thief, "owner").await;
        promote(garden, thief, puppet, "owner").await;
        promote(garden, puppet, honest, "moderator").await;
        garden.say(spammer, "general", "pills").await;
        garden.call(honest, "ban", json!({ "who": [spammer.id().await] })).await;
        garden.call(honest, "add_channel", json!({ "name": "rules", "announcements": true })).await;
        garden.say(honest, "rules", "no pills").await;
        garden.call(thief, "add_channel", json!({ "name": "loot" })).await;
        garden.call(thief, "ban", json!({ "who": [victim.id().await] })).await;
        garden.call(puppet, "set_rules", json!({ "slow_mode": "1h" })).await;

        let undo = async |who: &Person| json!({ "who": who.id().await, "undo": true });
        let warning = text(&garden.call(ada, "remove", undo(thief).await).await["warning"]);
        for (who, is_named) in [(puppet, true), (honest, true), (victim, true), (spammer, false)] {
            assert_eq!(warning.contains(&who.id().await), is_named, "{warning}");
        }
        assert!(warning.contains("loot") && !warning.contains("rules"), "{warning}");
        let slow_mode = async || ada.me().await["rooms"][0]["community"]["slow_mode"].clone();
        for pause in [3600, 0] {
            town.sleep(SOON).await;
            assert_eq!([role(honest).await, role(victim).await], ["member"; 2]);
            assert_ne!(role(puppet).await, "owner");
            assert_eq!(spammer.me().await["rooms"][0]["banned"], true);
            assert_eq!(honest.texts(&garden.room).await, ["no pills"]);
            assert_eq!(garden.page(honest, json!({}), "folded").await, [Value::Null]);
            assert_eq!(slow_mode().await, pause);
            garden.call(ada, "remove", undo(puppet).await).await;
        }
    });
}

#[test]
fn a_rule_of_entry_keeps_its_approvals_when_an_earlier_ones_author_is_undone() {
    for entry in ["closed", "approval"] {
        Town::run(network(), async |town| {
            let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
            let old = garden.join(&town, Node(0), "old").await;
            promote(garden, ada, bob, "moderator").await;
            garden.call(bob, "set_rules", json!({ "entry": "approval" })).await;
            let new = garden.join(&town, Node(0), "new").await;
            garden.call(ada, "set_rules", json!({ "entry": entry })).await;
            garden.call(ada, "remove", json!({ "who": bob.id().await, "undo": true })).await;
            town.sleep(SOON).await;
            for (who, code) in [(&old, None), (&new, Some(Code::Forbidden))] {
                assert_eq!(garden.refusal(who, "send", json!({ "text": "x" })).await, code);
            }
        });
    }
}

#[test]
fn a_change_of_entry_says_whom_it_leaves_to_write() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        town.sleep(Duration::from_secs(70)).await;
        let new = garden.join(&town, Node(0), "new").await;
        for who in [bob, bob, &new, ada] {
            garden.say(who, "general", "buy").await;
        }
        town.sleep(SOON).await;
        let set = async |rules| garden.call(ada, "set_rules", rules).await["warning"].to_string();
        let warning = set(json!({ "entry": "approval", "recent": "1m" })).await;
        let named = format!("bob-{:.8} (2).", bob.id().await);
        assert!(warning.starts_with("\"1 ") && warning.contains(&named), "{warning}");
        let warning = set(json!({ "entry": "open" })).await;
        assert!(warning.contains("1 who awaited approval"), "{warning}");
        let warning = set(json!({ "entry": "approval" })).await;
        assert!(warning.contains("approved 2"), "{warning}");
        assert_eq!(set(json!({ "entry": "closed" })).await, "null");
    });
}

#[test]
fn one_who_may_not_write_reaches_no_member_and_is_not_named_to_them() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.call(ada, "set_rules", json!({ "entry": "approval" })).await;
        let (troll, who) = (Person::new(&town, Node(0), "troll"), bob.id().await);
        let den = troll.call("create", json!({ "name": "Den" })).await["room"].take();
        troll.call("direct", json!({ "who": who })).await;
        troll.call("join", garden.link.clone()).await;
        town.sleep(SOON).await;
        let invited = async || each(&bob.me().await["invitations"], "from_name");
        assert_eq!(invited().await, [""; 0]);
        let stranger = Person::new(&town, Node(0), "stranger").id().await;
        for (name, fields) in [
            ("direct", json!({ "who": ada.id().await })),
            ("invite", json!({ "room": den, "who": who })),
            ("invite", json!({ "room": garden.room, "who": stranger })),
        ] {
            assert_eq!(troll.refusal(name, fields).await, Some(Code::Forbidden), "{name}");
        }
        assert_eq!(troll.names(&garden.room).await, ["ada", "troll"]);
        assert_eq!(bob.names(&garden.room).await, ["ada", "bob"]);
        let nameless = garden.call(bob, "members", json!({ "waiting": true })).await;
        assert_eq!(each(&nameless["members"], "account"), [troll.id().await]);
        let waiting = garden.call(ada, "members", json!({ "waiting": true })).await;
        assert_eq!(each(&waiting["members"], "name"), ["troll"]);
        assert_eq!(waiting["members"][0]["mention"], Value::Null);

        garden.call(ada, "approve", json!({ "who": [troll.id().await] })).await;
        troll.call("invite", json!({ "room": den, "who": who })).await;
        town.eventually(["troll"; 2], invited).await;
        garden.call(ada, "ban", json!({ "who": [troll.id().await] })).await;
        town.eventually([""; 0], invited).await;
    });
}

#[test]
fn reports_that_have_ended_displace_none_and_one_member_has_twenty_however_they_are_sent() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let open = async || ada.me().await["rooms"][0]["community"]["reports"].clone();
        garden.call(bob, "report", json!({ "message": garden.say(ada, "seeds", "x").await })).await;
        let spammer = garden.join(&town, Node(0), "spammer").await;
        for _ in 0..14 {
            let spam = join_all((0..25).map(|_| garden.say(&spammer, "general", "buy"))).await;
            let report = |id| garden.refusal(bob, "report", json!({ "message": id }));
            let codes = join_all(spam.iter().map(report)).await;
            assert_eq!(codes.iter().filter(|it| **it == Some(Code::Invalid)).count(), 6);
            town.eventually(20, open).await;
            garden.call(ada, "purge", json!({ "who": spammer.id().await })).await;
            town.sleep(SOON).await;
            assert_eq!(open().await, 1);
        }
    });
}

#[test]
fn reports_that_fill_an_answer_go_on_in_the_next() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let mut ids = Vec::new();
        for _ in 0..5 {
            ids.insert(0, garden.say(ada, "general", &"\u{1}".repeat(50_000)).await);
            garden.call(bob, "report", json!({ "message": ids[0] })).await;
        }
        town.sleep(SOON).await;
        let (mut listed, mut query) = (Vec::new(), Some(json!({})));
        while let Some(fields) = query {
            let answer = garden.call(ada, "reports", fields).await;
            assert!(answer.to_string().len() < client::wire::MAX_FRAME);
            let reports = answer["reports"].as_array().unwrap();
            listed.extend(reports.iter().map(|it| text(&it["message"]["id"])));
            query = answer.get("older").map(|it| json!({ "before": it }));
        }
        assert_eq!(listed, ids);
    });
}

#[test]
fn the_last_person_in_a_community_can_leave_it() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        assert_eq!(garden.refusal(ada, "leave", json!({})).await, Some(Code::Invalid));
        garden.call(bob, "leave", json!({})).await;
        garden.call(ada, "leave", json!({})).await;
    });
}
