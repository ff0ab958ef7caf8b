//! Accounts that move from one node to another.

use std::time::Duration;

use client::Code;
use futures_util::future::join;
use rooms_sim::{Failure, Person, Town};
use serde_json::{Value, json};
use sim::{Blocks, Node, Settings};

use crate::network;

const A_WHILE: Duration = Duration::from_secs(10);

async fn export(person: &Person) -> Value {
    person.call("export", json!({})).await
}

/// Which of these are that account, once all have heard what there is to hear.
async fn holders<const N: usize>(town: &Town, id: &str, people: [&Person; N]) -> [bool; N] {
    town.sleep(A_WHILE).await;
    let mut holders = [false; N];
    for (holds, person) in holders.iter_mut().zip(people) {
        *holds = person.id().await == id;
    }
    holders
}

#[test]
fn an_account_leaves_each_node_that_it_moves_from_and_can_come_back() {
    Town::run(network(), async |town| {
        let (ada, home, room) = town.pair("private").await;
        let (id, away) = (home.id().await, Person::new(&town, Node(0), "bob"));
        away.call("import", export(&home).await).await;
        assert_eq!(holders(&town, &id, [&home, &away]).await, [false, true]);
        assert_eq!(home.refusal("messages", json!({ "room": room })).await, Some(Code::NotFound));
        assert_eq!(home.me().await["moved"], json!([id]));
        away.say(&room, "away").await;
        home.call("import", export(&away).await).await;
        assert_eq!(holders(&town, &id, [&home, &away]).await, [true, false]);
        assert_eq!(home.me().await["moved"], json!(null));
        town.restart(home.node);
        home.say(&room, "home").await;
        ada.sees(&room, &["away", "home"]).await;
    });
}

#[test]
fn a_node_that_was_away_for_several_retentions_and_moves_gives_the_account_up() {
    let retention = Duration::from_secs(12);
    Town::run(Settings { retention, ..network() }, async |town| {
        let (_, first, _) = town.pair("private").await;
        let [second, third] = [0, 1].map(|it| Person::new(&town, Node(it), "bob"));
        let (id, text) = (first.id().await, export(&first).await);
        let cut = town.world().partition(&[first.node], Blocks::Both);
        second.call("import", text).await;
        third.call("import", export(&second).await).await;
        town.sleep(4 * retention).await;
        town.world().heal(cut);
        town.sleep(3 * A_WHILE).await;
        assert_eq!(holders(&town, &id, [&first, &second, &third]).await, [false, false, true]);
    });
}

#[test]
fn an_old_export_takes_the_account_from_no_later_home() {
    Town::run(network(), async |town| {
        let (_, first, _) = town.pair("public").await;
        let [second, third] = [0, 1].map(|it| Person::new(&town, Node(it), "bob"));
        let (id, old) = (first.id().await, export(&first).await);
        second.call("import", old.clone()).await;
        town.sleep(A_WHILE).await;
        third.call("import", old).await;
        assert_eq!(holders(&town, &id, [&first, &second, &third]).await, [false, true, true]);
    });
}

#[test]
fn an_import_that_keeps_or_is_of_ones_own_export_takes_the_account_from_nobody() {
    Town::run(network(), async |town| {
        let (_, home, _) = town.pair("public").await;
        let (id, away) = (home.id().await, Person::new(&town, Node(0), "bob"));
        away.import_copy(export(&home).await).await;
        home.call("import", export(&home).await).await;
        assert_eq!(holders(&town, &id, [&home, &away]).await, [true, true]);
    });
}

#[test]
fn some_node_has_the_account_however_two_moves_cross_and_wherever_a_node_dies() {
    for (seed, delay) in (0..).zip((0..400).step_by(25)) {
        Town::run(Settings { seed, ..network() }, async |town| {
            let (ada, one, room) = town.pair("private").await;
            let (id, other) = (one.id().await, Person::new(&town, Node(0), "bob"));
            other.import_copy(export(&one).await).await;
            let (from_one, from_other) = (export(&one).await, export(&other).await);
            let victim = [one.node, other.node][seed as usize % 2];
            town.foresee(victim, Failure::BetweenCommits);
            let later = async {
                town.sleep(Duration::from_millis(delay)).await;
                one.try_once("import", from_other).await
            };
            _ = join(other.try_once("import", from_one), later).await;
            town.restart(victim);
            let holders = holders(&town, &id, [&one, &other]).await;
            let holder = [&one, &other].into_iter().zip(holders).find(|it| it.1);
            holder.unwrap_or_else(|| panic!("seed {seed} has lost it")).0.say(&room, "here").await;
            ada.sees(&room, &["here"]).await;
        });
    }
}

/// There is no call that replaces a key.
#[test]
#[should_panic(expected = "the thief is still her")]
fn a_thief_is_shut_out_once_the_owner_has_moved() {
    Town::run(network(), async |town| {
        let (_, home, room) = town.pair("private").await;
        let [thief, away] = [0, 1].map(|it| Person::new(&town, Node(it), "bob"));
        thief.import_copy(export(&home).await).await;
        away.call("import", export(&home).await).await;
        town.sleep(A_WHILE).await;
        let refusal = thief.refusal("send", json!({ "room": room, "text": "not from her" })).await;
        assert!(refusal.is_some(), "the thief is still her");
    });
}
