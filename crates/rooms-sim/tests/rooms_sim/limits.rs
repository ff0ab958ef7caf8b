//! Large rooms. No job may cost a node its members times their messages, and a long one takes many rounds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use rooms_sim::{Person, Town, each, text};
use serde_json::json;

use crate::community::{Garden, counts};
use crate::{RELAYS, network};

const SOON: Duration = Duration::from_secs(5);

impl Garden {
    /// So many messages, in the channels by turns.
    async fn flood(&self, who: &Person, words: &str, count: usize) {
        for _ in 0..count / 100 {
            let channels = ["general", "seeds", "news"].iter().cycle().take(100);
            join_all(channels.map(|it| self.say(who, it, words))).await;
        }
    }

    /// So many more members on Bob's node.
    async fn crowd(&self, town: &Town, count: usize) -> Vec<Person> {
        let names = Vec::from_iter((0..count).map(|it| format!("member{it}")));
        join_all(names.iter().map(|it| self.join(town, RELAYS[1], it))).await
    }
}

#[test]
fn after_a_deletion_an_edit_or_a_new_rule_a_members_counts_cost_less_than_her_unread_messages() {
    const MESSAGES: usize = 1500;
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let members = garden.crowd(&town, 20).await;
        garden.flood(ada, "beans", MESSAGES).await;
        let [gone, edited] =
            [garden.say(bob, "news", "a").await, garden.say(bob, "news", "b").await];
        let call = garden.say(ada, "news", "@room frost").await;
        town.sleep(SOON).await;
        join_all(members.iter().map(counts)).await;
        for (who, name, fields, unread, mentions) in [
            (bob, "delete", json!({ "message": gone }), 497, 1),
            (bob, "edit", json!({ "message": edited, "text": "@member0" }), 497, 2),
            (ada, "set_rules", json!({ "slow_mode": "1s" }), 497, 2),
            (ada, "edit", json!({ "message": call, "text": "frost" }), 497, 1),
            (ada, "delete", json!({ "message": edited }), 496, 0),
        ] {
            garden.call(who, name, fields).await;
            town.sleep(SOON).await;
            town.take_work(bob.node);
            let all = join_all(members.iter().map(counts)).await;
            assert_eq!(all[0][1], json!(["news", unread, mentions]), "after {name}");
            let each = town.take_work(bob.node).total as usize / members.len();
            assert!(each < MESSAGES / 5, "after {name}, a count takes {each} steps");
        }
    });
}

#[test]
fn no_number_of_folded_mentions_or_of_calls_elsewhere_hides_one() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.say(ada, "general", "@bob your spade").await;
        garden.say(ada, "seeds", "@room frost").await;
        town.sleep(Duration::from_secs(600)).await;
        let spammer = garden.join(&town, RELAYS[0], "spammer").await;
        for _ in 0..21 {
            join_all((0..100).map(|_| garden.say(&spammer, "general", "@bob buy"))).await;
            join_all((0..100).map(|_| garden.say(ada, "news", "@room news"))).await;
        }
        garden.call(ada, "set_rules", json!({ "entry": "approval", "recent": "5m" })).await;
        town.sleep(SOON).await;
        assert_eq!(
            counts(bob).await,
            json!([["general", 999, 1], ["news", 999, 999], ["seeds", 1, 1]])
        );
    });
}

#[test]
fn reading_one_channel_reads_nothing_of_another_that_is_purged_or_ignored_meanwhile() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let [rogue, cy] = garden.crowd(&town, 2).await.try_into().ok().unwrap();
        let (rogue_id, who) = (rogue.id().await, json!({ "who": cy.id().await }));
        garden.call(ada, "set_role", json!({ "who": rogue_id, "role": "moderator" })).await;
        let read_general = async || {
            garden.say(ada, "general", "hello").await;
            town.sleep(SOON).await;
            garden.call(bob, "mark_read", json!({ "channel": "general" })).await;
        };

        garden.say(&cy, "seeds", "@bob your spade").await;
        garden.call(&rogue, "purge", who.clone()).await;
        read_general().await;
        garden.call(ada, "remove", json!({ "who": rogue_id, "undo": true })).await;
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await[2], json!(["seeds", 1, 1]));

        bob.call("ignore", who.clone()).await;
        read_general().await;
        bob.call("unignore", who).await;
        assert_eq!(counts(bob).await[2], json!(["seeds", 1, 1]));
    });
}

#[test]
fn after_a_lost_file_marks_are_placed_a_few_in_a_round_and_none_costs_the_rooms_messages() {
    const MESSAGES: u64 = 3000;
    const MEMBERS: u64 = 200;
    let rebuild = |members: u64| {
        Town::run(network(), async |town| {
            let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
            garden.flood(ada, "read", MESSAGES as usize / 2).await;
            town.sleep(Duration::from_secs(600)).await;
            let members = garden.crowd(&town, members as usize).await;
            town.sleep(SOON).await;
            garden.flood(ada, "unread", MESSAGES as usize / 2).await;
            town.sleep(Duration::from_secs(70)).await;
            let before = join_all(members.iter().map(counts)).await;
            town.wipe(bob.node);
            town.slow_down(bob.node, Duration::from_millis(2));
            town.start(bob.node);
            town.take_work(bob.node);
            bob.texts(&garden.room).await;
            let work = town.take_work(bob.node);
            assert_eq!(join_all(members.iter().map(counts)).await, before);
            work
        })
    };
    let (few, many) = (rebuild(1), rebuild(1 + MEMBERS));
    assert!((many.total - few.total) / MEMBERS < MESSAGES, "{few:?} {many:?}");
    assert!(many.largest_round < 2 * few.largest_round, "{few:?} {many:?}");
}

#[test]
fn a_long_purge_holds_up_no_members_other_room_and_shows_her_nothing_that_it_takes() {
    const MESSAGES: usize = 6000;
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let spammer = garden.join(&town, RELAYS[0], "spammer").await;
        let shed = text(&ada.call("create", json!({ "name": "Shed" })).await["room"]);
        bob.call("join", ada.call("link", json!({ "room": shed })).await).await;
        garden.flood(&spammer, "buy", MESSAGES - 100).await;
        town.sleep(SOON).await;
        let mut after = bob.me().await["cursor"].clone();
        garden.flood(&spammer, "buy", 100).await;
        town.sleep(SOON).await;
        town.slow_down(bob.node, Duration::from_millis(20));
        garden.call(ada, "purge", json!({ "who": spammer.id().await })).await;
        ada.say(&shed, "hello").await;
        town.sleep(SOON).await;

        let me = bob.try_once("me", json!({})).await.unwrap();
        assert_eq!(each(&me["rooms"], "held_up").len(), 1, "{me}");
        let (mut deleted, mut texts) = (BTreeSet::new(), Vec::new());
        loop {
            let updates = bob.try_once("updates", json!({ "after": after })).await.unwrap();
            deleted.extend(each(&updates["deleted"], "id"));
            texts.extend(
                each(&updates["messages"], "text").into_iter().map(|it| (it, deleted.len())),
            );
            after = updates["cursor"].clone();
            if updates["more"] == false {
                break;
            }
        }
        assert_eq!(deleted.len(), MESSAGES);
        assert!(
            matches!(&texts[..], [(text, at)] if text == "hello" && *at < MESSAGES / 2),
            "{texts:?}"
        );
    });
}
